//! One try at a call, on one session.

use std::time::Duration;

use super::origin::FirstGrant;
use super::{Call, Caller, Route};
use crate::credit::prefix_budget;
use crate::message::{Inbound, Outbound};
use crate::settings::HELD_WAIT_SHARE;
use crate::wire::Kind;
use crate::{MESSAGE_BYTES_MAX, Settings, Status, Time};

/// Probes slow down by halves, to this many times the first wait.
const BACKOFF_MAX: u32 = 8;

const DEFLECTIONS_MAX: u32 = 2;

/// Time for the refusal of an announcement that was held for too long to come back.
const HELD_SLACK: Duration = Duration::from_micros(200);

/// `call` and `session` are slab keys, and `number` is its name on the wire.
pub(super) struct Attempt {
    pub(super) call: usize,
    pub(super) replica: usize,
    pub(super) session: usize,
    pub(super) number: u64,
    /// How many lanes past the route's own it reaches the server on.
    detour: u8,
    pub(super) kind: Kind,

    pub(super) prefix_bytes: u32,
    pub(super) request: Outbound,
    pub(super) first_grant: FirstGrant,
    pub(super) response: Option<(Status, Inbound)>,

    pub(super) owes_announce: bool,
    pub(super) was_announced: bool,
    /// Whether it is in its session's queue of things to send.
    pub(super) is_sending: bool,
    pub(super) is_in_line: bool,
    pub(super) is_paced: bool,

    /// How long it may make no progress before it is overdue.
    pub(super) patience: Duration,
    pub(super) progress_at: Time,
    pub(super) probe_at: Time,
    pub(super) has_progressed: bool,
    /// Whether a probe may have repaired a loss, so that the wait says nothing of the server.
    pub(super) may_be_repaired: bool,
    /// How often it has been overdue since the last progress.
    rounds: u32,
    first_gap: Option<u32>,
}

impl Attempt {
    pub(super) fn note_progress(&mut self, now: Time) {
        (self.progress_at, self.probe_at) = (now, now + self.patience);
        (self.has_progressed, self.rounds) = (true, 0);
    }
}

impl<T> Caller<T> {
    pub(super) fn open_attempt(&mut self, now: Time, call_key: usize, replica: usize) {
        let open = &mut self.calls[call_key];
        let (call, origin) = (&open.call, &open.call.replicas.origin);
        let route = &call.replicas.routes[replica];
        // A hedge to the same server takes another of its lanes, in case the first is stuck.
        let others = || open.attempts.iter().map(|&other| &self.attempts[other]);
        let is_free =
            |&detour: &u8| others().all(|it| (it.replica, it.detour) != (replica, detour));
        let detour = (0..u8::MAX).find(is_free).expect("a call has few attempts");
        let from = (origin.source, self.lane);
        let session_key = self.sessions.find_or_open(now, (route, detour), from, &mut self.random);
        let session = &mut self.sessions[session_key];

        let (prefix_bytes, mut first_grant) = unscheduled(&self.settings, now, call, route);
        if !session.is_bound() && !call.is_write {
            // A server cannot tell a first contact from a recording of one, with any source
            // address.
            first_grant.bytes =
                first_grant.bytes.min(prefix_budget(&self.settings, Duration::ZERO));
        }
        if open.attempts_made > 0 {
            origin.discount_first_grant(&mut first_grant);
        }
        let patience = origin.patience(call.method, call.deadline - now);
        // A server may hold an announcement without a word, and then it is least in need of a
        // hedge.
        let is_held = (prefix_bytes as usize) < call.payload.len();
        let held = (self.settings.core_wait_max.mul_f32(HELD_WAIT_SHARE) + HELD_SLACK)
            .min((call.deadline - now) / 8);
        let kind = kind(call, open.tried | 1 << replica, open.attempts_made);
        // One that can move is deflected instead, well within any patience.
        let is_held = is_held && kind != Kind::MovableRead;
        let key = self.attempts.insert(Attempt {
            call: call_key,
            replica,
            session: session_key,
            number: session.next_attempt,
            detour,
            kind,
            prefix_bytes,
            request: Outbound::new(call.payload.len() as u32, prefix_bytes),
            first_grant,
            response: None,
            owes_announce: true,
            was_announced: false,
            is_sending: false,
            is_in_line: false,
            is_paced: false,
            patience,
            progress_at: now,
            probe_at: now + if is_held { patience.max(held) } else { patience },
            has_progressed: false,
            may_be_repaired: false,
            rounds: 0,
            first_gap: None,
        });
        session.attempts.insert(session.next_attempt, key);
        session.next_attempt += 1;
        open.attempts.push(key);
        open.attempts_made += 1;
        open.tried |= 1 << replica;
        self.send(key);
        self.set_timer(call_key);
    }

