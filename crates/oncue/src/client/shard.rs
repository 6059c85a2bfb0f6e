//! Shards, and the routes to servers that they share.

use std::collections::HashMap;
use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use oncue_proto::{Origin, REPLICAS_MAX, Replicas, Route};
use parking_lot::Mutex;

use super::Pool;
use super::link::Link;
use super::reroute::{Reroute, Router};
use super::wishes::Wishes;
use crate::{Error, Part};

/// The hosts that can answer for one shard. A call picks among them by their load and health.
///
/// It belongs to the client that made it, and to that client's clones.
#[derive(Clone)]
pub struct Shard(
    pub(super) Arc<Replicas>,
    pub(super) Option<Part>,
    pub(super) Option<Router>,
    /// See [`Shard::retired_by`].
    pub(super) Option<Arc<AtomicBool>>,
);

impl Shard {
    pub(super) fn of(replicas: Replicas) -> Self {
        Self(Arc::new(replicas), None, None, None)
    }

    /// Its hosts.
    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.0.addresses()
    }

    /// The same hosts, but a call starts at the one with this index unless that is away. A read
    /// still moves to the others if it is silent. An index out of range prefers none.
    #[must_use]
    pub fn preferring(&self, index: usize) -> Self {
        Self(Arc::new(self.0.preferring(index)), self.1, self.2.clone(), self.3.clone())
    }

    /// The same hosts, of which the first `count` are near, such as those in the caller's zone or
    /// cell. Calls start there, unless those are silent or more loaded than the others.
    #[must_use]
    pub fn with_near(&self, count: usize) -> Self {
        Self(Arc::new(self.0.with_near(count)), self.1, self.2.clone(), self.3.clone())
    }

    /// The same hosts, but calls say that they are for `part`. A host that does not serve it runs
    /// nothing, and the call goes on to another.
    #[must_use]
    pub fn asking_for(self, part: Part) -> Self {
        Self(self.0, Some(part), self.2, self.3)
    }

    /// The same hosts, but if they decline a call, `router` says what becomes of it. `oncue-names`
    /// uses this while a service's shard count changes. Each call then costs a copy of its request.
    ///
    /// `router` is told how long the call has waited. It runs on a polling core, so it must not
    /// block or panic. A call that is dropped while it waits may still be sent on.
    #[must_use]
    pub fn rerouted_by(self, router: impl Fn(Duration) -> Reroute + Send + Sync + 'static) -> Self {
        Self(self.0, self.1, Some(Arc::new(router)), self.3)
    }

    /// The same hosts, but once `flag` is set, no write's response from them counts as a success.
    /// `oncue-names` sets it when the service's shard count changes, which they may never hear of.
    #[doc(hidden)]
    #[must_use]
    pub fn retired_by(self, flag: Arc<AtomicBool>) -> Self {
        Self(self.0, self.1, self.2, Some(flag))
    }

    pub(super) fn is_retired(&self) -> bool {
        self.3.as_ref().is_some_and(|it| it.load(Ordering::Acquire))
    }

    /// Whether all its hosts have left this client unanswered for tens of milliseconds. It is only
    /// a hint: the next call may find one back.
    pub fn is_away(&self) -> bool {
        self.0.are_away(crate::now())
    }

    /// Whether all its hosts have left a call overdue, and have said nothing since. A stall of a
    /// millisecond is enough for that.
    pub fn is_silent(&self) -> bool {
        self.0.are_silent()
    }
}

impl fmt::Debug for Shard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.0.addresses()).finish()
    }
}

/// What a client's clones share.
// Each clone changes the count in its `Arc`, which this keeps off the line that every call reads.
#[repr(align(64))]
pub(super) struct Identity {
    pub(super) link: Link,
    pub(super) wishes: Wishes,
    pub(super) origin: Arc<Origin>,
    /// Locked only to make a shard, never to make a call.
    routes: Mutex<Routes>,
}

struct Routes {
    by_address: HashMap<SocketAddr, Weak<Route>>,
    /// Lanes are dealt in turn from this, so that even a few servers keep all cores equally busy.
    first_lane: usize,
    made: usize,
}

impl Identity {
    pub(super) fn new(link: Link, source: Option<IpAddr>, first_lane: usize) -> Self {
        let routes = Mutex::new(Routes { by_address: HashMap::new(), first_lane, made: 0 });
        Self { origin: Arc::new(link.origin(source)), link, wishes: Wishes::default(), routes }
    }

    pub(super) fn shard(&self, addresses: &[SocketAddr]) -> Result<Shard, Error> {
        if !(1..=REPLICAS_MAX).contains(&addresses.len()) {
            let count = addresses.len();
            return Err(Error::Invalid(format!(
                "a shard has {count} replicas; give 1 to {REPLICAS_MAX}, or use `Client::pool`"
            )));
        }
        let routes = self.routes_to(addresses)?;
        Ok(Shard::of(Replicas::new(Arc::clone(&self.origin), routes)))
    }

    pub(super) fn pool(&self, addresses: &[SocketAddr]) -> Result<Pool, Error> {
        if addresses.is_empty() {
            return Err(Error::Invalid("a pool has no replicas; give it one or more".into()));
        }
        Ok(Pool::new(Arc::clone(&self.origin), self.routes_to(addresses)?, &self.link))
    }

    fn routes_to(&self, addresses: &[SocketAddr]) -> Result<Box<[Arc<Route>]>, Error> {
        if let Some(own) = self.link.address() {
            addresses.iter().try_for_each(|&address| check_reach(own, address))?;
        }
        let mut routes = self.routes.lock();
        Ok(addresses.iter().map(|&address| routes.get(address, &self.link)).collect())
    }
}

impl Routes {
    fn get(&mut self, address: SocketAddr, link: &Link) -> Arc<Route> {
        if let Some(route) = self.by_address.get(&address).and_then(Weak::upgrade) {
            return route;
        }
        if self.by_address.len() == self.by_address.capacity() {
            self.by_address.retain(|_, route| route.strong_count() > 0);
        }
        let mtu = link.route_mtu(address).unwrap_or(usize::MAX);
        let lane = self.first_lane + Route::deal_lane(self.made, link.cores());
        let route = Arc::new(Route::new(address, lane, super::dice::roll()).with_mtu(mtu));
        self.made += 1;
        self.by_address.insert(address, Arc::downgrade(&route));
        route
    }
}

pub(super) fn share_ip_version(own: SocketAddr, replica: SocketAddr) -> bool {
    own.is_ipv4() == replica.is_ipv4() || own.is_ipv6() && own.ip().is_unspecified()
}

fn check_reach(own: SocketAddr, replica: SocketAddr) -> Result<(), Error> {
    let advice = if replica.port() == 0 {
        "give the port that its host listens on"
    } else if !share_ip_version(own, replica) && !crate::is_nowhere(replica) {
        "use one IP version, or listen on [::] for both"
    } else {
        return Ok(());
    };
    Err(Error::Invalid(format!("a host on {own} cannot call {replica}; {advice}")))
}
