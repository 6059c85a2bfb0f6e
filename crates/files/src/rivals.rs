//! Changing a file that has several writers, so that one which freezes holds nobody up.
//!
//! A lock cannot be taken from its holder, so there is none. A writer makes a draft under a name of
//! its own, deletes every other draft, reads the file, and renames its draft over it. Of two
//! writers that overlap, at least one sees the other's draft, so at most one rename succeeds. The
//! loser starts again. That they first wait for each other's drafts only saves work.

use std::fs::{self, File};
use std::io::{self, ErrorKind::NotFound, Write};
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use crate::drafts::{all_tagged, random, tagged};
use crate::readers::{Keep, Readers};

/// On average.
const POLL: Duration = Duration::from_millis(10);

/// One writer's turn to change a file. Read the file after it has begun.
///
/// Its draft is deleted when it is dropped. One that a crash leaves is deleted by the next writer.
pub struct Turn {
    target: PathBuf,
    draft: PathBuf,
    file: File,
}

impl Turn {
    /// Waits for other writers, each for up to `patience` and all until `latest`, and then takes
    /// the turn from any that is left.
    pub fn begin(path: &Path, patience: Duration, latest: Instant) -> io::Result<Self> {
        let path = &crate::owners::home_of(path)?;
        await_turn(path, patience, latest)?;
        let old = Readers::of(path)?;
        crate::owners::check_way(path)?;
        let (draft, file) = tagged(path, "draft")?;
        let turn = Self { target: path.into(), draft, file };
        old.pass_to(&turn.file, Keep::All)?;
        for other in drafts(path)?.iter().filter(|other| **other != turn.draft) {
            unless_gone(fs::remove_file(other))?;
        }
        Ok(turn)
    }

    /// Replaces the file, as [`replace`](crate::replace) does. Returns false, and changes nothing,
    /// if another writer has taken the turn.
    pub fn finish(mut self, content: &[u8]) -> io::Result<bool> {
        self.file.write_all(content)?;
        self.file.sync_all()?;
        let is_renamed = unless_gone(fs::rename(&self.draft, &self.target))?;
        File::open(self.target.with_file_name("."))?.sync_all()?;
        Ok(is_renamed)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.draft);
    }
}

/// Waits until there is no draft, or the same ones have been there for `patience`.
fn await_turn(path: &Path, patience: Duration, give_up_at: Instant) -> io::Result<()> {
    let (mut seen, mut seen_at) = (drafts(path)?, Instant::now());
    while !seen.is_empty() && Instant::now() < give_up_at.min(seen_at + patience) {
        sleep(POLL / 2 + POLL * u32::from(random() as u8) / 256);
        let present = drafts(path)?;
        if present != seen {
            (seen, seen_at) = (present, Instant::now());
        }
    }
    Ok(())
}

fn drafts(path: &Path) -> io::Result<Vec<PathBuf>> {
    all_tagged(path, "draft")
}

/// Whether the file was there.
fn unless_gone(result: io::Result<()>) -> io::Result<bool> {
    match result {
        Err(error) if error.kind() == NotFound => Ok(false),
        result => result.map(|()| true),
    }
}
