//! Links and switch ports. The way between two has a delay, with jitter.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use oncue_bench::workload::Loss;
use oncue_proto::Buffer;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::NEVER;

/// The Ethernet, IP and UDP headers.
const HEADER_BYTES: usize = 42;

/// How long a packet that is to be passed is held back. The real rig does the same.
const REORDER_NS: u64 = 200_000;

const FIRST_ADDRESS: u32 = Ipv4Addr::new(10, 0, 0, 1).to_bits();

pub(crate) fn address_of_host(host: usize) -> SocketAddr {
    (Ipv4Addr::from_bits(FIRST_ADDRESS + host as u32), 7000).into()
}

pub(crate) fn host_of_address(address: SocketAddr) -> usize {
    let IpAddr::V4(ip) = address.ip() else { unreachable!("simulated hosts use IPv4") };
    (ip.to_bits() - FIRST_ADDRESS) as usize
}

/// The time to cross the fabric for a packet that leaves at `at_ns`: `one_way_ns`, and up to a
/// tenth more.
///
/// Jitter stands for queues in the fabric, so the packets between two hosts keep their order. The
/// delay of each path is drawn anew at regular times and changes in a straight line between them,
/// never falling faster than time passes.
pub(crate) fn flight_ns(one_way_ns: u64, seed: u64, [from, to]: [usize; 2], at_ns: u64) -> u64 {
    let jitter_ns = one_way_ns / 10;
    let period_ns = jitter_ns + 1;
    let path = seed.rotate_left(16) ^ (from as u64) << 48 ^ (to as u64) << 32;
    let draw = |period: u64| SmallRng::seed_from_u64(path ^ period).random_range(0..=jitter_ns);
    let (period, past_ns) = (at_ns / period_ns, at_ns % period_ns);
    one_way_ns + (draw(period) * (period_ns - past_ns) + draw(period + 1) * past_ns) / period_ns
}

/// The datagrams of one send, which cross the network together.
#[derive(Clone)]
pub(crate) struct Packet {
    /// When it reaches the port that faces its receiver; after that, when it reaches the socket.
    pub(crate) at_ns: u64,
    pub(crate) from: usize,
    pub(crate) to: usize,
    /// Counts the sender's packets, so that no two are ever tied.
    pub(crate) number: u64,
    pub(crate) datagram_bytes: usize,
    pub(crate) bytes: Buffer,
}

impl Packet {
    pub(crate) fn datagram_count(&self) -> usize {
        self.bytes.len().div_ceil(self.datagram_bytes)
    }

    pub(crate) fn datagrams(&self) -> impl Iterator<Item = &[u8]> {
        self.bytes.chunks(self.datagram_bytes)
    }

    fn wire_bytes(&self) -> u64 {
        (self.bytes.len() + HEADER_BYTES * self.datagram_count()) as u64
    }
}

/// The earliest is the greatest, which suits a `BinaryHeap`.
impl Ord for Packet {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.at_ns, other.from, other.number).cmp(&(self.at_ns, self.from, self.number))
    }
}

impl PartialOrd for Packet {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Packet {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Packet {}

/// What some hosts have sent in one window, by the group that it is for.
pub(crate) struct Wires {
    pub(crate) to_group: Vec<Vec<Packet>>,
    /// The groups for which there is any.
    pub(crate) used: Vec<usize>,
    pub(crate) earliest_ns: u64,
}

impl Wires {
    fn push(&mut self, packet: Packet) {
        self.earliest_ns = self.earliest_ns.min(packet.at_ns);
        let group = packet.to % self.to_group.len();
        if self.to_group[group].is_empty() {
            self.used.push(group);
        }
        self.to_group[group].push(packet);
    }
}

/// A host's link, in both directions, and the switch port at its far end.
#[derive(Default)]
pub(crate) struct Port {
    ns_per_byte: f64,
    buffer_bytes: u64,
    uplink_free_ns: u64,
    downlink_free_ns: u64,
    approaching: BinaryHeap<Packet>,
    packets_sent: u64,
    pub(crate) is_cut_off: bool,
    /// Larger datagrams for this host are dropped on the way, without a word.
    pub(crate) datagram_bytes_max: Option<usize>,
    pub(crate) bytes_in: u64,
    pub(crate) bytes_out: u64,
    /// Datagrams that found the buffer full.
    pub(crate) drops: u64,
}

impl Port {
    pub(crate) fn new(link_gbit: f64, buffer_bytes: u64) -> Self {
        Self { ns_per_byte: 8.0 / link_gbit, buffer_bytes, ..Self::default() }
    }

    /// Queues a packet on the uplink at `now_ns`. Its `at_ns` is for an idle link.
    pub(crate) fn send(
        &mut self,
        now_ns: u64,
        mut packet: Packet,
        loss: Option<(Loss, &mut impl Rng)>,
        wires: &mut Wires,
    ) {
        let leaves_at_ns = self.uplink_free_ns.max(now_ns);
        self.uplink_free_ns = leaves_at_ns + self.transfer_ns(packet.wire_bytes());
        self.bytes_out += packet.wire_bytes();
        packet.at_ns += leaves_at_ns - now_ns;
        match loss {
            _ if self.is_cut_off => {}
            None => self.launch(packet, wires),
            Some((loss, random)) => self.harm(&packet, loss, random, wires),
        }
    }

