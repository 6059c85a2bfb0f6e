//! All that a server says of itself.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use oncue_cache::{CopyStats, DiskStats, ReplicaStatus, ScrubStats};
use oncue_fleet::MapSource;
use oncue_operate::Report;
use serde::{Deserialize, Serialize};

use super::Running;

/// The body of `/stats`. `/metrics` is made from the same. A user's host has only the report.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    #[serde(flatten)]
    pub(crate) report: Report,
    /// By the name of the bound.
    #[serde(default)]
    pub(crate) turned_away: BTreeMap<String, u64>,
    #[serde(default)]
    pub(crate) engine_waits: oncue::Times,
    #[serde(default)]
    pub(crate) scrub: ScrubStats,
    #[serde(default)]
    pub(crate) disk: DiskStats,
    #[serde(default)]
    pub(crate) memory_limit_bytes: u64,
    #[serde(default)]
    pub(crate) replicas: Vec<ReplicaStatus>,
    #[serde(default)]
    pub(crate) read_copies: CopyStats,
    #[serde(default)]
    pub(crate) map: MapState,
}

/// How a server stands with the shard map.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct MapState {
    pub(crate) cluster: String,
    pub(crate) version: u64,
    pub(crate) is_in_etcd: bool,
    pub(crate) is_current: bool,
}

impl MapState {
    fn of(source: &MapSource) -> Self {
        let (map, is_current) = (source.latest(), source.is_current());
        let (cluster, is_in_etcd) = (map.cluster.clone(), map.etcd.is_some());
        Self { cluster, version: map.version, is_in_etcd, is_current }
    }
}

impl Running {
    pub(super) fn snapshot(&self) -> Snapshot {
        let http = ("http", oncue_operate::displaced_connections());
        let turned_away = self.server.turned_away().chain([http]);
        let is_draining = self.is_draining.load(Relaxed);
        Snapshot {
            report: Report { is_draining, ..Report::of(&self.name, &self.host) },
            turned_away: turned_away.map(|(bound, count)| (bound.into(), count)).collect(),
            engine_waits: self.server.engine_waits(),
            scrub: self.server.scrub_stats(),
            disk: self.server.disk_stats(),
            memory_limit_bytes: self.memory_limit_bytes,
            replicas: self.server.status(),
            read_copies: self.server.copy_stats(),
            map: MapState::of(&self.source),
        }
    }
}
