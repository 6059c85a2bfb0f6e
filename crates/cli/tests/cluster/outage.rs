//! Time passes while every server is down.

use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use nix::sys::signal::Signal;
use oncue_cache::Export;
use oncue_rig::{Process, Scratch, ServerEntry};
use oncue_testing::{Need, require, wait_until};

use crate::support::{Cluster, Memcached, expect_refusal, is_gone, printed, respawn, run, signal};

/// Long enough for the servers to be killed first, on a loaded machine too.
const DELAY: Duration = Duration::from_secs(5);

type Start = fn(&Cluster, &ServerEntry) -> Process;

fn restart(_: &Cluster, server: &ServerEntry) -> Process {
    respawn(&server.command)
}

/// Its monotonic clock has another origin, which makes any earlier reading seem a day old.
fn reboot(cluster: &Cluster, server: &ServerEntry) -> Process {
    let unshare = ["unshare", "--time", "--monotonic=86400", "--kill-child"].map(String::from);
    cluster
        .reboot(&ServerEntry { command: [&unshare, &*server.command].concat(), ..server.clone() })
}

/// Kills every server, and waits until all that was given [`DELAY`] is due.
fn stay_down(cluster: &Cluster) {
    let servers = &cluster.nodes.servers;
    servers.iter().for_each(|server| signal(server.pid, Signal::SIGKILL));
    wait_until("they are dead", || servers.iter().all(|server| is_gone(server.pid)));
    sleep(DELAY + Duration::from_secs(1));
}

fn outage(cluster: &Cluster, start: Start) -> Vec<Process> {
    stay_down(cluster);
    cluster.nodes.servers.iter().map(|server| start(cluster, server)).collect()
}

/// The first reply to a request that is not an error.
fn first_answer(client: &mut Memcached, request: &str) -> String {
    let mut reply = String::new();
    wait_until("the shard is back", || {
        reply = client.first_line(request);
        !reply.starts_with("SERVER_ERROR")
    });
    reply
}

fn values_expire_on_time(start: Start) {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    let (mut client, sent_at) = (cluster.connect(0), Instant::now());
    let unix_time = (SystemTime::UNIX_EPOCH.elapsed().unwrap() + DELAY).as_secs();
    client.expect(&format!("set ticket 0 {unix_time} 1\r\nv\r\n"), "STORED\r\n");
    client.expect("set pass 0 1000 1\r\nv\r\n", "STORED\r\n");
    let saved_at = Instant::now();
    let _servers = outage(&cluster, start);
    let most_left = 1_000 - saved_at.elapsed().as_secs();
    assert_eq!(first_answer(&mut client, "mg ticket\r\n"), "EN\r\n");
    let reply = first_answer(&mut client, "mg pass t\r\n");
    let left: u64 = reply.trim().strip_prefix("HD t").expect(&reply).parse().unwrap();
    assert!((999 - sent_at.elapsed().as_secs()..=most_left).contains(&left), "{left} s are left");
}

#[test]
fn values_expire_on_time_although_every_server_restarts() {
    values_expire_on_time(restart);
}

#[test]
fn values_expire_on_time_although_every_machine_reboots() {
    if require(Need::Shaping) {
        values_expire_on_time(reboot);
    }
}

fn flush_spares_later_writes(start: Start) {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    let mut client = cluster.connect(0);
    client.expect("set early 0 0 1\r\nv\r\n", "STORED\r\n");
    client.expect(&format!("flush_all {}\r\n", DELAY.as_secs()), "OK\r\n");
    let _servers = outage(&cluster, start);
    assert_eq!(first_answer(&mut client, "set late 0 0 1\r\nv\r\n"), "STORED\r\n");
    assert_eq!(first_answer(&mut client, "mg early\r\n"), "EN\r\n");
    sleep(DELAY + Duration::from_secs(1));
    assert_eq!(first_answer(&mut client, "mg late\r\n"), "HD\r\n");
}

#[test]
fn a_flush_that_fell_due_in_a_restart_spares_the_first_write_after_it() {
    flush_spares_later_writes(restart);
}

#[test]
fn a_flush_that_fell_due_in_a_power_cut_spares_the_first_write_after_it() {
    if require(Need::Shaping) {
        flush_spares_later_writes(reboot);
    }
}

#[test]
fn an_export_leaves_out_what_has_expired_since_its_server_stopped() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &["--servers", "1"]);
    let sets = format!("set ticket 0 {} 1\r\nv\r\nset pass 0 1000 1\r\nv\r\n", DELAY.as_secs());
    cluster.connect(0).expect(&sets, "STORED\r\nSTORED\r\n");
    stay_down(&cluster);
    let export = Export::read(&folder.path().join("s0"), None).unwrap();
    let [(key, value)] = Vec::from_iter(export.into_values()).try_into().unwrap();
    assert_eq!(key, b"pass");
    assert!((900..994).contains(&value.ttl.unwrap().as_secs()), "{value:?}");
}

/// One clock cannot show that the flush was not due in the reboot.
#[test]
fn a_value_that_a_flush_may_have_been_due_to_take_is_neither_read_nor_missed() {
    if !require(Need::Shaping) {
        return;
    }
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &["--servers", "1", "--shards", "1"]);
    let (server, mut client) = (&cluster.nodes.servers[0], cluster.connect(0));
    client.expect("set old 0 0 1\r\n1\r\nflush_all 10\r\n", "STORED\r\nOK\r\n");
    signal(server.pid, Signal::SIGKILL);
    wait_until("it is dead", || is_gone(server.pid));
    let _process = reboot(&cluster, server);
    wait_until("it is back", || client.first_line("ms spared 1\r\n1\r\n") == "HD\r\n");
    client.expect("mg old\r\n", "HD\r\n");
    wait_until("the flush has come", || client.first_line("mg old\r\n") == "EN\r\n");

    for request in ["mg spared v", "get old spared", "incr spared 1", "add spared 0 0 1\r\n2"] {
        let replies = cluster.connect(0).until_no_op(&format!("{request}\r\n"));
        assert!(replies[0].starts_with("SERVER_ERROR "), "{request}: {replies:?}");
    }
    let backup = folder.path().join("backup").display().to_string();
    printed(run(&cluster, &format!("backup {backup}")));
    printed(run(&cluster, "cache add copy --shards 1"));
    let restore =
        |flag| run(&cluster, &format!("restore {backup} --cache default --into copy{flag}"));
    expect_refusal(restore(""), "due to erase 1 values");
    assert!(printed(restore(" --in-doubt skip")).starts_with("restored 0 keys"));
    assert!(printed(restore(" --in-doubt restore")).starts_with("restored 1 keys"));
    // The count would be tried for a minute.
    client.expect("incr spared 1 noreply\r\ndelete spared\r\n", "DELETED\r\n");
    client.expect("add spared 0 0 1\r\n3\r\nincr spared 1\r\n", "STORED\r\n4\r\n");
}
