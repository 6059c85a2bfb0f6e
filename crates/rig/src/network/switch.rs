//! Wiring nodes to a switch.
//!
//! A send runs the whole path, to the far socket, on the sender's core. So everything that a
//! real switch would learn is fixed here beforehand, and no filter is hooked in until a fault
//! needs one.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::Link;
use super::detour::Detour;
use super::faults::Faults;
use super::namespace::{Namespaces, enter};
use super::node::{Node, Role, hardware_address, port_name};
use super::tool::{BRIDGE, IP, NFT, TC};
use crate::error::{Error, Result};

/// Two whole segmented sends. With less than one, `tbf` would cut them up in software.
const BURST_BYTES: usize = 128 * 1024;

/// A host's own queue pushes back through its sockets' buffers, and should not drop first.
const HOST_QUEUE_BYTES: usize = 64 * 1024 * 1024;

/// The kernel may take a second to notice the carrier of a pair whose ends have the same index.
const FIRST_PORT_INDEX: usize = 1000;

/// Settings that a kernel may lack, and that only save work or stray packets.
const SETTINGS: &[(&str, &str)] = &[
    ("ipv6/conf/default/disable_ipv6", "1"),
    ("ipv4/conf/all/rp_filter", "0"),
    ("ipv4/conf/default/rp_filter", "0"),
    ("bridge/bridge-nf-call-iptables", "0"),
    ("bridge/bridge-nf-call-ip6tables", "0"),
    ("bridge/bridge-nf-call-arptables", "0"),
];

#[derive(Debug)]
pub(super) struct Switch {
    namespace: String,
    port_count: usize,
    mtu: usize,
    faults: Mutex<(Faults, Option<Detour>)>,
    _namespaces: Namespaces,
}

pub(super) fn namespace_name(rig: &str) -> String {
    format!("{rig}-switch")
}

fn namespace_of(node: &Node) -> &str {
    node.namespace().expect("a switch's nodes have namespaces")
}

impl Switch {
    pub(super) fn build(rig: &str, link: &Link, nodes: &[Node]) -> Result<Switch> {
        check(link)?;
        let namespace = namespace_name(rig);
        let names: Vec<_> = nodes.iter().map(namespace_of).chain([&*namespace]).collect();
        let _namespaces = Namespaces::create(names.iter().map(|&name| name.into()).collect())?;
        for name in names {
            enter(name, apply_settings)?;
        }
        enter(&namespace, || build_ports(link, nodes))??;
        for node in nodes {
            enter(namespace_of(node), || build_interface(link, node, nodes))??;
        }
        enter(&namespace, || wait_until_forwarding(nodes.len()))??;
        let (port_count, mtu) = (nodes.len(), link.mtu);
        Ok(Switch { namespace, port_count, mtu, faults: Mutex::default(), _namespaces })
    }

    pub(super) fn set_port_mtu(&self, nodes: &[Node], node: usize, mtu: usize) -> Result<()> {
        // A virtual link lets a segmented send through whole, whatever the size of its packets.
        for sender in nodes {
            sender.enter(|| IP.batch("link set eth0 gso_max_segs 1\n"))??;
        }
        enter(&self.namespace, || IP.batch(&format!("link set {} mtu {mtu}\n", port_name(node))))?
    }

    /// Swaps the whole filter in one transaction, so that no packet sees half of a change.
    pub(super) fn change_faults(&self, edit: impl FnOnce(&mut Faults)) -> Result<()> {
        let (current, detour) = &mut *self.faults.lock();
        let mut wanted = current.clone();
        edit(&mut wanted);
        enter(&self.namespace, || {
            if wanted.need_detour() && detour.is_none() {
                *detour = Some(Detour::start(self.mtu)?);
            }
            NFT.run(&["--file", "-"], &wanted.ruleset(self.port_count))
        })??;
        *current = wanted;
        Ok(())
    }
}

fn check(link: &Link) -> Result<()> {
    let sound = link.gbit >= 0.001 && (576..=65_000).contains(&link.mtu);
    if sound && link.port_buffer_bytes >= 2 * link.mtu {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "a link needs at least 0.001 Gbit/s, an MTU of 576 to 65,000 and a port buffer of two \
         packets; change {link:?}"
    )))
}

fn apply_settings() {
    for (setting, value) in SETTINGS {
        let _ = std::fs::write(format!("/proc/sys/net/{setting}"), value);
    }
}

fn shaper(link: &Link, device: &str, queue_bytes: usize) -> String {
    let rate = (link.gbit * 1e9) as u64;
    format!(
        "qdisc add dev {device} root tbf rate {rate}bit burst {BURST_BYTES} limit {queue_bytes}\n"
    )
}

fn build_ports(link: &Link, nodes: &[Node]) -> Result<()> {
    let mtu = link.mtu;
    let mut devices = "link add switch up type bridge mcast_snooping 0\n".to_string();
    let (mut forwarding, mut shapers) = (String::new(), String::new());
    for node in nodes {
        let (port, address) = (port_name(node.index), hardware_address(node.index));
        devices += &format!(
            "link add {port} index {} mtu {mtu} master switch up \
             type veth peer name eth0 index 900 mtu {mtu} address {address} netns {}\n",
            FIRST_PORT_INDEX + node.index,
            namespace_of(node),
        );
        forwarding += &format!("link set dev {port} learning off flood off\n");
        forwarding += &format!("fdb add {address} dev {port} master static\n");
        if node.role == Role::Host {
            shapers += &shaper(link, &port, link.port_buffer_bytes);
        }
    }
    IP.batch(&devices)?;
    BRIDGE.batch(&forwarding)?;
    TC.batch(&shapers)
}

fn build_interface(link: &Link, node: &Node, nodes: &[Node]) -> Result<()> {
    let mut script =
        format!("link set lo up\nlink set eth0 up\naddress add {}/24 dev eth0\n", node.ip());
    if let Some(range) = node.range {
        script += &format!("route add local {range}/16 dev lo\n");
    }
    for peer in nodes.iter().filter(|peer| peer.index != node.index) {
        let (ip, address) = (peer.ip(), hardware_address(peer.index));
        script += &format!("neighbour add {ip} lladdr {address} dev eth0 nud permanent\n");
        if let Some(range) = peer.range {
            script += &format!("route add {range}/16 via {ip}\n");
        }
    }
    IP.batch(&script)?;
    match node.role {
        Role::Host => TC.batch(&shaper(link, "eth0", HOST_QUEUE_BYTES)),
        Role::Crowd { .. } => Ok(()),
    }
}

/// The kernel opens a port a moment after its carrier comes up, and drops packets until then.
fn wait_until_forwarding(port_count: usize) -> Result<()> {
    let started = Instant::now();
    while BRIDGE.run(&["link", "show"], "")?.matches("state forwarding").count() < port_count {
        if started.elapsed() > Duration::from_secs(30) {
            return Err(Error::Tool { program: "bridge", message: "a port never opened".into() });
        }
        std::thread::sleep(Duration::from_millis(2));
    }
    Ok(())
}
