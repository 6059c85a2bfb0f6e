//! Servers at a replica's address that know nothing of its shard.
//!
//! The transport passes over those when it has all the replicas to choose from. A call that looks
//! for the leader asks one at a time, so it must count them itself.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use oncue::{CallError, ErrorKind};

/// A bit for each rank that has said so, since any replica last answered.
#[derive(Default)]
pub(super) struct Strangers(AtomicU32);

impl Strangers {
    /// Says whether the `error` of this `rank` is only a refusal, since another may have the shard.
    pub(super) fn passes_over(&self, error: &CallError, rank: usize, replicas: usize) -> bool {
        if error.kind != ErrorKind::UnknownMethod {
            return false;
        }
        let known = self.0.fetch_or(1 << rank, Relaxed) | 1 << rank;
        let has_other = (known.count_ones() as usize) < replicas;
        if !has_other {
            self.forget();
        }
        has_other
    }

    pub(super) fn forget(&self) {
        self.0.store(0, Relaxed);
    }
}
