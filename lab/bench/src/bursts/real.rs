//! Bursts on real floating cores, over loopback, through the public API and with its defaults.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use oncue::{Buffer, Config, Cores, Host, Outcome, RawMethod, Shard};

use super::{Burst, Costs, FanOut, HostCosts, ROUND_PERIOD, ROUNDS, Round, SERVICES, TIMEOUT};
use crate::node::{Worker, compute_method, compute_service};
use crate::payload::Pattern;

/// A cost is the median of this many rounds.
const CALIBRATION_ROUNDS: usize = 15;

/// A caller and its leaves, all in this process.
struct Hosts {
    caller: Host,
    leaves: Vec<Host>,
    shards: Vec<Shard>,
    methods: [RawMethod; SERVICES.len()],
}

impl Hosts {
    fn start(burst: &Burst) -> Result<Self> {
        let leaf = |_| {
            let services = SERVICES.map(|name| compute_service(name, Worker::guest()));
            let binding = Host::bind(config(burst.leaf_cores))?;
            services.into_iter().fold(binding, |binding, it| binding.service(it)).start()
        };
        let leaves = (0..burst.leaves).map(leaf).collect::<Result<Vec<_>, _>>()?;
        let caller = Host::bind(config(burst.caller_cores))?.start()?;
        let shard = |shard| {
            let replicas = burst.replicas_of(shard).map(|leaf| leaves[leaf].address());
            caller.client().shard(&replicas.collect::<Vec<_>>())
        };
        let shards = (0..burst.leaves).map(shard).collect::<Result<_, _>>()?;
        Ok(Self { caller, leaves, shards, methods: SERVICES.map(compute_method) })
    }

    /// The requests are written before the clock starts and the answers are checked after it
    /// stops, since the oracle pays for neither.
    fn send(&self, burst: &Burst) -> Round {
        let requests: Vec<_> = burst.fan_outs.iter().map(write_requests).collect();
        let (client, started) = (self.caller.client(), Instant::now());
        assert_eq!(client.timeout(), TIMEOUT);
        let mut open = Vec::new();
        for (fan_out, (payloads, answers)) in burst.fan_outs.iter().zip(requests) {
            while started.elapsed() < Duration::from_nanos(fan_out.at_ns) {}
            let shards = (0..fan_out.calls).map(|call| &self.shards[burst.shard(call)]);
            let (method, started) = (self.methods[fan_out.service], Instant::now());
            open.push((started, client.fan_out(method, shards.zip(payloads)), answers));
        }
        let ended = open.into_iter().map(|(started, outcomes, answers)| {
            (pollster::block_on(outcomes), started.elapsed(), answers)
        });
        let mut round = Round::default();
        for (outcomes, latency, answers) in ended.collect::<Vec<_>>() {
            for (outcome, answer) in outcomes.into_iter().zip(answers) {
                round.note(latency, hole(outcome, answer));
            }
        }
        round
    }

    /// All the core time that the caller and the first leaf have used.
    fn used_ns(&self) -> [f64; 2] {
        let stats = [self.caller.stats(), self.leaves[0].stats()];
        stats.map(|it| (it.transport_ns + it.handlers_ns) as f64)
    }
}

fn config(cores: usize) -> Config {
    Config { cores: Cores::Floating(cores), ..Config::new(([127, 0, 0, 1], 0).into()) }
}

fn write_requests(fan_out: &FanOut) -> (Vec<Buffer>, Vec<Pattern>) {
    let write = |call| {
        let mut payload = Buffer::new();
        payload.resize(fan_out.request_bytes as usize, 0);
        let answer = fan_out.request(call).write(&mut payload);
        (payload, answer)
    };
    (0..fan_out.calls).map(write).unzip()
}

fn hole(outcome: Outcome<Buffer>, answer: Pattern) -> Option<String> {
    match outcome {
        Outcome::Response(Ok(body)) if answer.matches(&body) => None,
        Outcome::Response(Ok(_)) => Some("a wrong answer".into()),
        other => Some(format!("{other:?}")),
    }
}

/// Starts a burst's hosts, and sends it [`ROUNDS`] times. A later fan-out's latency is counted
/// until the earlier ones have ended too.
pub fn run_on_real_cores(burst: &Burst) -> Result<Vec<Round>> {
    let hosts = Hosts::start(burst)?;
    let round = |_| {
        sleep(ROUND_PERIOD - TIMEOUT);
        hosts.send(burst)
    };
    Ok((0..ROUNDS).map(round).collect())
}

/// Measures what the transport costs on this machine, with small bursts of calls that do no work.
pub fn measure_costs() -> Result<Costs> {
    const SMALL_BYTES: u32 = 16;
    const LARGE_BYTES: u32 = 60_000;
    let small = measure_call(200, SMALL_BYTES, SMALL_BYTES)?;
    let large_request = measure_call(30, LARGE_BYTES, SMALL_BYTES)?;
    let large_response = measure_call(30, SMALL_BYTES, LARGE_BYTES)?;
    let byte_ns = |large_ns: f64, small_ns| (large_ns - small_ns) / f64::from(LARGE_BYTES);
    Ok(Costs {
        caller: HostCosts {
            call_ns: small.caller_ns,
            sent_byte_ns: byte_ns(large_request.caller_ns, small.caller_ns),
            received_byte_ns: byte_ns(large_response.caller_ns, small.caller_ns),
        },
        leaf: HostCosts {
            call_ns: small.leaf_ns,
            sent_byte_ns: byte_ns(large_response.leaf_ns, small.leaf_ns),
            received_byte_ns: byte_ns(large_request.leaf_ns, small.leaf_ns),
        },
        one_way_ns: measure_call(1, SMALL_BYTES, SMALL_BYTES)?.latency_ns / 2.0,
        link_gbit: config(1).link_gbit,
    })
}

/// The core time for each call of a fan-out, and how long all of it took.
struct Measured {
    caller_ns: f64,
    leaf_ns: f64,
    latency_ns: f64,
}

fn measure_call(calls: usize, request_bytes: u32, response_bytes: u32) -> Result<Measured> {
    let fan_outs =
        vec![FanOut { at_ns: 0, service: 0, calls, work_ns: 0, request_bytes, response_bytes }];
    let burst = Burst { caller_cores: 1, leaves: 1, leaf_cores: 1, replicas: 1, fan_outs };
    let (hosts, mut samples) = (Hosts::start(&burst)?, Vec::new());
    for _ in 0..CALIBRATION_ROUNDS {
        let (before, round) = (hosts.used_ns(), hosts.send(&burst));
        sleep(TIMEOUT);
        let after = hosts.used_ns();
        let [caller_ns, leaf_ns] = [0, 1].map(|host| (after[host] - before[host]) / calls as f64);
        let latency_ns = round.slowest.as_nanos() as f64;
        samples.extend(round.is_whole().then_some(Measured { caller_ns, leaf_ns, latency_ns }));
    }
    ensure!(
        2 * samples.len() > CALIBRATION_ROUNDS,
        "even small bursts have holes; try again when the machine is idle"
    );
    let mut median = |figure: fn(&Measured) -> f64| {
        samples.sort_by(|a, b| figure(a).total_cmp(&figure(b)));
        figure(&samples[samples.len() / 2])
    };
    Ok(Measured {
        caller_ns: median(|it| it.caller_ns),
        leaf_ns: median(|it| it.leaf_ns),
        latency_ns: median(|it| it.latency_ns),
    })
}
