//! Reading the keys out of any copy that the store keeps. Nothing in it is changed.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use oncue_store::{Epoch, Seen, Snapshot, Value};

use super::folder::{MAP_FILE, is_corruption, snapshot_path};
use super::log::SERVER_GROUP;
use super::remains::{Remains, Replayed};
use super::rescue::Findings;
use super::salvage::{Salvage, ShardLog, log_files};
use super::{identity, owner, proof, snapshots, stamp};
use crate::{Error, ShardMap};

/// The keys in a stopped server's data folder, or in one of the things inside its `set-aside/` or
/// `damaged/`.
///
/// Each value has the time to live that it has left. Some values of a damaged copy may be ones that
/// the cache never held, and so may those of a log's last writes, since a replica learns only later
/// that one was saved. They are given apart, as [`Export::doubtful_values`].
#[derive(Default)]
pub struct Export {
    /// What could not be read, in an operator's words. Unless this is empty, keys may be missing,
    /// or have values that were later changed.
    pub gaps: Vec<String>,
    /// Each with its number and its cache's count of shards, if a map names it.
    shards: Vec<(Option<Place>, Replayed)>,
    places: BTreeMap<u64, Place>,
    /// Only the log's history is wanted, so most of a snapshot need not be read.
    skips_keys: bool,
    memory_dir: Option<PathBuf>,
    caches: BTreeMap<u64, String>,
    seats: identity::Seats,
    /// How many of the replicas knew that they lacked writes.
    lost: usize,
}

/// How the name of an empty file in a copy begins. A term and an index follow.
const COMMITTED: &str = "committed-";
/// A second log in a copy that was mended, with the entries after that one.
pub(super) const UNCONFIRMED: &str = "unconfirmed";

/// A shard's number, and how many shards its cache has.
type Place = (usize, usize);

impl Export {
    /// A server's folder or log has all its caches, and `cache` must then say which one to read.
    pub fn read(path: &Path, cache: Option<&str>) -> Result<Self, Error> {
        Self::read_with_memory_dir(path, cache, Path::new("/dev/shm"))
    }

    /// The same, for a server with another [`memory_dir`](crate::ServerConfig::memory_dir). The
    /// count of flushes there shows whether its folder is an old copy.
    pub fn read_with_memory_dir(
        path: &Path,
        cache: Option<&str>,
        memory_dir: &Path,
    ) -> Result<Self, Error> {
        let mut export = Self { memory_dir: Some(memory_dir.into()), ..Self::default() };
        let path = &path.canonicalize().map_err(Error::at(path))?;
        let shards = if path.join("log").is_dir() || path.join("snapshots").is_dir() {
            export.read_folder(path)?
        } else if path.is_dir() {
            export.read_damaged_log(path).map_err(Error::at(path))?
        } else {
            let shard = shard_of(path).map(|id| export.read_lone_snapshot(path, id));
            Vec::from_iter(shard.transpose().map_err(Error::at(path))?)
        };
        if shards.is_empty() {
            return Err(Error::Invalid(format!(
                "{} has no replica; name a stopped server's data folder, or something inside its \
                 set-aside/ or damaged/",
                path.display()
            )));
        }
        let mut caches = std::mem::take(&mut export.caches);
        for (shard_id, cache, place) in shards_in_map_near(path) {
            caches.insert(shard_id, cache);
            export.places.insert(shard_id, place);
        }
        let cache_of = |(shard_id, ..): &Shard| caches.get(shard_id).map(String::as_str);
        let names = BTreeSet::from_iter(shards.iter().filter_map(cache_of));
        let nameless = shards.iter().filter(|shard| cache_of(shard).is_none()).count();
        if cache.map_or(names.len() > 1, |cache| nameless == 0 && !names.contains(cache)) {
            let (path, names) = (path.display(), Vec::from_iter(names).join(", "));
            return Err(Error::Invalid(format!("{path} has the caches {names}; name one of them")));
        }
        if nameless > 0 && (cache.is_some() || shards.len() > 1) {
            let fate = if cache.is_some() { "left out" } else { "mixed with the others" };
            export.gaps.push(format!(
                "nothing says which cache {nameless} of its shards are of, so their keys are \
                 {fate}; put the cluster's map beside the copy, as {MAP_FILE}"
            ));
        }
        for shard in shards {
            if cache.is_none() || cache == cache_of(&shard) {
                export.replay(shard.0, shard.1, shard.2);
            }
        }
        if let lost @ 1.. = export.lost {
            export.gaps.push(format!(
                "{lost} of its replicas had an empty, damaged or old disk, and had not caught up; \
                 export the other servers too, and what is in damaged/ and set-aside/. A volatile \
                 cache always looks so, since it keeps no keys on disk"
            ));
        }
        if let count @ 1.. = export.shards.iter().filter(|it| it.1.has_unconfirmed()).count() {
            export.gaps.push(format!(
                "{count} of its replicas had not learnt whether their last writes were saved"
            ));
        }
        if let count @ 1.. = export.doubtful_values().count() {
            export.gaps.push(format!("{count} values are doubtful"));
        }
        Ok(export)
    }

