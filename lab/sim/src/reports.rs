//! Every server's queues at one instant, which only the least-loaded control's callers are told.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;

/// When one more request would start, and the work that is ahead of it on each core.
pub(crate) type QueueLength = (Duration, Duration);

pub(crate) struct Reports {
    /// By server, and then by service.
    queues: Vec<Vec<QueueLength>>,
    /// For each service, the servers that tie for its shortest queue.
    shortest: Vec<Vec<usize>>,
}

impl Reports {
    pub(crate) fn new(queues: Vec<Vec<QueueLength>>) -> Self {
        let shortest_of = |service: usize| {
            let least = queues.iter().map(|server| server[service]).min();
            (0..queues.len()).filter(|&server| Some(queues[server][service]) == least).collect()
        };
        Self { shortest: (0..queues[0].len()).map(shortest_of).collect(), queues }
    }

    pub(crate) fn idle(servers: usize, services: usize) -> Self {
        Self::new(vec![vec![QueueLength::default(); services]; servers])
    }

    pub(crate) fn queue(&self, server: usize, service: usize) -> QueueLength {
        self.queues[server][service]
    }

    /// Ties are broken at random.
    pub(crate) fn least_loaded(&self, service: usize, random: &mut impl Rng) -> usize {
        *self.shortest[service].choose(random).expect("some queue is the shortest")
    }
}
