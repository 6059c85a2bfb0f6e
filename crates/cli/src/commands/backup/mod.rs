//! `oncue backup` and `oncue restore`.

mod archive;
mod coverage;
mod order;
mod progress;
mod reader;
pub(crate) mod restore;
mod room;
pub(crate) mod take;
