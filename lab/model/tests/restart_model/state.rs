//! The state of the whole shard, and how each action changes it.

use arrayvec::ArrayVec;

use crate::bad_disks::BadDisks;
use crate::log::{Body, Command, DiskName, Disks, Entry, Epoch, Log, Map, Message, Roster};
use crate::log::{NEWCOMER, TWINS, prefix};
use crate::replica::{Replica, Role};
use crate::rule::Rule;
use crate::steward::Checkpoint;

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
    /// It is stopped, and starts on another machine with a whole copy of its disk. The first
    /// machine keeps its disk and its proof, and may start again at any time.
    Migrate,
    /// The migrants' second machines stop for good, and their first ones start, with their proofs.
    RollBack,
    /// It learns that the admissions in its log are committed, by whatever means.
    Apply,
    Campaign,
    /// It stands in a recovery election, and will ask these disks.
    Recover {
        term: u8,
        peers: Disks,
        /// A machine that is written off, and is not asked.
        without: Option<usize>,
    },
    Propose(Command),
    /// A client of the epoch with this number, which is later than the replica's, asks for a write.
    ClientWrite(u8),
    /// As leader, it hears the twin of its recovery voter of this rank, and forgets that vote.
    Forget(usize),
    /// As leader, it gives the newcomer so many entries ahead of the move.
    FillNewcomer(u8),
    Receive(Message, Fate),
    ReadMap(Map),
    StewardCalls,
    /// The operator chooses it, and puts this in the map's place.
    SwapMap(Map),
    /// The operator's call for the epoch with this serial arrives.
    Call(usize),
}

/// How many more times something may happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Allowance(pub(crate) u8);

/// No limit but the terms. Nothing is counted, so states that differ only in a count are one.
pub(crate) const ANY: u8 = u8::MAX;

impl Allowance {
    pub(crate) fn is_left(self) -> bool {
        self.0 > 0
    }

