//! What a host did in the measured time.

use oncue::{Stats, Time};
use serde::{Deserialize, Serialize};

use crate::measure::{CpuShares, ServerFigures};

/// The difference of two readings of a host's totals, or a sum of such differences.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Usage {
    host_ns: u64,
    cores_ns: u64,
    handlers_ns: u64,
    transport_ns: u64,
    polling_ns: u64,
    stalled_ns: u64,
    calls_answered: u64,
    sends: u64,
    core_moves: u64,
    refused_after_admission: u64,
    socket_drops: u64,
    /// A promise, so it covers the host's whole life.
    core_wait_max_ns: u64,
}

impl Usage {
    pub(super) fn between((from, first): &(Time, Stats), (to, last): &(Time, Stats)) -> Self {
        let host_ns = (*to - *from).as_nanos() as u64;
        let grown = |total: fn(&Stats) -> u64| total(last).saturating_sub(total(first));
        Self {
            host_ns,
            cores_ns: host_ns * last.cores as u64,
            handlers_ns: grown(|stats| stats.handlers_ns),
            transport_ns: grown(|stats| stats.transport_ns),
            polling_ns: grown(|stats| stats.polling_ns),
            stalled_ns: grown(|stats| stats.stalled_ns),
            calls_answered: grown(|stats| stats.calls_answered),
            sends: grown(|stats| stats.sends),
            core_moves: grown(|stats| stats.core_moves),
            refused_after_admission: grown(|stats| stats.refused_after_admission),
            socket_drops: grown(|stats| stats.socket_drops),
            core_wait_max_ns: last.core_wait_max_ns,
        }
    }

    pub(crate) fn cpu(&self) -> CpuShares {
        CpuShares {
            handlers: ratio(self.handlers_ns, self.cores_ns),
            transport: ratio(self.transport_ns, self.cores_ns),
            polling: ratio(self.polling_ns, self.cores_ns),
        }
    }

    /// The figures that a host itself knows. The rest are the rig's to fill in.
    pub(crate) fn figures(&self) -> ServerFigures {
        ServerFigures {
            core_wait_max_us: self.core_wait_max_ns.div_ceil(1000),
            refused_after_admission: self.refused_after_admission,
            cpu: self.cpu(),
            socket_drops: self.socket_drops,
            calls_per_send: ratio(self.calls_answered, self.sends),
            core_moves_per_second: ratio(self.core_moves, self.host_ns) * 1e9,
            stall_share: ratio(self.stalled_ns, self.cores_ns),
            ..ServerFigures::default()
        }
    }
}

fn ratio(part: u64, whole: u64) -> f64 {
    part as f64 / whole.max(1) as f64
}

impl std::iter::Sum for Usage {
    fn sum<I: Iterator<Item = Self>>(usages: I) -> Self {
        usages.fold(Self::default(), |sum, usage| Self {
            host_ns: sum.host_ns + usage.host_ns,
            cores_ns: sum.cores_ns + usage.cores_ns,
            handlers_ns: sum.handlers_ns + usage.handlers_ns,
            transport_ns: sum.transport_ns + usage.transport_ns,
            polling_ns: sum.polling_ns + usage.polling_ns,
            stalled_ns: sum.stalled_ns + usage.stalled_ns,
            calls_answered: sum.calls_answered + usage.calls_answered,
            sends: sum.sends + usage.sends,
            core_moves: sum.core_moves + usage.core_moves,
            refused_after_admission: sum.refused_after_admission + usage.refused_after_admission,
            socket_drops: sum.socket_drops + usage.socket_drops,
            core_wait_max_ns: sum.core_wait_max_ns.max(usage.core_wait_max_ns),
        })
    }
}
