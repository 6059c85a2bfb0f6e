//! What a host has done since the simulation began, over all its lives.

use std::collections::BTreeMap;

use oncue_proto::{Counters, Machine};

use super::Host;
use crate::Digest;
use crate::server::Server;

#[derive(Default)]
pub(crate) struct Figures {
    pub(super) handlers_ns: u64,
    pub(super) transport_ns: u64,
    pub(super) calls_answered: u64,
    pub(super) sends: u64,
    pub(super) digest: Digest,
    pub(super) core_moves: u64,
    pub(super) takeovers: u64,
    pub(super) core_wait_max_ns: u64,
    pub(super) refused_after_admission: u64,
    /// Those of them that still had time to start.
    pub(super) refused_early: u64,
    pub(super) socket_drops: u64,
    /// Calls whose core stalled for the whole of the SLO while the application was making them.
    pub(super) stalled_in_making: u64,
    /// The protocol's counters in its earlier lives.
    pub(super) retired: Counters,
}

/// Running totals, under the names that a real host gives them.
pub(crate) type Totals = BTreeMap<&'static str, u64>;

impl Host {
    pub(super) fn counters(&self) -> Counters {
        let lanes = self.process.lanes.iter();
        let counters = lanes.flat_map(|lane| [lane.server.counters(), lane.caller.counters()]);
        counters.chain([self.figures.retired]).sum()
    }

    pub(crate) fn digest(&self) -> Digest {
        self.figures.digest
    }

    pub(crate) fn cores(&self) -> usize {
        self.cpus.len()
    }

    pub(crate) fn core_wait_max_ns(&self) -> u64 {
        self.figures.core_wait_max_ns
    }

    pub(crate) fn add_totals(&mut self, totals: &mut Totals) {
        let figures = &self.figures;
        let copy_writes = self.server.as_ref().map(Server::copy_writes).unwrap_or_default();
        let own = [
            ("copy_writes_applied", copy_writes.applied),
            ("copy_writes_fed", copy_writes.fed),
            ("cores_ns", self.now_ns * self.cpus.len() as u64),
            ("stalled_ns", self.cpus.iter_mut().map(|cpu| cpu.lost_ns(self.now_ns)).sum()),
            ("handlers_ns", figures.handlers_ns),
            ("transport_ns", figures.transport_ns),
            ("calls_answered", figures.calls_answered),
            ("sends", figures.sends),
            ("core_moves", figures.core_moves),
            ("takeovers", figures.takeovers),
            ("refused_after_admission", figures.refused_after_admission),
            ("refused_early", figures.refused_early),
            ("socket_drops", figures.socket_drops),
            ("stalled_in_making", figures.stalled_in_making),
            ("port_drops", self.port.drops),
            ("bytes_in", self.port.bytes_in),
            ("bytes_out", self.port.bytes_out),
        ];
        for (name, count) in own.into_iter().chain(self.counters().named()) {
            *totals.entry(name).or_default() += count;
        }
    }
}
