//! How a stream's host answers its calls.

use std::time::Duration;

use super::flow::Flow;
use super::wire::{Parcel, Pull};
use super::{Loss, PATIENCE, StreamError};
use crate::Time;

/// Long waits end together on a tick. Idle streams' calls then share datagrams, and the cores can
/// sleep in between. With the most streams that one peer may have, a tick has about 130.
const TICK_NS: u64 = 16_000_000;
const ALIGNED_WAIT_MIN: Duration = Duration::from_millis(100);

/// The answering side of one stream.
pub(crate) struct Callee {
    pub(crate) flow: Flow,
    deadline: Time,
    heard_at: Time,
    /// The credit that its caller is thought to know of.
    credit_told: u64,
}

/// A call that has yet to be answered.
#[derive(Clone, Copy)]
pub(crate) struct Question {
    segment: Option<u64>,
    /// It is answered by then, even with nothing.
    pub(crate) until: Time,
}

impl Callee {
    pub(crate) fn new(now: Time, deadline: Time, flow: Flow) -> Self {
        Self { credit_told: flow.inbox.receipt().credit, flow, deadline, heard_at: now }
    }

    /// Takes a call's request.
    pub(crate) fn take(&mut self, now: Time, parcel: Parcel) -> Question {
        let pull = parcel.pull;
        self.heard_at = now;
        self.flow.take(parcel);
        let Some(Pull { number, wait_us, credit_seen }) = pull else {
            return Question { segment: None, until: Time::ZERO };
        };
        // The answer that told of more may have been lost.
        self.credit_told = credit_seen;
        let wait = Duration::from_micros(wait_us.into()).min(PATIENCE / 2);
        let beyond_tick = Duration::from_nanos((now + wait).as_nanos() % TICK_NS);
        let wait = if wait >= ALIGNED_WAIT_MIN { wait - beyond_tick } else { wait };
        Question { segment: Some(number), until: now + wait }
    }

    /// Its response, unless it should wait.
    pub(crate) fn answer(&mut self, now: Time, question: Question) -> Option<Parcel> {
        if let Some(why) = self.flow.stopped() {
            return Some(Parcel::reset(why.clone()));
        }
        let Flow { outbox, inbox, .. } = &mut self.flow;
        // Segments are cut only when they are asked for, so each has all that is ready by then.
        let segment = question.segment.and_then(|number| {
            while outbox.next_number() <= number && outbox.cut().is_some() {}
            outbox.segment(number).cloned()
        });
        let is_to_come = question.segment.is_some_and(|it| it >= outbox.next_number());
        if is_to_come && now < question.until && !inbox.has_news(self.credit_told) {
            return None;
        }
        let receipt = inbox.receipt();
        self.credit_told = receipt.credit;
        Some(Parcel { receipt, segment, offered: outbox.offered(), ..Parcel::default() })
    }

    /// Whether a question that waits for this segment could be answered before its time.
    pub(crate) fn has_news_for(&self, question: Question) -> bool {
        let Flow { outbox, inbox, .. } = &self.flow;
        self.flow.stopped().is_some()
            || outbox.can_cut()
            || question.segment.is_some_and(|it| it < outbox.next_number())
            || inbox.has_news(self.credit_told)
    }

    /// When it must next be [told the time](Self::on_time).
    pub(crate) fn next_time(&self) -> Time {
        self.deadline.min(self.heard_at + PATIENCE)
    }

    pub(crate) fn on_time(&mut self, now: Time) {
        if now >= self.deadline {
            self.flow.stop(StreamError::Timeout);
        } else if now >= self.heard_at + PATIENCE {
            self.flow.stop(StreamError::Lost(Loss::Silent));
        }
    }
}
