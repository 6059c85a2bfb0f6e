//! How the map is stored in etcd: its size, its traffic, and writers that die.

mod moves;
mod restores;
mod stripped;

use std::cell::OnceCell;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use std::{fs, thread};

use oncue_cache::{Epoch, EtcdEntry, MoveEntry, RosterEntry, ServerEntry, ShardMap};
use oncue_fleet::{Error, MapSource};
use oncue_rig::Process;
use oncue_testing::{Need, require, wait_until};
use rand::distr::{Alphanumeric, SampleString};
use tempfile::TempDir;

use crate::etcd::{plain_etcd, set_repair};
use crate::secure_etcd::{BY_PASSWORD, SecureEtcd};
use crate::support::printed;

const KEY: &str = "/oncue/map";

/// As `67ca83f` wrote it, to a file or to etcd, with every field that it had.
const FIRST_FORMAT: &str = r#"cluster = "0123456789abcdef0123456789abcdef"
version = 9
repair_after_seconds = 300

[[servers]]
name = "s0"
address = "10.0.0.1:7400"
domain = "rack0"
relocations = 1

[[servers]]
name = "s1"
address = "10.0.0.2:7400"

[servers.state]
replaced_by = "s3"

[[servers]]
name = "s2"
address = "[fd00::3]:7400"

[[servers]]
name = "s3"
address = "10.0.0.4:7400"
state = "filling"

[[caches]]
name = "default"
shards = [[0, 1, 2], [1, 2, 0]]
epochs = [[2, 8, 7], [1, 5, 5]]

[caches.rosters.0]
version = 2
since = [0, 0, 1]
epoch = [2, 8, 7]

[caches.moves.1]
rank = 0
to = 3
is_called_off = true
"#;

struct Etcd {
    process: Process,
    url: String,
    folder: TempDir,
}

impl Etcd {
    fn start() -> Option<Self> {
        let folder = require(Need::Etcd).then(|| tempfile::tempdir().unwrap())?;
        let (process, url) = plain_etcd(&folder.path().join("etcd"));
        let etcd = Self { process, url, folder };
        wait_until("etcd is up", || etcd.ctl("endpoint health").output().unwrap().status.success());
        Some(etcd)
    }

    fn ctl(&self, words: &str) -> Command {
        let mut command = Command::new("etcdctl");
        command.args(["--endpoints", &self.url]).args(words.split(' '));
        command
    }

    fn run(&self, words: &str) -> String {
        printed(self.ctl(words).output().unwrap())
    }

    fn count_keys(&self, prefix: &str) -> usize {
        self.run(&format!("get --keys-only --prefix {KEY}/{prefix}")).split_whitespace().count()
    }

    /// A new file with `map`, which leads to etcd at `url`.
    fn copy(&self, map: &ShardMap, url: &str) -> (PathBuf, EtcdEntry) {
        let path = self.folder.path().join(rand::random::<u64>().to_string());
        let entry =
            EtcdEntry { endpoints: vec![url.into()], key: KEY.into(), ..Default::default() };
        ShardMap { etcd: Some(entry.clone()), ..map.clone() }.save(&path).unwrap();
        (path, entry)
    }

    fn store(&self, map: &ShardMap) -> MapSource {
        let (path, entry) = self.copy(map, &self.url);
        MapSource::move_to_etcd(&path, entry).unwrap()
    }

    /// A process that starts with a copy of `map`.
    fn open(&self, map: &ShardMap) -> MapSource {
        MapSource::open(&self.copy(map, &self.url).0, None).unwrap()
    }

    /// The map, as a process reads it whose copy is too old to be of any use.
    fn read_whole(&self, map: &ShardMap) -> ShardMap {
        let source = self.open(&ShardMap { version: 0, ..map.clone() });
        assert!(source.is_confirmed(), "{:?}", source.refresh().err());
        ShardMap { etcd: map.etcd.clone(), ..ShardMap::clone(&source.latest()) }
    }

