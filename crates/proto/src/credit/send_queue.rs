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

use std::collections::VecDeque;
use std::time::Duration;

use super::Uplink;
use crate::tuning::{LEASE_MARGIN, RECONSIDER_AFTER, SEND_AGING_PARTS, UPLINK_LEAD};
use crate::{Settings, Time};

/// Messages of this many packets or more are all equal, so that none of them starves.
const LARGE_PACKETS: f32 = 4.0;

/// A choice is made among so many of the eldest that are not late, and of the newest. If it took
/// longer for a longer queue, a lane with one could not keep up, even on an idle link.
const CANDIDATES_AN_END: usize = 16;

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
    waiters: VecDeque<Waiter>,
    /// When it was last asked to release one.
    asked_at: Time,
    pub(crate) reconsider_at: Time,
}

impl Default for SendQueue {
    fn default() -> Self {
        Self { waiters: VecDeque::new(), asked_at: Time::ZERO, reconsider_at: Time::NEVER }
    }
}

impl SendQueue {
    pub(crate) fn len(&self) -> usize {
        self.waiters.len()
    }

    /// Whether a message has waited for long with no look at the link.
    pub(crate) fn is_neglected(&self, now: Time) -> bool {
        self.waiters.front().is_some_and(|it| now - it.since.max(self.asked_at) > LEASE_MARGIN)
    }

    /// How many of the first are late.
    fn late(&self, now: Time) -> usize {
        self.waiters.partition_point(|it| it.late_at <= now)
    }

    /// Those that may have the largest allowance, oldest first. The eldest have aged most, and one
    /// that is small or alone is seen as it joins. The late ones are all equal.
    fn candidates(&self, now: Time) -> impl DoubleEndedIterator<Item = &Waiter> {
        let (late, len) = (self.late(now), self.len());
        let eldest = late..len.min(late + CANDIDATES_AN_END);
        let newest = eldest.end.max(len.saturating_sub(CANDIDATES_AN_END))..len;
        (0..late.min(1)).chain(eldest).chain(newest).map(|it| &self.waiters[it])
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
            allowance: UPLINK_LEAD.mul_f32(leads * if oncue_sync::trial::on(32) { 0.5 } else if oncue_sync::trial::on(64) { 1.6 } else { 1.0 }),
        };
        let allowance = waiter.allowance(now, uplink);
        if link_wait <= allowance
            && self.candidates(now).all(|it| it.allowance(now, uplink) < allowance)
        {
            return false;
        }
        self.waiters.push_back(waiter);
        self.reconsider_at = now;
        true
    }

    pub(crate) fn leave(&mut self, key: usize) {
        let position = self.waiters.iter().position(|waiter| waiter.key == key);
        self.waiters.remove(position.expect("a message that is waiting is in the queue"));
    }

    pub(crate) fn longest_wait(&self, now: Time) -> Duration {
        self.waiters.front().map_or(Duration::ZERO, |it| now - it.since)
    }

    /// How long the eldest of a service's messages has waited, of those that are not yet late.
    pub(crate) fn wait(&self, now: Time, service: u32) -> Duration {
        let eldest = self.waiters.range(self.late(now)..).find(|it| it.service == Some(service));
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
        self.asked_at = now;
        let allowance = |waiter: &&Waiter| waiter.allowance(now, uplink(waiter.key));
        let best = self.candidates(now).rev().max_by_key(allowance);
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

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_long_queue_leaves_whole_and_with_few_looks_for_each_message() {
        let (mut queue, uplink) = (SendQueue::default(), Uplink::default());
        let at = |micros: usize| Time::from_nanos(1000 * micros as u64);
        uplink.note_sent(at(0), Duration::from_millis(6));
        for key in 0..1000 {
            let service = Some(u32::from(key == 999));
            let message = Message { key, service, bytes: 4000, ahead_bytes: 0 };
            let asked = (message, &mut Clearance::Unasked);
            assert!(queue.holds(at(5 * key), asked, &uplink, &Settings::default()));
        }
        assert!(queue.is_neglected(at(5000)));
        assert_eq!(queue.release(at(5000), &mut Duration::default(), |_| &uplink), None);
        assert_eq!([5400, 5401].map(|it| queue.is_neglected(at(it))), [false, true]);
        let looks = Cell::new(0);
        let look = |_| {
            looks.set(looks.get() + 1);
            &uplink
        };
        let release = || queue.release(at(6000), &mut Duration::default(), look);
        let order = Vec::from_iter(std::iter::from_fn(release));
        // The neighbour's passes all but the eldest that can be in time. The late ones are last.
        assert_eq!(order, Vec::from_iter([601, 999].into_iter().chain(602..999).chain(0..601)));
        assert!(looks.get() <= 40 * order.len(), "{looks:?}");
    }
}
