//! Runs the example as its manual says, with the patience that a loaded machine needs.

use std::path::Path;
use std::process::{Command, Stdio};

use oncue_testing::{Need, PYTHON, require};

/// The builders check every answer.
#[test]
fn the_builders_in_python_and_go_make_whole_feeds_both_ways() {
    if ![Need::GrpcStubs, Need::Grpcio, Need::Pymemcache, Need::Memcached].into_iter().all(require)
    {
        return;
    }
    let programs = Path::new(env!("CARGO_BIN_EXE_feed-posts")).parent().unwrap();
    assert!(programs.join("oncue").exists(), "run `cargo build -p oncue-cli` first");
    let flags = "--rate 5 --seconds 1 --turns 1 --timeout-ms 50000 --core-wait-ms 5000 --bin";
    let mut run = Command::new(PYTHON);
    run.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/run.py")).args(flags.split(' ')).arg(programs);
    let output = run.stderr(Stdio::inherit()).output().unwrap();
    let report = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success() && report.lines().count() == 4, "{report}");
    assert!(!report.contains(" 0 of "), "{report}");
}
