//! A gateway drops no write in silence.

use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use nix::sys::signal::Signal;
use oncue_rig::{Launch, Process, Scratch};
use oncue_testing::{free_address, wait_until};

use crate::support::{Cluster, Memcached, ONCUE, is_frozen, signal};

const TIMEOUT: Duration = Duration::from_millis(500);

/// A gateway whose servers have all stopped in their tracks.
struct Outage {
    address: SocketAddr,
    gateway: Process,
    cluster: Cluster,
    folder: Scratch,
}

impl Outage {
    /// The counter `n` is saved first, so the next write to it is sent, and is then in doubt.
    fn begin(gateway_flags: &[&str]) -> Self {
        let folder = Scratch::new().unwrap();
        let cluster = Cluster::start(folder.path(), &["--shards", "3"]);
        let address = free_address();
        let launch = gateway_of_an_ordinary_user(&folder).args(gateway_flags);
        let launch = launch.args(["--timeout-ms", &TIMEOUT.as_millis().to_string()]);
        let gateway = launch.args(["--listen", &address.to_string()]).spawn().unwrap();
        let outage = Self { address, gateway, cluster, folder };
        assert_eq!(insist(&mut outage.connect(), "set n 0 0 1\r\n0\r\n"), ["STORED"]);
        outage.freeze();
        outage
    }

    fn freeze(&self) {
        let servers = &self.cluster.nodes.servers;
        servers.iter().for_each(|server| signal(server.pid, Signal::SIGSTOP));
        wait_until("they stop", || servers.iter().all(|server| is_frozen(server.pid)));
    }

    fn end(&self) {
        self.cluster.nodes.servers.iter().for_each(|server| signal(server.pid, Signal::SIGCONT));
    }

    /// It is over, and the counter is 0.
    fn ended(gateway_flags: &[&str]) -> Self {
        let outage = Self::begin(gateway_flags);
        outage.end();
        outage
    }

    fn pause_gateway<T>(&self, meanwhile: impl FnOnce() -> T) -> T {
        signal(self.gateway.pid(), Signal::SIGSTOP);
        wait_until("it stops", || is_frozen(self.gateway.pid()));
        let result = meanwhile();
        signal(self.gateway.pid(), Signal::SIGCONT);
        result
    }

    fn set_counter_elsewhere(&self) {
        assert_eq!(insist(&mut self.cluster.connect(0), "set n 0 0 1\r\n7\r\n"), ["STORED"]);
    }

    fn wait_for_flushes(&self, count: usize) {
        let mut watcher = self.connect();
        wait_until("they end", || {
            watcher.stat("cmd_flush") == count && watcher.stat("pending_noreply") == 0
        });
    }

    fn connect(&self) -> Memcached {
        Memcached::connect(self.address)
    }

    /// Ends it, and waits until the gateway has nothing left to save.
    fn end_and_drain(&self) {
        self.end();
        let mut watcher = self.connect();
        wait_until("all is saved", || {
            watcher.stat("curr_connections") == 1 && watcher.stat("pending_noreply") == 0
        });
        assert_eq!(watcher.stat("failed_noreply"), 0);
    }

    /// As another gateway has it.
    fn counter(&self) -> String {
        insist(&mut self.cluster.connect(0), "incr n 0\r\n").remove(0)
    }
}

/// Root may do things to a socket that those who run a gateway may not. So if the test is root, it
/// gives `nobody` a copy of the map and the secret, and runs the gateway with no capabilities.
fn gateway_of_an_ordinary_user(folder: &Scratch) -> Launch {
    const NOBODY: u32 = 65_534;
    let gateway = |launch: Launch, home: &Path| {
        launch.args(["gateway", "--map"]).args([home.join("map.toml")])
    };
    if folder.path().metadata().unwrap().uid() != 0 {
        return gateway(Launch::new(ONCUE), folder.path());
    }
    let home = folder.path().join("nobody");
    fs::set_permissions(folder.path(), Permissions::from_mode(0o755)).unwrap();
    fs::create_dir(&home).unwrap();
    for name in ["map.toml", "secret"] {
        fs::copy(folder.path().join(name), home.join(name)).unwrap();
        chown(home.join(name), Some(NOBODY), Some(NOBODY)).unwrap();
    }
    let drop_rights = format!(
        "--reuid={NOBODY} --regid={NOBODY} --clear-groups --bounding-set=-all --pdeathsig=keep"
    );
    gateway(Launch::new("setpriv").args(drop_rights.split(' ')).args([ONCUE]), &home)
}

