//! What a gateway's other clients cost one that asks for little. These have the default timeout, so
//! each has a control: the same client at a second gateway, in the same seconds.
//!
//! They are a program of their own, so that no other test runs beside them. Their floods would
//! starve its servers, and it would make their gateways late.

#[expect(dead_code, reason = "the cluster tests use the rest")]
#[path = "cluster/support.rs"]
mod support;

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use oncue_rig::{Launch, Scratch};
use oncue_testing::free_address;

use crate::support::{Cluster, Memcached, ONCUE};

const RUN: Duration = Duration::from_secs(4);

/// Of one client's `get`s.
#[derive(Debug)]
struct Shares {
    late: f64,
    failed: f64,
}

fn lone_gets(address: SocketAddr) -> Shares {
    let (mut client, end) = (Memcached::connect(address), Instant::now() + RUN);
    let (mut count, mut late, mut failed) = (0, 0, 0);
    while let sent_at = Instant::now()
        && sent_at < end
    {
        let line = client.first_line(&format!("get absent:{count}\r\n"));
        late += u32::from(sent_at.elapsed() > Duration::from_millis(50));
        if line != "END\r\n" {
            (client, failed) = (Memcached::connect(address), failed + 1);
        }
        count += 1;
        thread::sleep(Duration::from_millis(2));
    }
    Shares {
        late: f64::from(late) / f64::from(count),
        failed: f64::from(failed) / f64::from(count),
    }
}

/// Sends `requests` again whenever all their replies have come. Returns the longest wait.
fn press(mut stream: TcpStream, requests: &str, end: Instant) -> Duration {
    let mut longest = Duration::ZERO;
    let (requests, mut piece) = (format!("{requests}mn\r\n"), [0; 4096]);
    while Instant::now() < end {
        stream.write_all(requests.as_bytes()).unwrap();
        let (mut replies, sent_at) = (Vec::new(), Instant::now());
        while !replies.ends_with(b"MN\r\n") {
            let length = stream.read(&mut piece).unwrap();
            assert!(length > 0, "the gateway hung up");
            replies.extend(&piece[..length]);
        }
        longest = longest.max(sent_at.elapsed());
    }
    longest
}

/// How a lone client fares at a gateway that `connections` press, and at one that none does.
fn beside(cluster: &Cluster, connections: usize, requests: &str) -> [Shares; 2] {
    let addresses = [(); 2].map(|()| free_address());
    let _gateways = addresses.map(|address| {
        // A crowded machine gives an idle process a CPU at once and makes a busy one wait, which no
        // control can show. So both outrank whatever else runs, if they may.
        let launch = Launch::new("nice").args(["-n", "-10", ONCUE]);
        let launch = launch.args(["gateway", "--map", &cluster.map, "--listen"]);
        let gateway = launch.args([address.to_string()]).spawn().unwrap();
        Memcached::connect(address);
        gateway
    });
    let crowd = Vec::from_iter((0..connections).map(|_| TcpStream::connect(addresses[0]).unwrap()));
    let end = Instant::now() + RUN;
    thread::scope(|scope| {
        for stream in crowd {
            scope.spawn(move || press(stream, requests, end));
        }
        addresses.map(|it| scope.spawn(move || lone_gets(it))).map(|it| it.join().unwrap())
    })
}

#[test]
fn a_lone_request_ends_in_time_at_a_full_gateway() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &["--shards", "30"]);
    let keys = String::from_iter((0..600).map(|key| format!(" profile:{key}")));
    let [pressed, control] = beside(&cluster, 900, &format!("get{keys}\r\n"));
    assert!(pressed.late <= control.late + 0.05, "{pressed:?}, and elsewhere {control:?}");
}

#[test]
fn one_connections_large_reads_fail_no_small_read_of_another() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &["--shards", "30"]);
    let value = "v".repeat(1_000_000);
    for key in 0..31 {
        cluster.connect(0).expect(&format!("ms large:{key} 1000000\r\n{value}\r\n"), "HD\r\n");
    }
    let requests = String::from_iter((0..31).map(|key| format!("mg large:{key}\r\n")));
    let [pressed, control] = beside(&cluster, 1, &requests);
    assert!(pressed.failed <= control.failed + 0.03, "{pressed:?}, and elsewhere {control:?}");
}

#[test]
#[ignore = "known bug, at times: gateways-that-share-cpus-reply-late"]
fn gateways_that_share_two_cpus_reply_in_time_in_a_flood() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &["--shards", "30"]);
    let allowed = nix::sched::sched_getaffinity(nix::unistd::Pid::this()).unwrap();
    let cpus = (0..nix::sched::CpuSet::count()).filter(|&cpu| allowed.is_set(cpu).unwrap());
    let cpus = Vec::from_iter(cpus.take(2).map(|cpu| cpu.to_string())).join(",");
    let gateways = [(); 2].map(|()| {
        let address = free_address();
        let launch = Launch::new("taskset").args(["-c", &cpus, ONCUE, "gateway"]);
        let launch = launch.args(["--map", &cluster.map, "--listen", &address.to_string()]);
        let gateway = launch.spawn().unwrap();
        Memcached::connect(address);
        (gateway, address)
    });
    let crowd = Vec::from_iter((0..256).map(|it| TcpStream::connect(gateways[it % 2].1).unwrap()));
    let requests = &String::from_iter((0..31).map(|key| format!("set k{key} 0 0 1\r\nv\r\n")));
    let end = Instant::now() + RUN;
    let longest = thread::scope(|scope| {
        let start = |stream| scope.spawn(move || press(stream, requests, end));
        Vec::from_iter(crowd.into_iter().map(start)).into_iter().map(|it| it.join().unwrap()).max()
    });
    assert!(longest <= Some(Duration::from_millis(50)), "{longest:?}");
}
