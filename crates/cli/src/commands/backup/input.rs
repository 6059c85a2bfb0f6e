//! The backup that a restore is given. It is read twice, since nothing changes until all of it is
//! checked, so a pipe is copied to a file during the first reading.

use std::fs::File;
use std::io::{self, IsTerminal, Read, Seek, Write};
use std::os::fd::AsFd;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use super::STANDARD_STREAM;

pub(super) struct Input {
    source: File,
    /// It has no name, so it goes when the process ends in any way.
    copy: Option<File>,
}

impl Input {
    pub(super) fn open(path: &Path) -> Result<Self> {
        let is_standard = path == Path::new(STANDARD_STREAM);
        let source = match is_standard {
            true => io::stdin().as_fd().try_clone_to_owned()?.into(),
            false => File::open(path)?,
        };
        ensure!(!source.is_terminal(), "it is a terminal; pipe a backup in, or name a file");
        let is_stream = is_standard || (&source).stream_position().is_err();
        let copy = is_stream.then(tempfile::tempfile).transpose();
        Ok(Self { source, copy: copy.context("cannot make a file to keep it in; set TMPDIR")? })
    }

    pub(super) fn is_stream(&self) -> bool {
        self.copy.is_some()
    }

    /// What has been read, from its start.
    pub(super) fn rewound(self) -> io::Result<File> {
        let mut file = self.copy.unwrap_or(self.source);
        file.rewind().map(|()| file)
    }
}

impl Read for Input {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.source.read(buffer)?;
        if let Some(copy) = &mut self.copy {
            copy.write_all(&buffer[..count]).map_err(|error| {
                io::Error::other(format!(
                    "cannot keep a copy ({error}); set TMPDIR to a larger disk"
                ))
            })?;
        }
        Ok(count)
    }
}
