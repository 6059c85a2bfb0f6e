//! All that a server says of itself.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use oncue::Stats;
use oncue_cache::{ReplicaStatus, ScrubStats};
use oncue_rig::OwnUsage;
use serde::{Deserialize, Serialize};

use super::Running;

/// The body of `/stats`. `/metrics` is made from the same.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub(crate) name: String,
    /// On the server's monotonic clock.
    pub(crate) at_ns: u64,
    pub(crate) is_draining: bool,
    pub(crate) secret_keys: Vec<String>,
    pub(crate) process: OwnUsage,
    pub(crate) host: Stats,
    /// By the name of the bound.
    pub(crate) turned_away: BTreeMap<String, u64>,
    pub(crate) scrub: ScrubStats,
    pub(crate) replicas: Vec<ReplicaStatus>,
}

impl Running {
    pub(super) fn snapshot(&self) -> Snapshot {
        let http = ("http", super::visitors::DISPLACED.load(Relaxed));
        let turned_away = self.server.turned_away().chain([http]);
        Snapshot {
            turned_away: turned_away.map(|(bound, count)| (bound.into(), count)).collect(),
            name: self.name.clone(),
            at_ns: oncue::now().as_nanos(),
            is_draining: self.is_draining.load(Relaxed),
            secret_keys: self.secret.fingerprints(),
            process: OwnUsage::now(),
            host: self.host.stats(),
            scrub: self.server.scrub_stats(),
            replicas: self.server.status(),
        }
    }
}
