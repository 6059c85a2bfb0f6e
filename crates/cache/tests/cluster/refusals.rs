//! The reason that a refused write gives.

use futures_lite::future::block_on;
use oncue::{Outcome, Refusal};
use oncue_cache::{Cache, Write};

use crate::harness::Cluster;

#[test]
#[ignore = "known bug, at times: a-dead-store-is-called-overloaded"]
fn lone_writes_to_dead_servers_are_not_refused_as_an_overload() {
    let mut cluster = Cluster::new(3, 3);
    cluster.stop_all();
    let session = Cache::new(&cluster.map, "test").unwrap().session(cluster.client());
    let outcomes = (0..100).map(|key| block_on(session.write(Write::set(format!("k{key}"), "v"))));
    let overloaded = outcomes.filter(|it| *it == Outcome::Busy(Refusal::Overloaded)).count();
    assert!(overloaded < 20, "{overloaded} of 100");
}
