//! What replicas say to writes that have waited at their client.

use std::time::Duration;

use oncue_store::*;

use crate::expiry::idle_world;
use crate::gateway::{Gateway, run_ms};
use crate::world::World;

const TICKET: u64 = u64::MAX;

/// Makes one attempt. Returns its refusal, if it gets one at once.
fn ask(
    world: &mut World,
    rank: usize,
    (request, flush): (WriteRequest, Option<FlushWait>),
) -> Option<Refusal> {
    let now = world.clock(rank);
    let replica = world.replica(rank);
    let attempt = (request, Delays { flush, ..Delays::default() });
    replica.handle_attempt(TICKET, attempt, now + Duration::from_secs(5), now);
    std::iter::from_fn(|| replica.poll_output()).find_map(|output| match output {
        Output::Answer(TICKET, Answer::Refused(refusal)) => Some(refusal),
        _ => None,
    })
}

fn request(client: u128, write: Write) -> WriteRequest {
    WriteRequest { client, sequence: 1, expires_ms: u64::MAX / 2, writes: vec![write] }
}

#[test]
fn an_overdue_flush_erases_nothing_that_another_client_has_stored_since() {
    // The flush is of client 100, and the write is by then a second old.
    for (client, write, overdue_ms, refusal) in [
        (200, Write::set("k", "v"), 1100, Some(Refusal::Overtaken)),
        (200, Write::set("k", "v"), 900, None),
        (200, Write::delete("k"), 1100, None),
        (101, Write::set("k", "v"), 1100, None),
    ] {
        for is_leader_lost in [false, true] {
            let mut world = idle_world();
            assert_eq!(ask(&mut world, 0, (request(client, write.clone()), None)), None);
            world.run_ms(100);
            if is_leader_lost {
                world.kill(0);
            }
            world.run_ms(900);
            let leader = (0..3).find(|&rank| world.status(rank).is_some_and(|it| it.leads));
            let flush = request(100, Write::new("*", Change::FlushAll(Duration::ZERO)));
            let overdue = Some(Duration::from_millis(overdue_ms));
            let wait = FlushWait { overdue, ..FlushWait::default() };
            let answer = ask(&mut world, leader.unwrap(), (flush.clone(), Some(wait)));
            let Some(Refusal::Unstamped { stamp_ms }) = answer else { panic!("{answer:?}") };
            let attempt = (flush, Some(FlushWait { stamp_ms: Some(stamp_ms), ..wait }));
            assert_eq!(ask(&mut world, leader.unwrap(), attempt), refusal, "{client}, {write:?}");
        }
    }
}

#[test]
fn a_flush_gets_through_a_path_that_is_always_slow() {
    let (mut world, mut writer) = (idle_world(), Writer::new(1 << 40, 3).shared(true));
    let flush = Write::new("*", Change::FlushAll(Duration::from_secs(100)));
    writer.push_with(flush, world.now + RETRY_TIME, Retry::Patiently, ());
    let is_taken = (0..20).any(|_| {
        match writer.poll(world.now) {
            Step::Send(Attempt { replica, request, delays, .. }) => {
                world.run_ms(100);
                let refusal = ask(&mut world, replica, (request.clone(), delays.flush));
                let Some(refusal) = refusal else { return true };
                writer.handle_answer(Answer::Refused(refusal));
            }
            _ => writer.resume(),
        }
        false
    });
    assert!(is_taken);
}

#[test]
fn a_slow_paths_round_trips_do_not_make_a_flush_late() {
    let late = Some(Refusal::Overtaken);
    judge_flushes(&[(30, 30, 30, None), (90, 30, 30, late), (30, 1, 30, late), (30, 30, 1, late)]);
}

#[test]
#[ignore = "known bug: a-flush-is-given-up-with-no-fault"]
fn a_flush_runs_beside_another_writer_on_a_path_of_over_40_ms() {
    judge_flushes(&[(60, 60, 60, None)]);
}

