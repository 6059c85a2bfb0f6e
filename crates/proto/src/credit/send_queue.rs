//! Messages wait here for the outgoing link, and not in the link's own queue.
//!
//! There, one popular large value or one page's large requests would hold up every small message
//! and grant. So the larger a message is, the shorter the link's queue must be before it may join:
//!
//! ```text
//! allowance = lead × (1 + 2 / √packets + (1.5 if its service has no other waiting)) + waited / 20
//! ```
//!
//! Old messages thus lengthen the link's queue. Other services are allowed that much more too, or
//! else they would have to wait for as long.
//!
//! That orders the messages of all lanes, although they share nothing but the length of the queue.
//! A message that has waited for 3 ms is late. It has only the lead, and so takes what the others
//! leave.

use std::time::Duration;

use super::Uplink;
use crate::tuning::{RECONSIDER_AFTER, SEND_AGING_PARTS, UPLINK_LEAD};
use crate::{Settings, Time};

/// Messages of this many packets or more are all equal, so that none of them starves.
const LARGE_PACKETS: f32 = 4.0;

/// Where a message's next bytes stand with the link.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Clearance {
    Unasked,
    Waiting,
    Given,
}

/// Bytes that a message is ready to send. `key` is its owner's name for it.
pub(crate) struct Message {
    pub(crate) key: usize,
    /// For a response. One service's backlog then leaves the others their turn.
    pub(crate) service: Option<u32>,
    pub(crate) bytes: u32,
    /// What goes before it in the same send, and so is not in the link's queue yet.
    pub(crate) ahead_bytes: u32,
}

struct Waiter {
    key: usize,
    service: Option<u32>,
    since: Time,
    late_at: Time,
    transfer_time: Duration,
    allowance: Duration,
}

impl Waiter {
    fn allowance(&self, now: Time, uplink: &Uplink) -> Duration {
        let own = self.aging(now).map_or(UPLINK_LEAD, |aging| self.allowance + aging);
        own + uplink.aging_of_others(now, self.service)
    }

    /// What its wait has added to its allowance, unless it is late.
    fn aging(&self, now: Time) -> Option<Duration> {
        (now < self.late_at).then(|| (now - self.since) / SEND_AGING_PARTS)
    }
}

/// The messages that wait on one lane, oldest first.
pub(crate) struct SendQueue {
    waiters: Vec<Waiter>,
    pub(crate) reconsider_at: Time,
}

impl Default for SendQueue {
    fn default() -> Self {
        Self { waiters: Vec::new(), reconsider_at: Time::NEVER }
    }
}

impl SendQueue {
    pub(crate) fn len(&self) -> usize {
        self.waiters.len()
    }

    /// Whether a message must wait. If so, [`SendQueue::release`] names it once it may go.
    pub(crate) fn holds(
        &mut self,
        now: Time,
        (message, clearance): (Message, &mut Clearance),
        uplink: &Uplink,
        settings: &Settings,
    ) -> bool {
        let must_wait = match clearance {
            Clearance::Unasked => self.join_unless_clear(now, message, uplink, settings),
            Clearance::Waiting => true,
            Clearance::Given => false,
        };
        *clearance = if must_wait { Clearance::Waiting } else { Clearance::Unasked };
        must_wait
    }

    fn join_unless_clear(
        &mut self,
        now: Time,
        Message { key, service, bytes, ahead_bytes }: Message,
        uplink: &Uplink,
        settings: &Settings,
    ) -> bool {
        let link_wait = uplink.wait(now) + settings.transfer_time(ahead_bytes);
        let is_tiny = bytes as usize <= settings.tiny_bytes();
        let is_idle = link_wait <= UPLINK_LEAD && self.waiters.is_empty();
        if is_idle || is_tiny || !settings.grants.is_scheduled() {
            return false;
        }
        let packets = LARGE_PACKETS.min(bytes as f32 / settings.mtu as f32);
        let is_alone =
            service.is_some() && self.waiters.iter().all(|waiter| waiter.service != service);
        let leads = 1.0 + 2.0 / packets.sqrt() + if is_alone { 1.5 } else { 0.0 };
        let waiter = Waiter {
            key,
            service,
            since: now,
            transfer_time: settings.transfer_time(bytes),
            late_at: now + settings.late_after(),
            allowance: UPLINK_LEAD.mul_f32(leads),
        };
        let allowance = waiter.allowance(now, uplink);
        if link_wait <= allowance
            && self.waiters.iter().all(|it| it.allowance(now, uplink) < allowance)
        {
            return false;
        }
        self.waiters.push(waiter);
        self.reconsider_at = now;
        true
    }

    pub(crate) fn leave(&mut self, key: usize) {
        let position = self.waiters.iter().position(|waiter| waiter.key == key);
        self.waiters.remove(position.expect("a message that is waiting is in the queue"));
    }

    pub(crate) fn longest_wait(&self, now: Time) -> Duration {
        self.waiters.first().map_or(Duration::ZERO, |it| now - it.since)
    }

    /// How long the eldest of a service's messages has waited, of those that are not yet late.
    pub(crate) fn wait(&self, now: Time, service: u32) -> Duration {
        let eldest = self.waiters.iter().find(|it| it.service == Some(service) && now < it.late_at);
        eldest.map_or(Duration::ZERO, |it| now - it.since)
    }

    /// Takes out one message that may go now. `ahead` is the link's time for those that have been
    /// released and not sent yet, and this one's is added to it. Releasing all that the link has
    /// room for lets them share sends.
    pub(crate) fn release<'a>(
        &mut self,
        now: Time,
        ahead: &mut Duration,
        uplink: impl Fn(usize) -> &'a Uplink,
    ) -> Option<usize> {
        if now < self.reconsider_at {
            return None;
        }
        let allowance = |waiter: &&Waiter| waiter.allowance(now, uplink(waiter.key));
        let best = self.waiters.iter().rev().max_by_key(allowance);
        let key = best.filter(|it| uplink(it.key).wait(now) + *ahead <= allowance(it)).map(|it| {
            *ahead += it.transfer_time;
            uplink(it.key).note_aging(now, it.service, it.aging(now).unwrap_or_default());
            it.key
        });
        self.reconsider_at = match key {
            Some(_) => now,
            None if self.waiters.is_empty() => Time::NEVER,
            None => now + RECONSIDER_AFTER,
        };
        key.inspect(|&key| self.leave(key))
    }
}
