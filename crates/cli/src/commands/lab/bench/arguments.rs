//! The flags of `oncue bench`, and the workload and options that they come to.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, ValueEnum};
use oncue::{Datapath, Grants, Lending, Prefix};
use oncue_bench::measure::Slo;
use oncue_bench::run::{Options, Rig};
use oncue_bench::workload::{Bundling, Portion, Workload};
use oncue_sim::{Balance, ComputeReplicas, Hardware, RealRun};

use super::peers::System;

/// The flags of `oncue bench`.
#[derive(Args)]
pub(crate) struct Arguments {
    /// A workload file, such as workloads/peak.toml.
    workload: PathBuf,
    /// What to run it on.
    #[arg(long)]
    pub(super) on: On,
    /// Writes the whole report to this file.
    #[arg(long, value_name = "FILE")]
    pub(super) json: Option<PathBuf>,
    /// Writes the report to this file as a page with pictures, which needs no network.
    #[arg(long, value_name = "FILE")]
    pub(super) html: Option<PathBuf>,
    /// How many servers run. [default: on a cluster as many as fit, up to 8; otherwise all]
    #[arg(long, value_name = "N")]
    servers: Option<usize>,
    /// Measures the running cluster of this cluster.json or map.toml, and leaves the workload's
    /// keys in it.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["servers", "grants", "prefix", "cores"])]
    pub(super) cluster: Option<PathBuf>,
    /// This is machine I, from 0, of N that offer the load together. Each waits for the others, and
    /// then makes and reports its part.
    #[arg(long, value_name = "I/N", requires = "cluster", conflicts_with = "find_capacity")]
    builder: Option<Portion>,
    /// For a slow network: how long a call may take [default: 20 for reads, 22 for writes].
    #[arg(long, value_name = "MS", requires = "cluster")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=45))]
    timeout_ms: Option<u64>,
    /// On a slice: none, or cover, which groups calls as a fleet's pages do for one server.
    #[arg(long, value_name = "HOW", default_value = "none")]
    bundles: Bundling,
    /// How many copies each shard of each service has, from 3 to 16. Three of a cache's vote.
    #[arg(long, value_name = "N", conflicts_with_all = ["cluster", "system"])]
    #[arg(value_parser = clap::value_parser!(u8).range(3..=16))]
    copies: Option<u8>,
    /// Multiplies the number of keys.
    #[arg(long, value_name = "X", default_value_t = 1.0, value_parser = positive)]
    scale_keys: f64,
    /// Multiplies the page rate.
    #[arg(long, value_name = "X", default_value_t = 1.0, value_parser = positive)]
    scale: f64,
    /// Replaces the measured time; the warm-up shrinks in proportion.
    #[arg(long, value_name = "S", value_parser = positive)]
    seconds: Option<f64>,
    /// Replaces the workload's seed.
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// The limit for a call. Those for pages and writes move by as much.
    #[arg(long, value_name = "N", default_value_t = Slo::default().call_us)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=60_000_000))]
    slo_us: u64,
    /// The simulated round trip, to which jitter adds up to a tenth. No host is told of it.
    /// [default: 50, or 4 with --servers 1]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=10_000))]
    rtt_us: Option<u64>,
    // Off by default. It brings a simulation closer to one machine. It is off because it needs a
    // real run there. Turn it on to predict that machine's capacity. journal/simulator.md says how
    // close it came.
    /// Gives the simulator a real machine's costs, from the --json report of a slice of the same
    /// workload that ran there far below capacity.
    #[arg(long, value_name = "FILE")]
    costs_from: Option<PathBuf>,
    // Off by default. It gives the highest rate that holds the SLO, and changes nothing in what is
    // measured. It is off because it takes many runs. Turn it on to compare capacities. See
    // journal/capacity-search.md.
    /// Searches over the page rate to within 3%, with two or three runs at each, and reports the
    /// last run at the highest that held.
    #[arg(long)]
    pub(super) find_capacity: bool,
    /// What to measure. grpc-batched runs on a cluster, and the other peers on a slice.
    #[arg(long, default_value = "oncue", conflicts_with = "cluster")]
    pub(super) system: System,
    // All but the defaults of this, `prefix`, `cores`, `balance` and `compute_replicas` are
    // controls. Each type says what its others gain, and why they are off.
    /// How receivers rank their grants: cpu, size, size-early or none.
    #[arg(long, default_value_t)]
    grants: Grants,
    /// How much is sent without a grant: adaptive, or fixed at one full packet.
    #[arg(long, default_value_t)]
    prefix: Prefix,
    /// Whether a service's idle cores are lent, or fixed.
    #[arg(long, default_value_t)]
    cores: Lending,
    // Off by default. It measures what isolation costs, which was 12 to 19 µs a call, and gains
    // nothing. It is off because services are linked in by default. Turn it on if yours attach. See
    // journal/isolation.md.
    /// Runs each compute service as a process of its own.
    #[arg(long, conflicts_with_all = ["cluster", "system"])]
    pub(super) attached: bool,
    // `direct` is off by default, as it is on hosts. It saves about a quarter of the transport's
    // CPU time, and needs privileges. Turn it on if your hosts use it. See journal/datapath.md.
    /// How datagrams reach the cores: sockets, or direct, which needs privileges.
    #[arg(long, default_value_t)]
    datapath: Datapath,
    // Off by default. Through `faults`, 98.5 to 99.2% were in time without hedging, and 98.4 to
    // 99.1% with it. It is off because nothing else gets a read past a stuck lane or a dead server.
    // Turn it on only to compare. See journal/ranking.md.
    /// Never start a slow read again beside its first attempt.
    #[arg(long)]
    no_hedging: bool,
    // Off by default. It gains nothing: a builder has more late calls with it. Turn it on to
    // measure an application that stays on tokio. See journal/whole-pages.md.
    /// Builds pages on tokio, which gets a quarter of each builder's cores, and not on the host's.
    #[arg(long)]
    tokio_pages: bool,
    /// How callers choose a replica: credit, or in the simulator least-loaded.
    #[arg(long, default_value_t)]
    balance: Balance,
    /// Where compute services' replicas are: scattered, or in the simulator ring or any.
    #[arg(long, default_value_t)]
    compute_replicas: ComputeReplicas,
}

