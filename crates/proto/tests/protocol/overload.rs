//! More load than a server can take, and servers that say nothing.

use std::sync::Arc;

use oncue_proto::{
    Call, Ending, MethodId, PageClass, PageCutoffs, Refusal, Replicas, Route, Settings,
};
use rand::Rng;

use crate::workers::{OTHER_READ, READ, WRITE};
use crate::world::{World, address, micros};

const COST_US: u64 = 100;
const CALLERS: usize = 4;

/// A server of one core.
fn world() -> World {
    let mut world = World::new(1, Settings::default(), CALLERS);
    world.warm_up();
    world.host.workers.set_cost_us(COST_US);
    world
}

fn call_of_any_page(world: &mut World, client: usize, method: MethodId) -> (usize, u8) {
    let priority = world.random.random_range(..u8::MAX);
    (world.call_with(client, method, (50, 8), |call| Call { priority, ..call }), priority)
}

/// Offers `percent` of what the core can do. Returns each call and its priority.
fn offer(world: &mut World, percent: u64, millis: u64) -> Vec<(usize, u8)> {
    let call = |number| {
        world.run_for(micros(COST_US * 100 / percent));
        call_of_any_page(world, number as usize % CALLERS, WRITE)
    };
    (0..millis * 10 * percent / COST_US).map(call).collect()
}

fn refusal(world: &World, call: usize) -> Option<Refusal> {
    let Some((_, Ending::Busy(why))) = world.records[call].ending else { return None };
    Some(why)
}

#[test]
fn a_lasting_overload_is_refused_at_once_and_a_burst_after_it_is_served() {
    for percent in [200, 500] {
        let mut world = world();
        offer(&mut world, percent, 1000);
        let calls = offer(&mut world, percent, 500);
        world.run_for(micros(100_000));
        let is_prompt = |&&(call, _): &&(usize, u8)| world.latency(call) < micros(1000);
        let (answered, refused): (Vec<_>, Vec<_>) =
            calls.iter().partition(|&&(call, _)| world.is_answered(call));
        let prompt = answered.iter().filter(is_prompt).count();
        assert!(prompt >= 4000, "{prompt} of 5,000 at {percent}%");
        let is_shed =
            |&&(call, _): &&(usize, u8)| refusal(&world, call) == Some(Refusal::Overloaded);
        let is_at_once = |it: &&(usize, u8)| is_shed(it) && world.latency(it.0) < micros(100);
        assert!(refused.iter().filter(is_at_once).count() > refused.len() * 99 / 100);
        for (call, _) in refused {
            assert!(world.is_refused(call) && world.records[call].runs.is_empty());
        }
        offer(&mut world, 10, 100);
        let after = [(); 100].map(|()| call_of_any_page(&mut world, 0, WRITE).0);
        world.assert_drains();
        assert!(after.iter().all(|&call| world.is_answered(call)));
    }
}

/// It loses a few calls at a time, and each such run could pass for that of a stall.
#[test]
fn a_mild_overload_is_not_taken_for_a_row_of_stalls() {
    for percent in [103, 105, 110] {
        let mut world = world();
        offer(&mut world, percent, 2000);
        let calls = offer(&mut world, percent, 1000);
        world.run_for(micros(100_000));
        let late = calls.iter().filter(|it| world.latency(it.0) >= micros(2000)).count();
        assert!(late < 100, "{late} at {percent}%");
    }
}

/// Offers `percent` of what the core can do for 2 s, in even pages. Returns each page's calls.
fn offer_pages(world: &mut World, calls: u64, percent: u64) -> Vec<Vec<usize>> {
    let gap_us = calls * COST_US * 100 / percent;
    let page = |_| {
        world.run_for(micros(gap_us));
        let priority = world.random.random_range(..u8::MAX);
        let call = |_| world.call_with(0, READ, (50, 8), |call| Call { priority, ..call });
        (0..calls).map(call).collect()
    };
    (0..2_000_000 / gap_us).map(page).collect()
}

