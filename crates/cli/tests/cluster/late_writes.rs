//! A `noreply` write that lies unread behind a full backlog replaces no later one.

use std::thread::sleep;
use std::time::Duration;

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use oncue_rig::{Launch, Scratch};
use oncue_testing::{free_address, wait_until};

use crate::support::{Cluster, Memcached, ONCUE, is_frozen, signal};

/// Well over the time by which a write must be the earlier.
const GAP: Duration = Duration::from_millis(500);

/// In an outage, one client sends more writes than the backlog takes, and then `unread`. Later,
/// another sends `later` through the same gateway. Returns the counter `n` once all have ended, and
/// how many have failed.
fn counter_after(unread: &str, later: &str) -> (String, usize) {
    let (folder, address) = (Scratch::new().unwrap(), free_address());
    let cluster = Cluster::start(folder.path(), &["--shards", "2"]);
    let flags = format!("gateway --buffers-mib 16 --listen {address} --map {}", cluster.map);
    let _gateway = Launch::new(ONCUE).args(flags.split(' ')).spawn().unwrap();
    let [loader, mut other] = [(); 2].map(|()| Memcached::connect(address));
    wait_until("it is saved", || other.first_line("set n 0 0 1\r\n1\r\n") == "STORED\r\n");

    let servers = &cluster.nodes.servers;
    servers.iter().for_each(|server| signal(server.pid, SIGSTOP));
    wait_until("they stop", || servers.iter().all(|server| is_frozen(server.pid)));
    let load = String::from_iter((0..6_000).map(|key| format!("delete {key} noreply\r\n")));
    loader.send(&(load + unread));
    wait_until("the backlog is full", || other.stat("pending_noreply") > 1_900);
    sleep(GAP);
    other.send(later);
    assert!(other.stat("pending_noreply") < 6_000, "the backlog has taken the whole load");
    servers.iter().for_each(|server| signal(server.pid, SIGCONT));

    loader.send("set last 0 0 1 noreply\r\nv\r\n");
    wait_until("all have ended", || {
        other.first_line("mg last\r\n") == "HD\r\n" && other.stat("pending_noreply") == 0
    });
    let mut line = String::new();
    wait_until("it is read", || {
        line = other.first_line("incr n 0\r\n");
        !line.starts_with("SERVER_ERROR")
    });
    (line.trim_end().into(), other.stat("failed_noreply"))
}

const SET_2: &str = "set n 0 0 1 noreply\r\n2\r\n";
const SET_5: &str = "set n 0 0 1 noreply\r\n5\r\n";

#[test]
fn an_unread_write_replaces_no_later_value() {
    assert_eq!(counter_after(SET_2, SET_5), ("5".into(), 1));
}

#[test]
fn an_unread_write_undoes_no_later_delete() {
    assert_eq!(counter_after(SET_2, "delete n noreply\r\n"), ("NOT_FOUND".into(), 1));
}

#[test]
fn unread_writes_that_nothing_has_overtaken_run_in_their_order() {
    let unread = format!("{SET_2}{SET_5}incr n 1 noreply\r\n");
    assert_eq!(counter_after(&unread, "delete other noreply\r\n"), ("6".into(), 0));
}

#[test]
fn an_unread_write_behind_a_read_alters_no_later_value() {
    assert_eq!(counter_after("mg n v\r\nincr n 1 noreply\r\n", SET_5), ("5".into(), 1));
}
