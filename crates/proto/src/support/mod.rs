//! Small tools that know nothing of the protocol.

mod backlog;
mod buffer;
mod choice;
mod gauge;
mod rota;
mod seen;
mod table;
mod time;
mod timers;
mod window;

pub(crate) use backlog::Backlog;
pub use buffer::{Buffer, BufferMemory};
pub use choice::UnknownChoice;
pub(crate) use gauge::{Dated, Gauge};
pub(crate) use rota::Rota;
pub(crate) use seen::Seen;
pub(crate) use table::Table;
pub use time::Time;
pub(crate) use time::scale;
pub(crate) use timers::Timers;
pub(crate) use window::Window;