/// A page takes the core 10 ms, so no call comes for most of the time.
#[test]
fn a_lasting_overload_by_large_pages_sheds_some_and_serves_others_whole() {
    for percent in [110, 150] {
        let mut world = world();
        let pages = offer_pages(&mut world, 100, percent);
        world.run_for(micros(100_000));
        let count = |has: &dyn Fn(usize) -> bool| {
            pages.iter().filter(|page| page.iter().all(|&call| has(call))).count()
        };
        let whole = count(&|call| world.is_answered(call));
        let shed = count(&|call| refusal(&world, call) == Some(Refusal::Overloaded));
        assert!(whole >= 90 && shed >= 20, "{whole} whole of 200, {shed} shed at {percent}%");
        offer(&mut world, 10, 1000);
        let after = offer_pages(&mut world, 100, 80);
        world.assert_drains();
        assert!(after.iter().flatten().all(|&call| world.is_answered(call)));
    }
}

/// The core has time for 200 of them.
#[test]
fn an_overload_by_large_pages_leaves_four_fifths_of_those_that_could_be_whole() {
    let mut world = world();
    let pages = offer_pages(&mut world, 100, 150);
    world.run_for(micros(100_000));
    let whole = pages.iter().filter(|page| page.iter().all(|&call| world.is_answered(call)));
    let whole = whole.count();
    assert!(whole >= 160, "{whole} are whole");
}

/// Every page finds a queue of over half of its timeout, and yet is in time.
#[test]
fn large_pages_that_are_all_in_time_are_not_shed_for_a_queue_that_never_empties() {
    let mut world = world();
    let deadline = world.now + micros(1_000_000);
    for _ in 0..164 {
        world.call_with(1, READ, (50, 8), |call| Call { deadline, ..call });
    }
    offer_pages(&mut world, 60, 100);
    world.assert_drains();
    assert!((0..world.records.len()).all(|call| world.is_answered(call)));
}

/// Twice what the core can do for 200 ms, all of it at the top rank, which no cutoff sheds.
#[test]
fn after_100_ms_of_overload_every_answer_and_every_refusal_is_prompt() {
    let mut world = world();
    let offer = |_| {
        world.run_for(micros(COST_US / 2));
        world.call(0, WRITE, (50, 8))
    };
    let calls: Vec<_> = (0..4000).map(offer).collect();
    world.run_for(micros(100_000));
    assert!(calls.iter().all(|&call| world.is_answered(call) || world.is_refused(call)));
    let (answered, refused): (Vec<_>, Vec<_>) =
        calls[2000..].iter().partition(|&&call| world.is_answered(call));
    assert!(answered.len() >= 990, "the core idled: {}", answered.len());
    assert!(answered.iter().all(|&call| world.latency(call) < micros(1000)));
    assert!(refused.iter().all(|&call| world.latency(call) < micros(100)));
}

#[test]
#[ignore = "known bug: calls-wait-in-a-lasting-overload"]
fn after_100_ms_of_overload_by_all_ranks_every_answer_is_prompt() {
    let mut world = world();
    offer(&mut world, 200, 100);
    let calls = offer(&mut world, 200, 100);
    world.run_for(micros(100_000));
    let answered = Vec::from_iter(calls.iter().filter(|it| world.is_answered(it.0)));
    let late = answered.iter().filter(|it| world.latency(it.0) >= micros(1000)).count();
    assert_eq!(late, 0, "of {} answers", answered.len());
}

/// The first is too mild to put the service past shedding, and the second outlasts that hold.
#[test]
fn the_top_rank_is_refused_at_once_however_mild_or_long_its_overload_is() {
    let counts = [(110, 2), (200, 10)].map(|(percent, seconds)| {
        let mut world = world();
        let offer = |_| {
            world.run_for(micros(COST_US * 100 / percent));
            world.call(0, WRITE, (50, 8))
        };
        let calls = Vec::from_iter((0..seconds * 10_000 * percent / COST_US).map(offer));
        world.run_for(micros(100_000));
        let refused = calls[calls.len() / 2..].iter().filter(|&&call| world.is_refused(call));
        let late = refused.clone().filter(|&&call| world.latency(call) >= micros(1000));
        (late.count(), refused.count())
    });
    assert!(counts.iter().all(|&(late, all)| late == 0 && all > 0), "late, and all: {counts:?}");
}

