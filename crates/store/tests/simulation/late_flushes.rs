//! Two gateways whose writes wait out faults, while flushes of every kind come among them.
//!
//! Every other write counts up a key of its own, which so shows how often it ran and when it went.

use std::collections::BTreeSet;
use std::time::Duration;

use oncue_store::*;
use rand::prelude::*;

use crate::expiry::{idle_world, is_read};
use crate::faults::{self, Faults};
use crate::gateway::{Gateway, Sent, run_ms};
use crate::world::World;

/// A flush is judged once it is 40 ms overdue, and comes up to 40 ms late.
const LATENESS_MAX: Duration = Duration::from_millis(80);
/// A request expires after this, however long the network has held it.
pub(crate) const ATTEMPT_LIFE_MAX: Duration = Duration::from_secs(4);
pub(crate) const TIMEOUT: Duration = Duration::from_millis(40);

pub(crate) fn flush(delay_ms: u64) -> Write {
    Write::new("*", Change::FlushAll(Duration::from_millis(delay_ms)))
}

pub(crate) fn run(seed: u64) -> [u64; 4] {
    let (mut world, mut faults) = (World::new(seed, 3), Faults::default());
    // Its own clients expect no key to go.
    (world.clients.writing, world.clients.reading) = (false, false);
    world.run_ms(100);
    world.proof_odds = 0.7;
    let timeout = [TIMEOUT, Duration::from_secs(2)][seed as usize % 2];
    let (mut gateways, mut erased) = ([0, 1].map(|it| Gateway::new(it, timeout)), BTreeSet::new());
    for step in 0..1_200 {
        if step < 700 {
            strike(&mut world, &mut faults, &mut gateways);
            write(&mut world, &mut gateways, 0.02);
        } else {
            faults::heal(&mut world);
        }
        run_ms(&mut world, &mut gateways, 10);
        if step % 5 == 0 {
            check(&world, &gateways, &mut erased);
        }
    }
    let [late, flushed, given_up] = check_endings(&gateways, |_, _| false);
    [late, erased.len() as u64, flushed, given_up]
}

/// Returns how many writes were saved late, and how many flushes were saved and given up.
pub(crate) fn check_endings(
    gateways: &[Gateway],
    is_excused: impl Fn(&Change, Ending) -> bool,
) -> [u64; 3] {
    let mut totals = [0; 3];
    for sent in gateways.iter().flat_map(|it| &it.sent) {
        match sent.end.expect("each write ends once the faults have") {
            (Ending::Saved(Reply::Flushed), ..) => totals[1] += 1,
            (Ending::Saved(_), at, _) => totals[0] += u64::from(at > sent.at + LATENESS_MAX),
            (Ending::Overtaken, ..) if sent.write.key == b"*" => totals[2] += 1,
            (ending, ..) => assert!(
                sent.retry == Retry::Briefly || is_excused(&sent.write.change, ending),
                "a patient write is {ending:?}"
            ),
        }
    }
    totals
}

pub(crate) fn strike(world: &mut World, faults: &mut Faults, gateways: &mut [Gateway]) {
    if world.random.random_bool(0.03) {
        faults.strike_without_jumps(world);
    }
    if world.random.random_bool(0.02) {
        faults::heal(world);
    }
    cut_links(world, gateways);
}

pub(crate) fn cut_links(world: &mut World, gateways: &mut [Gateway]) {
    for until in gateways.iter_mut().flat_map(|it| [&mut it.mute_until, &mut it.deaf_until]) {
        if world.random.random_bool(0.004) {
            *until = world.now + Duration::from_millis(world.random.random_range(0..1_500));
        }
    }
}

