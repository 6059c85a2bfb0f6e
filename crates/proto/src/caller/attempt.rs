//! One try at a call, on one session.

use std::ops::Deref;
use std::time::Duration;

use rand::Rng;

use super::call::OpenCall;
use super::fence::Flight;
use super::origin::Estimate;
use super::session::Session;
use super::tail::{Tail, TailPlace, patience};
use super::{Call, Caller};
use crate::credit::{Clearance, draw_write_prefix, prefix_budget};
use crate::message::{Bar, Inbound, Outbound};
use crate::settings::ANNOUNCEMENT_WIRE_BYTES;
use crate::tuning::{
    LOAD_MEMORY, PING_EVERY, REFUSAL_MARGIN_PARTS, RESPONSE_LEASE, STANDBY_MARGIN, TEND_EVERY,
};
use crate::wire::{Announce, Kind, short_micros};
use crate::{Buffer, MESSAGE_BYTES_MAX, Settings, Status, Time};

/// More than the datagrams of a first grant, at the usual MTU.
const EARLY_PIECES_MAX: usize = 64;

/// What is settled when an attempt is opened.
#[derive(Clone, Copy)]
pub(super) struct Terms {
    pub(super) replica: usize,
    /// A slab key.
    pub(super) session: usize,
    /// Its name on the wire.
    pub(super) number: u64,
    /// The wait at which its server should send it on to another replica. The maximum if none.
    moves_after_us: u16,
    kind: Kind,
    pub(super) prefix_bytes: u32,
    pub(super) first_grant_bytes: u32,
    /// What it has set aside in the port, until its response begins.
    pub(super) reserved_bytes: u32,
    /// Whether its server has said that it keeps no record of it.
    pub(super) is_final: bool,
    /// Whether it is a long read that may wait at other replicas too.
    pub(super) binds_late: bool,
    /// How long it may make no progress before it is overdue.
    pub(super) timeout: Duration,
    /// The part of that which is the round trip.
    pub(super) path: Duration,
}

impl Terms {
    /// The timeout for a silence that no handler explains.
    pub(super) fn short_timeout(&self) -> Duration {
        self.timeout.min(self.path + RESPONSE_LEASE)
    }

    /// Whether its method is so slow that `call` cannot afford to wait a silence out.
    pub(super) fn is_slow_for(&self, call: &Call) -> bool {
        self.timeout > self.path + call.margin()
    }

    pub(super) fn announce(&self, (now, round_trip_us): (Time, u16), call: &Call) -> Announce {
        Announce {
            attempt: self.number,
            method: call.method,
            kind: self.kind,
            is_traced: call.is_traced,
            priority: call.priority,
            size: call.payload.len() as u32,
            prefix: self.prefix_bytes,
            response_grant: self.first_grant_bytes,
            timeout: call.deadline - now,
            sent_at: now.stamp(),
            round_trip_us,
            siblings: call.siblings,
            moves_after_us: self.moves_after_us,
        }
    }
}

/// The record of one that is not in a batch.
pub(super) struct Attempt {
    /// A slab key.
    pub(super) call: usize,
    pub(super) terms: Terms,
    /// An earlier attempt may yet answer, so this one asks only for spare capacity.
    pub(super) is_hedge: bool,
    /// It is among its call's [standbys](super::standby), and not its attempts.
    pub(super) is_standby: bool,
    /// How long its method holds a core, if its server has said.
    pub(super) cost: Duration,
    pub(super) tail: Tail,

    pub(super) request: Outbound,
    pub(super) clearance: Clearance,
    pub(super) response: Option<(Status, Inbound)>,
    /// When that began to come.
    pub(super) replied_at: Time,
    /// Pieces of it that have overtaken its `Reply`, with their offsets.
    pub(super) early_pieces: Vec<(u32, Buffer)>,
    /// When the response's credit goes back, unless more of it comes. Before there is a response,
    /// when to ask whether a request that needs grants has got through.
    pub(super) lease_ends_at: Time,

