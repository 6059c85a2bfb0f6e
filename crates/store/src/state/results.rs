//! The last request of each recent client, and its replies (after RIFL).

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::Reply;
use crate::request::{REQUEST_LIFE_MS, SHARED_LIFE_MS};

/// For how long a record has to be kept, longest first.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Tenure {
    /// Its client is broken, or wrote before request time went back.
    Endless,
    Shared,
    Usual,
}

impl Tenure {
    fn of(expires_ms: u64, time_ms: u64) -> Self {
        match expires_ms.saturating_sub(time_ms) {
            ..=REQUEST_LIFE_MS => Self::Usual,
            life_ms if life_ms <= SHARED_LIFE_MS => Self::Shared,
            _ => Self::Endless,
        }
    }
}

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
    by_client: FxHashMap<u128, (Record, u64, Tenure)>,
    /// By tenure.
    counts: [usize; 3],
    /// When to look at each client next, which is no later than its record expires. A busy client
    /// is moved on only then, and not at each request.
    reviews: BTreeSet<(u64, u128)>,
}

impl Results {
    pub(crate) fn len(&self) -> usize {
        self.by_client.len()
    }

    pub(crate) fn get(&self, client: u128) -> Option<&Record> {
        self.by_client.get(&client).map(|(record, ..)| record)
    }

    /// Whether a table of `clients_max` has room for a request of `client` that expires then.
    /// Records of each long tenure get half of what the longer ones leave, so that no kind of
    /// client can keep another out for long.
    pub(crate) fn has_room(
        &self,
        (client, expires_ms): (u128, u64),
        time_ms: u64,
        clients_max: usize,
    ) -> bool {
        let tenure = Tenure::of(expires_ms, time_ms);
        let own = self.by_client.get(&client).map(|&(.., own)| own);
        let longer: usize = self.counts[..tenure as usize].iter().sum();
        let has_share = tenure == Tenure::Usual
            || own.is_some_and(|own| own <= tenure)
            || self.counts[tenure as usize] < clients_max.saturating_sub(longer) / 2;
        has_share && (own.is_some() || self.len() < clients_max)
    }

    /// `time_ms` is the request time.
    pub(crate) fn insert(&mut self, record: Record, time_ms: u64) {
        let (client, expires_ms) = (record.client, record.expires_ms);
        let tenure = Tenure::of(expires_ms, time_ms);
        match self.by_client.get_mut(&client) {
            Some((last, review_ms, own)) if *review_ms <= expires_ms && *own == tenure => {
                *last = record
            }
            _ => {
                self.remove(client);
                self.by_client.insert(client, (record, expires_ms, tenure));
                self.reviews.insert((expires_ms, client));
                self.counts[tenure as usize] += 1;
            }
        }
    }

    fn remove(&mut self, client: u128) -> Option<Record> {
        let (record, review_ms, tenure) = self.by_client.remove(&client)?;
        self.reviews.remove(&(review_ms, client));
        self.counts[tenure as usize] -= 1;
        Some(record)
    }

    /// Forgets the clients none of whose past requests could still run at `time_ms`.
    pub(crate) fn forget_expired(&mut self, time_ms: u64) {
        while let Some(&(_, client)) = self.reviews.first().filter(|(at_ms, _)| *at_ms < time_ms) {
            let record = self.remove(client).expect("each review has a record");
            if record.expires_ms >= time_ms {
                self.insert(record, time_ms);
            }
        }
    }

    pub(crate) fn into_records(self) -> impl Iterator<Item = Record> {
        self.by_client.into_values().map(|(record, ..)| record)
    }
}
