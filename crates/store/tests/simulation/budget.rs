//! Several shards on the same three servers, which have one budget each for their catch-ups.

use std::time::Duration;

use oncue_store::{Answer, Headroom, Refusal, Usage, Write, WriteRequest};

use crate::catch_up::Load;
use crate::moves::Mover;
use crate::network::{Packet, Speeds};
use crate::world::World;

/// A shard has 2 MB.
const BUDGET_BYTES: u64 = 2_000_000;
/// The budget is enforced within two beats. Until then four shards take 600 bytes a ms each, and a
/// write costs its entry, with a fifth more for overheads, and the value that it replaces.
const EXCESS_BYTES: u64 = 2 * 40 * 4 * 600 * 22 / 10;
const SLOW: Speeds = Speeds { entries_bytes_per_ms: 60, snapshot_bytes_per_ms: 30 };
const NEWCOMER: usize = 3;

struct Shards(Vec<(World, Load)>);

impl Shards {
    fn new(count: u64, bytes_per_ms: u64) -> Self {
        let start = |seed| {
            let mut world = World::new(seed, 3);
            let load = Load::start(&mut world, bytes_per_ms);
            (world, load)
        };
        Self((0..count).map(start).collect())
    }

    fn for_each(&mut self, change: impl Fn(&mut World)) {
        self.0.iter_mut().for_each(|(world, _)| change(world));
    }

    fn usages(&self, server: usize) -> (Usage, Vec<Usage>) {
        let of = |(world, _): &(World, Load)| {
            world.servers[server].process.as_ref().map_or(Usage::NONE, |it| Usage::of(&it.replica))
        };
        let (mut all, each) = (Usage::NONE, Vec::from_iter(self.0.iter().map(of)));
        each.iter().for_each(|usage| all.add(usage));
        (all, each)
    }

    /// Does an engine's part for the first server, which leads. Returns what its catch-ups hold.
    fn step(&mut self) -> u64 {
        for shard in 0..self.0.len() {
            let ((all, each), (world, load)) = (self.usages(0), &mut self.0[shard]);
            world.replica(0).set_headroom(all.share_of_catch_ups(BUDGET_BYTES, &each[shard]));
            load.run_ms(world, 1);
        }
        let held_bytes = self.usages(0).0.catch_up_bytes;
        assert!(held_bytes < BUDGET_BYTES + EXCESS_BYTES, "{held_bytes}");
        held_bytes
    }

    fn run_until(&mut self, what: &str, done: impl Fn(&Self) -> bool) {
        for _ in 0..90_000 {
            if done(self) {
                return;
            }
            self.step();
        }
        panic!("never happened: {what}");
    }

    fn is_ready(&self, shard: usize, server: usize) -> bool {
        self.0[shard].0.status(server).is_some_and(|it| it.ready)
    }

    /// It comes back too far behind for the log.
    fn restart_third(&mut self, speeds: Option<Speeds>) {
        self.for_each(|world| world.crash(2));
        (0..1_000).for_each(|_| _ = self.step());
        self.for_each(|world| world.network.slow_server = speeds.map(|it| (2, it)));
        self.for_each(|world| world.start(2));
    }

    fn await_third(&mut self) {
        self.run_until("the third is back", |it| {
            (0..it.0.len()).all(|shard| it.is_ready(shard, 2))
        });
        self.for_each(|world| world.check());
    }

    fn counts(&self) -> [u64; 2] {
        self.0
            .iter()
            .map(|(world, load)| load.counts(world))
            .fold([0; 2], |sum, it| [sum[0] + it[0], sum[1] + it[1]])
    }
}

#[test]
fn a_slow_follower_costs_no_write_and_no_more_than_the_budget_and_is_back_once_it_is_mended() {
    let mut shards = Shards::new(4, 300);
    shards.restart_third(Some(SLOW));
    let (before, mut most_bytes) = (shards.counts(), 0);
    for _ in 0..15_000 {
        most_bytes = most_bytes.max(shards.step());
        let log_bytes: u64 = shards.0.iter_mut().map(|(it, _)| it.replica(0).log_bytes()).sum();
        assert!(log_bytes < BUDGET_BYTES + EXCESS_BYTES, "{log_bytes}");
    }
    assert!(most_bytes > BUDGET_BYTES * 9 / 10, "the budget was not needed: {most_bytes}");
    let [sent, saved] = [0, 1].map(|column| shards.counts()[column] - before[column]);
    assert!(saved > sent * 99 / 100, "{saved} of {sent}");
    shards.for_each(|world| world.network.slow_server = None);
    shards.await_third();
}

