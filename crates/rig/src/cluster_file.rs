//! `cluster.json`: where the nodes of a running cluster are, and how to start each again.

use std::fs;
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::error::{Attempt, Result};

/// A running cluster.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterFile {
    /// In the order that places the shards.
    pub servers: Vec<ServerEntry>,
    /// Any of them serves every key.
    pub gateways: Vec<GatewayEntry>,
    /// The one that holds the shard map, if any does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub etcd: Option<EtcdEntry>,
}

/// An etcd of one member.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EtcdEntry {
    /// Its first process.
    pub pid: u32,
    /// Where its clients call it.
    pub url: String,
    /// Starts it again, in its namespace.
    pub command: Vec<String>,
}

/// One server.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ServerEntry {
    /// `s0`, `s1` and so on.
    pub name: String,
    /// Its first process.
    pub pid: u32,
    /// Its disk.
    pub data_dir: PathBuf,
    /// The namespace from which its TCP addresses are reached.
    pub netns: Option<String>,
    /// Where it takes calls.
    pub udp: SocketAddr,
    /// Where it serves `/ready` and `/metrics`.
    pub http: SocketAddr,
    /// Starts it again, in its namespace.
    pub command: Vec<String>,
}

/// One memcached gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GatewayEntry {
    /// `g0`, `g1` and so on.
    pub name: String,
    /// Its first process.
    pub pid: u32,
    /// The namespace from which its TCP address is reached.
    pub netns: Option<String>,
    /// Where it speaks the memcached text protocol.
    pub memcached: SocketAddr,
    /// Starts it again, in its namespace.
    pub command: Vec<String>,
}

impl ClusterFile {
    /// Reads the file at `path`.
    pub fn read(path: impl AsRef<Path>) -> Result<ClusterFile> {
        let action = format!("read the cluster file {}", path.as_ref().display());
        serde_json::from_slice(&fs::read(path).to(&action)?).to(action)
    }

    /// `None` for a file of another kind, such as a shard map.
    pub fn read_if_json(path: &Path) -> Result<Option<ClusterFile>> {
        path.extension().filter(|&kind| kind == "json").map(|_| Self::read(path)).transpose()
    }

    /// Replaces the file at `path` in one step, so that no reader sees half of it.
    pub fn write(&self, path: impl AsRef<Path>) -> Result<()> {
        let action = format!("write the cluster file {}", path.as_ref().display());
        let text = serde_json::to_string_pretty(self).to(&action)?;
        oncue_files::replace(path.as_ref(), |file| writeln!(file, "{text}")).to(action)
    }
}
