//! Lone bursts on idle hosts, for the promise that a burst which can be served is served.
//!
//! A seed draws a [`Burst`] that an ideal scheduler, the *oracle*, would finish in
//! [`SERVABLE_SHARE`] of its timeout. A rig then sends it [`ROUNDS`] times, and counts its *holes*:
//! the calls that were refused or timed out. `journal/bursts.md` has what that found.

mod draw;
mod oracle;
mod real;
mod score;

use std::fmt;
use std::time::Duration;

pub use self::draw::TRIGGERS;
pub use self::oracle::{Costs, HostCosts};
pub use self::real::{measure_costs, run_on_real_cores};
pub use self::score::{Round, Score};
use crate::payload::{ComputeRequest, Pattern};

/// What a client gives each call by default.
pub const TIMEOUT: Duration = Duration::from_millis(20);

/// A burst can be served if the oracle answers every call in this share of [`TIMEOUT`].
pub const SERVABLE_SHARE: f64 = 0.7;

/// How often a burst is sent. The first time, no host knows its peers, its sizes or its costs.
pub const ROUNDS: usize = 3;

/// From the start of one round to the next, so that the hosts are idle nearly all the time.
pub const ROUND_PERIOD: Duration = Duration::from_millis(100);

/// Every leaf runs these, each with one method and no guarantee.
pub const SERVICES: [&str; 3] = ["a", "b", "c"];

/// What one caller asks of a few leaves at nearly the same time, and the hosts that it runs on.
#[derive(Clone, Debug)]
pub struct Burst {
    /// The caller's cores.
    pub caller_cores: usize,
    /// The hosts that answer. There are as many shards.
    pub leaves: usize,
    /// The cores of each.
    pub leaf_cores: usize,
    /// How many leaves can answer for each shard.
    pub replicas: usize,
    /// In the order in which they start.
    pub fan_outs: Vec<FanOut>,
}

/// Reads that are alike and start together. They are dealt to the shards in turn.
#[derive(Clone, Copy, Debug)]
pub struct FanOut {
    /// When they start, counted from the start of the burst. Their timeout runs from then.
    pub at_ns: u64,
    /// An index into [`SERVICES`].
    pub service: usize,
    /// How many there are.
    pub calls: usize,
    /// How long each one's handler runs.
    pub work_ns: u32,
    /// The size of each request.
    pub request_bytes: u32,
    /// The size of each response.
    pub response_bytes: u32,
}

impl Burst {
    /// The shard of a fan-out's call of this number.
    pub fn shard(&self, call: usize) -> usize {
        call % self.leaves
    }

    /// The leaves that can answer for a shard.
    pub fn replicas_of(&self, shard: usize) -> impl Iterator<Item = usize> + use<> {
        let leaves = self.leaves;
        (shard..shard + self.replicas).map(move |leaf| leaf % leaves)
    }

    /// The calls of all its fan-outs.
    pub fn calls(&self) -> usize {
        self.fan_outs.iter().map(|fan_out| fan_out.calls).sum()
    }
}

impl FanOut {
    /// The request of its call of this number.
    pub fn request(&self, call: usize) -> ComputeRequest {
        let body = Pattern { seed: call as u64, bytes: self.request_bytes as usize };
        ComputeRequest { work_ns: self.work_ns, response_bytes: self.response_bytes, body }
    }
}

impl fmt::Display for Burst {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { caller_cores, leaves, leaf_cores, replicas, fan_outs } = self;
        write!(
            formatter,
            "caller's cores {caller_cores}, leaves {leaves}, their cores {leaf_cores}, \
             replicas {replicas}"
        )?;
        fan_outs.iter().try_for_each(|it| {
            write!(
                formatter,
                "\n  at {} µs, {} calls to {}: {} bytes, {} µs of work, {} bytes back",
                it.at_ns / 1000,
                it.calls,
                SERVICES[it.service],
                it.request_bytes,
                it.work_ns / 1000,
                it.response_bytes
            )
        })
    }
}
