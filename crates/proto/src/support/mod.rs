//! Small tools that know nothing of the protocol.

mod buffer;
mod choice;
mod rota;
mod seen;
mod time;
mod timers;
mod window;

pub use buffer::Buffer;
pub use choice::UnknownChoice;
pub(crate) use rota::Rota;
pub(crate) use seen::Seen;
pub use time::Time;
pub(crate) use timers::Timers;
pub(crate) use window::Window;