pub(crate) fn write(
    World { random, now, .. }: &mut World,
    gateways: &mut [Gateway],
    flush_odds: f64,
) {
    for (index, gateway) in gateways.iter_mut().enumerate() {
        while random.random_bool(0.4) {
            let count =
                Edit::Count { step: 1, is_down: false, touch: None, initial: Some((1, None)) };
            let write = match random.random_bool(flush_odds) {
                true => flush(*[0, 0, 50, 500].choose(random).unwrap()),
                false => {
                    Write::new(format!("{index}-{}", gateway.sent.len()), Change::edit(None, count))
                }
            };
            let retry = *[Retry::Briefly, Retry::Patiently].choose(random).unwrap();
            gateway.push(write, retry, random.random(), *now);
        }
    }
}

/// Holds the latest view against each write that has ended.
pub(crate) fn check(world: &World, gateways: &[Gateway], erased: &mut BTreeSet<Vec<u8>>) {
    let views = world.servers.iter().filter_map(|server| server.readable_view(world.now));
    let Some(view) = views.max_by_key(View::position) else { return };
    let (flushes, counts): (Vec<_>, Vec<_>) =
        gateways.iter().flat_map(|it| &it.sent).partition(|sent| sent.write.key == b"*");
    let is_in_view = |sent: &Sent| match sent.end {
        Some((Ending::Saved(_), _, seen)) => seen.position <= view.position(),
        _ => false,
    };
    let may_run = |sent: &Sent| {
        !matches!(sent.end, Some((Ending::Busy | Ending::Overtaken | Ending::Superseded, ..)))
    };
    let due_at = |sent: &&Sent| match sent.write.change {
        Change::FlushAll(delay) => sent.at + delay,
        _ => unreachable!("it is a flush"),
    };
    // A plain delay may begin at any time while its caller waits for the reply.
    let leeway = |sent: &Sent| match (sent.retry, sent.is_dated) {
        (Retry::Briefly, false) => sent.end.map_or(world.now, |(_, at, _)| at) - sent.at,
        _ => Duration::ZERO,
    };
    let due = flushes.iter().filter(|it| may_run(it) && due_at(it) <= world.now);
    let last_due_at = due.map(|it| due_at(it) + leeway(it)).max();
    let emptied_at =
        flushes.iter().filter(|it| it.write == flush(0) && is_in_view(it)).map(due_at).max();
    let past = flushes.iter().filter(|it| is_in_view(it) && !view.awaits_flush());
    let flushed_at = past.filter(|it| !may_be_replaced(it, &flushes)).filter_map(|saved| {
        // Any flush that may have run after it may have brought it forward.
        let may_follow = |other: &&&Sent| match other.end {
            Some((Ending::Timeout, at, _)) => saved.at <= at + ATTEMPT_LIFE_MAX,
            end => may_run(other) && end.is_none_or(|(_, at, _)| saved.at <= at),
        };
        flushes.iter().filter(may_follow).map(due_at).min()
    });
    let flushed_at = flushed_at.max();
    let is_durable = world.servers[0].quota_bytes.is_none();
    for sent in counts {
        let (key, name) = (&sent.write.key, sent.write.key.escape_ascii());
        if let Some(item) = view.get(key) {
            assert!(item.value == b"1" && may_run(sent), "{name} has run too often");
            let is_older = sent.end.is_some_and(|(_, at, _)| Some(at) < emptied_at);
            assert!(!(is_older && is_in_view(sent)), "{name} has outlived a flush");
            let is_older = sent.end.is_some_and(|(_, at, _)| Some(at + PROMPT_TIME) < flushed_at);
            assert!(!(is_older && is_in_view(sent)), "{name} has outlived a delayed flush");
        } else if view.is_overdue(key, || Time::ZERO) {
            let is_delayed = |it: &&Sent| it.write != flush(0) && may_run(it);
            assert!(flushes.iter().any(is_delayed), "{name} is in doubt with no delayed flush");
        } else if is_durable && is_in_view(sent) && !erased.contains(key) {
            let is_older = last_due_at.is_some_and(|at| sent.at <= at + LATENESS_MAX);
            let may_go = is_older || may_meet_a_timed_out_flush(world, gateways, sent);
            assert!(may_go, "{name} of {:?} is erased by a flush of {last_due_at:?}", sent.at);
            erased.insert(key.clone());
        }
    }
}

