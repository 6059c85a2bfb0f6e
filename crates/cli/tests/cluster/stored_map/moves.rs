//! Moves of the map that fail, race or follow one another, and an etcd that is far away.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread;
use std::time::Duration;

use oncue_cache::{EtcdEntry, ServerEntry, ShardMap};
use oncue_fleet::{Error, MapSource, edits};
use oncue_testing::wait_until;

use super::{Etcd, KEY, fleet, set_repair};

/// A shard, and a checkpoint of its log.
const ENTRY: &str = "[1, [[1, 1, 1], 0, 1, [0, 0, 0, 0, 0, 0, 0, 0]]]";
/// In the head of a closed home.
const MARK: &str = r#""moved_to":{"#;

pub(super) fn begin(servers: u16) -> Option<(Etcd, Arc<ShardMap>)> {
    let etcd = Etcd::start()?;
    let map = etcd.store(&fleet(servers)).latest();
    Some((etcd, map))
}

fn move_to(path: &Path, url: &str, key: &str) -> Result<MapSource, Error> {
    let entry = EtcdEntry { endpoints: vec![url.into()], key: key.into(), ..Default::default() };
    MapSource::move_to_etcd(path, entry)
}

#[test]
fn a_move_whose_answer_is_lost_leaves_one_home() {
    static IS_WRITTEN: AtomicBool = AtomicBool::new(false);
    let Some((etcd, map)) = begin(4) else { return };
    let url = etcd.filter(|text| !IS_WRITTEN.fetch_or(text.contains("read_format"), SeqCst));
    let error = move_to(&etcd.copy(&map, &etcd.url).0, &url, "/new").err().unwrap();
    assert!(set_repair(&etcd.open(&map), 1).is_err());
    assert!(error.to_string().contains("run this again"), "{error}");
    // The way back that it advises.
    etcd.run(&format!("del {KEY}"));
    set_repair(&etcd.store(&map), 1).unwrap();
}

#[test]
fn a_move_whose_closing_goes_unanswered_is_to_be_run_again() {
    static IS_CLOSED: AtomicBool = AtomicBool::new(false);
    static IS_HEALED: AtomicBool = AtomicBool::new(false);
    let Some((etcd, map)) = begin(4) else { return };
    let url = etcd
        .filter(|text| !IS_CLOSED.fetch_or(text.contains(MARK), SeqCst) || IS_HEALED.load(SeqCst));
    let path = etcd.copy(&map, &url).0;
    let error = move_to(&path, &etcd.url, "/new").err().unwrap();
    assert!(error.to_string().contains("run this again"), "{error}");
    IS_HEALED.store(true, SeqCst);
    set_repair(&move_to(&path, &etcd.url, "/new").unwrap(), 1).unwrap();
}

/// An etcd that takes no writes, except those of `prepare`, which gets its URL.
fn full_etcd(prepare: impl FnOnce(&str)) -> Etcd {
    let folder = tempfile::tempdir().unwrap();
    let ip = [127, rand::random_range(1..255), rand::random(), rand::random_range(1..255)];
    let (launch, url) = oncue_rig::etcd(ip.into(), &folder.path().join("etcd"));
    let process = launch.args(["--quota-backend-bytes=1000000"]).spawn().unwrap();
    let full = Etcd { process, url, folder };
    let succeeds = |words: &str| full.ctl(words).output().unwrap().status.success();
    wait_until("it is up", || succeeds("get x"));
    prepare(&full.url);
    wait_until("it is full", || {
        !succeeds(&format!("put x {}", "x".repeat(100_000))) && !full.run("alarm list").is_empty()
    });
    full
}

#[test]
fn no_home_is_closed_for_an_etcd_that_takes_no_writes() {
    let Some((etcd, map)) = begin(4) else { return };
    let full = full_etcd(|_| ());
    etcd.run(&format!("del --prefix {KEY}"));
    assert!(move_to(&etcd.copy(&map, &etcd.url).0, &full.url, KEY).is_err());
    assert_eq!(etcd.count_keys(""), 0);
}

