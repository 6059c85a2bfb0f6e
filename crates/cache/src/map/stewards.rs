//! Which servers watch over the others.

use oncue_store::{REPLICAS_MAX, WarrantNeed};

use super::ShardMap;

const STEWARDS: usize = 3;

impl ShardMap {
    /// What its durable shards need. `trust` can tell the recorders only through etcd. And with
    /// etcd alone, its outage beside one dead server would stop every shard.
    pub fn warrant_need(&self) -> WarrantNeed {
        let mut active = self.servers.iter().filter(|it| it.state.takes_shards());
        match (self.etcd.is_some(), active.nth(REPLICAS_MAX).is_some()) {
            (true, true) => WarrantNeed::Always,
            (false, false) => WarrantNeed::Never,
            _ => WarrantNeed::AfterPauses,
        }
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

    /// The servers that record the shards which these `stewards` hold themselves: the first others
    /// that take shards. There are as many, so that every shard has three recorders.
    pub(crate) fn deputies(&self, stewards: &[usize]) -> Vec<usize> {
        let others = (0..self.servers.len()).filter(|index| !stewards.contains(index));
        others.filter(|&index| self.servers[index].state.takes_shards()).take(STEWARDS).collect()
    }

    /// Whether it has too few active servers to give every shard three recorders.
    pub fn is_short_of_recorders(&self) -> bool {
        self.servers.iter().filter(|it| it.state.takes_shards()).count() < 2 * STEWARDS
    }

    /// The servers that record how far shards have come: the stewards, and then their deputies.
    pub fn recorders(&self) -> Vec<usize> {
        let mut recorders = self.stewards();
        recorders.extend(self.deputies(&recorders));
        recorders
    }
}
