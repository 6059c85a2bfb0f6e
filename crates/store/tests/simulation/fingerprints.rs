//! Positions from a stretch of the log that restored images have lost, long after they went back.

use std::time::Duration;

use oncue_store::wire::{EXACTLY, Get, GetRequest, GetResponse, Known, Place};
use oncue_store::{Heard, Holds, Problem, Reading, Seen};
use zerocopy::{FromBytes, FromZeros, IntoBytes};

use crate::forks::{
    FAR, FORGOTTEN, long_past, past, restore_pair_after, restore_pair_beside_a_straggler,
    write_entries,
};
use crate::moves::Mover;
use crate::scenarios::{leader, problem};
use crate::world::World;

fn seen(world: &mut World, rank: usize) -> Seen {
    world.replica(rank).view().unwrap().seen()
}

fn held_by_pair(world: &mut World, seen: Seen) -> [Holds; 2] {
    [0, 1].map(|rank| world.replica(rank).view().unwrap().holds(seen))
}

/// As the leader answers a leaver that would delete a copy which ends there.
fn vouches(world: &mut World, end: Seen) -> bool {
    let request = GetRequest { seen: end.into(), only_checks: EXACTLY, ..GetRequest::new_zeroed() };
    Get { request, others: &[], key: b"" }.may_read(&world.replica(0).view().unwrap())
}

pub(crate) fn without_the_third() -> World {
    let mut world = long_past(0);
    world.kill(2);
    // A fork just before a multiple of 1,024 would show in the hash that is kept of that place.
    let applied = world.status(0).unwrap().applied;
    write_entries(&mut world, (applied + FAR).next_multiple_of(1_024) - applied);
    world
}

/// Returns a position so many entries into one future of the `past`, and another future, in which
/// the third is never heard.
fn lose_entries(past: fn() -> World, count: u64) -> (Seen, World) {
    let [mut real, mut world] = [past(), past()];
    write_entries(&mut real, count);
    world.fork(0);
    world.servers[2].process = None;
    (seen(&mut real, 0), world)
}

#[test]
fn a_sound_position_is_held_however_old_it_is() {
    let mut world = long_past(0);
    let old = seen(&mut world, 0);
    assert!(vouches(&mut world, old));
    write_entries(&mut world, FORGOTTEN);
    // All three are in step, so a clock that is set changes nothing.
    world.replica(0).handle_clock_step();
    world.run_ms(100);
    assert_eq!(held_by_pair(&mut world, old), [Holds::Yes; 2]);
    assert!(!vouches(&mut world, old), "it can no longer be sure");
}

#[test]
fn a_sound_position_is_held_after_a_clock_step_while_a_follower_is_away() {
    let mut world = without_the_third();
    let old = seen(&mut world, 0);
    write_entries(&mut world, FORGOTTEN);
    world.replica(0).handle_clock_step();
    write_entries(&mut world, 5_000);
    assert_eq!(held_by_pair(&mut world, old), [Holds::Yes; 2]);
    world.start(2);
    world.settle();
    assert_eq!(world.replica(2).view().unwrap().holds(old), Holds::Yes);
}

/// Its span is too young to end, so the leader still has its doubt when it gives the lead back.
#[test]
fn a_doubt_of_an_old_term_touches_nothing_that_was_written_long_after() {
    let mut world = long_past(0);
    world.kill(0);
    world.clients.writing = true;
    while world.status(1).unwrap().applied < FAR + 1_000 {
        world.run_ms(1);
    }
    world.clients.writing = false;
    world.network.severed.extend([(1, 2), (2, 1)]);
    world.run_ms(2_000);
    world.network.severed.clear();
    world.clients.writing = true;
    world.await_write();
    world.clients.writing = false;
    let doubter = leader(&world).unwrap();
    world.replica(doubter).handle_clock_step();
    world.start(0);
    world.run_until("the first leads again", |world| leader(world) == Some(0));

    write_entries(&mut world, FAR);
    let old = seen(&mut world, 0);
    write_entries(&mut world, FORGOTTEN);
    let recent = seen(&mut world, 0);
    write_entries(&mut world, 1_000);
    // The other falls behind, so that the doubter is elected.
    world.network.severed.extend([(0, 3 - doubter)]);
    write_entries(&mut world, 10);
    world.kill(0);
    world.clients.writing = true;
    world.await_write();
    assert_eq!(leader(&world), Some(doubter));
    world.network.severed.clear();
    world.start(0);
    world.settle();
    assert_eq!(held_by_pair(&mut world, old), [Holds::Yes; 2]);
    write_entries(&mut world, FORGOTTEN);
    let view = world.replica(0).view().unwrap();
    assert!(!view.remembers(recent), "a needless pin takes the room of older ones");
}

