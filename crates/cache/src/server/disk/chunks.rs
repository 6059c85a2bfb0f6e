//! The header before each chunk of a snapshot's file, and finding the chunks of a damaged one.
//!
//! | format | header | the checksum goes on from |
//! |---|---|---|
//! | up to 12 | length, checksum | the one before, and the first from the shard's id |
//! | from 13 | a mark, the file's secret, length, checksum | the secret and the chunk's offset |
//!
//! So a chunk is sound only in its own place, in its own snapshot. The first, which holds the
//! format, has the older header in every format. The secret is random and is never sent anywhere,
//! so no client's value passes for a chunk that has it.

use std::io::{self, Read};

use super::format::FIRST_WITH_SECRETS;
use super::runs::{self, Find};
use super::unreadable;

/// A chunk is small, plus at most one value, or the hashes that a snapshot starts with.
const CHUNK_BYTES_MAX: u32 = 8 << 20;
/// As a length it is too large, so it tells the two kinds of header apart.
const MARK: &[u8] = b"\xc5key";
const SECRET_BYTES: usize = 8;
const PLAIN_HEADER_BYTES: usize = 8;
const KEYED_HEADER_BYTES: usize = MARK.len() + SECRET_BYTES + PLAIN_HEADER_BYTES;
const FORMAT_CHUNK_END: usize = PLAIN_HEADER_BYTES + size_of::<u32>();

type Secret = [u8; SECRET_BYTES];

/// Makes the headers of a file's chunks, one after the other.
pub(super) enum Headers {
    Plain {
        checksum: u32,
    },
    /// A reader learns the secret from the first such header.
    Keyed {
        secret: Option<Secret>,
        offset: usize,
    },
}

impl Headers {
    pub(super) fn new(shard_id: u64) -> Self {
        Self::Plain { checksum: crc32fast::hash(&shard_id.to_le_bytes()) }
    }

    /// Comes after the first chunk, which names this `format`.
    pub(super) fn go_on_in(&mut self, format: u32) {
        if format >= FIRST_WITH_SECRETS {
            *self = Self::Keyed { secret: None, offset: FORMAT_CHUNK_END };
        }
    }

    pub(super) fn next(&mut self, chunk: &[u8]) -> Vec<u8> {
        let length = (chunk.len() as u32).to_le_bytes();
        match self {
            Self::Plain { checksum } => {
                *checksum = extend(*checksum, chunk);
                [length, checksum.to_le_bytes()].concat()
            }
            Self::Keyed { secret, offset } => {
                let secret = secret.get_or_insert_with(rand::random);
                let key = extend(crc32fast::hash(secret), &(*offset as u64).to_le_bytes());
                *offset += KEYED_HEADER_BYTES + chunk.len();
                [MARK, secret, &length, &extend(key, chunk).to_le_bytes()].concat()
            }
        }
    }

    pub(super) fn read_chunk(&mut self, file: &mut impl Read) -> io::Result<Vec<u8>> {
        let is_keyed = matches!(self, Self::Keyed { .. });
        let mut header = vec![0; if is_keyed { KEYED_HEADER_BYTES } else { PLAIN_HEADER_BYTES }];
        file.read_exact(&mut header).map_err(unreadable::as_corruption)?;
        if let Self::Keyed { secret, .. } = self {
            *secret = secret.or(secret_at(&header, 0));
        }
        let [length, _] =
            words_at(&header, header.len() - PLAIN_HEADER_BYTES).expect("it is whole");
        let mut chunk = vec![0; length.min(CHUNK_BYTES_MAX) as usize];
        file.read_exact(&mut chunk).map_err(unreadable::as_corruption)?;
        if self.next(&chunk) != header {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a checksum is wrong"));
        }
        Ok(chunk)
    }
}

/// The sound chunks of a damaged file, but for the one with its format.
#[derive(Default)]
pub(super) struct Found<'a> {
    /// No client's value can pass for these.
    pub(super) proved: Vec<Find<&'a [u8]>>,
    /// These come after them. A value that was crafted for the very damage could pass for one.
    pub(super) guessed: Vec<Find<&'a [u8]>>,
}

