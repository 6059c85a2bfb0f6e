//! A thread that waits for another must not yield, which would cost it whole time slices.
#![cfg(not(shuttle))]
#![allow(unsafe_code)]

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use oncue_sync::Mutex;

thread_local!(static YIELDS: Cell<u32> = const { Cell::new(0) });

// SAFETY: it takes the place of the C library's, and has its signature. Doing nothing is allowed.
#[unsafe(no_mangle)]
extern "C" fn sched_yield() -> i32 {
    YIELDS.set(YIELDS.get() + 1);
    0
}

#[test]
fn a_thread_that_waits_for_another_sleeps_without_yielding() {
    let (lock, was_taken) = (Mutex::new(()), AtomicBool::new(false));
    let stat = std::fs::canonicalize("/proc/thread-self/stat").unwrap();
    thread::scope(|scope| {
        scope.spawn(|| {
            let _held = lock.lock();
            was_taken.store(true, SeqCst);
            while !std::fs::read_to_string(&stat).unwrap().contains(") S ") {}
        });
        while !was_taken.load(SeqCst) {
            std::hint::spin_loop();
        }
        drop(lock.lock());
    });
    oncue_sync::give_way();
    assert_eq!(YIELDS.get(), 0);
    thread::yield_now();
    assert_eq!(YIELDS.get(), 1, "yields are counted");
}
