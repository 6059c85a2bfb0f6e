//! A server's caches: a copy in memory of each of its shards.

use std::sync::Arc;

use anyhow::Result;
use oncue::{Buffer, Client, Context, Failure, Method, RawMethod, Service};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;

use super::compute::{Worker, lasting};
use super::{NodeSpec, ServerSpec};
use crate::clock::RunClock;
use crate::plan::{PRELOADED, Placement, Plan};

/// A write ID, then the value.
type Values = FxHashMap<[u8; 16], RwLock<Vec<u8>>>;

pub(super) struct Caches(Vec<(&'static str, f64, Arc<Values>, Arc<Worker>)>);

/// Reading and writing.
pub(crate) fn cache_methods(name: &str) -> [RawMethod; 2] {
    [Method::raw_read(lasting(name), "get"), Method::raw_write(lasting(name), "set")]
}

impl Caches {
    pub(super) fn start(
        plan: &Arc<Plan>,
        clock: &RunClock,
        node: &NodeSpec,
        server: &ServerSpec,
        _: Client,
    ) -> Result<Self> {
        let placement = Placement { servers: node.servers.len() };
        let caches = plan.workload.caches().filter(|_| server.is_measured).map(|(index, _)| {
            let shards = (0..plan.size.servers)
                .filter(|&shard| placement.replicas(shard).contains(&server.index));
            let values = shards.flat_map(|shard| plan.keys(index, shard)).map(|key| {
                let value = plan.value(key, PRELOADED);
                let mut stored = vec![0; 4 + value.bytes];
                value.write(&mut stored[4..]);
                (key.name(), RwLock::new(stored))
            });
            let service = &plan.workload.services[index];
            let worker = Worker::new(plan, clock, index, server.index);
            let cores = service.guaranteed_cores * plan.shrink();
            (lasting(&service.name), cores, Arc::new(values.collect()), Arc::new(worker))
        });
        Ok(Self(caches.collect()))
    }

    pub(super) fn services(&self) -> Vec<Service> {
        let services = self.0.iter().cloned().map(|(name, cores, values, worker)| {
            let ([get, set], written) = (cache_methods(name), values.clone());
            Service::new(name)
                .guaranteed_cores(cores)
                .handle(get, move |_: &Context, request: Buffer| {
                    let (value, work_ns) = find(&values, &request)?;
                    let work_ns =
                        work_ns.first_chunk().map_or(0, |bytes| u32::from_le_bytes(*bytes));
                    worker.spin(work_ns.into());
                    Ok(Buffer::from(&value.read()[..]))
                })
                .handle(set, move |_: &Context, request: Buffer| {
                    let (value, new) = find(&written, &request)?;
                    *value.write() = new.to_vec();
                    Ok(Buffer::new())
                })
        });
        services.collect()
    }

    pub(super) fn is_ready(&self) -> bool {
        true
    }
}

fn find<'a>(
    values: &'a Values,
    request: &'a [u8],
) -> Result<(&'a RwLock<Vec<u8>>, &'a [u8]), Failure> {
    let found = request.split_first_chunk().and_then(|(key, rest)| Some((values.get(key)?, rest)));
    found.ok_or_else(|| Failure::Error("no such key".into()))
}
