//! Folders that stand for disks.

use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::{Deserialize, Serialize};

use crate::cleanup::{OWNED, orphans, owned_name};
use crate::error::{Attempt, Error, Result};

/// A temporary folder that does not outlive its owner.
#[derive(Debug)]
pub struct Scratch(PathBuf);

impl Scratch {
    /// Makes one under `TMPDIR`, and removes any that a killed owner left there.
    pub fn new() -> Result<Scratch> {
        Self::under(&std::env::temp_dir())
    }

    /// Makes one in a tmpfs, for what a machine forgets when it reboots.
    pub fn in_memory() -> Result<Scratch> {
        Self::under(Path::new("/dev/shm"))
    }

    fn under(parent: &Path) -> Result<Scratch> {
        for orphan in orphans(parent) {
            let _ = fs::remove_dir_all(parent.join(orphan));
        }
        let path = parent.join(owned_name());
        let mut owned = OWNED.lock();
        fs::DirBuilder::new()
            .mode(0o700)
            .create(&path)
            .to(format!("make {}; point TMPDIR elsewhere", path.display()))?;
        owned.folders.insert(path.clone());
        Ok(Scratch(path))
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Flushes its whole file system. Otherwise what others wrote earlier, such as a build, holds
    /// up the flushes that are being timed.
    pub fn settle(&self) -> Result<()> {
        let action = format!("flush {}", self.0.display());
        nix::unistd::syncfs(fs::File::open(&self.0).to(&action)?).to(action)
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        let mut owned = OWNED.lock();
        let _ = fs::remove_dir_all(&self.0);
        owned.folders.remove(&self.0);
    }
}

/// What a node finds on its disk when it comes back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DiskState {
    /// What it left there.
    #[default]
    Kept,
    /// What was there at the last [`Disk::keep_copy`].
    Old,
    /// Nothing.
    Empty,
}

/// A node's data folder, which can be put back in time.
#[derive(Clone, Debug)]
pub struct Disk {
    path: PathBuf,
    copy: PathBuf,
}

impl Disk {
    /// Uses the folder at `path`, making it if need be.
    pub fn create(path: impl Into<PathBuf>) -> Result<Disk> {
        let path = path.into();
        fs::create_dir_all(&path).to(format!("make {}", path.display()))?;
        Ok(Disk { copy: path.with_added_extension("old"), path })
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Takes the copy that [`DiskState::Old`] goes back to. It is of one instant only if the
    /// node is paused or dead.
    pub fn keep_copy(&self) -> Result<()> {
        clear(&self.copy)
            .and_then(|()| copy_tree(&self.path, &self.copy))
            .to(format!("copy {}", self.path.display()))
    }

    /// Changes the folder's contents. The node must be dead.
    pub fn restore(&self, state: DiskState) -> Result<()> {
        let outcome = match state {
            DiskState::Kept => Ok(()),
            DiskState::Empty => clear(&self.path),
            DiskState::Old if !self.copy.exists() => {
                return Err(Error::Invalid("an old disk needs an earlier `keep_copy`".into()));
            }
            DiskState::Old => clear(&self.path).and_then(|()| copy_tree(&self.copy, &self.path)),
        };
        outcome.to(format!("replace {}", self.path.display()))
    }
}

fn clear(folder: &Path) -> io::Result<()> {
    unless_gone(fs::remove_dir_all(folder))?;
    fs::create_dir(folder)
}

fn copy_tree(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        // A running node may delete a file between its listing and its copy.
        unless_gone(if from.is_dir() {
            copy_tree(&from, &to)
        } else {
            fs::copy(from, to).map(drop)
        })?;
    }
    Ok(())
}

fn unless_gone(outcome: io::Result<()>) -> io::Result<()> {
    outcome
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
