//! `oncue demo`: a cluster of real processes serves pages, with no root and no set-up.

use anyhow::Result;
use clap::Args;
use console::style;
use oncue_bench::run::{Options, Rig};
use oncue_bench::workload::Workload;

use super::bench;

const WORKLOAD: &str = include_str!("../../../../workloads/demo.toml");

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
    let mut workload: Workload = WORKLOAD.parse()?;
    workload.set_seconds(arguments.seconds.into());
    println!(
        "{} starts a cluster of real processes on loopback, and builds pages.\n\
         Each page makes {} calls at once, to replicated caches and to ranking\n\
         shards, and waits for them all. Every byte of every answer is checked.\n",
        style("oncue demo").bold(),
        workload.calls_per_page(),
    );
    let options =
        Options { shape: false, ..Options::new(Rig::Cluster(None), bench::node_command()?) };
    let report = bench::measure(&workload, &options, false)?;
    println!("{report}");
    if !report.setting.pinned {
        println!("The SLO is meant for servers with cores of their own. These had to share.");
    }
    let program = super::program();
    println!("\nNext, as root: {program} bench workloads/peak.toml --on slice --find-capacity");
    Ok(())
}
