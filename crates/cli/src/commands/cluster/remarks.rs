//! What `oncue cluster status` says of a cache's shards. Shards that have the same trouble share a
//! line, since after a power cut that is all of them, and a line for each would bury the advice.

use std::collections::{BTreeMap, BTreeSet};

/// A line names no more shards than this, and no more servers.
const NAMES_MAX: usize = 5;

/// Something unusual about one shard.
pub(super) struct Remark<'a> {
    /// It follows the shard's name.
    what: String,
    /// They follow `what`.
    servers: BTreeSet<&'a str>,
    why: Option<&'a str>,
}

impl<'a> Remark<'a> {
    pub(super) fn new(what: impl Into<String>) -> Self {
        Self { what: what.into(), servers: BTreeSet::new(), why: None }
    }

    pub(super) fn of_servers(what: &str, servers: BTreeSet<&'a str>, why: &'a str) -> Self {
        Self { what: what.into(), servers, why: Some(why) }
    }
}

/// A line for each different thing that is said of these shards.
pub(super) fn describe(cache: &str, remarks: &[(usize, Remark)]) -> Vec<String> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (shard, remark) in remarks {
        // A reason may hold a command that names its shard.
        let (own, any) = (format!(" {cache}/{shard} "), format!(" {cache}/SHARD "));
        let why = remark.why.map(|why| why.replace(&own, &any));
        groups.entry((&remark.what, why)).or_default().push((shard, remark));
    }
    let line = |((what, why), group): ((_, Option<String>), Vec<(&usize, &Remark)>)| {
        let first = group[0].1;
        let shards = list(group.iter().map(|(shard, _)| format!("{cache}/{shard}")));
        let (mut line, why) = match group.len() {
            1 => (format!("{shards} {what}"), first.why),
            _ => (format!("each of {shards} {what}"), why.as_deref()),
        };
        if let Some(why) = why {
            let all = BTreeSet::from_iter(group.iter().flat_map(|it| &it.1.servers));
            let is_alike = group.iter().all(|it| it.1.servers == first.servers);
            let some = if is_alike { "" } else { "some of " };
            line += &format!(" {some}{}: {why}", list(all.into_iter().map(ToString::to_string)));
        }
        line
    };
    groups.into_iter().map(line).collect()
}

fn list(names: impl ExactSizeIterator<Item = String>) -> String {
    let more = names.len().saturating_sub(NAMES_MAX);
    let mut names = Vec::from_iter(names.take(NAMES_MAX));
    let last = if more > 0 { format!("{more} more") } else { names.pop().unwrap_or_default() };
    if names.is_empty() { last } else { format!("{} and {last}", names.join(", ")) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_with_the_same_reason_share_a_line_and_a_shard_alone_keeps_its_command() {
        let reasons = Vec::from_iter((0..12).map(|shard| match shard {
            11 => "it differs; run `trust a/11 --force`".into(),
            _ => format!("it waits; run `trust a/{shard} --force`"),
        }));
        let servers = ["s0", "s1", "s2"];
        let mut remarks = Vec::from_iter(reasons.iter().enumerate().map(|(shard, why)| {
            let servers = [servers[shard % 3], servers[(shard + 1) % 3]].into();
            (shard, Remark::of_servers("is not served by", servers, why))
        }));
        remarks.extend([2, 5].map(|shard| (shard, Remark::new("has 0 of 3 replicas ready"))));
        let expected = [
            "each of a/2 and a/5 has 0 of 3 replicas ready",
            "a/11 is not served by s0 and s2: it differs; run `trust a/11 --force`",
            "each of a/0, a/1, a/2, a/3, a/4 and 6 more is not served by some of s0, s1 and s2: it \
             waits; run `trust a/SHARD --force`",
        ];
        assert_eq!(describe("a", &remarks), expected);
    }
}
