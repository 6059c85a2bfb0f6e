//! One of the log's files.

use std::fs::File;
use std::io::{ErrorKind, Result};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use raft_engine::env::{DefaultFileSystem, FileSystem, Handle, Permission};

use super::batches::file_number;
use super::direct;

/// A file is closed once it has this much.
pub(in crate::server) const LOG_FILE_BYTES: u64 = 16 << 20;

type Descriptor = <DefaultFileSystem as FileSystem>::Handle;

pub(super) struct LogFile {
    pub(super) descriptor: Arc<Descriptor>,
    pub(super) number: u64,
    /// Only a purge writes to such a file.
    pub(super) has_copies: bool,
    /// The same file, for direct writes.
    direct: Mutex<Option<File>>,
    /// It may have been changed, other than by a direct write, since its last flush began.
    is_dirty: AtomicBool,
}

impl LogFile {
    pub(super) fn new(descriptor: Descriptor, path: &Path, permission: Permission) -> Self {
        let has_copies = path.extension() != Some("raftlog".as_ref());
        let is_appended_to = !has_copies && permission == Permission::ReadWrite;
        Self {
            descriptor: descriptor.into(),
            number: file_number(path),
            has_copies,
            direct: is_appended_to.then(|| direct::open(path)).flatten().into(),
            // A killed process may have left pages in the cache.
            is_dirty: true.into(),
        }
    }

    /// Hands over its descriptor for direct writes, so that a finished file does not keep two.
    pub(super) fn take_direct(&self) -> Option<File> {
        self.direct.lock().take()
    }

    pub(super) fn is_dirty(&self) -> bool {
        self.is_dirty.load(SeqCst)
    }

    fn change<T>(&self, change: impl FnOnce(&Descriptor) -> T) -> T {
        let result = change(&self.descriptor);
        self.is_dirty.store(true, SeqCst);
        result
    }

    pub(super) fn allocate(&self, offset: usize, bytes: usize) -> Result<()> {
        self.change(|it| it.allocate(offset, bytes))
    }

    pub(super) fn write_all_at(&self, bytes: &[u8], position: usize) -> Result<()> {
        let is_whole = self.change(|it| it.write(position, bytes))? == bytes.len();
        if is_whole { Ok(()) } else { Err(ErrorKind::WriteZero.into()) }
    }
}

impl Handle for LogFile {
    fn truncate(&self, offset: usize) -> Result<()> {
        self.change(|it| it.truncate(offset))
    }

    fn file_size(&self) -> Result<usize> {
        self.descriptor.file_size()
    }

    /// The library makes one such call at a time.
    fn sync(&self) -> Result<()> {
        if self.is_dirty.swap(false, SeqCst) {
            self.descriptor.sync().inspect_err(|_| self.is_dirty.store(true, SeqCst))
        } else {
            Ok(())
        }
    }
}
