//! How a replica is doing, and what stands in its way.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::recovery_election::{Attendance, is_in_doubt};
use super::{Disk, Replica, raft_id};
use crate::{Epoch, Roster, Time};

/// Replicas that can elect a leader have done so by then.
const ELECTIONS_TIME_MAX: Duration = Duration::from_secs(3);

/// How a replica is doing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// It is trusted and up to date, and answers reads.
    pub ready: bool,
    /// It is the shard's leader.
    pub leads: bool,
    /// What its disk is known to be.
    pub disk: Disk,
    /// The epoch of its log.
    pub epoch: Epoch,
    /// The latest epoch that its host's map, or anyone else, has named.
    pub latest_epoch: Epoch,
    /// The term of its last entry.
    pub last_term: u64,
    /// The index of its last entry.
    pub last_index: u64,
    /// The numbers of the earliest and the latest epoch in which that entry may have been written.
    /// They differ only for an entry from disk format 11.
    pub written_in: (u32, u32),
    /// The first index from which it can still send entries.
    pub first_index: u64,
    /// The index of the last entry that it applied.
    pub applied: u64,
    /// The highest version that the entries up to there have given a value, or skipped.
    pub last_version: u64,
    /// Entries that a peer, or its own log, has shown to be committed, and that it has not applied.
    pub lag: u64,
    /// Of the snapshot that it is being sent, if any.
    pub chunks_received: u64,
    /// How many keys it holds.
    pub keys: u64,
    /// What its keys and values take, overhead included.
    pub memory_bytes: u64,
    /// The same, or its leader's if that is more. It is unknown while it has neither keys nor
    /// leader.
    pub shard_bytes: Option<u64>,
    /// What they may take, if that has a limit of its own.
    pub quota_bytes: Option<u64>,
    /// How many keys its shard has evicted in this epoch.
    pub evictions: u64,
    /// The latest roster that it knows.
    pub roster: Roster,
    /// If it leads, the ranks that it does not hear.
    pub unheard: Vec<usize>,
    /// Its host should ask outsiders, and then call [`Replica::take_warrant`].
    pub wants_warrant: bool,
    /// If it leads, the last index that it knows every replica to have saved.
    pub saved_by_all: Option<u64>,
    /// It leads, and is filling the newcomer of a move.
    pub is_filling: bool,
    /// A flush has stalled, now or within the last few seconds.
    pub is_disk_slow: bool,
    /// What keeps it from reads or writes.
    pub problem: Option<Problem>,
    /// The same, were its disk not full. Room alone would not end that one.
    pub problem_besides_disk: Option<Problem>,
}

impl Status {
    /// Its epoch, and the term and index of its last entry.
    pub fn log_end(&self) -> (Epoch, u64, u64) {
        (self.epoch, self.last_term, self.last_index)
    }
}