#[derive(Clone, Copy, ValueEnum)]
pub(super) enum On {
    /// One server at full size, called by thousands of builders.
    Slice,
    /// One builder at full size, calling the fleet's servers, which one process plays.
    Builder,
    /// Small servers that answer whole pages.
    Cluster,
    /// The whole fleet, simulated.
    Sim,
}

fn positive(text: &str) -> Result<f64, &'static str> {
    let number = text.parse().ok().filter(|number| (0.001..=86_400.0).contains(number));
    number.ok_or("give a number from 0.001 to 86400")
}

impl Arguments {
    pub(super) fn workload(&self) -> Result<Workload> {
        let path = self.workload.display();
        let text =
            fs::File::open(&self.workload).and_then(oncue_files::read_text).with_context(|| {
                format!("cannot read {path}; the folder workloads/ has some to try")
            })?;
        let mut workload: Workload = text.parse().with_context(|| path.to_string())?;
        workload.pages_per_server_per_second *= self.scale;
        workload.seed = self.seed.unwrap_or(workload.seed);
        workload.set_seconds(self.seconds.unwrap_or(workload.seconds));
        workload.scale_keys(self.scale_keys);
        workload.take_portion(self.builder.unwrap_or(Portion::WHOLE));
        let is_slice = matches!((self.on, self.servers), (On::Slice, _) | (On::Sim, Some(1)));
        ensure!(
            is_slice || self.bundles == Bundling::None,
            "whole pages make their own bundles; use --on slice, or drop --bundles"
        );
        workload.bundling = self.bundles;
        workload.copies = self.copies;
        Ok(workload)
    }

    pub(super) fn options(&self) -> Result<Options> {
        ensure!(
            self.balance == Balance::Credit,
            "least-loaded exists only in the simulator; use --on sim, or --balance credit"
        );
        ensure!(
            self.compute_replicas == ComputeReplicas::Scattered,
            "{} exists only in the simulator; use --on sim, or --compute-replicas scattered",
            self.compute_replicas
        );
        ensure!(
            self.rtt_us.is_none(),
            "only the simulator's round trip can be set; use --on sim, or drop --rtt-us"
        );
        ensure!(
            self.costs_from.is_none(),
            "only the simulator's costs can be set; use --on sim, or drop --costs-from"
        );
        let rig = match (self.on, self.servers) {
            (On::Sim, _) => unreachable!("the simulator has options of its own"),
            (On::Slice | On::Builder, _) if self.cluster.is_some() => {
                bail!("--cluster needs --on cluster")
            }
            (On::Slice, None | Some(1)) => Rig::Slice,
            (On::Slice, Some(_)) => {
                bail!("a slice is one server; drop --servers, or use --on cluster")
            }
            (On::Builder, _) if self.attached => {
                bail!("played servers have no processes; use --on slice, or drop --attached")
            }
            (On::Builder, servers) => Rig::Builder(servers),
            (On::Cluster, servers) => {
                let timeout = self.timeout_ms.map(Duration::from_millis);
                self.cluster
                    .clone()
                    .map_or(Rig::Cluster(servers), |path| Rig::Running(path, timeout))
            }
        };
        Ok(Options {
            slo: Slo { call_us: self.slo_us },
            grants: self.grants,
            prefix: self.prefix,
            lending: self.cores,
            attached: self.attached,
            datapath: self.datapath,
            hedging: !self.no_hedging,
            tokio_pages: self.tokio_pages,
            ..self.system.options(rig)?
        })
    }

    pub(super) fn simulator_options(&self, workload: &Workload) -> Result<oncue_sim::Options> {
        ensure!(self.cluster.is_none(), "a running cluster cannot be simulated; use --on cluster");
        ensure!(
            !self.attached,
            "the simulator has no processes; use --on slice, or drop --attached"
        );
        ensure!(
            self.datapath == Datapath::Sockets,
            "the simulator models only sockets; use --on slice, or drop --datapath"
        );
        ensure!(!self.tokio_pages, "the simulator has no tokio; use --on builder or --on cluster");
        ensure!(!self.no_hedging, "the simulator always hedges; use --on slice or --on cluster");
        Ok(oncue_sim::Options {
            servers: self.servers,
            slo: Slo { call_us: self.slo_us },
            grants: self.grants,
            prefix: self.prefix,
            lending: self.cores,
            balance: self.balance,
            compute_replicas: self.compute_replicas,
            round_trip: self.rtt_us.map(Duration::from_micros),
            hardware: self.simulated_hardware(workload)?,
            ..oncue_sim::Options::default()
        })
    }

    fn simulated_hardware(&self, workload: &Workload) -> Result<Hardware> {
        let Some(path) = &self.costs_from else { return Ok(Hardware::default()) };
        let read = || -> Result<RealRun> { Ok(serde_json::from_slice(&fs::read(path)?)?) };
        let advice =
            || format!("cannot read {}; make it with --on slice --json FILE", path.display());
        read().with_context(advice)?.hardware(workload)
    }
}
