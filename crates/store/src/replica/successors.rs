//! What a replica knows of disks whose successors it helped to let in, without learning that they
//! got in.
//!
//! Marks cover only what is known to be committed. But a replica may vote in a recovery election,
//! or take an admission into its log, and die. The other two then go on from their new disks, and
//! if they are rolled back it is the only one that can tell. So its standing names their former
//! disks, and such a disk stops if it has heard of nothing as late. If the successor never got in,
//! that costs the former disk an admission.
//!
//! It names the former disk, and not the successor, since names have no order. An old copy of this
//! disk would otherwise accuse one that came after the successor.

use serde::{Deserialize, Serialize};

use super::Replica;
use super::message::{LogEnd, Standing};
use super::recovery_election::Attendance;
use super::settings::PRESENCE;
use crate::REPLICAS_MAX;

/// A disk whose successor may have been admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Former {
    disk_id: u64,
    /// Where in the log that would have been, at the earliest.
    until: LogEnd,
}

/// By rank.
pub(super) type Formers = [Option<Former>; REPLICAS_MAX];

impl Standing {
    /// Whether the replica of this rank goes on from a disk that `witness` has seen succeeded.
    pub(super) fn is_succeeded(&self, rank: usize, witness: &Self) -> bool {
        let is_own = |it: Former| it.disk_id == self.incarnation.disk_id && self.log_end < it.until;
        self.trusted
            && self.epoch == witness.epoch
            && witness.formers.iter().any(|some| some[rank].is_some_and(is_own))
    }

    /// Whether its disk is from before a recovery election that `witness` knows to have been won,
    /// and so to have had every rank's vote. This still tells once a reboot has changed its name.
    pub(super) fn has_forgotten_vote(&self, witness: &Self) -> bool {
        let ([voted_out, _], won_term) = (&witness.formers, witness.log_end.term);
        self.term < won_term && voted_out.iter().flatten().any(|it| it.until.term == won_term)
    }
}

impl Replica {
    /// The disks that a recovery election would replace. The candidate has the best log, so it
    /// names them, and each voter saves that with its vote.
    pub(super) fn formers_of(&self, attendance: &Attendance, term: u64) -> Formers {
        let (logged, mut formers) = (self.admissions_in_log(), Formers::default());
        for &(rank, attendee) in attendance {
            let last = logged.last[rank].map(|it| it.disk_id);
            let is_new = last != Some(attendee.incarnation.disk_id);
            let former = if is_new { last } else { logged.former[rank] };
            formers[rank] =
                former.map(|disk_id| Former { disk_id, until: LogEnd { term, index: 0 } });
        }
        formers
    }

    /// Those of its vote, and those of its log. A leader knows how its own proposals end, and a
    /// follower is about to learn it.
    pub(super) fn formers(&self) -> [Formers; 2] {
        let logged = |rank: usize| {
            let index = self.logged_admissions.replaced_at[rank];
            let is_open = index > self.state.summary.index && !self.is_led_within(PRESENCE);
            let term = is_open.then(|| self.node.raft.raft_log.term(index).ok())??;
            let disk_id = self.logged_admissions.former[rank]?;
            Some(Former { disk_id, until: LogEnd { term, index } })
        };
        [self.promises.voted_out, std::array::from_fn(logged)]
    }

    pub(super) fn stop_if_succeeded(&mut self, sender: &Standing) {
        let rank = self.settings.rank;
        if sender.formers.iter().any(|some| some[rank].is_some())
            && self.shares_log_with(sender)
            && self.standing().is_succeeded(rank, sender)
        {
            self.disown_disk();
        }
    }
}
