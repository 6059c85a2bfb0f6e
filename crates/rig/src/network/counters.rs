//! What the kernel counted on a node's link.

use std::fs;

use serde::{Deserialize, Serialize};

use super::namespace::enter;
use super::tool::TC;
use crate::error::{Attempt, Error, Result};

/// Totals since the network was made. Subtract an earlier reading to get an interval's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Toward the node, with Ethernet headers.
    pub bytes_in: u64,
    /// From the node, with Ethernet headers.
    pub bytes_out: u64,
    /// Toward the node.
    pub packets_in: u64,
    /// From the node.
    pub packets_out: u64,
    /// Dropped by a full queue at either end of the link. Faults are not counted.
    pub port_drops: u64,
    /// Datagrams that reached the node and found no room in their socket.
    pub socket_drops: u64,
}

impl std::ops::Sub for Counters {
    type Output = Counters;

    fn sub(self, earlier: Counters) -> Counters {
        Counters {
            bytes_in: self.bytes_in - earlier.bytes_in,
            bytes_out: self.bytes_out - earlier.bytes_out,
            packets_in: self.packets_in - earlier.packets_in,
            packets_out: self.packets_out - earlier.packets_out,
            port_drops: self.port_drops - earlier.port_drops,
            socket_drops: self.socket_drops - earlier.socket_drops,
        }
    }
}

/// What one end of a link has sent.
#[derive(Deserialize)]
struct Sent {
    bytes: u64,
    packets: u64,
    drops: u64,
}

pub(super) fn read(node_namespace: &str, switch_namespace: &str, port: &str) -> Result<Counters> {
    let inward = enter(switch_namespace, || sent_by(port))??;
    let (outward, socket_drops) = enter(node_namespace, || (sent_by("eth0"), socket_drops()))?;
    let outward = outward?;
    Ok(Counters {
        bytes_in: inward.bytes,
        bytes_out: outward.bytes,
        packets_in: inward.packets,
        packets_out: outward.packets,
        port_drops: inward.drops + outward.drops,
        socket_drops: socket_drops?,
    })
}

/// A shaper counts each segment of a segmented send with its headers, as a wire would. The device
/// does not, so its bytes are used only where there is no shaper.
fn sent_by(device: &str) -> Result<Sent> {
    let by_device = sent_by_device(device)?;
    let json = TC.run(&["-statistics", "-json", "qdisc", "show", "dev", device, "root"], "")?;
    let queues: Vec<Sent> = serde_json::from_str(&json).to("read what `tc` printed")?;
    Ok(match queues.first() {
        Some(queue) if queue.packets > 0 => Sent { drops: queue.drops + by_device.drops, ..*queue },
        _ => by_device,
    })
}

fn sent_by_device(device: &str) -> Result<Sent> {
    let table = read_table("dev")?;
    let row =
        table.lines().find_map(|row| row.trim_start().strip_prefix(device)?.strip_prefix(':'));
    let numbers: Vec<u64> =
        row.unwrap_or_default().split_whitespace().flat_map(str::parse).collect();
    match numbers.get(8..12) {
        Some(&[bytes, packets, _errors, drops]) => Ok(Sent { bytes, packets, drops }),
        _ => Err(Error::Invalid(format!("/proc/net/dev has no counters for {device}"))),
    }
}

fn socket_drops() -> Result<u64> {
    let table = read_table("snmp")?;
    let mut rows = table.lines().filter(|row| row.starts_with("Udp:")).map(str::split_whitespace);
    let mut columns = rows.next().into_iter().flatten().zip(rows.next().into_iter().flatten());
    let count =
        columns.find(|(name, _)| *name == "InErrors").and_then(|(_, count)| count.parse().ok());
    count.ok_or_else(|| Error::Invalid("/proc/net/snmp has no UDP counters".into()))
}

fn read_table(name: &str) -> Result<String> {
    fs::read_to_string(format!("/proc/thread-self/net/{name}")).to(format!("read /proc/net/{name}"))
}
