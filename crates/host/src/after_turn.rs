//! Work that a sink leaves for the end of its core's turn, when no lock is held.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::task::Waker;

use crate::this_core;

thread_local! {
    static WAKERS: RefCell<Vec<Waker>> = const { RefCell::new(Vec::new()) };
}

/// Whether this thread is one of a host's cores.
pub fn is_on_a_core() -> bool {
    this_core().is_some()
}

/// Has this core wake `waker` at the end of its turn, which no other core is woken for. Like a
/// handler, it must not block. Any other thread wakes it at once.
pub fn wake_after_turn(waker: Waker) {
    if is_on_a_core() { WAKERS.with_borrow_mut(|it| it.push(waker)) } else { waker.wake() }
}

/// Returns whether there were any.
#[inline]
pub(crate) fn wake_all() -> bool {
    let mut has_woken = false;
    while let Some(waker) = WAKERS.with_borrow_mut(Vec::pop) {
        let _ = catch_unwind(AssertUnwindSafe(|| waker.wake()));
        has_woken = true;
    }
    has_woken
}
