//! What a host's lanes share about each of its services, and the cutoffs that it tells callers of.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use oncue_sync::atomic::AtomicU64;

use super::meter::{Reading, Sample};
use super::overload::{Overload, cutoff_at};
use super::{Downlink, Rank};
use crate::support::Gauge;
use crate::tuning::{CUTOFF_LAG, FULL, LEASE_MARGIN, LEVEL_MAX, NEWS_MEMORY};
use crate::{Target, Time};

/// The lowest priorities that a service takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Cutoffs {
    /// Of any call.
    pub(crate) calls: u8,
    /// Of a page that has a hole in another service.
    pub(crate) partial_pages: u8,
}

impl Cutoffs {
    /// Picks each from these and `other`.
    pub(crate) fn with(self, other: Self, pick: fn(u8, u8) -> u8) -> Self {
        let partial_pages = pick(self.partial_pages, other.partial_pages);
        Self { calls: pick(self.calls, other.calls), partial_pages }
    }
}

#[derive(Default)]
pub(crate) struct ServiceState {
    pub(crate) overload: Overload,
    /// The level for pages that have a hole elsewhere.
    partial_level: Gauge,
    /// Its name on the wire, and until when callers may believe a cutoff that it has named.
    id: AtomicU32,
    news_until_ns: AtomicU64,
    /// When the service's cores would have started all that was granted, had it come at once.
    granted_until_ns: AtomicU64,
    /// For each lane, the rank of its eldest deferred request. It is made when one first has any.
    eldest: OnceLock<Box<[AtomicU64]>>,
    /// The rank of the last request for which another lane held a grant back, and since when.
    held_back_for: AtomicU64,
    held_back_since_ns: AtomicU64,
    /// Until when its queue may hold a batch's tail that was granted.
    granted_tail_until_ns: AtomicU64,
}

impl Downlink {
    pub(crate) fn service(&self, target: Target) -> &ServiceState {
        self.service_at(target.service)
    }

    pub(crate) fn service_at(&self, index: usize) -> &ServiceState {
        &self.services[index % self.services.len()]
    }

    /// Steps the controller of the service that callers know as `id`, if that is due.
    pub(crate) fn watch(
        &self,
        now: Time,
        (target, id): (Target, u32),
        read: impl FnOnce() -> Reading,
    ) {
        let state = self.service(target);
        let Some(Sample { cores, gap, .. }) = state.overload.step(now, self, read) else { return };
        // Beside an overload, a service has only its fair share for pages that cannot be whole.
        let level = if state.overload.cutoff(now) > 0 {
            LEVEL_MAX
        } else if self.listed().any(|it| it.overload.cutoff(now) > 0) {
            state.partial_level.get() + (cores - FULL) * gap / CUTOFF_LAG.as_secs_f32()
        } else {
            0.0
        };
        state.partial_level.set(level.clamp(0.0, LEVEL_MAX));
        let bit = 1 << (target.service % self.services.len());
        if level > 0.0 {
            state.id.store(id, Relaxed);
            state.news_until_ns.store((now + NEWS_MEMORY).as_nanos(), Relaxed);
            self.listed.fetch_or(bit, Relaxed);
        } else if state.news_until_ns.load(Relaxed) < now.as_nanos()
            && self.listed.load(Relaxed) & bit != 0
        {
            self.listed.fetch_and(!bit, Relaxed);
        }
    }

    fn listed(&self) -> impl Iterator<Item = &ServiceState> {
        let mask = self.listed.load(Relaxed);
        let indexes = (0..u64::BITS - mask.leading_zeros()).filter(move |it| mask >> it & 1 == 1);
        indexes.map(|index| &*self.services[index as usize])
    }

