//! What each of a server's frames does.

use std::time::Duration;

use super::{Caller, Ending};
use crate::message::{Inbound, Piece};
use crate::wire::{self, Direction, Frame, Reason, Report};
use crate::{MESSAGE_BYTES_MAX, Status, Time};

/// A refusal counts against its replica at least as much as a queue this long.
const REFUSAL_START_US: u16 = 1000;

/// The server is told at once that it may free a response larger than this.
const LARGE_RESPONSE_BYTES: usize = 64 << 10;

impl<T> Caller<T> {
    pub(super) fn receive(&mut self, now: Time, datagram: &[u8]) -> Option<()> {
        let (header, mut frames) = wire::open(datagram, Direction::ToCaller)?;
        // Our incarnation is a nonce: whoever echoes it has heard from this very session.
        let key = self.sessions.find(header.caller).filter(|_| header.server != 0)?;
        let session = &mut self.sessions[key];
        if session.is_bound() && session.header.server != header.server {
            // Anything else answers a first contact, and may be a recording from an earlier life.
            frames.find(|(frame, _)| *frame == Frame::Reset {})?;
            session.route.note_heard();
            self.on_reset(now, key);
            return Some(());
        }
        if !session.seen.is_first(header.number) {
            self.counters.replayed += 1;
            return Some(());
        }
        session.heard_at = now;
        session.route.note_heard();
        if !session.is_bound() {
            self.bind(key, header.server);
        }
        for (frame, bytes) in frames {
            if frame == (Frame::Reset {}) {
                self.on_reset(now, key);
                break;
            }
            if frame == (Frame::Leaving {}) {
                // It is avoided like a dead server, until it answers a ping without saying this.
                self.sessions[key].route.note_silence(now);
            }
            let attempts = &self.sessions[key].attempts;
            if let Some(attempt) = frame.attempt().and_then(|number| attempts.get(number)) {
                self.on_frame(now, attempt, frame, bytes);
            } else if matches!(frame, Frame::Reply { .. }) {
                self.sessions[key].backoff.note_answer(false);
            }
        }
        Some(())
    }

    /// Ties a session to the incarnation that first answered it, which lets its writes go.
    fn bind(&mut self, session: usize, server: u128) {
        self.sessions[session].header.server = server;
        let keys = self.sessions[session].attempts.keys();
        for key in keys.filter(|&key| !self.attempts[key].was_announced).collect::<Vec<_>>() {
            self.send(key);
        }
    }

    fn on_frame(&mut self, now: Time, key: usize, frame: Frame, bytes: &[u8]) {
        let attempt = &mut self.attempts[key];
        match frame {
            _ if !attempt.was_announced => {}
            Frame::Grant { limit, .. } => {
                if let bytes @ 1.. = attempt.request.grant(limit) {
                    self.send_granted(now, key, bytes);
                }
            }
            // The request was there before the probe was.
            Frame::Running { .. } => attempt.may_be_repaired = false,
            // Its response is waiting for the server's link, which a hedge would only fill.
            Frame::Delayed { by, .. } => {
                // Its response is not on its way, and must not hold back calls to other servers.
                let origin = &self.calls[attempt.call].call.replicas.origin;
                origin.release_first_grant(&mut attempt.first_grant);
                let time_left = self.calls[attempt.call].call.deadline - now;
                attempt.note_progress(now + by.min(time_left / 2));
            }
            Frame::Resend { start, end, .. } => {
                attempt.request.resend(start..end);
                self.note_gap(now, key, start);
                self.send(key);
            }
            Frame::Reply { size, .. } if size as usize > MESSAGE_BYTES_MAX => {
                self.counters.oversized += 1;
            }
            Frame::Reply { status, size, report, .. } if attempt.response.is_none() => {
                self.note_report(now, key, report, None);
                self.on_reply(now, key, status, size);
            }
            Frame::Data { offset, .. } => {
                let link = &self.calls[attempt.call].call.replicas.origin.link;
                match attempt.response.as_mut().map(|(_, it)| it.insert(offset, bytes, link)) {
                    Some(Piece::New) => self.on_response_progress(now, key),
                    Some(Piece::Stray) => self.counters.stray_pieces += 1,
                    Some(Piece::Repeated) | None => {}
                }
            }
            Frame::Refuse { reason, retry_after, report, .. } => {
                self.note_report(now, key, report, Some(reason));
                self.on_refusal(now, key, reason, retry_after);
            }
            _ => {}
        }
    }

    fn note_report(&self, now: Time, key: usize, mut report: Report, refusal: Option<Reason>) {
        let attempt = &self.attempts[key];
        let call = &self.calls[attempt.call].call;
        let start = Duration::from_micros(report.start_us.into());
        let wait_share = start.div_duration_f32(self.settings.core_wait_max);
        let unless_busy = (refusal != Some(Reason::Busy)).then_some(wait_share);
        call.replicas.origin.note_report(now, call.method, unless_busy);
        if refusal.is_some_and(|reason| reason != Reason::Deflected) {
            report.start_us = report.start_us.max(REFUSAL_START_US);
        }
        self.sessions[attempt.session].route.note_report(now, call.method.service, report);
    }

    fn on_reply(&mut self, now: Time, key: usize, status: Status, size: u32) {
        let attempt = &mut self.attempts[key];
        let call = &self.calls[attempt.call].call;
        let origin = &call.replicas.origin;
        origin.learn_size(call.method, size);
        let waited = now - attempt.progress_at;
        self.sessions[attempt.session].backoff.note_answer(waited <= attempt.patience);
        origin.learn_quickest(call.method, waited, attempt.patience);
        if !attempt.may_be_repaired {
            origin.learn_wait(call.method, waited, attempt.patience);
        }
        origin.release_first_grant(&mut attempt.first_grant);
        if size as usize > self.settings.mtu {
            origin.link.book_unscheduled(now, size.min(attempt.first_grant.bytes));
        }
        attempt.response = Some((status, Inbound::new(size, attempt.first_grant.bytes)));
        self.on_response_progress(now, key);
    }

    fn on_response_progress(&mut self, now: Time, key: usize) {
        self.note_progress(now, key);
        let attempt = &mut self.attempts[key];
        let (status, inbound) = attempt.response.as_mut().expect("a response has begun");
        if inbound.is_whole() {
            let (status, body) = (*status, inbound.take_bytes());
            let attempt = self.close_attempt(key);
            if body.len() > attempt.first_grant.bytes as usize {
                self.sessions[attempt.session].probation.note_granted_message_whole();
            }
            if body.len() > LARGE_RESPONSE_BYTES {
                self.sessions[attempt.session].cancel(attempt.number);
                self.sessions.ready.join(attempt.session);
            }
            return self.end(attempt.call, Ending::Response(status, body));
        }
        let link = &self.calls[attempt.call].call.replicas.origin.link;
        if !inbound.is_all_granted() && inbound.credit_wanted(link) > 0 {
            self.join_line(now, key);
        }
    }
}
