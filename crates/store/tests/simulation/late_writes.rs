//! Gateways whose writes wait out faults, while other gateways change the same keys.
//!
//! No write may be dropped unless another has overtaken it, and none that is overtaken may land.
//! That is the rule of dates, for clients other than gateways of format 14, which [`rivals`] has.

pub(crate) mod failures;
pub(crate) mod rivals;

use std::collections::BTreeMap;
use std::time::Duration;

use oncue_store::*;
use rand::prelude::*;

use crate::expiry::idle_world;
use crate::faults::{self, Faults};
use crate::gateway::{Gateway, Sent, run_ms};
use crate::late_flushes::{self, TIMEOUT};
use crate::world::World;

/// A write may land after one that began up to so much later: the margin, and the ways of two
/// attempts whose stamps came as slowly as any can.
const LATENESS_MAX: Duration = Duration::from_millis(500);
/// Each key is written for this long, so that few writes to it have another to hide behind.
const KEY_LIFE_MS: u128 = 1_500;
const KEYS_AT_ONCE: u32 = 12;

pub(crate) fn run(seed: u64) -> [u64; 2] {
    let (mut world, mut faults) = (World::new(seed, 3), Faults::default());
    (world.clients.writing, world.clients.reading) = (false, false);
    world.proof_odds = 0.7;
    let timeout = [TIMEOUT, Duration::from_secs(2)][seed as usize % 2];
    let mut gateways = [0, 1, 2].map(|it| Gateway::new(it, timeout).dating_from(Time::ZERO));
    gateways.iter_mut().for_each(|gateway| gateway.is_remote = seed % 4 > 1);
    // Replicas must agree on what they forget, though each would remember another number.
    let (is_forgetful, mut spared) = (seed.is_multiple_of(5), 0);
    for server in world.servers.iter_mut().filter(|_| is_forgetful) {
        server.changes_max = world.random.random_range(0..100);
    }
    for step in 0..1_200 {
        if step < 700 {
            late_flushes::strike(&mut world, &mut faults, &mut gateways);
            write(&mut world, &mut gateways);
        } else {
            faults::heal(&mut world);
        }
        run_ms(&mut world, &mut gateways, 10);
        if step % 10 == 0 {
            check_agreement(&world, &gateways);
            spared = if is_forgetful { 0 } else { check_values(&world, &gateways) };
        }
    }
    late_flushes::check_endings(&gateways, |_, ending| ending == Ending::Superseded);
    [check_dropped(&gateways.each_ref(), false), spared]
}

pub(crate) fn write(World { random, now, .. }: &mut World, gateways: &mut [Gateway]) {
    for (index, gateway) in gateways.iter_mut().enumerate() {
        while random.random_bool(0.1) {
            let (turn, slot) =
                (now.as_millis() / KEY_LIFE_MS, random.random_range(0..KEYS_AT_ONCE));
            let value = value(&format!("{index}-{}", gateway.sent.len()));
            let change = match random.random_range(0..10) {
                0..=4 => Change::Set(value),
                5..=7 => Change::Delete,
                8 => Change::Add(value),
                _ => Change::Replace(value),
            };
            let write = Write::new(format!("shared-{turn}-{slot}"), change);
            let unread = Duration::from_millis(random.random_range(0..1_500)).min(*now);
            match random.random_range(0..5) {
                0 | 1 => gateway.push(write, Retry::Briefly, false, *now),
                2 | 3 => gateway.push(write, Retry::Patiently, false, *now),
                _ => gateway.push_unread(write, unread, *now),
            }
        }
    }
}

fn value(text: &str) -> Value {
    Value { bytes: text.into(), ..Value::default() }
}

fn may_have_run(sent: &Sent) -> bool {
    !matches!(sent.end, Some((Ending::Busy | Ending::Overtaken | Ending::Superseded, ..)))
}

/// Whether `earlier` would leave no trace, had it run just before `later`, which may have run.
fn may_hide(later: &Sent, earlier: &Write) -> bool {
    let has_stored = !matches!(later.end, Some((Ending::Saved(Reply::NotStored), ..)));
    match (&later.write.change, &earlier.change) {
        (Change::FlushAll(_), _) => true,
        _ if later.write.key != earlier.key => false,
        (Change::Set(_) | Change::Delete, _) => true,
        (Change::Add(_), Change::Delete | Change::Replace(_)) => has_stored,
        (Change::Replace(_), change) => has_stored && *change != Change::Delete,
        _ => false,
    }
}

