//! Taking a service's slots, waiting for one, and giving it back.
//!
//! A grant goes by a forecast, so its request may land just before a slot is free. It then waits as
//! it would for a core: briefly, and after that at its sender.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use oncue_proto::{Answer, Commitment, Target, Time};
use oncue_sched::SlotLedger;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::{Cancellation, Started, now};

/// How many calls a service can have in progress. Clones are the same slots.
#[derive(Clone)]
pub struct Slots(Arc<Inner>);

struct Inner {
    ledger: Arc<SlotLedger>,
    waiting: AtomicU32,
    freed: Notify,
}

impl Slots {
    /// Room for `count` calls at once.
    pub fn new(count: u32) -> Self {
        let ledger = Arc::new(SlotLedger::new(count));
        Self(Arc::new(Inner { ledger, waiting: 0.into(), freed: Notify::new() }))
    }

    /// Changes their number, as workers come and go. Calls that have begun go on. With none, new
    /// calls wait at their senders, and are `Busy` by their deadlines.
    pub fn set(&self, count: u32) {
        self.0.ledger.set_count(count);
        self.0.freed.notify_waiters();
    }

    pub(crate) fn ledger(&self) -> Arc<SlotLedger> {
        Arc::clone(&self.0.ledger)
    }

    /// A slot, if one is free and no call is waiting for it.
    pub(crate) fn try_take(&self, target: Target) -> Option<Slot> {
        if self.0.waiting.load(SeqCst) == 0 { self.take(target) } else { None }
    }

    /// Takes a place in the line for one.
    pub(crate) fn line_up(&self) -> Place {
        self.0.waiting.fetch_add(1, SeqCst);
        self.0.ledger.claim(Commitment::Committed, 1);
        Place(self.clone())
    }

    fn take(&self, target: Target) -> Option<Slot> {
        let taken_at = now();
        let slot = || Slot { slots: self.clone(), target, taken_at, is_abandoned: false };
        self.0.ledger.try_take(taken_at).then(slot)
    }

    fn free(&self) {
        self.0.ledger.free(now());
        self.0.freed.notify_one();
    }
}

impl From<u32> for Slots {
    fn from(count: u32) -> Self {
        Self::new(count)
    }
}

/// A call's place in the line for a slot.
pub(crate) struct Place(Slots);

impl Place {
    pub(crate) async fn wait(self, target: Target, until: Time) -> Option<Slot> {
        let Inner { ledger, freed, .. } = &*self.0.0;
        let turn = async {
            loop {
                let mut freed = pin!(freed.notified());
                freed.as_mut().enable();
                match self.0.take(target) {
                    Some(slot) => return slot,
                    None => freed.await,
                }
            }
        };
        timeout(until - now(), turn).await.inspect_err(|_| ledger.note_missed(now())).ok()
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.0.0.ledger.claim(Commitment::Committed, 1u32.wrapping_neg());
        self.0.0.waiting.fetch_sub(1, SeqCst);
    }
}

/// One call's slot. Dropping it gives it back.
pub(crate) struct Slot {
    slots: Slots,
    target: Target,
    taken_at: Time,
    /// Whether its handler would be dropped in the middle of its work, if this were dropped now.
    is_abandoned: bool,
}

impl Slot {
    /// Keeps it until a handler that has just been called has its answer.
    pub(crate) fn hold_through(
        mut self,
        started: Started,
        (cancellation, deadline): (Cancellation, Time),
    ) -> Started {
        let answering = match started {
            Started::Later(answering) => answering,
            Started::Divided(work) => work.on_one_core(),
            Started::Done(ref answer) => {
                self.end(answer, false);
                return started;
            }
        };
        self.is_abandoned = true;
        Started::Later(Box::pin(async move {
            let answer = answering.await;
            // An attached service declines the reads that it drops.
            self.end(&answer, cancellation.is_set() || now() > deadline);
            answer
        }))
    }

    fn end(&mut self, answer: &Answer, is_given_up: bool) {
        self.is_abandoned = is_given_up && matches!(answer, Answer::Declined);
        if let Answer::Response(..) | Answer::Failed(..) = answer {
            self.slots.0.ledger.learn(self.target, now() - self.taken_at);
        }
    }
}

impl Drop for Slot {
    /// To drop a handler does not stop the thread that has its work. So the slot of one that was
    /// dropped early stays taken for the usual time, or else the next call would queue unseen.
    fn drop(&mut self) {
        let (ledger, held) = (&self.slots.0.ledger, now() - self.taken_at);
        if self.is_abandoned {
            let rest = ledger.hold(self.target).checked_sub(held);
            if let Some((rest, tokio)) = rest.zip(Handle::try_current().ok()) {
                let slots = self.slots.clone();
                return drop(tokio.spawn(async move {
                    sleep(rest).await;
                    slots.free();
                }));
            }
            ledger.learn(self.target, held);
        }
        self.slots.free();
    }
}
