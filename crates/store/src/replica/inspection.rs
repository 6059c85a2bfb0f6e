//! What a simulation must see to hold replicas against Raft's rules. No server needs it.

use super::message::Body;
use super::{Envelope, Promises, Replica};
use crate::Epoch;

/// Where a replica stands. It is cheap enough to take after every step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Glance {
    /// That of its log.
    pub epoch: Epoch,
    /// The term that it leads, and a name for the life that does so.
    pub lead: Option<(u64, u64)>,
    /// The index and the term of the last entry that it applied.
    pub applied: (u64, u64),
    /// The index of its last entry.
    pub last_index: u64,
}

impl Replica {
    /// Where it stands.
    pub fn glance(&self) -> Glance {
        // A lone replica wins before its own vote is flushed, but can commit nothing until it is.
        let leads = self.leads() && self.saving.flushed.term == self.term();
        Glance {
            epoch: self.promises.epoch,
            lead: leads.then(|| (self.term(), self.life.incarnation.start_id)),
            applied: (self.state.summary.index, self.state.summary.term),
            last_index: self.log_end().index,
        }
    }

    /// The hash of its log up to `index`, if it still has that.
    pub fn hash_at(&self, index: u64) -> Option<u64> {
        self.node.store().hash_at(index)
    }
}

impl Envelope {
    /// Whether a disk that has `saved` this remembers any vote or acknowledgement in here.
    pub fn is_backed_by(&self, saved: &Promises) -> bool {
        let (term, acknowledged) = match &self.body {
            body if !body.is_binding() => return true,
            Body::Raft(message) => (message.term, message.acknowledged()),
            Body::RecoveryVote { term } | Body::RecoveryVoteRequest { term, .. } => (*term, None),
            _ => return false,
        };
        let has_it = acknowledged.map_or(saved.vote != 0, |index| index <= saved.last_index);
        term < saved.term || term == saved.term && has_it
    }
}
