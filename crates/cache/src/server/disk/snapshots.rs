//! A snapshot's file: its chunks, each after its length and its checksum. The first is the format,
//! and the last is empty.
//!
//! Each checksum goes on from the one before, and the first from the shard's id. So a chunk is
//! sound only in its own place, in its own snapshot, of its own shard.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::iter::once;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use oncue_store::{Snapshot, SnapshotReader};

use super::format::{self, FORMAT};
use super::headers::drop_from_page_cache;
use super::{runs, unreadable};

/// Flushing this often keeps the log's flushes from waiting behind a long one of ours.
const UNFLUSHED_BYTES_MAX: usize = 256 << 10;
/// The same, while writes or a replica that is catching up wait for it.
const URGENT_UNFLUSHED_BYTES_MAX: usize = 2 << 20;
const FREED_BYTES_MAX: u64 = 8 << 20;
const FREEING_PAUSE: Duration = Duration::from_millis(4);
/// A chunk is small, plus at most one value, or the hashes that a snapshot starts with.
const CHUNK_BYTES_MAX: u32 = 8 << 20;

/// Replaces the file, so that a crash leaves either the old snapshot or the new.
pub fn write(
    path: &Path,
    shard_id: u64,
    snapshot: Snapshot,
    is_called_off: impl Fn() -> bool,
) -> io::Result<()> {
    write_paced(path, shard_id, snapshot, is_called_off, || false)
}

pub(super) fn write_paced(
    path: &Path,
    shard_id: u64,
    snapshot: Snapshot,
    is_called_off: impl Fn() -> bool,
    is_urgent: impl Fn() -> bool,
) -> io::Result<()> {
    let old = File::options().write(true).open(path);
    oncue_files::replace(path, |file| {
        let mut unflushed_bytes = 0;
        let mut checksum = crc32fast::hash(&shard_id.to_le_bytes());
        let chunks = once(FORMAT.to_le_bytes().into()).chain(snapshot.into_chunks());
        for chunk in chunks.chain([Vec::new()]) {
            if is_called_off() {
                return Err(io::ErrorKind::Interrupted.into());
            }
            checksum = extend(checksum, &chunk);
            let header = [chunk.len() as u32, checksum].map(u32::to_le_bytes);
            file.write_all(&[header.as_flattened(), &chunk].concat())?;
            unflushed_bytes += chunk.len();
            let bytes_max =
                if is_urgent() { URGENT_UNFLUSHED_BYTES_MAX } else { UNFLUSHED_BYTES_MAX };
            if unflushed_bytes >= bytes_max {
                file.sync_data()?;
                // Nobody reads it before the next start, and the same pages can serve again.
                drop_from_page_cache(file)?;
                unflushed_bytes = 0;
            }
        }
        Ok(())
    })?;
    // This only saves time. Whatever is left goes when the file is closed.
    let _ = old.and_then(|old| free_gradually(&old, is_called_off));
    Ok(())
}

/// A file system that frees a large file at once can hold up every flush meanwhile: for 15 ms, with
/// 150 MB on a disk that discards. A file that still has a name, as in `set-aside/`, is left alone.
fn free_gradually(file: &File, is_called_off: impl Fn() -> bool) -> io::Result<()> {
    let status = file.metadata()?;
    let mut bytes = if status.nlink() == 0 { status.len() } else { 0 };
    while bytes > FREED_BYTES_MAX && !is_called_off() {
        bytes -= FREED_BYTES_MAX;
        file.set_len(bytes)?;
        std::thread::sleep(FREEING_PAUSE);
    }
    Ok(())
}

/// Returns `None` if there is no file. One of another format is `Unsupported`, and not corrupt.
pub fn read(path: &Path, shard_id: u64, table_seed: u64) -> io::Result<Option<Snapshot>> {
    read_start(path, (shard_id, table_seed), usize::MAX)
}

