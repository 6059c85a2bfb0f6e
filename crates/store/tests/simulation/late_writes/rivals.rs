//! The rule of format 14: a gateway's late write undoes no rival's change, whatever any clock says,
//! and fails for nothing else while its shard remembers.

use super::failures::{LogTimes, Memory};
use super::*;

/// A write is prompt for 40 ms and a round trip of as much, and the simulation takes steps of 1 ms.
const MARGIN: Duration = Duration::from_millis(83);

fn run(seed: u64) -> [u64; 3] {
    let (mut world, mut faults) = (World::new(seed, 3), Faults::default());
    (world.clients.writing, world.clients.reading, world.proof_odds) = (false, false, 0.7);
    let timeout = [TIMEOUT, Duration::from_secs(2)][seed as usize % 2];
    let mut gateways = [0, 1, 2].map(|it| proxy(it, timeout));
    gateways.iter_mut().for_each(|gateway| gateway.is_remote = seed % 4 > 1);
    // Replicas must agree on what they forget, though each would remember another number.
    let is_forgetful = seed.is_multiple_of(5);
    for rank in (0..3).filter(|_| is_forgetful) {
        world.servers[rank].changes_max = world.random.random_range(0..100);
        world.kill(rank);
        world.start(rank);
    }
    upgrade(&mut world, |_| true);
    // No write was sent before its gateway had first read.
    run_ms(&mut world, &mut gateways, 3_000);
    let mut log_times = LogTimes::default();
    for step in 0..1_200 {
        if step < 700 {
            late_flushes::strike(&mut world, &mut faults, &mut gateways);
            write(&mut world, &mut gateways);
            for (gateway, key) in gateways.iter_mut().zip(["0", "1", "2"]).filter(|_| step % 9 == 0)
            {
                gateway.push(Write::set(key, "own"), Retry::Patiently, false, world.now);
            }
        } else {
            faults::heal(&mut world);
        }
        run_ms(&mut world, &mut gateways, 10);
        log_times.sample(&world);
        if step % 10 == 0 {
            check_agreement(&world, &gateways);
            check(&world, &gateways, Time::ZERO, false);
        }
    }
    let [late, ..] = late_flushes::check_endings(&gateways, |_, it| it == Ending::Overtaken);
    let memory = Memory { from: Time::ZERO, is_small: is_forgetful, times: &log_times };
    let failed = failures::check(&gateways, &[], &memory);
    [late, failed, check(&world, &gateways, Time::ZERO, false)]
}

#[test]
fn random_faults_have_no_late_write_undo_a_rival_and_none_fail_without_one() {
    crate::search("saved late, failed, later changes kept", run);
}

fn proxy(number: u64, timeout: Duration) -> Gateway {
    Gateway::new(number, timeout).dating_from(Time::ZERO).proxying(Time::ZERO)
}

/// Gives the map of format 14 to the servers of these numbers.
pub(crate) fn upgrade(world: &mut World, has_it: impl Fn(usize) -> bool) {
    for (index, server) in world.servers.iter_mut().enumerate() {
        if server.format < 14 && has_it(index) {
            server.format = 14;
            server.take_map(server.map);
        }
    }
}

