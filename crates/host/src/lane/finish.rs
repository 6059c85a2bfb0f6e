//! Gives outcomes to their sinks.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use oncue_proto::Buffer;

use crate::{Outcome, Sink};

/// Outcomes by their tokens, and their sink.
pub(super) type Unfinished = (Arc<dyn Sink>, Vec<(u64, Outcome<Buffer>)>);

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

pub(super) fn finish(sink: &dyn Sink, outcomes: &mut Vec<(u64, Outcome<Buffer>)>) {
    // The panic has been printed, and must not take the core with it.
    let _ = catch_unwind(AssertUnwindSafe(|| sink.finish_many(outcomes)));
    outcomes.clear();
}
