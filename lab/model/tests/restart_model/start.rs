//! Where a search begins.

use crate::bad_disks::BadDisks;
use crate::log::{
    Body, Command, DiskName, Entry, Epoch, Log, Map, NEWCOMER, Roster, TWINS, prefix,
};
use crate::moves::{Invitation, Invited};
use crate::replica::{Replica, Role};
use crate::rule::Rule;
use crate::shard::{Bounds, Shard};
use crate::state::{Action, Allowance, Fate, Record, State};
use crate::steward::Steward;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Start {
    EmptyDisks,
    /// Rank 0 has just won the first term.
    Elected,
    /// It has also committed a write, which all three hold.
    Written,
    /// A steward has recorded that write. The leaver has then been put out, and all have read
    /// the map that says so.
    Moved,
    /// Ranks 0 and 1 have migrated, and a recovery election has admitted their twins. Other
    /// searches get here by themselves, but cannot afford to go much further.
    PairReplaced,
    /// The same, but the twins only help to commit a write, and stop before they are admitted.
    PairWrote,
}

pub(crate) fn state(&Shard { rule, bounds, .. }: &Shard) -> State {
    let Bounds { leaver, start, .. } = bounds;
    let starts_empty = start == Start::EmptyDisks;
    let write = Entry { term: 1, command: Command::Write };
    let mut log = prefix(&[write], matches!(start, Start::Written | Start::Moved).into());
    let invited = leaver.filter(|_| bounds.invitation == Invitation::Made);
    log.extend(invited.map(|rank| Entry { term: 1, command: Command::Invite(rank) }));
    let replica = |rank, machine| {
        let empty = Replica::new(rank, DiskName::first_of(machine), bounds.has_marks);
        let has_epoch = !starts_empty || rule == Rule::EmptyDisksFound;
        let epoch = if has_epoch { Epoch::FIRST } else { Epoch::NONE };
        let trusted = !starts_empty && machine != NEWCOMER;
        let role = if trusted && rank == 0 { Role::Leader } else { Role::Follower };
        let whole = has_epoch && machine != NEWCOMER;
        let log = if trusted { log.clone() } else { Log::new() };
        let voted_out = bounds.has_rollback.then_some([None; 3]);
        Replica { epoch, whole, trusted, role, term: trusted.into(), log, voted_out, ..empty }
    };
    let [first, second, third] = [0, 1, 2].map(|rank| Some(replica(rank, rank)));
    let invited = Invited { stayer: invited.is_some_and(|rank| rank > 0), newcomer: None };
    let first = first.map(|leader| Replica { invited, ..leader });
    let newcomer = leaver.map(|rank| replica(rank.into(), NEWCOMER));
    let mut record = Record::new(Map { epoch: Epoch::FIRST, roster: Roster::default() }, None);
    (record.is_founded, record.terms_led) = (!starts_empty, u8::from(!starts_empty) << 1);
    record.committed = log;
    let mut state = State {
        machines: [first, second, third, None, None, None, newcomer],
        delayed: Default::default(),
        epochs: [record].into_iter().collect(),
        committed_in_fork: Log::new(),
        recorded: (bounds.steward != Steward::Absent).then(Default::default),
        bad_disks: BadDisks::new(bounds),
        restarts: Allowance(bounds.restarts),
        elections: Allowance(bounds.elections),
        recoveries: Allowance(bounds.recoveries),
        lapses: Default::default(),
    };
    if matches!(start, Start::PairReplaced | Start::PairWrote) {
        state.recoveries = Allowance(1);
        replace_pair(&mut state, start, rule).expect("no disk is bad yet");
        state.recoveries = Allowance(bounds.recoveries);
        state.bad_disks.are_twins_stopped = start == Start::PairWrote;
    }
    if start == Start::Moved {
        put_out(&mut state, leaver.expect("it moves"), rule).expect("no disk is bad yet");
    }
    state
}

fn put_out(state: &mut State, leaver: u8, rule: Rule) -> Option<()> {
    let stayer = DiskName::first_of(3 - usize::from(leaver));
    let append = |state: &mut State| {
        let message = state.replica(0).message(stayer, Body::Append(state.replica(0).log.clone()));
        state.act(stayer.machine(), Action::Receive(message, Fate::Answered), rule)
    };
    append(state)?;
    state.take_stewards_call(0, rule);
    assert_ne!(state.recorded, Some(Default::default()));
    state.act(0, Action::Propose(Command::Replace(leaver, None)), rule)?;
    append(state)?;
    assert_eq!(state.replica(0).roster, Roster::replacing(leaver));
    state.epochs[0].map.roster = Roster::replacing(leaver);
    let map = state.epochs[0].map;
    let mut others = [leaver.into(), stayer.machine(), NEWCOMER].into_iter();
    others.try_for_each(|machine| state.act(machine, Action::ReadMap(map), rule))
}

fn replace_pair(state: &mut State, start: Start, rule: Rule) -> Option<()> {
    let [first, second, third] = [TWINS, TWINS + 1, 2].map(DiskName::first_of);
    let tell_twins = |state: &mut State, body: Body| {
        [first, second].into_iter().try_for_each(|to| {
            let message = state.replica(2).message(to, body.clone());
            state.act(to.machine(), Action::Receive(message, Fate::Answered), rule)
        })
    };
    (0..2).try_for_each(|machine| state.act(machine, Action::Migrate, rule))?;
    state.act(
        2,
        Action::Recover { term: 2, peers: [Some(first), Some(second), None], without: None },
        rule,
    )?;
    tell_twins(state, Body::AskVote { log_end: (0, 0), recovery: true })?;
    state.act(2, Action::Propose(Command::Write), rule)?;
    if start == Start::PairReplaced {
        state.act(2, Action::Propose(Command::Admit([first, second, third].map(Some))), rule)?;
    }
    tell_twins(state, Body::Append(state.replica(2).log.clone()))
}