/// Offers twice what the core can do, all of it at the top rank.
fn flood_at_the_top_rank(world: &mut World, millis: u64) {
    for _ in 0..2 * millis * 1000 / COST_US {
        world.call(0, WRITE, (50, 8));
        world.run_for(micros(COST_US / 2));
    }
}

/// Each refusal brings its caller back at once, so the top rank goes on coming too fast.
#[test]
fn callers_of_the_top_rank_that_wait_for_their_answers_are_all_served_again_after_a_flood() {
    let mut world = world();
    flood_at_the_top_rank(&mut world, 200);
    let mut open = Vec::new();
    for _ in 0..20_000 {
        open.retain(|&call: &usize| world.records[call].ending.is_none());
        while open.len() < 20 {
            open.push(world.call(1, READ, (50, 8)));
        }
        world.run_for(micros(100));
    }
    world.assert_drains();
    let calls = world.records.len();
    assert!((calls - 1000..calls).all(|call| world.is_answered(call)));
}

/// Each call that is lost renews the overload's hold, and a busy host loses one now and then.
#[test]
fn a_few_lost_calls_do_not_keep_callers_of_the_top_rank_refused_after_a_flood() {
    let mut world = world();
    flood_at_the_top_rank(&mut world, 200);
    let (mut open, mut last) = (Vec::new(), Vec::new());
    for step in 0..45_000 {
        open.retain(|&call: &usize| world.records[call].ending.is_none());
        while open.len() < 20 {
            open.push(world.call(1, READ, (50, 8)));
            last.extend(open.last().filter(|_| step >= 40_000));
        }
        if step % 2000 == 0 {
            let deadline = world.now + micros(300);
            world.call_with(2, WRITE, (50, 8), |call| Call { deadline, ..call });
        }
        world.run_for(micros(100));
    }
    world.assert_drains();
    let refused = last.iter().filter(|&&call| !world.is_answered(call)).count();
    assert_eq!(refused, 0, "of {}", last.len());
}

#[test]
fn patient_calls_of_the_top_rank_outlast_a_flood_of_that_rank() {
    let mut world = world();
    let call = |_| {
        flood_at_the_top_rank(&mut world, 10);
        let deadline = world.now + micros(5_000_000);
        let calls =
            [(); 2].map(|()| world.call_with(1, WRITE, (50, 8), |call| Call { deadline, ..call }));
        world.run_for(micros(COST_US / 2));
        calls
    };
    let calls: Vec<_> = (0..50).flat_map(call).collect();
    world.run_for(micros(5_000_000));
    world.assert_drains();
    assert_eq!(calls.iter().filter(|&&call| !world.is_answered(call)).count(), 0);
}

#[test]
fn a_burst_of_the_top_rank_that_has_time_waits_for_its_turn_in_an_overload() {
    let mut world = world();
    offer(&mut world, 300, 500);
    let deadline = world.now + micros(2_000_000);
    let mut calls = Vec::new();
    for _ in 0..100 {
        let patient = |call| Call { deadline, ..call };
        calls.extend([(); 20].map(|()| world.call_with(0, WRITE, (50, 8), patient)));
        offer(&mut world, 300, 1);
    }
    world.run_for(micros(2_000_000));
    assert!(calls.iter().all(|&call| world.is_answered(call)));
}

#[test]
fn a_read_that_was_lost_before_its_caller_heard_of_a_cutoff_above_it_is_refused() {
    let mut world = world();
    let client = world.add_client_with(Settings::default());
    world.warm_up();
    offer(&mut world, 300, 500);
    let calls = [(READ, 0), (READ, u8::MAX - 1), (WRITE, 0)].map(|(method, priority)| {
        world.call_with(client, method, (50, 8), |call| Call { priority, ..call })
    });
    world.clients[client].is_cut_off = true;
    world.run_for(micros(100));
    // The answer to another call brings the cutoff, and nothing else gets through.
    world.clients[client].is_cut_off = false;
    world.call(client, OTHER_READ, (8, 8));
    world.run_for(micros(600));
    world.clients[client].is_cut_off = true;
    world.assert_drains();
    assert_eq!(calls.map(|call| refusal(&world, call)), [Some(Refusal::Overloaded), None, None]);
    assert!(world.latency(calls[0]) < micros(5000));
}

