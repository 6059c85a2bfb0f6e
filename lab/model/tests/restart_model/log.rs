//! What the replicas of the model keep in their logs, and say to each other.

use arrayvec::ArrayVec;

use crate::marks::{Applied, Marks};
use crate::steward::Checkpoint;

/// Machines 0 to 2 hold the ranks 0 to 2 at first. The three from this one on may run them as well.
pub(crate) const TWINS: usize = 3;
/// This machine takes the leaver's rank in a move.
pub(crate) const NEWCOMER: usize = 6;

/// A `disk_id`. The model has no `start_id`, so a proven restart can also receive what was sent to
/// the start before it. That asks more of the rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct DiskName(u8);

impl DiskName {
    pub(crate) fn first_of(machine: usize) -> Self {
        Self(machine as u8 * 10)
    }

    pub(crate) fn next(self) -> Self {
        assert!(self.0 % 10 < 9, "the bounds allow a machine too many names");
        Self(self.0 + 1)
    }

    pub(crate) fn machine(self) -> usize {
        usize::from(self.0 / 10)
    }
}

/// A disk for each of some ranks.
pub(crate) type Disks = [Option<DiskName>; 3];

/// By rank, a disk whose successor may have been admitted, and where in the log at the earliest.
pub(crate) type Formers = [Option<(LogEnd, DiskName)>; 3];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Command {
    /// This also stands for a new leader's empty entry, and for admitting a proven restart.
    Write,
    /// A write of a client whose epoch has this number, which is later than the leader's.
    WriteFor(u8),
    Admit(Disks),
    /// The newcomer may be about to take this rank.
    Invite(u8),
    /// It takes this rank. Its disk is named if that has flushed the invitation.
    Replace(u8, Option<DiskName>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Entry {
    pub(crate) term: u8,
    pub(crate) command: Command,
}

impl Entry {
    pub(crate) fn admits(&self, rank: usize) -> Option<DiskName> {
        let Command::Admit(disks) = self.command else { return None };
        disks[rank]
    }
}

pub(crate) type Log = ArrayVec<Entry, 4>;

/// The last term and the length. The greater is the more advanced.
pub(crate) type LogEnd = (u8, u8);

pub(crate) fn prefix(log: &[Entry], length: u8) -> Log {
    log[..length.into()].iter().copied().collect()
}

/// The last disk other than `successor` that these entries admit for a rank.
pub(crate) fn former_of(log: &[Entry], rank: usize, successor: DiskName) -> Option<DiskName> {
    let names = log.iter().rev().filter_map(|entry| entry.admits(rank));
    names.chain([DiskName::first_of(rank)]).find(|&disk| disk != successor)
}

/// The disk that these entries admit last for a rank.
pub(crate) fn last_admitted(log: &[Entry], rank: usize) -> DiskName {
    log.iter().rev().find_map(|entry| entry.admits(rank)).unwrap_or(DiskName::first_of(rank))
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Roster {
    pub(crate) version: u8,
    /// The rank that the newcomer holds.
    pub(crate) replaced: Option<u8>,
    /// The epoch for which an operator made it, if no log has committed it.
    pub(crate) epoch: Epoch,
}

impl Roster {
    pub(crate) fn replacing(leaver: u8) -> Self {
        Self { version: 1, replaced: Some(leaver), epoch: Epoch::NONE }
    }

    pub(crate) fn lists(self, rank: usize, disk: DiskName) -> bool {
        (self.replaced == Some(rank as u8)) == (disk.machine() == NEWCOMER)
    }
}

/// Nonces are random, so the model takes the worst case: each is lower than the one before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Epoch {
    pub(crate) number: u8,
    pub(crate) nonce: u8,
}

impl Epoch {
    pub(crate) const NONE: Self = Self { number: 0, nonce: 0 };
    pub(crate) const FIRST: Self = Self { number: 1, nonce: u8::MAX };

    /// How many epochs were handed out before this one.
    pub(crate) fn serial(self) -> usize {
        usize::from(u8::MAX - self.nonce)
    }
}

/// The operator's map, or a copy of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Map {
    pub(crate) epoch: Epoch,
    pub(crate) roster: Roster,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Body {
    Hello,
    AskVote {
        log_end: LogEnd,
        recovery: bool,
    },
    Vote,
    Append(Log),
    Acknowledge {
        length: u8,
    },
    /// Asks whether the sender still leads, for a linearizable read.
    Heartbeat,
    StillFollowing,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Message {
    pub(crate) to: DiskName,
    pub(crate) body: Body,
    // The rest describes the sender.
    pub(crate) from: DiskName,
    pub(crate) rank: usize,
    pub(crate) trusted: bool,
    pub(crate) confirmed: bool,
    pub(crate) whole: bool,
    pub(crate) epoch: Epoch,
    pub(crate) roster: Roster,
    pub(crate) term: u8,
    pub(crate) marks: Option<Marks>,
    pub(crate) applied: Applied,
    pub(crate) lacked: Checkpoint,
    pub(crate) voted_out: Option<Formers>,
    pub(crate) logged: Formers,
}
