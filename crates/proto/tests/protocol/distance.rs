//! A network whose round trip is longer than an eighth of the timeout.

use oncue_proto::Settings;

use crate::workers::{READ, WRITE};
use crate::world::{World, micros};

#[test]
fn a_long_round_trip_is_not_mistaken_for_loss() {
    let mut world = World::new(1, Settings::default(), 1);
    world.one_way = micros(2000);
    for call in 0..2000 {
        world.call(0, [READ, WRITE][call % 2], (50, 50));
        world.run_for(micros(1000));
    }
    world.assert_drains();
    assert!((0..2000).all(|call| world.is_answered(call)));
    let counters = world.counters();
    assert!(counters.probes + counters.hedges < 30, "{counters:?}");
}
