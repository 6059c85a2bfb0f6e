//! Responses wait for a full outgoing link here, where the small can pass the large.
//!
//! In the link's own queue one popular large value would hold up every small response and grant,
//! and callers would hedge and probe for what is already on its way. So the larger a response is,
//! the shorter that queue must be before it may join. That orders all lanes with nothing shared.

use std::time::Duration;

use super::Server;
use super::request::Stage;
use crate::credit::{RECONSIDER_AFTER, UPLINK_LEAD};
use crate::wire::Reason;
use crate::{Settings, Time};

/// Each release looks at the whole line, so it is kept short.
const LINE_MAX: usize = 1024;

/// The queue that a response of one packet may join, beyond the lead.
const PACKET_ALLOWANCE: Duration = Duration::from_micros(80);

/// The same for a service that has nothing waiting, so that a hot key hurts no other service.
const SERVICE_ALLOWANCE: Duration = Duration::from_micros(60);

/// After this share of the longest wait a read is sent to another replica, if it has one. That is
/// short of a caller's least patience, so it is not hedged.
const MOVE_WAIT_SHARE: f32 = 0.4;

/// After this share a response makes way for those that can still be in time.
const STALE_WAIT_SHARE: f32 = 1.2;

/// A read is refused after twice the longest wait, and after this many more like it could have gone.
const TURNS_WAITED_MAX: u32 = 16;

/// Where a response's next bytes stand with the link.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Clearance {
    Unasked,
    Waiting,
    Given,
}

struct Waiter {
    key: usize,
    service: Option<usize>,
    since: Time,
    /// The longest queue that it may join.
    allowance: Duration,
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
    /// Whether a response with `bytes` to go may join a queue of `wait`. If not, it is put in line.
    pub(super) fn ask(
        &mut self,
        now: Time,
        (key, service, bytes): (usize, Option<usize>, u32),
        wait: Duration,
        settings: &Settings,
    ) -> Clearance {
        // A refusal would take nearly as much of the link.
        let is_tiny = bytes as usize <= settings.mtu / 4;
        let is_idle = wait <= UPLINK_LEAD && self.line.is_empty();
        if is_idle || is_tiny || !settings.grants.policy().is_scheduled() {
            return Clearance::Given;
        }
        let packets = bytes as f32 / settings.mtu as f32;
        let mut allowance = UPLINK_LEAD + PACKET_ALLOWANCE.div_f32(packets.sqrt());
        if self.line.iter().all(|waiter| waiter.service != service) {
            allowance += SERVICE_ALLOWANCE;
        }
        if wait <= allowance && self.line.iter().all(|waiter| waiter.allowance < allowance) {
            return Clearance::Given;
        }
        self.line.push(Waiter { key, service, since: now, allowance });
        self.reconsider_at = now;
        Clearance::Waiting
    }

    pub(super) fn leave(&mut self, key: usize) {
        let position = self.line.iter().position(|waiter| waiter.key == key);
        self.line.remove(position.expect("a response that is waiting is in line"));
    }

    /// How long the eldest has waited.
    pub(super) fn wait(&self, now: Time) -> Duration {
        self.line.first().map_or(Duration::ZERO, |eldest| now - eldest.since)
    }
}

impl Server {
    /// How long a response can expect to wait for the link.
    pub(super) fn outflow_wait(&self, now: Time) -> Duration {
        self.link.uplink.wait(now).max(self.outflow.wait(now))
    }

    /// Lets one response go, if there is room. The next must first see that one booked.
    pub(super) fn release_response(&mut self, now: Time) {
        if now < self.outflow.reconsider_at {
            return;
        }
        self.age_responses(now);
        let (wait, line) = (self.link.uplink.wait(now), &self.outflow.line);
        let has_room = |waiter: &&Waiter| wait <= waiter.allowance;
        let best = if self.outflow.wait(now) < self.settings.core_wait_max.mul_f32(MOVE_WAIT_SHARE)
        {
            line.iter().rev().filter(has_room).max_by_key(|waiter| waiter.allowance)
        } else {
            // Not all will be in time. Of equals the newest now goes, so that some are.
            line.iter().filter(has_room).max_by_key(|waiter| waiter.allowance)
        };
        self.outflow.reconsider_at = match best {
            Some(_) => now,
            None if line.is_empty() => Time::NEVER,
            None => now + RECONSIDER_AFTER,
        };
        if let Some(&Waiter { key, .. }) = best {
            self.clear(key);
        }
    }

    fn age_responses(&mut self, now: Time) {
        for place in (0..self.outflow.line.len()).rev() {
            let waiter = &mut self.outflow.line[place];
            let share = (now - waiter.since).div_duration_f32(self.settings.core_wait_max);
            if share > STALE_WAIT_SHARE {
                waiter.allowance = UPLINK_LEAD;
            }
            if share > MOVE_WAIT_SHARE || place >= LINE_MAX {
                self.reconsider_wait(now, place);
            }
        }
    }

    /// A read changed nothing, so until its first byte has left it can still be turned down.
    fn reconsider_wait(&mut self, now: Time, place: usize) {
        let Waiter { key, since, .. } = self.outflow.line[place];
        let request = &self.requests[key];
        let Stage::Answered(answered) = &request.stage else {
            unreachable!("it has left the line")
        };
        let turn = self.settings.transfer_time(answered.body.len() as u32);
        let refuse_at = since + 2 * self.settings.core_wait_max + TURNS_WAITED_MAX * turn;
        if answered.outbound.has_begun() || request.target.is_none_or(|it| it.is_write) {
            self.clear(key);
        } else if request.is_movable && self.settings.grants.policy().refuses_early() {
            self.counters.deflected += 1;
            self.discard(key, Reason::Deflected);
            self.send(key);
        } else if now >= refuse_at || place >= LINE_MAX {
            self.counters.refused_responses += 1;
            self.refuse(key);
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