    pub(super) owes_announce: bool,
    pub(super) was_announced: bool,
    /// Whether its server has said anything of it.
    pub(super) was_heard: bool,
    /// Whether it is in its session's queue of things to send.
    pub(super) is_sending: bool,
    pub(super) is_queued: bool,
    /// Whether it has yet to be sent, for want of credit.
    pub(super) is_throttled: bool,
    /// Until when its server has said that it may wait in the grant queue, if it has.
    pub(super) delayed_until: Option<Time>,
    pub(super) bar: Bar,
    /// Whether the bytes that it sends next are meant to pass that.
    pub(super) owes_unbar: bool,

    pub(super) progress_at: Time,
    pub(super) probe_at: Time,
    /// Whether a probe may have repaired a loss, so that the wait says nothing of the server.
    pub(super) may_be_repaired: bool,
    /// Whether its server has said so since it was last overdue.
    pub(super) is_running: bool,
    /// How often it has been overdue since the last progress.
    pub(super) rounds: u32,
    pub(super) first_gap: Option<u32>,
    /// `None` until a request of several windows, or then its response, has had a grant.
    pub(super) flight: Option<Flight>,
}

impl Deref for Attempt {
    type Target = Terms;

    fn deref(&self) -> &Terms {
        &self.terms
    }
}

impl Attempt {
    /// False only if it has not run, and never will unless more is sent.
    pub(super) fn may_have_run(&self) -> bool {
        self.was_announced && self.request.is_all_sent() && !self.bar.is_down()
    }

    /// Two cores that read one socket reorder its datagrams, and a piece that was dropped for that
    /// would be missed only after a timeout. No more is kept than the server may send unasked.
    pub(super) fn keep_early_piece(&mut self, offset: u32, piece: &[u8]) {
        let kept_bytes: usize = self.early_pieces.iter().map(|(_, it)| it.len()).sum();
        if kept_bytes + piece.len() <= self.first_grant_bytes as usize
            && self.early_pieces.len() < EARLY_PIECES_MAX
        {
            self.early_pieces.push((offset, piece.into()));
        }
    }

    /// Until now it has waited for its own host, which is no reason to probe.
    pub(super) fn note_first_send(&mut self, now: Time, call: &Call, settings: &Settings) {
        self.progress_at = now;
        // A server may keep an announcement waiting without a word, but only for a short queue.
        let may_be_held =
            (self.prefix_bytes as usize) < call.payload.len() && self.moves_after_us == u16::MAX;
        let held_for = self.timeout.min(2 * settings.core_wait_max) * u32::from(may_be_held);
        self.probe_at = self.probe_at.max(now + self.timeout + held_for);
    }
}

impl<T> Caller<T> {
    pub(super) fn open_attempt(&mut self, now: Time, call_key: usize, replica: usize) {
        let terms = self.settle_terms(now, call_key, replica, false);
        if terms.binds_late || !self.join_batch(now, call_key, &terms) {
            let key = self.record_attempt(now, call_key, terms);
            if terms.binds_late && !self.attempts[key].is_hedge {
                self.calls[call_key].standby_at = now + terms.path + STANDBY_MARGIN;
            }
            self.send_or_throttle(now, key);
            self.set_timer(call_key);
            if self.calls[call_key].call.payload.len() > terms.prefix_bytes as usize {
                self.expect_word_of_request(now, key);
            }
        }
    }

    /// It takes no credit, since most get no answer.
    pub(super) fn open_standby(&mut self, now: Time, call_key: usize, replica: usize) {
        let terms = self.settle_terms(now, call_key, replica, true);
        let key = self.record_attempt(now, call_key, terms);
        let (attempt, open) = (&mut self.attempts[key], &mut self.calls[call_key]);
        (attempt.is_standby, attempt.is_hedge) = (true, false);
        open.standbys.extend(open.attempts.pop());
        self.counters.standbys += 1;
        self.send(key);
    }

