//! A snapshot's file: its chunks, each after its length and its checksum.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Write};
use std::path::Path;

use oncue_store::{Snapshot, SnapshotReader, Table};

/// Flushing this often keeps the log's flushes from waiting behind a long one of ours.
const UNFLUSHED_BYTES_MAX: usize = 1 << 20;
/// A chunk is small, plus at most one value.
const CHUNK_BYTES_MAX: u32 = 2 << 20;

/// Replaces the file, so that a crash leaves either the old snapshot or the new.
pub(super) fn write(
    path: &Path,
    snapshot: Snapshot,
    is_called_off: impl Fn() -> bool,
) -> io::Result<()> {
    let draft = path.with_extension("new");
    let write_draft = || {
        let (mut file, mut unflushed_bytes) = (File::create(&draft)?, 0);
        for chunk in snapshot.into_chunks() {
            if is_called_off() {
                return Err(io::ErrorKind::Interrupted.into());
            }
            let header = [chunk.len() as u32, crc32fast::hash(&chunk)].map(u32::to_le_bytes);
            file.write_all(&[header.as_flattened(), &chunk].concat())?;
            unflushed_bytes += chunk.len();
            if unflushed_bytes >= UNFLUSHED_BYTES_MAX {
                file.sync_data()?;
                unflushed_bytes = 0;
            }
        }
        file.sync_all()
    };
    // Should the draft outlast a failure, the next snapshot overwrites it.
    write_draft().inspect_err(|_| drop(fs::remove_file(&draft)))?;
    fs::rename(&draft, path)?;
    File::open(path.parent().expect("it is inside the data folder"))?.sync_all()
}

/// Returns `None` if there is no file.
pub(super) fn read(path: &Path, preloaded: Table) -> io::Result<Option<Snapshot>> {
    let mut file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => BufReader::new(file?),
    };
    let (mut reader, mut chunk) = (SnapshotReader::new(preloaded), Vec::new());
    loop {
        let mut header = [[0; 4]; 2];
        file.read_exact(header.as_flattened_mut())?;
        let [length, checksum] = header.map(u32::from_le_bytes);
        chunk.resize(length.min(CHUNK_BYTES_MAX) as usize, 0);
        file.read_exact(&mut chunk)?;
        if crc32fast::hash(&chunk) != checksum {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a checksum is wrong"));
        }
        if let Some(snapshot) = reader.push(&chunk).map_err(|_| io::ErrorKind::InvalidData)? {
            return Ok(Some(snapshot));
        }
    }
}
