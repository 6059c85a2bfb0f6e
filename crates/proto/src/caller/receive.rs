//! What each of a server's frames does.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::attempt::{Attempt, Terms};
use super::lessons::Lesson;
use super::path_mtu::Verdict;
use super::tail::TailPlace;
use super::{Caller, Ending};
use crate::credit::Cutoffs;
use crate::message::{Inbound, Piece, unscheduled_bytes};
use crate::tuning::TEND_EVERY;
use crate::wire::{self, Direction, Frame, Reason, Report};
use crate::{MESSAGE_BYTES_MAX, MethodId, Status, Time};

/// The server is told at once that it may free a response larger than this.
pub(super) const LARGE_RESPONSE_BYTES: usize = 64 << 10;

impl<T> Caller<T> {
    pub(super) fn receive(&mut self, now: Time, datagram: &[u8]) -> Option<()> {
        let (header, mut frames) = wire::open(datagram, Direction::ToCaller)?;
        if !self.settings.versions.contains(header.version) {
            return None;
        }
        // Our incarnation is a nonce: whoever echoes it has heard from this very session. The same
        // goes for the server's that has answered it.
        let key = self.sessions.find(header.caller).filter(|_| header.server != 0)?;
        let session = &mut self.sessions[key];
        // The nonce is in clear, so any workload that sees our datagrams could echo it.
        if session.callees.is_some_and(|it| !it.admit(session.header.server, header.server)) {
            return None;
        }
        if session.is_bound() && session.header.server != header.server {
            // Anything else answers a first contact, and may be a recording from an earlier life.
            let is_aside = |frame: &Frame| matches!(frame, Frame::Reset {} | Frame::Stalled { .. });
            if let (Frame::Stalled { number }, _) = frames.find(|(frame, _)| is_aside(frame))? {
                self.on_stalled(now, key, number.into());
                return Some(());
            }
            session.route.note_heard();
            session.route.version.store(header.version, Relaxed);
            self.on_reset(now, key);
            return Some(());
        }
        let (lost_before, was_absent) = (session.lost(), session.was_absent(now));
        if !session.seen.is_first(header.number) {
            self.counters.replayed += 1;
            return Some(());
        }
        let has_held_back = now >= session.unsure_from();
        (session.heard_at, session.unanswered_grant_at) = (now, Time::NEVER);
        session.route.note_heard();
        if !session.is_bound() {
            session.header.version = header.version;
            session.route.version.store(header.version, Relaxed);
            session.route.lanes.store(header.own_lane.max(1), Relaxed);
            self.sessions.bind(key, header.server);
        }
        if has_held_back {
            self.send_held_back(key);
        }
        for (frame, bytes) in frames {
            if self.answer_in_batch(now, key, &frame, bytes) {
                continue;
            }
            if frame == (Frame::Reset {}) {
                self.on_reset(now, key);
                return Some(());
            }
            self.on_session_frame(now, key, frame, datagram.len());
            let attempts = &self.sessions[key].attempts;
            if let Some(attempt) = frame.attempt().and_then(|number| attempts.get(number)) {
                self.on_frame(now, attempt, frame, bytes);
            }
            if let Frame::Reply { attempt, .. } = frame
                && !bytes.is_empty()
                && let Some(open) = self.sessions[key].attempts.get(attempt)
            {
                let data = Frame::Data { attempt, offset: 0, length: bytes.len() as u16 };
                self.on_frame(now, open, data, bytes);
            }
        }
        self.note_losses(now, key, lost_before);
        self.note_datagram(now, key, (!was_absent).then_some(lost_before));
        self.release_parked(now, key);
        self.release_throttled(now, key);
        Some(())
    }

    fn note_losses(&mut self, now: Time, key: usize, lost_before: u32) {
        let session = &mut self.sessions[key];
        let lost = session.lost();
        if lost > lost_before {
            // That may have been about any attempt, so none can be thought to wait for its turn.
            session.newest_heard = session.next_attempt.saturating_sub(1);
        }
        if session.mtu.has_unchecked(lost) && self.watch.may_check_mtu(now, session) {
            session.mtu.note_lost(now);
        }
        if session.mtu.owes_probe(now) {
            self.sessions.ready.join(key);
        }
    }

