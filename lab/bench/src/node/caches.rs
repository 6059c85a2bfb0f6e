//! A workload's caches, on the replicated store.

use std::collections::HashMap;
use std::fs::File;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use oncue::Client;
use oncue_cache::{
    COPIES_MAX, CopyState, CopyStats, Server, ServerConfig, ServerEntry, ShardMap, Table,
};

use super::compute::Worker;
use super::{NodeSpec, ServerSpec};
use crate::clock::RunClock;
use crate::measure::CopyWrites;
use crate::plan::{Key, PRELOADED, Plan, REPLICAS};

/// Of a slice that holds its share of all copies.
pub(crate) const FAR_SERVERS: usize = 2;

/// Each cache's shards are placed as [`crate::plan::Placement`] says.
///
/// A slice's machine has room for no such ring. Its first shard is on the first three servers. Two
/// far ones stand for all others: each leads one of the shards that the first server follows, and
/// is the only voter of half of those that it has read copies of.
pub(crate) fn shard_map(node: &NodeSpec) -> ShardMap {
    let entry =
        |(index, &address): (usize, &SocketAddr)| ServerEntry::new(format!("s{index}"), address);
    let (services, size) = (&node.workload.services, node.size);
    let names: Vec<_> = node.workload.caches().map(|(index, _)| &*services[index].name).collect();
    let servers = node.servers.iter().enumerate().map(entry).collect();
    let mut map = ShardMap::spread(servers, &names, size.shards);
    for cache in &mut map.caches {
        // With at least as many copies as servers, each holds every shard.
        let all = (size.shards > REPLICAS).then_some(COPIES_MAX as u8);
        cache.copies = if size.whole_pages { node.workload.copies } else { all };
        for shard in size.servers..size.shards {
            let [own, other] = [shard, shard + 1].map(|it| REPLICAS + it % FAR_SERVERS);
            cache.shards[shard] =
                if shard < REPLICAS { vec![own, 0, other] } else { vec![own] }.into();
        }
    }
    // Every node makes the map for itself, and they share the secret's path with no other run.
    ShardMap { cluster: node.secret_file.display().to_string(), ..map }
}

/// A server is ready without the copies whose voters it has not reached, but a run pays for all.
pub(super) fn is_ready(server: &Server) -> bool {
    let is_settled = |state| matches!(state, CopyState::Serving | CopyState::NoMemory);
    server.is_ready() && server.copy_stats().copies.iter().all(|copy| is_settled(copy.state))
}

pub(super) fn copy_writes(server: &Server) -> CopyWrites {
    let CopyStats { applied_writes, fed, .. } = server.copy_stats();
    CopyWrites { applied: applied_writes, fed }
}

/// Makes the servers' data folders, with every key's first value in its shard's snapshot.
pub(crate) fn import_keys(plan: &Plan, node: &NodeSpec, folders: &[PathBuf]) -> Result<()> {
    let services = &plan.workload.services;
    let fill = |cache: &str, shard, table: &mut Table| {
        let service = services.iter().position(|it| it.name == cache).expect("it names the map's");
        let mut insert = |key: Key| table.insert(&key.name(), &plan.value(key, PRELOADED).to_vec());
        plan.keys(service, shard).try_for_each(&mut insert)
    };
    if plan.workload.caches().next().is_some() {
        oncue_cache::import(&shard_map(node), folders, fill).context(
            "cannot write the workload's keys; point TMPDIR at a disk with room for them",
        )?;
    }
    Ok(())
}

/// Loads this server's replicas. Returns `None` if the workload has no cache.
pub(super) fn start_store(
    plan: &Arc<Plan>,
    clock: &RunClock,
    node: &NodeSpec,
    server: &ServerSpec,
    client: Client,
) -> Result<Option<Server>> {
    let services = &plan.workload.services;
    let caches = plan.workload.caches().map(|(index, _)| (services[index].name.clone(), index));
    let caches: HashMap<_, _> = caches.collect();
    if caches.is_empty() {
        return Ok(None);
    }
    let map = shard_map(node);
    let name = map.servers[server.index].name.clone();
    let mut config = ServerConfig::new(map, &name, &node.folder);
    config.background_cpus = node.spare_cores.clone();
    // The workload says how much there is to hold.
    config.memory_limit_bytes = u64::MAX;
    if !server.is_measured {
        config.copy_memory_limit_bytes = 0;
    }
    // The first start is a recovery election, and no shard can have moved yet. The marker is
    // outside the server's folder, which a fault may empty.
    if File::create_new(node.folder.with_extension("started")).is_ok() {
        config.steward_wait = Duration::ZERO;
    }
    for (name, &index) in caches.iter().filter(|_| server.is_measured) {
        config
            .guaranteed_cores
            .insert(name.clone(), services[index].guaranteed_cores * plan.shrink());
    }

    let workers = (0..services.len()).map(|index| Worker::new(plan, clock, index, server.index));
    let workers: Vec<_> = workers.collect();
    let (plan, clock) = (plan.clone(), clock.clone());
    config.read_hook = Some(Arc::new(move |context, key| {
        let service = Key::from_name(key).expect("only the run's builders read").service();
        workers[service].begin(context);
        workers[service].spin(plan.read_work_ns(service, clock.ns_at(context.arrived_at())));
    }));
    Ok(Some(Server::start(config, client)?))
}