    fn bytes_sent_during(&self, work: impl FnOnce()) -> f64 {
        let sent = || {
            let mut stream = TcpStream::connect(self.url.trim_start_matches("http://")).unwrap();
            stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
            let text = io::read_to_string(stream).unwrap();
            let name = "etcd_network_client_grpc_sent_bytes_total ";
            text.lines().find_map(|it| it.strip_prefix(name)).unwrap().parse::<f64>().unwrap()
        };
        let before = sent();
        work();
        sent() - before
    }

    /// The URL of a proxy that passes on this many requests. To etcd, its client then dies.
    fn cut_off_after(&self, mut requests: usize) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let mut far = TcpStream::connect(self.url.trim_start_matches("http://")).unwrap();
        thread::spawn(move || -> io::Result<()> {
            let near = listener.accept()?.0;
            drop(listener);
            let (mut from, mut to) = (far.try_clone()?, near.try_clone()?);
            thread::spawn(move || io::copy(&mut from, &mut to));
            // HTTP/2 has a preface and then frames. A frame of type 1 begins a request.
            io::copy(&mut (&near).take(24), &mut far)?;
            let mut header = [0; 9];
            while (&near).read_exact(&mut header).is_ok() && (requests > 0 || header[3] != 1) {
                requests -= usize::from(header[3] == 1);
                far.write_all(&header)?;
                let length = u32::from_be_bytes([0, header[0], header[1], header[2]]);
                io::copy(&mut (&near).take(length.into()), &mut far)?;
            }
            near.shutdown(Shutdown::Both)
        });
        url
    }
}

/// Founded, with ten shards a server in each of four caches, all of which have moved.
fn fleet(servers: u16) -> ShardMap {
    let server = |it: u16| ServerEntry::new(format!("s{it}"), ([10, 0, 0, 1], 1 + it).into());
    let shards = usize::from(servers) * 10;
    let mut map =
        ShardMap::spread((0..servers).map(server).collect(), &["a", "b", "c", "d"], shards);
    for cache in &mut map.caches {
        cache.epochs = (0..shards).filter_map(|_| Epoch::default().next(rand::random())).collect();
        let roster = RosterEntry { version: 1, since: [0, 1, 0], ..RosterEntry::default() };
        cache.rosters = (0..shards).map(|shard| (shard, roster)).collect();
    }
    map
}

/// Text that compression shrinks by only a quarter.
fn noise(bytes: usize) -> String {
    Alphanumeric.sample_string(&mut rand::rng(), bytes)
}

/// As a busy steward does: it records the moves under way, and asks for 64 more.
fn move_replicas(map: &mut ShardMap) -> Result<(), Error> {
    for cache in 0..map.caches.len() {
        for shard in map.caches[cache].moves.clone().into_keys() {
            let mut roster = map.roster(&map.caches[cache], shard);
            roster.members[0] = map.wish(&map.caches[cache], shard).unwrap().to;
            roster.version += 1;
            map.record(cache, shard, roster);
        }
        let cache = &mut map.caches[cache];
        while cache.moves.len() < 16 {
            let shard = rand::random_range(0..cache.shards.len());
            let to = rand::random_range(0..map.servers.len());
            if !cache.shards[shard].contains(&to) {
                cache.moves.insert(shard, MoveEntry { rank: 0, to, is_called_off: false });
            }
        }
    }
    Ok(())
}

#[test]
fn etcd_takes_the_map_of_ten_thousand_servers() {
    let Some(etcd) = Etcd::start() else { return };
    let latest = etcd.store(&fleet(10_000)).edit(move_replicas).unwrap();
    assert!(etcd.read_whole(&latest) == *latest);
}

