//! Following the addresses of servers that have host names.
//!
//! A map's file may be a copy, or read-only, so each process that reads one looks the names up for
//! itself. A map in etcd may have thousands of readers, so there the stewards do it for all,
//! and a reader goes by its own answers only while it cannot follow etcd.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};

use oncue_cache::{ServerEntry, ShardMap};
use parking_lot::Mutex;

/// A resolver that is down takes seconds to fail, so this many names wait for it together.
const LOOKUPS_TOGETHER_MAX: usize = 32;

/// What each host name last said.
#[derive(Default)]
pub(crate) struct Hosts {
    answers: BTreeMap<String, Answer>,
    /// Rises with each piece of news.
    clock: u64,
}

struct Answer {
    ips: BTreeSet<IpAddr>,
    claim: Claim,
}

/// A dead server's name may still point to an address that another has been given. The greater
/// claim gets it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Claim {
    /// The last look-up gave this answer, so it is not only remembered.
    is_fresh: bool,
    /// When its server was last seen to arrive, or zero.
    arrived_at: u64,
}

/// By host name. One that has no address now is left out.
pub(crate) type Found = BTreeMap<String, BTreeSet<IpAddr>>;

/// It blocks for as long as the resolver does.
pub(crate) fn look_up<'a>(servers: impl IntoIterator<Item = &'a ServerEntry>) -> Found {
    let hosts = Vec::from_iter(servers.into_iter().filter_map(|server| server.host.clone()));
    look_up_by(hosts, |host| Some((host, 0).to_socket_addrs().ok()?.map(|it| it.ip()).collect()))
}

/// The threads share one queue, so that the waits for silent names do not add up.
fn look_up_by(
    hosts: Vec<String>,
    resolve: impl Fn(&str) -> Option<BTreeSet<IpAddr>> + Sync,
) -> Found {
    let (count, queue) = (hosts.len().min(LOOKUPS_TOGETHER_MAX), Mutex::new(hosts.into_iter()));
    let work = || {
        let hosts = std::iter::from_fn(|| queue.lock().next());
        Found::from_iter(hosts.filter_map(|host| resolve(&host).map(|ips| (host, ips))))
    };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..count).map(|_| scope.spawn(work)));
        threads.into_iter().flat_map(|thread| thread.join().unwrap_or_default()).collect()
    })
}

/// Where a server's name points, if that is not where the server is.
pub(crate) fn new_address(found: &Found, server: &ServerEntry) -> Option<SocketAddr> {
    choose(found.get(server.host.as_ref()?)?, server.address)
}

/// Those answers that point elsewhere than where their servers are.
pub(crate) fn contradicting(found: &Found, servers: &[ServerEntry]) -> Found {
    let astray = servers.iter().filter(|server| new_address(found, server).is_some());
    astray.filter_map(|it| it.host.clone()).map(|it| (it.clone(), found[&it].clone())).collect()
}

fn choose(ips: &BTreeSet<IpAddr>, old: SocketAddr) -> Option<SocketAddr> {
    let ip = ips.iter().min_by_key(|ip| ip.is_ipv4() != old.is_ipv4())?;
    (!ips.contains(&old.ip())).then_some((*ip, old.port()).into())
}

/// A server that is down may have had this address, and no two may have the same.
pub(crate) fn relocate(map: &mut ShardMap, index: usize, new: SocketAddr) {
    let old = map.servers[index].address;
    map.servers.iter_mut().filter(|it| it.address == new).for_each(|it| it.address = old);
    map.servers[index].address = new;
}

impl Hosts {
    pub(crate) fn update(&mut self, found: Found) {
        self.clock += 1;
        self.answers.values_mut().for_each(|answer| answer.claim.is_fresh = false);
        for (host, ips) in found {
            let since =
                |old: &Answer| if old.ips == ips { old.claim.arrived_at } else { self.clock };
            let claim =
                Claim { is_fresh: true, arrived_at: self.answers.get(&host).map_or(0, since) };
            self.answers.insert(host, Answer { ips, claim });
        }
    }

    /// Takes these servers' addresses for the last that their names had.
    pub(crate) fn remember(&mut self, servers: &[ServerEntry]) {
        for (host, server) in servers.iter().filter_map(|it| Some((it.host.clone()?, it))) {
            let claim = Claim { is_fresh: false, arrived_at: 0 };
            self.answers.entry(host).or_insert(Answer { ips: [server.address.ip()].into(), claim });
        }
    }

    pub(crate) fn forget(&mut self, server: &ServerEntry) {
        server.host.iter().for_each(|host| drop(self.answers.remove(host)));
    }

    /// Notes that this server is the latest to have come to where its name points.
    pub(crate) fn note_arrival(&mut self, server: &ServerEntry) {
        self.clock += 1;
        if let Some(answer) = server.host.as_ref().and_then(|host| self.answers.get_mut(host)) {
            answer.claim = Claim { is_fresh: true, arrived_at: self.clock };
        }
    }

