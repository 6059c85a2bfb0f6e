//! What a gateway's pipelines get from servers that are well, slow and frozen.
//!
//! How long that takes is tested in the gateway's own crate, on a paused clock.

use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use oncue::{Config, Host, Outcome, Secret};
use oncue_cache::{Cache, ShardMap, Write, shard_of};
use oncue_rig::{Launch, Scratch};
use oncue_testing::{free_address, wait_until};

use crate::support::{Cluster, Memcached, ONCUE, is_frozen, signal};

const TIMEOUT: Duration = Duration::from_secs(1);

fn with_client(test: impl FnOnce(&Cluster, &mut Memcached)) {
    with_client_of(&[], test);
}

fn with_client_of(cluster_flags: &[&str], test: impl FnOnce(&Cluster, &mut Memcached)) {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), cluster_flags);
    let address = free_address();
    let launch = Launch::new(ONCUE).args(["gateway", "--map", &cluster.map]);
    let launch =
        launch.args(["--failed-reads=reply", "--timeout-ms", &TIMEOUT.as_millis().to_string()]);
    let _gateway = launch.args(["--listen", &address.to_string()]).spawn().unwrap();
    let mut client = Memcached::connect(address);
    client.expect("set n 0 0 1\r\n0\r\n", "STORED\r\n");
    test(&cluster, &mut client);
}

fn signal_servers(cluster: &Cluster, with: Signal) {
    cluster.nodes.servers.iter().for_each(|server| signal(server.pid, with));
}

/// Sends `requests` at once. Returns their replies, of one line each.
fn replies_to(client: &mut Memcached, requests: &str) -> Vec<String> {
    let sent_at = Instant::now();
    client.send(requests);
    let mut replies = Vec::new();
    for _ in requests.lines() {
        replies.push(client.first_line("").trim().to_string());
        assert!(sent_at.elapsed() < 10 * TIMEOUT, "only {} replies so far", replies.len());
    }
    replies
}

/// Holds the counter `n` to the replies that its increments got: no `busy` one may have run.
fn assert_counter_agrees(client: &mut Memcached, replies: &[String]) {
    let saved = replies.iter().filter(|reply| reply.parse::<usize>().is_ok()).count();
    let unknown = replies.iter().filter(|reply| *reply == "SERVER_ERROR timeout").count();
    let mut counter = None;
    wait_until("the shard is back", || {
        counter = client.first_line("incr n 0\r\n").trim().parse().ok();
        counter.is_some()
    });
    assert!((saved..=saved + unknown).contains(&counter.unwrap()), "{counter:?}: {replies:?}");
}

#[test]
fn a_whole_pipeline_fails_and_no_refused_write_runs_when_no_server_answers() {
    with_client(|cluster, client| {
        signal_servers(cluster, Signal::SIGSTOP);
        wait_until("they stop", || cluster.nodes.servers.iter().all(|it| is_frozen(it.pid)));
        let mut all_replies = Vec::new();
        for requests in [
            "incr n 1\r\nget missing\r\n".repeat(500),
            "incr n 1\r\nget n\r\n".repeat(500),
            "incr n 1\r\n".repeat(1000),
            "get missing\r\n".repeat(1000),
            format!("get{}\r\n", " missing".repeat(3000)),
        ] {
            let replies = replies_to(client, &requests);
            assert!(replies.iter().all(|reply| reply.starts_with("SERVER_ERROR ")), "{replies:?}");
            all_replies.extend(replies);
        }
        signal_servers(cluster, Signal::SIGCONT);
        assert_counter_agrees(client, &all_replies);
    });
}

/// Most of each pipeline is still unread when its first request fails.
#[test]
fn a_long_pipeline_to_many_dead_shards_is_answered_and_then_served_again() {
    with_client_of(&["--shards", "30"], |cluster, client| {
        let each = |count, line: fn(usize) -> String| String::from_iter((0..count).map(line));
        let pairs = each(2000, |key| format!("incr key:{key:0200} 1\r\nmg key:{key:0200}\r\n"));
        let reads = each(3000, |key| format!("mg key:{key}\r\n"));
        // While one server is left, the shards have stopped though they do answer.
        for (servers, pipelines) in [(2, vec![&pairs]), (3, vec![&reads, &pairs])] {
            let servers = &cluster.nodes.servers[..servers];
            servers.iter().for_each(|server| signal(server.pid, Signal::SIGSTOP));
            wait_until("they stop", || servers.iter().all(|server| is_frozen(server.pid)));
            for requests in pipelines {
                let replies = replies_to(client, requests);
                assert!(replies.iter().all(|it| it.starts_with("SERVER_ERROR ") || it == "EN"));
            }
        }
        signal_servers(cluster, Signal::SIGCONT);
        wait_until("all are served again", || {
            client.until_no_op(&reads).iter().all(|reply| reply == "EN")
        });
    });
}

