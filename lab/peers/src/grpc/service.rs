//! One service's process: an ordinary tonic server.

use std::io::{self, stdin};
use std::net::SocketAddr;

use anyhow::{Context, Result};
use oncue::Time;
use oncue_bench::peer::Site;
use tokio::net::TcpSocket;
use tonic::transport::{Server, server::TcpIncoming};

use super::handlers::Handlers;
use super::messages::shard_server::ShardServer;
use super::{FRAME_BYTES_MAX, WINDOW_BYTES, address};

/// All senders connect at once.
const LISTEN_BACKLOG: u32 = 4096;

/// Takes its orders from standard input, and serves until that ends.
pub fn service_main() -> Result<()> {
    let mut lines = stdin().lines();
    let orders = lines.next().context("`oncue bench` starts this command; run that instead")??;
    let (site, index): (Site, usize) = serde_json::from_str(&orders)?;
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(site.cores).enable_all().build()?;
    // They last as long as the process, so a batch's tasks can borrow them.
    let handlers: &_ = Box::leak(Box::new(Handlers::new(&site, index)));
    let listener = runtime.block_on(async { listen(address(site.servers[site.index], index)) })?;
    runtime.spawn(serve(listener, handlers));
    oncue_rig::keep_thread_to(&site.spare_cores)?;
    for line in lines {
        if let Some(epoch_ns) = serde_json::from_str(&line?)? {
            site.start_at(Time::from_nanos(epoch_ns));
        }
        println!("{}", handlers.worked_ns());
    }
    Ok(())
}

fn listen(address: SocketAddr) -> io::Result<TcpIncoming> {
    let socket = TcpSocket::new_v4()?;
    socket.bind(address)?;
    Ok(TcpIncoming::from(socket.listen(LISTEN_BACKLOG)?).with_nodelay(Some(true)))
}

async fn serve(incoming: TcpIncoming, handlers: &'static Handlers) -> Result<()> {
    let server = Server::builder()
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES_MAX)
        // Under overload many calls are cancelled, which must not be taken for an attack.
        .http2_max_pending_accept_reset_streams(Some(usize::MAX));
    let service = ShardServer::new(handlers).max_decoding_message_size(usize::MAX);
    Ok(server.serve_with_incoming(service, incoming).await?)
}
