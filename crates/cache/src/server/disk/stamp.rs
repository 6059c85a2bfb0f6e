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

use super::format::{self, FORMAT};
use crate::Error;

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
    let Some((format, flushes)) = read.ok().and_then(|()| parse(&line)) else { return Ok(None) };
    format::check(folder, format).map(|()| Some(flushes))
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
