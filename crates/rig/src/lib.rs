//! Real processes on shaped links, and faults to put on them.
//!
//! A [`Network`] gives each node an address and, with root, a namespace behind a shaped switch
//! port. A [`Launch`] starts a [`Process`] on a node. Nothing outlives its owner: what a drop or
//! a signal did not remove, because the owner was killed, the next rig removes.
//!
//! ```no_run
//! use oncue_rig::{Launch, Link, Network, Role};
//!
//! let network = Network::shaped(&Link::default(), &[Role::Host, Role::Host])?;
//! let [client, server] = network.nodes() else { unreachable!() };
//! let mut ping = Launch::new("ping").args([server.ip().to_string()]).on(client).spawn()?;
//! network.cut_off(&[1])?;
//! ping.kill();
//! # Ok::<(), oncue_rig::Error>(())
//! ```

mod cleanup;
mod cluster_file;
mod cores;
mod disk;
mod error;
mod etcd;
mod network;
mod process;
mod sys;
mod usage;

pub use cleanup::clean_up_on_signals;
pub use cluster_file::{ClusterFile, EtcdEntry, GatewayEntry, ServerEntry};
pub use cores::{Hog, keep_thread_to, usable_cores};
pub use disk::{Disk, DiskState, Scratch};
pub use error::{Error, Result};
pub use etcd::etcd;
pub use network::{Counters, Link, Loss, Network, Node, Role};
pub use process::{Launch, Process, peak_rss_bytes, stop_taking_huge_pages};
pub use usage::OwnUsage;
