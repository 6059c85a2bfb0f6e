//! Work that a thread of the store leaves to the polling cores, which need no waking and are not
//! preempted. See journal/write-stages.md.

use std::sync::Arc;

use oncue::Executor;

/// It leaves them one piece at a time, so cores that are held up do not hold up the next.
#[derive(Default)]
pub(super) struct Errand {
    /// A core's task has a clone, until it begins.
    waiting: Arc<()>,
}

impl Errand {
    /// Has one of the `cores` do the work, or else does it here.
    pub(super) fn run(&self, cores: Option<Executor>, work: impl Fn() + Clone + Send + 'static) {
        let spawn = |cores: Executor| {
            let (waiting, work) = (Arc::clone(&self.waiting), work.clone());
            let task = cores.spawn(async move {
                drop(waiting);
                work();
            });
            task.ok()
        };
        match cores.filter(|_| Arc::strong_count(&self.waiting) == 1).and_then(spawn) {
            Some(task) => task.detach(),
            None => work(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};
    use std::thread;

    use oncue::{Config, Cores, Host};

    use super::*;

    #[test]
    fn work_goes_to_the_cores_unless_they_have_not_begun_the_last_or_have_stopped() {
        let config =
            Config { cores: Cores::Floating(1), ..Config::new(([127, 0, 0, 1], 0).into()) };
        let host = Host::bind(config).unwrap().start().unwrap();
        let (cores, errand, (done, threads)) =
            (host.executor(), Errand::default(), mpsc::channel());
        let work = move || done.send(thread::current().id()).unwrap();
        let run = |cores| {
            errand.run(cores, work.clone());
            threads.recv().unwrap() == thread::current().id()
        };
        assert!(run(None));
        assert!(!run(Some(cores.clone())));

        let hold = Arc::new(Barrier::new(2));
        let held = Arc::clone(&hold);
        cores.spawn(async move { [held.wait(), held.wait()] }).unwrap().detach();
        hold.wait();
        errand.run(Some(cores.clone()), work.clone());
        assert!(threads.try_recv().is_err() && run(Some(cores.clone())));
        hold.wait();
        assert_ne!(threads.recv().unwrap(), thread::current().id());

        drop(host);
        assert!(run(Some(cores)));
    }
}