/// Each waits, fetches its stamp and travels for so long, while another client stores.
fn judge_flushes(cases: &[(u64, u64, u64, Option<Refusal>)]) {
    for &(waited_ms, stamp_trip_ms, way_ms, expected) in cases {
        let (mut world, mut writer) = (idle_world(), Writer::new(1 << 40, 3).shared(true));
        let flush = Write::new("*", Change::FlushAll(Duration::ZERO));
        writer.push_with(flush, world.now + RETRY_TIME, Retry::Patiently, ());
        world.run_ms(waited_ms);
        assert_eq!(ask(&mut world, 0, (request(200, Write::set("k", "v")), None)), None);
        let verdict = (0..20).find_map(|_| {
            let Step::Send(Attempt { replica, request, delays, .. }) = writer.poll(world.now)
            else {
                writer.resume();
                return None;
            };
            let attempt = (request.clone(), delays.flush);
            if delays.flush.is_some_and(|it| it.stamp_ms.is_some()) {
                world.run_ms(way_ms);
                return match ask(&mut world, replica, attempt) {
                    // On so slow a path, the first stamps are too old.
                    Some(stale @ Refusal::Unstamped { .. }) if way_ms > 40 => {
                        writer.handle_answer(Answer::Refused(stale));
                        None
                    }
                    verdict => Some(verdict),
                };
            }
            if let Some(Refusal::Unstamped { .. }) = ask(&mut world, replica, attempt.clone()) {
                // All of a trip is on the way out, so the stamp is given at its end.
                world.run_ms(stamp_trip_ms);
            }
            let refusal = ask(&mut world, replica, attempt).unwrap();
            writer.handle_answer(Answer::Refused(refusal));
            None
        });
        assert_eq!(verdict, Some(expected), "{waited_ms}, {stamp_trip_ms}, {way_ms}");
    }
}

#[test]
fn a_server_that_cannot_judge_an_overdue_flush_still_reads_its_request() {
    let flush = request(1, Write::new("*", Change::FlushAll(Duration::ZERO)));
    assert_eq!(flush.encode_attempt(&Delays::default()), encode(&flush));
    let overdue = Some(Duration::from_secs(2));
    let (stamp_ms, round_trip) = (Some(7), Duration::from_millis(3));
    let wait = FlushWait { overdue, is_repeated: true, stamp_ms, stale_stamps: 1, round_trip };
    for wait in [None, Some(wait)].map(|flush| Delays { flush, ..Delays::default() }) {
        let bytes = flush.encode_attempt(&wait);
        assert_eq!(decode(&bytes), Ok(flush.clone()));
        assert_eq!(WriteRequest::decode_attempt(&bytes), Ok((flush.clone(), wait)));
    }
}

#[test]
fn a_replica_that_is_cut_off_tells_no_client_its_old_time() {
    let mut world = idle_world();
    assert_eq!(ask(&mut world, 0, (request(1, Write::set("k", "v")), None)), None);
    world.run_ms(100);
    let probe = (WriteRequest { client: 2, sequence: 1, expires_ms: 0, writes: vec![] }, None);
    assert!(matches!(ask(&mut world, 0, probe.clone()), Some(Refusal::Expired { .. })));
    world.network.severed.extend([(0, 1), (0, 2), (1, 0), (2, 0)]);
    world.run_ms(2_000);
    assert!(matches!(ask(&mut world, 0, probe), Some(Refusal::NotLeader(_))));
}

#[test]
fn a_lease_that_has_timed_out_is_undone_before_later_writes_to_its_key() {
    for has_run in [false, true] {
        let (mut world, mut gateway) = (idle_world(), [Gateway::new(0, Duration::from_millis(40))]);
        gateway[0].push(Write::set("first", "v"), Retry::Briefly, false, world.now);
        run_ms(&mut world, &mut gateway, 50);
        let cut_until = world.now + Duration::from_millis(300);
        match has_run {
            true => gateway[0].deaf_until = cut_until,
            false => gateway[0].mute_until = cut_until,
        }
        let lease = Write::new("k", Change::edit(None, Edit::Lease(None)));
        gateway[0].push(lease, Retry::OrRelease, false, world.now);
        run_ms(&mut world, &mut gateway, 50);
        let add = Change::Add(Value { bytes: b"mine".into(), ..Value::default() });
        gateway[0].push(Write::new("k", add), Retry::Patiently, false, world.now);
        run_ms(&mut world, &mut gateway, 1_000);
        assert!(matches!(gateway[0].sent[1].end, Some((Ending::Timeout, ..))));
        let view = world.servers[0].readable_view(world.now).unwrap();
        assert_eq!(view.get(b"k").map(|it| it.value), Some(&b"mine"[..]));
    }
}
