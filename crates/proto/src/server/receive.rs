//! What each of a caller's frames does.

use super::Server;
use super::outbox::Urgency;
use super::reads::Read;
use super::request::{Answered, Request, Stage};
use super::session::Lookup;
use crate::credit::{Class, Clearance};
use crate::message::{Bar, Piece};
use crate::wire::{self, Announce, Direction, Frame, Header, Kind, Reason, is_version_query};
use crate::{Arrival, Time};

impl Server {
    pub(super) fn receive(&mut self, now: Time, arrival: Arrival, datagram: &[u8]) -> Option<()> {
        let (header, frames) = wire::open(datagram, Direction::ToServer)?;
        let lanes = self.link.lanes() as u8;
        if !self.settings.versions.contains(header.version) {
            if !is_version_query(datagram) {
                let version = self.settings.versions.nearest_to(header.version);
                let from = (&Header { version, ..header }, arrival);
                self.counters.unanswered +=
                    u64::from(!self.sessions.reset(from, lanes, &mut self.random));
            }
            return None;
        }
        let (from, sends) = ((&header, arrival), (&self.replies, &mut self.outbox));
        let session = match self.sessions.look_up(now, from, lanes, sends, &mut self.random) {
            Lookup::Found(session) => session,
            Lookup::Replayed => {
                self.counters.replayed += 1;
                return Some(());
            }
            Lookup::Stale { is_reset } => {
                self.counters.unanswered += u64::from(!is_reset);
                return None;
            }
            Lookup::Full => {
                self.counters.turned_away += 1;
                return None;
            }
        };
        for (frame, bytes) in frames {
            if !matches!(frame, Frame::Announce { .. }) {
                self.fit_claims();
            }
            match frame {
                // A write must name this incarnation, or a copy could run again after a restart.
                Frame::Announce { announce }
                    if announce.kind == Kind::Write && header.server == 0 => {}
                Frame::Announce { announce } => {
                    self.on_announce((now, arrival), session, &announce, bytes)
                }
                Frame::Note { size, offset, .. } => {
                    let place = (size.into(), offset.into());
                    self.on_note((now, arrival.at), (session, &header), place, bytes);
                }
                Frame::Floor { attempt } => self.on_floor(session, attempt),
                Frame::Ping { sent_at } => {
                    self.pong(now, session, sent_at);
                    if header.server == 0 {
                        // A write waits for this answer.
                        self.outbox.send(session, Urgency::Now);
                    }
                }
                Frame::MaxDatagram { bytes } => {
                    self.sessions[session].mtu.note_asked(header.number, bytes)
                }
                // A session's version is that of its first answer, for good.
                Frame::MaxVersion { version } if self.sessions[session].header.number == 0 => {
                    self.sessions[session].header.version =
                        self.settings.versions.nearest_to(version);
                }
                // An overload makes every caller probe at once, and each echo draws more probes.
                Frame::MtuProbe { round }
                    if self.backlog.is_over(now, self.settings.queue_target()) =>
                {
                    self.sessions[session].mtu.pass_over(round, datagram.len());
                }
                Frame::MtuProbe { round } => {
                    self.sessions[session].mtu.note_probe(round, datagram.len());
                    self.outbox.send(session, Urgency::InSpareTime(now));
                }
                _ => _ = self.on_request_frame(now, arrival, session, frame, bytes),
            }
        }
        self.fit_claims();
        self.sessions.trim_if_large(now, session);
        Some(())
    }

    fn on_request_frame(
        &mut self,
        now: Time,
        arrival: Arrival,
        session: usize,
        frame: Frame,
        bytes: &[u8],
    ) -> Option<()> {
        let attempt = frame.attempt()?;
        let Some(key) = self.sessions[session].requests.get(attempt) else {
            self.on_unknown_attempt(now, session, attempt, frame);
            return None;
        };
        match frame {
            Frame::Unbar { round, .. } => self.requests[key].bar.note_lifted(round),
            Frame::Data { .. } if self.requests[key].bar.is_down() => return None,
            _ => {}
        }
        let target = self.requests[key].target;
        match (frame, &mut self.requests[key].stage) {
            (Frame::Data { offset, .. }, Stage::Arriving(arriving)) => {
                let room = |size| self.workers.buffer_for(target?, size);
                let piece = arriving.inbound.insert_with(offset, bytes, &self.link, room);
                if piece != Piece::New {
                    // The bytes that follow a deferred announcement are dropped on purpose.
                    let is_deferred = matches!(arriving.place, Some((Class::Deferred, _)));
                    self.counters.stray_pieces += u64::from(piece == Piece::Stray && !is_deferred);
                    return None;
                }
                let is_whole = arriving.inbound.is_whole();
                self.note_progress(now, key, bytes.len() as u32);
                if is_whole && !self.give_up_record((now, arrival.at), key) {
                    self.admit(now, arrival.at, key);
                }
            }
            (Frame::Grant { limit, .. }, Stage::Answered(answered)) => {
                answered.outbound.grant(limit);
                self.send(key, Urgency::Now);
            }
            (Frame::Resend { start, end, .. }, Stage::Answered(answered)) => {
                answered.outbound.resend(start..end);
                self.send(key, Urgency::Now);
            }
            // Under heavy loss the record stays, since the watermark might pass a lost attempt.
            (Frame::Cancel { .. }, _) if self.sessions[session].gaps.are_many() => {
                self.discard(key, Reason::Forgotten)
            }
            (Frame::Cancel { .. }, _) => self.forget(key),
            _ => {}
        }
        Some(())
    }