/// Repeats a request until the store answers it.
fn insist(client: &mut Memcached, request: &str) -> Vec<String> {
    let mut lines = Vec::new();
    wait_until("the store answers", || {
        lines = client.until_no_op(request);
        !lines.iter().any(|line| line.starts_with("SERVER_ERROR"))
    });
    lines
}

#[test]
fn noreply_writes_outlast_an_outage_and_hold_up_no_other_request() {
    let outage = Outage::begin(&[]);
    let mut client = outage.connect();
    for _ in 0..4 {
        let busy = "SERVER_ERROR busy\r\n".repeat(2);
        client.expect("incr n 1 noreply\r\nget n\r\nincr n 100\r\n", &busy);
    }
    outage.end();
    assert_eq!(insist(&mut client, "mg n v\r\n"), ["VA 1", "4"]);
}

#[test]
fn no_fence_passes_an_unsaved_write_and_those_behind_it_still_land() {
    let outage = Outage::begin(&[]);
    for fence in ["mn", "version"] {
        let mut client = outage.connect();
        assert_eq!(client.first_line(&format!("incr n 1 noreply\r\n{fence}\r\n")), "");
        // Only the write whose client could not tell that it had failed is taken.
        client.send("incr n 100\r\nincr n 10 noreply\r\n");
    }
    outage.end_and_drain();
    assert_eq!(outage.counter(), "22");
}

#[test]
fn the_error_of_a_quiet_read_is_its_connections_last_reply() {
    let outage = Outage::begin(&[]);
    assert_eq!(outage.connect().until_no_op("mg a v k\r\nmg b v k\r\n").len(), 2);
    let mut client = outage.connect();
    assert!(client.first_line("mg a v k q\r\nmg b v k q\r\nmn\r\n").starts_with("SERVER_ERROR"));
    assert_eq!(client.first_line(""), "");
}

#[test]
fn a_gateway_that_stops_saves_the_writes_that_cross_its_goodbye() {
    let mut outage = Outage::begin(&[]);
    outage.end();
    let mut client = TcpStream::connect(outage.address).unwrap();
    signal(outage.gateway.pid(), Signal::SIGTERM);
    assert_eq!(client.read(&mut [0]).unwrap(), 0);
    client.write_all(b"incr n 1 noreply\r\n").unwrap();
    assert!(outage.gateway.wait().success());
    assert_eq!(outage.counter(), "1");
}

#[test]
fn a_gateway_that_stops_saves_every_write_that_its_kernel_has_taken() {
    let mut outage = Outage::begin(&[]);
    outage.end();
    let (address, pid) = (outage.address, outage.gateway.pid());
    // On loopback, a write that finds no socket has had its reset by the time that it returns.
    let is_taken = |_: &usize| {
        TcpStream::connect(address).is_ok_and(|mut client| {
            let is_sent = client.write_all(b"incr n 1 noreply\r\n").is_ok();
            thread::sleep(Duration::from_micros(100));
            is_sent && client.take_error().unwrap().is_none()
        })
    };
    let taken: usize = thread::scope(|scope| {
        let senders = [(); 8].map(|()| scope.spawn(|| (0..2000).take_while(is_taken).count()));
        signal(pid, Signal::SIGTERM);
        senders.into_iter().map(|sender| sender.join().unwrap()).sum()
    });
    assert!(outage.gateway.wait().success());
    assert_eq!(outage.counter(), taken.to_string());
}

#[test]
fn a_gateway_that_stops_saves_the_writes_of_clients_that_wait_to_be_accepted() {
    let mut outage = Outage::ended(&[]);
    outage.pause_gateway(|| {
        (0..4000).for_each(|_| outage.connect().send("incr n 1 noreply\r\n"));
        signal(outage.gateway.pid(), Signal::SIGTERM);
    });
    let status = outage.gateway.wait();
    assert_eq!((&*outage.counter(), status.code()), ("4000", Some(0)));
}

