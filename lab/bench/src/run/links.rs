//! What the kernel counted on the links in the measured time.

use anyhow::Result;
use oncue_rig::Counters;

use super::fleet::Fleet;
use crate::measure::LinkShares;

pub(super) struct LinkFigures {
    /// The mean of the servers'; where those are played, the builder's.
    pub(super) shares: LinkShares,
    /// At every node: responses that a builder drops are lost just the same.
    pub(super) port_drops: u64,
    pub(super) socket_drops: u64,
}

impl Fleet {
    /// Takes until the end of the run. On loopback there is nothing to count.
    pub(super) fn watch_links(&self) -> Result<Option<LinkFigures>> {
        if !self.network.is_shaped() {
            return Ok(None);
        }
        let first = self.read_counters_at(self.plan.measure_from_ns())?;
        let last = self.read_counters_at(self.plan.end_ns())?;
        let mut figures =
            LinkFigures { shares: LinkShares::default(), port_drops: 0, socket_drops: 0 };
        let is_played = self.members[0].spec.server.as_ref().is_some_and(|it| it.plays_all);
        let measured = if is_played { 1..2 } else { 0..self.plan.size.servers };
        let links = measured.len();
        for (index, ((from_ns, first), (to_ns, last))) in first.into_iter().zip(last).enumerate() {
            let grown = last - first;
            figures.port_drops += grown.port_drops;
            figures.socket_drops += grown.socket_drops;
            if measured.contains(&index) {
                let room_bytes =
                    (to_ns - from_ns) as f64 * self.plan.workload.fleet.link_gbit / 8.0;
                figures.shares.inward += grown.bytes_in as f64 / room_bytes / links as f64;
                figures.shares.outward += grown.bytes_out as f64 / room_bytes / links as f64;
            }
        }
        Ok(Some(figures))
    }

    /// Each reading takes milliseconds, so all are made at once, and each has its own time.
    fn read_counters_at(&self, at_ns: u64) -> Result<Vec<(u64, Counters)>> {
        self.clock.sleep_until(at_ns);
        std::thread::scope(|scope| {
            let read = |node: &oncue_rig::Node| Ok((self.clock.now_ns(), node.counters()?));
            let readers: Vec<_> =
                self.network.nodes().iter().map(|node| scope.spawn(move || read(node))).collect();
            readers.into_iter().map(super::join).collect()
        })
    }
}