#[test]
fn a_file_follows_a_finished_move_without_a_write() {
    let Some((etcd, map)) = begin(4) else { return };
    let follow = |url: &str| drop(move_to(&etcd.copy(&map, &etcd.url).0, url, KEY).unwrap());
    follow(&full_etcd(follow).url);
}

#[test]
fn a_move_back_that_crosses_a_repeated_move_leaves_one_home() {
    static IS_DUE: AtomicBool = AtomicBool::new(false);
    let Some((etcd, map)) = begin(4) else { return };
    let [own, stale] = [(); 2].map(|()| etcd.copy(&map, &etcd.url).0);
    let (rivals_file, url) = (stale.clone(), etcd.url.clone());
    let first = etcd.filter(move |text| {
        let opens = text.contains("read_format") && !text.contains(MARK);
        if opens && IS_DUE.swap(false, SeqCst) {
            drop(move_to(&rivals_file, &url, "/second"));
        }
        true
    });
    move_to(&own, &first, "/first").unwrap();
    std::fs::copy(&own, stale).unwrap();
    let second = move_to(&own, &etcd.url, "/second").unwrap();
    IS_DUE.store(true, SeqCst);
    let is_back = move_to(&own, &first, "/first").is_ok_and(|it| set_repair(&it, 1).is_ok());
    assert_ne!(is_back, set_repair(&second, 2).is_ok());
}

#[test]
fn an_interrupted_move_back_is_finished_by_its_repetition_and_by_no_other() {
    static IS_CUT: AtomicBool = AtomicBool::new(false);
    for keys in [&["/second"][..], &["/second", "/third"]] {
        let Some((etcd, map)) = begin(4) else { return };
        let [own, stale] = [(); 2].map(|()| etcd.copy(&map, &etcd.url).0);
        let first = etcd.filter(|text| {
            !IS_CUT.load(SeqCst) || !text.contains("read_format") || text.contains(MARK)
        });
        move_to(&own, &first, "/first").unwrap();
        std::fs::copy(&own, &stale).unwrap();
        let others = Vec::from_iter(keys.iter().map(|key| move_to(&own, &etcd.url, key).unwrap()));
        IS_CUT.store(true, SeqCst);
        assert!(move_to(&own, &first, "/first").is_err());
        IS_CUT.store(false, SeqCst);
        assert!(keys.iter().all(|key| move_to(&stale, &etcd.url, key).is_err()));
        set_repair(&move_to(&own, &first, "/first").unwrap(), 1).unwrap();
        assert!(others.iter().all(|it| set_repair(it, 2).is_err()));
    }
}

#[test]
fn the_map_moves_back_after_a_change_of_a_quota() {
    let Some((etcd, map)) = begin(4) else { return };
    let (path, quota) = (etcd.copy(&map, &etcd.url).0, 64.try_into().ok());
    let set_quota = |map: &mut ShardMap| {
        map.caches[0].quota_mib = quota;
        Ok(())
    };
    move_to(&path, &etcd.url, "/new").unwrap().edit(set_quota).unwrap();
    let back = move_to(&path, &etcd.url, KEY).unwrap();
    assert_eq!(back.refresh().unwrap().caches[0].quota_mib, quota);
}

#[test]
fn the_map_moves_back_after_a_recorder_was_drained_or_removed() {
    for change in [edits::drain, edits::remove] {
        let Some((etcd, map)) = begin(4) else { return };
        let recorder = ServerEntry::new("r", ([10, 9, 9, 9], 7400).into());
        let recorder = ServerEntry { recorder_only: true, ..recorder };
        let map = etcd.open(&map).edit(|map| edits::add(map, &recorder)).unwrap();
        let path = etcd.copy(&map, &etcd.url).0;
        let later =
            move_to(&path, &etcd.url, "/new").unwrap().edit(|map| change(map, "r")).unwrap();
        let back = move_to(&path, &etcd.url, KEY).unwrap();
        assert_eq!(back.refresh().unwrap().servers, later.servers);
    }
}

