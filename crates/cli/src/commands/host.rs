//! `oncue host`: cores and a port for attached services, with no store.

use std::net::SocketAddr;

use anyhow::Result;
use oncue::Host;
use oncue_operate::Operator;

use crate::flags::{self, AttachFlags, DaemonFlags, SecretFlag};

#[derive(clap::Args)]
#[command(mut_arg("attach", |flag| flag.required(true)))]
pub(crate) struct Arguments {
    /// The UDP address to take calls on.
    #[arg(long, value_name = "IP:PORT", default_value = flags::DEFAULT_HOST)]
    listen: SocketAddr,
    // Off by default. It gives figures and a check of readiness; its cost was not measured. It is
    // off because it opens a port that asks for no secret. Turn it on wherever the host is watched.
    // No journal entry covers it.
    /// Where it serves /metrics, /ready and /healthz [default: nowhere].
    #[arg(long, value_name = "IP:PORT")]
    http: Option<SocketAddr>,
    #[command(flatten)]
    secret: SecretFlag,
    #[command(flatten)]
    attach: AttachFlags,
    #[command(flatten)]
    daemon: DaemonFlags,
}

/// Runs until it is told to stop.
pub(crate) fn run(arguments: Arguments) -> Result<()> {
    arguments.daemon.log.start();
    crate::program::raise_file_limit()?;
    let operator = arguments.http.map_or_else(Operator::without_http, Operator::bind)?;
    let mut config = arguments.daemon.host.config(arguments.listen);
    config.secret = arguments.secret.secret()?;
    let host = arguments.attach.add_to(Host::bind(config)?).start()?;
    crate::node::announce(host.address())?;
    operator.start(host).wait();
    Ok(())
}
