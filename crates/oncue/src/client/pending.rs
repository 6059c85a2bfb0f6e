//! The future of a single call.

use std::cell::RefCell;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use oncue_host::{Ticket, new_cancel_id};
use oncue_sync::Mutex;

use super::link::Link;
use crate::method::Codec;
use crate::{Buffer, CallError, ErrorKind, Outcome, Sink};

const SPARE_SLOTS_MAX: usize = 4096;

oncue_sync::thread_local! {
    static SPARE_SLOTS: RefCell<Vec<Arc<Slot>>> = const { RefCell::new(Vec::new()) };
}

/// Where a call's outcome meets its future. Slots are reused, so that a call allocates nothing.
#[derive(Default)]
pub(super) struct Slot(Mutex<Meeting>);

#[derive(Default)]
struct Meeting {
    /// The call that the slot is for now. One that was given up may still end into it.
    id: u64,
    outcome: Option<Outcome<Buffer>>,
    waker: Option<Waker>,
}

impl Slot {
    /// An empty slot, and an identifier that no other call of this process has.
    pub(super) fn take() -> (Arc<Self>, u64) {
        let spare = SPARE_SLOTS.try_with(|spare| spare.borrow_mut().pop());
        let (slot, id) = (spare.ok().flatten().unwrap_or_default(), new_cancel_id());
        *slot.0.lock() = Meeting { id, outcome: None, waker: None };
        (slot, id)
    }

    fn recycle(self: Arc<Self>) {
        let _ = SPARE_SLOTS.try_with(|spare| {
            let mut spare = spare.borrow_mut();
            if spare.len() < SPARE_SLOTS_MAX {
                spare.push(self);
            }
        });
    }
}

impl Sink for Slot {
    fn finish(&self, id: u64, outcome: Outcome<Buffer>) {
        let mut meeting = self.0.lock();
        if meeting.id == id {
            meeting.outcome = Some(outcome);
            let waker = meeting.waker.take();
            drop(meeting);
            waker.into_iter().for_each(Waker::wake);
        }
    }
}

/// A call that has started. Await it for its outcome; drop it to give the call up.
///
/// Giving up a write does not take it back: it may still run, once.
#[must_use = "dropping a call gives it up"]
pub struct Pending<Response> {
    /// Until the outcome has been taken.
    slot: Option<Arc<Slot>>,
    codec: Codec<Response>,
    link: Link,
    ticket: Ticket,
}

impl<Response> Pending<Response> {
    pub(super) fn new(slot: Arc<Slot>, codec: Codec<Response>, link: Link, ticket: Ticket) -> Self {
        Self { slot: Some(slot), codec, link, ticket }
    }
}

impl<Response> Future for Pending<Response> {
    type Output = Outcome<Response>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let mut meeting = self.slot.as_ref().expect("a finished call is not polled").0.lock();
        let Some(outcome) = meeting.outcome.take() else {
            let stale = meeting.waker.replace(context.waker().clone());
            drop((meeting, stale));
            return Poll::Pending;
        };
        drop(meeting);
        self.slot.take().into_iter().for_each(Slot::recycle);
        Poll::Ready(outcome.and_then(|body| (self.codec.decode)(body).map_err(undecodable)))
    }
}

pub(super) fn undecodable(error: String) -> CallError {
    let message = format!("cannot read the response ({error}); give both sides the same types");
    CallError { kind: ErrorKind::Undecodable, message }
}

impl<Response> Drop for Pending<Response> {
    fn drop(&mut self) {
        let Some(slot) = self.slot.take() else { return };
        let meeting = std::mem::take(&mut *slot.0.lock());
        if meeting.outcome.is_none() {
            self.link.cancel(self.ticket);
        }
        slot.recycle();
    }
}