    /// Where the log of one folder in `set-aside/` ends, unless any of it is missing.
    pub(in crate::server) fn end_of(folder: &Path) -> Option<(Epoch, Seen)> {
        let mut export = Self { skips_keys: true, ..Self::default() };
        let [(shard_id, snapshot, log)] = export.read_folder(folder).ok()?.try_into().ok()?;
        export.replay(shard_id, snapshot, log);
        export.gaps.is_empty().then(|| export.shards[0].1.recovery().end())
    }

    /// Every key that is still there, with a value that the cache held and the time that it has
    /// left now. If a key comes twice, the later value is the newer.
    pub fn into_values(self) -> impl Iterator<Item = (Vec<u8>, Value)> {
        self.into_placed_values().map(|(_, key, value)| (key, value))
    }

    /// The same, each after its shard's number and its cache's count of shards. A writer may have
    /// chosen a shard other than the key's own. Only a map beside the copy says which shard it is.
    pub fn into_placed_values(self) -> impl Iterator<Item = (Option<Place>, Vec<u8>, Value)> {
        let now = crate::server::wall_clock::read();
        self.shards.into_iter().flat_map(move |(place, shard)| {
            shard.into_values(now).map(move |(key, value)| (place, key, value))
        })
    }

    /// The values that the cache may have held, or may never have: those of writes that may not
    /// have been saved, or whose outcome depends on what is lost, of records that a client's value
    /// could have passed for, and those that a flush has left in doubt. If a key comes twice, the
    /// later value is the likelier.
    pub fn doubtful_values(&self) -> impl Iterator<Item = (Vec<u8>, Value)> {
        self.placed_doubtful_values().map(|(_, key, value)| (key, value))
    }

    /// The same, as in [`Self::into_placed_values`].
    pub fn placed_doubtful_values(&self) -> impl Iterator<Item = (Option<Place>, Vec<u8>, Value)> {
        let now = crate::server::wall_clock::read();
        self.shards.iter().flat_map(move |(place, shard)| {
            shard.doubtful_values(now).map(|(key, value)| (*place, key, value))
        })
    }

