//! Who runs the engine: whichever thread brings it news, because waking another costs more than a
//! turn does. Nobody but the engine's own thread waits for it. That one keeps the timers, and takes
//! over whatever would hold a polling core for long.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::process::abort;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use oncue_store::Time;
use oncue_sync::Mutex;
use oncue_sync::atomic::{AtomicBool, AtomicU64, fence};
use oncue_sync::thread::{self, Thread};

/// A visitor has work of its own, so it does not stay for an endless stream of others' news.
const VISITOR_TURNS_MAX: usize = 3;
/// Some small inputs are costly, such as an append to a large value. After a turn longer than this,
/// visitors stay away for [`REST_FACTOR`] times as long, so they spend little time in such turns.
const SHORT_TURN_MAX: Duration = Duration::from_micros(300);
const REST_FACTOR: u32 = 10;
/// A turn also seems long if the whole process was paused during it.
const REST_MAX: Duration = Duration::from_secs(1);

/// What a [`Driver`] runs.
pub(super) trait Driven {
    /// Does some of what there is to do, without blocking. Says when it next wants a turn.
    fn turn(&mut self) -> Time;

    /// Takes in what has come, which is brief, and leaves acting on it to the next turn.
    fn take_news(&mut self) {}
}

/// Lets one thread at a time take a turn of the engine.
pub(super) struct Driver<Engine> {
    /// Empty while the engine's thread is not running.
    seat: Mutex<Option<Seat<Engine>>>,
    thread: OnceLock<Thread>,
    /// Set by whoever has news, and cleared by whoever then begins a turn.
    has_news: AtomicBool,
    visits_from_ns: AtomicU64,
}

struct Seat<Engine> {
    engine: Engine,
    /// The engine's thread wakes by then.
    alarm_at: Time,
}

impl<Engine: Driven> Driver<Engine> {
    pub(super) fn new() -> Self {
        let (seat, thread, has_news, visits_from_ns) = Default::default();
        Self { seat, thread, has_news, visits_from_ns }
    }

    /// The engine's own thread. It must be unparked to notice `is_stopping`.
    pub(super) fn run(&self, engine: Engine, is_stopping: impl Fn() -> bool) {
        self.thread.get_or_init(thread::current);
        *self.seat.lock() = Some(Seat { engine, alarm_at: Time::ZERO });
        while !is_stopping() {
            let mut guard = self.seat.lock();
            let seat = guard.as_mut().expect("only this thread empties the seat");
            let alarm_at = self.take_turn(&mut seat.engine);
            seat.alarm_at = alarm_at;
            drop(guard);
            if !self.missed_news() {
                thread::park_timeout(alarm_at.saturating_sub(crate::now()));
            }
        }
        // Dropping the engine ends calls, whose news comes back here. So the lock is released
        // first.
        let seat = self.seat.lock().take();
        drop(seat);
    }

    /// Sees to it that a turn begins after this call does: on this thread, if the engine is free.
    pub(super) fn visit(&self) {
        if (crate::now().as_nanos() as u64) < self.visits_from_ns.load(Relaxed) {
            // The engine's thread may have to wait for a CPU, and the news must not.
            if let Some(Some(seat)) = self.seat.try_lock().as_deref_mut() {
                let take = AssertUnwindSafe(|| seat.engine.take_news());
                catch_unwind(take).unwrap_or_else(|_| abort());
            }
            return self.wake_thread();
        }
        self.has_news.store(true, Relaxed);
        fence(SeqCst);
        for _ in 0..VISITOR_TURNS_MAX {
            // Whoever holds the lock looks for news after letting go.
            let Some(mut guard) = self.seat.try_lock() else { return };
            let Some(seat) = guard.as_mut() else { break };
            let due_at = self.take_turn(&mut seat.engine);
            let is_sooner = due_at < seat.alarm_at;
            seat.alarm_at = seat.alarm_at.min(due_at);
            drop(guard);
            if is_sooner {
                self.wake_thread();
            }
            if !self.missed_news() {
                return;
            }
        }
        self.wake_thread();
    }

    /// Like [`Driver::visit`], but never on this thread.
    pub(super) fn wake_thread(&self) {
        self.thread.get().into_iter().for_each(Thread::unpark);
    }

    #[cfg(all(test, shuttle))]
    pub(super) fn has_had_a_long_turn(&self) -> bool {
        self.visits_from_ns.load(Relaxed) > 0
    }

