//! What `oncue cluster status` says of read copies.

use std::collections::BTreeMap;

use oncue::Client;
use oncue_cache::{CopyState, ShardMap};
use oncue_fleet::steward::Survey;

/// A line names no more servers than this.
const NAMES_MAX: usize = 5;

/// For each cache that has any, how many serve, and where the others are.
pub(super) fn describe(client: &Client, map: &ShardMap, survey: &Survey) -> Vec<String> {
    let answers = survey.read_copies(client, map);
    let mut lines = Vec::new();
    for cache in map.caches.iter().filter(|cache| cache.has_read_copies()) {
        let (layout, mut count) = (map.copy_layout(cache), 0);
        let mut lacking = BTreeMap::<&str, Vec<&str>>::new();
        for shard in 0..cache.shards.len() {
            for server in layout.read_copies(shard).inspect(|_| count += 1) {
                let name = &map.servers[server].name;
                let mut copies = answers.get(name).into_iter().flatten().flatten();
                let copy = copies.find(|it| it.shard == shard && it.cache == cache.name);
                let why = match copy.map(|copy| copy.state) {
                    Some(CopyState::Serving) => continue,
                    Some(CopyState::Filling) => "being filled",
                    Some(CopyState::Unfed) => "hearing no voter that serves",
                    Some(CopyState::NoMemory) => {
                        "without memory (raise the limit, or keep fewer copies)"
                    }
                    None => "not reported",
                };
                lacking.entry(why).or_default().push(name);
            }
        }
        let serving = count - lacking.values().map(Vec::len).sum::<usize>();
        lines.push(format!("{}: {serving} of {count} read copies serve", cache.name));
        for (why, mut names) in lacking {
            let count = names.len();
            names.sort_unstable();
            names.dedup();
            let more = if names.len() > NAMES_MAX { " and others" } else { "" };
            let names = names[..names.len().min(NAMES_MAX)].join(", ");
            lines.push(format!("{}: read copies {why}: {count}, on {names}{more}", cache.name));
        }
    }
    lines
}