    fn read_folder(&mut self, folder: &Path) -> Result<Vec<Shard>, Error> {
        let lock = File::open(folder).map_err(Error::at(folder))?;
        if super::folder::lock(|| lock.try_lock_shared()).is_err() {
            let folder = folder.display();
            return Err(Error::Invalid(format!("a server is using {folder}; stop it first")));
        }
        let (stamped, log) = (stamp::read(folder)?, folder.join("log"));
        let mut salvage = Salvage::of_log(&log).map_err(Error::at(&log))?;
        identity::check_format(salvage.identity.as_deref(), folder)?;
        let findings = Findings::of(&log, stamped).map_err(Error::at(&log))?;
        let last = salvage.last_flush;
        // No server has started on a copy in `set-aside/`, so it has no series and no stamp. It
        // needs none, since its first flush comes after all its entries.
        let is_set_aside = last.count.series == 0 && stamped.is_none();
        if last.count.flushes == 0
            || !is_set_aside
                && findings
                    .has_lost_writes(last, self.proved_flushes(folder, &salvage).unwrap_or(0))
        {
            let problem = match stamped {
                Some(_) => "has lost its end, or is an old copy",
                None => "may have lost its end, and no sound stamp says how long it was",
            };
            self.gaps.push(format!("{} {problem}", log.display()));
        }
        salvage.has_a_gap |= findings.has_a_gap;
        let mut logs = self.take_log(salvage, !findings.is_damaged());
        let snapshots = folder.join("snapshots").read_dir().into_iter().flatten().flatten();
        let paths = snapshots.map(|entry| entry.path()).filter(|path| path.extension().is_none());
        paths.filter_map(|path| shard_of(&path)).for_each(|id| _ = logs.entry(id).or_default());
        let commit = noted_commit(folder).filter(|_| is_set_aside);
        logs.values_mut().for_each(|log| log.noted_commit = commit);
        if is_set_aside {
            let path = folder.join(UNCONFIRMED);
            let mut unconfirmed = Salvage::of_log(&path).map_err(Error::at(&path))?.shards;
            for (id, log) in &mut logs {
                log.entries.extend(unconfirmed.remove(id).unwrap_or_default().entries);
            }
        }
        let with_snapshot = |(id, log)| {
            let path = snapshot_path(folder, id);
            Ok((id, self.read_snapshot(&path, id).map_err(Error::at(&path))?, log))
        };
        logs.into_iter().map(with_snapshot).collect()
    }

    /// The count that the folder's server would find in memory, if it started now.
    fn proved_flushes(&self, folder: &Path, log: &Salvage) -> Option<u64> {
        let owner = log.identity.clone().or_else(|| owner::read(folder))?;
        let ((cluster, server), user) = (identity::names(&owner)?, folder.metadata().ok()?.uid());
        proof::peek_flushes(self.memory_dir.as_ref()?, user, &cluster, &server)
    }

    /// Such a copy begins at the damage. What came before is in its server's own folder, for as
    /// long as the shards stay stopped.
    fn read_damaged_log(&mut self, copy: &Path) -> io::Result<Vec<Shard>> {
        let (kept, folder) = (log_files(copy)?, copy.join("../.."));
        let first_kept = Salvage::read(kept.get(..1).unwrap_or_default())?.first_tally;
        let is_earlier = |path: &PathBuf| {
            let last = Salvage::read(std::slice::from_ref(path)).map(|it| it.last_tally);
            let pair = last.ok().flatten().zip(first_kept);
            pair.is_some_and(|(it, kept)| it.log_id == kept.log_id && it.flushes < kept.flushes)
        };
        let own = log_files(&folder.join("log")).unwrap_or_default();
        let paths = Vec::from_iter(own.into_iter().filter(is_earlier).chain(kept));
        let logs = self.take_log(Salvage::read(&paths)?, false);
        if self.gaps.is_empty() {
            // It has no stamp by which a lost end would show.
            self.gaps.push(format!("{} was kept because it is damaged", copy.display()));
        }
        let with_snapshot = |(id, log): (u64, ShardLog)| {
            let snapshot = snapshots::read(&snapshot_path(&folder, id), id, rand::random());
            let leads_to_log = |it: &Snapshot| it.leads_to(&log.entries, log.promises);
            (id, Remains::Whole(snapshot.ok().flatten().filter(leads_to_log)), log)
        };
        Ok(logs.into_iter().map(with_snapshot).collect())
    }

    /// Its date is at each end. If both are lost, the log of the folder around it may have one.
    /// But log time begins again at a founding, and nothing left says which one the keys are of.
    fn read_lone_snapshot(&mut self, path: &Path, shard_id: u64) -> io::Result<Shard> {
        let mut snapshot = self.read_snapshot(path, shard_id)?;
        if snapshot.fullest().is_some_and(|it| it.lacks_start() && !it.has_date()) {
            let log = Salvage::of_log(&path.with_file_name("../log")).ok();
            let promises = log.and_then(|log| log.shards.get(&shard_id)?.promises);
            promises.inspect(|promises| snapshot.take_date_of(promises));
            let has_date = snapshot.fullest().is_some_and(Snapshot::has_date);
            let doubt = if has_date { ", if its shard was founded anew since" } else { "" };
            self.gaps.push(format!(
                "its date is lost, so expired keys are back, and every expiry is too late{doubt}"
            ));
        }
        Ok((shard_id, snapshot, ShardLog::default()))
    }

