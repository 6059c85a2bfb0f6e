//! What can happen during a run.

use serde::{Deserialize, Serialize};

use super::Distribution;

/// An effect, and when and where it applies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    /// When it first starts, as a share of the measured time.
    pub at: f64,
    /// How long it lasts each time; `None` is to the end.
    pub for_ms: Option<f64>,
    /// How often it starts; `None` is once.
    pub every_ms: Option<f64>,
    /// How much of the full-size fleet it hits.
    pub reach: Reach,
    /// Whether a fault may take a replica of a shard that has already lost one.
    pub may_overlap: bool,
    /// What happens.
    pub effect: Effect,
}

/// What an event hits, drawn by the seed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Reach {
    /// That many servers, wherever they are.
    Servers(usize),
    /// All the servers of that many racks.
    Racks(usize),
}

/// What an event does. A `service` is an index into the workload's services.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant's sentence covers its fields")]
pub enum Effect {
    /// Multiplies the page rate, or one service's calls a page, by `factor`.
    Surge { service: Option<usize>, factor: f64 },
    /// Multiplies a service's work by `factor`.
    Slow { service: usize, factor: f64 },
    /// Sends `share` of a cache's calls to one key.
    HotKey { service: usize, share: f64 },
    /// Extra hosts all call one replica at once.
    Incast(Incast),
    /// Another process holds `cores` of a full-size server's cores.
    BusyCores { cores: usize },
    /// Packets are harmed in both directions.
    Loss(Loss),
    /// A server stops serving.
    Fault(Fault),
}

/// Extra hosts that each start one call to the same replica of one shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Incast {
    /// An index into the workload's services.
    pub service: usize,
    /// How many hosts.
    pub senders: usize,
    /// The time over which their starts are spread.
    pub within_us: f64,
    /// Replaces a compute service's own request size.
    pub request_bytes: Option<Distribution>,
}

/// How many packets in a hundred are harmed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    /// Dropped.
    pub percent: f64,
    /// Held back, so that others pass them.
    pub reorder_percent: f64,
    /// Delivered twice.
    pub duplicate_percent: f64,
}

/// A way to take a server out of service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fault {
    /// Killed without warning, then restarted on that disk.
    Kill(Disk),
    /// Frozen.
    Pause,
    /// Cut off from all others.
    Partition,
}

/// The disk that a killed server comes back with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Disk {
    /// As it left it.
    Kept,
    /// As it was at an earlier time.
    Old,
    /// With nothing on it.
    Empty,
}

impl Effect {
    /// Its `kind` in a workload file.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Surge { .. } => "surge",
            Self::Slow { .. } => "slow",
            Self::HotKey { .. } => "hot_key",
            Self::Incast(_) => "incast",
            Self::BusyCores { .. } => "busy_cores",
            Self::Loss(_) => "loss",
            Self::Fault(Fault::Kill(_)) => "kill",
            Self::Fault(Fault::Pause) => "pause",
            Self::Fault(Fault::Partition) => "partition",
        }
    }

    /// Whether it hits chosen servers, rather than changing the load.
    pub fn hits_servers(&self) -> bool {
        !matches!(self, Self::Surge { .. } | Self::HotKey { .. } | Self::Incast(_))
    }
}
