//! A write that has not ended, and who waits for it.

use std::time::Duration;

use smallvec::{SmallVec, smallvec};

use super::backlog::is_flush;
use super::date::WriteDate;
use super::expiring::Reliance;
use super::{Ending, RETRY_TIME, Retry, Timing};
use crate::request::PROMPT_TIME;
use crate::{Change, Reply, Time, Write};

pub(super) type Ended<Tag> = Vec<(Tag, Ending)>;
pub(super) type Pending<Tag> = (Write, Callers<Tag>);

/// Which callers can wait no longer.
#[derive(Clone, Copy)]
pub(super) struct Due {
    /// Those whose deadline is no later, unless they are patient.
    pub(super) by: Time,
    /// The same for patient callers, whom no refusal ends early.
    pub(super) patient_by: Time,
}

impl Due {
    pub(super) const ALL: Self = Self { by: Time::MAX, patient_by: Time::MAX };

    pub(super) fn unless_patient(by: Time) -> Self {
        Self { by, patient_by: Time::ZERO }
    }
}

#[derive(Debug)]
struct Caller<Tag> {
    deadline: Time,
    retry: Retry,
    /// Its own write has been dropped for this one, whose reply would not be true of that.
    is_adopted: bool,
    tag: Tag,
}

impl<Tag> Caller<Tag> {
    fn is_patient(&self) -> bool {
        self.retry == Retry::Patiently
    }

    fn go_on_in_doubt(&mut self) {
        if matches!(self.retry, Retry::OnceInDoubt | Retry::OrRelease) {
            (self.deadline, self.retry) = (self.deadline + RETRY_TIME, Retry::Patiently);
        }
    }

    fn is_due(&self, due: Due) -> bool {
        self.deadline <= if self.is_patient() { due.patient_by } else { due.by }
    }
}

/// A write's own caller, and those of the writes that it has made needless. The write is given up
/// when none is left.
#[derive(Debug)]
pub(super) struct Callers<Tag> {
    list: SmallVec<[Caller<Tag>; 1]>,
    /// The time from which the write's times to live count, unless that is when it is saved.
    timed_at: Option<Time>,
    /// Its caller has named that time, so even a short wait counts.
    is_timed_exactly: bool,
    /// How much sooner it may have been sent, by its [`Timing`].
    doubt: Duration,
    /// Those times as they were given, once any has been shortened.
    full_times: Option<Box<[Duration]>>,
    pub(super) date: Option<WriteDate>,
    pub(super) reliance: Option<Reliance>,
    /// It was a delayed flush, which a later one has replaced before it ran.
    is_replaced: bool,
    /// For [`Retry::OrRelease`], when its caller stops waiting, and the write as it was last asked.
    claim: Option<Box<(Time, Write)>>,
    /// The write's place among all that its writer has been given.
    pub(super) number: u64,
    pub(super) was_refused: bool,
}

impl<Tag> Callers<Tag> {
    pub(super) fn new(
        (write, timing): (&Write, Option<Timing>),
        deadline: Time,
        retry: Retry,
        tag: Tag,
        number: u64,
    ) -> Self {
        let pushed_at = (retry == Retry::Patiently).then(|| deadline.saturating_sub(RETRY_TIME));
        Self {
            list: smallvec![Caller { deadline, retry, is_adopted: false, tag }],
            timed_at: timing.map(|it| it.from).or(pushed_at),
            is_timed_exactly: timing.is_some(),
            doubt: timing.map_or(Duration::ZERO, |it| it.doubt.max(it.unread)),
            full_times: None,
            date: None,
            reliance: None,
            is_replaced: false,
            claim: (retry == Retry::OrRelease).then(|| Box::new((deadline, write.clone()))),
            number,
            was_refused: false,
        }
    }

    pub(super) fn timed_at(&self) -> Option<Time> {
        self.timed_at
    }

    pub(super) fn is_empty(&self) -> bool {
        self.list.is_empty()
    }

    pub(super) fn has_patient(&self) -> bool {
        self.list.iter().any(Caller::is_patient)
    }

    pub(super) fn deadline(&self) -> Option<Time> {
        self.list.iter().map(|caller| caller.deadline).min()
    }

    /// The first deadline of those that are not patient.
    pub(super) fn prompt_deadline(&self) -> Option<Time> {
        self.list.iter().filter(|it| !it.is_patient()).map(|caller| caller.deadline).min()
    }

