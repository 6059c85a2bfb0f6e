//! What can go wrong outside a call.

use std::io;
use std::path::{Path, PathBuf};

/// Why a map, a server or a client could not be made. Each says what to change.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// A map, a configuration or a token is wrong.
    #[error("{0}")]
    Invalid(String),
    /// A file or folder could not be used.
    #[error("cannot use {}: {cause}; check its path, permissions and free space", path.display())]
    File {
        /// Which.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// The host cannot call one of the map's servers.
    #[error(transparent)]
    Host(#[from] oncue::Error),
}

impl Error {
    pub(crate) fn at(path: &Path) -> impl Fn(io::Error) -> Self {
        move |cause| {
            cause.downcast().unwrap_or_else(|cause| Self::File { path: path.to_owned(), cause })
        }
    }
}
