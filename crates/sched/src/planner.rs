//! What one core does next. The real cores and the simulator's both ask a [`Planner`].

use std::time::Duration;

use oncue_proto::{Claim, Time};

use crate::picker::Picker;
use crate::tuning::{
    BUSY_TAKE_OVER_AFTER, IDLE_SCAN_EVERY, MERGE_WINDOW, OWN_QUEUE_LEAD, TAKE_OVER_AFTER,
};
use crate::turn::Turn;
use crate::{Choice, Lanes, Scheduler, Work};

/// One pass over the other lanes, to find those that need help.
pub struct Scan {
    now: Time,
    /// Whether the core has work of its own, and leaves the others' to idle cores for longer.
    may_leave_it: bool,
    /// The lane that was looked at last, and how many are still to come.
    lane: usize,
    remaining: usize,
}

/// Where the work that a core has picked stands among the host's long turns. That is settled as it
/// is picked, since any core's run may make its method long before it has started.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Room {
    /// It is not long.
    #[default]
    Needless,
    /// It is counted among them.
    Held,
    /// It is long, and may not start.
    Lacking,
}

/// One core's decisions, and what it remembers from one to the next.
pub struct Planner {
    pub(crate) home: usize,
    lanes: usize,
    pub(crate) picker: Picker,
    pub(crate) turn: Turn,
    /// A lane whose core needs help with its queue.
    helping: Option<usize>,
    /// Whether the last handler was more than brief, and the core has not scanned since.
    pub(crate) was_away: bool,
    scanned_at: Time,
    /// The lane that the core last took over. The next scan starts after it, or with many cores
    /// gone the lanes that come late in the order would never be reached.
    stood_in_at: usize,
    /// That of the work that was picked last.
    pub(crate) room: Room,
    /// Lanes with answers that are being held a moment, to share a send with others.
    unflushed_lanes: u64,
}

impl Planner {
    /// The planner for `core`, on a host with this many `lanes`.
    pub fn new(scheduler: &Scheduler, core: usize, lanes: usize) -> Self {
        Self {
            home: core % lanes,
            lanes,
            picker: Picker::new(scheduler, core),
            turn: Turn::default(),
            helping: None,
            was_away: false,
            scanned_at: Time::ZERO,
            stood_in_at: core % lanes,
            room: Room::Needless,
            unflushed_lanes: 0,
        }
    }

    /// The services that this core may run, in the order in which it owes them time.
    #[inline]
    pub fn order(&self) -> impl Iterator<Item = usize> {
        self.picker.order()
    }

    /// Whether the core has held answers to send, or another core's queue to help with.
    #[inline]
    pub fn has_unfinished_work(&self) -> bool {
        self.unflushed_lanes != 0 || self.helping.is_some()
    }

    /// Whether requests are waiting for this core, in its own queue or in one that it helps with.
    #[inline]
    pub fn has_backlog(&self, lanes: &impl Lanes) -> bool {
        lanes.shared_at(self.home) != Time::NEVER || self.helping.is_some()
    }

    /// When after `now` the core will next try to scan the other lanes, if it stays idle.
    pub fn idle_scan_at(&self, now: Time) -> Time {
        let due_at = self.scanned_at + IDLE_SCAN_EVERY;
        if due_at > now { due_at } else { now + IDLE_SCAN_EVERY }
    }

    /// Begins a scan if one is due. `had_work` says whether the core's own lane had any this turn.
    pub fn begin_scan(
        &mut self,
        now: Time,
        had_work: bool,
        scheduler: &Scheduler,
        lanes: &impl Lanes,
    ) -> Option<Scan> {
        let was_away = std::mem::take(&mut self.was_away);
        if was_away {
            // Without this, a request would be at the mercy of whatever its own core has started.
            // Beside a handler that is more than brief, a look at every queue costs little.
            let eldest = (0..self.lanes).map(|lane| (lanes.shared_at(lane), lane)).min();
            self.helping = eldest.filter(|&(shared_at, _)| shared_at <= now).map(|it| it.1);
        }
        let is_busy = had_work || lanes.shared_at(self.home) != Time::NEVER;
        let may_leave_it = is_busy && !was_away && !scheduler.is_short_of_cores();
        let every = if may_leave_it { TAKE_OVER_AFTER } else { IDLE_SCAN_EVERY };
        (now - self.scanned_at >= every).then(|| {
            self.scanned_at = now;
            Scan { now, may_leave_it, lane: self.stood_in_at, remaining: self.lanes }
        })
    }

    /// The next lane that has been left, which the core should visit. On the way it notes a queue
    /// to help with. A scan ends at the first visit that finds work: see [`Self::note_stood_in`].
    pub fn next_left_lane(&mut self, scan: &mut Scan, lanes: &mut impl Lanes) -> Option<usize> {
        let left_for = if scan.may_leave_it { BUSY_TAKE_OVER_AFTER } else { TAKE_OVER_AFTER };
        while scan.remaining > 0 {
            scan.remaining -= 1;
            scan.lane = if scan.lane + 1 == self.lanes { 0 } else { scan.lane + 1 };
            if scan.lane == self.home {
                continue;
            }
            let is_left = lanes.take_over(scan.lane, scan.now, left_for);
            let may_help = (is_left || !scan.may_leave_it) && self.helping.is_none();
            if may_help && lanes.shared_at(scan.lane) <= scan.now {
                self.helping = Some(scan.lane);
            }
            if is_left {
                return Some(scan.lane);
            }
        }
        None
    }

