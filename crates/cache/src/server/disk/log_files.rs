//! The file system as the library sees it. Batches are appended through the log's [`Tail`].

use std::fs::File;
use std::io::{Error, ErrorKind, Read, Result, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::Arc;

use raft_engine::env::{DefaultFileSystem, FileSystem, Permission, WriteExt};

use super::batches::BATCH_HEADER_BYTES;
use super::headers::HEADER_BYTES;
use super::log_file::LogFile;
use super::tail::Tail;

pub(super) struct LogFiles(pub(super) Arc<Tail>);

pub(super) struct Cursor {
    file: Arc<LogFile>,
    tail: Option<Arc<Tail>>,
    position: usize,
}

/// The library passes over a file whose status it fails to get, as if that were not there.
pub(super) fn overlooked(path: &Path) -> Error {
    Error::other(format!(
        "cannot get the status of {}; check the disk, and try again",
        path.display()
    ))
}

impl FileSystem for LogFiles {
    type Handle = LogFile;
    type Reader = Cursor;
    type Writer = Cursor;

    fn create<P: AsRef<Path>>(&self, path: P) -> Result<LogFile> {
        let file = LogFile::open(path.as_ref(), File::options().write(true).create(true))?;
        // A full disk may have left a blank one.
        let mut first_batch = [0; BATCH_HEADER_BYTES];
        file.read_at(&mut first_batch, HEADER_BYTES)?;
        if first_batch == [0; BATCH_HEADER_BYTES] {
            Ok(file)
        } else {
            Err(overlooked(path.as_ref()))
        }
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> Result<LogFile> {
        LogFile::open(path.as_ref(), File::options().write(permission == Permission::ReadWrite))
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

    fn new_reader(&self, file: Arc<LogFile>) -> Result<Self::Reader> {
        Ok(Cursor { file, tail: None, position: 0 })
    }

    fn new_writer(&self, file: Arc<LogFile>) -> Result<Cursor> {
        file.note_writer();
        let tail = (!file.has_copies).then(|| Arc::clone(&self.0));
        Ok(Cursor { file, tail, position: 0 })
    }
}

impl Read for Cursor {
    fn read(&mut self, bytes: &mut [u8]) -> Result<usize> {
        self.file.read_at(bytes, self.position).inspect(|length| self.position += length)
    }
}

impl Write for Cursor {
    fn write(&mut self, bytes: &[u8]) -> Result<usize> {
        match &self.tail {
            Some(tail) => tail.append(&self.file, bytes, self.position)?,
            None => self.file.write_all_at(bytes, self.position)?,
        }
        self.position += bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> Result<()> {
        Ok(())
    }
}

impl Seek for Cursor {
    fn seek(&mut self, to: SeekFrom) -> Result<u64> {
        let SeekFrom::Start(position) = to else { return Err(ErrorKind::Unsupported.into()) };
        self.position = position as usize;
        Ok(position)
    }
}

impl WriteExt for Cursor {
    fn truncate(&mut self, offset: usize) -> Result<()> {
        self.tail.iter().try_for_each(|tail| tail.let_go_of(&self.file))?;
        self.file.set_len(offset).map(|()| self.position = offset)
    }

    fn allocate(&mut self, offset: usize, size: usize) -> Result<()> {
        self.file.allocate(offset, size)
    }
}
