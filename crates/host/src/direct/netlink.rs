//! Reads the kernel's routes and neighbours.

use std::io;
use std::net::Ipv4Addr;

use netlink_packet_core::{NLM_F_DUMP, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_route::neighbour::{
    NeighbourAddress, NeighbourAttribute, NeighbourMessage, NeighbourState,
};
use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteHeader, RouteMessage, RouteType,
};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};
use netlink_sys::Socket;
use netlink_sys::protocols::NETLINK_ROUTE;

use super::interface::HardwareAddress;
use super::next_hops::{NextHops, Route, Way};

pub(super) struct Netlink {
    socket: Socket,
    interface: u32,
}

impl Netlink {
    pub(super) fn new(interface: u32) -> io::Result<Self> {
        Ok(Self { socket: Socket::new(NETLINK_ROUTE)?, interface })
    }

    pub(super) fn next_hops(&self) -> io::Result<NextHops> {
        let (mut routes, mut neighbours) = (RouteMessage::default(), NeighbourMessage::default());
        routes.header.address_family = AddressFamily::Inet;
        neighbours.header.family = AddressFamily::Inet;
        let mut messages = self.dump(RouteNetlinkMessage::GetRoute(routes))?;
        messages.extend(self.dump(RouteNetlinkMessage::GetNeighbour(neighbours))?);
        let routes = messages.iter().filter_map(|message| self.route(message)).collect();
        let neighbours = messages.iter().filter_map(|message| self.neighbour(message)).collect();
        Ok(NextHops::new(routes, neighbours))
    }

    fn route(&self, message: &RouteNetlinkMessage) -> Option<Route> {
        let RouteNetlinkMessage::NewRoute(RouteMessage { header, attributes, .. }) = message else {
            return None;
        };
        let (prefix, prefix_bits) = (Ipv4Addr::UNSPECIFIED, header.destination_prefix_length);
        let mut route = Route { prefix, prefix_bits, metric: 0, way: Way::OnLink };
        let (mut is_ours, mut is_plain) = (false, header.kind == RouteType::Unicast);
        for attribute in attributes {
            match attribute {
                RouteAttribute::Destination(RouteAddress::Inet(ip)) => route.prefix = *ip,
                RouteAttribute::Gateway(RouteAddress::Inet(ip)) => route.way = Way::Through(*ip),
                RouteAttribute::Priority(metric) => route.metric = *metric,
                RouteAttribute::Oif(interface) => is_ours = *interface == self.interface,
                RouteAttribute::Via(_) | RouteAttribute::Encap(_) => is_plain = false,
                _ => {}
            }
        }
        if header.table != RouteHeader::RT_TABLE_MAIN {
            // This host's own addresses, or policy routing, whose rules only the kernel follows.
            return Some(Route { metric: 0, way: Way::Other, ..route });
        }
        let way = if is_ours && is_plain { route.way } else { Way::Other };
        Some(Route { metric: route.metric.saturating_add(1), way, ..route })
    }

    fn neighbour(&self, message: &RouteNetlinkMessage) -> Option<(Ipv4Addr, HardwareAddress)> {
        use NeighbourState::{Delay, Permanent, Probe, Reachable};
        let RouteNetlinkMessage::NewNeighbour(NeighbourMessage { header, attributes, .. }) =
            message
        else {
            return None;
        };
        let is_current = matches!(header.state, Permanent | Reachable | Delay | Probe);
        let (mut ip, mut hardware_address) = (None, None);
        for attribute in attributes {
            match attribute {
                NeighbourAttribute::Destination(NeighbourAddress::Inet(it)) => ip = Some(*it),
                NeighbourAttribute::LinkLayerAddress(it) => {
                    hardware_address = it[..].try_into().ok()
                }
                _ => {}
            }
        }
        ip.zip(hardware_address).filter(|_| is_current && header.ifindex == self.interface)
    }

    fn dump(&self, request: RouteNetlinkMessage) -> io::Result<Vec<RouteNetlinkMessage>> {
        let mut request = NetlinkMessage::from(request);
        request.header.flags = NLM_F_REQUEST | NLM_F_DUMP;
        request.finalize();
        let mut bytes = vec![0; request.buffer_len()];
        request.serialize(&mut bytes);
        self.socket.send(&bytes, 0)?;

        let mut messages = Vec::new();
        loop {
            let (bytes, _) = self.socket.recv_from_full()?;
            let mut rest = &bytes[..];
            while !rest.is_empty() {
                let reply = NetlinkMessage::deserialize(rest).map_err(io::Error::other)?;
                rest = rest.get(reply.header.length.next_multiple_of(4) as usize..).unwrap_or(&[]);
                match reply.payload {
                    NetlinkPayload::InnerMessage(message) => messages.push(message),
                    NetlinkPayload::Error(error) => return Err(error.to_io()),
                    _ => return Ok(messages),
                }
            }
        }
    }
}
