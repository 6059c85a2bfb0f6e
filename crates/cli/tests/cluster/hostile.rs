//! The gateway and the HTTP endpoints, under clients that mean them harm.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::time::Duration;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::Signal;
use oncue_rig::{Launch, Process, Scratch};
use oncue_testing::{Need, free_address, require, wait_until};
use socket2::{Domain, Socket, Type};

use crate::support::{Cluster, Memcached, ONCUE, oncue, printed, signal};

const MIB: usize = 1 << 20;

/// A gateway with flags of its own, in front of a cluster of its own.
pub(crate) struct Gateway {
    pub(crate) process: Process,
    pub(crate) address: SocketAddr,
    pub(crate) cluster: (Cluster, Scratch),
}

impl Gateway {
    pub(crate) fn start(flags: &[&str]) -> Self {
        Self::before(&[], 5000, flags)
    }

    pub(crate) fn with_timeout_ms(timeout_ms: u32, flags: &[&str]) -> Self {
        Self::before(&[], timeout_ms, flags)
    }

    fn before(cluster_flags: &[&str], timeout_ms: u32, flags: &[&str]) -> Self {
        let (folder, address) = (Scratch::new().unwrap(), free_address());
        let cluster = Cluster::start(folder.path(), cluster_flags);
        let launch =
            Launch::new(ONCUE).args(["gateway", "--timeout-ms", &timeout_ms.to_string(), "--map"]);
        let launch = launch.args([&cluster.map, "--listen", &address.to_string()]).args(flags);
        Self { process: launch.spawn().unwrap(), address, cluster: (cluster, folder) }
    }

    /// Sends what the gateway and the kernel will take of `bytes`, and reads nothing.
    fn leave_with(&self, bytes: &[u8]) -> TcpStream {
        let mut stream = TcpStream::connect(self.address).unwrap();
        stream.set_write_timeout(Some(Duration::from_millis(100))).unwrap();
        let _ = stream.write(bytes);
        stream
    }

    fn peak_mib(&self) -> usize {
        self.status("VmHWM:") / 1024
    }

    fn status(&self, name: &str) -> usize {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.process.pid()));
        let status = status.unwrap();
        let mut words = status.split_whitespace().skip_while(|&word| word != name);
        words.nth(1).unwrap().parse().unwrap()
    }
}

/// Sends `request` and hangs up. Returns all the replies.
fn replies(address: SocketAddr, request: &[u8]) -> String {
    let (mut stream, mut replies) = (TcpStream::connect(address).unwrap(), Vec::new());
    // The other side may hang up first.
    let _ = stream.write_all(request).and_then(|()| stream.shutdown(Shutdown::Write));
    let _ = stream.read_to_end(&mut replies);
    String::from_utf8_lossy(&replies).into()
}

fn set(key: &str, bytes: usize) -> String {
    format!("set {key} 0 0 {bytes}\r\n{}\r\n", "x".repeat(bytes))
}

#[test]
fn bad_requests_get_the_errors_that_memcached_gives() {
    if !require(Need::Memcached) {
        return;
    }
    let (gateway, address) = (Gateway::start(&[]), free_address());
    let flags = ["-u", "root", "-l", "127.0.0.1", "-p", &address.port().to_string()];
    let _memcached = Launch::new("memcached").args(flags).spawn().unwrap();
    let _listening = [address, gateway.address].map(Memcached::connect);
    let short = "\0\u{fffd}||get|set k 0 0|set k 0 0 -1|set k 0 0 1\r\nxyz|cas k 0 0 1 x\r\ny|\
        incr k x|touch k x|flush_all x|delete k 1|delete k 1 2 3 4|verbosity x|stats x|\
        set k 0 0 9\r\nx|POST / HTTP/1.1\r\n\r\nversion";
    let long = [251, 3 * MIB].map(|bytes| format!("get {}", "k".repeat(bytes)));
    let others = [set(&"k".repeat(251), 1), set("k", 2 * MIB)];
    for request in short.split('|').map(String::from).chain(long).chain(others) {
        let [ours, theirs] = [gateway.address, address]
            .map(|address| replies(address, format!("{request}\r\n").as_bytes()));
        // Memcached goes on to take a rejected value for commands. The gateway skips it.
        assert_eq!(ours.lines().next(), theirs.lines().next(), "{request:.60}");
    }
}

