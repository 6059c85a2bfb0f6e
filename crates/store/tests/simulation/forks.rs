//! Two logs of one epoch, and what happens when they meet.

use std::time::Duration;

use oncue_store::{Holds, Problem, Promises};
use rand::SeedableRng;

use crate::clients::{Clients, KEYS};
use crate::network::Packet;
use crate::rollbacks::{PAIR, go_on_from_copies, mislead_pair, put_back};
use crate::scenarios::{leader, problem};
use crate::world::World;

/// More entries than a replica keeps hashes of.
pub(crate) const FAR: u64 = 17_000;
/// More than it remembers anything of each.
pub(crate) const FORGOTTEN: u64 = 34_000;

/// A shard with a leader that has led for this long, and with nothing under way.
pub(crate) fn past(seed: u64, led_ms: u64) -> World {
    let mut world = World::new(seed, 3);
    world.run_until("the first leads", |world| leader(world) == Some(0));
    write_entries(&mut world, 5);
    world.run_ms(led_ms);
    world
}

/// The entries around a span's first are pinned, and this has left them behind.
pub(crate) fn long_past(seed: u64) -> World {
    let mut world = past(seed, 0);
    write_entries(&mut world, 300);
    world
}

pub(crate) fn write_entries(world: &mut World, count: u64) {
    let goal = world.status(0).unwrap().applied + count;
    world.clients.writing = count > 0;
    while world.status(0).unwrap().applied < goal {
        world.run_ms(1);
    }
    world.clients.writing = false;
    world.run_ms(60);
}

/// Runs two futures of one past: so many entries with the third replica, and so many without. It
/// then brings that replica into the second, where it finds its peers restored from images of their
/// memory. They cannot reach each other yet.
fn restore_pair(seed: u64, led_ms: u64, entries: [u64; 2]) -> World {
    restore_pair_after(seed, || past(seed, led_ms), entries)
}

pub(crate) fn restore_pair_after(
    seed: u64,
    past: impl Fn() -> World,
    [true_entries, false_entries]: [u64; 2],
) -> World {
    let [mut real, mut world] = [past(), past()];
    write_entries(&mut real, true_entries);
    world.fork(seed);
    world.servers[2].process = None;
    world.network.severed.extend([(0, 2), (1, 2), (2, 0), (2, 1)]);
    write_entries(&mut world, false_entries);
    world.run_ms(real.now.saturating_sub(world.now).as_millis() as u64);
    std::mem::swap(&mut world.servers[2], &mut real.servers[2]);
    world.clients.reading = false;
    world
}

fn values(world: &mut World, rank: usize) -> [Vec<u8>; KEYS] {
    let view = world.replica(rank).view().expect("it has caught up");
    std::array::from_fn(|key| view.get(&[key as u8]).unwrap().value.into())
}

/// Lets the two logs meet, and then chooses one.
fn expect_choice(world: &mut World, seed: u64) {
    let chosen = if seed.is_multiple_of(2) { 2 } else { 0 };
    let (kept, other) = (values(world, chosen), values(world, 2 - chosen));
    assert_ne!(kept, other, "seed {seed}");
    let applied = [0, 1, 2].map(|rank| world.status(rank).unwrap().applied);
    (world.clients.writing, world.clients.reading) = (false, false);
    world.network.severed.clear();
    world.run_ms(2_000);
    for (rank, applied) in applied.into_iter().enumerate() {
        assert_eq!(world.status(rank).unwrap().applied, applied, "seed {seed}");
        assert_eq!(problem(world, rank), Some(Problem::Diverged), "seed {seed}");
    }

    world.kill(2);
    PAIR.into_iter().for_each(|rank| world.kill(rank));
    world.run_ms(1);
    PAIR.into_iter().for_each(|rank| world.start(rank));
    world.run_ms(500);
    assert!(PAIR.iter().all(|&rank| problem(world, rank) == Some(Problem::Diverged)));
    world.start(2);

    let copies = [0, 1, 2].map(|rank| world.servers[rank].disk.set_aside);
    world.force(chosen);
    world.settle();
    for (rank, copies) in copies.into_iter().enumerate() {
        assert_eq!(values(world, rank), kept, "seed {seed}");
        assert_eq!(world.servers[rank].disk.set_aside, copies + usize::from(rank != chosen));
    }
    world.clients = Clients::new(3, &mut world.random);
    world.await_write();
}

