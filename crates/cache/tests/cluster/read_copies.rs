//! Servers that answer reads of shards in which they have no vote.

use std::time::{Duration, Instant};

use futures_lite::future::block_on;
use oncue::{Binding, Config, Cores, ErrorKind, Host, Method, Outcome, Secret};
use oncue_cache::{
    Change, Class, CopyState, MoveEntry, Server, ServerConfig, ServerEntry, ShardMap, Value, Write,
};
use oncue_operate::Policy;
use oncue_store::Seen;
use oncue_store::wire::{ELSEWHERE, FOUND, GetRequest, GetResponse, HOT, Known, MISSING};
use oncue_testing::wait_until;
use zerocopy::{FromBytes, FromZeros, IntoBytes};

use crate::harness::{Cluster, PATIENCE, insist, write};

/// The holders of the first cache's only shard that do not vote.
const COPIES: [usize; 2] = [3, 4];

#[derive(Debug, PartialEq)]
enum Said {
    Found(Vec<u8>),
    Missing,
    Elsewhere,
}

fn request(cluster: &Cluster, key: &str, seen: Seen) -> Vec<u8> {
    let map = &cluster.map;
    let voters = map.caches[0].shards[0].iter().filter(|&&it| cluster.runs(it));
    let replicas = voters.flat_map(|&it| cluster.server(it).status());
    let epoch = replicas.filter(|it| it.cache == "test").map(|it| it.epoch).max();
    let request = GetRequest {
        shard_id: map.shard_id(&map.caches[0], 0).into(),
        known: Known::new(epoch.unwrap_or(map.caches[0].epoch(0)), 0),
        seen: seen.into(),
        ..GetRequest::new_zeroed()
    };
    [request.as_bytes(), key.as_bytes()].concat()
}

fn ask(cluster: &Cluster, server: usize, key: &str, seen: Seen) -> Said {
    let (client, request) = (cluster.client(), request(cluster, key, seen));
    let route = client.shard(&[cluster.map.servers[server].address]).unwrap();
    let response =
        insist(|| client.call(&route, Method::raw_read("test", "get"), request.clone().into()));
    match GetResponse::read_from_prefix(&response).unwrap() {
        (GetResponse { verdict: FOUND, .. }, value) => Said::Found(value.into()),
        (GetResponse { verdict: MISSING, .. }, _) => Said::Missing,
        (GetResponse { verdict: ELSEWHERE | HOT, .. }, _) => Said::Elsewhere,
        (header, _) => panic!("no copy says {header:?}"),
    }
}

fn await_said(cluster: &Cluster, server: usize, key: &str, said: &Said) {
    wait_until(&format!("s{server} says so"), || {
        ask(cluster, server, key, Seen::default()) == *said
    });
}

fn await_value(cluster: &Cluster, key: &str, value: &[u8]) {
    COPIES.into_iter().for_each(|it| await_said(cluster, it, key, &Said::Found(value.into())));
}

fn states(cluster: &Cluster, server: usize) -> Vec<CopyState> {
    cluster.server(server).copy_stats().copies.iter().map(|copy| copy.state).collect()
}

fn cluster_of(class: Class, configure: fn(&mut ServerConfig)) -> Cluster {
    let mut cluster = Cluster::stopped(5, 1, configure);
    (cluster.map.caches[0].copies, cluster.map.caches[0].class) = (Some(5), class);
    cluster.start_all();
    cluster
}

fn cluster() -> Cluster {
    let cluster = cluster_of(Class::Durable, |_| {});
    write(&cluster.session(), Write::set("key", "first"));
    await_value(&cluster, "key", b"first");
    cluster
}

#[test]
fn copies_come_and_go_on_a_running_cluster() {
    let mut cluster = Cluster::new(5, 1);
    let session = cluster.session();
    (0..200).for_each(|key| _ = write(&session, Write::set(format!("k{key}"), vec![key; 10_000])));
    cluster.map.caches[0].copies = Some(5);
    cluster.publish();
    assert!(cluster.server(3).is_ready(), "only a start waits for its copies");
    await_value(&cluster, "k199", &[199; 10_000]);
    write(&session, Write::set("large", vec![7; 1_000_000]));
    await_value(&cluster, "large", &vec![7; 1_000_000]);
    wait_until("it reports", || {
        let stats = cluster.server(3).copy_stats();
        stats.copies.iter().map(|it| it.keys).eq([201]) && stats.applied_writes == 1
    });
    assert!((0..3).map(|it| cluster.server(it).copy_stats().fed).sum::<u64>() >= 2);

    cluster.map.caches[0].copies = None;
    cluster.publish();
    await_said(&cluster, 3, "k199", &Said::Elsewhere);
    wait_until("it holds none", || states(&cluster, 3).is_empty());
}

