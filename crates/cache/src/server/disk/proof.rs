//! The proof that a disk is as the last process left it.
//!
//! An old copy of a disk passes every checksum, so the proof has to be kept somewhere else. It is a
//! count of the log's flushes, in memory that outlives the process and is lost when the machine
//! restarts. The count is raised after each flush, before anything is acknowledged.

use std::fs::{DirBuilder, DirEntry, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use nix::sys::statfs::{TMPFS_MAGIC, statfs};
use nix::unistd::geteuid;
use oncue_store::encode;
use xxhash_rust::xxh3::xxh3_128;
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// How far a log has come.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct FlushCount {
    /// Drawn anew at each start without a proof, since two copies of a log can reach one count.
    pub(super) series: u64,
    pub(super) flushes: u64,
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Record {
    /// A restored image of the machine's memory has an old record along with its old disk.
    machine_generation: u128,
    count: FlushCount,
}

/// One server's record, locked against other processes.
pub(super) struct Proof {
    file: File,
    /// What the last process left.
    last: Option<Record>,
}

impl Proof {
    /// Opens the record of a server, in a folder of this user's own inside `memory_dir`.
    pub(super) fn open(memory_dir: &Path, cluster: &str, server: &str) -> io::Result<Self> {
        if statfs(memory_dir)?.filesystem_type() != TMPFS_MAGIC {
            return Err(io::Error::other("it is not a tmpfs"));
        }
        let path = record_path(memory_dir, &record_name(cluster, server))?;
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        super::folder::lock(|| file.try_lock())?;
        let mut bytes = [0; size_of::<Record>()];
        let last = file.read_exact_at(&mut bytes, 0).ok().map(|()| zerocopy::transmute!(bytes));
        // This takes the record's memory, so that no later write can fail for want of it.
        file.write_all_at(&bytes, 0)?;
        Ok(Self { file, last })
    }

    /// How many flushes the server's log is known to have had.
    pub(super) fn flushes(&self) -> u64 {
        self.last.as_ref().map_or(0, |last| last.count.flushes)
    }

    /// Whether a log that has come this far holds all that the last process acknowledged.
    pub(super) fn covers(&self, log: FlushCount) -> bool {
        self.last.as_ref().is_some_and(|Record { machine_generation, count }| {
            *machine_generation == oncue::machine_generation()
                && count.series == log.series
                && count.flushes <= log.flushes
        })
    }

    pub(super) fn write(&self, count: FlushCount) -> io::Result<()> {
        let record = Record { machine_generation: oncue::machine_generation(), count };
        self.file.write_all_at(record.as_bytes(), 0)
    }
}

/// What [`Proof::flushes`] would be for a server that `user` started now, if it would have a proof.
/// It makes and changes nothing.
pub(super) fn peek_flushes(
    memory_dir: &Path,
    user: u32,
    cluster: &str,
    server: &str,
) -> Option<u64> {
    let paths = record_paths(memory_dir, user, &record_name(cluster, server)).ok()?;
    let file = paths.iter().find_map(|path| File::open(path).ok())?;
    file.try_lock_shared().ok()?;
    let mut bytes = [0; size_of::<Record>()];
    file.read_exact_at(&mut bytes, 0).ok()?;
    Some(Record::read_from_bytes(&bytes).ok()?.count.flushes)
}

fn record_name(cluster: &str, server: &str) -> String {
    format!("{:032x}", xxh3_128(&encode(&(cluster, server))))
}

fn folder_prefix(user: u32) -> String {
    format!("oncue-{user}")
}

/// Where the record may be: one path for each of this user's folders.
fn record_paths(memory_dir: &Path, user: u32, name: &str) -> io::Result<Vec<PathBuf>> {
    let (prefix, mut paths) = (folder_prefix(user), Vec::new());
    for entry in memory_dir.read_dir()? {
        let entry = entry?;
        if entry.file_name().as_encoded_bytes().starts_with(prefix.as_bytes())
            && is_own(&entry, user)
        {
            paths.push(entry.path().join(name));
        }
    }
    paths.sort();
    Ok(paths)
}

/// Any user can make any name in `/dev/shm`. So a new folder gets a name that nobody can foresee,
/// and is found again by its owner. Servers that start together may each make one.
fn record_path(memory_dir: &Path, name: &str) -> io::Result<PathBuf> {
    let user = geteuid().as_raw();
    let (prefix, paths) = (folder_prefix(user), record_paths(memory_dir, user, name)?);
    if let Some(path) = paths.iter().find(|path| path.exists()).or(paths.first()) {
        return Ok(path.clone());
    }
    let folder = memory_dir.join(format!("{prefix}-{:016x}", rand::random::<u64>()));
    DirBuilder::new().mode(0o700).create(&folder)?;
    Ok(folder.join(name))
}

/// Whether it is a folder, and no link to one, that only this user can write to.
fn is_own(entry: &DirEntry, user: u32) -> bool {
    entry
        .metadata()
        .is_ok_and(|status| status.is_dir() && status.uid() == user && status.mode() & 0o022 == 0)
}

#[cfg(test)]
mod tests {
    use std::fs::Permissions;
    use std::os::unix::fs::{PermissionsExt, symlink};

    use super::*;

    /// Without root, a test can make nothing that belongs to another user. These are as foreign.
    #[test]
    fn a_user_who_takes_the_folders_name_first_neither_stops_nor_forges_proofs() {
        let squats: [fn(&Path, &Path) -> io::Result<()>; 3] = [
            |_, path| std::fs::write(path, ""),
            |forged, path| symlink(forged, path),
            |forged, path| {
                std::fs::rename(forged, path)?;
                std::fs::set_permissions(path, Permissions::from_mode(0o777))
            },
        ];
        let count = FlushCount { series: 1, flushes: 7 };
        for squat in squats {
            let [memory, other] = [(); 2].map(|()| tempfile::tempdir_in("/dev/shm").unwrap());
            let open = |memory: &Path| Proof::open(memory, "cluster", "s0").unwrap();
            open(other.path()).write(count).unwrap();
            let forged = other.path().read_dir().unwrap().next().unwrap().unwrap();
            squat(&forged.path(), &memory.path().join(forged.file_name())).unwrap();

            assert!(!open(memory.path()).covers(count));
            open(memory.path()).write(count).unwrap();
            assert!(open(memory.path()).covers(count));
        }
    }
}