/// Demands that no write with a base, taken after `from`, has undone a later change that is saved.
/// Returns how many such changes ended while the earlier write still waited.
pub(crate) fn check(world: &World, gateways: &[Gateway], from: Time, is_flushed: bool) -> u64 {
    let views = world.servers.iter().filter_map(|server| server.readable_view(world.now));
    let Some(view) = views.max_by_key(View::position) else { return 0 };
    let mut by_key = BTreeMap::<_, Vec<_>>::new();
    for sent in gateways.iter().flat_map(|it| &it.sent) {
        by_key.entry(&sent.write.key).or_default().push(sent);
    }
    let is_guarded = |it: &Sent| it.retry == Retry::Patiently && it.has_base && it.taken_at >= from;
    let precedes = |late: &Sent, later: &Sent| {
        is_guarded(late) && !std::ptr::eq(late, later) && late.at + MARGIN < later.taken_at
    };
    let (keeps_keys, mut count) = (world.servers[0].quota_bytes.is_none(), 0);
    for (key, writes) in by_key {
        let story = || story(gateways.iter(), key);
        for later in &writes {
            let Some((Ending::Saved(reply), ended_at, seen)) = later.end else { continue };
            let is_in_view = seen.position <= view.position() && view.holds(seen) == Holds::Yes;
            let is_of_epoch =
                Epoch::of_position(seen.position) == Epoch::of_position(view.position());
            if reply == Reply::NotStored || !is_in_view || !is_of_epoch {
                continue;
            }
            for late in writes.iter().filter(|late| precedes(late, later)) {
                if let (
                    Some((Ending::Saved(Reply::Stored { cas }), ..)),
                    Reply::Stored { cas: own },
                ) = (late.end, reply)
                {
                    assert!(cas < own || !keeps_keys, "{:?} ran last:{}", late.at, story());
                }
                if let Change::Set(value) | Change::Add(value) | Change::Replace(value) =
                    &late.write.change
                {
                    let stays = view.peek(key).is_some_and(|item| item.value == value.bytes);
                    assert!(!stays || key.len() == 1, "{:?} stays:{}", late.at, story());
                }
            }
            let may_erase = |it: &&Sent| {
                it.write.change == Change::Delete && may_have_run(it) && !precedes(it, later)
            };
            let is_lost = matches!(reply, Reply::Stored { .. }) && view.peek(key).is_none();
            assert!(
                !(is_lost && keeps_keys && !is_flushed) || writes.iter().any(may_erase),
                "the value of {:?} is deleted:{}",
                later.at,
                story()
            );
            let has_waited = |it: &&Sent| it.end.is_none_or(|(_, at, _)| at > ended_at);
            count += u64::from(writes.iter().any(|it| precedes(it, later) && has_waited(it)));
        }
    }
    count
}

/// Its gateways have only read, and `k` is 1.
fn scene() -> Scene {
    let mut scene = Scene::of_new_gateways();
    scene.gateways = [0, 1].map(|it| proxy(it, TIMEOUT));
    upgrade(&mut scene.world, |_| true);
    scene.run_ms(100);
    scene.save(1, Write::set("k", "1"));
    scene.run_ms(1_100);
    scene
}

#[test]
fn a_late_write_fails_only_where_it_could_undo_a_rivals_change() {
    use Change::{Add, Append, Cas, Delete, FlushAll, Increment, Replace, Touch};
    for (late, later, expected, runs) in [
        (set("2"), Delete, None, false),
        (set("2"), set("3"), Some("3"), false),
        (set("2"), FlushAll(Duration::ZERO), None, false),
        (set("2"), Increment(5), Some("6"), false),
        (set("2"), Append("0".into()), Some("10"), false),
        (set("2"), Touch(None), Some("1"), false),
        (Delete, Replace(value("3")), Some("3"), false),
        (Increment(1), set("3"), Some("3"), false),
        (Touch(Some(Duration::ZERO)), set("3"), Some("3"), false),
        (Add(value("2")), Delete, None, false),
        (Increment(1), Increment(5), Some("7"), true),
        (Append("0".into()), Increment(5), Some("60"), true),
        (Delete, Delete, None, true),
        (Replace(value("2")), Delete, None, true),
        (Add(value("2")), set("3"), Some("3"), true),
        (Cas(value("2"), 1), set("3"), Some("3"), true),
        (set("2"), Increment(0), Some("2"), true),
        (set("2"), Add(value("3")), Some("2"), true),
        (set("2"), FlushAll(Duration::from_secs(100)), Some("2"), true),
    ] {
        let (mut scene, case) = (scene(), format!("{late:?} and then {later:?}"));
        scene.hold(0, late);
        scene.save(1, Write::new("k", later));
        assert_eq!(scene.release(0).as_deref(), expected, "{case}");
        assert_eq!(scene.ending(0) != Ending::Overtaken, runs, "{case}");
    }
}

#[test]
fn a_delayed_flush_is_a_rival_once_it_is_due_whoever_sent_it() {
    for flusher in 0..2 {
        let mut scene = scene();
        scene.save(flusher, late_flushes::flush(1_500));
        scene.run_ms(1_100);
        scene.hold(0, set("2"));
        scene.run_ms(1_000);
        assert_eq!((scene.release(0), scene.ending(0)), (None, Ending::Overtaken));
    }
}

