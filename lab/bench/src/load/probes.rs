//! Finds the longest time for which a shard could not save a write.

use std::sync::Arc;

use anyhow::Result;
use oncue::{Client, Outcome};
use oncue_cache::{Cache, Reply, Write};
use parking_lot::Mutex;

use crate::clock::RunClock;
use crate::measure::WriteGap;
use crate::node::{NodeSpec, shard_map};
use crate::plan::{OUTCOME_LIMIT_NS, Plan};

const PERIOD_NS: u64 = 10_000_000;

/// Faults leave every shard two healthy replicas, so every gap counts.
struct Gaps {
    last_saved_ns: u64,
    longest_ns: u64,
    longest_from_ns: u64,
}

impl Gaps {
    fn close(&mut self, now_ns: u64) {
        let gap_ns = now_ns.saturating_sub(self.last_saved_ns);
        if gap_ns > self.longest_ns {
            (self.longest_ns, self.longest_from_ns) = (gap_ns, self.last_saved_ns);
        }
        self.last_saved_ns = self.last_saved_ns.max(now_ns);
    }
}

/// Writes to every shard of every cache in turn, through the measured time. Returns each
/// shard's longest time between two saves.
pub(crate) fn probe_writes(
    plan: &Plan,
    clock: &RunClock,
    node: &NodeSpec,
    client: &Client,
) -> Result<Vec<WriteGap>> {
    let (map, from_ns, mut shards) = (shard_map(node), plan.measure_from_ns(), Vec::new());
    for cache in &map.caches {
        let session = Cache::new(&map, &cache.name)?.session(client.clone());
        for shard in 0..cache.shards.len() {
            let gaps = Gaps { last_saved_ns: from_ns, longest_ns: 0, longest_from_ns: from_ns };
            shards.push((session.clone(), &cache.name, shard, Arc::new(Mutex::new(gaps))));
        }
    }
    let step_ns = (PERIOD_NS / shards.len().max(1) as u64).max(1);
    let times_ns = (from_ns..plan.end_ns()).step_by(step_ns as usize);
    for (at_ns, (session, _, shard, gaps)) in times_ns.zip(shards.iter().cycle()) {
        clock.sleep_until(at_ns);
        let (clock, gaps) = (clock.clone(), gaps.clone());
        session.start_write(*shard, Write::set("probe", at_ns.to_le_bytes()), move |outcome| {
            if matches!(outcome, Outcome::Response(Ok(Reply::Stored { .. }))) {
                gaps.lock().close(clock.now_ns());
            }
        });
    }
    clock.sleep_until(plan.end_ns() + OUTCOME_LIMIT_NS);
    let longest = shards.into_iter().map(|(_, cache, shard, gaps)| {
        let mut gaps = gaps.lock();
        gaps.close(plan.end_ns());
        WriteGap {
            cache: cache.to_string(),
            shard,
            at_seconds: (gaps.longest_from_ns - from_ns) as f64 / 1e9,
            ms: gaps.longest_ns as f64 / 1e6,
        }
    });
    Ok(longest.collect())
}
