//! The last request of each recent client, and its replies (after RIFL).

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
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
    /// Each with its time in `reviews`.
    by_client: FxHashMap<u128, (Record, u64)>,
    /// When to look at each client next, which is no later than its record expires. A busy client
    /// is moved on only then, and not at each request.
    reviews: BTreeSet<(u64, u128)>,
}

impl Results {
    pub(crate) fn len(&self) -> usize {
        self.by_client.len()
    }

    pub(crate) fn get(&self, client: u128) -> Option<&Record> {
        self.by_client.get(&client).map(|(record, _)| record)
    }

    pub(crate) fn insert(&mut self, record: Record) {
        let (client, expires_ms) = (record.client, record.expires_ms);
        match self.by_client.get_mut(&client) {
            Some((last, review_ms)) if *review_ms <= expires_ms => *last = record,
            _ => {
                if let Some((_, review_ms)) = self.by_client.insert(client, (record, expires_ms)) {
                    self.reviews.remove(&(review_ms, client));
                }
                self.reviews.insert((expires_ms, client));
            }
        }
    }

    /// Forgets the clients none of whose past requests could still run at `time_ms`.
    pub(crate) fn forget_expired(&mut self, time_ms: u64) {
        while let Some(&(_, client)) = self.reviews.first().filter(|(at_ms, _)| *at_ms < time_ms) {
            self.reviews.pop_first();
            let (record, _) = self.by_client.remove(&client).expect("each review has a record");
            if record.expires_ms >= time_ms {
                self.insert(record);
            }
        }
    }

    pub(crate) fn into_records(self) -> impl Iterator<Item = Record> {
        self.by_client.into_values().map(|(record, _)| record)
    }
}
