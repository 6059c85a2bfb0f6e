//! `oncue top` and `oncue verify`, on a cluster that loses a server.

use oncue_rig::Scratch;
use oncue_testing::wait_until;

use crate::support::{Cluster, kill, oncue, printed};

#[test]
fn top_shows_the_load_of_verify_and_a_dead_server() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    kill(cluster.nodes.servers[2].pid);
    let verify = ["verify", "--seconds=1", "--timeout-ms=5000", "--map", &cluster.map];
    let file = folder.path().join("cluster.json");
    let top = ["top", "--interval-ms=1000", "--cluster", file.to_str().unwrap()];

    wait_until("top sees the calls", || {
        let (verdict, screen) = std::thread::scope(|scope| {
            let screen = scope.spawn(|| printed(oncue(&top)));
            (printed(oncue(&verify)), screen.join().unwrap())
        });
        assert!(verdict.ends_with("every promise was kept\n"), "{verdict}");
        assert!(screen.contains("of 3 ready") && screen.contains("no answer"), "{screen}");
        let calls =
            |line: &str| line.strip_prefix("default")?.split_whitespace().next().map(String::from);
        screen.lines().find_map(calls).unwrap() != "0"
    });
}

#[test]
fn verify_fails_if_it_has_saved_nothing() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    // No write is sent with so little time.
    let output = oncue(&["verify", "--seconds=1", "--timeout-ms=1", "--map", &cluster.map]);
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && complaint.contains("nothing was checked"), "{output:?}");
}
