//! Who gives this server warrants. It finds out before it needs one, if another is to be stopped.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use oncue_store::Withheld;

use crate::admin::Warrantor;

/// Outlasts the pause between two looks at whether to ask etcd.
const INQUIRY_TIME: Duration = Duration::from_millis(500);

/// By name, the recorders that have given no warrant, with the reason of each that has answered.
pub(super) type Refusals = BTreeMap<String, Option<Withheld>>;

#[derive(Default)]
pub(super) struct Inquiry {
    wanted_at: Option<Instant>,
    /// Each with the time of the question. A longer list would have former recorders.
    heard: Vec<(Instant, Warrantor)>,
}

impl Inquiry {
    const HEARD_MAX: usize = 16;

    pub(super) fn answer(&mut self, age: Duration) -> Vec<Warrantor> {
        self.wanted_at = Some(Instant::now());
        self.heard.iter().filter(|it| it.0.elapsed() <= age).map(|it| it.1.clone()).collect()
    }

    /// The time, if somebody wants to know.
    pub(super) fn begin(&self) -> Option<Instant> {
        self.wanted_at.filter(|at| at.elapsed() < INQUIRY_TIME).map(|_| Instant::now())
    }

    pub(super) fn note(&mut self, began_at: Option<Instant>, warrantor: Warrantor) {
        self.heard.retain(|it| it.1.recorder != warrantor.recorder);
        self.heard.splice(..0, began_at.map(|at| (at, warrantor)));
        self.heard.truncate(Self::HEARD_MAX);
    }
}
