//! A stream's next page, drawn before it is due, so that dice are not counted as latency.
//!
//! Only the draws are early. Every request is still written, encoded and sealed after the intended
//! start. A page is a function of its time, so it is the same whenever it is drawn.

use std::cell::RefCell;

use parking_lot::Mutex;

use crate::plan::Call;

/// By this long after a page its calls have mostly ended, and a draw is not in their way.
const DRAW_AFTER_NS: u64 = 1_500_000;

#[derive(Default)]
pub(super) struct NextPage(Mutex<Drawn>);

#[derive(Default)]
struct Drawn {
    due_ns: u64,
    calls: Vec<Call>,
}

impl NextPage {
    /// Draws the page of `due_ns`, unless that is done or the last page is too recent.
    pub(super) fn draw_ahead(&self, now_ns: u64, due_ns: u64, draw: impl FnOnce(&mut Vec<Call>)) {
        if let Some(mut drawn) = self.0.try_lock()
            && drawn.due_ns + DRAW_AFTER_NS <= now_ns
        {
            drawn.make(due_ns, draw);
        }
    }

    /// Gives `start` the page of `due_ns`. It never waits for a core that has stalled in a draw.
    pub(super) fn with_calls<T>(
        &self,
        due_ns: u64,
        draw: impl FnOnce(&mut Vec<Call>),
        start: impl FnOnce(&[Call]) -> T,
    ) -> T {
        thread_local!(static SPARE: RefCell<Vec<Call>> = const { RefCell::new(Vec::new()) });
        match self.0.try_lock() {
            Some(mut drawn) => start(drawn.make(due_ns, draw)),
            None => SPARE.with_borrow_mut(|calls| {
                draw(calls);
                start(calls)
            }),
        }
    }
}

impl Drawn {
    fn make(&mut self, due_ns: u64, draw: impl FnOnce(&mut Vec<Call>)) -> &[Call] {
        if std::mem::replace(&mut self.due_ns, due_ns) != due_ns {
            draw(&mut self.calls);
        }
        &self.calls
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::{Key, Operation};

    fn page_of(calls: usize) -> impl FnOnce(&mut Vec<Call>) {
        let call = Call { service: 0, shard: 0, operation: Operation::Write(Key(0)) };
        move |page| *page = vec![call; calls]
    }

    #[test]
    fn a_page_that_was_drawn_ahead_is_used_only_for_its_own_time() {
        let (next, due_ns) = (NextPage::default(), 2 * DRAW_AFTER_NS);
        next.draw_ahead(DRAW_AFTER_NS, due_ns, page_of(1));
        assert_eq!(next.with_calls(due_ns, page_of(2), <[_]>::len), 1);
        assert_eq!(next.with_calls(due_ns + 1, page_of(3), <[_]>::len), 3);
        let _stalled = next.0.lock();
        assert_eq!(next.with_calls(due_ns + 2, page_of(4), <[_]>::len), 4);
    }
}
