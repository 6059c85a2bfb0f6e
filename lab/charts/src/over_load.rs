//! Pictures of whole runs: against the load that they had, and by percentile.

use anyhow::Result;
use plotters::style::RGBColor;

use crate::axis::{Axis, NO_ANSWER_US, duration, number, percent};
use crate::chart::{Chart, GREY, Look, Series, colour, faded};
use crate::run::{Point, Quantiles, Run};

pub(crate) const WIDE: (u32, u32) = (920, 440);
pub(crate) const HALF: (u32, u32) = (460, 320);

/// The runs of one name.
struct Curve<'a> {
    label: String,
    colour: RGBColor,
    runs: Vec<&'a Run>,
    /// By rising rate.
    points: Vec<&'a Point>,
}

fn curves(runs: &[Run]) -> Vec<Curve<'_>> {
    let mut curves: Vec<Curve> = Vec::new();
    for label in runs.iter().map(Run::label) {
        if curves.iter().all(|curve| curve.label != label) {
            let runs: Vec<_> = runs.iter().filter(|run| run.label() == label).collect();
            let mut points: Vec<_> = runs.iter().flat_map(|run| run.points()).collect();
            points.sort_by(|one, other| one.rate.total_cmp(&other.rate));
            curves.push(Curve { label, colour: colour(curves.len()), runs, points });
        }
    }
    curves
}

impl Curve<'_> {
    fn of(&self, value: impl Fn(&Point) -> f64) -> Vec<(f64, f64)> {
        self.points.iter().map(|point| (point.rate, value(point))).collect()
    }

    fn latencies(&self, quantile: fn(Quantiles) -> Option<f64>) -> Vec<(f64, f64)> {
        self.of(|point| quantile(point.latency_us).unwrap_or(NO_ANSWER_US))
    }

    /// With the median of its searches, or the lower of the middle two.
    fn label_with_capacity(&self) -> String {
        let mut capacities: Vec<_> = self.runs.iter().filter_map(|run| run.capacity).collect();
        capacities.sort_by(f64::total_cmp);
        match capacities.get(capacities.len().saturating_sub(1) / 2) {
            Some(capacity) => format!("{}: capacity {}", self.label, number(capacity.round())),
            None => self.label.clone(),
        }
    }
}

fn load_axis(runs: &[Run], steps: u8) -> Axis {
    let most = runs.iter().flat_map(Run::points).map(|point| point.rate).fold(0.0, f64::max);
    Axis::linear("pages a second for each server", most, steps, number)
}

/// A picture may be copied out of its page, so it carries its own warning.
pub(crate) fn title(what: &str, runs: &[Run]) -> String {
    if runs.iter().all(Run::is_simulated) { format!("{what} (simulated)") } else { what.into() }
}

fn limits(runs: &[Run]) -> Vec<Series> {
    let mut limits_us: Vec<_> = runs.iter().map(|run| run.slo_us).collect();
    limits_us.sort_by(f64::total_cmp);
    limits_us.dedup();
    let limit = |us| Look::Limit.of(format!("SLO: {}", duration(us)), GREY, [(0.0, us)]);
    limits_us.into_iter().map(limit).collect()
}

/// The 99.9th percentile and the median of every run and every try of a search, as SVG.
pub fn latency_against_load(runs: &[Run]) -> Result<String> {
    let mut series = limits(runs);
    for curve in curves(runs) {
        let tail = curve.latencies(|latency| latency.p999);
        let where_held = |held| {
            let marked = tail.iter().zip(&curve.points);
            marked.filter(move |(_, point)| point.slo_held == held).map(|(&place, _)| place)
        };
        series.extend([
            Look::Dashes.of("", curve.colour, curve.latencies(|latency| latency.p50)),
            Look::Line.of(curve.label_with_capacity(), curve.colour, tail.clone()),
            Look::Rings.of("", curve.colour, where_held(false)),
            Look::Dots.of("", curve.colour, where_held(true)),
        ]);
    }
    series.extend([
        Look::Dots.of("SLO held", GREY, []),
        Look::Rings.of("missed", GREY, []),
        Look::Dashes.of("median", GREY, []),
    ]);
    let what = match runs.iter().all(|run| run.workload == runs[0].workload) {
        true => format!("99.9th percentile of latency against load, on {}", runs[0].workload),
        false => "99.9th percentile of latency against load".into(),
    };
    let (x, y) = (load_axis(runs, 10), Axis::latency(""));
    Chart { title: title(&what, runs), size: WIDE, x, y, series }.svg()
}

pub(crate) fn tail(runs: &[Run]) -> Result<String> {
    let (mut series, mut least) = (limits(runs), 1.0_f64);
    for curve in curves(runs) {
        let highest_rate =
            curve.runs.iter().map(|run| run.result.rate).fold(f64::EPSILON, f64::max);
        for run in curve.runs.iter().filter(|run| !run.latency_tail_us.is_empty()) {
            let mut points = run.latency_tail_us.clone();
            let (last, one_call) = (points[points.len() - 1].0, 1.0 / run.offered as f64);
            least = least.min(last);
            if run.result.latency_us.max.is_none() {
                points.extend([(last, NO_ANSWER_US), (one_call, NO_ANSWER_US)]);
            }
            let name = format!("{} at {}", curve.label, number(run.result.rate.round()));
            let strength = 0.3 + 0.7 * (run.result.rate / highest_rate).powi(2);
            series.push(Look::Line.of(name, faded(curve.colour, strength), points));
        }
    }
    let (x, y) = (Axis::percentile(least), Axis::latency(""));
    Chart { title: title("The tail of all calls", runs), size: WIDE, x, y, series }.svg()
}

/// A name, and how to find it in a run.
type Share = (&'static str, fn(&Point) -> f64);

/// Two shares of each curve: one as a line with its points, and one dashed.
fn shares(runs: &[Run], what: &str, parts: [Share; 2]) -> Result<String> {
    let ([(solid_name, solid), (dashed_name, dashed)], mut series) = (parts, Vec::new());
    for curve in curves(runs) {
        series.extend([
            Look::Dashes.of("", curve.colour, curve.of(dashed)),
            Look::Line.of(
                if runs.len() > 1 { &curve.label } else { "" },
                curve.colour,
                curve.of(solid),
            ),
            Look::Dots.of("", curve.colour, curve.of(solid)),
        ]);
    }
    series.extend([Look::Dots.of(solid_name, GREY, []), Look::Dashes.of(dashed_name, GREY, [])]);
    let (x, y) = (load_axis(runs, 5), Axis::linear("", 1.0, 4, percent));
    Chart { title: title(what, runs), size: HALF, x, y, series }.svg()
}

pub(crate) fn cpu_against_load(runs: &[Run]) -> Result<String> {
    let (busy, handlers) = (|it: &Point| it.cpu.busy(), |it: &Point| it.cpu.handlers);
    shares(runs, "CPU use", [("handlers and transport", busy), ("handlers", handlers)])
}

pub(crate) fn link_against_load(runs: &[Run]) -> Result<String> {
    shares(runs, "Link use", [("out", |it| it.link.outward), ("in", |it| it.link.inward)])
}
