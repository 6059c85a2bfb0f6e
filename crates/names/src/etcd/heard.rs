//! What a process has heard from etcd, and how long it believes in a host whose key is gone.
//!
//! A key vanishes when its host dies, but also when the host cannot reach etcd, or etcd loses its
//! data. Calling a dead host costs little, and dropping live ones overloads the rest. So a host
//! that has lapsed is kept for as long as it needs to announce itself again.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Instant;

use super::LEASE_TIME;
use crate::Shards;
use crate::table::Listing;

#[derive(Default)]
pub(super) struct Heard {
    hosts: Listing,
    /// For each of those whose key is gone, since when it could have been announced again.
    lapsed_at: BTreeMap<SocketAddr, Instant>,
    had_all_lapsed: bool,
}

impl Heard {
    pub(super) fn announce(&mut self, host: SocketAddr, shards: Shards) {
        self.hosts.insert(host, shards);
        self.lapsed_at.remove(&host);
    }

    pub(super) fn lapse(&mut self, now: Instant, host: SocketAddr) {
        self.lapsed_at.entry(host).or_insert(now);
    }

    pub(super) fn has_any_lapsed(&self) -> bool {
        !self.lapsed_at.is_empty()
    }

    /// Takes all the keys that etcd has.
    pub(super) fn replace(&mut self, now: Instant, all: Listing) {
        Vec::from_iter(self.hosts.keys().copied()).into_iter().for_each(|it| self.lapse(now, it));
        all.into_iter().for_each(|(host, shards)| self.announce(host, shards));
    }

    /// The hosts to call. While all have lapsed, the fault is more likely between them and etcd,
    /// so their time starts only when the first is back.
    pub(super) fn listing(&mut self, now: Instant) -> Listing {
        let have_all_lapsed = self.hosts.keys().all(|host| self.lapsed_at.contains_key(host));
        if std::mem::replace(&mut self.had_all_lapsed, have_all_lapsed) || have_all_lapsed {
            self.lapsed_at.values_mut().for_each(|since| *since = now);
        }
        for (host, _) in self.lapsed_at.extract_if(.., |_, since| now >= *since + LEASE_TIME) {
            self.hosts.remove(&host);
        }
        self.hosts.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hosts(ports: &[u16]) -> Listing {
        ports.iter().map(|&port| (([10, 0, 0, 1], port).into(), Shards::stateless())).collect()
    }

    #[test]
    fn hosts_that_lapse_are_forgotten_only_when_others_have_shown_that_etcd_can_be_reached() {
        let (mut heard, start) = (Heard::default(), Instant::now());
        let mut after = |leases: u32, ports: &[u16]| {
            heard.replace(start + leases * LEASE_TIME, hosts(ports));
            heard.listing(start + leases * LEASE_TIME)
        };
        assert_eq!(after(0, &[1, 2, 3]), hosts(&[1, 2, 3]));
        assert_eq!(after(1, &[]), hosts(&[1, 2, 3]));
        assert_eq!(after(50, &[]), hosts(&[1, 2, 3]));
        assert_eq!(after(60, &[1]), hosts(&[1, 2, 3]));
        assert_eq!(after(61, &[1, 2]), hosts(&[1, 2]));
    }
}
