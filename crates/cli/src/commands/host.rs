//! `oncue host`: cores and a port for attached services, with no store.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use oncue::Host;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::flags::{self, AttachFlags, DaemonFlags, SecretFlag};

const DRAIN_LIMIT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(mut_arg("attach", |flag| flag.required(true)))]
pub(crate) struct Arguments {
    /// The UDP address to take calls on.
    #[arg(long, value_name = "IP:PORT", default_value = flags::DEFAULT_HOST)]
    listen: SocketAddr,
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
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    let mut config = arguments.daemon.host.config(arguments.listen);
    config.secret = arguments.secret.secret()?;
    let host = arguments.attach.add_to(Host::bind(config)?).start()?;
    println!("listening on {}", host.address());
    signals.forever().next();
    host.drain(DRAIN_LIMIT);
    Ok(())
}
