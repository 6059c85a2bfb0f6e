//! Gives a new request its record, and carries out [`admission`](super::admission)'s verdicts on
//! it: one at its announcement, and one when it is whole. One that is late is passed to `defer`.

use std::time::Duration;

use super::admission::{State, Verdict, Wait};
use super::outbox::Urgency;
use super::peers::{Account, Table};
use super::reads::Read;
use super::request::{Arriving, Request, Stage};
use super::session::Session;
use super::{Commitment, Drain, Job, Ready, RequestHandle, Server, Target};
use crate::credit::Class;
use crate::message::{Bar, Inbound};
use crate::settings::CALL_WIRE_BYTES;
use crate::settings::counted_bytes;
use crate::tuning::TEND_EVERY;
use crate::wire::{Announce, Frame, Kind, Reason, short_micros};
use crate::{MESSAGE_BYTES_MAX, MethodId, Status, TIMEOUT_MAX, Time};

/// Half of the records that one caller can have for one service.
const CROWDED_REQUESTS: usize = 1 << 13;
const TURNED_AWAY_MAX: usize = 8;
const SWEPT_A_REQUEST: usize = 8;

/// Forgetting an attempt also shuts out older ones that have not arrived yet. They get this long.
const MEMORY_MIN: Duration = Duration::from_millis(50);

impl Server {
    /// Takes an attempt's first announcement, which reached the kernel `at` that time.
    pub(super) fn open(
        &mut self,
        now: Time,
        at: Time,
        session: usize,
        announce: &Announce,
        was_granted: bool,
    ) {
        let announce = &self.believed(now, session, announce);
        let target = self.workers.find(announce.method, announce.kind == Kind::Write);
        if let Some(target) = target
            && let Some(why) = self.denial(session, target)
        {
            return self.deny(at, session, (announce, target), why);
        }
        if target.is_some_and(|target| self.ignores((now, at), target, announce)) {
            return;
        }
        target.inspect(|&target| self.watch_version(target));
        self.sweep(now, session);
        let Some(key) = self.record(at, session, announce, target) else { return };
        let request = &mut self.requests[key];
        (request.was_granted, request.was_let_in) = (was_granted, was_granted);
        request.wait = if was_granted { now - at } else { Duration::ZERO };
        let Some(target) = target.filter(|it| it.is_write == (announce.kind == Kind::Write)) else {
            return self.reject_method(key, announce.method);
        };
        if self.drain == Drain::Closed {
            return self.turn_down(key, Reason::Declined);
        }
        // A cut within a packet would lose that packet, so a prefix is taken whole or not at all.
        let is_taken = was_granted || announce.prefix <= self.prefix_bytes_max(target);
        let prefix = if is_taken { announce.prefix } else { 0 };
        let size = announce.size as usize;
        let needs_grant = prefix < announce.size;
        if counted_bytes(size, announce.is_traced) > MESSAGE_BYTES_MAX {
            self.counters.oversized += 1;
            return self.turn_down(key, Reason::Busy);
        }
        self.book_unasked(now, if was_granted { 0 } else { prefix });
        let window_bytes = self.link.window_bytes_at(announce.round_trip());
        let inbound = Inbound::new(announce.size, (prefix, announce.prefix), window_bytes);
        self.requests[key].stage = Stage::Arriving(Arriving::new(inbound));
        if announce.is_standby() {
            self.stand_by(now, key);
        } else if needs_grant && !self.may_claim(now, key) {
            self.wait_out_probation(now, key);
        } else if !self.take_room(key) {
            self.wait_for_room(now, key);
        } else if needs_grant {
            self.await_grant(now, key, target);
        } else if size == 0 {
            self.admit(now, at, key);
        }
    }

    /// Makes sure that a new read is never taken again, although it gets no record.
    pub(super) fn close_without_record(&mut self, now: Time, read: &Read) {
        self.sessions[read.session].close_without_record(read.announce.attempt);
        self.book_unasked(now, if read.was_granted { 0 } else { read.announce.prefix });
    }

    fn book_unasked(&mut self, now: Time, prefix: u32) {
        if let Some(bytes) = self.unbooked_in.add(prefix as usize + CALL_WIRE_BYTES) {
            self.link.book(now, bytes.min(self.link.window_bytes()));
        }
    }

