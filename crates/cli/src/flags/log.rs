//! Logs go to standard error.

use std::io::{IsTerminal, stderr};

use clap::ValueEnum;
use tracing::Level;
use tracing_subscriber::EnvFilter;

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    /// A message, and its fields as name=value.
    Text,
    /// One object on each line.
    Json,
}

#[derive(clap::Args)]
pub(crate) struct LogFlags {
    /// The least that is logged: error, warn, info or debug. RUST_LOG overrides it.
    #[arg(long, value_name = "LEVEL", default_value = "info")]
    log_level: Level,
    /// How log lines are written.
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    log_format: Format,
}

impl LogFlags {
    pub(crate) fn start(&self) {
        oncue_log::start();
        // The log store warns of the unused end of its last file at every start, and rustls of
        // each client that knows the gateway by its address.
        let ours = || format!("{},raft_engine=error,rustls=error", self.log_level).into();
        let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| ours());
        let logger =
            tracing_subscriber::fmt().with_env_filter(filter).with_writer(oncue_log::writer);
        match self.log_format {
            Format::Text => logger.with_ansi(stderr().is_terminal()).init(),
            Format::Json => logger.json().flatten_event(true).init(),
        }
    }
}
