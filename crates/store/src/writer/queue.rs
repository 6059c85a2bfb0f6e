//! The writes that wait for a request, none of which can have run.
//!
//! They go in the order in which they came, except that an outage can leave far more patient writes
//! than could be saved within another write's timeout. So those wait in a [`Backlog`], which writes
//! to other keys pass, and fill what room is left when a request is made. One that a full shard
//! has refused waits in another, where it holds up only its own key.

use std::collections::VecDeque;
use std::time::Duration;

use super::REQUEST_BYTES_MAX;
use super::backlog::{Backlog, DelayedFlush};
use super::pending::{Due, Ended, Pending};
use crate::request::REQUEST_WRITES_MAX;
use crate::{Time, Write};

/// How often the oldest patient writes are tried after a refusal that is likely to last.
const REST: Duration = Duration::from_millis(100);

/// Patient writes stop at this size in a request for which somebody waits.
const TOP_UP_BYTES: usize = 16 << 10;

#[derive(Debug)]
pub(super) struct Queue<Tag> {
    /// None of these has to follow any that is refused or in the backlog.
    ready: VecDeque<Pending<Tag>>,
    totals: Totals,
    /// With those that must follow them. None of these has to follow any in the backlog.
    refused: Backlog<Tag>,
    backlog: Backlog<Tag>,
    rests_until: Time,
    /// A delete or a flush has had to wait with the refused writes.
    holds_erasing: bool,
}

/// Of the writes that are ready.
#[derive(Debug, Default)]
struct Totals {
    deadline: Option<Time>,
    patient_writes: usize,
    patient_bytes: usize,
}

impl Totals {
    fn add<Tag>(&mut self, (write, callers): &Pending<Tag>) {
        self.deadline = self.deadline.into_iter().chain(callers.deadline()).min();
        if callers.has_patient() {
            self.patient_writes += 1;
            self.patient_bytes += write.value_bytes();
        }
    }

    fn has_room_for_patient(&self) -> bool {
        self.patient_writes < REQUEST_WRITES_MAX && self.patient_bytes < REQUEST_BYTES_MAX
    }
}

impl<Tag> Queue<Tag> {
    pub(super) fn new() -> Self {
        let (ready, totals, refused, backlog, rests_until, holds_erasing) = Default::default();
        Self { ready, totals, refused, backlog, rests_until, holds_erasing }
    }

    pub(super) fn len(&self) -> usize {
        self.ready.len() + self.refused.len() + self.backlog.len()
    }

    /// The first deadline of those that are ready, and the size of the next.
    pub(super) fn first(&self) -> Option<(Time, usize)> {
        self.totals.deadline.zip(self.ready.front().map(|(write, _)| write.value_bytes()))
    }

    /// When a caller may next have to be told that its time is up.
    pub(super) fn next_deadline(&self) -> Option<Time> {
        let held = [&self.refused, &self.backlog].into_iter().filter_map(Backlog::prompt_deadline);
        held.chain(self.totals.deadline).min()
    }

    pub(super) fn push(&mut self, pending: Pending<Tag>) {
        let (write, callers) = &pending;
        let may_pass =
            !callers.has_patient() || write.frees_memory() && self.totals.has_room_for_patient();
        match may_pass && !self.refused.blocks(write) && !self.backlog.blocks(write) {
            true => self.push_ready(pending),
            false => self.backlog.insert(pending),
        }
    }

    fn push_refused(&mut self, pending: Pending<Tag>) {
        if pending.0.erases() {
            // If the shard is still full, its refusal will bring this one forward.
            (self.holds_erasing, self.rests_until) = (true, Time::ZERO);
        }
        self.refused.insert(pending);
    }

    fn push_ready(&mut self, pending: Pending<Tag>) {
        self.totals.add(&pending);
        self.ready.push_back(pending);
    }

    fn recount(&mut self) {
        self.totals = Totals::default();
        self.ready.iter().for_each(|pending| self.totals.add(pending));
    }

    pub(super) fn end_due(&mut self, due: Due, ended: &mut Ended<Tag>) {
        if self.totals.deadline.is_some_and(|deadline| deadline <= due.by) {
            self.ready.retain_mut(|(_, callers)| {
                callers.end_due(due, false, ended);
                !callers.is_empty()
            });
            self.recount();
        }
        self.refused.end_due(due, ended);
        self.backlog.end_due(due, ended);
    }

    /// Makes as many writes ready as the next request may have.
    pub(super) fn refill(&mut self, now: Time) {
        let is_awaited = self.ready.len() > self.totals.patient_writes;
        while self.totals.has_room_for_patient()
            && !(is_awaited && self.totals.patient_bytes >= TOP_UP_BYTES)
        {
            if self.rests_until <= now
                && let Some(pending) = self.refused.pop_front()
            {
                self.push_ready(pending);
                continue;
            }
            match self.backlog.pop_front() {
                Some(pending) if self.refused.blocks(&pending.0) => self.push_refused(pending),
                Some(pending) => self.push_ready(pending),
                None => break,
            }
        }
        self.holds_erasing &= !self.refused.is_empty();
    }

    /// Takes ready writes for as long as each `fits`.
    pub(super) fn take(
        &mut self,
        mut fits: impl FnMut(&Write) -> bool,
        mut take: impl FnMut(Pending<Tag>),
    ) {
        while let Some(pending) = self.ready.pop_front_if(|(write, _)| fits(write)) {
            take(pending);
        }
        self.recount();
    }

    /// Takes back writes that have not run, to go first.
    pub(super) fn put_back(&mut self, writes: impl DoubleEndedIterator<Item = Pending<Tag>>) {
        writes.rev().for_each(|pending| self.ready.push_front(pending));
        self.recount();
    }

    /// Takes back patient writes that were `refused`, and holds them back for a while, with those
    /// that must follow them.
    pub(super) fn hold_back(&mut self, refused: impl Iterator<Item = Pending<Tag>>, now: Time) {
        let mut held = Backlog::default();
        for (write, mut callers) in refused {
            callers.was_refused = true;
            held.insert((write, callers));
        }
        if held.is_empty() {
            return;
        }
        self.totals = Totals::default();
        for pending in std::mem::take(&mut self.ready) {
            match held.blocks(&pending.0) {
                true => held.insert(pending),
                false => self.push_ready(pending),
            }
        }
        while let Some(pending) = held.pop_front() {
            self.push_refused(pending);
        }
        // New writes that keep being refused must not put off the next try of the oldest.
        if self.rests_until <= now {
            self.rests_until = now + REST;
        }
    }

    /// As [`Backlog::put_off_flush`], if the flush still waits.
    pub(super) fn put_off_flush(&mut self, flush @ DelayedFlush { number, .. }: DelayedFlush) {
        if self.refused.has(number) || self.ready.iter().any(|(_, it)| it.number == number) {
            // The order in which they came is right for any of them.
            let ahead = self.ready.drain(..).chain(std::mem::take(&mut self.refused).into_writes());
            ahead.rev().for_each(|pending| self.backlog.insert(pending));
            self.recount();
        }
        self.backlog.put_off_flush(flush);
    }

    /// Deletes and flushes are the way out of a full shard, so they must not wait for the writes
    /// that it refuses.
    pub(super) fn bring_erasing_forward(&mut self, ended: &mut Ended<Tag>) {
        if std::mem::take(&mut self.holds_erasing) {
            self.refused.take_erasing(ended).into_iter().for_each(|it| self.push_ready(it));
            self.refused.release_untried(&mut self.backlog);
        }
    }
}
