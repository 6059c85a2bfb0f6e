//! `oncue cluster copies`.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use oncue_cache::{CacheEntry, REPLICAS_MAX, ShardMap};
use oncue_fleet::{edits, steward};

use super::open_and_survey;
use crate::flags::{self, MapFlag};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// How many in all, from 3 to 16. Three of them vote, and the others only serve reads.
    #[arg(value_name = "N", value_parser = flags::copies())]
    copies: u8,
    /// It may be given more than once [default: every cache that there is now].
    #[arg(long, value_name = "NAME")]
    cache: Vec<String>,
    #[command(flatten)]
    map: MapFlag,
}

pub(super) fn run(Arguments { copies, cache: names, map }: &Arguments) -> Result<String> {
    let (source, survey) = open_and_survey(map)?;
    let is_meant = |cache: &&CacheEntry| names.is_empty() || names.contains(&cache.name);
    let set = |map: &mut ShardMap| {
        let all = Vec::from_iter(map.caches.iter().filter(is_meant).map(|it| it.name.clone()));
        names.iter().chain(&all).try_for_each(|name| edits::set_copies(map, name, *copies))
    };
    let before = source.latest();
    let mut after = ShardMap::clone(&before);
    set(&mut after)?;
    // Fewer copies are the remedy for a lack of memory, so they are never refused.
    let adds_any = before.caches.iter().filter(is_meant).any(|it| it.copies() < (*copies).into());
    if adds_any {
        survey.check_allowed()?;
    }
    if let Some(lack) = steward::copies_without_room(&after, &survey).filter(|_| adds_any) {
        bail!("{lack}. Nothing was changed");
    }
    let map = source.edit(set)?;
    let mut lines = Vec::from_iter(map.caches.iter().filter(is_meant).map(|it| describe(&map, it)));
    lines.push(format!("the map is at version {}; see `oncue cluster status`", map.version));
    Ok(lines.join("\n"))
}

/// A cache's copies, and whatever keeps them from being as its operator may expect.
pub(super) fn describe(map: &ShardMap, cache: &CacheEntry) -> String {
    let (layout, copies) = (map.copy_layout(cache), cache.copies());
    let mut line = format!("copies of {}: {copies}", cache.name);
    if copies == REPLICAS_MAX {
        return line + ", which are its voters";
    }
    if layout.cells() < copies {
        let takers = map.servers.iter().filter(|it| it.takes_replicas()).count();
        line += &format!(", but {takers} servers can hold only one each");
    } else {
        let size =
            |cell| (0..map.servers.len()).filter(|&it| layout.cell_of(it) == Some(cell)).count();
        let sizes = Vec::from_iter(BTreeSet::from_iter((0..copies).map(size)));
        line += &match sizes[..] {
            [smallest, .., largest] => format!(", in cells of {smallest} to {largest} servers"),
            _ => format!(", in cells of {}", sizes[0]),
        };
    }
    if cache.is_volatile() && cache.quota_mib.is_none() {
        line += "; give it a quota, or its voters will grow to take the copies' memory";
    }
    line
}