#[test]
fn shards_that_each_need_most_of_the_budget_catch_up_in_turn() {
    let mut shards = Shards::new(4, 600);
    shards.restart_third(None);
    shards.await_third();
}

#[test]
fn a_learner_is_filled_while_a_slow_follower_keeps_taking_the_budget() {
    let mut shards = Shards::new(3, 300);
    shards.restart_third(Some(SLOW));
    (0..2_000).for_each(|_| _ = shards.step());
    let (world, _) = &mut shards.0[2];
    let mut mover = Mover::new(world);
    assert_eq!(mover.begin(world, 2), NEWCOMER);
    mover.tell_all(world);
    shards.run_until("the newcomer is ready", |it| it.is_ready(2, NEWCOMER));
}

#[test]
fn a_slow_follower_of_idle_shards_does_not_keep_the_budget_crowded() {
    let mut shards = Shards::new(1, 300);
    shards.restart_third(Some(SLOW));
    let (world, _) = &mut shards.0[0];
    world.clients.writing = false;
    let held_bytes = |world: &mut World| Usage::of(world.replica(0)).catch_up_bytes;
    world.run_until("a snapshot is under way", |it| it.status(2).unwrap().chunks_received > 0);
    let reserved_bytes = held_bytes(world);
    world.run_ms(3_000);
    assert!(world.replica(0).snapshot_recipients().eq([2]));
    assert!(held_bytes(world) < reserved_bytes / 2, "{} of {reserved_bytes}", held_bytes(world));
}

#[test]
fn a_shard_that_fills_its_server_catches_up_under_writes_near_the_pace_of_its_snapshot() {
    catch_up_with_a_full_shard(800);
}

#[test]
#[ignore = "known bug: a-full-busy-shard-never-catches-up"]
fn a_shard_that_fills_its_server_catches_up_under_writes_that_outrun_its_snapshot() {
    catch_up_with_a_full_shard(1_300);
}

fn catch_up_with_a_full_shard(bytes_per_ms: u64) {
    const LIMIT_BYTES: u64 = 2_300_000;
    let mut shards = Shards::new(1, bytes_per_ms);
    shards.restart_third(None);
    let (before, deadline) = (shards.counts(), shards.0[0].0.now + Duration::from_secs(20));
    while !shards.is_ready(0, 2) {
        let ((all, _), (world, load)) = (shards.usages(0), &mut shards.0[0]);
        assert!(world.now < deadline, "it never catches up");
        assert!(all.catch_up_bytes <= LIMIT_BYTES + EXCESS_BYTES / 4, "{}", all.catch_up_bytes);
        world.replica(0).set_headroom(all.share_of_catch_ups(LIMIT_BYTES / 3 * 2, &all));
        load.run_ms(world, 1);
    }
    let [sent, saved] = [0, 1].map(|column| shards.counts()[column] - before[column]);
    assert!(saved > sent * 5 / 6, "{saved} of {sent}");
    shards.for_each(|world| world.check());
}

#[test]
fn a_shard_queues_no_more_writes_than_its_server_has_room_for() {
    let mut world = World::new(1, 3);
    (world.clients.writing, world.answers) = (false, Some(Vec::new()));
    world.run_ms(100);
    world.replica(0).set_headroom(Headroom { waiting_bytes_max: 25_000, ..Headroom::default() });
    for client in 1..=10 {
        let writes = vec![Write::set("key", vec![7; 10_000])];
        let request = WriteRequest { client, sequence: 1, expires_ms: u64::MAX / 2, writes };
        let time = Duration::from_secs(1);
        world.servers[0].deliver(Packet::Write { ticket: 0, request, time }, world.now);
    }
    world.run_ms(100);
    let answers = world.answers.take().unwrap();
    let refusals = answers.iter().filter(|it| **it == (0, Answer::Refused(Refusal::Overloaded)));
    assert_eq!(refusals.count(), 7);
}
