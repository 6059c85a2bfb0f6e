//! The pages of `workloads/narrow.toml`, through each interface of oncue and of tonic.
//!
//!     cargo run --release --manifest-path interop/Cargo.toml --bin narrow -- page
//!
//! The leaves are processes with two CPUs each, and the builder has four more. Both transports
//! have their defaults, so oncue encrypts and HTTP/2 does not.

mod builder;
mod leaf;
mod pages;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use clap::{Parser, ValueEnum};
use nix::time::ClockId;
use oncue::{Host, Method, Secret};
use oncue_interop::narrow::{Hits, Query};
use oncue_interop::{DESCRIPTORS, Listener, allowed_cpus, config, take_cpus};
use oncue_tonic::{Channel, Schema};

const CPUS_A_LEAF: usize = 2;
const BUILDER_CPUS: usize = 4;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Interface {
    /// tonic on HTTP/2, with a request for each call.
    Http2,
    /// tonic on HTTP/2, with the calls batched by hand.
    Batched,
    /// tonic on oncue.
    Oncue,
    /// A `Page`, and plain handlers.
    Page,
    /// A `Page`, and async handlers.
    PageAsync,
    /// A `Page`, and an attached service.
    Attached,
    /// A `Page` of a batched method, and plain handlers.
    Gathered,
    /// The same, and an attached service.
    GatheredAttached,
    /// Single calls, and plain handlers.
    Calls,
}

impl Interface {
    fn method(self) -> Method<Query, Hits> {
        let search = Method::read(leaf::SERVICE, "search");
        if let Self::Gathered | Self::GatheredAttached = self { search.batched() } else { search }
    }
}

#[derive(Parser)]
struct Arguments {
    interface: Interface,
    #[command(flatten)]
    shape: pages::Shape,
    /// How many leaves share a page.
    #[arg(long, default_value_t = 4)]
    leaves: usize,
    /// How many requests `batched` makes of one leaf's calls. By default each CPU has one.
    #[arg(long, default_value_t = CPUS_A_LEAF)]
    batches_a_leaf: usize,
    /// Pages start at random at this rate, and are timed from when they should have.
    #[arg(long, default_value_t = 100.0)]
    pages_per_second: f64,
    /// Keeps this many pages open instead, to find the highest rate.
    #[arg(long, value_name = "N", conflicts_with = "pages_per_second")]
    open_pages: Option<usize>,
    /// How long to measure, after a warm-up of one second.
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// Is a leaf, with this secret.
    #[arg(long, hide = true)]
    leaf: Option<PathBuf>,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if let Some(secret_file) = &arguments.leaf {
        return leaf::serve(arguments.interface, secret_file);
    }
    let folder = tempfile::tempdir()?;
    let secret_file = folder.path().join("secret");
    Secret::generate().save(&secret_file)?;
    let mut cpus = allowed_cpus()?.into_iter().rev();
    let mut leaves = Vec::new();
    for _ in 0..arguments.leaves {
        take_cpus(&mut cpus, CPUS_A_LEAF)?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(std::env::args_os().skip(1)).arg("--leaf").arg(&secret_file);
        leaves.push(Listener::spawn(&mut command)?);
    }
    take_cpus(&mut cpus, BUILDER_CPUS)?;
    tokio::runtime::Runtime::new()?.block_on(measure(&arguments, &secret_file, &mut leaves))
}

async fn measure(arguments: &Arguments, secret_file: &Path, leaves: &mut [Listener]) -> Result<()> {
    let (shape, addresses) = (arguments.shape, Vec::from_iter(leaves.iter().map(|it| it.address)));
    let over_http2 = |channels_a_leaf| -> Result<&'static [_]> {
        let connect = |address| {
            let endpoint = tonic::transport::Channel::from_shared(format!("http://{address}"));
            Ok(endpoint?.connect_lazy())
        };
        let channels = addresses.repeat(channels_a_leaf).into_iter().map(connect);
        Ok(channels.collect::<Result<Vec<_>>>()?.leak())
    };
    let start_host = || anyhow::Ok(Host::bind(config(secret_file)?)?.start()?);
    match arguments.interface {
        Interface::Http2 => {
            let channels = over_http2(1)?;
            builder::measure(arguments, leaves, move || shape.by_tonic(channels)).await
        }
        Interface::Batched => {
            let channels = over_http2(arguments.batches_a_leaf)?;
            builder::measure(arguments, leaves, move || shape.batched_by_hand(channels)).await
        }
        Interface::Oncue => {
            let host = start_host()?;
            let (client, schema) = (host.client(), Schema::new(DESCRIPTORS)?);
            let connect = |&it| Ok(Channel::new(&client, &schema, client.shard(&[it])?));
            let channels = &*addresses.iter().map(connect).collect::<Result<Vec<_>>>()?.leak();
            builder::measure(arguments, leaves, move || shape.by_tonic(channels)).await
        }
        native => {
            let (host, is_page) = (start_host()?, !matches!(native, Interface::Calls));
            let client = &*Box::leak(Box::new(host.client().with_timeout(pages::TIMEOUT)));
            let shards = addresses.iter().map(|&address| client.shard(&[address]));
            let shards = &*shards.collect::<Result<Vec<_>, _>>()?.leak();
            let page = move || shape.natively(client, (shards, native.method()), is_page);
            builder::measure(arguments, leaves, page).await
        }
    }
}

/// It has the kernel's time too, and on loopback that includes the delivery of what is sent.
fn cpu_time(clock: ClockId) -> Duration {
    clock.now().expect("Linux has this clock").into()
}
