//! `oncue gateway`: the memcached text protocol in front of one cache.

use std::net::SocketAddr;
use std::num::NonZero;

use anyhow::Result;

use crate::logging::LogFlags;
use crate::node::{self, CacheFlags, HostFlags};

/// For reads and for writes. A write may wait behind the rest of its pipeline.
const TIMEOUTS_MS: (u64, u64) = (20, 40);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    cache: CacheFlags,
    /// Where memcached clients connect. Anyone who can reach it can read and write.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:11211")]
    listen: SocketAddr,
    /// Further connections are turned away.
    #[arg(long, value_name = "N", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    connections_max: u32,
    /// How many threads serve the connections.
    #[arg(long, value_name = "N", default_value = "2")]
    connection_threads: NonZero<usize>,
    /// How long a request may take [default: 20 for reads, 40 for writes].
    #[arg(long, value_name = "MS", value_parser = node::milliseconds())]
    timeout_ms: Option<u64>,
    #[command(flatten)]
    host: HostFlags,
    #[command(flatten)]
    log: LogFlags,
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    arguments.log.start();
    let runtime = node::runtime(arguments.connection_threads.get())?;
    let listener = runtime.block_on(node::listen(arguments.listen, "--listen"))?;
    let timeouts_ms = arguments.timeout_ms.map_or(TIMEOUTS_MS, |both| (both, both));
    let (_host, session) =
        arguments.cache.connect(timeouts_ms, |listen| arguments.host.config(listen))?;
    runtime.block_on(oncue_gateway::serve(listener, session, arguments.connections_max as usize))
}
