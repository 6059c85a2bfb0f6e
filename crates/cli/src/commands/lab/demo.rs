//! `oncue demo`: a cluster of real processes serves pages, with no root and no set-up.

use std::thread::available_parallelism;

use anyhow::Result;
use clap::Args;
use console::style;
use oncue_bench::run::{Options, Rig};
use oncue_bench::workload::{DEMO, Workload};

use super::bench;
use crate::program;

/// With fewer, the three servers and the page builder cannot each have cores of their own.
const FULL_SIZE_CORES_MIN: usize = 9;
/// How much of a page is left then. On shared cores its calls run one after another, and a whole
/// page's take about as long as the SLO gives each of them.
const SMALL_PAGE_SHARE: f64 = 0.1;

/// The flags of `oncue demo`.
#[derive(Args)]
pub(crate) struct Arguments {
    /// How long to serve pages.
    #[arg(long, value_name = "S", default_value_t = 10)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=86_400))]
    seconds: u32,
}

/// Runs `oncue demo`.
pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let mut workload: Workload = DEMO.parse()?;
    workload.set_seconds(arguments.seconds.into());
    let (cores, full_size_calls) = (available_parallelism()?.get(), workload.calls_per_page());
    let is_shrunk = cores < FULL_SIZE_CORES_MIN;
    if is_shrunk {
        for service in &mut workload.services {
            service.calls_per_page *= SMALL_PAGE_SHARE;
        }
    }
    let calls = workload.calls_per_page();
    println!(
        "{} starts a cluster of real processes on loopback, and builds pages.\n\
         Each page makes {calls:.0} calls at once, to replicated caches and to ranking\n\
         shards, and waits for them all. Every byte of every answer is checked.\n",
        style("oncue demo").bold(),
    );
    let options =
        Options { shape: false, ..Options::new(Rig::Cluster(None), bench::node_command()?) };
    println!("{}", bench::measure(&workload, &options, false)?);

    let program = program::name();
    if is_shrunk {
        println!(
            "That was a smaller demo, of {calls:.0} calls a page instead of {full_size_calls}.\n\
             Full size needs {FULL_SIZE_CORES_MIN} cores, and here all processes shared {cores}.\n\
             So one late turn from the kernel can still miss a limit.\n\n\
             At full size:  {program} bench workloads/demo.toml --on cluster"
        );
    } else {
        println!();
    }
    println!("Next, as root: {program} bench workloads/peak.toml --on slice --find-capacity");
    Ok(())
}
