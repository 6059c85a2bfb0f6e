//! A fleet's shard map over time. Nothing here is on a call's path.
//!
//! A [`MapSource`] is where the map lives: a file, or etcd. Servers and clients
//! [follow](MapSource::follow) it. An operator's [`edits`] say which servers should have shards,
//! and a [`steward`] on a few of the servers asks for the moves that this takes. Losing any of them
//! loses no data, since each shard's own log decides whether it moves.
//!
//! ```no_run
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let source = oncue_fleet::MapSource::open("map.toml".as_ref(), None)?;
//! let cache = oncue_cache::Cache::new(&source.latest(), "profiles")?;
//! let follower = cache.clone();
//! source.follow(move |map| follower.follow(map))?;
//! # Ok(()) }
//! ```
//!
//! A map in etcd needs the `etcd` feature. `docs/etcd.md` has that, and is for operators too.

pub mod edits;
pub mod epochs;
mod fencing;
mod founding;
mod hosts;
pub mod set_aside;
mod source;
pub mod steward;
mod versions;

pub use founding::{Founded, Terms, found};
use futures_util::{StreamExt, stream};
pub use source::MapSource;

/// Why the map could not be read or changed.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The map, its file, or the change that was asked for is wrong.
    #[error(transparent)]
    Map(#[from] oncue_cache::Error),
    /// No endpoint answered, or all refused. The text says what to do.
    #[error("cannot use etcd: {0}")]
    Etcd(String),
    /// A thread could not be started.
    #[error("cannot start a thread ({0}); raise the limit on them")]
    Thread(std::io::Error),
}

impl From<oncue_etcd::Error> for Error {
    fn from(error: oncue_etcd::Error) -> Self {
        Self::Etcd(error.to_string())
    }
}

fn invalid(message: String) -> Error {
    oncue_cache::Error::Invalid(message).into()
}

/// Makes calls with at most `open_max` open, and returns their results as they came. Made all at
/// once, a fleet's calls would have to pass this host's link and cores within one timeout.
async fn call_all<T>(calls: Vec<impl Future<Output = T>>, open_max: usize) -> Vec<T> {
    stream::iter(calls).buffer_unordered(open_max).collect().await
}

fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> Result<(), Error> {
    let work = oncue_log::vital(work);
    std::thread::Builder::new().name(name.into()).spawn(work).map(drop).map_err(Error::Thread)
}