#[test]
fn a_slow_read_that_is_running_when_a_cutoff_passes_it_is_answered() {
    let mut world = World::new(1, Settings::default(), 1);
    world.handler_time = micros(400_000);
    let deadline = world.now + micros(1_000_000);
    let call = world.call_with(0, READ, (8, 8), |call| Call { deadline, priority: 0, ..call });
    world.run_for(micros(100));
    world.host.workers.set_start_us(READ, 25_000);
    for _ in 0..3000 {
        world.call(0, READ, (8, 8));
        world.run_for(micros(100));
    }
    assert!(Call { priority: 0, ..world.plain_call(0, READ) }.is_cut_off(world.now).is_some());
    world.assert_drains();
    assert!(world.is_answered(call));
}

#[test]
fn all_callers_shed_the_lowest_pages_and_none_of_a_healthy_service() {
    let mut world = world();
    offer(&mut world, 300, 1000);
    let (sent_before, calls) = (world.sent[0].0, offer(&mut world, 300, 200));
    assert!(world.sent[0].0 - sent_before < calls.len() / 2, "refused calls were sent");
    let lowest = |method| move |call| Call { priority: 0, method, ..call };
    world.call_with(0, OTHER_READ, (8, 8), lowest(OTHER_READ));
    let shed = world.counters().shed;
    world.call_with(1, OTHER_READ, (8, 8), lowest(OTHER_READ));
    assert_eq!(world.counters().shed, shed);
    world.call_with(1, READ, (8, 8), lowest(READ));
    assert_eq!(world.counters().shed, shed + 1);
    world.assert_drains();
    for (call, priority) in calls {
        assert!(priority > 128 || world.is_refused(call), "{priority}");
        assert!(priority < 220 || world.is_answered(call), "{priority}");
    }
}

/// Offers `percent` of what the core can do, in turn from these classes. Returns the share of each
/// that was answered in the second half of a second.
fn answered_by_class<const N: usize>(percent: u64, classes: [PageClass; N]) -> [f64; N] {
    let (mut world, mut calls) = (world(), classes.map(|_| Vec::new()));
    for number in 0..100 * percent as usize {
        world.run_for(micros(COST_US * 100 / percent));
        let priority = classes[number % N].priority(world.random.random());
        let call = world.call_with(number % CALLERS, READ, (50, 8), |it| Call { priority, ..it });
        calls[number % N].push(call);
    }
    world.assert_drains();
    calls.map(|calls| {
        let late = &calls[calls.len() / 2..];
        late.iter().filter(|&&call| world.is_answered(call)).count() as f64 / late.len() as f64
    })
}

#[test]
fn an_overload_sheds_background_pages_first_and_critical_ones_last() {
    for (percent, least) in [(170, 0.05), (200, 0.0)] {
        let [background, normal] =
            answered_by_class(percent, [PageClass::Background, PageClass::Normal]);
        assert!(background >= least && normal >= 0.99, "{background} and {normal} at {percent}%");
    }
    let [background, normal, critical] =
        answered_by_class(210, [PageClass::Background, PageClass::Normal, PageClass::Critical]);
    assert!(background < 0.01 && normal > 0.3 && critical == 1.0, "{normal} and {critical}");
}

/// Pages of 2 ms come at random, twice as fast as the core can serve them. Of every twenty, so many
/// are of each class. Returns the share of each class's pages that are whole.
fn whole_by_class(background: usize, normal: usize) -> [f64; 3] {
    let (mut world, mut pages) = (world(), [(); 3].map(|()| Vec::new()));
    world.make_runs();
    for page in 0..4000 {
        let gap = -(1.0 - world.random.random::<f64>()).ln();
        world.run_for(micros(1000).mul_f64(gap));
        let class = match world.random.random_range(0..20) {
            draw if draw < background => PageClass::Background,
            draw if draw < background + normal => PageClass::Normal,
            _ => PageClass::Critical,
        };
        let priority = class.priority(world.random.random());
        let of_page = |call| Call { priority, siblings: 19, ..call };
        let calls = [(); 20].map(|()| world.call_with(page % 3, READ, (50, 8), of_page));
        pages[class as usize].extend((page > 500).then_some(calls));
    }
    world.assert_drains();
    pages.map(|pages| {
        let whole = pages.iter().filter(|calls| calls.iter().all(|&it| world.is_answered(it)));
        whole.count() as f64 / pages.len() as f64
    })
}

