//! Puts all that is owed to one server into one send.

use std::time::Duration;

use super::attempt::Attempt;
use super::call::OpenCall;
use super::fence::Flight;
use super::{Call, Caller};
use crate::credit::{Clearance, Message};
use crate::wire::{DATAGRAM_BYTES_DEFAULT, Frame, Kind, Packer, short_micros};
use crate::{Time, Transmit};

impl<T> Caller<T> {
    pub(super) fn pack(&mut self, now: Time, transmit: &mut Transmit) -> bool {
        while let Some(session) = self.sessions.ready.next() {
            if self.sessions[session].may_have_lost_its_key(now, &self.settings) {
                self.on_reset(now, session);
                continue;
            }
            transmit.callees = self.sessions[session].callees;
            self.hold_back_granted_bytes(now, session);
            if self.sessions[session].has_something_to_say() {
                self.pack_session(now, session, transmit);
                return true;
            }
            if self.sessions[session].mtu.owes_probe(now) {
                self.pack_mtu_probe(now, session, transmit);
                return true;
            }
        }
        false
    }

    /// A probe has a send to itself. A virtual link may pass or drop a segmented send as a whole,
    /// whatever the size of its datagrams.
    #[cold]
    fn pack_mtu_probe(&mut self, now: Time, key: usize, transmit: &mut Transmit) {
        let session = &mut self.sessions[key];
        let (bytes, (round, padded_bytes)) = (session.mtu.bytes(), session.mtu.take_probe(now));
        let path = session.path;
        let mut packer =
            Packer::new(transmit, &mut session.header, path, padded_bytes.unwrap_or(bytes));
        packer.frame(Frame::MaxDatagram { bytes });
        packer.frame(Frame::MtuProbe { round });
        self.counters.mtu_probes += 1;
        if padded_bytes.is_some() {
            packer.pad();
        }
        packer.finish();
        if session.mtu.owes_probe(now) {
            self.sessions.ready.join(key);
        }
    }

    /// A hundred servers can grant a page's large requests at once. Those wait in the send queue,
    /// or they would hold up every small request and grant behind them on the link.
    fn hold_back_granted_bytes(&mut self, now: Time, session: usize) {
        let (session, mut ahead_bytes) = (&mut self.sessions[session], 0);
        session.sending.retain(|&number| {
            let Some(key) = session.attempts.get(number) else { return false };
            let attempt = &mut self.attempts[key];
            if attempt.owes_announce || attempt.response.is_some() {
                return true;
            }
            let call = &self.calls[attempt.call].call;
            let bytes = attempt.request.ready_bytes();
            let message = Message { key, service: None, bytes, ahead_bytes };
            let uplink = &call.replicas.origin.link.uplink;
            attempt.is_sending = !self.send_queue.holds(
                now,
                (message, &mut attempt.clearance),
                uplink,
                &self.settings,
            );
            if attempt.is_sending {
                ahead_bytes = ahead_bytes.saturating_add(bytes);
            }
            attempt.is_sending
        });
    }

    /// They go ahead of new calls, which are mostly of later pages. The link's queue shows them
    /// only once they have been sent, so until then no more follow.
    pub(super) fn release_requests(&mut self, now: Time) {
        let is_unsent = |it: &Attempt| it.clearance == Clearance::Given && it.is_sending;
        if now < self.send_queue.reconsider_at
            || self.attempts.get(self.released).is_some_and(is_unsent)
        {
            return;
        }
        let mut first = None;
        let mut ahead = Duration::ZERO;
        while let Some(key) = self.send_queue.release(now, &mut ahead, |key| {
            &self.calls[self.attempts[key].call].call.replicas.origin.link.uplink
        }) {
            self.released = *first.get_or_insert(key);
            self.attempts[key].clearance = Clearance::Given;
            self.note_progress(now, key);
            self.send(key);
        }
    }

