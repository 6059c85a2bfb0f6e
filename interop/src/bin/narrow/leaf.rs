//! A leaf, which is the same on both transports but for a few lines.

use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use nix::time::ClockId;
use oncue::Host;
use oncue_interop::narrow::leaf_server::{Leaf, LeafServer};
use oncue_interop::narrow::{Hits, Query};
use oncue_interop::{DESCRIPTORS, config};
use oncue_tonic::Schema;
use tonic::transport::server::{Server, TcpIncoming};
use tonic::{Request, Response, Status};

use crate::{Transport, cpu_time};

static HANDLERS_NS: AtomicU64 = AtomicU64::new(0);

struct Searcher;

#[tonic::async_trait]
impl Leaf for Searcher {
    async fn search(&self, query: Request<Query>) -> Result<Response<Hits>, Status> {
        let work = Duration::from_micros(query.get_ref().work_us.into());
        let (started, mut spent) = (cpu_time(ClockId::CLOCK_THREAD_CPUTIME_ID), Duration::ZERO);
        while spent < work {
            spent = cpu_time(ClockId::CLOCK_THREAD_CPUTIME_ID) - started;
        }
        HANDLERS_NS.fetch_add(spent.as_nanos() as u64, Relaxed);
        Ok(Response::new(hits_for(query.get_ref())))
    }
}

/// A message of 100 bytes.
pub(crate) fn hits_for(query: &Query) -> Hits {
    let mut documents = query.terms.repeat(3);
    documents.truncate(98);
    Hits { documents }
}

/// Prints its address, and then for each line of input its CPU time in all and in handlers.
pub(crate) fn serve(transport: Transport, secret_file: &Path) -> Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let _entered = runtime.enter();
    let (address, _host) = match transport {
        Transport::Http2 => {
            let incoming = TcpIncoming::bind("127.0.0.1:0".parse()?)?.with_nodelay(Some(true));
            let address = incoming.local_addr()?;
            let server = Server::builder().add_service(LeafServer::new(Searcher));
            tokio::spawn(server.serve_with_incoming(incoming));
            (address, None)
        }
        Transport::Oncue => {
            let service = Schema::new(DESCRIPTORS)?.service(LeafServer::new(Searcher))?;
            let host = Host::bind(config(secret_file)?)?.service(service).start()?;
            (host.address(), Some(host))
        }
    };
    println!("listening on {address}");
    for _ in std::io::stdin().lines() {
        let all_ns = cpu_time(ClockId::CLOCK_PROCESS_CPUTIME_ID).as_nanos();
        println!("{all_ns},{}", HANDLERS_NS.load(Relaxed));
    }
    Ok(())
}
