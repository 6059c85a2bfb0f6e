//! What an attached service's faults cost its neighbours, with the shipped limits.
//!
//!     cargo bench -p oncue-faults --bench isolation
//!
//! A host of two pinned cores has a victim, an attached neighbour and a linked one. Each gets
//! 10,000 calls a second, timed from when they were due. It needs five quiet cores.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use oncue::{Buffer, Config, Cores, Host, Outcome, Sink};
use oncue_faults::tenant::{self, LINKED, MISBEHAVE, NEIGHBOUR, VICTIM};
use oncue_faults::{Nodes, errand, now_ns};
use oncue_rig::{Launch, Network, Role};
use parking_lot::Mutex;

const NODE: &str = env!("CARGO_BIN_EXE_oncue-fault-node");
const FAULTS: [&str; 7] = ["none", "takeover", "crash", "freeze", "spin", "sleep", "scribble"];
const SERVICES: [&str; 3] = [VICTIM, NEIGHBOUR, LINKED];
const EVERY_NS: u64 = 100_000;

/// In calls to each service. The run goes on past a hung process's detachment and exit.
const WARM_UP: u64 = 5_000;
const FAULT_AT: u64 = 6_000;
const END: u64 = 30_000;

/// Each measured call's time. One that was not answered takes for ever.
#[derive(Default)]
struct Times(Mutex<Vec<u64>>);

impl Sink for Times {
    fn finish(&self, due_ns: u64, outcome: Outcome<Buffer>) {
        if due_ns != 0 {
            let took_ns = outcome.into_result().map_or(u64::MAX, |_| now_ns() - due_ns);
            self.0.lock().push(took_ns);
        }
    }
}

fn main() {
    let cpus = oncue_rig::usable_cores();
    let [.., host_a, host_b, caller_a, caller_b, generator] = cpus[..] else {
        return println!("this needs five cores");
    };
    println!("fault     service    over 2 ms or failed, of {}; p50 and p99.9 in µs", END - WARM_UP);
    for fault in FAULTS {
        let times = run(fault, [host_a, host_b], [caller_a, caller_b], generator);
        for (service, times) in SERVICES.iter().zip(times) {
            let mut times = times.0.lock();
            times.sort_unstable();
            let missed = times.iter().filter(|&&took_ns| took_ns > 2_000_000).count();
            let [p50, p999] = [500, 999].map(|rank| match times[times.len() * rank / 1000] {
                u64::MAX => "-".into(),
                took_ns => (took_ns / 1000).to_string(),
            });
            println!("{fault:9} {service:10} {missed:6} {p50:>6} {p999:>6}");
        }
    }
}

fn run(
    fault: &str,
    host_cpus: [usize; 2],
    own_cpus: [usize; 2],
    generator_cpu: usize,
) -> [Arc<Times>; 3] {
    let (network, mut nodes) = (Network::loopback(&[Role::Host; 2]).unwrap(), Nodes::default());
    let (address, socket) = (SocketAddr::new(network.nodes()[0].ip(), 7000), nodes.path("socket"));
    let pin = format!("--pin={},{}", host_cpus[0], host_cpus[1]);
    let landlord = Launch::new(NODE).args(["landlord", "--strict", &pin, &address.to_string()]);
    nodes.add(landlord.args([&socket]).pinned(&host_cpus));
    let [victim, neighbour] = [VICTIM, NEIGHBOUR].map(|name| {
        let launch = Launch::new(NODE).args(["tenant", name]).args([&socket]).pinned(&host_cpus);
        launch.args([&address.to_string(), "/dev/null"]).log_to("/dev/null")
    });
    let (first, _neighbour, mut _second) =
        (victim.spawn().unwrap(), neighbour.spawn().unwrap(), None);
    let config = Config::new((network.nodes()[1].ip(), 0).into());
    let host = Host::bind(Config { cores: Cores::Pinned(own_cpus.into()), ..config }).unwrap();
    let (host, times) = (host.start().unwrap(), <[Arc<Times>; 3]>::default());
    let (client, mut misbehaving) = (host.client(), Vec::new());
    let shard = client.shard(&[address]).unwrap();
    oncue_rig::keep_thread_to(&[generator_cpu]).unwrap();

    let start_ns = now_ns();
    for call in 0..END {
        let due_ns = start_ns + call * EVERY_NS;
        while now_ns() < due_ns {}
        match fault {
            _ if call != FAULT_AT => {}
            "none" => {}
            "takeover" => {
                _second = Some(std::thread::spawn({
                    let victim = victim.clone();
                    move || victim.spawn()
                }))
            }
            "freeze" => first.pause(),
            // Enough of them to reach every core.
            how => misbehaving.extend((0..8).map(|_| client.call(&shard, MISBEHAVE, how.into()))),
        }
        for (service, times) in SERVICES.into_iter().zip(&times) {
            let (request, token) =
                (errand::request(1, 100, 100), if call < WARM_UP { 0 } else { due_ns });
            client.start(&shard, tenant::read(service), request, times.clone(), token);
        }
    }
    std::thread::sleep(Duration::from_millis(50));
    times
}
