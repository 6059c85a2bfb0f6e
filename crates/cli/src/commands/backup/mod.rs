//! `oncue backup` and `oncue restore`.

mod archive;
mod progress;
pub(crate) mod restore;
pub(crate) mod take;
