//! The last request of each recent client, and its replies (after RIFL).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::Reply;

/// One client's last request, kept so that a retry gets the same replies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    pub(crate) client: u128,
    pub(crate) sequence: u64,
    pub(crate) expires_ms: u64,
    pub(crate) replies: Vec<Reply>,
}

/// Each record is kept until its request has expired, and so can no longer run.
#[derive(Clone, Default)]
pub(crate) struct Results {
    by_client: BTreeMap<u128, Record>,
    by_expiry: BTreeSet<(u64, u128)>,
}

impl Results {
    pub(crate) fn len(&self) -> usize {
        self.by_client.len()
    }

    pub(crate) fn get(&self, client: u128) -> Option<&Record> {
        self.by_client.get(&client)
    }

    pub(crate) fn insert(&mut self, record: Record) {
        let (client, expires_ms) = (record.client, record.expires_ms);
        if let Some(old) = self.by_client.insert(client, record) {
            self.by_expiry.remove(&(old.expires_ms, client));
        }
        self.by_expiry.insert((expires_ms, client));
    }

    /// Forgets the clients none of whose past requests could still run at `time_ms`.
    pub(crate) fn forget_expired(&mut self, time_ms: u64) {
        while let Some(&(_, client)) =
            self.by_expiry.first().filter(|(expires_ms, _)| *expires_ms < time_ms)
        {
            self.by_expiry.pop_first();
            self.by_client.remove(&client);
        }
    }

    pub(crate) fn into_records(self) -> std::collections::btree_map::IntoValues<u128, Record> {
        self.by_client.into_values()
    }
}
