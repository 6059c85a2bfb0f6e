//! The keys that one page reads again and again.
//!
//! When a key turns hot, each caller must send a page before it can hear of that. If those pages
//! all read it many times, its replicas are too far behind to tell them. So a page asks for such a
//! key once, and its other reads of it wait to hear whether the server calls it hot.

/// If the key is not hot, those reads take a round trip more. So a page must have this many of
/// them, beyond [`SHARES_MIN`] times its reads of an average shard.
const REPEATS_MIN: usize = 3;
const SHARES_MIN: usize = 4;

const COUNTS: usize = 1024;

/// Each key that is among a page's `reads` of so many `shards` too often for chance, with its shard
/// and how often.
pub fn repeated<'a>(reads: &[(usize, &'a [u8])], shards: usize) -> Vec<((usize, &'a [u8]), usize)> {
    let repeats_min = REPEATS_MIN + SHARES_MIN * reads.len() / shards;
    if reads.len() < repeats_min {
        return Vec::new();
    }
    // Counting shards is cheaper than hashing keys, and nearly always leaves nothing to sort.
    let mut counts = [0u8; COUNTS];
    for (shard, _) in reads {
        counts[shard % COUNTS] = counts[shard % COUNTS].saturating_add(1);
    }
    let is_crowded = |shard: usize| counts[shard % COUNTS] >= repeats_min.min(255) as u8;
    let mut crowded = Vec::from_iter(reads.iter().copied().filter(|it| is_crowded(it.0)));
    crowded.sort_unstable();
    let runs = crowded.chunk_by(|one, next| one == next);
    runs.filter(|run| run.len() >= repeats_min).map(|run| (run[0], run.len())).collect()
}