    /// Takes what a frame says of the server and the path, even if its attempt has been given up.
    fn on_session_frame(&mut self, now: Time, key: usize, frame: Frame, datagram_bytes: usize) {
        let session = &mut self.sessions[key];
        session.newest_heard = session.newest_heard.max(frame.attempt().unwrap_or(0));
        match frame {
            // It is avoided like a dead server, until it answers a ping without saying this.
            Frame::Leaving {} => {
                session.is_leaving = true;
                session.route.note_silence(now)
            }
            Frame::Cutoff { service, calls, partial_pages } => {
                session.origin.note_cutoff(now);
                session.route.note_cutoffs(now, service, Cutoffs { calls, partial_pages })
            }
            Frame::Pong { echo } => self.on_pong(now, key, echo),
            Frame::MaxDatagram { bytes } => session.mtu.limit_to(bytes),
            Frame::Lost { datagrams } => session.lost_on_the_way_out = datagrams,
            Frame::MtuEcho { round } => {
                let lost = session.lost();
                let verdict = session.mtu.on_echo(now, round, datagram_bytes, lost);
                self.on_mtu_verdict(now, key, verdict);
            }
            Frame::Followers { attempt, count, recalled } => {
                self.on_tail(now, (key, attempt), count, recalled)
            }
            // The server still holds memory for it, so the word of its end may have been lost.
            Frame::Reply { attempt, .. } | Frame::Grant { attempt, .. }
                if session.attempts.get(attempt).is_none() =>
            {
                session.acknowledge(attempt);
                // A server that speaks and counts as silent is leaving, and waits for this.
                if session.route.is_silent() {
                    session.owes_word = true;
                    self.sessions.ready.join(key);
                }
            }
            // An answer that comes too late is no reason to send more.
            _ if frame.attempt().is_none_or(|it| session.attempts.get(it).is_none()) => {}
            Frame::Reply { .. } | Frame::Running { .. } => session.credit.earn(2),
            Frame::Refuse { .. } | Frame::Delayed { .. } => session.credit.earn(1),
            _ => {}
        }
        if let Frame::Reply { report, .. } | Frame::Refuse { report, .. } = frame {
            self.measure(now, key, report);
        }
    }

    #[cold]
    fn on_mtu_verdict(&mut self, now: Time, key: usize, verdict: Verdict) {
        let session = &mut self.sessions[key];
        match verdict {
            Verdict::Nothing => {}
            Verdict::Lowered => {
                // A slow method's attempts would not ask for what they have lost until much later.
                let is_under_way = |it: &Attempt| it.was_announced && !it.bar.is_down();
                self.promote_session(key);
                let keys = self.sessions[key]
                    .attempts
                    .keys()
                    .filter(|&it| is_under_way(&self.attempts[it]));
                Vec::from_iter(keys).into_iter().for_each(|attempt| self.probe(now, attempt));
            }
            Verdict::Settled => {
                session.route.datagram_bytes.store(session.mtu.bytes(), Relaxed);
                // A lower size is reported with a send.
                session.owes_word |= session.mtu.has_outcome();
                self.sessions.ready.join(key);
            }
        }
    }

    /// Lets the writes go that have waited to hear who is there.
    fn send_held_back(&mut self, session: usize) {
        let keys = self.sessions[session].attempts.keys();
        for key in keys
            .filter(|&key| !self.attempts[key].was_announced && !self.attempts[key].is_throttled)
            .collect::<Vec<_>>()
        {
            self.send(key);
        }
    }

