//! Tells bytes that are lost from bytes that are still in the queue of a slow link.
//!
//! A receiver that has waited too long asks again for all that it lacks. Behind a slow link that is
//! mostly on its way, and the copies would make the queue longer still. So a ping serves as a
//! *fence*: links keep their order, so what was sent before it has come by its pong, or is lost.

use super::attempt::Attempt;
use super::session::Session;
use super::{Call, Caller};
use crate::tuning::RETRANSMISSION_MARGIN;
use crate::{Settings, Time};

/// A session's latest pong.
#[derive(Default)]
pub(super) struct Fence {
    pinged_at: Time,
    heard_at: Time,
}

/// The last time that an attempt sent bytes of its request, or asked for some of its response.
#[derive(Clone, Copy)]
pub(super) struct Flight {
    pub(super) began_at: Time,
    /// How many datagrams its session had lost by then.
    pub(super) lost: u32,
}

impl Fence {
    /// Whether the ping left after that flight began. Times are compared as the wire has them.
    fn is_behind(&self, flight: Flight) -> bool {
        self.pinged_at.in_stamps() >= flight.began_at.in_stamps()
    }
}

impl Attempt {
    /// It is about to say what it owes. A request of one window has all left before its probe does,
    /// and needs no fence.
    pub(super) fn note_flight(&mut self, flight: Flight, call: &Call, settings: &Settings) {
        let is_long = call.payload.len() > settings.window_bytes() as usize;
        if self.response.is_some() || is_long && self.request.has_granted_bytes(self.prefix_bytes) {
            self.flight = Some(flight);
        }
    }

    /// Whether its request has been quiet for less than half of what a recent ping took, so that
    /// a probe would only lengthen the queue.
    pub(super) fn is_behind_a_slow_link(&self, now: Time, session: &Session, call: &Call) -> bool {
        let Fence { pinged_at, heard_at } = session.fence;
        let round_trip = heard_at - pinged_at;
        self.flight.is_some_and(|it| it.lost == session.lost())
            && now < heard_at + 4 * round_trip
            && now - self.progress_at < call.margin().min(round_trip / 2)
    }

    /// Whether its server is answering a probe that the request's latest bytes had yet to follow.
    pub(super) fn has_outrun_its_probe(&self, now: Time, session: &Session) -> bool {
        self.may_be_repaired
            && now < session.fence.heard_at + RETRANSMISSION_MARGIN
            && self.flight.is_some_and(|it| !session.fence.is_behind(it))
    }

    /// Whether nothing shows yet that the missing bytes of its response are lost.
    pub(super) fn may_have_bytes_on_their_way(&self, session: &Session) -> bool {
        let is_in_doubt = |it: Flight| it.lost == session.lost() && !session.fence.is_behind(it);
        self.flight.is_some_and(is_in_doubt)
    }
}

impl<T> Caller<T> {
    /// Sends a ping for an overdue response, and probes it once that is answered.
    pub(super) fn wait_for_fence(&mut self, now: Time, key: usize) {
        self.end_lease(now, key);
        let attempt = &self.attempts[key];
        let session = &mut self.sessions[attempt.session];
        if session.fenced.get(attempt.number).is_none() {
            session.fenced.insert(attempt.number, key);
        }
        session.owes_ping = true;
        self.sessions.ready.join(attempt.session);
    }

    pub(super) fn on_pong(&mut self, now: Time, key: usize, echo: u16) {
        let (session, round_trip) = (&mut self.sessions[key], now.since_stamp(echo));
        session.credit.note_pong(round_trip);
        session.fence = Fence { pinged_at: now - round_trip, heard_at: now };
        for attempt in Vec::from_iter(session.fenced.keys()) {
            let (this, session) = (&self.attempts[attempt], &mut self.sessions[key]);
            // One that has made progress since is no longer overdue.
            if this.rounds == 0 || !this.may_have_bytes_on_their_way(session) {
                session.fenced.remove(this.number);
                if this.rounds > 0 {
                    self.probe(now, attempt);
                }
            }
        }
    }
}
