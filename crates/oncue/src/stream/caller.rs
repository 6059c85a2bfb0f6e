//! Which calls a stream's caller makes, once its stream has a host.
//!
//! A pull waits for the callee's bytes and credit. A call that is known to carry many bytes needs a
//! place in its path's `Window`. When nothing else has been answered for a while, an
//! empty call shows each side that the other is alive. A call that fails is made again, until the
//! callee has long been silent.
//!
//! If the handler declines, the stream is left with no host, and can start again at another.

use std::collections::BTreeSet;
use std::time::Duration;

use super::flow::{Flow, ROOM_MAX, ROOM_MIN, SEGMENT_BYTES_MAX, SEGMENT_COST};
use super::wire::{Parcel, Pull, Token};
use super::{Loss, PATIENCE, StreamError};
use crate::Time;

/// The transport asks after a lost datagram within a third of a call's time. So a pull waits only
/// about as long as its stream has been quiet, and a loss costs a busy stream little.
const WAIT_MIN: Duration = Duration::from_millis(16);
const WAIT_MAX: Duration = Duration::from_secs(1);
/// What a call is given beyond its wait. It grows while calls fail.
const SLACK_MIN: Duration = Duration::from_millis(64);
const SLACK_MAX: Duration = Duration::from_secs(2);
/// After a failure, no call is made for one part in this many of that.
const PAUSE_PARTS: u32 = 64;
/// The calls that one direction may have open.
const CALLS_MAX: usize = ROOM_MAX / SEGMENT_BYTES_MAX;
/// Beyond this many open pushes, bytes wait for company unless there are many.
const SHORT_PUSHES_MAX: usize = 2;
/// A call of up to so many bytes needs no place in a window, so conversations wait for no bulk.
const LIGHT_BYTES_MAX: usize = 4 << 10;
/// How much later than the longest wait an open pull's answer may be, before an empty call is made.
const PULL_LATENESS: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Direction {
    Up,
    Down,
}

/// What a call is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    Pull(u64),
    Push(u64),
    /// It only gives credit, and shows that its caller is alive.
    Receipt,
    Close,
}

/// A call to make.
pub(crate) struct Errand {
    pub(crate) token: Token,
    pub(crate) purpose: Purpose,
    pub(crate) parcel: Parcel,
    pub(crate) timeout: Duration,
    /// Calls have failed, so no overload may shed this one.
    pub(crate) is_urgent: bool,
    /// What it has taken of a window.
    pub(crate) load: Option<(Direction, usize)>,
}

impl Errand {
    fn close(token: Token, why: StreamError) -> Self {
        let parcel = Parcel { token: Some(token), ..Parcel::reset(why) };
        let purpose = Purpose::Close;
        Self { token, purpose, parcel, timeout: SLACK_MAX, is_urgent: true, load: None }
    }
}

/// Why a call has no parcel.
pub(crate) enum Miss {
    /// It was refused, or timed out.
    Passing,
    /// No other call would do better.
    Final(StreamError),
}

/// The calling side of one stream.
pub(crate) struct Caller {
    pub(crate) flow: Flow,
    /// From when the stream has a host, until that has been told to forget it.
    token: Option<Token>,
    /// That of a host whose handler has declined, until it has been told the same.
    declined: Option<Token>,
    /// From then on a decline is the stream's end.
    moves_until: Time,
    deadline: Time,
    pulls: BTreeSet<u64>,
    offered: u64,
    pushes: usize,
    failed_pushes: BTreeSet<u64>,
    /// The credit that has been sent, in calls that have not failed.
    credit_told: u64,
    heard_at: Time,
    /// When it last heard, or made an empty call because it had not.
    checked_at: Time,
    /// When a segment last came, and how long before that the previous one did.
    fed_at: Time,
    gap: Duration,
    slack: Duration,
    /// Since a call failed, until one is answered.
    paused_until: Option<Time>,
}

impl Caller {
    pub(crate) fn new(deadline: Time, mut flow: Flow) -> Self {
        flow.outbox.allow_rewinding();
        Self {
            credit_told: flow.inbox.receipt().credit,
            flow,
            token: None,
            declined: None,
            moves_until: Time::NEVER,
            deadline,
            pulls: BTreeSet::new(),
            offered: 0,
            pushes: 0,
            failed_pushes: BTreeSet::new(),
            heard_at: Time::NEVER,
            checked_at: Time::NEVER,
            fed_at: Time::NEVER,
            gap: Duration::ZERO,
            slack: SLACK_MIN,
            paused_until: None,
        }
    }