#[test]
fn the_line_of_an_overload_has_room_for_the_pages_of_higher_classes() {
    let shares @ [[background, normal, critical], [.., critical_alone]] =
        [whole_by_class(13, 6), whole_by_class(5, 13)];
    assert!(background > 0.1 && normal > 0.95, "{shares:.3?}");
    assert!(critical == 1.0 && critical_alone == 1.0, "{shares:.3?}");
}

#[test]
#[ignore = "known bug: background-floods-cost-normal-pages"]
fn a_flood_of_background_pages_costs_hardly_any_normal_ones() {
    let shares @ [_, normal, _] = whole_by_class(13, 6);
    assert!(normal >= 0.99, "{shares:.3?}");
}

#[test]
fn the_highest_priority_is_never_shed() {
    let mut world = world();
    offer(&mut world, 1000, 500);
    let call = world.call(0, WRITE, (50, 8));
    world.assert_drains();
    assert!(world.is_answered(call));
}

/// Keeps 40 calls open for a time. Returns how many were not answered.
fn loop_closed(world: &mut World, millis: u64) -> usize {
    let (first, mut open) = (world.records.len(), Vec::new());
    for _ in 0..millis * 10 {
        open.retain(|&call: &usize| world.records[call].ending.is_none());
        while open.len() < 40 {
            open.push(call_of_any_page(world, 0, READ).0);
        }
        world.run_for(micros(100));
    }
    let has_failed =
        |&call: &usize| world.records[call].ending.is_some() && !world.is_answered(call);
    (first..world.records.len()).filter(has_failed).count()
}

#[test]
fn callers_that_wait_for_their_answers_are_not_shed_for_the_queue_that_they_keep() {
    let mut world = world();
    assert_eq!(loop_closed(&mut world, 500), 0);
}

#[test]
fn a_silent_server_is_sent_next_to_nothing_and_is_found_again() {
    let mut world = world();
    world.is_down = true;
    offer(&mut world, 90, 100);
    let (sent_before, calls) = (world.sent[0].0, offer(&mut world, 90, 1000));
    assert!(world.sent[0].0 - sent_before <= 60 * CALLERS, "only pings should go");
    world.is_down = false;
    offer(&mut world, 50, 50);
    let after = offer(&mut world, 50, 100);
    world.assert_drains();
    let early = &calls[..calls.len() * 9 / 10];
    assert!(early.iter().all(|&(call, _)| refusal(&world, call) == Some(Refusal::Unreachable)));
    assert!(after.iter().all(|&(call, _)| world.is_answered(call)));
}

#[test]
fn a_cold_caller_starts_thousands_of_calls_and_sends_them_as_answers_come() {
    let mut world = World::new(1, Settings::default(), 1);
    world.warm_up();
    world.one_way = micros(300);
    let calls = [(); 4000].map(|()| world.call(0, READ, (8, 8)));
    world.run_for(micros(500));
    let started = calls.iter().filter(|&&call| !world.records[call].runs.is_empty()).count();
    assert!((100..=300).contains(&started), "{started}");
    world.assert_drains();
    assert!(
        calls.iter().all(|&call| world.latency(call) < micros(4000) && world.is_answered(call))
    );
    assert_eq!(world.counters().probes + world.counters().hedges, 0);
}

/// Where the `count` varints that start `at` this place end.
fn after_varints(datagram: &[u8], at: usize, count: usize) -> usize {
    (at..).filter(|&at| datagram[at] < 128).nth(count - 1).unwrap() + 1
}

/// Where a datagram's first announcement begins, if one follows the header and the floor.
fn announce_at(datagram: &[u8]) -> Option<usize> {
    let floor_at = Some(oncue_proto::header_bytes(datagram)).filter(|&at| datagram[at] == 8)?;
    Some(after_varints(datagram, floor_at + 1, 1)).filter(|&at| datagram[at] == 1)
}

