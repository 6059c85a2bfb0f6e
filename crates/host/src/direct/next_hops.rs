//! A copy of what the kernel knows about where to send a frame for each address.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use rustc_hash::FxHashMap;

use super::interface::HardwareAddress;

/// Where a route leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Way {
    /// The address is on our interface's own network.
    OnLink,
    Through(Ipv4Addr),
    /// Anything else, which is left to the kernel: another interface, several paths, this host.
    Other,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Route {
    pub(super) prefix: Ipv4Addr,
    pub(super) prefix_bits: u8,
    /// Of two routes for one prefix, the lower counts.
    pub(super) metric: u32,
    pub(super) way: Way,
}

#[derive(Default, PartialEq, Eq)]
pub(super) struct NextHops {
    /// Each length's mask and routes, the longest first.
    routes: Vec<(u32, FxHashMap<u32, Way>)>,
    /// Only those that the kernel is sure of. A datagram for another goes through a socket, which
    /// makes the kernel ask again.
    neighbours: FxHashMap<Ipv4Addr, HardwareAddress>,
}

impl NextHops {
    pub(super) fn new(
        mut routes: Vec<Route>,
        neighbours: FxHashMap<Ipv4Addr, HardwareAddress>,
    ) -> Self {
        routes.sort_by_key(|route| route.metric);
        let mut by_mask = BTreeMap::<u32, FxHashMap<u32, Way>>::new();
        for Route { prefix, prefix_bits, way, .. } in routes {
            let mask = !u32::MAX.unbounded_shr(prefix_bits.into());
            by_mask.entry(mask).or_default().entry(prefix.to_bits() & mask).or_insert(way);
        }
        Self { routes: by_mask.into_iter().rev().collect(), neighbours }
    }

    pub(super) fn toward(&self, ip: Ipv4Addr) -> Option<HardwareAddress> {
        let way = self.routes.iter().find_map(|(mask, ways)| ways.get(&(ip.to_bits() & mask)))?;
        match way {
            Way::OnLink => self.neighbours.get(&ip).copied(),
            Way::Through(gateway) => self.neighbours.get(gateway).copied(),
            Way::Other => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_prefix_and_then_the_lowest_metric_decide() {
        let ip = |text: &str| text.parse().unwrap();
        let route = |prefix, prefix_bits, metric, way| Route {
            prefix: ip(prefix),
            prefix_bits,
            metric,
            way,
        };
        let routes = vec![
            route("0.0.0.0", 0, 200, Way::Other),
            route("0.0.0.0", 0, 100, Way::Through(ip("10.0.0.1"))),
            route("10.0.0.0", 24, 0, Way::OnLink),
            route("10.0.0.7", 32, 0, Way::Other),
            route("127.0.0.0", 8, 0, Way::Other),
        ];
        let neighbours = [("10.0.0.1", 1), ("10.0.0.2", 2), ("10.0.0.7", 7)];
        let neighbours = neighbours.map(|(text, byte)| (ip(text), [byte; 6]));
        let next_hops = NextHops::new(routes, neighbours.into_iter().collect());
        let toward = |text| next_hops.toward(ip(text)).map(|address| address[0]);
        let asked = ["10.9.9.9", "10.0.0.2", "10.0.0.3", "10.0.0.7", "127.0.0.1"];
        assert_eq!(asked.map(toward), [Some(1), Some(2), None, None, None]);
    }
}
