//! Servers that are stopped on purpose.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use nix::sys::signal::Signal;
use oncue_rig::Scratch;
use oncue_testing::wait_until;

use crate::support::{Cluster, is_gone, kill, respawn, signal};

#[test]
fn a_rolling_restart_under_load_fails_no_call() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    let (get_all, values) = cluster.connect(0).fill(50);
    let is_over = AtomicBool::new(false);
    let mut restarted = Vec::new();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut reader = cluster.connect(0);
            while !is_over.load(Relaxed) {
                reader.expect(&get_all, &values);
            }
        });
        scope.spawn(|| {
            let mut writer = cluster.connect(1);
            writer.expect("set count 0 0 1\r\n0\r\n", "STORED\r\n");
            for count in (1..).take_while(|_| !is_over.load(Relaxed)) {
                writer.expect("incr count 1\r\n", &format!("{count}\r\n"));
            }
        });
        let _over = SetOnDrop(&is_over);
        for (index, server) in cluster.nodes.servers.iter().enumerate() {
            signal(server.pid, Signal::SIGTERM);
            wait_until("it has drained", || is_gone(server.pid));
            restarted.push(respawn(&server.command));
            wait_until("it is ready", || cluster.http(index, "/ready").starts_with("HTTP/1.0 200"));
        }
    });
    signal(restarted[0].pid(), Signal::SIGTERM);
    assert!(restarted[0].wait().success());
}

/// A gauge of the first shard, in a server's metrics.
fn gauge(metrics: &str, name: &str) -> u64 {
    let start = format!("oncue_replica_{name}{{cache=\"default\",shard=\"0\"}} ");
    let value = metrics.lines().find_map(|line| line.strip_prefix(&start));
    value.expect("it has the shard").parse::<f64>().unwrap() as u64
}

/// Patient clients would hide a server that just died. But with the third server dead, the heir can
/// win a term only with the vote of the one that is stopping.
#[test]
fn a_server_hands_over_the_lead_before_it_stops() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    let [leaver, _, third] = &cluster.nodes.servers[..] else { panic!("there are three") };
    kill(third.pid);
    cluster.connect(0).fill(50);
    let mut term = 0;
    wait_until("the first leads", || {
        let metrics = cluster.http(0, "/metrics");
        term = gauge(&metrics, "term");
        gauge(&metrics, "leads") == 1
    });
    signal(leaver.pid, Signal::SIGTERM);
    wait_until("it has drained", || is_gone(leaver.pid));
    wait_until("the heir has led", || gauge(&cluster.http(1, "/metrics"), "term") > term);
}

/// So that a failure ends the load too.
struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}
