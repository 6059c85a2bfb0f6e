//! Blocks that cannot be read: bad sectors, or any rot on a file system with checksums.
//!
//! They are damage like any other, so the rest of their file is still of use.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use nix::errno::Errno;

pub(super) const BLOCK_BYTES: usize = 4096;
/// Takes the place of what cannot be read. Zeros would pass for room that was never written.
const STAND_IN: u8 = 0xaa;

/// All of a file, with a stand-in for each block that could not be read.
pub(super) struct Content {
    pub(super) bytes: Vec<u8>,
    pub(super) is_whole: bool,
}

pub(super) fn read(path: &Path) -> io::Result<Content> {
    let file = File::open(path)?;
    let (mut bytes, mut is_whole) = (vec![0; file.metadata()?.len() as usize], true);
    if !try_read(&file, &mut bytes, 0)? {
        for (number, block) in bytes.chunks_mut(BLOCK_BYTES).enumerate() {
            if !try_read(&file, block, number * BLOCK_BYTES)? {
                block.fill(STAND_IN);
                is_whole = false;
            }
        }
    }
    Ok(Content { bytes, is_whole })
}

fn try_read(file: &File, bytes: &mut [u8], at: usize) -> io::Result<bool> {
    let result = file.read_exact_at(bytes, at as u64);
    #[cfg(test)]
    let result = result.and(super::tests::devices::check_read(file, at..at + bytes.len()));
    result.map(|()| true).or_else(|error| if is_cause_of(&error) { Ok(false) } else { Err(error) })
}

/// For the error of a read. That of a write says nothing of what the file holds.
pub(super) fn as_corruption(error: io::Error) -> io::Error {
    if is_cause_of(&error) { io::Error::new(io::ErrorKind::InvalidData, error) } else { error }
}

fn is_cause_of(error: &io::Error) -> bool {
    let errno = error.raw_os_error().map(Errno::from_raw);
    matches!(errno, Some(Errno::EIO | Errno::EBADMSG | Errno::EUCLEAN))
}
