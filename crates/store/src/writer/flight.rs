//! The one request that a writer has under way, across its attempts.

use std::time::Duration;

use super::backlog::is_flush;
use super::date::WriteDate;
use super::pending::{Callers, Due, Ended, Pending};
use super::queue::Queue;
use super::trail::Trail;
use super::{REQUEST_BYTES_MAX, RETRY_TIME};
use crate::origins::HeardStamp;
use crate::request::REQUEST_WRITES_MAX;
use crate::{FlushWait, Origins, Stamp, Time, Waits, Write, WriteRequest};

#[derive(Debug)]
pub(super) struct Flight<Tag> {
    pub(super) request: WriteRequest,
    /// The writes that earlier attempts had after these. The shard runs one attempt at most, and
    /// the number of its replies tells which.
    pub(super) withheld: Vec<Write>,
    /// Of each write. One that has none left stays, if the request may have run.
    pub(super) callers: Vec<Callers<Tag>>,
    pub(super) bytes: usize,
    /// The first of its callers'.
    pub(super) deadline: Time,
    pub(super) is_patient: bool,
    pub(super) attempts: u32,
    /// Attempts that were not definitely refused, and so may have run.
    pub(super) unknown: u32,
    /// Attempts and probes that got no clear answer, or that had too little time.
    pub(super) extensions: u32,
    /// The last attempt had all the time that was left.
    pub(super) is_last_attempt: bool,
    /// It was refused, and stays here until then.
    pub(super) held_until: Time,
    /// Sent in place of the request until it brings the log time. It has expired, so it never runs.
    /// Otherwise a dead leader and then a refusal as expired would make a needless `Timeout`.
    pub(super) probe: Option<WriteRequest>,
    pub(super) sent_at: Time,
    /// How long its most overdue flush was so at the last attempt, and which write that is.
    pub(super) overdue: Option<(Duration, usize)>,
    /// These three are as in its [`FlushWait`].
    pub(super) stamp_ms: Option<u64>,
    pub(super) stale_stamps: u32,
    round_trip: Option<Duration>,
}

impl<Tag> Flight<Tag> {
    /// `request` has no writes yet.
    pub(super) fn new(request: WriteRequest, now: Time) -> Self {
        Self {
            probe: None,
            request,
            withheld: Vec::new(),
            callers: Vec::new(),
            bytes: 0,
            deadline: now,
            is_patient: false,
            attempts: 0,
            unknown: 0,
            extensions: 0,
            is_last_attempt: false,
            held_until: now,
            sent_at: now,
            overdue: None,
            stamp_ms: None,
            stale_stamps: 0,
            round_trip: None,
        }
    }

    /// Adds as many of the waiting writes as a request has room for.
    pub(super) fn take_from(&mut self, waiting: &mut Queue<Tag>) {
        let (mut count, mut bytes) = (self.callers.len(), self.bytes);
        let fits = |write: &Write| {
            let fits = count == 0
                || count < REQUEST_WRITES_MAX && bytes + write.value_bytes() <= REQUEST_BYTES_MAX;
            (count, bytes) = (count + 1, bytes + size_of_write(write));
            fits
        };
        waiting.take(fits, |(write, callers)| {
            self.request.writes.push(write);
            self.callers.push(callers);
        });
        self.recount();
    }

    /// Takes out the writes after the first `count`, and gives those that are still wanted.
    pub(super) fn split_off(
        &mut self,
        count: usize,
    ) -> impl DoubleEndedIterator<Item = Pending<Tag>> {
        let count = count.min(self.callers.len());
        let writes = self.request.writes.drain(count..).zip(self.callers.drain(count..));
        writes.filter(|(_, callers)| !callers.is_empty())
    }

    pub(super) fn note_sent(&mut self, now: Time) {
        if self.stamp_ms.is_some() {
            self.round_trip.get_or_insert(now.saturating_sub(self.sent_at));
        }
        self.sent_at = now;
    }

    /// [Updates](Callers::update) the writes of an attempt.
    pub(super) fn update(&mut self, now: Time) {
        let writes = self.request.writes.iter_mut().zip(&mut self.callers).zip(0..);
        let overdue =
            writes.filter_map(|((write, it), index)| Some((it.update(write, now)?, index)));
        self.overdue = overdue.max();
    }

