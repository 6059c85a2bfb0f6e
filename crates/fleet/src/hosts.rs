//! Following the addresses of servers that have host names.
//!
//! A map's file may be a copy, or read-only, so each process that reads one looks the names up for
//! itself. A map in etcd may have thousands of readers, so there the stewards do it for all.

use std::collections::BTreeMap;
use std::net::{IpAddr, ToSocketAddrs};

use oncue_cache::{ServerEntry, ShardMap};

/// A resolver that is down takes seconds to fail, so this many names wait for it together.
const LOOKUPS_TOGETHER_MAX: usize = 32;

/// By host name, the addresses that it last had.
#[derive(Default)]
pub(crate) struct Hosts(BTreeMap<String, Vec<IpAddr>>);

impl Hosts {
    /// A name that has no address now is left out.
    pub(crate) fn look_up<'a>(servers: impl IntoIterator<Item = &'a ServerEntry>) -> Self {
        let look_up = |host: &String| {
            let addresses = (&**host, 0).to_socket_addrs().ok()?.map(|it| it.ip());
            Some((host.clone(), addresses.collect()))
        };
        let look_up_all = |hosts: &[&String]| {
            std::thread::scope(|scope| {
                let threads = Vec::from_iter(hosts.iter().map(|it| scope.spawn(|| look_up(it))));
                Vec::from_iter(threads.into_iter().filter_map(|thread| thread.join().ok()?))
            })
        };
        let hosts = Vec::from_iter(servers.into_iter().filter_map(|server| server.host.as_ref()));
        Self(hosts.chunks(LOOKUPS_TOGETHER_MAX).flat_map(look_up_all).collect())
    }

    pub(crate) fn update(&mut self, later: Self) {
        self.0.extend(later.0);
    }

    /// Gives each server an address that its name has, and says whether that changed any.
    pub(crate) fn apply_to(&self, map: &mut ShardMap) -> bool {
        let before = Vec::from_iter(map.servers.iter().map(|server| server.address));
        for index in 0..map.servers.len() {
            let ServerEntry { ref host, address: old, .. } = map.servers[index];
            let found = host.iter().filter_map(|host| self.0.get(host)).flatten();
            let unlikeness = |ip: &&IpAddr| (**ip != old.ip(), ip.is_ipv4() != old.is_ipv4(), **ip);
            let Some(&ip) = found.min_by_key(unlikeness).filter(|&&ip| ip != old.ip()) else {
                continue;
            };
            let new = (ip, old.port()).into();
            // A server that is down may have had this address, and no two may have the same.
            map.servers.iter_mut().filter(|it| it.address == new).for_each(|it| it.address = old);
            map.servers[index].address = new;
        }
        map.servers.iter().map(|server| server.address).ne(before)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_keeps_an_address_that_its_name_has_and_may_take_a_dead_ones() {
        let ip = |last: u8| IpAddr::from([10, 0, 0, last]);
        let server = |last| ServerEntry {
            host: Some(format!("h{last}")),
            ..ServerEntry::new(format!("s{last}"), (ip(last), 7400).into())
        };
        let mut map = ShardMap::spread([2, 3, 4].map(server).into(), &["a"], 1);
        let hosts = Hosts(BTreeMap::from([
            ("h2".into(), vec![ip(1), ip(2)]),
            ("h3".into(), vec!["::1".parse().unwrap(), ip(4)]),
        ]));
        assert!(hosts.apply_to(&mut map) && !hosts.apply_to(&mut map) && map.check().is_ok());
        assert!(map.servers.iter().map(|it| it.address.ip()).eq([2, 4, 3].map(ip)));
    }
}
