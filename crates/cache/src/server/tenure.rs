//! When a recorder can stand in for all those that recorded a shard before it.
//!
//! A leader takes its warrants from the recorders of its own map, however old that is. So a former
//! recorder may be the only one to know of some writes, until a present one has a *handover*: an
//! entry from every replica, each given after that replica had taken up the recorder's
//! [panel](crate::ShardMap::stamped_panel) for good. Fewer replicas might leave out the leader.

use std::collections::{BTreeMap, BTreeSet};

use oncue_store::Latest;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::holding::all_shards;
use crate::admin::{ShardRecord, agrees};
use crate::{REPLICAS_MAX, ShardMap};

/// The shards of which a recorder has had a handover since the panel last changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenure {
    panel: u64,
    /// By shard id, the version of its roster at its last report, since a move changes who records
    /// it.
    rosters: BTreeMap<u64, u32>,
}

impl Tenure {
    /// Makes `tenure` one of this panel.
    pub fn follow(tenure: &mut Option<Self>, panel: Option<u64>) {
        if tenure.as_ref().map(|it| it.panel) != panel {
            *tenure = panel.map(|panel| Self { panel, rosters: BTreeMap::new() });
        }
    }

    /// The version of the roster that it last recorded, if it has a handover under this panel.
    pub fn roster_of(&self, panel: Option<u64>, shard_id: u64) -> Option<u32> {
        self.rosters.get(&shard_id).copied().filter(|_| panel == Some(self.panel))
    }

    /// The part that is about these shards.
    pub(super) fn of(&self, shard_ids: impl Iterator<Item = u64>) -> Self {
        let rosters = shard_ids.filter_map(|id| Some((id, *self.rosters.get(&id)?)));
        Self { panel: self.panel, rosters: rosters.collect() }
    }
}

/// One server's answer to a recorder's round.
pub struct Report<'a> {
    /// Its id.
    pub server: u32,
    /// What it was shown.
    pub asked: &'a [(u64, ShardRecord)],
    /// What it knew better.
    pub news: &'a [(u64, ShardRecord)],
    /// The ids of the shards of which it has given an entry.
    pub entries: BTreeSet<u64>,
    /// The panel that its maps in use and on disk both had, before it read those entries.
    pub panel: Option<u64>,
}

/// The handovers that a recorder has yet to get, by shard id.
#[derive(Default)]
pub struct Handovers {
    panel: Option<u64>,
    open: BTreeMap<u64, Handover>,
}

struct Handover {
    /// What the map says of the shard. Whoever knows better may not be among those asked.
    latest: Latest,
    /// It has no entry to give, but may lead before the map lists it.
    newcomer: Option<u32>,
    awaited: SmallVec<[u32; REPLICAS_MAX + 1]>,
}

impl Handovers {
    /// Takes a new map of the recorder `name`, whose tenure has followed that map.
    pub fn follow(&mut self, map: &ShardMap, name: &str, tenure: Option<&Tenure>) {
        let panel = tenure.map(|it| it.panel);
        let mut before = std::mem::take(&mut self.open);
        if std::mem::replace(&mut self.panel, panel) != panel {
            before.clear();
        }
        let (Some(tenure), Ok(own)) = (tenure, map.server_index(name)) else { return };
        let ids = Vec::from_iter(map.servers.iter().map(crate::ServerEntry::id));
        for (cache, shard) in all_shards(map).filter(|it| !it.0.shards[it.1].contains(&own)) {
            let id = map.shard_id(cache, shard);
            if tenure.rosters.contains_key(&id) {
                continue;
            }
            let newcomer = cache.moves.get(&shard).filter(|it| it.to != own).map(|it| ids[it.to]);
            let latest = map.latest(cache, shard);
            let begun =
                before.remove(&id).filter(|it| (it.latest, it.newcomer) == (latest, newcomer));
            let members = cache.shards[shard].iter().map(|&server| ids[server]);
            let anew = || Handover { latest, newcomer, awaited: members.chain(newcomer).collect() };
            self.open.insert(id, begun.unwrap_or_else(anew));
        }
    }

    /// Takes a report, once the records have its entries.
    pub fn hear(&mut self, tenure: &mut Tenure, report: &Report) {
        if report.panel != Some(tenure.panel) || report.panel != self.panel {
            return;
        }
        for asked @ (id, ShardRecord { latest, .. }) in report.asked {
            let has_entry = report.entries.contains(id);
            let Some(handover) = self.open.get_mut(id) else {
                if let Some(version) = tenure.rosters.get_mut(id).filter(|_| has_entry) {
                    *version = latest.roster.version;
                }
                continue;
            };
            if (has_entry || handover.newcomer == Some(report.server))
                && latest.roster == handover.latest.roster
                && agrees(asked, report.news)
            {
                handover.awaited.retain(|it| *it != report.server);
            }
            if handover.awaited.is_empty() {
                self.open.remove(id);
                tenure.rosters.insert(*id, latest.roster.version);
            }
        }
    }
}
