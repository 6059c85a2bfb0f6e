//! How many replicas a map may put on a server.

use super::ShardMap;
use crate::Error;

/// Each replica has a heartbeat, so this many take half a core while idle, and twice as many leave
/// their engine no time for writes. See journal/replicas-a-server.md.
const REPLICAS_A_SERVER_MAX: usize = 1000;

impl ShardMap {
    /// Fails if a new map, or a command's change to the map `before`, would overload a server.
    ///
    /// A cluster that is over the limit already is refused only more shards. Servers and stewards
    /// never ask, so it still starts and is repaired.
    pub fn check_load(&self, before: Option<&Self>) -> Result<(), Error> {
        let shards = |map: &Self| map.caches.iter().map(|it| it.shards.len()).sum::<usize>();
        let was_over = |before: &Self| {
            before.heaviest_load() > REPLICAS_A_SERVER_MAX && shards(before) >= shards(self)
        };
        let load = self.heaviest_load();
        if load <= REPLICAS_A_SERVER_MAX || before.is_some_and(was_over) {
            return Ok(());
        }
        Err(Error::Invalid(format!(
            "a server would have {load} replicas, and the limit is {REPLICAS_A_SERVER_MAX}, since \
             each takes CPU even while idle; use fewer shards, or more servers. Nothing was changed"
        )))
    }

    /// The most replicas on a server, now or once those that must move have been shared out.
    fn heaviest_load(&self) -> usize {
        let mut counts = vec![0; self.servers.len()];
        self.caches.iter().flat_map(|it| &it.shards).flatten().for_each(|&it| counts[it] += 1);
        let takers = self.servers.iter().filter(|it| it.takes_replicas()).count();
        let share = counts.iter().sum::<usize>().div_ceil(takers.max(1));
        counts.into_iter().fold(share, usize::max)
    }
}

#[cfg(test)]
mod tests {
    use crate::{CacheEntry, ServerEntry, ServerState, ShardMap};

    fn map(servers: u16, caches: &[&str], shards: usize) -> ShardMap {
        let server = |it: u16| ServerEntry::new(format!("s{it}"), ([10, 0, 0, 1], 1 + it).into());
        ShardMap::spread((0..servers).map(server).collect(), caches, shards)
    }

    #[test]
    fn a_map_may_not_cross_the_limit_and_one_that_is_over_it_may_only_not_grow() {
        map(1000, &["a", "b", "c", "d"], 10_000).check_load(None).unwrap();
        map(3, &["a"], 1000).check_load(None).unwrap();
        let error = map(3, &["a"], 1001).check_load(None).unwrap_err().to_string();
        assert!(error.contains("1001 replicas, and the limit is 1000"), "{error}");
        for (shards, may_shrink, may_grow) in
            [(900, true, true), (1200, false, true), (2000, true, false)]
        {
            let before = map(4, &["a"], shards);
            let [mut drained, mut grown] = [before.clone(), before.clone()];
            drained.servers[0].state = ServerState::Draining;
            grown.caches.push(CacheEntry::spread("b", &before.servers, 4));
            before.check().and(before.check_load(Some(&before))).unwrap();
            let are_allowed = [drained, grown].map(|it| it.check_load(Some(&before)).is_ok());
            assert_eq!(are_allowed, [may_shrink, may_grow]);
        }
    }
}
