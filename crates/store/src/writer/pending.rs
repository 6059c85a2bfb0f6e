//! A write that has not ended, and who waits for it.

use std::time::Duration;

use smallvec::{SmallVec, smallvec};

use super::backlog::is_flush;
use super::expiring::Reliance;
use super::{Ending, RETRY_TIME, Retry};
use crate::{Time, Write};

/// A write that is less late than this counts as prompt, as any other write does.
const AGE_MIN: Duration = Duration::from_millis(100);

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

    fn is_due(&self, due: Due) -> bool {
        self.deadline <= if self.is_patient() { due.patient_by } else { due.by }
    }
}

/// A write's own caller, and those of the writes that it has made needless. The write is given up
/// when none is left.
#[derive(Debug)]
pub(super) struct Callers<Tag> {
    list: SmallVec<[Caller<Tag>; 1]>,
    /// The time from which the write's times to live count, if that is known.
    timed_at: Option<Time>,
    /// Those times as they were given, once any has been shortened.
    full_times: Option<Box<[Duration]>>,
    pub(super) reliance: Option<Reliance>,
    /// The write's place among all that its writer has been given.
    pub(super) number: u64,
    pub(super) was_refused: bool,
}

impl<Tag> Callers<Tag> {
    pub(super) fn new(deadline: Time, retry: Retry, tag: Tag, number: u64) -> Self {
        let timed_at = (retry == Retry::Patiently).then(|| deadline.saturating_sub(RETRY_TIME));
        let list = smallvec![Caller { deadline, retry, is_adopted: false, tag }];
        Self { list, timed_at, full_times: None, reliance: None, number, was_refused: false }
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

    pub(super) fn adopt(&mut self, others: Self) {
        self.list.extend(others.list.into_iter().map(|it| Caller { is_adopted: true, ..it }));
    }

    pub(super) fn end(self, ending: Ending, ended: &mut Ended<Tag>) {
        ended.extend(self.list.into_iter().map(|caller| match ending {
            Ending::Saved(_) if caller.is_adopted => (caller.tag, Ending::Superseded),
            _ => (caller.tag, ending),
        }));
    }

    pub(super) fn end_due(&mut self, due: Due, may_have_run: bool, ended: &mut Ended<Tag>) {
        for caller in &mut self.list {
            if may_have_run && caller.retry == Retry::OnceInDoubt && caller.is_due(due) {
                (caller.deadline, caller.retry) = (caller.deadline + RETRY_TIME, Retry::Patiently);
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

    /// Takes the time that `write` has waited from its times to live, so that a late value expires,
    /// and a late flush comes, when its caller meant. Returns how long a flush is overdue.
    pub(super) fn age(&mut self, write: &mut Write, now: Time) -> Option<Duration> {
        let waited = now.saturating_sub(*self.timed_at.get_or_insert(now));
        if waited < AGE_MIN {
            return None;
        }
        let is_relied_on = self.reliance.as_ref().is_some_and(Reliance::is_set);
        let taken = if is_relied_on { Duration::ZERO } else { waited };
        let full = self.full_times.get_or_insert_with(|| write.times().map(|it| *it).collect());
        write.times().zip(&*full).for_each(|(time, full)| *time = full.saturating_sub(taken));
        let delay = full.first().filter(|_| is_flush(write))?;
        waited.checked_sub(*delay).filter(|&overdue| overdue >= AGE_MIN)
    }
}
