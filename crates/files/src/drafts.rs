//! The files that are written first, and then renamed.

use std::fs::{self, File, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use nix::fcntl::OFlag;

/// The one draft of a file whose folder is ours, and whose writers take turns.
pub(crate) fn only(path: &Path) -> io::Result<(PathBuf, File)> {
    let draft = path.with_added_extension("new");
    // An old draft may have another mode, or be a link. If it stays, the next line says so.
    let _ = fs::remove_file(&draft);
    create(draft)
}

/// A draft that no other writer can rename. Its lock tells it from those that crashes have left.
///
/// A rival is refused, or the slower would put older content in place. Each locks before it looks,
/// so of two at least one fails.
pub(crate) fn own(path: &Path) -> io::Result<(PathBuf, File)> {
    let (draft, file) = tagged(path, "new")?;
    // Where there are no locks, a rival deletes this draft, and then the rename fails.
    let _ = file.try_lock();
    let flags = (OFlag::O_NOFOLLOW | OFlag::O_NONBLOCK).bits();
    for other in all_tagged(path, "new").unwrap_or_default().iter().filter(|it| **it != draft) {
        let theirs = File::options().read(true).custom_flags(flags).open(other);
        if theirs.is_ok_and(|it| matches!(it.try_lock_shared(), Err(TryLockError::WouldBlock))) {
            let _ = fs::remove_file(&draft);
            return Err(io::Error::other("another command is writing it; wait, and try again"));
        }
        let _ = fs::remove_file(other);
    }
    Ok((draft, file))
}

/// Makes `PATH.KIND.TAG`, with a random tag.
pub(crate) fn tagged(path: &Path, kind: &str) -> io::Result<(PathBuf, File)> {
    create(path.with_added_extension(format!("{kind}.{:016x}", random())))
}

pub(crate) fn all_tagged(path: &Path, kind: &str) -> io::Result<Vec<PathBuf>> {
    let stem = path.with_added_extension(kind);
    let mut drafts = Vec::new();
    for entry in fs::read_dir(path.with_file_name("."))? {
        let other = path.with_file_name(entry?.file_name());
        // A person may name a file `.draft.2`, and that is not ours to delete.
        let tag = other.extension().unwrap_or_default().as_encoded_bytes();
        let is_random = tag.len() == 16 && tag.iter().all(u8::is_ascii_hexdigit);
        drafts.extend((is_random && other.file_stem() == stem.file_name()).then_some(other));
    }
    drafts.sort_unstable();
    Ok(drafts)
}

pub(crate) fn random() -> u64 {
    RandomState::new().hash_one(())
}

fn create(draft: PathBuf) -> io::Result<(PathBuf, File)> {
    File::options().write(true).create_new(true).mode(0o600).open(&draft).map(|file| (draft, file))
}