#[test]
fn reads_that_come_together_are_each_answered_as_if_alone_however_bad_the_others_are() {
    let cluster = cluster();
    let (client, get) = (cluster.client(), Method::raw_read("test", "get"));
    let far = Seen { position: u64::MAX, fingerprint: u64::MAX };
    let good = request(&cluster, "key", Seen::default());
    let requests = [
        good[..5].to_vec(),
        vec![0xff; 100],
        vec![0; 100],
        request(&cluster, "key", far),
        request(&cluster, "", Seen::default()),
        good,
    ];
    for server in [0, COPIES[0]] {
        let route = client.shard(&[cluster.map.servers[server].address]).unwrap();
        wait_until("a whole batch is answered", || {
            let calls = requests.iter().cycle().take(18).map(|it| (&route, it.clone().into()));
            let outcomes = block_on(client.fan_out(get, calls));
            let verdicts = outcomes.into_iter().map(|outcome| {
                let response = outcome.into_result().ok()?;
                Some(GetResponse::read_from_prefix(&response).unwrap().0.verdict)
            });
            verdicts.eq([None, None, None, Some(ELSEWHERE), Some(MISSING), Some(FOUND)].repeat(3))
        });
    }
}

#[test]
fn a_copy_passes_on_a_read_that_has_seen_more_or_otherwise() {
    let cluster = cluster();
    let applied = cluster.server(0).status().iter().find(|it| it.cache == "test").unwrap().applied;
    let position = cluster.map.caches[0].epoch(0).position(applied);
    let ahead = Seen { position: position + 100, fingerprint: 0 };
    for seen in [ahead, Seen { position, fingerprint: u64::MAX }] {
        let before = cluster.server(3).copy_stats();
        assert_eq!(ask(&cluster, 3, "key", seen), Said::Elsewhere);
        let after = cluster.server(3).copy_stats();
        assert!(after.answered == before.answered && after.passed_on > before.passed_on);
    }
}

#[test]
fn a_copy_stops_within_a_second_of_its_voters_and_goes_on_with_them_unfilled() {
    let mut cluster = cluster();
    (0..3).for_each(|voter| cluster.stop_process(voter));
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(ask(&cluster, 3, "key", Seen::default()), Said::Elsewhere);
    wait_until("it says why", || states(&cluster, 3) == [CopyState::Unfed]);
    cluster.start_all();
    write(&cluster.session(), Write::set("key", "second"));
    await_value(&cluster, "key", b"second");
    assert_eq!(cluster.server(3).copy_stats().fills, 1);
}

#[test]
fn copies_follow_the_death_of_each_voter_and_a_move_without_another_fill() {
    let mut cluster = cluster();
    for voter in 0..3 {
        cluster.stop_process(voter);
        write(&cluster.session(), Write::set("key", [voter as u8]));
        await_value(&cluster, "key", &[voter as u8]);
        cluster.start_all();
    }
    cluster.map.caches[0].moves.insert(0, MoveEntry { rank: 0, to: 3, is_called_off: false });
    cluster.publish();
    wait_until("the newcomer is ready", || cluster.server(3).status().iter().any(|it| it.ready));
    cluster.map.record(0, 0, cluster.server(3).status()[0].roster);
    cluster.publish();
    write(&cluster.session(), Write::set("key", "moved"));
    (0..5).for_each(|server| await_said(&cluster, server, "key", &Said::Found("moved".into())));
    assert_eq!(cluster.server(4).copy_stats().fills, 1);
    wait_until("the new voter has dropped its copy", || states(&cluster, 3).is_empty());
}

#[test]
fn a_restarted_holder_is_ready_only_once_its_copies_are_filled() {
    let mut cluster = cluster();
    cluster.stop(3);
    cluster.start_all();
    assert!(!states(&cluster, 3).contains(&CopyState::Filling));
    await_value(&cluster, "key", b"first");
}

#[test]
fn values_expire_and_are_flushed_at_a_copy_and_never_early() {
    let (cluster, life) = (cluster(), Duration::from_secs(2));
    let brief = Change::Set(Value { bytes: "brief".into(), flags: 0, ttl: Some(life) });
    for (write_first, key) in
        [(Write::new("brief", brief), "brief"), (Write::new("*", Change::FlushAll(life)), "key")]
    {
        let (session, began) = (cluster.session(), Instant::now());
        write(&session, write_first);
        let token = session.position().to_string();
        let position = token["test@0:".len()..token.find('.').unwrap()].parse().unwrap();
        let seen = Seen { position, fingerprint: 0 };
        wait_until("it has gone", || ask(&cluster, 3, key, seen) == Said::Missing);
        assert!(began.elapsed() >= life, "{key} has gone early");
    }
}

