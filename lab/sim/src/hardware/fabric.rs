//! The links between the racks' switches and the spine, which itself never queues.

use std::ops::Range;

use oncue_bench::plan::Plan;

use super::{Packet, Port};
use crate::NEVER;

/// Each rack's uplinks are one queue in each direction, as if flows were spread over them evenly.
pub(crate) struct Fabric {
    /// By host.
    racks: Vec<usize>,
    /// These two are by rack.
    up: Vec<Port>,
    down: Vec<Port>,
    /// Packets that stay in their rack.
    local: Vec<Packet>,
}

impl Fabric {
    /// `None` unless the workload limits the uplinks. The hosts that are not servers fill racks of
    /// their own, of the same size.
    pub(crate) fn new(plan: &Plan, others: Range<usize>) -> Option<Self> {
        let (fleet, of_servers) = (&plan.workload.fleet, plan.racks());
        let uplinks = fleet.uplinks.filter(|_| plan.size.whole_pages)?;
        let rack_hosts = plan.size.servers.div_ceil(of_servers.count);
        let mut racks = Vec::from_iter((0..others.start).map(|server| of_servers.of(server)));
        racks.extend((0..others.len()).map(|host| of_servers.count + host / rack_hosts));
        let gbit = fleet.link_gbit * rack_hosts as f64 / uplinks.oversubscription;
        // A smaller rack's buffer takes as long to drain.
        let buffer_bytes = (uplinks.buffer_kb << 10) * rack_hosts / fleet.rack_servers;
        let count = of_servers.count + others.len().div_ceil(rack_hosts);
        let ports = || (0..count).map(|_| Port::new(gbit, buffer_bytes as u64)).collect();
        Some(Self { racks, up: ports(), down: ports(), local: Vec::new() })
    }

    /// Takes a packet whose `at_ns` is for an idle fabric.
    pub(crate) fn enter(&mut self, packet: Packet) {
        match self.racks[packet.from] {
            rack if rack == self.racks[packet.to] => self.local.push(packet),
            rack => self.up[rack].expect(packet),
        }
    }

    /// Hands on the packets whose delay is settled, once all that are due before `until_ns` have
    /// entered.
    pub(crate) fn forward(&mut self, until_ns: u64, mut deliver: impl FnMut(Packet)) {
        self.local.drain(..).for_each(&mut deliver);
        for port in &mut self.up {
            while let Some(packet) = port.receive(until_ns) {
                self.down[self.racks[packet.to]].expect(packet);
            }
        }
        for port in &mut self.down {
            std::iter::from_fn(|| port.receive(until_ns)).for_each(&mut deliver);
        }
    }

    pub(crate) fn due_ns(&self) -> u64 {
        self.up.iter().chain(&self.down).map(Port::due_ns).min().unwrap_or(NEVER)
    }

    /// Datagrams that found a buffer full.
    pub(crate) fn drops(&self) -> u64 {
        self.up.iter().chain(&self.down).map(|port| port.drops).sum()
    }
}

#[cfg(test)]
mod tests {
    use oncue_bench::plan::Size;
    use oncue_bench::workload::{Uplinks, Workload};

    use super::*;

    /// When each packet of 1,000 bytes on the wire leaves the fabric, and how many are dropped.
    /// Servers 0, 3, 6 and 9 share a rack, as do hosts 12 to 15. An uplink takes 1 ns for a byte.
    fn cross(paths: &[(usize, usize)]) -> (Vec<u64>, u64) {
        let mut workload: Workload =
            include_str!("../../../../workloads/peak.toml").parse().unwrap();
        let fleet = &mut workload.fleet;
        (fleet.servers, fleet.rack_servers, fleet.link_gbit) = (12, 4, 8.0);
        fleet.uplinks = Some(Uplinks { oversubscription: 4.0, buffer_kb: 3 });
        let plan =
            Plan::new(workload, Size { servers: 12, shards: 12, cores: 16, whole_pages: true });
        let (mut fabric, mut times_ns) = (Fabric::new(&plan, 12..20).unwrap(), Vec::new());
        for &(from, to) in paths {
            let bytes = vec![0; 958].into();
            fabric.enter(Packet { at_ns: 0, from, to, number: 1, datagram_bytes: 1472, bytes });
        }
        for until_ns in (100..10_000).step_by(100) {
            fabric.forward(until_ns, |packet| times_ns.push(packet.at_ns));
        }
        (times_ns, fabric.drops())
    }

    #[test]
    fn packets_queue_out_of_a_rack_and_into_one_but_not_within_one() {
        let queued = (vec![2000, 3000, 4000], 1);
        assert_eq!(cross(&[(0, 1), (3, 2), (6, 12), (9, 16)]), queued);
        assert_eq!(cross(&[(1, 0), (2, 3), (12, 6), (16, 9)]), queued);
        assert_eq!(cross(&[(0, 1), (1, 2)]), (vec![2000, 2000], 0));
        assert_eq!(cross(&[(0, 3), (3, 6), (6, 9), (12, 15)]), (vec![0; 4], 0));
    }
}