#[test]
fn of_two_moves_at_once_only_one_succeeds() {
    let Some((etcd, map)) = begin(4) else { return };
    let (rivals_file, url) = (etcd.copy(&map, &etcd.url).0, etcd.url.clone());
    let overtaken = etcd.filter(move |text| {
        if text.contains("moved_to") {
            move_to(&rivals_file, &url, "/winner").unwrap();
        }
        true
    });
    assert!(move_to(&etcd.copy(&map, &overtaken).0, &etcd.url, "/loser").is_err());
    assert_eq!(etcd.run("get /loser"), "");
}

#[test]
fn a_move_back_to_a_refilled_etcd_counts_as_its_check() {
    let Some((etcd, map)) = begin(4) else { return };
    let steward = etcd.open(&map);
    etcd.run(&format!("del --prefix {KEY}"));
    let path = etcd.copy(&steward.edit(|_| Ok(())).unwrap(), &etcd.url).0;
    let is_unchecked = || steward.refresh().map(|_| steward.unchecked_refill()).unwrap().is_some();
    assert!(is_unchecked());
    for key in ["/new", KEY] {
        move_to(&path, &etcd.url, key).unwrap();
    }
    assert!(!is_unchecked());
}

#[test]
fn a_process_whose_file_names_a_home_that_was_left_again_follows_the_map() {
    let Some((etcd, map)) = begin(3) else { return };
    let [own, operators] = [(); 2].map(|()| etcd.copy(&map, &etcd.url).0);
    let server = MapSource::open(&own, None).unwrap();
    move_to(&operators, &etcd.url, "/second").unwrap();
    std::fs::copy(&operators, own).unwrap();
    move_to(&operators, &etcd.url, KEY).unwrap();
    set_repair(&move_to(&operators, &etcd.url, "/third").unwrap(), 1).unwrap();
    server.kept_entries().unwrap();
    assert_eq!(server.latest().repair_after_seconds, Some(1));
}

#[test]
fn a_copy_that_names_the_first_of_three_homes_refills_the_last() {
    let Some((etcd, map)) = begin(4) else { return };
    let path = etcd.copy(&map, &etcd.url).0;
    move_to(&path, &etcd.url, "/second").unwrap();
    let third = move_to(&path, &etcd.url, "/third").unwrap();
    set_repair(&third, 1).unwrap();
    etcd.run("del --prefix /third");
    let refilled = move_to(&etcd.copy(&third.latest(), &etcd.url).0, &etcd.url, "/third").unwrap();
    assert_eq!(refilled.refresh().unwrap().repair_after_seconds, Some(1));
    assert!(refilled.is_confirmed());
}

/// Starts a server's recording, with no follower, and waits for its key in the home `/new`.
fn await_record(etcd: &Etcd, server: &MapSource) {
    server
        .keep_entries(
            "s0".into(),
            || vec![serde_json::from_str(ENTRY).unwrap()],
            || true,
            |_| Ok(()),
        )
        .unwrap();
    wait_until("it is recorded", || !etcd.run("get --keys-only /new/data/reached/s0").is_empty());
}

#[test]
fn a_server_records_in_the_new_home_before_its_follower_is_there() {
    let Some((etcd, map)) = begin(3) else { return };
    let server = etcd.open(&map);
    etcd.move_with(&map);
    await_record(&etcd, &server);
}

#[test]
fn a_server_whose_old_etcd_is_dead_records_in_the_one_that_its_file_names() {
    let (Some((mut old, map)), Some(new)) = (begin(3), Etcd::start()) else { return };
    let path = old.copy(&map, &old.url).0;
    let server = MapSource::open(&path, None).unwrap();
    old.process.kill();
    move_to(&path, &new.url, "/new").unwrap();
    await_record(&new, &server);
}