#[test]
fn a_client_that_never_pauses_between_requests_is_cut_off_and_the_stop_fails() {
    let mut outage = Outage::begin(&[]);
    outage.end();
    let mut client = TcpStream::connect(outage.address).unwrap();
    client.write_all(b"incr n").unwrap();
    signal(outage.gateway.pid(), Signal::SIGTERM);
    let is_cut_off = (0..1500).any(|_| {
        thread::sleep(Duration::from_millis(20));
        client.write_all(b" 1 noreply\r\nincr n").is_err()
    });
    assert!(is_cut_off && !outage.gateway.wait().success());
}

#[test]
fn a_stop_fails_if_it_leaves_half_of_a_noreply_write() {
    let mut outage = Outage::begin(&[]);
    outage.end();
    let mut client = outage.connect();
    client.expect("mn\r\nset n 0 0 10 noreply\r\n12345", "MN\r\n");
    signal(outage.gateway.pid(), Signal::SIGTERM);
    assert!(!outage.gateway.wait().success());
}

#[test]
fn a_stop_passes_if_it_leaves_only_half_of_a_read() {
    let mut outage = Outage::ended(&[]);
    let client = outage.connect();
    client.send("incr n 1 noreply\r\nget n");
    wait_until("it is saved", || outage.counter() == "1");
    signal(outage.gateway.pid(), Signal::SIGTERM);
    assert!(outage.gateway.wait().success());
}

#[test]
fn up_keeps_its_servers_until_its_gateways_have_saved_their_writes() {
    let mut outage = Outage::ended(&[]);
    outage.set_counter_elsewhere();
    outage.freeze();
    let mut client = outage.cluster.connect(0);
    client.send("incr n 1 noreply\r\n");
    let servers = Vec::from_iter(outage.cluster.nodes.servers.iter().map(|server| server.pid));
    let ended = thread::spawn(move || {
        assert_eq!(client.first_line(""), "");
        servers.into_iter().for_each(|pid| signal(pid, Signal::SIGCONT));
    });
    assert!(outage.cluster.stop(Signal::SIGTERM).success());
    ended.join().unwrap();
    outage.cluster = Cluster::start(outage.folder.path(), &["--shards", "3"]);
    assert_eq!(outage.counter(), "8");
}

#[test]
fn quiet_meta_writes_pass_no_fence_in_an_outage_and_land_after_it() {
    let outage = Outage::begin(&[]);
    for _ in 0..3 {
        assert_eq!(outage.connect().first_line("ma n q\r\nmn\r\n"), "");
    }
    outage.end_and_drain();
    assert_eq!(insist(&mut outage.connect(), "mg n v\r\n"), ["VA 1", "3"]);
}

#[test]
fn a_retried_write_lands_before_the_later_ones_of_other_connections() {
    let outage = Outage::begin(&[]);
    for requests in [
        "set n 0 0 1\r\n1\r\n",
        "set flushed 0 0 1 noreply\r\nx\r\n",
        "flush_all noreply\r\n",
        "set n 0 0 1 noreply\r\n2\r\n",
        "append n 0 0 1 noreply\r\n3\r\n",
        "append n 0 0 1 noreply\r\n4\r\n",
    ] {
        outage.connect().until_no_op(requests);
    }
    outage.end_and_drain();
    assert_eq!(insist(&mut outage.connect(), "mg flushed\r\nmg n v\r\n"), ["EN", "VA 3", "234"]);
}

#[test]
fn a_waiting_flush_is_given_up_before_it_erases_a_later_write_of_another_gateway() {
    let outage = Outage::begin(&[]);
    let (client, mut watcher) = (outage.connect(), outage.connect());
    // The count is in doubt, so the flush of its shard has not left the gateway.
    client.send("incr n 1 noreply\r\n");
    thread::sleep(TIMEOUT);
    client.send("flush_all noreply\r\n");
    wait_until("both wait", || watcher.stat("pending_noreply") == 4);
    signal(outage.gateway.pid(), Signal::SIGSTOP);
    wait_until("it stops", || is_frozen(outage.gateway.pid()));
    thread::sleep(TIMEOUT);
    outage.end();
    assert_eq!(insist(&mut outage.cluster.connect(0), "set n 0 0 1\r\n7\r\n"), ["STORED"]);
    signal(outage.gateway.pid(), Signal::SIGCONT);
    wait_until("both end", || watcher.stat("pending_noreply") == 0);
    assert_eq!(outage.counter(), "7");
    // The count has failed too, unless it ran before the value was saved.
    assert!(matches!(watcher.stat("failed_noreply"), 1 | 2));
}

