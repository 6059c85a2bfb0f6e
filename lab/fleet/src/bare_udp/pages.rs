//! A plan's pages, as the bytes that go to each server and come back.

use oncue_bench::plan::{Arrivals, Call, Operation, PRELOADED, Placement, Plan};
use rand::Rng;
use rand::seq::SliceRandom;

/// As many as a visiting builder has cores, so that a seed gives the same pages.
const STREAMS: u64 = 3;
const PING_EVERY_NS: u64 = 5_000_000;

pub(crate) struct Page {
    pub(crate) due_ns: u64,
    /// False in the warm-up.
    pub(crate) is_measured: bool,
    pub(crate) batches: Vec<Batch>,
}

/// Calls of a page that go to one server together.
#[derive(Default)]
pub(crate) struct Batch {
    pub(crate) server: usize,
    pub(crate) calls: u64,
    pub(crate) request_bytes: usize,
    pub(crate) response_bytes: usize,
}

pub(crate) fn pings(servers: usize, seconds: f64) -> Vec<Page> {
    let ping = |number| Page {
        due_ns: number * PING_EVERY_NS,
        is_measured: true,
        batches: vec![Batch { server: number as usize % servers, calls: 1, ..Batch::default() }],
    };
    (0..(seconds * 1e9) as u64 / PING_EVERY_NS).map(ping).collect()
}

pub(crate) fn draw(plan: &Plan, placement: &Placement, calls_max: u64) -> Vec<Page> {
    let (mut pages, mut calls) = (Vec::new(), Vec::new());
    for stream in 0..STREAMS {
        let arrivals = Arrivals::new(plan, stream, 1.0 / STREAMS as f64);
        let mut due_ns = arrivals.first_ns(plan);
        while due_ns < plan.end_ns() {
            let (next_ns, mut random) = arrivals.advance(plan, due_ns);
            let _id: u64 = random.random();
            if arrivals.keeps_page(plan, due_ns, &mut random) {
                plan.draw_page(due_ns, &mut random, &mut calls);
                let batches = gather(plan, placement, &calls, calls_max, &mut random);
                pages.push(Page { due_ns, is_measured: due_ns >= plan.measure_from_ns(), batches });
            }
            due_ns = next_ns;
        }
    }
    pages.sort_by_key(|page| page.due_ns);
    pages
}

/// A call joins a batch that goes to one of its replicas anyway, so a page touches few servers.
fn gather(
    plan: &Plan,
    placement: &Placement,
    calls: &[Call],
    calls_max: u64,
    random: &mut impl Rng,
) -> Vec<Batch> {
    let first_calls = placement.first_calls(plan.workload.seed);
    let mut batches =
        Vec::from_iter((0..placement.servers).map(|server| Batch { server, ..Batch::default() }));
    let mut full = Vec::new();
    for call in calls {
        let value_bytes = |key| plan.value(key, PRELOADED).bytes;
        let (request_bytes, response_bytes) = match call.operation {
            Operation::Read(key, _) => (key.name().len(), value_bytes(key)),
            Operation::Write(key) => (key.name().len() + value_bytes(key), 0),
            Operation::Compute(request) => (request.body.bytes, request.response_bytes as usize),
        };
        let mut readers = first_calls(&plan.workload.services[call.service], call.shard);
        let near = if readers.near > 0 { readers.near } else { readers.servers.len() };
        let replicas = &mut readers.servers[..near];
        replicas.shuffle(random);
        let server = replicas.iter().copied().find(|&server| batches[server].calls > 0);
        let batch = &mut batches[server.unwrap_or(replicas[0])];
        if batch.calls == calls_max {
            full.push(std::mem::replace(batch, Batch { server: batch.server, ..Batch::default() }));
        }
        batch.calls += 1;
        batch.request_bytes += request_bytes;
        batch.response_bytes += response_bytes;
    }
    batches.retain(|batch| batch.calls > 0);
    batches.extend(full);
    batches.shuffle(random);
    batches
}
