//! Opening a data folder, and what a running server asks of it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use oncue_store::{
    Epoch, Estate, Promises, Recovery, Save, Settings, Snapshot, decode_record, format_of_entry,
    format_of_snapshot,
};

use super::folder::{self, MAP_FILE, dated, free_bytes, is_corruption, snapshot_path};
use super::identity::{self, Identity};
use super::log::Log;
use super::proof::Proof;
use super::stamp::{Stamp, Stamped};
use super::{log_id, owner, rescue, snapshots, spare};
use crate::server::config::ServerConfig;
use crate::server::fatal::exit;
use crate::server::holding::Holding;
use crate::{Error, ShardMap};

const CONFIRMED_FILE: &str = "confirmed";

pub(in crate::server) const OTHER_FOUNDING: &str = "the data folder and the map are of different foundings \
    of the cluster; if it was wiped and founded again, give this server an empty folder, and if \
    not, the right map";

/// What a map changes in the folder.
pub(in crate::server) struct Change {
    pub(super) identity: Identity,
    /// The shards that leave, by their ids.
    pub(in crate::server) departures: Vec<u64>,
}

/// What the replicas that leave had in memory, by their shards' ids.
pub(in crate::server) type Estates = BTreeMap<u64, Box<Estate>>;

/// What is known of the folder's copy of the map.
#[derive(Clone, Copy, Default)]
pub(in crate::server) struct SavedMap {
    /// `None` while the copy is being replaced, and after that has failed.
    pub(in crate::server) digest: Option<u64>,
    pub(in crate::server) is_complete: bool,
    /// It was complete until a start that could not prove the disk current.
    pub(in crate::server) was_complete: bool,
}

/// An open data folder. No other process can open it meanwhile.
pub(in crate::server) struct Disk {
    pub(in crate::server) log: Log,
    /// It is just as the last process left it.
    pub(super) is_proved: bool,
    pub(super) folder: PathBuf,
    owner: Identity,
    /// Held while the identity is replaced, which a new map and a new format both do.
    identifying: parking_lot::Mutex<()>,
    pub(super) reserve_bytes: u64,
    /// The shards that should have a snapshot on the disk, each with its size.
    pub(super) with_snapshots: parking_lot::Mutex<BTreeMap<u64, u64>>,
    pub(super) log_was_damaged: bool,
    /// What [`MAP_FILE`] holds, if that is a map. A large one is slow to parse.
    pub(super) kept_map: parking_lot::Mutex<Option<ShardMap>>,
    pub(super) setting_aside: parking_lot::Mutex<()>,
    pub(super) saved_map: parking_lot::Mutex<SavedMap>,
    /// How long each batch of saves took to write and flush, with its stamp.
    pub(in crate::server) flush_times: parking_lot::Mutex<oncue::Times>,
    /// The folder itself, locked. It is the last field, so it is held until the log is closed.
    pub(super) lock: File,
}