    /// What the last attempt says of its flushes. One whose delay begins when it is saved cannot be
    /// late.
    pub(super) fn flush_wait(&self) -> Option<FlushWait> {
        let mut writes = self.request.writes.iter().zip(&self.callers);
        let has_any = writes.any(|(write, it)| is_flush(write) && it.timed_at().is_some());
        (has_any && self.probe.is_none()).then_some(FlushWait {
            overdue: self.overdue.map(|(time, _)| time),
            is_repeated: self.unknown > 0,
            stamp_ms: self.stamp_ms,
            stale_stamps: self.stale_stamps,
            round_trip: self.round_trip.unwrap_or_default(),
        })
    }

    /// What an attempt that leaves `now` says of its writes, if any of them is dated.
    pub(super) fn waits(&self, stamp: Option<Stamp>, now: Time) -> Option<Waits> {
        let dates = self.callers[..self.request.writes.len()].iter().map(|it| it.date);
        // No leader checks the stamp of writes that are all awaited, so it could drift for ever.
        let is_checked = || dates.clone().flatten().any(WriteDate::may_give_way);
        let stamp = stamp.filter(|stamp| now < stamp.heard_at + RETRY_TIME || is_checked());
        let count = if self.probe.is_some() { 0 } else { usize::MAX };
        dates.clone().any(|date| date.is_some()).then(|| Waits {
            left_ms: stamp.and_then(|stamp| stamp.reckon_ms(now)),
            round_trip_ms: stamp.map_or(0, Stamp::round_trip_ms),
            writes: dates.take(count).map(|date| WriteDate::wait(date, now)).collect(),
        })
    }

    /// The same, if any of them is a proxy's in a cluster of format 14.
    pub(super) fn origins(
        &self,
        stamps: [Option<HeardStamp>; 2],
        trail: Option<&Trail>,
        now: Time,
    ) -> Option<Origins> {
        let dates = self.callers[..self.request.writes.len()].iter().map(|it| it.date);
        let count = if self.probe.is_some() { 0 } else { usize::MAX };
        let origin = |date: Option<WriteDate>| date.map(|it| it.origin(trail, stamps, now));
        dates.clone().flatten().any(WriteDate::has_base).then(|| Origins {
            stamp: stamps[0].and_then(|stamp| stamp.shown_at(now)),
            writes: dates.take(count).map(|date| origin(date).unwrap_or_default()).collect(),
        })
    }

    /// The next attempt goes without a rest, in which the stamp would grow old. Returns it,
    /// with when it was asked for.
    pub(super) fn take_stamp(&mut self, stamp_ms: u64) -> (u64, Time) {
        self.stale_stamps += u32::from(self.stamp_ms.is_some());
        (self.stamp_ms, self.held_until) = (Some(stamp_ms), self.sent_at);
        (stamp_ms, self.sent_at)
    }

    /// Shortens a request that may have run, and so must keep its ID.
    pub(super) fn withhold_after(&mut self, count: usize) {
        let writes = &mut self.request.writes;
        self.withheld.splice(..0, writes.drain(count.min(writes.len())..));
        self.recount();
    }

    pub(super) fn recount(&mut self) {
        self.bytes = self.request.writes.iter().map(size_of_write).sum();
        self.deadline = self.callers.iter().filter_map(Callers::deadline).min().unwrap_or_default();
        self.is_patient = self.callers.iter().any(Callers::has_patient);
    }

    /// Says whether the request must go on as it is, since it may have run and is still wanted.
    pub(super) fn end_due(&mut self, due: Due, ended: &mut Ended<Tag>) -> bool {
        let may_have_run = self.unknown > 0;
        self.end_callers(due, may_have_run, ended);
        may_have_run && !self.callers.iter().all(Callers::is_empty)
    }

    /// Whether none of its writes is tried beyond its deadline.
    pub(super) fn is_brief(&self) -> bool {
        self.callers.iter().flat_map(Callers::deadlines).all(|(_, is_final)| is_final)
    }

    /// For how long an answer is worth waiting for. Callers who must end sooner time out alone.
    pub(super) fn awaited_until(&self) -> Time {
        let deadlines = self.callers.iter().flat_map(Callers::deadlines);
        let last = deadlines.clone().map(|(at, _)| at).max();
        let lasting = deadlines.filter(|(_, is_final)| !is_final).map(|(at, _)| at);
        lasting.chain(last).min().filter(|_| self.probe.is_none()).unwrap_or(self.deadline)
    }

    pub(super) fn end_callers(&mut self, due: Due, may_have_run: bool, ended: &mut Ended<Tag>) {
        self.callers.iter_mut().for_each(|callers| callers.end_due(due, may_have_run, ended));
        self.recount();
    }
}

fn size_of_write(write: &Write) -> usize {
    write.key.len() + write.value_bytes()
}
