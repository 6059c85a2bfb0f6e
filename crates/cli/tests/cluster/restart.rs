//! Servers that are stopped on purpose.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use nix::sys::signal::Signal;
use oncue_rig::Scratch;
use oncue_testing::wait_until;

use crate::support::{Cluster, is_gone, respawn, signal};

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

/// So that a failure ends the load too.
struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}
