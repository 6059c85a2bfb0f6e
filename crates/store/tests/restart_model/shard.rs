//! Three replicas and a newcomer, a network, and everything that can happen to them.

use arrayvec::ArrayVec;
use stateright::{Model, Property};

use crate::replica::{Body, Deed, Entry, Log, Message, NEWCOMER, Peer, Replica, Role};
use crate::{Bounds, Rule};

pub(crate) const SAFETY: &str = "one leader a term, and no committed entry lost";

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct State {
    replicas: [Replica; 4],
    /// Messages that may arrive at any later time, any number of times. Others arrive at once.
    delayed: ArrayVec<Message, 2>,
    bad_disk: Option<u8>,
    // What follows is only for the properties.
    committed: Log,
    /// A bit for each term that has had a leader.
    terms_led: u8,
    broken: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Action {
    /// With `entries` of its log, and no later term or vote than those imply; or else with all its
    /// disk. A bad disk also has the first roster.
    Restart {
        rank: u8,
        entries: Option<u8>,
    },
    Campaign {
        rank: u8,
        term: u8,
        reform: bool,
    },
    Propose {
        rank: u8,
        deed: Deed,
    },
    Send(Message, Fate),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Fate {
    Delayed,
    ReplyDelayed,
    ReplyLost,
    Answered,
}

pub(crate) struct Shard {
    pub(crate) rule: Rule,
    pub(crate) bounds: Bounds,
    /// The rank that may be replaced.
    pub(crate) leaver: Option<u8>,
}

impl State {
    /// Such a replica's disk is no longer one of the shard's three.
    fn is_replaced(&self, rank: u8) -> bool {
        self.committed.iter().any(|entry| entry.deed == Deed::Replace(rank))
    }
}

impl Shard {
    fn faults(&self, state: &State, replica: &Replica, actions: &mut Vec<Action>) {
        let rank = replica.rank;
        if state.replicas.iter().map(|replica| replica.incarnation).sum::<u8>()
            < self.bounds.restarts
        {
            actions.push(Action::Restart { rank, entries: None });
            if state.bad_disk.is_none_or(|bad| bad == rank)
                || state.is_replaced(rank)
                || self.rule == Rule::TwoBadDisks
            {
                let lengths = 0..=replica.log.len() as u8;
                actions.extend(
                    lengths.map(|entries| Action::Restart { rank, entries: Some(entries) }),
                );
            }
        }
    }

    fn initiatives(&self, replica: &Replica, actions: &mut Vec<Action>) {
        let rank = replica.rank;
        if !replica.lists(rank) {
            return;
        }
        // The code reforms only when it must. The model may at any time, which asks more of the
        // rule.
        for term in replica.term + 1..=self.bounds.terms {
            actions.push(Action::Campaign { rank, term, reform: true });
            if replica.trusted && term == replica.term + 1 {
                actions.push(Action::Campaign { rank, term, reform: false });
            }
        }
        if replica.role == Role::Leader && replica.log.len() < self.bounds.entries {
            let own = Peer {
                incarnation: replica.incarnation,
                trusted: replica.trusted,
                ..Peer::default()
            };
            let peers = (0..)
                .zip(replica.peers)
                .map(|(other, peer)| (other, if other == rank { own } else { peer }));
            let suspects = peers.filter(|&(other, peer)| {
                replica.lists(other) && !peer.trusted && (peer.incarnation > 0 || other == NEWCOMER)
            });
            let admissions = suspects.map(|(other, peer)| Deed::Admit((other, peer.incarnation)));
            // The code also waits until the move would go smoothly.
            let may_go = |&leaver: &u8| leaver != rank && replica.replaced.is_none();
            let replacement = self.leaver.filter(may_go).map(Deed::Replace);
            // A second entry just like one before it would show nothing new.
            let is_new = |&deed: &_| !replica.log.contains(&Entry { term: replica.term, deed });
            let deeds = admissions.chain([Deed::Write]).chain(replacement).filter(is_new);
            actions.extend(deeds.map(|deed| Action::Propose { rank, deed }));
        }
    }

    fn message(&self, from: &Replica, to: &Replica) -> Option<Message> {
        let known = (to.rank, from.peers[usize::from(to.rank)].incarnation);
        match from.role {
            Role::Leader
                if from.counts(to.rank, self.rule) || self.rule == Rule::TrustOnceCaughtUp =>
            {
                let append = Body::Append { log: from.log.clone(), commit: from.commit };
                // Catching up to the commit index is all that this weaker rule asks of a suspect.
                let committed = from.log[..from.commit.into()].iter().copied().collect();
                let catch_up = Body::Append { log: committed, commit: from.commit };
                Some(from.message(
                    known,
                    if from.counts(to.rank, self.rule) { append } else { catch_up },
                ))
            }
            Role::Candidate { reform } => {
                let ask = Body::AskVote { log_end: from.log_end(), reform };
                let roll_is_fixed = reform && self.rule != Rule::ReformAsksLatecomers;
                Some(
                    from.message(
                        if roll_is_fixed { known } else { (to.rank, to.incarnation) },
                        ask,
                    ),
                )
            }
            _ => None,
        }
    }

    /// Delivers a message, and checks what its receiver does against what has been committed.
    fn deliver(&self, state: &mut State, message: &Message) -> Option<Message> {
        let replica = &mut state.replicas[usize::from(message.to.0)];
        let led = replica.role == Role::Leader;
        let reply = replica.receive(message, self.rule);
        if replica.role == Role::Leader && !led {
            state.broken |= state.terms_led >> replica.term & 1 == 1;
            state.terms_led |= 1 << replica.term;
        }
        let committed = &replica.log[..replica.commit.into()];
        if committed.starts_with(&state.committed) {
            state.committed = committed.iter().copied().collect();
        }
        state.broken |= !state.committed.starts_with(committed);
        state.bad_disk.take_if(|bad| *bad == replica.rank && replica.trusted);
        state.bad_disk = state.bad_disk.filter(|&bad| !state.is_replaced(bad));
        reply
    }

    fn restart(&self, state: &mut State, rank: u8, entries: Option<u8>) {
        let is_replaced = state.is_replaced(rank);
        let replica = &mut state.replicas[usize::from(rank)];
        replica.become_follower();
        replica.incarnation += 1;
        replica.trusted = self.rule == Rule::TrustAtOnce;
        if let Some(entries) = entries {
            replica.log.truncate(entries.into());
            (replica.term, replica.vote) = (replica.log_end().0, None);
            state.bad_disk = if is_replaced { state.bad_disk } else { Some(rank) };
        }
        if entries.is_some() || self.rule == Rule::RosterIsNotSaved {
            replica.replaced = None;
        }
    }
}

impl Model for Shard {
    type State = State;
    type Action = Action;

    /// A healthy shard, in which replica 0 has just won the first term.
    fn init_states(&self) -> Vec<State> {
        let mut replicas = [0, 1, 2, NEWCOMER].map(|rank| Replica {
            term: 1,
            vote: None,
            log: Log::new(),
            replaced: None,
            rank,
            incarnation: 0,
            trusted: rank != NEWCOMER,
            role: Role::Follower,
            commit: 0,
            peers: Default::default(),
        });
        replicas[0].role = Role::Leader;
        replicas[0].peers[1..3].fill(Peer { trusted: true, ..Peer::default() });
        let (delayed, committed) = Default::default();
        vec![State {
            replicas,
            delayed,
            bad_disk: None,
            committed,
            terms_led: 1 << 1,
            broken: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let mut messages = state.delayed.to_vec();
        // Until it hears of its roster, the newcomer has nothing to lose and nothing to say.
        let is_awake = |it: &&Replica| it.rank != NEWCOMER || it.lists(NEWCOMER);
        for from in state.replicas.iter().filter(is_awake) {
            self.faults(state, from, actions);
            self.initiatives(from, actions);
            for to in state.replicas.iter().filter(|to| to.rank != from.rank) {
                messages.extend(self.message(from, to).filter(|_| from.lists(to.rank)));
                let hello = from.message((to.rank, to.incarnation), Body::Hello);
                let is_news = to.role == Role::Leader || from.replaced > to.replaced;
                actions.extend(is_news.then_some(Action::Send(hello, Fate::ReplyLost)));
            }
        }
        let fates = [Fate::Answered, Fate::ReplyLost, Fate::Delayed, Fate::ReplyDelayed];
        let fates = &fates[..if state.delayed.len() < self.bounds.delayed { 4 } else { 2 }];
        for message in messages {
            actions.extend(fates.iter().map(|&fate| Action::Send(message.clone(), fate)));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Restart { rank, entries } => self.restart(&mut state, rank, entries),
            Action::Campaign { rank, term, reform } => {
                let replica = &mut state.replicas[usize::from(rank)];
                replica.become_follower();
                for other in before.replicas.iter().filter(|other| reform && other.rank != rank) {
                    replica.peers[usize::from(other.rank)].incarnation = other.incarnation;
                }
                (replica.term, replica.vote, replica.role) =
                    (term, Some(rank), Role::Candidate { reform });
            }
            Action::Propose { rank, deed } => {
                let leader = &mut state.replicas[usize::from(rank)];
                leader.log.push(Entry { term: leader.term, deed });
                if let (Deed::Replace(leaver), Rule::RosterNeedsNoCommit) = (deed, self.rule) {
                    leader.adopt(Some(leaver));
                }
            }
            Action::Send(message, Fate::Delayed) => state.delayed.push(message),
            Action::Send(message, fate) => match (self.deliver(&mut state, &message), fate) {
                (Some(reply), Fate::Answered) => drop(self.deliver(&mut state, &reply)),
                (Some(reply), Fate::ReplyDelayed) => state.delayed.push(reply),
                _ => {}
            },
        }
        // One that can no longer have any effect is as good as lost, and another may take its
        // place.
        let replicas = &state.replicas;
        state.delayed.retain(|message| replicas[usize::from(message.to.0)].could_use(message));
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn is_back(replica: &Replica) -> bool {
            replica.incarnation > 0 && replica.trusted
        }
        let safety = Property::always(SAFETY, |_, state: &State| {
            // The latest leader holds everything that any leader has committed.
            let latest = |replica: &&Replica| {
                replica.role == Role::Leader && state.terms_led >> replica.term == 1
            };
            !state.broken
                && state
                    .replicas
                    .iter()
                    .filter(latest)
                    .all(|leader| leader.log.starts_with(&state.committed))
        });
        let admission = Property::sometimes("a replica is admitted", |_, state: &State| {
            state.terms_led == 1 << 1 && state.replicas.iter().any(is_back)
        });
        let reform = Property::sometimes("a reform brings two back", |_, state: &State| {
            state.replicas.iter().filter(|replica| is_back(replica)).count() == 2
                && state.terms_led > 1 << 1
                && state.committed.iter().all(|entry| entry.term > 1)
        });
        let moved = Property::sometimes("the newcomer leads", |_, state: &State| {
            let newcomer = &state.replicas[usize::from(NEWCOMER)];
            newcomer.trusted && newcomer.role == Role::Leader
        });
        // A weaker rule's search may stop at its first counterexample.
        match (self.rule, self.leaver) {
            (Rule::Shipped, None) => vec![safety, admission, reform],
            (Rule::Shipped, Some(_)) => vec![safety, moved],
            _ => vec![safety],
        }
    }
}