/// A line for each write to the key, and each flush.
fn story<'a>(gateways: impl Iterator<Item = &'a Gateway>, key: &[u8]) -> String {
    let all =
        gateways.enumerate().flat_map(|(index, it)| it.sent.iter().map(move |it| (index, it)));
    let tell = |(index, Sent { write, retry, at, end, .. }): (usize, &Sent)| {
        let change = format!("{:?}", write.change);
        let (end, name) =
            (end.map(|(ending, at, _)| (ending, at)), change.split('(').next().unwrap());
        format!("\n  {at:?}: {name} of {} by {index}, {retry:?}, {end:?}", write.key.escape_ascii())
    };
    all.filter(|(_, sent)| [key, b"*"].contains(&&sent.write.key[..])).map(tell).collect()
}

/// Demands a later write that hides each which was dropped. Returns how many were.
pub(crate) fn check_dropped(gateways: &[&Gateway], may_be_full: bool) -> u64 {
    let all = || gateways.iter().flat_map(|gateway| &gateway.sent);
    let mut count = 0;
    for (own, dropped) in gateways.iter().flat_map(|&own| own.sent.iter().map(move |it| (own, it)))
    {
        let Some((Ending::Superseded, ended_at, _)) = dropped.end else { continue };
        let has_overtaken = |it: &Sent| {
            // An awaited write that has no sound stamp counts from when its attempt arrives.
            let is_open = it.end.is_some_and(|(ending, at, _)| match ending {
                Ending::Timeout => dropped.at < at + late_flushes::ATTEMPT_LIFE_MAX,
                _ => dropped.at < at,
            });
            let may_be_held =
                it.retry == Retry::Briefly && is_open && !has_kept_time([it, dropped]);
            ((dropped.at..ended_at).contains(&it.at) || may_be_held && it.at < ended_at)
                && may_have_run(it)
                && may_hide(it, &dropped.write)
                // A flush overtakes nothing until it is due.
                && !matches!(it.write.change, Change::FlushAll(delay) if ended_at < it.at + delay)
        };
        // At a full shard, a gateway's next delete or flush takes the place of a refused write.
        // That goes by the order in which it took them, so an unread one can undo a later write.
        let next = own.sent.iter().skip_while(|it| !std::ptr::eq(*it, dropped)).skip(1);
        let has_replaced = |it: &Sent| {
            matches!(it.write.change, Change::Delete | Change::FlushAll(_))
                && it.end.is_some_and(|(_, at, _)| at == ended_at)
                && (may_have_run(it) || it.at >= dropped.at)
                && may_hide(it, &dropped.write)
        };
        // A delayed flush that falls due while it waits goes behind the writes of its delay.
        let is_put_off = |it: &&Sent| match it.write.change {
            Change::FlushAll(delay) => (it.at..=it.at + delay).contains(&dropped.at),
            _ => false,
        };
        if may_be_full && next.chain(own.sent.iter().filter(is_put_off)).any(has_replaced) {
            continue;
        }
        let (write, at) = (&dropped.write, dropped.at);
        assert!(dropped.retry == Retry::Patiently, "{write:?} of {at:?} was awaited");
        let story = || story(gateways.iter().copied(), &write.key);
        assert!(all().any(has_overtaken), "the write of {at:?} is dropped for nothing:{}", story());
        count += 1;
    }
    count
}

/// Demands that replicas at one position have dropped the same writes.
pub(crate) fn check_agreement(world: &World, gateways: &[Gateway]) {
    let views = Vec::from_iter(world.servers.iter().filter_map(|it| it.readable_view(world.now)));
    for (view, other) in views.iter().zip(views.iter().cycle().skip(1)) {
        let sent = gateways.iter().flat_map(|it| &it.sent).filter(|_| view.seen() == other.seen());
        sent.for_each(|it| assert_eq!(view.get(&it.write.key), other.get(&it.write.key)));
    }
}

/// Whether log time has kept pace while these two waited. If it has missed an outage, jumped, or
/// begun again with a volatile shard, their order is in doubt, and both run.
fn has_kept_time(writes: [&Sent; 2]) -> bool {
    let leads_ms = writes.iter().flat_map(|sent| sent.leads_ms);
    matches!((leads_ms.clone().min(), leads_ms.max()), (Some(Some(low)), Some(Some(high))) if high - low < 40)
}

