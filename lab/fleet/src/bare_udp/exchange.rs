//! Both ends of an exchange of bytes. Each datagram names its batch, and says how many datagrams
//! the request has and how large the response is.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::sys::socket::{setsockopt, sockopt};
use oncue_bench::measure::Latencies;
use serde_json::{Value, json};

use crate::pages::Page;

const DATAGRAM_BYTES: usize = 1472;
const HEADER_BYTES: usize = size_of::<Header>();
const PAYLOAD_BYTES: usize = DATAGRAM_BYTES - HEADER_BYTES;
/// As a host's.
const SOCKET_BYTES: usize = 4 << 20;
/// Requests that lack a datagram are forgotten at this many.
const OPEN_REQUESTS_MAX: usize = 1 << 20;
/// A batch counts as lost if it is this late after the last page.
const PATIENCE: Duration = Duration::from_millis(500);
/// By how much the SLO gives a page longer than a call.
const PAGE_MARGIN_NS: u64 = 3_000_000;

type Header = [u32; 3];

pub(crate) fn serve(listen: SocketAddr) -> Result<()> {
    let (socket, mut open) = (bind(listen)?, HashMap::new());
    loop {
        let (header @ [batch, datagrams, response_bytes], caller) = receive(&socket)?;
        let count = open.remove(&(caller, batch)).unwrap_or(0) + 1;
        if count == datagrams {
            send(&socket, caller, header, response_bytes as usize)?;
        } else if open.len() < OPEN_REQUESTS_MAX {
            open.insert((caller, batch), count);
        } else {
            open.clear();
        }
    }
}

/// Sends each page when it is due, and reports with the fields of `oncue bench`.
pub(crate) fn call(pages: &[Page], servers: &[SocketAddr], limit_ns: u64) -> Result<Value> {
    let socket = bind((Ipv4Addr::UNSPECIFIED, 0).into())?;
    socket.set_read_timeout(Some(PATIENCE))?;
    let batches = pages.iter().flat_map(|page| page.batches.iter().map(|it| (page.due_ns, it)));
    let batches = Vec::from_iter(batches);
    let mut missing = Vec::from_iter(batches.iter().map(|(_, it)| datagrams(it.response_bytes)));
    let (mut latencies_ns, started) = (vec![u64::MAX; batches.len()], Instant::now());
    thread::scope(|scope| {
        let sender = scope.spawn(|| {
            (0..).zip(&batches).try_for_each(|(number, &(due_ns, batch))| {
                thread::sleep(Duration::from_nanos(due_ns).saturating_sub(started.elapsed()));
                let header = [number, datagrams(batch.request_bytes), batch.response_bytes as u32];
                send(&socket, servers[batch.server], header, batch.request_bytes)
            })
        });
        while !sender.is_finished() {
            while let Ok(([number, ..], _)) = receive(&socket) {
                let number = number as usize;
                missing[number] = missing[number].wrapping_sub(1);
                if missing[number] == 0 {
                    latencies_ns[number] = started.elapsed().as_nanos() as u64 - batches[number].0;
                }
            }
        }
        sender.join().expect("sending does not panic")
    })?;
    Ok(report(pages, &latencies_ns, limit_ns))
}

/// A lost batch's latency is `u64::MAX`.
fn report(pages: &[Page], mut latencies_ns: &[u64], limit_ns: u64) -> Value {
    let mut answered = Latencies::default();
    let (mut offered, mut in_time, mut measured, mut whole) = (0, 0, 0, 0);
    for page in pages {
        let own = latencies_ns.split_off(..page.batches.len()).expect("each batch has one");
        if !page.is_measured {
            continue;
        }
        measured += 1;
        whole += u32::from(own.iter().all(|&it| it <= limit_ns + PAGE_MARGIN_NS));
        for (batch, &latency_ns) in page.batches.iter().zip(own) {
            offered += batch.calls;
            in_time += if latency_ns <= limit_ns { batch.calls } else { 0 };
            if latency_ns < u64::MAX {
                (0..batch.calls).for_each(|_| answered.record(latency_ns));
            }
        }
    }
    json!({
        "offered": offered,
        "responses": answered.count(),
        "within_slo": in_time as f64 / offered as f64,
        "pages_whole_5ms": f64::from(whole) / f64::from(measured),
        "latency_us": answered.quantiles(offered),
    })
}

fn bind(address: SocketAddr) -> Result<UdpSocket> {
    let socket = UdpSocket::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    setsockopt(&socket, sockopt::RcvBufForce, &SOCKET_BYTES)
        .and_then(|()| setsockopt(&socket, sockopt::SndBufForce, &SOCKET_BYTES))
        .context("cannot enlarge the socket's buffers; run as root")?;
    Ok(socket)
}

fn datagrams(bytes: usize) -> u32 {
    bytes.div_ceil(PAYLOAD_BYTES).max(1) as u32
}

fn send(socket: &UdpSocket, to: SocketAddr, header: Header, bytes: usize) -> Result<()> {
    let mut datagram = [0; DATAGRAM_BYTES];
    datagram[..HEADER_BYTES].copy_from_slice(header.map(u32::to_le_bytes).as_flattened());
    for sent in (0..bytes.max(1)).step_by(PAYLOAD_BYTES) {
        socket.send_to(&datagram[..HEADER_BYTES + PAYLOAD_BYTES.min(bytes - sent)], to)?;
    }
    Ok(())
}

fn receive(socket: &UdpSocket) -> Result<(Header, SocketAddr)> {
    let mut datagram = [0; DATAGRAM_BYTES];
    let (_, from) = socket.recv_from(&mut datagram)?;
    Ok((std::array::from_fn(|word| u32::from_le_bytes(datagram.as_chunks().0[word])), from))
}