/// The long logs have left the other's end behind, and would replace it with a snapshot.
#[test]
fn restored_images_of_a_pair_are_found_out_however_long_either_log_is() {
    let lengths = [[3, 3], [3, 20], [6, 2], [30, 600], [500, 2_000]];
    for (seed, lengths) in (0..20).zip(lengths.into_iter().cycle()) {
        expect_choice(&mut restore_pair(seed, 0, lengths), seed);
    }
}

#[test]
fn restored_images_that_have_written_little_are_found_out_by_a_third_far_ahead() {
    for seed in 0..6 {
        expect_choice(&mut restore_pair(seed, 0, [600, 3]), seed);
    }
}

/// No hash is left to compare so far on. But the leader opened a new span when it lost the third.
#[test]
fn restored_images_are_found_out_by_their_spans() {
    let (shorter, longer) = ([600, 200], [FAR, FAR + 1_000]);
    for (seed, lengths) in (0..4).zip([shorter, shorter, longer, longer]) {
        let mut world = restore_pair(seed, 10_000, lengths);
        restart_pair(&mut world);
        expect_choice(&mut world, seed);
    }
}

fn restart_pair(world: &mut World) {
    for rank in PAIR {
        world.kill(rank);
        world.start(rank);
        world.run_until("it is back", |world| world.status(rank).unwrap().ready);
    }
    world.run_ms(200);
}

/// The third was far behind when the images were taken. It then had a snapshot, and stopped before
/// its leader could open a span. The restored pair has no hash so far beyond the third's mark.
pub(crate) fn restore_pair_beside_a_straggler(
    seed: u64,
    [true_entries, false_entries]: [u64; 2],
) -> World {
    let [mut real, mut world] = [(); 2].map(|()| {
        let mut world = past(seed, 10_000);
        world.kill(2);
        write_entries(&mut world, FAR);
        world
    });
    write_entries(&mut real, true_entries);
    real.start(2);
    real.run_until("it has a snapshot", |real| real.status(2).unwrap().applied > FAR);
    real.kill(2);
    world.fork(seed);
    write_entries(&mut world, false_entries);
    world.servers[2].disk = real.servers[2].disk.clone();
    world.clients.reading = false;
    world.start(2);
    world
}

/// The same straggler beside a sound pair. That has pinned the end of the snapshot that it sent.
#[test]
fn a_replica_that_is_lost_just_as_it_has_a_snapshot_is_vouched_for_long_after() {
    for seed in 0..6 {
        let mut world = past(seed, 10_000);
        // A restart would be admitted by an entry, and what is around that would be pinned.
        world.network.severed.extend([(0, 2), (1, 2), (2, 0), (2, 1)]);
        write_entries(&mut world, FAR);
        world.network.severed.clear();
        world.run_until("it has a snapshot", |world| world.status(2).unwrap().applied > FAR);
        let tip = world.replica(2).progress().seen();
        world.kill(2);
        world.run_ms(500);
        write_entries(&mut world, FORGOTTEN);
        if seed % 2 == 1 {
            restart_pair(&mut world);
        }
        assert!(world.replica(0).view().unwrap().remembers(tip), "seed {seed}");
        world.start(2);
        world.settle();
        assert_eq!(world.servers[2].disk.set_aside, 0);
    }
}

/// A sound third, which is down. Later pins have taken the room of the one that vouched for it.
fn lose_the_pin_of_a_snapshot(seed: u64) -> World {
    let mut world = past(seed, 10_000);
    world.network.severed.extend([(0, 2), (1, 2), (2, 0), (2, 1)]);
    write_entries(&mut world, FAR);
    world.network.severed.clear();
    world.run_until("it has a snapshot", |world| world.status(2).unwrap().applied > FAR);
    let tip = world.replica(2).progress().seen();
    world.kill(2);
    for _ in 0..4 {
        write_entries(&mut world, FAR);
        world.replica(0).handle_clock_step();
    }
    write_entries(&mut world, FORGOTTEN);
    assert!(!world.replica(0).view().unwrap().remembers(tip), "seed {seed}");
    world
}

