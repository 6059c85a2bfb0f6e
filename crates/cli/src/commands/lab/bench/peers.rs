//! `oncue bench --system`: what is measured, and the processes that stand for a peer.

use anyhow::{Result, bail, ensure};
use clap::{Subcommand, ValueEnum};
use oncue_bench::run::{Options, Rig};
use oncue_bench::workload::Workload;
use oncue_peers::{Grpc, Memcached};
use oncue_rig::Launch;

use super::On;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub(super) enum System {
    /// This project.
    Oncue,
    /// tonic on tokio, with a process for each service.
    Grpc,
    /// The same, with one RPC for each server and service of a page.
    GrpcBatched,
    /// The installed memcached, for workloads that have only caches.
    Memcached,
}

/// One process of a peer's run.
#[derive(Subcommand)]
pub(crate) enum Process {
    Grpc,
    GrpcBatched,
    GrpcService,
    Memcached,
}

impl System {
    pub(super) fn check(self, workload: &Workload, on: On) -> Result<()> {
        match (self, on) {
            (Self::Oncue, _) | (Self::Grpc, On::Slice) => Ok(()),
            (Self::Memcached, On::Slice) => Memcached::check(workload),
            (Self::Grpc | Self::Memcached, _) => bail!("this peer runs on a slice; use --on slice"),
            (Self::GrpcBatched, On::Cluster) => {
                ensure!(
                    workload.fleet.builders > 0 && !workload.has_faults(),
                    "a peer's servers build no pages and survive no faults; use another workload"
                );
                Ok(())
            }
            (Self::GrpcBatched, _) => bail!("grpc-batched needs whole pages; use --on cluster"),
        }
    }

    pub(super) fn options(self, rig: Rig) -> Result<Options> {
        let peer = match self {
            Self::Oncue => return Ok(Options::new(rig, super::node_command()?)),
            Self::Grpc => "grpc",
            Self::GrpcBatched => "grpc-batched",
            Self::Memcached => "memcached",
        };
        Ok(Options { peer: Some(peer), ..Options::new(rig, command(peer)?) })
    }
}

impl Process {
    pub(crate) fn run(self) -> Result<()> {
        match self {
            Self::Grpc | Self::GrpcBatched => oncue_bench::peer::main(&Grpc {
                service_command: command("grpc-service")?,
                is_batched: matches!(self, Self::GrpcBatched),
            }),
            Self::GrpcService => oncue_peers::grpc_service_main(),
            Self::Memcached => oncue_bench::peer::main(&Memcached),
        }
    }
}

fn command(process: &str) -> Result<Launch> {
    Ok(crate::program::launch("bench-peer")?.args([process]))
}
