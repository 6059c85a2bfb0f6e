//! Which servers fail together.

use super::{Plan, REPLICAS};
use crate::workload::{Event, Reach};

/// The running servers, dealt out in turn to racks or other failure domains. Neighbours in the ring
/// are thus in different ones, as a cache's replicas must be.
#[derive(Clone, Copy, Debug)]
pub struct Domains {
    /// How many there are.
    pub count: usize,
    servers: usize,
}

impl Domains {
    /// The one that a server is in.
    pub fn of(self, server: usize) -> usize {
        server % self.count
    }

    /// The servers that are in one.
    pub fn servers(self, domain: usize) -> impl Iterator<Item = usize> {
        (domain..self.servers).step_by(self.count)
    }
}

impl Plan {
    /// A run on fewer servers has smaller racks, so that each is the same share of the fleet.
    pub fn racks(&self) -> Domains {
        let (fleet, servers) = (&self.workload.fleet, self.size.servers);
        // Where the ring closes, a remainder of one or two would put two replicas in a rack.
        let parts_replicas = |&count: &usize| !(1..REPLICAS).contains(&(servers % count));
        let least = fleet.servers.div_ceil(fleet.rack_servers).max(REPLICAS);
        Domains { count: (least..servers).find(parts_replicas).unwrap_or(servers), servers }
    }

    /// What an event hits whole, and how many of those: its share of the fleet, and at least one.
    pub(super) fn event_domains(&self, event: &Event) -> (Domains, usize) {
        let (fleet, servers) = (&self.workload.fleet, self.size.servers);
        let (domains, full_size_servers) = match event.reach {
            Reach::Servers(count) => (Domains { count: servers, servers }, count),
            Reach::Racks(count) => (self.racks(), fleet.servers.min(count * fleet.rack_servers)),
        };
        let share = full_size_servers as f64 / fleet.servers as f64;
        (domains, ((share * domains.count as f64).round() as usize).max(1))
    }
}
