//! A volatile shard whose folders are lost may not know that a client has had a later epoch of it.
//!
//! It refuses that client until it begins again, which only a write may make it do. So a client
//! whose reads are refused sends one that is empty and has expired.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use oncue_store::WriteRequest;
use zerocopy::IntoBytes;

use super::once::once;
use super::routes::Routes;
use crate::Class;
use crate::unique::unique;
use crate::wire::join;

const INTERVAL: Duration = Duration::from_secs(1);

impl Routes {
    /// Names its epoch to the replica of this `rank`, which was the last to refuse a read.
    #[cold]
    pub(super) fn remind_of_epoch(&self, shard: usize, rank: usize) {
        let (place, now) = (self.place(shard), oncue::now());
        let claim = |due_ns| (due_ns <= now.as_nanos()).then(|| (now + INTERVAL).as_nanos());
        if self.cache.class != Class::Volatile
            || rank >= place.replicas
            || place.reminder_due_ns.fetch_update(Relaxed, Relaxed, claim).is_err()
        {
            return;
        }
        let header = self.header(shard, Default::default(), 0, Default::default());
        let request = WriteRequest { client: unique(), sequence: 0, expires_ms: 0, writes: vec![] };
        let payload = join(&[header.as_bytes(), &request.encode_attempt(&Default::default())]);
        let call = (self.cache.methods.write, payload);
        self.call_once((shard, rank), call, now + INTERVAL, (once(drop), 0));
    }
}
