//! The transport alone, for hours: deadlines from 1 ms to 60 s, messages of every size, handlers
//! that outlive their callers, and hosts that die for good.
//!
//! Whatever the deadlines, the hosts that are left must serve every method soon after the faults
//! end. Once they are idle they must hold nothing, and no old state may come back.

mod host;
mod network;
pub(super) mod quiet;

use std::time::Duration;

use anyhow::{Result, ensure};
use oncue_proto::{Ending, MESSAGE_BYTES_MAX, Status, TIMEOUT_MAX};
use rand::Rng;
use rand::seq::IndexedRandom;

use self::host::{METHODS, Order};
use self::network::Network;
use super::Coverage;
use super::small_paths::SmallPaths;

/// The time after the faults in which whatever they started must end.
const RECOVERY: Duration = Duration::from_secs(4);

/// The period of a stamp of 32 bits, in microseconds.
const WRAP: Duration = Duration::from_micros(1 << 32);

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub(super) fn run(seed: u64, narrate: fn(std::fmt::Arguments)) -> Result<Coverage> {
    let mut network = Network::new(seed, 4);
    let (mut coverage, mut paths) = (Coverage::default(), SmallPaths::new(seed));
    for _ in 0..network.random.random_range(2..10) {
        let ends = [network.pick_living(), network.pick_any()];
        coverage.long_calls += offer(&mut network, ends, narrate);
        // Mostly in the middle of those calls, and at one of their ends.
        let longest = *[millis(5), millis(3000)].choose(&mut network.random).expect("some");
        pause(&mut network, longest)?;
        if let Some((host, bytes)) = paths.next_change(network.hosts.len()) {
            narrate(format_args!("{:?}: up to {bytes} bytes reach host {host}", network.now));
            network.datagram_bytes_max[host] = bytes;
        }
        let hosts = [ends[0], ends[1], ends[1], network.pick_living()];
        let host = *hosts.choose(&mut network.random).expect("some");
        coverage.deaths += u64::from(strike(&mut network, host, narrate));
        pause(&mut network, millis(3000))?;
    }
    if network.random.random_bool(0.1) {
        overload(&mut network, narrate)?;
    }
    narrate(format_args!("{:?}: the faults end", network.now));
    let healed_at = network.now;
    network.heal();
    network.run_for(RECOVERY)?;
    // Calls to the dead, and slow calls, may still be open.
    demand_service(&mut network)?;

    // A handler may start just before its deadline, and wait as long again.
    network.run_for(2 * TIMEOUT_MAX)?;
    network.demand_nothing_held()?;
    if network.random.random_bool(0.1) {
        demand_service_beside_a_slow_call(&mut network)?;
    }
    for wraps in 1..=2 {
        network.run_for(healed_at + wraps * WRAP - network.now)?;
        demand_service(&mut network)?;
    }
    strand(&mut network, narrate)?;
    Ok(Coverage { digest: network.digest, ..coverage })
}

/// More calls and faults, but the calls are a page's batches, which may end early for a silence.
fn strand(network: &mut Network, narrate: fn(std::fmt::Arguments)) -> Result<()> {
    for _ in 0..2 {
        let ends @ [from, to] = [network.pick_living(), network.pick_any()];
        let shard = &mut network.host(from).shards[to];
        *shard = shard.only(0, true).into();
        offer(network, ends, narrate);
        pause(network, millis(5))?;
        strike(network, to, narrate);
        pause(network, millis(100))?;
    }
    network.heal();
    network.run_for(RECOVERY + 2 * TIMEOUT_MAX)?;
    network.demand_nothing_held()
}

/// A time from `least` to `most`, of which each power of ten is as likely.
fn between(least: Duration, most: Duration, random: &mut impl Rng) -> Duration {
    least.mul_f64(most.div_duration_f64(least).powf(random.random()))
}

fn pause(network: &mut Network, longest: Duration) -> Result<()> {
    let time = between(Duration::from_micros(100), longest, &mut network.random);
    network.run_for(time)
}

