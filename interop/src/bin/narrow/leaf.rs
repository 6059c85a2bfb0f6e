//! A leaf, which is the same behind every interface but for a few lines.

use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use nix::time::ClockId;
use oncue::{AttachConfig, Attachable, Attachment, Host, Service};
use oncue_interop::narrow::leaf_server::{Leaf, LeafServer};
use oncue_interop::narrow::{AllHits, Hits, Queries, Query};
use oncue_interop::{DESCRIPTORS, config};
use oncue_tonic::Schema;
use tonic::transport::server::{Server, TcpIncoming};
use tonic::{Request, Response, Status};

use crate::{Interface, cpu_time};

pub(crate) const SERVICE: &str = "leaf";

static HANDLERS_NS: AtomicU64 = AtomicU64::new(0);

struct Searcher;

#[tonic::async_trait]
impl Leaf for Searcher {
    async fn search(&self, query: Request<Query>) -> Result<Response<Hits>, Status> {
        Ok(Response::new(search(query.get_ref())))
    }

    async fn search_all(&self, queries: Request<Queries>) -> Result<Response<AllHits>, Status> {
        Ok(Response::new(AllHits { all: queries.get_ref().all.iter().map(search).collect() }))
    }
}

fn search(query: &Query) -> Hits {
    let work = Duration::from_micros(query.work_us.into());
    let (started, mut spent) = (cpu_time(ClockId::CLOCK_THREAD_CPUTIME_ID), Duration::ZERO);
    while spent < work {
        spent = cpu_time(ClockId::CLOCK_THREAD_CPUTIME_ID) - started;
    }
    HANDLERS_NS.fetch_add(spent.as_nanos() as u64, Relaxed);
    let mut documents = query.terms.clone();
    documents.resize(query.document_bytes as usize, 0);
    Hits { documents }
}

/// Prints its address, and then for each line of input its CPU time in all and in handlers, its
/// sends, and the requests that it admitted and then found too late.
pub(crate) fn serve(interface: Interface, secret_file: &Path) -> Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let _entered = runtime.enter();
    let (address, host) = if let Interface::Http2 | Interface::Batched = interface {
        let incoming = TcpIncoming::bind("127.0.0.1:0".parse()?)?.with_nodelay(Some(true));
        let address = incoming.local_addr()?;
        let server = Server::builder().add_service(LeafServer::new(Searcher));
        tokio::spawn(server.serve_with_incoming(incoming));
        (address, None)
    } else {
        let host = start_host(interface, secret_file)?;
        (host.address(), Some(host))
    };
    println!("listening on {address}");
    for _ in std::io::stdin().lines() {
        let all_ns = cpu_time(ClockId::CLOCK_PROCESS_CPUTIME_ID).as_nanos();
        let stats = host.as_ref().map(Host::stats).unwrap_or_default();
        let (sends, late) = (stats.sends, stats.refused_after_admission);
        println!("{all_ns},{},{sends},{late}", HANDLERS_NS.load(Relaxed));
    }
    Ok(())
}

fn start_host(interface: Interface, secret_file: &Path) -> Result<Host> {
    let (binding, service) = (Host::bind(config(secret_file)?)?, Service::new(SERVICE));
    let method = interface.method();
    let service = match interface {
        Interface::Oncue => Schema::new(DESCRIPTORS)?.service(LeafServer::new(Searcher))?,
        Interface::PageAsync => service.handle_async(method, async |_, query| Ok(search(&query))),
        _ => service.handle(method, |_, query| Ok(search(&query))),
    };
    let (Interface::Attached | Interface::GatheredAttached) = interface else {
        return Ok(binding.service(service).start()?);
    };
    // It is in its host's process, so that one clock counts the CPU time of both.
    let socket = secret_file.with_extension(std::process::id().to_string());
    let attachment = Attachment::to(&socket);
    let host =
        binding.attachments(AttachConfig::new(socket, [Attachable::new(SERVICE)])).start()?;
    std::thread::spawn(move || attachment.serve(service).expect("the host takes it"));
    Ok(host)
}