#[test]
fn a_follower_is_sent_only_changes_and_nothing_while_there_are_none() {
    let Some(etcd) = Etcd::start() else { return };
    let writer = etcd.store(&fleet(1000));
    let (path, _) = etcd.copy(&writer.latest(), &etcd.url);
    let follower = MapSource::open(&path, None).unwrap();
    follower.follow(|_| Ok(())).unwrap();
    // Each raises the version by ten, so that snapshots fall due among them.
    for _ in 0..30 {
        let bytes = etcd.bytes_sent_during(|| {
            let latest = writer.edit(|map| move_replicas(map).map(|()| map.version += 9)).unwrap();
            wait_until("it follows", || follower.latest() == latest);
        });
        // That counts what the writer was sent too.
        assert!(bytes < 5000.0, "{bytes}");
    }
    wait_until("it keeps a copy", || ShardMap::load(&path).unwrap() == *writer.latest());
    // The watch is renewed in that time, which takes two answers with nothing but their headers.
    let bytes = etcd.bytes_sent_during(|| thread::sleep(Duration::from_secs(31)));
    assert!(bytes < 200.0, "{bytes}");
}

#[test]
fn a_process_that_starts_fetches_only_what_its_copy_lacks() {
    let Some(etcd) = Etcd::start() else { return };
    let writer = etcd.store(&fleet(300));
    let old = writer.latest();
    (1..=30).for_each(|seconds| set_repair(&writer, seconds).unwrap());
    let start =
        |copy| etcd.bytes_sent_during(|| assert!(etcd.open(copy).latest() == writer.latest()));
    assert!(start(&old) < 20_000.0);
    let latest = writer.latest();
    assert!(start(&latest) < 1000.0);
    // Those changes must not be applied to another map that has the same number.
    let mut other = ShardMap::clone(&old);
    other.servers[7].domain = Some("edited".into());
    assert!(start(&other) > 100_000.0);
}

#[test]
fn a_map_in_one_key_is_converted_whenever_its_writer_dies() {
    let Some(etcd) = Etcd::start() else { return };
    let text = FIRST_FORMAT.replace("rack0", &noise(900_000));
    let map = ShardMap::parse(&text, "it").unwrap();
    assert!(map.to_toml().unwrap() == text, "a map's file has changed its form");
    let file = etcd.folder.path().join("value");
    fs::write(&file, text).unwrap();
    printed(etcd.ctl(&format!("put {KEY}")).stdin(fs::File::open(file).unwrap()).output().unwrap());

    let deaths = (0..).take_while(|&requests| {
        let (path, _) = etcd.copy(&map, &etcd.cut_off_after(requests));
        let has_died = MapSource::open(&path, None).unwrap().edit(|_| Ok(())).is_err();
        assert!(etcd.read_whole(&map) == map);
        assert_eq!(etcd.run(&format!("get {KEY}")).contains("[[servers]]"), has_died);
        has_died
    });
    // Before each of two readings, three pieces and the head.
    assert_eq!(deaths.count(), 6);
    assert_eq!(etcd.count_keys("data/snapshots/"), 3);
}

#[test]
fn what_a_dead_writer_left_goes_with_the_next_change() {
    let Some(etcd) = Etcd::start() else { return };
    let source = etcd.store(&fleet(4));
    let (path, _) = etcd.copy(&source.latest(), &etcd.cut_off_after(4));
    let enlarge = |map: &mut ShardMap| {
        map.servers[0].domain = Some(noise(1 << 20));
        Ok(())
    };
    assert!(MapSource::open(&path, None).unwrap().edit(enlarge).is_err());
    assert_eq!(etcd.count_keys("data/snapshots/"), 3);
    set_repair(&source, 1).unwrap();
    assert_eq!(etcd.count_keys("data/snapshots/"), 1);
    assert_eq!(etcd.read_whole(&source.latest()), *source.latest());
}

