//! `oncue backup` and `oncue restore`.

mod archive;
mod coverage;
mod order;
mod progress;
mod reader;
mod replaced;
pub(crate) mod restore;
mod room;
pub(crate) mod take;
