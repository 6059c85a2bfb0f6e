//! Which calls and pages a caller sheds, once it has heard of a cutoff.

use oncue_proto::{Call, MethodId, PageCutoffs, Refusal, Settings};

use crate::overload::{offer, refusal, world};
use crate::workers::{OTHER_READ, READ, WRITE};
use crate::world::{World, micros};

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