#[test]
fn a_flush_that_waits_in_its_socket_erases_no_later_value() {
    flush_at_a_paused_gateway("");
}

#[test]
fn a_flush_that_waits_in_a_busy_socket_erases_no_later_value() {
    flush_at_a_paused_gateway("delete other noreply\r\n");
}

#[test]
fn a_flush_that_waits_behind_unread_replies_erases_no_later_value_of_its_own_gateway() {
    let outage = Outage::begin(&[]);
    outage.end();
    let (mut client, mut other) = (TcpStream::connect(outage.address).unwrap(), outage.connect());
    insist(&mut other, &format!("set large 0 0 500000\r\n{}\r\n", "v".repeat(500_000)));
    let requests = "get large\r\n".repeat(200) + "flush_all noreply\r\nquit\r\n";
    client.write_all(requests.as_bytes()).unwrap();
    thread::sleep(TIMEOUT);
    assert_eq!(insist(&mut other, "set n 0 0 1\r\n7\r\n"), ["STORED"]);
    _ = std::io::copy(&mut client, &mut std::io::sink());
    wait_until("it ends", || other.stat("cmd_flush") == 1 && other.stat("pending_noreply") == 0);
    assert_eq!(outage.counter(), "7");
}

#[test]
fn a_flush_that_waits_behind_a_crowd_to_be_accepted_erases_no_later_value() {
    let outage = Outage::ended(&["--connection-threads", "1"]);
    let _clients = outage.pause_gateway(|| {
        let crowd = Vec::from_iter((0..900).map(|_| outage.connect()));
        crowd.iter().for_each(|client| client.send(&"get n\r\n".repeat(8)));
        let client = outage.connect();
        client.send("flush_all noreply\r\n");
        thread::sleep(TIMEOUT);
        outage.set_counter_elsewhere();
        client.send("quit\r\n");
        (crowd, client)
    });
    outage.wait_for_flushes(1);
    assert_eq!(outage.counter(), "7");
}

#[test]
fn a_paused_gateways_flush_erases_no_later_write_of_its_other_connections() {
    let outage = Outage::ended(&[]);
    for round in 1..=5 {
        let mut other = outage.connect();
        insist(&mut other, "set n 0 0 1\r\n0\r\n");
        let _client = outage.pause_gateway(|| {
            let client = outage.connect();
            client.send("flush_all noreply\r\n");
            thread::sleep(TIMEOUT);
            other.send("set n 0 0 1 noreply\r\n7\r\n");
            client
        });
        outage.wait_for_flushes(round);
        // Both have lain unread, so whichever is read second fails.
        let value = insist(&mut outage.connect(), "mg n v\r\n");
        let is_confirmed = other.first_line("mn\r\n") == "MN\r\n";
        assert_eq!(value, if is_confirmed { &["VA 1", "7"][..] } else { &["EN"] });
    }
}

#[test]
fn a_pause_brings_no_delayed_flush_forward() {
    delayed_flush_at_the_end_of_a_pause(|_| {}, &["flush_all 2 noreply\r\n", "mn\r\n"]);
}

#[test]
fn a_pause_fails_no_flush_for_a_value_that_is_known_to_be_older() {
    let requests = ["flush_all 2 noreply\r\nmn\r\n"];
    let has_run = || delayed_flush_at_the_end_of_a_pause(Outage::set_counter_elsewhere, &requests);
    // A round in which a busy machine has left the flush unread for too long shows nothing.
    assert!((0..10).any(|_| has_run()), "it has failed in every round");
}

#[test]
fn a_flush_that_comes_alone_at_the_end_of_a_pause_erases_what_was_saved_in_the_pause() {
    let outage = Outage::ended(&[]);
    let _client = outage.pause_gateway(|| {
        let client = outage.connect();
        thread::sleep(TIMEOUT);
        outage.set_counter_elsewhere();
        thread::sleep(TIMEOUT);
        client.send("flush_all noreply\r\n");
        client
    });
    outage.wait_for_flushes(1);
    assert_eq!(outage.counter(), "NOT_FOUND");
}

