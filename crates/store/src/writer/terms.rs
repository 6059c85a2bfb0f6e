//! What a [`Writer`] and its caller say to each other.

use std::time::Duration;

#[cfg(doc)]
use super::{RETRY_TIME, Verdict, Writer};
#[cfg(doc)]
use crate::Answer;
use crate::{Delays, Reply, Time, WriteRequest};

/// How long a write is tried.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retry {
    /// Until its deadline, or a refusal that is likely to last as long.
    Briefly,
    /// The same, unless it may have run by then. If so it goes on for [`RETRY_TIME`], so that its
    /// caller learns the outcome.
    OnceInDoubt,
    /// The same, for a claim that is of no use after its deadline. One that turns out later to have
    /// won is released, ahead of the writes that wait, and then ends as `Timeout`.
    OrRelease,
    /// For [`RETRY_TIME`], however it is refused. Later writes to other keys may pass it. If a
    /// full shard refuses it and a later write would erase it, it ends unrun with that one, or as
    /// `Busy` if that is a delayed flush. A flush that is overdue is given up if it could erase
    /// what another client has stored since it was due. A dated write ends unrun if it is
    /// late and could undo another client's change.
    Patiently,
}

/// The moment from which a write's times to live, or its delay, count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing<Moment = Time> {
    /// That moment.
    pub from: Moment,
    /// They stand for dates, and so would end no later had the write been sent later.
    pub is_date: bool,
    /// It may have been sent this much sooner. That never brings a flush forward, but counts
    /// towards how late it is.
    pub doubt: Duration,
    /// It has lain unread, and counts as sent this much sooner. If it is patient, it then gives way
    /// to its own writer's later changes too. None of those that it must follow may be later.
    pub unread: Duration,
}

impl<Moment> Timing<Moment> {
    /// For times that were given as durations.
    pub fn of_durations(from: Moment) -> Self {
        Self { from, is_date: false, doubt: Duration::ZERO, unread: Duration::ZERO }
    }

    /// For times that were given as dates.
    pub fn of_dates(from: Moment) -> Self {
        Self { is_date: true, ..Self::of_durations(from) }
    }
}

/// How a write has reached its writer, in a cluster of format 13 or later.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Source {
    /// The present time.
    pub at: Time,
    /// Which of a proxy's clients has sent it, or zero. If such a write is patient and late, it
    /// ends as [`Ending::Overtaken`] rather than undo another's change.
    pub connection: u32,
    /// The cluster is of format 14 or later, and so judges such a write by a log position.
    pub has_base: bool,
}

/// How a write ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// It ran once and is saved.
    Saved(Reply),
    /// It has not run and never will.
    Busy,
    /// It may have run, or may yet, once.
    Timeout,
    /// It was patient and has not run, and a later write that would have erased it is saved.
    Superseded,
    /// It is an overdue flush, or a proxy's late write, and never runs, since it could undo what
    /// another client has done meanwhile.
    Overtaken,
}

/// One attempt to send. The transport must deliver it at most once.
#[derive(Debug)]
pub struct Attempt<'a> {
    /// The replica to ask.
    pub replica: usize,
    /// What to send.
    pub request: &'a WriteRequest,
    /// What is sent with that.
    pub delays: Delays,
    /// When to stop waiting and report [`Answer::Unknown`].
    pub deadline: Time,
    /// Its first write must end this much sooner, so its replica should refuse it by then.
    pub spare: Duration,
    /// The part of its time that it was given for its size.
    pub size_time: Duration,
    /// As in its gate's [`Verdict`].
    pub places: u16,
    /// The writer has not heard from the shard lately, so this replica may be long dead. If there
    /// is no answer after a [pause](crate::PAUSE), a follower should be asked who leads.
    pub is_out_of_touch: bool,
}

/// What the caller of [`Writer::poll`] does next.
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "one is matched at once, and never kept")]
pub enum Step<'a> {
    /// Send this, and report its end to [`Writer::handle_answer`].
    Send(Attempt<'a>),
    /// Call [`Writer::resume`] in about a millisecond.
    Pause,
    /// Nothing, until a write or an answer arrives.
    Wait,
}
