//! One of the log's files. The library's own type for that drops the number of each error, by which
//! a broken disk is told from a full one.

use std::fs::{File, OpenOptions};
use std::io::{Error, Result};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use nix::errno::Errno;
use nix::fcntl::{FallocateFlags, fallocate};
use raft_engine::env::Handle;

use super::batches::file_number;
use crate::server::fatal::{exit, naming};

/// A file is closed once it has this much.
pub(in crate::server) const LOG_FILE_BYTES: u64 = 16 << 20;

pub(super) struct LogFile {
    file: File,
    path: PathBuf,
    pub(super) number: u64,
    /// Only a purge writes to such a file.
    pub(super) has_copies: bool,
    /// The number of the first error that a reader was given.
    read_error: OnceLock<i32>,
    has_writer: AtomicBool,
    direct: OnceLock<File>,
}

impl LogFile {
    pub(super) fn open(path: &Path, options: &mut OpenOptions) -> Result<Self> {
        let file = options.read(true).mode(0o600).open(path)?;
        let has_copies = path.extension() != Some("raftlog".as_ref());
        let (number, (read_error, has_writer)) = (file_number(path), Default::default());
        Ok(Self { file, path: path.into(), number, has_copies, read_error, has_writer, direct: OnceLock::new() })
    }

    /// From now on, the library would panic at a failed flush.
    pub(super) fn note_writer(&self) {
        self.has_writer.store(true, Ordering::Relaxed);
    }

    /// Reads less than it is asked for only at the file's end, which the library relies on.
    pub(super) fn read_at(&self, bytes: &mut [u8], position: usize) -> Result<usize> {
        let length = bytes.len().min(self.file_size()?.saturating_sub(position));
        self.noting(self.file.read_exact_at(&mut bytes[..length], position as u64)).map(|()| length)
    }

    fn noting<T>(&self, read: Result<T>) -> Result<T> {
        read.inspect_err(|it| {
            _ = self.read_error.set(it.raw_os_error().unwrap_or(Errno::EIO as i32))
        })
    }

    pub(super) fn set_len(&self, length: usize) -> Result<()> {
        self.file.set_len(length as u64)
    }

    pub(super) fn write_all_at(&self, bytes: &[u8], position: usize) -> Result<()> {
        self.file.write_all_at(bytes, position as u64)
    }

    pub(super) fn write_direct(&self, parts: &[&[u8]], position: usize) -> Result<()> {
        let file = self.direct.get_or_init(|| File::options().write(true).custom_flags(nix::fcntl::OFlag::O_DIRECT.bits()).open(&self.path).unwrap());
        let mut buffer = Vec::<u8>::with_capacity(4096 + parts.iter().map(|it| it.len()).sum::<usize>());
        let start = buffer.as_ptr().align_offset(4096);
        buffer.resize(start, 0);
        parts.iter().for_each(|it| buffer.extend_from_slice(it));
        file.write_all_at(&buffer[start..], position as u64)
    }

    pub(super) fn allocate(&self, offset: usize, size: usize) -> Result<()> {
        match fallocate(&self.file, FallocateFlags::empty(), offset as i64, size as i64) {
            Err(Errno::EOPNOTSUPP) => Ok(()),
            result => Ok(result?),
        }
    }
}

impl Handle for LogFile {
    /// The library opens a log by cutting off all that it has failed to read, for whatever reason.
    fn truncate(&self, offset: usize) -> Result<()> {
        match self.read_error.get() {
            Some(&number) => Err(Error::from_raw_os_error(number)),
            None => self.set_len(offset),
        }
    }

    fn file_size(&self) -> Result<usize> {
        Ok(self.noting(self.file.metadata())?.len() as usize)
    }

    fn sync(&self) -> Result<()> {
        let t0 = oncue::now().as_nanos();
        let synced = self.file.sync_data();
        crate::tr::ev("yd", 0, t0, 0);
        match synced.map_err(naming("fdatasync", &self.path)) {
            Err(error) if self.has_writer.load(Ordering::Relaxed) => exit(&error.to_string()),
            flushed => flushed,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_failed_flush_names_its_call_and_its_file_and_ends_the_process() {
        if std::env::var_os("FAILURE").is_some() {
            let file = LogFile::open(Path::new("/dev/null"), &mut File::options()).unwrap();
            assert!(file.sync().is_err(), "a start reports it as any other error");
            file.note_writer();
            return file.sync().unwrap();
        }
        let mut child = Command::new(std::env::current_exe().unwrap());
        child.arg("a_failed_flush_names_its_call").env("FAILURE", "1");
        let output = crate::server::children::alone(|| child.output().unwrap());
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(said.contains("fdatasync of /dev/null failed: Invalid argument"), "{said}");
        assert_eq!(output.status.code(), Some(1));
    }
}