    fn settle_terms(
        &mut self,
        now: Time,
        call_key: usize,
        replica: usize,
        is_standby: bool,
    ) -> Terms {
        let open = &mut self.calls[call_key];
        let (call, origin) = (&open.call, &open.call.replicas.origin);
        let from = (origin, self.lane);
        let is_detour = open.attempts.iter().any(|&it| self.attempts[it].terms.replica == replica);
        let route = (&call.replicas.routes[replica], is_detour, call.method.service);
        let session_key =
            self.sessions.find_or_open(now, route, from, &self.settings, &mut self.random);
        let (round_trip, time_left) = (self.sessions.round_trip(session_key), call.deadline - now);
        // Until a first answer has come, the path may be any length.
        let unknown = || PING_EVERY.min(time_left / REFUSAL_MARGIN_PARTS);
        let path = if self.sessions.has_measured() { round_trip } else { unknown() };
        self.sessions.keep_alive(now, session_key, time_left);
        let session = &mut self.sessions[session_key];
        if !open.was_sent {
            session.burst.add(call);
            session.delay.note_timeout(time_left);
        }

        let is_again = open.tail_place != TailPlace::Never && open.attempts_made == 0;
        let (prefix_bytes, patience) = match open.tail_place {
            _ if is_standby => (0, Duration::ZERO),
            TailPlace::Granted if is_again => {
                (call.payload.len() as u32, patience(&self.settings, time_left))
            }
            _ => (prefix(&self.settings, now, (call, session), &mut self.random), Duration::ZERO),
        };
        let estimate = origin.estimate(call.method);
        let (first_grant_bytes, expected_bytes) =
            first_grant(&self.settings, (call, estimate), session);
        let packet_bytes = self.settings.packet_prefix_bytes();
        let reserve = |bytes| estimate.reserve(bytes, round_trip, &self.settings);
        let (first_grant_bytes, reserved_bytes) = match expected_bytes {
            bytes if bytes <= packet_bytes => (first_grant_bytes, 0),
            bytes if bytes <= first_grant_bytes && !is_standby && reserve(bytes) => {
                (first_grant_bytes, bytes)
            }
            _ => (packet_bytes, 0),
        };
        let timeout = path + estimate.quiet_max(time_left).max(patience);
        if !is_standby {
            (open.tried, open.attempts_made) = (open.tried | 1 << replica, open.attempts_made + 1);
        }
        let binds_late =
            self.settings.grants.waits_for_cores() && open.call.may_bind_late(estimate);
        let moves_after_us = match (is_standby, binds_late) {
            (true, _) => Announce::STANDBY,
            (false, true) => Announce::BINDS_LATE,
            (false, false) => {
                moves_after(now, open, estimate, round_trip).map_or(u16::MAX, short_micros)
            }
        };
        session.next_attempt += 1;
        Terms {
            replica,
            session: session_key,
            number: session.next_attempt - 1,
            moves_after_us,
            kind: match (call.is_write, is_again) {
                _ if is_standby => Kind::Hedge,
                (true, _) => Kind::Write,
                (false, true) => Kind::Again,
                (false, false) => Kind::Read,
            },
            prefix_bytes,
            first_grant_bytes,
            reserved_bytes,
            is_final: false,
            binds_late,
            timeout,
            path,
        }
    }

    /// Makes the record of an attempt that was opened `at` that time, and has yet to be sent.
    pub(super) fn record_attempt(&mut self, at: Time, call_key: usize, terms: Terms) -> usize {
        let open = &mut self.calls[call_key];
        let key = self.attempts.insert(Attempt {
            call: call_key,
            terms,
            is_hedge: !open.attempts.is_empty(),
            is_standby: false,
            cost: Duration::ZERO,
            tail: Tail::default(),
            request: Outbound::new(open.call.payload.len() as u32, terms.prefix_bytes),
            clearance: Clearance::Unasked,
            response: None,
            replied_at: Time::NEVER,
            early_pieces: Vec::new(),
            lease_ends_at: Time::NEVER,
            owes_announce: true,
            was_announced: false,
            was_heard: false,
            is_sending: false,
            is_queued: false,
            is_throttled: false,
            delayed_until: None,
            bar: Bar::default(),
            owes_unbar: false,
            progress_at: at,
            probe_at: at + terms.timeout,
            may_be_repaired: false,
            is_running: false,
            rounds: 0,
            first_gap: None,
            flight: None,
        });
        self.sessions[terms.session].attempts.insert(terms.number, key);
        open.attempts.push(key);
        key
    }

