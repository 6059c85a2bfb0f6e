//! What can happen to a shard within some bounds, and what must hold whatever does.

use stateright::{Model, Property};

use crate::log::{Body, Command, DiskName, Disks, Entry, Epoch, Map, Message, Roster};
use crate::log::{NEWCOMER, last_admitted, prefix};
use crate::moves::{Invitation, Invited};
use crate::properties::Promise;
use crate::replica::{Replica, Role};
use crate::rule::Rule;
use crate::start::Start;
use crate::state::{Action, Fate, Found, State};
use crate::steward::Steward;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Bounds {
    pub(crate) terms: u8,
    pub(crate) entries: usize,
    /// Restarts without a proof. Proven ones are unlimited.
    pub(crate) restarts: u8,
    /// Ordinary elections that are begun.
    pub(crate) elections: u8,
    /// Recovery elections that are begun.
    pub(crate) recoveries: u8,
    pub(crate) delayed: usize,
    /// The ranks that may get a twin, from a copy of any age.
    pub(crate) twins: &'static [usize],
    /// The ranks that may be stopped and copied to another machine, and later rolled back.
    pub(crate) migrants: &'static [usize],
    pub(crate) has_marks: bool,
    /// Whether a rolled-back pair may run before it has heard from a replica that knows better.
    pub(crate) may_fork: bool,
    /// Whether it may do so only once the third knows of both admissions. That saves many states.
    pub(crate) forks_late: bool,
    /// Whether the migrants are all stopped and then rolled back at once, and the model knows which
    /// starts are confirmed. Elsewhere all count as confirmed, which asks more of the rule.
    pub(crate) has_rollback: bool,
    /// Whether there are clients that have the map's later epochs.
    pub(crate) has_clients: bool,
    /// Any but an absent one needs marks.
    pub(crate) steward: Steward,
    /// The rank that the map wants moved.
    pub(crate) leaver: Option<u8>,
    pub(crate) invitation: Invitation,
    /// The machines to which the operator may hand an epoch, one after the other.
    pub(crate) chosen: &'static [usize],
    /// The machines that an operator has written off. They may run all the same.
    pub(crate) written_off: &'static [usize],
    pub(crate) start: Start,
}

pub(crate) struct Shard {
    pub(crate) rule: Rule,
    pub(crate) bounds: Bounds,
    /// Those that are checked.
    pub(crate) promises: &'static [Promise],
}

impl Shard {
    /// The invitation comes on top of the bound.
    fn log_max(&self) -> usize {
        self.bounds.entries + usize::from(self.bounds.invitation == Invitation::Made)
    }

    fn faults(&self, state: &State, replica: &Replica, add: &mut impl FnMut(Action)) {
        // A proven restart opens nothing new to any other replica, so the search leaves it out.
        let may_stand_again = replica.role == Role::Leader && state.elections.is_left();
        let is_third = self.bounds.has_rollback && !state.has_twins(replica.rank);
        if may_stand_again || is_third || replica.chosen.is_some() {
            add(Action::ProvenRestart);
        }
        let machine = replica.disk.machine();
        let is_single = !state.has_twins(replica.rank);
        let is_first_life = replica.trusted && replica.disk == DiskName::first_of(machine);
        if is_single && is_first_life && self.bounds.migrants.contains(&machine) {
            add(Action::Migrate);
        }
        if is_third && state.bad_disks.may_roll_back() {
            add(Action::RollBack);
        }
        // No copy of a chosen replica's disk has the new epoch and only a part of its log.
        let is_only_copy =
            replica.whole && !state.latest().has_own_commit && state.epochs.len() > 1;
        let lengths = (0..=replica.log.len() as u8).filter(|_| !is_only_copy);
        let other_epochs: &[Found] = match self.bounds.start {
            _ if self.bounds.chosen.is_empty() => &[],
            Start::EmptyDisks => &[Found::Nothing],
            _ => &[Found::FirstEpoch, Found::Nothing],
        };
        let old = lengths.map(Found::Entries).chain(other_epochs.iter().copied());
        for found in old.chain([Found::Everything]) {
            if state.restarts.is_left() {
                add(Action::UnprovenRestart(found));
            }
            if is_single && self.bounds.twins.contains(&machine) {
                add(Action::StartTwin(found));
            }
        }
    }