    /// The server, at the address that its name has, if that is another.
    pub(crate) fn moved(&self, server: &ServerEntry) -> Option<ServerEntry> {
        let address = choose(&self.answer(server)?.ips, server.address)?;
        Some(ServerEntry { address, ..server.clone() })
    }

    fn answer(&self, server: &ServerEntry) -> Option<&Answer> {
        self.answers.get(server.host.as_ref()?)
    }

    /// Gives each server an address that its name has, unless another has as good a claim to it.
    /// Says whether that changed any.
    pub(crate) fn apply_to(&self, map: &mut ShardMap) -> bool {
        let before = Vec::from_iter(map.servers.iter().map(|server| server.address));
        for index in 0..map.servers.len() {
            let server = &map.servers[index];
            let Some((new, &Answer { claim, .. })) = self.moved(server).zip(self.answer(server))
            else {
                continue;
            };
            let gives_way = |holder: &ServerEntry| match self.answer(holder) {
                Some(theirs) => self.moved(holder).is_some() || claim > theirs.claim,
                None => claim.arrived_at > 0 && (claim.is_fresh || holder.host.is_some()),
            };
            if map.servers.iter().find(|it| it.address == new.address).is_none_or(gives_way) {
                relocate(map, index, new.address);
            }
        }
        map.servers.iter().map(|server| server.address).ne(before)
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    fn ip(last: u8) -> IpAddr {
        [10, 0, 0, last].into()
    }

    fn map() -> ShardMap {
        let server = |last| ServerEntry {
            host: Some(format!("h{last}")),
            ..ServerEntry::new(format!("s{last}"), (ip(last), 7400).into())
        };
        ShardMap::spread([2, 3, 4].map(server).into(), &["a"], 1)
    }

    fn found(pairs: &[(u8, u8)]) -> Found {
        pairs.iter().map(|&(host, last)| (format!("h{host}"), [ip(last)].into())).collect()
    }

    /// Whether `holds` comes true before a resolver would give up.
    fn comes_true(holds: impl Fn() -> bool) -> bool {
        let started = Instant::now();
        while !holds() && started.elapsed() < Duration::from_secs(30) {
            std::thread::sleep(Duration::from_millis(1));
        }
        holds()
    }

    #[test]
    fn the_waits_for_slow_names_do_not_add_up() {
        let (hosts, asked) = (Vec::from_iter((0..200).map(|it| format!("h{it}"))), Mutex::new(0));
        // Each tenth is answered only once all have been asked for.
        let found = look_up_by(hosts, |host| {
            *asked.lock() += 1;
            (!host.ends_with('0') || comes_true(|| *asked.lock() == 200)).then(|| [ip(1)].into())
        });
        assert_eq!(found.len(), 200);
    }

    #[test]
    #[ignore = "known bug: a-silent-host-name-delays-the-others"]
    fn an_answer_is_given_while_another_name_is_silent() {
        let is_given = Mutex::new(false);
        let has_timed_out = Mutex::new(false);
        let answers = look_up_by(vec!["h1".into(), "silent".into()], |host| {
            if host == "silent" && !comes_true(|| *is_given.lock()) {
                *has_timed_out.lock() = true;
            }
            (host == "h1").then(|| [ip(1)].into())
        });
        *is_given.lock() = true;
        assert_eq!((answers, *has_timed_out.lock()), (found(&[(1, 1)]), false));
    }

    #[test]
    fn a_server_keeps_an_address_that_its_name_has_and_may_take_a_dead_ones() {
        let (mut map, mut hosts) = (map(), Hosts::default());
        hosts.update(found(&[(3, 3)]));
        hosts.update(Found::from([
            ("h2".into(), [ip(1), ip(2)].into()),
            ("h3".into(), ["::1".parse().unwrap(), ip(4)].into()),
        ]));
        assert!(hosts.apply_to(&mut map) && !hosts.apply_to(&mut map) && map.check().is_ok());
        assert!(map.servers.iter().map(|it| it.address.ip()).eq([2, 4, 3].map(ip)));
    }

    #[test]
    fn a_dead_server_does_not_take_its_address_back_whether_its_name_stays_or_goes() {
        for answers in [&[(2, 4), (3, 3)][..], &[(2, 4), (3, 3), (4, 4)]] {
            let (mut map, mut hosts) = (map(), Hosts::default());
            hosts.update(found(&[(2, 2), (3, 3), (4, 4)]));
            for answers in [answers, &[], answers] {
                hosts.update(found(answers));
                hosts.apply_to(&mut map);
                assert!(map.servers.iter().map(|it| it.address.ip()).eq([4, 3, 2].map(ip)));
            }
            hosts.note_arrival(&map.servers[2]);
            assert!(hosts.apply_to(&mut map) && map.servers[2].address.ip() == ip(4));
        }
    }
}
