//! How much disk a server takes, and what it does once there is none.

use std::fs::{self, File};
use std::io::Write as _;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use futures_lite::future::block_on;
use oncue_cache::{Cache, Server, Session, ShardMap, Write};
use oncue_testing::{Need, require, wait_until};

use crate::disks::Mount;
use crate::harness::{Cluster, get, write};

const MIB: u64 = 1 << 20;

/// Of the files whose names end so.
fn used_bytes(path: &Path, ending: &str) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| used_bytes(&entry.path(), ending)).sum(),
        Err(_) if !path.to_str().unwrap().ends_with(ending) => 0,
        Err(_) => path.metadata().map_or(0, |file| file.blocks() * 512),
    }
}

fn large(key: u64) -> Write {
    Write::set(format!("k{key}"), vec![7; 1_000_000])
}

fn impatient(cluster: &Cluster) -> Session {
    let timeout = Duration::from_millis(500);
    let cache = Cache::new(&cluster.map, "test").unwrap();
    cache.with_timeouts(timeout, timeout).session(cluster.client())
}

fn says(cluster: &Cluster, server: usize, words: &str) -> bool {
    cluster.server(server).status().iter().any(|status| status.to_string().contains(words))
}

#[test]
fn writes_are_busy_while_snapshots_are_behind_and_the_folder_keeps_its_allowance() {
    let cluster = Cluster::new(1, 1);
    let (session, folder) = (impatient(&cluster), cluster.folder(0));
    // No snapshot can be written while its draft's name is taken.
    let shard_id = cluster.map.shard_id(&cluster.map.caches[0], 0);
    let obstacle = folder.join(format!("snapshots/{shard_id:016x}.new"));
    fs::create_dir(&obstacle).unwrap();
    let mut keys = (0..8).cycle();
    while !block_on(session.write(large(keys.next().unwrap()))).is_busy()
        || !says(&cluster, 0, "snapshots are behind")
    {
        assert!(used_bytes(&folder, "") < 320 * MIB);
    }
    fs::remove_dir(obstacle).unwrap();
    // The disk is busy with all that it was behind with, so this may take over half a second.
    write(&cluster.session(), Write::set("k0", "after"));
    wait_until("the log and its copies are gone", || {
        used_bytes(&folder.join("log"), "") < 40 * MIB
    });
    assert_eq!(get(&cluster.session(), "k1").unwrap().len(), 1_000_000);
}

#[test]
fn a_quiet_shards_small_entries_keep_no_dead_log_of_the_others() {
    let mut cluster = Cluster::new(1, 40);
    let session = cluster.session();
    let quiet = cluster.session_of(Cache::new(&cluster.map, "other").unwrap());
    for key in 0..1500 {
        write(&quiet, Write::set(format!("k{key}"), "old"));
    }
    // Each shard's log lasts long, since one value in three is for all the others.
    for number in 0..600 {
        write(&session, large(if number % 3 == 0 { number / 3 % 60 } else { 0 }));
    }
    assert!(used_bytes(&cluster.folder(0), ".rewrite") < 24 * MIB);
    wait_until("the log shrinks", || used_bytes(&cluster.folder(0).join("log"), "") < 170 * MIB);
    cluster.stop_all();
    cluster.start_all();
    assert!((0..1500).all(|key| get(&quiet, &format!("k{key}")).unwrap() == b"old"));
}

#[test]
fn deletes_lead_out_of_disks_that_are_full_to_the_last_byte() {
    if !require(Need::Shaping) {
        return;
    }
    let mut cluster = Cluster::stopped(3, 1, |_| {});
    let mounts = [0, 1, 2].map(|server| Mount::new(cluster.folder(server), 380));
    cluster.start_all();
    let (session, filler, mut keys) = (cluster.session(), impatient(&cluster), 0);
    // With fewer keys, deleting them all might not free as much as the reserve and the spare file.
    while keys < 110 || (0..3).filter(|&server| !cluster.server(server).has_disk_room()).count() < 2
    {
        keys += u64::from(block_on(filler.write(large(keys))).into_result().is_ok());
    }
    write(&session, Write::delete("k0"));

    (0..3).for_each(|server| cluster.stop_process(server));
    for mount in &mounts {
        let mut neighbour = File::create(mount.0.join("neighbour")).unwrap();
        while neighbour.write_all(&[1; 4096]).is_ok() {}
    }
    cluster.start_stopped();
    wait_until("none is ready", || (0..3).all(|server| !cluster.server(server).has_disk_room()));
    assert!(get(&session, "k1").is_some() && !cluster.server(0).is_ready());
    // A write times out if one of its attempts was slow, even though the next is refused.
    wait_until("a write is refused", || block_on(filler.write(large(0))).is_busy());
    for key in 2..keys {
        write(&session, Write::delete(format!("k{key}")));
    }
    cluster.await_ready();
    assert!(get(&session, "k0").is_none(), "full disks took a write");
    write(&session, large(0));
    assert!(get(&session, "k1").is_some());
}

