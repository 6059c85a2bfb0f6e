//! One fan-out of a `get`.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use indexmap::IndexSet;
use oncue::Outcome;
use oncue_cache::Item;

use crate::fan_out;
use crate::gate::Pass;
use crate::memory::Charge;
use crate::store::{Call, Store};

/// About what a key takes while it is read: its places in the lists, its call and its outcome.
pub(crate) const KEY_COST_BYTES: usize = 256;

/// A key that is named twice is read once, so that it cannot go backwards.
pub(crate) struct Read {
    pub(crate) keys: Vec<Bytes>,
    pub(crate) distinct_keys: IndexSet<Bytes>,
    pub(crate) with_cas: bool,
    pub(crate) call: Call<Vec<Outcome<Option<Item>>>>,
    /// For the keys, and for each value from when it arrives.
    pub(crate) charge: Arc<Charge>,
}

impl Read {
    pub(crate) fn start(
        session: impl Store,
        keys: &[Bytes],
        with_cas: bool,
        pass: Pass,
        charge: Arc<Charge>,
        deadline: Instant,
    ) -> Self {
        let distinct_keys: IndexSet<Bytes> = keys.iter().cloned().collect();
        (distinct_keys.len()..keys.len()).for_each(|_| pass.note_read());
        let held = Arc::new((pass, Arc::clone(&charge)));
        let ask = move |keys| {
            let held = Arc::clone(&held);
            let timeout = deadline.saturating_duration_since(Instant::now());
            session.read_within(timeout, keys, move |value_bytes| {
                let (pass, charge) = &*held;
                pass.note_read();
                value_bytes == 0 || charge.try_add(value_bytes)
            })
        };
        let call = fan_out::read_until(deadline, distinct_keys.iter().cloned().collect(), ask);
        Self { keys: keys.to_vec(), distinct_keys, with_cas, call: Box::pin(call), charge }
    }
}
