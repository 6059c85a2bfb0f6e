//! One service's process: an ordinary tonic server.

use std::io::{self, stdin};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result};
use bytes::Bytes;
use dashmap::DashMap;
use oncue::Time;
use oncue_bench::payload;
use oncue_bench::peer::{Site, Worker};
use oncue_bench::plan::PRELOADED;
use oncue_bench::workload::ServiceKind;
use rustc_hash::FxBuildHasher;
use tokio::net::TcpSocket;
use tonic::transport::{Server, server::TcpIncoming};
use tonic::{Request, Response, Status};

use super::messages::shard_server::{Shard, ShardServer};
use super::messages::{ComputeReply, ComputeRequest, GetReply, GetRequest, SetReply, SetRequest};
use super::{FRAME_BYTES_MAX, WINDOW_BYTES, address};

/// All senders connect at once.
const LISTEN_BACKLOG: u32 = 4096;

type Reply<T> = Result<Response<T>, Status>;

/// Takes its orders from standard input, and serves until that ends.
pub fn service_main() -> Result<()> {
    let mut lines = stdin().lines();
    let orders = lines.next().context("`oncue bench` starts this command; run that instead")??;
    let (site, index): (Site, usize) = serde_json::from_str(&orders)?;
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(site.cores).enable_all().build()?;
    let handlers = Arc::new(Handlers::new(&site, index));
    let listener = runtime.block_on(async { listen(address(&site, index)) })?;
    runtime.spawn(serve(listener, handlers.clone()));
    oncue_rig::keep_thread_to(&site.spare_cores)?;
    for line in lines {
        if let Some(epoch_ns) = serde_json::from_str(&line?)? {
            site.start_at(Time::from_nanos(epoch_ns));
        }
        println!("{}", handlers.worked_ns.load(Relaxed));
    }
    Ok(())
}

fn listen(address: SocketAddr) -> io::Result<TcpIncoming> {
    let socket = TcpSocket::new_v4()?;
    socket.bind(address)?;
    Ok(TcpIncoming::from(socket.listen(LISTEN_BACKLOG)?).with_nodelay(Some(true)))
}

async fn serve(incoming: TcpIncoming, handlers: Arc<Handlers>) -> Result<()> {
    let server = Server::builder()
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES_MAX)
        // Under overload many calls are cancelled, which must not be taken for an attack.
        .http2_max_pending_accept_reset_streams(Some(usize::MAX));
    let service = ShardServer::from_arc(handlers);
    Ok(server.serve_with_incoming(service, incoming).await?)
}

/// The same work as oncue's handlers do. A cache is a map in memory, with no log and no replica.
struct Handlers {
    worker: Worker,
    worked_ns: AtomicU64,
    items: DashMap<[u8; 16], GetReply, FxBuildHasher>,
    writes: AtomicU64,
}

impl Handlers {
    fn new(site: &Site, index: usize) -> Self {
        let (plan, items) = (site.plan(), DashMap::default());
        if let ServiceKind::Cache(_) = site.workload.services[index].kind {
            for key in plan.keys(index, 0) {
                let value = plan.value(key, PRELOADED).to_vec().into();
                items.insert(key.name(), GetReply { value, flags: PRELOADED, version: 0 });
            }
        }
        Self { worker: site.worker(index), worked_ns: 0.into(), items, writes: 0.into() }
    }

    /// On the runtime's own threads: to hand it to others would cost more than it saves.
    fn work(&self, work_ns: u32) {
        self.worked_ns.fetch_add(self.worker.spin(work_ns), Relaxed);
    }
}

fn key_of(bytes: &Bytes) -> Result<[u8; 16], Status> {
    bytes[..].try_into().map_err(|_| Status::invalid_argument("a key has 16 bytes"))
}

#[tonic::async_trait]
impl Shard for Handlers {
    async fn compute(&self, request: Request<ComputeRequest>) -> Reply<ComputeReply> {
        let (work_ns, answer) = payload::ComputeRequest::answer(&request.get_ref().payload)
            .ok_or_else(|| Status::invalid_argument("the request is shorter than its header"))?;
        self.work(work_ns);
        Ok(Response::new(ComputeReply { payload: answer.to_vec().into() }))
    }

    async fn get(&self, request: Request<GetRequest>) -> Reply<GetReply> {
        let GetRequest { key, work_ns } = request.into_inner();
        self.work(work_ns);
        let item = self.items.get(&key_of(&key)?).map(|item| item.clone());
        item.map(Response::new).ok_or_else(|| Status::not_found("no such key"))
    }

    async fn set(&self, request: Request<SetRequest>) -> Reply<SetReply> {
        let SetRequest { key, value, flags } = request.into_inner();
        // The version is drawn under the key's lock, so that versions give the order of its writes.
        let mut item = self.items.entry(key_of(&key)?).or_default();
        let version = self.writes.fetch_add(1, Relaxed) + 1;
        *item = GetReply { value: value.into(), flags, version };
        Ok(Response::new(SetReply { version }))
    }
}
