//! What a run and its nodes say to each other: one line of JSON each, on the node's standard
//! streams.

use std::io::Write;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use oncue_cache::ShardMap;
use serde::{Deserialize, Serialize};

use super::Usage;
use crate::load::Pulse;
use crate::measure::{CopyWrites, ServerTimeline, Slo, Tally, WriteGap};
use crate::plan::Size;
use crate::workload::Workload;

/// The first line that a node reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodeSpec {
    pub(crate) workload: Workload,
    pub(crate) size: Size,
    pub(crate) slo: Slo,
    pub(crate) policies: Policies,
    pub(crate) listen: SocketAddr,
    pub(crate) secret_file: PathBuf,
    pub(crate) cores: CoreSpec,
    /// For its threads that do not poll.
    pub(crate) spare_cores: Vec<usize>,
    /// Every host of replicas. On a slice, the first is the server and the others stand in.
    pub(crate) servers: Vec<SocketAddr>,
    /// Its disk.
    pub(crate) folder: PathBuf,
    pub(crate) server: Option<ServerSpec>,
    pub(crate) builder: Option<BuilderSpec>,
    pub(crate) visit: Option<Visit>,
}

/// How to call a cluster that was running already. Its first cache stands for all of a workload's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Visit {
    pub(crate) map: ShardMap,
    /// Of the client that loaded the keys. Without it a read might find what was there before.
    pub(crate) position: String,
    /// In place of the default ones.
    pub(crate) timeout: Option<Duration>,
    /// Whether its servers are on other machines, so that the builder shares no core with them.
    pub(crate) is_remote: bool,
}

/// The second and last line that a node reads.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Start {
    /// When the warm-up starts, on the machine's monotonic clock.
    pub(crate) epoch_ns: u64,
}

/// The policies under test, spelled as on the command line.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Policies {
    pub(crate) grants: String,
    pub(crate) prefix: String,
    pub(crate) lending: String,
    /// Whether each compute service is a process of its own.
    pub(crate) attached: bool,
    pub(crate) datapath: String,
    pub(crate) hedging: bool,
    pub(crate) tokio_pages: bool,
    /// Where the node has a link of its own.
    pub(crate) interface: Option<String>,
}

/// The CPUs that a node is pinned to, or how many threads it has that float.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum CoreSpec {
    Pinned(Vec<usize>),
    Floating(usize),
}

/// What a node that holds replicas is told.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ServerSpec {
    pub(crate) index: usize,
    /// False for a slice's other voters, which get only the reads that its server passes on.
    pub(crate) is_measured: bool,
    /// Whether it plays every server, for one real builder.
    pub(crate) plays_all: bool,
    /// Set for a process that only attaches this one of the server's services.
    pub(crate) only_service: Option<usize>,
}

/// What a node that makes calls is told.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct BuilderSpec {
    /// Its place among the run's builder `processes`.
    pub(crate) number: u32,
    pub(crate) processes: u32,
    pub(crate) page_share: f64,
    /// The hosts that it plays. With none, it builds pages as itself.
    pub(crate) builders: Vec<IpAddr>,
    pub(crate) incast_senders: Vec<IpAddr>,
    /// The servers that it plays, which have read copies of the shard that a slice's server leads.
    pub(crate) holders: Vec<IpAddr>,
    /// Whether it also finds the gaps in which a shard saves no write.
    pub(crate) probes_writes: bool,
}

/// What a node writes, many times a second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Status {
    /// On the run's clock.
    pub(crate) at_ns: u64,
    pub(crate) is_ready: bool,
    pub(crate) usage: Usage,
    pub(crate) pulse: Pulse,
    /// Set on the last one.
    pub(crate) is_finished: bool,
    /// On a builder's last one.
    pub(crate) tally: Option<Tally>,
    pub(crate) write_gaps: Vec<WriteGap>,
    /// On the last one of a peer's server, whose memory is that of other processes.
    pub(crate) rss_bytes: Option<u64>,
    /// On the last one.
    pub(crate) timeline: ServerTimeline,
    /// On the last one.
    pub(crate) copy_writes: CopyWrites,
}

impl CoreSpec {
    pub(crate) fn pinned(&self) -> Option<&[usize]> {
        if let Self::Pinned(cores) = self { Some(cores) } else { None }
    }

    pub(crate) fn count(&self) -> usize {
        match self {
            Self::Pinned(cores) => cores.len(),
            Self::Floating(count) => *count,
        }
    }
}

pub(crate) fn send(stream: &mut impl Write, message: &impl Serialize) -> std::io::Result<()> {
    let mut line = serde_json::to_vec(message)?;
    line.push(b'\n');
    stream.write_all(&line).and_then(|()| stream.flush())
}