#[test]
fn truncated_binary_and_slow_input_harm_nothing() {
    let gateway = Gateway::start(&[]);
    let mut client = Memcached::connect(gateway.address);
    let request = "set k 0 0 5\r\nvalue\r\n";
    for end in 0..request.len() {
        assert_eq!(replies(gateway.address, &request.as_bytes()[..end]), "");
    }
    client.expect("get k\r\n", "END\r\n");
    for byte in request.split_inclusive(|_| true) {
        client.send(byte);
        std::thread::sleep(Duration::from_millis(5));
    }
    client.expect("", "STORED\r\n");
    assert_eq!(replies(gateway.address, b"\x80\x01\r\nflush_all\r\n"), "");
    assert_eq!(replies(gateway.address, b"mn\r\n\x80\x01\r\nflush_all\r\n"), "MN\r\nERROR\r\n");
    for seed in 1..200_u32 {
        let noise = (0..20_000_u32).map(|index| (index * index).wrapping_mul(seed << 12 | 1) >> 13);
        let replies = replies(gateway.address, &Vec::from_iter(noise.map(|word| word as u8)));
        assert!(replies.lines().all(|line| line == "ERROR"), "{replies}");
    }
    client.expect("get k\r\n", "VALUE k 0 5\r\nvalue\r\nEND\r\n");
}

#[test]
fn ten_thousand_connections_are_served_and_the_next_is_told() {
    if !require(Need::ManyFiles) {
        return;
    }
    let (_, files) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, files, files).unwrap();
    let gateway = Gateway::start(&["--connections-max", "10001"]);
    let mut client = Memcached::connect(gateway.address);
    client.expect(&set("k", 1), "STORED\r\n");
    let before_mib = gateway.peak_mib();
    let mut crowd = Vec::new();
    for _ in 0..100 {
        crowd.extend(
            (0..100).map(|_| gateway.leave_with(b"get k\r\nset unfinished 0 0 900000\r\nx")),
        );
        for mut stream in &crowd[crowd.len() - 100..] {
            let mut reply = [0; 21];
            stream.read_exact(&mut reply).unwrap();
            assert_eq!(&reply, b"VALUE k 0 1\r\nx\r\nEND\r\n");
        }
    }
    assert_eq!(replies(gateway.address, b""), "ERROR Too many open connections\r\n");
    assert_eq!((client.stat("curr_connections"), client.stat("rejected_connections")), (10_001, 1));
    let grown_mib = gateway.peak_mib() - before_mib;
    println!("10,000 connections took {grown_mib} MiB");
    assert!(grown_mib < 64);
    drop(crowd);
    wait_until("they are gone", || client.stat("curr_connections") == 1);
}

#[test]
fn hoarders_take_bounded_memory_and_are_cut_off() {
    assert_hoarders_are_bounded(true);
}

#[test]
fn hoarders_that_come_at_once_take_no_more() {
    assert_hoarders_are_bounded(false);
}

#[test]
fn a_value_is_charged_for_before_it_comes() {
    let gateway = Gateway::start(&[]);
    let mut client = Memcached::connect(gateway.address);
    client.expect(&set("k", 60_000), "STORED\r\n");
    let servers = &gateway.cluster.0.nodes.servers;
    servers.iter().for_each(|server| signal(server.pid, Signal::SIGSTOP));
    let mut readers = Vec::new();
    wait_until("reads that no server has answered are charged for their values", || {
        readers.push(gateway.leave_with(b"get k\r\n"));
        client.stat("buffer_bytes") > 0
    });
    servers.iter().for_each(|server| signal(server.pid, Signal::SIGCONT));
    drop(readers);
    wait_until("they are gone", || client.stat("curr_connections") == 1);
    assert_eq!(client.stat("buffer_bytes"), 0);
}

