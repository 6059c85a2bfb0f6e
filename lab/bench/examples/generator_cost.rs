//! What the load generator itself spends on a call, without the transport.
//!
//! `cargo run --release -p oncue-bench --example generator_cost`

use std::hint::black_box;
use std::time::Instant;

use oncue_bench::plan::{Arrivals, Operation, PRELOADED, Plan, Size};

const CALLS: u32 = 2_000_000;

fn main() -> anyhow::Result<()> {
    let workload = include_str!("../../../workloads/peak.toml").parse()?;
    let plan = Plan::new(workload, Size { servers: 1, shards: 1, cores: 16, whole_pages: false });
    let (arrivals, mut bytes) = (Arrivals::new(&plan, 0, 1.0), vec![0; 1 << 20]);
    for (label, with_payloads) in [("drawing", false), ("drawing, writing and checking", true)] {
        let (started, mut due_ns, mut calls) = (Instant::now(), 0, Vec::new());
        for _ in 0..CALLS {
            let (next_ns, mut random) = arrivals.advance(&plan, due_ns);
            arrivals.draw_calls(&plan, due_ns, &mut random, &mut calls);
            let call = black_box(calls.pop());
            due_ns = next_ns;
            let expected = match call.filter(|_| with_payloads).map(|call| call.operation) {
                Some(Operation::Compute(request)) => {
                    request.write(&mut bytes[..request.body.bytes])
                }
                Some(Operation::Read(key, _) | Operation::Write(key)) => plan.value(key, PRELOADED),
                None => continue,
            };
            black_box(expected.matches(black_box(&bytes[..expected.bytes])));
        }
        println!("{label}: {:?} a call", started.elapsed() / CALLS);
    }
    Ok(())
}
