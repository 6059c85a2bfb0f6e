//! Streams: bytes in both directions, in order and once, carried by ordinary calls to one host.
//!
//! A caller *opens* a stream, which only reserves a place and gives a token. It then *pushes*
//! numbered segments, and *pulls* its callee's by their numbers. Every one of those calls may be
//! lost or run twice. `journal/streams.md` has the reasons.
//!
//! | module | its job |
//! |---|---|
//! | `wire` | what the calls carry |
//! | `flow` | one side's buffers, and the credit that bounds them |
//! | `caller`, `callee` | which calls to make, and how to answer them |
//! | `window` | how much all of a caller's streams may have on their way |
//! | `ends` | what programs read and write |
//!
//! Nothing here has I/O or a clock. `client::stream` and `service::stream` add those.

mod callee;
mod caller;
mod ends;
mod error;
mod flow;
#[cfg(test)]
mod tests;
mod window;
mod wire;

use std::time::Duration;

pub(crate) use self::callee::{Callee, Question};
pub(crate) use self::caller::{Caller, Direction, Errand, Miss, Purpose};
pub(crate) use self::ends::Pipe;
pub use self::ends::{ByteReceiver, ByteSender, Receiver, Sender, StreamMethod};
pub use self::error::{Loss, StreamError};
pub(crate) use self::flow::{BUDGET, Flow};
pub use self::flow::{Chunk, set_stream_budget};
pub(crate) use self::window::Window;
pub(crate) use self::wire::{End, Open, Opened, Parcel, Token};

/// Either side gives a stream up when it has not heard of it for this long. It is several times the
/// longest wait of a pull, so an idle stream outlasts lost calls and short pauses.
pub(crate) const PATIENCE: Duration = Duration::from_secs(5);