    fn pack_session(&mut self, now: Time, key: usize, transmit: &mut Transmit) {
        let round_trip_us = short_micros(self.sessions.round_trip(key));
        let own_wait = self.own_wait(now);
        let session = &mut self.sessions[key];
        let (is_bound, floor, path) = (session.is_bound(), session.floor(), session.path);
        let (unsure_from, lost) = (session.unsure_from(), session.lost());
        session.burst.limit_to(session.next_attempt - floor);
        let newest = self.settings.versions.newest;
        let offers_newer = !is_bound && session.header.version < newest;
        let (bytes, is_searching) = (session.mtu.bytes(), session.mtu.is_searching());
        let mut packer = Packer::new(transmit, &mut session.header, path, bytes);
        packer.frame(Frame::Floor { attempt: floor });
        if offers_newer {
            packer.frame(Frame::MaxVersion { version: newest });
        }
        if !is_bound && bytes != DATAGRAM_BYTES_DEFAULT || is_searching {
            packer.frame(Frame::MaxDatagram { bytes });
        }
        pack_cancels(&mut session.cancels, floor, &mut packer);
        let note_sent = |open: &mut OpenCall<T>| {
            if !std::mem::replace(&mut open.was_sent, true) {
                session.burst.introduce(&mut open.call);
                open.call.note_own_wait(now, own_wait);
            }
        };
        let mut has_slow_request = false;
        session.unsent_batch.take_if(|&mut batch| {
            self.batches.pack((now, batch), &mut self.calls, &mut packer, |open, terms| {
                note_sent(open);
                has_slow_request |= terms.is_slow_for(&open.call);
                Frame::Announce { announce: terms.announce((now, round_trip_us), &open.call) }
            })
        });
        let mut owes_ping = std::mem::take(&mut session.owes_ping);
        while packer.has_room()
            && let Some(number) = session.sending.pop_front()
        {
            let Some(attempt) = session.attempts.get(number) else { continue };
            let attempt = &mut self.attempts[attempt];
            let open = &mut self.calls[attempt.call];
            attempt.is_sending = false;
            if open.call.is_write && !attempt.was_announced && open.call.started_at >= unsure_from {
                // It goes once the answer to this ping names the incarnation that it is for.
                owes_ping = true;
                continue;
            }
            if !open.may_send(attempt, self.proxy.as_deref()) {
                continue;
            }
            if !attempt.was_announced {
                attempt.note_first_send(now, &open.call, &self.settings);
            }
            note_sent(open);
            has_slow_request |= attempt.is_slow_for(&open.call) && attempt.response.is_none();
            attempt.note_flight(Flight { began_at: now, lost }, &open.call, &self.settings);
            let resends = &mut self.counters.resends;
            if !pack_attempt((now, round_trip_us), attempt, &open.call, &mut packer, resends) {
                attempt.is_sending = true;
                session.sending.push_back(number);
            }
        }
        if owes_ping && packer.has_room() {
            packer.frame(Frame::Ping { sent_at: now.stamp() });
        }
        packer.finish();
        if has_slow_request && let Some(bytes) = transmit.datagrams().map(<[u8]>::len).max() {
            session.mtu.note_slow_request(now, bytes);
        }
        self.note_packed(now, key, transmit);
    }

    fn note_packed(&mut self, now: Time, key: usize, transmit: &mut Transmit) {
        let session = &mut self.sessions[key];
        session.owes_word = false;
        if session.mtu.take_is_lowered() {
            transmit.is_mtu_lowered = true;
            self.counters.mtu_reductions += 1;
        }
        if let Some(bytes) = self.unbooked_sent.add(transmit.wire_bytes()) {
            session.origin.link.uplink.note_sent(now, self.settings.transfer_time(bytes));
        }
        if session.has_something_to_say() || session.mtu.owes_probe(now) {
            self.sessions.ready.join(key);
        }
    }
}

fn pack_cancels(cancels: &mut Vec<u64>, floor: u64, packer: &mut Packer<'_>) {
    cancels.retain(|&attempt| attempt >= floor);
    while packer.has_room()
        && let Some(attempt) = cancels.pop()
    {
        packer.frame(Frame::Cancel { attempt });
    }
}

/// Returns whether all that the attempt had to say fitted.
fn pack_attempt(
    clock: (Time, u16),
    attempt: &mut Attempt,
    call: &Call,
    packer: &mut Packer<'_>,
    resends: &mut u64,
) -> bool {
    if let Some((_, inbound)) = &mut attempt.response {
        *resends += inbound.pack(packer, attempt.terms.number);
        return true;
    }
    if std::mem::take(&mut attempt.owes_unbar) {
        attempt.bar.lift(packer, attempt.number);
    }
    if std::mem::take(&mut attempt.owes_announce) {
        attempt.was_announced = true;
        let mut announce = attempt.announce(clock, call);
        if attempt.is_hedge && !call.is_write {
            announce.kind = Kind::Hedge;
        }
        let frame = Frame::Announce { announce };
        // A probe repeats one packet of the prefix. If the announcement was lost then so was the
        // rest, and it takes a second announcement to make the server ask for that.
        if attempt.may_be_repaired && attempt.prefix_bytes as usize > packer.datagram_bytes() {
            packer.message(frame, &[]);
        }
        attempt.request.pack_head(packer, frame, &call.payload);
    }
    attempt.request.pack(packer, attempt.number, &call.payload)
}
