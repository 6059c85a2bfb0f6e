//! `oncue bench --system`: what is measured, and the processes that stand for a peer.

use anyhow::{Result, ensure};
use clap::{Subcommand, ValueEnum};
use oncue_bench::run::{Options, Rig};
use oncue_bench::workload::Workload;
use oncue_peers::{Grpc, Memcached};
use oncue_rig::Launch;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub(super) enum System {
    /// This project.
    Oncue,
    /// tonic on tokio, with a process for each service.
    Grpc,
    /// The installed memcached, for workloads that have only caches.
    Memcached,
}

/// One process of a peer's run.
#[derive(Subcommand)]
pub(crate) enum Process {
    Grpc,
    GrpcService,
    Memcached,
}

impl System {
    pub(super) fn check(self, workload: &Workload, is_slice: bool) -> Result<()> {
        ensure!(self == Self::Oncue || is_slice, "peers run only on a slice; use --on slice");
        if self == Self::Memcached { Memcached::check(workload) } else { Ok(()) }
    }

    pub(super) fn options(self, rig: Rig) -> Result<Options> {
        let peer = match self {
            Self::Oncue => return Ok(Options::new(rig, super::node_command()?)),
            Self::Grpc => "grpc",
            Self::Memcached => "memcached",
        };
        Ok(Options { peer: Some(peer), ..Options::new(rig, command(peer)?) })
    }
}

impl Process {
    pub(crate) fn run(self) -> Result<()> {
        match self {
            Self::Grpc => {
                oncue_bench::peer::main(&Grpc { service_command: command("grpc-service")? })
            }
            Self::GrpcService => oncue_peers::grpc_service_main(),
            Self::Memcached => oncue_bench::peer::main(&Memcached),
        }
    }
}

fn command(process: &str) -> Result<Launch> {
    Ok(crate::program::launch("bench-peer")?.args([process]))
}
