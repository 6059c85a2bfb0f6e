//! A snapshot's file: its chunks, each after a header from `chunks`. The first is the format,
//! and the last is empty.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use oncue_store::{Snapshot, SnapshotReader};

use super::chunks::{Found, Headers};
use super::headers::drop_from_page_cache;
use super::{format, unreadable};
use crate::server::fatal::naming;

/// Flushing this often keeps the log's flushes from waiting behind a long one of ours.
const UNFLUSHED_BYTES_MAX: usize = 256 << 10;
/// The same, while writes or a replica that is catching up wait for it.
const URGENT_UNFLUSHED_BYTES_MAX: usize = 2 << 20;
const FREED_BYTES_MAX: u64 = 8 << 20;
const FREEING_PAUSE: Duration = Duration::from_millis(4);

/// Replaces the file in this release's format. A crash leaves either the old snapshot or the new.
pub fn write(
    path: &Path,
    shard_id: u64,
    snapshot: Snapshot,
    is_called_off: impl Fn() -> bool,
) -> io::Result<()> {
    write_paced(path, (shard_id, crate::newest_format()), snapshot, is_called_off, || false)
}

/// The same in any format from 12 on, and with longer flushes while it `is_urgent`.
pub fn write_paced(
    path: &Path,
    (shard_id, format): (u64, u32),
    snapshot: Snapshot,
    is_called_off: impl Fn() -> bool,
    is_urgent: impl Fn() -> bool,
) -> io::Result<()> {
    let old = File::options().write(true).open(path);
    oncue_files::replace(path, |file| {
        let (mut headers, first, mut unflushed_bytes) =
            (Headers::new(shard_id), format.to_le_bytes(), 0);
        file.write_all(&[&headers.next(&first), &first[..]].concat())?;
        headers.go_on_in(format);
        for chunk in snapshot.into_chunks().chain([Vec::new()]) {
            if is_called_off() {
                return Err(io::ErrorKind::Interrupted.into());
            }
            file.write_all(&[&headers.next(&chunk), &chunk[..]].concat())?;
            unflushed_bytes += chunk.len();
            let bytes_max =
                if is_urgent() { URGENT_UNFLUSHED_BYTES_MAX } else { UNFLUSHED_BYTES_MAX };
            if unflushed_bytes >= bytes_max {
                file.sync_data().map_err(naming("fdatasync", path))?;
                // Nobody reads it before the next start, and the same pages can serve again.
                drop_from_page_cache(file)?;
                unflushed_bytes = 0;
            }
        }
        Ok(())
    })
    .map_err(naming("a write or fsync", path))?;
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
    let (format, mut headers) = read_format(&mut file, shard_id)?;
    format::check(path, format)
        .map_err(|error| io::Error::new(io::ErrorKind::Unsupported, error))?;
    let mut reader = SnapshotReader::new(table_seed);
    for _ in 0..chunks_max {
        let chunk = headers.read_chunk(&mut file)?;
        if let Some(snapshot) = reader.push(&chunk).map_err(|_| io::ErrorKind::InvalidData)? {
            return Ok(Some(snapshot));
        }
    }
    Ok(Some(reader.into_remains()))
}

/// Checks every checksum, and keeps nothing.
pub(super) fn check(file: impl Read, shard_id: u64) -> io::Result<()> {
    let mut file = BufReader::new(file);
    let (_, mut headers) = read_format(&mut file, shard_id)?;
    while !headers.read_chunk(&mut file)?.is_empty() {}
    Ok(())
}

fn read_format(file: &mut impl Read, shard_id: u64) -> io::Result<(u32, Headers)> {
    let mut headers = Headers::new(shard_id);
    let format = headers.read_chunk(file)?.try_into();
    let format = u32::from_le_bytes(format.map_err(|_| io::ErrorKind::InvalidData)?);
    headers.go_on_in(format);
    Ok((format, headers))
}

/// The keys in those chunks of a damaged file for which no client's value can pass. Then the same
/// with the keys of the chunks that only seem to be its own, if there are any.
pub(super) fn salvage(path: &Path) -> io::Result<(Snapshot, Option<Snapshot>)> {
    let file = unreadable::read(path)?.bytes;
    let found = Found::in_file(&file);
    let guessed = (!found.guessed.is_empty()).then(|| assemble(&found));
    Ok((assemble(&Found { guessed: Vec::new(), ..found }), guessed))
}

fn assemble(found: &Found) -> Snapshot {
    let mut reader = SnapshotReader::new(rand::random());
    if !found.has_start() {
        reader.skip();
    }
    for (chunk, _) in found.proved.iter().chain(&found.guessed) {
        if reader.push(chunk).is_err() {
            reader.skip();
        }
    }
    reader.into_remains()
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
