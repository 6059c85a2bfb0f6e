//! Workload files, as `workloads/FORMAT.md` describes them.

mod distribution;
mod event;
mod parse;
mod portion;
mod section;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

pub use distribution::Distribution;
pub use event::{Disk, Effect, Event, Fault, Incast, Loss, Reach};
pub use portion::Portion;
pub use section::WorkloadError;

/// The text of the workload that `oncue demo` runs. The file is a link to `workloads/demo.toml`, so
/// that this crate's package has a copy.
pub const DEMO: &str = include_str!("demo.toml");

/// A fleet, the pages that it serves, and what happens to it meanwhile.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Workload {
    /// What reports call it.
    pub name: String,
    /// One sentence on what it stresses.
    pub about: String,
    /// Decides every draw.
    pub seed: u64,
    /// Load that comes first and is not measured.
    pub warmup_seconds: f64,
    /// The measured time.
    pub seconds: f64,
    /// The hosts, at full size.
    pub fleet: Fleet,
    /// The mean rate of a Poisson process, for each full-size server.
    pub pages_per_server_per_second: f64,
    /// Every server hosts all of these.
    pub services: Vec<Service>,
    /// Changes of load, and faults.
    pub events: Vec<Event>,
    /// Which part of a larger load this is.
    pub portion: Portion,
    /// How calls come to a slice.
    pub bundling: Bundling,
    /// Of each shard, the voters included. Without it there are three, and a slice's server holds
    /// only the shard that it leads.
    pub copies: Option<u8>,
}

/// Which of a page's calls come to a slice's server together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Bundling {
    /// Each call comes alone.
    #[default]
    None,
    /// Those that the page planner sends to one server of the whole fleet.
    Cover,
}

impl std::str::FromStr for Bundling {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "none" => Ok(Self::None),
            "cover" => Ok(Self::Cover),
            _ => Err("give none or cover"),
        }
    }
}

/// The hosts of a workload, at full size.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fleet {
    /// Hosts that answer calls.
    pub servers: usize,
    /// Hosts that only build pages. With none, the servers build them.
    pub builders: usize,
    /// A server's cores, for its services and its transport together.
    pub cores: usize,
    /// The rate of every link, each way.
    pub link_gbit: f64,
    /// The buffer of the switch port that faces a host.
    pub port_buffer_kb: usize,
    /// The largest IP packet.
    pub mtu: usize,
    /// How many servers share a rack.
    pub rack_servers: usize,
    /// Without a limit on these, the fabric never queues.
    pub uplinks: Option<Uplinks>,
}

/// What joins a rack to the others, in each direction.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Uplinks {
    /// The rate of all the links of a rack's hosts, over that of its uplinks.
    pub oversubscription: f64,
    /// What may queue for them.
    pub buffer_kb: usize,
}

/// One service that pages call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Service {
    /// Unique in the workload.
    pub name: String,
    /// A fraction is the chance of one call more.
    pub calls_per_page: f64,
    /// Its floor under contention, on a full-size server.
    pub guaranteed_cores: f64,
    /// How long its handler spins.
    pub work_us: Distribution,
    /// What a call to it does.
    pub kind: ServiceKind,
}

/// What a call to a service does.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ServiceKind {
    /// Reads or writes one key of the replicated store.
    Cache(Cache),
    /// Computes a function of the whole request.
    Compute(Compute),
}

/// The keys and values of a cache.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cache {
    /// The keys of one shard, on full-size servers.
    pub keys_per_server: usize,
    /// The exponent of key popularity; 0 is uniform.
    pub zipf: f64,
    /// What the popularity ranks.
    pub zipf_over: ZipfOver,
    /// The share of calls that write.
    pub write_fraction: f64,
    /// Drawn for each key at the start, and again at each write.
    pub value_bytes: Distribution,
}

/// What a cache's popularity ranks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ZipfOver {
    /// All keys, so that shards are unevenly busy.
    Fleet,
    /// The keys of each shard, so that shards are evenly busy.
    Shard,
}

/// The message sizes of a compute service.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Compute {
    /// Drawn for each call.
    pub request_bytes: Distribution,
    /// Drawn for each call.
    pub response_bytes: Distribution,
}

impl Workload {
    /// The extra hosts that make its incasts. The same ones make them all.
    pub fn incast_senders(&self) -> usize {
        let senders = self.events.iter().map(|event| match &event.effect {
            Effect::Incast(incast) => incast.senders,
            _ => 0,
        });
        senders.max().unwrap_or(0)
    }

    /// The calls of one page, when no surge is on.
    pub fn calls_per_page(&self) -> f64 {
        self.services.iter().map(|service| service.calls_per_page).sum()
    }

    /// The share of its calls that write.
    pub fn write_share(&self) -> f64 {
        let writes = self
            .caches()
            .map(|(index, cache)| self.services[index].calls_per_page * cache.write_fraction);
        writes.sum::<f64>() / self.calls_per_page()
    }

    /// Each cache, with its index among the services.
    pub fn caches(&self) -> impl Iterator<Item = (usize, &Cache)> {
        self.services.iter().enumerate().filter_map(|(index, service)| match &service.kind {
            ServiceKind::Cache(cache) => Some((index, cache)),
            ServiceKind::Compute(_) => None,
        })
    }

    /// Whether any server is killed, paused or cut off.
    pub fn has_faults(&self) -> bool {
        self.events.iter().any(|event| matches!(event.effect, Effect::Fault(_)))
    }

    /// Replaces the measured time, and shrinks the warm-up in proportion.
    pub fn set_seconds(&mut self, seconds: f64) {
        self.warmup_seconds *= (seconds / self.seconds).min(1.0);
        self.seconds = seconds;
    }
}
