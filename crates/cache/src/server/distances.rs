//! How far away the servers are that this one has links to.

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use oncue_store::ROUND_TRIP_MAX;
use oncue_store::link::Health;

/// A link's call takes two round trips if it needs a grant, and a little for itself.
const TRIP_MAX: Duration = Duration::from_millis(2 * ROUND_TRIP_MAX.as_millis() as u64 + 20);

#[derive(Default)]
pub(super) struct Distances(ArcSwap<Vec<(u32, Arc<Health>)>>);

impl Distances {
    /// Takes each link's server.
    pub(super) fn set_links(&self, links: Vec<(u32, Arc<Health>)>) {
        self.0.store(Arc::new(links));
    }

    /// The timeout for a call to any server, given the one for a near server.
    pub(super) fn stretch(&self, timeout: Duration) -> Duration {
        let longest = self.0.load().iter().map(|(_, link)| link.trip()).max().unwrap_or_default();
        timeout + 2 * longest.min(ROUND_TRIP_MAX)
    }

    /// Of the servers that `matter`, one that is too far away, with its calls' time.
    pub(super) fn too_far(&self, matter: impl Fn(u32) -> bool) -> Option<(u32, Duration)> {
        let links = self.0.load();
        let mut trips = links.iter().map(|(server, link)| (*server, link.trip()));
        trips.find(|&(server, trip)| trip > TRIP_MAX && matter(server))
    }
}
