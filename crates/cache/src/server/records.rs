//! What a steward, or one of their deputies, remembers of how far each shard has come.
//!
//! All of it is fact, so a record that is old can only fail to stop a replica.

use std::collections::BTreeMap;

use oncue_store::{Checkpoint, Latest, ReportReceipt};
use serde::{Deserialize, Serialize};

use super::tenure::Tenure;
use crate::admin::ShardRecord;

/// One server's records.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Records {
    /// By shard id, the latest entry that a ready replica had applied.
    committed: BTreeMap<u64, Checkpoint>,
    /// By server id, the receipt of its last report.
    receipts: BTreeMap<u32, ReportReceipt>,
    /// It is saved after the rest, where an earlier release ignores it.
    #[serde(skip)]
    pub tenure: Option<Tenure>,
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

    /// Whether it has a record of this shard.
    pub fn has(&self, shard_id: u64) -> bool {
        self.committed.contains_key(&shard_id)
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
        is_member: impl Fn(u64) -> bool,
    ) -> Recollection {
        let shown = shard_ids.clone().filter(|&id| self.has(id) && !is_member(id));
        let kept = Vec::from_iter(shown);
        Recollection {
            lost: shard_ids.filter(|&id| has_lost_some && !self.has(id)).collect(),
            tenure: self.tenure.as_ref().map(|it| it.of(kept.iter().copied())),
            kept,
        }
    }

    /// Takes a server's report of the logs that continue the records which it was shown.
    pub fn take(&mut self, server: u32, receipt: ReportReceipt, logs: &[(u64, Checkpoint)]) {
        if !logs.is_empty() {
            self.receipts.insert(server, receipt);
        }
        for &(shard_id, reached) in logs {
            self.committed.entry(shard_id).or_insert(reached).advance(reached);
        }
    }
}
