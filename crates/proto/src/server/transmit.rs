//! Puts all that is owed to one caller into one send.

use std::time::Duration;

use super::floods::Floods;
use super::request::{Request, Stage};
use super::{Commitment, Drain, Server, Target, Workers};
use crate::credit::{Uplink, prefix_budget};
use crate::wire::{Frame, Packer, Reason, Report};
use crate::{Settings, Time, Transmit};

/// A read that is refused in a flood is told to stay away for this long: past a usual deadline.
const FLOODED_RETRY_AFTER: Duration = Duration::from_millis(50);

/// Writes the report of a service's queue that rides on each answer.
struct Reporter<'a> {
    settings: &'a Settings,
    workers: &'a dyn Workers,
    floods: &'a Floods,
    uplink: &'a Uplink,
    now: Time,
    is_dropping: bool,
    strain: u8,
    uplink_wait: Duration,
}

impl Reporter<'_> {
    fn report(&self, start_in: Duration, line_wait: Duration) -> Report {
        let pressure = if self.is_dropping { self.settings.core_wait_max } else { start_in };
        let wait = start_in.max(self.uplink_wait).max(line_wait);
        Report {
            start_us: wait.as_micros().try_into().unwrap_or(u16::MAX),
            prefix_bytes: prefix_budget(self.settings, pressure) as u16,
            strain: self.strain,
        }
    }

    fn refusal(
        &self,
        attempt: u64,
        reason: Reason,
        target: Option<Target>,
        line_wait: Duration,
    ) -> Frame {
        let start_in = |target| self.workers.start_in(target, Commitment::Announced);
        let start_in = target.map(start_in).unwrap_or_default().max(self.uplink_wait);
        let is_stuck =
            line_wait > self.settings.core_wait_max && !self.uplink.has_crowd_passed(self.now);
        let is_flooded =
            |it: Target| !it.is_write && (is_stuck || self.floods.has(self.now, it.service));
        let stays_away = reason == Reason::Busy && target.is_some_and(is_flooded);
        let retry_after = if stays_away { FLOODED_RETRY_AFTER } else { start_in };
        Frame::Refuse { attempt, reason, retry_after, report: self.report(start_in, line_wait) }
    }
}

impl Server {
    pub(super) fn pack(&mut self, now: Time, transmit: &mut Transmit) -> bool {
        while let Some(session) = self.sessions.ready.next() {
            if self.pack_session(now, session, transmit) {
                if let Some(bytes) = self.unbooked_out.add(transmit.wire_bytes()) {
                    self.link.uplink.note_sent(now, self.settings.transfer_time(bytes));
                }
                return true;
            }
        }
        let Some((mut header, path)) = self.sessions.resets.pop_front() else { return false };
        let datagram_bytes = self.settings.datagram_bytes(path.0);
        let mut packer = Packer::new(transmit, &mut header, path, datagram_bytes);
        packer.frame(Frame::Reset {});
        packer.finish()
    }

    fn pack_session(&mut self, now: Time, key: usize, transmit: &mut Transmit) -> bool {
        let reporter = Reporter {
            settings: &self.settings,
            workers: &*self.workers,
            floods: &self.floods,
            uplink: &self.link.uplink,
            now,
            is_dropping: self.link.is_dropping(now),
            strain: self.strain.level(now),
            uplink_wait: self.link.uplink.wait_to_report(now),
        };
        let session = &mut self.sessions[key];
        let datagram_bytes = self.settings.datagram_bytes(session.path.0);
        let mut packer = Packer::new(transmit, &mut session.header, session.path, datagram_bytes);
        if self.drain != Drain::Staying {
            packer.frame(Frame::Leaving {});
        }
        if std::mem::take(&mut session.owes_pong) {
            packer.frame(Frame::Pong {});
        }
        for (attempt, reason) in session.turned_away.drain(..) {
            packer.frame(reporter.refusal(attempt, reason, None, Duration::ZERO));
        }
        while packer.has_room()
            && let Some(attempt) = session.sending.pop_front()
        {
            let Some(key) = session.requests.get(attempt) else { continue };
            let request = &mut self.requests[key];
            request.is_sending = false;
            if self.outflow.holds(now, (key, request), &self.link.uplink, &self.settings) {
                if let Some(by) = request.take_notice_of_delay() {
                    packer.frame(Frame::Delayed { attempt, by });
                }
                continue;
            }
            if matches!(request.stage, Stage::Answered(_))
                && let Some(from) = request.timed_from.take()
            {
                self.tallies.count(request.target, |tally| tally.latency.record(now - from));
            }
            request.told_at = now;
            let line_wait = self.outflow.wait(now, request.service());
            let resends = &mut self.counters.resends;
            request.is_sending =
                !pack_request(request, &mut packer, (&reporter, line_wait), resends);
            if request.is_sending {
                session.sending.push_back(attempt);
            }
        }
        let wrote = packer.finish();
        if !session.sending.is_empty() {
            self.sessions.ready.join(key);
        }
        wrote
    }
}

/// Returns whether all that the request had to say fitted.
fn pack_request(
    request: &mut Request,
    packer: &mut Packer<'_>,
    (reporter, line_wait): (&Reporter<'_>, Duration),
    resends: &mut u64,
) -> bool {
    let Request { attempt, target, start_in, .. } = *request;
    match &mut request.stage {
        Stage::Arriving(arriving) => *resends += arriving.inbound.pack(packer, attempt),
        Stage::Running => packer.frame(Frame::Running { attempt }),
        Stage::Refused(reason) => {
            packer.frame(reporter.refusal(attempt, *reason, target, line_wait))
        }
        Stage::Answered(answered) => {
            if std::mem::take(&mut answered.owes_reply) {
                let (status, size) = (answered.status, answered.body.len() as u32);
                let report = reporter.report(start_in, line_wait);
                packer.head(Frame::Reply { attempt, status, size, report }, size);
            }
            return answered.outbound.pack(packer, attempt, &answered.body);
        }
    }
    true
}
