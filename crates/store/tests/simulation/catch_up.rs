//! A large, busy shard on links of limited speed.

use std::time::Duration;

use oncue_store::{Change, Headroom, Problem, Room, Time, Write, WriteRequest};
use rand::Rng;

use crate::faults::{Faults, heal};
use crate::network::{Packet, Speeds};
use crate::seeds;
use crate::world::World;

const KEYS: u64 = 2_000;
const VALUE_BYTES: u64 = 1_000;
/// As on a real link, a snapshot has half the pace of the log. It takes two seconds.
const SPEEDS: Speeds = Speeds { entries_bytes_per_ms: 2_000, snapshot_bytes_per_ms: 1_000 };

/// Overwrites the shard's values at a steady rate, and never tries one again.
pub(crate) struct Load {
    bytes_per_ms: u64,
    owed_bytes: u64,
    sent: u64,
}

impl Load {
    /// Fills the shard, and then limits its links.
    pub(crate) fn start(world: &mut World, bytes_per_ms: u64) -> Self {
        let mut load = Self { bytes_per_ms: 4 * VALUE_BYTES, owed_bytes: 0, sent: 0 };
        load.send(world, Change::Set(Default::default()));
        load.run_until(world, "the shard is full", |world| saved(world) >= KEYS);
        load.bytes_per_ms = bytes_per_ms;
        load.run_ms(world, 200);
        world.network.speeds = Some(SPEEDS);
        load
    }

    fn send(&mut self, world: &mut World, count: Change) {
        let leads = |&index: &usize| world.status(index).is_some_and(|status| status.leads);
        let Some(leader) = (0..world.servers.len()).find(leads) else { return };
        self.sent += 1;
        let value = Write::set(format!("key{}", self.sent % KEYS), vec![7; VALUE_BYTES as usize]);
        let writes = vec![value, Write::new("count", count)];
        let request =
            WriteRequest { client: 1, sequence: self.sent, expires_ms: u64::MAX / 2, writes };
        let time = Duration::from_secs(3600);
        world.servers[leader].deliver(Packet::Write { ticket: 0, request, time }, world.now);
    }

    pub(crate) fn run_ms(&mut self, world: &mut World, milliseconds: u64) {
        for _ in 0..milliseconds {
            self.owed_bytes += self.bytes_per_ms;
            while self.owed_bytes >= VALUE_BYTES {
                self.owed_bytes -= VALUE_BYTES;
                self.send(world, Change::Append(vec![0]));
            }
            world.run_ms(1);
        }
    }

    /// How many writes it has sent, and how many are saved.
    pub(crate) fn counts(&self, world: &World) -> [u64; 2] {
        [self.sent, saved(world)]
    }

    /// Runs until `done`. Returns the share of the writes that were saved meanwhile.
    pub(crate) fn run_until(
        &mut self,
        world: &mut World,
        what: &str,
        done: impl Fn(&World) -> bool,
    ) -> f64 {
        let (start, sent_before, saved_before) = (world.now, self.sent, saved(world));
        while !done(world) {
            assert!(world.now < start + Duration::from_secs(20), "never happened: {what}");
            self.run_ms(world, 1);
        }
        self.run_ms(world, 1);
        (saved(world) - saved_before) as f64 / (self.sent - sent_before) as f64
    }
}

fn saved(world: &World) -> u64 {
    let views = world.servers.iter().filter_map(|it| it.process.as_ref()?.replica.view());
    views.filter_map(|view| Some(view.get(b"count")?.value.len() as u64)).max().unwrap_or(0)
}

/// Replica 2 has just come back, too far behind for the log.
fn returned(seed: u64, bytes_per_ms: u64) -> (World, Load) {
    let mut world = World::new(seed, 3);
    let mut load = Load::start(&mut world, bytes_per_ms);
    world.crash(2);
    load.run_ms(&mut world, 1_000);
    world.servers[2].snapshots_installed = 0;
    world.start(2);
    (world, load)
}

fn is_back(world: &World) -> bool {
    world.status(2).unwrap().ready
}