    /// The code holds a recovery election only when it must. The model may at any time, which asks
    /// more of the rule.
    fn elections(&self, state: &State, replica: &Replica, add: &mut impl FnMut(Action)) {
        if replica.ends_before_record(self.rule) {
            return;
        }
        let is_allowed = state.elections.is_left() && replica.term < self.bounds.terms;
        let is_confirmed = replica.is_confirmed() || self.rule == Rule::PairGoesOnAlone;
        if is_allowed
            && is_confirmed
            && replica.may_campaign(self.rule)
            && replica.role != Role::Leader
        {
            add(Action::Campaign);
        }
        if !replica.may_stand_for_recovery(self.rule) {
            return;
        }
        let mut stand = |peers: &[&Replica], without: Option<usize>| {
            let all = || peers.iter().chain([&replica]);
            let is_succeeded = |it: &Replica| {
                let has_seen =
                    |one: &&Replica| it.is_succeeded(&one.message(it.disk, Body::Hello), self.rule);
                self.bounds.has_rollback && all().any(has_seen)
            };
            let lost = all().filter(|it| replica.counts_as_lost(it) || is_succeeded(it)).count();
            let lost = lost + usize::from(without.is_some());
            let is_excused =
                replica.chosen.is_some() || self.rule == Rule::RecoveryIgnoresEmptyDisks;
            let mut disks = Disks::default();
            for peer in peers.iter().filter(|_| self.rule != Rule::RecoveryAsksLatecomers) {
                disks[peer.rank] = Some(peer.disk);
            }
            let is_best = peers
                .iter()
                .all(|peer| peer.log_end() <= replica.log_end() || peer.lacks_admission(self.rule));
            // Whoever is present has been heard, marks and all.
            let has_heard = peers.iter().all(|peer| !replica.would_raise_marks(peer, self.rule));
            if is_best && has_heard && replica.is_confirmed() && (lost < 2 || is_excused) {
                // Its news of the others' terms may be late.
                let highest = peers.iter().map(|peer| peer.term).fold(replica.term, u8::max);
                let newcomer = state.machines[NEWCOMER].iter().filter(|_| {
                    replica.has_open_invitation(self.rule) && without != Some(NEWCOMER)
                });
                let highest = newcomer.map(|it| it.term).fold(highest, u8::max);
                let terms = replica.term + 1..=self.bounds.terms.min(highest + 1);
                terms.for_each(|term| add(Action::Recover { term, peers: disks, without }));
            }
        };
        for one in peers_of(state, replica).filter(|_| state.recoveries.is_left()) {
            if replica.is_majority_enough(self.rule) {
                stand(&[one], None);
            }
            let third = 3 - replica.rank - one.rank;
            if self.bounds.written_off.contains(&third) {
                stand(&[one], Some(third));
            }
            for other in peers_of(state, replica).filter(|it| it.rank > one.rank) {
                stand(&[one, other], None);
                if self.bounds.written_off.contains(&NEWCOMER) {
                    stand(&[one, other], Some(NEWCOMER));
                }
            }
        }
    }

    fn proposals(&self, state: &State, leader: &Replica, add: &mut impl FnMut(Action)) {
        (0..3).filter(|&rank| state.has_twins(rank)).map(Action::Forget).for_each(&mut *add);
        // A second write in a row would show nothing new.
        if leader.log.last() != Some(&Entry { term: leader.term, command: Command::Write }) {
            add(Action::Propose(Command::Write));
        }
        if let Some(disks) =
            leader.first_admission().filter(|_| self.rule != Rule::SeparateAdmissions)
        {
            return add(Action::Propose(Command::Admit(disks)));
        }
        // It admits only a disk that it has heard, marks and all, and that it believes.
        let is_heard = |peer: &&Replica| {
            let greeting = peer.message(leader.disk, Body::Hello);
            !leader.would_raise_marks(peer, self.rule) && !leader.disbelieves(&greeting, self.rule)
        };
        for replica in peers_of(state, leader).filter(is_heard).chain([leader]) {
            let is_proposed =
                |it: &Entry| it.term == leader.term && it.admits(replica.rank).is_some();
            let is_named = last_admitted(&leader.log, replica.rank) == replica.disk;
            if !is_named || !replica.trusted && !leader.log.iter().any(is_proposed) {
                let mut disks = Disks::default();
                disks[replica.rank] = Some(replica.disk);
                add(Action::Propose(Command::Admit(disks)));
            }
        }
        // The code also waits until the move would go smoothly.
        let is_pending = leader.epoch == Epoch::FIRST && leader.roster.version == 0;
        let may_go = |&rank: &u8| is_pending && leader.trusted && usize::from(rank) != leader.rank;
        let Some(rank) = self.bounds.leaver.filter(may_go).filter(|_| leader.leaver().is_none())
        else {
            return;
        };
        if !leader.has_invitation() && self.bounds.invitation == Invitation::Possible {
            add(Action::Propose(Command::Invite(rank)));
        }
        if !leader.has_invitation() || self.rule == Rule::InvitedNewcomerIsPassedOver {
            add(Action::Propose(Command::Replace(rank, None)));
        }
        let Invited { stayer, newcomer } = leader.invited;
        let is_rash = self.rule == Rule::UnfilledNewcomerStandsIn;
        let named = newcomer.or(is_rash.then(|| state.replica(NEWCOMER).disk));
        if named.is_some() && (stayer || self.rule == Rule::OldInvitationsCount) {
            add(Action::Propose(Command::Replace(rank, named)));
        }
    }

