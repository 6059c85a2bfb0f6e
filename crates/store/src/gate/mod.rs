//! Limits the attempts at writes that one process has open at one server.
//!
//! An attempt that has left can end as a timeout, and costs both hosts work even if it is refused.
//! So the excess of a flood waits here, where giving up is cheap and is a clean `Busy`. Each shard
//! has a line of its own and they take turns, so one that is stuck holds up no other. The server's
//! [`Usher`] says with each answer what may be sent.

mod notice;
mod pace;
mod quickest;
mod spacing;
mod stuck;
mod usher;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

pub use self::notice::Notice;
use self::pace::Pace;
pub use self::pace::{Sample, Sign};
use self::spacing::is_large;
pub use self::usher::{Usher, Visit};
use crate::{PAUSE, Time};

/// A writer needs this much of its timeout for each that already waits in its process, which must
/// be able to refuse them all in time.
const TIMEOUT_A_WAITING_WRITER: Duration = Duration::from_micros(15);
/// A process that refuses a writer this late is slower than that, and would do nothing but refuse.
const REFUSAL_DELAY_MAX: Duration = PAUSE.saturating_mul(4);
/// It then keeps this many times fewer waiting, for as long as it remembers an overload.
const CROWD_CUT: u32 = 8;
/// So many of a shard's may wait in any case, or another's flood would shut it out.
const LINE_WRITERS_MIN: usize = 4;
/// For this long after one has waited in vain, those with the most time left go first.
const OVERLOAD_MEMORY: Duration = Duration::from_millis(100);
/// A shard's writes cost its servers less if they come together, so a turn is for this many.
const TURN_ATTEMPTS: usize = 8;
/// Writes gather while their writer waits, so a window of attempts would only make each one larger.
pub const WRITES_A_PLACE: usize = 2;

fn places_of(writes: usize) -> u32 {
    writes.div_ceil(WRITES_A_PLACE).max(1) as u32
}

/// A writer that has an attempt to make.
#[derive(Clone, Copy, Debug)]
pub struct Want {
    /// Any number that tells its shard from the others.
    pub shard: usize,
    /// When its first write must end.
    pub deadline: Time,
    /// The whole time that its writes are given.
    pub timeout: Duration,
    /// How many writers wait at all of its process's gates.
    pub crowd: usize,
    /// The time that its attempt will be given for its size, at least.
    pub size_time: Duration,
}

/// What a [`Gate`] tells a writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It has a place, which it must give back to [`Gate::leave`].
    Go {
        /// How much longer than usual its attempt should be given.
        patience: Duration,
        /// How many places are in use, which its attempt tells the server.
        places: u16,
        /// A write that came while it waited, and needs an answer this soon, is not to be sent.
        needed: Duration,
        /// The writes that come during its attempt are to gather, and not to pass it.
        is_busy: bool,
    },
    /// Its writes that must end by then are not to be sent.
    Refuse {
        /// It is never before the deadline that it came with.
        until: Time,
    },
}

impl Verdict {
    /// For a writer that has no gate.
    pub const UNHINDERED: Self =
        Self::Go { patience: Duration::ZERO, places: 1, needed: Duration::ZERO, is_busy: false };
}

/// Large attempts may have to wait while small ones go, so a shard has a line for each.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Kind {
    shard: usize,
    is_large: bool,
}

/// Writers, by the time after which each is refused.
struct Line<Waiter> {
    kind: Kind,
    waiters: BTreeMap<(Time, u64), (Time, Waiter)>,
}

/// The way to one server, for all of a process's [`Writer`](crate::Writer)s.
pub struct Gate<Waiter> {
    pace: Pace,
    /// None is empty, and the first has the turn.
    lines: VecDeque<Line<Waiter>>,
    turn_taken: usize,
    last_number: u64,
    /// Nobody is due to be refused before this.
    review_at: Time,
    overloaded_until: Time,
    /// Until then its process counts as too slow to refuse a full crowd in time.
    behind_until: Time,
    is_away: bool,
    /// As of the last writer that came.
    is_busy: bool,
}

impl<Waiter> Default for Gate<Waiter> {
    fn default() -> Self {
        let (lines, turn_taken, last_number, review_at, overloaded_until) = Default::default();
        let (pace, is_away) = (Pace::new(), false);
        Self {
            pace,
            lines,
            turn_taken,
            last_number,
            review_at,
            overloaded_until,
            behind_until: Time::ZERO,
            is_away,
            is_busy: false,
        }
    }
}