    fn on_unknown_attempt(&mut self, now: Time, key: usize, attempt: u64, frame: Frame) {
        let session = &mut self.sessions[key];
        match frame {
            Frame::Cancel { .. } if session.gaps.contains(attempt) => session.gaps.fill(attempt),
            Frame::Cancel { .. } => self.give_up_reads(key, attempt..=attempt),
            // Its caller has a part of a response that is gone, and would ask until its deadline.
            Frame::Grant { .. } if attempt >= session.floor && session.has_forgotten(attempt) => {
                self.report_forgotten(now, key, attempt);
            }
            _ => {}
        }
    }

    /// Takes an announcement, and the first `bytes` of its request.
    fn on_announce(
        &mut self,
        (now, arrival): (Time, Arrival),
        session: usize,
        announce: &Announce,
        bytes: &[u8],
    ) {
        if self.sessions[session].is_new(announce.attempt) {
            if self.on_new_attempt((now, arrival.at), session, announce, bytes) {
                return;
            }
        } else {
            self.fit_claims();
            match self.sessions[session].requests.get(announce.attempt) {
                Some(key) => self.on_probe(now, arrival.at, key),
                None if announce.attempt < self.sessions[session].floor => {}
                None if self.remind_of_tail(session, announce.attempt) => {}
                None if announce.kind != Kind::Write => {
                    self.on_probe_of_read((now, arrival.at), session, announce)
                }
                None => self.open(now, arrival.at, session, announce, false),
            }
        }
        if !bytes.is_empty() {
            let (attempt, length) = (announce.attempt, bytes.len() as u16);
            let data = Frame::Data { attempt, offset: 0, length };
            self.on_request_frame(now, arrival, session, data, bytes);
        }
    }

    /// Returns whether it needs no record.
    fn on_new_attempt(
        &mut self,
        (now, at): (Time, Time),
        session: usize,
        new: &Announce,
        bytes: &[u8],
    ) -> bool {
        let (mut announce, mut announced_at) = (*new, at);
        let age = self.take_granted_tail(at, session, new).filter(|_| self.is_batched(new));
        // A tail's call is dated from when it first came. Its deadline and the echo of its caller's
        // clock stay as they are. An empty request would be admitted by that earlier time.
        if let Some(age) = age.filter(|_| new.size > 0) {
            announce.sent_at = new.sent_at.wrapping_sub((Time::ZERO + age).stamp());
            (announce.timeout, announced_at) = (new.timeout + age, at - age);
        }
        let (was_granted, wait, bar) = (age.is_some(), at - announced_at, Bar::default());
        if new.kind != Kind::Write
            && let Some(target) = self.workers.find(new.method, false)
            && self.denial(session, target).is_none()
        {
            let read = Read { session, announce, announced_at, target, was_granted, wait, bar };
            if self.join_tail(now, &read) || self.open_read((now, at), read, bytes) {
                return true;
            }
        }
        self.fit_claims();
        self.open(now, announced_at, session, &announce, was_granted);
        false
    }

    /// A repeated announcement asks for whatever its caller has missed.
    fn on_probe(&mut self, now: Time, arrived_at: Time, key: usize) {
        let Request { session, told_at, announce, .. } = self.requests[key];
        if let Stage::Arriving(arriving) = &self.requests[key].stage
            && arriving.has_grant()
            && arriving.inbound.is_whole()
            && !self.requests[key].bar.is_down()
        {
            // An empty request has no bytes to send again, so it answers its grant in this way.
            return self.admit(now, arrived_at, key);
        }
        // A lane that is behind has many probes that are out of date, and to answer each would keep
        // it behind. So is a probe that crossed its answer.
        if self.backlog.is_present(now) || arrived_at < told_at + announce.round_trip() {
            return;
        }
        match &mut self.requests[key].stage {
            Stage::Answered(Answered { clearance: Clearance::Waiting, .. }) => {
                self.answer_with_notice(now, key)
            }
            Stage::Aside { .. } => {
                self.answer_with_notice(now, key);
                self.review_aside(now, key);
            }
            Stage::Arriving(arriving) if arriving.place.is_some() && !arriving.has_grant() => {
                self.answer_with_notice(now, key)
            }
            Stage::Arriving(arriving) => {
                arriving.inbound.ask_again();
                if arriving.inbound.holds_credit() {
                    self.send(key, Urgency::Now);
                } else {
                    self.pong(now, session, announce.sent_at);
                    self.requeue(now, key);
                }
            }
            Stage::Answered(answered) => {
                answered.owes_reply = true;
                answered.outbound.resend(0..u32::MAX);
                self.send(key, Urgency::Now);
            }
            Stage::Running { .. } | Stage::Refused(_) => self.tell(now, key),
        }
    }

    fn on_floor(&mut self, session: usize, floor: u64) {
        if floor > self.sessions[session].floor {
            self.give_up_reads(session, ..floor);
        }
        self.sessions[session].floor = self.sessions[session].floor.max(floor);
        self.sessions[session].gaps.raise_floor(floor);
        while let Some((_, key)) =
            self.sessions[session].requests.oldest().filter(|&(attempt, _)| attempt < floor)
        {
            self.forget(key);
        }
    }

    fn answer_with_notice(&mut self, now: Time, key: usize) {
        self.give_notice(now, key, self.requests[key].granted_by());
        self.tell(now, key);
    }

    /// A pong lets its caller send more, so a lane that is behind sends none.
    pub(super) fn pong(&mut self, now: Time, session: usize, echo: u16) {
        self.sessions[session].owes_pong = Some(echo);
        self.outbox.send(session, Urgency::InSpareTime(now));
    }
}
