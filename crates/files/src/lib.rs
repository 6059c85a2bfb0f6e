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
//! Beside a file that a user has named, `PATH.new` may be that user's, and nothing makes commands
//! take turns. [`replace_shared`], [`replace_private`] and [`replace_for_owner`] are for those.
//!
//! Read what a user has written with [`read_text`] or [`read_pem`], whose errors quote nothing.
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

mod drafts;
mod owners;
mod pem;
mod private;
mod readers;
mod rivals;
mod text;

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use readers::{Keep, Readers};

pub use owners::{check_way, check_whole_way};
pub use pem::read_pem;
pub use private::{claim_folder, create, open_lock, open_secret, share_folder};
pub use rivals::Turn;
#[cfg(feature = "toml")]
pub use text::explain_toml;
pub use text::read_text;

/// Replaces the file at `path`, or makes it, with what `write` writes. If that fails, the old file
/// stays as it was. A symbolic link stays too, and the file that it leads to is replaced.
///
/// A new file is its owner's alone. Any other keeps its readers and, if this process may give it
/// away, its owner, so that a service can still read a file that root has replaced.
pub fn replace(path: &Path, write: impl FnOnce(&mut File) -> io::Result<()>) -> io::Result<()> {
    replace_by(path, drafts::only, Keep::All, write)
}

/// As [`replace`], for a file that a user has named. It fails if another process is writing it.
pub fn replace_shared(
    path: &Path,
    write: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    replace_by(path, drafts::own, Keep::All, write)
}

/// As [`replace_shared`], but it keeps only the old file's group and access list, or else fails.
pub fn replace_private(
    path: &Path,
    write: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    replace_by(path, drafts::own, Keep::Chosen, write)
}

/// As [`replace_shared`], but only its owner may read the new file.
pub fn replace_for_owner(
    path: &Path,
    write: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    replace_by(path, drafts::own, Keep::Owner, write)
}

fn replace_by(
    path: &Path,
    make_draft: fn(&Path) -> io::Result<(PathBuf, File)>,
    keep: Keep,
    write: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    // Looked at first, so that no file can be laid there after the check and be given this one.
    let old = Readers::of(path);
    let path = &owners::home_of(path)?;
    let old = match old {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        old => Some(old?),
    };
    // Now, since a folder that cannot be read, and so not flushed, must not be given the file.
    let folder = File::open(path.with_file_name("."))?;
    let (draft, mut file) = make_draft(path)?;
    let finish = || {
        old.map_or(Ok(()), |old| old.pass_to(&file, keep))?;
        write(&mut file)?;
        file.sync_all()?;
        fs::rename(&draft, path)
    };
    if let Err(error) = finish() {
        // The disk may be full, so its room is given back now.
        let _ = fs::remove_file(&draft);
        return Err(error);
    }
    folder.sync_all()
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::fs::MetadataExt;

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
        fs::write(folder.path().join("secret.new.0123456789abcdef"), "longer, and open to others")
            .unwrap();
        replace_private(&path, |file| file.write_all(b"key")).unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"key");
        assert_eq!(fs::metadata(&path).unwrap().mode() & 0o777, 0o600);
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
    }
}
