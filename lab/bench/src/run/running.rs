//! A cluster that is running already, on this machine or on others, and that a run only visits.

use std::collections::VecDeque;
use std::iter::zip;
use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use oncue::{Buffer, Config, Host, Outcome, Refusal, Secret, Stats, Time};
use oncue_cache::{Cache, Reply, Session, ShardMap, Write};
use oncue_history::Record;
use oncue_rig::{ClusterFile, OwnUsage};

use super::{Observer, Progress, muster, read_back};
use crate::clock::RunClock;
use crate::measure::Latencies;
use crate::node::{GUEST_SERVICE, STATS, Usage, Visit};
use crate::plan::{Key, PRELOADED, Placement, Plan, REPLICAS};

const TIMEOUT: Duration = Duration::from_secs(2);
const WRITES_IN_FLIGHT: usize = 128;
/// With none saved in between.
const FAILED_WRITES_MAX: usize = 10 * WRITES_IN_FLIGHT;

pub(super) struct RunningCluster {
    pub(super) is_shaped: bool,
    /// Of each server.
    pub(super) cores: usize,
    pub(super) secret: Secret,
    pub(super) map: ShardMap,
    is_remote: bool,
    call_timeout: Option<Duration>,
    host: Host,
}

/// What its servers did.
pub(super) struct Visited {
    pub(super) usage: Usage,
    pub(super) cpu_us_per_call: f64,
    pub(super) rss_bytes_max: u64,
}

struct Reading {
    host: (Time, Stats),
    process: OwnUsage,
    handler_waits: Latencies,
}

impl RunningCluster {
    pub(super) fn join(path: &Path, call_timeout: Option<Duration>) -> Result<Self> {
        let file = ClusterFile::read_if_json(path)?;
        let map_path = if file.is_some() { &path.with_file_name("map.toml") } else { path };
        let map = ShardMap::load(map_path)?;
        let is_remote = file.is_none();
        let is_shaped = file.is_some_and(|file| file.servers.iter().any(|it| it.netns.is_some()));
        let placement = Placement::new(map.servers.len());
        let ring = (0..placement.servers).map(|shard| placement.replicas(shard).to_vec());
        let shards = map.caches.iter().take(1).flat_map(|cache| &cache.shards);
        ensure!(
            placement.servers >= REPLICAS
                && shards.take(placement.servers).map(|it| it.to_vec()).eq(ring),
            "--cluster needs {REPLICAS} or more servers, with shard s of the first cache on \
             servers s, s + 1 and s + 2, as `oncue up` and `oncue config map` place them"
        );
        let secret = Secret::load(path.with_file_name("secret"))?;
        let config = Config::new((Ipv4Addr::UNSPECIFIED, 0).into());
        let host = Host::bind(Config { secret: secret.clone(), ..config })?.start()?;
        let mut cluster = Self { is_shaped, cores: 0, secret, map, is_remote, call_timeout, host };
        cluster.cores = cluster.read_stats()?[0].host.1.cores;
        Ok(cluster)
    }

    /// Writes every key's first value, over whatever an earlier run left.
    pub(super) fn load_keys(&self, plan: &Plan, observer: Observer) -> Result<Visit> {
        let session = self.session()?;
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
        if plan.workload.portion.count > 1 {
            muster::wait_for_all(&session, plan.workload.portion, observer)?;
        }
        let position = session.position().to_string();
        let (timeout, is_remote) = (self.call_timeout, self.is_remote);
        Ok(Visit { map: self.map.clone(), position, timeout, is_remote })
    }

    /// Adds to `records` a last read of each key that they write.
    pub(super) fn read_back(
        &self,
        plan: &Plan,
        clock: &RunClock,
        records: &mut Vec<Record>,
    ) -> Result<()> {
        let client = self.host.client().with_timeout(TIMEOUT);
        read_back::add_last_reads(&self.session()?, &client, plan, clock, records)
    }

    fn session(&self) -> Result<Session> {
        let cache = Cache::new(&self.map, &self.map.caches[0].name)?;
        Ok(cache.with_timeouts(TIMEOUT, TIMEOUT).session(self.host.client()))
    }

    /// What the servers did in the measured time. Takes until the end of the run.
    pub(super) fn watch(&self, plan: &Plan, clock: &RunClock) -> Result<Visited> {
        clock.sleep_until(plan.measure_from_ns());
        let first = self.read_stats()?;
        clock.sleep_until(plan.end_ns());
        let last = self.read_stats()?;
        let grown = |figure: &dyn Fn(&Reading) -> u64| -> u64 {
            zip(&first, &last).map(|(from, to)| figure(to).saturating_sub(figure(from))).sum()
        };
        let called = [GUEST_SERVICE, &self.map.caches[0].name];
        let calls = grown(&|reading| {
            let services = reading.host.1.services.iter();
            services.filter(|it| called.contains(&&*it.name)).map(|it| it.answered).sum()
        });
        let usages = zip(&first, &last).map(|(from, to)| {
            let mut usage = Usage::between(&from.host, &to.host);
            usage.handler_waits = to.handler_waits.clone().since(&from.handler_waits);
            usage
        });
        Ok(Visited {
            usage: usages.sum(),
            cpu_us_per_call: grown(&|it| it.process.cpu_ns) as f64 / 1e3 / calls.max(1) as f64,
            rss_bytes_max: last.iter().map(|it| it.process.resident_bytes_max).max().unwrap_or(0),
        })
    }

    fn read_stats(&self) -> Result<Vec<Reading>> {
        let client = self.host.client().with_timeout(TIMEOUT);
        let read = |address| {
            let shard = client.shard(&[address])?;
            // An overloaded server refuses this call like any other.
            let tries =
                (0..1000).map(|_| pollster::block_on(client.call(&shard, STATS, Buffer::new())));
            let outcome = tries.into_iter().find(|outcome| !outcome.is_busy());
            let json = outcome
                .unwrap_or(Outcome::Busy(Refusal::Overloaded))
                .into_result()
                .map_err(|error| anyhow!("{error}"))?;
            let (stats, process, handler_waits) = serde_json::from_slice(&json)?;
            anyhow::Ok(Reading { host: (oncue::now(), stats), process, handler_waits })
        };
        let servers = self.map.servers.iter().map(|server| {
            read(server.address).with_context(|| {
                format!("cannot reach {}; is `oncue up --benchmarks` still running?", server.name)
            })
        });
        servers.collect()
    }
}
