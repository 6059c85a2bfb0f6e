//! Who runs the engine, under many schedules: `cargo xtask interleavings`.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use oncue_store::Time;
use oncue_sync::atomic::{AtomicBool, AtomicU64};
use oncue_sync::explore::{schedules, scope};
use oncue_sync::thread::{self, Thread};

use super::driver::{Driven, Driver};

/// News that passes through machine 0 on its way to machine 1, as frames do through the links.
struct News {
    driver: Driver,
    /// What has been brought, and what each machine has seen of it.
    counts: [AtomicU64; 3],
    /// A visitor ran out of time, and left a turn to a machine's own thread.
    is_handed_over: AtomicBool,
    watcher: Thread,
}

impl News {
    fn new() -> Arc<Self> {
        let (counts, is_handed_over) = Default::default();
        Arc::new(Self {
            driver: Driver::new(2),
            counts,
            is_handed_over,
            watcher: thread::current(),
        })
    }

    fn run(self: &Arc<Self>, number: usize, is_stopping: impl Fn() -> bool) {
        self.driver.run(number, Box::new(Stage(Arc::clone(self), number)), is_stopping);
    }

    fn bring(&self) {
        self.counts[0].fetch_add(1, SeqCst);
        self.driver.notify(0);
        self.driver.visit();
    }
}

struct Stage(Arc<News>, usize);

impl Driven for Stage {
    fn turn(&mut self) -> Time {
        let Self(news, number) = self;
        let count = news.counts[*number].load(SeqCst);
        if news.counts[*number + 1].swap(count, SeqCst) != count && *number == 0 {
            news.driver.notify(1);
        }
        news.watcher.unpark();
        Time::MAX
    }

    fn take_news(&mut self) {
        self.0.is_handed_over.store(true, SeqCst);
    }
}

/// No timer runs, so nothing makes up for a missed turn.
#[test]
fn all_news_gets_a_turn() {
    schedules(|| {
        let (news, is_over) = (&News::new(), &AtomicBool::new(false));
        scope(|scope| {
            let run = |number| scope.spawn(move || news.run(number, || is_over.load(SeqCst)));
            let threads = [0, 1].map(run);
            (0..2).for_each(|_| _ = scope.spawn(|| news.bring()));
            while news.counts[2].load(SeqCst) < 2 {
                thread::park();
            }
            is_over.store(true, SeqCst);
            threads.iter().for_each(|it| it.thread().unpark());
        });
    });
}

/// The machines' own threads are kept away, since a first turn of theirs would make up for one.
#[test]
fn visitors_leave_no_news_behind() {
    schedules(|| {
        let news = News::new();
        let visit = || {
            scope(|scope| (0..2).for_each(|_| _ = scope.spawn(|| news.bring())));
            assert!(news.counts[2].load(SeqCst) == 2 || news.is_handed_over.load(SeqCst));
            true
        };
        news.run(0, || (news.run(1, visit), true).1);
    });
}
