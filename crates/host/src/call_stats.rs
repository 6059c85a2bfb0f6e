//! What became of the calls that a host has made, for each method.
//!
//! A lane counts under its own lock, with the time that it has already. So a call costs a few
//! additions, to memory that no other lane touches.

use std::collections::BTreeMap;
use std::time::Duration;

use crossbeam_utils::CachePadded;
use oncue_proto::{Ending, ErrorCode, MethodId, Refusal};
use oncue_sync::thread_stripe;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::method_names::method_name;
use crate::{Dialer, Times};

/// The totals of a host's calls to one method. A call counts once, however many attempts it makes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CallStats {
    /// The service that was called. It is `?` for all the calls whose names the host does not know.
    pub service: String,
    /// Its method, likewise.
    pub method: String,
    /// Calls that ended with a response, which may be an error.
    pub responses: u64,
    /// Those that were errors, by the [name](ErrorCode::name) of each code that has occurred.
    pub errors: BTreeMap<String, u64>,
    /// Calls that ended as `Busy`, by each reason that has occurred, such as `caller_overloaded`.
    pub busy: BTreeMap<String, u64>,
    /// Calls that had no answer by their deadline.
    pub timeouts: u64,
    /// Calls that were dropped before they had ended.
    pub cancelled: u64,
    /// From a call being handed to the host to its response or its timeout.
    pub latency: Times,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Failure {
    Error(ErrorCode),
    Busy(Refusal),
    Timeout,
    Cancelled,
}

#[derive(Clone, Default)]
struct Tally {
    /// `None` for the methods that have no name.
    method: Option<MethodId>,
    responses: u64,
    failures: FxHashMap<Failure, u64>,
    latency: Times,
}

impl Tally {
    #[cold]
    fn fail(&mut self, failure: Failure) {
        *self.failures.entry(failure).or_default() += 1;
    }
}

/// Where [`Tallies`] counts one method.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Row(u16);

/// One lane's.
#[derive(Default)]
pub(crate) struct Tallies {
    rows: Vec<Tally>,
    row_of_method: FxHashMap<Option<MethodId>, Row>,
}

impl Tallies {
    #[inline]
    pub(crate) fn row(&mut self, method: MethodId) -> Row {
        self.row_of_method.get(&Some(method)).copied().unwrap_or_else(|| self.add_row(method))
    }

    /// A gateway's clients choose what it calls, so only a name gets a method a row of its own.
    fn add_row(&mut self, method: MethodId) -> Row {
        let method = method_name(method).map(|_| method);
        *self.row_of_method.entry(method).or_insert_with(|| {
            self.rows.push(Tally { method, ..Tally::default() });
            Row(self.rows.len() as u16 - 1)
        })
    }

    /// A call that `is_given_up` ends as a timeout, unless it had ended already.
    #[inline]
    pub(crate) fn count(&mut self, row: Row, ending: &Ending, took: Duration, is_given_up: bool) {
        let tally = &mut self.rows[usize::from(row.0)];
        match *ending {
            Ending::Busy(why) => return tally.fail(Failure::Busy(why)),
            Ending::Timeout if is_given_up => return tally.fail(Failure::Cancelled),
            Ending::Timeout => tally.fail(Failure::Timeout),
            Ending::Response(status, _) => {
                tally.responses += 1;
                ErrorCode::of(status).into_iter().for_each(|it| tally.fail(Failure::Error(it)));
            }
        }
        tally.latency.record(took);
    }
}

/// For the failures that no lane sees. Each thread keeps to one stripe.
#[derive(Default)]
pub(crate) struct ThreadTallies([CachePadded<Mutex<Tallies>>; 32]);

impl ThreadTallies {
    fn own(&self) -> &Mutex<Tallies> {
        &self.0[thread_stripe() % self.0.len()]
    }
}

impl Dialer {
    /// Counts calls that had this `ending` before they reached a lane.
    #[cold]
    pub fn count_unsent(&self, methods: impl IntoIterator<Item = MethodId>, ending: &Ending) {
        let mut tallies = self.tallies.own().lock();
        for method in methods {
            let row = tallies.row(method);
            tallies.count(row, ending, Duration::ZERO, false);
        }
    }

    /// Counts the calls of a batch, which a lane has seen only as one request.
    pub fn count_batched<'a>(
        &self,
        method: MethodId,
        endings: impl Iterator<Item = &'a Ending>,
        (took, is_given_up): (Duration, bool),
    ) {
        let mut tallies = self.tallies.own().lock();
        let row = tallies.row(method);
        endings.for_each(|ending| tallies.count(row, ending, took, is_given_up));
    }

    /// Counts an error that a response reports in its own bytes, as gRPC's do.
    #[cold]
    pub fn count_error(&self, method: MethodId, code: ErrorCode) {
        let mut tallies = self.tallies.own().lock();
        let Row(row) = tallies.row(method);
        tallies.rows[usize::from(row)].fail(Failure::Error(code));
    }

    /// In the order of their names.
    pub(crate) fn call_stats(&self) -> Vec<CallStats> {
        let of_lanes = self.callers.iter().map(|lane| lane.visit(|it| it.tallies.rows.clone()));
        let of_threads = self.tallies.0.iter().map(|stripe| stripe.lock().rows.clone());
        let mut all = BTreeMap::<_, CallStats>::new();
        for tally in of_lanes.chain(of_threads).flatten() {
            let name = tally.method.and_then(method_name);
            let [service, method] = name.as_deref().cloned().unwrap_or(["?"; 2].map(String::from));
            all.entry(name).or_insert(CallStats { service, method, ..<_>::default() }).add(tally);
        }
        all.into_values().collect()
    }
}

impl CallStats {
    fn add(&mut self, Tally { responses, failures, latency, .. }: Tally) {
        self.responses += responses;
        self.latency.add(latency.counts, latency.sum_ns);
        for (failure, count) in failures {
            *match failure {
                Failure::Error(code) => self.errors.entry(code.name().into()).or_default(),
                Failure::Busy(why) => self.busy.entry(name_of(why).into()).or_default(),
                Failure::Timeout => &mut self.timeouts,
                Failure::Cancelled => &mut self.cancelled,
            } += count;
        }
    }
}

fn name_of(why: Refusal) -> &'static str {
    match why {
        Refusal::Overloaded => "overloaded",
        Refusal::Deadline => "deadline",
        Refusal::Declined => "declined",
        Refusal::Unreachable => "unreachable",
        Refusal::CallerOverloaded => "caller_overloaded",
        Refusal::Stopped => "stopped",
        Refusal::Full => "full",
    }
}