    fn spend(&mut self) {
        self.0 -= u8::from(self.0 != ANY);
    }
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

/// Broken promises that leave no other trace in the state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Lapses {
    pub(crate) has_rival_leaders: bool,
    pub(crate) has_rival_commits: bool,
    pub(crate) has_stale_barrier: bool,
    pub(crate) has_ignored_evidence: bool,
    pub(crate) has_false_alarm: bool,
    pub(crate) has_overwritten_applied: bool,
    pub(crate) has_missed_fork: bool,
    pub(crate) has_ignored_record: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct State {
    pub(crate) machines: [Option<Replica>; NEWCOMER + 1],
    /// Messages that may arrive at any later time, any number of times. Others arrive at once.
    pub(crate) delayed: ArrayVec<Message, 2>,
    /// By serial. The last one's map is the current one.
    pub(crate) epochs: ArrayVec<Record, 3>,
    /// What a rolled-back pair has committed on its own.
    pub(crate) committed_in_fork: Log,
    /// The steward's record, if there is a steward.
    pub(crate) recorded: Option<Checkpoint>,
    pub(crate) bad_disks: BadDisks,
    pub(crate) restarts: Allowance,
    pub(crate) elections: Allowance,
    pub(crate) recoveries: Allowance,
    pub(crate) lapses: Lapses,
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

    /// What a replica may have applied. In a fork, that is of the side that its log is on.
    pub(crate) fn committed_for(&self, replica: &Replica) -> &[Entry] {
        let sides = [&self.committed_in_fork[..], self.committed(replica.epoch)];
        sides[usize::from(replica.appliable(sides[0]).len() <= replica.appliable(sides[1]).len())]
    }

    /// Returns nothing if the action would need a second bad disk.
    pub(crate) fn act(&mut self, machine: usize, action: Action, rule: Rule) -> Option<()> {
        if let Action::Receive(message, Fate::Answered | Fate::ReplyLost) = &action {
            self.note_telling(message);
        }
        self.wake(machine, rule)?;
        let (has_rollback, is_rolled_back) =
            (self.bad_disks.has_rollback(), self.bad_disks.is_rolled_back());
        let replica = self.replica_mut(machine);
        match action {
            Action::ProvenRestart => {
                replica.become_follower();
                replica.chosen = None;
                replica.start_unconfirmed(is_rolled_back);
            }
            Action::UnprovenRestart(found) => {
                let disk = replica.disk;
                *replica = restart(replica, disk.next(), found, rule);
                replica.start_unconfirmed(is_rolled_back);
                if rule == Rule::TrustAtOnce {
                    (replica.disk, replica.trusted) = (disk, true);
                }
                self.restarts.spend();
                self.ask_steward(machine, rule);
                if found != Found::Everything {
                    self.set_back(machine, rule)?;
                }
            }
            Action::StartTwin(found) => self.start_twin(machine, found, rule),
            Action::Migrate => {
                replica.become_follower();
                replica.start_unconfirmed(has_rollback);
                self.start_twin(machine, Found::Everything, rule);
                self.bad_disks.note_migration(machine);
            }
            Action::RollBack => self.roll_back(),
            Action::Apply => {
                self.step(machine, |replica, committed| replica.notice_admission(committed, rule));
            }
            Action::Campaign => {
                replica.vote_for(replica.rank, replica.term + 1);
                replica.role = Role::Candidate;
                self.elections.spend();
            }
            Action::Recover { term, peers, without } => {
                replica.stand_for_recovery(term, peers, rule);
                self.ask_for_votes(machine, without, rule)?;
            }
            Action::Forget(rank) => replica.recovery_voters[rank] = None,
            Action::Propose(command) => replica.propose(command, rule),
            Action::ClientWrite(number) => {
                replica.hear_client(number, rule);
                if replica.role == Role::Leader && replica.trusted {
                    replica.propose(Command::WriteFor(number), rule);
                }
            }
            Action::FillNewcomer(length) => self.fill_newcomer(machine, length, rule),
            Action::Receive(message, fate) => self.transmit(message, fate, rule)?,
            Action::ReadMap(map) => replica.read_map(map, rule),
            Action::StewardCalls => self.take_stewards_call(machine, rule),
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

    /// A machine that an election does without is the one bad disk from then on.
    fn ask_for_votes(
        &mut self,
        candidate: usize,
        without: Option<usize>,
        rule: Rule,
    ) -> Option<()> {
        if self.replica(candidate).has_open_invitation(rule) && without != Some(NEWCOMER) {
            self.replica_mut(candidate).asked_newcomer = Some(self.replica(NEWCOMER).disk);
        }
        self.recoveries.spend();
        let Some(machine) = without.filter(|_| rule != Rule::WriteOffBesideABadDisk) else {
            return Some(());
        };
        self.bad_disks.are_all_good_but(machine).then_some(())?;
        self.set_back(machine, rule)
    }

    fn fill_newcomer(&mut self, machine: usize, length: u8, rule: Rule) {
        let leader = self.replica(machine);
        let (term, log) = (leader.term, prefix(&leader.log, length));
        if leader.invites_within(length) {
            self.replica_mut(machine).invited.newcomer = Some(self.replica(NEWCOMER).disk);
        }
        self.replica_mut(NEWCOMER).append(term, &log, rule);
    }

    fn start_twin(&mut self, machine: usize, found: Found, rule: Rule) {
        let twin = restart(self.replica(machine), DiskName::first_of(TWINS + machine), found, rule);
        self.machines[TWINS + machine] = Some(twin);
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
        if fate == Fate::Delayed {
            self.delayed.push(message);
            return Some(());
        }
        match (self.deliver(&message, rule), fate) {
            (Some(reply), Fate::Answered) => drop(self.deliver(&reply, rule)),
            (Some(reply), Fate::ReplyDelayed) => self.delayed.push(reply),
            _ => {}
        }
        Some(())
    }

    fn deliver(&mut self, message: &Message, rule: Rule) -> Option<Message> {
        let machine = message.to.machine();
        let Replica { rank, disk, epoch, .. } = *self.replica(machine);
        let is_told = message.epoch > epoch
            || self.knows_better(message.marks, message.epoch, self.replica(machine));
        let had: Log = self.replica(machine).applied_entries().iter().copied().collect();
        let reply = self.step(machine, |it, committed| it.receive(message, committed, rule));
        let replica = self.replica(machine);
        let is_stopped = replica.disk != disk && replica.epoch == epoch;
        let is_followed = message.body == Body::StillFollowing
            && replica.could_use(message)
            && !replica.disbelieves(message, rule)
            && replica.counts(message, self.committed_for(replica), rule);
        let mut following = replica.following;
        let passes_barrier = is_followed && replica.tally(&mut following, message, 1, false) > 0;
        let is_accused = replica.has_forked && !self.lapses.has_rival_commits;
        let is_overwritten = replica.epoch == epoch && !replica.log.starts_with(&had);
        let knows_better = (0..3).any(|rank| replica.is_replaced(rank, message.applied, rule));
        let is_other = message.epoch == epoch && message.applied.differs_from(&had);
        let misses_fork = is_other && replica.trusted && !knows_better;
        self.lapses.has_ignored_evidence |= is_told && replica.trusted;
        self.lapses.has_false_alarm |= is_stopped && !self.has_twins(rank) || is_accused;
        self.lapses.has_overwritten_applied |= is_overwritten;
        self.lapses.has_missed_fork |= misses_fork;
        self.lapses.has_stale_barrier |= passes_barrier;
        self.replica_mut(machine).following = following;
        reply
    }

    /// Lets a replica take a step, and checks what it does against the record of its epoch.
    fn step<T>(&mut self, machine: usize, step: impl FnOnce(&mut Replica, &[Entry]) -> T) -> T {
        let mut replica = self.replica(machine).clone();
        let (led, was_trusted) = (replica.role == Role::Leader, replica.trusted);
        let had_left = [0, 1, 2].map(|rank| self.has_left(self.replica(rank)));
        let committed = self.committed_for(&replica);
        let result = step(&mut replica, committed);
        if replica.role == Role::Leader {
            self.record_leader(&replica, led);
        }
        let is_current = replica.epoch == self.latest().map.epoch && !self.is_stale_twin(&replica);
        if replica.trusted && !was_trusted && is_current {
            self.mend(replica.rank, machine == NEWCOMER);
        }
        if let Some(gone) = (0..3).find(|&it| self.has_left(self.replica(it)) && !had_left[it]) {
            self.mend(gone, false);
        }
        self.machines[machine] = Some(replica);
        result
    }

    fn record_leader(&mut self, leader: &Replica, led_before: bool) {
        let record = &mut self.epochs[leader.epoch.serial()];
        self.lapses.has_rival_leaders |= !led_before && record.terms_led >> leader.term & 1 == 1;
        record.terms_led |= 1 << leader.term;
        let committed = prefix(&leader.log, leader.commit);
        record.has_own_commit |= !committed.is_empty();
        if committed.starts_with(&record.committed) {
            record.committed = committed;
        } else if !record.committed.starts_with(&committed) {
            self.lapses.has_rival_commits = true;
            if !self.committed_in_fork.starts_with(&committed) {
                self.committed_in_fork = committed;
            }
        }
    }
}

/// The replica that starts from what it finds of another's disk, and has no proof.
fn restart(old: &Replica, disk: DiskName, found: Found, rule: Rule) -> Replica {
    let Replica { rank, epoch, whole, roster, has_forked, .. } = *old;
    let voted_out = old.voted_out.map(|it| if found == Found::Everything { it } else { [None; 3] });
    let empty = Replica { voted_out, ..Replica::new(rank, disk, old.marks.is_some()) };
    match found {
        Found::Everything => {
            let roster = if rule == Rule::RosterIsNotSaved { Roster::default() } else { roster };
            let Replica { epoch_in_map, heard_epoch, term, vote, marks, applied, .. } = *old;
            let old = Replica { epoch, epoch_in_map, heard_epoch, log: old.log.clone(), ..empty };
            Replica { whole, roster, term, vote, marks, applied, has_forked, ..old }
        }
        Found::Entries(length) => {
            let log = prefix(&old.log, length);
            // A later epoch reached the disk together with its roster.
            let roster = if epoch == Epoch::FIRST { Roster::default() } else { roster };
            let term = log.last().map_or(0, |entry| entry.term);
            Replica {
                epoch,
                heard_epoch: epoch.max(Epoch::FIRST),
                whole,
                roster,
                term,
                log,
                ..empty
            }
        }
        Found::FirstEpoch => Replica { epoch: Epoch::FIRST, whole: true, ..empty },
        Found::Nothing => empty,
    }
}
