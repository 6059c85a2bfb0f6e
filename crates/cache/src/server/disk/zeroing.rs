//! Log files that are filled with zeros a little ahead of their end.
//!
//! The first flush of a block must also flush the file system's record of it, which is slow, and
//! with a journal waits for everyone else's writes. With zeros ahead, one flush pays for hundreds.

use std::io::{ErrorKind, Result, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::Arc;

use raft_engine::env::{DefaultFileSystem, FileSystem, Handle, Permission, WriteExt};

static ZEROS: [u8; 256 << 10] = [0; 256 << 10];

type Plain = <DefaultFileSystem as FileSystem>::Writer;

/// The library's own file system, but for its writer.
pub(super) struct ZeroingFileSystem;

pub(super) struct ZeroingWriter {
    file: Plain,
    /// A second position in the same file, for the zeros.
    ahead: Plain,
    written_to: usize,
    /// The library cuts a finished file back only if it knows that the file is longer.
    allocated_to: usize,
}

impl FileSystem for ZeroingFileSystem {
    type Handle = <DefaultFileSystem as FileSystem>::Handle;
    type Reader = <DefaultFileSystem as FileSystem>::Reader;
    type Writer = ZeroingWriter;

    fn create<P: AsRef<Path>>(&self, path: P) -> Result<Self::Handle> {
        DefaultFileSystem.create(path)
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> Result<Self::Handle> {
        DefaultFileSystem.open(path, permission)
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> Result<()> {
        match DefaultFileSystem.delete(path) {
            // Someone else has, and the library would leave all the later files.
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> Result<()> {
        DefaultFileSystem.rename(from, to)
    }

    fn new_reader(&self, handle: Arc<Self::Handle>) -> Result<Self::Reader> {
        DefaultFileSystem.new_reader(handle)
    }

    fn new_writer(&self, handle: Arc<Self::Handle>) -> Result<ZeroingWriter> {
        let size = handle.file_size()?;
        let (file, ahead) = (Plain::new(Arc::clone(&handle)), Plain::new(handle));
        Ok(ZeroingWriter { file, ahead, written_to: size, allocated_to: size })
    }
}

impl Write for ZeroingWriter {
    fn write(&mut self, bytes: &[u8]) -> Result<usize> {
        let written = self.file.write(bytes)?;
        let end = self.file.stream_position()? as usize;
        if end > self.written_to {
            let zeros = self.allocated_to.saturating_sub(end).min(ZEROS.len());
            self.written_to = end + zeros;
            self.ahead.seek(SeekFrom::Start(end as u64))?;
            // They only save time, so a failure to write them is none of the log's.
            let _ = self.ahead.write_all(&ZEROS[..zeros]);
        }
        Ok(written)
    }

    fn flush(&mut self) -> Result<()> {
        self.file.flush()
    }
}

impl Seek for ZeroingWriter {
    fn seek(&mut self, position: SeekFrom) -> Result<u64> {
        self.file.seek(position)
    }
}

impl WriteExt for ZeroingWriter {
    fn truncate(&mut self, offset: usize) -> Result<()> {
        (self.written_to, self.allocated_to) = (offset, offset);
        self.file.truncate(offset)
    }

    fn allocate(&mut self, offset: usize, size: usize) -> Result<()> {
        self.file.allocate(offset, size).map(|()| self.allocated_to = offset + size)
    }
}