#[test]
fn a_silent_new_home_holds_up_no_record_in_the_old_one() {
    const MEMBERS: usize = 8;
    static IS_SILENT: AtomicBool = AtomicBool::new(false);
    static TRIED: AtomicUsize = AtomicUsize::new(0);
    let Some((etcd, map)) = begin(3) else { return };
    let passes = |text: &str| {
        let is_silent = IS_SILENT.load(SeqCst);
        TRIED.fetch_add((is_silent && text.starts_with("PRI * HTTP/2")).into(), SeqCst);
        !is_silent
    };
    let endpoints = (0..MEMBERS).map(|_| etcd.filter(passes)).collect();
    let entry = EtcdEntry { endpoints, key: "/new".into(), ..Default::default() };
    let server = etcd.open(&map);
    MapSource::move_to_etcd(&etcd.copy(&map, &etcd.url).0, entry).unwrap();
    IS_SILENT.store(true, SeqCst);
    let entries = || vec![serde_json::from_str(ENTRY).unwrap()];
    server.keep_entries("s0".into(), entries, || true, |_| Ok(())).unwrap();
    wait_until("the closed home has it", || {
        assert!(TRIED.load(SeqCst) < MEMBERS, "it waits for each member of the new one");
        etcd.count_keys("data/reached") > 0
    });
}

#[test]
fn what_a_server_records_while_it_cannot_follow_a_move_is_not_lost() {
    static IS_REACHED: AtomicBool = AtomicBool::new(true);
    let Some((etcd, map)) = begin(3) else { return };
    let (server, url) = (etcd.open(&map), etcd.filter(|_| IS_REACHED.load(SeqCst)));
    let moved = move_to(&etcd.copy(&map, &etcd.url).0, &url, "/new").unwrap();
    IS_REACHED.store(false, SeqCst);
    let entries =
        || Vec::from_iter((!IS_REACHED.load(SeqCst)).then(|| serde_json::from_str(ENTRY).unwrap()));
    server.keep_entries("s0".into(), entries, || true, |_| Ok(())).unwrap();
    wait_until("the closed home has it", || etcd.count_keys("data/reached") > 0);
    IS_REACHED.store(true, SeqCst);
    assert_eq!(moved.kept_entries().unwrap().len(), 1);
}

#[test]
fn a_distant_etcd_is_not_connected_to_without_end() {
    static CONNECTIONS: AtomicUsize = AtomicUsize::new(0);
    let Some((etcd, map)) = begin(4) else { return };
    let delay = |text: &str| {
        CONNECTIONS.fetch_add(text.starts_with("PRI * HTTP/2").into(), SeqCst);
        if text.contains(KEY) {
            thread::sleep(Duration::from_millis(700));
        }
        true
    };
    let (path, entry) = etcd.copy(&map, &etcd.url);
    let entry = EtcdEntry { endpoints: (0..3).map(|_| etcd.filter(delay)).collect(), ..entry };
    ShardMap { etcd: Some(entry), ..ShardMap::clone(&map) }.save(&path).unwrap();
    let (report, reports) = std::sync::mpsc::sync_channel(0);
    let renew = move |read: &dyn Fn() -> Option<Arc<ShardMap>>| {
        let before = CONNECTIONS.load(SeqCst);
        let _ = report.send((0..3).all(|_| read().is_some()) && CONNECTIONS.load(SeqCst) == before);
    };
    MapSource::open(&path, None).unwrap().keep_warranting("s0".into(), renew).unwrap();
    wait_until("three readings need no new connection", || reports.recv().unwrap());
}

#[test]
fn an_etcd_that_was_set_back_to_a_pairs_own_map_gives_no_warrant() {
    let Some((etcd, map)) = begin(4) else { return };
    let (pair, backup) = (etcd.open(&map), etcd.run(&format!("get {KEY} --print-value-only")));
    // For all that the pair knows, this change is a `trust`.
    set_repair(&etcd.open(&map), 1).unwrap();
    etcd.run(&format!("put {KEY} {}", backup.trim()));
    let (report, reports) = std::sync::mpsc::sync_channel(0);
    pair.keep_warranting("s0".into(), move |read| _ = report.send(read().is_some())).unwrap();
    assert!(!reports.recv().unwrap());
}
