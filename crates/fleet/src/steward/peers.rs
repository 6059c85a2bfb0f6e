//! Which servers share shards.
//!
//! A shard stops when two of its servers are lost together. So each pair of servers that shares one
//! is a way to stop a shard, and a fleet should have few such pairs.

/// A move takes no server past this many peers, unless nothing else will do.
pub(super) const PEERS_MAX: usize = 12;

/// What a move would add. Less is better.
#[derive(Clone, Copy, Default)]
pub(super) struct Scatter {
    /// Pairs of servers that share no shard yet.
    pub(super) new_pairs: usize,
    /// By how much the ends of those pairs would be over [`PEERS_MAX`].
    pub(super) excess: usize,
    /// The most peers that one of the others in those pairs has. A later repair may need its room.
    pub(super) crowding: usize,
}

/// For each server, its peers and how many shards it shares with each.
pub(super) struct Peers(Vec<Vec<(usize, usize)>>);

impl Peers {
    pub(super) fn new(servers: usize) -> Self {
        Self(vec![Vec::new(); servers])
    }

    /// Counts one more shard that the two share.
    pub(super) fn join(&mut self, one: usize, other: usize) {
        for (server, peer) in [(one, other), (other, one)] {
            match self.position(server, peer) {
                Some(at) => self.0[server][at].1 += 1,
                None => self.0[server].push((peer, 1)),
            }
        }
    }

    /// Counts one fewer, if they were counted.
    pub(super) fn part(&mut self, one: usize, other: usize) {
        for (server, peer) in [(one, other), (other, one)] {
            if let Some(at) = self.position(server, peer) {
                self.0[server][at].1 -= 1;
                self.0[server].retain(|&(_, shards)| shards > 0);
            }
        }
    }

    pub(super) fn of(&self, server: usize) -> impl Iterator<Item = usize> {
        self.0[server].iter().map(|it| it.0)
    }

    fn position(&self, server: usize, peer: usize) -> Option<usize> {
        self.0[server].iter().position(|it| it.0 == peer)
    }

    /// What it adds if `server` comes to share a shard with `others`.
    pub(super) fn scatter(&self, server: usize, others: impl Iterator<Item = usize>) -> Scatter {
        let over = |it: usize, more: usize| (self.0[it].len() + more).saturating_sub(PEERS_MAX);
        let mut scatter = Scatter::default();
        for other in others.filter(|&other| self.position(other, server).is_none()) {
            scatter.new_pairs += 1;
            scatter.crowding = scatter.crowding.max(self.0[other].len());
            scatter.excess += over(other, 1) + over(server, scatter.new_pairs);
        }
        scatter
    }
}