    /// Says that the core found work at another's lane.
    pub fn note_stood_in(&mut self, lane: usize) {
        self.stood_in_at = lane;
    }

    /// Until when the core goes on starting handlers, having been at the lanes from `began_at` to
    /// `now`. If handlers got less time than lanes, a backlog would be read, and refused, ahead of
    /// what has been admitted, until nothing was answered.
    #[inline]
    pub fn handlers_until(began_at: Time, now: Time) -> Time {
        now + (now - began_at).min(TAKE_OVER_AFTER)
    }

    /// Takes the work to run next, of the services for which `may_run` holds. Helping does not
    /// change whose turn it is: a flood must not come in by another core's queue.
    pub fn pick<L: Lanes>(
        &mut self,
        now: Time,
        scheduler: &Scheduler,
        lanes: &mut L,
        may_run: impl Fn(&usize) -> bool,
    ) -> Option<Work<L::Task>> {
        let is_behind =
            |&lane: &usize| lanes.shared_at(lane) + OWN_QUEUE_LEAD < lanes.shared_at(self.home);
        self.helping = self.helping.filter(is_behind);
        let order = || self.picker.order().filter(&may_run);
        let is_due = |lanes: &L, service| {
            scheduler.long_queue_due_at(service, lanes.shared_at(self.lanes + service)) <= now
        };
        let mut best = self.home;
        if self.helping.is_some() || order().any(|service| is_due(lanes, service)) {
            let choose = |lanes: &mut L, queue| -> Option<(Choice, usize)> {
                Some((lanes.with_queue(queue, |it| it.choose(now, order()))?, queue))
            };
            let mut choice = None;
            for queue in self.helping.into_iter().chain([self.home]) {
                choice = choice.into_iter().chain(choose(lanes, queue)).min();
            }
            for service in order() {
                let queue = self.lanes + service;
                if !is_due(lanes, service) {
                    continue;
                } else if scheduler.long_turns.has_room(service) {
                    choice = choice.into_iter().chain(choose(lanes, queue)).min();
                } else if let Some(late) = lanes.with_queue(queue, |it| it.pop_late(now, service)) {
                    self.room = Room::Lacking;
                    return Some(late);
                }
            }
            best = choice.map_or(self.home, |(_, queue)| queue);
        }
        let (work, room) = self.take(now, best, scheduler, lanes, order).unzip();
        self.room = room.unwrap_or_default();
        self.helping = self.helping.filter(|_| work.is_some());
        work
    }

    /// Takes from one queue, and counts a long turn in.
    fn take<L: Lanes, Order: Iterator<Item = usize>>(
        &self,
        now: Time,
        queue: usize,
        scheduler: &Scheduler,
        lanes: &mut L,
        order: impl Fn() -> Order,
    ) -> Option<(Work<L::Task>, Room)> {
        let long_turns = &scheduler.long_turns;
        if let Some(service) = queue.checked_sub(self.lanes) {
            return lanes.with_queue(queue, |queue| {
                let has_begun = queue.waiting() > 0 && long_turns.try_begin(service);
                Some((queue.pop(now, has_begun.then_some(service).into_iter())?, Room::Held))
            });
        }
        loop {
            let work = lanes.with_queue(queue, |queue| queue.pop(now, order()))?;
            let service = work.claim().target.service;
            if !scheduler.is_long(work.claim()) {
                return Some((work, Room::Needless));
            } else if long_turns.try_begin(service) {
                return Some((work, Room::Held));
            }
            // One slow run or one stall makes a method long while others of its requests are in
            // the lanes' queues. Those may still have most of their time, so they wait for room.
            if let Err(work) = lanes.push(now, self.lanes + service, work) {
                return Some((work, Room::Lacking));
            }
        }
    }

    /// Whether a sleeping core should be woken as this one starts a turn: because more work is
    /// waiting, or to look after this one's lane and timers through a long turn.
    #[inline]
    pub fn needs_company(&self, lanes: &impl Lanes) -> bool {
        self.has_backlog(lanes) || self.room == Room::Held
    }

    /// Records time that `service` had without a claim: the rest of a turn that was cut short.
    pub fn note_used(&mut self, service: usize, took: Duration, scheduler: &Scheduler) {
        self.picker.charge(service, took);
        scheduler.note_used(self.home, service, took);
    }

    /// Holds back an answer on `lane`, whose caller has more running. Returns when it must be sent.
    #[inline]
    pub fn hold_answer(&mut self, now: Time, lane: usize) -> Time {
        self.unflushed_lanes |= 1 << lane;
        now + MERGE_WINDOW
    }

    /// Says that the core is sending what `lane`'s server has to send.
    #[inline]
    pub fn note_flushed(&mut self, lane: usize) {
        self.unflushed_lanes &= !(1 << lane);
    }

    /// The lanes whose held answers must be sent before the core turns to `next`, or to nothing.
    #[inline]
    pub fn lanes_to_flush(&mut self, next: Option<&Claim>) -> impl Iterator<Item = usize> + use<> {
        let is_brief = next.is_some_and(|it| Duration::from_nanos(it.cost_ns) <= MERGE_WINDOW);
        lanes_in(if is_brief { 0 } else { std::mem::take(&mut self.unflushed_lanes) })
    }
}

/// The lanes whose bits are set.
#[inline]
pub fn lanes_in(mut mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lane = (mask != 0).then(|| mask.trailing_zeros() as usize)?;
        mask &= mask - 1;
        Some(lane)
    })
}
