//! The `oncue` command, run as a user runs it.

mod errors;
mod gateway;
mod support;
mod up;