impl Disk {
    /// Makes it if need be, and checks the log. Each shard's data is read by [`Disk::recover`].
    pub(in crate::server) fn open(config: &ServerConfig) -> Result<Self, Error> {
        let folder = config.data_dir.clone();
        let lock = oncue_files::claim_folder(&folder).map_err(Error::at(&folder))?;
        fs::create_dir_all(folder.join("snapshots")).map_err(Error::at(&folder))?;
        folder::lock(|| lock.try_lock()).map_err(|error| match error.kind() {
            io::ErrorKind::ResourceBusy => Error::Invalid(format!(
                "another server is using {}; stop that one, or give this one a folder of its own",
                folder.display()
            )),
            _ => Error::at(&folder)(error),
        })?;
        // Before anything is changed. The log of another release would look damaged, and what is
        // left of a damaged log once it is open may not say whose it was.
        let log_folder = folder.join("log");
        let is_ours = owner::check(config)?;
        spare::give_up_spare_if_needed(&folder, free_bytes(&lock), config.disk_reserve_bytes);
        let owner = Identity::of_owner(&config.map.cluster, &config.name);
        if is_ours {
            owner::keep(&folder, &owner);
        }
        let (stamp, stamped) = Stamp::open(&folder)?;
        let findings = rescue::keep_damaged_log(&folder, stamped)?;
        // The library is about to cut off the filler, without which an open stamp means a loss.
        if let Some(flushes) = findings.stamped.filter(|_| stamped.is_some_and(|it| it.is_open)) {
            stamp.save(Stamped { flushes, is_open: false }).map_err(Error::at(&folder))?;
        }
        let open = || Log::open(&log_folder).map_err(Error::at(&log_folder));
        let gap = || io::Error::new(io::ErrorKind::InvalidData, "a file has lost its end");
        let opened = if findings.has_a_gap { Err(Error::at(&log_folder)(gap())) } else { open() };
        let (log, was_set_aside) = match opened {
            Err(Error::File { cause, .. }) if is_corruption(&cause) => {
                set_aside(&folder, &log_folder, &cause)?;
                (open()?, true)
            }
            log => (log?, false),
        };
        // The library also reads the pairs of a batch whose entries have rotted.
        identity::check_owner(log.identity().as_deref(), config)?;
        let (has_lost, is_proved) =
            compare_with_records(&log, &findings, config).map_err(Error::at(&log_folder))?;
        let log_was_damaged = has_lost || was_set_aside;
        // Or a power cut could leave a stamp that counts the flushes of a log which has no name.
        lock.sync_all().map_err(Error::at(&folder))?;
        // What a killed process wrote may not be on the disk yet, so only a flush makes it count.
        let flushed = log.sync();
        log.tail.stamper.keep_in(stamp);
        if let Err(error) = flushed.and_then(|()| log.tail.stamper.save(false)) {
            tracing::warn!("cannot write the stamp in {}: {error}", folder.display());
        }
        log.fill_ahead();
        // The new folders must survive a power cut along with what goes into them. So must a
        // snapshot that a killed process had only renamed, since the log may now be cut back to it.
        folder::flush(&folder.join("snapshots")).map_err(Error::at(&folder))?;
        let parent = folder.join("..");
        File::open(&parent)
            .map_or(Ok(()), |parent| parent.sync_all())
            .map_err(Error::at(&parent))?;
        let reserve_bytes = config.disk_reserve_bytes;
        Ok(Self {
            log,
            is_proved,
            kept_map: ShardMap::load(&folder.join(MAP_FILE)).ok().into(),
            folder,
            owner,
            identifying: ().into(),
            reserve_bytes,
            with_snapshots: Default::default(),
            log_was_damaged,
            setting_aside: ().into(),
            saved_map: Default::default(),
            flush_times: Default::default(),
            lock,
        })
    }

    /// Comes once the log names this server, so that a start that is refused claims no data.
    pub(in crate::server) fn keep_owner(&self) {
        owner::keep(&self.folder, &self.owner.raised_to(self.log.format()));
        log_id::keep(&self.folder, self.log.id());
    }

    /// See [`Log::begin_proof`].
    pub(in crate::server) fn begin_proof(&self) -> Result<(), Error> {
        self.log.begin_proof().map_err(Error::at(&self.folder))
    }

    /// Whether rot in the last batch would be noticed without [`Disk::secure_end`]. A flush that
    /// the disk undoes would not.
    pub(in crate::server) fn shows_own_end(&self) -> bool {
        self.log.tail.stamper.is_open()
    }

    /// Flushes the stamp. Until then the loss of the last batches could pass for a write that a
    /// power cut tore.
    pub(in crate::server) fn secure_end(&self) -> io::Result<()> {
        self.log.secure_end()
    }

    /// Makes ready for the next batches. It is best called when nobody waits.
    pub(in crate::server) fn fill_ahead(&self) {
        self.log.fill_ahead();
    }

    /// Closes the stamp at the log's count, as [`Disk::secure_end`] does where there is no filler.
    #[cfg(test)]
    pub(super) fn stamp(&self) -> io::Result<()> {
        self.log.tail.stamper.save(false)
    }

