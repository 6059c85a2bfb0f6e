//! What an origin believes about one server. Lanes share it without a lock.

use std::net::SocketAddr;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU16, AtomicU64};
use std::time::Duration;

use super::cutoffs::Cutoff;
use super::lateness::Lateness;
use crate::Time;
use crate::credit::Cutoffs;
use crate::settings::datagram_bytes;
use crate::support::{Dated, Table};
use crate::tuning::{LATENESS_MEMORY, LOAD_MEMORY, NEWS_MEMORY, PING_EVERY, STEERING_POWER};
use crate::wire::Report;

/// One server, as one origin sees it.
// A page looks at hundreds. All that it needs of a healthy one is in the first cache line, which is
// written only when the server is in trouble.
#[repr(C, align(64))]
pub struct Route {
    /// Our usual lane for calls to this server. Keeping them on one lets them share sends.
    pub(super) lane: usize,
    pub(super) server_lane: u8,
    /// How many lanes the server has. Until it has said, as many as might be used.
    pub(super) lanes: AtomicU8,
    /// The version that the server last chose. A new session starts as near to that as it can.
    pub(super) version: AtomicU8,
    /// The size of datagram that a new session starts with, if the settings allow it.
    pub(super) datagram_bytes: AtomicU16,
    /// Zero while the server answers. Once it has gone silent, when to ping it next.
    ping_at_ns: AtomicU64,
    silent_since_ns: AtomicU64,
    /// By then its lateness, and its services' loads and prefixes, will all have faded.
    loaded_until_ns: AtomicU64,
    /// Only for the services that have been overloaded.
    cutoffs: OnceLock<Box<Table<[Cutoff; 2], 64>>>,
    pub(super) address: SocketAddr,
    /// Until when the way to it counts as having a queue.
    queued_until_ns: AtomicU64,
    lateness: Lateness,
    services: Table<LastReport, 8>,
}

/// How a server stands with one call. A replica is chosen from the first class that has any.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    Willing,
    Silent,
    /// Its cutoff is above the call.
    CutOff,
    Away,
}

#[derive(Default)]
struct LastReport {
    load: Dated,
    prefix_bytes: Dated,
}

impl Route {
    /// A server of which nothing is known yet. Calls to it leave from `lane` and arrive on
    /// `server_lane`, each modulo the number of lanes there. Vary both to spread the load.
    pub fn new(address: SocketAddr, lane: usize, server_lane: u8) -> Self {
        let (ping_at_ns, silent_since_ns, loaded_until_ns, services, cutoffs) = Default::default();
        let lanes = AtomicU8::new(u8::MAX);
        Self {
            lane,
            server_lane,
            lanes,
            version: AtomicU8::new(0),
            datagram_bytes: AtomicU16::new(u16::MAX),
            ping_at_ns,
            silent_since_ns,
            loaded_until_ns,
            cutoffs,
            address,
            queued_until_ns: AtomicU64::new(0),
            lateness: Lateness::default(),
            services,
        }
    }

    /// The lane for an origin's route with this `number`, on a host of so many `lanes`.
    ///
    /// Each lane has its turn, but those in a row are far apart. A page's many calls to one server
    /// also use the lanes after its own, which would otherwise be the next server's.
    pub fn deal_lane(number: usize, lanes: usize) -> usize {
        let bits = lanes.next_power_of_two().ilog2();
        let reversed = (0..1 << bits).map(|it: usize| it.reverse_bits().rotate_left(bits));
        let turn = number % lanes.max(1);
        number - turn + reversed.filter(|&lane| lane < lanes).nth(turn).unwrap_or(0)
    }

    /// Gives it the MTU that the kernel has for it. Sessions start from that.
    #[must_use]
    pub fn with_mtu(self, mtu: usize) -> Self {
        Self { datagram_bytes: datagram_bytes(mtu, self.address).into(), ..self }
    }

    /// Where the server is.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Whether it has left a call overdue, and has said nothing since.
    pub fn is_silent(&self) -> bool {
        self.ping_at_ns.load(Relaxed) != 0
    }

    pub(super) fn has_answered(&self) -> bool {
        self.lanes.load(Relaxed) != u8::MAX
    }

    /// A silence of two deadlines is more than a late answer or a stall.
    pub(super) fn is_away(&self, now: Time) -> bool {
        self.is_silent() && self.silent_for(now) >= 2 * LOAD_MEMORY
    }

    pub(super) fn class(&self, now: Time, traffic: (u32, u8)) -> Class {
        if self.is_away(now) {
            Class::Away
        } else if self.is_cut_off(now, traffic) {
            Class::CutOff
        } else if self.is_silent() {
            Class::Silent
        } else {
            Class::Willing
        }
    }

    pub(super) fn silent_for(&self, now: Time) -> Duration {
        now - Time::from_nanos(self.silent_since_ns.load(Relaxed))
    }

    pub(super) fn note_silence(&self, now: Time) {
        if !self.is_silent() {
            self.silent_since_ns.store(now.as_nanos(), Relaxed);
            self.ping_at_ns.store((now + PING_EVERY).as_nanos(), Relaxed);
        }
    }

