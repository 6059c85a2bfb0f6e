//! Runs the clients and servers that [tonic](https://docs.rs/tonic) generates on oncue.
//!
//! A [`Schema`] says which methods there are and which of them are reads. It turns a generated
//! server into an [`oncue::Service`]. A [`Channel`] takes the place of tonic's own, and [`page()`]
//! and [`fan_out`] send many calls as one [`oncue::Page`]. Methods may stream.
//!
//! ```
//! # use oncue_tonic_fixture::{DESCRIPTORS, Note, notes_client::NotesClient, notes_server::*};
//! use std::time::Duration;
//! use oncue::{Config, Host};
//! use oncue_tonic::{Channel, Schema};
//!
//! async fn run(notes: impl Notes) -> anyhow::Result<()> {
//!     let schema = Schema::new(DESCRIPTORS)?.with_reads(["notes.Notes/Get"])?;
//!     let service = schema.service(NotesServer::new(notes))?;
//!     let host = Host::bind(Config::new("127.0.0.1:0".parse()?))?.service(service).start()?;
//!
//!     let shard = host.client().shard(&[host.address()])?;
//!     let channel = Channel::new(&host.client(), &schema, shard);
//!     // A call that sets no timeout of its own would otherwise have 40 ms.
//!     let mut notes = NotesClient::new(channel.with_default_timeout(Duration::from_secs(1)));
//!     println!("{:?}", notes.get(Note::default()).await?);
//!     Ok(())
//! }
//! ```

mod body;
mod channel;
mod descriptors;
mod entry;
mod envelope;
#[doc(hidden)]
pub mod frames;
mod gather;
mod locate;
mod page;
mod response;
mod schema;
mod server;
mod status;
mod stream;
mod timeout;
mod trace;

pub use body::{ResponseBody, WholeBody};
pub use channel::{Channel, DEFAULT_TIMEOUT, Pacing};
pub use entry::{Entered, Entry, Place};
#[doc(hidden)]
pub use gather::{Gathered, Gatherer, Tap, Taps};
pub use locate::{Locate, keyed};
pub use page::{fan_out, page};
pub use response::{code_in, text_in};
pub use schema::Schema;
pub use server::{IsUnended, Server, service_without_schema};
pub use status::{busy, code_of_http, of_unanswered, unchanged};
pub use stream::{IsStream, StreamedBody};
