//! Why two replicas that have both just started do not go on without the third.
//!
//! A proof speaks only for one machine. While both were stopped, the shard may have gone on from
//! copies of their disks, or an operator may have overruled them, and then only the third knows.
//! So a start campaigns only once it is *confirmed*, by one of these:
//!
//! - A peer that is confirmed itself, whose marks came with its word.
//! - Both peers, whatever their disks hold. All three may be servers that the shard has left, so
//!   the host's witnesses must have answered too.
//! - The operator, who begins an epoch with it.
//!
//! Voters need no rule, since a candidate's request confirms them.

use super::Replica;
use super::message::Standing;
use crate::REPLICAS_MAX;

/// What this process has heard since it started.
#[derive(Clone, Copy, Default)]
pub(super) struct Confirmation {
    pub(super) is_given: bool,
    awaits_witnesses: bool,
}

impl Replica {
    /// Tells the replica whether a server that might know of a later roster has yet to answer.
    pub fn set_witnesses_awaited(&mut self, are_awaited: bool) {
        self.confirmation.awaits_witnesses = are_awaited;
    }

    /// Takes the standing of a member that has heard of this very start, once its marks are merged.
    pub(super) fn take_confirmation(&mut self, sender: &Standing) {
        self.confirmation.is_given |= sender.confirmed && self.shares_log_with(sender);
    }

    pub(super) fn confirm_if_all_have_answered(&mut self) {
        let may_have_moved =
            self.confirmation.awaits_witnesses && self.settings.replicas == REPLICAS_MAX;
        self.confirmation.is_given |= !may_have_moved && self.unanswered_ranks().next().is_none();
    }

    /// The peers that have not answered this start. An envelope that does not name it may be from
    /// before its sender learned better.
    pub(super) fn unanswered_ranks(&self) -> impl Iterator<Item = usize> {
        self.peer_ranks().filter(|&rank| self.peers[rank].echo == 0)
    }
}
