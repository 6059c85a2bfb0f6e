//! Keeps long handlers off the cores that other services are guaranteed.
//!
//! A core is taken back only between turns. Each core's fair queueing is therefore enough while
//! turns are short, but long ones could hold every core at once, for longer than a neighbour's
//! request may wait. So long turns are counted across the host, and one may begin only while
//!
//! ```text
//! sum over the services of max(cores in long turns, cores guaranteed) <= cores
//! ```
//!
//! except that every service may always have one.

use std::sync::atomic::Ordering::SeqCst;

use oncue_sync::atomic::AtomicU32;

pub(crate) struct LongTurns {
    cores: f64,
    /// These two have one item for each service.
    guaranteed: Vec<f64>,
    running: Vec<AtomicU32>,
}

impl LongTurns {
    /// The guarantees must fit in the cores.
    pub(crate) fn new(guaranteed: Vec<f64>, cores: usize) -> Self {
        let running = guaranteed.iter().map(|_| AtomicU32::new(0)).collect();
        Self { cores: cores as f64, guaranteed, running }
    }

    pub(crate) fn running(&self, service: usize) -> u32 {
        self.running[service].load(SeqCst)
    }

    /// How many cores `service` may hold in long turns, given what the others hold now.
    pub(crate) fn limit(&self, service: usize) -> u32 {
        let others = (0..self.running.len()).filter(|&other| other != service);
        let kept = others.map(|other| self.guaranteed[other].max(self.running(other).into()));
        // Guarantees such as 0.1 have no exact sum, and rounding must not cost a whole core.
        ((self.cores - kept.sum::<f64>()) as f32 as u32).max(1)
    }

    pub(crate) fn has_room(&self, service: usize) -> bool {
        self.running(service) < self.limit(service)
    }

    /// Counts a turn in, if there is room. It counts first and looks second, so that two cores
    /// which race for the last place cannot both get it.
    pub(crate) fn try_begin(&self, service: usize) -> bool {
        let has_room = self.running[service].fetch_add(1, SeqCst) < self.limit(service);
        if !has_room {
            self.end(service);
        }
        has_room
    }

    pub(crate) fn end(&self, service: usize) {
        self.running[service].fetch_sub(1, SeqCst);
    }
}