    fn take_turn(&self, engine: &mut Engine) -> Time {
        self.has_news.swap(false, SeqCst);
        let started_at = crate::now();
        // A visitor may be a handler, whose panics are forgiven. But half a turn may have dropped a
        // save, and a later flush would then be taken to cover it.
        let due_at = catch_unwind(AssertUnwindSafe(|| engine.turn())).unwrap_or_else(|_| abort());
        let took = crate::now().saturating_sub(started_at);
        let short = { static K: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var("SHORT").map_or(1, |v| v.parse().unwrap())); *K };
        if took > SHORT_TURN_MAX * short as u32 {
            let visits_from = started_at + took + REST_MAX.min(took * REST_FACTOR);
            self.visits_from_ns.fetch_max(visits_from.as_nanos() as u64, Relaxed);
        }
        due_at
    }

    /// Whether a visitor may have found the lock taken. The fence pairs with the visitor's: either
    /// we see its news, or it saw the lock free.
    fn missed_news(&self) -> bool {
        fence(SeqCst);
        self.has_news.load(Relaxed)
    }
}

#[cfg(all(test, not(shuttle)))]
mod tests {
    use std::sync::Arc;

    use oncue_testing::wait_until;

    use super::*;
    use crate::server::children;

    /// Copies `brought` to `seen`, and has no timer, so a missed turn is never made up for.
    #[derive(Default)]
    struct Counts {
        brought: AtomicU64,
        seen: AtomicU64,
        turn_ms: AtomicU64,
        last_thread: Mutex<Option<thread::ThreadId>>,
    }

    impl Driven for Arc<Counts> {
        fn turn(&mut self) -> Time {
            *self.last_thread.lock() = Some(thread::current().id());
            let brought = self.brought.load(SeqCst);
            thread::sleep(Duration::from_millis(self.turn_ms.swap(0, SeqCst)));
            self.seen.store(brought, SeqCst);
            crate::now() + Duration::from_secs(3600)
        }
    }

    fn driving(test: impl FnOnce(&Driver<Arc<Counts>>, &Counts)) {
        let (driver, counts) = (Arc::new(Driver::new()), Arc::<Counts>::default());
        let is_over = Arc::new(AtomicBool::new(false));
        let (theirs, engine, over) = (driver.clone(), counts.clone(), is_over.clone());
        let own = thread::spawn(move || theirs.run(engine, || over.load(SeqCst)));
        wait_until("it has started", || counts.last_thread.lock().is_some());
        test(&driver, &counts);
        is_over.store(true, SeqCst);
        driver.wake_thread();
        own.join().unwrap();
    }

    /// Returns whether the turn was taken on this thread.
    fn bring(driver: &Driver<Arc<Counts>>, counts: &Counts) -> bool {
        let number = counts.brought.fetch_add(1, SeqCst) + 1;
        driver.visit();
        wait_until("the news is seen", || counts.seen.load(SeqCst) >= number);
        *counts.last_thread.lock() == Some(thread::current().id())
    }

    #[test]
    fn news_that_comes_during_a_turn_gets_another() {
        driving(|driver, counts| {
            counts.turn_ms.store(50, SeqCst);
            thread::scope(|scope| {
                scope.spawn(|| bring(driver, counts));
                while counts.turn_ms.load(SeqCst) > 0 {
                    thread::yield_now();
                }
                bring(driver, counts);
            });
        });
    }

    #[test]
    fn an_engine_that_panics_ends_the_process() {
        struct Broken;
        impl Driven for Broken {
            fn turn(&mut self) -> Time {
                panic!("an invariant");
            }
        }
        if std::env::var_os("IS_CHILD").is_some() {
            Driver::new().take_turn(&mut Broken);
        }
        let ending = children::run_test("an_engine_that_panics", ("IS_CHILD", ""));
        assert_eq!(ending.code(), None, "it should have died of a signal");
    }

    #[test]
    fn a_visitor_takes_the_turn_itself_but_not_just_after_a_long_one() {
        driving(|driver, counts| {
            wait_until("a visitor takes a turn", || bring(driver, counts));
            let started_at = crate::now();
            counts.turn_ms.store(100, SeqCst);
            bring(driver, counts);
            assert!(!bring(driver, counts) || crate::now() > started_at + REST_MAX);
        });
    }
}