    /// Checks that the folder may be used with `map`, and changes nothing. An earlier change that
    /// is `unsaved` counts as carried out.
    pub(in crate::server) fn plan(
        &self,
        server: &str,
        map: &ShardMap,
        holdings: &[Holding],
        unsaved: Option<&Change>,
    ) -> Result<Change, Error> {
        let identity = Identity::new(server, map, holdings);
        let is_blank = |shard_id| {
            self.log.promises(shard_id).is_none_or(|promises| promises.epoch().number == 0)
                && self.log.first_index(shard_id).is_none()
                && matches!(self.snapshot_path(shard_id).try_exists(), Ok(false))
        };
        let saved = unsaved.map(|it| it.identity.to_bytes()).or_else(|| self.log.identity());
        let departures = identity.check(saved.as_deref(), map, &self.folder, is_blank)?;
        // Those that leave count too, since the map of another founding could also send one away.
        let is_foreign = |(shard_id, epoch): (u64, Epoch)| {
            epoch.is_foreign_to(self.log.promises(shard_id).unwrap_or_default().epoch())
        };
        if identity.epochs(saved.as_deref(), map).into_iter().any(is_foreign) {
            return Err(Error::Invalid(format!("in {}, {OTHER_FOUNDING}", self.folder.display())));
        }
        Ok(Change { identity, departures })
    }

    /// Whether the kept map came from etcd, and the disk has provably not gone back since. It is
    /// then the last that this server used.
    pub(in crate::server) fn has_last_map_from_etcd(&self) -> bool {
        let has_copy = self.kept_map.lock().is_some();
        self.is_proved && has_copy && self.folder.join(CONFIRMED_FILE).exists()
    }

    /// Comes before [`Disk::carry_out`], or the next start might have only an older map.
    pub(in crate::server) fn keep_map(
        &self,
        map: &ShardMap,
        is_confirmed: bool,
    ) -> Result<(), Error> {
        let mark = self.folder.join(CONFIRMED_FILE);
        let is_from_etcd = is_confirmed && map.etcd.is_some();
        // The mark needs no flush, since it counts for nothing after a reboot.
        if !is_from_etcd && mark.try_exists().map_err(Error::at(&mark))? {
            fs::remove_file(&mark).map_err(Error::at(&mark))?;
        }
        self.replace_map(map)?;
        if is_from_etcd && !mark.exists() {
            // Without it, the next start only waits for etcd before it says that it is ready.
            let _ = oncue_files::replace(&mark, |_| Ok(()));
        }
        Ok(())
    }

    /// As [`Disk::keep_map`], but a server that has no room for the copy goes without for now.
    /// `change` is then one write, after which an older map is refused. Returns whether it is kept.
    pub(in crate::server) fn keep_map_if_room(
        &self,
        map: &ShardMap,
        is_confirmed: bool,
        change: &Change,
    ) -> Result<bool, Error> {
        use io::ErrorKind::{NotFound, QuotaExceeded, StorageFull};
        match self.keep_map(map, is_confirmed) {
            Err(Error::File { path, cause })
                if matches!(cause.kind(), StorageFull | QuotaExceeded)
                    && change.departures.is_empty() =>
            {
                tracing::warn!("cannot write {}, and goes on without: {cause}", path.display());
                // The copy that stays is no longer the last map that this server used.
                let mark = self.folder.join(CONFIRMED_FILE);
                match fs::remove_file(&mark) {
                    Err(error) if error.kind() == NotFound => Ok(false),
                    removed => removed.map(|()| false).map_err(Error::at(&mark)),
                }
            }
            kept => kept.map(|()| true),
        }
    }

    pub(in crate::server) fn has_carried_out(&self, change: &Change) -> bool {
        self.log.identity() == Some(change.identity.in_folder_of(self.log.format()).to_bytes())
    }

    /// No departing replica may be running. A crash between two steps leaves the rest for the next
    /// start.
    pub(in crate::server) fn carry_out(&self, change: &Change) -> Result<(), Error> {
        self.carry_out_with(change, Estates::new())
    }

