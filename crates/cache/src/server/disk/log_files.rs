//! The library's own file system, except that batches are appended through the log's [`Tail`].

use std::io::{ErrorKind, Result, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::Arc;

use raft_engine::env::{DefaultFileSystem, FileSystem, Handle, Permission, WriteExt};

use super::log_file::LogFile;
use super::tail::Tail;

pub(super) struct LogFiles(pub(super) Arc<Tail>);

pub(super) struct LogWriter {
    file: Arc<LogFile>,
    tail: Option<Arc<Tail>>,
    position: usize,
}

impl FileSystem for LogFiles {
    type Handle = LogFile;
    type Reader = <DefaultFileSystem as FileSystem>::Reader;
    type Writer = LogWriter;

    fn create<P: AsRef<Path>>(&self, path: P) -> Result<LogFile> {
        Ok(LogFile::new(DefaultFileSystem.create(&path)?, path.as_ref()))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> Result<LogFile> {
        Ok(LogFile::new(DefaultFileSystem.open(&path, permission)?, path.as_ref()))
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
        DefaultFileSystem.new_reader(Arc::clone(&file.descriptor))
    }

    fn new_writer(&self, file: Arc<LogFile>) -> Result<LogWriter> {
        let tail = (!file.has_copies).then(|| Arc::clone(&self.0));
        Ok(LogWriter { file, tail, position: 0 })
    }
}

impl Write for LogWriter {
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

impl Seek for LogWriter {
    fn seek(&mut self, to: SeekFrom) -> Result<u64> {
        let SeekFrom::Start(position) = to else { return Err(ErrorKind::Unsupported.into()) };
        self.position = position as usize;
        Ok(position)
    }
}

impl WriteExt for LogWriter {
    fn truncate(&mut self, offset: usize) -> Result<()> {
        self.tail.iter().try_for_each(|tail| tail.let_go_of(&self.file))?;
        self.file.truncate(offset).map(|()| self.position = offset)
    }

    fn allocate(&mut self, offset: usize, size: usize) -> Result<()> {
        self.file.descriptor.allocate(offset, size)
    }
}
