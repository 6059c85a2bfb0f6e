//! How long pages took, and which had holes.

use std::time::Duration;

use anyhow::{Result, bail};

#[derive(Default)]
pub(crate) struct Latencies {
    times: Vec<Duration>,
    /// For each page that had any, why its first hole was one.
    holes: Vec<String>,
}

impl Latencies {
    pub(crate) const HEADINGS: &str = "pages              median       p99   longest  with holes";

    pub(crate) fn record(&mut self, time: Duration, holes: &[String]) {
        self.times.push(time);
        self.holes.extend(holes.first().cloned());
    }

    pub(crate) fn absorb(&mut self, other: Self) {
        self.times.extend(other.times);
        self.holes.extend(other.holes);
    }

    pub(crate) fn row(&mut self, title: &str) -> String {
        self.times.sort();
        let [median, p99, longest] = [50, 99, 100].map(|percent| {
            let time = self.times.get((self.times.len() * percent).div_ceil(100).saturating_sub(1));
            format!("{:7.2} ms", time.map_or(0.0, |time| time.as_secs_f64() * 1e3))
        });
        format!("{title:15}{median}{p99}{longest}{:12}", self.holes.len())
    }

    pub(crate) fn verdict(&self) -> Result<()> {
        let Some(first) = self.holes.first() else { return Ok(()) };
        bail!("{} pages had holes; the first was {first}", self.holes.len())
    }
}
