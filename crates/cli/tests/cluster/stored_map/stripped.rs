//! Files that a client from before format 13 has rewritten.

use std::fs;
use std::path::PathBuf;

use oncue_cache::{EtcdEntry, ServerEntry, ShardMap};
use oncue_fleet::MapSource;

use super::Etcd;

const NEW_KEYS: [&str; 6] = [
    "has_fields_of_format",
    "copies",
    "copy_groups",
    "recorder_only",
    "stays_counted",
    "is_written_off",
];

fn plain_map() -> ShardMap {
    let server = |it: u16| ServerEntry::new(format!("s{it}"), ([127, 0, 0, 1], 1 + it).into());
    ShardMap { version: 5, ..ShardMap::spread((0..5).map(server).collect(), &["a"], 5) }
}

fn map_with_every_new_field() -> ShardMap {
    let mut map = plain_map();
    let recorder = ServerEntry::new("recorder", ([127, 0, 0, 1], 9).into());
    map.servers.push(ServerEntry { recorder_only: true, ..recorder });
    (map.servers[0].stays_counted, map.servers[1].is_written_off) = (true, true);
    map.caches[0].copies = Some(5);
    map.record_cells();
    assert!(!map.cells.is_empty() && map.caches[0].copy_groups.is_some());
    map
}

fn stripped_copy(etcd: &Etcd, map: &ShardMap) -> (PathBuf, EtcdEntry) {
    let (path, entry) = etcd.copy(&ShardMap { cells: [].into(), ..map.clone() }, &etcd.url);
    let text = fs::read_to_string(&path).unwrap();
    let is_known = |line: &&str| !NEW_KEYS.contains(&line.split(' ').next().unwrap());
    fs::write(&path, Vec::from_iter(text.lines().filter(is_known)).join("\n")).unwrap();
    (path, entry)
}

#[test]
fn a_stripped_file_gives_way_to_the_same_version_in_etcd_and_is_mended() {
    for map in [map_with_every_new_field(), plain_map()] {
        let Some(etcd) = Etcd::start() else { return };
        let whole = etcd.store(&map).latest();
        let (path, _) = stripped_copy(&etcd, &whole);
        let source = MapSource::open(&path, None).unwrap();
        assert!(source.is_confirmed(), "{:?}", source.etcd_lag());
        assert_eq!(source.refresh().unwrap(), whole);
        assert_eq!(ShardMap::load(&path).unwrap(), *whole);

        // `use-etcd` takes it too, with the same etcd and with another.
        let other = Etcd::start().unwrap();
        for url in [&etcd.url, &other.url] {
            let (path, entry) = stripped_copy(&etcd, &whole);
            let entry = EtcdEntry { endpoints: vec![url.clone()], ..entry };
            MapSource::move_to_etcd(&path, entry).unwrap();
        }
        assert_eq!(other.read_whole(&whole), *whole);
    }
}

#[test]
fn a_stripped_file_is_never_published_and_its_edits_are_not_passed_over() {
    let Some(etcd) = Etcd::start() else { return };
    let map = map_with_every_new_field();
    let refusal = |map: &ShardMap| {
        let (path, entry) = stripped_copy(&etcd, map);
        MapSource::move_to_etcd(&path, entry).err().expect("it was taken").to_string()
    };
    assert!(refusal(&map).contains("earlier release"));
    let whole = etcd.store(&map).latest();
    assert!(refusal(&ShardMap { version: 9, ..map.clone() }).contains("earlier release"));
    assert!(refusal(&ShardMap { repair_after_seconds: Some(1), ..map }).contains("differ"));

    // Whoever takes a field out of a whole file has made an edit.
    let mut edited = ShardMap::clone(&whole);
    edited.servers[5].recorder_only = false;
    assert!(!etcd.open(&edited).is_confirmed());
    assert_eq!(etcd.read_whole(&whole), *whole);
}

#[test]
fn without_etcd_a_server_starts_from_its_own_copy_even_if_a_stripped_file_is_later() {
    let Some(etcd) = Etcd::start() else { return };
    let map = map_with_every_new_field();
    let (kept, _) = etcd.copy(&map, &etcd.url);
    let files = [5, 6].map(|version| stripped_copy(&etcd, &ShardMap { version, ..map.clone() }));
    drop(etcd.process);
    for (path, _) in files {
        let source = MapSource::open_promptly(&path, Some(&kept), |_| true).unwrap();
        assert_eq!(*source.latest(), ShardMap::load(&kept).unwrap());
    }
}
