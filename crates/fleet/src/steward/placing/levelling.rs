//! Moves between the servers that are there already, which end the filling of new ones.
//!
//! A new server may have few peers, so it takes all its replicas from a few neighbours. Those then
//! take from theirs, until each server is within a tenth of the mean.

use itertools::Itertools;

use super::{Ages, Bundle, Placer, Seat, Worth};

impl Placer<'_> {
    /// Starts such moves, and returns whether there were none to make.
    pub(super) fn level(&mut self, bundles: &[Vec<Bundle>], ages: &Ages) -> bool {
        let mut is_level = true;
        // A move that makes no new peers is sought everywhere first.
        for new_pairs in [0, 1] {
            let mut has_started = true;
            // One move can call for the next. A shard makes only one, so this ends.
            while std::mem::take(&mut has_started) {
                for bundle in bundles.iter().flatten() {
                    for &seat in &bundle.seats {
                        let Some(to) = self.leveller(seat, bundle, new_pairs, ages) else { break };
                        // A shard that is moving is waited for, but not one that is ailing.
                        is_level &= !bundle.stayers.iter().all(|&it| self.is_ready(seat, it));
                        if self.is_movable(seat, ages) && self.can_receive_now(to, self.bytes(seat))
                        {
                            self.start(seat, to);
                            has_started = true;
                        }
                    }
                }
            }
        }
        is_level
    }

    /// The peer of a seat's stayers that has most need of it, if any has enough.
    fn leveller(
        &self,
        seat: Seat,
        bundle: &Bundle,
        new_pairs: usize,
        ages: &Ages,
    ) -> Option<usize> {
        let &Bundle { cache, holder, stayers, rank, .. } = bundle;
        let is_fit = |&to: &usize| {
            let scatter = self.scatter(stayers, to);
            scatter.new_pairs <= new_pairs
                && scatter.excess == 0
                && !stayers.contains(&to)
                && self.clashes(stayers, to) <= self.clashes(stayers, holder)
                && self.fits(seat, bundle, to, false)
                && self.stays(to)
                && self.is_sound_newcomer(cache, to, ages)
        };
        let peers = stayers.iter().flat_map(|&stayer| self.peers.of(stayer));
        let needy =
            peers.filter(|&to| self.loads.worth(cache, rank, (holder, to)) == Worth::Needed);
        needy.unique().filter(is_fit).min_by_key(|&to| {
            let load = (self.loads.of_cache(cache, to), self.loads.weight(to));
            (self.cellmates(cache, stayers, to), load)
        })
    }

    /// Only such a server is waited for, since a new one stays `filling` meanwhile.
    fn is_sound_newcomer(&self, cache: usize, server: usize, ages: &Ages) -> bool {
        self.are_up[cache][server]
            && !self.lack_disk[server]
            && !ages.has_failed_a_move(&self.map.servers[server].name)
    }
}
