//! How a server stops without failing a call.

use super::Server;
use super::outbox::Urgency;
use super::request::{Request, Stage};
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
        self.sessions.keys().for_each(|session| self.outbox.send(session, Urgency::Now));
    }

    /// Sends again the start of each answer whose caller is still there and has not said that it
    /// has it, and returns whether there are any. A caller that has waited long asks only seldom,
    /// and a server that is leaving may not be here by then.
    pub fn repeat_answers(&mut self, now: Time) -> bool {
        for (_, request) in &mut self.requests {
            if let Stage::Answered(answered) = &mut request.stage {
                answered.repeated_since = answered.repeated_since.min(now);
            }
        }
        let is_there = |it: &Request| !self.sessions[it.session].is_gone(now);
        let awaited = self.requests.iter().filter(|(_, it)| keeps_an_answer(it) && is_there(it));
        let keys = Vec::from_iter(awaited.map(|(key, _)| key));
        for &key in &keys {
            let request = &mut self.requests[key];
            if let Stage::Answered(answered) = &mut request.stage
                && now > request.told_at + request.announce.round_trip()
            {
                answered.owes_reply = true;
                answered.outbound.resend(0..self.settings.packet_prefix_bytes());
                self.send(key, Urgency::Now);
            }
        }
        !keys.is_empty()
    }

    /// Whether any request has still to arrive, to run, or to have its response sent.
    pub fn has_unfinished_requests(&self) -> bool {
        !(self.reads.is_empty() && self.replies.is_empty())
            || self.requests.iter().any(|(_, request)| !request.is_finished())
    }

    /// Whether every request that is left has waited `since` that time for a caller that is silent.
    pub fn awaits_only_silent_callers(&self, since: Time) -> bool {
        let left = self.requests.iter().filter(|(_, it)| !it.is_finished() || keeps_an_answer(it));
        let mut silences = left.map(|(_, it)| {
            self.sessions[it.session].heard_at.max(match &it.stage {
                Stage::Aside { .. } => it.announced_at,
                Stage::Arriving(arriving) if arriving.place.is_none() => arriving.granted_at,
                Stage::Answered(answered) => answered.repeated_since,
                Stage::Arriving(_) | Stage::Running { .. } | Stage::Refused(_) => Time::NEVER,
            })
        });
        self.reads.is_empty() && self.replies.is_empty() && silences.all(|from| from < since)
    }
}

/// Requests for no method are answered even in a drain, and must not keep the server.
fn keeps_an_answer(request: &Request) -> bool {
    matches!(&request.stage, Stage::Answered(it) if it.status != Status::UnknownMethod)
        && request.target.is_some()
}
