//! Which servers watch over the others.

use std::collections::BTreeSet;

use oncue_store::{LARGE_CLUSTER, REPLICAS_MAX, Roster, WarrantNeed, encode, warrant_quorum};
use xxhash_rust::xxh3::xxh3_64;

use super::{ServerEntry, ServerState, ShardMap};
use crate::unique::unique;

const STEWARDS: usize = 3;
/// So that every shard has three that do not hold it.
const RECORDERS: usize = 2 * REPLICAS_MAX;

impl ShardMap {
    /// Whether a pair takes its warrants only from [a quorum](Self::warrantors) of recorders, and
    /// never from etcd.
    ///
    /// That takes four servers that [count](Self::counts). One that only records is outside every
    /// shard, so it is enough by itself.
    pub fn has_recorder_quorum(&self) -> bool {
        self.has_format_13()
            && (self.counted().nth(REPLICAS_MAX).is_some()
                || self.counted().any(|it| it.recorder_only))
    }

    /// Whether a server is part of the cluster's size, on which the rules for warrants depend. Only
    /// an operator lowers that, by draining or removing one. A repair does not, since the server
    /// that it gives up may only be cut off, and be trusted later.
    ///
    /// A new server counts once it is filled. It may have been added because another has died, and
    /// it could then not catch up as a recorder, so every shard of the first three would stop.
    pub fn counts(&self, index: usize) -> bool {
        let server = &self.servers[index];
        match server.state {
            ServerState::Active => true,
            ServerState::Filling | ServerState::Gone => server.stays_counted,
            ServerState::Draining | ServerState::ReplacedBy(_) => false,
        }
    }

    /// The servers that [count](Self::counts).
    pub fn counted(&self) -> impl Iterator<Item = &ServerEntry> {
        (0..self.servers.len()).filter(|&it| self.counts(it)).map(|it| &self.servers[it])
    }

    /// Changes a server's state. To be given up or filled again leaves it [counted](Self::counts).
    pub fn set_state(&mut self, index: usize, state: ServerState) {
        let stays_counted = matches!(state, ServerState::Gone | ServerState::Filling)
            && self.counts(index)
            && self.has_recorder_quorum();
        (self.servers[index].state, self.servers[index].stays_counted) = (state, stays_counted);
    }

    /// What its durable shards need. Before format 13, `trust` can tell the recorders only through
    /// etcd. And with etcd alone, its outage beside one dead server would stop every shard.
    pub fn warrant_need(&self) -> WarrantNeed {
        let mut active = self.servers.iter().filter(|it| it.state.takes_shards());
        match (self.etcd.is_some(), active.nth(REPLICAS_MAX).is_some()) {
            _ if self.has_recorder_quorum() => WarrantNeed::Always,
            (true, true) => WarrantNeed::Always,
            (false, false) => WarrantNeed::Never,
            _ => WarrantNeed::AfterPauses,
        }
    }

