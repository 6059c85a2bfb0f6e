//! What a steward, or one of their deputies, remembers of how far each shard has come.
//!
//! All of it is fact, so a record that is old can only fail to stop a replica.

use std::collections::{BTreeMap, BTreeSet};

use oncue_store::{Checkpoint, Latest, ReportReceipt};
use serde::{Deserialize, Serialize};

use crate::admin::ShardRecord;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Records {
    /// By shard id, the latest entry that a ready replica had applied.
    committed: BTreeMap<u64, Checkpoint>,
    /// By server id, the receipt of its last report.
    receipts: BTreeMap<u32, ReportReceipt>,
    /// It is saved after the rest, where an earlier release ignores it.
    #[serde(skip)]
    pub(super) tenure: Option<Tenure>,
}

/// The shards that a recorder has recorded since the map last named other recorders.
///
/// Such a record has all that earlier recorders gave warrants for. Any other may be from an earlier
/// spell of duty, so it cannot stand in for the recorders that are absent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tenure {
    /// As [`ShardMap::panel`](crate::ShardMap::panel) has it.
    panel: u64,
    /// By shard id, the version of its roster then, since a move changes who records it.
    rosters: BTreeMap<u64, u32>,
}

impl Tenure {
    pub(super) fn covers(&self, panel: u64, (shard_id, roster): (u64, u32)) -> bool {
        self.panel == panel && self.rosters.get(&shard_id) == Some(&roster)
    }

    /// The part that is about these shards.
    pub(super) fn of(&self, shard_ids: impl Iterator<Item = u64>) -> Self {
        let rosters = shard_ids.filter_map(|id| Some((id, *self.rosters.get(&id)?)));
        Self { panel: self.panel, rosters: rosters.collect() }
    }
}

impl Records {
    /// The record of a shard, of which this server otherwise knows the `latest`.
    ///
    /// A member of the shard names no entry. It may be one of a pair that was replaced and
    /// runs on, and only the replicas' own rules can tell which of two logs must then stop.
    pub(super) fn of_shard(&self, shard_id: u64, latest: Latest, is_member: bool) -> ShardRecord {
        let committed = self.committed.get(&shard_id).copied();
        let committed = committed.filter(|it| !it.epoch.is_foreign_to(latest.epoch));
        // A map that names no founding could not show that the record is of an earlier one.
        let epoch = committed.filter(|_| latest.epoch.number > 0).map(|it| it.epoch);
        ShardRecord {
            latest: Latest { epoch: latest.epoch.max(epoch.unwrap_or_default()), ..latest },
            committed: committed.filter(|_| !is_member),
        }
    }

    pub(super) fn has(&self, shard_id: u64) -> bool {
        self.committed.contains_key(&shard_id)
    }

    pub(super) fn receipt_of(&self, server: u32) -> ReportReceipt {
        self.receipts.get(&server).copied().unwrap_or_default()
    }

    /// Takes the panel of the map in use.
    pub(super) fn follow_panel(&mut self, panel: Option<u64>) {
        if self.tenure.as_ref().map(|it| it.panel) != panel {
            self.tenure = panel.map(|panel| Tenure { panel, rosters: BTreeMap::new() });
        }
    }

    /// Notes that a report which it `asked` for under this panel has renewed these records.
    pub(super) fn note_tenure(
        &mut self,
        panel: Option<u64>,
        asked: &[(u64, ShardRecord)],
        reported: impl IntoIterator<Item = u64>,
    ) {
        if let Some(tenure) = self.tenure.as_mut().filter(|it| Some(it.panel) == panel) {
            let reported = BTreeSet::from_iter(reported);
            let renewed = asked.iter().filter(|it| reported.contains(&it.0));
            tenure.rosters.extend(renewed.map(|(id, it)| (*id, it.latest.roster.version)));
        }
    }

    /// Takes a server's report of the logs that continue the records which it was shown.
    pub(super) fn take(&mut self, server: u32, receipt: ReportReceipt, logs: &[(u64, Checkpoint)]) {
        if !logs.is_empty() {
            self.receipts.insert(server, receipt);
        }
        for &(shard_id, reached) in logs {
            self.committed.entry(shard_id).or_insert(reached).advance(reached);
        }
    }
}