    /// Removes an attempt and gives back its credit.
    pub(super) fn close_attempt(&mut self, key: usize) -> Attempt {
        self.release_tail(key, TailPlace::Left);
        let mut attempt = self.attempts.remove(key);
        let open = &mut self.calls[attempt.call];
        open.attempts.retain(|other| *other != key);
        open.standbys.retain(|other| *other != key);
        let estimate = open.call.replicas.origin.estimate(open.call.method);
        estimate.release(&mut attempt.terms.reserved_bytes);
        self.sessions[attempt.session].attempts.remove(attempt.number);
        if let Some((_, inbound)) = &mut attempt.response {
            inbound.release(&open.call.replicas.origin.link);
        }
        if attempt.is_throttled {
            self.sessions[attempt.session].throttled.remove(attempt.number);
        }
        self.sessions[attempt.session].parked.remove_if_present(attempt.number);
        self.sessions[attempt.session].unprobed.remove_if_present(attempt.number);
        self.sessions[attempt.session].fenced.remove_if_present(attempt.number);
        if attempt.is_queued {
            self.grant_queue.keys.retain(|&other| other != key);
        }
        if attempt.clearance == Clearance::Waiting {
            self.send_queue.leave(key);
        }
        if attempt.rounds > 0 {
            self.hand_on_pinging(&attempt);
        }
        attempt
    }

    /// The attempt may have been the timer behind a silent server's pings.
    fn hand_on_pinging(&mut self, closed: &Attempt) {
        let session = &self.sessions[closed.session];
        if let Some((number, key)) = session.attempts.oldest()
            && number > closed.number
            && session.route.is_silent()
            && self.attempts[key].rounds > 0
        {
            self.attempts[key].probe_at = self.attempts[key].probe_at.min(closed.probe_at);
            self.set_timer(self.attempts[key].call);
        }
    }

    /// Closes an attempt that the server still thinks is wanted, so that it leaves the queue there.
    /// A server knows the deadline, so news of that can wait for the next datagram.
    pub(super) fn abandon_attempt(&mut self, key: usize, is_past_deadline: bool) {
        let attempt = self.close_attempt(key);
        if attempt.was_announced {
            self.sessions[attempt.session].cancel(attempt.number);
            if !is_past_deadline {
                let session = &mut self.sessions[attempt.session];
                session.credit.earn(u32::from(!session.route.is_silent() && !attempt.is_standby));
                self.sessions.ready.join(attempt.session);
            }
        }
    }