    /// The services that have a cutoff. A caller believes the last that it heard, so an end is
    /// named for as long.
    pub(crate) fn cutoffs(&self, now: Time) -> impl Iterator<Item = (u32, Cutoffs)> {
        let news = self.listed().filter(move |it| now.as_nanos() < it.news_until_ns.load(Relaxed));
        news.map(move |it| {
            let calls = it.overload.cutoff(now);
            let partial_pages = cutoff_at(it.partial_level.get(), 0, u8::MAX);
            (it.id.load(Relaxed), Cutoffs { calls, partial_pages })
        })
    }
}

impl ServiceState {
    /// How far grants have run ahead of the rate at which the service starts requests.
    pub(crate) fn granted_ahead(&self, now: Time) -> Duration {
        Time::from_nanos(self.granted_until_ns.load(Relaxed)) - now
    }

    /// Takes the rank of the eldest deferred request of one of so many `lanes`, if it has any.
    pub(crate) fn note_eldest(&self, (lane, lanes): (usize, usize), rank: Option<Rank>) {
        let new = || (0..lanes.max(1)).map(|_| AtomicU64::new(Rank::MAX)).collect();
        let all = self.eldest.get_or_init(new);
        let (own, rank) = (&all[lane % all.len()], rank.unwrap_or(Rank::MAX));
        if own.load(Relaxed) != rank {
            own.store(rank, Relaxed);
        }
    }

    fn eldest_of_all(&self) -> Rank {
        let ranks = self.eldest.get().into_iter().flatten().map(|it| it.load(Relaxed));
        ranks.min().unwrap_or(Rank::MAX)
    }

    /// Whether no lane has an elder deferred request than this one has. Otherwise the lane that
    /// happened to look first would always win.
    pub(crate) fn has_eldest(&self, lane: usize) -> bool {
        let own = self.eldest.get().map(|all| all[lane % all.len()].load(Relaxed));
        own.is_none_or(|own| own <= self.eldest_of_all())
    }

    /// Says that a lane could grant, but for another's elder request. Returns whether that one has
    /// had its time. Its lane may be stalled or behind, and must not set the pace for all.
    pub(crate) fn has_held_back_enough(&self, now: Time) -> bool {
        let eldest = self.eldest_of_all();
        if self.held_back_for.load(Relaxed) != eldest {
            self.held_back_since_ns.store(now.as_nanos(), Relaxed);
            self.held_back_for.store(eldest, Relaxed);
        }
        now - Time::from_nanos(self.held_back_since_ns.load(Relaxed)) > LEASE_MARGIN
    }

    /// Says that a lane is about to grant. If it has the eldest, it is keeping up.
    pub(crate) fn note_turn_taken(&self, lane: usize) {
        if self.held_back_for.load(Relaxed) != Rank::MAX && self.has_eldest(lane) {
            self.held_back_for.store(Rank::MAX, Relaxed);
        }
    }

    pub(crate) fn note_granted_tail(&self, until: Time) {
        self.granted_tail_until_ns.store(until.as_nanos(), Relaxed);
    }

    pub(crate) fn has_granted_tail(&self, now: Time) -> bool {
        now.as_nanos() < self.granted_tail_until_ns.load(Relaxed)
    }

    pub(crate) fn note_grant(&self, now: Time, interval: Duration) {
        super::book(&self.granted_until_ns, now, interval);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn other_lanes_wait_only_once_for_a_lane_that_does_not_take_its_turn() {
        let (service, at) =
            (ServiceState::default(), |micros: u64| Time::from_nanos(1000 * micros));
        service.note_eldest((0, 2), Some(20));
        service.note_eldest((1, 2), Some(10));
        assert_eq!([0, 1].map(|lane| service.has_eldest(lane)), [false, true]);
        let have_waited = |times: [u64; 3]| times.map(|it| service.has_held_back_enough(at(it)));
        assert_eq!(have_waited([1000, 1401, 1402]), [false, true, true]);
        service.note_turn_taken(0);
        assert!(service.has_held_back_enough(at(1403)));
        service.note_turn_taken(1);
        assert_eq!(have_waited([1500, 1900, 1901]), [false, false, true]);
        service.note_eldest((1, 2), None);
        assert!(service.has_eldest(0));
    }
}
