//! The names in a data folder, and what all its parts do with files.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

/// A server that was just killed may take a moment to let go of its folder.
const LOCK_WAIT: Duration = Duration::from_secs(3);

pub(in crate::server) const MAP_FILE: &str = "last.toml";
pub(super) const COMPLETE_FILE: &str = "complete";
pub(super) const WAS_COMPLETE_FILE: &str = "was-complete";

pub(super) fn snapshot_path(folder: &Path, shard_id: u64) -> PathBuf {
    folder.join("snapshots").join(format!("{shard_id:016x}"))
}

/// In the order of their names.
pub(super) fn files(folder: &Path, extension: &str) -> io::Result<Vec<PathBuf>> {
    let mut paths =
        fs::read_dir(folder)?.map(|it| Ok(it?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.extension() == Some(extension.as_ref()));
    paths.sort();
    Ok(paths)
}

/// Makes the names in a folder outlast a power cut. Flushing a file does not do that for its own.
pub(super) fn flush(folder: &Path) -> io::Result<()> {
    #[cfg(test)]
    super::tests::devices::note_flush(folder);
    File::open(folder)?.sync_all()
}

/// For a file or a log that has just been given the name `aside`, in `damaged/`.
pub(super) fn flush_aside(aside: &Path) -> io::Result<()> {
    aside.ancestors().skip(1).take(2).try_for_each(flush)
}

pub(super) fn free_bytes(folder: &File) -> u64 {
    let space = nix::sys::statvfs::fstatvfs(folder);
    // If the system cannot say, a write that fails will.
    space.map_or(u64::MAX, |space| space.blocks_available().saturating_mul(space.fragment_size()))
}

/// Fails with `ResourceBusy` if another process keeps the lock.
pub(super) fn lock(attempt: impl Fn() -> Result<(), TryLockError>) -> io::Result<()> {
    let started = Instant::now();
    loop {
        match attempt() {
            Ok(()) => return Ok(()),
            Err(TryLockError::Error(cause)) => return Err(cause),
            Err(TryLockError::WouldBlock) if started.elapsed() < LOCK_WAIT => {
                std::thread::sleep(Duration::from_millis(10));
            }
            Err(TryLockError::WouldBlock) => return Err(io::ErrorKind::ResourceBusy.into()),
        }
    }
}

/// A name that tells an operator when something was set aside, and that no earlier one has.
pub(super) fn dated(name: impl std::fmt::Display) -> String {
    let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    format!("{name}-{}-{:09}", since_1970.as_secs(), since_1970.subsec_nanos())
}

/// Other errors, such as a missing permission, are for the operator: the data may be fine.
pub(super) fn is_corruption(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
}

/// Removes both marks of a complete copy of the map.
pub(super) fn forget_completeness(folder: &Path) -> io::Result<()> {
    let remove = |name| flush_if_found(folder, fs::remove_file(folder.join(name)));
    [COMPLETE_FILE, WAS_COMPLETE_FILE].into_iter().try_for_each(remove)
}

/// Comes before the proof is renewed, or a crash would leave the mark on a disk that seems current.
pub(super) fn doubt_completeness(folder: &Path) -> io::Result<()> {
    flush_if_found(folder, fs::rename(folder.join(COMPLETE_FILE), folder.join(WAS_COMPLETE_FILE)))
}

fn flush_if_found(folder: &Path, change: io::Result<()>) -> io::Result<()> {
    match change {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        changed => changed.and_then(|()| flush(folder)),
    }
}