impl<Waiter> Gate<Waiter> {
    /// Gives a verdict, or keeps the `waiter` until [`Gate::poll`] has one for it.
    pub fn enter(
        &mut self,
        want: Want,
        now: Time,
        waiter: impl FnOnce() -> Waiter,
    ) -> Option<Verdict> {
        let kind = Kind { shard: want.shard, is_large: is_large(want.size_time) };
        let needed = self.pace.time_needed(want.timeout, now);
        let send_by = want.deadline.saturating_sub(needed);
        let may_go = self.lines.iter().all(|line| !self.has_room(line.kind, now))
            && self.has_room(kind, now);
        let is_exempt = self.pace.exempts(want.shard, now) && self.is_due(kind, now);
        // A writer has one attempt open at a time, so the rest of a pipeline would wait a whole
        // attempt for the first write. Where that is long, a moment in line lets them go together.
        self.is_busy = self.pace.is_busy(want.timeout);
        let gathers =
            (self.is_busy || self.pace.is_slow(want.timeout)) && now + 2 * PAUSE < send_by;
let gathers = gathers && crate::knob!("GATHER", 1) > 0; // TR
        if (may_go && !gathers || is_exempt) && now < send_by {
            return Some(self.admit(kind, (want.deadline, needed), now));
        }
        if send_by <= now {
            self.pace.note_late(want.deadline.saturating_sub(now), now);
            return Some(Verdict::Refuse { until: now + needed });
        }
        let place = self.lines.iter().position(|line| line.kind == kind);
        let is_long = place.is_some_and(|it| self.lines[it].waiters.len() >= LINE_WRITERS_MIN);
        let crowd = want.crowd as u32 * if now < self.behind_until { CROWD_CUT } else { 1 };
        if is_long && TIMEOUT_A_WAITING_WRITER * crowd > want.timeout {
            self.overloaded_until = now + OVERLOAD_MEMORY;
            self.pace.count_writer(true, now);
            return Some(Verdict::Refuse { until: want.deadline });
        }
        let place = place.unwrap_or_else(|| {
            self.lines.push_back(Line { kind, waiters: BTreeMap::new() });
            self.lines.len() - 1
        });
        self.last_number += 1;
        self.lines[place].waiters.insert((send_by, self.last_number), (want.deadline, waiter()));
        self.review_at = self.review_at.min(send_by);
        None
    }

    /// Says whether the server has long been silent. One that has is given many places, since only
    /// the end of an attempt sends a writer on to another.
    pub fn set_away(&mut self, is_away: bool) {
        if std::mem::replace(&mut self.is_away, is_away) && !is_away {
            self.pace.forget();
        }
    }

    /// Takes the further places that an admitted attempt needs for its `writes`, room or no room.
    pub fn weigh(&mut self, shard: usize, writes: usize, now: Time) {
        self.pace.open(shard, places_of(writes) - 1, now);
    }

    /// Takes back a shard's place, with how its attempt ended if one was made.
    pub fn leave(&mut self, shard: usize, sample: Option<Sample>, now: Time) {
        self.leave_weighed((shard, 1), sample, now);
    }

    /// The same, for one that was [weighed](Gate::weigh).
    pub fn leave_weighed(
        &mut self,
        (shard, writes): (usize, usize),
        sample: Option<Sample>,
        now: Time,
    ) {
        let is_wanted = self.has_waiters() && self.pace.is_full(now);
        self.pace.close((shard, places_of(writes)), sample, is_wanted, now);
    }

    /// If the server has saved any write since an attempt was sent, or has lately said that it is
    /// flooded, that one's silence is no reason to try another replica.
    pub fn excuses_silence(&self, sent_at: Time) -> bool {
        !self.is_away && self.pace.excuses_silence(sent_at)
    }

    /// While it has, [`Gate::poll`] is due after each [`Gate::leave`] and every [`PAUSE`].
    pub fn has_waiters(&self) -> bool {
        !self.lines.is_empty()
    }

    /// Takes out a waiter that has its verdict. Call it until there is none.
    pub fn poll(&mut self, now: Time) -> Option<(Waiter, Verdict)> {
        if now >= self.review_at {
            let send_by = |line: &Line<Waiter>| line.waiters.keys().next().map(|key| key.0);
            let first = self.lines.iter().enumerate().min_by_key(|(_, line)| send_by(line));
            self.review_at = first.and_then(|(_, line)| send_by(line)).unwrap_or(Time::MAX);
            if let Some((place, _)) = first.filter(|_| self.review_at <= now) {
                self.overloaded_until = now + OVERLOAD_MEMORY;
                if self.review_at + REFUSAL_DELAY_MAX < now {
                    self.behind_until = self.overloaded_until;
                }
                self.pace.count_writer(true, now);
                let (_, (until, waiter)) = self.take(place, false);
                return Some((waiter, Verdict::Refuse { until }));
            }
        }
        if !self.lines.iter().any(|line| self.has_room(line.kind, now)) {
            return None;
        }
        while self.turn_taken >= TURN_ATTEMPTS || !self.has_room(self.lines[0].kind, now) {
            self.lines.rotate_left(1);
            self.turn_taken = 0;
        }
        self.turn_taken += 1;
        let kind = self.lines[0].kind;
        // If some must be refused, it is those that are the most likely to time out.
        let (send_by, (deadline, waiter)) = self.take(0, now < self.overloaded_until);
        Some((waiter, self.admit(kind, (deadline, deadline.saturating_sub(send_by)), now)))
    }

    fn has_room(&self, kind: Kind, now: Time) -> bool {
        self.is_due(kind, now) && self.pace.has_room(kind.shard, self.is_away, now)
    }

    fn is_due(&self, kind: Kind, now: Time) -> bool {
        !kind.is_large || self.is_away || self.pace.spacing.is_due(now)
    }

    fn take(&mut self, place: usize, wants_last: bool) -> (Time, (Time, Waiter)) {
        let waiters = &mut self.lines[place].waiters;
        let taken = if wants_last { waiters.pop_last() } else { waiters.pop_first() };
        if waiters.is_empty() {
            self.lines.remove(place);
            self.turn_taken *= usize::from(place > 0);
        }
        let ((send_by, _), waiter) = taken.expect("no line is empty");
        (send_by, waiter)
    }

    fn admit(&mut self, kind: Kind, (deadline, needed): (Time, Duration), now: Time) -> Verdict {
        if kind.is_large {
            self.pace.spacing.note_sent(now);
        }
        let places = self.pace.open(kind.shard, 1, now);
        let time_left = if self.is_away { Duration::ZERO } else { deadline.saturating_sub(now) };
        Verdict::Go {
            patience: self.pace.patience().max(self.pace.patience_with(time_left)),
            places,
            needed,
            is_busy: self.is_busy,
        }
    }
}
