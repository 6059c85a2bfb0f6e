//! One of the log's files.

use std::io::{ErrorKind, Result};
use std::path::Path;
use std::sync::Arc;

use raft_engine::env::{DefaultFileSystem, FileSystem, Handle};

use super::batches::file_number;

/// A file is closed once it has this much.
pub(in crate::server) const LOG_FILE_BYTES: u64 = 16 << 20;

type Descriptor = <DefaultFileSystem as FileSystem>::Handle;

pub(super) struct LogFile {
    pub(super) descriptor: Arc<Descriptor>,
    pub(super) number: u64,
    /// Only a purge writes to such a file.
    pub(super) has_copies: bool,
}

impl LogFile {
    pub(super) fn new(descriptor: Descriptor, path: &Path) -> Self {
        let has_copies = path.extension() != Some("raftlog".as_ref());
        Self { descriptor: descriptor.into(), number: file_number(path), has_copies }
    }

    pub(super) fn write_all_at(&self, bytes: &[u8], position: usize) -> Result<()> {
        let is_whole = self.descriptor.write(position, bytes)? == bytes.len();
        if is_whole { Ok(()) } else { Err(ErrorKind::WriteZero.into()) }
    }
}

impl Handle for LogFile {
    fn truncate(&self, offset: usize) -> Result<()> {
        self.descriptor.truncate(offset)
    }

    fn file_size(&self) -> Result<usize> {
        self.descriptor.file_size()
    }

    fn sync(&self) -> Result<()> {
        self.descriptor.sync()
    }
}
