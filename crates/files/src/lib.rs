//! Files that survive a crash, and that are their owner's alone.
//!
//! Make folders, locks and results with [`claim_folder`], [`open_lock`] and [`create`]. Each
//! refuses what another user could have laid in its way, and says which command mends that.
//!
//! After [`replace`] a reader, or a crash, finds either all of the old file or all of the new.
//! The content goes to a draft, `PATH.new`, which is flushed and then renamed. The folder is
//! flushed last, so the change is on the disk when the call returns.
//!
//! Libraries for this give each draft a random name, and so every crash would leave one behind: for
//! a snapshot, gigabytes. Here the next writer takes the last one's place. In return, the writers
//! of one path must take turns, or each use a [`Turn`].
//!
//! ```
//! use std::io::Write;
//!
//! let folder = tempfile::tempdir()?;
//! let path = folder.path().join("map.toml");
//! oncue_files::replace(&path, |file| file.write_all(b"version = 2"))?;
//! assert_eq!(std::fs::read(&path)?, b"version = 2");
//! # std::io::Result::Ok(())
//! ```

mod owners;
mod private;
mod rivals;

use std::fs::{self, File, Metadata, OpenOptions, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::Path;

pub use owners::{check_way, check_whole_way};
pub use private::{claim_folder, create, open_lock, open_secret};
pub use rivals::Turn;

/// Replaces the file at `path`, or makes it, with what `write` writes. If that fails, the old file
/// stays as it was. A symbolic link stays too, and the file that it leads to is replaced.
///
/// A new file is its owner's alone. Any other keeps its readers and, if this process may give it
/// away, its owner, so that a service can still read a file that root has replaced.
pub fn replace(path: &Path, write: impl FnOnce(&mut File) -> io::Result<()>) -> io::Result<()> {
    replace_within_mode(path, 0o644, write)
}

/// As [`replace`], but of the old file's other readers only its group is kept.
pub fn replace_private(
    path: &Path,
    write: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    replace_within_mode(path, 0o640, write)
}

fn inherit(file: &File, old: &Metadata, mode_max: u32) {
    // Each fails only for want of a right or of modes, and leaves the file more closed.
    let _ = fchown(file, Some(old.uid()), None);
    let readers = if fchown(file, None, Some(old.gid())).is_ok() { 0o044 } else { 0o004 };
    let _ = file.set_permissions(Permissions::from_mode(0o600 | old.mode() & mode_max & readers));
}

fn replace_within_mode(
    path: &Path,
    mode_max: u32,
    write: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    // Looked at first, so that no file can be laid there after the check and be given this one.
    let old = fs::metadata(path);
    let path = &owners::home_of(path)?;
    let draft = path.with_added_extension("new");
    // An old draft may have another mode, or be a link. If it stays, the next line says so.
    let _ = fs::remove_file(&draft);
    let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&draft)?;
    if let Ok(old) = old {
        inherit(&file, &old, mode_max);
    }
    if let Err(error) = write(&mut file).and_then(|()| file.sync_all()) {
        // The disk may be full, so its room is given back now.
        let _ = fs::remove_file(&draft);
        return Err(error);
    }
    fs::rename(&draft, path)?;
    File::open(path.with_file_name("."))?.sync_all()
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_write_that_fails_leaves_the_old_file_and_no_draft() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        replace(&path, |file| file.write_all(b"old")).unwrap();
        let fail_halfway = |file: &mut File| {
            file.write_all(b"ne")?;
            Err(io::ErrorKind::StorageFull.into())
        };
        assert_eq!(replace(&path, fail_halfway).unwrap_err().kind(), io::ErrorKind::StorageFull);
        assert_eq!(fs::read(&path).unwrap(), b"old");
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
    }

    #[test]
    fn a_private_file_takes_nothing_from_the_draft_that_a_crash_left() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("secret");
        fs::write(folder.path().join("secret.new"), "longer, and open to others").unwrap();
        replace_private(&path, |file| file.write_all(b"key")).unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"key");
        assert_eq!(fs::metadata(&path).unwrap().mode() & 0o777, 0o600);
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
    }
}
