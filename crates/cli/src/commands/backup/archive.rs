//! A backup's file: a line that names the format, and then frames.
//!
//! Each frame is its length, its checksum, and a [`Frame`] in postcard. The checksum is seeded with
//! the one before, so no frame can be lost, repeated or moved unnoticed.

use std::io::{self, Read, Write};
use std::num::NonZeroU32;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(super) const DAMAGED: &str = "it is damaged";
const FIRST_LINE: &[u8; 15] = b"oncue backup 1\n";
/// More than one value and one part of a scan.
const FRAME_BYTES_MAX: usize = 4 << 20;

/// Several shards are read at once, so their frames are mixed.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Frame {
    /// The first.
    Caches(Vec<SavedCache>),
    Begun {
        scan: u64,
        cache: usize,
        shard: usize,
    },
    /// Keys from the scan of this number. They count only if it is finished.
    Keys(u64, Vec<Saved>),
    Finished(u64),
    End,
    /// As `Keys`, for values that a delayed flush may have been due to erase.
    Doubtful(u64, Vec<Saved>),
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct SavedCache {
    pub(super) name: String,
    pub(super) shards: usize,
    pub(super) quota_mib: Option<NonZeroU32>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Saved {
    #[serde(with = "serde_bytes")]
    pub(super) key: Vec<u8>,
    #[serde(with = "serde_bytes")]
    pub(super) value: Vec<u8>,
    pub(super) flags: u32,
    pub(super) expires_unix_ms: Option<u64>,
}

pub(super) struct Writer<Output> {
    output: Output,
    checksum: u64,
}

impl<Output: Write> Writer<Output> {
    pub(super) fn new(mut output: Output) -> io::Result<Self> {
        output.write_all(FIRST_LINE).map(|()| Self { output, checksum: 0 })
    }

    pub(super) fn put(&mut self, frame: &Frame) -> io::Result<()> {
        let bytes = postcard::to_stdvec(frame).map_err(io::Error::other)?;
        self.checksum = xxh3_64_with_seed(&bytes, self.checksum);
        let length = (bytes.len() as u32).to_le_bytes();
        self.output.write_all(&[&length[..], &self.checksum.to_le_bytes(), &bytes].concat())
    }
}

/// Whether it has the first line of a backup of any release, or is empty.
pub(super) fn is_backup(input: impl Read) -> io::Result<bool> {
    let mut start = Vec::new();
    input.take(2 * FIRST_LINE.len() as u64).read_to_end(&mut start)?;
    let rest = start.strip_prefix(b"oncue backup ").unwrap_or_default();
    let digits = rest.iter().take_while(|it| it.is_ascii_digit()).count();
    Ok(start.is_empty() || digits > 0 && rest.get(digits) == Some(&b'\n'))
}

/// Gives `take` each frame before the end. It fails at the first sign of damage.
pub(super) fn read(mut input: impl Read, mut take: impl FnMut(Frame) -> Result<()>) -> Result<()> {
    let mut fill = |bytes: &mut [u8]| match input.read_exact(bytes) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => bail!("it is cut short"),
        result => Ok(result?),
    };
    let (mut line, mut checksum, mut bytes) = ([0; FIRST_LINE.len()], 0, Vec::new());
    fill(&mut line)?;
    ensure!(line == *FIRST_LINE, "it is not a backup, or is one of a later release");
    loop {
        let (mut length, mut expected) = ([0; 4], [0; 8]);
        fill(&mut length).and_then(|()| fill(&mut expected))?;
        let length = u32::from_le_bytes(length) as usize;
        ensure!(length <= FRAME_BYTES_MAX, DAMAGED);
        bytes.resize(length, 0);
        fill(&mut bytes)?;
        checksum = xxh3_64_with_seed(&bytes, checksum);
        ensure!(checksum.to_le_bytes() == expected, DAMAGED);
        match postcard::from_bytes(&bytes).context(DAMAGED)? {
            Frame::End if fill(&mut [0]).is_ok() => bail!("it goes on after its end"),
            Frame::End => return Ok(()),
            frame => take(frame)?,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_text_that_begins_with_the_same_words_is_no_backup() {
        let is = |text: &str| is_backup(text.as_bytes()).unwrap();
        assert!(["", "oncue backup 1\n", "oncue backup 12\n\0"].into_iter().all(is));
        assert!(!["on", "oncue backup\n", "oncue backup 1.bak --map m\n"].into_iter().any(is));
    }

    #[test]
    fn every_cut_and_every_changed_bit_is_noticed() {
        let saved =
            Saved { key: "k".into(), value: "v".into(), flags: 1, expires_unix_ms: Some(2) };
        let cache = SavedCache { name: "a".into(), shards: 1, quota_mib: None };
        let frames = [Frame::Caches(vec![cache]), Frame::Keys(0, vec![saved]), Frame::Finished(0)];
        let mut writer = Writer::new(Vec::new()).unwrap();
        frames.iter().chain([&Frame::End]).for_each(|frame| writer.put(frame).unwrap());
        let frames_of = |bytes: &[u8]| {
            let mut frames = Vec::new();
            let take = |frame| {
                frames.push(frame);
                Ok(())
            };
            read(bytes, take).ok().map(|()| frames)
        };
        let sound = writer.output;
        assert_eq!(frames_of(&sound).unwrap(), frames);
        assert_eq!(frames_of(&sound.repeat(2)), None);
        for bit in 0..sound.len() * 8 {
            let mut changed = sound.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            assert_eq!([frames_of(&changed), frames_of(&sound[..bit / 8])], [None, None]);
        }
    }
}
