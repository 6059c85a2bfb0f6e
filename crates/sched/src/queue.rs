//! The requests that wait on one lane, and which of them a core should run.

use std::collections::VecDeque;
use std::time::Duration;

use oncue_proto::{Claim, Time};

use crate::rhythm::{MERGE_WINDOW, SHARE_QUEUE_AFTER};

/// Long requests run oldest first, which spreads a passing queue over all services. Those that
/// have waited this long, and all brief ones, go ahead of them in the order of the shares.
const BY_AGE_FOR: Duration = Duration::from_micros(300);

/// After this share of the longest wait a request goes ahead of all others. A burst of pages would
/// otherwise starve the service that is furthest over its share, until its requests were refused.
/// A flood gains little by it, since admission keeps its backlog to what its own share could run.
const URGENT_WAIT_SHARE: f32 = 0.7;

struct Entry<T> {
    since: Time,
    /// From when it goes by its service's share, and not by its age.
    due_at: Time,
    item: T,
}

/// A queue for each service.
pub struct Queue<T> {
    by_service: Box<[VecDeque<Entry<T>>]>,
    len: usize,
    urgent_after: Duration,
}

/// A request that could run next. Of two, the lesser should.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Choice {
    standing: Standing,
    since: Time,
    service: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    Urgent,
    /// With its service's place in the core's order.
    ByShare(usize),
    ByAge,
}

impl<T> Queue<T> {
    /// Empty queues for this many services, whose requests are refused after `wait_max`.
    pub fn new(services: usize, wait_max: Duration) -> Self {
        let by_service = (0..services).map(|_| VecDeque::new()).collect();
        Self { by_service, len: 0, urgent_after: wait_max.mul_f32(URGENT_WAIT_SHARE) }
    }

    /// How many requests wait.
    pub fn waiting(&self) -> usize {
        self.len
    }

    /// The services that have any.
    pub fn services(&self) -> impl Iterator<Item = usize> {
        (0..self.by_service.len()).filter(|&service| !self.by_service[service].is_empty())
    }

    /// Adds a request that has been ready to run `since` then under this `claim`.
    pub fn push(&mut self, since: Time, item: T, claim: impl FnOnce(&T) -> &Claim) {
        let &Claim { target, cost_ns, .. } = claim(&item);
        let is_brief = Duration::from_nanos(cost_ns) <= MERGE_WINDOW;
        let due_at = if is_brief { Time::ZERO } else { since + BY_AGE_FOR };
        self.by_service[target.service].push_back(Entry { since, due_at, item });
        self.len += 1;
    }

    /// From when other cores should help. [`Time::NEVER`] exactly while nothing waits.
    pub fn shared_at(&self) -> Time {
        let heads = self.by_service.iter().filter_map(VecDeque::front);
        heads.map(|head| head.since + SHARE_QUEUE_AFTER).min().unwrap_or(Time::NEVER)
    }

    /// The request that a core should run, given its [`Picker`](crate::Picker)'s `order`.
    pub fn choose(&self, now: Time, order: impl Iterator<Item = usize>) -> Option<Choice> {
        let choice = |(place, service): (usize, usize)| {
            let head = self.by_service[service].front()?;
            let standing = if head.since + self.urgent_after <= now {
                Standing::Urgent
            } else if head.due_at <= now {
                Standing::ByShare(place)
            } else {
                Standing::ByAge
            };
            Some(Choice { standing, since: head.since, service })
        };
        order.enumerate().filter_map(choice).min()
    }

    /// Takes what was chosen.
    pub fn pop(&mut self, choice: Choice) -> Option<T> {
        self.remove(choice.service, 0)
    }

    /// The requests of one service, oldest first.
    pub fn of(&self, service: usize) -> impl Iterator<Item = &T> {
        self.by_service[service].iter().map(|entry| &entry.item)
    }

    /// Takes one of those out of its turn.
    pub fn remove(&mut self, service: usize, position: usize) -> Option<T> {
        let entry = self.by_service[service].remove(position)?;
        self.len -= 1;
        Some(entry.item)
    }
}
