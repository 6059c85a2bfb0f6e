//! Telling a restored image by a start that it has forgotten.
//!
//! A disk lists its latest starts, and each peer remembers the last one that it heard. If that is
//! not on the list, the disk may have been restored since.
//!
//! The list is short, and must survive any number of starts that die early. So a start first asks a
//! peer which one it heard last, and saves that one beside its own. Only then does the peer move
//! on, and only then do its answers count.

use serde::{Deserialize, Serialize};

use super::Replica;
use super::message::{Addressee, Standing};
use crate::{REPLICAS_MAX, Time};

/// The starts that a disk lists. Zero is for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Starts {
    confirmed: u64,
    /// The last that a peer had heard, when `latest` asked.
    heard: u64,
    latest: u64,
}

impl Starts {
    pub(super) fn has(self, start_id: u64) -> bool {
        [self.confirmed, self.heard, self.latest].contains(&start_id)
    }

    pub(super) fn has_any(self, start_id: Option<u64>) -> bool {
        start_id.is_some_and(|start_id| self.has(start_id))
    }
}

/// By rank, the last start that a replica has heard, if it is sure of that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LastStarts([Option<u64>; REPLICAS_MAX]);

impl LastStarts {
    /// There is none for a learner.
    pub(super) fn get(self, rank: usize) -> Option<u64> {
        *self.0.get(rank)?
    }
}

/// The last start of a peer that a replica has heard.
#[derive(Clone, Copy)]
pub(super) struct HeardStart {
    start_id: u64,
    /// It was confirmed, or this replica vouched for it. Any other may be an image, so no later one
    /// may rest on it.
    is_sure: bool,
    since: Time,
}

impl Replica {
    pub(super) fn last_sure_start(&self, rank: usize) -> Option<u64> {
        self.confirmation.heard_starts[rank].filter(|it| it.is_sure).map(|it| it.start_id)
    }

    pub(super) fn last_starts(&self) -> LastStarts {
        LastStarts(std::array::from_fn(|rank| self.last_sure_start(rank)))
    }

    /// Takes a start that is on its disk's list, and that may not act yet.
    pub(super) fn hear_listed_start(&mut self, rank: usize, start_id: u64) {
        let last = &mut self.confirmation.heard_starts[rank];
        let new = HeardStart { start_id, is_sure: false, since: self.now };
        let heard = last.insert(last.filter(|it| it.start_id == start_id).unwrap_or(new));
        heard.is_sure |= self.peers[rank].is_vouched_for;
    }

    /// Takes a confirmed life, which still ran `at` that time. Returns false if a later one may
    /// have been heard.
    pub(super) fn hear_confirmed_start(&mut self, rank: usize, start_id: u64, at: Time) -> bool {
        let last = &mut self.confirmation.heard_starts[rank];
        let is_latest = last.is_none_or(|it| it.start_id == start_id || it.since < at);
        if is_latest {
            let since = last.map_or(at, |it| it.since.max(at));
            *last = Some(HeardStart { start_id, is_sure: true, since });
        }
        is_latest
    }

    /// Whether a peer that is here could not vouch for the next start, for want of a greeting.
    pub(super) fn is_unknown_to(&self, rank: usize) -> bool {
        let own = Some(self.life.incarnation.start_id);
        let peer = self.peers[rank].present(self.now);
        peer.is_some_and(|it| it.last_starts.get(self.settings.rank) != own)
    }

    /// Takes a peer's answer to this start. If the disk names a peer, no other's word may push that
    /// one's last start off the list, unless it has left or is written off.
    pub(super) fn list_start(&mut self, sender: &Standing, addressee: Addressee) {
        let members = self.roster().members;
        let is_awaited = |member: &_| self.awaited_ranks().any(|rank| members[rank] == *member);
        let may_vouch =
            self.promises.only_peer.filter(is_awaited).is_none_or(|it| it == sender.member);
        if may_vouch && self.is_unlisted() {
            let starts = &mut self.promises.starts;
            starts.heard =
                addressee.last_start.filter(|&it| starts.has(it)).unwrap_or(starts.latest);
            starts.latest = self.life.incarnation.start_id;
            self.confirmation.sent_before_listing = Some(self.envelopes_sent);
            self.save_identity();
        }
    }

    fn is_unlisted(&self) -> bool {
        self.needs_listing() && self.confirmation.sent_before_listing.is_none()
    }

    /// No image can have a disk's name from before its first save.
    fn needs_listing(&self) -> bool {
        !self.is_past_leases() && !self.confirmation.has_new_disk
    }

    /// Whether every peer has answered this start since that was listed.
    pub(super) fn is_heard_by_all(&self) -> bool {
        let listed_after =
            if self.needs_listing() { self.confirmation.sent_before_listing } else { Some(0) };
        self.awaited_ranks()
            .all(|rank| listed_after.is_some_and(|sent| self.peers[rank].echo > sent))
    }

    /// What to save. A life that may act has no use for the starts before it.
    pub(super) fn starts_to_save(&self) -> Starts {
        let own = Starts { confirmed: self.life.incarnation.start_id, ..Starts::default() };
        if self.needs_listing() { self.promises.starts } else { own }
    }
}
