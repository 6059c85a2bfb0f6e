//! Who runs the engine, under many schedules: `cargo xtask interleavings`.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use oncue_store::Time;
use oncue_sync::atomic::{AtomicBool, AtomicU64};
use oncue_sync::explore::{schedules, scope};
use oncue_sync::thread::{self, Thread};

use super::driver::{Driven, Driver};

struct News {
    brought: AtomicU64,
    seen: AtomicU64,
    watcher: Thread,
}

impl Driven for Arc<News> {
    fn turn(&mut self) -> Time {
        self.seen.store(self.brought.load(SeqCst), SeqCst);
        self.watcher.unpark();
        Time::MAX
    }
}

#[test]
fn all_news_gets_a_turn() {
    schedules(|| {
        let (driver, is_over) = (Driver::new(), AtomicBool::new(false));
        let news = Arc::new(News { brought: 0.into(), seen: 0.into(), watcher: thread::current() });
        scope(|scope| {
            scope.spawn(|| driver.run(Arc::clone(&news), || is_over.load(SeqCst)));
            for _ in 0..2 {
                scope.spawn(|| {
                    news.brought.fetch_add(1, SeqCst);
                    driver.visit();
                });
            }
            while news.seen.load(SeqCst) < 2 {
                thread::park();
            }
            is_over.store(true, SeqCst);
            driver.wake_thread();
        });
    });
}

/// The engine's own thread is kept away, since its timer would make up for a missed turn.
#[test]
fn visitors_leave_no_news_behind() {
    schedules(|| {
        let driver = Driver::new();
        let news = Arc::new(News { brought: 0.into(), seen: 0.into(), watcher: thread::current() });
        driver.run(Arc::clone(&news), || {
            scope(|scope| {
                for _ in 0..2 {
                    scope.spawn(|| {
                        news.brought.fetch_add(1, SeqCst);
                        driver.visit();
                    });
                }
            });
            assert!(news.seen.load(SeqCst) == 2 || driver.has_had_a_long_turn());
            true
        });
    });
}