/// A delayed flush that waits ends as saved, and never runs, if a patient one comes meanwhile.
fn may_be_replaced(saved: &Sent, flushes: &[&Sent]) -> bool {
    let waited = saved.at..saved.end.map_or(Time::MAX, |(_, at, _)| at);
    let came_meanwhile = |other: &&Sent| {
        other.retry == Retry::Patiently
            && !std::ptr::eq(*other, saved)
            && waited.contains(&other.at)
    };
    saved.write != flush(0) && flushes.iter().any(came_meanwhile)
}

/// A flush that has timed out may yet run, by an attempt that was already on its way. It then runs
/// ahead of its own gateway's later writes, so it takes those only if it has a delay.
fn may_meet_a_timed_out_flush(world: &World, gateways: &[Gateway], value: &Sent) -> bool {
    let read_at = |ticket| world.servers.iter().find_map(|it| it.plain_flushes_read_at.get(ticket));
    gateways.iter().any(|gateway| {
        let is_own = gateway.sent.iter().any(|it| std::ptr::eq(it, value));
        gateway.sent.iter().any(|sent| match (&sent.write.change, sent.end) {
            (Change::FlushAll(Duration::ZERO), _) if is_own => false,
            (&Change::FlushAll(delay), Some((Ending::Timeout, ..))) => {
                let mut due = sent.tickets.iter().filter_map(read_at).map(|&at| at + delay);
                due.any(|at| (value.at..=world.now).contains(&at))
            }
            _ => false,
        })
    })
}

/// Each has had a write saved.
fn two_gateways() -> (World, [Gateway; 2]) {
    let (mut world, mut gateways) = (idle_world(), [0, 1].map(|it| Gateway::new(it, TIMEOUT)));
    world.clients.reading = false;
    (0..2).for_each(|index| save(&mut world, &mut gateways, index, Write::set("first", "v")));
    (world, gateways)
}

fn save(world: &mut World, gateways: &mut [Gateway], index: usize, write: Write) {
    gateways[index].push(write, Retry::Briefly, false, world.now);
    run_ms(world, gateways, 30);
    assert!(matches!(gateways[index].sent.last().unwrap().end, Some((Ending::Saved(_), ..))));
}

/// Whether a value stays that one gateway saves while the other's flush waits out a cut. At its
/// end the network may deliver what it has held back.
fn later_value_stays(cut_ms: u64, is_held_back: bool) -> bool {
    let (mut world, mut gateways) = two_gateways();
    gateways[0].mute_until = world.now + Duration::from_millis(cut_ms);
    gateways[0].push(flush(0), Retry::Patiently, false, world.now);
    run_ms(&mut world, &mut gateways, cut_ms - 30);
    save(&mut world, &mut gateways, 1, Write::set("k", "v"));
    for (rank, packet) in gateways[0].lost.drain(..).filter(|_| is_held_back) {
        world.servers[rank].deliver(packet, world.now);
    }
    run_ms(&mut world, &mut gateways, 1_000);
    assert!(gateways[0].sent.iter().all(|it| it.end.is_some()));
    is_read(&world, 0, "k")
}

#[test]
fn a_flush_that_waits_for_a_second_erases_no_later_value() {
    assert!(later_value_stays(1_000, false));
}

#[test]
fn a_flush_that_waits_for_under_100_ms_erases_no_later_value() {
    assert!(later_value_stays(50, false));
}

#[test]
fn a_flush_that_the_network_holds_back_erases_no_later_value() {
    assert!(later_value_stays(1_000, true));
}

#[test]
fn a_flush_that_outlasts_the_shortest_cut_erases_no_later_value() {
    assert!(later_value_stays(31, false) && later_value_stays(31, true));
}

