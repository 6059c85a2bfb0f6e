//! Puts all that is owed to one caller into one send.

use std::time::Duration;

use super::outbox::Urgency;
use super::request::{Request, Stage};
use super::turned_away::TurnedAway;
use super::{Drain, Server, Workers, admission};
use crate::credit::{Clearance, Cutoffs, Event, Message, prefix_budget};
use crate::wire::{Frame, Packer, Reason, Report, short_micros};
use crate::{Downlink, Settings, Time, Transmit};

/// More responses than this do not wait on one lane. The rest join the link's own queue.
const WAITING_RESPONSES_MAX: usize = 1024;

/// Writes the report of a service's queue that rides on each answer.
pub(super) struct Reporter<'a> {
    settings: &'a Settings,
    link: &'a Downlink,
    now: Time,
}

impl Reporter<'_> {
    /// For a request that was announced `at` that time, and had this `wait` and `load`.
    pub(super) fn report(&self, (sent_at, at): (u16, Time), wait: Duration, load: u8) -> Report {
        let Self { settings, link, now } = *self;
        let pressure = if link.is_dropping(now) { settings.core_wait_max } else { wait };
        let held = Time::ZERO + (now - at);
        Report {
            wait_us: short_micros(wait.max(link.uplink.wait_to_report(now))),
            prefix_bytes: prefix_budget(settings, pressure) as u16,
            load,
            echo: sent_at.wrapping_add(held.stamp()),
        }
    }
}

impl Server {
    pub(super) fn pack(&mut self, now: Time, transmit: &mut Transmit) -> bool {
        while let Some(session) = self.next_to_pack(now) {
            // A server that is leaving always has that to say, so an echo cannot wait for the rest.
            if self.drain != Drain::Staying && self.pack_mtu_echo(session, transmit) {
                self.outbox.send(session, Urgency::Now);
                return true;
            }
            if self.pack_session(now, session, transmit) || self.pack_mtu_echo(session, transmit) {
                if self.sessions[session].mtu.owes_echo() {
                    self.outbox.send(session, Urgency::Now);
                }
                if let Some(bytes) = self.unbooked_out.add(transmit.wire_bytes()) {
                    self.link.uplink.note_sent(now, self.settings.transfer_time(bytes));
                }
                return true;
            }
        }
        let Some((mut header, path, frame)) = self.sessions.resets.pop_front() else {
            return false;
        };
        let datagram_bytes = self.settings.datagram_bytes(path.0);
        let mut packer = Packer::new(transmit, &mut header, path, datagram_bytes);
        packer.frame(frame);
        packer.finish()
    }

    /// The session that the next send is for. Any answers that are held for it go along.
    fn next_to_pack(&mut self, now: Time) -> Option<usize> {
        let replied = self.replies.next_session();
        replied.or_else(|| self.outbox.next_session().inspect(|&it| self.release_replies(now, it)))
    }

    /// An echo is padded no further than its probe was, so a recorded probe amplifies no flood.
    fn pack_mtu_echo(&mut self, key: usize, transmit: &mut Transmit) -> bool {
        let session = &mut self.sessions[key];
        let Some((round, padded_bytes)) = session.mtu.take_echo() else { return false };
        let bytes_max = self.settings.datagram_bytes(session.path.0);
        let bytes = padded_bytes.map_or(bytes_max, |it| it.min(bytes_max.into()) as u16);
        let mut packer = Packer::new(transmit, &mut session.header, session.path, bytes);
        if self.drain != Drain::Staying {
            packer.frame(Frame::Leaving {});
        }
        session.mtu.pack_news(&mut packer, session.seen.lost(), bytes_max);
        packer.frame(Frame::MtuEcho { round });
        if padded_bytes.is_some() {
            packer.pad();
        }
        packer.finish()
    }