/// Returns whether the flush has run.
fn delayed_flush_at_the_end_of_a_pause(before: fn(&Outage), segments: &[&str]) -> bool {
    let outage = Outage::ended(&[]);
    let mut client = TcpStream::connect(outage.address).unwrap();
    client.set_nodelay(true).unwrap();
    let sent_at = outage.pause_gateway(|| {
        thread::sleep(Duration::from_secs(3));
        before(&outage);
        let sent_at = Instant::now();
        segments.iter().for_each(|it| client.write_all(it.as_bytes()).unwrap());
        sent_at
    });
    // The fence's reply, or the end, comes only after the gateway has read the flush.
    let has_passed = client.read(&mut [0]).is_ok_and(|bytes| bytes > 0);
    let unread_time_max = sent_at.elapsed();
    outage.wait_for_flushes(1);
    let mut reader = outage.connect();
    if reader.stat("failed_noreply") > 0 {
        // Of several segments only the last is dated. The kernel's tick may add 10 ms to the 200.
        assert!(segments.len() > 1 || unread_time_max > Duration::from_millis(190));
        assert!(!has_passed, "the fence has passed");
        thread::sleep(Duration::from_millis(2100));
        assert_ne!(outage.counter(), "NOT_FOUND");
        return false;
    }
    wait_until("it comes", || insist(&mut reader, "mg n\r\n") == ["EN"]);
    assert!(sent_at.elapsed() > Duration::from_millis(1900));
    true
}

#[test]
fn a_delayed_flush_that_waits_in_a_busy_socket_fails_and_erases_no_later_value() {
    let outage = Outage::ended(&[]);
    let mut client = outage.connect();
    outage.pause_gateway(|| {
        client.send("flush_all 1 noreply\r\n");
        thread::sleep(Duration::from_secs(2));
        client.send("delete other noreply\r\n");
    });
    outage.set_counter_elsewhere();
    outage.wait_for_flushes(1);
    assert_eq!(client.first_line(""), "");
    thread::sleep(Duration::from_millis(1100));
    assert_eq!((&*outage.counter(), outage.connect().stat("failed_noreply")), ("7", 3));
}

/// Its client sends `more` just before the gateway goes on.
fn flush_at_a_paused_gateway(more: &str) {
    let outage = Outage::begin(&[]);
    outage.end();
    let (client, mut watcher) = (outage.connect(), outage.connect());
    signal(outage.gateway.pid(), Signal::SIGSTOP);
    wait_until("it stops", || is_frozen(outage.gateway.pid()));
    client.send("flush_all noreply\r\n");
    thread::sleep(TIMEOUT);
    assert_eq!(insist(&mut outage.cluster.connect(0), "set n 0 0 1\r\n7\r\n"), ["STORED"]);
    client.send(more);
    signal(outage.gateway.pid(), Signal::SIGCONT);
    wait_until("it ends", || {
        watcher.stat("cmd_flush") == 1 && watcher.stat("pending_noreply") == 0
    });
    assert_eq!(outage.counter(), "7");
}

#[test]
fn a_delayed_flush_that_waits_in_its_socket_passes_no_fence_beside_a_value_that_escapes_it() {
    let outage = Outage::ended(&[]);
    let mut client = outage.connect();
    outage.pause_gateway(|| {
        client.send("flush_all 1 noreply\r\nset n 0 0 1 noreply\r\n7\r\nmn\r\n");
        thread::sleep(Duration::from_secs(2));
    });
    assert_eq!(client.first_line(""), "");
    outage.wait_for_flushes(1);
    assert_eq!((&*outage.counter(), outage.connect().stat("failed_noreply")), ("7", 3));
}

#[test]
fn a_flush_that_is_held_up_on_its_way_runs_when_it_arrives_and_before_its_fence_is_answered() {
    let (outage, proxy) = (Outage::ended(&[]), TcpListener::bind("127.0.0.1:0").unwrap());
    let mut client = TcpStream::connect(proxy.local_addr().unwrap()).unwrap();
    client.write_all(b"flush_all noreply\r\nmn\r\n").unwrap();
    drop(client);
    outage.set_counter_elsewhere();
    thread::sleep(TIMEOUT);
    let held = std::io::read_to_string(proxy.accept().unwrap().0).unwrap();
    assert_eq!(outage.connect().first_line(&held), "MN\r\n");
    assert_eq!(outage.counter(), "NOT_FOUND");
    assert_eq!(outage.connect().stat("pending_noreply"), 0);
}

