//! What a steward, or one of their deputies, remembers of how far each shard has come.
//!
//! All of it is fact, so a record that is old can only fail to stop a replica.

use std::collections::BTreeMap;

use oncue_store::{Checkpoint, Latest, ReportReceipt};
use serde::{Deserialize, Serialize};

use crate::admin::ShardRecord;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Records {
    /// By shard id, the latest entry that a ready replica had applied.
    committed: BTreeMap<u64, Checkpoint>,
    /// By server id, the receipt of its last report.
    receipts: BTreeMap<u32, ReportReceipt>,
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