    fn pack_session(&mut self, now: Time, key: usize, transmit: &mut Transmit) -> bool {
        let (settings, link) = (&self.settings, &*self.link);
        let reporter = Reporter { settings, link, now };
        let session = &mut self.sessions[key];
        let bytes_max = self.settings.datagram_bytes(session.path.0);
        let datagram_bytes = session.mtu.bytes(bytes_max);
        let mut packer = Packer::new(transmit, &mut session.header, session.path, datagram_bytes);
        if self.drain != Drain::Staying {
            packer.frame(Frame::Leaving {});
        }
        let pong = session.owes_pong.take().map(|echo| Frame::Pong { echo });
        pong.into_iter().chain(session.words.drain(..)).for_each(|frame| packer.frame(frame));
        self.replies.pack(key, &reporter, &mut packer);
        pack_refusals(&mut packer, &mut session.owed_full, Reason::Full);
        pack_refusals(&mut packer, &mut session.owed_forgotten, Reason::Forgotten);
        while packer.has_room()
            && let Some(attempt) = session.sending.pop_front()
        {
            let Some(key) = session.requests.get(attempt) else { continue };
            let request = &mut self.requests[key];
            if !std::mem::take(&mut request.is_sending) {
                continue;
            }
            pack_notice(now, request, &mut packer);
            if let Stage::Answered(answered) = &mut request.stage {
                let service = request.target.map(|target| target.service as u32);
                let bytes = answered.outbound.ready_bytes();
                let message = Message { key, service, bytes, ahead_bytes: 0 };
                let was_waiting = answered.clearance == Clearance::Waiting;
                let may_wait = was_waiting || self.send_queue.len() < WAITING_RESPONSES_MAX;
                if may_wait
                    && self.send_queue.holds(
                        now,
                        (message, &mut answered.clearance),
                        &link.uplink,
                        settings,
                    )
                {
                    if !was_waiting {
                        // That is before its caller would probe or hedge.
                        let review_at = now + 2 * settings.queue_target();
                        self.timers.set(key, request.forget_at.min(review_at));
                    }
                    continue;
                }
                pack_cost(request, &*self.workers, &mut packer);
                if !std::mem::replace(&mut request.is_timed, true) {
                    let latency = now - request.announced_at;
                    if let Some(target) = request.target {
                        self.shedder.count(target, Event::Served, 1);
                    }
                    self.tallies.count(request.target, |tally| tally.latency.record(latency));
                }
            }
            request.told_at = now;
            let resends = &mut self.counters.resends;
            request.is_sending = !pack_request(request, &mut packer, &reporter, resends);
            if request.is_sending {
                session.sending.push_back(attempt);
            }
        }
        if !packer.is_empty() && packer.has_room() {
            session.mtu.pack_news(&mut packer, session.seen.lost(), bytes_max);
        }
        pack_cutoffs(&mut packer, link.cutoffs(now));
        let wrote = packer.finish();
        let owes_refusals = !session.owed_full.is_empty() || !session.owed_forgotten.is_empty();
        if !session.sending.is_empty() || owes_refusals {
            self.outbox.send(key, Urgency::Now);
        }
        wrote
    }
}

fn pack_refusals(packer: &mut Packer<'_>, owed: &mut TurnedAway, reason: Reason) {
    while packer.has_room()
        && let Some(attempt) = owed.pop_first()
    {
        packer.frame(Frame::refusal(attempt, reason));
    }
}

/// A caller may hear from one service of a server only now and then, so every send has the news of
/// all.
fn pack_cutoffs(packer: &mut Packer<'_>, cutoffs: impl Iterator<Item = (u32, Cutoffs)>) {
    for (service, Cutoffs { calls, partial_pages }) in cutoffs {
        if !packer.is_empty() && packer.has_room() {
            packer.frame(Frame::Cutoff { service, calls, partial_pages });
        }
    }
}

/// The reply to a long call says what its method costs.
fn pack_cost(request: &Request, workers: &dyn Workers, packer: &mut Packer<'_>) {
    if matches!(&request.stage, Stage::Answered(answered) if answered.owes_reply)
        && let Some(cost) = request.target.map(|it| workers.cost(it))
        && admission::is_long(cost)
    {
        packer.frame(Frame::Cost { attempt: request.announce.attempt, cost });
    }
}

/// A request is barred only once its caller is told.
fn pack_notice(now: Time, request: &mut Request, packer: &mut Packer<'_>) {
    let Some(until) = request.notice_of_delay.take() else { return };
    request.told_at = now;
    packer.frame(Frame::Delayed { attempt: request.announce.attempt, by: until - now });
    if request.is_at_its_sender() {
        request.bar.lower();
    }
}

/// Returns whether all that the request had to say fitted.
fn pack_request(
    request: &mut Request,
    packer: &mut Packer<'_>,
    reporter: &Reporter<'_>,
    resends: &mut u64,
) -> bool {
    let attempt = request.announce.attempt;
    let is_ending = matches!(request.stage, Stage::Answered(_) | Stage::Refused(_));
    let report = if is_ending {
        reporter.report(
            (request.announce.sent_at, request.announced_at),
            request.wait,
            request.load,
        )
    } else {
        Report::NONE
    };
    if !matches!(request.stage, Stage::Answered(_)) {
        request.tail.frame(attempt).into_iter().for_each(|frame| packer.frame(frame));
    }
    match &mut request.stage {
        Stage::Arriving(arriving) => {
            request.bar.pack(packer, attempt);
            *resends += arriving.inbound.pack(packer, attempt);
        }
        Stage::Aside { .. } => request.bar.pack(packer, attempt),
        Stage::Running { .. } => packer.frame(Frame::Running { attempt }),
        &mut Stage::Refused(reason) => packer.frame(Frame::Refuse { attempt, reason, report }),
        Stage::Answered(answered) => {
            if std::mem::take(&mut answered.owes_reply) {
                let (status, size) = (answered.status, answered.body.len() as u32);
                let reply = Frame::Reply { attempt, status, size, report, is_final: false };
                answered.outbound.pack_head(packer, reply, &answered.body);
            }
            return answered.outbound.pack(packer, attempt, &answered.body);
        }
    }
    true
}
