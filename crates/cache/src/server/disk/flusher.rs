//! Flushes of the log's open file that are waited for awake.
//!
//! A thread in `fdatasync` sleeps for each of two or three requests to the device, and its CPU
//! halts each time. Here the kernel makes the same call, while the thread keeps that CPU running.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::{Arc, LazyLock, Weak};

use parking_lot::Mutex;

use super::aio::Aio;
use crate::server::spinner::Spinner;

pub(super) struct Flusher {
    pub(super) spinner: Spinner,
    /// Made only if it is needed, since ending one takes tens of milliseconds.
    aio: LazyLock<Option<Mutex<Aio>>>,
    /// The library keeps its own descriptors to itself.
    last_file: Mutex<Option<Arc<File>>>,
}

impl Default for Flusher {
    fn default() -> Self {
        let aio = || {
            let warn = |error: &_| tracing::warn!(%error, "cannot poll for flushes, so writes take longer; raise fs.aio-max-nr");
            Aio::new().inspect_err(warn).ok().map(Mutex::new)
        };
        Self { spinner: Spinner::default(), aio: LazyLock::new(aio), last_file: Mutex::default() }
    }
}

impl Flusher {
    /// Keeps a file open, until this is called for the next.
    pub(super) fn open(&self, path: &Path) -> Weak<File> {
        let mut last_file = self.last_file.lock();
        *last_file = File::options().write(true).open(path).ok().map(Arc::new);
        last_file.as_ref().map(Arc::downgrade).unwrap_or_default()
    }

    /// `None` if the caller must flush the usual way.
    pub(super) fn flush(&self, file: &Weak<File>) -> Option<io::Result<()>> {
        let file = file.upgrade().filter(|_| self.spinner.is_willing())?;
        let result = self.aio.as_ref()?.lock().flush(&file, &self.spinner).ok()?;
        Some(result.map_err(|errno| io::Error::other(format!("fdatasync: {errno}"))))
    }
}
