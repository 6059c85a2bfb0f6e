//! A one-line file beside the log, which says what the log cannot say of itself.
//!
//! Its format, since a log of another format looks just like a damaged one. And how many of its
//! writes were flushed, since a log that has lost its end looks just like one that a power cut
//! tore. The count is flushed after each flush of the log, so it is never too high, and before
//! anything is acknowledged, so it covers all that anyone relies on.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::Error;

/// Raised whenever a release can no longer read the folders of the one before. The stamp's own
/// layout must never change.
pub(super) const FORMAT: u32 = 11;

/// `what` is a folder or a file.
pub(super) fn other_format(what: &Path, format: u32) -> Error {
    Error::Invalid(format!(
        "{} is in disk format {format}, and this release reads only format {FORMAT}; run the \
         release that wrote it, or give this server an empty folder to fill from the other \
         replicas",
        what.display()
    ))
}

pub(super) struct Stamp(File);

impl Stamp {
    /// Also returns the count of flushes, unless the stamp is new or is itself damaged.
    pub(super) fn open(folder: &Path) -> Result<(Self, Option<u64>), Error> {
        let path = folder.join("stamp");
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path);
        Ok((Self(file.map_err(Error::at(&path))?), read(folder)?))
    }

    /// In place and within one sector, so that it needs no space and is not torn. It is written
    /// whole each time, so unlike the log it may be tried again after a failed flush.
    pub(super) fn save(&self, flushes: u64) -> io::Result<()> {
        self.0.write_all_at(line(FORMAT, flushes).as_bytes(), 0)?;
        self.0.sync_data()
    }
}

/// The count of flushes in a folder's stamp, if it has a sound one.
pub(super) fn read(folder: &Path) -> Result<Option<u64>, Error> {
    let mut line = line(FORMAT, 0).into_bytes();
    let read = File::open(folder.join("stamp")).and_then(|file| file.read_exact_at(&mut line, 0));
    match read.ok().and_then(|()| parse(&line)) {
        None => Ok(None),
        Some((FORMAT, flushes)) => Ok(Some(flushes)),
        Some((format, _)) => Err(other_format(folder, format)),
    }
}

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
    fn promises_change_their_layout_only_with_the_format() {
        let bytes = oncue_store::encode(&oncue_store::Promises::default()).len();
        assert_eq!((FORMAT, bytes), (11, 42), "old promises would be unreadable; raise FORMAT");
    }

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