/// Demands that the latest view has no value of a waiting write that a saved one had overtaken.
/// Returns how many keys had such a pair.
pub(crate) fn check_values(world: &World, gateways: &[Gateway]) -> u64 {
    let views = world.servers.iter().filter_map(|server| server.readable_view(world.now));
    let Some(view) = views.max_by_key(View::position) else { return 0 };
    let mut by_key = BTreeMap::<_, Vec<_>>::new();
    for (index, gateway) in gateways.iter().enumerate() {
        gateway
            .sent
            .iter()
            .for_each(|it| by_key.entry(&it.write.key).or_default().push((index, it)));
    }
    let is_in_view = |sent: &Sent| matches!(sent.end, Some((Ending::Saved(_), _, seen)) if seen.position <= view.position());
    let mut count = 0;
    for (key, writes) in by_key {
        let is_overtaken = |&(index, late): &(usize, &Sent)| {
            // It must follow its gateway's earlier writes, even if one of those lands late.
            let is_free_after = |at| {
                let mut own = writes.iter().take_while(|it| !std::ptr::eq(it.1, late));
                !own.any(|&(author, it)| {
                    let has_ended = matches!(it.end, Some((Ending::Saved(_), end, _)) if end < at);
                    author == index && may_have_run(it) && !has_ended
                })
            };
            // Unless it lay unread while such a write was saved.
            let has_passed = |it: &Sent| {
                it.end.is_some_and(|(_, at, _)| at < late.taken_at)
                    && writes.iter().filter(|it| it.0 == index).count() == 2
            };
            let overtakes = |&(author, it): &(usize, &Sent)| {
                matches!(it.write.change, Change::Set(_) | Change::Delete)
                    && (is_in_view(it) && has_kept_time([late, it]))
                    && it.eras[0] == late.eras[1]
                    && it.at > late.at + LATENESS_MAX
                    && if author == index { has_passed(it) } else { is_free_after(it.at) }
            };
            late.retry == Retry::Patiently && writes.iter().any(overtakes)
        };
        for (_, late) in writes.iter().filter(|it| is_overtaken(it)) {
            let (Change::Set(value) | Change::Add(value) | Change::Replace(value)) =
                &late.write.change
            else {
                continue;
            };
            let has_landed = view.get(key).is_some_and(|item| item.value == value.bytes);
            assert!(
                !has_landed,
                "the value of {:?} stays:{}",
                late.at,
                story(gateways.iter(), key)
            );
            count += u64::from(!is_in_view(late));
        }
    }
    count
}

/// Two gateways, each of which has had a write saved, and so has a stamp.
struct Scene {
    world: World,
    gateways: [Gateway; 2],
}

impl Scene {
    fn new() -> Self {
        let mut scene = Self::of_new_gateways();
        for gateway in &mut scene.gateways {
            gateway.push(Write::set("k", "1"), Retry::Patiently, false, scene.world.now);
        }
        scene.run_ms(80);
        scene
    }

    fn of_new_gateways() -> Self {
        let mut world = idle_world();
        world.clients.reading = false;
        Self { world, gateways: [0, 1].map(|it| Gateway::new(it, TIMEOUT).dating_from(Time::ZERO)) }
    }

    fn run_ms(&mut self, milliseconds: u64) {
        run_ms(&mut self.world, &mut self.gateways, milliseconds);
    }

    fn save(&mut self, index: usize, write: Write) {
        self.gateways[index].push(write, Retry::Briefly, false, self.world.now);
        self.run_ms(40);
        assert!(matches!(self.ending(index), Ending::Saved(_)));
    }

    /// Cuts a gateway off, and gives it a write that nobody awaits.
    fn hold(&mut self, index: usize, change: Change) {
        self.gateways[index].mute_until = Time::MAX;
        self.gateways[index].push(Write::new("k", change), Retry::Patiently, false, self.world.now);
        self.run_ms(200);
    }

    /// Ends the cut. Returns the key's value after that.
    fn release(&mut self, index: usize) -> Option<String> {
        self.gateways[index].mute_until = Time::ZERO;
        self.run_ms(1_000);
        let values = self.world.servers.iter().filter_map(|server| {
            let view = server.readable_view(self.world.now)?;
            Some(view.get(b"k").map(|item| item.value.escape_ascii().to_string()))
        });
        let mut values = Vec::from_iter(values);
        values.dedup();
        assert_eq!(values.len(), 1, "the replicas have {values:?}");
        values.remove(0)
    }