#[test]
fn rival_writers_in_etcd_lose_no_change_and_leave_few_keys() {
    let Some(etcd) = Etcd::start() else { return };
    let first = etcd.store(&fleet(4)).latest();
    thread::scope(|scope| {
        for (server, source) in (0..4).map(|server| (server, etcd.open(&first))) {
            scope.spawn(move || {
                for count in 1..=100 {
                    let raise = |map: &mut ShardMap| {
                        assert!(map.servers[server].relocations >= count - 1, "a change is lost");
                        map.servers[server].relocations = count;
                        Ok(())
                    };
                    wait_until("it has its turn", || source.edit(raise).is_ok());
                }
            });
        }
        wait_until("all have ended", || etcd.read_whole(&first).version == 401);
    });
    assert!(etcd.read_whole(&first).servers.iter().all(|it| it.relocations == 100));
    assert!(etcd.count_keys("") < 260);
}

#[test]
fn etcds_old_history_is_compacted_and_the_recent_history_of_others_is_kept() {
    let Some(etcd) = Etcd::start() else { return };
    (0..2).for_each(|value| drop(etcd.run(&format!("put /neighbour {value}"))));
    let has_history = || etcd.ctl("get /neighbour --rev 2").output().unwrap().status.success();
    let source = etcd.store(&fleet(4));
    let write_three_mebibytes = |_| {
        let change = |map: &mut ShardMap| {
            map.servers[0].domain = Some(noise(4 << 20));
            Ok(())
        };
        source.edit(change).unwrap();
    };
    (0..10).for_each(write_three_mebibytes);
    assert!(has_history());
    let later = etcd.run("put /neighbour 2 -w fields");
    let later = later.lines().find_map(|it| it.strip_prefix("\"Revision\" : ")).unwrap();
    (0..10).for_each(write_three_mebibytes);
    assert!(!has_history());
    assert_eq!(etcd.run(&format!("get /neighbour --print-value-only --rev {later}")).trim(), "2");
}

#[test]
fn a_steward_mends_a_map_whose_other_keys_were_deleted() {
    let Some(etcd) = Etcd::start() else { return };
    let steward = etcd.store(&fleet(4));
    let old = steward.latest();
    (1..3).for_each(|seconds| set_repair(&steward, seconds).unwrap());
    etcd.run(&format!("del --prefix {KEY}/"));
    let newcomer = etcd.open(&old);
    assert!(newcomer.refresh().unwrap_err().to_string().contains("use-etcd"));
    assert!(!newcomer.is_confirmed());
    assert_eq!(steward.edit(|_| Ok(())).unwrap(), newcomer.refresh().unwrap());
}

#[test]
fn a_later_releases_additions_are_passed_over_and_not_erased() {
    let Some(etcd) = Etcd::start() else { return };
    let writer = etcd.store(&fleet(4));
    let follower = etcd.open(&writer.latest());
    let relabel = |map: &mut ShardMap| {
        map.servers[0].domain = Some("rack".into());
        Ok(())
    };
    let latest = writer.edit(relabel).unwrap();
    let head = etcd.run(&format!("get {KEY} --print-value-only"));
    let head = head.replace("\"name\":", "\"new\":[1],\"name\":");
    let head = head.replace("\"version\":", "\"new\":2,\"version\":");
    etcd.run(&format!("put {KEY} {}", head.replace("write_format\":1", "write_format\":2")));
    assert_eq!(follower.refresh().unwrap(), latest);
    assert!(set_repair(&follower, 1).unwrap_err().to_string().contains("upgrade"));
    etcd.run(&format!("put {KEY} {{\"read_format\":2}}"));
    assert!(follower.refresh().unwrap_err().to_string().contains("upgrade"));
}