/// The mean latency of a caller that tampers, over that of an honest one in the same queue.
fn latency_ratio(lanes: [u8; 2], tamper: fn(&mut Vec<u8>), request_bytes: usize) -> f64 {
    let (mut world, mut calls) = (world(), [Vec::new(), Vec::new()]);
    world.clients[1].tamper = tamper;
    let replicas = [0, 1].map(|client| {
        let route = Arc::new(Route::new(address(9999), 0, lanes[client]));
        Arc::new(Replicas::new(world.clients[client].origin.clone(), [route]))
    });
    for _ in 0..200 {
        for _ in 0..40 {
            let client = world.random.random_range(0..2);
            let on_its_lane = |call| Call { replicas: replicas[client].clone(), ..call };
            calls[client].push(world.call_with(client, READ, (request_bytes, 8), on_its_lane));
            world.run_for(micros(10));
        }
        world.run_for(micros(10_000));
    }
    let seconds = |&call: &usize| world.latency(call).as_secs_f64();
    let [honest, other] = calls.map(|it| it.iter().map(seconds).sum::<f64>() / it.len() as f64);
    other / honest
}

/// On the same lane or another, it gains neither on the honest caller nor on being honest itself.
fn assert_gains_nothing(tamper: fn(&mut Vec<u8>), request_bytes: usize) {
    for lanes in [[0, 0], [0, 1], [1, 0]] {
        let [fair, ratio] =
            [|_: &mut _| {}, tamper].map(|it| latency_ratio(lanes, it, request_bytes));
        assert!(ratio > 0.95 * fair, "{ratio} against {fair} on {lanes:?}");
        assert!(ratio > 0.95, "{ratio} on {lanes:?}");
    }
}

#[test]
fn a_caller_gains_nothing_by_overstating_its_round_trip() {
    let claim_5_ms = |datagram: &mut Vec<u8>| {
        if let Some(at) = announce_at(datagram) {
            let priority_at = after_varints(datagram, at + 2, 1);
            let clock_at = after_varints(datagram, priority_at + 1, 1);
            datagram[clock_at + 2..][..2].copy_from_slice(&5000_u16.to_le_bytes());
        }
    };
    assert_gains_nothing(claim_5_ms, 5000);
}

#[test]
fn a_caller_gains_nothing_by_probing() {
    let probe_twice = |datagram: &mut Vec<u8>| {
        if announce_at(datagram).is_some() && datagram.len() < 1000 {
            let bare = &oncue_proto::split_frames(datagram, true, &mut <_>::default())[1];
            let announce = &bare[oncue_proto::header_bytes(bare)..bare.len() - 16];
            let end = datagram.len() - 16;
            datagram.splice(end..end, announce.repeat(2));
        }
    };
    assert_gains_nothing(probe_twice, 50);
}

#[test]
fn a_page_is_refused_whole_once_two_of_its_services_are_overloaded() {
    let mut world = World::new(1, Settings::default(), 1);
    let mut refusal_with = |overloaded: &[MethodId]| {
        overloaded.iter().for_each(|&it| world.host.workers.set_start_us(it, 25_000));
        for _ in 0..2000 {
            _ = [READ, OTHER_READ].map(|method| world.call(0, method, (8, 8)));
            world.run_for(micros(100));
        }
        let page = |priority| {
            [READ, OTHER_READ].map(|it| (Call { priority, ..world.plain_call(0, it) }, ()))
        };
        [0, u8::MAX].map(|priority| {
            let whole = PageCutoffs::default().refuse(world.now, &page(priority));
            let (mut cutoffs, [first, second]) = (PageCutoffs::default(), page(priority));
            cutoffs.refuse(world.now, &[first]);
            let second = [(Call { priority: priority.max(u8::MAX - 1), ..second.0 }, ())];
            assert_eq!(cutoffs.refuse(world.now, &second), whole, "as a second round");
            whole
        })
    };
    assert_eq!(refusal_with(&[]), [None, None]);
    assert_eq!(refusal_with(&[READ]), [None, None]);
    assert_eq!(refusal_with(&[READ, OTHER_READ]), [Some(Refusal::Overloaded), None]);
}