    /// Says that a host has given the stream a place.
    pub(crate) fn on_opened(&mut self, now: Time, token: Token, moves_until: Time) {
        (self.token, self.heard_at, self.fed_at) = (Some(token), now, now);
        (self.checked_at, self.moves_until) = (now, moves_until);
    }

    pub(crate) fn has_host(&self) -> bool {
        self.token.is_some()
    }

    /// Whether a decline would leave it to find another host. Once it is false, it stays so.
    pub(crate) fn may_move(&self) -> bool {
        self.flow.outbox.can_rewind()
    }

    /// Ask until there is none, whenever anything has changed. Each must be [ended](Self::on_end).
    ///
    /// `take_place` asks a window for so many bytes, and gives the time that they need.
    pub(crate) fn poll_errand(
        &mut self,
        now: Time,
        mut take_place: impl FnMut(Direction, usize) -> Option<Duration>,
    ) -> Option<Errand> {
        if let Some(token) = self.declined.take() {
            return Some(Errand::close(token, StreamError::Ended));
        }
        let token = self.token?;
        if let Some(why) = self.flow.stopped() {
            self.token = None;
            return Some(Errand::close(token, why.clone()));
        }
        if self.paused_until.is_some_and(|it| now < it) {
            return None;
        }
        let receipt = self.flow.inbox.receipt();
        let (mut parcel, mut timeout, mut load) = (Parcel::default(), self.slack, None);
        let mut is_urgent = self.paused_until.is_some();
        let mut may_carry = |direction, bytes| {
            bytes <= LIGHT_BYTES_MAX
                || take_place(direction, bytes)
                    .map(|time| (timeout, load) = (timeout + time, Some((direction, bytes))))
                    .is_some()
        };
        let purpose = if let Some(number) = self.next_push(&mut may_carry) {
            (parcel.segment, self.pushes) =
                (self.flow.outbox.segment(number).cloned(), self.pushes + 1);
            Purpose::Push(number)
        } else if let Some((number, wait)) = self.next_pull(now, &mut may_carry) {
            let credit_seen = self.flow.outbox.credit();
            parcel.pull = Some(Pull { number, wait_us: wait.as_micros() as u32, credit_seen });
            timeout += wait;
            self.pulls.insert(number);
            Purpose::Pull(number)
        } else if now >= self.check_at() {
            (self.checked_at, timeout, is_urgent) = (now, SLACK_MAX, true);
            Purpose::Receipt
        } else if self.has_credit_to_tell() {
            Purpose::Receipt
        } else {
            return None;
        };
        (parcel.token, parcel.receipt, self.credit_told) = (Some(token), receipt, receipt.credit);
        Some(Errand { token, purpose, parcel, timeout, is_urgent, load })
    }

    /// If no pull is open, the next brings it soon enough. But a failed call is made again.
    fn has_credit_to_tell(&self) -> bool {
        (!self.pulls.is_empty() || self.credit_told == 0)
            && self.flow.inbox.has_news(self.credit_told)
    }

    fn next_push(&mut self, mut may_carry: impl FnMut(Direction, usize) -> bool) -> Option<u64> {
        let outbox = &mut self.flow.outbox;
        while let Some(&number) = self.failed_pushes.first() {
            let segment = outbox.segment(number);
            if segment.is_some_and(|it| !may_carry(Direction::Up, it.len())) {
                return None;
            }
            self.failed_pushes.pop_first();
            if segment.is_some() {
                return Some(number);
            }
        }
        let bytes = outbox.next_bytes();
        let pushes_max = if bytes >= 2 * ROOM_MIN { CALLS_MAX } else { SHORT_PUSHES_MAX };
        let may_push = self.pushes < pushes_max && may_carry(Direction::Up, bytes);
        may_push.then(|| outbox.cut().map(|it| it.number)).flatten()
    }

