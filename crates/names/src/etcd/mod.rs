//! Names in etcd. Each host of a service has the key `MAP_KEY/services/SERVICE/ADDRESS`, on a
//! lease, and its value is the host's [`Shards`](crate::Shards) in TOML. Beside those
//! may be the key of the [`division`] that is in use.

mod announce;
mod division;
mod follow;
mod heard;

use std::sync::Arc;
use std::time::Duration;

use oncue_etcd::{Etcd, EtcdEntry};

pub(crate) use self::announce::Lease;
use crate::Error;

/// Calls go round a dead host within milliseconds, so this only decides when it is forgotten.
const LEASE_TIME: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(crate) struct Registry(Arc<Etcd>);

impl Registry {
    pub(crate) fn new(entry: EtcdEntry) -> Result<Self, Error> {
        Ok(Self(Arc::new(Etcd::new(entry).map_err(|error| Error::Invalid(error.to_string()))?)))
    }

    fn prefix(&self, service: &str) -> String {
        format!("{}/services/{service}/", self.0.entry().key)
    }
}
