//! Who runs the links and the engines: whichever thread brings them news, because waking another
//! costs more than a turn does.
//!
//! Each is a *machine* behind a lock. A visitor only tries that lock, and its holder looks for news
//! after letting go. A machine's own thread takes over whatever would hold a polling core for long.
//! One more thread keeps all their timers, so that the engines' heartbeats leave together.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::process::abort;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use oncue_store::Time;
use oncue_sync::Mutex;
use oncue_sync::atomic::{AtomicBool, AtomicU64, fence};
use oncue_sync::thread::{self, Thread};

/// A visitor has work of its own, so it does not stay for an endless stream of others' news. Its
/// own takes three passes: in through the links, out through them, and applying.
const PASSES_MAX: usize = 8;
const VISIT_TIME_MAX: Duration = Duration::from_micros(600);
/// Some small inputs are costly, such as an append to a large value. What a visitor's turn takes
/// beyond this is paid for by [`REST_FACTOR`] times as long without one, so they spend little time
/// in those. An ordinary load makes many turns that are a little longer.
const SHORT_TURN_MAX: Duration = Duration::from_micros(300);
const REST_FACTOR: u32 = 10;
/// Visitors stay away only once more than this is owed. A lone long turn was mostly just preempted,
/// and the machine's own thread is preempted more often still. See journal/stamps-and-rests.md.
const REST_OWED_MAX: Duration = Duration::from_millis(50);
/// A turn also seems long if the whole process was paused during it.
const REST_MAX: Duration = Duration::from_secs(1);

/// What a [`Driver`] runs.
pub(super) trait Driven: Send {
    /// Does some of what there is to do, without blocking. Says when it next wants a turn.
    fn turn(&mut self) -> Time;

    /// Takes in what has come, which is brief, and leaves acting on it to the next turn.
    fn take_news(&mut self) {}

    /// Whether so much has come that even that is for its own thread.
    fn is_swamped(&self) -> bool {
        false
    }

    /// Does one step of the work that is only for its own thread. Returns whether there was any.
    fn do_chore(&mut self) -> bool {
        false
    }
}

/// Lets one thread at a time take a turn of each machine.
pub(super) struct Driver {
    machines: Box<[CachePadded<Machine>]>,
    timekeeper: OnceLock<Thread>,
    /// The timekeeper wakes by then.
    alarm_at_ns: AtomicU64,
}

#[derive(Default)]
struct Machine {
    /// Empty while its thread is not running.
    driven: Mutex<Option<Box<dyn Driven>>>,
    thread: OnceLock<Thread>,
    /// Set by whoever has news, and cleared by whoever then sees to a turn.
    has_news: AtomicBool,
    visits_from_ns: AtomicU64,
    due_at_ns: AtomicU64,
}

impl Driver {
    /// A visitor goes through the machines in the order of their numbers.
    pub(super) fn new(machines: usize) -> Self {
        let (timekeeper, alarm_at_ns) = Default::default();
        let machines = (0..machines).map(|_| CachePadded::default()).collect();
        Self { machines, timekeeper, alarm_at_ns }
    }

    /// A machine's own thread. It must be unparked to notice `is_stopping`.
    pub(super) fn run(&self, number: usize, it: Box<dyn Driven>, is_stopping: impl Fn() -> bool) {
        let machine = &self.machines[number];
        machine.thread.get_or_init(thread::current);
        *machine.driven.lock() = Some(it);
        while !is_stopping() {
            let mut guard = machine.driven.lock();
            let driven = guard.as_deref_mut().expect("only this thread takes it out");
            let had_chore = abort_on_panic(|| driven.do_chore());
            self.take_turn(machine, driven);
            drop(guard);
            self.pass_round(Some(number), Time::MAX);
            if !had_chore && !machine.has_news.load(Relaxed) {
                thread::park();
            }
        }
        // Dropping it ends calls, whose news comes back here. So the lock is released first.
        let driven = machine.driven.lock().take();
        drop(driven);
    }

