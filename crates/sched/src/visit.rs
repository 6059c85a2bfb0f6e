//! How long a core stays at one lane.

use oncue_proto::Time;

use crate::tuning::VISIT_MAX;

/// The most sends of its peers that a core takes from a socket at once.
pub const RECEIVES_A_READ: usize = 8;

/// The most reads in one visit, so that handlers get their turn too.
const READS_A_VISIT: usize = 4;

/// The most sends after each read.
pub const SENDS_A_VISIT: usize = 8;

/// One core's stay at one lane.
#[derive(Clone, Copy)]
pub struct Visit {
    /// The lane.
    pub lane: usize,
    is_home: bool,
    began_at: Time,
    reads: usize,
}

/// What a core does after a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AfterRead {
    /// It reads again.
    Stay,
    /// It leaves. The lane has nothing more, or is its own, to which it will soon come back.
    Leave,
    /// It leaves another's lane unfinished, for whichever core scans next. A core that kept every
    /// lane that it found behind would soon have them all, and be behind on each.
    HandOn,
}

impl Visit {
    /// A visit to `lane` that the core whose own lane is `home` begins `now`.
    #[inline]
    pub fn new(now: Time, lane: usize, home: usize) -> Self {
        Self { lane, is_home: lane == home, began_at: now, reads: 0 }
    }

    /// The most sends for a lane's caller after a read that `received` this many. While more is
    /// waiting it mostly reads, since what it then has to say to each server fits fewer sends.
    #[inline]
    pub fn caller_sends(received: usize) -> usize {
        if received < RECEIVES_A_READ { if oncue_sync::trial::on(8) { 3 } else if oncue_sync::trial::on(128) { 24 } else { SENDS_A_VISIT } } else if oncue_sync::trial::on(128) { 8 } else { 1 }
    }

    /// Takes how many sends a read `received`. It asks when the lane's machines are next due, and
    /// for the time, only if it needs to, since neither is free.
    #[inline]
    pub fn after_read(
        &mut self,
        received: usize,
        lane_due_at: impl FnOnce() -> Time,
        now: impl FnOnce() -> Time,
    ) -> AfterRead {
        self.reads += 1;
        if received < RECEIVES_A_READ && (self.is_home || lane_due_at() > self.began_at) {
            AfterRead::Leave
        } else if self.reads < READS_A_VISIT && now() - self.began_at <= VISIT_MAX {
            AfterRead::Stay
        } else if self.is_home {
            AfterRead::Leave
        } else {
            AfterRead::HandOn
        }
    }
}
