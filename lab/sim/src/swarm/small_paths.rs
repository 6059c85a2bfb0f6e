//! Paths that drop large datagrams. They change while other faults last, and are never healed.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// It has a generator of its own, so that a seed's other faults do not depend on it.
pub(super) struct SmallPaths(Option<SmallRng>);

impl SmallPaths {
    /// Half of all seeds have none.
    pub(super) fn new(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(!seed);
        Self(random.random::<bool>().then_some(random))
    }

    /// Now and then: one of these `hosts`, and the largest datagram that reaches it from now on.
    pub(super) fn next_change(&mut self, hosts: usize) -> Option<(usize, usize)> {
        let random = self.0.as_mut()?;
        let bytes = *[524, 1252, 1422, 1472, usize::MAX].choose(random)?;
        random.random_bool(0.3).then(|| (random.random_range(..hosts), bytes))
    }
}
