//! What servers have said of the size of their [batches](crate::batch).

use std::hash::BuildHasher;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use oncue_proto::Call;
use rustc_hash::FxBuildHasher;

use crate::{BATCH_CALLS_MAX, Time};

/// A server that takes no batches is asked again after one or two of these.
const WISH_PERIOD: Duration = Duration::from_secs(4);
const WISHES: usize = 2048;

/// How many calls each server wants in a batch, for each method. It only saves work, so one wish
/// may push another out.
#[derive(Default)]
pub(super) struct Wishes(OnceLock<Box<[AtomicU64]>>);

impl Wishes {
    /// An entry is a tag, a period and a number of calls, in 32, 16 and 16 bits.
    fn entry(&self, call: &Call) -> (&AtomicU64, u64) {
        let all = self.0.get_or_init(|| (0..WISHES).map(|_| 0.into()).collect());
        let server = call.replicas.routes()[call.first_replica].address();
        let hash = FxBuildHasher.hash_one((server, call.method));
        (&all[hash as usize % WISHES], hash >> 32)
    }

    fn period(now: Time) -> u16 {
        (now.as_nanos() / WISH_PERIOD.as_nanos() as u64) as u16
    }

    /// One call stands for no batches at all.
    pub(super) fn set(&self, now: Time, call: &Call, calls: usize) {
        let (entry, tag) = self.entry(call);
        entry.store(tag << 32 | u64::from(Self::period(now)) << 16 | calls as u64, Relaxed);
    }

    pub(super) fn get(&self, now: Time, call: &Call) -> usize {
        let (entry, tag) = self.entry(call);
        let entry = entry.load(Relaxed);
        let is_fresh = Self::period(now).wrapping_sub((entry >> 16) as u16) <= 1;
        match entry as u16 {
            calls @ 1.. if entry >> 32 == tag && (is_fresh || calls > 1) => calls.into(),
            _ => BATCH_CALLS_MAX,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use oncue_proto::{Downlink, Origin, Replicas, Route, Settings};

    use super::*;

    fn call_to(server: u16) -> Call {
        let (settings, [high, low]) = (Settings::default(), server.to_be_bytes());
        let origin = Arc::new(Origin::new(&settings, None, Arc::new(Downlink::new(&settings, 0))));
        let route = Arc::new(Route::new(([10, 0, high, low], 7400).into(), 0, 0));
        Call {
            replicas: Arc::new(Replicas::new(origin, [route])),
            first_replica: 0,
            stripe: 0,
            siblings: 0,
            started_at: Time::ZERO,
            method: crate::RawMethod::raw_read("test", "flip").id,
            is_write: false,
            payload: crate::Buffer::new(),
            deadline: Time::ZERO,
            priority: 0,
            may_hedge: true,
            may_retry: true,
            is_traced: false,
        }
    }

    #[test]
    #[ignore = "known bug: batches-that-wait-are-too-large"]
    fn a_caller_remembers_the_batch_size_of_each_of_a_thousand_servers() {
        let (wishes, calls) = (Wishes::default(), Vec::from_iter((0..1000).map(call_to)));
        calls.iter().for_each(|call| wishes.set(Time::ZERO, call, 4));
        let forgotten = calls.iter().filter(|call| wishes.get(Time::ZERO, call) != 4);
        assert_eq!(forgotten.count(), 0);
    }
}
