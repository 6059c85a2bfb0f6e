//! Which core acts next, and which helps another.
//!
//! A real core polls. One here sleeps instead, and wakes at the instant at which polling would
//! have found something.

use oncue_proto::Workers;
use oncue_sched::rhythm::{BUSY_WATCH, IDLE_WATCH, other_lanes};
use std::time::Duration;

use super::turns::{Core, Step};
use super::{Host, Process};
use crate::NEVER;

/// The little about a core and its lane that decides who acts next, kept close together.
pub(super) struct Post {
    /// When the core's step ends, or `None` while it has nothing to do.
    pub(super) busy_until_ns: Option<u64>,
    scanned_at_ns: u64,
    /// One bit for each service that the core may run.
    pub(super) services: u64,
    /// One bit for each service that has work in the lane's queue.
    pub(super) queued: u64,
    /// From when other cores should help with that.
    pub(super) shared_at_ns: u64,
    /// When the lane next has a packet or something due.
    pub(super) ready_at_ns: u64,
    pub(super) attended_at_ns: u64,
}

impl Post {
    pub(super) fn new(core: &Core) -> Self {
        Self {
            busy_until_ns: None,
            scanned_at_ns: 0,
            services: core.picker.order().map(|service| 1 << service).sum(),
            queued: 0,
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
            (
                next_look_ns(self.posts[core].scanned_at_ns, IDLE_WATCH.every, help_ns.max(now_ns)),
                core,
            )
        };
        idle.map(look).fold(best, |best, look| if look.0 < best.0 { look } else { best })
    }
}

impl Host {
    /// Finds another lane that needs help, with its queue or with its socket and timers.
    pub(super) fn look_round(&mut self, core: usize) {
        let (posts, state) = (&mut self.process.posts, &mut self.process.cores[core]);
        let (now_ns, is_busy) =
            (self.now_ns, state.had_work || posts[core].queued & posts[core].services != 0);
        let was_away = std::mem::take(&mut state.was_away);
        let may_leave_it = is_busy && !was_away && !self.process.scheduler.is_short_of_cores();
        let watch = if may_leave_it { BUSY_WATCH } else { IDLE_WATCH };
        if was_away {
            let eldest = (0..posts.len()).min_by_key(|&lane| posts[lane].shared_at_ns);
            state.helping = eldest.filter(|&lane| posts[lane].shared_at_ns <= now_ns);
        }
        if now_ns < posts[core].scanned_at_ns + watch.every.as_nanos() as u64 {
            return;
        }
        posts[core].scanned_at_ns = now_ns;
        for lane in other_lanes(core, state.stood_in_at, posts.len()) {
            let post = &mut posts[lane];
            let wanted_ns = post.ready_at_ns.min(post.shared_at_ns);
            if wanted_ns > now_ns {
                continue;
            }
            let is_left = post.busy_until_ns.is_some()
                && next_look_ns(post.attended_at_ns, watch.left_for, wanted_ns) <= now_ns;
            if (is_left || watch == IDLE_WATCH) && post.shared_at_ns <= now_ns {
                state.helping.get_or_insert(lane);
            }
            if is_left {
                post.attended_at_ns = now_ns;
            }
            if is_left && post.ready_at_ns <= now_ns {
                self.figures.takeovers += 1;
                state.stood_in_at = lane;
                return state.agenda.push(Step::Attend(lane));
            }
        }
    }
}
