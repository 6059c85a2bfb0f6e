//! Names in etcd. Each host of a service has the key `MAP_KEY/services/SERVICE/ADDRESS`, on a
//! lease, and its value is the host's [`Shards`](crate::Shards) in TOML. Beside those is the key
//! `shards`, whose [`record`] has the service's shard count.

mod announce;
mod change;
mod clock;
mod follow;
mod heard;
mod keeper;
mod keys;
mod operate;
mod record;
mod watcher;

use std::sync::Arc;
use std::time::Duration;

use oncue_etcd::{Backoff, ErrorKind, Etcd, EtcdEntry};

pub use self::change::{ListedHost, Status};
use self::keeper::Keeper;
pub(crate) use self::keeper::Lease;
pub use self::record::{GENERATION_MAX, Setting};
use self::watcher::Watcher;
use crate::Error;

/// Calls go round a dead host within milliseconds, so this only decides when it is forgotten. It is
/// long enough for a whole fleet to return to an etcd that has restarted.
const LEASE_TIME: Duration = Duration::from_secs(20);
/// A host that has lost its key writes it again this soon.
const RENEWAL_WAIT_MAX: Duration = Duration::from_millis(2_900);
/// Hosts that can reach an etcd which has lost their keys are back by then.
const RETURN_TIME: Duration = RENEWAL_WAIT_MAX.saturating_add(Duration::from_secs(1));
/// For listings that nobody waits for. At this pace 2,000 callers take a fraction of a core.
const KEYS_LISTED_A_SECOND: usize = 50;

/// It has one connection, one lease and one watch, however many services it finds and announces.
#[derive(Clone)]
pub(crate) struct Registry {
    watcher: Arc<Watcher>,
    keeper: Keeper,
}

impl Registry {
    pub(crate) fn new(entry: EtcdEntry) -> Result<Self, Error> {
        let etcd = Etcd::new(entry).map_err(|error| Error::Invalid(error.to_string()))?;
        let watcher = Arc::new(Watcher::new(etcd));
        Ok(Self { keeper: Keeper::start(Arc::clone(&watcher))?, watcher })
    }

    fn folder(&self, service: &str) -> String {
        format!("{}/services/{service}", self.watcher.etcd.entry().key)
    }
}

fn renewal_wait() -> Duration {
    RENEWAL_WAIT_MAX.mul_f64(rand::random_range(0.75..1.0))
}

/// Trying an etcd that is down costs it nothing, so only one that is up is given ever more room.
fn retry_wait(backoff: &mut Backoff, error: &oncue_etcd::Error) -> Duration {
    let wait = backoff.next_wait();
    if error.kind() == ErrorKind::Down { wait.min(renewal_wait()) } else { wait }
}

/// How long to put off listing so many keys, so that a fleet's listings do not come together.
fn listing_delay(keys: usize) -> Duration {
    Duration::from_secs(rand::random_range(0..=keys / KEYS_LISTED_A_SECOND) as u64)
}
