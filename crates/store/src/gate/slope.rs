//! How much longer a server's attempts take for each further one that is open.
//!
//! This is what tells a server that is slow from one that is busy. Waits for a disk or a CPU that
//! others use are as long with two attempts open as with twenty.

/// The means are of about this many attempts.
const MEMORY: f32 = 2_000.0;
/// A count that hardly varies shows nothing, so the slope is taken to be flat until it does.
const VARIANCE_MIN: f32 = 1.0;

/// A running least-squares fit of attempts' seconds to the number that were open.
#[derive(Default)]
pub(super) struct Slope {
    count: f32,
    open: f32,
    took: f32,
    variance: f32,
    covariance: f32,
}

impl Slope {
    pub(super) fn add(&mut self, open: f32, took: f32) {
        self.count = (self.count + 1.0).min(MEMORY);
        let (weight, more_open, longer) = (1.0 / self.count, open - self.open, took - self.took);
        self.open += weight * more_open;
        self.took += weight * longer;
        self.variance = (1.0 - weight) * (self.variance + weight * more_open * more_open);
        self.covariance = (1.0 - weight) * (self.covariance + weight * more_open * longer);
    }

    /// How many open attempts add these seconds to each. It may be infinite.
    pub(super) fn open_within(&self, seconds: f32) -> f32 {
        seconds * (self.variance + VARIANCE_MIN) / self.covariance.max(0.0)
    }
}
