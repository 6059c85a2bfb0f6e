//! A map in a file, with rival writers and wrong files.

use std::path::PathBuf;
use std::sync::mpsc::channel;
use std::time::Duration;
use std::{fs, thread};

use oncue_cache::{Epoch, ServerEntry, ShardMap};
use tempfile::TempDir;

use crate::{Error, MapSource};

fn founded(nonce: u32) -> ShardMap {
    let server = ServerEntry::new("s0", ([10, 0, 0, 1], 1).into());
    let mut map = ShardMap { cluster: "own".into(), ..ShardMap::spread(vec![server], &["a"], 1) };
    map.caches[0].epochs = Epoch::default().next(nonce).into_iter().collect();
    map
}

fn saved() -> (TempDir, PathBuf) {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("map.toml");
    founded(1).save(&path).unwrap();
    (folder, path)
}

fn count(map: &mut ShardMap) -> Result<(), Error> {
    *map.repair_after_seconds.get_or_insert(0) += 1;
    Ok(())
}

/// The frozen one stops each time that it has read the map, until the other has made a change.
#[test]
fn a_frozen_writer_holds_nobody_up_and_undoes_nothing_when_it_wakes() {
    let (folder, path) = saved();
    let [frozen, other] = [(); 2].map(|()| MapSource::open(&path, None).unwrap());
    let ((report, reports), (wake, wakings)) = (channel(), channel());
    let frozen = thread::spawn(move || {
        frozen.edit(|map| {
            if report.send(()).is_ok() {
                let is_woken = wakings.recv_timeout(Duration::from_secs(20)).is_ok();
                assert!(is_woken, "the other writer waits for this one");
            }
            count(map)
        })
    });
    let mut changes = 1;
    for () in reports.iter().take(2) {
        other.edit(count).unwrap();
        changes += 1;
        wake.send(()).unwrap();
    }
    (0..10).for_each(|_| _ = wake.send(()));
    frozen.join().unwrap().unwrap();
    assert_eq!(ShardMap::load(&path).unwrap().repair_after_seconds, Some(changes));
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
}

#[test]
fn rival_writers_lose_no_change() {
    let (_folder, path) = saved();
    thread::scope(|scope| {
        for source in [(); 8].map(|()| MapSource::open(&path, None).unwrap()) {
            scope.spawn(move || (0..10).for_each(|_| drop(source.edit(count).unwrap())));
        }
    });
    let map = ShardMap::load(&path).unwrap();
    assert_eq!((map.repair_after_seconds, map.version), (Some(80), 81));
}

#[test]
fn an_edit_writes_through_no_link_beside_the_map() {
    let (folder, path) = saved();
    let precious = folder.path().join("precious");
    fs::write(&precious, "precious").unwrap();
    for extension in ["lock", "new", "draft.0000000000000000"] {
        std::os::unix::fs::symlink(&precious, path.with_added_extension(extension)).unwrap();
    }
    MapSource::open(&path, None).unwrap().edit(count).unwrap();
    assert_eq!(fs::read_to_string(precious).unwrap(), "precious");
}

#[test]
fn the_map_of_another_cluster_or_founding_is_neither_edited_nor_followed() {
    for foreign in [ShardMap { cluster: "other".into(), ..founded(1) }, founded(2)] {
        let (_folder, path) = saved();
        let (source, foreign) =
            (MapSource::open(&path, None).unwrap(), ShardMap { version: 9, ..foreign });
        foreign.save(&path).unwrap();
        assert!(source.edit(count).is_err() && source.refresh().is_err());
        assert_eq!(ShardMap::load(&path).unwrap(), foreign);
        assert_eq!(*source.latest(), founded(1));
    }
}

#[test]
fn an_edit_keeps_an_operators_own_drafts() {
    let (_folder, path) = saved();
    let own = ["draft.2", "draft.bak"].map(|extension| path.with_added_extension(extension));
    own.iter().for_each(|own| fs::write(own, "a day's work").unwrap());
    MapSource::open(&path, None).unwrap().edit(count).unwrap();
    assert!(own.iter().all(|own| own.exists()));
}

/// Its version would rise until the servers took it, with all that it lacks.
#[test]
fn a_file_that_was_set_back_is_not_edited_by_one_who_has_read_a_later_version() {
    let (_folder, path) = saved();
    let source = MapSource::open(&path, None).unwrap();
    source.edit(count).unwrap();
    founded(1).save(&path).unwrap();
    assert!(source.edit(count).unwrap_err().to_string().contains("last.toml"));
    assert_eq!(ShardMap::load(&path).unwrap(), founded(1));
}

#[test]
fn a_file_is_not_edited_once_its_map_has_moved_to_etcd() {
    let (_folder, path) = saved();
    let source = MapSource::open(&path, None).unwrap();
    let text = ShardMap { version: 2, ..founded(1) }.to_toml().unwrap()
        + "[etcd]\nkey = 'k'\nendpoints = ['http://[::1]']\n";
    fs::write(&path, &text).unwrap();
    assert!(source.edit(count).unwrap_err().to_string().contains("has moved to etcd"));
    assert_eq!(fs::read_to_string(&path).unwrap(), text);
}

/// A name with a NUL in it fails at once, and no resolver is asked.
#[test]
fn a_name_that_cannot_be_looked_up_keeps_the_address_that_the_server_last_saved() {
    let (folder, path) = saved();
    let (mut map, last) = (founded(1), folder.path().join("last.toml"));
    map.servers[0].host = Some("\0".into());
    map.save(&path).unwrap();
    map.servers[0].address.set_ip([10, 0, 0, 2].into());
    map.save(&last).unwrap();
    let source = MapSource::open(&path, Some(&last)).unwrap();
    assert_eq!(source.own_address("s0").unwrap(), map.servers[0].address);
    assert_eq!(source.edit(count).unwrap().servers, map.servers);
}