impl<'a> Found<'a> {
    pub(super) fn in_file(file: &'a [u8]) -> Self {
        // No value can be where the framing leads from the file's start.
        let proved = match secret_at(file, FORMAT_CHUNK_END) {
            Some(secret) => keyed_chunks(file, Some(secret)),
            None => {
                let next = |(_, place): &Find<_>| plain_chunk_after(file, place.start);
                std::iter::successors(plain_chunk_after(file, 0), next).collect()
            }
        };
        let keyed = if proved.is_empty() { keyed_chunks(file, None) } else { Vec::new() };
        if let Some((_, place)) = runs::believed(&keyed, |_| false).last() {
            let proved = keyed_chunks(file, secret_at(file, place.start));
            return Self { proved, ..Self::default() };
        }
        let is_last = |(_, place): &Find<_>| place.end == file.len();
        let mut guessed = runs::believed(&keyed, is_last);
        if proved.first().is_none_or(|(_, place)| secret_at(file, place.start).is_none()) {
            let from = proved.last().map_or(0, |(_, place)| place.end);
            guessed.extend(runs::believed(&plain_chunks(file, from), is_last));
        }
        Self { proved, guessed }
    }

    /// Whether the chunk that comes after the format is among those that are proved.
    pub(super) fn has_start(&self) -> bool {
        self.proved.first().is_some_and(|(_, place)| place.start == FORMAT_CHUNK_END)
    }
}

/// Those that have this secret, or any.
fn keyed_chunks(file: &[u8], wanted: Option<Secret>) -> Vec<Find<&[u8]>> {
    let chunk_at = |offset: usize| {
        let secret =
            secret_at(file, offset).filter(|&it| wanted.is_none_or(|wanted| wanted == it))?;
        let (_, chunk, end) =
            claimed_chunk(file, offset + KEYED_HEADER_BYTES - PLAIN_HEADER_BYTES)?;
        let header = Headers::Keyed { secret: Some(secret), offset }.next(chunk);
        file[offset..].starts_with(&header).then_some((chunk, offset..end))
    };
    let mut finds: Vec<Find<_>> = Vec::new();
    for offset in memchr::memmem::find_iter(file, MARK) {
        if finds.last().is_none_or(|(_, place)| place.end <= offset) {
            finds.extend(chunk_at(offset));
        }
    }
    finds
}

/// Those from `at` on that go on from the checksum before them.
fn plain_chunks(file: &[u8], mut at: usize) -> Vec<Find<&[u8]>> {
    let mut finds = Vec::new();
    while at < file.len() {
        let found = plain_chunk_after(file, at);
        at = found.as_ref().map_or(at + 1, |(_, place)| place.start);
        finds.extend(found);
    }
    finds
}

fn plain_chunk_after(file: &[u8], at: usize) -> Option<Find<&[u8]>> {
    let (before, _, next) = claimed_chunk(file, at)?;
    let (checksum, chunk, end) = claimed_chunk(file, next)?;
    let is_sound = (!chunk.is_empty() || end == file.len()) && extend(before, chunk) == checksum;
    is_sound.then_some((chunk, next..end))
}

/// By the length and the checksum at `at`: that checksum, the chunk, and where it ends.
fn claimed_chunk(file: &[u8], at: usize) -> Option<(u32, &[u8], usize)> {
    let [length, checksum] = words_at(file, at).filter(|[length, _]| *length <= CHUNK_BYTES_MAX)?;
    let start = at + PLAIN_HEADER_BYTES;
    let end = start + length as usize;
    Some((checksum, file.get(start..end)?, end))
}

fn words_at(bytes: &[u8], at: usize) -> Option<[u32; 2]> {
    Some(bytes.get(at..)?.as_chunks().0.first_chunk()?.map(u32::from_le_bytes))
}

fn secret_at(bytes: &[u8], at: usize) -> Option<Secret> {
    bytes.get(at..)?.strip_prefix(MARK)?.first_chunk().copied()
}

fn extend(checksum: u32, chunk: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(checksum);
    hasher.update(chunk);
    hasher.finalize()
}
