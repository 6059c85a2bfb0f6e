//! More replicas than one call can choose among.

use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;

use oncue_proto::{Origin, REPLICAS_MAX, Replicas, Route};
use rand::seq::SliceRandom;

use super::Shard;

/// Any number of hosts that can all answer the same calls. Make it with
/// [`Client::pool`](crate::Client::pool), and [draw](Self::draw) from it for each call.
pub struct Pool {
    origin: Arc<Origin>,
    /// Every caller has its own order, so the load that avoids one host does not all fall on the
    /// same few neighbours.
    ring: Box<[Arc<Route>]>,
    /// All of them, if they are few enough.
    whole: Option<Shard>,
}

impl Pool {
    pub(super) fn new(origin: Arc<Origin>, mut ring: Box<[Arc<Route>]>) -> Self {
        ring.shuffle(&mut rand::rng());
        let all = || Shard(Replicas::new(Arc::clone(&origin), ring.iter().cloned()).into(), None);
        let whole = (ring.len() <= REPLICAS_MAX).then(all);
        Self { origin, ring, whole }
    }

    /// Up to eight of the hosts, for one call to choose among by their load. It takes no lock.
    ///
    /// They are hosts that answer, however many others have gone silent. Only the first is taken
    /// whatever its state, since a call pings its silent replicas, and nothing else finds one back.
    pub fn draw(&self) -> Shard {
        if let Some(whole) = &self.whole {
            return whole.clone();
        }
        let (before, after) = self.ring.split_at(rand::random_range(..self.ring.len()));
        let others = || after[1..].iter().chain(before);
        let answering = others().filter(|route| !route.is_silent());
        let silent = others().filter(|route| route.is_silent());
        let routes = after[..1].iter().chain(answering).chain(silent).take(REPLICAS_MAX);
        Shard(Replicas::new(Arc::clone(&self.origin), routes.cloned()).into(), None)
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
