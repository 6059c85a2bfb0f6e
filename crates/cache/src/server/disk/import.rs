//! Makes the data folders of a cluster that begins with keys, much faster than it could write them.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use oncue_store::{Epoch, InvalidWrite, Save, Snapshot, Table};
use parking_lot::Mutex;

use super::folder::snapshot_path;
use super::identity::Identity;
use super::log::Log;
use super::stamp::{Stamp, Stamped};
use super::{owner, records, snapshots};
use crate::server::records::Records;
use crate::{CacheEntry, Error, ShardMap};

/// Founds every shard of `map` in new data folders, one for each of its servers, with the keys that
/// `fill` puts in the table of that cache and shard. Servers then start on them as after a power
/// cut. If it fails or the machine crashes, delete the folders.
///
/// Those of a shard's replicas that are on one file system share its first snapshot.
pub fn import(
    map: &ShardMap,
    data_dirs: &[PathBuf],
    fill: impl Fn(&str, usize, &mut Table) -> Result<(), InvalidWrite> + Sync,
) -> Result<(), Error> {
    map.check()?;
    if data_dirs.len() != map.servers.len() {
        return Err(Error::Invalid("give one data folder for each server of the map".into()));
    }
    if let Some(cache) = map.caches.iter().find(|cache| cache.is_volatile()) {
        let advice = "add it once the cluster runs";
        return Err(Error::Invalid(format!("{} keeps no keys on disk; {advice}", cache.name)));
    }
    let folders: Vec<_> =
        data_dirs.iter().map(|it| Folder::create(it)).collect::<Result<_, _>>()?;
    let shards =
        map.caches.iter().flat_map(|it| (0..it.shards.len()).map(move |shard| (it, shard)));
    let shards = Mutex::new(shards);
    let work = || {
        std::iter::from_fn(|| shards.lock().next()).try_for_each(|(cache, shard)| {
            let mut table = Table::new(rand::random());
            fill(&cache.name, shard, &mut table)
                .map_err(|error| Error::Invalid(format!("in {}, {error}", cache.name)))?;
            write_shard(map, (cache, shard), table, &folders)
        })
    };
    std::thread::scope(|scope| {
        let count = std::thread::available_parallelism().map_or(1, usize::from);
        let threads: Vec<_> = (0..count).map(|_| scope.spawn(work)).collect();
        threads.into_iter().try_for_each(|thread| {
            thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    })?;
    folders.iter().zip(&map.servers).try_for_each(|(Folder { path, log }, server)| {
        owner::keep(path, &Identity::of_owner(&map.cluster, &server.name).raised_to(map.format()));
        Stamp::open(path)?
            .0
            .save(Stamped { flushes: log.flushes(), is_open: false })
            .and_then(|()| records::save(path, &Records::default(), &Default::default()))
            .and_then(|_| super::folder::flush(path))
            .map_err(Error::at(path))
    })
}

struct Folder<'a> {
    path: &'a Path,
    log: Log,
}

impl<'a> Folder<'a> {
    fn create(path: &'a Path) -> Result<Self, Error> {
        if fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_some()) {
            let path = path.display();
            return Err(Error::Invalid(format!("{path} is not empty; import into a new folder")));
        }
        oncue_files::claim_folder(path).map_err(Error::at(path))?;
        fs::create_dir_all(path.join("snapshots")).map_err(Error::at(path))?;
        Ok(Self { path, log: Log::open(&path.join("log")).map_err(Error::at(path))? })
    }
}

fn write_shard(
    map: &ShardMap,
    (cache, shard): (&CacheEntry, usize),
    table: Table,
    folders: &[Folder],
) -> Result<(), Error> {
    let (shard_id, servers) = (map.shard_id(cache, shard), &cache.shards[shard]);
    let snapshot = Snapshot::first(table, cache.epoch(shard).max(Epoch::FIRST));
    let save = Save::beside_first(&snapshot);
    let first = snapshot_path(folders[servers[0]].path, shard_id);
    snapshots::write_paced(&first, (shard_id, map.format()), snapshot, || false, || false)
        .map_err(Error::at(&first))?;
    for Folder { path, log } in servers.iter().map(|&server| &folders[server]) {
        // A server replaces a snapshot and never changes one, so they can be links to one file.
        let own = snapshot_path(path, shard_id);
        if own != first {
            share(&first, &own).map_err(Error::at(&own))?;
        }
        log.write([(shard_id, &save)].into_iter()).map_err(Error::at(path))?;
    }
    Ok(())
}

fn share(first: &Path, own: &Path) -> io::Result<()> {
    match fs::hard_link(first, own) {
        Err(error) if error.kind() == io::ErrorKind::CrossesDevices => {
            fs::copy(first, own).and_then(|_| File::open(own)?.sync_all())
        }
        linked => linked,
    }
}
