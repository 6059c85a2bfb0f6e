//! A service whose handlers run outside this process, on a core that is lent for each turn.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use oncue_proto::{Buffer, Time};

use crate::{Request, Started};

/// The host's side of such a service. The host queues, admits and picks its requests like any
/// other's. Only the step of calling the handler differs.
///
/// Every method returns within a turn's length, whatever the other process does.
pub trait Guest: Send + Sync {
    /// Lends `core` for a request's first turn. Also says when its handler began, if it has.
    fn start(&self, core: usize, order: Order) -> (Started, Option<Time>);

    /// An empty buffer for a request of this size, if there is one that it need not copy.
    fn buffer_for(&self, bytes: usize) -> Option<Buffer>;

    /// Whether `core` was taken back from a handler that it must return to.
    fn unfinished(&self, core: usize) -> Option<Unfinished>;

    /// Returns to such a handler, if one is due.
    fn carry_on(&self, core: usize);

    /// Its methods and its state, for the host's catalogue.
    fn describe(&self) -> String;

    /// Counts the processes that have taken it over.
    fn version(&self) -> Arc<AtomicU64>;

    /// How many of its own calls have failed because too much was held for it already.
    fn calls_turned_away(&self) -> u64;
}

/// A request for a [`Guest`].
#[derive(Debug)]
pub struct Order {
    /// The hash of its method's name.
    pub method: u32,
    /// Whether its caller takes it for a write.
    pub is_write: bool,
    /// After this it is to be refused instead.
    pub start_by: Time,
    /// What its handler gets.
    pub request: Request,
}

/// What a core owes a [`Guest`].
#[derive(Clone, Copy, Debug)]
pub struct Unfinished {
    /// When to call [`Guest::carry_on`].
    pub due_at: Time,
    /// Whether the guest can start nothing else on this core meanwhile.
    pub is_blocking: bool,
}

thread_local! {
    pub(crate) static THIS_CORE: Cell<Option<usize>> = const { Cell::new(None) };
}

/// The number of the host's core that this thread is, if it is one.
pub fn this_core() -> Option<usize> {
    THIS_CORE.get()
}
