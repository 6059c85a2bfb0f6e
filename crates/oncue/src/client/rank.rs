//! The rank of a single call whose client has none.
//!
//! Calls that a thread starts back to back are mostly one page's. They share a rank, so that an
//! overload takes them whole or not at all, and so that their servers can treat them as batches.

use std::cell::Cell;
use std::time::Duration;

use crate::Time;

/// Enough to make a request and to wake a core, and less than a round trip.
const GAP_MAX: Duration = Duration::from_micros(25);

/// A thread that never pauses must not keep a lucky rank.
const CALLS_MAX: u16 = 320;

#[derive(Clone, Copy, Default)]
struct Burst {
    draw: u16,
    calls_left: u16,
    ends_at: Time,
}

/// What [`PageClass::priority`](crate::PageClass::priority) takes, for a call that starts `now`.
pub(super) fn draw(now: Time) -> u16 {
    thread_local!(static LAST: Cell<Burst> = Cell::default());
    LAST.with(|last| {
        last.set(last.get().with_call(now, super::dice::roll));
        last.get().draw
    })
}

impl Burst {
    fn with_call(self, now: Time, fresh: impl FnOnce() -> u16) -> Self {
        let (draw, calls_left) = match self.calls_left.checked_sub(1) {
            Some(left) if now < self.ends_at => (self.draw, left),
            _ => (fresh(), CALLS_MAX - 1),
        };
        Self { draw, calls_left, ends_at: now + GAP_MAX }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn draws_of_1000_calls(gap: Duration) -> u16 {
        let call =
            |last: Burst, number| last.with_call(Time::ZERO + gap * number, || last.draw + 1);
        (0..1000).fold(Burst::default(), call).draw
    }

    #[test]
    fn calls_share_a_draw_until_their_thread_pauses_or_has_made_a_pages_worth() {
        assert_eq!([GAP_MAX / 2, GAP_MAX].map(draws_of_1000_calls), [4, 1000]);
    }
}