    /// Gives a segment's number, and how long to wait for it. Beyond the first, it pulls only what
    /// the callee has, and what there is room for. A pull that is in a window never waits.
    fn next_pull(
        &self,
        now: Time,
        mut may_carry: impl FnMut(Direction, usize) -> bool,
    ) -> Option<(u64, Duration)> {
        let (inbox, first) = (&self.flow.inbox, self.flow.inbox.receipt().segments);
        let missing = (first..self.offered.max(first + 1)).filter(|&it| !inbox.has(it));
        let (before, number) =
            missing.take(CALLS_MAX).enumerate().find(|(_, it)| !self.pulls.contains(it))?;
        let room = inbox.free_bytes().checked_sub(before * (SEGMENT_BYTES_MAX + SEGMENT_COST))?;
        if number >= self.offered && self.paused_until.is_none() {
            Some((number, self.wait(now)))
        } else if before > 0 && room <= SEGMENT_COST {
            None
        } else if inbox.awaits_its_reader() {
            // It would bring all that the reader then makes room for, past the window. Only a
            // writer that waits for credit needs it.
            let is_needed = before == 0 && self.flow.outbox.lacks_credit();
            is_needed.then(|| (number, self.wait(now)))
        } else {
            let bytes = room.min(SEGMENT_BYTES_MAX);
            may_carry(Direction::Down, bytes).then_some((number, Duration::ZERO))
        }
    }

    fn wait(&self, now: Time) -> Duration {
        match self.paused_until {
            Some(_) => Duration::ZERO,
            None => (2 * self.gap.max(now - self.fed_at)).clamp(WAIT_MIN, WAIT_MAX),
        }
    }

    pub(crate) fn on_end(
        &mut self,
        now: Time,
        (token, purpose): (Token, Purpose),
        end: Result<Parcel, Miss>,
    ) {
        // A former host's receipts say nothing of what the present one has.
        if self.token != Some(token) {
            return;
        }
        match purpose {
            Purpose::Pull(number) => _ = self.pulls.remove(&number),
            Purpose::Push(_) => self.pushes -= 1,
            Purpose::Receipt | Purpose::Close => {}
        }
        match end {
            Ok(parcel) => self.on_answer(now, parcel),
            Err(Miss::Final(why)) => self.flow.stop(why),
            Err(Miss::Passing) => {
                if let Purpose::Push(number) = purpose {
                    self.failed_pushes.insert(number);
                }
                self.credit_told = 0;
                // Calls that fail together count as one.
                if self.paused_until.is_none_or(|it| it <= now) {
                    self.paused_until = Some(now + self.slack / PAUSE_PARTS);
                    self.slack = SLACK_MAX.min(2 * self.slack);
                }
            }
        }
    }

    fn on_answer(&mut self, now: Time, parcel: Parcel) {
        (self.heard_at, self.checked_at, self.paused_until) = (now, now, None);
        if parcel.declines() && self.may_move() && now < self.moves_until {
            return self.leave_host();
        } else if parcel.segment.is_some() || now >= self.moves_until {
            self.flow.outbox.forbid_rewinding();
        }
        self.slack = SLACK_MIN.max(self.slack - self.slack / 16);
        self.offered = self.offered.max(parcel.offered);
        if parcel.segment.is_some() {
            (self.gap, self.fed_at) = (now - self.fed_at, now);
        }
        if parcel.reset.is_some() {
            self.token = None;
        }
        self.flow.take(parcel);
        if self.flow.inbox.is_whole() {
            self.flow.stop(StreamError::Ended);
        }
    }

    /// Nothing has come from that host, so only what went to it has to be undone.
    fn leave_host(&mut self) {
        self.flow.outbox.rewind();
        self.failed_pushes = (0..self.flow.outbox.next_number()).collect();
        (self.declined, self.pulls, self.pushes) = (self.token.take(), BTreeSet::new(), 0);
    }

    /// When it must next be [told the time](Self::on_time).
    pub(crate) fn next_time(&self, now: Time) -> Time {
        let call_at = self.paused_until.filter(|&it| it > now).unwrap_or(self.check_at());
        self.deadline.min(self.give_up_at()).min(call_at)
    }

    pub(crate) fn on_time(&mut self, now: Time) {
        if now >= self.deadline {
            self.flow.stop(StreamError::Timeout);
        } else if now >= self.give_up_at() {
            self.flow.stop(StreamError::Lost(Loss::Silent));
        }
    }

    fn check_at(&self) -> Time {
        let lateness = if self.pulls.is_empty() { Duration::ZERO } else { PULL_LATENESS };
        if self.token.is_some() { self.checked_at + WAIT_MAX + lateness } else { Time::NEVER }
    }

    fn give_up_at(&self) -> Time {
        if self.token.is_some() { self.heard_at + PATIENCE } else { Time::NEVER }
    }
}