    fn operator(&self, state: &State, replica: &Replica, add: &mut impl FnMut(Action)) {
        let current = state.epochs.last().expect("the map always has an epoch").map;
        for (serial, record) in state.epochs.iter().enumerate() {
            // The operator first tells another replica of the epoch. Only clients could notice, so
            // the searches without them do not wait for that.
            let is_told =
                |it: &Replica| it.rank != replica.rank && it.heard_epoch == record.map.epoch;
            if record.call.is_some_and(|(to, _)| usize::from(to) == replica.disk.machine())
                && (!self.bounds.has_clients || state.replicas().any(is_told))
            {
                add(Action::Call(serial));
            }
            let is_abandoned =
                state.epochs[serial..].iter().any(|it| it.map.epoch < record.map.epoch);
            // The search leaves out the copies of the map that would change nothing.
            let is_news = record.map.epoch > replica.epoch || record.map.roster > replica.roster;
            let is_overruled = replica.epoch < replica.epoch_in_map;
            if (is_news || is_overruled)
                && (!is_abandoned || self.rule == Rule::AbandonedMapReturns)
            {
                add(Action::ReadMap(record.map));
            }
        }
        if self.bounds.chosen.get(state.epochs.len() - 1) != Some(&replica.disk.machine()) {
            return;
        }
        let is_bumped = self.bounds.leaver.is_some() && self.rule != Rule::NoRosterBump;
        // The map may have been set back to its first epoch, with no replica in reach that knows
        // better than the chosen one.
        for known in [current.epoch, Epoch::FIRST] {
            let number = known.max(replica.heard_epoch).number + 1;
            let epoch = Epoch { number, nonce: current.epoch.nonce - 1 };
            let bumped = Roster { version: 2, epoch, ..replica.roster };
            let roster = if is_bumped { bumped } else { replica.roster };
            add(Action::SwapMap(Map { epoch, roster }));
        }
    }

    /// A client of the replica's own epoch, or of an earlier one, asks for a `Command::Write`.
    fn clients(&self, state: &State, replica: &Replica, add: &mut impl FnMut(Action)) {
        let numbers = state.epochs.iter().filter(|it| it.is_founded).map(|it| it.map.epoch.number);
        let has_room = replica.role != Role::Leader || replica.log.len() < self.log_max();
        let is_later = |&number: &u8| number > replica.epoch.number;
        if self.bounds.has_clients && has_room {
            numbers.filter(is_later).map(Action::ClientWrite).for_each(add);
        }
    }

    /// What `from` may have to say to `to`.
    fn messages(
        &self,
        state: &State,
        from: &Replica,
        to: &Replica,
        send: &mut impl FnMut(Message),
    ) {
        let has_other_log = from.applied.differs_from(to.applied_entries());
        let has_marks_for = to.would_raise_marks(from, self.rule) || has_other_log;
        if from.roster > to.roster || from.epoch > to.epoch || has_marks_for || !to.is_confirmed() {
            send(from.message(to.disk, Body::Hello));
        }
        let is_heeded = from.epoch == to.epoch && from.term >= to.term;
        // The search leaves out a learner while nothing rests on it, but see `FillNewcomer`.
        let is_needed = from.leaver().is_some() || from.asked_newcomer == Some(to.disk);
        let is_addressed = from.roster.lists(to.rank, to.disk) || to.is_learner() && is_needed;
        if !from.takes_part(self.rule) || !is_heeded || !is_addressed {
            return;
        }
        let ask =
            |recovery| from.message(to.disk, Body::AskVote { log_end: from.log_end(), recovery });
        let append = |length| from.message(to.disk, Body::Append(prefix(&from.log, length)));
        match from.role {
            Role::Follower => {}
            Role::Candidate => send(ask(false)),
            Role::Recovering(asked) => {
                if [asked[to.rank], from.asked_newcomer].contains(&Some(to.disk))
                    || self.rule == Rule::RecoveryAsksLatecomers
                {
                    send(ask(true));
                }
            }
            Role::Leader => {
                let peer = to.message(from.disk, Body::Hello);
                if from.counts(&peer, state.committed_for(from), self.rule)
                    || self.rule == Rule::LeaderSendsToAnyone
                {
                    let is_news = |&length: &u8| {
                        from.is_news(to.rank, length)
                            || to.term < from.term
                            || to.role != Role::Follower
                            || !to.log.starts_with(&from.log[..length.into()])
                    };
                    let shortest = (self.bounds.invitation == Invitation::Made).into();
                    // A batch or a snapshot may stop short of the end of the log.
                    (shortest..=from.log.len() as u8)
                        .filter(is_news)
                        .map(append)
                        .for_each(&mut *send);
                    // The search tries only the linearizable reads that would miss something.
                    let is_behind =
                        (1..state.committed(from.epoch).len()).contains(&from.commit.into());
                    if from.trusted && is_behind {
                        send(from.message(to.disk, Body::Heartbeat));
                    }
                } else if self.rule == Rule::TrustOnceCaughtUp {
                    send(append(from.commit));
                }
            }
        }
    }
}