#[test]
fn a_role_that_has_only_the_maps_key_reads_an_unconverted_map_and_is_told_what_it_lacks() {
    let Some(etcd) = SecureEtcd::start() else { return };
    let text = fs::read_to_string(etcd.path("map.toml")).unwrap();
    printed(etcd.use_etcd(&format!("{} {BY_PASSWORD}", etcd.url)));
    fs::write(etcd.path("value"), text.replace("version = 1", "version = 9")).unwrap();
    let value = fs::File::open(etcd.path("value")).unwrap();
    printed(etcd.etcdctl(&format!("put {KEY}")).stdin(value).output().unwrap());
    printed(etcd.administer(&format!("role revoke-permission oncue --prefix {KEY}/data/")));

    let source = MapSource::open(&etcd.path("map.toml"), None).unwrap();
    assert!(source.is_confirmed() && source.latest().version == 9);
    let complaint = set_repair(&source, 1).unwrap_err().to_string();
    let grant = complaint.split('`').find(|it| it.contains("grant-permission")).expect(&complaint);
    printed(etcd.administer(&grant.replace("etcdctl", "").replace("ROLE", "oncue")));
    set_repair(&source, 1).unwrap();
}

#[test]
fn a_follower_looks_names_up_while_etcd_is_down_and_its_saved_copy_is_confirmed_later() {
    let Some(mut etcd) = Etcd::start() else { return };
    let mut map = fleet(4);
    map.servers[0].host = Some("127.0.0.9".into());
    let (source, last) = (etcd.store(&map), etcd.folder.path().join("last.toml"));
    let (stored, path) = (source.refresh().unwrap(), last.clone());
    etcd.process.kill();
    source.follow(move |map| map.save(&path)).unwrap();
    wait_until("it has the name's address", || {
        ShardMap::load(&last).is_ok_and(|it| it.servers[0].address.ip().to_string() == "127.0.0.9")
    });
    let copy = etcd.copy(&ShardMap::load(&last).unwrap(), &etcd.url).0;
    let restarted = MapSource::open(&copy, None).unwrap();
    etcd.process.restart().unwrap();
    wait_until("etcd is back", || restarted.refresh().is_ok());
    assert!(restarted.is_confirmed() && restarted.latest() == stored);
}

#[test]
fn a_follower_that_loses_etcd_takes_no_answer_which_etcd_has_contradicted() {
    let Some(mut etcd) = Etcd::start() else { return };
    let mut map = fleet(4);
    map.servers[0].host = Some("127.0.0.9".into());
    let (sender, addresses) = std::sync::mpsc::sync_channel(100);
    let take = move |map: &ShardMap| {
        let _ = sender.try_send(map.servers[0].address);
        Ok(())
    };
    etcd.store(&map).follow(take).unwrap();
    // Each wait has room for three rounds of look-ups.
    std::thread::sleep(std::time::Duration::from_secs(7));
    etcd.process.kill();
    std::thread::sleep(std::time::Duration::from_secs(7));
    assert_eq!(Vec::from_iter(addresses.try_iter()), [map.servers[0].address]);
}

impl Etcd {
    /// Moves the map to the key `/new`, with a file that has `map`.
    fn move_with(&self, map: &ShardMap) -> MapSource {
        let (path, entry) = self.copy(map, &self.url);
        MapSource::move_to_etcd(&path, EtcdEntry { key: "/new".into(), ..entry }).unwrap()
    }

    /// The URL of a proxy. Its connections fall silent when `era` changes, and new ones work.
    fn member(&self, era: &'static AtomicUsize) -> String {
        let born_in = OnceCell::new();
        self.filter(move |_| *born_in.get_or_init(|| era.load(SeqCst)) == era.load(SeqCst))
    }

    /// The URL of a proxy. Each side of a connection asks a clone of `passes` about all it reads.
    fn filter(&self, passes: impl Fn(&str) -> bool + Clone + Send + 'static) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let address = self.url.replace("http://", "");
        let pass_on = move |mut from: TcpStream, mut to: TcpStream| {
            let (passes, mut bytes) = (passes.clone(), vec![0; 1 << 16]);
            thread::spawn(move || {
                while let Ok(count @ 1..) = from.read(&mut bytes) {
                    if passes(&String::from_utf8_lossy(&bytes[..count])) {
                        drop(to.write_all(&bytes[..count]));
                    }
                }
            })
        };
        thread::spawn(move || -> io::Result<()> {
            loop {
                let (near, far) = (listener.accept()?.0, TcpStream::connect(&address)?);
                pass_on(near.try_clone()?, far.try_clone()?);
                pass_on(far, near);
            }
        });
        url
    }
}

