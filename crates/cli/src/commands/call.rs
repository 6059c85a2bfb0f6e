//! `oncue call` and `oncue services`.

use std::ffi::OsString;
use std::io::{Read, Write};
use std::net::SocketAddr;
use std::os::unix::ffi::OsStringExt;
use std::time::Duration;

use anyhow::{Result, bail};
use oncue::{
    Client, Config, Host, MESSAGE_BYTES_MAX, Method, Outcome, RawMethod, Refusal, Shard, Silence,
    Trace,
};

use crate::flags::{self, SecretFlag};
use crate::{node, output};

/// Every host answers this itself.
const SERVICES: RawMethod = Method::raw_read("oncue", "services");

/// The host to ask.
#[derive(clap::Args)]
pub(crate) struct Target {
    /// The host's UDP address.
    #[arg(long, value_name = "IP:PORT", default_value = flags::DEFAULT_HOST)]
    host: SocketAddr,
    #[command(flatten)]
    secret: SecretFlag,
    /// How long to wait for the answer.
    #[arg(long, value_name = "MS", default_value_t = 2000, value_parser = flags::milliseconds())]
    timeout_ms: u64,
}

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The service. `oncue services` lists them.
    service: String,
    /// One of its methods.
    method: String,
    /// The request's bytes, or `-` for standard input [default: none].
    request: Option<OsString>,
    /// The method is a write. `oncue services` says which are.
    #[arg(long)]
    write: bool,
    /// The method takes and gives a protobuf string, as a `Method<String, String>` does.
    #[arg(long)]
    string: bool,
    /// A W3C trace context to send.
    #[arg(long, value_name = "HEADER")]
    traceparent: Option<Trace>,
    #[command(flatten)]
    target: Target,
}

impl Target {
    /// The client works for as long as the host is kept.
    fn connect(&self) -> Result<(Host, Client, Shard)> {
        let secret = self.secret.secret()?;
        let config = Config::new((node::address_facing(self.host)?, 0).into());
        let host = Host::bind(Config { secret, ..config })?.start()?;
        // One request was asked for, and a person is slower than any hedge.
        let timeout = Duration::from_millis(self.timeout_ms);
        let client = host.client().with_timeout(timeout).with_hedging(false);
        let shard = client.shard(&[self.host])?;
        Ok((host, client, shard))
    }
}

pub(crate) fn services(target: Target) -> Result<()> {
    let (host, client, shard) = target.connect()?;
    let list = answer(host, &target, client.call(&shard, SERVICES, Default::default()))?;
    Ok(writeln!(std::io::stdout(), "{}", String::from_utf8_lossy(&list))?)
}

pub(crate) fn call(arguments: Arguments) -> Result<()> {
    let Arguments { service, method, request, write, string, traceparent, target } = arguments;
    let (service, name): (&str, &str) = (service.leak(), method.leak());
    let mut request = request.unwrap_or_default().into_vec();
    if request == b"-" {
        request.clear();
        std::io::stdin().take(MESSAGE_BYTES_MAX as u64 + 1).read_to_end(&mut request)?;
    }
    let (host, client, shard) = target.connect()?;
    let client = traceparent.map_or(client.clone(), |trace| client.with_trace(trace));
    let response = if string {
        let method = if write { Method::write } else { Method::<Vec<u8>, Vec<u8>>::read };
        answer(host, &target, client.call(&shard, method(service, name), request))?
    } else {
        let method = if write { Method::raw_write } else { Method::raw_read };
        answer(host, &target, client.call(&shard, method(service, name), request.into()))?.to_vec()
    };
    output::print_exactly(&response)
}

fn answer<T>(host: Host, target: &Target, call: impl Future<Output = Outcome<T>>) -> Result<T> {
    let outcome = node::runtime(1)?.block_on(call);
    drop(host);
    match outcome {
        Outcome::Response(result) => Ok(result?),
        Outcome::Busy(Refusal::Unreachable) => {
            bail!("nothing was done at {}: {}", target.host, Silence::of(target.host))
        }
        Outcome::Busy(_) => bail!("busy, so nothing was done; try again, or see `oncue services`"),
        Outcome::Timeout => bail!(
            "no answer in time from {}, and a write may have run. Unless it is only slow, {}",
            target.host,
            Silence::of(target.host)
        ),
    }
}
