//! What each service's controller of overload is told, and which requests it excludes.

use std::time::Duration;

use super::{Commitment, Server, Target};
use crate::Time;
use crate::credit::{Event, Reading};
use crate::tuning::FULL;
use crate::wire::{Announce, Kind};

/// The page that a lane's last request was of. A page's calls arrive together.
#[derive(Default)]
pub(super) struct LastPage {
    /// Its caller's clock as it left, and its priority.
    id: (u16, u8),
    /// One bit for each service that it has called, and for each that has no time for it.
    services: u64,
    shed_by: u64,
}

fn page_and_bit(target: Target, announce: &Announce) -> ((u16, u8), u64) {
    ((announce.sent_at, announce.priority), 1 << (target.service as u32 % u64::BITS))
}

impl Server {
    pub(super) fn note_arrival(&mut self, now: Time, target: Target, announce: &Announce) {
        self.watch(now, target, announce);
        if announce.kind == Kind::Again {
            return;
        }
        self.count(target, Event::Arrived(announce.priority), 1);
        let (id, bit) = page_and_bit(target, announce);
        if self.last_page.id != id {
            self.last_page = LastPage { id, ..LastPage::default() };
        }
        if self.last_page.services & bit == 0 {
            self.last_page.services |= bit;
            self.count(target, Event::Page, 1);
            let overload = &self.link.service(target).overload;
            overload.note_timeout(announce.timeout);
            let wait = || self.queue_wait(now, target, announce);
            if overload.has_no_time_for(now, (announce.priority, announce.timeout), wait) {
                self.last_page.shed_by |= bit;
            }
        }
    }

    /// Whether a request may neither wait nor pass those that do.
    pub(super) fn is_excluded(&self, now: Time, key: usize) -> bool {
        let request = &self.requests[key];
        !request.was_let_in && self.excludes(now, request.target(), &request.announce)
    }

    /// The same for one that has just come, and need not have a record.
    pub(super) fn excludes(&self, now: Time, target: Target, announce: &Announce) -> bool {
        let (id, bit) = page_and_bit(target, announce);
        self.last_page.shed_by & bit != 0 && self.last_page.id == id
            || self.link.service(target).overload.excludes(now, announce.priority, announce.timeout)
    }

    pub(super) fn count(&self, target: Target, event: Event, calls: u32) {
        self.link.service(target).overload.meter.count((&self.link, self.lane), event, calls);
    }

    /// Lets the controller of a request's queue look at it, if that is due.
    pub(super) fn watch(&self, now: Time, target: Target, announce: &Announce) {
        self.link.watch(now, (target, announce.method.service), || Reading {
            wait: self.queue_wait(now, target, announce),
            is_held_up: self.is_held_up(now, target),
            cores: self.workers.fullness(target),
        });
    }

    /// Whether there is a queue for the link, or a long one for grants although cores are idle.
    /// Callers that are slow to use their grants then set the pace.
    fn is_held_up(&self, now: Time, target: Target) -> bool {
        self.uplink_wait(now, target) > self.settings.queue_target()
            || self.link.busy_cores.get() < FULL
                && self.workers.start_in(target, Commitment::Deferred) > self.settings.late_after()
    }

    /// How long a new request would wait in the socket, behind all the others, and for the link.
    pub(super) fn queue_wait(&self, now: Time, target: Target, announce: &Announce) -> Duration {
        let start_in = |behind| self.workers.start_in(target, behind);
        // Work that is a round trip away is no queue yet.
        let behind_all = start_in(Commitment::Deferred).saturating_sub(announce.round_trip());
        let for_a_core = behind_all.max(start_in(Commitment::Committed));
        self.backlog.wait(now) + for_a_core + self.uplink_wait(now, target)
    }
}
