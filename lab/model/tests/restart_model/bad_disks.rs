//! The assumptions about disks under which the promises hold. No replica sees any of this.
//!
//! 1. At most one rank has a bad disk at a time.
//! 2. But two ranks may be rolled back to their former machines, proofs and all, **once one of
//!    those has heard from a replica that knows better of both**. Until then nothing could tell the
//!    pair from a shard that never went on without it, which is a limit in `docs/promises.md`.
//!    That is for a pair that may only have been frozen. One that was stopped, and starts once its
//!    successors have stopped, needs no condition: the searches with a `rollback` have none.
//!
//! A search may drop the condition in bold, and let the pair *fork*: run as a second shard before
//! it hears. Whatever the third replica knows, nobody then loses what it has applied, and the two
//! logs are found out when they meet. A third that knew of both admissions when the pair woke also
//! keeps the committed entries that it had yet to apply.

use crate::log::{Command, DiskName, Entry, Epoch, Message, NEWCOMER, TWINS, last_admitted};
use crate::marks::Marks;
use crate::replica::Replica;
use crate::rule::Rule;
use crate::shard::Bounds;
use crate::state::State;
use crate::steward::Steward;

/// A bit for each machine.
type Machines = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct BadDisks {
    bad: Machines,
    /// A rolled-back pair of which one has been told so.
    told: Machines,
    /// Those that were stopped, and then copied whole to their twins.
    migrated: Machines,
    may_fork: bool,
    forks_late: bool,
    is_unbounded: bool,
    rollback: Option<Rollback>,
    /// The second machines have stopped for good, although the first were only frozen.
    pub(crate) are_twins_stopped: bool,
    pub(crate) fork: Option<Fork>,
}

/// The migrants' first machines run only after it, and their second ones only before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Rollback {
    Ahead,
    Done,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Fork {
    pair: Machines,
    /// The other rank's machine, and if it knew of both admissions, the committed entries it had.
    pub(crate) third: u8,
    pub(crate) length: u8,
}

impl BadDisks {
    pub(crate) fn new(Bounds { may_fork, forks_late, has_rollback, steward, .. }: Bounds) -> Self {
        Self {
            may_fork,
            forks_late,
            is_unbounded: steward == Steward::WatchesAnyDisks,
            rollback: has_rollback.then_some(Rollback::Ahead),
            ..Self::default()
        }
    }

    /// An election that does without a machine takes that for the one bad disk.
    pub(crate) fn are_all_good_but(self, machine: usize) -> bool {
        self.bad & !(1 << machine) == 0
    }

    pub(crate) fn has_rollback(self) -> bool {
        self.rollback.is_some()
    }

    pub(crate) fn is_rolled_back(self) -> bool {
        self.rollback == Some(Rollback::Done)
    }

    pub(crate) fn may_roll_back(self) -> bool {
        self.rollback == Some(Rollback::Ahead) && self.migrated.count_ones() == 2
    }

    /// Whether the search has stopped this machine.
    pub(crate) fn has_stopped(self, machine: usize) -> bool {
        match self.rollback {
            None => self.are_twins_stopped && machine >= TWINS,
            Some(Rollback::Ahead) => self.migrated >> machine & 1 == 1,
            Some(Rollback::Done) => machine >= TWINS,
        }
    }

    pub(crate) fn note_migration(&mut self, machine: usize) {
        self.migrated |= 1 << machine;
    }

    fn forget_telling(&mut self, machines: Machines) {
        if self.told & machines != 0 {
            self.told = 0;
        }
    }
}

impl State {
    fn machines_where(&self, condition: impl Fn(&Replica) -> bool) -> Machines {
        self.replicas().filter(|it| condition(it)).map(|it| 1 << it.disk.machine()).sum()
    }

    /// A leaver's disk is no longer one of the shard's three once its move is committed.
    pub(crate) fn has_left(&self, replica: &Replica) -> bool {
        let is_move = |it: &Entry| matches!(it.command, Command::Replace(rank, _) if rank == replica.rank as u8);
        self.epochs.len() == 1
            && replica.disk.machine() != NEWCOMER
            && self.epochs[0].committed.iter().any(is_move)
    }

    pub(crate) fn has_twins(&self, rank: usize) -> bool {
        self.machines[TWINS + rank].is_some()
    }

    /// Whether this is one of two twins, and not the one that the shard relies on.
    pub(crate) fn is_stale_twin(&self, replica: &Replica) -> bool {
        let (rank, machine) = (replica.rank, replica.disk.machine());
        if !self.has_twins(rank) || machine == NEWCOMER {
            return false;
        }
        let committed = &self.latest().committed;
        let has_migrated = self.bad_disks.migrated >> rank & 1 == 1;
        if has_migrated && committed.iter().all(|entry| entry.admits(rank).is_none()) {
            return machine != TWINS + rank;
        }
        machine != last_admitted(committed, rank).machine()
    }