    pub(super) fn note_heard(&self) {
        if self.is_silent() {
            self.ping_at_ns.store(0, Relaxed);
        }
    }

    /// Calls avoid a silent server, so only pings can find it back. True for one asker at a time.
    /// The gaps double, up to a deadline.
    pub(super) fn take_ping(&self, now: Time) -> bool {
        let gap = || self.silent_for(now).clamp(PING_EVERY, LOAD_MEMORY);
        let next = |at| (at != 0 && at <= now.as_nanos()).then(|| (now + gap()).as_nanos());
        self.ping_at_ns.fetch_update(Relaxed, Relaxed, next).is_ok()
    }

    /// A report of no load and no limit on the prefix is news only after one that had either.
    pub(super) fn note_report(&self, now: Time, service: u32, report: Report) {
        if report.load > 0 || report.prefix_bytes > 0 {
            self.keep_news_for(now, NEWS_MEMORY);
        } else if !self.has_news(now) {
            return;
        }
        let last = self.services.get(service);
        // A caller that calls often would otherwise chase the bursts of its own last page.
        let (load, gap) = last.load.get(now);
        let weight = (4.0 * gap.div_duration_f32(NEWS_MEMORY)).min(1.0);
        last.load.set(now, load + weight * (report.load() - load));
        last.prefix_bytes.set(now, report.prefix_bytes.into());
    }

    /// Takes the [mark](super::lateness::Judge::mark) of a round trip.
    pub(super) fn note_lateness(&self, now: Time, mark: f32) {
        if self.lateness.add(now, mark) {
            self.keep_news_for(now, LATENESS_MEMORY);
        }
    }

    /// Pages read this line, so it is written only now and then.
    fn keep_news_for(&self, now: Time, memory: Duration) {
        if !self.has_news(now + memory) {
            self.loaded_until_ns.fetch_max((now + memory + memory / 4).as_nanos(), Relaxed);
        }
    }

    fn has_news(&self, now: Time) -> bool {
        now.as_nanos() < self.loaded_until_ns.load(Relaxed)
    }

    /// Says that the way to it has a queue. Pages read that, so it is written only now and then.
    pub(super) fn note_queue(&self, now: Time) {
        if !self.is_behind_a_queue(now + NEWS_MEMORY / 2) {
            self.queued_until_ns.store((now + NEWS_MEMORY).as_nanos(), Relaxed);
        }
    }

    pub(super) fn is_behind_a_queue(&self, now: Time) -> bool {
        now.as_nanos() < self.queued_until_ns.load(Relaxed)
    }

    pub(super) fn note_cutoffs(&self, now: Time, service: u32, cutoffs: Cutoffs) {
        let known = self.cutoffs.get_or_init(Box::default).get_own(service);
        if let Some([calls, partial_pages]) = known {
            calls.set(now, cutoffs.calls);
            partial_pages.set(now, cutoffs.partial_pages);
        }
    }

    /// Those that the service has lately named here, if any.
    pub(super) fn cutoffs(&self, now: Time, service: u32) -> Option<Cutoffs> {
        let [calls, partial_pages] = self.cutoffs.get()?.find(service)?;
        Some(Cutoffs { calls: calls.get(now)?, partial_pages: partial_pages.get(now)? })
    }

    pub(super) fn is_cut_off(&self, now: Time, (service, priority): (u32, u8)) -> bool {
        self.cutoffs(now, service).is_some_and(|cutoffs| priority < cutoffs.calls)
    }

    /// Whether its [weight](Self::weight) may be under one. If so, that is being fetched.
    pub(super) fn prefetch_load(&self, now: Time, service: u32) -> bool {
        let is_loaded = self.has_news(now);
        if is_loaded {
            oncue_sync::prefetch(&self.lateness);
            self.services.prefetch(service);
        }
        is_loaded
    }

    /// Starts to fetch what an answer of its server will change.
    pub(super) fn prefetch_for_answer(&self) {
        oncue_sync::prefetch_to_change(&self.lateness);
        oncue_sync::prefetch(&self.services);
    }

    /// Its chance of being chosen, over that of a server with no load. It is never zero.
    pub(super) fn weight(&self, now: Time, service: u32) -> f32 {
        if !self.has_news(now) {
            return 1.0;
        }
        let load = self.services.get(service).load.faded(now, NEWS_MEMORY);
        let load = load.max(self.lateness.load(now));
        (1.0 - load).powi(STEERING_POWER).max(1.0 / 1024.0)
    }

    /// The prefix that the service last asked for, unless its queue has had time to change.
    pub(super) fn prefix_bytes(&self, now: Time, service: u32) -> Option<u32> {
        if !self.has_news(now) {
            return None;
        }
        let (bytes, age) = self.services.get(service).prefix_bytes.get(now);
        (bytes > 0.0 && age < LOAD_MEMORY / 4).then_some(bytes as u32)
    }
}
