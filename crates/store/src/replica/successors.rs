//! What a replica knows of disks that it helped to let in, without learning that they got in.
//!
//! Marks cover only what is known to be committed. But a replica may vote in a recovery election,
//! or take an admission into its log, and die. The other two then go on from their new disks, and
//! if they are rolled back it is the only one that can tell. So its standing names those disks, and
//! a former disk that has heard of nothing as late stops. If the successor never got in, that costs
//! the former disk an admission.

use serde::{Deserialize, Serialize};

use super::Replica;
use super::message::{LogEnd, Standing};
use super::settings::PRESENCE;
use crate::REPLICAS_MAX;

/// By rank, the names of the disks that attend a recovery election.
pub(super) type Attendees = [Option<u64>; REPLICAS_MAX];

/// A disk that may have been admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Successor {
    disk_id: u64,
    /// Where in the log that would have been, at the earliest.
    from: LogEnd,
}

pub(super) type Successors = [Option<Successor>; REPLICAS_MAX];

impl Standing {
    /// Whether the replica of this rank goes on from a disk that `witness` has seen succeeded.
    pub(super) fn is_succeeded(&self, rank: usize, witness: &Self) -> bool {
        let succeeds =
            |it: Successor| it.disk_id != self.incarnation.disk_id && self.log_end < it.from;
        self.trusted
            && self.epoch == witness.epoch
            && witness.successors.iter().any(|some| some[rank].is_some_and(succeeds))
    }
}

impl Replica {
    /// Goes to disk with the vote, and is kept until this replica is admitted.
    pub(super) fn note_attendees(&mut self, term: u64, attendees: Attendees) {
        let from = LogEnd { term, index: 0 };
        self.promises.attendees = attendees.map(|it| it.map(|disk_id| Successor { disk_id, from }));
    }

    /// Those of its vote, and those of its log, since either may name the former disk again. A
    /// leader knows how its own proposals end, and a follower is about to learn it.
    pub(super) fn successors(&self) -> [Successors; 2] {
        let logged = |rank: usize| {
            let index = self.logged_admissions.replaced_at[rank];
            let is_open = index > self.state.summary.index && !self.is_led_within(PRESENCE);
            let term = self.node.raft.raft_log.term(index).ok().filter(|_| is_open)?;
            let disk_id = self.logged_admissions.last[rank]?.disk_id;
            Some(Successor { disk_id, from: LogEnd { term, index } })
        };
        [self.promises.attendees, std::array::from_fn(logged)]
    }

    pub(super) fn stop_if_succeeded(&mut self, sender: &Standing) {
        let rank = self.settings.rank;
        if sender.successors.iter().any(|some| some[rank].is_some())
            && self.shares_log_with(sender)
            && self.standing().is_succeeded(rank, sender)
        {
            self.disown_disk();
        }
    }
}
