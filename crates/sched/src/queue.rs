//! The requests that wait on one lane, and which of them a core should run.

use std::collections::VecDeque;
use std::time::Duration;

use oncue_proto::{Claim, Time};

use crate::rhythm::{MERGE_WINDOW, SHARE_QUEUE_AFTER};

/// Long requests run oldest first, which spreads a passing queue over all services. Those that
/// have waited this long, and all brief ones, go ahead of them in the order of the shares.
const BY_AGE_FOR: Duration = Duration::from_micros(300);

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
}

/// A request that could run next. Of two, the lesser should.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Choice {
    /// Its service's place in the core's order if it is due, or else last.
    place: usize,
    since: Time,
    service: usize,
}

impl<T> Queue<T> {
    /// Empty queues for this many services.
    pub fn new(services: usize) -> Self {
        Self { by_service: (0..services).map(|_| VecDeque::new()).collect(), len: 0 }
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
            let place = if head.due_at <= now { place } else { usize::MAX };
            Some(Choice { place, since: head.since, service })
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