#[test]
fn one_connection_gets_no_more_than_half_of_the_pool() {
    let gateway = Gateway::start(&["--buffers-mib", "16"]);
    let mut client = Memcached::connect(gateway.address);
    let keys = Vec::from_iter((0..12).map(|number| format!("k{number}")));
    keys.iter().for_each(|key| client.expect(&set(key, MIB), "STORED\r\n"));
    let refusal = client.until_no_op(&format!("get {}\r\n", keys.join(" "))).remove(0);
    assert!(refusal.starts_with("SERVER_ERROR out of memory"), "{refusal}");
    assert_eq!(
        client.first_line(&format!("get {}\r\n", keys[..5].join(" "))),
        "VALUE k0 0 1048576\r\n"
    );
}

/// Without the pool, each kind would take 300 MiB or more.
fn assert_hoarders_are_bounded(come_in_turn: bool) {
    let gateway = Gateway::start(&["--buffers-mib", "16"]);
    let mut client = Memcached::connect(gateway.address);
    client.expect(&(set("large", MIB) + &set("small", 1)), "STORED\r\nSTORED\r\n");
    let before_mib = gateway.peak_mib();
    let hoards = [
        set("unfinished", MIB)[..MIB].to_string(),
        format!("get{}", " k".repeat(MIB / 2 - 9)),
        format!("get{}\r\n", " large".repeat(20_000)),
        "get large\r\n".repeat(20),
    ];
    for hoard in hoards {
        let count = |client: &mut Memcached| {
            ["failed_out_of_memory", "idle_kicks"].map(|name| client.stat(name))
        };
        let [refused, cut_off] = count(&mut client);
        let join = |_| {
            let stream = gateway.leave_with(hoard.as_bytes());
            if come_in_turn && hoard.ends_with('\n') {
                let _ = stream.peek(&mut [0]);
            }
            stream
        };
        let crowd: Vec<_> = (0..300).map(join).collect();
        wait_until("some are refused", || count(&mut client)[0] > refused);
        client.expect("get small\r\n", "VALUE small 0 1\r\nx\r\nEND\r\n");
        wait_until("they hold no more than half the pool", || {
            count(&mut client)[1] > cut_off || client.stat("buffer_bytes") <= 8 * MIB
        });
        drop(crowd);
        wait_until("they are gone", || client.stat("curr_connections") == 1);
        assert_eq!(client.stat("buffer_bytes"), 0);
    }
    assert!(client.stat("idle_kicks") > 0);
    client.expect(&set("large", MIB), "STORED\r\n");
    let grown_mib = gateway.peak_mib() - before_mib;
    println!("the hoarders took {grown_mib} MiB");
    assert!(grown_mib < 128);
}

#[test]
fn a_get_that_waits_for_its_client_does_not_keep_its_line() {
    let gateway = Gateway::start(&[]);
    let mut client = Memcached::connect(gateway.address);
    client.expect(&set("k", 8000), "STORED\r\n");
    let before_mib = gateway.peak_mib();
    let request = format!("get{}{}\r\n", " k".repeat(40), " ".repeat(MIB - 100));
    let join = |_| {
        // So that the kernel takes little of the reply.
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.set_recv_buffer_size(2048).and_then(|()| socket.set_tcp_mss(536)).unwrap();
        socket.connect(&gateway.address.into()).unwrap();
        let mut stream = TcpStream::from(socket);
        stream.write_all(request.as_bytes()).and_then(|()| stream.read_exact(&mut [0])).unwrap();
        stream
    };
    let _crowd = Vec::from_iter((0..300).map(join));
    let (grown_mib, counted_mib) =
        (gateway.peak_mib() - before_mib, client.stat("buffer_bytes") / MIB);
    assert!(
        grown_mib < counted_mib + 64,
        "they took {grown_mib} MiB, and {counted_mib} are counted"
    );
}

#[test]
fn idle_connections_keep_nothing_of_their_writes() {
    let gateway = Gateway::before(&["--shards", "30"], 5000, &[]);
    let request =
        format!("gat 60{}\r\n", String::from_iter((0..5000).map(|key| format!(" k{key}"))));
    let join = |_| {
        let mut client = Memcached::connect(gateway.address);
        client.expect(&request, "END\r\n");
        client
    };
    (0..10).map(join).for_each(drop);
    let before_mib = gateway.peak_mib();
    let _crowd = Vec::from_iter((0..200).map(join));
    let grown_mib = gateway.peak_mib() - before_mib;
    assert!(grown_mib < 48, "200 idle connections took {grown_mib} MiB");
}

