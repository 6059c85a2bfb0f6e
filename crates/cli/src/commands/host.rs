//! `oncue host`: cores and a port for attached services, with no store.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use oncue::{AttachConfig, Attachable, Binding, Host, Secret};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::logging::LogFlags;
use crate::node::{self, HostFlags};

const DRAIN_LIMIT: Duration = Duration::from_secs(5);

/// Which services may attach to a host.
#[derive(clap::Args)]
pub(crate) struct AttachFlags {
    /// A service that may attach: NAME[:user=USER]..[:cores=N]. With no user, only the host's may.
    #[arg(long, value_name = "SERVICE", requires = "attach_socket")]
    attach: Vec<Attachable>,
    /// The Unix socket at which services attach.
    #[arg(long, value_name = "FILE", requires = "attach")]
    attach_socket: Option<PathBuf>,
    /// A service that hangs for this long is detached [default: 1000].
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u64).range(10..))]
    attach_hang_limit_ms: Option<u64>,
}

impl AttachFlags {
    pub(crate) fn add_to(&self, binding: Binding) -> Binding {
        let Some(socket) = &self.attach_socket else { return binding };
        let config = AttachConfig::new(socket, self.attach.clone());
        let hang_limit = self.attach_hang_limit_ms.map_or(config.hang_limit, Duration::from_millis);
        binding.attachments(AttachConfig { hang_limit, ..config })
    }
}

#[derive(clap::Args)]
#[command(mut_arg("attach", |flag| flag.required(true)))]
pub(crate) struct Arguments {
    /// The UDP address to take calls on.
    #[arg(long, value_name = "IP:PORT", default_value = node::DEFAULT_HOST)]
    listen: SocketAddr,
    /// The cluster's secret, from `oncue secret new`.
    #[arg(long, value_name = "FILE", default_value = node::SECRET_FILE)]
    secret_file: PathBuf,
    #[command(flatten)]
    attach: AttachFlags,
    #[command(flatten)]
    host: HostFlags,
    #[command(flatten)]
    log: LogFlags,
}

/// Runs until it is told to stop.
pub(crate) fn run(arguments: Arguments) -> Result<()> {
    arguments.log.start();
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    let mut config = arguments.host.config(arguments.listen);
    config.secret = Secret::follow(arguments.secret_file).context("change --secret-file")?;
    let host = arguments.attach.add_to(Host::bind(config)?).start()?;
    println!("listening on {}", host.address());
    signals.forever().next();
    host.drain(DRAIN_LIMIT);
    Ok(())
}