/// With a call for each, a session that keeps taking tokens would never be answered.
#[test]
fn one_call_checks_all_the_tokens_that_a_read_is_owed() {
    let (lost, mut world) = lose_entries(|| long_past(0), 3);
    let sound = [(); 3].map(|()| {
        write_entries(&mut world, 10);
        Place::from(seen(&mut world, 0))
    });
    let view = world.replica(0).view().unwrap();
    let start = GetRequest { seen: sound[2], only_checks: 2, ..GetRequest::new_zeroed() };
    let request = |others: [Place; 2]| [start.as_bytes(), others.as_bytes(), b"key"].concat();
    for others in [[lost.into(), sound[1]], [sound[0], lost.into()]] {
        assert_eq!(Get::parse(&request(others)).unwrap().is_held_by(&view), Holds::Never);
    }

    let request = request([sound[0], sound[1]]);
    let get = Get::parse(&request).unwrap();
    assert!(get.may_read(&view) && get.needs_vouching(&view));
    let response = get.vouch(&view, [0, 0], |parts| parts.concat());
    let (header, rest) = GetResponse::read_from_prefix(&response).unwrap();
    let Some(Heard::Again(next)) = Reading::default().hear(&header, rest, |_| false) else {
        panic!("it does not go on to read");
    };
    assert_eq!((next.key, next.vouched.as_bytes()), (&b"key"[..], sound[..2].as_bytes()));
    assert_eq!(next.reading.vouched().map(Place::get), Some(view.seen()));
}

#[test]
fn restored_images_go_on_refusing_what_was_seen_just_before_they_lost_the_third() {
    let mut world = restore_pair_after(0, || long_past(0), [3, FORGOTTEN]);
    let lost = seen(&mut world, 2);
    for rank in [0, 1] {
        world.kill(rank);
        world.start(rank);
        world.run_until("it is back", |world| world.status(rank).unwrap().ready);
    }
    assert_eq!(held_by_pair(&mut world, lost), [Holds::Never; 2]);
}

/// No entry was written while it was back, so the leader never found it otherwise than away.
#[test]
fn restored_images_notice_the_loss_of_a_third_that_had_only_just_come_back() {
    let past = || {
        let mut world = long_past(0);
        world.network.severed.extend([(0, 2), (1, 2), (2, 0), (2, 1)]);
        write_entries(&mut world, FAR);
        world.network.severed.clear();
        world.run_ms(2_000);
        world
    };
    let (mut real, mut world) = (past(), past());
    world.servers[2].process = None;
    for world in [&mut real, &mut world] {
        world.network.severed.extend([(0, 2), (1, 2), (2, 0), (2, 1)]);
        world.run_ms(300);
    }
    world.fork(0);
    write_entries(&mut real, 3);
    write_entries(&mut world, FORGOTTEN);
    assert_eq!(held_by_pair(&mut world, seen(&mut real, 0)), [Holds::Never; 2]);
}

#[test]
fn restored_images_whose_third_was_long_away_refuse_a_position_well_after_the_fork() {
    let (lost, mut world) = lose_entries(without_the_third, 1_024);
    write_entries(&mut world, FORGOTTEN + 1_024);
    assert_eq!(held_by_pair(&mut world, lost), [Holds::Never; 2]);
}

