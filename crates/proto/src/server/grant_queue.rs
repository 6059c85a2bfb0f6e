//! The requests of one lane that wait for a grant, and the leases of granted batch tails.
//!
//! It only keeps order. [`admission`](super::admission) says when a request is due.

use std::collections::{BTreeMap, BTreeSet};

use super::Claim;
use crate::credit::{Class, Rank};
use crate::tuning::RECONSIDER_AFTER;
use crate::{PageClass, Time};

/// A request's place in the grant order, and its slab key.
pub(super) type Place = (Rank, usize);

/// What the queue knows of a request. None of it changes while the request waits.
#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub(super) service: usize,
    pub(super) class: Class,
    pub(super) place: Place,
    pub(super) priority: u8,
    /// After this it is starving, if it is deferred.
    pub(super) starves_at: Time,
}

/// The requests for one service.
#[derive(Default)]
struct ServiceQueue {
    /// Continuing requests are here too, and their rank puts them first.
    prompt: BTreeSet<Place>,
    /// Each with when it starves, and its priority.
    deferred: BTreeMap<Place, (Time, u8)>,
    /// The deferred again, by when they starve. Timeouts differ, so that need not be in order of
    /// age.
    by_need: BTreeMap<(Time, usize), u8>,
}

/// The credit of some calls of a batch's tail that are on their way. It goes back when the first of
/// them comes.
struct Lease {
    session: usize,
    calls: u32,
    credit: Option<Credit>,
    ends_at: Time,
}

/// What a grant has set aside, of the workers' time and the link's bytes.
pub(super) struct Credit {
    pub(super) claim: Claim,
    pub(super) bytes: u32,
    pub(super) granted_at: Time,
}

/// What a call of a granted tail finds when it comes.
pub(super) enum Redeemed {
    /// It is the first under its lease.
    First(Credit),
    Further,
    /// Its lease has ended.
    Late,
}

pub(super) struct GrantQueue {
    services: Vec<ServiceQueue>,
    leases: Vec<Lease>,
    /// When the prompt requests are next looked at. The deferred wait for spare time.
    reconsider_at: Time,
}

impl Default for GrantQueue {
    fn default() -> Self {
        Self { services: Vec::new(), leases: Vec::new(), reconsider_at: Time::NEVER }
    }
}

impl GrantQueue {
    pub(super) fn insert(&mut self, now: Time, entry: Entry) {
        let Entry { service, class, place, priority, starves_at } = entry;
        self.services.resize_with(self.services.len().max(service + 1), ServiceQueue::default);
        let queue = &mut self.services[service];
        if class == Class::Deferred {
            queue.deferred.insert(place, (starves_at, priority));
            queue.by_need.insert((starves_at, place.1), priority);
        } else {
            queue.prompt.insert(place);
            self.reconsider_at = now;
        }
    }

    pub(super) fn remove(&mut self, service: usize, class: Class, place: Place) {
        let queue = &mut self.services[service];
        if class != Class::Deferred {
            queue.prompt.remove(&place);
        } else if let Some((starves_at, _)) = queue.deferred.remove(&place) {
            queue.by_need.remove(&(starves_at, place.1));
        }
    }

    pub(super) fn has_deferred(&self) -> bool {
        self.services.iter().any(|it| !it.deferred.is_empty())
    }

    pub(super) fn has_any(&self, service: usize) -> bool {
        self.services
            .get(service)
            .is_some_and(|it| !it.deferred.is_empty() || !it.prompt.is_empty())
    }

    /// The rank and the priority of a service's eldest deferred request.
    pub(super) fn eldest(&self, service: usize) -> Option<(Rank, u8)> {
        let (&(rank, _), &(_, priority)) =
            self.services.get(service)?.deferred.first_key_value()?;
        Some((rank, priority))
    }

    /// Has the prompt requests looked at again.
    pub(super) fn reconsider(&mut self, now: Time) {
        self.reconsider_at = now;
    }

    /// Whether it is time to look at the prompt requests.
    pub(super) fn is_due(&self, now: Time) -> bool {
        now >= self.reconsider_at
    }

    /// Says that no more prompt requests can be granted for now.
    pub(super) fn note_considered(&mut self, now: Time) {
        let is_empty = self.services.iter().all(|it| it.prompt.is_empty());
        self.reconsider_at = if is_empty { Time::NEVER } else { now + RECONSIDER_AFTER };
    }