    fn on_frame(&mut self, now: Time, key: usize, frame: Frame, bytes: &[u8]) {
        if self.attempts[key].is_standby && !self.on_standby_frame(now, key, frame) {
            return;
        }
        let attempt = &mut self.attempts[key];
        let (session, method) = (attempt.session, self.calls[attempt.call].call.method);
        attempt.was_heard |= attempt.was_announced;
        if matches!(frame, Frame::Grant { .. } | Frame::Running { .. } | Frame::Reply { .. }) {
            self.release_tail(key, TailPlace::Granted);
            self.close_standbys(self.attempts[key].call);
        }
        let attempt = &mut self.attempts[key];
        match frame {
            _ if !attempt.was_announced => {}
            Frame::Grant { limit, .. } => {
                let is_empty = self.calls[attempt.call].call.payload.is_empty();
                attempt.request.grant(limit);
                attempt.owes_announce |= is_empty;
                attempt.owes_unbar = true;
                // A grant that a probe has drawn out again is no sign that data is getting through.
                if attempt.request.ready_bytes() > 0 || attempt.rounds == 0 || is_empty {
                    self.note_progress(now, key);
                    self.send(key);
                }
                self.expect_word_of_request(now, key);
            }
            // The request was there before the probe was.
            Frame::Running { .. } => (attempt.may_be_repaired, attempt.is_running) = (false, true),
            Frame::Delayed { by, .. } => self.on_delayed(now, key, by),
            Frame::Cost { cost, .. } => attempt.cost = cost,
            Frame::Barred { round, .. } => {
                // Its bytes have been dropped, so its gaps begin at the start again.
                attempt.first_gap = None;
                self.on_barred(key, round);
            }
            Frame::Resend { start, end, .. } => {
                if !attempt.has_outrun_its_probe(now, &self.sessions[session]) {
                    attempt.request.resend(start..end);
                }
                self.note_gap(now, key, start);
                self.send(key);
            }
            Frame::Reply { size, .. } if size as usize > MESSAGE_BYTES_MAX => {
                self.counters.oversized += 1;
            }
            Frame::Reply { status, size, report, .. } if attempt.response.is_none() => {
                self.note_report(now, session, method, report);
                let (call, replica) = (self.attempts[key].call, self.attempts[key].replica);
                if status == Status::UnknownMethod && self.calls[call].passes_over(replica) {
                    return self.on_refusal(now, key, Reason::Declined, report);
                }
                self.on_reply(now, key, (status, size), report);
            }
            Frame::Data { offset, .. } => {
                let link = &self.calls[attempt.call].call.replicas.origin.link;
                match attempt.response.as_mut().map(|(_, it)| it.insert(offset, bytes, link)) {
                    Some(Piece::New) => self.on_response_progress(now, key),
                    Some(Piece::Stray) => self.counters.stray_pieces += 1,
                    Some(Piece::Repeated) => {}
                    None => attempt.keep_early_piece(offset, bytes),
                }
            }
            Frame::Refuse { reason, report, .. } => {
                self.note_report(now, session, method, report);
                self.on_refusal(now, key, reason, report);
            }
            _ => {}
        }
    }

    /// The attempt has its place in a queue there, and neither a probe nor a hedge would help.
    fn on_delayed(&mut self, now: Time, key: usize, by: Duration) {
        let attempt = &mut self.attempts[key];
        let (call, open) = (attempt.call, &self.calls[attempt.call]);
        let time_left = open.call.deadline - now;
        attempt.delayed_until = Some((now + by).min(open.call.deadline - open.call.margin()));
        let wants_standbys = attempt.binds_late && !attempt.is_hedge;
        // The server may die, so it is looked at again while there is time to go elsewhere.
        self.note_progress(now + by.min(time_left / 2).min(TEND_EVERY), key);
        if wants_standbys {
            self.open_standbys(now, call);
        }
    }

    pub(super) fn note_report(&self, now: Time, session: usize, method: MethodId, report: Report) {
        // Any wait takes a little off the budget, which is not worth remembering.
        let is_cut = 8 * u32::from(report.prefix_bytes) < 7 * self.settings.standing_prefix_bytes();
        let prefix_bytes = if is_cut { report.prefix_bytes } else { 0 };
        if report != Report::NONE {
            // Standbys share long calls out, and each of those makes a queue that says little.
            let is_long = !self.sessions[session].origin.estimate(method).cost().is_zero();
            let load = if is_long { 0 } else { report.load };
            let report = Report { prefix_bytes, load, ..report };
            self.sessions[session].route.note_report(now, method.service, report);
        }
    }