#[test]
fn restored_images_that_have_turned_a_writer_away_never_answer_it() {
    for entries_before in [0, 100] {
        let (lost, mut world) = lose_entries(without_the_third, 3);
        write_entries(&mut world, entries_before);
        assert!(world.replica(0).turns_away(u64::MAX, Known::default(), [lost, Seen::default()]));
        write_entries(&mut world, FORGOTTEN);
        assert_eq!(held_by_pair(&mut world, lost), [Holds::Never; 2]);
    }
}

/// It has asked the follower, which cannot pin anything by itself.
#[test]
fn restored_images_that_have_turned_a_reader_away_never_answer_it() {
    let (lost, mut world) = lose_entries(without_the_third, 3);
    write_entries(&mut world, 100);
    let request = GetRequest { seen: lost.into(), ..GetRequest::new_zeroed() };
    let (get, view) = (Get { request, others: &[], key: b"" }, world.replica(1).view().unwrap());
    world.replica(1).doubt_span(get.doubted_span(&view).unwrap());
    write_entries(&mut world, FORGOTTEN);
    assert_eq!(held_by_pair(&mut world, lost), [Holds::Never; 2]);
}

/// The follower is the first to run again, so its leader finds an answer waiting and goes on.
#[test]
fn restored_images_whose_clocks_ran_on_answer_no_position_that_they_lost() {
    let (lost, mut world) = lose_entries(without_the_third, 3);
    let (sound, term) = (seen(&mut world, 0), world.status(0).unwrap().last_term);
    world.clients.writing = true;
    world.run_until("an append is on its way", |world| {
        world.status(0).unwrap().last_index > world.status(1).unwrap().last_index
    });
    world.servers[0].paused_until = world.now + Duration::from_millis(20);
    world.run_ms(19);
    world.servers[0].clock_offset += Duration::from_secs(60);
    write_entries(&mut world, FORGOTTEN);
    assert_eq!(world.status(0).unwrap().last_term, term, "an election would end the span");
    assert_eq!(held_by_pair(&mut world, lost), [Holds::Never; 2]);
    assert_eq!(held_by_pair(&mut world, sound), [Holds::Yes; 2]);
}

#[test]
fn restored_images_whose_clocks_are_soon_put_right_answer_no_position_that_they_lost() {
    let (lost, mut world) = lose_entries(without_the_third, 3);
    write_entries(&mut world, 10_000);
    world.replica(0).handle_clock_step();
    write_entries(&mut world, FORGOTTEN);
    assert_eq!(held_by_pair(&mut world, lost), [Holds::Never; 2]);
}

#[test]
fn restored_images_are_not_followed_by_a_straggler_that_stopped_well_after_the_fork() {
    let mut world = restore_pair_beside_a_straggler(0, [1_024, FORGOTTEN + 1_024]);
    world.run_ms(2_000);
    assert_eq!(problem(&world, 2), Some(Problem::Diverged));
}

#[test]
fn restored_images_never_vouch_for_a_leavers_copy_of_the_other_log() {
    let (lost, mut world) = lose_entries(without_the_third, 3);
    for entries in [100, FORGOTTEN] {
        write_entries(&mut world, entries);
        assert!(!vouches(&mut world, lost), "after {entries}");
    }
}

#[test]
fn a_sound_leavers_copy_is_vouched_for_long_after_its_move() {
    let mut world = long_past(0);
    let mut mover = Mover::new(&world);
    let newcomer = mover.begin(&mut world, 2);
    let end = seen(&mut world, 2);
    write_entries(&mut world, 300);
    mover.tell_all(&mut world);
    world.run_until("it is ready", |world| world.status(newcomer).unwrap().ready);
    write_entries(&mut world, FORGOTTEN);
    assert!(vouches(&mut world, end));
}

#[test]
fn restored_images_that_have_forgotten_their_fork_are_not_followed() {
    let mut world = restore_pair_beside_a_straggler(0, [30, FORGOTTEN]);
    world.run_ms(2_000);
    assert_eq!(problem(&world, 2), Some(Problem::Diverged));
}

const AROUND_THE_THIRD: [(usize, usize); 4] = [(0, 2), (1, 2), (2, 0), (2, 1)];

