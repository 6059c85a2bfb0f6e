use serde_json::json;

use super::*;
use crate::plan::{Plan, Size};

const MILLISECOND: u64 = 1_000_000;
/// The end of the peak's warm-up.
const START: u64 = 3000 * MILLISECOND;
const READ: Class = Class::Service(0);

struct Run(Plan, Tally);

impl Run {
    /// A slice on which 9,990 reads were answered in a millisecond.
    fn healthy() -> Self {
        let workload = include_str!("../../../../workloads/peak.toml").parse().unwrap();
        let plan =
            Plan::new(workload, Size { servers: 1, shards: 1, cores: 16, whole_pages: false });
        let tally = Tally::new(&plan, Slo::default());
        Self(plan, tally).with(9990, READ, Some(Ending::Right), 1)
    }

    /// Adds calls through a second tally that has crossed a process boundary.
    fn with(mut self, count: usize, class: Class, ending: Option<Ending>, latency_ms: u64) -> Self {
        let (mut other, offer) =
            (Tally::new(&self.0, Slo::default()), Offer { intended_ns: START, class });
        for _ in 0..count {
            other.offer(offer, ending.as_ref().map(|_| START));
            if let Some(ending) = ending.clone() {
                other.end(offer, ending, START + latency_ms * MILLISECOND);
            }
        }
        self.1.merge(&serde_json::from_value(json!(other)).unwrap());
        self
    }

    fn report(&self) -> Report {
        Report::new(&self.0, Slo::default(), Setting::default(), &self.1, ServerFigures::default())
    }

    fn missed(&self) -> Vec<String> {
        let report = self.report();
        let checks = report.slo_checks.iter().filter(|check| !check.held);
        let missed: Vec<_> = checks.map(|check| check.what.trim().to_owned()).collect();
        assert_eq!(report.slo_held, missed.is_empty());
        missed
    }
}

#[test]
fn one_slow_call_in_a_thousand_is_allowed_and_no_more() {
    assert!(Run::healthy().with(10, READ, Some(Ending::Right), 3).missed().is_empty());
    let missed = Run::healthy().with(11, READ, Some(Ending::Right), 3).missed();
    assert_eq!(missed, ["calls within 2 ms", "profiles within 2 ms"]);
}

#[test]
fn each_condition_can_fail_the_slo() {
    for (class, ending, latency_ms, expected) in [
        (Class::Service(5), Some(Ending::Right), 3, "ads-rank within 2 ms"),
        (Class::Write, Some(Ending::Right), 11, "writes saved within 10 ms"),
        (READ, Some(Ending::Refused), 1, "pages whole within 5 ms"),
        (Class::Incast, Some(Ending::Wrong("planted".into())), 1, "wrong answers"),
        (Class::Incast, None, 1, "calls with no outcome"),
        (Class::Incast, Some(Ending::TimedOut), 51, "slowest outcome"),
    ] {
        let missed = Run::healthy().with(1, class, ending, latency_ms).missed();
        assert_eq!(missed[0], expected);
    }
}

#[test]
fn a_quantile_that_falls_on_a_miss_is_null() {
    let calls = Run::healthy().with(11, READ, None, 0).report().calls;
    assert_eq!(
        json!(calls.latency_us),
        json!({"p50": 1003, "p99": 1003, "p999": null, "max": null})
    );
    assert_eq!((calls.offered, calls.unresolved, calls.never_sent), (10_001, 11, 11));
}

#[test]
fn an_incast_counts_in_the_outcomes_but_not_in_the_shares() {
    let report = Run::healthy().with(500, Class::Incast, Some(Ending::Refused), 1).report();
    assert_eq!((report.calls.offered, report.calls.refusals), (10_490, 500));
    assert!(report.slo_held && report.calls.within_slo == 1.0);
}

#[test]
fn the_warm_up_counts_only_when_it_is_wrong() {
    let (mut run, offer) = (Run::healthy(), Offer { intended_ns: START - 1, class: READ });
    run.1.offer(offer, Some(START));
    run.1.end(offer, Ending::Wrong("planted".into()), START);
    let calls = run.report().calls;
    assert_eq!((calls.offered, calls.responses, calls.wrong), (9990, 9990, 1));
}

/// The capacity that a search finds, if `is_spoiled` says by their numbers which runs go wrong.
fn search(truth: f64, is_spoiled: impl Fn(usize) -> bool) -> f64 {
    let mut search = CapacitySearch::new(2000.0);
    for run in 0.. {
        let Some(rate) = search.next_rate() else { break };
        search.record(rate, (rate <= truth) != is_spoiled(run));
    }
    search.capacity()
}

#[test]
fn the_search_ends_within_three_percent_below_the_truth_whatever_any_one_run_says() {
    for truth in [0.0, 40.0, 1999.0, 2000.0, 9000.0] {
        let capacity = search(truth, |_| false);
        assert!((truth / 1.03..=truth).contains(&capacity), "{truth}: {capacity}");
        assert!((0..40).all(|spoiled| search(truth, |run| run == spoiled) == capacity));
    }
}

#[test]
fn the_search_recovers_from_a_spell_in_which_every_run_misses() {
    for runs in 2..8 {
        assert!((2700.0 / 1.03..=2700.0).contains(&search(2700.0, |run| run < runs)), "{runs}");
    }
}