#[test]
fn a_copy_gives_way_to_its_servers_voters_and_comes_back_when_there_is_room() {
    let mut cluster = Cluster::stopped(4, 1, |config| {
        config.memory_limit_bytes = if config.name == "s3" { 16 << 20 } else { 1 << 30 };
    });
    cluster.map.caches[0].copies = Some(4);
    cluster.map.caches[1].shards = vec![[1, 2, 3].into_iter().collect()].into();
    cluster.start_all();
    let other = cluster.session_of(oncue_cache::Cache::new(&cluster.map, "other").unwrap());
    let fill =
        |session| (0..20).for_each(|key| _ = write(session, Write::set([key], vec![1; 500_000])));
    let session = cluster.session();
    fill(&session);
    await_said(&cluster, 3, "\u{13}", &Said::Found(vec![1; 500_000]));
    fill(&other);
    wait_until("it has given way", || states(&cluster, 3) == [CopyState::NoMemory]);
    assert_eq!(ask(&cluster, 3, "\u{13}", Seen::default()), Said::Elsewhere);
    assert!(cluster.server(3).is_ready());
    write(&other, Write::new("*", Change::FlushAll(Duration::ZERO)));
    await_said(&cluster, 3, "\u{13}", &Said::Found(vec![1; 500_000]));
}

#[test]
fn a_copy_of_a_volatile_shard_begins_again_with_it() {
    let mut cluster = cluster_of(Class::Volatile, |_| {});
    write(&cluster.session(), Write::set("key", "first"));
    await_value(&cluster, "key", b"first");
    (0..3).for_each(|voter| cluster.stop(voter));
    cluster.start_all();
    write(&cluster.session(), Write::set("other", "second"));
    await_value(&cluster, "other", b"second");
    await_said(&cluster, 3, "key", &Said::Missing);
}

#[test]
fn only_a_caches_readers_can_read_its_copies_and_only_servers_can_be_fed() {
    let policy = r#"
        store.store.admin = ["store", "janitor", "reading-janitor"]
        store.test.read = ["reader", "reading-janitor"]
        store.other.read = ["neighbour"]
        store.store.read = ["reader", "neighbour"]
    "#;
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    policy.parse::<Policy>().unwrap().issue(&Secret::generate(), folder.path()).unwrap();
    let bind = |workload: &str| {
        let secret = Secret::follow(folder.path().join(format!("{workload}.credential"))).unwrap();
        let config = Config::new(([127, 0, 0, 1], 0).into());
        Host::bind(Config { secret, cores: Cores::Floating(1), core_wait_max: PATIENCE, ..config })
    };
    let bindings = [(); 4].map(|()| bind("store").unwrap());
    let entry = |number: usize| ServerEntry::new(format!("s{number}"), bindings[number].address());
    let mut map = ShardMap::spread((0..4).map(entry).collect(), &["test", "other"], 1);
    map.caches[0].copies = Some(4);
    let folders = Vec::from_iter(map.servers.iter().map(|it| folder.path().join(&it.name)));
    oncue_cache::import(&map, &folders, |_, _, table| table.insert(b"key", b"secret")).unwrap();
    let start = |(number, binding): (usize, Binding)| {
        let config = ServerConfig::new(map.clone(), &map.servers[number].name, &folders[number]);
        let config = ServerConfig { memory_dir: folder.path().into(), ..config };
        let server = Server::start(config, binding.client()).unwrap();
        (server.services().into_iter().fold(binding, Binding::service).start().unwrap(), server)
    };
    let _nodes = Vec::from_iter(bindings.into_iter().enumerate().map(start));
    let call = |workload, server: usize, (service, method), request: &[u8]| {
        let host = bind(workload).unwrap().start().unwrap();
        let client = host.client().with_timeout(PATIENCE);
        let route = client.shard(&[map.servers[server].address]).unwrap();
        match block_on(client.call(&route, Method::raw_read(service, method), request.into())) {
            Outcome::Response(response) => response.map(|it| it.to_vec()).map_err(|it| it.kind),
            _ => Ok(Vec::new()),
        }
    };

    let shard_id = map.shard_id(&map.caches[0], 0).into();
    let get = [GetRequest { shard_id, ..GetRequest::new_zeroed() }.as_bytes(), b"key"].concat();
    wait_until("the copy serves", || {
        call("reader", 3, ("test", "get"), &get).unwrap().ends_with(b"secret")
    });
    assert_eq!(call("neighbour", 3, ("other", "get"), &get), Err(ErrorKind::Denied));
    for method in ["pull", "fill"] {
        assert_eq!(call("reader", 0, ("store", method), &[0]), Err(ErrorKind::Denied));
        assert_eq!(call("store", 0, ("store", method), &[0xff; 3]), Err(ErrorKind::Service));
    }
    let has_value = |workload, fill_id: u64| {
        let first_part = oncue_store::encode(&(u64::from(shard_id), fill_id, 0_u64));
        let parts = (0..3).map(|it| call(workload, it, ("store", "fill"), &first_part).unwrap());
        Vec::from_iter(parts.flatten()).windows(6).any(|it| it == b"secret")
    };
    wait_until("a reader is fed", || has_value("reading-janitor", 1));
    assert!(!has_value("janitor", 1));
}