#[test]
#[ignore = "known bug, at times: a-flush-is-given-up-with-no-fault"]
fn a_flush_behind_a_bulk_load_runs_beside_another_writer() {
    let outage = Outage::ended(&[]);
    let set = |key| format!("set k{key} 0 0 1 noreply\r\nv\r\n");
    let requests = String::from_iter((0..3000).map(set)) + "flush_all noreply\r\n";
    thread::scope(|scope| {
        let loader = scope.spawn(|| {
            for count in 1..=3 {
                outage.connect().send(&requests);
                outage.wait_for_flushes(count);
            }
        });
        while !loader.is_finished() {
            outage.set_counter_elsewhere();
        }
    });
    assert_eq!(outage.connect().stat("failed_noreply"), 0);
}

#[test]
fn a_value_that_comes_after_its_unix_time_has_expired() {
    let outage = Outage::begin(&[]);
    outage.end();
    let (mut client, expiry) = (outage.connect(), UNIX_EPOCH.elapsed().unwrap().as_secs() + 3);
    client.send(&format!("set n 0 {expiry} 1 noreply\r\n"));
    thread::sleep(Duration::from_millis(3100));
    client.send("7\r\n");
    wait_until("it ends", || client.stat("pending_noreply") == 0);
    assert_eq!(insist(&mut client, "get n\r\n"), ["END"]);
}

#[test]
fn a_waiting_value_keeps_its_unix_time_though_an_add_waits_behind_it() {
    let outage = Outage::begin(&[]);
    let (client, expiry) = (outage.connect(), UNIX_EPOCH.elapsed().unwrap().as_secs() + 5);
    client.send(&format!("set n 0 {expiry} 1 noreply\r\n7\r\nadd n 0 {expiry} 1 noreply\r\n8\r\n"));
    drop(client);
    thread::sleep(Duration::from_millis(5100));
    outage.end_and_drain();
    assert_eq!(insist(&mut outage.connect(), "get n\r\n"), ["END"]);
}

#[test]
fn a_waiting_touch_finds_the_dated_value_that_an_add_has_left_in_place() {
    let outage = Outage::begin(&[]);
    let (client, date) = (outage.connect(), UNIX_EPOCH.elapsed().unwrap().as_secs() + 5);
    for (key, between) in [
        ("a", format!("add a 0 {date} 1 noreply\r\n8\r\n")),
        ("b", "add b 0 2 1 noreply\r\n8\r\n".repeat(2)),
        ("c", format!("ma c q N{date} J0 D2\r\n")),
    ] {
        let touch = format!("touch {key} 1000 noreply\r\n");
        client.send(&format!("set {key} 0 {date} 1 noreply\r\n7\r\n{between}{touch}"));
    }
    drop(client);
    thread::sleep(Duration::from_millis(5100));
    outage.end_and_drain();
    let values = insist(&mut outage.connect(), "mg a v\r\nmg b v\r\nmg c v\r\n");
    assert_eq!(values, ["VA 1", "7", "VA 1", "7", "VA 1", "9"]);
}

#[test]
fn noreply_writes_land_though_their_client_has_left() {
    let outage = Outage::begin(&[]);
    let writes = "incr n 1 noreply\r\n".repeat(1000);
    outage.connect().send(&writes);
    assert_eq!(outage.connect().first_line(&format!("{writes}quit\r\n")), "");
    // Its replies are answered by a reset, while most of its writes are unread.
    outage.connect().send(&("incr n 1 noreply\r\n".repeat(100) + "version\r\n").repeat(10));
    thread::sleep(2 * TIMEOUT);
    outage.end_and_drain();
    assert_eq!(outage.counter(), "3000");
}

#[test]
fn noreply_writes_that_do_not_fit_in_memory_wait_in_their_sockets() {
    let outage = Outage::begin(&["--buffers-mib", "8"]);
    let large = |key| format!("set k{key} 0 0 1000000 noreply\r\n{}\r\n", "v".repeat(1_000_000));
    let mut watcher = outage.connect();
    thread::scope(|scope| {
        for key in 0..20 {
            let client = outage.connect();
            scope.spawn(move || client.send(&(large(key) + &"incr n 1 noreply\r\n".repeat(500))));
        }
        for _ in 0..20 {
            thread::sleep(TIMEOUT / 4);
            assert!(watcher.stat("buffer_bytes") <= 8 << 20);
        }
        outage.end();
    });
    drop(watcher);
    outage.end_and_drain();
    assert_eq!(outage.counter(), "10000");
    let mut client = outage.connect();
    (0..20).for_each(|key| {
        assert_eq!(insist(&mut client, &format!("mg k{key} s\r\n")), ["HD s1000000"])
    });
}

