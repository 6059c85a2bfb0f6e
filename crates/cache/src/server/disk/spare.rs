//! The file that holds blocks back, for when something else has taken the disk's last byte.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use nix::fcntl::{FallocateFlags, fallocate};

pub(super) const SPARE: &str = "spare";

/// Its length stays 0, so a copy of the folder is no larger for it.
pub(super) fn take_spare(folder: &Path, bytes: u64) -> io::Result<()> {
    let file = File::options().append(true).create(true).open(folder.join(SPARE))?;
    Ok(fallocate(&file, FallocateFlags::FALLOC_FL_KEEP_SIZE, 0, bytes as i64)?)
}

pub(super) fn give_up_spare_if_needed(folder: &Path, free_bytes: u64, reserve_bytes: u64) {
    if free_bytes < reserve_bytes / 8 {
        // There may be none.
        let _ = fs::remove_file(folder.join(SPARE));
    }
}
