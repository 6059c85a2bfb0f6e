//! One replica in the model: Raft at its barest, the restart rule, and the rule for moves.

use arrayvec::ArrayVec;

use crate::Rule;

/// It takes the leaver's place. In the model it has a rank of its own.
pub(crate) const NEWCOMER: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Entry {
    pub(crate) term: u8,
    pub(crate) deed: Deed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Deed {
    Write,
    /// A rank and an incarnation.
    Admit((u8, u8)),
    /// The newcomer replaces this rank.
    Replace(u8),
}

pub(crate) type Log = ArrayVec<Entry, 4>;

/// The last term and the length. The greater is the more advanced.
pub(crate) type LogEnd = (u8, u8);

/// What a leader knows of one incarnation of a follower.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Peer {
    pub(crate) incarnation: u8,
    pub(crate) trusted: bool,
    pub(crate) voted_for_reform: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Role {
    Follower,
    Candidate { reform: bool },
    Leader,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Body {
    Hello,
    AskVote { log_end: LogEnd, reform: bool },
    Vote,
    Append { log: Log, commit: u8 },
    Acknowledge { length: u8 },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Message {
    /// Each a rank and an incarnation.
    pub(crate) from: (u8, u8),
    pub(crate) to: (u8, u8),
    pub(crate) trusted: bool,
    pub(crate) replaced: Option<u8>,
    pub(crate) term: u8,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Replica {
    // On disk.
    pub(crate) term: u8,
    pub(crate) vote: Option<u8>,
    pub(crate) log: Log,
    /// Its roster: the rank that it knows to be replaced.
    pub(crate) replaced: Option<u8>,
    // In memory.
    pub(crate) rank: u8,
    pub(crate) incarnation: u8,
    pub(crate) trusted: bool,
    pub(crate) role: Role,
    /// Only a leader's matters.
    pub(crate) commit: u8,
    pub(crate) peers: [Peer; 4],
}

impl Replica {
    pub(crate) fn log_end(&self) -> LogEnd {
        (self.log.last().map_or(0, |entry| entry.term), self.log.len() as u8)
    }

    pub(crate) fn message(&self, to: (u8, u8), body: Body) -> Message {
        Message {
            from: (self.rank, self.incarnation),
            to,
            trusted: self.trusted,
            replaced: self.replaced,
            term: self.term,
            body,
        }
    }

    pub(crate) fn become_follower(&mut self) {
        (self.role, self.commit, self.peers) = (Role::Follower, 0, Default::default());
    }

    fn has_admitted(&self, replica: (u8, u8), commit: u8) -> bool {
        self.log[..commit.into()].iter().any(|entry| entry.deed == Deed::Admit(replica))
    }

    pub(crate) fn lists(&self, rank: u8) -> bool {
        rank != self.replaced.unwrap_or(NEWCOMER)
    }

    fn is_leaving(&self, rank: u8) -> bool {
        self.log.iter().any(|entry| entry.deed == Deed::Replace(rank))
    }

    pub(crate) fn adopt(&mut self, replaced: Option<u8>) {
        let Some(leaver) = replaced.filter(|_| self.replaced.is_none()) else { return };
        (self.replaced, self.peers[usize::from(leaver)]) = (replaced, Peer::default());
        self.trusted &= self.rank != leaver;
        if self.role != Role::Leader || self.rank == leaver {
            self.become_follower();
        }
    }

    /// Whether a leader sends to this follower and counts its acknowledgements.
    pub(crate) fn counts(&self, rank: u8, rule: Rule) -> bool {
        let peer = self.peers[usize::from(rank)];
        let is_trusted = peer.trusted
            || peer.voted_for_reform
            || self.has_admitted((rank, peer.incarnation), self.commit)
            || rule == Rule::SuspectsAcknowledge;
        is_trusted
            && self.lists(rank)
            && (!self.is_leaving(rank) || rule == Rule::LeaverAcknowledges)
    }

    /// Whether a delayed message could still do more than a `Hello`, now or later.
    pub(crate) fn could_use(&self, message: &Message) -> bool {
        message.to.1 == self.incarnation
            && message.replaced >= self.replaced
            && message.term >= self.term
            && match message.body {
                Body::Vote => matches!(self.role, Role::Candidate { .. }),
                Body::Acknowledge { length } => self.role == Role::Leader && length > self.commit,
                _ => true,
            }
    }

    /// Returns the reply, if there is one.
    pub(crate) fn receive(&mut self, message: &Message, rule: Rule) -> Option<Message> {
        let (from, incarnation) = message.from;
        self.adopt(message.replaced);
        if message.replaced != self.replaced || !self.lists(from) || !self.lists(self.rank) {
            return None;
        }
        if self.role == Role::Leader || message.body == Body::Vote && self.could_use(message) {
            let peer = &mut self.peers[usize::from(from)];
            if peer.incarnation != incarnation {
                *peer = Peer { incarnation, ..Peer::default() };
            }
            peer.trusted |= message.trusted;
        }
        if message.to.1 != self.incarnation || message.term < self.term {
            return None;
        }
        let reply = match message.body {
            Body::Hello => None,
            Body::AskVote { log_end, reform } => self.consider(message, log_end, reform, rule),
            Body::Append { ref log, commit } => Some(self.append(message.term, log, commit, rule)),
            Body::Vote => self.count_vote(message, rule),
            Body::Acknowledge { length } => self.count_acknowledgement(message, length, rule),
        };
        reply.map(|body| self.message(message.from, body))
    }

    fn follow(&mut self, term: u8) {
        if term > self.term {
            (self.term, self.vote) = (term, None);
        }
        self.become_follower();
    }

    fn consider(
        &mut self,
        ask: &Message,
        log_end: LogEnd,
        reform: bool,
        rule: Rule,
    ) -> Option<Body> {
        let repeat = self.vote == Some(ask.from.0);
        let may_vote = match reform {
            true => ask.term > self.term || repeat && rule == Rule::ReformVotesRepeat,
            false => self.trusted && (ask.term > self.term || repeat || self.vote.is_none()),
        };
        (may_vote && log_end >= self.log_end()).then(|| {
            self.follow(ask.term);
            self.vote = Some(ask.from.0);
            Body::Vote
        })
    }

    fn count_vote(&mut self, vote: &Message, rule: Rule) -> Option<Body> {
        let Role::Candidate { reform } = self.role else { return None };
        let is_spurned = !reform && self.is_leaving(vote.from.0) && rule != Rule::LeaverVotes;
        if vote.term == self.term && !is_spurned {
            self.peers[usize::from(vote.from.0)].voted_for_reform = reform;
            let all = self.peers.iter().filter(|peer| peer.voted_for_reform).count() == 2;
            if !reform || all || rule == Rule::MajorityReforms {
                self.role = Role::Leader;
            }
        }
        None
    }

    fn append(&mut self, term: u8, log: &Log, commit: u8, rule: Rule) -> Body {
        self.follow(term);
        if !self.log.starts_with(log) {
            self.log = log.clone();
        }
        self.trusted |= self.has_admitted((self.rank, self.incarnation), commit)
            || rule == Rule::TrustOnceCaughtUp;
        Body::Acknowledge { length: log.len() as u8 }
    }

    fn count_acknowledgement(&mut self, message: &Message, length: u8, rule: Rule) -> Option<Body> {
        let counted = self.role == Role::Leader
            && message.term == self.term
            && self.counts(message.from.0, rule);
        // With its own copy, one acknowledgement makes a majority.
        if counted && length > self.commit && self.log[usize::from(length) - 1].term == self.term {
            self.commit = length;
            self.trusted |= self.has_admitted((self.rank, self.incarnation), length);
            let replaces = |&rank: &u8| {
                self.log[..length.into()].iter().any(|entry| entry.deed == Deed::Replace(rank))
            };
            self.adopt((0..NEWCOMER).find(replaces));
        }
        None
    }
}