    /// Each datagram has a fate of its own. Those between two that are harmed stay together.
    fn harm(&mut self, packet: &Packet, loss: Loss, random: &mut impl Rng, wires: &mut Wires) {
        let part = |bytes: &[u8], delay_ns| Packet {
            at_ns: packet.at_ns + delay_ns,
            bytes: bytes.into(),
            ..*packet
        };
        let (mut start, mut end) = (0, 0);
        for datagram in packet.datagrams() {
            let mut happens = |percent: f64| random.random::<f64>() * 100.0 < percent;
            let delays_ns: &[u64] = if happens(loss.percent) {
                &[]
            } else if happens(loss.reorder_percent) {
                &[REORDER_NS]
            } else if happens(loss.duplicate_percent) {
                &[0, 0]
            } else {
                end += datagram.len();
                continue;
            };
            self.launch(part(&packet.bytes[start..end], 0), wires);
            delays_ns.iter().for_each(|&delay_ns| self.launch(part(datagram, delay_ns), wires));
            end += datagram.len();
            start = end;
        }
        self.launch(part(&packet.bytes[start..end], 0), wires);
    }

    fn launch(&mut self, packet: Packet, wires: &mut Wires) {
        if !packet.bytes.is_empty() {
            self.packets_sent += 1;
            wires.push(Packet { number: self.packets_sent, ..packet });
        }
    }

    pub(crate) fn expect(&mut self, packet: Packet) {
        self.approaching.push(packet);
    }

    pub(crate) fn due_ns(&self) -> u64 {
        self.approaching.peek().map_or(NEVER, |packet| packet.at_ns)
    }

    /// The next packet to reach the port before `until_ns`, less what the buffer had no room for.
    pub(crate) fn receive(&mut self, until_ns: u64) -> Option<Packet> {
        while self.due_ns() < until_ns {
            let mut packet = self.approaching.pop()?;
            if self.is_cut_off {
                continue;
            }
            if let Some(limit) = self.datagram_bytes_max.filter(|&it| it < packet.datagram_bytes) {
                let last = packet.datagrams().last().filter(|last| last.len() <= limit);
                let Some(last) = last else { continue };
                packet.bytes = last.into();
            }
            let queued_ns = self.downlink_free_ns.saturating_sub(packet.at_ns);
            // A send comes no faster than the port drains, so once its first datagram has found
            // room, so do the rest.
            let each_bytes = (packet.bytes.len().min(packet.datagram_bytes) + HEADER_BYTES) as u64;
            let needed_bytes = (queued_ns as f64 / self.ns_per_byte) as u64 + each_bytes;
            if needed_bytes > self.buffer_bytes {
                let lost = (needed_bytes - self.buffer_bytes).div_ceil(each_bytes) as usize;
                self.drops += lost.min(packet.datagram_count()) as u64;
                packet.bytes =
                    packet.bytes.get(lost * packet.datagram_bytes..).unwrap_or(&[]).into();
            }
            if !packet.bytes.is_empty() {
                self.bytes_in += packet.wire_bytes();
                packet.at_ns += queued_ns + self.transfer_ns(packet.wire_bytes());
                self.downlink_free_ns = packet.at_ns;
                return Some(packet);
            }
        }
        None
    }

    fn transfer_ns(&self, bytes: u64) -> u64 {
        (bytes as f64 * self.ns_per_byte).round() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jitter_spans_a_tenth_of_the_delay_and_keeps_a_path_in_order() {
        let times_ns = (0..100_000_000).step_by(1200);
        let flights: Vec<_> =
            times_ns.map(|at| (at, flight_ns(1_000_000, 1, [3, 4], at))).collect();
        assert!(flights.is_sorted_by_key(|(at_ns, flight_ns)| at_ns + flight_ns));
        let delays_ns = || flights.iter().map(|&(_, flight_ns)| flight_ns);
        assert!((1_000_000..1_005_000).contains(&delays_ns().min().unwrap()));
        assert!((1_095_000..=1_100_000).contains(&delays_ns().max().unwrap()));
    }

    #[test]
    fn a_burst_leaves_at_the_rate_of_the_link_and_what_does_not_fit_is_dropped() {
        let mut port = Port::new(8.0, 3500);
        for from in 0..5 {
            let bytes = vec![0; 1000 - HEADER_BYTES].into();
            port.expect(Packet { at_ns: 100, from, to: 9, number: 1, datagram_bytes: 1472, bytes });
        }
        let received = std::iter::from_fn(|| port.receive(101));
        let times: Vec<_> = received.map(|packet| (packet.from, packet.at_ns)).collect();
        assert_eq!(times, [(0, 1100), (1, 2100), (2, 3100)]);
        assert_eq!(port.drops, 2);
    }
}