#[test]
fn the_replies_to_a_short_pipeline_are_true_when_servers_keep_stalling() {
    with_client(|cluster, client| {
        let is_over = AtomicBool::new(false);
        let stall_repeatedly = || {
            while !is_over.load(Relaxed) {
                signal_servers(cluster, Signal::SIGSTOP);
                thread::sleep(TIMEOUT / 10);
                signal_servers(cluster, Signal::SIGCONT);
                thread::sleep(Duration::from_millis(1));
            }
        };
        let requests = "incr n 1\r\nget missing\r\n".repeat(16);
        let rounds = thread::scope(|scope| {
            scope.spawn(stall_repeatedly);
            let rounds = scope.spawn(|| [(); 5].map(|()| replies_to(client, &requests))).join();
            is_over.store(true, Relaxed);
            rounds.unwrap()
        });
        assert_counter_agrees(client, &rounds.concat());
    });
}

#[test]
fn a_long_pipeline_is_held_back_and_none_of_it_fails() {
    with_client(|_, client| {
        client.expect(&"set k 0 0 1\r\nv\r\n".repeat(20_000), &"STORED\r\n".repeat(20_000));
        client.fill(20_000);
        // Each of these waits for the one before, so together they need several timeouts.
        let counts = 1..=6000;
        let reply = |count: usize| format!("{count}\r\nEND\r\n");
        let requests = "incr n 1\r\nget m\r\n".repeat(counts.clone().count());
        client.expect(&requests, &counts.map(reply).collect::<String>());
    });
}

#[test]
fn a_long_pipeline_is_answered_when_a_read_ends_between_a_values_cr_and_lf() {
    with_client(|_, client| {
        // The reply shows that the gateway has read this much.
        client.expect("get m\r\nset k 0 0 1\r\nv\r", "END\r\n");
        let (requests, replies) = ("get m\r\n".repeat(40), "END\r\n".repeat(40));
        client.expect(&format!("\n{requests}"), &format!("STORED\r\n{replies}"));
    });
}

#[test]
fn a_client_that_is_slow_to_read_its_replies_loses_no_request() {
    with_client(|_, client| {
        let (length, value) = (1 << 20, "v".repeat(1 << 20));
        client.expect(&format!("set big 0 0 {length}\r\n{value}\r\n"), "STORED\r\n");
        // These replies are more than the kernel's buffers hold.
        client.send(&("get big\r\n".repeat(16) + "incr n 1\r\n"));
        thread::sleep(2 * TIMEOUT);
        let reply = format!("VALUE big 0 {length}\r\n{value}\r\nEND\r\n");
        client.expect("", &(reply.repeat(16) + "1\r\n"));
    });
}

#[test]
fn a_get_that_could_not_end_in_time_is_refused_whole() {
    with_client(|_, client| {
        let requests = format!("get{}\r\nget m\r\n", " n".repeat(250_001));
        let refusal =
            "SERVER_ERROR too many keys; the limit is 250000, so split them, or raise --timeout-ms";
        client.expect(&requests, &format!("{refusal}\r\nEND\r\n"));
    });
}

#[test]
fn what_cannot_be_taken_on_stays_unread() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    let [client, mut watcher] = [0; 2].map(|gateway| cluster.connect(gateway));
    signal_servers(&cluster, Signal::SIGSTOP);
    wait_until("they stop", || cluster.nodes.servers.iter().all(|server| is_frozen(server.pid)));
    client.send(&"set k 0 0 1\r\nv\r\n".repeat(2000));
    wait_until("it has taken on all that it will", || watcher.stat("cmd_set") >= 128);
    // One more read of 128 bytes may have been under way.
    assert!(watcher.stat("cmd_set") <= 128 + 8);
    assert!(client.bytes_unread_by_peer() >= (2000 - 128 - 9) * 16);
}

