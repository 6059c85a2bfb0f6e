//! What an overload does to the top rank, and to each class of pages.

use oncue_proto::{Call, PageClass};
use rand::Rng;

use crate::overload::{CALLERS, COST_US, offer, world};
use crate::workers::{READ, WRITE};
use crate::world::{World, micros};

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
