//! What loses datagrams, or makes each cost more.

use std::net::IpAddr;
use std::process::Command;

use anyhow::{Context, Result};
use nix::ifaddrs::{InterfaceAddress, getifaddrs};
use oncue::Config;

use super::Finding;
use super::machine::Machine;

/// What a host asks for. Without CAP_NET_ADMIN it gets no more than the limits allow.
const SOCKET_BUFFER_BYTES: u64 = 4 << 20;
const DROPPED_SHARE_MAX: f64 = 1e-4;
/// About what one CPU can receive for.
const CPUS_A_QUEUE_MAX: usize = 4;

/// Each feature as `ethtool` shows it, and as it sets it.
const OFFLOADS: [(&str, &str); 5] = [
    ("tx-checksumming", "tx"),
    ("rx-checksumming", "rx"),
    ("scatter-gather", "sg"),
    ("generic-receive-offload", "gro"),
    ("tx-udp-segmentation", "tx-udp-segmentation"),
];

pub(super) fn interface_with(ip: IpAddr) -> Result<String> {
    let has_it = |entry: &InterfaceAddress| {
        entry.address.is_some_and(|address| match ip {
            _ if ip.is_loopback() => entry.interface_name == "lo",
            IpAddr::V4(ip) => address.as_sockaddr_in().is_some_and(|it| it.ip() == ip),
            IpAddr::V6(ip) => address.as_sockaddr_in6().is_some_and(|it| it.ip() == ip),
        })
    };
    let name = getifaddrs()?.find(has_it).map(|entry| entry.interface_name);
    name.with_context(|| format!("no interface has {ip}; run this on the server's own machine"))
}

pub(super) fn socket_buffers(machine: &Machine) -> Option<Finding> {
    let limit = |name| machine.number(format!("proc/sys/net/core/{name}"));
    let (receive, send) = (limit("rmem_max")?, limit("wmem_max")?);
    let [receive_wanted, send_wanted] = [receive, send].map(|it| it.max(SOCKET_BUFFER_BYTES));
    Finding::new(
        receive.min(send) >= SOCKET_BUFFER_BYTES,
        format!("up to {} KiB to receive and {} KiB to send", receive >> 10, send >> 10),
        format!("sysctl -w net.core.rmem_max={receive_wanted} net.core.wmem_max={send_wanted}"),
    )
}

fn udp_count(machine: &Machine, name: &str) -> Option<u64> {
    let snmp = machine.read("proc/net/snmp")?;
    let mut lines = snmp.lines().filter(|line| line.starts_with("Udp:")).map(str::split_whitespace);
    lines.next()?.zip(lines.next()?).find(|&(it, _)| it == name)?.1.parse().ok()
}

pub(super) fn send_drops(machine: &Machine) -> Option<Finding> {
    let (sent, dropped) =
        (udp_count(machine, "OutDatagrams")?, udp_count(machine, "SndbufErrors")?);
    let interface = machine.interface.as_deref().unwrap_or("INTERFACE");
    Finding::new(
        dropped as f64 <= DROPPED_SHARE_MAX * sent as f64,
        format!("since boot, {dropped} sends were dropped before they left, and {sent} were not"),
        format!("lengthen the queue in `tc -s qdisc show dev {interface}`, or lower `link_gbit`"),
    )
}

pub(super) fn drops(machine: &Machine) -> Option<Finding> {
    let count = |name| udp_count(machine, name);
    let (received, at_sockets) = (count("InDatagrams")?, count("RcvbufErrors")?);
    let interface = machine.interface.as_deref().unwrap_or("INTERFACE");
    let missed = format!("sys/class/net/{interface}/statistics/rx_missed_errors");
    let at_card = machine.number(missed).unwrap_or(0);
    Finding::new(
        (at_sockets + at_card) as f64 <= DROPPED_SHARE_MAX * received as f64,
        format!(
            "since boot, {at_sockets} at sockets and {at_card} at the card, of {received} datagrams"
        ),
        format!(
            "for sockets, fix the buffers and stalls; for the card, ethtool -G {interface} rx 4096"
        ),
    )
}

pub(super) fn offloads(machine: &Machine) -> Option<Finding> {
    let interface = machine.interface.as_ref()?;
    let output = Command::new("ethtool").args(["--show-features", interface]).output().ok();
    judge_offloads(
        interface,
        &String::from_utf8_lossy(&output.filter(|it| it.status.success())?.stdout),
    )
}

pub(super) fn judge_offloads(interface: &str, features: &str) -> Option<Finding> {
    let state =
        |name: &str| features.lines().find_map(|it| it.strip_prefix(name)?.strip_prefix(": "));
    let is_off = |(name, _): &&(&str, &str)| state(name).is_some_and(|it| it.starts_with("off"));
    let off: Vec<_> = OFFLOADS.iter().filter(is_off).collect();
    let names: Vec<_> = off.iter().map(|(name, _)| *name).collect();
    let settable = off.iter().filter(|(name, _)| state(name) == Some("off"));
    let settings: String = settable.map(|(_, setting)| format!(" {setting} on")).collect();
    if off.is_empty() {
        return Finding::new(true, format!("{interface} has all that help"), "");
    }
    let fix = if settings.is_empty() {
        "its driver cannot, so sends cost more CPU; use another card, or plan for that".into()
    } else {
        format!("ethtool -K {interface}{settings}")
    };
    Finding::new(false, format!("{interface} lacks {}", names.join(", ")), fix)
}

pub(super) fn receive_queues(machine: &Machine) -> Option<Finding> {
    let interface = machine.interface.as_ref()?;
    let queues = machine.list(&format!("sys/class/net/{interface}/queues"), "rx-");
    let masks = queues.iter().filter_map(|queue| machine.read(queue.join("rps_cpus")));
    let is_steered = masks.into_iter().any(|mask| !mask.trim_matches(['0', ',']).is_empty());
    let cpus =
        machine.read("proc/cpuinfo")?.lines().filter(|it| it.starts_with("processor")).count();
    let wanted = cpus.div_ceil(CPUS_A_QUEUE_MAX);
    Finding::new(
        is_steered || queues.len() >= wanted,
        format!("{interface} has {} for {cpus} CPUs", queues.len()),
        format!(
            "ethtool -L {interface} combined {wanted}, or spread them with each queue's rps_cpus"
        ),
    )
}

pub(super) fn mtu(machine: &Machine) -> Option<Finding> {
    let interface = machine.interface.as_ref()?;
    let mtu = machine.number(format!("sys/class/net/{interface}/mtu"))?;
    let used = machine.configured_mtu.unwrap_or(Config::new(([0; 4], 0).into()).mtu);
    Finding::new(
        mtu >= used as u64,
        format!("{interface} carries {mtu} bytes, and `mtu` is {used}"),
        format!("hosts would keep probing for more; set `mtu = {mtu}`, and give doctor --config"),
    )
}

pub(super) fn connection_tracking(machine: &Machine) -> Option<Finding> {
    let flows = machine.number("proc/sys/net/netfilter/nf_conntrack_count").unwrap_or(0);
    let limit = machine.number("proc/sys/net/netfilter/nf_conntrack_max").unwrap_or(0);
    Finding::new(
        2 * flows <= limit,
        format!("{flows} flows are tracked, and new ones are dropped at {limit}"),
        "exempt the server's UDP port with a notrack rule, or raise net.netfilter.nf_conntrack_max",
    )
    .filter(|_| limit > 0)
}
