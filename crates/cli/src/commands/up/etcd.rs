//! The etcd of `oncue up --etcd`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use oncue_cache::{EtcdEntry, ShardMap};
use oncue_rig::{Node, Process};

use super::folder::Folder;
use crate::commands::cluster::DEFAULT_KEY;

const START_TIME: Duration = Duration::from_secs(60);

pub(super) struct Etcd<'a> {
    node: &'a Node,
    process: Process,
    pub(super) description: oncue_rig::EtcdEntry,
}

impl<'a> Etcd<'a> {
    pub(super) fn start(folder: &Folder, node: &'a Node) -> Result<Self> {
        let (launch, url) = oncue_rig::etcd(node.ip(), &folder.data_dir("etcd"));
        let launch = launch.on(node).log_to(folder.data_dir("etcd.log"));
        let process = launch.spawn().context("install etcd, such as Debian's etcd-server")?;
        let description = oncue_rig::EtcdEntry { pid: process.pid(), url, command: launch.argv() };
        Ok(Self { node, process, description })
    }

    /// An address other than loopback is in a namespace that only this machine can reach.
    pub(super) fn entry(&self) -> EtcdEntry {
        let (endpoints, key) = (vec![self.description.url.clone()], DEFAULT_KEY.into());
        EtcdEntry { endpoints, key, insecure: !self.node.ip().is_loopback(), ..Default::default() }
    }

    /// Repeats `write`, where etcd can be reached, until etcd is up.
    pub(super) fn when_up(
        &mut self,
        write: impl Fn() -> Result<ShardMap> + Sync,
    ) -> Result<ShardMap> {
        let started = Instant::now();
        loop {
            if let Some(status) = self.process.exit_status() {
                bail!("etcd ended while starting ({status}); see etcd.log in --dir");
            }
            match self.node.enter(&write)? {
                Err(error)
                    if matches!(error.downcast_ref(), Some(oncue_fleet::Error::Etcd(_)))
                        && started.elapsed() < START_TIME => {}
                result => return result,
            }
            std::thread::sleep(super::POLL_INTERVAL);
        }
    }
}
