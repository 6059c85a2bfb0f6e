//! What a newcomer sees who does everything right.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use nix::sys::signal::Signal;
use oncue::{Config, Failure, Host, Method, Service};
use oncue_cache::{ServerEntry, ServerState, ShardMap};
use oncue_operate::Operator;
use oncue_rig::{Launch, Scratch};
use oncue_testing::{is_in_own_process, wait_until};

use crate::support::{ONCUE, http, oncue, printed, run_with_map, signal};

/// As in `docs/deploy.md`: the servers one by one, and then the founding.
#[test]
fn a_cluster_that_is_started_by_hand_logs_no_warning() {
    let (folder, memory) = (Scratch::new().unwrap(), Scratch::in_memory().unwrap());
    let [dir, memory_dir] = [&folder, &memory].map(|it| it.path().display().to_string());
    let subnet = format!("127.{}.{}", rand::random_range(1..255), rand::random::<u8>());
    let run = |words: String| printed(oncue(&Vec::from_iter(words.split(' '))));
    let servers = [1, 2, 3].map(|number| format!("s{number}={subnet}.{number}:7400")).join(" ");
    run(format!("secret new {dir}/secret"));
    run(format!("config map {dir}/map.toml {servers}"));
    let log = || std::fs::read_to_string(format!("{dir}/log")).unwrap();
    let _servers = [1, 2, 3].map(|number| {
        let words = format!(
            "serve --map {dir}/map.toml --name s{number} --data-dir {dir}/s{number} \
             --memory-dir {memory_dir} --http {subnet}.{number}:7480"
        );
        let launch = Launch::new(ONCUE).args(words.split(' ')).log_to(format!("{dir}/log"));
        let server = launch.spawn().unwrap();
        wait_until("it has logged its replicas", || log().matches("shard=2").count() >= number);
        server
    });
    // A loaded machine can have real problems later, such as a slow disk.
    assert!(!log().contains("WARN"), "{}", log());
    run(format!("cluster found --map {dir}/map.toml"));
}

/// Otherwise it counts as having lost its records, once it is added and becomes a recorder.
#[test]
fn a_spare_server_is_told_that_its_cluster_is_new() {
    let (folder, memory) = (Scratch::new().unwrap(), Scratch::in_memory().unwrap());
    let [dir, memory_dir] = [&folder, &memory].map(|it| it.path().display().to_string());
    let ip = [127, rand::random_range(1..255), rand::random(), 1];
    let server = |it: u16| ServerEntry::new(format!("s{it}"), (ip, 7400 + it).into());
    let (mut map, path) = (ShardMap::spread(vec![server(0)], &["a"], 1), format!("{dir}/map.toml"));
    map.servers.push(ServerEntry { state: ServerState::Draining, ..server(1) });
    map.save(path.as_ref()).unwrap();
    printed(oncue(&["secret", "new", &format!("{dir}/secret")]));
    let _servers = [0, 1].map(|number| {
        let address = SocketAddr::from((ip, 7480 + number));
        let words = format!(
            "serve --map {path} --name s{number} --data-dir {dir}/s{number} \
             --memory-dir {memory_dir} --http {address} --core-wait-max-ms=5000"
        );
        let server = Launch::new(ONCUE).args(words.split(' ')).spawn().unwrap();
        wait_until("it runs", || http(address, "/healthz").contains("200 OK"));
        server
    });
    wait_until("both answer", || {
        let secret = oncue::Secret::load(format!("{dir}/secret")).unwrap();
        let host = Host::bind(Config { secret, ..Config::new((ip, 0).into()) }).unwrap();
        let host = host.start().unwrap();
        oncue_fleet::steward::Survey::take(&host.client(), &map).servers.len() == 2
    });
    let loss = folder.path().join("s1/records-lost");
    assert!(loss.exists());
    printed(run_with_map("cluster found", &path));
    assert!(!loss.exists());
}

/// It signals its own process, so it runs itself again, alone.
#[test]
fn an_operated_host_is_scraped_watched_and_drained() {
    if !is_in_own_process() {
        return;
    }
    const HALVE: Method<u64, u64> = Method::read("maths", "halve");
    const IDLE: Method<(), ()> = Method::read("maths", "idle");
    let halve =
        |_: &_, it: u64| it.is_multiple_of(2).then_some(it / 2).ok_or(Failure::Error("odd".into()));
    let maths = Service::new("maths").handle(IDLE, |_, ()| Ok(())).handle(HALVE, halve);
    let (any_port, patience): (SocketAddr, _) =
        (([127, 0, 0, 1], 0).into(), Duration::from_secs(30));
    let config = Config { core_wait_max: patience, ..Config::new(any_port) };
    let host = Host::bind(config).unwrap().service(maths).start().unwrap();
    let client = host.client().with_timeout(patience);
    let shard = client.shard(&[host.address()]).unwrap();

    let (is_loaded, operator) =
        (Arc::new(AtomicBool::new(false)), Operator::bind(any_port).unwrap());
    let (address, has_loaded) = (operator.http_address().unwrap(), Arc::clone(&is_loaded));
    let (report, seen_in_drain) = std::sync::mpsc::sync_channel(1);
    let operated = operator
        .named("mine")
        .ready_when(move || has_loaded.load(Relaxed).then_some(()).ok_or("loading".into()))
        .before_drain(move || report.send(http(address, "/ready")).unwrap())
        .start(host);
    let top = || printed(oncue(&["top", "--interval-ms=10", &address.to_string()]));
    assert!(http(address, "/ready").starts_with("HTTP/1.0 503") && top().contains("loading"));
    is_loaded.store(true, Relaxed);
    assert!(http(address, "/ready").starts_with("HTTP/1.0 200"));

    drop(pollster::block_on(client.fan_out(HALVE, (0..5).map(|number| (&shard, number)))));
    let metrics = http(address, "/metrics");
    for (method, outcome, count) in
        [("halve", "answered", 3), ("halve", "failed", 2), ("idle", "answered", 0)]
    {
        let labels = format!("service=\"maths\",method=\"{method}\",outcome=\"{outcome}\"");
        assert!(
            metrics.contains(&format!("method_requests_total{{{labels}}} {count}\n")),
            "{metrics}"
        );
    }
    assert!(["mine", "maths/halve", "1 of 1 ready"].iter().all(|text| top().contains(text)));

    signal(std::process::id(), Signal::SIGTERM);
    operated.wait();
    let seen = seen_in_drain.try_recv().unwrap();
    assert!(seen.starts_with("HTTP/1.0 503") && seen.ends_with("draining\n"), "{seen}");
}