    /// `silence` is the time since the attempt last made progress, if that says anything of its
    /// server.
    pub(super) fn learn_from_reply(
        &mut self,
        now: Time,
        (terms, method): (&Terms, MethodId),
        (size, report): (u32, Report),
        silence: Option<Duration>,
    ) {
        let origin = &self.sessions[terms.session].origin;
        let (estimate, window_bytes) = (origin.estimate(method), self.settings.window_bytes());
        // The path's jitter is part of the silence, since the timeout has only its mean. That is
        // the mean from before this response, which would otherwise hide its own lateness.
        if let Some(silence) = silence.filter(|&it| it > terms.timeout) {
            estimate.learn_lateness(silence - terms.path, terms.timeout - terms.path);
        }
        // A larger size counts once it has all come, or a broken server could have calls held.
        let is_sized = size <= window_bytes;
        let lesson = Lesson {
            responses: 1,
            waits: Duration::from_micros(report.wait_us.into()),
            on_time: silence.is_some_and(|it| it <= terms.timeout).into(),
            sized: is_sized.into(),
            bytes: if is_sized { size } else { 0 },
        };
        self.lessons.add(estimate, lesson);
        let first = unscheduled_bytes(size, terms.first_grant_bytes);
        if first as usize > self.settings.mtu
            && let Some(bytes) = self.unbooked_received.add(first.min(window_bytes) as usize)
        {
            origin.link.book(now, bytes);
        }
    }

    fn on_reply(&mut self, now: Time, key: usize, (status, size): (Status, u32), report: Report) {
        let Attempt { call, terms, progress_at, may_be_repaired, cost, .. } = self.attempts[key];
        let (method, silence) = (self.calls[call].call.method, now - progress_at);
        let silence = (!may_be_repaired).then_some(silence);
        self.learn_from_reply(now, (&terms, method), (size, report), silence);
        let (attempt, origin) = (&mut self.attempts[key], &self.sessions[terms.session].origin);
        origin.estimate(method).learn_cost(cost);
        origin.estimate(method).release(&mut attempt.terms.reserved_bytes);
        let first = unscheduled_bytes(size, terms.first_grant_bytes);
        let (link, round_trip) = (&origin.link, self.sessions.round_trip(terms.session));
        let window = link.window_bytes_at(round_trip);
        (attempt.replied_at, attempt.flight) = (now, None);
        // The handler has ended, so its time explains no further silence.
        attempt.terms.timeout = terms.short_timeout();
        let mut inbound = Inbound::new(size, (first, first), window);
        for (offset, piece) in std::mem::take(&mut attempt.early_pieces) {
            inbound.insert(offset, &piece, link);
        }
        attempt.response = Some((status, inbound));
        self.on_response_progress(now, key);
    }

    fn on_response_progress(&mut self, now: Time, key: usize) {
        self.note_progress(now, key);
        let attempt = &mut self.attempts[key];
        let (status, inbound) = attempt.response.as_mut().expect("a response has begun");
        if inbound.is_whole() {
            let (status, body) = (*status, inbound.take_bytes());
            let attempt = self.close_attempt(key);
            let call = &self.calls[attempt.call].call;
            if body.len() > call.replicas.origin.link.window_bytes() as usize {
                call.replicas.origin.estimate(call.method).learn_size(body.len(), 1);
            }
            if body.len() > attempt.first_grant_bytes as usize {
                self.sessions[attempt.session].probation.note_delivery();
            }
            if body.len() > LARGE_RESPONSE_BYTES {
                self.sessions[attempt.session].cancel(attempt.number);
                self.sessions.ready.join(attempt.session);
            } else {
                self.sessions[attempt.session].acknowledge(attempt.number);
            }
            return self.end(attempt.call, Ending::Response(status, body));
        }
        let link = &self.calls[attempt.call].call.replicas.origin.link;
        if inbound.wants_grant(link) {
            self.enqueue(now, key);
        }
        self.renew_lease(now, key);
    }
}
