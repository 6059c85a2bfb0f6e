//! Stopping a replica that runs on after the shard has replaced or overruled it.
//!
//! Any envelope from the shard would stop it. But those go to its server's present address, and it
//! may be at a former one. So a replica that hears it makes a *rebuff*, which its host puts in the
//! response to that server's next call.
//!
//! Such a pair has usually been frozen, and could elect a leader before the rebuff comes. So a
//! replica that wakes from a long pause first greets its peers, and gives them time to answer.

use std::time::Duration;

use super::message::{Body, Standing};
use super::settings::ABDICATION;
use super::{Envelope, Replica};
use crate::Time;

/// No server is replaced in less.
pub(super) const SLEEP_MIN: Duration = Duration::from_millis(500);
/// How long a replica that wakes waits for a silent peer.
const WAIT_MAX: Duration = Duration::from_millis(300);
const _: () = assert!(WAIT_MAX.as_millis() < ABDICATION.as_millis(), "it would cost an election");

/// The end of a long pause.
#[derive(Clone, Copy, Default)]
pub(super) struct Waking {
    waits_until: Time,
    envelopes_sent: u64,
}

impl Replica {
    /// What to tell the sender of this envelope, if it acts on a trust that it has lost.
    pub fn rebuff(&self, from: usize, Envelope { sender, .. }: &Envelope) -> Option<Envelope> {
        let is_outdated = sender.epoch < self.promises.epoch
            || sender.roster.version < self.roster().version
            || from < self.settings.replicas && self.is_replaced(from, sender);
        (is_outdated && sender.trusted && self.unsaved_identities == 0).then(|| {
            let to = sender.member;
            // With a number to echo, it would pass for its rank's living incarnation.
            let sender = Standing { number: 0, ..self.standing() };
            Envelope {
                sender,
                addressee: None,
                body: Body::Hello,
                time: None,
                stamps: self.stamp_news_for(to),
            }
        })
    }

    pub(super) fn wake(&mut self) {
        self.waking =
            Waking { waits_until: self.now + WAIT_MAX, envelopes_sent: self.envelopes_sent };
    }

    /// Whether it has just woken, and this peer has not answered since.
    pub(super) fn awaits_word_of(&self, rank: usize) -> bool {
        self.now < self.waking.waits_until && self.peers[rank].echo <= self.waking.envelopes_sent
    }

    /// While it is, it takes no part in Raft.
    pub(super) fn is_waking(&self) -> bool {
        self.peer_ranks().any(|rank| self.awaits_word_of(rank))
    }
}