    /// Whether these marks say that a stale twin's rank has flushed more than that disk shows, or
    /// has had another disk admitted by an entry that it lacks.
    pub(crate) fn knows_better(&self, marks: Option<Marks>, epoch: Epoch, twin: &Replica) -> bool {
        let Some(marks) = marks.filter(|_| epoch == twin.epoch) else { return false };
        let admission = self.committed(epoch).get(..marks.replaced_at[twin.rank].into());
        // In a fork, the mark may be of an admission in the twin's own log.
        let lacks_admission = admission.is_some_and(|entries| !twin.log.starts_with(entries))
            && twin.applied.replaced_at[twin.rank] < marks.replaced_at[twin.rank];
        (twin.log_end().1 < marks.flushed[twin.rank] || lacks_admission) && self.is_stale_twin(twin)
    }

    /// Takes note of a message that is about to arrive.
    pub(crate) fn note_telling(&mut self, message: &Message) {
        let pair = self.machines_where(|it| self.knows_better(message.marks, message.epoch, it));
        let is_for_a_sleeper = (pair & !self.bad_disks.bad) >> message.to.machine() & 1 == 1;
        if pair.count_ones() == 2 && is_for_a_sleeper && !self.bad_disks.may_fork {
            self.bad_disks.told = pair;
        }
    }

    /// The pair that wakes untold.
    fn fork_of(&self, pair: Machines) -> Option<Fork> {
        let is_third = |one: &&Replica| self.machines_where(|it| it.rank == one.rank) & pair == 0;
        let is_pair = self.machines_where(|it| self.is_stale_twin(it)) == pair;
        let third = self.replicas().find(is_third).filter(|_| is_pair)?;
        let admissions = third.marks.map(|marks| Marks { flushed: [0; 3], ..marks });
        let knows_both =
            self.machines_where(|it| self.knows_better(admissions, third.epoch, it)) == pair;
        let held = third.appliable(self.committed(third.epoch));
        let length = if knows_both { held.len() as u8 } else { 0 };
        let fork = Fork { pair, third: third.disk.machine() as u8, length };
        (knows_both || !self.bad_disks.forks_late).then_some(fork)
    }

    /// Counts this machine's disk as a bad one, or fails if the assumptions do not allow that.
    fn spoil(&mut self, machine: usize, rule: Rule) -> Option<()> {
        let rank = self.replica(machine).rank;
        let is_allowed = rule == Rule::TwoBadDisks || self.bad_disks.is_unbounded;
        if self.has_left(self.replica(machine)) || is_allowed {
            return Some(());
        }
        self.bad_disks.bad |= 1 << machine;
        let BadDisks { bad, told, may_fork, fork, .. } = self.bad_disks;
        if let Some(fork) = fork {
            return (bad & !fork.pair == 0).then_some(());
        }
        if bad & self.machines_where(|it| it.rank != rank) == 0 || bad & !told == 0 {
            return Some(());
        }
        self.bad_disks.fork = may_fork.then(|| self.fork_of(bad))?;
        self.bad_disks.fork.map(drop)
    }

    /// The disk has lost something, and with it whatever it had been told.
    pub(crate) fn set_back(&mut self, machine: usize, rule: Rule) -> Option<()> {
        self.bad_disks.forget_telling(1 << machine);
        self.spoil(machine, rule)
    }

    /// Nothing is left of the second machines but that they were there, which saves many states.
    pub(crate) fn roll_back(&mut self) {
        self.bad_disks.rollback = Some(Rollback::Done);
        for twin in self.machines[TWINS..].iter_mut().flatten() {
            *twin = Replica::new(twin.rank, DiskName::first_of(twin.disk.machine()), true);
        }
    }

    /// A stale twin is a bad disk only from when it acts, so it can sleep through other faults.
    pub(crate) fn wake(&mut self, machine: usize, rule: Rule) -> Option<()> {
        if self.bad_disks.has_rollback() || self.bad_disks.has_stopped(machine) {
            return (!self.bad_disks.has_stopped(machine)).then_some(());
        }
        if self.is_stale_twin(self.replica(machine)) { self.spoil(machine, rule) } else { Some(()) }
    }

    /// The rank has a good disk again. One that was rolled back stays bad, since each of its two
    /// machines may have cast a vote that the other does not know of. The leaver's good disk does
    /// not make up for a newcomer's bad one.
    pub(crate) fn mend(&mut self, rank: usize, is_newcomer: bool) {
        let has_migrated = self.bad_disks.migrated >> rank & 1 == 1;
        let is_mended = |it: &Replica| is_newcomer || it.disk.machine() != NEWCOMER;
        let machines = self.machines_where(|it| it.rank == rank && !has_migrated && is_mended(it));
        self.bad_disks.bad &= !machines;
        self.bad_disks.forget_telling(machines);
    }
}
