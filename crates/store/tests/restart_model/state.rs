//! The state of the whole shard, and how each action changes it.

use arrayvec::ArrayVec;

use crate::log::{
    Command, DiskName, Disks, Entry, Epoch, Log, Map, Message, NEWCOMER, Roster, TWIN,
    last_admitted, prefix,
};
use crate::replica::{Replica, Role};
use crate::rule::Rule;

/// What a machine finds on its disk when it has no proof.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Found {
    Everything,
    /// So many entries, no later term or vote than they imply, and the first roster and map.
    Entries(u8),
    /// What it held when the first epoch began.
    FirstEpoch,
    Nothing,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Fate {
    Delayed,
    ReplyDelayed,
    ReplyLost,
    Answered,
}

/// What can happen at one machine.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Action {
    ProvenRestart,
    UnprovenRestart(Found),
    /// Its rank starts on another machine too, with this much of a copy of its disk.
    StartTwin(Found),
    /// It learns that its admission is committed, by whatever means.
    Apply,
    Campaign,
    /// It stands in a recovery election, and will ask these disks.
    Recover {
        term: u8,
        peers: Disks,
    },
    Propose(Command),
    /// As leader, it hears the twin of its recovery voter of this rank, and forgets that vote.
    Forget(usize),
    /// As leader, it gives the newcomer so many entries ahead of the move.
    FillNewcomer(u8),
    Receive(Message, Fate),
    ReadMap(Map),
    /// The operator chooses it, and puts this in the map's place.
    SwapMap(Map),
    /// The operator's call for the epoch with this serial arrives.
    Call(usize),
}

/// What has really happened in one epoch. No replica sees this, except as `replica` explains.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Record {
    pub(crate) map: Map,
    /// The machine to which the operator's call is on its way, and the epoch that it was seen in.
    pub(crate) call: Option<(u8, Epoch)>,
    pub(crate) is_founded: bool,
    /// This begins as the chosen replica's log.
    pub(crate) committed: Log,
    pub(crate) has_own_commit: bool,
    /// A bit for each term that has had a leader.
    pub(crate) terms_led: u8,
}

