//! Responses wait for a full outgoing link here, where the small can pass the large.
//!
//! In the link's own queue one popular large value would hold up every small response and grant,
//! and callers would hedge and probe for what is already on its way. So the larger a response is,
//! the shorter that queue must be before it may join. That orders all lanes with nothing shared.

use std::time::Duration;

use super::Server;
use super::request::{Request, Stage};
use crate::credit::{RECONSIDER_AFTER, UPLINK_LEAD, Uplink};
use crate::{Settings, Time};

/// Each release looks at the whole line, so it is kept short.
const LINE_MAX: usize = 1024;

/// The queue that a response of one packet may join, beyond the lead.
const PACKET_ALLOWANCE: Duration = Duration::from_micros(80);

/// The same for a service that has nothing waiting, so that a hot key hurts no other service.
const SERVICE_ALLOWANCE: Duration = Duration::from_micros(60);

/// Responses of this many packets or more are all equal, so that none of them starves.
const LARGE_PACKETS: f32 = 4.0;

/// After this share of the longest wait a read is sent to another replica, or else its caller is
/// told to be patient. That is before any caller would hedge.
const NOTICE_WAIT_SHARE: f32 = 0.4;

/// A refusal breaks a page and a late answer only slows it. So a read waits for this many times the
/// longest wait, and for as long again as this many like it take on the link.
const REFUSAL_WAIT_FACTOR: u32 = 4;
const TURNS_WAITED_MAX: u32 = 16;

/// Where a response's next bytes stand with the link.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Clearance {
    Unasked,
    /// With how much longer it may wait, if its caller is yet to be told.
    Waiting(Option<Duration>),
    Given,
}

struct Waiter {
    key: usize,
    service: Option<usize>,
    since: Time,
    /// The longest queue that it may join.
    allowance: Duration,
    review_at: Time,
}

/// The responses that wait, oldest first.
pub(super) struct Outflow {
    line: Vec<Waiter>,
    pub(super) reconsider_at: Time,
}

impl Default for Outflow {
    fn default() -> Self {
        Self { line: Vec::new(), reconsider_at: Time::NEVER }
    }
}

impl Outflow {
    /// Whether what `request` has to send must wait in line.
    pub(super) fn holds(
        &mut self,
        now: Time,
        (key, request): (usize, &mut Request),
        uplink: &Uplink,
        settings: &Settings,
    ) -> bool {
        let service = request.service();
        let Stage::Answered(answered) = &mut request.stage else { return false };
        if answered.clearance == Clearance::Unasked {
            let waiter = (key, service, answered.outbound.unsent_bytes());
            answered.clearance = self.ask(now, waiter, uplink, settings);
        }
        if answered.clearance == Clearance::Given {
            answered.clearance = Clearance::Unasked;
        }
        answered.clearance != Clearance::Unasked
    }

    fn ask(
        &mut self,
        now: Time,
        (key, service, bytes): (usize, Option<usize>, u32),
        uplink: &Uplink,
        settings: &Settings,
    ) -> Clearance {
        let wait = uplink.wait(now);
        // A refusal would take nearly as much of the link.
        let is_tiny = bytes as usize <= settings.mtu / 4;
        let is_idle = wait <= UPLINK_LEAD && self.line.is_empty();
        if is_idle || is_tiny || !settings.grants.policy().is_scheduled() {
            return Clearance::Given;
        }
        let packets = LARGE_PACKETS.min(bytes as f32 / settings.mtu as f32);
        let mut allowance = UPLINK_LEAD + PACKET_ALLOWANCE.div_f32(packets.sqrt());
        if self.eldest(service).is_none() {
            allowance += SERVICE_ALLOWANCE;
        }
        if wait <= allowance && self.line.iter().all(|waiter| waiter.allowance < allowance) {
            return Clearance::Given;
        }
        if packets >= LARGE_PACKETS {
            uplink.note_large_waiter(now, settings.transfer_time(bytes));
        }
        let review_at = now + settings.core_wait_max.mul_f32(NOTICE_WAIT_SHARE);
        self.line.push(Waiter { key, service, since: now, allowance, review_at });
        self.reconsider_at = now;
        Clearance::Waiting(None)
    }

    pub(super) fn leave(&mut self, key: usize) {
        let position = self.line.iter().position(|waiter| waiter.key == key);
        self.line.remove(position.expect("a response that is waiting is in line"));
    }

    /// How long a service's responses have been waiting.
    pub(super) fn wait(&self, now: Time, service: Option<usize>) -> Duration {
        self.eldest(service).map_or(Duration::ZERO, |eldest| now - eldest.since)
    }

    fn eldest(&self, service: Option<usize>) -> Option<&Waiter> {
        self.line.iter().find(|waiter| waiter.service == service)
    }
}

impl Server {
    /// Lets one response go, if there is room. The next must first see that one booked.
    pub(super) fn release_response(&mut self, now: Time) {
        if now < self.outflow.reconsider_at {
            return;
        }
        for place in (0..self.outflow.line.len()).rev() {
            if now >= self.outflow.line[place].review_at || place >= LINE_MAX {
                self.review_wait(now, place);
            }
        }
        let (wait, line) = (self.link.uplink.wait(now), &self.outflow.line);
        let with_room = line.iter().filter(|waiter| wait <= waiter.allowance);
        let best = with_room.rev().max_by_key(|waiter| waiter.allowance);
        self.outflow.reconsider_at = match best {
            Some(_) => now,
            None if line.is_empty() => Time::NEVER,
            None => now + RECONSIDER_AFTER,
        };
        if let Some(&Waiter { key, .. }) = best {
            self.clear(key);
        }
    }

    /// A read changed nothing, so until its first byte has left it can still be turned down.
    fn review_wait(&mut self, now: Time, place: usize) {
        let Waiter { key, since, .. } = self.outflow.line[place];
        let Request { target, moves_after, stage, .. } = &mut self.requests[key];
        let Stage::Answered(answered) = stage else { unreachable!("it has left the line") };
        let turn = self.settings.transfer_time(answered.body.len() as u32);
        let send_back_at = since + REFUSAL_WAIT_FACTOR * self.settings.core_wait_max;
        let refuse_at = send_back_at + TURNS_WAITED_MAX * turn;
        // Most likely a popular value has shrunk. Asked again, the read gets the new one.
        let is_sent_back = now >= send_back_at && self.link.uplink.has_crowd_passed(now);
        if answered.outbound.has_begun() || target.is_none_or(|it| it.is_write) {
            self.clear(key);
        } else if moves_after.is_some() {
            self.deflect(key, now - since);
        } else if now >= refuse_at || is_sent_back || place >= LINE_MAX {
            self.counters.refused_responses += 1;
            self.refuse(key);
        } else if now >= send_back_at {
            self.outflow.line[place].review_at = refuse_at;
        } else {
            answered.clearance = Clearance::Waiting(Some(refuse_at - now));
            self.outflow.line[place].review_at = send_back_at;
            self.send(key);
        }
    }

    fn clear(&mut self, key: usize) {
        self.outflow.leave(key);
        if let Stage::Answered(answered) = &mut self.requests[key].stage {
            answered.clearance = Clearance::Given;
        }
        self.send(key);
    }
}
