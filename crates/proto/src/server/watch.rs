//! What each service's controller of overload sees of this lane's queues.

use std::time::Duration;

use super::{Commitment, Server, Target, Workers};
use crate::credit::{Reading, SendQueue};
use crate::support::Backlog;
use crate::tuning::FULL;
use crate::wire::Announce;
use crate::{Downlink, Time};

/// All that a request can wait for: its lane's socket, a core, and the outgoing link.
struct Queues<'a> {
    backlog: &'a Backlog,
    workers: &'a dyn Workers,
    send_queue: &'a SendQueue,
    link: &'a Downlink,
}

impl Queues<'_> {
    fn uplink_wait(&self, now: Time, target: Target) -> Duration {
        let in_queue = self.send_queue.wait(now, target.service as u32);
        self.link.uplink.wait_to_report(now).max(in_queue)
    }

    fn wait(&self, now: Time, target: Target, announce: &Announce) -> Duration {
        let start_in = |behind| self.workers.start_in(target, behind);
        // Work that is a round trip away is no queue yet.
        let behind_all = start_in(Commitment::Deferred).saturating_sub(announce.round_trip());
        let for_a_core = behind_all.max(start_in(Commitment::Committed));
        self.backlog.wait(now) + for_a_core + self.uplink_wait(now, target)
    }
}

impl Server {
    fn queues(&self) -> Queues<'_> {
        let Self { backlog, workers, send_queue, link, .. } = self;
        Queues { backlog, workers: &**workers, send_queue, link }
    }

    pub(super) fn note_arrival(&mut self, now: Time, target: Target, announce: &Announce) {
        self.watch(now, target, announce);
        let Self { shedder, backlog, workers, send_queue, link, .. } = self;
        shedder.note_arrival(now, target, announce, || {
            Queues { backlog, workers: &**workers, send_queue, link }.wait(now, target, announce)
        });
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
        self.queues().wait(now, target, announce)
    }

    /// How long a service's responses are waiting for the outgoing link.
    pub(super) fn uplink_wait(&self, now: Time, target: Target) -> Duration {
        self.queues().uplink_wait(now, target)
    }
}
