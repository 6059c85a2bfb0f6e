//! Thousands of sessions that write at once, which is more than the servers can save in time.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use futures_lite::future::block_on;
use futures_util::future::join_all;
use oncue::Outcome;
use oncue_cache::{Change, Reply, Session, Value, Write};
use oncue_rig::DiskState::{Empty, Kept};

use crate::cluster::Setup;
use crate::trial::Trial;

const THREADS: usize = 4;
const SESSIONS_A_THREAD: usize = 500;

/// A session that keeps adding 1 to a key of its own, so each reply says how many writes have run.
struct Counter {
    session: Session,
    key: String,
    /// The last reply, once the key exists.
    count: Option<u64>,
    /// Writes since then that may have run.
    timeouts: u64,
}

impl Counter {
    /// Returns whether the write was saved.
    async fn step(&mut self) -> bool {
        let Some(count) = self.count else {
            let zero = Change::Add(Value { bytes: b"0".into(), ..Value::default() });
            let outcome = self.session.write(Write::new(self.key.clone(), zero)).await;
            self.count = outcome.into_result().ok().map(|_| 0);
            return false;
        };
        match self.session.write(Write::new(self.key.clone(), Change::Increment(1))).await {
            Outcome::Response(Ok(Reply::Number(number))) => {
                let (key, most) = (&self.key, count + self.timeouts + 1);
                assert!(number > count, "{key} lost a saved write: {number} came after {count}");
                assert!(number <= most, "{key} is {number}, so a write ran twice or after Busy");
                (self.count, self.timeouts) = (Some(number), 0);
                return true;
            }
            Outcome::Response(other) => panic!("{} got {other:?}", self.key),
            Outcome::Busy(_) => {}
            Outcome::Timeout => self.timeouts += 1,
        }
        false
    }
}

/// Returns the count of the flood's saved writes.
fn start_flood(trial: &mut Trial) -> Arc<AtomicU64> {
    let saved = Arc::new(AtomicU64::new(0));
    for thread in 0..THREADS {
        let (cache, saved) = (trial.cluster.cache(None, thread == 0), saved.clone());
        let counter = |number| Counter {
            session: cache.session(trial.cluster.host.client()),
            key: format!("flood{thread}-{number}"),
            count: None,
            timeouts: 0,
        };
        let mut counters: Vec<_> = (0..SESSIONS_A_THREAD).map(counter).collect();
        trial.crew.spawn(move |stop| {
            while !stop.is_due() {
                let wave = block_on(join_all(counters.iter_mut().map(Counter::step)));
                saved.fetch_add(wave.into_iter().map(u64::from).sum(), SeqCst);
                std::thread::sleep(Duration::from_millis(1));
            }
        });
    }
    saved
}

#[test]
fn servers_die_and_freeze_in_a_flood_of_writes() {
    let mut trial = Trial::start(Setup::default());
    let (saved, started_at) = (start_flood(&mut trial), Instant::now());
    let await_flood = |trial: &mut Trial| {
        trial.await_more("the flood is saved", 20_000, |_| saved.load(SeqCst));
    };
    for (server, disk) in [(0, Kept), (1, Empty)] {
        await_flood(&mut trial);
        trial.cluster.nodes.kill(server);
        await_flood(&mut trial);
        trial.cluster.reboot(server, disk);
        trial.await_recovery();
    }
    trial.cluster.nodes.process(2).pause();
    trial.await_progress_without(2);
    trial.cluster.nodes.process(2).resume();
    await_flood(&mut trial);
    let rate = saved.load(SeqCst) as f64 / started_at.elapsed().as_secs_f64();
    println!("the flood saved {rate:.0} writes a second");
    trial.finish();
}