fn share_saved_during_catch_up(seed: u64, bytes_per_ms: u64) -> f64 {
    let (mut world, mut load) = returned(seed, bytes_per_ms);
    let share = load.run_until(&mut world, "it is ready", is_back);
    assert_eq!(world.servers[2].snapshots_installed, 1);
    load.run_ms(&mut world, 2_000);
    let end = world.now + Duration::from_secs(1);
    assert!(load.run_until(&mut world, "", |world| world.now >= end) > 0.98, "writes stay slow");
    world.check();
    share
}

#[test]
fn a_busy_shard_catches_up_with_one_snapshot_and_refuses_no_write() {
    for (seed, bytes_per_ms) in (0..).zip([100, 300, 600]) {
        let share = share_saved_during_catch_up(seed, bytes_per_ms);
        assert!(share > 0.99, "{share} at {bytes_per_ms}");
    }
}

#[test]
fn writes_that_outrun_a_snapshot_are_slowed_until_it_has_caught_up() {
    for (seed, bytes_per_ms) in (0..).zip([1_100, 1_300, 1_500]) {
        let share = share_saved_during_catch_up(seed, bytes_per_ms);
        assert!((0.8..0.95).contains(&share), "{share} at {bytes_per_ms}");
    }
}

#[test]
fn a_pause_of_a_second_does_not_begin_the_catch_up_again() {
    let (mut world, mut load) = returned(1, 300);
    load.run_ms(&mut world, 1_000);
    world.servers[2].paused_until = world.now + Duration::from_secs(1);
    load.run_until(&mut world, "it is ready", is_back);
    assert_eq!(world.servers[2].snapshots_installed, 1);
}

#[test]
fn a_follower_that_never_saves_its_snapshot_costs_a_fifth_of_the_writes_for_a_while_at_most() {
    let (mut world, mut load) = returned(1, 1_000);
    load.run_ms(&mut world, 500);
    world.servers[2].disk_hangs_until = world.now + Duration::from_secs(12);
    for second in 0..12 {
        let end = world.now + Duration::from_secs(1);
        let share = load.run_until(&mut world, "", |world| world.now >= end);
        assert!(share > if second < 8 { 0.8 } else { 0.98 }, "{share} in second {second}");
    }
    load.run_until(&mut world, "it is ready", is_back);
    world.check();
}

#[test]
fn a_large_snapshot_waits_for_its_turn() {
    let (mut world, mut load) = returned(1, 600);
    world.replica(0).defer_snapshots_to(&[2]);
    load.run_ms(&mut world, 5_000);
    assert_eq!(world.servers[2].snapshots_installed, 0);
    world.replica(0).defer_snapshots_to(&[1]);
    load.run_ms(&mut world, 200);
    assert!(world.replica(0).snapshot_recipients().eq([2]));
    assert!(load.run_until(&mut world, "it is ready", is_back) > 0.99);
}

/// Each value takes longer than the silence after which a peer is given up.
#[test]
fn large_values_cross_a_slow_link_about_once() {
    let mut world = World::new(1, 3);
    world.crash(2);
    for sequence in 1..=3 {
        let writes = vec![Write::set([b'k', sequence as u8], vec![7; 500_000])];
        let request = WriteRequest { client: 1, sequence, expires_ms: u64::MAX / 2, writes };
        let time = Duration::from_secs(1);
        world.servers[0].deliver(Packet::Write { ticket: 0, request, time }, world.now);
        world.run_ms(100);
    }
    world.clients.writing = false;
    world.network.speeds = Some(Speeds { snapshot_bytes_per_ms: 200, ..SPEEDS });
    world.start(2);
    let took = world.run_until("it is ready", is_back);
    assert!((7.5..9.0).contains(&took.as_secs_f64()), "{took:?}");
}

#[test]
fn the_lead_does_not_return_while_that_would_begin_a_snapshot_again() {
    let mut world = World::new(1, 3);
    let mut load = Load::start(&mut world, 300);
    let leads = |world: &World, rank| world.status(rank).unwrap().leads;
    let chunks = |world: &World| world.status(2).unwrap().chunks_received;
    world.kill(2);
    world.servers[2].snapshots_installed = 0;
    load.run_ms(&mut world, 1_000);
    world.replica(0).set_room(Room { disk: false, memory: true });
    load.run_until(&mut world, "the second leads", |world| leads(world, 1));
    world.start(2);
    load.run_until(&mut world, "a snapshot is under way", |world| chunks(world) > 5);
    world.replica(0).set_room(Room { disk: true, memory: true });
    load.run_until(&mut world, "the first leads", |world| leads(world, 0));
    assert_eq!(world.servers[2].snapshots_installed, 1);
    world.check();
}