/// The same, but only with the keys of this many chunks.
pub(super) fn read_start(
    path: &Path,
    (shard_id, table_seed): (u64, u64),
    chunks_max: usize,
) -> io::Result<Option<Snapshot>> {
    let mut file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => BufReader::new(file?),
    };
    let mut checksum = crc32fast::hash(&shard_id.to_le_bytes());
    let format = read_chunk(&mut file, &mut checksum)?.try_into();
    let format = u32::from_le_bytes(format.map_err(|_| io::ErrorKind::InvalidData)?);
    format::check(path, format)
        .map_err(|error| io::Error::new(io::ErrorKind::Unsupported, error))?;
    let mut reader = SnapshotReader::new(table_seed);
    for _ in 0..chunks_max {
        let chunk = read_chunk(&mut file, &mut checksum)?;
        if let Some(snapshot) = reader.push(&chunk).map_err(|_| io::ErrorKind::InvalidData)? {
            return Ok(Some(snapshot));
        }
    }
    Ok(Some(reader.into_remains()))
}

/// Checks every checksum, and keeps nothing.
pub(super) fn check(file: impl Read, shard_id: u64) -> io::Result<()> {
    let (mut file, mut checksum) = (BufReader::new(file), crc32fast::hash(&shard_id.to_le_bytes()));
    while !read_chunk(&mut file, &mut checksum)?.is_empty() {}
    Ok(())
}

/// The keys in those chunks of a damaged file that go on from the checksum before them.
pub(super) fn salvage(path: &Path) -> io::Result<Snapshot> {
    let (bytes, mut reader, mut at) =
        (unreadable::read(path)?.bytes, SnapshotReader::new(rand::random()), 0);
    // Its checksum, its bytes, and where the next one starts.
    let chunk_at = |at: usize| {
        let [length, checksum] =
            bytes.get(at..)?.as_chunks().0.first_chunk()?.map(u32::from_le_bytes);
        let end = at + 8 + Some(length).filter(|&length| length <= CHUNK_BYTES_MAX)? as usize;
        Some((checksum, bytes.get(at + 8..end)?, end))
    };
    let sound_chunk_after = |at| {
        let (before, _, next) = chunk_at(at)?;
        let (checksum, chunk, end) = chunk_at(next)?;
        let is_sound =
            (!chunk.is_empty() || end == bytes.len()) && extend(before, chunk) == checksum;
        is_sound.then_some((chunk, next..end))
    };
    // No value can be where the framing leads from the file's start.
    let (mut framed, mut finds) = (Vec::new(), Vec::new());
    while let Some(find) = sound_chunk_after(at) {
        at = find.1.start;
        framed.push(find);
    }
    at = framed.last().map_or(0, |(_, place)| place.end);
    while at < bytes.len() {
        let found = sound_chunk_after(at);
        at = found.as_ref().map_or(at + 1, |(_, place)| place.start);
        finds.extend(found);
    }
    let believed = runs::believed(&finds, |(_, place)| place.end == bytes.len());
    for chunks in [framed, believed] {
        for (chunk, _) in chunks {
            if reader.push(chunk).is_err() {
                reader.skip();
            }
        }
        reader.skip();
    }
    Ok(reader.into_remains())
}

fn read_chunk(file: &mut impl Read, checksum: &mut u32) -> io::Result<Vec<u8>> {
    let mut header = [[0; 4]; 2];
    file.read_exact(header.as_flattened_mut()).map_err(unreadable::as_corruption)?;
    let [length, expected] = header.map(u32::from_le_bytes);
    let mut chunk = vec![0; length.min(CHUNK_BYTES_MAX) as usize];
    file.read_exact(&mut chunk).map_err(unreadable::as_corruption)?;
    *checksum = extend(*checksum, &chunk);
    if *checksum != expected {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "a checksum is wrong"));
    }
    Ok(chunk)
}

fn extend(checksum: u32, chunk: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(checksum);
    hasher.update(chunk);
    hasher.finalize()
}

#[cfg(test)]
mod tests {
    use oncue_store::{Epoch, Table};

    use super::*;

    #[test]
    fn a_replaced_snapshot_that_has_another_name_stays_whole() {
        let folder = tempfile::tempdir().unwrap();
        let [path, aside] = ["snapshot", "aside"].map(|name| folder.path().join(name));
        let mut table = Table::new(1);
        (0..20).for_each(|key| table.insert(&[key], &vec![key; 1 << 20]).unwrap());
        write(&path, 7, Snapshot::first(table, Epoch::FIRST), || false).unwrap();
        std::fs::hard_link(&path, &aside).unwrap();
        write(&path, 7, Snapshot::first(Table::new(1), Epoch::FIRST), || false).unwrap();
        assert!(read(&aside, 7, 1).unwrap().unwrap().size_bytes() > 20 << 20);
    }
}