/// Starts a page of like calls. Returns how many of them have over a second.
fn offer(network: &mut Network, [from, to]: [usize; 2], narrate: fn(std::fmt::Arguments)) -> u64 {
    let random = &mut network.random;
    let sizes = [8, 8, 8, 700, 2000, 60_000, 1 << 20, MESSAGE_BYTES_MAX];
    let [request_bytes, response_bytes] = [(); 2].map(|()| *sizes.choose(random).expect("some"));
    let timeout = between(millis(1), TIMEOUT_MAX, random);
    let order = Order {
        method: random.random_range(..METHODS.len()),
        request_bytes,
        response_bytes,
        timeout: *[timeout, timeout, millis(15_000), TIMEOUT_MAX].choose(random).expect("some"),
        wait: between(millis(1), TIMEOUT_MAX, random) * u32::from(random.random_bool(0.5)),
    };
    let most = ((80 << 20) / request_bytes.max(response_bytes)).min(200);
    let calls = *[1, most / 8, most].choose(random).expect("some");
    narrate(format_args!("{:?}: {calls} calls from {from} to {to}: {order:?}", network.now));
    (0..calls).for_each(|_| _ = network.call(from, to, order));
    if order.timeout > millis(1000) { calls as u64 } else { 0 }
}

/// Offers five times what a host can do, until it restarts. So nobody hears the overload end.
fn overload(network: &mut Network, narrate: fn(std::fmt::Arguments)) -> Result<()> {
    let (from, to) = (network.pick_living(), network.pick_living());
    narrate(format_args!("{:?}: host {from} overloads host {to}", network.now));
    network.host(to).slowdown = Duration::from_micros(100);
    for _ in 0..10_000 {
        network.call(from, to, prompt(0, 8));
        network.run_for(Duration::from_micros(20))?;
    }
    network.restart(to);
    Ok(())
}

/// Makes a fault. Returns whether a host has died for good.
fn strike(network: &mut Network, host: usize, narrate: fn(std::fmt::Arguments)) -> bool {
    let living = network.living().count();
    let (choice, now) = (network.random.random_range(0..7), network.now);
    let what = match choice {
        _ if network.hosts[host].is_none() => return false,
        0 | 1 if living > 2 => {
            network.hosts[host] = None;
            narrate(format_args!("{now:?}: host {host} dies for good"));
            return true;
        }
        2 => {
            network.restart(host);
            "restarts"
        }
        3 => {
            network.is_cut_off[host] ^= true;
            "is cut off, or no longer"
        }
        4 => {
            network.loss = *[0.0, 0.01, 0.2].choose(&mut network.random).expect("some");
            "sees the rate of loss change"
        }
        5 => {
            network.host(host).slowdown = between(millis(1), millis(200), &mut network.random);
            "has slow handlers"
        }
        _ => {
            network.cancel_calls_of(host);
            "gives its calls up"
        }
    };
    narrate(format_args!("{now:?}: host {host} {what}"));
    false
}

/// Every host that is left serves every method to every other, within the default timeout.
fn demand_service(network: &mut Network) -> Result<()> {
    let living: Vec<_> = network.living().collect();
    for (&from, &to) in living.iter().flat_map(|from| living.iter().map(move |to| (from, to))) {
        for method in 0..METHODS.len() {
            // Its own calls that are still open may rightly have used up its share.
            if from == to || network.is_waiting_for_much(from, to, method) {
                continue;
            }
            demand_answer(network, [from, to], prompt(method, 8))?;
            demand_answer(network, [from, to], prompt(method, 100_000))?;
        }
    }
    Ok(())
}

/// The answers come to more than a caller's share of memory.
fn demand_service_beside_a_slow_call(network: &mut Network) -> Result<()> {
    let (from, to) = (network.pick_living(), network.pick_living());
    let patient = |order| Order { timeout: TIMEOUT_MAX, ..order };
    network.call(from, to, Order { wait: TIMEOUT_MAX / 2, ..patient(prompt(0, 8)) });
    let order = Order { response_bytes: 60_000, ..patient(prompt(1, 8)) };
    (0..1200).try_for_each(|_| demand_answer(network, [from, to], order))
}

/// An echo, with the default timeout.
fn prompt(method: usize, bytes: usize) -> Order {
    let (timeout, wait) = (millis(20), Duration::ZERO);
    Order { method, request_bytes: bytes, response_bytes: bytes, timeout, wait }
}

/// Within the default timeout, whatever the call's own.
fn demand_answer(network: &mut Network, [from, to]: [usize; 2], order: Order) -> Result<()> {
    let (call, by) = (network.call(from, to, order), network.now + millis(20));
    while network.ending(call).is_none() && network.now < by {
        network.run_for(millis(1))?;
    }
    let (now, ending) = (network.now, network.ending(call));
    ensure!(
        matches!(ending, Some(Ending::Response(Status::Ok, _))),
        "{now:?}: after the faults, {order:?} from {from} to {to} ended as {ending:?}"
    );
    Ok(())
}
