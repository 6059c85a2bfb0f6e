//! A shard so large and busy that copying it takes seconds.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use futures_lite::future::block_on;
use oncue_cache::{MoveEntry, ReplicaStatus, ServerState, Write, shard_of};
use oncue_rig::DiskState::{Empty, Kept};

use crate::cluster::{SERVERS, SHARDS, Setup};
use crate::fleet::{Home, neighbour};
use crate::trial::Trial;

const VALUE_BYTES: usize = 256 << 10;
const WRITERS: usize = 4;

/// Keeps overwriting `mib` of shard 0, at up to `mib_per_s`. Returns once all of it is saved.
fn load_first_shard(trial: &mut Trial, mib: usize, mib_per_s: u32) {
    let keys = (0..).map(|number| format!("bulk{number}"));
    let keys = keys.filter(|key| shard_of(key.as_bytes(), SHARDS) == 0);
    let keys: Arc<[String]> = keys.take((mib << 20) / VALUE_BYTES).collect();
    let interval = Duration::from_secs(1) * (WRITERS * VALUE_BYTES) as u32 / (mib_per_s << 20);
    let (turns, saved) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicUsize::new(0)));
    for _ in 0..WRITERS {
        let session = trial.cluster.cache(None, true).session(trial.cluster.host.client());
        let (keys, turns, saved) = (keys.clone(), turns.clone(), saved.clone());
        trial.crew.spawn(move |stop| {
            let mut turn = turns.fetch_add(1, SeqCst);
            while !stop.is_due() {
                let next_at = Instant::now() + interval;
                let write = Write::set(keys[turn % keys.len()].clone(), vec![7; VALUE_BYTES]);
                // A write that fails is made again, or the shard would be smaller than it seems.
                if block_on(session.write(write)).into_result().is_ok() {
                    saved.fetch_add(usize::from(turn < keys.len()), SeqCst);
                    turn = turns.fetch_add(1, SeqCst);
                }
                std::thread::sleep(next_at.saturating_duration_since(Instant::now()));
            }
        });
    }
    trial.cluster.nodes.wait_until("the shard is full", || saved.load(SeqCst) == keys.len());
}

/// More is written during the copy than the 128 MiB of log that a follower is otherwise allowed.
#[test]
fn a_large_busy_shard_catches_up() {
    let mut trial = Trial::start(Setup::default());
    load_first_shard(&mut trial, 320, 32);
    trial.cluster.nodes.kill(2);
    trial.await_progress_without(2);
    trial.cluster.reboot(2, Empty);
    trial.await_recovery();
    trial.cluster.nodes.kill(0);
    trial.await_progress_without(0);
    trial.cluster.reboot(0, Empty);
    trial.finish();
}

fn ask_for_move(trial: &Trial, to: usize) {
    trial.cluster.edit(|map| {
        map.servers[to].state = ServerState::Active;
        map.caches[0].moves.insert(0, MoveEntry { rank: 2, to, is_called_off: false });
        Ok(())
    });
}

/// Returns the server that is filling the newcomer, or `None` if the move ends before that is seen.
/// The lead does not go back to the first replica during a fill, so it may be any of them.
fn move_until_filling(trial: &mut Trial, newcomer: usize) -> Option<usize> {
    ask_for_move(trial, newcomer);
    let (cluster, mut filler) = (&trial.cluster, None);
    oncue_testing::wait_until("the newcomer is being filled", || {
        let is_filling = |it: &ReplicaStatus| it.shard == 0 && it.is_filling;
        filler =
            (0..SERVERS).find(|&server| cluster.status(server).iter().flatten().any(is_filling));
        filler.is_some() || cluster.latest_map().caches[0].shards[0][2] == newcomer
    });
    filler
}

/// The stayer that dies is the leader, so another has to take over the fill as well.
#[test]
fn a_shard_goes_on_when_a_stayer_dies_while_its_newcomer_is_filled() {
    let mut trial = Trial::start(Setup { fleet: Some(Home::File), ..Setup::default() });
    load_first_shard(&mut trial, 192, 24);
    let (leaver, newcomer) = (2, neighbour(2));
    let mut misses = 0;
    let stayer = loop {
        if let Some(leader) = move_until_filling(&mut trial, newcomer).filter(|&it| it != leaver) {
            break leader;
        }
        // The leaver leads, or a short fill passed between two answers. That tests nothing.
        misses += 1;
        assert!(misses < 8, "no stayer is ever seen to fill");
        trial.await_rest();
        ask_for_move(&trial, leaver);
        trial.await_map("the shard is back", |map| map.caches[0].shards[0][2] == leaver);
        trial.await_rest();
    };
    trial.cluster.nodes.kill(stayer);
    trial.await_progress_without(stayer);
    trial.cluster.await_status("the leaver still serves", &[leaver], |replicas| {
        replicas.iter().all(|it| it.ready)
    });
    trial.cluster.reboot(stayer, Kept);
    trial.await_rest();
    assert_eq!(trial.cluster.map.caches[0].shards[0][..], [0, 1, newcomer]);
    trial.finish();
}
