//! One service's process: an ordinary tonic server.

use std::io::stdin;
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
use socket2::{Domain, Socket, Type};
use tonic::transport::{Server, server::TcpIncoming};
use tonic::{Request, Response, Status};

use super::messages::shard_server::{Shard, ShardServer};
use super::messages::{ComputeReply, ComputeRequest, GetReply, GetRequest, SetReply, SetRequest};
use super::{FRAME_BYTES_MAX, WINDOW_BYTES, address};

type Reply<T> = Result<Response<T>, Status>;

/// Takes its orders from standard input, and serves until that ends.
#[expect(clippy::too_many_lines, reason = "it holds all the settings that are being tried")]
pub fn service_main() -> Result<()> {
    let mut lines = stdin().lines();
    let orders = lines.next().context("`oncue bench` starts this command; run that instead")??;
    let (site, index): (Site, usize) = serde_json::from_str(&orders)?;
    let handlers = Arc::new(Handlers::new(&site, index));
    let x = |name: &str| std::env::var(name).ok();
    let mode = x("X_MODE").unwrap_or("mt".into());
    let all = site.own_cores.clone().unwrap_or(site.spare_cores.clone());
    let cost: Vec<f64> = site
        .workload
        .services
        .iter()
        .map(|s| {
            s.calls_per_page
                * (40.0
                    + (0..100).map(|q| s.work_us.at((q as f64 + 0.5) / 100.0)).sum::<f64>() / 100.0)
        })
        .collect();
    let total: f64 = cost.iter().sum();
    let share = cost[index] / total * site.cores as f64;
    let threads = match x("X_OVER") {
        Some(f) => ((share * f.parse::<f64>()?).ceil() as usize).max(2),
        None => site.cores,
    };
    let (mut threads, mut mine) = (threads, all.clone());
    if x("X_SPLIT").is_some() {
        let mut counts = vec![1usize; cost.len()];
        for _ in cost.len()..site.cores {
            let i = (0..cost.len())
                .max_by(|&a, &b| {
                    (cost[a] / counts[a] as f64).total_cmp(&(cost[b] / counts[b] as f64))
                })
                .unwrap();
            counts[i] += 1;
        }
        let from: usize = counts[..index].iter().sum();
        mine = all[from..from + counts[index]].to_vec();
        threads = mine.len();
        oncue_rig::keep_thread_to(&mine)?;
    }
    let pin = x("X_PIN").is_some();
    let mut runtimes = Vec::new();
    if mode == "mt" {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(threads).enable_all();
        if let Some(n) = x("X_EVENT") {
            builder.event_interval(n.parse()?);
        }
        if pin {
            let next = AtomicU64::new(0);
            let mine = mine.clone();
            builder.on_thread_start(move || {
                let n = next.fetch_add(1, Relaxed) as usize % mine.len();
                oncue_rig::keep_thread_to(&mine[n..=n]).unwrap();
            });
        }
        let runtime = builder.build()?;
        runtime.spawn(serve(listen(&site, index)?, handlers.clone()));
        runtimes.push(runtime);
    } else {
        for n in 0..threads {
            let (listener, handlers, mine) =
                (listen(&site, index)?, handlers.clone(), mine.clone());
            std::thread::spawn(move || {
                if pin {
                    let n = n % mine.len();
                    oncue_rig::keep_thread_to(&mine[n..=n]).unwrap();
                }
                tokio::runtime::Builder::new_current_thread()
                    .enable_all()
                    .build()
                    .unwrap()
                    .block_on(serve(listener, handlers))
            });
        }
    }
    oncue_rig::keep_thread_to(&site.spare_cores)?;
    for line in lines {
        if let Some(epoch_ns) = serde_json::from_str(&line?)? {
            site.start_at(Time::from_nanos(epoch_ns));
        }
        println!("{}", handlers.worked_ns.load(Relaxed));
    }
    Ok(())
}

fn listen(site: &Site, index: usize) -> Result<std::net::TcpListener> {
    let socket = Socket::new(Domain::for_address(site.server), Type::STREAM, None)?;
    socket.set_reuse_port(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address(site, index).into())?;
    socket.listen(i32::MAX)?;
    Ok(socket.into())
}

async fn serve(listener: std::net::TcpListener, handlers: Arc<Handlers>) -> Result<()> {
    let incoming = TcpIncoming::from(tokio::net::TcpListener::from_std(listener)?);
    let server = Server::builder()
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES_MAX)
        // Under overload many calls are cancelled, which must not be taken for an attack.
        .http2_max_pending_accept_reset_streams(Some(usize::MAX));
    let service = ShardServer::from_arc(handlers);
    Ok(server.serve_with_incoming(service, incoming.with_nodelay(Some(true))).await?)
}

/// The same work as oncue's handlers do. A cache is a map in memory, with no log and no replica.
struct Handlers {
    worker: Arc<Worker>,
    worked_ns: AtomicU64,
    items: DashMap<[u8; 16], GetReply, FxBuildHasher>,
    writes: AtomicU64,
    blocking: bool,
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
        Self {
            worker: site.worker(index).into(),
            worked_ns: 0.into(),
            items,
            writes: 0.into(),
            blocking: std::env::var_os("X_BLOCKING").is_some(),
        }
    }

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
        if self.blocking {
            let worker = self.worker.clone();
            self.worked_ns.fetch_add(
                tokio::task::spawn_blocking(move || worker.spin(work_ns)).await.unwrap(),
                Relaxed,
            );
        } else {
            self.work(work_ns);
        }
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
