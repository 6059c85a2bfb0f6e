//! The calls that one page has on one lane. A single call, or a timer, is a piece of one.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use oncue_proto::{Buffer, Call, CallKey, Ending, Route};
use smallvec::{SmallVec, smallvec};

use crate::{Outcome, Sink};

/// Calls that reach a lane together, have one sink, and are given up together.
pub(crate) struct Piece {
    /// Until they start. A timer has none.
    pub(super) calls: SmallVec<[Call; 1]>,
    pub(super) completion: Completion,
}

/// The duty to tell a sink how some calls ended. Dropping it is a timeout for those that have not,
/// so that even a host that stops ends every call.
pub(crate) struct Completion {
    /// Until the last call has ended.
    sink: Option<Arc<dyn Sink>>,
    /// Each call's token and key, until it ends.
    pub(super) calls: SmallVec<[Option<(u64, CallKey)>; 1]>,
    open_calls: usize,
    pub(super) cancel_id: Option<u64>,
}

/// A call that has ended, on its way from under the lane's lock to its sink.
pub(crate) struct Ended {
    /// `None` for the same sink as the one before, which spares a run of calls the shared count.
    pub(super) sink: Option<Arc<dyn Sink>>,
    pub(super) token: u64,
    pub(super) ending: Ending,
    /// Its server, if the call has timed out and that has never answered.
    pub(crate) unheard: Option<Arc<Route>>,
}

impl Piece {
    pub(crate) fn new(sink: Arc<dyn Sink>, cancel_id: Option<u64>, capacity: usize) -> Self {
        let calls = SmallVec::with_capacity(capacity);
        let completion = Completion { sink: Some(sink), calls, open_calls: 0, cancel_id };
        Self { calls: SmallVec::with_capacity(capacity), completion }
    }

    pub(crate) fn len(&self) -> usize {
        self.calls.len()
    }

    pub(crate) fn push(&mut self, call: Call, token: u64) {
        self.calls.push(call);
        self.completion.calls.push(Some((token, CallKey::default())));
        self.completion.open_calls += 1;
    }

    /// Ends calls that never reached their lane.
    pub(crate) fn refuse(mut self, ending: impl Fn() -> Ending) {
        self.completion.end_all(ending);
    }
}

impl Completion {
    pub(crate) fn of_timer(sink: Arc<dyn Sink>, token: u64, cancel_id: u64) -> Self {
        let calls = smallvec![Some((token, CallKey::default()))];
        Self { sink: Some(sink), calls, open_calls: 1, cancel_id: Some(cancel_id) }
    }

    /// Gives the duty up, without telling the sink.
    pub(crate) fn dismiss(mut self) {
        self.sink = None;
    }

    pub(super) fn is_over(&self) -> bool {
        self.open_calls == 0
    }

    /// Ends one call. `follows_own` says that the ending just before was of this completion too.
    pub(super) fn end(&mut self, position: usize, ending: Ending, follows_own: bool) -> Ended {
        let (token, _) = self.calls[position].take().expect("a call ends once");
        self.open_calls -= 1;
        let last = self.sink.take_if(|_| self.open_calls == 0);
        let sink = if follows_own { None } else { last.or_else(|| self.sink.clone()) };
        Ended { sink, token, ending, unheard: None }
    }

    fn end_all(&mut self, ending: impl Fn() -> Ending) {
        if let Some(sink) = self.sink.take() {
            let open = self.calls.iter().flatten();
            finish_at_once(sink, open.map(|&(token, _)| (token, ending().into())).collect());
        }
    }
}

impl Drop for Completion {
    fn drop(&mut self) {
        self.end_all(|| Ending::Timeout);
    }
}

/// Gives each run of `ended` calls to its sink at once. `run` is only room to work in.
pub(crate) fn deliver(ended: &mut Vec<Ended>, run: &mut Vec<(u64, Outcome<Buffer>)>) {
    let mut ended = ended.drain(..).peekable();
    while let Some(Ended { sink, token, ending, .. }) = ended.next() {
        run.push((token, ending.into()));
        while let Some(Ended { token, ending, .. }) = ended.next_if(|next| next.sink.is_none()) {
            run.push((token, ending.into()));
        }
        finish(&*sink.expect("the first of a run names its sink"), run);
    }
}

/// Outcomes by their tokens, and their sink.
type Unfinished = (Arc<dyn Sink>, Vec<(u64, Outcome<Buffer>)>);

oncue_sync::thread_local! {
    /// While this thread is within [`finish_at_once`], the calls that have ended meanwhile.
    static NESTED: RefCell<Option<VecDeque<Unfinished>>> = const { RefCell::new(None) };
}

/// Ends calls on the thread that started them. A sink may start another call, which may end in the
/// same way. That one's sink waits until the first has returned, so that no chain of calls can
/// overflow the stack.
pub fn finish_at_once(sink: Arc<dyn Sink>, outcomes: Vec<(u64, Outcome<Buffer>)>) {
    let mut next = Some((sink, outcomes));
    // This fails only while the thread is ending.
    let _ = NESTED.try_with(|nested| match &mut *nested.borrow_mut() {
        Some(waiting) => waiting.extend(next.take()),
        none => *none = Some(VecDeque::new()),
    });
    while let Some((sink, mut outcomes)) = next {
        finish(&*sink, &mut outcomes);
        // To drop a sink may end calls too.
        drop(sink);
        let take_next = |nested: &RefCell<Option<VecDeque<_>>>| {
            let mut nested = nested.borrow_mut();
            nested.take_if(|waiting| waiting.is_empty());
            nested.as_mut()?.pop_front()
        };
        next = NESTED.try_with(take_next).ok().flatten();
    }
}

fn finish(sink: &dyn Sink, outcomes: &mut Vec<(u64, Outcome<Buffer>)>) {
    // The panic has been printed, and must not take the core with it.
    let _ = catch_unwind(AssertUnwindSafe(|| sink.finish_many(outcomes)));
    outcomes.clear();
}