    /// The timekeeper's thread. It must be unparked to notice `is_stopping`.
    pub(super) fn keep_time(&self, is_stopping: impl Fn() -> bool) {
        self.timekeeper.get_or_init(thread::current);
        while !is_stopping() {
            let now_ns = nanoseconds(crate::now());
            for (number, machine) in self.machines.iter().enumerate() {
                let take = |at_ns| (at_ns <= now_ns).then_some(u64::MAX);
                if machine.due_at_ns.fetch_update(SeqCst, SeqCst, take).is_ok() {
                    self.notify(number);
                }
            }
            self.pass_round(None, Time::MAX);
            // First, so that whoever sets a timer that is not seen here wakes this thread.
            self.alarm_at_ns.store(u64::MAX, SeqCst);
            let due_times = self.machines.iter().map(|machine| machine.due_at_ns.load(SeqCst));
            let alarm_at_ns = due_times.fold(u64::MAX, u64::min);
            self.alarm_at_ns.store(alarm_at_ns, SeqCst);
            thread::park_timeout(Time::from_nanos(alarm_at_ns).saturating_sub(crate::now()));
        }
    }

    /// Says that a machine has news. Outside a turn, a [`Driver::visit`] must follow.
    pub(super) fn notify(&self, number: usize) {
        self.machines[number].has_news.store(true, SeqCst);
    }

    /// Sees to it that each machine with news begins a turn after this call does: on this thread,
    /// if the machine is free.
    pub(super) fn visit(&self) {
        self.pass_round(None, crate::now() + VISIT_TIME_MAX);
    }

    /// Has a machine's own thread look for chores.
    pub(super) fn wake_thread(&self, number: usize) {
        wake(&self.machines[number].thread);
    }

    fn pass_round(&self, own: Option<usize>, leave_at: Time) {
        let with_news = || {
            let others = (0..self.machines.len()).filter(|&number| Some(number) != own);
            others.map(|number| &self.machines[number]).filter(|it| it.has_news.load(Relaxed))
        };
        // This and the one after each turn pair up: either a holder sees our news, or we see its
        // lock free.
        fence(SeqCst);
        for _ in 0..PASSES_MAX {
            if with_news().filter(|machine| self.attend(machine, leave_at)).count() == 0 {
                return;
            }
        }
        with_news().for_each(|machine| wake(&machine.thread));
    }

    /// Takes a turn, or leaves it to the machine's thread. Returns false if another has the lock.
    fn attend(&self, machine: &Machine, leave_at: Time) -> bool {
        let Some(mut guard) = machine.driven.try_lock() else { return false };
        let visits = Time::from_nanos(machine.visits_from_ns.load(Relaxed))..leave_at;
        let mut driven = guard.as_deref_mut().filter(|it| !it.is_swamped());
        let started_at = crate::now();
        if let Some(driven) = driven.take_if(|_| visits.contains(&started_at)) {
            self.take_turn(machine, driven);
            // The own thread's turns do not count. They are long because it waits for a CPU, and
            // would keep the visitors away for good.
            if let Some(excess) = crate::now().checked_sub(started_at + SHORT_TURN_MAX) {
                let visits_from = visits_after(visits.start, started_at, excess);
                machine.visits_from_ns.store(nanoseconds(visits_from), Relaxed);
            }
            drop(guard);
        } else {
            machine.has_news.swap(false, SeqCst);
            // Its thread may have to wait for a CPU, and the news must not.
            driven.into_iter().for_each(|driven| abort_on_panic(|| driven.take_news()));
            drop(guard);
            wake(&machine.thread);
        }
        fence(SeqCst);
        true
    }

    fn take_turn(&self, machine: &Machine, driven: &mut dyn Driven) {
        machine.has_news.swap(false, SeqCst);
let t0 = crate::tr::ns(); // TR
        let due_at_ns = nanoseconds(abort_on_panic(|| driven.turn()));
crate::tr::ev("tu", self.machines.iter().position(|it| std::ptr::eq(&**it, machine)).unwrap_or(0) as u64, crate::tr::ns() - t0, 0); // TR
        machine.due_at_ns.store(due_at_ns, SeqCst);
        if due_at_ns < self.alarm_at_ns.load(SeqCst) {
            wake(&self.timekeeper);
        }
    }
}

/// From when a machine may be visited after a long turn, if that `was_from` before it.
fn visits_after(was_from: Time, started_at: Time, excess: Duration) -> Time {
    let paid_to = was_from.clamp(started_at.saturating_sub(REST_OWED_MAX), started_at);
    paid_to + excess + REST_MAX.min(excess * REST_FACTOR)
}

fn wake(thread: &OnceLock<Thread>) {
    thread.get().into_iter().for_each(Thread::unpark);
}

fn nanoseconds(time: Time) -> u64 {
    time.as_nanos().try_into().unwrap_or(u64::MAX)
}

