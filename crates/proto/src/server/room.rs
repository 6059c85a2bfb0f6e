//! Whether a message may take memory, and where a request waits until it may.
//!
//! A request that its account has no room for is *set aside*. It holds no bytes and no claim, and
//! stands in no other's way. When bytes are freed, the eldest of the account joins the queue.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use super::Server;
use super::peers::{Account, Table};
use super::request::{Request, Stage};
use crate::credit::Class;
use crate::tuning::{REFUSAL_MARGIN_PARTS, TEND_EVERY};
use crate::wire::Reason;
use crate::{Buffer, ErrorCode, MESSAGE_BYTES_MAX, Status, Time};

/// A response of this size takes no more than its record does, so it is always kept.
const SMALL_RESPONSE_BYTES: usize = 256;

/// The requests that are set aside, and whose callers are there.
#[derive(Default)]
pub(super) struct Aside {
    /// Each with its serial and its slab key.
    waiting: BTreeSet<(Account, u64, usize)>,
    may_have_room: bool,
}

impl Aside {
    pub(super) fn note_freed(&mut self) {
        self.may_have_room = !self.waiting.is_empty();
    }

    pub(super) fn leave(&mut self, request: &Request, key: usize) {
        if self.waiting.remove(&(request.account, request.serial, key)) {
            // The next may be smaller.
            self.note_freed();
        }
    }

    pub(super) fn due_at(&self) -> Time {
        if self.may_have_room { Time::ZERO } else { Time::NEVER }
    }
}

impl Server {
    /// Handlers that have outlived their callers may never end. They leave less free for all, but
    /// use up the share of only their own method.
    fn has_room_for(&self, key: usize, more: usize) -> bool {
        let request = &self.requests[key];
        let shortfall = self.sessions.peers.shortfall(request.account, Table::Bytes, more);
        shortfall == 0
            || shortfall <= self.orphans.bytes_beside(request.account, request.target().method)
    }

    /// Charges the request for the room that it needs, if its account has that.
    pub(super) fn take_room(&mut self, key: usize) -> bool {
        let Request { account, room_bytes, held_bytes, .. } = self.requests[key];
        // Even an empty request may become a handler that outlives its caller.
        let (more, peers) = (room_bytes.max(1).saturating_sub(held_bytes), &self.sessions.peers);
        let has_room = more == 0 || self.has_room_for(key, more) && !peers.has_spilled(account);
        if has_room {
            self.hold_bytes(key, room_bytes);
        }
        has_room
    }

    /// Keeps a handler's response until its caller has it, if there is room.
    pub(super) fn take_response(
        &mut self,
        now: Time,
        key: usize,
        status: Status,
        code: Option<ErrorCode>,
        body: Buffer,
    ) {
        let Request { account, held_bytes, .. } = self.requests[key];
        let (more, peers) = (body.len().saturating_sub(held_bytes), &self.sessions.peers);
        if more == 0
            || !(SMALL_RESPONSE_BYTES..=MESSAGE_BYTES_MAX).contains(&body.len())
            || self.has_room_for(key, more)
        {
            self.store_response(key, status, code, body);
        } else if !self.requests[key].target().is_write {
            // A read changed nothing. It runs again once room has been kept for this much.
            self.requests[key].room_bytes = body.len();
            return self.wait_for_room(now, key);
        } else if peers.has_any_room(account, Table::Spill, body.len()) {
            self.hold_bytes(key, 0);
            self.requests[key].table = Table::Spill;
            self.store_response(key, status, code, body);
        } else {
            self.counters.turned_away += 1;
            let message = "the write has run, but its server had no room for the response; \
                           have fewer large responses open at once";
            self.store_response(key, Status::TooLarge, None, message.as_bytes().into());
        }
        self.send_response(now, key);
    }

    /// What becomes of a request that there is no room for.
    pub(super) fn wait_for_room(&mut self, now: Time, key: usize) {
        self.counters.turned_away += 1;
        self.wait_aside(now, key, Reason::Full);
    }

    /// The same for one whose sender has had its one grant. It may only have a bad path.
    pub(super) fn wait_out_probation(&mut self, now: Time, key: usize) {
        self.counters.refused_on_probation += 1;
        self.wait_aside(now, key, Reason::Declined);
    }

    fn wait_aside(&mut self, now: Time, key: usize, or_else: Reason) {
        if !self.settings.grants.waits_for_cores() {
            return self.turn_down(key, or_else);
        }
        self.set_aside(key);
        self.give_notice(now, key, now + self.settings.core_wait_max);
        self.tell(now, key);
        self.review_aside(now, key);
    }

    /// Drops all that a request holds, but its record.
    pub(super) fn set_aside(&mut self, key: usize) {
        let sent_bytes = self.requests[key].sent_bytes();
        self.hold_bytes(key, 0);
        self.enter(key, Stage::Aside { sent_bytes });
    }

    /// Has a request that is set aside go on waiting, if its caller is there and it should.
    pub(super) fn review_aside(&mut self, now: Time, key: usize) {
        self.watch_version(self.requests[key].target());
        let request = &self.requests[key];
        if self.sessions[request.session].is_gone(now) {
            return self.aside.leave(request, key);
        }
        let (waited, announce) = (now - request.announced_at, request.announce);
        let give_up_at =
            request.deadline() - announce.round_trip() - announce.timeout / REFUSAL_MARGIN_PARTS;
        if now >= give_up_at {
            return self.turn_down(key, Reason::Full);
        }
        if self.redirect_after(now, key).is_some_and(|it| waited > it) {
            return self.turn_down(key, Reason::Deflected);
        }
        self.aside.waiting.insert((request.account, request.serial, key));
        self.aside.note_freed();
        let gap = waited.max(self.settings.queue_target()).min(TEND_EVERY);
        self.set_timer(key, give_up_at.min(now + gap));
    }

    /// Queues those that there is now room for. They keep it, or all would go for the same.
    pub(super) fn queue_aside(&mut self, now: Time) {
        let mut from = Unbounded;
        while self.aside.may_have_room
            && let Some(&(account, _, key)) = self.aside.waiting.range((from, Unbounded)).next()
        {
            if self.may_claim(now, key) && self.take_room(key) {
                // Its sender may have gone on probation since.
                let Request { session, announce, .. } = self.requests[key];
                self.requests[key].announce = self.believed(now, session, &announce);
                self.start_afresh(key);
                self.enqueue(now, key, Class::Deferred, self.requests[key].announced_at);
            } else {
                from = Excluded((account, u64::MAX, usize::MAX));
            }
        }
        self.aside.may_have_room = false;
    }
}
