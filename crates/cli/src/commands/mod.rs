//! One module for each command.

pub(crate) mod bench;
pub(crate) mod demo;
