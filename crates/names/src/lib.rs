//! Services by name. Nothing here is on a call's path: callers keep what they last heard.
//!
//! [`Names`] says where to look: in etcd, a file or DNS. A host [announces](Names::announce) the
//! shards that it serves. A caller [finds](Names::find) the service, and gets its [`Hosts`], which
//! give the [`Shard`](oncue::Shard) to call for a key, or any replica of a stateless service.
//!
//! ```no_run
//! use oncue::{Client, Host, Method};
//! use oncue_names::{Names, Shards};
//!
//! const PROFILE: Method<String, String> = Method::read("profiles", "get");
//!
//! # async fn both(host: Host, client: Client) -> Result<(), Box<dyn std::error::Error>> {
//! let names = Names::open("map.toml")?;
//!
//! // On a host that has started, and serves shards 3 and 4 of 16:
//! let announcement = names.announce("profiles", host.address(), Shards::of(16, [3, 4]))?;
//!
//! // In a caller:
//! let profiles = names.find("profiles", &client)?;
//! let outcome = client.call(&profiles.for_key("ada")?, PROFILE, "ada".into()).await;
//! # Ok(()) }
//! ```
//!
//! etcd needs the `etcd` feature. There a service of several shards has no callers until an
//! operator has run `oncue names set-shard-count`. `docs/names.md` has the rest.

#[cfg_attr(feature = "etcd", path = "etcd/mod.rs")]
#[cfg_attr(not(feature = "etcd"), path = "etcd/absent.rs")]
mod etcd;
mod hosts;
mod listed;
mod names;
mod resolver;
mod shards;
mod table;

#[cfg(feature = "etcd")]
pub use etcd::{GENERATION_MAX, ListedHost, Setting, Status};
pub use hosts::Hosts;
pub use names::{Announcement, Names};
pub use shards::{SHARDS_MAX, Shards, shard_of};

/// Why a service cannot be found or announced. Each text says what to do.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// A file, a name or an argument is wrong.
    #[error("{0}")]
    Invalid(String),
    /// No host is known for this call yet. One may be later.
    #[error("{0}")]
    NoHost(String),
    /// etcd or a host did not answer in time. It is safe to try again.
    #[error("{0}")]
    Unfinished(String),
}

fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> Result<(), Error> {
    let advise = |error| format!("cannot start a thread ({error}); raise the limit on them");
    let thread = std::thread::Builder::new().name(name.into()).spawn(oncue_log::vital(work));
    thread.map(drop).map_err(|error| Error::Invalid(advise(error)))
}