#[test]
fn an_attempt_that_the_network_holds_back_is_not_prompt() {
    let mut scene = scene();
    scene.gateways[0].push(Write::set("k", "stamped"), Retry::Patiently, false, scene.world.now);
    scene.run_ms(20);
    scene.hold(0, set("stale"));
    scene.save(1, Write::delete("k"));
    for (rank, packet) in scene.gateways[0].lost.drain(..) {
        scene.world.servers[rank].deliver(packet, scene.world.now);
    }
    scene.run_ms(50);
    assert_eq!((scene.release(0), scene.ending(0)), (None, Ending::Overtaken));
}

#[test]
fn prompt_writes_of_two_gateways_to_one_key_all_run() {
    let mut scene = scene();
    for _ in 0..1_000 {
        for gateway in &mut scene.gateways {
            gateway.push(Write::set("k", "v"), Retry::Patiently, false, scene.world.now);
        }
        scene.run_ms(1);
    }
    scene.run_ms(100);
    late_flushes::check_endings(&scene.gateways, |_, _| false);
}

#[test]
fn two_loads_of_the_same_keys_fail_nothing_though_their_writes_queue_for_too_long_to_be_prompt() {
    let mut scene = scene();
    for _ in 0..1_000 {
        for gateway in &mut scene.gateways {
            let is_open = |it: &&Sent| it.end.is_none();
            for number in gateway.sent.iter().filter(is_open).count()..1_500 {
                let write = Write::set(format!("{}", number % 50), "");
                gateway.push(write, Retry::Patiently, false, scene.world.now);
            }
        }
        scene.run_ms(1);
    }
    scene.run_ms(1_000);
    late_flushes::check_endings(&scene.gateways, |_, _| false);
    let has_queued = |it: &Sent| it.end.unwrap().1 > it.at + PROMPT_TIME * 3 / 2;
    assert!(scene.gateways[0].sent.iter().any(has_queued));
}

#[test]
#[ignore = "known bug: loads-of-the-same-keys-fail-each-other"]
fn two_loads_of_the_same_keys_fail_nothing_though_only_one_of_them_queues() {
    let mut scene = scene();
    for number in (0..3_000).map(|it| it.to_string()) {
        scene.gateways[0].push(Write::set(number, ""), Retry::Patiently, false, scene.world.now);
    }
    scene.run_ms(50);
    scene.gateways[1].push(Write::set("2999", ""), Retry::Patiently, false, scene.world.now);
    scene.run_ms(2_000);
    late_flushes::check_endings(&scene.gateways, |_, _| false);
}

#[test]
fn a_change_that_was_saved_before_a_failover_fails_no_write_that_waits_that_out() {
    let mut scene = scene();
    scene.save(1, Write::set("k", "earlier"));
    scene.run_ms(50);
    scene.world.kill(0);
    scene.gateways[0].push(Write::set("k", "later"), Retry::Patiently, false, scene.world.now);
    assert_eq!(scene.release(0).as_deref(), Some("later"));
    let Sent { at, end, .. } = scene.gateways[0].sent[0];
    assert!(end.unwrap().1 > at + PROMPT_TIME, "it was prompt");
}

#[test]
fn a_rival_is_remembered_through_snapshots_and_a_power_cut_and_so_is_its_absence() {
    for (key, expected) in [("k", None), ("other", Some("late"))] {
        let mut scene = scene();
        scene.hold(0, set("late"));
        scene.save(1, Write::delete(key));
        (0..40).for_each(|_| scene.save(1, Write::set("filler", [0; 2_000])));
        (0..3).for_each(|rank| scene.world.crash(rank));
        scene.run_ms(500);
        (0..3).for_each(|rank| scene.world.start(rank));
        scene.run_ms(2_000);
        assert_eq!(scene.release(0).as_deref(), expected);
    }
}

/// Has a gateway send more writes than a shard remembers.
fn load(
    scene: &mut Scene,
    index: usize,
    (connections, rounds): (u32, u32),
    unread_since: Option<Time>,
) {
    for round in 0..rounds {
        for number in 0..100 {
            let (write, now) = (Write::set(format!("{round}-{number}"), ""), scene.world.now);
            scene.gateways[index].push_from(
                1 + number % connections,
                write,
                now - unread_since.unwrap_or(now),
                now,
            );
        }
        scene.run_ms(20);
    }
}

