//! Which core acts next, and how the lanes look to its planner.
//!
//! A real core polls. One here sleeps instead, and wakes at the instant at which polling would
//! have found something.

use std::time::Duration;

use oncue_proto::Time;
use oncue_sched::rhythm::IDLE_WATCH;
use oncue_sched::{Choice, Lanes, Queue, Scheduler};

use super::lanes::Lane;
use super::turns::{Core, Step};
use super::work::Work;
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
    /// The core that acts next, and when. Any idle core may build a page, or help another.
    pub(super) fn next_core(&self, now_ns: u64, pages_ns: u64) -> (u64, usize) {
        let cores = (self.first_core..self.posts.len()).chain(0..self.first_core);
        let (mut best, mut help_ns) = ((NEVER, 0), NEVER);
        for core in cores.clone() {
            let post = &self.posts[core];
            let at_ns = match post.busy_until_ns {
                Some(until_ns) => until_ns,
                None if post.queued & post.services != 0 => now_ns,
                None => post.ready_at_ns.min(pages_ns),
            };
            if at_ns < best.0 {
                best = (at_ns, core);
            }
            help_ns = help_ns.min(post.shared_at_ns);
            if post.ready_at_ns < at_ns.min(help_ns) {
                // A lane that has been left is looked at regularly, work or no work.
                let look_ns =
                    next_look_ns(post.attended_at_ns, IDLE_WATCH.left_for, post.ready_at_ns);
                help_ns = help_ns.min(look_ns);
            }
        }
        if help_ns >= best.0 {
            return best;
        }
        let idle = cores.filter(|&core| self.posts[core].busy_until_ns.is_none());
        let look = |core: usize| {
            let (first_ns, every_ns) =
                (self.posts[core].scan_at_ns, IDLE_WATCH.every.as_nanos() as u64);
            let wait_ns = help_ns.max(now_ns).saturating_sub(first_ns);
            (first_ns + wait_ns.next_multiple_of(every_ns), core)
        };
        idle.map(look).fold(best, |best, look| if look.0 < best.0 { look } else { best })
    }
}

/// A host's lanes at one instant.
pub(super) struct View<'a> {
    posts: &'a mut [Post],
    lanes: &'a mut [Lane],
    clock: Clock,
    now_ns: u64,
}

impl View<'_> {
    /// Changes a queue, and keeps its post true.
    pub(super) fn edit<T>(&mut self, index: usize, edit: impl FnOnce(&mut Queue<Work>) -> T) -> T {
        let (post, queue) = (&mut self.posts[index], &mut self.lanes[index].queue);
        let result = edit(queue);
        post.queued = queue.services().map(|service| 1 << service).sum();
        post.shared_at = queue.shared_at();
        post.shared_at_ns = self.clock.reaches(post.shared_at);
        result
    }
}

impl Lanes for View<'_> {
    type Work = Work;

    fn shared_at(&self, queue: usize) -> Time {
        self.posts[queue].shared_at
    }

    fn choose(
        &self,
        queue: usize,
        now: Time,
        order: impl Iterator<Item = usize>,
    ) -> Option<Choice> {
        if self.posts[queue].queued == 0 {
            None
        } else {
            self.lanes[queue].queue.choose(now, order)
        }
    }

    fn pop(&mut self, queue: usize, now: Time, order: impl Iterator<Item = usize>) -> Option<Work> {
        let choice = self.choose(queue, now, order)?;
        self.edit(queue, |queue| queue.pop(choice))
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
        let Process { posts, lanes, cores, scheduler, .. } = &mut self.process;
        (&mut cores[core], scheduler, View { posts, lanes, clock: self.clock, now_ns: self.now_ns })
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
