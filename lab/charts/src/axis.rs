//! Axes with round ticks, and numbers as people read them.

use std::ops::Range;

use plotters::coord::ranged1d::{KeyPointHint, NoDefaultFormatting, Ranged, ValueFormatter};

/// Where a latency axis puts a call that had no right answer: well above the longest outcome.
pub(crate) const NO_ANSWER_US: f64 = 100_000.0;

#[derive(Clone)]
pub(crate) struct Axis {
    pub(crate) title: &'static str,
    range: Range<f64>,
    is_logarithmic: bool,
    ticks: Vec<(f64, String)>,
}

impl Axis {
    /// From 0 to the first round number that is at least `most`, in no more than `steps` steps.
    pub(crate) fn linear(
        title: &'static str,
        most: f64,
        steps: u8,
        name: fn(f64) -> String,
    ) -> Self {
        let least_step = if most > 0.0 { most } else { 1.0 } / f64::from(steps);
        let decade = 10_f64.powf(least_step.log10().floor());
        let sizes = [1.0, 2.0, 2.5, 5.0].map(|digit| digit * decade);
        let step = sizes.into_iter().find(|&step| step >= least_step).unwrap_or(10.0 * decade);
        let count = (most / step).ceil().max(1.0);
        let ticks = (0..=count as u8).map(|tick| f64::from(tick) * step);
        let ticks = ticks.map(|tick| (tick, name(tick))).collect();
        Self { title, range: 0.0..count * step, is_logarithmic: false, ticks }
    }

    pub(crate) fn latency(title: &'static str) -> Self {
        let ticks = [10.0, 100.0, 1e3, 1e4].map(|tick| (tick, duration(tick)));
        let ticks = ticks.into_iter().chain([(NO_ANSWER_US, "no answer".into())]).collect();
        Self { title, range: 10.0..NO_ANSWER_US, is_logarithmic: true, ticks }
    }

    /// Its values are the shares of calls that were slower, from all of them down to `least`.
    pub(crate) fn percentile(least: f64) -> Self {
        let decades = (-least.log10()).ceil().max(4.0) as i32;
        let tick = |decade: i32| {
            let (share, digits) = (0.1_f64.powi(decade), (decade - 2).max(0) as usize);
            (share, format!("{:.digits$}%", 100.0 - 100.0 * share))
        };
        let (range, ticks) = (1.0..0.1_f64.powi(decades), (0..=decades).map(tick).collect());
        Self { title: "percentile", range, is_logarithmic: true, ticks }
    }
}

impl Ranged for Axis {
    type FormatOption = NoDefaultFormatting;
    type ValueType = f64;

    fn map(&self, &value: &f64, (from, to): (i32, i32)) -> i32 {
        let scaled = |value: f64| if self.is_logarithmic { value.ln() } else { value };
        let (start, end) = (scaled(self.range.start), scaled(self.range.end));
        let share = ((scaled(value) - start) / (end - start)).clamp(0.0, 1.0);
        from + (share * f64::from(to - from)).round() as i32
    }

    fn key_points<Hint: KeyPointHint>(&self, _: Hint) -> Vec<f64> {
        self.ticks.iter().map(|&(tick, _)| tick).collect()
    }

    fn range(&self) -> Range<f64> {
        self.range.clone()
    }
}

impl ValueFormatter<f64> for Axis {
    fn format_ext(&self, value: &f64) -> String {
        let tick = self.ticks.iter().find(|(tick, _)| tick == value);
        tick.map(|(_, name)| name.clone()).unwrap_or_default()
    }
}

/// A whole number with its thousands marked, or a small one with up to two decimals.
pub(crate) fn number(value: f64) -> String {
    if value < 100.0 {
        return ((value * 100.0).round() / 100.0).to_string();
    }
    let digits = format!("{value:.0}");
    let groups = digits.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy);
    groups.collect::<Vec<_>>().join(",")
}

pub(crate) fn duration(us: f64) -> String {
    if us < 1e3 { format!("{} µs", number(us)) } else { format!("{} ms", number(us / 1e3)) }
}

pub(crate) fn percent(share: f64) -> String {
    format!("{}%", (share * 1e3).round() / 10.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_axis_reaches_its_largest_value_on_round_ticks() {
        let ticks =
            |most| Axis::linear("", most, 5, number).ticks.into_iter().map(|(_, name)| name);
        assert!(ticks(2150.0).eq(["0", "500", "1,000", "1,500", "2,000", "2,500"]));
        assert!(ticks(0.3).eq(["0", "0.1", "0.2", "0.3"]));
        assert_eq!(ticks(0.0).count(), 2);
    }
}
