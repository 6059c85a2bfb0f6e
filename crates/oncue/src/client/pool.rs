//! More replicas than one call can choose among.

use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;

use arc_swap::ArcSwap;
use oncue_proto::{Origin, REPLICAS_MAX, Replicas, Route};
use rand::Rng;
use rand::seq::SliceRandom;

use super::Shard;
use super::link::Link;
use super::shard::share_ip_version;

/// Enough for a hedge and a retry.
const FAR_REPLICAS: usize = 2;

/// Any number of hosts that can all answer the same calls. Make it with
/// [`Client::pool`](crate::Client::pool), and [draw](Self::draw) from it for each call.
#[derive(Clone)]
pub struct Pool {
    origin: Arc<Origin>,
    /// Every caller has its own order, so the load that avoids one host does not all fall on the
    /// same few neighbours.
    ring: Box<[Arc<Route>]>,
    /// All of them, if they are few enough.
    whole: Option<Shard>,
    /// The near ones and a few others, if only some are near.
    near: Option<Shard>,
    /// The addresses of the host, if the client is attached. It may not reach all of the ring.
    host: Option<Arc<ArcSwap<Vec<SocketAddr>>>>,
}

impl Pool {
    pub(super) fn new(origin: Arc<Origin>, mut ring: Box<[Arc<Route>]>, link: &Link) -> Self {
        super::dice::with(|dice| ring.shuffle(dice));
        let all = || Shard::of(Replicas::new(Arc::clone(&origin), ring.iter().cloned()));
        let whole = (ring.len() <= REPLICAS_MAX).then(all);
        Self { origin, ring, whole, near: None, host: link.host_addresses() }
    }

    /// The same hosts, but calls start at those that `is_near` picks, as in [`Shard::with_near`].
    /// Once any of those is silent, or if it picks none, all hosts are alike.
    #[must_use]
    pub fn with_near(self, is_near: impl Fn(SocketAddr) -> bool) -> Self {
        let (near, far): (Vec<_>, Vec<_>) = self.ring.iter().partition(|it| is_near(it.address()));
        let near = &near[..near.len().min(REPLICAS_MAX - FAR_REPLICAS)];
        let routes = near.iter().chain(far.iter().take(FAR_REPLICAS)).map(|&it| Arc::clone(it));
        let shard =
            || Shard::of(Replicas::new(Arc::clone(&self.origin), routes).with_near(near.len()));
        Self { near: (!near.is_empty() && !far.is_empty()).then(shard), ..self }
    }

    /// Up to eight of the hosts, for one call to choose among by their load. It takes no lock.
    ///
    /// They are hosts that answer, however many others have gone silent. Only the first is taken
    /// whatever its state, since a call pings its silent replicas, and nothing else finds one back.
    pub fn draw(&self) -> Shard {
        let answers = |it: &&Shard| it.0.routes()[..it.0.near()].iter().all(|it| !it.is_silent());
        if let Some(shard) = self.near.as_ref().filter(answers).or(self.whole.as_ref()) {
            return shard.clone();
        }
        let start = super::dice::with(|dice| dice.random_range(..self.ring.len()));
        let (before, after) = self.ring.split_at(start);
        let own = self.host.as_ref().and_then(|host| host.load().first().copied());
        let is_in_reach =
            |it: &&Arc<Route>| own.is_none_or(|own| share_ip_version(own, it.address()));
        let others = || after[1..].iter().chain(before).filter(is_in_reach);
        let answering = others().filter(|route| !route.is_silent());
        let silent = others().filter(|route| route.is_silent());
        let routes = after[..1].iter().chain(answering).chain(silent).take(REPLICAS_MAX);
        Shard::of(Replicas::new(Arc::clone(&self.origin), routes.cloned()))
    }

    /// Its hosts, in no order.
    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.ring.iter().map(|route| route.address())
    }
}

impl fmt::Debug for Pool {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.addresses()).finish()
    }
}
