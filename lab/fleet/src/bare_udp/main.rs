//! What a network gives a workload's pages when they have no protocol: the control for
//! `oncue bench --cluster` on separate machines. `lab/fleet/machines.py` runs both in turn.
//!
//! Nothing is encrypted, granted, computed or sent again, so a lost datagram is a lost call.

mod exchange;
mod pages;

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Parser};
use oncue_bench::plan::{Placement, Plan, Size};
use oncue_bench::workload::{Portion, Workload};
use oncue_cache::ShardMap;

/// Carries pages' bytes over bare UDP, and prints as JSON how long they took.
#[derive(Parser)]
enum Command {
    /// Answers the other two commands, from anybody, so keep it to a test's own network.
    Serve { listen: SocketAddr },
    /// Makes one builder's pages, which are those of `oncue bench --cluster` with the same flags.
    Pages {
        workload: PathBuf,
        /// The cluster's map, which lists the same servers. Calls go where it has copies.
        #[arg(long)]
        map: PathBuf,
        #[arg(long, default_value_t = 1.0)]
        scale: f64,
        #[arg(long, default_value_t = 1.0)]
        scale_keys: f64,
        #[arg(long, default_value_t = 1)]
        seed: u64,
        #[arg(long, default_value = "0/1")]
        builder: Portion,
        /// Of each server. The rate of pages shrinks with them.
        #[arg(long, default_value_t = 2)]
        cores: usize,
        /// The most calls that leave together. Fewer show what the network charges for a send.
        #[arg(long, default_value_t = u64::MAX)]
        batch: u64,
        #[command(flatten)]
        run: Run,
    },
    /// Sends each server a small datagram in turn, to show the network's queues beside a load.
    Ping(Run),
}

#[derive(Args)]
struct Run {
    #[arg(required = true)]
    servers: Vec<SocketAddr>,
    #[arg(long, default_value_t = 10.0)]
    seconds: f64,
    #[arg(long, default_value_t = 2000)]
    slo_us: u64,
}

fn main() -> Result<()> {
    let (pages, run) = match Command::parse() {
        Command::Serve { listen } => return exchange::serve(listen),
        Command::Ping(run) => (pages::pings(run.servers.len(), run.seconds), run),
        Command::Pages { workload, map, scale, scale_keys, seed, builder, cores, batch, run } => {
            let mut workload: Workload = std::fs::read_to_string(workload)?.parse()?;
            workload.pages_per_server_per_second *= scale;
            workload.seed = seed;
            workload.set_seconds(run.seconds);
            workload.scale_keys(scale_keys);
            workload.take_portion(builder);
            let size = Size {
                servers: run.servers.len(),
                shards: run.servers.len(),
                cores,
                whole_pages: true,
            };
            let placement = Placement::of_map(ShardMap::load(&map)?);
            (pages::draw(&Plan::new(workload, size), &placement, batch), run)
        }
    };
    println!("{}", exchange::call(&pages, &run.servers, run.slo_us * 1000)?);
    Ok(())
}