#[test]
fn a_whole_log_that_nobody_vouches_for_is_kept_and_stops_only_its_own_replica() {
    let mut world = lose_the_pin_of_a_snapshot(0);
    let snapshot = world.servers[2].disk.snapshot.clone();
    world.start(2);
    world.run_until("it stops", |world| problem(world, 2) == Some(Problem::Diverged));
    world.run_ms(1_000);
    assert!(world.servers[2].disk.snapshot == snapshot);
    let sent_bytes = |it: Packet| match it {
        Packet::Envelope { to: 2, bytes, .. } => bytes.len(),
        _ => 0,
    };
    world.overheard = Some(Vec::new());
    world.run_ms(2_000);
    let bytes: usize = world.overheard.take().unwrap().into_iter().map(sent_bytes).sum();
    assert!(bytes < 2 * world.status(0).unwrap().memory_bytes as usize, "it is flooded");
    world.clients.writing = true;
    world.await_write();
    world.swap_disk(2, Default::default());
    world.start(2);
    world.check();
}

#[test]
#[ignore = "known bug: an-unpinned-replica-waits-for-an-operator"]
fn a_sound_replica_whose_snapshot_was_never_pinned_rejoins_by_itself() {
    let mut world = lose_the_pin_of_a_snapshot(0);
    world.start(2);
    world.run_ms(5_000);
    assert_eq!(problem(&world, 2), None);
}

#[test]
fn a_damaged_log_that_is_not_shown_to_be_part_of_a_snapshot_is_set_aside_first() {
    let mut world = lose_the_pin_of_a_snapshot(1);
    let disk = &mut world.servers[2].disk;
    disk.promises = disk.promises.map(Promises::damaged);
    let snapshot = disk.snapshot.clone();
    // A start on a damaged disk may make a copy of its own.
    world.network.severed.extend([(0, 2), (1, 2)]);
    world.start(2);
    world.run_ms(100);
    world.network.severed.clear();
    let copies = world.servers[2].disk.set_aside + 1;
    world.run_until("it is set aside", |world| world.servers[2].disk.set_aside == copies);
    assert!(world.servers[2].disk.snapshot == snapshot);
    world.settle();
    assert_eq!(world.servers[2].disk.set_aside, copies);
}

/// Or a power cut would leave a sound third with what nobody remembers sending.
#[test]
fn a_leader_sends_nothing_far_beyond_a_mark_until_its_offer_is_saved() {
    let mut world = past(0, 0);
    world.network.severed.extend([(0, 2), (1, 2), (2, 0), (2, 1)]);
    write_entries(&mut world, FAR);
    let until = world.now + Duration::from_secs(1);
    PAIR.into_iter().for_each(|rank| world.servers[rank].disk_hangs_until = until);
    world.network.severed.clear();
    world.run_ms(990);
    assert!(world.status(2).unwrap().applied < FAR);
    world.run_until("it has a snapshot", |world| world.status(2).unwrap().applied > FAR);
}

/// The fork is within one span, and too far back for the third to have its hashes.
#[test]
fn restored_images_that_only_the_marks_stop_set_their_logs_aside() {
    for seed in 0..6 {
        let mut world = restore_pair_after(seed, || long_past(seed), [FORGOTTEN, 3]);
        world.network.severed.clear();
        world.run_ms(1_000);
        assert_eq!(problem(&world, 2), Some(Problem::DisksLost(PAIR.into())), "seed {seed}");
        assert_eq!([0, 1, 2].map(|rank| world.servers[rank].disk.set_aside), [1, 1, 0]);
    }
}

/// The pair learns nothing, so only what comes with its appends can warn the third.
#[test]
fn a_third_that_can_only_listen_takes_no_entry_of_restored_images() {
    for seed in 0..20 {
        let mut world = restore_pair(seed, 0, [2 + seed % 4, 0]);
        let log = world.status(2).unwrap().log_end();
        world.network.severed.retain(|&(from, _)| from == 2);
        write_entries(&mut world, 100);
        assert_eq!(world.status(2).unwrap().log_end(), log, "seed {seed}");
    }
}