    /// Each one's deadline, and whether that ends it even if it may have run.
    pub(super) fn deadlines(&self) -> impl Iterator<Item = (Time, bool)> + Clone {
        self.list.iter().map(|caller| (caller.deadline, caller.retry == Retry::Briefly))
    }

    /// Takes on the callers of a write that it would erase, unless that may be the later.
    pub(super) fn adopt(&mut self, others: Self, ended: &mut Ended<Tag>) {
        if self.date.is_some_and(|date| !date.follows(others.date)) {
            return others.end(Ending::Busy, ended);
        }
        self.date = self.date.map(WriteDate::adopting);
        self.list.extend(others.list.into_iter().map(|it| Caller { is_adopted: true, ..it }));
    }

    pub(super) fn end(self, ending: Ending, ended: &mut Ended<Tag>) {
        ended.extend(self.list.into_iter().map(|caller| match ending {
            Ending::Saved(_) if caller.is_adopted => (caller.tag, Ending::Superseded),
            Ending::Saved(_) if self.is_replaced => (caller.tag, Ending::Saved(Reply::Flushed)),
            _ => (caller.tag, ending),
        }));
    }

    /// Takes the write's reply. If that has won a claim too late, it gives the release.
    pub(super) fn hear(
        mut self,
        reply: Reply,
        now: Time,
        ended: &mut Ended<Tag>,
    ) -> Option<Pending<Tag>> {
        let Some(claim) = self.claim.as_mut().filter(|claim| claim.0 <= now) else {
            self.end(Ending::Saved(reply), ended);
            return None;
        };
        let Some(change) = claim.1.change.release_after(reply) else {
            self.end(Ending::Timeout, ended);
            return None;
        };
        claim.1.change = change;
        self.list.iter_mut().for_each(Caller::go_on_in_doubt);
        Some((claim.1.clone(), self))
    }

    pub(super) fn end_due(&mut self, due: Due, may_have_run: bool, ended: &mut Ended<Tag>) {
        for caller in &mut self.list {
            if may_have_run && caller.is_due(due) {
                caller.go_on_in_doubt();
            }
        }
        let count = self.list.iter().filter(|caller| caller.is_due(due)).count();
        if count == 0 {
            return;
        }
        // If it goes on for other callers, it may yet run.
        let never_runs = !may_have_run && count == self.list.len();
        let ending = if never_runs { Ending::Busy } else { Ending::Timeout };
        for caller in std::mem::take(&mut self.list) {
            match caller.is_due(due) {
                true => ended.push((caller.tag, ending)),
                false => self.list.push(caller),
            }
        }
    }

    /// Makes `write` what an attempt should carry now. Returns how long a flush is overdue.
    ///
    /// A request that may have run keeps its ID and its count of writes, so one that is no longer
    /// wanted leaves another in its place, which changes nothing.
    pub(super) fn update(&mut self, write: &mut Write, now: Time) -> Option<Duration> {
        let overdue = self.age(write, now);
        self.is_replaced |= overdue.is_some() && self.is_relied_on() && self.list.len() == 1;
        let is_late_claim = self.claim.as_ref().is_some_and(|it| it.0 <= now) && write.may_claim();
        if self.is_empty() || self.is_replaced || is_late_claim {
            *write = Write::nothing(&write.key);
            return None;
        }
        overdue
    }

    fn is_relied_on(&self) -> bool {
        self.reliance.as_ref().is_some_and(Reliance::is_set)
    }

    /// Takes the time that `write` has waited from its times to live, so that a late value expires,
    /// and a late flush comes, when its caller meant. Returns how overdue a flush may be.
    fn age(&mut self, write: &mut Write, now: Time) -> Option<Duration> {
        // A flush that has adopted patient writes may go on long after its own caller has gone.
        self.timed_at = self.timed_at.or(self.has_patient().then_some(now));
        let waited = now.saturating_sub(self.timed_at?);
        if waited < PROMPT_TIME && !self.is_timed_exactly {
            let Change::FlushAll(delay) = write.change else { return None };
            return waited.checked_sub(delay);
        }
        // No write that relies on the value waits for longer than this.
        let kept =
            if self.is_relied_on() && !is_flush(write) { RETRY_TIME } else { Duration::ZERO };
        let full = self.full_times.get_or_insert_with(|| write.times().map(|it| *it).collect());
        for (time, &full) in write.times().zip(&*full) {
            *time = full.saturating_sub(waited).max(full.min(kept));
        }
        waited.saturating_add(self.doubt).checked_sub(*full.first().filter(|_| is_flush(write))?)
    }
}
