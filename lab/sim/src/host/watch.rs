//! Which core acts next, and how the lanes look to its planner.
//!
//! A real core polls. One here sleeps instead, and wakes at the instant at which polling would
//! have found something.

use std::time::Duration;

use oncue_proto::Time;
use oncue_sched::tuning::{IDLE_SCAN_EVERY, TAKE_OVER_AFTER};
use oncue_sched::{Lanes, Queue, Scheduler, lanes_in};

use super::turns::{Core, Step};
use super::work::{Task, Work};
use super::{Host, Process};
use crate::NEVER;
use crate::hardware::Clock;

/// The little about a core and its lane that decides who acts next, kept close together.
pub(super) struct Post {
    /// When the core's step ends, or `None` while it has nothing to do.
    pub(super) busy_until_ns: Option<u64>,
    /// When it would next scan the other lanes, as of when it last became idle.
    pub(super) scan_at_ns: u64,
    /// One bit for each service that the core may run.
    services: u64,
    /// One bit for each service that has work in the lane's queue.
    queued: u64,
    /// From when other cores should help with that.
    shared_at: Time,
    shared_at_ns: u64,
    /// When the lane next has a packet or something due.
    pub(super) ready_at_ns: u64,
    pub(super) attended_at_ns: u64,
}

impl Post {
    pub(super) fn new(core: &Core) -> Self {
        Self {
            busy_until_ns: None,
            scan_at_ns: 0,
            services: core.planner.order().map(|service| 1 << service).sum(),
            queued: 0,
            shared_at: Time::NEVER,
            shared_at_ns: NEVER,
            ready_at_ns: NEVER,
            attended_at_ns: 0,
        }
    }
}

/// The first look at or after `at_ns`, of those that come at this interval after `last_ns`.
fn next_look_ns(last_ns: u64, every: Duration, at_ns: u64) -> u64 {
    let every_ns = every.as_nanos() as u64;
    let looks = at_ns.saturating_sub(last_ns).div_ceil(every_ns).max(1);
    last_ns.saturating_add(every_ns.saturating_mul(looks))
}

impl Process {
    /// The core that acts next, and when. Any idle core may do what is due at `common_ns`, or help.
    pub(super) fn next_core(&self, now_ns: u64, common_ns: u64) -> (u64, usize) {
        let cores = (self.first_core..self.posts.len()).chain(0..self.first_core);
        let (mut best, mut help_ns) = ((NEVER, 0), NEVER);
        for core in cores.clone() {
            let post = &self.posts[core];
            let at_ns = match post.busy_until_ns {
                Some(until_ns) => until_ns,
                None if post.queued & post.services != 0 => now_ns,
                None => post.ready_at_ns.min(common_ns),
            };
            if at_ns < best.0 {
                best = (at_ns, core);
            }
            help_ns = help_ns.min(post.shared_at_ns);
            if post.ready_at_ns < at_ns.min(help_ns) {
                // A lane that has been left is looked at regularly, work or no work.
                let look_ns = next_look_ns(post.attended_at_ns, TAKE_OVER_AFTER, post.ready_at_ns);
                help_ns = help_ns.min(look_ns);
            }
        }
        if help_ns >= best.0 {
            return best;
        }
        let idle = cores.filter(|&core| self.posts[core].busy_until_ns.is_none());
        let look = |core: usize| {
            let (first_ns, every_ns) =
                (self.posts[core].scan_at_ns, IDLE_SCAN_EVERY.as_nanos() as u64);
            let wait_ns = help_ns.max(now_ns).saturating_sub(first_ns);
            (first_ns + wait_ns.next_multiple_of(every_ns), core)
        };
        idle.map(look).fold(best, |best, look| if look.0 < best.0 { look } else { best })
    }
}

/// A host's lanes at one instant.
pub(super) struct View<'a> {
    posts: &'a mut [Post],
    queues: &'a mut [Queue<Task>],
    long_queued: &'a mut u64,
    clock: Clock,
    now_ns: u64,
}

