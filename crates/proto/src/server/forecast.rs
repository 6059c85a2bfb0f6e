//! Answers [`admission`]'s questions from a running server.

use std::time::Duration;

use super::admission::{self, Batch, Forecast, State, Verdict};
use super::request::Request;
use super::{Commitment, Server, Target};
use crate::Time;
use crate::credit::ServiceState;
use crate::wire::Announce;

/// It works nothing out until it is asked.
pub(super) struct LiveForecast<'a> {
    server: &'a Server,
    target: Target,
    now: Time,
}

impl Server {
    #[inline]
    pub(super) fn forecast(&self, now: Time, target: Target) -> LiveForecast<'_> {
        LiveForecast { server: self, target, now }
    }

    /// The verdict on a request that has a record, and on its tail.
    #[inline(always)]
    pub(super) fn decide(&self, now: Time, key: usize, state: State<'_>) -> Verdict {
        let request @ &Request { announce: ref head, announced_at, was_granted, was_let_in, .. } =
            &self.requests[key];
        let batch = Batch { head, announced_at, was_granted, was_let_in, state };
        admission::decide(&self.bounds, &self.forecast(now, request.target()), batch)
    }

    pub(super) fn is_batched(&self, announce: &Announce) -> bool {
        admission::is_batched(announce, || self.link.window_bytes())
    }

    pub(super) fn is_long(&self, target: Target) -> bool {
        admission::is_long(self.workers.cost(target))
    }

    /// See [`admission::redirect_after`].
    pub(super) fn redirect_after(&self, now: Time, key: usize) -> Option<Duration> {
        let request = &self.requests[key];
        let forecast = self.forecast(now, request.target());
        admission::redirect_after(&self.bounds, &forecast, &request.announce)
    }

    /// See [`admission::latest_start`].
    pub(super) fn latest_start(&self, now: Time, key: usize) -> Time {
        self.latest_start_at(now, key, self.forecast(now, self.requests[key].target()).pressure())
    }

    /// The same at this pressure.
    pub(super) fn latest_start_at(&self, now: Time, key: usize, pressure: f32) -> Time {
        let request = &self.requests[key];
        let forecast = self.forecast(now, request.target());
        admission::latest_start(&forecast, &request.announce, request.announced_at, pressure)
    }
}

impl LiveForecast<'_> {
    fn service(&self) -> &ServiceState {
        self.server.link.service(self.target)
    }
}

impl Forecast for LiveForecast<'_> {
    fn now(&self) -> Time {
        self.now
    }

    #[inline]
    fn start_in(&self, behind: Commitment) -> Duration {
        self.server.workers.start_in(self.target, behind)
    }

    #[inline]
    fn cost(&self) -> Duration {
        self.server.workers.cost(self.target)
    }

    #[inline]
    fn interval(&self) -> Duration {
        self.server.workers.interval(self.target)
    }

    #[inline]
    fn is_brief(&self) -> bool {
        self.server.workers.is_brief(self.target)
    }

    #[inline]
    fn runs_inline(&self) -> bool {
        self.server.workers.runs_at_once(self.target)
    }

    fn granted_ahead(&self) -> Duration {
        self.service().granted_ahead(self.now)
    }

    fn has_granted_tail(&self) -> bool {
        self.service().has_granted_tail(self.now)
    }

    fn is_eldest(&self) -> bool {
        self.service().has_eldest(self.server.lane)
    }

    /// The first such question starts the clock.
    fn is_eldest_overdue(&self) -> bool {
        self.service().has_held_back_enough(self.now)
    }

    fn deferred_priority(&self) -> Option<u8> {
        self.server.grant_queue.deferred_priority(self.now, self.target.service)
    }

    #[inline]
    fn sheds(&self, announce: &Announce) -> bool {
        self.server.shedder.sheds(self.now, self.target, announce)
    }

    fn keeps_losing(&self) -> bool {
        self.service().overload.keeps_losing(self.now)
    }

    /// An idle host has next to none.
    fn pressure(&self) -> f32 {
        let overload = &self.service().overload;
        if overload.is_present() { 1.0 } else { overload.meter.load().powi(2) }
    }

    #[inline]
    fn window_bytes(&self) -> u32 {
        self.server.link.window_bytes()
    }

    fn transfer_time(&self, bytes: u32) -> Duration {
        self.server.settings.transfer_time(bytes)
    }

    fn link_has_room(&self, bytes: u32) -> bool {
        self.server.link.has_room(self.now, bytes)
    }

    #[inline]
    fn uplink_wait(&self) -> Duration {
        self.server.uplink_wait(self.now, self.target)
    }

    #[inline]
    fn is_lane_behind(&self) -> bool {
        self.server.backlog.is_present(self.now)
    }
}
