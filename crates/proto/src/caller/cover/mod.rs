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

use std::cmp::Reverse;
use std::ptr;

use rand::Rng;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::route::Class;
use super::{Call, Route};
use crate::Time;

/// Chooses each call's first replica, and puts the calls in the order in which they should start.
/// The largest requests go first, since they wait for a grant and so have more trips to make.
pub fn plan_page<T>(now: Time, calls: &mut [(Call, T)], random: &mut impl Rng) {
    calls.sort_by_key(|(call, _)| Reverse(call.payload.len()));
    let mut cover = Cover::with_capacity(calls.len());
    let mut candidates = Vec::with_capacity(3 * calls.len());
    for (call, _) in &*calls {
        let add = |route: &_| cover.add(now, route, call.rank(), random);
        candidates.extend(call.replicas.routes.iter().map(|route| &**route).map(add));
    }
    let servers = cover.servers.len();
    let calls_max = if calls.len() < servers { servers.ilog2() / 2 } else { 0 };
    // From the last, so that the few large calls choose among the servers of the many small ones.
    let mut rest = &candidates[..];
    for (call, _) in calls.iter_mut().rev() {
        let own = rest.split_off(rest.len() - call.replicas.routes.len()..);
        call.first_replica = cover.assign(own.expect("each replica was added"), calls_max);
    }
}

/// A server within the page's reach.
struct Server {
    /// The calls that it could take, of those that have no replica yet.
    calls_in_reach: u32,
    calls: u32,
    /// From 0 to 1.
    draw: f32,
}

/// One service of such a server.
struct Candidate {
    server: usize,
    class: Class,
    weight: f32,
    calls: u32,
}

/// An origin has one route to each server, so a route's address in memory names the server.
struct Cover {
    servers: Vec<Server>,
    candidates: Vec<Candidate>,
    server_of_route: FxHashMap<*const Route, usize>,
    candidate_of_service: FxHashMap<(*const Route, u32), usize>,
}

impl Cover {
    fn with_capacity(calls: usize) -> Self {
        Self {
            servers: Vec::with_capacity(2 * calls),
            candidates: Vec::with_capacity(3 * calls),
            server_of_route: FxHashMap::with_capacity_and_hasher(2 * calls, FxBuildHasher),
            candidate_of_service: FxHashMap::with_capacity_and_hasher(3 * calls, FxBuildHasher),
        }
    }

    /// Notes that one more call could go to `route`, and returns the index of that candidate.
    fn add(&mut self, now: Time, route: &Route, rank: (u32, u8), random: &mut impl Rng) -> usize {
        let Self { servers, candidates, server_of_route, candidate_of_service } = self;
        let index = *candidate_of_service.entry((route, rank.0)).or_insert_with(|| {
            let server = *server_of_route.entry(ptr::from_ref(route)).or_insert_with(|| {
                servers.push(Server { calls_in_reach: 0, calls: 0, draw: random.random() });
                servers.len() - 1
            });
            let (class, weight) = (route.class(now, rank), route.weight(now, rank.0));
            candidates.push(Candidate { server, class, weight, calls: 0 });
            candidates.len() - 1
        });
        servers[candidates[index].server].calls_in_reach += 1;
        index
    }

    /// Gives a call to one of its `replicas`, and returns that one's place among them.
    fn assign(&mut self, replicas: &[usize], calls_max: u32) -> usize {
        let chosen = self.choose(replicas, calls_max);
        for &replica in replicas {
            self.servers[self.candidates[replica].server].calls_in_reach -= 1;
        }
        let candidate = &mut self.candidates[replicas[chosen]];
        candidate.calls += 1;
        self.servers[candidate.server].calls += 1;
        chosen
    }

    fn choose(&self, replicas: &[usize], calls_max: u32) -> usize {
        let all = replicas.iter().map(|&replica| &self.candidates[replica]);
        let best_class = all.clone().map(|it| it.class).min();
        let best = (all.enumerate().filter(|(_, it)| Some(it.class) == best_class))
            .map(|(place, it)| (place, it, &self.servers[it.server]));
        let weight_max = best.clone().map(|(_, it, _)| it.weight).fold(0.0, f32::max);

        let eligible = (best.clone())
            .filter(|(_, it, server)| server.draw * weight_max < it.weight)
            .filter(|(_, _, server)| server.calls < calls_max);
        // The bits of numbers that are not negative are in the same order as the numbers.
        let covering = eligible.max_by_key(|(_, it, server)| {
            let draw = (server.draw / it.weight).to_bits();
            (server.calls > 0, server.calls_in_reach, Reverse(draw))
        });
        let least_loaded = || {
            best.min_by_key(|(_, it, server)| {
                ((it.calls as f32 + server.draw) / it.weight).to_bits()
            })
        };
        covering.or_else(least_loaded).expect("the best class has a member").0
    }
}

#[cfg(test)]
mod tests;
