//! `oncue host`: cores and a port for attached and forwarded services, with no store.

use std::net::SocketAddr;

use anyhow::Result;
use oncue::Host;
use oncue_forward::Forwarder;
use oncue_operate::Operator;
use tokio::runtime::Runtime;
use tokio::sync::watch;

use crate::flags::{self, AttachFlags, DaemonFlags, ForwardFlags, Listing, SecretFlag};

/// They carry the bytes of HTTP/2, and keep the calls' timers.
const FORWARDING_THREADS: usize = 2;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("services").args(["attach", "forward"]).required(true).multiple(true)))]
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
    forward: ForwardFlags,
    #[command(flatten)]
    daemon: DaemonFlags,
}

/// Runs until it is told to stop.
pub(crate) fn run(arguments: Arguments) -> Result<()> {
    arguments.daemon.log.start();
    crate::program::raise_file_limit()?;
    let mut operator = arguments.http.map_or_else(Operator::without_http, Operator::bind)?;
    let mut config = arguments.daemon.host.config(arguments.listen);
    config.secret = arguments.secret.secret()?;
    let mut binding = arguments.attach.add_to(Host::bind(config)?);
    let listing = arguments.forward.listing(binding.address())?;
    let runtime = (!arguments.forward.is_empty()).then(|| crate::node::runtime(FORWARDING_THREADS));
    let runtime = runtime.transpose()?;
    let entered = runtime.as_ref().map(Runtime::enter);
    let forwarders = arguments.forward.start()?;
    for forwarder in &forwarders {
        binding = binding.service(arguments.forward.service(forwarder)?);
    }
    let host = binding.start()?;
    if let Some(listing) = listing {
        operator = operator.before_drain(keep_announced(&forwarders, &listing)?);
    }
    drop(entered);
    crate::node::announce(host.address())?;
    operator.ready_when(move || check_up(&forwarders)).start(host).wait();
    Ok(())
}

fn check_up(forwarders: &[Forwarder]) -> Result<(), String> {
    let down =
        Vec::from_iter(forwarders.iter().filter(|it| !*it.is_up().borrow()).map(Forwarder::name));
    if down.is_empty() {
        return Ok(());
    }
    Err(format!("waiting for {} to pass a health check; see this host's log", down.join(" and ")))
}

/// Announces each service while it is up. The result withdraws them all for good.
fn keep_announced(forwarders: &[Forwarder], listing: &Listing) -> Result<impl FnOnce() + use<>> {
    let stop = watch::Sender::new(());
    let start = |forwarder: &Forwarder| {
        let (name, mut is_up, mut stop) = (forwarder.name(), forwarder.is_up(), stop.subscribe());
        let Listing { names, address, shards } = listing.clone();
        let mut await_state = move |wanted| {
            pollster::block_on(async {
                tokio::select! {
                    biased;
                    _ = stop.changed() => false,
                    state = is_up.wait_for(|&it| it == wanted) => state.is_ok(),
                }
            })
        };
        // A thread of its own, since to announce and to withdraw both wait for etcd.
        std::thread::Builder::new().name("oncue-announce".into()).spawn(move || {
            while await_state(true) {
                let announcement = names.announce(name, address, shards.clone());
                let _kept =
                    announcement.inspect_err(|it| tracing::error!("cannot announce {name}: {it}"));
                await_state(false);
            }
        })
    };
    let threads = forwarders.iter().map(start).collect::<Result<Vec<_>, _>>()?;
    Ok(move || {
        drop(stop);
        threads.into_iter().for_each(|thread| _ = thread.join());
    })
}
