//! A server that stops on purpose.

use oncue_proto::{Drain, Settings};

use crate::aftermath::{LONG_TIMEOUT, within};
use crate::workers::WRITE;
use crate::world::{World, micros};

/// Drains as a host does, and then stops. Returns how many rounds of 25 ms that took.
fn leave(world: &mut World) -> u32 {
    world.host.lanes.iter_mut().for_each(|lane| lane.drain(Drain::Closed));
    let (mut rounds, mut stays) = (0, true);
    while std::mem::take(&mut stays) {
        for lane in &mut world.host.lanes {
            stays |= lane.has_unfinished_requests() | lane.repeat_answers(world.now);
        }
        world.run_for(micros(25_000));
        rounds += 1;
    }
    world.is_down = true;
    rounds
}

fn with_a_write_begun(seed: u64, response_bytes: usize) -> (World, usize) {
    let mut world = World::new(seed, Settings::default(), 1);
    world.warm_up();
    world.handler_time = micros(600_000);
    let write = world.call_with(0, WRITE, (8, response_bytes), within(&world, LONG_TIMEOUT));
    world.run_for(micros(1000));
    (world, write)
}

#[test]
fn every_write_is_answered_though_datagrams_are_lost() {
    for (seed, bytes) in (0..90).zip([8, 1000, 100_000].into_iter().cycle()) {
        let (mut world, write) = with_a_write_begun(seed, bytes);
        world.weather.loss = 0.3;
        leave(&mut world);
        assert!(world.is_answered(write), "seed {seed}");
    }
}

#[test]
fn it_waits_neither_for_a_caller_that_has_its_answer_nor_long_for_one_that_has_gone() {
    for (is_cut_off, rounds_max) in [(false, 28), (true, 84)] {
        let (mut world, _) = with_a_write_begun(1, 8);
        world.clients[0].is_cut_off = is_cut_off;
        let rounds = leave(&mut world);
        assert!(rounds <= rounds_max, "{rounds}");
    }
}

/// Its caller waits for long, and so probes the path. The server used to send without end then.
#[test]
fn it_sends_little_to_a_caller_that_probes_the_path() {
    let (mut world, write) = with_a_write_begun(1, 8);
    leave(&mut world);
    assert!(world.is_answered(write) && world.sent[1].0 < 100, "{:?}", world.sent);
}

#[test]
fn the_first_writes_after_an_orderly_restart_are_answered() {
    for (seed, loss) in (0..40).zip([0.0, 0.2].into_iter().cycle()) {
        let (mut world, _) = with_a_write_begun(seed, 8);
        leave(&mut world);
        world.restart_server();
        (world.is_down, world.handler_time, world.weather.loss) = (false, micros(20), loss);
        let write = |bytes| world.call_with(0, WRITE, (bytes, 8), within(&world, LONG_TIMEOUT));
        let writes = [8, 8, 1000, 100_000].map(write);
        world.run_for(LONG_TIMEOUT);
        for write in writes {
            let record = &world.records[write];
            assert!(
                world.is_answered(write) && record.runs.len() == 1,
                "{seed}: {:?}",
                record.ending
            );
        }
    }
}

#[test]
fn a_write_is_served_while_its_server_is_leaving_and_refused_once_that_has_left() {
    let mut world = World::new(1, Settings::default(), 1);
    world.warm_up();
    world.host.lanes.iter_mut().for_each(|lane| lane.drain(Drain::Leaving));
    for gap_us in [100, 4000, 4900, 5000, 6000, 100_000] {
        world.run_for(micros(gap_us));
        let write = world.call(0, WRITE, (8, 8));
        world.run_for(micros(200));
        assert!(world.is_answered(write), "after {gap_us} µs");
    }
    leave(&mut world);
    let write = world.call(0, WRITE, (8, 8));
    world.assert_drains();
    assert!(world.is_refused(write), "{:?}", world.records[write].ending);
}