#[test]
fn a_gateway_that_is_asked_to_stop_first_saves_its_noreply_writes() {
    let mut outage = Outage::begin(&[]);
    let (mut idle, client) = (outage.connect(), outage.connect());
    client.send(&"incr n 1 noreply\r\n".repeat(1000));
    signal(outage.gateway.pid(), Signal::SIGTERM);
    assert_eq!(idle.first_line(""), "");
    thread::sleep(3 * TIMEOUT);
    outage.end();
    assert!(outage.gateway.wait().success());
    assert_eq!(outage.counter(), "1000");
}

#[test]
fn the_first_write_after_a_gateway_has_stopped_or_died_gets_an_error() {
    for how in [Signal::SIGTERM, Signal::SIGKILL] {
        let mut outage = Outage::begin(&[]);
        let mut client = TcpStream::connect(outage.address).unwrap();
        client.write_all(b"mn\r\n").unwrap();
        client.read_exact(&mut [0; 4]).unwrap();
        signal(outage.gateway.pid(), how);
        outage.gateway.wait();
        assert!(client.write_all(b"incr n 1 noreply\r\n").is_err(), "{how}");
    }
}

#[test]
fn a_gateway_that_stops_reads_a_connection_for_as_long_as_it_keeps_it_open() {
    let mut outage = Outage::begin(&[]);
    let mut client = TcpStream::connect(outage.address).unwrap();
    // It is owed this reply for a whole timeout.
    client.write_all(b"delete other\r\n").unwrap();
    signal(outage.gateway.pid(), Signal::SIGTERM);
    thread::sleep(TIMEOUT / 2);
    let is_sent = client.write_all(b"incr n 1 noreply\r\n").is_ok();
    outage.end();
    assert!(outage.gateway.wait().success());
    assert_eq!(outage.counter(), u8::from(is_sent).to_string());
}

#[test]
fn a_gateway_that_stops_cuts_off_no_reply_to_a_slow_reader() {
    let mut outage = Outage::begin(&[]);
    outage.end();
    let value = "v".repeat(300_000);
    insist(&mut outage.connect(), &format!("set k 0 0 300000\r\n{value}\r\n"));
    let (mut client, mut reply) = (TcpStream::connect(outage.address).unwrap(), String::new());
    client.write_all(b"mg k v\r\n").unwrap();
    client.peek(&mut [0]).unwrap();
    signal(outage.gateway.pid(), Signal::SIGTERM);
    thread::sleep(TIMEOUT);
    client.read_to_string(&mut reply).unwrap();
    assert!(reply == format!("VA 300000\r\n{value}\r\n"), "{} bytes: {reply:.30}", reply.len());
    assert!(outage.gateway.wait().success());
}

#[test]
fn the_writes_behind_one_that_is_dropped_still_land() {
    let outage = Outage::begin(&[]);
    let huge = format!("set k 0 0 2000000 noreply\r\n{}\r\n", "v".repeat(2_000_000));
    outage.connect().send(&(huge + &"incr n 1 noreply\r\n".repeat(1000)));
    outage.end();
    wait_until("they are saved", || outage.counter() == "1000");
}

#[test]
fn a_noreply_write_that_is_too_large_closes_its_connection() {
    let outage = Outage::begin(&[]);
    outage.end();
    let full = format!("set k 0 0 {}\r\n{}\r\n", 1 << 20, "v".repeat(1 << 20));
    assert_eq!(insist(&mut outage.connect(), &full), ["STORED"]);
    for write in ["set k 0 0 2000000 noreply\r\n", "append k 0 0 1 noreply\r\nx\r\n"] {
        let mut client = outage.cluster.connect(0);
        assert_eq!(client.until_no_op(&format!("mg absent\r\n{write}mg k s\r\n")), ["EN"]);
        assert_eq!(client.first_line(""), "");
    }
    assert_eq!(outage.cluster.connect(0).stat("failed_noreply"), 2);
}