/// What keeps a replica from reads or writes. It is sent to operators, so add variants at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Problem {
    /// It is to take over a rank, and is filled before the shard agrees.
    Joining,
    /// Its rank has moved to another server, or the move to it was called off.
    RuledOut,
    /// It has no epoch, or an earlier one than its map's, and hears no replica that has the map's.
    WaitingForEpoch,
    /// It has data, and has heard of a later epoch, which its map does not name.
    MapLacksEpoch,
    /// Its disk is of one founding of the shard, and its map of another.
    ForeignMap,
    /// It has what it needs, and will soon be ready.
    CatchingUp,
    /// An operator has begun an epoch with it, and it waits for the others to follow.
    Chosen,
    /// It cannot go on without the replicas of these ranks: too few of the rest are trusted.
    WaitingFor(Vec<usize>),
    /// Too few are trusted, and a move may have gone further than they know. Its newcomer, on this
    /// server, is away or has entries that they lack.
    WaitingForNewcomer(u32),
    /// It or a peer has just started, and the replicas of these ranks, which would know if
    /// the shard had gone on without them, have not answered.
    Unconfirmed(Vec<usize>),
    /// The replicas of these ranks are silent or do not save, and it hears too few outsiders, who
    /// would know if an operator had trusted one of them.
    Unwarranted(Vec<usize>),
    /// Too few are trusted, and it or a peer cannot tell that the shard is still here until its map
    /// is confirmed.
    WaitingForMap,
    /// The disks of the replicas of these ranks are empty, damaged or old, so saved writes may be
    /// gone.
    DisksLost(Vec<usize>),
    /// Its log differs from another replica's, or from a steward's record, since a pair went back
    /// and ran as a second shard.
    Diverged,
    /// A steward has recorded a committed entry that none of the replicas it hears has.
    BehindRecord,
    /// Writes are refused, because too many disks are full or hang.
    DiskFull,
    /// Its disk takes no more writes until its snapshots have caught up with them.
    SnapshotsBehind,
    /// Writes are refused, because a replica's host is at its memory limit.
    MemoryFull,
    /// Writes are refused, because the shard is at its part of its cache's quota.
    QuotaFull,
    /// Its volatile shard has lost too much to go on. It begins again, empty, once a majority of
    /// its replicas hear each other.
    AwaitingRenewal,
}

impl Problem {
    /// Whether it lasts until a server or a disk comes back, or an operator acts.
    pub fn needs_operator(&self) -> bool {
        use Problem::{DisksLost, Diverged, MapLacksEpoch, WaitingFor, WaitingForEpoch};
        matches!(self, WaitingFor(_) | DisksLost(_) | Diverged | WaitingForEpoch | MapLacksEpoch)
            || matches!(self, Self::Unconfirmed(_) | Self::ForeignMap | Self::WaitingForNewcomer(_))
            || *self == Self::BehindRecord
    }
}

impl Replica {
    /// What its keys and values take, overhead included.
    pub fn memory_bytes(&self) -> u64 {
        self.state.table.memory_bytes()
    }

    /// How it was doing at the last [`Replica::advance`].
    pub fn status(&self, now: Time) -> Status {
        let ready = now < self.readable_until();
        let is_unheard = |&rank: &usize| self.leads() && self.peers[rank].present(now).is_none();
        let problem_besides_disk = self.problem(ready).map(|problem| self.unless_renewed(problem));
        let is_full = !self.own_room().disk && !self.are_snapshots_behind();
        let is_in_shard = !self.has_foreign_map() && self.is_member();
        let saved = (0..self.settings.replicas)
            .map(|rank| self.node.raft.prs().get(raft_id(rank)).map_or(0, |it| it.matched));
        Status {
            ready,
            leads: self.leads(),
            disk: self.promises.disk,
            epoch: self.promises.epoch,
            latest_epoch: self.latest_epoch(),
            last_term: self.log_end().term,
            last_index: self.log_end().index,
            written_in: self.written_in(),
            first_index: self.node.raft.raft_log.first_index(),
            applied: self.state.summary.index,
            last_version: self.state.last_version(),
            lag: self.highest_commit().saturating_sub(self.state.summary.index),
            chunks_received: self.chunks_received(),
            keys: self.state.table.keys(),
            memory_bytes: self.memory_bytes(),
            shard_bytes: self.shard_bytes(),
            quota_bytes: Some(self.quota_bytes).filter(|&bytes| bytes < u64::MAX),
            evictions: self.state.summary.evictions,
            roster: self.roster_to_tell(),
            unheard: self.peer_ranks().filter(is_unheard).collect(),
            wants_warrant: self.wants_warrant(),
            saved_by_all: if self.leads() { saved.min() } else { None },
            is_filling: self.is_filling(),
            is_disk_slow: self.is_disk_stalled() || self.was_disk_slow(),
            problem: match is_full && is_in_shard {
                true => Some(Problem::DiskFull),
                false => problem_besides_disk.clone(),
            },
            problem_besides_disk,
        }
    }

