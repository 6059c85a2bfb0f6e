//! A steward's decisions without its calls, so that a simulation can make them too.

use std::time::Instant;

use oncue_cache::ShardMap;

use super::plan;
use super::survey::{Ages, Survey};

/// What a steward remembers from one step to the next. It may change in any release.
#[doc(hidden)]
#[derive(Default)]
pub struct Planner(Ages);

impl Planner {
    /// Makes the changes to `map` that a steward would ask for.
    pub fn step(&mut self, map: &mut ShardMap, survey: &Survey, now: Instant) {
        self.0.update(map, survey, now);
        plan::step(map, survey, &self.0);
    }
}
