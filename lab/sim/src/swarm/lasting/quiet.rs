//! A caller starts patient calls to a shard of up to a dozen replicas, and then falls quiet.
//!
//! No later call wakes a session or pings a server, so only their own timers can end those that
//! are open, and they must do so soon after the faults have ended.

use std::time::Duration;

use anyhow::{Result, bail};
use oncue_proto::TIMEOUT_MAX;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::host::{METHODS, Order};
use super::network::Network;
use super::{between, millis, pause};

const CALLER: usize = 0;
const REPLICAS_MAX: usize = 12;

/// Each end looks at a request every second, and one may have to wait for the other's look.
const PROMPT: Duration = millis(2500);

pub(in crate::swarm) fn run(seed: u64, narrate: fn(std::fmt::Arguments)) -> Result<()> {
    let mut network = Network::new(seed, 1 + REPLICAS_MAX);
    let mut calls = Vec::new();
    for _ in 0..network.random.random_range(1..4) {
        calls.extend(offer(&mut network, narrate));
        pause(&mut network, millis(5))?;
        for _ in 0..network.random.random_range(1..4) {
            strike(&mut network, narrate);
            pause(&mut network, millis(5000))?;
        }
    }
    narrate(format_args!("{:?}: the faults end", network.now));
    network.heal();
    let healed_at = network.now;
    network.run_for(PROMPT)?;
    calls.retain(|&call| network.ending(call).is_none());
    let Some(&last) = calls.last() else {
        network.run_for(2 * TIMEOUT_MAX)?;
        return network.demand_nothing_held();
    };
    while calls.iter().any(|&call| network.ending(call).is_none())
        && network.now < healed_at + TIMEOUT_MAX
    {
        network.run_for(millis(100))?;
    }
    let (time, ending) = (network.now - healed_at, network.ending(last));
    bail!("{} calls outlasted the faults, by {time:?}; {last} ended as {ending:?}", calls.len())
}

fn offer(network: &mut Network, narrate: fn(std::fmt::Arguments)) -> Vec<usize> {
    let random = &mut network.random;
    let sizes = [8, 8, 8, 700, 2000, 60_000, 1 << 20];
    let [request_bytes, response_bytes] = [(); 2].map(|()| *sizes.choose(random).expect("some"));
    let order = Order {
        method: random.random_range(..METHODS.len()),
        request_bytes,
        response_bytes,
        timeout: *[millis(15_000), TIMEOUT_MAX].choose(random).expect("some"),
        wait: between(millis(1), millis(100), random) * u32::from(random.random_bool(0.3)),
    };
    // The most are beyond a session's credit.
    let most = ((8 << 20) / request_bytes.max(response_bytes)).min(1000);
    let calls = *[1, most / 8, most].choose(random).expect("some");
    let (mut hosts, is_spread) = (Vec::from_iter(1..network.hosts.len()), random.random());
    narrate(format_args!(
        "{:?}: {calls} calls to {} replicas: {order:?}",
        network.now,
        hosts.len()
    ));
    let call = |_| {
        if is_spread {
            hosts.shuffle(&mut network.random);
        }
        let shard = network.host(CALLER).shard_of(&hosts);
        network.call_shard(CALLER, shard, order)
    };
    (0..calls).map(call).collect()
}

fn strike(network: &mut Network, narrate: fn(std::fmt::Arguments)) {
    let share = *[0.2, 0.8, 1.0].choose(&mut network.random).expect("some");
    let hosts =
        Vec::from_iter((1..network.hosts.len()).filter(|_| network.random.random_bool(share)));
    let what = match network.random.random_range(0..6) {
        0 => {
            network.is_cut_off[CALLER] = true;
            "the caller is cut off".into()
        }
        1 => {
            hosts.iter().for_each(|&host| network.is_cut_off[host] = true);
            format!("{hosts:?} are cut off")
        }
        2 => {
            hosts.iter().for_each(|&host| network.restart(host));
            format!("{hosts:?} restart")
        }
        3 => {
            network.loss = share / 2.0;
            format!("{} of the datagrams are lost", network.loss)
        }
        4 => {
            let host = network.pick_any();
            network.datagram_bytes_max[host] =
                *[524, 1252].choose(&mut network.random).expect("some");
            format!("up to {} bytes reach host {host}", network.datagram_bytes_max[host])
        }
        _ => {
            network.heal();
            "all is healed".into()
        }
    };
    narrate(format_args!("{:?}: {what}", network.now));
}
