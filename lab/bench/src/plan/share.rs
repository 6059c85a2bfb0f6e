//! What follows for a slice's server from holding its share of all copies.

use rand::Rng;
use rand_distr::Exp1;

use super::{Key, Placement, Plan, Purpose, REPLICAS};

impl Plan {
    /// How many of a fleet's `builders` read from any one of its servers, on average. All of them
    /// write to it.
    pub fn callers_among(&self, builders: usize) -> usize {
        let servers = self.workload.fleet.servers.max(REPLICAS);
        let servers = if self.size.whole_pages { self.size.servers } else { servers };
        let fleet = Placement::with_copies(servers, self.placement.copies());
        match fleet.readers(0) {
            Some(readers) => (builders * readers(0).near).div_ceil(fleet.copies()),
            None => builders,
        }
    }

    /// The writes to the shards that a slice's server holds but does not lead, in the order of
    /// their times. Each such shard gets as many as the one that it leads.
    pub fn writes_elsewhere(&self) -> impl Iterator<Item = (u64, Key)> {
        let writes_a_page = move |service: usize, at_ns| {
            self.surge(None, at_ns)
                * self.calls_per_page(service, at_ns)
                * self.write_share(service)
        };
        let services = 0..self.workload.services.len();
        let bounds = services.clone().map(|service| {
            let calls = self.workload.services[service].calls_per_page;
            calls * self.write_share(service) * self.surge_bound(Some(service))
        });
        let bound = bounds.sum::<f64>() * self.surge_bound(None);
        let shards = self.size.shards - self.size.servers;
        let gap_mean_ns = 1e9 / (self.pages_per_second() * bound * shards as f64);
        let (mut random, mut due_ns) = (self.random(Purpose::WritesElsewhere, 0, 0), 0.0);
        // As with arrivals, candidates come at the highest rate, and some are dropped.
        let candidates = std::iter::from_fn(move || {
            due_ns += random.sample::<f64, _>(Exp1) * gap_mean_ns;
            let at_ns = (due_ns < self.end_ns as f64).then_some(due_ns as u64)?;
            let mut point = random.random::<f64>() * bound;
            let service = services.clone().find(|&service| {
                point -= writes_a_page(service, at_ns);
                point < 0.0
            });
            let shard = self.size.servers + random.random_range(0..shards);
            Some(service.map(|it| (at_ns, self.draw_key(it, at_ns, &mut random).in_shard(shard))))
        });
        candidates.flatten()
    }
}