/// Overloads the first service, beside a second whose use of the host goes from 30% to `percent`.
fn overload_beside_a_neighbour_at(percent: u64) -> World {
    let mut world = World::new(1, Settings::default(), 1);
    run_beside_a_neighbour_at(&mut world, 30);
    world.host.workers.set_start_us(READ, 25_000);
    run_beside_a_neighbour_at(&mut world, percent);
    world
}

fn run_beside_a_neighbour_at(world: &mut World, percent: u64) {
    for _ in 0..3000 {
        _ = [READ, OTHER_READ].map(|method| world.call(0, method, (8, 8)));
        world.host.workers.add_used_us(OTHER_READ, percent * world.host.lanes.len() as u64);
        world.run_for(micros(100));
    }
}

/// Whether each round of a page of this priority is refused whole.
fn refused_rounds(world: &World, priority: u8, rounds: &[&[MethodId]]) -> Vec<bool> {
    let mut cutoffs = PageCutoffs::default();
    let call = |&method: &MethodId| (Call { priority, ..world.plain_call(0, method) }, ());
    let is_refused = |methods: &&[MethodId]| {
        cutoffs.refuse(world.now, &methods.iter().map(call).collect::<Vec<_>>()).is_some()
    };
    rounds.iter().map(is_refused).collect()
}

#[test]
fn a_surge_sheds_whole_pages_and_a_flood_sheds_only_its_own_calls() {
    for (percent, is_surge) in [(33, false), (60, true)] {
        let mut world = overload_beside_a_neighbour_at(percent);
        assert_eq!(refused_rounds(&world, 0, &[&[READ, OTHER_READ]]), [is_surge]);
        assert_eq!(refused_rounds(&world, 0, &[&[OTHER_READ]]), [false]);
        run_beside_a_neighbour_at(&mut world, 10);
        assert_eq!(refused_rounds(&world, 0, &[&[READ, OTHER_READ]]), [false], "it has shrunk");
    }
}

#[test]
fn in_a_surge_a_page_that_would_lose_its_second_round_is_refused_before_its_first() {
    for (percent, is_surge) in [(33, false), (60, true)] {
        let world = overload_beside_a_neighbour_at(percent);
        let page = |priority| refused_rounds(&world, priority, &[&[OTHER_READ], &[READ]]);
        assert_eq!(page(0), [false, true], "no page has shown where it leads yet");
        assert_eq!(page(0), [is_surge, true]);
        assert_eq!(page(u8::MAX), [false, false]);
    }
}

#[test]
fn a_page_is_not_held_to_the_cutoff_of_a_service_that_it_does_not_call() {
    let mut world = World::new(1, Settings::default(), 1);
    let press = |world: &mut World, methods: &[MethodId], millis| {
        methods.iter().for_each(|&it| world.host.workers.set_start_us(it, 25_000));
        for _ in 0..10 * millis {
            methods.iter().for_each(|&method| _ = world.call(0, method, (8, 8)));
            world.run_for(micros(100));
        }
    };
    let refuses = |world: &World, method, priority| {
        let round = [(Call { priority, ..world.plain_call(0, method) }, ())];
        PageCutoffs::default().refuse(world.now, &round).is_some()
    };
    let lowest_taken = |world: &World, method| {
        let is_taken = |&priority: &u8| {
            Call { priority, ..world.plain_call(0, method) }.is_cut_off(world.now).is_none()
        };
        (0..=u8::MAX).find(is_taken).unwrap()
    };
    press(&mut world, &[READ], 200);
    assert!(refuses(&world, READ, 0) && !refuses(&world, OTHER_READ, 0), "a healthy neighbour");
    while lowest_taken(&world, OTHER_READ) == 0 {
        press(&mut world, &[READ, OTHER_READ], 1);
    }
    let [high, low] = [READ, OTHER_READ].map(|method| lowest_taken(&world, method));
    assert!(0 < low && low < high, "{low} and {high}");
    assert!(refuses(&world, READ, low) && !refuses(&world, OTHER_READ, low));
}

