//! Who holds a shard's replicas.

use serde::{Deserialize, Serialize};

use crate::{Epoch, REPLICAS_MAX};

/// One server's stay at one rank of a shard. A server that leaves and comes back is another member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Member {
    /// The host's name for the server.
    pub server: u32,
    /// The version of the first roster that lists it.
    pub since: u32,
}

/// A shard's members, by rank.
///
/// Each version after the first is committed in the shard's log, or comes with a new epoch, before
/// anyone hears of it. So a roster may be out of date but never wrong: of any two the later wins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// How many moves have been made or called off.
    pub version: u32,
    /// Ranks that the shard does not have hold the default.
    pub members: [Member; REPLICAS_MAX],
    /// The last epoch that cancelled a move. The logs of earlier ones never agreed to this roster.
    pub epoch: Epoch,
}

/// How far somebody knows a shard to have moved on. Servers and stewards exchange these, so that a
/// replica whose disk and map are both old is stopped by any one of them that knows better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Latest {
    /// The latest roster.
    pub roster: Roster,
    /// The latest epoch.
    pub epoch: Epoch,
}

impl Latest {
    /// The later roster of the two, and the later epoch. Another founding has neither.
    #[must_use]
    pub fn merge(mut self, other: Self) -> Self {
        if other.epoch.is_foreign_to(self.epoch) {
            return self;
        }
        self.roster.catch_up(other.roster);
        Self { epoch: self.epoch.max(other.epoch), ..self }
    }

    /// Whether it has anything that `other` lacks.
    pub fn is_news_to(self, other: Self) -> bool {
        other.merge(self) != other
    }
}

/// A wish that another server hold one of a shard's ranks. The shard's log decides what comes of
/// it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    /// The rank.
    pub rank: usize,
    /// Its `since` is the version of the roster that settles this move, one way or the other.
    pub to: Member,
    /// It should not be made, unless it has been already.
    pub is_called_off: bool,
}

impl Roster {
    /// The roster of a new shard.
    pub fn founding(servers: impl IntoIterator<Item = u32>) -> Self {
        let mut roster = Self::default();
        for (member, server) in roster.members.iter_mut().zip(servers) {
            member.server = server;
        }
        roster
    }

    /// Whether it shows that `member` is out for good: replaced, or never let in.
    pub fn rules_out(&self, member: Member) -> bool {
        self.version > 0 && self.version >= member.since && !self.members.contains(&member)
    }

    /// The roster that would settle `wish`, unless that is settled already or is not the next.
    pub(crate) fn after(mut self, wish: Move) -> Option<Self> {
        self.version += 1;
        if !wish.is_called_off {
            *self.members.get_mut(wish.rank)? = wish.to;
        }
        (self.version == wish.to.since).then_some(self)
    }

    /// The same members, at a version that outranks whatever may have come of `wish`. A shard that
    /// is forced into a new epoch during a move takes this, since a replica that is away may have
    /// seen the move committed.
    #[must_use]
    pub fn cancelling(self, wish: Move, epoch: Epoch) -> Self {
        Self { version: wish.to.since + 1, epoch, ..self }
    }

    /// Keeps the later of the two.
    pub(crate) fn catch_up(&mut self, other: Self) {
        if other.version > self.version {
            *self = other;
        }
    }
}