#[test]
fn a_home_that_was_empty_when_the_map_left_is_not_refilled() {
    let Some(etcd) = Etcd::start() else { return };
    let steward = etcd.store(&fleet(4));
    let map = steward.refresh().unwrap();
    etcd.run(&format!("del --prefix {KEY}"));
    etcd.move_with(&map);
    assert!(set_repair(&steward, 1).unwrap_err().to_string().contains("has moved"));
}

#[test]
fn a_home_that_is_emptied_after_the_map_has_left_is_not_refilled() {
    let Some(etcd) = Etcd::start() else { return };
    let follower = etcd.store(&fleet(4));
    follower.follow(|_| Ok(())).unwrap();
    let moved = etcd.move_with(&follower.latest());
    let onlooker = etcd.open(&follower.latest());
    set_repair(&moved, 1).unwrap();
    wait_until("it has followed", || follower.latest().repair_after_seconds == Some(1));
    etcd.run(&format!("del --prefix {KEY}"));
    assert!(set_repair(&onlooker, 2).is_err());
    wait_until("it changes the map", || set_repair(&follower, 3).is_ok());
    assert_eq!((etcd.count_keys(""), moved.refresh().unwrap().repair_after_seconds), (0, Some(3)));
}

#[test]
fn an_interrupted_move_carries_the_latest_map_when_it_is_run_again() {
    let Some(etcd) = Etcd::start() else { return };
    let source = etcd.store(&fleet(4));
    let old = source.latest();
    set_repair(&source, 1).unwrap();
    etcd.move_with(&old);
    etcd.run("del --prefix /new");
    assert_eq!(etcd.move_with(&old).latest().repair_after_seconds, Some(1));
}

#[test]
fn a_follower_notices_that_a_move_was_undone() {
    let Some(etcd) = Etcd::start() else { return };
    let map = etcd.store(&fleet(4)).latest();
    let open_head = etcd.run(&format!("get {KEY} --print-value-only"));
    etcd.move_with(&map);
    etcd.run("del --prefix /new");
    let (report, reports) = std::sync::mpsc::sync_channel(16);
    let take = move |map: &ShardMap| {
        map.repair_after_seconds.inspect(|&seconds| _ = report.send(seconds));
        Ok(())
    };
    etcd.open(&map).follow(take).unwrap();
    thread::sleep(Duration::from_secs(1));
    // As when a move is given up, with no word in the other home.
    etcd.run(&format!("put {KEY} {}", open_head.trim()));
    set_repair(&etcd.open(&map), 1).unwrap();
    // Sooner than a watch is renewed.
    assert_eq!(reports.recv_timeout(Duration::from_secs(20)), Ok(1));
}

#[test]
fn a_silent_member_of_etcd_does_not_outlast_a_warrant() {
    static ERA: AtomicUsize = AtomicUsize::new(0);
    let Some(etcd) = Etcd::start() else { return };
    let map = etcd.store(&fleet(4)).latest();
    let (path, entry) = etcd.copy(&map, &etcd.url);
    let entry = EtcdEntry { endpoints: (0..3).map(|_| etcd.member(&ERA)).collect(), ..entry };
    ShardMap { etcd: Some(entry), ..ShardMap::clone(&map) }.save(&path).unwrap();
    let (report, reports) = std::sync::mpsc::sync_channel(0);
    let renew = move |read: &dyn Fn() -> Option<std::sync::Arc<ShardMap>>| {
        read();
        ERA.fetch_add(1, SeqCst);
        let asked_at = std::time::Instant::now();
        let _ = report.send(read().is_some() && asked_at.elapsed() < Duration::from_millis(1_500));
    };
    MapSource::open(&path, None).unwrap().keep_warranting("s0".into(), renew).unwrap();
    wait_until("one reading is in time", || reports.recv().unwrap());
}