#[test]
fn a_replica_catches_up_while_its_leaders_keep_being_unseated() {
    let (mut world, mut load) = returned(1, 100);
    for _ in 0..20 {
        load.run_ms(&mut world, 1_200);
        if let Some(leader) = (0..2).find(|&rank| world.status(rank).unwrap().leads) {
            world.kill(leader);
            world.start(leader);
        }
    }
    assert!(world.servers[2].snapshots_installed > 0);
}

/// Ends the lead of its holder every `tenure_ms`, and says how often that was before replica 2 was
/// ready. Then it holds every value of that replica against another's.
fn leaders_until_back(
    (mut world, mut load): (World, Load),
    tenure_ms: u64,
    unseat: impl Fn(&mut World, &mut Load, usize),
) -> (u64, World) {
    let mut leaders = 0;
    while !is_back(&world) {
        assert!(leaders < 40, "it never catches up");
        if let Some(leader) = (0..2).find(|&rank| world.status(rank).unwrap().leads) {
            unseat(&mut world, &mut load, leader);
        }
        load.run_ms(&mut world, tenure_ms);
        leaders += 1;
    }
    world.check();
    let views = [0, 2].map(|rank| world.replica(rank).view().unwrap());
    for key in (0..KEYS).map(|key| format!("key{key}")) {
        assert_eq!(views[0].get(key.as_bytes()), views[1].get(key.as_bytes()));
    }
    assert_eq!(world.status(0).unwrap().keys, world.status(2).unwrap().keys);
    assert_eq!(world.replica(2).incoming_bytes(), 0);
    assert!((0..3).all(|rank| world.replica(rank).log_bytes() < 50_000));
    (leaders, world)
}

fn restart(world: &mut World, _: &mut Load, leader: usize) {
    world.kill(leader);
    world.start(leader);
}

/// The other replica wins the election, so the two die in turn.
fn restart_and_lose(world: &mut World, load: &mut Load, leader: usize) {
    world.kill(leader);
    load.run_ms(world, 100);
    world.start(leader);
}

#[test]
fn leaders_that_die_after_a_sixth_of_a_snapshot_each_send_it_between_them() {
    for seed in 0..6 {
        let unseat = [restart, restart_and_lose][seed as usize % 2];
        let (leaders, _) = leaders_until_back(returned(seed, 100), 450, unseat);
        assert!(leaders > 4, "{leaders}");
    }
}

fn delete_and_touch(world: &mut World, load: &mut Load, leader: usize) {
    load.sent += 1;
    let key = |at: u64| format!("key{}", (load.sent * 7 + at * 53) % KEYS);
    let deletes = (0..20).map(|at| Write::new(key(at), Change::Delete));
    let touches =
        (20..40).map(|at| Write::new(key(at), Change::Touch(Some(Duration::from_secs(9_999)))));
    let writes = deletes.chain(touches).collect();
    let request = WriteRequest { client: 2, sequence: load.sent, expires_ms: u64::MAX / 2, writes };
    let time = Duration::from_secs(1);
    world.servers[leader].deliver(Packet::Write { ticket: 0, request, time }, world.now);
    world.run_ms(20);
}

#[test]
fn what_is_deleted_or_touched_between_two_senders_does_not_come_back() {
    let change = |world: &mut World, load: &mut Load, leader: usize| {
        delete_and_touch(world, load, leader);
        restart(world, load, leader);
    };
    let (_, mut world) = leaders_until_back(returned(1, 100), 600, change);
    assert!(world.status(0).unwrap().keys < KEYS);
    let views = [0, 2].map(|rank| world.replica(rank).view().unwrap());
    let ttls = views.map(|view| {
        let has_ttl =
            |key| view.entry(format!("key{key}").as_bytes(), Time::ZERO)?.ttl_s.map(|_| key);
        (0..KEYS).filter_map(has_ttl).collect::<Vec<_>>()
    });
    assert!(!ttls[0].is_empty() && ttls[0] == ttls[1]);
}