/// The copies had proofs, so no disk was replaced, and the marks say only how much was flushed.
#[test]
fn the_third_does_not_follow_a_pair_that_has_outgrown_its_marks() {
    for seed in 0..20 {
        let mut world = World::new(seed, 3);
        let left = go_on_from_copies(&mut world, true);
        let true_index = world.status(2).unwrap().last_index;
        let third = (world.servers[2].process.take(), world.servers[2].clock_offset);
        PAIR.into_iter().for_each(|rank| world.kill(rank));
        world.run_ms(1);
        put_back(&mut world, left);
        world.clients = Clients::new(3, &mut world.random);
        mislead_pair(&mut world);
        world.run_until("it leads", |world| leader(world).is_some());
        write_entries(&mut world, true_index + [20, 1_000][seed as usize / 2 % 2]);
        (world.servers[2].process, world.servers[2].clock_offset) = third;
        expect_choice(&mut world, seed);
    }
}

#[test]
fn restored_images_answer_no_position_of_the_span_that_they_are_in() {
    let mut world = restore_pair(0, 0, [3, 20]);
    let seen = world.replica(2).view().unwrap().seen();
    assert_eq!(world.replica(0).view().unwrap().holds(seen), Holds::Never);
}

#[test]
fn restored_images_that_have_restarted_since_are_not_followed() {
    for seed in 0..6 {
        let mut world = restore_pair(seed, 0, [30, 1_000]);
        restart_pair(&mut world);
        expect_choice(&mut world, seed);
    }
}

#[test]
fn restored_images_that_have_no_hash_to_tell_by_are_not_followed() {
    for seed in 0..6 {
        let mut world = restore_pair_beside_a_straggler(seed, [30, 1_000]);
        world.run_ms(2_000);
        assert_eq!(problem(&world, 2), Some(Problem::Diverged), "seed {seed}");
    }
}

/// It is cut off in the middle of writes, so it may have applied more than its mark says.
#[test]
fn a_sound_replica_sets_nothing_aside_after_the_others_have_restarted() {
    for seed in 0..30 {
        let mut world = World::new(seed, 3);
        let away = 1 + seed as usize % 2;
        let others = [0, 3 - away];
        world.run_ms(seed);
        world.network.severed.extend(others.map(|other| (away, other)));
        world.run_ms(2);
        world.network.severed.extend(others.map(|other| (other, away)));
        write_entries(&mut world, 1_000);
        for rank in others {
            world.kill(rank);
            world.start(rank);
            world.run_until("it is back", |world| world.status(rank).unwrap().ready);
        }
        world.network.severed.clear();
        world.run_until("it has a snapshot", |world| world.servers[away].snapshots_installed > 0);
        assert_eq!(world.servers[away].disk.set_aside, 0, "seed {seed}");
    }
}

/// It goes on in its old term, and so writes entries that look like those which the others have.
fn restore_leader(seed: u64) -> World {
    let [mut real, mut image] = [(); 2].map(|()| past(seed, 0));
    write_entries(&mut real, [1, 3][seed as usize % 2]);
    real.servers[0].process = None;
    real.run_ms([0, 500][seed as usize / 2 % 2]);
    image.random = SeedableRng::seed_from_u64(!seed);
    (1..3).for_each(|rank| image.servers[rank].process = None);
    image.clients.writing = true;
    image.run_ms([30, 400][seed as usize / 4 % 2]);
    real.run_ms(image.now.saturating_sub(real.now).as_millis() as u64);
    std::mem::swap(&mut image.servers[0], &mut real.servers[0]);
    real.clients.reading = false;
    real
}

#[test]
fn one_restored_image_of_a_leader_stops_no_shard() {
    for seed in 0..16 {
        let mut world = restore_leader(seed);
        world.run_ms(1_000);
        world.clients.writing = true;
        world.check();
    }
}

#[test]
fn a_restored_leader_that_restarts_before_it_meets_the_others_stops_no_shard() {
    for seed in 0..16 {
        let mut world = restore_leader(seed);
        world.kill(0);
        world.start(0);
        world.run_ms(1_000);
        assert_eq!([1, 2].map(|rank| problem(&world, rank)), [None, None], "seed {seed}");
        world.clients.writing = true;
        world.check();
    }
}

