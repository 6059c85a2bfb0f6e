//! The pages of `workloads/narrow.toml`, with the same generated code on HTTP/2 and on oncue.
//!
//!     cargo run --release --manifest-path interop/Cargo.toml --bin narrow -- oncue
//!
//! Four leaves are processes with two CPUs each, and the builder has four more. Both transports
//! have their defaults, so oncue encrypts and HTTP/2 does not.

mod builder;
mod leaf;

use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::time::ClockId;
use nix::unistd::Pid;
use oncue::{Host, Secret};
use oncue_interop::{DESCRIPTORS, Listener, config};
use oncue_tonic::{Channel, Schema};

const LEAVES: usize = 4;
const CPUS_A_LEAF: usize = 2;
const BUILDER_CPUS: usize = 4;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Transport {
    Http2,
    Oncue,
}

#[derive(Parser)]
struct Arguments {
    transport: Transport,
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
        return leaf::serve(arguments.transport, secret_file);
    }
    let folder = tempfile::tempdir()?;
    let secret_file = folder.path().join("secret");
    Secret::generate().save(&secret_file)?;
    let mut cpus = allowed_cpus()?.into_iter().rev();
    let mut leaves = Vec::new();
    for _ in 0..LEAVES {
        take_cpus(&mut cpus, CPUS_A_LEAF)?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(std::env::args_os().skip(1)).arg("--leaf").arg(&secret_file);
        leaves.push(Listener::spawn(&mut command)?);
    }
    take_cpus(&mut cpus, BUILDER_CPUS)?;
    let addresses = Vec::from_iter(leaves.iter().map(|leaf| leaf.address));

    tokio::runtime::Runtime::new()?.block_on(async {
        match arguments.transport {
            Transport::Http2 => {
                let connect = |address| {
                    let endpoint =
                        tonic::transport::Channel::from_shared(format!("http://{address}"));
                    Ok(endpoint?.connect_lazy())
                };
                let channels = addresses.iter().map(connect).collect::<Result<_>>()?;
                builder::measure(&arguments, channels, &mut leaves).await
            }
            Transport::Oncue => {
                let host = Host::bind(config(&secret_file)?)?.start()?;
                let (client, schema) = (host.client(), Schema::new(DESCRIPTORS)?);
                let connect = |&it| Ok(Channel::new(&client, &schema, client.shard(&[it])?));
                let channels = addresses.iter().map(connect).collect::<Result<_>>()?;
                builder::measure(&arguments, channels, &mut leaves).await
            }
        }
    })
}

fn allowed_cpus() -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(Pid::from_raw(0))?;
    Ok((0..CpuSet::count()).filter(|&cpu| allowed.is_set(cpu) == Ok(true)).collect())
}

/// Moves this thread, and so what it starts from now on, to the next `count` of `cpus`.
fn take_cpus(cpus: &mut impl Iterator<Item = usize>, count: usize) -> Result<()> {
    let mut set = CpuSet::new();
    for _ in 0..count {
        set.set(cpus.next().context("this needs 12 CPUs")?)?;
    }
    Ok(sched_setaffinity(Pid::from_raw(0), &set)?)
}

/// It has the kernel's time too, and on loopback that includes the delivery of what is sent.
fn cpu_time(clock: ClockId) -> Duration {
    clock.now().expect("Linux has this clock").into()
}