#[test]
fn a_silent_client_is_watched_and_loses_its_seat_only_to_a_newcomer() {
    let gateway = Gateway::start(&["--connections-max", "2"]);
    let mut client = Memcached::connect(gateway.address);
    let mut silent = gateway.leave_with(b"mn\r\n");
    silent.read_exact(&mut [0; 4]).unwrap();
    let ports =
        [gateway.address, silent.local_addr().unwrap()].map(|it| format!(":{:04X}", it.port()));
    wait_until("the kernel's timer for keep-alive runs", || {
        let sockets = std::fs::read_to_string("/proc/net/tcp").unwrap();
        sockets.lines().map(|row| Vec::from_iter(row.split_whitespace())).any(|row| {
            row[1].ends_with(&ports[0]) && row[2].ends_with(&ports[1]) && row[5].starts_with("02:")
        })
    });
    wait_until("a newcomer is served", || {
        client.expect("mn\r\n", "MN\r\n");
        std::thread::sleep(Duration::from_millis(100));
        replies(gateway.address, b"mn\r\n") == "MN\r\n"
    });
    assert_eq!(silent.read(&mut [0]).unwrap(), 0);
    client.expect("mn\r\n", "MN\r\n");
}

/// Each time that the table grew, every new connection would wait for tens of milliseconds.
#[test]
fn a_gateway_has_descriptors_for_all_its_clients_before_it_lets_one_in() {
    let gateway = Gateway::start(&["--connections-max", "800"]);
    Memcached::connect(gateway.address);
    assert!(gateway.status("FDSize:") >= 800);
}

#[test]
fn a_gateway_lets_no_client_in_before_it_has_its_map() {
    let (folder, address) = (Scratch::new().unwrap(), free_address());
    let map = folder.path().join("map.toml");
    nix::unistd::mkfifo(&map, nix::sys::stat::Mode::S_IRWXU).unwrap();
    let launch = Launch::new(ONCUE).args(["gateway", "--listen", &address.to_string(), "--map"]);
    let _gateway = launch.args([&map]).spawn().unwrap();
    // This returns once the gateway has begun to read it.
    let _unfinished_map = std::fs::File::options().write(true).open(&map).unwrap();
    assert!(TcpStream::connect(address).is_err());
}

#[test]
fn everything_listens_on_loopback_unless_told_otherwise() {
    for (command, default) in [("gateway", "127.0.0.1:11211"), ("serve", "127.0.0.1:7480")] {
        assert!(printed(oncue(&[command, "--help"])).contains(&format!("[default: {default}]")));
    }
    let folder = Scratch::new().unwrap();
    let nodes = &Cluster::start(folder.path(), &[]).nodes;
    assert!(nodes.servers.iter().all(|server| server.http.ip().is_loopback()));
    assert!(nodes.gateways.iter().all(|gateway| gateway.memcached.ip().is_loopback()));
}

#[test]
fn idle_http_connections_neither_pile_up_nor_shut_out_a_scrape() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    let server = &cluster.nodes.servers[0];
    let _crowd = Vec::from_iter((0..400).map(|_| TcpStream::connect(server.http).unwrap()));
    assert!(turned_away(&cluster, 0, "http") >= 400 - 64);
    let files = || std::fs::read_dir(format!("/proc/{}/fd", server.pid)).unwrap().count();
    wait_until("it has closed most of them", || files() < 200);
}

#[test]
fn what_waits_for_a_dead_server_is_dropped_and_counted() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    signal(cluster.nodes.servers[2].pid, Signal::SIGKILL);
    wait_until("it is counted", || turned_away(&cluster, 0, "link") > 0);
}

fn turned_away(cluster: &Cluster, server: usize, bound: &str) -> u64 {
    let metrics = cluster.http(server, "/metrics");
    let name = format!("oncue_store_turned_away_total{{bound=\"{bound}\"}} ");
    metrics.lines().find_map(|line| line.strip_prefix(&name)?.parse().ok()).unwrap()
}
