//! Pages of long calls, held against other schedulers. `examples/streams.rs` has many more cases.

use std::time::Duration;

use oncue_sim::streams::{Latencies, Policy, Stream};

fn of(micros: u64) -> Stream {
    Stream::of(Duration::from_micros(micros))
}

/// Fails if a page has a hole, a request waited too long for its core, or many ran twice. Those
/// on a far slower replica are hedged, and do.
fn simulate(stream: &Stream) -> Latencies {
    let outcome = stream.simulate();
    let (calls, runs) = ((stream.pages * stream.calls) as u64, outcome.totals["calls_answered"]);
    assert_eq!(outcome.latencies.holes, 0, "{stream:?}");
    assert!(outcome.core_wait_max <= Duration::from_millis(1), "{stream:?}");
    assert!(runs <= calls + calls / 20, "{runs} runs for {calls} calls of {stream:?}");
    outcome.latencies
}

fn assert_near_the_ideal(stream: Stream, most: f64) {
    let (ours, ideal) = (simulate(&stream), stream.model(Policy::Ideal));
    let ratios = [0.5, 0.99].map(|share| ours.over(&ideal, share));
    assert!(ratios.iter().all(|&it| it <= most), "{ratios:.2?} for {stream:?}");
}

#[test]
fn pages_at_even_gaps_on_two_replicas_are_within_a_tenth_of_the_ideal() {
    for micros in [300, 500, 1000, 3000, 10_000, 100_000] {
        let it =
            Stream { is_paced: true, replicas: 2, request_bytes: 4000, pages: 300, ..of(micros) };
        assert_near_the_ideal(Stream { timeout: it.timeout.min(it.cost * 33), ..it }, 1.1);
    }
}

#[test]
fn pages_of_10_ms_calls_at_random_times_are_within_a_tenth_of_the_ideal() {
    assert_near_the_ideal(of(10_000), 1.1);
    assert_near_the_ideal(Stream { load: 0.8, ..of(10_000) }, 1.1);
    assert_near_the_ideal(Stream { replicas: 8, callers: 8, ..of(10_000) }, 1.1);
}

#[test]
fn many_cores_take_long_calls_in_order_and_none_idles_while_their_cost_varies() {
    let wide = Stream { cores: 8, replicas: 3, callers: 8, calls: 48, pages: 400, ..of(30_000) };
    assert_near_the_ideal(wide, 1.05);
    assert_near_the_ideal(Stream { is_uneven: true, ..wide }, 1.05);
}

#[test]
fn a_slow_replica_costs_far_less_than_under_round_robin_or_the_fewest_open_calls() {
    let pages = [500, 3000, 30_000].map(|it| Stream { slowness: 3.0, ..of(it) });
    let single_calls = Stream { calls: 1, callers: 8, pages: 6000, ..pages[1] };
    let far_slower = Stream { slowness: 10.0, is_paced: true, pages: 300, ..of(3000) };
    let far_slower = Stream { timeout: Duration::from_millis(100), ..far_slower };
    for stream in pages.into_iter().chain([single_calls, far_slower]) {
        let ours = simulate(&stream);
        let ratios =
            [Policy::RoundRobin, Policy::FewestOpen].map(|it| ours.over(&stream.model(it), 0.99));
        assert!(ratios[0] <= 0.5 && ratios[1] <= 0.7, "{ratios:.2?} for {stream:?}");
    }
}

#[test]
fn calls_of_uneven_cost_do_better_than_with_the_fewest_open_calls() {
    let pages = Stream { is_uneven: true, ..of(10_000) };
    for stream in [pages, Stream { calls: 1, callers: 8, pages: 6000, ..pages }] {
        let (ours, fewest) = (simulate(&stream), stream.model(Policy::FewestOpen));
        assert!([0.5, 0.99].iter().all(|&it| ours.over(&fewest, it) < 1.0), "{stream:?}");
    }
}

#[test]
#[ignore = "known bug: short-calls-trail-an-ideal-scheduler"]
fn pages_of_short_calls_at_random_times_are_within_a_tenth_of_the_ideal() {
    [50, 200, 500, 1500].into_iter().for_each(|it| assert_near_the_ideal(of(it), 1.1));
}
