//! A server, as the map describes it.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// One server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerEntry {
    /// Its identity, which its data folder is bound to.
    pub name: String,
    /// Where its host listens.
    pub address: SocketAddr,
    /// Its name in DNS, if its IP address may change. `address` then has the last that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub host: Option<String>,
    /// What it may fail together with, such as a rack. Without one it is a domain by itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub domain: Option<String>,
    /// Whether shards should come or go.
    #[serde(default, skip_serializing_if = "ServerState::is_active")]
    pub state: ServerState,
    /// It holds no shard, and only records how far they have come. That gives a cluster of three
    /// the safety of a larger one, for a small machine. It needs format 13.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub recorder_only: bool,
    /// It is gone, is being filled again or takes another's place, and the cluster goes on
    /// [counting](super::ShardMap::counts) it. Leave it as it is.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stays_counted: bool,
    /// It was silent when an operator drained or replaced it, so its shards go on as they would
    /// beside a stand-in with an empty disk. A steward that hears it again takes this back.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_written_off: bool,
    /// How often its address or domain has changed in etcd, by which an old copy is told from an
    /// edit. Leave it as it is.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub relocations: u32,
}

fn is_zero(count: &u32) -> bool {
    *count == 0
}

/// Whether shards should come to a server or leave it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ServerState {
    /// It keeps what it has, and takes its part of what others give up.
    #[default]
    Active,
    /// Shards come until it has its share.
    Filling,
    /// All its shards leave.
    Draining,
    /// All its shards leave, for the server of this name if they can. Then it leaves the map.
    ReplacedBy(String),
    /// It was silent for too long, so its shards are copied again. If it returns, it is filled.
    Gone,
}

impl ServerState {
    fn is_active(&self) -> bool {
        *self == Self::Active
    }

    /// Whether an operator has said that all its shards are to leave.
    pub fn is_vacating(&self) -> bool {
        matches!(self, Self::Draining | Self::ReplacedBy(_))
    }

    /// Whether the cluster counts on it. Shards may then be put on it, unless it
    /// [only records](ServerEntry::takes_replicas).
    pub fn takes_shards(&self) -> bool {
        matches!(self, Self::Active | Self::Filling)
    }
}

impl ServerEntry {
    /// An active server, in a failure domain of its own.
    pub fn new(name: impl Into<String>, address: SocketAddr) -> Self {
        Self {
            name: name.into(),
            address,
            host: None,
            domain: None,
            state: ServerState::Active,
            recorder_only: false,
            stays_counted: false,
            is_written_off: false,
            relocations: 0,
        }
    }

    /// Whether it has had an address. Until its host name first has one, it holds a place in
    /// 0.0.0.0/8, where no machine is.
    pub fn is_located(&self) -> bool {
        let is_nowhere = oncue::is_nowhere(self.address) || self.address.ip().is_unspecified();
        self.host.is_none() || !is_nowhere
    }

    /// What rosters call it.
    pub fn id(&self) -> u32 {
        xxh3_64(self.name.as_bytes()) as u32
    }

    /// Whether an operator has drained or replaced it. Only that, or its removal, ends a wait for
    /// what it knows. A server that repair has given up may only be cut off.
    pub fn is_released(&self) -> bool {
        self.state.is_vacating()
    }

    /// Whether shards may be put on it.
    pub fn takes_replicas(&self) -> bool {
        self.state.takes_shards() && !self.recorder_only
    }

    /// All that a route to it depends on.
    pub(super) fn place(&self) -> (&str, SocketAddr) {
        (&self.name, self.address)
    }

    /// Whether one failure may take both.
    pub fn shares_domain_with(&self, other: &Self) -> bool {
        self.name == other.name || self.domain.is_some() && self.domain == other.domain
    }
}
