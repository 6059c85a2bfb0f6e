//! How many bytes all of a caller's streams may have on their way, in one direction of one path.
//!
//! Beyond what the path carries, more calls would only wait, time out and be sent again. So the
//! window follows how long its calls take, and streams take turns in it.

use std::collections::BTreeMap;
use std::time::Duration;

use super::flow::SEGMENT_BYTES_MAX;

/// One segment travels while the next is asked for.
const BYTES_MIN: usize = 2 * SEGMENT_BYTES_MAX;
const BYTES_MAX: usize = 64 << 20;
/// How much longer than twice the quickest a call may take, before the window shrinks. It is half
/// of a unary call's default timeout, and such calls share the path.
const QUEUE_TIME: Duration = Duration::from_millis(10);
/// A call is given so many times what the last ones took, up to a limit.
const TIME_MARGIN: u32 = 4;
const TIME_MAX: Duration = Duration::from_secs(4);
const MEAN_CALLS: u32 = 8;

pub(crate) struct Window<Waiter> {
    bytes: usize,
    open_bytes: usize,
    quickest: Duration,
    mean: Duration,
    /// By the clock's reading at which each is due, and then by arrival. The clock counts the bytes
    /// that a stream with a fair share has had, so a short call does not wait for all long ones.
    waiting: BTreeMap<(u64, u64), Waiter>,
    clock: u64,
    arrivals: u64,
}

impl<Waiter> Default for Window<Waiter> {
    fn default() -> Self {
        Self {
            bytes: BYTES_MIN,
            open_bytes: 0,
            quickest: TIME_MAX,
            mean: Duration::ZERO,
            waiting: BTreeMap::new(),
            clock: 0,
            arrivals: 0,
        }
    }
}

impl<Waiter> Window<Waiter> {
    /// If a call of so many `bytes` may start, gives the time that it needs for the path. It passes
    /// those that wait only if it [has its turn](Self::next_turn).
    pub(crate) fn take(&mut self, bytes: usize, has_turn: bool) -> Option<Duration> {
        (self.open_bytes < self.bytes && (has_turn || self.waiting.is_empty())).then(|| {
            self.open_bytes += bytes;
            TIME_MAX.min(TIME_MARGIN * self.mean)
        })
    }

    /// For one that was not [taken](Self::take).
    pub(crate) fn wait(&mut self, bytes: usize, waiter: Waiter) {
        self.arrivals += 1;
        self.waiting.insert((self.clock + bytes as u64, self.arrivals), waiter);
    }

    /// Says that a call has ended. Then ask for turns until there is none.
    pub(crate) fn give_back(&mut self, bytes: usize, took: Duration, was_answered: bool) {
        let is_in_use = 2 * self.open_bytes >= self.bytes;
        self.open_bytes -= bytes;
        self.mean = (self.mean * (MEAN_CALLS - 1) + took) / MEAN_CALLS;
        // In a round trip it at most doubles or halves.
        let growth = if was_answered {
            self.quickest = self.quickest.min(took);
            let spare = 1.0 - took.div_duration_f64(2 * self.quickest + QUEUE_TIME);
            spare.clamp(-0.5, if is_in_use { 1.0 } else { 0.0 })
        } else {
            -0.5
        };
        let resized = self.bytes.saturating_add_signed((growth * bytes as f64) as isize);
        self.bytes = resized.clamp(BYTES_MIN, BYTES_MAX);
    }

    pub(crate) fn next_turn(&mut self) -> Option<Waiter> {
        let first = self.waiting.first_entry().filter(|_| self.open_bytes < self.bytes)?;
        self.clock = first.key().0;
        Some(first.remove())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Gives the share of the time that the link was busy, and the longest of the later calls.
    fn share_a_link(bytes_a_second: f64, round_trip: Duration) -> (f64, Duration) {
        const CALLS: u32 = 20_000;
        let each = Duration::from_secs_f64(SEGMENT_BYTES_MAX as f64 / bytes_a_second);
        let (mut window, mut open) = (Window::default(), VecDeque::new());
        let [mut now, mut free_at, mut longest] = [Duration::ZERO; 3];
        (0..1000).for_each(|stream| window.wait(SEGMENT_BYTES_MAX, stream));
        for call in 0..CALLS {
            while let Some(stream) = window.next_turn() {
                window.take(SEGMENT_BYTES_MAX, true).unwrap();
                free_at = free_at.max(now) + each;
                open.push_back((stream, now, free_at + round_trip));
            }
            let (stream, started_at, ends_at) = open.pop_front().unwrap();
            assert_eq!(stream, call % 1000, "each has its turn");
            now = ends_at;
            window.give_back(SEGMENT_BYTES_MAX, now - started_at, true);
            window.wait(SEGMENT_BYTES_MAX, stream);
            longest = if call < CALLS / 2 { Duration::ZERO } else { longest.max(now - started_at) };
        }
        ((CALLS * each).div_duration_f64(now), longest)
    }

    #[test]
    fn a_thousand_streams_fill_a_link_of_any_rate_and_queue_little() {
        for (mbit, round_trip_ms, longest_ms) in
            [(100, 1, 65), (1000, 1, 20), (10_000, 1, 20), (1000, 50, 130)]
        {
            let rate = f64::from(mbit) * 1e6 / 8.0;
            let (busy, longest) = share_a_link(rate, Duration::from_millis(round_trip_ms));
            assert!(busy > 0.95 && longest.as_millis() < longest_ms, "{mbit}: {busy} {longest:?}");
        }
    }

    #[test]
    fn a_short_call_passes_long_ones_that_wait_and_no_newcomer_passes_either() {
        let mut window = Window::default();
        window.take(BYTES_MIN, false).unwrap();
        window.wait(SEGMENT_BYTES_MAX, "long");
        window.wait(5000, "short");
        assert_eq!(window.next_turn(), None);
        window.give_back(BYTES_MIN, Duration::ZERO, false);
        assert_eq!(window.take(5000, false), None);
        assert_eq!([window.next_turn(), window.next_turn()], [Some("short"), Some("long")]);
    }
}
