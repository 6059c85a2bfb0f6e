//! Which requests a lane sheds, and what it tells each service's controller of overload.
//!
//! The controllers are in `credit::overload`, and all lanes share them.

use std::sync::Arc;
use std::time::Duration;

use super::Target;
use crate::credit::{Event, Overload};
use crate::wire::{Announce, Kind};
use crate::{Downlink, Time};

pub(super) struct Shedder {
    link: Arc<Downlink>,
    lane: usize,
    last_page: LastPage,
}

/// The page that a lane's last request was of. A page's calls arrive together.
#[derive(Default)]
struct LastPage {
    /// Its caller's clock as it left, and its priority.
    id: (u16, u8),
    /// One bit for each service that it has called, and for each that has no time for it.
    services: u64,
    shed_by: u64,
}

fn page_and_bit(target: Target, announce: &Announce) -> ((u16, u8), u64) {
    ((announce.sent_at, announce.priority), 1 << (target.service as u32 % u64::BITS))
}

impl Shedder {
    pub(super) fn new(link: Arc<Downlink>, lane: usize) -> Self {
        Self { link, lane, last_page: LastPage::default() }
    }

    fn overload(&self, target: Target) -> &Overload {
        &self.link.service(target).overload
    }

    /// Counts a new request. `queue_wait` is asked only for a page's first call in an overload.
    #[inline]
    pub(super) fn note_arrival(
        &mut self,
        now: Time,
        target: Target,
        announce: &Announce,
        queue_wait: impl FnOnce() -> Duration,
    ) {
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
            let overload = self.overload(target);
            overload.note_timeout(announce.timeout);
            if overload.has_no_time_for(now, (announce.priority, announce.timeout), queue_wait) {
                self.last_page.shed_by |= bit;
            }
        }
    }

    /// Whether a request that has not been let in may neither wait nor pass those that do.
    pub(super) fn sheds(&self, now: Time, target: Target, announce: &Announce) -> bool {
        let (id, bit) = page_and_bit(target, announce);
        self.last_page.shed_by & bit != 0 && self.last_page.id == id
            || self.overload(target).excludes(now, announce.priority, announce.timeout)
    }

    /// Counts a request that was shed. `is_brief` says that its refusal costs as much as an answer.
    pub(super) fn note_shed(&self, now: Time, target: Target, priority: u8, is_brief: bool) {
        let is_free = !is_brief && priority < self.overload(target).cutoff(now);
        self.count(target, Event::Shed, is_free.into());
    }

    /// Counts a request that could not start within its `timeout`.
    pub(super) fn note_loss(&self, now: Time, target: Target, timeout: Duration) {
        self.overload(target).note_loss(now, (&self.link, self.lane), timeout);
    }

    pub(super) fn count(&self, target: Target, event: Event, calls: u32) {
        self.overload(target).meter.count((&self.link, self.lane), event, calls);
    }

    /// The share of recent time in which a service had a queue, in 255ths.
    pub(super) fn load(&self, target: Target) -> u8 {
        (self.overload(target).meter.load() * 255.0) as u8
    }
}