    fn ending(&self, index: usize) -> Ending {
        self.gateways[index].sent.last().unwrap().end.expect("it has ended").0
    }
}

fn set(text: &str) -> Change {
    Change::Set(value(text))
}

#[test]
fn a_retried_write_gives_way_only_where_it_would_have_left_no_trace() {
    use Change::{Add, Append, Delete, FlushAll, Increment, Replace, Touch};
    let lease = || Change::edit(None, Edit::Lease(None));
    for (has_value, late, later, expected) in [
        (true, set("2"), Delete, None),
        (false, set("2"), Delete, None),
        (true, set("2"), set("3"), Some("3")),
        (true, set("2"), FlushAll(Duration::ZERO), None),
        (true, set("2"), Replace(value("3")), Some("3")),
        (true, Delete, set("3"), Some("3")),
        (true, Increment(1), set("3"), Some("3")),
        (true, Append("0".into()), set("3"), Some("3")),
        (true, Touch(Some(Duration::ZERO)), set("3"), Some("3")),
        (true, Add(value("2")), Delete, None),
        (false, Delete, Add(value("3")), Some("3")),
        (false, Delete, lease(), Some("")),
        // The later write's reply would have been another, had the late one come first.
        (true, Increment(1), Increment(5), Some("7")),
        (true, set("2"), Increment(5), Some("2")),
        (true, set("2"), Touch(None), Some("2")),
        (true, set("2"), Add(value("3")), Some("2")),
        (false, set("2"), Add(value("3")), Some("2")),
        (true, Delete, Replace(value("3")), None),
        (true, set("2"), FlushAll(Duration::from_secs(100)), Some("2")),
    ] {
        let (mut scene, case) = (Scene::new(), format!("{late:?} and then {later:?}"));
        if !has_value {
            scene.save(1, Write::delete("k"));
        }
        scene.hold(0, late);
        scene.save(1, Write::new("k", later));
        assert_eq!(scene.release(0).as_deref(), expected, "{case}");
    }
}

#[test]
fn a_retried_write_lands_after_an_earlier_change_or_one_of_another_key() {
    let mut scene = Scene::new();
    scene.save(1, Write::delete("k"));
    scene.hold(0, set("2"));
    scene.save(1, Write::delete("other"));
    assert_eq!(scene.release(0).as_deref(), Some("2"));
}

#[test]
fn the_later_of_two_waiting_writes_stays_whichever_lands_first() {
    for order in [[0, 1], [1, 0]] {
        let mut scene = Scene::new();
        scene.hold(0, set("earlier"));
        scene.hold(1, set("later"));
        assert_eq!(order.map(|index| scene.release(index))[1].as_deref(), Some("later"));
    }
}

#[test]
fn a_write_that_has_timed_out_and_is_held_back_overtakes_no_later_one() {
    let mut scene = Scene::new();
    scene.gateways[1].mute_until = Time::MAX;
    scene.gateways[1].push(Write::delete("k"), Retry::Briefly, false, scene.world.now);
    scene.run_ms(200);
    scene.hold(0, set("later"));
    for (rank, packet) in scene.gateways[1].lost.drain(..) {
        scene.world.servers[rank].deliver(packet, scene.world.now);
    }
    scene.run_ms(50);
    assert_eq!(scene.release(0).as_deref(), Some("later"));
}

#[test]
fn an_attempt_that_the_network_holds_back_undoes_no_later_delete() {
    let mut scene = Scene::new();
    scene.hold(0, set("stale"));
    scene.save(1, Write::delete("k"));
    for (rank, packet) in scene.gateways[0].lost.drain(..) {
        scene.world.servers[rank].deliver(packet, scene.world.now);
    }
    scene.run_ms(50);
    assert_eq!((scene.release(0), scene.ending(0)), (None, Ending::Superseded));
}

#[test]
fn a_write_never_gives_way_once_an_earlier_one_of_its_gateway_has_landed() {
    let mut scene = Scene::new();
    scene.save(1, Write::delete("k"));
    scene.hold(0, set("2"));
    scene.hold(0, Change::Delete);
    scene.save(1, Write::new("k", Change::Add(value("3"))));
    assert_eq!(scene.release(0), None);
}