impl View<'_> {
    /// Changes a queue, and keeps its post true.
    pub(super) fn edit<T>(&mut self, index: usize, edit: impl FnOnce(&mut Queue<Task>) -> T) -> T {
        let queue = &mut self.queues[index];
        let (before, result) = (queue.waiting(), edit(queue));
        if let Some(service) = index.checked_sub(self.posts.len()) {
            *self.long_queued &= !(1 << service);
            *self.long_queued |= u64::from(queue.waiting() > 0) << service;
        } else if queue.waiting() != before {
            let post = &mut self.posts[index];
            post.queued = queue.services().map(|service| 1 << service).sum();
            post.shared_at = queue.shared_at();
            post.shared_at_ns = self.clock.reaches(post.shared_at);
        }
        result
    }
}

impl Lanes for View<'_> {
    type Task = Task;

    fn count(&self) -> usize {
        self.posts.len()
    }

    fn shared_at(&self, queue: usize) -> Time {
        match queue.checked_sub(self.posts.len()) {
            None => self.posts[queue].shared_at,
            Some(service) if *self.long_queued & 1 << service == 0 => Time::NEVER,
            Some(_) => self.queues[queue].shared_at(),
        }
    }

    fn with_queue<T>(
        &mut self,
        queue: usize,
        action: impl FnOnce(&mut Queue<Task>) -> Option<T>,
    ) -> Option<T> {
        if self.shared_at(queue) == Time::NEVER { None } else { self.edit(queue, action) }
    }

    fn push(&mut self, now: Time, queue: usize, work: Work) -> Result<(), Work> {
        self.edit(queue, |queue| queue.push(now, work));
        Ok(())
    }

    /// Real cores also visit a left lane while it has nothing for them, and each visit puts off the
    /// next. Those visits are not simulated, but their timing is.
    fn take_over(&mut self, lane: usize, _: Time, left_for: Duration) -> bool {
        let post = &mut self.posts[lane];
        let wanted_ns = post.ready_at_ns.min(post.shared_at_ns);
        let is_left = wanted_ns <= self.now_ns
            && post.busy_until_ns.is_some()
            && next_look_ns(post.attended_at_ns, left_for, wanted_ns) <= self.now_ns;
        if is_left {
            post.attended_at_ns = self.now_ns;
        }
        is_left
    }
}

impl Host {
    /// What `core` needs to make a decision now.
    pub(super) fn view(&mut self, core: usize) -> (&mut Core, &Scheduler, View<'_>) {
        let Process { posts, queues, long_queued, cores, scheduler, .. } = &mut self.process;
        (
            &mut cores[core],
            scheduler,
            View { posts, queues, long_queued, clock: self.clock, now_ns: self.now_ns },
        )
    }

    /// When an idle core would find something to run, or to refuse, in a long queue.
    pub(super) fn long_queues_due_ns(&self) -> u64 {
        let Process { posts, queues, scheduler, long_queued, .. } = &self.process;
        let due_ns = |service| {
            let queue: &Queue<Task> = &queues[posts.len() + service];
            match scheduler.long_queue_due_at(service, queue.shared_at()) {
                Time::ZERO => self.now_ns,
                due_at => self.clock.reaches(due_at.max(queue.late_at(service))),
            }
        };
        lanes_in(*long_queued).map(due_ns).min().unwrap_or(NEVER)
    }

    /// Goes to the first lane that has been left and has work.
    pub(super) fn stand_in(&mut self, core: usize) {
        let now = self.clock.read(self.now_ns);
        let (state, scheduler, mut view) = self.view(core);
        let scan = state.planner.begin_scan(now, state.had_work, scheduler, &view);
        let Some(mut scan) = scan else { return };
        while let Some(lane) = state.planner.next_left_lane(&mut scan, &mut view) {
            if view.posts[lane].ready_at_ns <= view.now_ns {
                state.planner.note_stood_in(lane);
                state.agenda.push(Step::Attend(lane));
                self.figures.takeovers += 1;
                return;
            }
        }
    }
}