/// A commit is not flushed for its own sake, so after a restart their saved writes look unsaved.
#[test]
fn restored_images_that_restart_with_few_saved_writes_lose_none_unnoticed() {
    for seed in 0..24 {
        let mut world = restore_pair(seed, 0, [[3, 30][seed as usize % 2], 1]);
        let saved = world.status(0).unwrap().applied;
        PAIR.into_iter().for_each(|rank| world.kill(rank));
        world.run_ms(1);
        world.network.severed.clear();
        for rank in [PAIR, [1, 0]][seed as usize / 2 % 2] {
            world.start(rank);
            world.run_ms([0, 500][seed as usize / 4 % 2]);
        }
        world.run_ms(2_000);
        for rank in 0..3 {
            assert!(problem(&world, rank).is_some_and(|it| it.needs_operator()), "seed {seed}");
        }
        assert!(world.status(1).unwrap().last_index >= saved, "seed {seed}");
    }
}

/// It cannot judge the third, whose word for how far it has come must not reach the other log.
#[test]
fn an_empty_or_old_disk_between_two_logs_does_not_vouch_for_either() {
    for seed in 0..6 {
        let mut world = restore_pair(seed, 0, [30, 1_000]);
        let old = past(seed, 0).servers[1].disk.clone();
        world.swap_disk(1, if seed % 2 == 0 { old } else { Default::default() });
        world.start(1);
        world.network.severed.retain(|&(from, to)| from != 1 && to != 1);
        world.run_ms(500);
        let applied = world.status(2).unwrap().applied;
        world.network.severed.clear();
        world.run_ms(2_000);
        assert_eq!(world.status(2).unwrap().applied, applied, "seed {seed}");
        assert_eq!(problem(&world, 2), Some(Problem::Diverged), "seed {seed}");
    }
}

/// The second was away while the third saved writes, and is restored once more after it has helped
/// to write the other log. So the third has nothing against it, and tells it how far it has come.
#[test]
fn a_whole_disk_that_is_behind_two_logs_does_not_vouch_for_either() {
    for seed in 0..16 {
        let wait_ms = [20, 40, 80, 500][seed as usize / 2 % 4];
        let [mut real, mut world, mut image] = [(); 3].map(|()| past(seed, 0));
        real.servers[1].process = None;
        write_entries(&mut real, 30);
        world.fork(seed);
        world.servers[2].process = None;
        write_entries(&mut world, 1_000);
        world.run_ms(real.now.saturating_sub(world.now).as_millis() as u64 + 100);
        world.clients.reading = false;
        world.network.severed.extend([(0, 1), (1, 0), (0, 2), (2, 0), (1, 2)]);
        std::mem::swap(&mut world.servers[2], &mut real.servers[2]);
        std::mem::swap(&mut world.servers[1], &mut image.servers[1]);
        world.run_ms(wait_ms);
        // Either of the pair may be the first to hear the other.
        world.network.severed.retain(|&link| link != [(0, 1), (1, 0)][seed as usize % 2]);
        world.run_ms(wait_ms);
        world.network.severed.clear();
        world.network.severed.extend([(0, 2), (2, 0), (1, 2), (2, 1)]);
        world.run_ms(2_000);
        let applied = world.status(2).unwrap().applied;
        world.network.severed.clear();
        world.run_ms(2_000);
        let third = (world.status(2).unwrap().applied, problem(&world, 2));
        let copies = world.servers[2].disk.set_aside;
        assert_eq!(third, (applied, Some(Problem::Diverged)), "seed {seed}, {copies} copies");
    }
}

/// It has lost the true log, but not the marks that it had from there.
#[test]
fn a_damaged_disk_of_one_log_does_not_vouch_for_the_other() {
    for seed in 0..4 {
        let mut real = past(seed, 0);
        write_entries(&mut real, 30);
        real.servers[2].process = None;
        write_entries(&mut real, 5);
        let mut disk = real.servers[1].disk.clone();
        (disk.snapshot, disk.entries) = Default::default();
        let mut world = restore_pair(seed, 0, [30, 1_000]);
        world.swap_disk(1, disk);
        world.start(1);
        world.run_ms(2_000);
        let applied = world.status(2).unwrap().applied;
        world.network.severed.clear();
        world.run_ms(2_000);
        let third = (world.status(2).unwrap().applied, problem(&world, 2));
        let copies = world.servers[2].disk.set_aside;
        assert_eq!(third, (applied, Some(Problem::Diverged)), "seed {seed}, {copies} copies");
    }
}