/// The replicas that this one could take for the other members of its shard.
fn peers_of<'a>(state: &'a State, replica: &'a Replica) -> impl Iterator<Item = &'a Replica> {
    state.replicas().filter(|peer| {
        !state.bad_disks.has_stopped(peer.disk.machine())
            && (peer.epoch, peer.roster) == (replica.epoch, replica.roster)
            && peer.rank != replica.rank
            && peer.is_member()
    })
}

impl Model for Shard {
    type State = State;
    /// A machine, and what happens there.
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        vec![crate::start::state(self)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let fates = [Fate::Answered, Fate::ReplyLost, Fate::Delayed, Fate::ReplyDelayed];
        let fates = &fates[..if state.delayed.len() < self.bounds.delayed { 4 } else { 2 }];
        for replica in state.replicas() {
            let machine = replica.disk.machine();
            let add = &mut |action| actions.push((machine, action));
            let mut receive = |message: Message| {
                fates.iter().for_each(|&fate| add(Action::Receive(message.clone(), fate)));
            };
            state.delayed.iter().filter(|it| it.to == replica.disk).cloned().for_each(&mut receive);
            let is_other = |from: &&Replica| {
                from.rank != replica.rank
                    || (from.disk.machine() == NEWCOMER) != (machine == NEWCOMER)
            };
            for from in state.replicas().filter(is_other) {
                self.messages(state, from, replica, &mut receive);
            }
            // A learner only answers, and at first nothing rests on its disk.
            if machine == NEWCOMER && !replica.is_member() {
                if replica.is_learner()
                    && (replica.vote.is_some()
                        || state.replicas().any(|it| it.leaver().is_some() && it.has_invitation()))
                {
                    self.faults(state, replica, add);
                }
                continue;
            }
            self.faults(state, replica, add);
            self.operator(state, replica, add);
            self.clients(state, replica, add);
            state.recorded.iter().for_each(|_| add(Action::StewardCalls));
            if !replica.takes_part(self.rule) {
                continue;
            }
            self.elections(state, replica, add);
            if !replica.trusted || self.bounds.has_marks {
                add(Action::Apply);
            }
            if replica.role == Role::Leader && replica.log.len() < self.log_max() {
                self.proposals(state, replica, add);
            }
            // An operator's commands add so many states that those searches do without this fill.
            let is_empty = |it: &Replica| it.is_learner() && it.log.is_empty();
            if replica.role == Role::Leader
                && self.bounds.invitation == Invitation::Never
                && self.bounds.chosen.is_empty()
                && state.machines[NEWCOMER].as_ref().is_some_and(is_empty)
            {
                (1..=replica.log.len() as u8).map(Action::FillNewcomer).for_each(&mut *add);
            }
            // This one lets its disk be named. After that, it is sent appends like anyone.
            let follows = |it: &Replica| {
                it.is_learner() && it.term <= replica.term && it.epoch == replica.epoch
            };
            if replica.role == Role::Leader
                && replica.invites_within(replica.log.len() as u8)
                && replica.log.len() < self.log_max()
                && self.bounds.leaver != Some(replica.rank as u8)
                && (replica.invited.stayer || self.rule == Rule::OldInvitationsCount)
                && replica.invited.newcomer.is_none()
                && state.machines[NEWCOMER].as_ref().is_some_and(follows)
            {
                add(Action::FillNewcomer(replica.log.len() as u8));
            }
        }
    }

    fn next_state(&self, before: &State, (machine, action): Self::Action) -> Option<State> {
        let mut state = before.clone();
        state.act(machine, action, self.rule)?;
        if let Some(leaver) = self.bounds.leaver {
            let replicas = state.machines.iter_mut().flatten();
            replicas.for_each(|it| it.forget_what_is_of_no_use(leaver.into(), self.log_max()));
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        crate::properties::of(self)
    }
}
