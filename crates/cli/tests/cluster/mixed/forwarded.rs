//! Two grpcio processes behind one host, with more callers than they have slots.
//!
//! The servers record each call that they begin, and that record is held against what the callers
//! were told.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedMutRandom;
use rand::{Rng, SeedableRng};
use tokio::task::JoinHandle;
use tonic::Code;

use crate::forward::site::{Notes, PLAIN, Plan, Site};

const PLAN: Plan =
    Plan { processes: 2, slots: 2, has_health: true, has_descriptors: true, ..PLAIN };
const CALLERS: usize = 8;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Pause,
    PauseBoth,
    CleanStop,
    FailHealthCheck,
    KillHost,
    PauseHost,
}

pub(super) struct Forwarded {
    pub(super) site: Site,
    /// Each gives its writes, with their codes.
    callers: Vec<JoinHandle<Vec<(String, Code)>>>,
    is_over: Arc<AtomicBool>,
    faults: [Fault; 7],
    round: usize,
    random: SmallRng,
}

impl Forwarded {
    pub(super) fn start(secret: std::path::PathBuf) -> Self {
        use Fault::{CleanStop, FailHealthCheck, Kill, KillHost, Pause, PauseBoth, PauseHost};
        // It draws from a generator of its own, so that a seed gives the store the same faults.
        let mut random = SmallRng::seed_from_u64(oncue_testing::seed());
        let site = Site::start_with_secret(PLAN, Some(secret));
        let is_over = Arc::new(AtomicBool::new(false));
        let callers = Vec::from_iter((0..CALLERS).map(|caller| {
            let own = SmallRng::from_rng(&mut random);
            site.runtime.spawn(call(site.notes.clone(), caller, own, Arc::clone(&is_over)))
        }));
        let faults = [Kill, Pause, PauseBoth, CleanStop, FailHealthCheck, KillHost, PauseHost];
        Self { site, callers, is_over, faults, round: 0, random }
    }

    /// Returns once both processes answer again.
    pub(super) fn suffer_a_fault(&mut self) {
        let Self { site, random, .. } = self;
        let fault = super::deal(&mut self.faults, self.round, random);
        self.round += 1;
        let length = Duration::from_millis(random.random_range(0..4000));
        println!("the forwarded service: {fault:?}, for {length:?}");
        let unwell = site.file("unwell");
        let struck = match fault {
            Fault::KillHost | Fault::PauseHost => std::slice::from_mut(&mut site.host),
            Fault::PauseBoth => &mut site.servers[..],
            _ => std::slice::from_mut(site.servers.choose_mut(random).unwrap()),
        };
        for process in &mut *struck {
            match fault {
                Fault::Kill | Fault::KillHost => process.kill(),
                Fault::Pause | Fault::PauseBoth | Fault::PauseHost => process.pause(),
                Fault::CleanStop => {
                    process.terminate();
                    process.wait();
                }
                Fault::FailHealthCheck => std::fs::write(&unwell, "").unwrap(),
            }
        }
        sleep(length);
        for process in struck {
            match fault {
                Fault::Kill | Fault::KillHost | Fault::CleanStop => process.restart().unwrap(),
                Fault::Pause | Fault::PauseBoth | Fault::PauseHost => process.resume(),
                Fault::FailHealthCheck => std::fs::remove_file(&unwell).unwrap(),
            }
        }
        site.await_answers_from(PLAN.processes);
        assert_eq!(site.host.exit_status(), None, "the host ended by itself");
    }

    /// `paged` are further writes, which pages made.
    pub(super) fn check(self, paged: &[(String, Code)]) {
        self.is_over.store(true, Relaxed);
        let ended = self.callers.into_iter().map(|it| self.site.runtime.block_on(it).unwrap());
        let (writes, runs) = (Vec::from_iter(ended.flatten()), self.site.runs());
        for (text, code) in writes.iter().chain(paged) {
            let allowed = match code {
                Code::Ok => 1..=1,
                Code::Unavailable => 0..=0,
                Code::DeadlineExceeded | Code::Internal => 0..=1,
                // grpcio gives this to the calls that it has not begun when it is stopped.
                Code::Cancelled => 0..=1,
                _ => panic!("{text} ended as {code:?}"),
            };
            let count = runs.get(text).copied().unwrap_or(0);
            assert!(allowed.contains(&count), "{text} ended as {code:?}, and ran {count} times");
        }
        let counts = [Code::Ok, Code::Unavailable, Code::DeadlineExceeded, Code::Internal]
            .map(|code| (code, writes.iter().filter(|it| it.1 == code).count()));
        println!("the forwarded writes: {counts:?}");
        assert!(counts[0].1 > 0);
    }
}

async fn call(
    notes: Notes,
    caller: usize,
    mut random: SmallRng,
    is_over: Arc<AtomicBool>,
) -> Vec<(String, Code)> {
    let mut writes = Vec::new();
    for number in (0u64..).take_while(|_| !is_over.load(Relaxed)) {
        // Some fit one datagram, and the others need a grant. The record has only a text's start.
        let name =
            format!("{:<100}", format!("sleep {} {caller} {number}", random.random_range(0..40)));
        let text = name.clone() + &"x".repeat([0, 20_000][random.random_range(0..2)]);
        let timeout = Duration::from_millis([40, 200, 2000][random.random_range(0..3)]);
        let is_write = random.random();
        let outcome = match is_write {
            true => notes.put(&text, timeout).await,
            false => notes.peek(&text, timeout).await,
        };
        assert!(outcome.iter().all(|answer| *answer == text), "{name} got another's answer");
        writes.extend(is_write.then(|| (name, outcome.map_or_else(|it| it.code(), |_| Code::Ok))));
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    writes
}
