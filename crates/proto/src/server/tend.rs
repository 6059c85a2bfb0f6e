//! Requests that last. Each is looked at every second, so that what a dead caller or a lost word
//! has left behind goes soon, however far off its deadline is.

use super::Server;
use super::outbox::Urgency;
use super::request::{Request, Stage};
use crate::Time;
use crate::tuning::TEND_EVERY;

impl Server {
    /// Returns whether that was all there is to do for the request.
    pub(super) fn tend(&mut self, now: Time, key: usize) -> bool {
        let Request { session, told_at, announced_at, .. } = self.requests[key];
        if self.sessions[session].is_gone(now) {
            return self.free(key);
        }
        now - told_at.max(announced_at) >= TEND_EVERY && self.remind(now, key)
    }

    /// Its caller may only be cut off, so nothing goes that it could not have again, unless the
    /// room is needed.
    fn free(&mut self, key: usize) -> bool {
        let request = &self.requests[key];
        let is_read = request.target.is_none_or(|it| !it.is_write);
        let is_tight = self.sessions.peers.is_tight(request.account);
        match request.stage {
            Stage::Arriving(_) => self.set_aside(key),
            Stage::Aside { .. } if is_tight => self.forget(key),
            Stage::Answered(_) | Stage::Refused(_) if is_read || is_tight => self.forget(key),
            Stage::Running { .. } if is_read => self.forget(key),
            _ => return false,
        }
        true
    }

    /// Speaks of a message that holds memory and has come to a stop. If its caller has finished
    /// with it, and the word of that was lost, it says so again.
    fn remind(&mut self, now: Time, key: usize) -> bool {
        let request = &mut self.requests[key];
        if request.held_bytes <= self.settings.mtu || request.is_sending {
            return false;
        }
        match &mut request.stage {
            Stage::Arriving(arriving) if arriving.claim.is_none() => {
                arriving.inbound.ask_again();
                self.requeue(now, key);
                true
            }
            Stage::Answered(answered) => {
                answered.owes_reply = true;
                self.send(key, Urgency::InSpareTime(now));
                false
            }
            _ => false,
        }
    }
}