#[test]
fn a_delete_is_remembered_through_a_failover_snapshots_and_restarts() {
    for killed in [&[0][..], &[0, 1, 2]] {
        let mut scene = Scene::new();
        scene.hold(0, set("stale"));
        scene.save(1, Write::delete("k"));
        (0..40).for_each(|_| scene.save(1, Write::set("filler", [0; 2_000])));
        killed.iter().for_each(|&rank| scene.world.kill(rank));
        scene.run_ms(500);
        killed.iter().for_each(|&rank| scene.world.start(rank));
        scene.run_ms(2_000);
        assert_eq!(scene.release(0), None, "{killed:?}");
    }
}

#[test]
fn an_outage_that_log_time_misses_makes_no_write_seem_overtaken() {
    for mut scene in [Scene::new(), Scene::of_new_gateways()] {
        scene.save(1, Write::set("k", "earlier"));
        scene.hold(0, set("later"));
        (0..3).for_each(|rank| scene.world.crash(rank));
        scene.run_ms(5_000);
        for rank in 0..3 {
            let server = &mut scene.world.servers[rank];
            server.jump_wall_clock(-5_000, scene.world.now);
            scene.world.start(rank);
        }
        scene.run_ms(2_000);
        assert_eq!(scene.release(0).as_deref(), Some("later"));
    }
}

#[test]
fn a_leaders_clock_that_jumps_ahead_makes_no_write_seem_overtaken() {
    let mut scene = Scene::new();
    scene.world.servers.iter_mut().for_each(|it| it.clock_offset += Duration::from_secs(10));
    scene.run_ms(1_000);
    scene.save(1, Write::set("k", "earlier"));
    scene.hold(0, set("later"));
    assert_eq!(scene.release(0).as_deref(), Some("later"));
}

#[test]
fn a_new_gateways_first_write_undoes_no_later_delete() {
    let mut scene = Scene::of_new_gateways();
    scene.hold(0, set("stale"));
    scene.save(1, Write::delete("k"));
    assert_eq!(scene.release(0), None);
}

#[test]
fn a_write_that_lay_unread_gives_way_to_its_own_gateways_later_change_and_no_earlier_one() {
    for (unread_ms, expected) in [(700, None), (300, Some("unread"))] {
        for erasure in [Change::Delete, Change::FlushAll(Duration::ZERO)] {
            let mut scene = Scene::new();
            scene.run_ms(1_000);
            scene.save(0, Write::new("k", erasure));
            scene.run_ms(500);
            let (unread, now) = (Duration::from_millis(unread_ms), scene.world.now);
            scene.gateways[0].push_unread(Write::set("k", "unread"), unread, now);
            assert_eq!(scene.release(0).as_deref(), expected);
        }
    }
}

#[test]
fn a_write_that_lay_unread_gives_way_to_a_later_one_in_its_own_request() {
    let mut scene = Scene::new();
    scene.gateways[0].mute_until = Time::MAX;
    scene.gateways[0].push(Write::delete("ahead"), Retry::Patiently, false, scene.world.now);
    scene.run_ms(500);
    scene.hold(0, set("later"));
    let (unread, now) = (Duration::from_millis(500), scene.world.now);
    scene.gateways[0].push_unread(Write::set("k", "unread"), unread, now);
    assert_eq!(scene.release(0).as_deref(), Some("later"));
}

#[test]
fn an_awaited_write_is_never_sent_again_for_a_stamp() {
    let mut writers = WriterSet::new(Writer::new(1 << 40, 3).shared(true));
    let mut world = idle_world();
    let (now, write) = (world.now, (Write::set("k", "v"), None));
    let source = Source { at: now, connection: 0, has_base: false };
    writers.push_dated(write, (Some(source), now + TIMEOUT), Retry::Briefly, ());
    writers.writer(0).learn(Hints { time_ms: 1 << 40, heard_at: Some(now), ..Hints::default() });
    let Step::Send(Attempt { request, delays, .. }) = writers.writer(0).poll(now) else { panic!() };
    assert!(delays.writes.is_some());
    let clock = world.clock(0);
    world.replica(0).handle_attempt(7, (request.clone(), delays), clock + TIMEOUT, clock);
    world.answers = Some(Vec::new());
    world.run_ms(30);
    assert!(world.answers.unwrap().iter().any(|it| matches!(it, (7, Answer::Done(..)))));
}