    /// The same, if departing replicas ran until now.
    pub(in crate::server) fn carry_out_with(
        &self,
        change: &Change,
        mut estates: Estates,
    ) -> Result<(), Error> {
        for &shard_id in &change.departures {
            let path = self.snapshot_path(shard_id);
            let has_snapshot = path.try_exists().map_err(Error::at(&path))?;
            let estate = estates.remove(&shard_id);
            if has_snapshot || self.log.first_index(shard_id).is_some() || estate.is_some() {
                let copy = self.set_replica_aside(shard_id, true);
                let copy = copy.map_err(Error::at(&self.folder))?;
                estate.into_iter().for_each(|estate| self.mend_copy(&copy, *estate));
            }
            self.with_snapshots.lock().remove(&shard_id);
            self.log.erase(shard_id).map_err(Error::at(&self.folder))?;
            if has_snapshot {
                // Or a power cut could bring it back, once the identity no longer names it.
                let flush = |()| folder::flush(&self.folder.join("snapshots"));
                fs::remove_file(&path).and_then(flush).map_err(Error::at(&path))?;
            }
        }
        let _identifying = self.identifying.lock();
        self.save_identity(&change.identity).map_err(Error::at(&self.folder))
    }

    /// It never lowers the folder's format.
    fn save_identity(&self, identity: &Identity) -> io::Result<()> {
        if identity.format > self.log.format() {
            // An earlier release looks there before it changes anything.
            owner::keep(&self.folder, &self.owner.raised_to(identity.format));
        }
        self.log.set_identity(identity.in_folder_of(self.log.format()).to_bytes())
    }

    /// Keeps out the releases that would misread what is about to be saved. A leader may send that
    /// before this server's own map has the format.
    fn raise_to(&self, format: u32) -> io::Result<()> {
        if format <= self.log.format() {
            return Ok(());
        }
        let _identifying = self.identifying.lock();
        let saved = self.log.identity().and_then(|it| decode_record::<Identity>(&it).ok());
        self.save_identity(&saved.as_ref().unwrap_or(&self.owner).in_folder_of(format))
    }

    /// As [`Log::write`], once the folder has the entries' format.
    pub(in crate::server) fn save<'a>(
        &self,
        saves: impl Iterator<Item = (u64, &'a Save)> + Clone,
    ) -> io::Result<()> {
        // Only a folder that can still rise pays for the look.
        if self.log.format() < crate::newest_format() {
            let entries = saves.clone().flat_map(|(_, save)| &save.entries);
            self.raise_to(entries.map(format_of_entry).fold(0, u32::max))?;
        }
        self.log.write(saves)
    }

    pub(in crate::server) fn log_folder(&self) -> PathBuf {
        self.folder.join("log")
    }

    pub(super) fn snapshot_path(&self, shard_id: u64) -> PathBuf {
        snapshot_path(&self.folder, shard_id)
    }

    /// Reads back whatever there is of one shard.
    pub(in crate::server) fn recover(
        &self,
        shard_id: u64,
        settings: Settings,
    ) -> Result<Recovery, Error> {
        let path = self.snapshot_path(shard_id);
        let (snapshot, damaged) = match snapshots::read(&path, shard_id, settings.initial.seed()) {
            Err(cause) if is_corruption(&cause) => {
                set_aside(&self.folder, &path, &cause).map(|()| (None, true))?
            }
            snapshot => (snapshot.map_err(Error::at(&path))?, self.log_was_damaged),
        };
        if snapshot.is_some() {
            self.note_snapshot(shard_id);
        }
        let mut recovery = Recovery::new(settings, self.log.promises(shard_id), snapshot);
        if damaged {
            recovery.mark_damaged();
        }
        match self.log.replay(shard_id, |entry| recovery.push(entry)) {
            Err(cause) if is_corruption(&cause) => {
                tracing::warn!("the log in {} is damaged: {cause}", self.folder.display());
                recovery.push_unreadable();
            }
            result => result.map_err(Error::at(&self.folder))?,
        }
        Ok(recovery)
    }

