//! Pictures of one run, over its measured time.

use anyhow::Result;

use crate::axis::{Axis, duration, number, percent};
use crate::chart::{Chart, Look, Series, colour};
use crate::over_load::{HALF, title};
use crate::run::{Run, ServiceTimeline, Tenth};

const STRIP: (u32, u32) = (460, 170);

fn draw(run: &Run, what: &str, size: (u32, u32), y: Axis, series: Vec<Series>) -> Result<String> {
    let x = Axis::linear("", run.seconds, 6, |seconds| format!("{} s", number(seconds)));
    Chart { title: title(what, std::slice::from_ref(run)), size, x, y, series }.svg()
}

/// Each value lasts from the end of the one before to its own.
fn steps(ends: impl Iterator<Item = f64>, values: impl Iterator<Item = f64>) -> Vec<(f64, f64)> {
    let mut from = 0.0;
    let step = |(to, value)| [(std::mem::replace(&mut from, to), value), (to, value)];
    ends.zip(values).flat_map(step).collect()
}

fn tenths(run: &Run, value: impl Fn(&Tenth) -> f64) -> Vec<(f64, f64)> {
    steps((1..).map(|tenth| f64::from(tenth) / 10.0), run.timeline.iter().map(value))
}

fn periods(run: &Run, values: impl Iterator<Item = f64>) -> Vec<(f64, f64)> {
    steps(run.server_timeline.seconds.iter().copied(), values)
}

fn highest(points: &[(f64, f64)]) -> f64 {
    points.iter().map(|&(_, value)| value).fold(0.0, f64::max)
}

pub(crate) fn calls(run: &Run) -> Result<String> {
    let offered = tenths(run, |tenth| tenth.offered * 10.0);
    let y = Axis::linear("", highest(&offered), 5, number);
    let in_time = tenths(run, |tenth| tenth.within_slo * 10.0);
    let series = vec![
        Look::Area.of("slower, or not answered", colour(1), offered),
        Look::Area.of(format!("answered within {}", duration(run.slo_us)), colour(0), in_time),
    ];
    draw(run, "Calls a second", HALF, y, series)
}

pub(crate) fn misses(run: &Run) -> Result<String> {
    const ALLOWED: f64 = 0.001;
    let missed = tenths(run, |tenth| (tenth.offered - tenth.within_slo) / tenth.offered.max(1.0));
    let y = Axis::linear("", highest(&missed).max(4.0 * ALLOWED), 4, percent);
    let series = vec![
        Look::Area.of("of each 100 ms, with writes", colour(1), missed),
        Look::Limit.of("SLO: 0.1% of the run", colour(0), [(0.0, ALLOWED)]),
    ];
    draw(run, &format!("Calls that missed {}", duration(run.slo_us)), HALF, y, series)
}

pub(crate) fn cpu(run: &Run) -> Result<String> {
    let (handlers, transport) = (&run.server_timeline.handlers, &run.server_timeline.transport);
    let both = handlers.iter().zip(transport).map(|(handlers, transport)| handlers + transport);
    let series = vec![
        Look::Area.of("transport", colour(5), periods(run, both)),
        Look::Area.of("handlers", colour(2), periods(run, handlers.iter().copied())),
    ];
    draw(run, "CPU use of one server", HALF, Axis::linear("", 1.0, 4, percent), series)
}

/// Each service's cores, and its queue unless no service was seen to have one. They share scales.
pub(crate) fn services(run: &Run) -> Result<Vec<String>> {
    let services = &run.server_timeline.services;
    let most = |column: fn(&ServiceTimeline) -> &Vec<f64>| {
        services.values().flat_map(column).copied().fold(0.0, f64::max)
    };
    let (cores_max, queue_us_max) = (most(|it| &it.cores), most(|it| &it.queue_us));
    let mut pictures = Vec::new();
    for (index, (name, service)) in services.iter().enumerate() {
        let mut strip = |what: &str, y, values: &[f64]| {
            let area = Look::Area.of("", colour(index), periods(run, values.iter().copied()));
            draw(run, &format!("{name}: {what}"), STRIP, y, vec![area]).map(|it| pictures.push(it))
        };
        strip("cores", Axis::linear("", cores_max, 3, number), &service.cores)?;
        if queue_us_max > 0.0 {
            strip("queued work", Axis::linear("", queue_us_max, 3, duration), &service.queue_us)?;
        }
    }
    Ok(pictures)
}
