//! `oncue gateway`: memcached's protocols in front of one cache.

use std::net::SocketAddr;
use std::num::NonZero;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::fcntl::{FcntlArg, fcntl};
use oncue_gateway::{FailedReads, Gateway, Limits, Options, Unfinished};

use crate::flags::{self, CacheFlags, DaemonFlags, GatewayFlags};
use crate::node;
use crate::signals::{Endpoints, Signals};

/// More than the lanes' sockets and all else that is not a client's connection.
const OTHER_FILES: u64 = 128;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    cache: CacheFlags,
    /// Where memcached clients connect. Without --tls-client-ca-file, anyone who can reach it can
    /// read and write.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:11211")]
    listen: SocketAddr,
    #[command(flatten)]
    gateway: GatewayFlags,
    // Off by default. It keeps one mistaken client from emptying the cache. It is off because
    // memcached's clients and their tests expect the command. Turn it on where the data cannot be
    // made again. See journal/gateways-in-production.md.
    /// Refuses `flush_all`, as memcached's flag of this name does.
    #[arg(long)]
    disable_flush_all: bool,
    // `reply` is off by default. It saves a new connection for each failed read, and keeps a proxy
    // from failing the other clients that share one. It is off because pylibmc and PHP take the
    // error for a miss. Turn it on where neither is a client, or a proxy hides the close from them
    // anyway. See journal/failed-reads.md.
    /// What ends a text `get` of a durable cache that fails with nothing pipelined behind it.
    #[arg(long, value_name = "HOW", env = "ONCUE_FAILED_READS", default_value = "close")]
    failed_reads: FailedReadsFlag,
    /// Further connections are turned away, unless one has been still for 30 s, which is closed.
    #[arg(long, value_name = "N", default_value_t = Limits::default().connections as u32)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    connections_max: u32,
    /// The memory for requests and replies, beyond 16 KiB for each connection. With under 4, the
    /// largest values could not be read.
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u32).range(4..))]
    #[arg(default_value_t = (Limits::default().buffer_bytes >> 20) as u32)]
    buffers_mib: u32,
    /// How many threads serve the connections. It takes two to keep each of --threads busy.
    #[arg(long, value_name = "N", default_value = "4")]
    connection_threads: NonZero<usize>,
    /// How long a request may take once read. The default leaves some room under the promised 50.
    #[arg(long, value_name = "MS", value_parser = flags::milliseconds())]
    #[arg(default_value_t = Limits::default().timeout.as_millis() as u64)]
    timeout_ms: u64,
    #[command(flatten)]
    daemon: DaemonFlags,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum FailedReadsFlag {
    /// The connection's end, which every client notices.
    Close,
    /// A `SERVER_ERROR`, which pylibmc and PHP take for a miss. Give this to a proxy.
    Reply,
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    arguments.daemon.log.start();
    let runtime = node::runtime(arguments.connection_threads.get())?;
    let signals = Signals::catch(&runtime, "noreply writes may have been dropped")?;
    let options = Options {
        tls: arguments.gateway.tls()?,
        refuses_flush_all: arguments.disable_flush_all,
        failed_reads: match arguments.failed_reads {
            FailedReadsFlag::Close => FailedReads::Close,
            FailedReadsFlag::Reply => FailedReads::Reply,
        },
    };
    let (host, session) = arguments
        .cache
        .connect(arguments.timeout_ms, |listen| arguments.daemon.host.config(listen))?;
    let limits = Limits {
        connections: room_for_connections(arguments.connections_max.into())? as usize,
        buffer_bytes: (arguments.buffers_mib as usize) << 20,
        timeout: Duration::from_millis(arguments.timeout_ms),
    };
    runtime.block_on(async {
        let gateway = Gateway::new(session, limits, options);
        let operator = arguments.gateway.operator()?.map(|operator| {
            let (checked, scraped) = (gateway.monitor(), gateway.monitor());
            let operator = operator.ready_when(move || checked.check());
            operator.with_metrics(move || scraped.metrics().to_string())
        });
        gateway.prepare().await;
        let stop = signals.begin_serving();
        // Last, since a client's time runs from when the kernel lets it in.
        let listener = node::listen(arguments.listen, "--listen").await?;
        let _endpoints = Endpoints::start(operator, host);
        let Unfinished { writes, connections } = gateway.serve_until(listener, stop).await;
        ensure!(
            writes + connections == 0,
            "gave up {writes} noreply writes, and {connections} connections that may have sent \
             more; move clients away before a stop, and see `cluster status` for a shard that is away"
        );
        Ok(())
    })
}

/// Raises the limit on open files as far as it may, and returns how many of `wanted` fit in it.
/// A client over that is then told so, instead of waiting to be accepted.
pub(super) fn room_for_connections(wanted: u64) -> Result<u64> {
    let files = crate::program::raise_file_limit()?;
    let room = files.saturating_sub(OTHER_FILES);
    if room < wanted {
        tracing::warn!(
            "only {room} connections fit; raise `ulimit -Hn` or lower --connections-max"
        );
    }
    grow_descriptor_table(files.min(wanted + OTHER_FILES)).context("cannot open more files")?;
    Ok(room.min(wanted))
}

/// The kernel doubles a process's table of descriptors as it fills, and whoever opens one just then
/// waits for tens of milliseconds. The table never shrinks, so this does all of that at once.
fn grow_descriptor_table(count: u64) -> Result<()> {
    let last = FcntlArg::F_DUPFD_CLOEXEC(i32::try_from(count - 1)?);
    Ok(nix::unistd::close(fcntl(std::fs::File::open("/")?, last)?)?)
}
