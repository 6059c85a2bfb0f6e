//! The network between a rig's nodes.
//!
//! ```text
//!  node 0's namespace          the switch's namespace          a crowd's namespace
//!  eth0 ─ tbf ────────────▶ port0 ─ bridge ─ port1 ◀──────────────── eth0
//!  eth0 ◀───── tbf, buffer ─ port0     │       port1 ────────────────▶ eth0
//!                                    detour (only for reordering and duplicates)
//! ```

mod counters;
mod detour;
mod faults;
pub(crate) mod namespace;
mod node;
mod switch;
mod tcp;
mod tool;

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

pub use counters::Counters;
pub use faults::Loss;
pub use node::{Node, Role};

use crate::error::{Attempt, Error, Result};
use faults::Faults;
use switch::Switch;

/// Every host's link to the switch.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Link {
    /// The rate in each direction, in Gbit/s.
    pub gbit: f64,
    /// What the switch can queue toward the host before it drops.
    pub port_buffer_bytes: usize,
    /// The largest IP packet.
    pub mtu: usize,
}

impl Default for Link {
    fn default() -> Link {
        Link { gbit: 10.0, port_buffer_bytes: 512 * 1024, mtu: 1500 }
    }
}

/// Nodes that can reach each other. Faults name them by their index in [`nodes`](Network::nodes).
#[derive(Debug)]
pub struct Network {
    nodes: Vec<Node>,
    medium: Medium,
}

#[derive(Debug)]
enum Medium {
    Shaped(Box<Switch>),
    Loopback { _subnet_claim: UnixDatagram, fallback_reason: Option<String> },
}

impl Network {
    /// A namespace for each role, joined by a switch. Needs root and `iproute2`.
    pub fn shaped(link: &Link, roles: &[Role]) -> Result<Network> {
        if !nix::unistd::geteuid().is_root() {
            return Err(Error::NeedsRoot);
        }
        let name = crate::cleanup::owned_name();
        let nodes = Node::number([10, 77, 0], roles, Some(&name))?;
        let switch = Switch::build(&name, link, &nodes)?;
        Ok(Network { nodes, medium: Medium::Shaped(Box::new(switch)) })
    }

    /// A loopback address for each role, in a subnet that no other rig has.
    pub fn loopback(roles: &[Role]) -> Result<Network> {
        Network::on_loopback(roles, None)
    }

    /// Shaped where that is possible. Otherwise on loopback, with a
    /// [`fallback_reason`](Network::fallback_reason) to show the user.
    pub fn shaped_or_loopback(link: &Link, roles: &[Role]) -> Result<Network> {
        match Network::shaped(link, roles) {
            Err(Error::Invalid(message)) => Err(Error::Invalid(message)),
            Err(obstacle) => Network::on_loopback(roles, Some(obstacle.to_string())),
            shaped => shaped,
        }
    }

    fn on_loopback(roles: &[Role], fallback_reason: Option<String>) -> Result<Network> {
        let (subnet, _subnet_claim) = claim_loopback_subnet()?;
        let medium = Medium::Loopback { _subnet_claim, fallback_reason };
        Ok(Network { nodes: Node::number(subnet, roles, None)?, medium })
    }

    /// The nodes, in the order of their roles.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// Whether the nodes have namespaces and shaped links.
    pub fn is_shaped(&self) -> bool {
        matches!(self.medium, Medium::Shaped(_))
    }

    /// Why [`shaped_or_loopback`](Network::shaped_or_loopback) chose loopback.
    pub fn fallback_reason(&self) -> Option<&str> {
        match &self.medium {
            Medium::Shaped(_) => None,
            Medium::Loopback { fallback_reason, .. } => fallback_reason.as_deref(),
        }
    }

    /// Sets TCP up as a datacenter would. On loopback the settings are the machine's, and stay.
    pub fn tune_tcp(&self) -> Result<()> {
        let mut own = self.nodes.iter().filter(|node| node.namespace().is_some());
        own.try_for_each(|node| node.enter(tcp::tune)?)
    }

    /// Cuts each of these nodes off from all others, as well as any that are cut off already.
    pub fn cut_off(&self, nodes: &[usize]) -> Result<()> {
        self.change(nodes, |faults| faults.cut_off.extend(nodes))
    }

    /// Undoes [`cut_off`](Network::cut_off) for these nodes.
    pub fn reconnect(&self, nodes: &[usize]) -> Result<()> {
        self.change(nodes, |faults| faults.cut_off.retain(|node| !nodes.contains(node)))
    }

    /// Stops traffic between the sides, in place of the last partition. A node on no side
    /// reaches all.
    pub fn partition(&self, sides: &[&[usize]]) -> Result<()> {
        let sides: Vec<_> =
            sides.iter().filter(|side| !side.is_empty()).map(|side| side.to_vec()).collect();
        self.change(&sides.concat(), |faults| faults.sides = sides)
    }

    /// Ends the partition and reconnects every node. Loss stays.
    pub fn heal(&self) -> Result<()> {
        self.change(&[], |faults| {
            faults.sides.clear();
            faults.cut_off.clear();
        })
    }

    /// Harms what these nodes send and what they receive. A packet between two of them runs the
    /// risk once.
    pub fn set_loss(&self, nodes: &[usize], loss: Loss) -> Result<()> {
        loss.check()?;
        self.change(nodes, |faults| faults.loss.extend(nodes.iter().map(|&node| (node, loss))))
    }

    /// Undoes [`set_loss`](Network::set_loss) for these nodes.
    pub fn clear_loss(&self, nodes: &[usize]) -> Result<()> {
        self.change(nodes, |faults| faults.loss.retain(|node, _| !nodes.contains(node)))
    }

    /// Has the switch's port for this node drop larger packets, of which neither end is told.
    pub fn set_port_mtu(&self, node: usize, mtu: usize) -> Result<()> {
        match &self.medium {
            Medium::Shaped(switch) => switch.set_port_mtu(&self.nodes, node, mtu),
            Medium::Loopback { .. } => Err(Error::NeedsShaping),
        }
    }

    fn change(&self, nodes: &[usize], edit: impl FnOnce(&mut Faults)) -> Result<()> {
        assert!(nodes.iter().all(|&node| node < self.nodes.len()), "no such node in {nodes:?}");
        match &self.medium {
            Medium::Shaped(switch) => switch.change_faults(edit),
            Medium::Loopback { .. } => Err(Error::NeedsShaping),
        }
    }
}

/// With a subnet to itself a rig can use fixed ports, which a restarted node is sure to get back.
/// The claim is an abstract socket's name, which the kernel frees when its owner dies.
fn claim_loopback_subnet() -> Result<([u8; 3], UnixDatagram)> {
    let claim = || {
        let subnet = [127, rand::random_range(1..node::FIRST_CROWD_OCTET), rand::random()];
        let name = SocketAddr::from_abstract_name(format!("oncue-rig-{subnet:?}"))?;
        UnixDatagram::bind_addr(&name).map(|claim| (subnet, claim))
    };
    (0..100).fold(claim(), |so_far, _| so_far.or_else(|_| claim())).to("claim a loopback subnet")
}
