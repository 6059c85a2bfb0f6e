//! Whether a request may go on: once at its announcement, and again when it is whole.

use std::time::Duration;

use super::peers::is_within_share;
use super::request::{Arriving, Request, Stage};
use super::{Commitment, Drain, Job, RequestHandle, Server, Target};
use crate::message::Inbound;
use crate::settings::HELD_WAIT_SHARE;
use crate::wire::{Announce, Kind, Reason};
use crate::{MESSAGE_BYTES_MAX, MethodId, Settings, Status, TIMEOUT_MAX, Time};

const REQUESTS_MAX: usize = 1 << 16;
const REQUESTS_A_SESSION_MAX: usize = 1 << 14;
const HELD_BYTES_MAX: usize = 128 << 20;
const TURNED_AWAY_MAX: usize = 8;

/// What a request takes on the link besides its prefix, between a datagram of its own and a shared
/// one.
const SMALL_CALL_BYTES: usize = 150;

/// Forgetting an attempt also shuts out older ones that have not arrived yet. They get this long.
const MEMORY_MIN: Duration = Duration::from_millis(50);

/// The share of the longest wait that a prediction may use. The rest is for its error.
const WHOLE_WAIT_SHARE: f32 = 0.8;

/// The share for an announcement to a service that is flooded.
const FLOODED_WAIT_SHARE: f32 = 0.6;

/// How much less the lowest pages get than the highest.
const PRIORITY_WAIT_SHARE: f32 = 0.15;

/// A read that has another replica goes there if it would wait for more than this share of the
/// longest wait. Even a queue that then loses half its cores is run in time.
const MOVE_WAIT_SHARE: f32 = 0.3;

/// Its last replica may well be worse than its second, so there it puts up with more.
const SECOND_MOVE_WAIT_SHARE: f32 = 0.55;

/// The same two on a host that is short of cores. It keeps those nearly all for the reads whose
/// other replicas are as badly off.
const SHORT_MOVE_WAIT_SHARE: f32 = 0.05;
const SHORT_SECOND_MOVE_WAIT_SHARE: f32 = 0.25;

impl Server {
    /// Takes an attempt's first announcement.
    pub(super) fn open(
        &mut self,
        now: Time,
        at: Time,
        session: usize,
        announce: &Announce,
        is_traced: bool,
    ) {
        let Some(key) = self.record(at, session, announce) else { return };
        let is_write = announce.kind == Kind::Write;
        let Some(target) = self.requests[key].target.filter(|it| it.is_write == is_write) else {
            return self.reject_method(key, announce.method);
        };
        if self.drain == Drain::Closed {
            self.discard(key, Reason::Declined);
            return self.send(key);
        }
        let (size, prefix) = (announce.size as usize, announce.prefix.min(self.prefix_bytes_max()));
        let needs_grant = prefix < announce.size;
        if !self.has_room_for(session, size) || needs_grant && !self.may_claim(now, session) {
            return self.refuse(key);
        }
        if let Some(bytes) = self.unbooked_in.add(prefix as usize + SMALL_CALL_BYTES) {
            self.link.book_unscheduled(now, bytes);
        }
        if self.requests[key].moves_after.is_some_and(|wait| self.deflects(now, key, target, wait))
        {
            return;
        }
        if needs_grant && self.is_hopeless(now, target, announce.priority) {
            self.counters.refused_early += 1;
            self.floods.note_refused(now, target.service);
            return self.refuse(key);
        }
        self.hold_bytes(key, size);
        self.requests[key].stage = Stage::Arriving(Arriving {
            inbound: Inbound::new(announce.size, prefix),
            target,
            method: announce.method.method,
            is_traced,
            is_granted_early: !matches!(announce.kind, Kind::Read | Kind::Write),
            priority: announce.priority,
            announced_at: now,
            deadline: at + announce.timeout,
            claim: None,
            is_in_line: false,
            was_granted: false,
            granted_at: Time::ZERO,
            held: Duration::ZERO,
            timed_grant: None,
        });
        if needs_grant {
            self.join_line(now, key);
        } else if size == 0 {
            self.admit(now, at, key);
        }
    }

    /// Turns a whole request into a job, if that can start in time.
    pub(super) fn admit(&mut self, now: Time, arrived_at: Time, key: usize) {
        let serial = self.requests[key].serial;
        let arriving = self.requests[key].arriving();
        let Arriving { target, method, is_traced, priority, deadline, held, .. } = *arriving;
        let payload = arriving.inbound.take_bytes();
        self.enter(key, Stage::Running);

        let start = now + self.workers.start_in(target, Commitment::Committed);
        self.requests[key].start_in = (start - arrived_at).max(held);
        let latest = arrived_at + self.patience(WHOLE_WAIT_SHARE, priority);
        if start > latest.min(deadline) {
            self.counters.refused_whole += 1;
            self.floods.note_refused(now, target.service);
            return self.refuse(key);
        }
        self.floods.note_admitted(target.service);
        let claim = self.workers.claim(self.lane, target, Commitment::Committed);
        let handle = RequestHandle { key, serial };
        self.jobs.push_back(Job {
            handle,
            claim,
            method,
            payload,
            is_traced,
            arrived_at,
            deadline,
            priority,
        });
    }

    /// The most that a caller with these settings would send unasked. The rest needs a grant,
    /// whatever the announcement claims.
    fn prefix_bytes_max(&self) -> u32 {
        if !self.settings.grants.policy().is_scheduled() {
            return u32::MAX;
        }
        self.settings.standing_prefix_bytes().max(self.settings.packet_prefix_bytes())
    }