    pub(super) fn due_at(&self) -> Time {
        self.leases.iter().map(|it| it.ends_at).fold(self.reconsider_at, Time::min)
    }

    /// Each service's first prompt request.
    pub(super) fn first_prompt(&self) -> impl Iterator<Item = Place> {
        self.services.iter().filter_map(|it| it.prompt.first().copied())
    }

    /// Each service's eldest deferred request. While that has time, one that is starving takes its
    /// place and its rank, if the service lets any starving request pass.
    pub(super) fn first_deferred(
        &self,
        now: Time,
        starving_may_pass: impl Fn(usize) -> bool,
    ) -> impl Iterator<Item = Place> {
        self.services.iter().enumerate().filter_map(move |(service, queue)| {
            let (&(rank, eldest), _) = queue.deferred.first_key_value()?;
            let starving = queue.first_starving(now).filter(|_| starving_may_pass(service));
            Some((rank, starving.map_or(eldest, |(key, _)| key)))
        })
    }

    /// The priority of the deferred request that a service would grant first, if it has one.
    pub(super) fn deferred_priority(&self, now: Time, service: usize) -> Option<u8> {
        let starving = self.services.get(service)?.first_starving(now);
        starving.map(|(_, it)| it).or_else(|| self.eldest(service).map(|(_, it)| it))
    }

    /// Keeps the credit of `calls` that a session has been granted.
    pub(super) fn lease(&mut self, session: usize, calls: u32, credit: Credit, ends_at: Time) {
        self.leases.push(Lease { session, calls, credit: Some(credit), ends_at });
    }

    /// Counts one call against a session's eldest lease.
    pub(super) fn redeem(&mut self, session: usize) -> Redeemed {
        let Some(position) = self.leases.iter().position(|it| it.session == session) else {
            return Redeemed::Late;
        };
        let lease = &mut self.leases[position];
        let credit = lease.credit.take();
        lease.calls -= 1;
        if lease.calls == 0 {
            self.leases.remove(position);
        }
        credit.map_or(Redeemed::Further, Redeemed::First)
    }

    /// Ends the leases that are over. Gives the session and the credit of each that went unused.
    pub(super) fn expire(&mut self, now: Time) -> impl Iterator<Item = (usize, Credit)> {
        let ended = self.leases.extract_if(.., move |lease| lease.ends_at <= now);
        ended.filter_map(|lease| Some((lease.session, lease.credit?)))
    }
}

impl ServiceQueue {
    /// The key and priority of the eldest if that is starving, or else of the first to starve,
    /// unless the eldest is of a higher class.
    fn first_starving(&self, now: Time) -> Option<(usize, u8)> {
        let (&(first_at, neediest), &needy_priority) = self.by_need.first_key_value()?;
        let (&(_, eldest), &(eldest_at, priority)) = self.deferred.first_key_value()?;
        match now > eldest_at {
            true => Some((eldest, priority)),
            false if PageClass::of(priority) > PageClass::of(needy_priority) => None,
            false => (now > first_at).then_some((neediest, needy_priority)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(nanos: u64) -> Time {
        Time::from_nanos(nanos)
    }

    #[test]
    fn a_starving_request_takes_the_eldests_place_until_that_starves_too() {
        let mut queue = GrantQueue::default();
        for (place, priority, starves_at) in [((10, 0), 70, at(900)), ((20, 1), 80, at(500))] {
            let entry = Entry { service: 1, class: Class::Deferred, place, priority, starves_at };
            queue.insert(at(0), entry);
        }
        let first = |queue: &GrantQueue, now, may_pass| {
            let places = Vec::from_iter(queue.first_deferred(at(now), |_| may_pass));
            (places, queue.deferred_priority(at(now), 1))
        };
        assert_eq!(first(&queue, 500, true), (vec![(10, 0)], Some(70)));
        assert_eq!(first(&queue, 501, true), (vec![(10, 1)], Some(80)));
        assert_eq!(first(&queue, 501, false).0, [(10, 0)]);
        assert_eq!(first(&queue, 901, true), (vec![(10, 0)], Some(70)));
        queue.remove(1, Class::Deferred, (20, 1));
        assert_eq!(first(&queue, 501, true), (vec![(10, 0)], Some(70)));
    }
}
