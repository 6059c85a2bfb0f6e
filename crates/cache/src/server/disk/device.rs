//! Reads a file from its device. The page cache may hold a good copy of what has rotted there.

use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use nix::fcntl::OFlag;

use super::headers::drop_from_page_cache;

/// Small, so that a flush of the log never waits long behind one.
const READ_BYTES: usize = 256 << 10;
/// What direct reads need of their buffer.
const ALIGNMENT_BYTES: usize = 4096;

/// Is told the size of each read. It may sleep, or fail to end the reading.
pub(in crate::server) type Pace<'a> = &'a dyn Fn(usize) -> io::Result<()>;

pub(super) struct DeviceReader<'a> {
    file: File,
    pace: Pace<'a>,
    buffer: Vec<u8>,
    unread: Range<usize>,
    /// A direct read cannot start where a short one ended.
    is_at_end: bool,
}

impl<'a> DeviceReader<'a> {
    pub(super) fn open(path: &Path, pace: Pace<'a>) -> io::Result<Self> {
        let file = match File::options().read(true).custom_flags(OFlag::O_DIRECT.bits()).open(path)
        {
            // The file system has no direct reads.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                File::open(path).and_then(|file| drop_from_page_cache(&file).map(|()| file))?
            }
            file => file?,
        };
        let buffer = vec![0; ALIGNMENT_BYTES + READ_BYTES];
        Ok(Self { file, pace, buffer, unread: 0..0, is_at_end: false })
    }
}

impl Read for DeviceReader<'_> {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        if self.unread.is_empty() && !self.is_at_end {
            let start = self.buffer.as_ptr().align_offset(ALIGNMENT_BYTES);
            let length = self.file.read(&mut self.buffer[start..][..READ_BYTES])?;
            (self.unread, self.is_at_end) = (start..start + length, length < READ_BYTES);
            (self.pace)(length)?;
        }
        let length = (&self.buffer[self.unread.clone()]).read(output)?;
        self.unread.start += length;
        Ok(length)
    }
}
