//! What can go wrong with a rig.

use std::io;

/// A rig's result.
pub type Result<T> = std::result::Result<T, Error>;

/// Why a rig could not do something.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Namespaces were asked for without root.
    #[error("shaped links need root; run this with sudo")]
    NeedsRoot,
    /// A network fault was asked for on loopback.
    #[error("network faults need shaped links, and this rig is on loopback; run it as root")]
    NeedsShaping,
    /// A system program is not installed.
    #[error("`{program}` is not installed; run `apt-get install {package}`")]
    MissingTool {
        /// The program.
        program: &'static str,
        /// The Debian package that has it.
        package: &'static str,
    },
    /// A system program ran and failed.
    #[error("`{program}` failed: {message}")]
    Tool {
        /// The program.
        program: &'static str,
        /// What it said.
        message: String,
    },
    /// The request itself is impossible.
    #[error("{0}")]
    Invalid(String),
    /// The operating system refused.
    #[error("cannot {action}: {cause}")]
    System {
        /// What was tried.
        action: String,
        /// The refusal.
        cause: io::Error,
    },
}

/// Names the action that a system call was part of.
pub(crate) trait Attempt<T> {
    fn to(self, action: impl Into<String>) -> Result<T>;
}

impl<T, E: Into<io::Error>> Attempt<T> for std::result::Result<T, E> {
    fn to(self, action: impl Into<String>) -> Result<T> {
        self.map_err(|cause| Error::System { action: action.into(), cause: cause.into() })
    }
}
