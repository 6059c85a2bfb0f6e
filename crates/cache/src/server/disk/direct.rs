//! Direct writes, which pass the page cache by and are flushed when they end.
//!
//! A thread in `fdatasync` sleeps for each of two or three requests to the device. Here the kernel
//! makes them all, and the thread waits once, if need be without sleeping.

use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use nix::errno::Errno;
use nix::fcntl::OFlag;
use nix::sys::statfs::fstatfs;

use super::aio::Aio;
use crate::server::fatal::exit;
use crate::server::spinner::Spinner;

/// A direct write's place, size and memory are multiples of this, which suits both usual sizes of
/// sector. The page cache writes no less.
pub(super) const BLOCK_BYTES: usize = 4096;

/// Opens a file for such writes, if it is on ext4 or XFS. Those overwrite in place, and are known
/// to flush such a write. Others, as in user space, may heed only `fdatasync`.
pub(super) fn open(path: &Path) -> Option<File> {
    (crate::knob!("DIRECT", 1) > 0).then_some(())?;
    let flags = if crate::knob!("FS", 0) > 0 { OFlag::empty() } else if crate::knob!("BARRIER", 0) > 0 { OFlag::O_DIRECT } else { OFlag::O_DIRECT | OFlag::O_DSYNC };
    let file = File::options().write(true).custom_flags(flags.bits()).open(path).ok()?;
    let kind = fstatfs(&file).ok()?.filesystem_type().0;
    matches!(kind, 0xef53 | 0x5846_5342).then_some(file)
}

#[derive(Default)]
pub(super) struct DirectWriter {
    /// Made for the first write.
    aio: Option<Aio>,
    is_refused: bool,
    buffer: Vec<u8>,
}

impl DirectWriter {
    /// Writes and flushes whole blocks. Returns false if they must be written the usual way. Any
    /// other failure is that of a flush, and so ends the process.
    pub(super) fn write(
        &mut self,
        file: &File,
        blocks: &[u8],
        at: usize,
        spinner: &Spinner,
    ) -> bool {
        if self.aio.is_none() && !self.is_refused {
            self.aio = Aio::new().inspect_err(|&error| self.give_up(error)).ok();
        }
        let Some(aio) = &mut self.aio else { return false };
        if crate::knob!("FS", 0) > 0 {
            std::os::unix::fs::FileExt::write_all_at(file, blocks, at as u64).unwrap();
            return aio.write(file, (&[], 0), spinner).unwrap() == 0;
        }
        self.buffer.resize(self.buffer.len().max(BLOCK_BYTES + blocks.len()), 0);
        let start = self.buffer.as_ptr().align_offset(BLOCK_BYTES);
        let aligned = &mut self.buffer[start..][..blocks.len()];
        aligned.copy_from_slice(blocks);
        match aio.write(file, (aligned, at as u64), spinner) {
            Ok(bytes) => {
// On ext4 the flush of a clean file empties the device's cache, and writes no inode.
static CLEAN: std::sync::LazyLock<File> = std::sync::LazyLock::new(|| File::open("/etc/debian_version").unwrap());
if crate::knob!("BARRIER", 0) > 0 { assert_eq!(aio.write(&CLEAN, (&[], 0), spinner), Ok(0)); }
return bytes == blocks.len() }
            Err(Errno::EAGAIN | Errno::EINTR) => {}
            Err(error @ (Errno::EINVAL | Errno::ENOSYS | Errno::EPERM)) => self.give_up(error),
            Err(error) => exit(&format!("a flush of the log failed ({error})")),
        }
        false
    }

    fn give_up(&mut self, error: Errno) {
        tracing::info!(%error, "the system refuses direct writes, so the log goes without");
        (self.aio, self.is_refused) = (None, true);
    }
}
