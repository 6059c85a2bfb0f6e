//! Calls to caches. Each server holds a copy in memory, and a write goes to one of them.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Result;
use oncue::{Batch, Buffer, Client, Outcome, RawMethod, Shard, Sink};

use super::ledger::{Expected, Ledger};
use crate::node::{NodeSpec, cache_methods};
use crate::plan::{Key, Placement};

/// One cache, for all callers.
pub(super) struct CacheTarget {
    methods: [RawMethod; 2],
    shards: Vec<Vec<SocketAddr>>,
}

/// One cache, for one caller.
pub(super) struct CacheSession {
    client: Client,
    methods: [RawMethod; 2],
    shards: Vec<Shard>,
    sink: Arc<CacheSink>,
}

struct CacheSink(Arc<Ledger>);

impl CacheTarget {
    pub(super) fn new(node: &NodeSpec, name: &str, only_server: Option<usize>) -> Result<Self> {
        let placement = Placement { servers: node.servers.len() };
        let shards = (0..node.size.servers).map(|shard| match only_server {
            Some(server) => vec![node.servers[server]],
            None => placement.replicas(shard).map(|server| node.servers[server]).to_vec(),
        });
        Ok(Self { methods: cache_methods(name), shards: shards.collect() })
    }

    pub(super) fn session(&self, client: &Client, ledger: &Arc<Ledger>) -> CacheSession {
        let shard = |replicas: &Vec<_>| client.shard(replicas).expect("1 or 3 replicas");
        CacheSession {
            client: client.clone(),
            methods: self.methods,
            shards: self.shards.iter().map(shard).collect(),
            sink: Arc::new(CacheSink(ledger.clone())),
        }
    }
}

impl CacheSession {
    pub(super) fn read(&self, batch: &mut Batch, key: Key, work_ns: u32, token: u64) {
        let request = request(key, work_ns);
        batch.start(&self.shards[key.shard()], self.methods[0], request, self.sink.clone(), token);
    }

    pub(super) fn write(&self, key: Key, write_id: u32, token: u64) {
        let (mut request, value) = (request(key, write_id), self.sink.0.plan.value(key, write_id));
        let start = request.len();
        request.resize(start + value.bytes, 0);
        value.write(&mut request[start..]);
        let shard = &self.shards[key.shard()];
        self.client.batch().start(shard, self.methods[1], request, self.sink.clone(), token);
    }
}

fn request(key: Key, number: u32) -> Buffer {
    let mut request = Buffer::from(&key.name()[..]);
    request.extend_from_slice(&number.to_le_bytes());
    request
}

impl Sink for CacheSink {
    fn finish(&self, token: u64, outcome: Outcome<Buffer>) {
        self.0.close(token, outcome, |expected, response| {
            let is_right = match (expected, response.split_first_chunk()) {
                (Expected::Value(key), Some((id, bytes))) => {
                    self.0.plan.value(key, u32::from_le_bytes(*id)).matches(bytes)
                }
                (Expected::Saved, _) => response.is_empty(),
                _ => false,
            };
            is_right.then_some(()).ok_or_else(|| "other bytes".into())
        });
    }
}
