//! `oncue backup` and `oncue restore`.

mod archive;
mod contents;
mod coverage;
mod input;
pub(crate) mod keys;
mod order;
mod progress;
mod reader;
mod replaced;
pub(crate) mod restore;
mod room;
pub(crate) mod take;

/// As a file's name, this is standard output for a backup and standard input for a restore.
const STANDARD_STREAM: &str = "-";