#[test]
fn a_caller_hears_that_an_overload_ended_while_it_was_not_calling() {
    let mut world = world();
    // Its queue has gone by then, so no late answer brings the news.
    offer(&mut world, 200, 300);
    let is_cut_off = |world: &World, client| {
        Call { priority: 0, ..world.plain_call(client, WRITE) }.is_cut_off(world.now).is_some()
    };
    let call_for = |world: &mut World, client, millis: u64| {
        for _ in 0..2 * millis {
            world.call_with(client, WRITE, (50, 8), |call| Call { priority: u8::MAX, ..call });
            world.run_for(micros(500));
        }
    };
    call_for(&mut world, 1, 180);
    assert_eq!([0, 1].map(|client| is_cut_off(&world, client)), [true, false]);
    call_for(&mut world, 0, 1);
    assert!(!is_cut_off(&world, 0));
}

#[test]
fn loss_and_delay_on_the_path_to_one_server_shed_no_page() {
    let mut world = World::new(1, Settings::default(), 1);
    world.warm_up();
    (world.weather.loss, world.one_way) = (0.1, micros(500));
    for _ in 0..10_000 {
        call_of_any_page(&mut world, 0, READ);
        world.run_for(micros(50));
    }
    assert!(world.counters().probes > 500 && world.counters().shed == 0, "{:?}", world.counters());
}

#[test]
fn a_long_message_on_a_lossy_path_never_runs_out_of_probes() {
    for seed in 0..8 {
        let mut world = World::new(seed, Settings::default(), 1);
        world.weather.loss = 0.3;
        let deadline = world.now + micros(30_000_000);
        let call = world.call_with(0, READ, (1 << 20, 1 << 20), |it| Call { deadline, ..it });
        world.run_for(micros(30_000_000));
        assert!(world.is_answered(call), "seed {seed}: {:?}", world.counters());
    }
}

#[test]
fn calls_to_slow_handlers_take_no_credit_from_the_calls_beside_them() {
    let mut world = World::new(1, Settings::default(), 1);
    world.handler_time = micros(200_000);
    let slow = |world: &mut World| {
        let deadline = world.now + micros(2_000_000);
        world.call_with(0, READ, (8, 8), |call| Call { deadline, ..call })
    };
    // Its caller learns that a long silence is usual, and so does not probe.
    for _ in 0..100 {
        slow(&mut world);
        world.run_for(micros(10_000));
    }
    let calls = [(); 4000].map(|()| slow(&mut world));
    world.run_for(micros(210_000));
    assert!(calls.iter().all(|&call| world.is_answered(call)));
}

#[test]
fn one_slow_call_does_not_fill_its_sessions_table_with_those_that_have_finished() {
    let mut world = world();
    world.host.workers.set_cost_us(0);
    let deadline = world.now + micros(5_000_000);
    world.host.workers.set_start_us(OTHER_READ, 2_000_000);
    world.call_with(0, OTHER_READ, (8, 8), |call| Call { deadline, ..call });
    for _ in 0..20_000 {
        let call = world.call_with(0, WRITE, (8, 8), |call| Call { deadline, ..call });
        world.run_for(micros(100));
        assert!(world.is_answered(call) && world.records[call].runs.len() == 1);
    }
}

/// Neither path is full: each loses datagrams at any load, and its round trip varies.
fn calls_shed_for_two_bad_paths(seed: u64, loss: f64) -> u64 {
    let mut world = World::new(seed, Settings::default(), 1);
    let shards = [9999, 9997].map(|port| {
        let route = Arc::new(Route::new(address(port), 0, 0));
        Arc::new(Replicas::new(world.clients[0].origin.clone(), [route]))
    });
    world.weather.loss = loss;
    for number in 0..10_000 {
        world.one_way = micros(25 + (number % 100).min(100 - number % 100) * 8);
        let (replicas, priority) =
            (shards[number as usize % 2].clone(), world.random.random_range(..u8::MAX));
        world.call_with(0, READ, (50, 8), |call| Call { replicas, priority, ..call });
        world.run_for(micros(100));
    }
    world.counters().shed
}

#[test]
fn loss_and_jitter_on_the_paths_to_two_servers_shed_no_page() {
    assert_eq!([1, 2, 3, 4].map(|seed| calls_shed_for_two_bad_paths(seed, 0.03)), [0; 4]);
}

#[test]
fn heavy_loss_and_jitter_on_the_paths_to_two_servers_shed_no_page() {
    assert_eq!(calls_shed_for_two_bad_paths(1, 0.1), 0);
}
