//! A shard so large and busy that copying it takes seconds.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use futures_lite::future::block_on;
use oncue_cache::{Write, shard_of};
use oncue_rig::DiskState::Empty;

use crate::cluster::{SHARDS, Setup};
use crate::trial::Trial;

const VALUE_BYTES: usize = 256 << 10;
const WRITERS: usize = 4;

/// Keeps overwriting `mib` of shard 0, at up to `mib_per_s`. Returns once all of it is written.
fn load_first_shard(trial: &mut Trial, mib: usize, mib_per_s: u32) {
    let keys = (0..).map(|number| format!("bulk{number}"));
    let keys = keys.filter(|key| shard_of(key.as_bytes(), SHARDS) == 0);
    let keys: Arc<[String]> = keys.take((mib << 20) / VALUE_BYTES).collect();
    let interval = Duration::from_secs(1) * (WRITERS * VALUE_BYTES) as u32 / (mib_per_s << 20);
    let count = Arc::new(AtomicUsize::new(0));
    for _ in 0..WRITERS {
        let session = trial.cluster.cache(None, true).session(trial.cluster.host.client());
        let (keys, count) = (keys.clone(), count.clone());
        trial.crew.spawn(move |stop| {
            while !stop.is_due() {
                let next_at = Instant::now() + interval;
                let key = &keys[count.fetch_add(1, SeqCst) % keys.len()];
                drop(block_on(session.write(Write::set(key.clone(), vec![7; VALUE_BYTES]))));
                std::thread::sleep(next_at.saturating_duration_since(Instant::now()));
            }
        });
    }
    trial.cluster.nodes.wait_until("the shard is full", || count.load(SeqCst) >= keys.len());
}

/// More is written during the copy than the 128 MiB of log that a follower is otherwise allowed.
#[test]
fn a_large_busy_shard_catches_up() {
    let mut trial = Trial::start(Setup::default());
    load_first_shard(&mut trial, 320, 32);
    trial.cluster.nodes.kill(2);
    trial.await_progress_without(2);
    trial.cluster.restart(2, Empty);
    trial.await_recovery();
    trial.cluster.nodes.kill(0);
    trial.await_progress_without(0);
    trial.cluster.restart(0, Empty);
    trial.finish();
}