    /// Removes an attempt and gives back its credit.
    pub(super) fn close_attempt(&mut self, key: usize) -> Attempt {
        let mut attempt = self.attempts.remove(key);
        let open = &mut self.calls[attempt.call];
        open.attempts.retain(|other| *other != key);
        self.sessions[attempt.session].attempts.remove(attempt.number);
        let origin = &open.call.replicas.origin;
        origin.release_first_grant(&mut attempt.first_grant);
        if let Some((_, inbound)) = &mut attempt.response {
            inbound.release(&origin.link);
        }
        if attempt.is_in_line {
            self.line.keys.retain(|&other| other != key);
        }
        if attempt.is_paced {
            self.paced.leave(key);
        }
        attempt
    }

    /// Closes an attempt that the server still thinks is wanted.
    pub(super) fn abandon_attempt(&mut self, key: usize) {
        let attempt = self.close_attempt(key);
        if attempt.was_announced {
            self.sessions[attempt.session].cancel(attempt.number);
            // News that frees only a little memory can wait for the next datagram.
            if !attempt.request.is_all_sent() || attempt.response.is_some() {
                self.sessions.ready.join(attempt.session);
            }
        }
    }

    /// Ends any backing off, which brings the next probe forward.
    pub(super) fn note_progress(&mut self, now: Time, key: usize) {
        let attempt = &mut self.attempts[key];
        let had_backed_off = attempt.rounds > 0;
        attempt.note_progress(now);
        if had_backed_off {
            self.set_timer(self.attempts[key].call);
        }
    }

    /// A first gap that is further on than the last shows that the request is getting through.
    pub(super) fn note_gap(&mut self, now: Time, key: usize, start: u32) {
        let attempt = &mut self.attempts[key];
        if attempt.rounds > 0 && Some(start) > attempt.first_gap {
            attempt.first_gap = Some(start);
            self.note_progress(now, key);
        }
    }

    /// Backs off, and notes if the whole server is silent. Returns which round this is, from 1.
    pub(super) fn note_overdue(&mut self, now: Time, key: usize) -> u32 {
        let attempt = &mut self.attempts[key];
        attempt.rounds += 1;
        attempt.probe_at = now + attempt.patience * BACKOFF_MAX.min(1 << attempt.rounds.min(16));
        let session = &self.sessions[attempt.session];
        if session.heard_at + attempt.patience <= now {
            session.route.note_silence(now);
        }
        attempt.rounds
    }

    /// Asks the server for whatever has been lost, in either direction.
    pub(super) fn probe(&mut self, now: Time, key: usize) {
        let attempt = &mut self.attempts[key];
        self.counters.probes += 1;
        match &mut attempt.response {
            Some((_, inbound)) => {
                // The lease on the response's credit ends here too.
                if inbound.holds_credit() {
                    self.counters.leases_expired += 1;
                    self.sessions[attempt.session].probation.note_wasted_grant(now);
                }
                inbound.release(&self.calls[attempt.call].call.replicas.origin.link);
                inbound.ask_again();
                self.join_line(now, key);
            }
            None => {
                (attempt.owes_announce, attempt.may_be_repaired) = (true, true);
                let bytes = attempt.prefix_bytes.min(self.settings.packet_prefix_bytes());
                attempt.request.resend(0..bytes);
                self.send(key);
            }
        }
    }

    /// Queues the attempt to say whatever it owes. One that needs a grant has a round trip more to
    /// make than the small calls of its page, so it passes them.
    pub(super) fn send(&mut self, key: usize) {
        let attempt = &mut self.attempts[key];
        if !std::mem::replace(&mut attempt.is_sending, true) {
            self.sessions[attempt.session].sending.push_back(attempt.number);
            if self.calls[attempt.call].call.payload.len() > attempt.prefix_bytes as usize {
                self.sessions.ready.join_ahead(attempt.session);
            } else {
                self.sessions.ready.join(attempt.session);
            }
        }
    }
}

/// In a large fleet a caller knows nothing recent of any one server, so it is the server that tells
/// a read to look further. It may do that only if the read has somewhere new to go.
fn kind(call: &Call, tried: u8, attempts_made: u32) -> Kind {
    let routes = &call.replicas.routes;
    let is_fresh = |other: usize| tried & 1 << other == 0 && !routes[other].is_silent();
    let is_movable = || {
        call.may_retry
            && attempts_made < DEFLECTIONS_MAX
            && (0..routes.len()).any(is_fresh)
            && call.replicas.origin.moves(call.method).may_invite()
    };
    match call.is_write {
        true => Kind::Write,
        false if is_movable() && attempts_made == 0 => Kind::MovableRead,
        false if is_movable() => Kind::MovedRead,
        false if tried.count_ones() > 1 => Kind::LastRead,
        false => Kind::Read,
    }
}

/// What goes without a grant of its own: the request's prefix, and the start of the response.
fn unscheduled(settings: &Settings, now: Time, call: &Call, route: &Route) -> (u32, FirstGrant) {
    let size = call.payload.len() as u32;
    if !settings.grants.policy().is_scheduled() {
        return (size, FirstGrant { bytes: MESSAGE_BYTES_MAX as u32, charge: 0 });
    }
    let standing = prefix_budget(settings, Duration::ZERO);
    let budget = route.prefix_bytes(now, call.method.service).unwrap_or(standing);
    (size.min(budget), call.replicas.origin.take_first_grant(call.method))
}
