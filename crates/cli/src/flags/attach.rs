//! `--attach` and its companions.

use std::path::PathBuf;
use std::time::Duration;

use oncue::{AttachConfig, Attachable, Binding};

/// Which services may attach to a host.
#[derive(clap::Args)]
pub(crate) struct AttachFlags {
    // Off by default. A service in a process of its own can crash, hang or be replaced without its
    // neighbours. It is off because a call then costs its core 12 to 19 µs more, and the host has
    // to be told who may attach. Turn it on for services that are deployed apart, or trusted less.
    // See journal/isolation.md.
    /// A service that may attach: NAME[:user=USER]..[:cores=N][:slots=N]. With no user, only the
    /// host's may.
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
