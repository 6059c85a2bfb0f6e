//! Responses that HTTP/2 has yet to write. Each is charged for until then, and has a time limit.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use http::{HeaderValue, Response};
use oncue_tonic::WholeBody;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::memory::Charge;

/// One connection's.
#[derive(Default)]
pub(crate) struct Unsent {
    /// When each must have left, and a number that tells it from the others.
    due: Mutex<BTreeSet<(Instant, u64)>>,
    made: AtomicU64,
    beyond_limit: Mutex<BeyondLimit>,
}

/// Whether a response's charge was within the limit.
#[derive(PartialEq)]
pub(crate) enum Room {
    Found,
    Lacking,
}

#[derive(Default)]
struct BeyondLimit {
    responses: usize,
    reader: Option<Waker>,
}

impl Unsent {
    pub(crate) fn has_overdue(&self) -> bool {
        self.due.lock().first().is_some_and(|&(due_at, _)| due_at <= Instant::now())
    }

    /// How many responses have left, if all have.
    pub(crate) fn all_gone(&self) -> Option<u64> {
        self.due.lock().is_empty().then(|| self.made.load(Relaxed))
    }

    /// Waits until all that found no room have left.
    pub(crate) fn poll_within_limit(&self, context: &Context<'_>) -> Poll<()> {
        let mut beyond_limit = self.beyond_limit.lock();
        if beyond_limit.responses == 0 {
            return Poll::Ready(());
        }
        beyond_limit.reader = Some(context.waker().clone());
        Poll::Pending
    }

    /// hyper does not say when it has written a response, so its last part is made to own `charge`.
    pub(crate) fn track(
        self: &Arc<Self>,
        response: Response<WholeBody>,
        (charge, room): (Charge, Room),
        due_at: Instant,
    ) -> Response<WholeBody> {
        let entry = (due_at, self.made.fetch_add(1, Relaxed));
        self.due.lock().insert(entry);
        if room == Room::Lacking {
            self.beyond_limit.lock().responses += 1;
        }
        let unsent = Arc::clone(self);
        let held = Held { bytes: Bytes::new(), unsent, entry, room, _charge: charge };
        let (mut head, mut body) = response.into_parts();
        if let Some(value) = body.trailers.values_mut().last() {
            held.put_in(value);
        } else if !body.data.is_empty() {
            body.data = held.with(body.data);
        } else if let Some(value) = head.headers.values_mut().next() {
            held.put_in(value);
        }
        Response::from_parts(head, body)
    }
}

struct Held {
    bytes: Bytes,
    unsent: Arc<Unsent>,
    entry: (Instant, u64),
    room: Room,
    _charge: Charge,
}

impl Held {
    fn with(mut self, bytes: Bytes) -> Bytes {
        self.bytes = bytes;
        Bytes::from_owner(self)
    }

    fn put_in(self, value: &mut HeaderValue) {
        let bytes = self.with(Bytes::copy_from_slice(value.as_bytes()));
        *value = HeaderValue::from_maybe_shared(bytes).expect("it was a value before");
        // Otherwise HPACK's table would keep it after it was written.
        value.set_sensitive(true);
    }
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.unsent.due.lock().remove(&self.entry);
        if self.room == Room::Lacking {
            let mut beyond_limit = self.unsent.beyond_limit.lock();
            beyond_limit.responses -= 1;
            let reader = beyond_limit.reader.take();
            drop(beyond_limit);
            reader.into_iter().for_each(Waker::wake);
        }
    }
}