#[test]
fn a_flush_whose_stamped_attempt_is_held_back_erases_no_later_value() {
    for (delay_ms, lead_ms) in [0, 500].into_iter().flat_map(|it| (1..8).map(move |ms| (it, ms))) {
        let (mut world, mut gateways) = two_gateways();
        gateways[0].push(flush(delay_ms), Retry::Patiently, false, world.now);
        run_ms(&mut world, &mut gateways, lead_ms);
        gateways[0].mute_until = world.now + Duration::from_secs(2);
        run_ms(&mut world, &mut gateways, 1_000);
        save(&mut world, &mut gateways, 1, Write::set("k", "v"));
        for (rank, packet) in gateways[0].lost.drain(..) {
            world.servers[rank].deliver(packet, world.now);
        }
        run_ms(&mut world, &mut gateways, 2_000);
        assert!(is_read(&world, 0, "k"), "a delay of {delay_ms} ms, cut after {lead_ms}");
    }
}

#[test]
fn a_flush_that_is_held_back_past_its_timeout_may_erase_only_another_gateways_later_value() {
    for (writer, may_go) in [(0, false), (1, true)] {
        let (mut world, mut gateways) = two_gateways();
        gateways[0].mute_until = world.now + 2 * TIMEOUT;
        gateways[0].push(flush(0), Retry::Briefly, false, world.now);
        run_ms(&mut world, &mut gateways, 500);
        assert!(matches!(gateways[0].sent[1].end, Some((Ending::Timeout, ..))));
        save(&mut world, &mut gateways, writer, Write::set("k", "v"));
        let is_excused = |world: &World, gateways: &[Gateway]| {
            may_meet_a_timed_out_flush(world, gateways, gateways[writer].sent.last().unwrap())
        };
        assert!(!is_excused(&world, &gateways), "no attempt has arrived");
        for (rank, packet) in gateways[0].lost.drain(..) {
            world.servers[rank].deliver(packet, world.now);
        }
        run_ms(&mut world, &mut gateways, 100);
        assert_eq!(is_excused(&world, &gateways), may_go);
        assert_eq!(is_read(&world, 0, "k"), !may_go);
    }
}

#[test]
fn a_prompt_flush_runs_though_another_gateway_keeps_storing() {
    let (mut world, mut gateways) = two_gateways();
    gateways[0].push(flush(0), Retry::Patiently, true, world.now);
    for _ in 0..100 {
        gateways[1].push(Write::set("k", "v"), Retry::Briefly, false, world.now);
        run_ms(&mut world, &mut gateways, 1);
    }
    assert!(!is_read(&world, 0, "first"));
}

/// A saved write takes `k` in a second, and a `reprieve` waits for two. To the shard that is the
/// same as no reprieve, so `k` goes on time. It must not come back. Returns the reprieve's reply.
fn reply_to_a_late_reprieve(saved: Write, reprieve: Write) -> Reply {
    let (mut world, mut gateways) = two_gateways();
    save(&mut world, &mut gateways, 0, Write::set("k", "v"));
    save(&mut world, &mut gateways, 0, saved);
    gateways[0].mute_until = world.now + Duration::from_secs(2);
    gateways[0].push(reprieve, Retry::Patiently, false, world.now);
    for (ms, is_there) in [(500, true), (1_000, false), (1_500, false)] {
        run_ms(&mut world, &mut gateways, ms);
        assert_eq!(is_read(&world, 0, "k"), is_there);
    }
    match gateways[0].sent.last().unwrap().end {
        Some((Ending::Saved(reply), ..)) => reply,
        end => panic!("{end:?}"),
    }
}

#[test]
fn a_saved_value_expires_on_time_and_for_good_though_a_touch_waits() {
    let touch = |ttl| Write::new("k", Change::Touch(ttl));
    let reply = reply_to_a_late_reprieve(touch(Some(Duration::from_secs(1))), touch(None));
    assert_eq!(reply, Reply::NotFound);
}

#[test]
fn a_saved_flush_comes_on_time_and_for_good_though_a_flush_that_would_put_it_off_waits() {
    assert_eq!(reply_to_a_late_reprieve(flush(1_000), flush(3_600_000)), Reply::Flushed);
}
