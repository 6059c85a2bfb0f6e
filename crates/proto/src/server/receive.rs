//! What each of a caller's frames does.

use std::time::Duration;

use super::Server;
use super::outflow::Clearance;
use super::request::{Answered, Stage};
use super::session::Lookup;
use crate::message::Piece;
use crate::wire::{self, Announce, Direction, Frame, Kind, Reason};
use crate::{Arrival, Time};

/// Of the longest wait for a core. A lower one ends a backlog sooner, but loses more reads that
/// could still have run.
const STALE_WAIT_PERCENT: u32 = 50;

impl Server {
    pub(super) fn receive(&mut self, now: Time, arrival: Arrival, datagram: &[u8]) -> Option<()> {
        let (header, frames) = wire::open(datagram, Direction::ToServer)?;
        let session = match self.sessions.look_up(now, &header, arrival, &mut self.random) {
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
            match frame {
                // A write must name this incarnation, or a copy could run again after a restart.
                Frame::Announce { announce } | Frame::AnnounceTraced { announce }
                    if announce.kind == Kind::Write && header.server == 0 => {}
                Frame::Announce { announce } | Frame::AnnounceTraced { announce } => {
                    let is_traced = matches!(frame, Frame::AnnounceTraced { .. });
                    self.on_announce(now, arrival, session, &announce, is_traced);
                }
                Frame::Floor { attempt } => self.on_floor(session, attempt),
                Frame::Ping {} => self.pong(session),
                _ => _ = self.on_request_frame(now, arrival, session, frame, bytes),
            }
        }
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
        let key = self.sessions[session].requests.get(frame.attempt()?)?;
        match (frame, &mut self.requests[key].stage) {
            (Frame::Data { offset, .. }, Stage::Arriving(arriving)) => {
                let piece = arriving.inbound.insert(offset, bytes, &self.link);
                if piece != Piece::New {
                    self.counters.stray_pieces += u64::from(piece == Piece::Stray);
                    return None;
                }
                let is_whole = arriving.inbound.is_whole();
                self.note_progress(now, key);
                if is_whole {
                    self.admit(now, arrival.at, key);
                }
            }
            (Frame::Grant { limit, .. }, Stage::Answered(answered)) => {
                answered.outbound.grant(limit);
                self.send(key);
            }
            (Frame::Resend { start, end, .. }, Stage::Answered(answered)) => {
                answered.outbound.resend(start..end);
                self.send(key);
            }
            (Frame::Cancel { .. }, _) => self.discard(key, Reason::Forgotten),
            _ => {}
        }
        Some(())
    }

    fn on_announce(
        &mut self,
        now: Time,
        arrival: Arrival,
        session: usize,
        announce: &Announce,
        is_traced: bool,
    ) {
        if self.stale_reads.drops(now, self.is_stale_read(now - arrival.at, announce)) {
            self.counters.stale_reads += 1;
            return;
        }
        match self.sessions[session].requests.get(announce.attempt) {
            Some(key) => self.on_probe(now, arrival.at, key),
            None if announce.attempt < self.sessions[session].floor => {}
            None => self.open(now, arrival.at, session, announce, is_traced),
        }
    }

    fn is_stale_read(&self, waited: Duration, announce: &Announce) -> bool {
        waited > self.settings.core_wait_max * STALE_WAIT_PERCENT / 100
            && announce.kind != Kind::Write
            && announce.prefix >= announce.size
    }

    /// A repeated announcement asks for whatever its caller has missed.
    fn on_probe(&mut self, now: Time, arrived_at: Time, key: usize) {
        let has_crossed = arrived_at < self.requests[key].told_at;
        match &mut self.requests[key].stage {
            // It waited here while the answer left. A server that is behind has many of these,
            // and to answer each again would keep it behind.
            Stage::Answered(_) | Stage::Refused(_) if has_crossed => {}
            Stage::Answered(Answered { clearance: Clearance::Waiting(_), .. }) => {
                self.pong(self.requests[key].session);
            }
            Stage::Arriving(arriving) => {
                arriving.inbound.ask_again();
                if arriving.inbound.holds_credit() {
                    self.send(key);
                } else {
                    self.pong(self.requests[key].session);
                    self.join_line(now, key);
                }
            }
            Stage::Answered(answered) => {
                answered.owes_reply = true;
                answered.outbound.resend(0..u32::MAX);
                self.send(key);
            }
            Stage::Running | Stage::Refused(_) => self.send(key),
        }
    }

    fn on_floor(&mut self, session: usize, floor: u64) {
        self.sessions[session].floor = self.sessions[session].floor.max(floor);
        while let Some((_, key)) =
            self.sessions[session].requests.oldest().filter(|&(attempt, _)| attempt < floor)
        {
            self.forget(key);
        }
    }

    fn pong(&mut self, session: usize) {
        self.sessions[session].owes_pong = true;
        self.sessions.ready.join(session);
    }
}
