//! One node's addresses and namespace.

use std::net::{IpAddr, Ipv4Addr};

use super::counters::{self, Counters};
use super::namespace;
use crate::error::{Error, Result};

/// Within one /24, and enough for 250 servers and their gateways.
const NODES_MAX: usize = 252;
const CROWDS_MAX: usize = 100;
const CROWD_ADDRESSES_MAX: usize = 65_000;

/// Each crowd has a /16 whose second octet is this or more. Hosts' subnets lie below.
pub(super) const FIRST_CROWD_OCTET: u8 = 128;

/// What a node stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// One host, on a shaped link.
    Host,
    /// Many hosts played by one process. Its link is not shaped, since each would have its own.
    Crowd {
        /// How many hosts.
        addresses: usize,
    },
}

/// A place in a [`Network`](crate::Network).
#[derive(Clone, Debug)]
pub struct Node {
    pub(super) index: usize,
    pub(super) role: Role,
    ip: Ipv4Addr,
    /// The /16 that a crowd answers for.
    pub(super) range: Option<Ipv4Addr>,
    namespace: Option<String>,
    switch_namespace: Option<String>,
}

impl Node {
    /// Gives each role its addresses, and a namespace if the rig has a name to build one from.
    pub(super) fn number(subnet: [u8; 3], roles: &[Role], rig: Option<&str>) -> Result<Vec<Node>> {
        check(roles)?;
        let mut crowd_octets = FIRST_CROWD_OCTET..;
        let node = |(index, &role): (usize, &Role)| Node {
            index,
            role,
            ip: Ipv4Addr::new(subnet[0], subnet[1], subnet[2], index as u8 + 1),
            range: match role {
                Role::Host => None,
                Role::Crowd { .. } => {
                    crowd_octets.next().map(|octet| [subnet[0], octet, 0, 0].into())
                }
            },
            namespace: rig.map(|rig| format!("{rig}-{index}")),
            switch_namespace: rig.map(super::switch::namespace_name),
        };
        Ok(roles.iter().enumerate().map(node).collect())
    }

    /// An address that is this node's alone, on loopback too, so that fixed ports are safe on it.
    pub fn ip(&self) -> IpAddr {
        self.ip.into()
    }

    /// The addresses of the hosts that it stands for. To use a crowd's, listen on `0.0.0.0:0`.
    pub fn addresses(&self) -> impl Iterator<Item = IpAddr> + use<> {
        let (first, count) = match (self.role, self.range) {
            (Role::Crowd { addresses }, Some(range)) => (range.to_bits() + 1, addresses),
            _ => (self.ip.to_bits(), 1),
        };
        (first..).take(count).map(|bits| Ipv4Addr::from_bits(bits).into())
    }

    /// Its name for `ip netns`, unless it is on loopback.
    pub fn namespace(&self) -> Option<&str> {
        self.namespace.as_deref()
    }

    /// Runs `work` inside its namespace. A socket made there stays there, whoever uses it later.
    pub fn enter<T: Send>(&self, work: impl FnOnce() -> T + Send) -> Result<T> {
        match &self.namespace {
            Some(name) => namespace::enter(name, work),
            None => Ok(work()),
        }
    }

    /// The kernel's totals for its link. On loopback it has no link, and they are zero.
    pub fn counters(&self) -> Result<Counters> {
        match (&self.namespace, &self.switch_namespace) {
            (Some(own), Some(switch)) => counters::read(own, switch, &port_name(self.index)),
            _ => Ok(Counters::default()),
        }
    }
}

pub(super) fn port_name(index: usize) -> String {
    format!("port{index}")
}

pub(super) fn hardware_address(index: usize) -> String {
    format!("02:00:00:00:00:{:02x}", index + 1)
}

fn check(roles: &[Role]) -> Result<()> {
    let crowds = roles.iter().filter(|role| **role != Role::Host).count();
    let too_big =
        |role: &Role| matches!(role, Role::Crowd { addresses } if *addresses > CROWD_ADDRESSES_MAX);
    if roles.len() > NODES_MAX || crowds > CROWDS_MAX || roles.iter().any(too_big) {
        return Err(Error::Invalid(format!(
            "one machine's rig holds at most {NODES_MAX} nodes, of which {CROWDS_MAX} may stand \
             for up to {CROWD_ADDRESSES_MAX} hosts each; ask for fewer"
        )));
    }
    Ok(())
}
