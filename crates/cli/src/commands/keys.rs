//! `oncue get` and `oncue set`.

use std::ffi::OsString;
use std::io::{Read, Write as _};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use oncue::{Config, Host, Outcome, Refusal};
use oncue_cache::{Change, Position, Reply, Session, VALUE_BYTES_MAX, Value, Write};

use crate::flags::{self, CacheFlags};
use crate::{node, output, silences};

#[derive(clap::Args)]
struct Target {
    /// 1 to 250 bytes.
    key: OsString,
    #[command(flatten)]
    cache: CacheFlags,
    /// How long to wait for the answer.
    #[arg(long, value_name = "MS", default_value_t = 2000, value_parser = flags::milliseconds())]
    timeout_ms: u64,
}

impl Target {
    fn connect(&self) -> Result<(Host, Session)> {
        self.cache.connect(self.timeout_ms, Config::new)
    }
}

#[derive(clap::Args)]
pub(crate) struct GetArguments {
    #[command(flatten)]
    target: Target,
    /// Reads from any replica that has reached this token, which `oncue set` printed.
    /// Without it the read is linearizable.
    #[arg(long, value_name = "TOKEN")]
    after: Option<Position>,
}

#[derive(clap::Args)]
pub(crate) struct SetArguments {
    #[command(flatten)]
    target: Target,
    /// At most 1 MiB [default: standard input].
    value: Option<OsString>,
    /// Expires after this long [default: never].
    #[arg(long, value_name = "SECONDS")]
    ttl_seconds: Option<u32>,
}

pub(crate) fn get(GetArguments { target, after }: GetArguments) -> Result<()> {
    let (host, session) = target.connect()?;
    let (runtime, key) = (node::runtime(1)?, target.key.as_bytes());
    let outcome = match after {
        Some(position) => {
            session.observe(&position).context("change --after")?;
            runtime.block_on(session.get(key))
        }
        None => runtime.block_on(session.get_linearizable(key)),
    };
    let item = answer(outcome, host, &target, "no answer in time")?;
    let item = item.with_context(|| format!("{} has no value", target.key.display()))?;
    output::print_exactly(&item.value)
}

pub(crate) fn set(SetArguments { target, value, ttl_seconds }: SetArguments) -> Result<()> {
    let bytes = value.map_or_else(read_input, |value| Ok(value.into_vec()))?;
    let ttl = ttl_seconds.map(|seconds| Duration::from_secs(seconds.into()));
    let (host, session) = target.connect()?;
    let write = Write {
        key: target.key.as_bytes().into(),
        change: Change::Set(Value { bytes, flags: 0, ttl }),
    };
    let outcome = node::runtime(1)?.block_on(session.write(write));
    ensure!(
        !matches!(outcome, Outcome::Busy(Refusal::Full)),
        "busy, so nothing was done: the cache is at its quota, or a server at its memory limit; \
         delete keys or raise that, and see `oncue cluster status`"
    );
    let reply =
        answer(outcome, host, &target, "no answer in time, so the value may or may not be saved")?;
    ensure!(matches!(reply, Reply::Stored { .. }), "the value was not saved: {reply:?}");
    Ok(writeln!(std::io::stdout(), "{}", session.position())?)
}

fn read_input() -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    std::io::stdin().take(VALUE_BYTES_MAX as u64 + 1).read_to_end(&mut bytes)?;
    ensure!(
        bytes.len() <= VALUE_BYTES_MAX,
        "the value is over {VALUE_BYTES_MAX} bytes; split it over several keys"
    );
    Ok(bytes)
}

fn answer<T>(outcome: Outcome<T>, host: Host, target: &Target, on_timeout: &str) -> Result<T> {
    let what = match outcome {
        Outcome::Response(Ok(value)) => return Ok(value),
        Outcome::Response(Err(error)) => bail!("{}", error.message),
        Outcome::Busy(_) => "busy, so nothing was done and it may be tried again",
        Outcome::Timeout => on_timeout,
    };
    drop(host);
    let usual = "check that the servers are up, and see `oncue cluster status`";
    bail!("{what}; {}", silences::find_deaf(&target.cache.map).as_deref().unwrap_or(usual))
}