    /// The announcement, with no longer a round trip than its sender has borne out.
    pub(super) fn believed(&mut self, now: Time, session: usize, announce: &Announce) -> Announce {
        let longest_us = short_micros(self.sessions.peer(session).round_trip_max(now));
        Announce { round_trip_us: announce.round_trip_us.min(longest_us), ..*announce }
    }

    /// Notes the load that a new request finds, and says whether to treat it as lost. Even a
    /// refusal costs about as much as a cache's answer, so what nobody waits for gets none.
    pub(super) fn ignores(
        &mut self,
        (now, at): (Time, Time),
        target: Target,
        announce: &Announce,
    ) -> bool {
        if at + announce.timeout <= now {
            self.counters.expired += 1;
            return true;
        }
        // A standby's call was counted where it first came, and in an overload must stay there.
        if announce.is_standby() {
            return self.backlog.is_present(now) || self.link.service(target).overload.is_present();
        }
        // A hedge runs only on capacity that nobody else is waiting for. So no number of callers
        // can turn a stall into an overload.
        let wait = || self.queue_wait(now, target, announce);
        if announce.kind == Kind::Hedge
            && (self.backlog.is_present(now) || wait() > self.settings.queue_target())
        {
            self.counters.hedges_ignored += 1;
            return true;
        }
        self.note_arrival(now, target, announce);
        false
    }

    /// A standby has its place among the deferred requests, but counts in no forecast, since most
    /// are cancelled. Its caller hears nothing of it but a grant.
    fn stand_by(&mut self, now: Time, key: usize) {
        self.start_afresh(key);
        self.enqueue(now, key, Class::Deferred, self.requests[key].announced_at);
    }

    fn await_grant(&mut self, now: Time, key: usize, target: Target) {
        if self.decide(now, key, State::Announced) != Verdict::Wait(Wait::Core(Class::Prompt)) {
            return self.defer(now, key);
        }
        let start_at = now + self.workers.start_in(target, Commitment::Announced);
        self.enqueue(now, key, Class::Prompt, start_at);
    }

    /// Turns a whole request into a job, if that can start in time.
    pub(super) fn admit(&mut self, now: Time, arrived_at: Time, key: usize) {
        debug_assert!(!self.requests[key].bar.is_down());
        let wait = match self.decide(now, key, State::Whole { arrived_at }) {
            Verdict::Queue { start_in, .. } => (now - arrived_at) + start_in,
            Verdict::Redirect { wait } => {
                self.requests[key].wait = wait;
                return self.turn_down(key, Reason::Deflected);
            }
            _ => return self.defer(now, key),
        };
        let request = &mut self.requests[key];
        let target = request.target();
        (request.wait, request.was_let_in) = (request.wait + wait, true);
        let (handle, announce) = (RequestHandle { key, serial: request.serial }, request.announce);
        let payload = request.arriving().inbound.take_bytes();
        let caller = self.sessions[request.session].caller();
        let ready = Ready::new(
            (handle, target, caller),
            (&announce, request.announced_at),
            payload,
            arrived_at,
        );
        self.enter(key, Stage::Running { has_handler: true });
        let claim = self.workers.claim(self.lane, target, Commitment::Committed);
        self.jobs.push_back(Job { claim, requests: [ready].into() });
        self.look_ahead(now, target);
        // Its caller would otherwise announce standbys, and one of those might run it again.
        if announce.binds_late() && !self.requests[key].was_granted {
            self.send(key, Urgency::Now);
        }
    }

    /// The most that a caller with these settings would send unasked. A longer prefix is asked for
    /// again under a grant.
    fn prefix_bytes_max(&self, target: Target) -> u32 {
        if !self.settings.grants.is_scheduled() {
            return u32::MAX;
        }
        let own = match target.is_write {
            true => self.settings.whole_write_bytes_max(),
            false => self.settings.standing_prefix_bytes(),
        };
        own.max(self.settings.packet_prefix_bytes())
    }

    /// Whether a session's table is filling up.
    fn is_crowded(&self, session: usize) -> bool {
        self.sessions[session].requests.len() >= CROWDED_REQUESTS
    }

