//! What the protocol alone costs each end for a small read, with no kernel and no cipher:
//! `cargo run --release -p oncue-proto --example call_cost`.
//!
//! One lane sends pages of 64 calls, spread over more and more servers. Its memory stays in the
//! cache, and no other core shares it, so a real host pays more.

use std::sync::Arc;
use std::time::{Duration, Instant};

use oncue_proto::*;

const READ: MethodId = MethodId::new("service", "read");
const CALLS: usize = 64;
const PAGES: usize = 2001;

/// Any number of cores, all idle.
struct Idle;

#[rustfmt::skip]
impl Workers for Idle {
    fn find(&self, _: MethodId, is_write: bool) -> Option<Target> {
        Some(Target { service: 0, method: 0, is_write })
    }
    fn catalogue(&self) -> String { String::new() }
    fn start_in(&self, _: Target, _: Commitment) -> Duration { Duration::ZERO }
    fn soonest_start_in(&self, _: Target) -> Duration { Duration::ZERO }
    fn cost(&self, _: Target) -> Duration { Duration::from_micros(1) }
    fn is_brief(&self, _: Target) -> bool { true }
    fn interval(&self, _: Target) -> Duration { Duration::ZERO }
    fn fullness(&self, _: Target) -> Option<f32> { Some(0.0) }
    fn claim(&self, lane: usize, target: Target, commitment: Commitment) -> Claim {
        Claim { lane, target, commitment, requests: 1, cost_ns: 0 }
    }
    fn resize(&self, _: &mut Claim, _: u32) {}
    fn release(&self, _: Claim) {}
}

/// Datagrams back to back, and each one's server and length.
#[derive(Default)]
struct Wire {
    bytes: Vec<u8>,
    datagrams: Vec<(usize, usize)>,
}

impl Wire {
    fn fill(&mut self, machine: &mut impl Machine, now: Time, transmit: &mut Transmit) {
        machine.handle_timers(now);
        while machine.poll_transmit(now, transmit) {
            self.bytes.extend_from_slice(transmit.bytes());
            let server = transmit.remote.port().into();
            self.datagrams.extend(transmit.datagrams().map(|it| (server, it.len())));
        }
    }

    fn drain(&mut self, at: Time, mut take: impl FnMut(usize, Arrival, &[u8])) -> usize {
        let mut rest = &self.bytes[..];
        for (server, length) in self.datagrams.drain(..) {
            let remote = ([10, 0, 0, 1], server as u16).into();
            let datagram = rest.split_off(..length).expect("it was put there");
            take(server, Arrival { remote, local: None, at, has_more: false }, datagram);
        }
        self.bytes.drain(..).len()
    }
}

fn main() {
    println!("calls a batch  caller ns  server ns  header bytes, both ways");
    for servers in [64, 32, 8, 1] {
        let ([caller_ns, server_ns], bytes) = measure(servers);
        println!("{:13}  {caller_ns:9}  {server_ns:9}  {bytes:12}", CALLS / servers);
    }
}

/// The median cost of a call at each end, and the bytes that it takes besides its messages.
fn measure(count: usize) -> ([usize; 2], usize) {
    let (settings, request, response) = (Settings::default(), [1; 48], [2; 64]);
    let link = || Arc::new(Downlink::new(&settings, 1));
    let origin = Arc::new(Origin::new(&settings, None, link()));
    let route = |port| Arc::new(Route::new(([10, 0, 0, 2], port as u16).into(), 0, 0));
    let shard = |port| Arc::new(Replicas::new(Arc::clone(&origin), [route(port)]));
    let shards = Vec::from_iter((0..count).map(shard));
    let server = |seed| Server::new(settings, 0, Arc::new(Idle), link(), [seed as u8; 32]);
    let mut servers = Vec::from_iter((0..count).map(server));
    let mut caller = Caller::new(settings, 0, [255; 32]);
    let (mut wire, mut transmit) = (Wire::default(), Transmit::default());
    let (mut now, mut times, mut bytes) = (Time::ZERO, [Vec::new(), Vec::new()], 0);
    for _ in 0..PAGES {
        now = now + Duration::from_millis(1);
        let began = Instant::now();
        for call in 0..CALLS {
            caller.start(now, read(&shards[call % count], &request, now), ());
        }
        wire.fill(&mut caller, now, &mut transmit);

        let (sent, later) = (Instant::now(), now + Duration::from_micros(25));
        bytes = wire.drain(later, |server, arrival, datagram| {
            servers[server].handle_datagram(later, arrival, datagram);
        });
        for server in &mut servers {
            while let Some(job) = server.poll_job() {
                server.answer(
                    later,
                    job.requests[0].handle,
                    Answer::Response(Status::Ok, response[..].into()),
                );
            }
            wire.fill(server, later, &mut transmit);
        }

        let (answered, last) = (Instant::now(), now + Duration::from_micros(50));
        bytes += wire.drain(last, |_, arrival, it| caller.handle_datagram(last, arrival, it));
        let endings = std::iter::from_fn(|| caller.poll_ending());
        assert_eq!(endings.filter(|(_, it)| matches!(it, Ending::Response(..))).count(), CALLS);
        times[0].push(sent - began + answered.elapsed());
        times[1].push(answered - sent);
    }
    let median = |mut times: Vec<Duration>| {
        times.sort_unstable();
        times[PAGES / 2].as_nanos() as usize / CALLS
    };
    (times.map(median), bytes / CALLS - request.len() - response.len())
}

fn read(shard: &Arc<Replicas>, request: &[u8], now: Time) -> Call {
    Call {
        replicas: Arc::clone(shard),
        first_replica: 0,
        stripe: 0,
        siblings: 0,
        method: READ,
        is_write: false,
        payload: request.into(),
        is_traced: false,
        started_at: now,
        deadline: now + Duration::from_millis(20),
        priority: 0,
        may_hedge: true,
        may_retry: true,
    }
}
