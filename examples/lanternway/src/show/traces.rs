//! Puts the spans of all the processes together, as a tracing service would.

use std::collections::{BTreeMap, HashMap};
use std::iter::successors;

/// How many handlers ran at the end of each chain of spans, such as `view > page > Posts/Recent`.
pub(super) fn handlers_by_chain(lines: &str) -> BTreeMap<String, usize> {
    let spans = lines.lines().filter_map(|line| Vec::from_iter(line.split(' ')).try_into().ok());
    let spans: HashMap<_, [&str; 4]> = spans.map(|span: [_; 4]| (span[0], span)).collect();
    let mut counts = BTreeMap::new();
    for [_, call, ..] in spans.values().filter(|[_, _, kind, _]| *kind == "Server") {
        let ancestors = successors(spans.get(call), |[_, parent, ..]| spans.get(parent));
        let mut names = Vec::from_iter(ancestors.map(|[.., name]| *name));
        names.reverse();
        *counts.entry(names.join(" > ")).or_default() += 1;
    }
    counts
}
