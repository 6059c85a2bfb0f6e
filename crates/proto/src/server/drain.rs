//! How a server stops without failing a call.

use super::Server;
use super::request::Stage;
use crate::{Status, Time};

/// How far a server is on its way to stopping.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Drain {
    /// It is here to stay.
    #[default]
    Staying,
    /// It tells callers to prefer other replicas, and still runs what they send.
    Leaving,
    /// It declines new requests too, and finishes those that it has.
    Closed,
}

impl Server {
    /// Moves on to `stage`. Every caller that it knows is told, even those with no call open.
    pub fn drain(&mut self, stage: Drain) {
        self.drain = self.drain.max(stage);
        self.sessions.make_all_ready();
    }

    /// Sends again the start of each answer whose caller is still there and has not said that it
    /// has it, and returns whether there are any. A caller that has waited long asks only seldom,
    /// and a server that is leaving may not be here by then.
    pub fn repeat_answers(&mut self, now: Time) -> bool {
        // Requests for no method are answered even now, and must not keep the server.
        let awaited = self.requests.iter().filter(|(_, it)| {
            matches!(&it.stage, Stage::Answered(it) if it.status != Status::UnknownMethod)
                && it.target.is_some()
                && !self.sessions[it.session].is_gone(now)
        });
        let keys = Vec::from_iter(awaited.map(|(key, _)| key));
        for &key in &keys {
            let request = &mut self.requests[key];
            if let Stage::Answered(answered) = &mut request.stage
                && now > request.told_at + request.announce.round_trip()
            {
                answered.owes_reply = true;
                answered.outbound.resend(0..self.settings.packet_prefix_bytes());
                self.send(key);
            }
        }
        !keys.is_empty()
    }

    /// Whether any request has still to arrive, to run, or to have its response sent.
    pub fn has_unfinished_requests(&self) -> bool {
        !(self.reads.is_empty() && self.replies.is_empty())
            || self.requests.iter().any(|(_, request)| !request.is_finished())
    }
}
