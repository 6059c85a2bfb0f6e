//! Each mistake gets an error that says what to change.

use nix::sys::signal::Signal;
use oncue_rig::Scratch;

use crate::support::{Cluster, oncue};

#[track_caller]
pub(crate) fn assert_advises(command_line: &str, advice: &str) {
    let output = oncue(&command_line.split(' ').collect::<Vec<_>>());
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains(advice), "{command_line}: {message}");
}

/// A connection gets half of the pool, which must hold the largest value.
#[test]
fn a_gateway_refuses_a_pool_that_is_too_small_for_the_largest_value() {
    let gateway = "gateway --map /nonexistent/map.toml --buffers-mib";
    assert_advises(&format!("{gateway} 3"), "3 is not in 4..");
    assert_advises(&format!("{gateway} 4"), "point --map at");
}

#[test]
fn bad_flags_and_taken_ports_and_folders() {
    let folder = Scratch::new().unwrap();
    let mut cluster = Cluster::start(folder.path(), &[]);
    let (dir, map) = (folder.path().display(), cluster.map.clone());
    let (http, memcached) = (cluster.nodes.servers[0].http, cluster.nodes.gateways[0].memcached);
    let serve = format!("serve --map {map} --data-dir {dir}/spare");

    assert_advises(&format!("up --servers 0 --dir {dir}"), "1..=250");
    assert_advises(&format!("up --dir {dir}"), "stop it, or change --dir");
    assert_advises(
        &format!("gateway --map {map} --listen {memcached}"),
        "give --listen another port",
    );
    assert_advises(&format!("{serve} --name s0 --http {http}"), "give --http another port");
    assert_advises(&format!("{serve} --name s0 --http 127.0.0.1:0"), "its address in the map");
    assert_advises(&format!("{serve} --name s9 --http 127.0.0.1:0"), "one of s0, s1, s2");
    assert_advises(&format!("get key --map {dir}/nothing.toml"), "point --map at");
    assert_advises(&format!("get key --map {map} --cache other"), "change --cache");
    assert_advises(&format!("set {} value --map {map}", "k".repeat(251)), "250");

    let demo = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/demo.toml");
    assert_advises(
        &format!("bench {demo} --on cluster --cluster {dir}/cluster.json"),
        "--benchmarks",
    );

    cluster.stop(Signal::SIGTERM);
    assert_advises(&format!("up --servers 5 --dir {dir}"), "use --servers 3");
    assert_advises(
        &format!("get key --map {map} --timeout-ms 50"),
        "check that the servers are up",
    );
}