    /// Gives, for a shard's roster, the recorders that can give it a warrant, and how many must.
    pub fn warrantors<'a>(&'a self) -> impl Fn(&Roster) -> (Vec<&'a ServerEntry>, usize) {
        let recorders = self.recorders().into_iter().map(|index| &self.servers[index]);
        let recorders = Vec::from_iter(recorders.filter(|it| it.state.takes_shards()));
        let counted = if self.has_recorder_quorum() { self.counted().count() } else { 0 };
        move |roster| {
            let mut outside = recorders.clone();
            outside.retain(|server| roster.members.iter().all(|it| it.server != server.id()));
            let quorum = warrant_quorum(outside.len(), counted);
            (outside, quorum)
        }
    }

    /// The servers that no operator has [released](ServerEntry::is_released).
    pub fn unreleased(&self) -> impl Iterator<Item = &ServerEntry> {
        self.servers.iter().filter(|it| !it.is_released())
    }

    /// Whether so many servers count that a warrant takes half of the recorders.
    pub fn is_large(&self) -> bool {
        self.has_format_13() && self.counted().nth(LARGE_CLUSTER - 1).is_some()
    }

    /// A hash of who the recorders are, and of whether the cluster [is large](Self::is_large). Its
    /// [stamp](Self::stamp_panel) keeps it from ever coming back. There is none before format 13.
    pub fn stamped_panel(&self) -> Option<u64> {
        self.unstamped_panel().map(|it| xxh3_64(&encode(&(it, self.addenda.panel_stamp))))
    }

    /// Whether an edit has ever changed its panel.
    pub(crate) fn has_panel_stamp(&self) -> bool {
        self.addenda.panel_stamp.is_some()
    }

    /// Draws a new stamp if the panel differs from that of the map `before`. Otherwise a recorder
    /// that returns would be believed for the time in which it was none. Every edit ends with this.
    pub fn stamp_panel(&mut self, before: &Self) {
        if self.unstamped_panel() != before.unstamped_panel() {
            // TOML has no larger numbers.
            self.addenda.panel_stamp = Some(unique::<u64>() >> 1);
        }
    }

    fn unstamped_panel(&self) -> Option<(Vec<u32>, bool)> {
        let ids = || self.recorders().into_iter().map(|it| self.servers[it].id());
        self.has_format_13().then(|| (Vec::from_iter(BTreeSet::from_iter(ids())), self.is_large()))
    }

    /// The servers that act as stewards: the first that hold shards, in different domains if there
    /// are enough. One that is drained or gone passes the duty on, so draining gets past three dead
    /// stewards.
    pub fn stewards(&self) -> Vec<usize> {
        let mut chosen: Vec<usize> = Vec::new();
        for (must_be_apart, must_stay) in [(true, true), (false, true), (false, false)] {
            for (index, server) in self.servers.iter().enumerate() {
                if chosen.len() == STEWARDS {
                    return chosen;
                }
                let is_apart =
                    chosen.iter().all(|&it| !self.servers[it].shares_domain_with(server));
                let is_fit =
                    (!must_be_apart || is_apart) && (!must_stay || server.state.takes_shards());
                if is_fit && !chosen.contains(&index) && self.has_replicas(index) {
                    chosen.push(index);
                }
            }
        }
        chosen
    }

    /// Whether it has too few active servers to give every shard three recorders.
    pub fn is_short_of_recorders(&self) -> bool {
        self.servers.iter().filter(|it| it.state.takes_shards()).count() < RECORDERS
    }

    /// The servers that record how far shards have come: the stewards, and then their deputies.
    /// From format 13 they are spread over the failure domains.
    pub fn recorders(&self) -> Vec<usize> {
        let mut chosen = self.stewards();
        let is_active = |&index: &usize| self.servers[index].state.takes_shards();
        let mut others = Vec::from_iter((0..self.servers.len()).filter(is_active));
        others.retain(|index| !chosen.contains(index));
        if !self.has_format_13() {
            chosen.extend(others.into_iter().take(STEWARDS));
            return chosen;
        }
        chosen.retain(is_active);
        while chosen.len() < RECORDERS {
            // One that is being filled may not have started yet.
            let cost = |&index: &usize| {
                let server = &self.servers[index];
                let beside =
                    chosen.iter().filter(|&&it| self.servers[it].shares_domain_with(server));
                (server.state == ServerState::Filling, beside.count(), !server.recorder_only)
            };
            let Some(next) = others.iter().copied().min_by_key(cost) else { break };
            others.retain(|&it| it != next);
            chosen.push(next);
        }
        chosen
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    /// The servers are listed rack by rack.
    fn racks(count: u16, size: u16) -> ShardMap {
        let server = |it: u16| ServerEntry {
            domain: Some(format!("rack{}", it / size)),
            ..ServerEntry::new(format!("s{it}"), ([10, 0, 0, 1], 1 + it).into())
        };
        ShardMap::spread((0..count * size).map(server).collect(), &["a"], (count * size).into())
    }

    #[test]
    fn the_loss_of_any_rack_leaves_each_of_its_shards_a_quorum_of_recorders() {
        for (count, size) in [(3, 2), (3, 4), (3, 8), (4, 6), (5, 5), (25, 40)] {
            let map = racks(count, size);
            let (cache, warrantors) = (&map.caches[0], map.warrantors());
            for (shard, rank) in (0..cache.shards.len()).cartesian_product(0..REPLICAS_MAX) {
                let (recorders, quorum) = warrantors(&map.roster(cache, shard));
                let lost = &map.servers[cache.shards[shard][rank]].domain;
                assert!(recorders.iter().filter(|it| it.domain != *lost).count() >= quorum);
            }
        }
    }

    #[test]
    fn the_recorders_and_their_quorum_change_only_with_the_format() {
        let mut map = racks(3, 8);
        let roster = Roster::default();
        assert_eq!((map.recorders(), map.warrantors()(&roster).1), (vec![0, 8, 16, 1, 9, 17], 3));
        map.format = Some(12);
        assert_eq!((map.recorders(), map.warrantors()(&roster).1), (vec![0, 8, 16, 1, 2, 3], 1));
        assert_eq!(map.warrant_need(), WarrantNeed::AfterPauses);
    }

    #[test]
    fn a_panel_changes_only_with_the_recorders_and_never_comes_back() {
        let mut map = racks(3, 3);
        let mut panels = vec![map.stamped_panel()];
        for (server, state) in
            [(8, ServerState::Gone), (1, ServerState::Gone), (1, ServerState::Active)]
        {
            let before = map.clone();
            map.set_state(server, state);
            map.stamp_panel(&before);
            panels.push(map.stamped_panel());
        }
        assert_eq!(map.recorders(), racks(3, 3).recorders());
        assert!(panels[0] == panels[1] && panels[1..].iter().all_unique());
    }

    #[test]
    fn a_fourth_server_counts_once_it_is_filled_or_if_it_only_records() {
        let mut map = racks(3, 1);
        let fourth = ServerEntry::new("r", ([10, 0, 0, 2], 1).into());
        map.servers.push(ServerEntry { state: ServerState::Filling, ..fourth.clone() });
        assert!(!map.has_recorder_quorum());
        map.servers[3] = ServerEntry { recorder_only: true, ..fourth };
        assert_eq!((map.warrant_need(), map.recorders()), (WarrantNeed::Always, vec![0, 1, 2, 3]));
        for state in [ServerState::Gone, ServerState::Filling] {
            map.servers[2].state = state;
            assert!(map.has_recorder_quorum(), "a repair has ended the recorder's protection");
        }
    }

    #[test]
    fn a_server_that_is_gone_counts_only_if_it_did_before() {
        for (state, counts) in [(ServerState::Active, true), (ServerState::Filling, false)] {
            let mut map = racks(4, 1);
            map.servers[2].state = state;
            map.set_state(2, ServerState::Gone);
            assert_eq!(map.has_recorder_quorum(), counts);
        }
    }
}
