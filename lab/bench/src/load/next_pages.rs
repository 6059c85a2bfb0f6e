//! A stream's next pages, drawn on a spare core before they are due, so that dice are not counted
//! as latency and take no polling core from its lane.
//!
//! Only the draws are early. Every request is still written, encoded and sealed after the intended
//! start. A page is a function of its time, so it is the same whenever it is drawn.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::Rng;

use crate::plan::{Arrivals, Call, Plan};

const DRAW_EVERY: Duration = Duration::from_millis(5);
/// Several times what a stream needs in that time.
const PAGES_MAX: usize = 32;

/// The draws of one page.
#[derive(Debug)]
pub(super) struct Drawn {
    due_ns: u64,
    pub(super) id: u64,
    /// A candidate that is not kept has none.
    pub(super) calls: Vec<Call>,
}

pub(super) struct NextPages {
    plan: Arc<Plan>,
    arrivals: Arrivals,
    drawn: Mutex<VecDeque<Drawn>>,
}

impl NextPages {
    /// Its thread keeps to the `spare_cores`, and ends when it is dropped.
    pub(super) fn start(
        plan: &Arc<Plan>,
        arrivals: Arrivals,
        spare_cores: &[usize],
    ) -> Result<Arc<Self>> {
        let pages = Arc::new(Self { plan: plan.clone(), arrivals, drawn: Mutex::default() });
        let (weak, first_ns) = (Arc::downgrade(&pages), arrivals.first_ns(plan));
        let thread = std::thread::Builder::new().name("draw-pages".into());
        let cores = spare_cores.to_vec();
        let run = move || oncue_rig::keep_thread_to(&cores).map(|()| draw_ahead(&weak, first_ns));
        thread.spawn(run).context("cannot start a thread")?;
        Ok(pages)
    }

    /// The page of `due_ns`. It never waits for a thread that has stalled.
    pub(super) fn take(&self, due_ns: u64) -> Drawn {
        let ready = self.drawn.try_lock().and_then(|mut drawn| {
            let mut due = std::iter::from_fn(|| drawn.pop_front_if(|it| it.due_ns <= due_ns));
            due.find(|it| it.due_ns == due_ns)
        });
        ready.unwrap_or_else(|| self.draw(due_ns))
    }

    fn draw(&self, due_ns: u64) -> Drawn {
        let (_, mut random) = self.arrivals.advance(&self.plan, due_ns);
        let (id, mut calls) = (random.random(), Vec::new());
        if self.arrivals.keeps_page(&self.plan, due_ns, &mut random) {
            self.plan.draw_page(due_ns, &mut random, &mut calls);
            // They take longest on any system, so an application starts them first.
            calls.sort_by_key(|call| !call.is_large());
        }
        Drawn { due_ns, id, calls }
    }
}

fn draw_ahead(pages: &Weak<NextPages>, mut due_ns: u64) {
    while let Some(pages) = pages.upgrade().filter(|it| due_ns < it.plan.end_ns()) {
        while pages.drawn.lock().len() < PAGES_MAX && due_ns < pages.plan.end_ns() {
            let page = pages.draw(due_ns);
            pages.drawn.lock().push_back(page);
            due_ns = pages.arrivals.advance(&pages.plan, due_ns).0;
        }
        drop(pages);
        std::thread::sleep(DRAW_EVERY);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::Size;

    #[test]
    fn a_page_is_the_same_whether_or_not_it_was_drawn_ahead() {
        let workload = include_str!("../../../../workloads/peak.toml").parse().unwrap();
        let plan = Arc::new(Plan::new(
            workload,
            Size { servers: 3, shards: 3, cores: 2, whole_pages: true },
        ));
        let arrivals = Arrivals::new(&plan, 0, 1.0);
        let pages = NextPages::start(&plan, arrivals, &oncue_rig::usable_cores()).unwrap();
        while pages.drawn.lock().len() < PAGES_MAX {
            std::thread::yield_now();
        }
        let dues: Vec<_> = pages.drawn.lock().iter().map(|it| it.due_ns).collect();
        // The second is skipped, and is then asked for late.
        for due_ns in [0, 2, 1, 3].map(|place| dues[place]) {
            assert_eq!(format!("{:?}", pages.take(due_ns)), format!("{:?}", pages.draw(due_ns)));
        }
        let _stalled = pages.drawn.lock();
        assert_eq!(pages.take(dues[4]).due_ns, dues[4]);
    }
}
