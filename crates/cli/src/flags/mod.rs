//! The groups of flags that several commands take, and what each group turns into.

mod attach;
mod forward;
mod gateway;
mod host;
mod log;
mod map;
mod secret;

use std::path::Path;

use anyhow::Context;
use oncue_tonic::Schema;

pub(crate) use self::attach::AttachFlags;
pub(crate) use self::forward::{ForwardFlags, Listing};
pub(crate) use self::gateway::GatewayFlags;
pub(crate) use self::host::HostFlags;
use self::log::LogFlags;
pub(crate) use self::map::{CacheFlags, DEFAULT_CACHE, MapFlag, NewCacheFlags, PageFlags};
pub(crate) use self::secret::{SECRET_FILE, SecretFlag};

/// Where `oncue host` listens, and `oncue call` looks, unless they are told otherwise.
pub(crate) const DEFAULT_HOST: &str = "127.0.0.1:7400";

/// What every command takes that runs until it is stopped: `serve`, `host` and `gateway`.
#[derive(clap::Args)]
pub(crate) struct DaemonFlags {
    #[command(flatten)]
    pub(crate) host: HostFlags,
    #[command(flatten)]
    pub(crate) log: LogFlags,
}

/// The range that a flag in milliseconds may have.
pub(crate) fn milliseconds() -> clap::builder::RangedU64ValueParser {
    clap::value_parser!(u64).range(1..=5000)
}

/// How many copies a shard has in all.
pub(crate) fn copies() -> clap::builder::RangedI64ValueParser<u8> {
    clap::value_parser!(u8).range(oncue_cache::REPLICAS_MAX as i64..=oncue_cache::COPIES_MAX as i64)
}

/// The schema that `--descriptors` and `--read` give.
pub(crate) fn read_schema(descriptors: &Path, reads: &[String]) -> anyhow::Result<Schema> {
    let bytes = std::fs::read(descriptors)
        .with_context(|| format!("cannot read {}; change --descriptors", descriptors.display()))?;
    Schema::new(&bytes)?.with_reads(reads).context("change --read")
}