/// Freezes all the servers of one shard. Returns a key of it, and one of a shard that goes on.
fn freeze_a_shard(cluster: &Cluster) -> [String; 2] {
    let map = ShardMap::load(Path::new(&cluster.map)).unwrap();
    let shards = &map.caches[0].shards;
    let is_healthy = |shard: usize| shards[shard].iter().all(|it| !shards[0].contains(it));
    let key_in = |is_wanted: &dyn Fn(usize) -> bool| {
        let mut keys = (0..10_000).map(|number| format!("k{number}"));
        keys.find(|key| is_wanted(shard_of(key.as_bytes(), shards.len()))).unwrap()
    };
    let pids = || shards[0].iter().map(|&server| cluster.nodes.servers[server].pid);
    pids().for_each(|pid| signal(pid, Signal::SIGSTOP));
    wait_until("they stop", || pids().all(is_frozen));
    [key_in(&|shard| shard == 0), key_in(&is_healthy)]
}

#[test]
fn a_dead_shard_fails_only_its_own_requests_however_they_are_pipelined() {
    with_client_of(&["--servers", "9"], |cluster, client| {
        let [dead, well] = freeze_a_shard(cluster);
        client.expect(&format!("ms {well} 1\r\n0\r\n"), "HD\r\n");
        let mut count = 0;
        for failing in ["get DEAD", "incr DEAD 1\r\nmg DEAD", "get WELL DEAD", "gat 0 DEAD WELL"] {
            let failing = failing.replace("DEAD", &dead).replace("WELL", &well);
            for rounds in [4, 200] {
                client
                    .send(&format!("{failing}\r\nincr {well} 1\r\nmg {well} v\r\n").repeat(rounds));
                for _ in 0..rounds {
                    for _ in failing.lines() {
                        assert!(client.first_line("").starts_with("SERVER_ERROR "), "{failing}");
                    }
                    count += 1;
                    let digits = format!("{count}").len();
                    client.expect("", &format!("{count}\r\nVA {digits}\r\n{count}\r\n"));
                }
            }
        }
        let requests = format!("flush_all\r\nmg {well}\r\nms {well} 0\r\n\r\n");
        client.expect(&requests, "SERVER_ERROR timeout\r\nEN\r\nHD\r\n");
    });
}

#[test]
#[ignore = "needs quiet CPUs"]
fn connections_that_share_a_writer_save_as_much_as_separate_sessions() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    let secret = Secret::follow(folder.path().join("secret")).unwrap();
    let config = Config { secret, ..Config::new(([127, 0, 0, 1], 0).into()) };
    let host = Host::bind(config).unwrap().start().unwrap();
    let cache = Cache::new(&ShardMap::load(Path::new(&cluster.map)).unwrap(), "default").unwrap();
    let session = cache.with_timeouts(TIMEOUT, TIMEOUT).session(host.client());
    // A gateway's connections are clones of such a session.
    let (shared, saved) = (session.shared_sibling(), [0, 0].map(AtomicUsize::new));
    for round in 0..10 {
        let (until, saved) = (Instant::now() + TIMEOUT / 2, &saved[round % 2]);
        thread::scope(|scope| {
            for _ in 0..32 {
                let session = if round % 2 == 0 { shared.clone() } else { session.sibling() };
                scope.spawn(move || {
                    while Instant::now() < until {
                        let write = session.write(Write::set(rand::random::<[u8; 2]>(), "v"));
                        let is_saved =
                            matches!(pollster::block_on(write), Outcome::Response(Ok(_)));
                        saved.fetch_add(is_saved.into(), Relaxed);
                    }
                });
            }
        });
    }
    let [shared, separate] = saved.map(AtomicUsize::into_inner);
    assert!(shared >= separate * 97 / 100, "{shared} against {separate}");
}

#[test]
fn errors_that_noreply_hides_are_counted() {
    with_client(|_, client| {
        client.expect("set word 0 0 1\r\nx\r\n", "STORED\r\n");
        let long_key = format!("delete {} noreply\r\n", "k".repeat(251));
        let sound = "add word 0 0 1 noreply\r\ny\r\n";
        let requests = format!("{long_key}incr word 1 noreply\r\n{sound}get k\r\n");
        client.expect(&requests, "END\r\n");
        wait_until("they have ended", || client.stat("pending_noreply") == 0);
        assert_eq!(client.stat("failed_noreply"), 2);
    });
}
