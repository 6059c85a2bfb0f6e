//! What a server of the store adds to its host's figures.

use oncue_cache::{CopyState, CopyStats, DiskStats, ReplicaStatus, ScrubStats};
use oncue_operate::metrics::Page;

use super::Snapshot;
use super::snapshot::MapState;

pub(super) fn render(snapshot: &Snapshot) -> String {
    let mut page = snapshot.report.metrics();
    for (bound, &count) in &snapshot.turned_away {
        let help = "What each of the store's bounds has turned away.";
        page.counter("store_turned_away", help, &[("bound", bound)], count as f64);
    }
    let help = "From a write's last byte reaching the kernel to the engine taking it.";
    page.histogram("store_engine_wait_seconds", help, &[], &snapshot.engine_waits);
    let ScrubStats { passes, read_bytes, found, mended } = snapshot.scrub;
    for (name, help, count) in [
        ("scrub_passes", "Readings of the whole log and every snapshot.", passes),
        ("scrub_read_bytes", "What those have read from the device.", read_bytes),
        ("scrub_damage_found", "Times that a snapshot or the log was found damaged.", found),
        ("scrub_damage_mended", "Times that it was then written anew.", mended),
    ] {
        page.counter(name, help, &[], count as f64);
    }
    let DiskStats { free_bytes, size_bytes, reserve_bytes, has_room, flush_times } = snapshot.disk;
    for (name, help, value) in [
        ("disk_free_bytes", "Free space on the data folder's file system.", free_bytes),
        ("disk_size_bytes", "The size of that file system.", size_bytes),
        ("disk_reserve_bytes", "The free space that the server keeps in reserve.", reserve_bytes),
        ("disk_has_room", "0 while the disk is full or its log is blocked.", has_room.into()),
    ] {
        page.gauge(name, help, &[], value as f64);
    }
    let help = "The time to write and flush one batch of the log.";
    page.histogram("disk_flush_seconds", help, &[], &flush_times);
    let help = "The memory that its replicas' keys may take together.";
    page.gauge("store_memory_limit_bytes", help, &[], snapshot.memory_limit_bytes as f64);
    add_map(&mut page, &snapshot.map);
    snapshot
        .replicas
        .iter()
        .for_each(|replica| add_replica(&mut page, replica, snapshot.memory_limit_bytes));
    add_read_copies(&mut page, &snapshot.read_copies);
    page.to_string()
}

fn add_read_copies(page: &mut Page, stats: &CopyStats) {
    for (name, help, count) in [
        ("copy_applied_entries", "Entries that its read copies have applied.", stats.applied),
        ("copy_fed_entries", "Entries that its voters have given to read copies.", stats.fed),
        ("copy_fills", "Times that it has begun to fill a read copy.", stats.fills),
        ("copy_filled_bytes", "What those fills have brought.", stats.filled_bytes),
    ] {
        page.counter(name, help, &[], count as f64);
    }
    for (outcome, count) in [("answered", stats.answered), ("passed_on", stats.passed_on)] {
        let help = "Calls that its read copies have answered, or left to voters.";
        page.counter("copy_reads", help, &[("outcome", outcome)], count as f64);
    }
    for copy in &stats.copies {
        let (shard, is) = (copy.shard.to_string(), |state| u64::from(copy.state == state));
        for (name, help, value) in [
            ("copy_serving", "1 while the read copy answers reads.", is(CopyState::Serving)),
            (
                "copy_lacks_memory",
                "1 while it is empty for lack of memory.",
                is(CopyState::NoMemory),
            ),
            ("copy_applied_index", "The last log entry that it applied.", copy.applied),
            ("copy_keys", "Keys that it holds.", copy.keys),
            ("copy_memory_bytes", "Memory that it takes.", copy.memory_bytes),
        ] {
            page.gauge(name, help, &[("cache", &copy.cache), ("shard", &shard)], value as f64);
        }
    }
}

fn add_map(page: &mut Page, map: &MapState) {
    let help = "Always 1. Its label tells one cluster of the store from another.";
    page.gauge("store_info", help, &[("store", &map.cluster)], 1.0);
    page.gauge("map_version", "The version of the shard map in use.", &[], map.version as f64);
    let source = [("source", if map.is_in_etcd { "etcd" } else { "file" })];
    let help = "1 while the shard map's source can be read, and is not behind this server's copy.";
    page.gauge("map_source_up", help, &source, map.is_current.into());
}

fn add_replica(page: &mut Page, replica: &ReplicaStatus, limit_bytes: u64) {
    let shard = replica.shard.to_string();
    let labels = [("cache", &*replica.cache), ("shard", &shard)];
    let mut add = |name: &str, help, value: u64| {
        page.gauge(&format!("replica_{name}"), help, &labels, value as f64)
    };
    add("ready", "1 once it has caught up.", replica.ready.into());
    add("leads", "1 while it leads its shard.", replica.leads.into());
    add("problem", "1 while `oncue shard status` has advice.", replica.problem.is_some().into());
    add("term", "The term of its last entry, which rises with elections.", replica.log_end.0);
    add("applied_index", "The last log entry applied.", replica.applied);
    add("lag_entries", "Entries known to be committed and not yet applied.", replica.lag);
    add("volatile", "1 if its cache evicts.", replica.is_volatile.into());
    add("keys", "Keys held.", replica.keys);
    add("memory_bytes", "Memory that its keys take.", replica.memory_bytes);
    let quota_bytes = replica.quota_bytes.unwrap_or(u64::MAX).min(limit_bytes);
    add("quota_bytes", "The most that they may take.", quota_bytes);
    let help = "Keys that its shard has evicted.";
    page.counter("replica_evictions", help, &labels, replica.evictions as f64);
}
