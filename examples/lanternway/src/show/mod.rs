//! Runs the whole example on this machine, and does to its leaves what production would.

mod cluster;
mod traces;

use std::io::{BufRead, BufReader};
use std::thread::available_parallelism;

use anyhow::{Context, Result, ensure};

use self::cluster::Cluster;
use crate::frontend::{CALLS_A_RANKER, PARTS};

/// With fewer, the eight processes take turns, and a page is as long as all its calls together.
const FULL_SIZE_CORES_MIN: usize = 8;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// How many pages to build, one at a time.
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(PARTS..))]
    pages: u64,
    /// The calls of each page, in steps of 15 [default: 300, or 30 with fewer than 8 cores].
    #[arg(long, value_parser = clap::value_parser!(u64).range(CALLS_A_RANKER..=3000))]
    calls: Option<u64>,
    /// The time for a whole page.
    #[arg(long, value_name = "MS", default_value_t = 50)]
    deadline_ms: u64,
    // Off by default. It shows hosts that announce themselves, and no gain was measured. It is off
    // because it needs the `etcd` program. Turn it on to see names work as in a fleet. See
    // journal/names.md.
    /// Starts `etcd`, in which the leaves announce themselves, instead of listing them in a file.
    #[arg(long)]
    etcd: bool,
}

pub(crate) fn run(&Arguments { pages, calls, deadline_ms, etcd }: &Arguments) -> Result<()> {
    oncue_rig::clean_up_on_signals()?;
    let cores = available_parallelism()?.get();
    let calls = calls.unwrap_or(if cores < FULL_SIZE_CORES_MIN { 30 } else { 300 });
    let calls = calls / CALLS_A_RANKER * CALLS_A_RANKER;
    println!(
        "Lanternway: a frontend, four leaves and three servers of the store, on {cores} cores.\n\
         Each page makes {calls} calls in two rounds, within {deadline_ms} ms, and checks every answer."
    );
    let mut cluster = Cluster::start(etcd)?;
    println!("To watch: oncue top {}\n", cluster.http_addresses().join(" "));

    let flags = format!("--pages={pages} --calls={calls} --deadline-ms={deadline_ms}");
    let mut frontend = cluster.start_frontend(&flags)?;
    let rows = BufReader::new(frontend.take_stdout().context("the frontend has no output")?);
    // Row 0 is the headings, and each later one ends a tenth of the pages.
    for (number, row) in rows.lines().enumerate() {
        println!("{}", row?);
        match number {
            2 => println!("  · {} is killed", cluster.kill_leaf(0)),
            3 => println!("  · {} is added", cluster.add_leaf()?),
            7 => println!("  · {} is drained", cluster.drain_leaf(1)?),
            _ => {}
        }
    }
    ensure!(frontend.wait().success(), "the frontend failed; its reason is above");
    let calls = cluster.calls_to_last_leaf();
    println!("\nEvery page was whole and right. The added leaf answered {calls} calls.");
    let [searches, steps] = ["searches_total", "search_steps_total"].map(|it| cluster.count(it));
    let all_steps = searches * crate::leaf::STEPS_A_SEARCH;
    println!("Searches that were cancelled with their pages took {steps} steps of {all_steps}.");
    println!("The handlers of the pages that were traced:");
    for (chain, handlers) in traces::handlers_by_chain(&cluster.spans()?) {
        println!("{handlers:>8}  {chain}");
    }
    Ok(())
}
