//! A page's many calls to one method of one server, as one request. See `docs/batches.md`.
//!
//! A batch is an ordinary call to a method of its own, whose name is the method's with a suffix. So
//! the transport admits, paces and repairs it as it does any other, and a server that does not take
//! batches says that it has no such method, having run nothing.
//!
//! | module | its job |
//! |---|---|
//! | `format` | the bytes of a batch and of its response |
//! | `serving` | running a batch's calls, in short turns |
//! | `pace` | what a method's calls cost, and so how many a batch should have |
//! | `tally` | a server's figures for the calls that came in batches |
//!
//! The caller's half is `client::gather`.

pub(crate) mod format;
mod pace;
pub(crate) mod serving;
pub(crate) mod tally;

pub(crate) use oncue_sched::BATCH_SUFFIX as SUFFIX;

/// The most calls in a batch.
pub const BATCH_CALLS_MAX: usize = 256;
