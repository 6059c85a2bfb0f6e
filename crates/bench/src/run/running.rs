//! A cluster that `oncue up` started, and that a run only visits.

use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use oncue::{Buffer, Config, Host, Outcome, Secret, Stats, Time};
use oncue_cache::{Cache, Reply, ShardMap, Write};
use oncue_rig::ClusterFile;

use super::{Observer, Progress};
use crate::clock::RunClock;
use crate::node::{STATS, Usage, Visit};
use crate::plan::{Key, PRELOADED, Placement, Plan, REPLICAS};

const TIMEOUT: Duration = Duration::from_secs(2);
const WRITES_IN_FLIGHT: usize = 128;
/// With none saved in between.
const FAILED_WRITES_MAX: usize = 10 * WRITES_IN_FLIGHT;

pub(super) struct RunningCluster {
    pub(super) file: ClusterFile,
    /// Of each server.
    pub(super) cores: usize,
    pub(super) secret: Secret,
    map: ShardMap,
    host: Host,
}

impl RunningCluster {
    pub(super) fn join(path: &Path) -> Result<Self> {
        let (file, map) =
            (ClusterFile::read(path)?, ShardMap::load(&path.with_file_name("map.toml"))?);
        let placement = Placement { servers: map.servers.len() };
        let ring: Vec<_> = (0..placement.servers).map(|shard| placement.replicas(shard)).collect();
        ensure!(
            placement.servers >= REPLICAS
                && map.caches.first().is_some_and(|cache| cache.shards == ring),
            "give --cluster the cluster.json of an `oncue up` with at least {REPLICAS} servers"
        );
        let secret = Secret::load(path.with_file_name("secret"))?;
        let config = Config::new((Ipv4Addr::UNSPECIFIED, 0).into());
        let host = Host::bind(Config { secret: secret.clone(), ..config })?.start()?;
        let mut cluster = Self { file, cores: 0, secret, map, host };
        cluster.cores = cluster.read_stats()?[0].1.cores;
        Ok(cluster)
    }

    /// Writes every key's first value, over whatever an earlier run left.
    pub(super) fn load_keys(&self, plan: &Plan, observer: Observer) -> Result<Visit> {
        let cache =
            Cache::new(&self.map, &self.map.caches[0].name)?.with_timeouts(TIMEOUT, TIMEOUT);
        let session = cache.session(self.host.client());
        let shards =
            |(service, _)| (0..plan.size.servers).flat_map(move |shard| plan.keys(service, shard));
        let mut keys: Vec<Key> = plan.workload.caches().flat_map(shards).collect();
        // Neighbours are then of different shards, which save in parallel.
        keys.sort_by_key(|key| key.index());
        let (total, mut waiting) = (keys.len(), VecDeque::from(keys));
        let (sender, outcomes) = mpsc::channel();
        let (mut saved, mut failed) = (0, 0);
        while saved < total {
            while total - saved - waiting.len() < WRITES_IN_FLIGHT
                && let Some(key) = waiting.pop_front()
            {
                let write = Write::set(key.name(), plan.value(key, PRELOADED).to_vec());
                let sender = sender.clone();
                session.start_write(key.shard(), write, move |outcome| {
                    drop(sender.send((key, outcome)))
                });
            }
            match outcomes.recv()? {
                (_, Outcome::Response(Ok(Reply::Stored { .. }))) => {
                    (saved, failed) = (saved + 1, 0)
                }
                (key, outcome) => {
                    failed += 1;
                    ensure!(
                        failed < FAILED_WRITES_MAX,
                        "the cluster saves no writes ({outcome:?}); see what its servers' /ready says"
                    );
                    waiting.push_front(key);
                }
            }
            if saved % 1000 == 0 {
                observer(Progress::Loading { saved, keys: total });
            }
        }
        Ok(Visit { map: self.map.clone(), position: session.position().to_string() })
    }

    /// What the servers did in the measured time. Takes until the end of the run.
    pub(super) fn watch(&self, plan: &Plan, clock: &RunClock) -> Result<Usage> {
        clock.sleep_until(plan.measure_from_ns());
        let first = self.read_stats()?;
        clock.sleep_until(plan.end_ns());
        Ok(first
            .iter()
            .zip(&self.read_stats()?)
            .map(|(first, last)| Usage::between(first, last))
            .sum())
    }

    fn read_stats(&self) -> Result<Vec<(Time, Stats)>> {
        let client = self.host.client().with_timeout(TIMEOUT);
        let read = |address| {
            let shard = client.shard(&[address])?;
            // An overloaded server refuses this call like any other.
            let tries =
                (0..1000).map(|_| pollster::block_on(client.call(&shard, STATS, Buffer::new())));
            let outcome = tries.into_iter().find(|outcome| !matches!(outcome, Outcome::Busy));
            let json = outcome
                .unwrap_or(Outcome::Busy)
                .into_result()
                .map_err(|error| anyhow!("{error}"))?;
            anyhow::Ok((oncue::now(), serde_json::from_slice(&json)?))
        };
        let servers = self.map.servers.iter().map(|server| {
            read(server.address).with_context(|| {
                format!("cannot reach {}; is `oncue up` still running?", server.name)
            })
        });
        servers.collect()
    }
}