impl Record {
    pub(crate) fn new(map: Map, call: Option<(u8, Epoch)>) -> Self {
        let committed = Log::new();
        Self { map, call, is_founded: false, committed, has_own_commit: false, terms_led: 0 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct State {
    pub(crate) machines: [Option<Replica>; 5],
    /// Messages that may arrive at any later time, any number of times. Others arrive at once.
    pub(crate) delayed: ArrayVec<Message, 2>,
    /// By serial. The last one's map is the current one.
    pub(crate) epochs: ArrayVec<Record, 3>,
    /// The rank whose disk is bad.
    pub(crate) bad_disk: Option<usize>,
    pub(crate) restarts: u8,
    pub(crate) elections: u8,
    pub(crate) recoveries: u8,
    /// A term has had two leaders, or two leaders have committed different entries.
    pub(crate) is_broken: bool,
}

impl State {
    pub(crate) fn replicas(&self) -> impl Iterator<Item = &Replica> + Clone {
        self.machines.iter().flatten()
    }

    pub(crate) fn replica(&self, machine: usize) -> &Replica {
        self.machines[machine].as_ref().expect("only a running machine acts")
    }

    fn replica_mut(&mut self, machine: usize) -> &mut Replica {
        self.machines[machine].as_mut().expect("only a running machine acts")
    }

    pub(crate) fn committed(&self, epoch: Epoch) -> &[Entry] {
        self.epochs.get(epoch.serial()).map_or(&[], |record| &record.committed)
    }

    /// The last epoch that the operator's call has reached.
    pub(crate) fn latest(&self) -> &Record {
        self.epochs.iter().rfind(|record| record.is_founded).unwrap_or(&self.epochs[0])
    }

    /// A leaver's disk is no longer one of the shard's three once its move is committed.
    fn has_left(&self, replica: &Replica) -> bool {
        let is_move = |it: &Entry| it.command == Command::Replace(replica.rank as u8);
        self.epochs.len() == 1
            && replica.disk.machine() != NEWCOMER
            && self.epochs[0].committed.iter().any(is_move)
    }

    /// Whether this is one of two twins, and not the one that was admitted last.
    fn is_stale_twin(&self, replica: &Replica) -> bool {
        let admitted = last_admitted(&self.latest().committed, replica.rank);
        self.machines[TWIN].as_ref().is_some_and(|twin| twin.rank == replica.rank)
            && ![admitted.machine(), NEWCOMER].contains(&replica.disk.machine())
    }

    /// Counts this machine's disk as the bad one, or fails if another rank has that.
    fn spoil(&mut self, machine: usize, rule: Rule) -> Option<()> {
        let replica = self.replica(machine);
        let rank = replica.rank;
        let is_free = self.has_left(replica) || rule == Rule::TwoBadDisks;
        (is_free || *self.bad_disk.get_or_insert(rank) == rank).then_some(())
    }

    /// A stale twin is a bad disk only from when it acts, so it can sleep through other faults.
    fn wake(&mut self, machine: usize, rule: Rule) -> Option<()> {
        if self.is_stale_twin(self.replica(machine)) { self.spoil(machine, rule) } else { Some(()) }
    }

    /// Returns nothing if the action would need a second bad disk.
    pub(crate) fn act(&mut self, machine: usize, action: Action, rule: Rule) -> Option<()> {
        self.wake(machine, rule)?;
        let replica = self.replica_mut(machine);
        match action {
            Action::ProvenRestart => {
                replica.become_follower();
                replica.chosen = None;
            }
            Action::UnprovenRestart(found) => {
                let disk = replica.disk;
                *replica = restart(replica, disk.next(), found, rule);
                if rule == Rule::TrustAtOnce {
                    (replica.disk, replica.trusted) = (disk, true);
                }
                self.restarts += 1;
                if found != Found::Everything {
                    self.spoil(machine, rule)?;
                }
            }
            Action::StartTwin(found) => {
                self.machines[TWIN] = Some(restart(replica, DiskName::first_of(TWIN), found, rule));
            }
            Action::Apply => {
                self.step(machine, |replica, committed| replica.notice_admission(committed, rule));
            }
            Action::Campaign => {
                replica.vote_for(replica.rank, replica.term + 1);
                replica.role = Role::Candidate;
                self.elections += 1;
            }
            Action::Recover { term, peers } => {
                replica.demote(term, replica.log_end(), rule);
                replica.vote_for(replica.rank, term);
                replica.role = Role::Recovering(peers);
                self.recoveries += 1;
            }
            Action::Forget(rank) => replica.recovery_voters[rank] = None,
            Action::Propose(command) => replica.propose(command, rule),
            Action::FillNewcomer(length) => {
                self.replica_mut(NEWCOMER).log = prefix(&self.replica(machine).log, length);
            }
            Action::Receive(message, fate) => self.transmit(message, fate, rule)?,
            Action::ReadMap(map) => replica.read_map(map, rule),
            Action::SwapMap(map) => {
                let call = (machine as u8, replica.epoch);
                self.epochs.push(Record::new(map, Some(call)));
            }
            Action::Call(serial) => self.call(machine, serial, rule),
        }
        // A message that can no longer have any effect is as good as lost, and makes room.
        let machines = &self.machines;
        self.delayed.retain(|message| machines.iter().flatten().any(|it| it.could_use(message)));
        Some(())
    }

    fn call(&mut self, machine: usize, serial: usize, rule: Rule) {
        let Record { map, call, .. } = self.epochs[serial];
        let replica = self.replica_mut(machine);
        let is_as_seen = call.is_some_and(|(_, seen)| seen == replica.epoch);
        let is_taken = (is_as_seen || rule == Rule::LateCallIsObeyed) && replica.begin_epoch(map);
        let log = self.replica(machine).log.clone();
        let record = &mut self.epochs[serial];
        record.call.take_if(|_| rule != Rule::CallRepeats);
        if is_taken && !record.is_founded {
            (record.is_founded, record.committed) = (true, log);
        }
    }

    fn transmit(&mut self, message: Message, fate: Fate, rule: Rule) -> Option<()> {
        self.wake(message.from.machine(), rule)?;
        let deliver = |state: &mut Self, message: &Message| {
            state.step(message.to.machine(), |it, committed| it.receive(message, committed, rule))
        };
        if fate == Fate::Delayed {
            self.delayed.push(message);
            return Some(());
        }
        match (deliver(self, &message), fate) {
            (Some(reply), Fate::Answered) => drop(deliver(self, &reply)),
            (Some(reply), Fate::ReplyDelayed) => self.delayed.push(reply),
            _ => {}
        }
        Some(())
    }

    /// Lets a replica take a step, and checks what it does against the record of its epoch.
    fn step<T>(&mut self, machine: usize, step: impl FnOnce(&mut Replica, &[Entry]) -> T) -> T {
        let mut replica = self.replica(machine).clone();
        let (led, was_trusted) = (replica.role == Role::Leader, replica.trusted);
        let had_left = [0, 1, 2].map(|rank| self.has_left(self.replica(rank)));
        let committed = self.committed(replica.epoch);
        let result = step(&mut replica, committed);
        if replica.role == Role::Leader {
            let record = &mut self.epochs[replica.epoch.serial()];
            self.is_broken |= !led && record.terms_led >> replica.term & 1 == 1;
            record.terms_led |= 1 << replica.term;
            let committed = prefix(&replica.log, replica.commit);
            record.has_own_commit |= !committed.is_empty();
            if committed.starts_with(&record.committed) {
                record.committed = committed;
            } else {
                self.is_broken |= !record.committed.starts_with(&committed);
            }
        }
        let is_current = replica.epoch == self.latest().map.epoch && !self.is_stale_twin(&replica);
        let is_mended = replica.trusted && !was_trusted && is_current;
        let gone = (0..3).find(|&rank| self.has_left(self.replica(rank)) && !had_left[rank]);
        self.bad_disk.take_if(|&mut rank| rank == replica.rank && is_mended || Some(rank) == gone);
        self.machines[machine] = Some(replica);
        result
    }
}

/// The replica that starts from what it finds of another's disk, and has no proof.
fn restart(old: &Replica, disk: DiskName, found: Found, rule: Rule) -> Replica {
    let Replica { rank, epoch, epoch_in_map, whole, roster, term, vote, .. } = *old;
    let empty = Replica::new(rank, disk);
    match found {
        Found::Everything => {
            let roster = if rule == Rule::RosterIsNotSaved { Roster::default() } else { roster };
            let log = old.log.clone();
            Replica { epoch, epoch_in_map, whole, roster, term, vote, log, ..empty }
        }
        Found::Entries(length) => {
            let log = prefix(&old.log, length);
            // A later epoch reached the disk together with its roster.
            let roster = if epoch == Epoch::FIRST { Roster::default() } else { roster };
            let term = log.last().map_or(0, |entry| entry.term);
            Replica { epoch, whole, roster, term, log, ..empty }
        }
        Found::FirstEpoch => Replica { epoch: Epoch::FIRST, whole: true, ..empty },
        Found::Nothing => empty,
    }
}