    /// The attempt is not overdue until a timeout after `at`.
    pub(super) fn note_progress(&mut self, at: Time, key: usize) {
        let attempt = &mut self.attempts[key];
        // A probe that has repaired a loss was worth its credit.
        self.sessions[attempt.session].credit.earn(attempt.rounds.min(1));
        self.sessions[attempt.session].unprobed.remove_if_present(attempt.number);
        let is_sooner = at + attempt.timeout < attempt.probe_at;
        (attempt.progress_at, attempt.probe_at, attempt.rounds) = (at, at + attempt.timeout, 0);
        if is_sooner {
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
        let open = &self.calls[attempt.call];
        attempt.rounds += 1;
        // The gaps double, but leave a call a few more tries before its deadline.
        let third =
            ((open.call.deadline - now) / 3).clamp(attempt.short_timeout(), attempt.timeout);
        let longest = third.max(open.call.margin().min(TEND_EVERY));
        attempt.probe_at = now + longest.min(attempt.timeout * (1 << attempt.rounds.min(16)));
        let session = &mut self.sessions[attempt.session];
        // A server with no capacity to spare ignores a hedge.
        if session.heard_at + attempt.timeout <= now && !attempt.is_hedge && !attempt.is_throttled {
            session.route.note_silence(now);
            // A server may leave a request unanswered while it waits, but not a probe for it too.
            if attempt.rounds > 1 {
                session.credit.note_silence(now, attempt.timeout);
            }
        }
        // Its eldest attempt is the timer behind a silent server's pings.
        if session.route.is_silent() && session.attempts.oldest() == Some((attempt.number, key)) {
            attempt.probe_at = attempt.probe_at.min(now + attempt.timeout.max(LOAD_MEMORY));
        }
        // A first silence is mostly a late answer, but a slow method has no time for a second.
        let is_stalled = attempt.rounds > 1 || attempt.timeout - attempt.path >= PING_EVERY;
        // A server that is heard reports any loss by itself.
        if is_stalled && now - session.heard_at >= PING_EVERY {
            session.note_stall(now);
        }
        if session.mtu.has_unchecked(session.lost()) && self.watch.may_check_mtu(now, session) {
            session.mtu.note_overdue(now);
        }
        if session.mtu.owes_probe(now) {
            self.sessions.ready.join(attempt.session);
        }
        attempt.rounds
    }

    /// Asks the server for whatever has been lost, in either direction. The server knows a repeat
    /// by its number, so a probe never makes it run anything twice.
    pub(super) fn probe(&mut self, now: Time, key: usize) {
        let attempt = &mut self.attempts[key];
        if attempt.is_throttled || attempt.is_standby {
            return;
        }
        // An attempt's credit covers its first probe. Without credit a probe may still go as a
        // ping.
        let is_paid_for = attempt.response.is_none() && !attempt.may_be_repaired;
        let session = &mut self.sessions[attempt.session];
        session.unprobed.remove_if_present(attempt.number);
        if attempt.response.is_some() && attempt.may_have_bytes_on_their_way(session) {
            return self.wait_for_fence(now, key);
        }
        if !(is_paid_for || session.credit.spend() || session.route.take_ping(now)) {
            session.unprobed.insert(attempt.number, key);
            return self.ask_for_credit(now, self.attempts[key].session);
        }
        self.counters.probes += 1;
        session.owes_ping |= attempt.response.is_none() && attempt.flight.is_some();
        match &mut attempt.response {
            Some((_, inbound)) => {
                inbound.ask_again();
                self.end_lease(now, key);
                self.enqueue(now, key);
            }
            None => {
                (attempt.owes_announce, attempt.may_be_repaired) = (true, true);
                let bytes = attempt.prefix_bytes.min(self.settings.packet_prefix_bytes());
                // A request that is known to be deferred waits for its grant.
                if !attempt.bar.is_down() {
                    // A server that is granting it asks for whatever it lacks.
                    attempt.request.resend(0..if attempt.flight.is_some() { 0 } else { bytes });
                    attempt.owes_unbar = true;
                }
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
/// a read to look further. Each move leaves fewer replicas, and so less to gain.
fn moves_after<T>(
    now: Time,
    open: &OpenCall<T>,
    estimate: &Estimate,
    round_trip: Duration,
) -> Option<Duration> {
    let call = &open.call;
    let may_move = !call.is_write
        && call.may_retry
        && call.replicas.has_untried(now, call.service_and_priority(), open.tried);
    may_move.then(|| estimate.moves_after(round_trip)).flatten().map(|it| it * open.attempts_made)
}

/// How much of a request goes without a grant.
fn prefix(
    settings: &Settings,
    now: Time,
    (call, session): (&Call, &Session),
    random: &mut impl Rng,
) -> u32 {
    let size = call.payload.len() as u32;
    if size as usize <= ANNOUNCEMENT_WIRE_BYTES || !settings.grants.is_scheduled() {
        return size;
    }
    let own_budget = prefix_budget(settings, Duration::ZERO);
    match own_budget.min(session.route.prefix_bytes(now, call.method.service).unwrap_or(size)) {
        budget if size <= budget => size,
        budget if call.is_write => draw_write_prefix(settings, (size, budget), random),
        budget => budget,
    }
}

/// How much of a response comes without a grant of its own, and how much of that is expected.
fn first_grant(
    settings: &Settings,
    (call, estimate): (&Call, &Estimate),
    session: &Session,
) -> (u32, u32) {
    if !settings.grants.is_scheduled() {
        return (MESSAGE_BYTES_MAX as u32, 0);
    }
    let (bytes, expected) = estimate.first_grant(settings);
    if session.is_bound() || call.is_write {
        return (bytes, expected);
    }
    // A server cannot tell a first contact from a recording of one, with any source address.
    let limit = settings.standing_prefix_bytes();
    (bytes.min(limit), expected.min(limit))
}
