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
//! Where only some of a call's replicas are [near](super::Replicas::with_near), the others are out
//! of the page's reach while a near one is eligible.
//!
//! A call with no such replica goes to the one with the least `(calls so far + a draw) / weight`,
//! which deals each service's calls out in proportion to the weights. On a small cluster that is
//! all of them.
//!
//! A lane is one core at each end. So on a small cluster each page starts with one of two
//! lanes, and takes the next for every [`STRIPE_CALLS`] to one server, up to as many as that has.

use std::cmp::Reverse;
use std::hint::select_unpredictable;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrayvec::ArrayVec;
use rand::Rng;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::route::Class;
use super::{Call, REPLICAS_MAX, Route};
use crate::Time;
use crate::tuning::{STRIPE_CALLS, STRIPED_OF_A_SERVICE};

/// The services of a page beyond this many share their counts, which only blurs the dealing.
const SERVICES_MAX: usize = 8;

/// The methods of a page beyond this many are not told apart, so that the search stays short.
const METHODS_MAX: usize = 32;

/// Room for more servers than this is made only once a page is seen to reach them.
const SERVERS_EXPECTED_MAX: usize = 1024;

/// A request that is longer than about this may have to wait for a grant.
pub(super) const SMALL_BYTES_MAX: usize = 512;

/// Chooses each call's first replica, and puts the calls in the order in which they should start.
///
/// The largest requests go first, since they wait for a grant and so have more trips to make. The
/// small ones follow by method, since calls of one method share most of a header.
pub fn plan_page<T>(now: Time, calls: &mut [(Call, T)], random: &mut impl Rng) {
    sort(calls);
    let (mut servers, candidates) = find_candidates(now, calls, random);
    let reach = servers.all.len();
    let calls_max = if calls.len() < reach { reach.ilog2() / 2 } else { 0 };
    let first_stripe = if calls_max == 0 { random.random::<bool>().into() } else { 0 };
    let (mut rest, mut services) = (&candidates[..], Vec::new());
    let mut places = Vec::with_capacity(calls.len());
    // From the last, so that the few large calls choose among the servers of the many small ones.
    for (call, _) in calls.iter_mut().rev() {
        call.started_at = now;
        let own = rest.split_off(rest.len() - call.replicas.near()..);
        let own = own.expect("each replica is a candidate");
        let service = place_of(&mut services, call.method.service) % SERVICES_MAX;
        let preferred = call.replicas.preferred_if_present(now);
        let widened = servers.widen(now, (call, own), random);
        let all = widened.as_deref().unwrap_or(own);
        call.first_replica =
            preferred.unwrap_or_else(|| choose(all, &servers.all, service, calls_max));
        own.iter().for_each(|it| servers.all[it.server as usize].calls_in_reach -= 1);
        let place = match all.get(call.first_replica) {
            Some(candidate) => candidate.server,
            None => servers.place_of(&call.replicas.routes[call.first_replica], random),
        };
        let server = &mut servers.all[place as usize];
        call.stripe = match first_stripe + server.striped_calls / STRIPE_CALLS {
            0 => 0,
            stripe => {
                let lanes = call.replicas.routes[call.first_replica].lanes.load(Relaxed);
                (stripe % u32::from(lanes)) as u8
            }
        };
        server.calls += 1;
        let beyond = server.calls_of_service[service].saturating_sub(STRIPED_OF_A_SERVICE.0 - 1);
        server.striped_calls += u32::from(beyond.is_multiple_of(STRIPED_OF_A_SERVICE.1));
        server.calls_of_service[service] = server.calls_of_service[service].saturating_add(1);
        places.push((place, service as u8));
    }
    for ((call, _), (server, service)) in calls.iter_mut().rev().zip(places) {
        let calls = servers.all[server as usize].calls_of_service[usize::from(service)];
        call.siblings = u8::try_from(calls - 1).unwrap_or(u8::MAX);
    }
}

fn sort<T>(calls: &mut [(Call, T)]) {
    let mut methods = Vec::new();
    let mut key = |(call, _): &(Call, T)| match call.payload.len() {
        ..=SMALL_BYTES_MAX => (Reverse(0), place_of(&mut methods, call.method)),
        bytes => (Reverse(bytes), 0),
    };
    // A call is large to move, and most pages are in order as they come.
    if !calls.iter().map(&mut key).is_sorted() {
        calls.sort_by_cached_key(key);
    }
}

/// A server within the page's reach.
#[derive(Default)]
struct Server {
    /// The calls that it could take, of those that have no replica yet.
    calls_in_reach: u32,
    calls: u32,
    striped_calls: u32,
    calls_of_service: [u16; SERVICES_MAX],
    /// From 0 to 1.
    draw: f32,
}

/// One replica of one call.
#[derive(Clone, Copy)]
struct Candidate {
    server: u32,
    class: Class,
    is_near: bool,
    weight: f32,
}

/// The servers that a page has looked at.
struct Servers {
    all: Vec<Server>,
    /// An origin has one route to each server, so a route's address in memory names the server.
    by_route: FxHashMap<*const Route, u32>,
}