/// So much is written that most of what one leader sent would be of no use to the next.
#[test]
fn a_leader_that_is_unseated_finishes_its_snapshot_and_its_successors_go_on_from_there() {
    let unseat = |world: &mut World, load: &mut Load, leader: usize| {
        world.replica(leader).set_room(Room { disk: false, memory: true });
        let chunks = |world: &World| world.status(2).unwrap().chunks_received;
        let before = chunks(world);
        load.run_until(world, "it hands over", |world| world.status(1 - leader).unwrap().leads);
        load.run_ms(world, 200);
        assert!(chunks(world) >= before || world.servers[2].snapshots_installed == 1);
        world.replica(leader).set_room(Room { disk: true, memory: true });
    };
    for seed in 0..4 {
        let (mut world, mut load) = returned(seed, 600);
        load.run_until(&mut world, "it has begun", |it| it.status(2).unwrap().chunks_received > 2);
        let (leaders, world) = leaders_until_back((world, load), 50, unseat);
        assert!(leaders > 3, "{leaders}");
        assert_eq!(world.servers[2].snapshots_installed, 1);
    }
}

#[test]
fn a_snapshot_that_takes_longer_to_save_than_a_leader_lives_is_installed() {
    for (seed, unseat) in (0..).zip([restart, restart_and_lose]) {
        let (mut world, mut load) = returned(seed, 20);
        load.run_until(&mut world, "most has come", |it| {
            it.status(2).unwrap().chunks_received > 30
        });
        world.servers[2].snapshot_save_time = Duration::from_secs(2);
        leaders_until_back((world, load), 600, unseat);
    }
}

/// The other searches have snapshots of one chunk, which are never broken off half way. It returns
/// how many were installed, and how many senders were killed.
fn run_among_faults(seed: u64) -> [u64; 2] {
    let (mut world, mut load) = returned(seed, [20, 60][seed as usize % 2]);
    world.network.speeds = Some(Speeds { snapshot_bytes_per_ms: 3_000, ..SPEEDS });
    world.proof_odds = 0.7;
    let (mut faults, mut broken_off) = (Faults::default(), 0);
    for _ in 0..60 {
        let leader = (0..3).find(|&rank| world.status(rank).is_some_and(|it| it.leads));
        let is_half_sent =
            (0..3).any(|rank| world.status(rank).is_some_and(|it| it.chunks_received > 5));
        let rank = world.random.random_range(0..3);
        world.servers[rank].snapshot_save_time = Duration::from_millis([0, 50, 400][rank]);
        match (leader.filter(|_| is_half_sent), world.random.random_range(0..4)) {
            (Some(leader), 0) => {
                delete_and_touch(&mut world, &mut load, leader);
                restart(&mut world, &mut load, leader);
                broken_off += 1;
            }
            (Some(leader), 1) => {
                world.servers[leader].paused_until = world.now + Duration::from_millis(300)
            }
            _ => faults.strike(&mut world),
        }
        let gap_ms = world.random.random_range(0..400);
        load.run_ms(&mut world, gap_ms);
    }
    heal(&mut world);
    world.run_ms(1_500);
    world.check();
    let views = [0, 1, 2].map(|rank| world.replica(rank).view().unwrap());
    for key in (0..KEYS).map(|key| format!("key{key}")) {
        let entries = views
            .each_ref()
            .map(|it| it.entry(key.as_bytes(), Time::ZERO).map(|it| (it.item, it.ttl_s)));
        assert!(entries.iter().all(|it| *it == entries[0]), "{key} differs, seed {seed}");
    }
    assert!((0..3).all(|rank| world.replica(rank).snapshot_recipients().next().is_none()));
    // Nobody sends any more, so only a late copy of a first chunk can have begun a snapshot again.
    // That one is dropped once it has stalled. Whatever else was received must be gone by now.
    let (reopened, others): (Vec<_>, Vec<_>) =
        (0..3).partition(|&rank| world.status(rank).unwrap().chunks_received == 1);
    let are_freed = |world: &mut World, ranks: &[usize]| {
        ranks.iter().all(|&rank| world.replica(rank).incoming_bytes() == 0)
    };
    assert!(are_freed(&mut world, &others), "seed {seed}");
    if !are_freed(&mut world, &reopened) {
        world.run_ms(30_000);
        assert!(are_freed(&mut world, &reopened), "seed {seed}");
    }
    [world.servers.iter().map(|server| server.snapshots_installed).sum(), broken_off]
}