    fn has_room_for(&mut self, session: usize, bytes: usize) -> bool {
        if bytes > MESSAGE_BYTES_MAX {
            self.counters.oversized += 1;
            return false;
        }
        let held_bytes = self.sessions.peer(session).held_bytes;
        let has_room = is_within_share(held_bytes, bytes, (self.held_bytes, HELD_BYTES_MAX));
        self.counters.turned_away += u64::from(!has_room);
        has_room
    }

    /// How long a call would rather wait here than go to another replica, if it has one.
    fn moves_after(&self, kind: Kind) -> Option<Duration> {
        let share = match kind {
            Kind::MovableRead if self.workers.is_short_of_cores() => SHORT_MOVE_WAIT_SHARE,
            Kind::MovedRead if self.workers.is_short_of_cores() => SHORT_SECOND_MOVE_WAIT_SHARE,
            Kind::MovableRead => MOVE_WAIT_SHARE,
            Kind::MovedRead => SECOND_MOVE_WAIT_SHARE,
            Kind::Read | Kind::LastRead | Kind::Write => return None,
        };
        let Settings { grants, core_wait_max, .. } = self.settings;
        grants.policy().refuses_early().then(|| core_wait_max.mul_f32(share))
    }

    /// Sends a read on to another replica, if it would `wait` longer here.
    fn deflects(&mut self, now: Time, key: usize, target: Target, wait: Duration) -> bool {
        let link_wait =
            self.link.uplink.wait_to_report(now).max(self.outflow.wait(now, Some(target.service)));
        let mut start_in = self.workers.start_in(target, Commitment::Announced);
        // A service that is within its share would take cores from reads that cannot move.
        if self.workers.is_short_of_cores() && !self.floods.has_any(now) {
            start_in = start_in.max(self.workers.shared_start_in(target));
        }
        let is_long = start_in + link_wait > wait;
        if is_long {
            self.strain.note_deflected(now);
            self.deflect(key, start_in + link_wait);
        } else {
            self.strain.note_kept();
        }
        is_long
    }

    pub(super) fn deflect(&mut self, key: usize, start_in: Duration) {
        self.counters.deflected += 1;
        self.requests[key].start_in = start_in;
        self.discard(key, Reason::Deflected);
        self.send(key);
    }

    fn is_hopeless(&self, now: Time, target: Target, priority: u8) -> bool {
        let is_flooded = self.floods.has(now, target.service);
        let share = if is_flooded { FLOODED_WAIT_SHARE } else { HELD_WAIT_SHARE };
        self.settings.grants.policy().refuses_early()
            && self.workers.start_in(target, Commitment::Announced) > self.patience(share, priority)
    }

    /// A `share` of the longest wait. Low priorities run out of it first, so that every host sheds
    /// the same pages.
    fn patience(&self, share: f32, priority: u8) -> Duration {
        self.settings
            .core_wait_max
            .mul_f32(share - PRIORITY_WAIT_SHARE * f32::from(!priority) / 255.0)
    }

    /// Makes the attempt's record, or turns it away if it may not have one.
    fn record(&mut self, at: Time, session_key: usize, announce: &Announce) -> Option<usize> {
        let held = self.sessions.peer(session_key).requests;
        let has_room = is_within_share(held, 1, (self.requests.len(), REQUESTS_MAX));
        let (session, attempt) = (&mut self.sessions[session_key], announce.attempt);
        // The last number is never used, so that the watermark can always pass a used one.
        if attempt < session.forgotten_before || attempt == u64::MAX {
            return self.turn_away(session_key, attempt, Reason::Forgotten);
        }
        if !has_room || session.requests.len() >= REQUESTS_A_SESSION_MAX {
            session.forgotten_before = attempt + 1;
            self.counters.turned_away += 1;
            return self.turn_away(session_key, attempt, Reason::Busy);
        }
        let forget_at = at + announce.timeout.clamp(MEMORY_MIN, TIMEOUT_MAX);
        self.next_serial += 1;
        let key = self.requests.insert(Request {
            session: session_key,
            attempt,
            serial: self.next_serial,
            target: self.workers.find(announce.method, announce.kind == Kind::Write),
            moves_after: self.moves_after(announce.kind),
            start_in: Duration::ZERO,
            response_grant: announce.response_grant,
            timed_from: Some(at),
            forget_at,
            held_bytes: 0,
            is_sending: false,
            told_at: Time::ZERO,
            stage: Stage::Refused(Reason::Busy),
        });
        self.sessions[session_key].requests.insert(attempt, key);
        self.sessions.peer(session_key).requests += 1;
        self.timers.set(key, forget_at);
        Some(key)
    }

    fn turn_away(&mut self, session: usize, attempt: u64, reason: Reason) -> Option<usize> {
        let refusals = &mut self.sessions[session].turned_away;
        if refusals.len() < TURNED_AWAY_MAX {
            refusals.push((attempt, reason));
        } else {
            self.counters.unanswered += 1;
        }
        self.sessions.ready.join(session);
        None
    }

    fn reject_method(&mut self, key: usize, method: MethodId) {
        if method == MethodId::SERVICES {
            return self.respond(key, Status::Ok, self.workers.catalogue().into_bytes().into());
        }
        let problem = match self.requests[key].target {
            None => "the host has no such service or method; check the name and the address",
            Some(_) => "one side declares the method a read and the other a write; make them agree",
        };
        let message = format!("{problem}. It runs:\n{}", self.workers.catalogue());
        self.respond(key, Status::UnknownMethod, message.into_bytes().into());
    }
}