/// A visitor may be a handler, whose panics are forgiven. But half a turn may have dropped a save,
/// and a later flush would then be taken to cover it.
fn abort_on_panic<T>(work: impl FnOnce() -> T) -> T {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| abort())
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
        chores: AtomicU64,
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

        fn do_chore(&mut self) -> bool {
            self.chores.fetch_update(SeqCst, SeqCst, |left| left.checked_sub(1)).is_ok()
        }
    }

    fn driving(test: impl FnOnce(&Driver, &Counts)) {
        let (driver, counts) = (Arc::new(Driver::new(1)), Arc::<Counts>::default());
        let is_over = Arc::new(AtomicBool::new(false));
        let (theirs, engine, over) = (driver.clone(), counts.clone(), is_over.clone());
        let own = thread::spawn(move || theirs.run(0, Box::new(engine), || over.load(SeqCst)));
        wait_until("it has started", || counts.last_thread.lock().is_some());
        test(&driver, &counts);
        is_over.store(true, SeqCst);
        own.thread().unpark();
        own.join().unwrap();
    }

    /// Returns whether the turn was taken on this thread.
    fn bring(driver: &Driver, counts: &Counts) -> bool {
        let number = counts.brought.fetch_add(1, SeqCst) + 1;
        driver.notify(0);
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
    fn news_passes_the_chores_that_wait_and_all_of_those_are_done() {
        driving(|driver, counts| {
            counts.chores.store(u64::MAX, SeqCst);
            driver.wake_thread(0);
            wait_until("it has begun", || counts.chores.load(SeqCst) < u64::MAX);
            bring(driver, counts);
            counts.chores.store(100, SeqCst);
            wait_until("all are done", || counts.chores.load(SeqCst) == 0);
        });
    }

    #[test]
    fn the_timekeeper_gives_each_machine_its_turns() {
        struct Ticker(Arc<AtomicU64>);
        impl Driven for Ticker {
            fn turn(&mut self) -> Time {
                self.0.fetch_add(1, SeqCst);
                crate::now() + Duration::from_millis(1)
            }
        }
        let (driver, is_over) = (&Driver::new(2), &AtomicBool::new(false));
        let turns = [(); 2].map(|()| Arc::new(AtomicU64::new(0)));
        thread::scope(|scope| {
            let run = |number: usize| {
                let ticker = Box::new(Ticker(Arc::clone(&turns[number])));
                scope.spawn(move || driver.run(number, ticker, || is_over.load(SeqCst)))
            };
            let threads =
                [scope.spawn(|| driver.keep_time(|| is_over.load(SeqCst))), run(0), run(1)];
            wait_until("both tick", || turns.iter().all(|it| it.load(SeqCst) > 20));
            is_over.store(true, SeqCst);
            threads.iter().for_each(|it| it.thread().unpark());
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
            Driver::new(1).take_turn(&Machine::default(), &mut Broken);
        }
        let ending = children::run_test("an_engine_that_panics", ("IS_CHILD", ""));
        assert_eq!(ending.code(), None, "it should have died of a signal");
    }

    #[test]
    fn visitors_are_kept_away_only_by_long_turns_that_would_fill_a_tenth_of_the_time() {
        let took = Duration::from_millis(1);
        let visited_of_1000 = |every_ms: u64| {
            let mut from = Time::ZERO;
            let starts = (0..1000).map(|turn| Time::from_millis(1000 + turn * every_ms));
            let visited = starts.filter(|&started_at| {
                let was_from = from;
                from = visits_after(was_from, started_at, took);
                was_from <= started_at
            });
            (visited.count(), from < Time::from_millis(1000 + 999 * every_ms) + took)
        };
        assert_eq!([12, 2].map(visited_of_1000), [(1000, true), (6, false)]);
    }

    /// With no thread of its own, a machine has only the turns that the test gives it.
    #[test]
    fn a_visitor_takes_the_turn_itself_but_not_just_after_a_long_one_of_a_visitor() {
        let (driver, counts) = (Driver::new(1), Arc::<Counts>::default());
        let machine = &driver.machines[0];
        *machine.driven.lock() = Some(Box::new(Arc::clone(&counts)));
        let is_visited = || {
            let number = counts.brought.fetch_add(1, SeqCst) + 1;
            driver.attend(machine, Time::MAX);
            counts.seen.load(SeqCst) == number
        };
        counts.turn_ms.store(110, SeqCst);
        driver.take_turn(machine, &mut Arc::clone(&counts));

        let started_at = crate::now();
        counts.turn_ms.store(110, SeqCst);
        assert!(is_visited());
        assert!(!is_visited() || crate::now() > started_at + REST_MAX);
    }
}