#[test]
fn a_retried_write_undoes_no_delete_however_many_changes_follow_that() {
    let mut scene = scene();
    scene.hold(0, set("stale"));
    scene.save(1, Write::delete("k"));
    load(&mut scene, 1, (1, 200), None);
    assert_eq!((scene.release(0), scene.ending(0)), (None, Ending::Overtaken));
}

#[test]
fn late_loads_that_have_no_rival_run_though_they_are_more_than_their_shard_remembers() {
    for (connections, rounds) in [(1, 700), (4, 200)] {
        let mut scene = scene();
        let since = scene.world.now;
        scene.run_ms(1_000);
        load(&mut scene, 0, (connections, rounds), Some(since));
        late_flushes::check_endings(&scene.gateways, |_, _| false);
    }
}

#[test]
fn a_long_late_load_still_fails_for_a_rival_from_before_it_or_from_within_it() {
    let mut scene = scene();
    let since = scene.world.now;
    scene.run_ms(500);
    scene.save(1, Write::delete("before"));
    load(&mut scene, 0, (1, 100), Some(since));
    scene.save(1, Write::delete("within"));
    for (key, fails) in [("before", true), ("within", true), ("other", false)] {
        let now = scene.world.now;
        scene.gateways[0].push_from(1, Write::set(key, ""), now - since, now);
        scene.run_ms(100);
        assert_eq!(scene.ending(0) == Ending::Overtaken, fails, "{key}");
    }
}

#[test]
fn a_write_that_lay_unread_follows_only_its_own_connection() {
    for (connection, expected) in [(1, Some("unread")), (2, None)] {
        let mut scene = scene();
        let since = scene.world.now;
        scene.run_ms(500);
        scene.save(0, Write::delete("k"));
        let (write, now) = (Write::set("k", "unread"), scene.world.now);
        scene.gateways[0].push_from(connection, write, now - since, now);
        assert_eq!(scene.release(0).as_deref(), expected);
    }
}

#[test]
fn a_write_that_is_held_up_before_any_gateway_has_it_fails_a_later_one_and_not_in_silence() {
    let mut scene = scene();
    scene.hold(0, set("later"));
    scene.save(1, Write::set("k", "earlier"));
    assert_eq!(
        (scene.release(0).as_deref(), scene.ending(0)),
        (Some("earlier"), Ending::Overtaken)
    );
}

#[test]
fn a_change_that_follows_a_stall_keeps_the_date_by_which_an_old_gateways_write_gives_way() {
    let mut scene = scene();
    scene.gateways[0] = Gateway::new(0, TIMEOUT).dating_from(Time::ZERO);
    scene.save(0, Write::set("k", "1"));
    scene.hold(0, set("stale"));
    let now = scene.world.now;
    let timing = Timing { unread: Duration::from_secs(1), ..Timing::of_durations(now) };
    scene.gateways[1].push_timed((Write::delete("k"), Some(timing)), 1, Retry::Briefly, now);
    scene.run_ms(40);
    assert_eq!(scene.release(0), None);
}

#[test]
fn no_mix_of_formats_lets_a_waiting_write_undo_a_later_delete() {
    let old = |number| Gateway::new(number, TIMEOUT).dating_from(Time::ZERO);
    let kinds: [&dyn Fn(u64) -> Gateway; 3] =
        [&old, &|it| old(it).proxying(Time::MAX), &|it| proxy(it, TIMEOUT)];
    for (late, later, upgrade_step) in (0..27).map(|it| (it % 3, it / 3 % 3, it / 9)) {
        let mut scene = Scene::of_new_gateways();
        scene.gateways = [kinds[late](0), kinds[later](1)];
        upgrade(&mut scene.world, |_| upgrade_step == 0);
        scene.run_ms(100);
        (0..2).for_each(|index| scene.save(index, Write::set("k", "1")));
        scene.hold(0, set("stale"));
        scene.save(1, Write::delete("k"));
        upgrade(&mut scene.world, |_| upgrade_step == 1);
        scene.run_ms(100);
        let ending = if late == 0 { Ending::Superseded } else { Ending::Overtaken };
        let case = (late, later, upgrade_step);
        assert_eq!((scene.release(0), scene.ending(0)), (None, ending), "{case:?}");
    }
}
