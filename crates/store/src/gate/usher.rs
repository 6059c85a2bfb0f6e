//! A server's half of the gates: what it tells each caller that it may send.
//!
//! A caller sees only that its own attempts are slow. The server sees all callers' attempts, so it
//! knows whether fewer would be quicker, and it can give turns to more callers than it has places.

use std::time::Duration;

use super::notice::Notice;
use crate::{PAUSE, Time};

/// So many open attempts are no flood, however slow they are, unless they stand in a queue.
const PLACES_FEW: f32 = 32.0;
/// A queue is standing once so many attempts in a row have not been prompt.
const STANDING_ATTEMPTS: u32 = 24;
/// A wait is prompt if it is under this, or under a quarter of the mean. Waits for a CPU are of all
/// lengths, but in a queue that a flood keeps up everyone waits about as long as the one before.
const WAIT_PROMPT: Duration = Duration::from_millis(1);
/// The means are of about this long.
const MEMORY: Duration = Duration::from_millis(20);
const RATE_MEMORY: Duration = Duration::from_millis(100);
/// Crowded attempts are a flood once they take this share of their time.
const FLOODED_SHARE: f32 = 0.3;
/// In a flood turns are given at this share of the rate that is being served, so that it drains.
const DRAINING_SHARE: f32 = 0.9;
/// The rate then grows by `exp((time / this)²)`: slowly at first, since it was about right.
const RECOVERY_TIME: Duration = Duration::from_secs(3);
/// A flood's first turns are put off by so many times the excess of its attempts' time. Only the
/// callers that have been answered know of it, so they must make room for the others.
const ONSET_FACTOR: f32 = 12.0;
const ONSET_REST_MAX: Duration = Duration::from_millis(200);
/// No turn is further off, or a caller would be slow to hear that a flood is over.
pub(super) const REST_MAX: Duration = Duration::from_millis(500);

/// A flooded server answers all the time. One that has answered nothing for this long has stalled,
/// and the attempts that sat through that say nothing of its load.
const STALL_MIN: Duration = Duration::from_millis(20);

/// An attempt that has reached its server.
#[derive(Clone, Copy, Debug)]
pub struct Visit {
    /// The places that its caller is using, from its [`Verdict`](super::Verdict).
    pub places: u16,
    /// When it reached the server.
    pub arrived_at: Time,
    /// When its replica took it, or it was refused.
    pub taken_at: Time,
    /// When its caller stops waiting.
    pub deadline: Time,
}

/// Watches the attempts that one server answers, and gives each its [`Notice`].
#[derive(Default)]
pub struct Usher {
    /// Fading sums over the attempts: their number, that of those whose callers have one place, and
    /// the seconds that they waited, took in all and were allowed.
    count: f32,
    lone: f32,
    waited: f32,
    took: f32,
    allowed: f32,
    /// Attempts a second.
    rate: f32,
    answered_at: Time,
    /// When the last stall ended.
    resumed_at: Time,
    slow_in_a_row: u32,
    /// When the first of those was answered.
    slow_since: Time,
    /// When there was last a flood, and the rate that was served then.
    flood: Option<(Time, f32)>,
    last_turn_at: Time,
}

impl Usher {
    /// Call it as each attempt is answered.
    pub fn answer(&mut self, visit: Visit, now: Time) -> Notice {
        let held = now.saturating_sub(visit.taken_at);
        if self.answered_at.max(self.resumed_at) + STALL_MIN < now {
            (self.resumed_at, self.slow_since, self.slow_in_a_row) = (now, now, 1);
        }
        if visit.arrived_at < self.resumed_at {
            return Notice {
                held,
                places: visit.places.min(PLACES_FEW as u16),
                ..Notice::default()
            };
        }
        self.measure(visit, now);
        let open = self.open();
        let is_standing = self.slow_in_a_row >= STANDING_ATTEMPTS;
        let is_waiting = self.waited > self.count * WAIT_PROMPT.as_secs_f32() / 2.0;
        let is_crowded = is_standing || is_waiting && open > PLACES_FEW;
        let excess = (self.took - FLOODED_SHARE * self.allowed) / self.count;
        // Heavier callers' windows end their own flood, and a light one beside them does not pay.
        let needs_turns = 2.0 * self.lone > self.count;
        // One burst of slow answers may be all that a short stall held up.
        let is_lasting = self.slow_in_a_row > 0 && visit.arrived_at > self.slow_since;
        if needs_turns && is_crowded && excess > 0.0 && is_lasting {
            self.flood = Some((now, self.rate.max(self.count / MEMORY.as_secs_f32())));
            let rest = Duration::from_secs_f32(ONSET_FACTOR * excess).min(ONSET_REST_MAX);
            // With few attempts open there are few others, and it may be only a slow spell.
            let crowding = (open / PLACES_FEW).min(1.0);
            self.last_turn_at = self.last_turn_at.max(now + rest.mul_f32(crowding));
        }
        let share = (f32::from(visit.places) / open).min(1.0);
        Notice {
            held,
            places: if is_standing { 0 } else { (share * PLACES_FEW) as u16 },
            rest: if visit.places <= 1 { self.next_turn(now) - now } else { Duration::ZERO },
        }
    }

