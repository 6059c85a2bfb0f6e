//! What a steward, or one of their deputies, remembers of how far each shard has come.
//!
//! All of it is fact, so a record that is old can only fail to stop a replica.

use std::collections::{BTreeMap, BTreeSet};

use oncue_store::{Checkpoint, Latest, ReportReceipt};
use serde::{Deserialize, Serialize};

use super::panels::{Panels, PanelsSeen};
use super::tenure::Tenure;
use crate::admin::{ShardRecord, VersionsUsed};

/// One server's records.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Records {
    /// By shard id, the latest entry that a ready replica had applied.
    committed: BTreeMap<u64, Checkpoint>,
    /// By server id, the receipt of its last report.
    receipts: BTreeMap<u32, ReportReceipt>,
    /// These three are saved after the rest, where an earlier release ignores them.
    #[serde(skip)]
    pub tenure: Option<Tenure>,
    /// Every server keeps these, whether or not it is a recorder.
    #[serde(skip)]
    pub panels: Panels,
    /// By shard id, the highest version that any of its logs is known to have given a value.
    #[serde(skip)]
    pub(super) versions: BTreeMap<u64, u64>,
    /// The ids of the shards whose records are from a disk that is known to have gone back.
    #[serde(skip)]
    outdated: BTreeSet<u64>,
}

/// What a server tells a roll call of its records of the caller's shards. The lists are of their
/// ids.
#[derive(Clone, Debug, Default)]
pub struct Recollection {
    /// It may have had a record of these, and has none.
    pub lost: Vec<u64>,
    /// It has shown a record of these.
    pub kept: Vec<u64>,
    /// Its handovers.
    pub tenure: Option<Tenure>,
    /// The panels that it has seen.
    pub panels: PanelsSeen,
}

impl Records {
    /// The record of a shard, of which this server otherwise knows the `latest`.
    ///
    /// A member of the shard names no entry. It may be one of a pair that was replaced and
    /// runs on, and only the replicas' own rules can tell which of two logs must then stop.
    pub fn of_shard(&self, shard_id: u64, latest: Latest, is_member: bool) -> ShardRecord {
        let committed = self.committed.get(&shard_id).copied();
        let committed = committed.filter(|it| !it.epoch.is_foreign_to(latest.epoch));
        // A map that names no founding could not show that the record is of an earlier one.
        let epoch = committed.filter(|_| latest.epoch.number > 0).map(|it| it.epoch);
        ShardRecord {
            latest: Latest { epoch: latest.epoch.max(epoch.unwrap_or_default()), ..latest },
            committed: committed.filter(|_| !is_member),
        }
    }

    /// Whether it has a record of this shard, and knows of no later one that it has lost.
    pub fn has(&self, shard_id: u64) -> bool {
        self.committed.contains_key(&shard_id) && !self.outdated.contains(&shard_id)
    }

    /// For those of an old copy of a disk. They still stop a log that lacks them, but vouch for
    /// none until each has been made anew.
    pub fn outdate(&mut self) {
        (self.outdated, self.tenure) = (self.committed.keys().copied().collect(), None);
    }

    /// The receipt of a server's last report.
    pub fn receipt_of(&self, server: u32) -> ReportReceipt {
        self.receipts.get(&server).copied().unwrap_or_default()
    }

    /// A member shows no record, so it has no handover either.
    pub fn recall(
        &self,
        shard_ids: impl Iterator<Item = u64> + Clone,
        has_lost_some: bool,
        panel_in_use: Option<(u64, u64)>,
        is_member: impl Fn(u64) -> bool,
    ) -> Recollection {
        let shown = shard_ids.clone().filter(|&id| self.has(id) && !is_member(id));
        let kept = Vec::from_iter(shown);
        Recollection {
            lost: shard_ids.filter(|&id| has_lost_some && !self.has(id)).collect(),
            tenure: self.tenure.as_ref().map(|it| it.of(kept.iter().copied())),
            kept,
            panels: self.panels.tell(panel_in_use),
        }
    }

    /// Takes a server's report of the logs that continue the records which it was shown.
    pub fn take(&mut self, server: u32, receipt: ReportReceipt, logs: &[(u64, Checkpoint)]) {
        if !logs.is_empty() {
            self.receipts.insert(server, receipt);
        }
        for &(shard_id, reached) in logs {
            self.committed.entry(shard_id).or_insert(reached).advance(reached);
            self.outdated.remove(&shard_id);
        }
    }

    /// Takes what a server has said of the versions in its own replicas.
    pub(super) fn take_versions(&mut self, versions: &[(u64, VersionsUsed)]) {
        for &(shard_id, used) in versions.iter().filter(|it| it.1.by_replica > 0) {
            let highest = self.versions.entry(shard_id).or_default();
            *highest = used.by_replica.max(*highest);
        }
    }
}