    fn highest_commit(&self) -> u64 {
        let standings = self.peers.iter().filter_map(|peer| peer.standing);
        let commits = standings.filter(|it| it.epoch == self.promises.epoch).map(|it| it.commit);
        commits.fold(self.node.raft.raft_log.committed, u64::max)
    }

    /// In a move's last step a newcomer stands in for an absent stayer, but one that has restarted
    /// cannot vote until that stayer has confirmed its start. Only the lack of a leader shows it.
    fn is_move_stuck_without_a_member(&self, attendance: &Attendance) -> bool {
        self.is_joint()
            && attendance.len() <= self.awaited_ranks().count()
            && !self.is_led_within(ELECTIONS_TIME_MAX)
    }

    fn problem(&self, ready: bool) -> Option<Problem> {
        let attendance = self.attendance();
        let healthy = self.has_healthy_majority(&attendance);
        let newcomer = attendance.iter().find_map(|(_, standing)| standing.awaited_newcomer);
        let is_map_behind = self.latest_epoch() > self.promises.epoch.max(self.epoch_in_map);
        let absent =
            self.awaited_ranks().filter(|rank| attendance.iter().all(|(here, _)| here != rank));
        if self.has_foreign_map() {
            Some(Problem::ForeignMap)
        } else if self.roster().rules_out(self.settings.member) {
            Some(Problem::RuledOut)
        } else if !self.is_member() {
            Some(Problem::Joining)
        } else if is_map_behind && self.log_end().index > 0 {
            Some(Problem::MapLacksEpoch)
        } else if !self.is_in_current_epoch() {
            Some(match self.sources().next() {
                None => Problem::WaitingForEpoch,
                Some((_, source)) if self.can_receive_from(source) => Problem::CatchingUp,
                Some(_) => Problem::MemoryFull,
            })
        } else if self.has_diverged() {
            Some(Problem::Diverged)
        } else if !healthy && self.recovery_election.forced_quorum.is_some() {
            // If it asked for an operator again, each new choice would undo the last.
            Some(Problem::Chosen)
        } else if !healthy && self.has_lost_majority(&attendance) {
            Some(Problem::DisksLost(self.lost_disks(&attendance)))
        } else if !healthy && attendance.len() <= self.awaited_ranks().count() {
            Some(Problem::WaitingFor(absent.collect()))
        } else if !healthy && is_in_doubt(&attendance) {
            Some(Problem::WaitingForMap)
        } else if let Some(server) = newcomer.filter(|_| !healthy) {
            Some(Problem::WaitingForNewcomer(server))
        } else if healthy && !self.confirmation.is_given {
            let silent: Vec<_> = self.unanswered_ranks().collect();
            Some(if silent.is_empty() {
                Problem::WaitingForMap
            } else {
                Problem::Unconfirmed(silent)
            })
        } else if self.do_all_lack_record() {
            Some(Problem::BehindRecord)
        } else if !ready && self.is_peer_unconfirmed(&attendance) {
            Some(Problem::Unconfirmed(absent.collect()))
        } else if !ready && !self.ranks_that_give_no_warrant(&attendance).is_empty() {
            Some(Problem::Unwarranted(self.ranks_that_give_no_warrant(&attendance)))
        } else if self.are_snapshots_behind() {
            Some(Problem::SnapshotsBehind)
        } else if !ready && self.is_shard_too_large() {
            Some(Problem::MemoryFull)
        } else if !ready && self.is_move_stuck_without_a_member(&attendance) {
            Some(Problem::WaitingFor(absent.collect()))
        } else if !ready {
            Some(Problem::CatchingUp)
        } else if self.leads() && !self.has_disk_room() {
            Some(Problem::DiskFull)
        } else if !self.is_volatile() && self.memory_bytes() >= self.quota_bytes {
            Some(Problem::QuotaFull)
        } else {
            (!self.has_memory_room()).then_some(Problem::MemoryFull)
        }
    }
}