    /// The time that attempts spend here in a second is the number that are open.
    fn open(&self) -> f32 {
        self.took / MEMORY.as_secs_f32()
    }

    fn measure(&mut self, Visit { places, arrived_at, taken_at, deadline }: Visit, now: Time) {
        let age = now.saturating_sub(std::mem::replace(&mut self.answered_at, now));
        let kept = |memory| (-age.div_duration_f32(memory)).exp();
        self.rate = self.rate * kept(RATE_MEMORY) + 1.0 / RATE_MEMORY.as_secs_f32();
        let since_arrival = |at: Time| at.saturating_sub(arrived_at).as_secs_f32();
        let (kept, wait) = (kept(MEMORY), since_arrival(taken_at));
        self.count = self.count * kept + 1.0;
        self.lone = self.lone * kept + f32::from(places <= 1);
        self.waited = self.waited * kept + wait;
        self.took = self.took * kept + since_arrival(now);
        self.allowed = self.allowed * kept + since_arrival(deadline);
        let is_prompt = wait < WAIT_PROMPT.as_secs_f32().max(self.waited / self.count / 4.0);
        self.slow_in_a_row = if is_prompt { 0 } else { self.slow_in_a_row.saturating_add(1) };
        if self.slow_in_a_row == 1 {
            self.slow_since = now;
        }
    }

    /// Callers that are down to one place can send less only by resting. Each is given the next
    /// free turn, so together they send at a known rate, however many they are and however seldom
    /// each hears from us.
    fn next_turn(&mut self, now: Time) -> Time {
        let Some((flooded_at, rate)) = self.flood else { return now };
        let calm = now.saturating_sub(flooded_at).div_duration_f32(RECOVERY_TIME);
        let gap = Duration::from_secs_f32((-calm * calm).exp() / (DRAINING_SHARE * rate));
        self.last_turn_at = (self.last_turn_at + gap).clamp(now, now + REST_MAX);
        // A caller's timer is no finer.
        if self.last_turn_at < now + PAUSE { now } else { self.last_turn_at }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Answers 5,000 attempts in a second. `visit` gives each one's places and its wait.
    fn notices(visit: impl Fn(u32) -> (u16, Duration)) -> Vec<Notice> {
        let mut usher = Usher::default();
        Vec::from_iter((0..5_000).map(|number| {
            let (now, (places, wait)) = (1_000 * MS + MS / 5 * number, visit(number));
            let (arrived_at, taken_at) = (now - MS - wait, now - MS);
            usher
                .answer(Visit { places, arrived_at, taken_at, deadline: arrived_at + 22 * MS }, now)
        }))
    }

    #[test]
    fn a_light_caller_rests_in_a_flood_of_its_like_and_not_beside_a_heavy_one() {
        let among_light = notices(|_| (1, 10 * MS));
        assert!(among_light[100..].iter().all(|it| it.rest > 10 * MS && it.rest <= REST_MAX));
        let beside_heavy = notices(|number| (if number % 10 == 0 { 1 } else { 50 }, 10 * MS));
        assert!(beside_heavy.iter().all(|it| it.rest.is_zero()));
    }

    /// Some attempts were with their replicas when it stopped, and others in its socket.
    #[test]
    fn a_stall_is_not_taken_for_a_flood() {
        for stall in [15, 25, 45, 300, 2_000].map(|it| it * MS) {
            let mut usher = Usher::default();
            let mut rest_after = |arrived_at: Time, taken_at, now| {
                let deadline = arrived_at + 22 * MS;
                usher.answer(Visit { places: 1, arrived_at, taken_at, deadline }, now).rest
            };
            let (stopped_at, resumed_at) = (1_000 * MS, 1_000 * MS + stall);
            let before = (0..1_000).map(|it| (it * MS, it * MS, (it + 1) * MS));
            let held = (0..30).map(|_| (stopped_at, stopped_at, resumed_at));
            let unread = (1..30).map(|it| (resumed_at - it * MS / 2, resumed_at, resumed_at + MS));
            let after = (1..1_000).map(|it| resumed_at + it * MS).map(|it| (it, it, it + MS));
            let mut visits = before.chain(held).chain(unread).chain(after);
            assert!(visits.all(|(arrived, taken, now)| rest_after(arrived, taken, now).is_zero()));
        }
    }

    #[test]
    fn a_slow_spell_gives_a_few_callers_no_long_rest() {
        let (mut usher, mut next_turns) = (Usher::default(), [0, 5, 10, 15].map(|it| it * MS));
        for _ in 0..100 {
            let turn = next_turns.iter_mut().min().unwrap();
            let (arrived_at, now, deadline) = (*turn, *turn + 20 * MS, *turn + 22 * MS);
            let visit = Visit { places: 1, arrived_at, taken_at: now - 15 * MS, deadline };
            let Notice { rest, .. } = usher.answer(visit, now);
            assert!(rest < 60 * MS, "{rest:?}");
            *turn = now + rest;
        }
    }

    #[test]
    fn no_place_is_kept_in_a_standing_queue_however_short() {
        assert!(notices(|_| (4, 2 * MS))[100..].iter().all(|it| it.places == 0));
        let at_times = notices(|number| (4, 2 * MS * (number % 2)));
        assert!(at_times[100..].iter().all(|it| it.places >= 4));
    }
}
