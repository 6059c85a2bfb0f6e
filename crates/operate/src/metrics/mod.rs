//! A host's figures in Prometheus's text format, to serve from any HTTP server.
//!
//! ```
//! let host = oncue::Host::bind(oncue::Config::new(([127, 0, 0, 1], 0).into()))?.start()?;
//! let text = oncue_operate::metrics::Page::of(&host.stats()).to_string();
//! assert!(text.contains("oncue_cores 2"));
//! # Ok::<(), oncue::Error>(())
//! ```
//!
//! The host keeps its own totals, each in memory that one core writes. All the work of adding them
//! up is done at the scrape.

mod durations;
mod host;

use std::collections::BTreeMap;
use std::fmt;

use oncue::Times;
use prometheus::TextEncoder;
use prometheus::proto::{
    Bucket, Counter, Gauge, Histogram, LabelPair, Metric, MetricFamily, MetricType,
};

pub use self::durations::Durations;

/// The `Content-Type` of a [`Page`].
pub const CONTENT_TYPE: &str = prometheus::TEXT_FORMAT;

/// Each label's name and value.
pub type Labels<'a> = &'a [(&'a str, &'a str)];

/// One scrape. Every name gets the prefix `oncue_`.
#[derive(Default)]
pub struct Page(BTreeMap<String, MetricFamily>);

impl Page {
    /// Adds a figure that can go up and down.
    pub fn gauge(&mut self, name: &str, help: &str, labels: Labels, value: f64) {
        let mut gauge = Gauge::default();
        gauge.set_value(value);
        self.add(MetricType::GAUGE, name, help, labels).set_gauge(gauge);
    }

    /// Adds a running total. Its name gets the suffix `_total`.
    pub fn counter(&mut self, name: &str, help: &str, labels: Labels, value: f64) {
        let mut counter = Counter::default();
        counter.set_value(value);
        self.add(MetricType::COUNTER, &format!("{name}_total"), help, labels).set_counter(counter);
    }

    /// Adds a histogram of times.
    pub fn histogram(&mut self, name: &str, help: &str, labels: Labels, times: &Times) {
        let buckets = Times::bounds().zip(times.counts).scan(0, |so_far, (bound, count)| {
            let mut bucket = Bucket::default();
            *so_far += count;
            bucket.set_upper_bound(bound.as_secs_f64());
            bucket.set_cumulative_count(*so_far);
            Some(bucket)
        });
        let mut histogram = Histogram::default();
        histogram.set_bucket(buckets.collect());
        histogram.set_sample_count(times.counts.iter().sum());
        histogram.set_sample_sum(seconds(times.sum_ns));
        self.add(MetricType::HISTOGRAM, name, help, labels).set_histogram(histogram);
    }

    fn add(&mut self, kind: MetricType, name: &str, help: &str, labels: Labels) -> &mut Metric {
        let family = self.0.entry(name.into()).or_default();
        family.set_name(format!("oncue_{name}"));
        family.set_help(help.into());
        family.set_field_type(kind);
        let pairs = labels.iter().map(|&(name, value)| {
            let mut pair = LabelPair::default();
            pair.set_name(name.into());
            pair.set_value(value.into());
            pair
        });
        family.mut_metric().push_mut(Metric::from_label(pairs.collect()))
    }
}

impl fmt::Display for Page {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let families: Vec<_> = self.0.values().cloned().collect();
        let text = TextEncoder::new().encode_to_string(&families);
        formatter.write_str(&text.expect("every family has a name and a metric"))
    }
}

fn seconds(nanoseconds: u64) -> f64 {
    nanoseconds as f64 / 1e9
}
