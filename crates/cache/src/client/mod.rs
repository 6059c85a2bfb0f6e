//! The client. It runs on callbacks from the host's cores, so it needs no executor: a future here
//! only waits for something that is already under way.

mod attempts;
mod barrier;
mod batch;
mod cache;
mod first_looks;
mod gates;
mod hot;
mod hot_keys;
mod item;
mod locality;
mod once;
mod open_attempts;
mod page;
mod pause;
mod place;
mod position;
mod quota;
mod read;
mod reminder;
mod room;
mod routes;
mod seen;
mod session;
mod strangers;
mod write;
mod writers;

pub use batch::{Batch, Entry, Portion};
pub use cache::Cache;
pub use item::{Item, ReadSink};
pub use locality::{Locality, ReadOrder, Readers};
pub use page::Found;
pub use position::Position;
pub use quota::Quota;
pub use read::Reader;
pub use session::Session;
pub use write::{OVERTAKEN, SUPERSEDED};
