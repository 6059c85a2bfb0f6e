//! Getting the keys out of data that no replica will run on again.

use std::time::Duration;

use super::{Promises, Recovery};
use crate::Value;
use crate::table::NEVER_MS;

impl Promises {
    /// Makes a [`Recovery`] apply every entry. No replica may be started from that one.
    #[must_use]
    pub fn with_all_committed(self) -> Self {
        Self { commit: u64::MAX, ..self }
    }
}

impl Recovery {
    /// Every key that is still there, with the time that it has left to live.
    pub fn into_values(self) -> impl Iterator<Item = (Vec<u8>, Value)> {
        let time_ms = self.state.summary.time_ms;
        let items = self.state.table.items();
        items.filter(move |item| item.header().expires_ms > time_ms).map(move |item| {
            let (header, bytes) = (item.header(), item.as_ref().value.to_vec());
            let ttl = (header.expires_ms != NEVER_MS)
                .then(|| Duration::from_millis(header.expires_ms - time_ms));
            (item.key().to_vec(), Value { bytes, flags: header.flags, ttl })
        })
    }
}
