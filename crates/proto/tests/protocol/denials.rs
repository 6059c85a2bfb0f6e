//! A policy that changes while calls are open.

use std::sync::Arc;

use oncue_proto::{Ending, FindDenial, Settings, Status};

use crate::workers::READ;
use crate::world::{TIMEOUT, World, micros};

#[test]
#[ignore = "known bug: a-read-runs-and-is-then-denied"]
fn a_read_that_ran_before_its_caller_was_revoked_does_not_end_as_denied() {
    let mut world = World::new(1, Settings::default(), 1);
    world.run_reads_at_once();
    world.warm_up();
    let read = world.call(0, READ, (8, 8));
    world.run_for(micros(30));
    world.clients[0].is_cut_off = true;
    world.run_for(micros(200));
    let deny: FindDenial = Arc::new(|_, _| Some("revoked".into()));
    let lanes = std::mem::take(&mut world.host.lanes).into_iter();
    world.host.lanes = lanes.map(|lane| lane.with_denials(Some(deny.clone()))).collect();
    world.clients[0].is_cut_off = false;
    world.run_for(TIMEOUT);
    let record = &world.records[read];
    assert_eq!(record.runs.len(), 1);
    assert!(!matches!(record.ending, Some((_, Ending::Response(Status::Denied, _)))), "it has run");
}
