//! The first replicas of a whole page's calls: few servers, and none of them loaded.
//!
//! Every server that a page touches costs its builder a send, and sends are what limit a builder.
//! So this is a greedy set cover: a call goes to a server that the page touches anyway, or else to
//! the one that could take most of the calls that are left. Two rules keep that from loading one:
//!
//! - A replica is *eligible* with the chance `its weight / the best replica's weight`. The draw is
//!   made once for each server and page.
//! - A server is given at most `log2(servers within the page's reach) / 2` calls in this way, and
//!   none if the page has a call for each of them, since it then touches most of them anyway.
//!
//! A call with no such replica goes to the one with the least `(calls so far + a draw) / weight`,
//! which deals each service's calls out in proportion to the weights. On a small cluster that is
//! all of them.
//!
//! A lane is one core at each end. So on a small cluster each page starts with one of two
//! lanes, and takes the next for every [`STRIPE_CALLS`] to one server, up to as many as that has.

use std::cmp::Reverse;
use std::ptr;
use std::sync::atomic::Ordering::Relaxed;

use rand::Rng;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::route::Class;
use super::{Call, Route};
use crate::Time;
use crate::tuning::STRIPE_CALLS;

/// The services of a page beyond this many share their counts, which only blurs the dealing.
const SERVICES_MAX: usize = 8;

/// Chooses each call's first replica, and puts the calls in the order in which they should start.
/// The largest requests go first, since they wait for a grant and so have more trips to make.
pub fn plan_page<T>(now: Time, calls: &mut [(Call, T)], random: &mut impl Rng) {
    calls.sort_by_key(|(call, _)| Reverse(call.payload.len()));
    let (mut servers, candidates) = find_candidates(now, calls, random);
    let calls_max = if calls.len() < servers.len() { servers.len().ilog2() / 2 } else { 0 };
    let first_stripe = if calls_max == 0 { random.random::<bool>().into() } else { 0 };
    let (mut rest, mut services) = (&candidates[..], Vec::new());
    let mut places = Vec::with_capacity(calls.len());
    // From the last, so that the few large calls choose among the servers of the many small ones.
    for (call, _) in calls.iter_mut().rev() {
        call.started_at = now;
        let own = rest.split_off(rest.len() - call.replicas.routes.len()..);
        let own = own.expect("each replica is a candidate");
        let service = place_of(&mut services, call.method.service) % SERVICES_MAX;
        let preferred = call.replicas.preferred_if_present(now);
        call.first_replica = preferred.unwrap_or_else(|| choose(own, &servers, service, calls_max));
        own.iter().for_each(|it| servers[it.server as usize].calls_in_reach -= 1);
        let server = &mut servers[own[call.first_replica].server as usize];
        let lanes = call.replicas.routes[call.first_replica].lanes.load(Relaxed);
        call.stripe = ((first_stripe + server.calls / STRIPE_CALLS) % u32::from(lanes)) as u8;
        server.calls += 1;
        server.calls_of_service[service] += 1.0;
        places.push((own[call.first_replica].server as usize, service));
    }
    for ((call, _), (server, service)) in calls.iter_mut().rev().zip(places) {
        call.siblings = (servers[server].calls_of_service[service] - 1.0) as u8;
    }
}

/// A server within the page's reach.
#[derive(Default)]
struct Server {
    /// The calls that it could take, of those that have no replica yet.
    calls_in_reach: u32,
    calls: u32,
    calls_of_service: [f32; SERVICES_MAX],
    /// From 0 to 1.
    draw: f32,
}

/// One replica of one call.
struct Candidate {
    server: u32,
    class: Class,
    weight: f32,
}

/// The servers within reach, and each call's replicas in order.
fn find_candidates<T>(
    now: Time,
    calls: &[(Call, T)],
    random: &mut impl Rng,
) -> (Vec<Server>, Vec<Candidate>) {
    let replicas = || {
        calls.iter().flat_map(|(call, _)| call.replicas.routes.iter().map(move |it| (call, &**it)))
    };
    // In a large fleet each route is a cache miss. In a loop this short, many are under way at
    // once.
    let judge = |(call, route): (&Call, &Route)| Candidate {
        server: 0,
        class: route.class(now, call.rank()),
        weight: route.weight(now, call.method.service),
    };
    let mut candidates = Vec::with_capacity(3 * calls.len());
    replicas().map(judge).for_each(|candidate| candidates.push(candidate));

    // An origin has one route to each server, so a route's address in memory names the server.
    let mut servers = Vec::with_capacity(candidates.len());
    let mut server_of_route = FxHashMap::with_capacity_and_hasher(candidates.len(), FxBuildHasher);
    for ((_, route), candidate) in replicas().zip(&mut candidates) {
        candidate.server = *server_of_route.entry(ptr::from_ref(route)).or_insert_with(|| {
            servers.push(Server { draw: random.random(), ..Server::default() });
            servers.len() as u32 - 1
        });
        servers[candidate.server as usize].calls_in_reach += 1;
    }
    (servers, candidates)
}

fn place_of(services: &mut Vec<u32>, service: u32) -> usize {
    services.iter().position(|&known| known == service).unwrap_or_else(|| {
        services.push(service);
        services.len() - 1
    })
}

/// The place, among a call's `replicas`, of the one that should have it.
fn choose(replicas: &[Candidate], servers: &[Server], service: usize, calls_max: u32) -> usize {
    let best_class = replicas.iter().map(|it| it.class).min();
    let best = (replicas.iter().enumerate().filter(|(_, it)| Some(it.class) == best_class))
        .map(|(place, it)| (place, it, &servers[it.server as usize]));
    let weight_max = best.clone().map(|(_, it, _)| it.weight).fold(0.0, f32::max);

    let eligible = (best.clone())
        .filter(|(_, _, server)| server.calls < calls_max)
        .filter(|(_, it, server)| server.draw * weight_max < it.weight);
    // The bits of numbers that are not negative are in the same order as the numbers.
    let covering = eligible.max_by_key(|(_, it, server)| {
        let draw = (server.draw / it.weight).to_bits();
        (server.calls > 0, server.calls_in_reach, Reverse(draw))
    });
    let least_loaded = || {
        best.min_by_key(|(_, it, server)| {
            ((server.calls_of_service[service] + server.draw) / it.weight).to_bits()
        })
    };
    covering.or_else(least_loaded).expect("the best class has a member").0
}

#[cfg(test)]
mod tests;