    /// One slow call holds its session's floor down, and with it the records of all that have
    /// finished since. So a session that is filling up forgets old ones, faster than it gains new.
    fn sweep(&mut self, now: Time, session: usize) {
        for _ in 0..SWEPT_A_REQUEST {
            if !self.is_crowded(session) {
                return;
            }
            let Session { requests, swept_to, .. } = &mut self.sessions[session];
            let next = requests.older_from(*swept_to);
            *swept_to = next.map_or(0, |(attempt, _)| attempt + 1);
            let is_done = |&(_, key): &(u64, usize)| {
                self.requests[key].is_finished() && self.requests[key].told_at + MEMORY_MIN <= now
            };
            next.filter(is_done).into_iter().for_each(|(_, key)| self.forget(key));
        }
    }

    /// Makes the attempt's record, or turns it away if it may not have one.
    pub(super) fn record(
        &mut self,
        at: Time,
        session_key: usize,
        announce: &Announce,
        target: Option<Target>,
    ) -> Option<usize> {
        let (session, attempt) = (&mut self.sessions[session_key], announce.attempt);
        // The last number is never used, so that the watermark can always pass a used one.
        if session.has_forgotten(attempt) || attempt == u64::MAX {
            let was_full = session.turned_away.contains(attempt);
            let reason = if was_full { Reason::Full } else { Reason::Forgotten };
            return self.turn_away(session_key, announce, reason);
        }
        session.gaps.fill(attempt);
        self.make_record(at, session_key, announce, target)
    }

    /// The same, for an attempt that is known to have no other.
    pub(super) fn make_record(
        &mut self,
        at: Time,
        session_key: usize,
        announce: &Announce,
        target: Option<Target>,
    ) -> Option<usize> {
        let account = Account::new(self.sessions[session_key].peer, target);
        let has_room = self.sessions.peers.has_room(account, Table::Records, 1);
        let (session, attempt) = (&mut self.sessions[session_key], announce.attempt);
        if !has_room {
            session.forgotten_before = session.forgotten_before.max(attempt + 1);
            if announce.kind == Kind::Write {
                session.turned_away.insert(attempt);
            }
            self.counters.turned_away += 1;
            target.inspect(|&it| self.shedder.note_loss(at, it, announce.timeout));
            return self.turn_away(session_key, announce, Reason::Full);
        }
        let forget_at = at + announce.timeout.clamp(MEMORY_MIN, TIMEOUT_MAX);
        self.next_serial += 1;
        let key = self.requests.insert(Request {
            session: session_key,
            serial: self.next_serial,
            announce: *announce,
            announced_at: at,
            target,
            load: target.map_or(0, |it| self.shedder.load(it)),
            was_granted: false,
            was_let_in: false,
            is_lost: false,
            wait: Duration::ZERO,
            is_timed: false,
            forget_at,
            account,
            held_bytes: 0,
            table: Table::Bytes,
            room_bytes: announce.size as usize,
            is_sending: false,
            told_at: Time::ZERO,
            notice_of_delay: None,
            bar: Bar::default(),
            tail: <_>::default(),
            stage: Stage::Refused(Reason::Busy),
        });
        self.sessions[session_key].requests.insert(attempt, key);
        self.sessions.peers.charge(account, Table::Records, 0, 1);
        self.set_timer(key, at + TEND_EVERY);
        Some(key)
    }

    /// Refuses an attempt that has no record, as `Full` or `Forgotten`. A whole page, or the probes
    /// of one, can be read between two sends, and each of its calls needs its refusal.
    fn turn_away(&mut self, key: usize, announce: &Announce, reason: Reason) -> Option<usize> {
        let (session, attempt) = (&mut self.sessions[key], announce.attempt);
        // A write or a short header names this incarnation. Any other may be a copy from a forged
        // source, which must not draw a flood.
        if announce.kind == Kind::Write || session.header.is_short {
            let owed = match reason {
                Reason::Full => &mut session.owed_full,
                _ => &mut session.owed_forgotten,
            };
            self.counters.unanswered += u64::from(owed.insert(attempt));
        } else if session.words.len() < TURNED_AWAY_MAX {
            session.words.push(Frame::refusal(attempt, reason));
        } else {
            self.counters.unanswered += 1;
        }
        self.outbox.send(key, Urgency::Now);
        None
    }

    fn reject_method(&mut self, key: usize, method: MethodId) {
        if !self.sessions.peers.has_room(self.requests[key].account, Table::Bytes, 1) {
            self.counters.turned_away += 1;
            return self.turn_down(key, Reason::Full);
        }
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
