//! The same work as oncue's handlers do. A cache is a map in memory, with no log and no replica.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use dashmap::DashMap;
use oncue_bench::payload;
use oncue_bench::peer::{Site, Worker};
use oncue_bench::plan::PRELOADED;
use oncue_bench::workload::ServiceKind;
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use tokio::task::JoinSet;
use tonic::{Request, Response, Status};

use super::cores::mean;
use super::messages::shard_server::Shard;
use super::messages::{
    AnyReply, AnyRequest, BatchReply, BatchRequest, ComputeReply, ComputeRequest, GetReply,
    GetRequest, ReplyEntry, RequestEntry, SetReply, SetRequest,
};

/// A batch gets one more core for each this much of its expected work. Less would be done before
/// another worker had woken.
const WORK_PER_TASK_US: f64 = 50.0;

type Reply<T> = Result<Response<T>, Status>;

pub(super) struct Handlers {
    worker: Worker,
    worked_ns: AtomicU64,
    work_mean_us: f64,
    cores: usize,
    items: DashMap<[u8; 16], GetReply, FxBuildHasher>,
    writes: AtomicU64,
}

#[tonic::async_trait]
impl Shard for &'static Handlers {
    async fn compute(&self, request: Request<ComputeRequest>) -> Reply<ComputeReply> {
        self.run_compute(request.into_inner()).map(Response::new)
    }

    async fn get(&self, request: Request<GetRequest>) -> Reply<GetReply> {
        self.run_get(request.into_inner()).map(Response::new)
    }

    async fn set(&self, request: Request<SetRequest>) -> Reply<SetReply> {
        self.run_set(request.into_inner()).map(Response::new)
    }

    async fn batch(&self, request: Request<BatchRequest>) -> Reply<BatchReply> {
        let entries = request.into_inner().entries;
        let tasks = (entries.len() as f64 * self.work_mean_us / WORK_PER_TASK_US) as usize;
        let entries = match tasks.min(self.cores).min(entries.len()) {
            0 | 1 => entries.into_iter().map(|entry| self.run(entry)).collect(),
            tasks => self.spread(entries, tasks).await,
        };
        Ok(Response::new(BatchReply { entries: entries? }))
    }
}

impl Handlers {
    pub(super) fn new(site: &Site, index: usize) -> Self {
        let (plan, service, items) =
            (site.plan(), &site.workload.services[index], DashMap::default());
        if let ServiceKind::Cache(_) = service.kind {
            for key in plan.keys(index, site.index) {
                let value = plan.value(key, PRELOADED).to_vec().into();
                items.insert(key.name(), GetReply { value, flags: PRELOADED, version: 0 });
            }
        }
        Self {
            worker: site.worker(index),
            worked_ns: 0.into(),
            work_mean_us: mean(&service.work_us),
            cores: site.cores,
            items,
            writes: 0.into(),
        }
    }

    pub(super) fn worked_ns(&self) -> u64 {
        self.worked_ns.load(Relaxed)
    }

    /// Each task takes the next call that is left, so they end together however late one starts.
    async fn spread(
        &'static self,
        entries: Vec<RequestEntry>,
        tasks: usize,
    ) -> Result<Vec<ReplyEntry>, Status> {
        let left = Arc::new(Mutex::new(entries.into_iter().enumerate()));
        let task = |_| {
            let left = left.clone();
            async move {
                let taken = std::iter::from_fn(|| left.lock().next());
                Vec::from_iter(taken.map(|(place, entry)| (place, self.run(entry))))
            }
        };
        let parts = JoinSet::from_iter((0..tasks).map(task)).join_all().await;
        let mut replies: Vec<_> = parts.into_iter().flatten().collect();
        replies.sort_by_key(|&(place, _)| place);
        replies.into_iter().map(|(_, reply)| reply).collect()
    }

    fn run(&self, entry: RequestEntry) -> Result<ReplyEntry, Status> {
        let reply = match entry.request {
            Some(AnyRequest::Compute(request)) => AnyReply::Compute(self.run_compute(request)?),
            Some(AnyRequest::Get(request)) => AnyReply::Get(self.run_get(request)?),
            Some(AnyRequest::Set(request)) => AnyReply::Set(self.run_set(request)?),
            None => return Err(Status::invalid_argument("an entry has no request")),
        };
        Ok(ReplyEntry { reply: Some(reply) })
    }

    fn run_compute(&self, request: ComputeRequest) -> Result<ComputeReply, Status> {
        let (work_ns, answer) = payload::ComputeRequest::answer(&request.payload)
            .ok_or_else(|| Status::invalid_argument("the request is shorter than its header"))?;
        self.work(work_ns);
        Ok(ComputeReply { payload: answer.to_vec().into() })
    }

    fn run_get(&self, GetRequest { key, work_ns }: GetRequest) -> Result<GetReply, Status> {
        self.work(work_ns);
        let item = self.items.get(&key_of(&key)?).map(|item| item.clone());
        item.ok_or_else(|| Status::not_found("no such key"))
    }

    fn run_set(&self, SetRequest { key, value, flags }: SetRequest) -> Result<SetReply, Status> {
        // The version is drawn under the key's lock, so that versions give the order of its writes.
        let mut item = self.items.entry(key_of(&key)?).or_default();
        let version = self.writes.fetch_add(1, Relaxed) + 1;
        *item = GetReply { value: value.into(), flags, version };
        Ok(SetReply { version })
    }

    /// On the runtime's own threads: to hand it to others would cost more than it saves.
    fn work(&self, work_ns: u32) {
        self.worked_ns.fetch_add(self.worker.spin(work_ns), Relaxed);
    }
}

fn key_of(bytes: &Bytes) -> Result<[u8; 16], Status> {
    bytes[..].try_into().map_err(|_| Status::invalid_argument("a key has 16 bytes"))
}