fn far_ahead_of_the_third() -> World {
    let mut world = past(0, 10_000);
    world.network.severed.extend(AROUND_THE_THIRD);
    write_entries(&mut world, FAR);
    world
}

fn send_the_third_a_snapshot(world: &mut World) {
    world.network.severed.clear();
    world.run_until("it has a snapshot", |world| world.status(2).unwrap().applied > FAR);
    world.network.severed.extend(AROUND_THE_THIRD);
}

/// Brings the third of the `real` future, still running, to the restored pair of the other.
fn expect_the_third_to_keep_its_log(mut real: World, mut world: World) {
    std::mem::swap(&mut world.servers[2], &mut real.servers[2]);
    world.clients.reading = false;
    world.run_ms(2_000);
    world.network.severed.clear();
    world.run_ms(5_000);
    assert_eq!((problem(&world, 2), world.servers[2].disk.set_aside), (Some(Problem::Diverged), 0));
}

/// Only the dead one could say that it has made no offer.
pub(crate) fn restore_and_lose_one() -> (World, World) {
    let [mut real, mut world] = [(); 2].map(|()| far_ahead_of_the_third());
    write_entries(&mut real, 30);
    send_the_third_a_snapshot(&mut real);
    world.fork(0);
    write_entries(&mut world, FORGOTTEN);
    world.kill(1);
    (real, world)
}

/// The offer is in the images, and explains what the third has had since.
pub(crate) fn restore_in_the_midst_of_a_catch_up() -> (World, World) {
    let [mut real, mut world] = [(); 2].map(|()| {
        let mut world = far_ahead_of_the_third();
        // It is heard, and so is offered the log, but nothing has reached it yet.
        world.network.severed.retain(|&(from, _)| from != 2);
        world.run_ms(500);
        write_entries(&mut world, 30);
        world
    });
    write_entries(&mut real, 30);
    send_the_third_a_snapshot(&mut real);
    world.fork(0);
    world.servers[2].process = None;
    world.network.severed.extend(AROUND_THE_THIRD);
    // Later pins take the room of those that its loss made.
    for _ in 0..3 {
        write_entries(&mut world, FAR);
        world.replica(0).handle_clock_step();
    }
    write_entries(&mut world, FORGOTTEN);
    (real, world)
}

#[test]
fn with_nobody_outside_a_restored_image_whose_fellow_is_dead_is_not_followed() {
    let (real, world) = restore_and_lose_one();
    expect_the_third_to_keep_its_log(real, world);
}

#[test]
fn with_nobody_outside_images_from_the_midst_of_a_catch_up_are_not_followed() {
    let (real, world) = restore_in_the_midst_of_a_catch_up();
    expect_the_third_to_keep_its_log(real, world);
}

#[test]
#[ignore = "known bug: restored-images-pass-once-their-fork-is-forgotten"]
fn with_nobody_outside_restored_images_answer_no_position_next_to_a_forgotten_fork() {
    let (lost, mut world) = lose_entries(without_the_third, 3);
    write_entries(&mut world, FORGOTTEN);
    assert_eq!(held_by_pair(&mut world, lost), [Holds::Never; 2]);
}

#[test]
#[ignore = "known bug: restored-images-pass-once-their-fork-is-forgotten"]
fn with_nobody_outside_images_whose_clocks_are_put_right_late_answer_no_unchecked_position() {
    let watched = seen(&mut long_past(0), 0);
    let (lost, mut world) = lose_entries(without_the_third, 3);
    write_entries(&mut world, FORGOTTEN);
    let recent = seen(&mut world, 0);
    world.replica(0).handle_clock_step();
    world.run_ms(100);
    assert_eq!(held_by_pair(&mut world, lost), [Holds::Forgotten; 2]);
    assert_eq!([watched, recent].map(|it| held_by_pair(&mut world, it)), [[Holds::Yes; 2]; 2]);
    world.start(2);
    world.settle();
    assert_eq!(world.replica(2).view().unwrap().holds(lost), Holds::Forgotten);
    assert_eq!(world.servers[2].disk.set_aside, 0);
}
