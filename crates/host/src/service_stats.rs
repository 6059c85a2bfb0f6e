//! How each of a host's services is doing.

use std::collections::BTreeMap;
use std::time::Duration;

use oncue_proto::{ErrorCode, Histogram, Settings, Tally, prefix_budget};
use oncue_sched::ServiceLoad;
use serde::{Deserialize, Serialize};

use crate::stats::Figure;

/// How one service is doing now, and its totals since the host started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ServiceStats {
    /// Its name.
    pub name: String,
    /// The cores that it can count on now. Its grants and refusals follow from this.
    pub cores: f64,
    /// The work that is granted, queued or running.
    pub backlog_ns: u64,
    /// When one more request would start.
    pub predicted_start_ns: u64,
    /// How much of a request its callers are told to send without a grant.
    pub prefix_bytes: u32,
    /// The core time that it has used, the sending of its answers included.
    pub used_ns: u64,
    /// Requests that its handlers answered.
    pub answered: u64,
    /// Requests that were answered with an error.
    pub failed: u64,
    /// The same requests, by the [name](ErrorCode::name) of each code that has occurred.
    #[serde(default)]
    pub errors: BTreeMap<String, u64>,
    /// Requests that were refused for overload.
    pub refused: u64,
    /// Requests that were sent on to another replica.
    pub redirected: u64,
    /// Requests that were queued or running when their caller gave them up.
    #[serde(default)]
    pub abandoned: u64,
    /// Grants given for its requests' bytes.
    pub grants: u64,
    /// An attached service's own calls that failed because the host held too much for it already.
    #[serde(default)]
    pub calls_turned_away: u64,
    /// From a request's first datagram reaching the kernel to its response being sent.
    pub latency: Times,
    /// From a request's last byte reaching the kernel to its handler starting.
    pub core_wait: Times,
    /// Each of its methods, in the order added. A host does not know an attached service's.
    #[serde(default)]
    pub methods: Vec<MethodStats>,
    /// If it is linked, and has methods that stream.
    #[serde(default)]
    pub streams: Option<StreamStats>,
}

/// How one service's streams are doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StreamStats {
    /// Those that have a place now.
    pub open: u64,
    /// Those whose handlers have started.
    pub started: u64,
    /// Those that were refused since there were too many.
    pub refused: u64,
    /// Those that ended since their caller fell silent, or a host stopped.
    pub lost: u64,
}

/// One method's part of its [service's figures](ServiceStats), whose fields have the same meanings.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MethodStats {
    /// Its name.
    pub name: String,
    /// The core time that one turn of its handler has lately taken.
    pub cost_ns: u64,
    /// Requests that its handler answered.
    pub answered: u64,
    /// Requests that were answered with an error.
    pub failed: u64,
    /// The same requests, by the [name](ErrorCode::name) of each code that has occurred.
    #[serde(default)]
    pub errors: BTreeMap<String, u64>,
    /// Requests that were refused for overload.
    pub refused: u64,
    /// Requests that were sent on to another replica.
    pub redirected: u64,
    /// Requests that were queued or running when their caller gave them up.
    pub abandoned: u64,
    /// From a request's first datagram reaching the kernel to its response being sent.
    pub latency: Times,
}

impl MethodStats {
    pub(crate) fn add_lane(&mut self, tally: &Tally) {
        self.answered += tally.answered;
        self.failed += tally.errors.iter().sum::<u64>();
        add_errors(&mut self.errors, tally);
        self.refused += tally.refused;
        self.redirected += tally.redirected;
        self.abandoned += tally.abandoned;
        self.latency.add(tally.latency.counts, tally.latency.sum_ns);
    }
}

fn add_errors(errors: &mut BTreeMap<String, u64>, tally: &Tally) {
    for (code, count) in ErrorCode::all().zip(tally.errors).filter(|&(_, count)| count > 0) {
        *errors.entry(code.name().into()).or_default() += count;
    }
}

/// Counts of times, in buckets that double.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Times {
    /// One for each of [`Times::bounds`], and a last for all that is longer.
    pub counts: [u64; Histogram::BUCKETS],
    /// All of them, added up.
    pub sum_ns: u64,
}

impl Times {
    /// Where each bucket ends.
    pub fn bounds() -> impl Iterator<Item = Duration> {
        Histogram::bounds()
    }

    /// Counts one more.
    pub fn record(&mut self, time: Duration) {
        let time_ns = time.as_nanos() as u64;
        self.counts[Histogram::bucket_of(time_ns)] += 1;
        self.sum_ns = self.sum_ns.wrapping_add(time_ns);
    }

    /// Adds the counts and the sum of others.
    pub fn add(&mut self, counts: impl IntoIterator<Item = u64>, sum_ns: u64) {
        self.counts.iter_mut().zip(counts).for_each(|(total, count)| *total += count);
        self.sum_ns = self.sum_ns.wrapping_add(sum_ns);
    }
}

/// How long one service's requests waited for one core, which is the only one to write here.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct CoreWaits {
    counts: [Figure; Histogram::BUCKETS],
    sum_ns: Figure,
}

impl CoreWaits {
    pub(crate) fn record(&self, wait_ns: u64) {
        self.counts[Histogram::bucket_of(wait_ns)].add(1);
        self.sum_ns.add(wait_ns);
    }
}

impl ServiceStats {
    pub(crate) fn new(load: ServiceLoad, settings: &Settings) -> Self {
        Self {
            name: load.name.into(),
            cores: load.cores,
            backlog_ns: load.backlog.as_nanos() as u64,
            predicted_start_ns: load.start_in.as_nanos() as u64,
            prefix_bytes: prefix_budget(settings, load.start_in),
            used_ns: load.used.as_nanos() as u64,
            ..Self::default()
        }
    }

    pub(crate) fn add_lane(&mut self, tally: &Tally, is_timed: bool) {
        self.answered += tally.answered;
        self.failed += tally.errors.iter().sum::<u64>();
        add_errors(&mut self.errors, tally);
        self.refused += tally.refused;
        self.redirected += tally.redirected;
        self.abandoned += tally.abandoned;
        self.grants += tally.grants;
        if is_timed {
            self.latency.add(tally.latency.counts, tally.latency.sum_ns);
        }
    }

    pub(crate) fn add_core(&mut self, waits: &CoreWaits) {
        self.core_wait.add(waits.counts.iter().map(Figure::get), waits.sum_ns.get());
    }
}