#[test]
fn random_faults_in_the_midst_of_large_snapshots_leave_the_replicas_alike() {
    // A run costs as much as many of the others.
    let runs: Vec<_> = seeds().step_by(10).map(run_among_faults).collect();
    let totals = [0, 1].map(|column| runs.iter().map(|run| run[column]).sum::<u64>());
    assert!(runs.len() < 40 || totals.iter().all(|&it| it > 80), "the runs test too little");
}

#[test]
fn a_snapshot_is_charged_as_it_comes_and_one_that_cannot_fit_is_refused() {
    let (mut world, mut load) = returned(1, 100);
    let snapshot_bytes_max = KEYS * VALUE_BYTES / 2;
    world.replica(2).set_headroom(Headroom { snapshot_bytes_max, ..Headroom::default() });
    load.run_ms(&mut world, 4_000);
    assert_eq!(world.replica(2).incoming_bytes(), 0);
    assert_eq!(world.status(2).unwrap().problem, Some(Problem::MemoryFull));
    world.replica(2).set_headroom(Headroom::default());
    load.run_ms(&mut world, 1_500);
    assert!(world.replica(2).incoming_bytes() > snapshot_bytes_max);
    load.run_until(&mut world, "it is ready", is_back);
    assert_eq!(world.replica(2).incoming_bytes(), 0);
}

#[test]
fn a_server_that_is_out_of_memory_keeps_no_log_for_a_follower_that_is_stuck() {
    let (mut world, mut load) = returned(1, 600);
    load.run_ms(&mut world, 500);
    world.replica(2).set_room(Room { disk: false, memory: true });
    load.run_ms(&mut world, 500);
    assert!(world.replica(0).log_bytes() > 500_000);
    world.replica(0).set_headroom(Headroom { is_used_up: true, ..Headroom::default() });
    load.run_ms(&mut world, 200);
    assert!(world.replica(0).log_bytes() < 50_000);
    world.replica(0).set_headroom(Headroom::default());
    world.replica(2).set_room(Room { disk: true, memory: true });
    load.run_until(&mut world, "it is ready", is_back);
}

/// Its 2 MB are some forty chunks.
#[test]
fn a_follower_that_seldom_gets_a_cpu_takes_many_chunks_each_time() {
    let (mut world, _) = returned(1, 300);
    world.network.speeds = Some(Speeds { snapshot_bytes_per_ms: 60_000, ..SPEEDS });
    let mut turns = 0;
    while world.servers[2].snapshots_installed == 0 && world.status(2).unwrap().chunks_received < 40
    {
        turns += u32::from(world.status(2).unwrap().chunks_received > 0);
        assert!(turns < 12 && world.now < Duration::from_secs(20));
        world.servers[2].paused_until = world.now + Duration::from_millis(50);
        world.run_ms(50);
    }
    world.check();
}

#[test]
fn a_large_snapshot_waits_for_one_that_another_shard_has_started_in_the_same_turn() {
    let (mut world, mut load) = returned(0, 100);
    world.servers.iter_mut().for_each(|it| it.rival_snapshot_to = Some(2));
    load.run_ms(&mut world, 1_000);
    assert_eq!(world.status(2).unwrap().chunks_received, 0);
    world.servers.iter_mut().for_each(|it| it.rival_snapshot_to = None);
    load.run_until(&mut world, "it is ready", |world| world.status(2).unwrap().ready);
}

#[test]
fn a_rebooted_replica_is_sent_only_the_log_that_it_missed() {
    for seed in 0..12 {
        let (mut world, rank) = (World::new(seed, 3), 1 + seed as usize % 2);
        let mut load = Load::start(&mut world, 100);
        world.clients.writing = false;
        world.run_ms(300);
        // The last entry that it saves is not yet known to be committed.
        load.send(&mut world, Change::Append(vec![0]));
        world.run_ms(30);
        world.crash(rank);
        world.servers[rank].snapshots_installed = 0;
        // More than the tail that is always kept, and less than is kept for one that is away.
        load.run_ms(&mut world, 50);
        world.run_ms(500);
        world.start(rank);
        world.settle();
        assert_eq!(world.servers[rank].snapshots_installed, 0, "seed {seed}");
    }
}