/// A neighbour has the spare file's room too. Only the room that the log takes ahead is left.
#[test]
fn a_server_that_has_no_room_for_its_copy_of_a_new_map_starts_and_keeps_it_later() {
    if !require(Need::Shaping) {
        return;
    }
    let mut cluster = Cluster::stopped(1, 1, |config| config.disk_reserve_bytes = 0);
    let mount = Mount::new(cluster.folder(0), 16);
    let text = cluster.map.to_toml().unwrap() + "[etcd]\nkey = 'k'\nendpoints = ['http://[::1]']\n";
    cluster.start_all();
    write(&cluster.session(), Write::set("key", "value"));
    cluster.map.etcd = ShardMap::parse(&text, "a test").unwrap().etcd;
    cluster.publish();
    let neighbour = File::options().append(true).create(true).open(mount.0.join("neighbour"));
    let neighbour = neighbour.unwrap();
    let stop_and_fill = |cluster: &mut Cluster| {
        cluster.stop_process(0);
        while (&neighbour).write_all(&[1; 4096]).is_ok() {}
        neighbour.set_len(neighbour.metadata().unwrap().len() - 2 * MIB).unwrap();
    };

    stop_and_fill(&mut cluster);
    cluster.publish();
    cluster.start_stopped();
    let kept = || ShardMap::load(&Server::kept_map(&mount.0)).unwrap();
    assert_eq!(kept().version + 1, cluster.map.version);
    // After an error, its follower would not bring the server's own file up to date.
    cluster.server(0).follow(&cluster.map).unwrap();
    assert_eq!(kept().version + 1, cluster.map.version);
    assert_eq!(get(&cluster.session(), "key").unwrap(), b"value");
    write(&cluster.session(), Write::delete("key"));

    // Its older copy is no longer the last map that it used, so only etcd can end its doubt.
    stop_and_fill(&mut cluster);
    cluster.start_stopped();
    assert!(cluster.server(0).may_lack_replicas());
    cluster.server(0).follow(&cluster.map).unwrap();
    wait_until("its doubt ends", || !cluster.server(0).may_lack_replicas());
    assert_eq!(kept().version + 1, cluster.map.version);
    // Nobody calls it again, as when etcd is down.
    neighbour.set_len(0).unwrap();
    wait_until("it has its copy", || kept() == cluster.map);
    cluster.await_ready();

    // Nor need anyone have called it since its start.
    stop_and_fill(&mut cluster);
    cluster.publish();
    cluster.start_stopped();
    assert_eq!(kept().version + 1, cluster.map.version);
    neighbour.set_len(0).unwrap();
    wait_until("it has its next copy", || kept() == cluster.map);
}

#[test]
fn volatile_keys_that_outgrow_the_disk_leave_it_to_durable_writes() {
    if !require(Need::Shaping) {
        return;
    }
    let mut cluster = Cluster::stopped(1, 1, |config| config.disk_reserve_bytes = 0);
    cluster.map.caches[0].class = oncue_cache::Class::Volatile;
    let _mount = Mount::new(cluster.folder(0), 64);
    cluster.start_all();
    let volatile = cluster.session();
    let durable = cluster.session_of(Cache::new(&cluster.map, "other").unwrap());
    for key in 0..200 {
        write(&volatile, large(key));
        write(&durable, Write::set(format!("k{key}"), "value"));
        assert!(cluster.server(0).has_disk_room());
    }
}
