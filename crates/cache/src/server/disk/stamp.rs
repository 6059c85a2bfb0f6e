//! A one-line file beside the log, which says what the log cannot say of itself.
//!
//! Its format, since a log of another format looks just like a damaged one. And how many of its
//! writes were flushed, since a log that has lost its end can look just like one that a power cut
//! tore. The count is written after the log's flush, so it is never too high.
//!
//! Only its count shows a flush that the disk has undone, so each save
//! [says](oncue_store::Stamping) whether it waits for that. An *open* stamp adds that the log's
//! [tail](super::tail) must show where it ends. Only the count of such a stamp may lag behind a
//! report, and a start goes by both.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use super::format::{self, FORMAT};
use super::unreadable::{self, Content};
use crate::Error;
use crate::server::fatal::naming;

/// Added to the count of an open stamp, whose first digit is then 1.
const OPEN: u64 = 10_u64.pow(19);
/// More flushes than any log has had.
pub(super) const BEYOND_ALL: u64 = OPEN - 1;

/// What a sound stamp says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Stamped {
    pub(super) flushes: u64,
    pub(super) is_open: bool,
}

pub(super) struct Stamp(File, PathBuf);

impl Stamp {
    /// Also returns what it says, unless it is new or is itself damaged.
    pub(super) fn open(folder: &Path) -> Result<(Self, Option<Stamped>), Error> {
        let path = folder.join("stamp");
        let open = || -> io::Result<(File, Content)> {
            let file = File::options().write(true).create(true).truncate(false).open(&path)?;
            let content = unreadable::read(&path)?;
            // To write part of a block the kernel must read it, so a bad one is given up.
            if !content.is_whole {
                file.set_len(0)?;
            }
            Ok((file, content))
        };
        let (file, content) = open().map_err(Error::at(&path))?;
        Ok((Self(file, path), interpret(&content, folder)?))
    }

    /// In place and within one sector, so that it needs no space and is not torn. It is written
    /// whole each time, so unlike the log it may be tried again after a failed flush.
    pub(super) fn save(&self, Stamped { flushes, is_open }: Stamped) -> io::Result<()> {
        let (Self(file, path), line) = (self, line(FORMAT, flushes + OPEN * u64::from(is_open)));
        file.write_all_at(line.as_bytes(), 0).map_err(naming("pwrite", path))?;
        file.sync_data().map_err(naming("fdatasync", path))
    }
}

/// Keeps the stamp of a log that is in use. A log that is only a copy has none.
#[derive(Default)]
pub(super) struct Stamper {
    kept: Mutex<Option<Kept>>,
    /// The log's own count.
    flushes: AtomicU64,
}

struct Kept {
    stamp: Stamp,
    /// What the disk has, unless that is unknown, as after a failure.
    saved: Option<Stamped>,
    may_be_open: bool,
}

impl Kept {
    fn is_open(&self) -> bool {
        self.saved.is_some_and(|it| it.is_open)
    }
}

impl Stamper {
    pub(super) fn note_flush(&self, flushes: u64) {
        self.flushes.store(flushes, Ordering::Release);
    }

    pub(super) fn is_open(&self) -> bool {
        self.kept.lock().as_ref().is_some_and(Kept::is_open)
    }

    /// Takes over a stamp that is not open.
    pub(super) fn keep_in(&self, stamp: Stamp) {
        *self.kept.lock() = Some(Kept { stamp, saved: None, may_be_open: false });
    }

    /// Writes the stamp anew, to whichever file has its name now. Returns whether that was sound.
    pub(super) fn renew(&self, folder: &Path) -> io::Result<bool> {
        // It is read under the lock, since a read may see half of a write.
        let mut kept = self.kept.lock();
        let (stamp, found) = Stamp::open(folder).map_err(io::Error::other)?;
        let is_open = kept.as_ref().is_some_and(Kept::is_open);
        let kept = kept.insert(Kept { stamp, saved: None, may_be_open: true });
        self.save_in(kept, is_open).map(|()| found.is_some())
    }

    /// To open it, the log must have flushed filler ahead, and no write may be under way.
    pub(super) fn save(&self, is_open: bool) -> io::Result<()> {
        self.kept.lock().as_mut().map_or(Ok(()), |kept| self.save_in(kept, is_open))
    }

    pub(super) fn close(&self) -> io::Result<()> {
        let mut kept = self.kept.lock();
        kept.as_mut().filter(|it| it.may_be_open).map_or(Ok(()), |kept| self.save_in(kept, false))
    }

    fn save_in(&self, kept: &mut Kept, is_open: bool) -> io::Result<()> {
        let stamped = Stamped { flushes: self.flushes.load(Ordering::Acquire), is_open };
        if kept.saved.take() != Some(stamped) {
            kept.may_be_open |= is_open;
            kept.stamp.save(stamped)?;
        }
        (kept.saved, kept.may_be_open) = (Some(stamped), is_open);
        Ok(())
    }
}

/// What a folder's stamp says, if it has a sound one.
pub(super) fn read(folder: &Path) -> Result<Option<Stamped>, Error> {
    let path = folder.join("stamp");
    match unreadable::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        content => interpret(&content.map_err(Error::at(&path))?, folder),
    }
}

fn interpret(content: &Content, folder: &Path) -> Result<Option<Stamped>, Error> {
    let first_line = content.bytes.get(..line(FORMAT, 0).len()).filter(|_| content.is_whole);
    let Some((format, count)) = first_line.and_then(parse) else { return Ok(None) };
    let stamped = Stamped { flushes: count % OPEN, is_open: count >= OPEN };
    format::check(folder, format).map(|()| Some(stamped))
}

/// Every release must be able to tell the format, so this layout never changes.
fn line(format: u32, flushes: u64) -> String {
    let text = format!("oncue format {format:010} flushes {flushes:020}");
    format!("{text} crc32 {:08x}\n", crc32fast::hash(text.as_bytes()))
}

fn parse(bytes: &[u8]) -> Option<(u32, u64)> {
    let words: Vec<_> = str::from_utf8(bytes).ok()?.split(' ').collect();
    let (format, flushes) = (words.get(2)?.parse().ok()?, words.get(4)?.parse().ok()?);
    (line(format, flushes).as_bytes() == bytes).then_some((format, flushes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_is_taken_for_another_format_or_count() {
        let sound = line(FORMAT, 77).into_bytes();
        assert_eq!(parse(&sound), Some((FORMAT, 77)));
        for bit in 0..8 * sound.len() {
            let mut flipped = sound.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(parse(&flipped), None);
        }
    }
}
