//! Limits how many cores are sending at once.
//!
//! An interface with one queue has one lock, and a core that waits for it in the kernel can do
//! nothing else. Near the queue's limit that waiting takes every core, and the host stays behind.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crossbeam_utils::CachePadded;
use oncue_proto::Time;

/// A core that has held a place for this long has stalled, and loses it.
const HELD_MAX: Duration = Duration::from_micros(100);

/// It guards no memory, so a race that lets one core too many through does no harm.
pub(super) struct Turnstile {
    /// When each place is free again at the latest.
    places: Box<[CachePadded<AtomicU64>]>,
}

pub(super) struct Place<'a>(Option<&'a AtomicU64>);

impl Turnstile {
    pub(super) fn new(cores: usize) -> Self {
        let places: usize = std::env::var("K").map_or(5, |it| it.parse().unwrap());
        let places = if cores > places { places } else { 0 };
        Self { places: (0..places).map(|_| CachePadded::default()).collect() }
    }

    pub(super) fn enter(&self, now: Time, core: usize) -> Option<Place<'_>> {
        let Some(first) = core.checked_rem(self.places.len()) else { return Some(Place(None)) };
        let take = |free_at| (free_at <= now.as_nanos()).then(|| (now + HELD_MAX).as_nanos());
        let mut places = self.places[first..].iter().chain(&self.places[..first]);
        let place = places.find(|place| place.fetch_update(Relaxed, Relaxed, take).is_ok())?;
        Some(Place(Some(place)))
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.inspect(|place| place.store(0, Relaxed));
    }
}
