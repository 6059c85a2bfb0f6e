//! The rule for moves: who counts while a new roster is in the log, and just after.
//!
//! Once a log has an invitation, any entry of a later leader's stands for a fresh one.

use crate::log::{Command, DiskName, Entry, Message, NEWCOMER};
use crate::replica::{Replica, Role};
use crate::rule::Rule;

/// What each rank has said, and then the newcomer while the roster does not list it.
pub(crate) type Tally = [u8; 4];

pub(crate) const LEARNER: usize = 3;

/// Whether a search has invitations, which multiply the states.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Invitation {
    /// The leaver is put out as a dead one is.
    Never,
    /// All three begin with one, on top of the bound on entries.
    Made,
    Possible,
}

/// Who has told a leader that it has flushed the invitation of its term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Invited {
    pub(crate) stayer: bool,
    pub(crate) newcomer: Option<DiskName>,
}

impl Replica {
    /// Whether so many entries of its log hold an invitation that it may yet act on.
    pub(crate) fn invites_within(&self, length: u8) -> bool {
        let Some(log) = self.log.get(..length.into()) else { return false };
        self.roster.version == 0
            && self.leaver().is_none()
            && log.iter().any(|entry| matches!(entry.command, Command::Invite(_)))
            && log.last().is_some_and(|entry| entry.term == self.term)
    }

    pub(crate) fn is_invited_stayer(&self, rank: usize, length: u8) -> bool {
        let is_leaver = |entry: &Entry| entry.command == Command::Invite(rank as u8);
        self.invites_within(length) && !self.log.iter().any(is_leaver)
    }

    /// So that states which differ only in this are one.
    pub(crate) fn forget_what_is_of_no_use(&mut self, leaver: usize, log_max: usize) {
        if self.rank == leaver || self.log.len() == log_max || self.roster.version > 0 {
            self.invited = Invited::default();
        }
        for length in self.tally.iter_mut().filter(|_| self.role == Role::Leader) {
            if *length <= self.commit || self.log[usize::from(*length) - 1].term != self.term {
                *length = 0;
            }
        }
    }

    pub(crate) fn has_invitation(&self) -> bool {
        self.log.iter().any(|entry| matches!(entry.command, Command::Invite(_)))
    }

    /// Whether its log would replace this peer, and names nobody to vouch for its word.
    pub(crate) fn shuts_out(&self, peer: &Message) -> bool {
        let unnamed = Command::Replace(peer.rank as u8, None);
        self.roster.version == 0 && self.log.iter().any(|entry| entry.command == unnamed)
    }

    pub(crate) fn is_learner(&self) -> bool {
        self.disk.machine() == NEWCOMER && self.roster.version == 0
    }

    /// The sender's place in a tally.
    pub(crate) fn place_of(&self, sender: &Message) -> usize {
        if self.roster.lists(sender.rank, sender.from) { sender.rank } else { LEARNER }
    }

    /// The rank that its log would move, unless it knows how that ended.
    pub(crate) fn leaver(&self) -> Option<usize> {
        self.log.iter().filter(|_| self.roster.version == 0).find_map(|entry| match entry.command {
            Command::Replace(rank, _) => Some(rank.into()),
            _ => None,
        })
    }

    /// Whether its log names this disk of the newcomer, and no successor of its rank since.
    pub(crate) fn seats(&self, rank: usize, disk: DiskName, rule: Rule) -> bool {
        let is_named = |command| match command {
            Command::Replace(_, named) => {
                named.is_some_and(|it| it == disk || rule == Rule::AnyNewcomerStandsIn)
            }
            _ => false,
        };
        let mut since = self.log.iter().skip_while(|entry| !is_named(entry.command)).peekable();
        let is_successor = |other: DiskName| other != disk && other.machine() == NEWCOMER;
        disk.machine() == NEWCOMER
            && since.peek().is_some()
            && !since.filter_map(|entry| entry.admits(rank)).any(is_successor)
    }

    /// A newcomer votes before it is admitted, unless it has voted in a recovery election.
    pub(crate) fn stands_in(&self) -> bool {
        self.disk.machine() == NEWCOMER && self.admission_term_min == 0
    }

    pub(crate) fn may_campaign(&self, rule: Rule) -> bool {
        self.trusted || self.stands_in() && self.seats(self.rank, self.disk, rule)
    }

    /// Whether its recovery election needs the newcomer's vote too.
    pub(crate) fn has_open_invitation(&self, rule: Rule) -> bool {
        let is_invited = match rule {
            Rule::RecoveryIgnoresNewcomer => false,
            Rule::MovesNeedNoInvitation => self.leaver().is_some(),
            _ => self.has_invitation(),
        };
        is_invited && self.roster.version == 0 && self.chosen.is_none()
    }

    /// Takes a peer's word for `amount`, and returns the most that a majority has vouched for: of
    /// the old roster and of the new, if its log has one.
    pub(crate) fn tally(
        &self,
        tally: &mut Tally,
        from: &Message,
        amount: u8,
        ignores_new: bool,
    ) -> u8 {
        let place = self.place_of(from);
        let Some(leaver) = self.leaver().filter(|_| !ignores_new) else {
            return if place == LEARNER { 0 } else { amount };
        };
        tally[place] = tally[place].max(amount);
        let majority = |third: usize| {
            let said = |place| if place == self.rank { u8::MAX } else { tally[place] };
            let mut amounts = [(leaver + 1) % 3, (leaver + 2) % 3, third].map(said);
            amounts.sort();
            amounts[1]
        };
        majority(leaver).min(majority(LEARNER))
    }
}
