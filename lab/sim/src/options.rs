//! What can be chosen about a simulated run.

use std::time::Duration;

use oncue_bench::measure::Slo;
use oncue_proto::{Grants, Prefix};
use oncue_sched::Lending;
use oncue_store::Limits;

use crate::Hardware;

/// How to simulate a workload. The default is the whole fleet, as shipped.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// How many of the fleet's servers run; the builders shrink in proportion. One is a slice: the
    /// real rig of that name, simulated so that the two can be compared.
    pub servers: Option<usize>,
    /// What the run is held against.
    pub slo: Slo,
    /// How receivers grant.
    pub grants: Grants,
    /// How much is sent without a grant.
    pub prefix: Prefix,
    /// Whether idle cores are lent.
    pub lending: Lending,
    /// How callers choose a replica.
    pub balance: Balance,
    /// Where the compute services' replicas are.
    pub compute_replicas: ComputeReplicas,
    /// Whether servers call keys hot.
    pub hot_keys: HotKeys,
    /// The network's round trip, in place of the one that `hardware` or a slice would have. No host
    /// is told of it.
    pub round_trip: Option<Duration>,
    /// Servers whose packets are delayed where no host can see it.
    pub slow_servers: Option<SlowServers>,
    /// What things cost.
    pub hardware: Hardware,
    /// The bounds on what each replica keeps.
    pub limits: Limits,
    /// What each shard holds besides the keys that are written. Nobody reads it, but a read copy
    /// must be filled with it.
    pub ballast_bytes: usize,
    /// How many threads to use; by default, as many as help. The result does not depend on it.
    pub threads: Option<usize>,
}

/// Servers that are far away, or whose virtual machines are starved.
#[derive(Clone, Copy, Debug)]
pub struct SlowServers {
    /// One server in this many is slow.
    pub one_in: usize,
    /// Each packet to one of them takes this much longer.
    pub delay: Duration,
}

/// How callers choose a replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Balance {
    /// As the protocol does.
    #[default]
    Credit,
    // Off by default, and gains nothing: its worst service had 99.816% in time, against 99.917%.
    // Turn it on only to show herding. See journal/herding.md.
    /// Every caller sees the same reports, 50 µs old, and starts at the shortest queue. Every other
    /// defence and limit stays. There to compare with.
    LeastLoaded,
}

oncue_proto::spelled!(Balance { Credit => "credit", LeastLoaded => "least-loaded" });

/// Where the replicas of the compute services are. Those of the caches are always in a ring.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ComputeReplicas {
    // Off by default, and gains nothing: services that share servers are late together. Turn it on
    // for the harder test. See journal/herding.md.
    /// On the same three neighbours as every other service's, which is the harder case.
    Ring,
    /// Where `oncue::scatter` puts them, as on the real rigs. Faults are still drawn for the ring.
    #[default]
    Scattered,
    // Off by default, since real services have fixed replicas. No gain was measured. Turn it on to
    // show a stampede, which needs more than three to choose from. See journal/herding.md.
    /// Every server can run every compute call. Each call is given three, drawn at random; with
    /// [`Balance::LeastLoaded`], the first is the least loaded of the whole fleet.
    Any,
}

oncue_proto::spelled!(ComputeReplicas { Ring => "ring", Scattered => "scattered", Any => "any" });

/// What becomes of a key that is read very often.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum HotKeys {
    /// Its callers share their reads of it, as the store's do.
    #[default]
    Shared,
    // Off by default, and gains nothing. Turn it on to overload one shard's replicas, as many warm
    // keys of one shard would. See journal/hot-keys.md.
    /// No server calls it hot.
    Unshared,
}
