//! Calls that are bound to one server, and whose work others could do in another form.

use std::sync::Arc;

use oncue_proto::{Call, Ending, MethodId, Refusal, Settings};

use crate::workers::{READ, WRITE};
use crate::world::{World, micros};

fn call(world: &mut World, method: MethodId, may_hedge: bool) -> usize {
    let replicas = Arc::new(world.replicas(0, 2).only(0, true));
    let deadline = world.now + micros(20_000);
    world.call_with(0, method, (3000, 3000), |it| Call { replicas, deadline, may_hedge, ..it })
}

fn warm_world() -> World {
    let mut world = World::new(1, Settings::default(), 1);
    world.warm_up();
    world
}

#[test]
fn a_read_for_a_dead_server_ends_while_there_is_time_to_go_elsewhere() {
    let mut world = warm_world();
    world.is_down = true;
    let [read, unhedged] = [true, false].map(|may_hedge| call(&mut world, READ, may_hedge));
    world.run_for(micros(3000));
    assert!(matches!(world.records[read].ending, Some((_, Ending::Busy(Refusal::Unreachable)))));
    assert!(world.records[unhedged].ending.is_none());
    world.assert_drains();
}

#[test]
fn a_write_is_given_up_only_if_none_of_it_has_been_sent() {
    let mut world = warm_world();
    // A first write waits for a ping.
    let unsent = call(&mut world, WRITE, true);
    world.stall_server(micros(10_000));
    world.assert_drains();
    assert!(world.is_refused(unsent) && world.records[unsent].runs.is_empty());

    let sent = call(&mut world, WRITE, true);
    while world.records[sent].runs.is_empty() {
        world.run_for(micros(1));
    }
    world.clients[0].is_cut_off = true;
    world.run_for(micros(10_000));
    assert!(world.records[sent].ending.is_none());
    world.clients[0].is_cut_off = false;
    world.assert_drains();
    assert!(world.is_answered(sent) && world.records[sent].runs.len() == 1);
}

#[test]
fn a_read_stays_with_a_server_that_answers_its_probes_or_only_lost_it() {
    let mut world = warm_world();
    world.host.workers.set_start_us(READ, 5000);
    let queued = call(&mut world, READ, true);
    world.run_for(micros(10_000));
    world.host.workers.set_start_us(READ, 0);
    world.assert_drains();

    let lost = call(&mut world, READ, true);
    world.is_down = true;
    world.run_for(micros(100));
    world.is_down = false;
    world.assert_drains();
    assert!(world.is_answered(queued) && world.is_answered(lost));
}