impl Servers {
    #[inline]
    fn place_of(&mut self, route: &Arc<Route>, random: &mut impl Rng) -> u32 {
        *self.by_route.entry(Arc::as_ptr(route)).or_insert_with(|| {
            // In a large fleet each route is a cache miss, and a loop over them waits for none.
            oncue_sync::prefetch(&route.lane);
            self.all.push(Server { draw: random.random(), ..Server::default() });
            self.all.len() as u32 - 1
        })
    }

    /// All of a call's replicas, unless one of its `near` ones is eligible whatever the others are.
    fn widen(
        &mut self,
        now: Time,
        (call, near): (&Call, &[Candidate]),
        random: &mut impl Rng,
    ) -> Option<ArrayVec<Candidate, REPLICAS_MAX>> {
        let far = &call.replicas.routes[near.len()..];
        let is_sure = |it: &Candidate| {
            it.class == Class::Willing && self.all[it.server as usize].draw < it.weight
        };
        if far.is_empty() || near.iter().any(is_sure) {
            return None;
        }
        let far = far.iter().map(|route| Candidate {
            server: self.place_of(route, random),
            class: route.class(now, call.service_and_priority()),
            is_near: false,
            weight: route.weight(now, call.method.service),
        });
        Some(near.iter().copied().chain(far).collect())
    }
}

/// The servers within reach, and each call's near replicas in order.
fn find_candidates<T>(
    now: Time,
    calls: &[(Call, T)],
    random: &mut impl Rng,
) -> (Servers, Vec<Candidate>) {
    let count = calls.iter().map(|(call, _)| call.replicas.near()).sum::<usize>();
    let (mut candidates, expected) = (Vec::with_capacity(count), count.min(SERVERS_EXPECTED_MAX));
    let by_route = FxHashMap::with_capacity_and_hasher(expected, FxBuildHasher);
    let mut servers = Servers { all: Vec::with_capacity(expected), by_route };
    for route in calls.iter().flat_map(|(call, _)| call.replicas.near_routes()) {
        let server = servers.place_of(route, random);
        servers.all[server as usize].calls_in_reach += 1;
        candidates.push(Candidate { server, class: Class::Willing, is_near: true, weight: 1.0 });
    }
    // Loads are on lines that the lanes write, so all are asked for before any is read.
    let (mut unjudged, mut loaded) = (candidates.iter_mut(), Vec::with_capacity(count));
    for (call, _) in calls {
        let (routes, service) = (&call.replicas.routes, call.method.service);
        let near = call.replicas.near_routes().iter();
        for (route, candidate) in near.zip(&mut unjudged).filter(|_| routes.len() > 1) {
            candidate.class = route.class(now, call.service_and_priority());
            if route.prefetch_load(now, service) {
                loaded.push((&**route, service, &mut candidate.weight));
            }
        }
    }
    loaded.into_iter().for_each(|(route, service, weight)| *weight = route.weight(now, service));
    (servers, candidates)
}

/// Searched from the end, since a page's calls mostly come in runs.
fn place_of<Key: Copy + PartialEq>(known: &mut Vec<Key>, key: Key) -> usize {
    known.iter().rposition(|&other| other == key).unwrap_or_else(|| {
        if known.len() < METHODS_MAX {
            known.push(key);
        }
        known.len() - 1
    })
}

/// The place, among a call's `replicas`, of the one that should have it.
///
/// Each is given a score, so that the choice has no branch that depends on a draw.
fn choose(replicas: &[Candidate], servers: &[Server], service: usize, calls_max: u32) -> usize {
    let best_class = replicas.iter().map(|it| it.class).min();
    let weight = |it: &Candidate| if Some(it.class) == best_class { it.weight } else { 0.0 };
    // The bits of numbers that are not negative are in the same order as the numbers.
    let weight_max =
        f32::from_bits(replicas.iter().map(|it| weight(it).to_bits()).max().unwrap_or(0));
    let is_drawn = |it: &Candidate| servers[it.server as usize].draw * weight_max < weight(it);
    let stays_near = replicas.iter().fold(false, |any, it| any | it.is_near & is_drawn(it));
    let score = |it: &Candidate| {
        let server = &servers[it.server as usize];
        let is_eligible = (server.calls < calls_max) & is_drawn(it);
        let is_in_reach = (Some(it.class) == best_class) & (it.is_near | !stays_near);
        let reach = u64::from(server.calls_in_reach.min(0xffff));
        let covering = 1 << 17 | u64::from(server.calls > 0) << 16 | reach;
        let so_far = server.calls_of_service[service];
        let (covering, so_far) = select_unpredictable(is_eligible, (covering, 0), (0, so_far));
        let load = (f32::from(so_far) + server.draw) / it.weight;
        u64::from(is_in_reach) << 50 | covering << 32 | u64::from(!load.to_bits())
    };
    let scores = replicas.iter().zip(0..).map(|(it, place)| score(it) << 8 | place);
    scores.max().expect("a shard has a replica") as u8 as usize
}

#[cfg(test)]
mod tests;
