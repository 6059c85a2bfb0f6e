//! `oncue backup` and `oncue restore`.

mod archive;
mod coverage;
mod progress;
mod reader;
pub(crate) mod restore;
mod room;
pub(crate) mod take;
