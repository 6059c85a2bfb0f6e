//! Distributions given by their quantiles.

use rand::Rng;
use serde::{Deserialize, Serialize};

/// `(quantile, value)` points from quantile 0 to 1, with straight lines between them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Distribution(Vec<(f64, f64)>);

impl Distribution {
    /// Always `value`.
    pub fn constant(value: f64) -> Self {
        Self(vec![(0.0, value), (1.0, value)])
    }

    /// Fails, with the rule that they break, if the points are no quantile function.
    pub fn from_points(points: Vec<(f64, f64)>) -> Result<Self, &'static str> {
        if !matches!(points[..], [(0.0, _), .., (1.0, _)]) {
            return Err("must start at quantile 0 and end at quantile 1");
        }
        if !points.is_sorted_by(|low, high| low.0 <= high.0 && low.1 <= high.1) {
            return Err("must have quantiles and values that never fall");
        }
        Ok(Self(points))
    }

    /// The value at `quantile`, which is from 0 to 1.
    pub fn at(&self, quantile: f64) -> f64 {
        for (&(from, low), &(to, high)) in self.0.iter().zip(&self.0[1..]) {
            if quantile < to {
                return low + (high - low) * (quantile - from) / (to - from);
            }
        }
        self.0[self.0.len() - 1].1
    }

    /// One draw.
    pub fn sample(&self, random: &mut impl Rng) -> f64 {
        self.at(random.random())
    }

    /// One draw, rounded to a whole count.
    pub fn sample_count(&self, random: &mut impl Rng) -> usize {
        (self.sample(random) + 0.5) as usize
    }
}