    pub(in crate::server) fn save_snapshot(
        &self,
        shard_id: u64,
        snapshot: Snapshot,
        is_called_off: impl Fn() -> bool,
        is_urgent: impl Fn() -> bool,
    ) -> io::Result<()> {
        self.check_room_for(&snapshot)?;
        self.raise_to(format_of_snapshot(&snapshot))?;
        let path = self.snapshot_path(shard_id);
        let inode = self.snapshot_inode(shard_id);
        let whose = (shard_id, self.log.format());
        let written = snapshots::write_paced(&path, whose, snapshot, is_called_off, is_urgent);
        // Its replica would take the failure to mean that the old snapshot is still there.
        if let Err(error) = &written
            && self.snapshot_inode(shard_id).is_some_and(|now| Some(now) != inode)
        {
            exit(&format!("the flush of a snapshot's folder failed ({error})"));
        }
        // If the folder is gone, the scrub must miss this snapshot, or none can ever be written.
        if written.as_ref().err().is_none_or(|error| error.kind() == io::ErrorKind::NotFound) {
            self.note_snapshot(shard_id);
        }
        written
    }

    /// It must not take the space that the log needs. Most of the reserve is open to it, because a
    /// snapshot is what lets the log shrink.
    pub(super) fn check_room_for(&self, snapshot: &Snapshot) -> io::Result<()> {
        let fits = self.free_bytes() >= snapshot.size_bytes() + self.reserve_bytes / 16;
        if fits { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    fn note_snapshot(&self, shard_id: u64) {
        let bytes = fs::metadata(self.snapshot_path(shard_id)).map_or(0, |file| file.len());
        self.with_snapshots.lock().insert(shard_id, bytes);
    }

    pub(in crate::server) fn free_bytes(&self) -> u64 {
        free_bytes(&self.lock)
    }
}

/// Decides what the log is, by what is recorded outside it: the stamp, and the proof in memory.
///
/// | the log's count of flushes is | so the disk is | and its replicas |
/// |---|---|---|
/// | what the proof says | current | resume as in plain Raft |
/// | lower than either record | old, or cut short | are suspect, and count as a lost disk |
/// | not in the stamp, though the log was used | perhaps cut short | the same |
/// | anything else | unknown | are suspect |
///
/// The verdict is flushed before the proof is renewed. Returns whether a loss is known, and
/// whether the disk is proved current.
fn compare_with_records(
    log: &Log,
    findings: &rescue::Findings,
    config: &ServerConfig,
) -> io::Result<(bool, bool)> {
    let proof = Proof::open(&config.memory_dir, &config.map.cluster, &config.name);
    let proof = proof.inspect_err(|error| {
        tracing::warn!(
            "cannot keep a proof in {} ({error}), so each restart will need both other replicas; \
             give the server a tmpfs of its own",
            config.memory_dir.display()
        )
    });
    let (count, proof) = (log.count(), proof.ok());
    let proved_flushes = proof.as_ref().map_or(0, Proof::flushes);
    let has_lost = findings.has_lost_writes(log.last_flush(), proved_flushes);
    if proved_flushes > count.flushes && log.identity().is_some() {
        super::records::note_old(&config.data_dir)?;
    }
    let is_proved = !has_lost && proof.as_ref().is_some_and(|proof| proof.covers(count));
    // A release that opens an earlier format would set the map back, and leave the second mark.
    if has_lost || !is_proved && log.format() < 13 {
        folder::forget_completeness(&config.data_dir)?;
    } else if !is_proved {
        folder::doubt_completeness(&config.data_dir)?;
    }
    if has_lost {
        let folder = config.data_dir.display();
        tracing::warn!("{folder} is damaged or is an old copy, and has lost writes");
        log.begin_series(Promises::damaged)?;
    } else if !is_proved {
        log.begin_series(Promises::unproved)?;
    }
    proof.into_iter().for_each(|proof| log.record_flushes_in(proof));
    if is_proved {
        // A proof that fell behind would pass an old copy of this disk.
        log.begin_proof()?;
    }
    Ok((has_lost, is_proved))
}

fn set_aside(folder: &Path, path: &Path, cause: &io::Error) -> Result<(), Error> {
    let damaged = folder.join("damaged");
    let aside = damaged.join(dated(path.file_name().expect("it is inside the folder").display()));
    tracing::warn!("{} is damaged ({cause}), and is moved to {}", path.display(), aside.display());
    fs::create_dir_all(&damaged)
        .and_then(|()| fs::rename(path, &aside))
        .and_then(|()| folder::flush_aside(&aside))
        .map_err(Error::at(path))
}