    fn take_log(&mut self, mut salvage: Salvage, is_torn: bool) -> BTreeMap<u64, ShardLog> {
        let damaged = salvage.damaged.iter().filter(|_| !is_torn);
        self.gaps.extend(damaged.map(|path| format!("{} is damaged", path.display())));
        if salvage.has_a_gap {
            self.gaps.push("a file of the log is missing, or has lost its end".into());
        }
        (self.caches, self.seats) = identity::replicas(&salvage.identity.unwrap_or_default());
        let is_used = |log: &ShardLog| log.promises.is_some() || !log.entries.is_empty();
        salvage.shards.retain(|&id, log| id != SERVER_GROUP && is_used(log));
        salvage.shards
    }

    fn read_snapshot(&mut self, path: &Path, shard_id: u64) -> io::Result<Remains> {
        let chunks_max = if self.skips_keys { 1 } else { usize::MAX };
        match snapshots::read_start(path, (shard_id, rand::random()), chunks_max) {
            Err(error) if is_corruption(&error) => {
                self.gaps.push(format!("{} is damaged", path.display()));
                let (proved, guessed) = snapshots::salvage(path)?;
                Ok(Remains::Damaged { proved, guessed })
            }
            result => result.map(Remains::Whole),
        }
    }

    fn replay(&mut self, shard_id: u64, snapshot: Remains, log: ShardLog) {
        let replayed = Replayed::new(snapshot, log);
        if !replayed.has_whole_log {
            self.gaps.push(format!("some of the log of the shard {shard_id:016x} is missing"));
        }
        let seat = self.seats.get(&shard_id).copied();
        self.lost += usize::from(replayed.recovery().had_lost_data(seat));
        self.shards.push((self.places.get(&shard_id).copied(), replayed));
    }
}

type Shard = (u64, Remains, ShardLog);

/// Says in a `copy` which entry its replica knew to be committed, which its log may not show.
pub(super) fn note_commit(copy: &Path, (term, index): (u64, u64)) -> io::Result<()> {
    File::create(copy.join(format!("{COMMITTED}{term}-{index}")))?;
    super::folder::flush(copy)
}

fn noted_commit(copy: &Path) -> Option<(u64, u64)> {
    copy.read_dir().ok()?.flatten().find_map(|entry| {
        let name = entry.file_name();
        let (term, index) = name.to_str()?.strip_prefix(COMMITTED)?.split_once('-')?;
        term.parse().ok().zip(index.parse().ok())
    })
}

/// The cache and the place of each shard, by the map in a folder around `path`. A shard's id is a
/// hash of its cluster and cache, so a wrong map only names none.
fn shards_in_map_near(path: &Path) -> Vec<(u64, String, Place)> {
    let mut caches = Vec::new();
    // A snapshot in a copy that is set aside lies deepest.
    for map in path.ancestors().take(5).filter_map(|it| ShardMap::load(&it.join(MAP_FILE)).ok()) {
        for cache in &map.caches {
            let count = cache.shards.len();
            let name = |shard| (map.shard_id(cache, shard), cache.name.clone(), (shard, count));
            caches.extend((0..count).map(name));
        }
    }
    caches
}

/// A snapshot, and any copy of a replica, is named after its shard.
pub(super) fn shard_of(path: &Path) -> Option<u64> {
    u64::from_str_radix(path.file_name()?.to_str()?.get(..16)?, 16).ok()
}

/// The keys of an [`Export`] of one folder in `set-aside/`. It is an error if that has gaps.
pub fn read_set_aside(folder: &Path) -> Result<impl Iterator<Item = (Vec<u8>, Value)>, Error> {
    let export = Export::read(folder, None)?;
    match export.gaps.first() {
        Some(gap) => Err(Error::Invalid(format!("{gap}; `oncue shard export` reads the rest"))),
        None => Ok(export.into_values()),
    }
}
