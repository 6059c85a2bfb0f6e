//! The Ethernet interface that a host's datagrams cross.

use std::io;
use std::net::Ipv4Addr;

use nix::ifaddrs::{InterfaceAddress, getifaddrs};

pub(super) type HardwareAddress = [u8; 6];

pub(super) struct Interface {
    pub(super) name: String,
    pub(super) index: u32,
    pub(super) hardware_address: HardwareAddress,
    /// What datagrams leave from, unless they say otherwise.
    pub(super) ip: Ipv4Addr,
}

impl Interface {
    /// The one that has `listen`, or for a host that listens on every address, the one named.
    pub(super) fn find(listen: Ipv4Addr, name: Option<&str>) -> io::Result<Self> {
        let all: Vec<_> = getifaddrs()?.collect();
        let ip_of = |entry: &InterfaceAddress| Some(entry.address?.as_sockaddr_in()?.ip());
        let is_wanted = |entry: &InterfaceAddress, ip| match name {
            Some(name) => entry.interface_name == name && (listen.is_unspecified() || ip == listen),
            None => ip == listen,
        };
        let (name, ip) = all
            .iter()
            .filter_map(|entry| Some((entry, ip_of(entry)?)))
            .find_map(|(entry, ip)| is_wanted(entry, ip).then_some((&entry.interface_name, ip)))
            .ok_or_else(|| io::Error::other("listen on one address, or name an interface"))?;
        let link = all
            .iter()
            .filter(|entry| entry.interface_name == *name)
            .find_map(|entry| entry.address?.as_link_addr().copied())
            .filter(|link| link.hatype() == libc::ARPHRD_ETHER)
            .ok_or_else(|| io::Error::other(format!("{name} is not an Ethernet interface")))?;
        let (index, hardware_address) = (link.ifindex() as u32, link.addr().unwrap_or_default());
        Ok(Self { name: name.clone(), index, hardware_address, ip })
    }
}
