//! Whether a request may start, and when. This is the idea that oncue is built on.
//!
//! A request should reach its server just as a core frees up. So the server does not queue what it
//! cannot start soon. It [forecasts](Forecast) when the request's service could start it, leaves
//! the bytes at their sender meanwhile, and grants them once
//!
//! ```text
//! predicted start  ≤  round trip + transfer time + a short queue
//! ```
//!
//! Those that are due are granted in the [order](Grants::rank) of their predicted starts, and not
//! of their sizes. So a flood for one service waits at its senders, and its neighbours pass it.
//!
//! [`decide`] gives every such verdict, from the [`Bounds`], the forecast and the [`Batch`] alone.
//! It changes nothing, and the rest of the server carries its verdicts out. `docs/control.md`
//! follows one call through it.

use std::collections::VecDeque;
use std::time::Duration;

use super::Commitment;
use crate::credit::Class;
use crate::support::scale;
use crate::tuning::{LONG_CALL, REFUSAL_MARGIN_PARTS};
use crate::wire::{Announce, Kind, Reason};
use crate::{Grants, PageClass, Settings, Time};

/// Every queue that admission compares a forecast with.
pub(super) struct Bounds {
    grants: Grants,
    limit: Duration,
    inline_work: Duration,
    unasked: Duration,
    trusted_share: f32,
    run_work: Duration,
    long_interval: Duration,
    prompt_grant: Duration,
    needy_grant: Duration,
    eldest_grant: Duration,
    deferred_grant: Duration,
    tail_grant: Duration,
    urgent_after: Duration,
}

impl Bounds {
    /// The table. A *share* is of the limit on the wait for a core, which is 1 ms by default.
    /// `journal/control-loop.md` and `journal/runs.md` have the measurements.
    pub(super) fn new(settings: &Settings, lanes: usize) -> Self {
        let (limit, target) = (settings.core_wait_max, settings.queue_target());
        // A burst takes a core for its own datagrams before any review can notice, and on a small
        // host that is half of them. So admission counts on the pace of one core fewer.
        let trusted_share = 1.0 - 1.0 / lanes.max(2) as f32;
        let trusted = scale(limit, UNASKED_SHARE * trusted_share);
        Self {
            grants: settings.grants,
            trusted_share,
            // 1: the longest wait of a request that was granted, or that is to be granted promptly.
            limit,
            // 0.75: that of one that came unasked. The rest is for the datagrams that it was read
            // with, and for the forecast's error.
            unasked: scale(limit, UNASKED_SHARE),
            // 0.25: the brief reads that one core keeps. More are better spread over the cores.
            inline_work: target,
            // 0.15: the work of one job. A neighbour may wait this long for the core, and a core
            // that stalls holds this much. Between two jobs a core spends a few microseconds.
            run_work: RUN_WORK_MAX.min(target),
            // Up to 0.375: if starts are further apart, one or two new requests fill the queue.
            long_interval: trusted / 2,

            // The queue that a grant may land on, for a request that is:
            // Up to 0.75: starving or urgent. It is what one that came whole may join.
            needy_grant: trusted,
            // Up to 0.5: prompt. It competes with those that came whole.
            prompt_grant: trusted.min(2 * target),
            // 0.25: the eldest deferred one of all lanes.
            eldest_grant: target,
            // 0.125: any other deferred one. The eldest goes first, but no core idles for its sake.
            deferred_grant: target / 2,
            // 0.625: the last of a batch's tail. Every grant wakes their caller. At 0.75 a leaf
            // makes a tenth fewer sends, and four times as many calls are admitted and then late.
            tail_grant: scale(limit, 0.625),

            // 3: the wait after which a small request of the top priority is urgent.
            urgent_after: settings.late_after(),
        }
    }

    /// The longest that a request which came unasked may wait, in its socket and for a core.
    pub(super) fn unasked(&self) -> Duration {
        self.unasked
    }
}

const UNASKED_SHARE: f32 = 0.75;
const RUN_WORK_MAX: Duration = Duration::from_micros(150);
const RUN_READS_MAX: u32 = 64;

/// A page with fewer other calls to the service here would gain less than a batch's notice costs.
const SIBLINGS_MIN: u8 = 8;

// Sizes, as parts of the link's window, which is the most that one grant may add.

/// The largest read of a batch. A granted tail passes its caller's queue for the link, so larger
/// ones would hold up all that the caller sends.
const BATCHED_WINDOW_PARTS: u32 = 16;
/// The largest request that can be urgent.
const URGENT_WINDOW_PARTS: u32 = 8;
/// The most of a tail that one grant asks for.
const TAIL_WINDOW_PARTS: u32 = 2;

/// What one method can expect of its host, at one moment.
///
/// It is a trait so that only the questions that a verdict turns on are worked out. Most read
/// memory that all cores share.
pub(super) trait Forecast {
    fn now(&self) -> Time;

    /// When one more request would start, behind all work that is at least as sure as `behind`.
    fn start_in(&self, behind: Commitment) -> Duration;
    /// How long a request holds a core.
    fn cost(&self) -> Duration;
    /// The time from one start to the next, with all the cores that the service can get.
    fn interval(&self) -> Duration;
    /// Whether a request takes no more than a few sends do.
    fn is_brief(&self) -> bool;
    /// Whether a read may run on the core that read it.
    fn runs_inline(&self) -> bool;

    /// How far grants have run ahead of the rate at which the service starts requests.
    fn granted_ahead(&self) -> Duration;
    /// Whether the service's queue may hold a batch's tail that was granted.
    fn has_granted_tail(&self) -> bool;
    /// Whether no lane has an older deferred request than this one has.
    fn is_eldest(&self) -> bool;
    /// Whether the lane that has the oldest has left a free core unused for too long.
    fn is_eldest_overdue(&self) -> bool;
    /// That of the deferred request which this lane would grant first.
    fn deferred_priority(&self) -> Option<u8>;

    /// Whether an overload excludes such a request.
    fn sheds(&self, announce: &Announce) -> bool;
    /// Whether the service has lately lost calls to more than a stall.
    fn keeps_losing(&self) -> bool;
    /// From 0 to 1: how likely a refusal is to meet queues on its way.
    fn pressure(&self) -> f32;

    /// The most that one grant may add.
    fn window_bytes(&self) -> u32;
    /// How long `bytes` take on the incoming link.
    fn transfer_time(&self, bytes: u32) -> Duration;
    /// Whether they can be granted now.
    fn link_has_room(&self, bytes: u32) -> bool;
    /// How long the service's responses are waiting for the outgoing link.
    fn uplink_wait(&self) -> Duration;
    /// Whether datagrams wait unread in the lane's socket.
    fn is_lane_behind(&self) -> bool;
}

/// One or more like calls of one caller, which share a verdict. The *head* speaks for them all.
#[derive(Clone, Copy)]
pub(super) struct Batch<'a> {
    pub(super) head: &'a Announce,
    pub(super) announced_at: Time,
    pub(super) was_granted: bool,
    /// Whether it has been queued or admitted, so that the rest of its page may have been served.
    pub(super) was_let_in: bool,
    pub(super) state: State<'a>,
}

/// Where a batch stands, in the order that one can pass through. Each lists its verdicts.
#[derive(Clone, Copy)]
pub(super) enum State<'a> {
    /// A whole read, while the core that read it has this much `inline_work`: run.
    JustRead { arrived_at: Time, inline_work: Duration },
    /// A whole read without a record, which may join the last run or start one: queue.
    Unrecorded { arrived_at: Time, fits_last_run: bool },
    /// A whole request: queue, wait or redirect.
    Whole { arrived_at: Time },
    /// Its bytes are still at its sender: wait, as a prompt or a deferred request.
    Announced,
    /// It is about to be deferred, with this predicted `wait`: wait, redirect or refuse.
    Late { wait: Duration, soonest_start: Time },
    /// It is its service's first in the grant queue: grant or wait.
    First { class: Class, missing_bytes: u32 },
    /// It is being granted, and the calls of its *tail* have these sizes: grant, with a count.
    Chosen { class: Class, tail: &'a VecDeque<u32> },
    /// It is deferred, and its timer has fired: grant, wait, redirect or refuse.
    Deferred { missing_bytes: u32 },
    /// It is a read whose response waits for the outgoing link: wait, redirect or refuse.
    Answered,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// Run it on the core that read it.
    Run,
    /// Queue it for a core, in a job that may grow to `count` calls.
    Queue {
        count: u32,
        start_in: Duration,
    },
    /// Ask for the bytes of `count` calls. The head keeps their place, so it is the last of them.
    Grant {
        count: u32,
    },
    Wait(Wait),
    /// Send its caller to another replica, with word of the `wait` here.
    Redirect {
        wait: Duration,
    },
    Refuse(Reason),
}

/// What a batch that is not to go on yet waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Wait {
    /// A core, at its sender, in this class of the grant queue.
    Core(Class),
    /// Room on a link.
    Link,
    /// The verdict of its next state, since it cannot take this short cut.
    NextState,
}

const DEFER: Verdict = Verdict::Wait(Wait::Core(Class::Deferred));

/// What is to become of a batch.
// Each caller names one state, so inlining leaves it only that arm.
#[inline(always)]
pub(super) fn decide(bounds: &Bounds, forecast: &impl Forecast, batch: Batch<'_>) -> Verdict {
    let case = Case { bounds, forecast, batch, now: forecast.now() };
    let next_state = Verdict::Wait(Wait::NextState);
    match batch.state {
        State::JustRead { arrived_at, inline_work } => {
            if case.runs_inline(arrived_at, inline_work) { Verdict::Run } else { next_state }
        }
        State::Unrecorded { .. } if case.must_yield() => next_state,
        // A run was admitted as its last read would be.
        State::Unrecorded { fits_last_run: true, .. } => {
            Verdict::Queue { count: 1, start_in: Duration::ZERO }
        }
        State::Unrecorded { arrived_at, .. } => case.new_run(arrived_at).unwrap_or(next_state),
        State::Whole { arrived_at } => case.whole(arrived_at),
        State::Announced if case.is_prompt() => Verdict::Wait(Wait::Core(Class::Prompt)),
        State::Announced => DEFER,
        State::Late { wait, soonest_start } => case.give_up(wait, soonest_start).unwrap_or(DEFER),
        State::First { class, missing_bytes } => match case.is_due(class, missing_bytes) {
            true => Verdict::Grant { count: 1 },
            false => Verdict::Wait(Wait::Core(class)),
        },
        State::Chosen { class, tail } => Verdict::Grant { count: case.calls_that_fit(class, tail) },
        State::Deferred { missing_bytes } => match case.give_up(case.waited(), case.now) {
            Some(verdict) => verdict,
            None if !case.is_urgent(missing_bytes) => DEFER,
            None if forecast.link_has_room(missing_bytes) => Verdict::Grant { count: 1 },
            None => Verdict::Wait(Wait::Link),
        },
        State::Answered => {
            case.give_up(case.waited(), case.now).unwrap_or(Verdict::Wait(Wait::Link))
        }
    }
}

/// The arguments of one decision.
struct Case<'a, F> {
    bounds: &'a Bounds,
    forecast: &'a F,
    batch: Batch<'a>,
    now: Time,
}

// A request that is whole.
impl<F: Forecast> Case<'_, F> {
    #[inline(always)]
    fn runs_inline(&self, arrived_at: Time, ahead: Duration) -> bool {
        let (Self { bounds, forecast, .. }, siblings) = (self, self.batch.head.siblings);
        ahead < bounds.inline_work
            && (self.now - arrived_at) + ahead <= bounds.unasked
            && forecast.runs_inline()
            && (siblings == 0 || forecast.cost() * siblings.into() < bounds.inline_work)
    }

    /// A run may be as long as leaves its last read in time.
    #[inline(always)]
    fn new_run(&self, arrived_at: Time) -> Option<Verdict> {
        let &Self { bounds, forecast, batch: Batch { head, announced_at, was_granted, .. }, now } =
            self;
        let (waited, cost) = (now - arrived_at, forecast.cost());
        let is_batched = is_batched(head, || forecast.window_bytes());
        // A new batch would fill the queue, and make late what has been granted.
        let behind =
            if is_batched && !was_granted { Commitment::Granted } else { Commitment::Committed };
        let start_in = forecast.start_in(behind);
        let time_left = announced_at + head.timeout - head.round_trip() - cost - now;
        let queue_max = self.queue_max(waited, is_batched)?;
        let slack = queue_max.min(time_left).checked_sub(start_in).filter(|it| !it.is_zero())?;
        if !was_granted && self.is_better_elsewhere(waited + start_in) {
            return None;
        }
        let more = slack.min(bounds.run_work.saturating_sub(cost));
        let count = (more.div_duration_f32(cost) as u32).min(RUN_READS_MAX - 1) + 1;
        Some(Verdict::Queue { count, start_in })
    }

    #[inline(always)]
    fn whole(&self, arrived_at: Time) -> Verdict {
        let &Self { forecast, batch: Batch { head, announced_at, was_granted, .. }, now, .. } =
            self;
        let behind = if self.must_yield() { Commitment::Deferred } else { Commitment::Committed };
        let (waited, start_in) = (now - arrived_at, forecast.start_in(behind));
        let wait = waited + start_in;
        let is_late = Some(start_in) > self.queue_max(waited, false) && !self.passes_tail(wait);
        let start_by = if was_granted { self.latest_start() } else { announced_at + head.timeout };
        if is_late || arrived_at + wait > start_by {
            return DEFER;
        }
        // A lane that is behind spends its sends on answers.
        if !was_granted && self.is_better_elsewhere(wait) && !forecast.is_lane_behind() {
            return Verdict::Redirect { wait };
        }
        Verdict::Queue { count: 1, start_in }
    }

    /// The longest queue that it may join, once it has `waited` in this machine.
    #[inline(always)]
    fn queue_max(&self, waited: Duration, is_batched: bool) -> Option<Duration> {
        if self.batch.was_granted {
            return self.bounds.limit.checked_sub(waited);
        }
        // A batch has few datagrams for its work.
        let trusted = if is_batched { UNASKED_SHARE } else { self.bounds.trusted_share };
        Some(scale(self.bounds.unasked.checked_sub(waited)?, trusted))
    }

    /// A granted tail fills the queue beyond what a new request may join. One that is in no batch
    /// joins it all the same, or else it would wait for the tail's last call.
    #[inline(always)]
    fn passes_tail(&self, wait: Duration) -> bool {
        !is_batched(self.batch.head, || self.forecast.window_bytes())
            && wait <= self.bounds.unasked
            && self.forecast.has_granted_tail()
    }

    /// Whether it may not pass the requests that are deferred.
    #[inline(always)]
    fn must_yield(&self) -> bool {
        let &Self { bounds, forecast, batch: Batch { head, was_granted, .. }, .. } = self;
        // A core looks at its grant queue only between handlers. If one or two new requests fill
        // its own queue each time, no deferred one is ever due. And a long call that passes others
        // makes their pages much later, for little gain to its own.
        let is_in_order = || is_long(forecast.cost()) || forecast.interval() > bounds.long_interval;
        // Other lanes' requests are taken to be normal ones.
        let ahead = || forecast.deferred_priority().map_or(PageClass::Normal, PageClass::of);
        let may_pass = || {
            head.priority == u8::MAX
                || PageClass::of(head.priority) > ahead()
                || forecast.keeps_losing()
        };
        !was_granted && !forecast.is_brief() && is_in_order() && !may_pass() || self.is_shed()
    }

    #[inline(always)]
    fn is_shed(&self) -> bool {
        !self.batch.was_let_in && self.forecast.sheds(self.batch.head)
    }
}

// A request that waits at its sender.
impl<F: Forecast> Case<'_, F> {
    /// Whether it can still start within the limit, and should do so here.
    fn is_prompt(&self) -> bool {
        let behind = if self.must_yield() { Commitment::Deferred } else { Commitment::Announced };
        let wait = predict_wait(self.forecast, self.batch.head, self.batch.announced_at, behind);
        !self.bounds.grants.admits_early()
            || wait <= self.bounds.limit && !self.is_better_elsewhere(wait)
    }

    /// Whether its bytes, if they are granted now, will land on no more than a short queue.
    fn is_due(&self, class: Class, missing_bytes: u32) -> bool {
        let &Self { bounds, forecast, batch: Batch { head, announced_at, .. }, now } = self;
        // Callers that wait for their answers would pass a deferred request for ever. But if calls
        // are being lost all the same, each that is let in only makes a prompt one late.
        let is_starving = || now > starves_at(head, announced_at) && !forecast.keeps_losing();
        let (behind, queue, is_next) = match class {
            _ if !bounds.grants.waits_for_cores() => return true,
            Class::Continuing => return true,
            Class::Prompt => (Commitment::Granted, bounds.prompt_grant, true),
            Class::Deferred if is_starving() => (Commitment::Granted, bounds.needy_grant, true),
            Class::Deferred if forecast.is_eldest() => {
                (Commitment::Announced, bounds.eldest_grant, true)
            }
            Class::Deferred => (Commitment::Announced, bounds.deferred_grant, false),
        };
        let (flight, cost) =
            (head.round_trip() + forecast.transfer_time(missing_bytes), forecast.cost());
        // A core looks at its grant queue only between handlers. So it asks for the next request as
        // it starts one, unless that would keep the next waiting beyond the limit.
        let queue =
            if cost <= flight + bounds.limit { queue.max(forecast.interval()) } else { queue };
        // On a long path a round trip's worth of grants would otherwise all land at once. On a
        // short one they fit the queue, and pacing by too high a cost would only idle the cores.
        let is_paced = head.round_trip() <= queue || forecast.granted_ahead() <= queue + cost;
        // One long call takes a core from none to more than any of those queues, so they cannot
        // keep such calls in order.
        let has_its_turn = || is_next || !is_long(cost) || forecast.is_eldest_overdue();
        is_paced && forecast.start_in(behind) <= flight + queue && has_its_turn()
    }

    /// How many of the tail, and then the head, the cores and the link have room for.
    fn calls_that_fit(&self, class: Class, tail: &VecDeque<u32>) -> u32 {
        let &Self { bounds, forecast, batch: Batch { head, .. }, now } = self;
        let behind =
            if class == Class::Deferred { Commitment::Announced } else { Commitment::Granted };
        let first_start = now + forecast.start_in(behind).max(head.round_trip());
        let last_start = now + head.round_trip() + bounds.tail_grant;
        let time = last_start.min(self.latest_start()) - first_start;
        let by_cores = time.as_nanos().checked_div(forecast.interval().as_nanos());
        let (mut bytes, bytes_max) = (0, forecast.window_bytes() / TAIL_WINDOW_PARTS);
        let by_link = tail.iter().chain([&head.size]).take_while(|&&size| {
            bytes += size;
            bytes <= bytes_max
        });
        by_link.take(by_cores.map_or(usize::MAX, |it| it as usize + 1)).count() as u32
    }

    /// Whether it is small, late and of the top priority, and its service could start it. Large
    /// messages can leave no spare time and no spare room for as long as they keep coming, and a
    /// shard's leader whose heartbeats waited for those would be taken for dead.
    fn is_urgent(&self, missing_bytes: u32) -> bool {
        let &Self { bounds, forecast, batch: Batch { head, .. }, .. } = self;
        head.priority == u8::MAX
            && missing_bytes <= forecast.window_bytes() / URGENT_WINDOW_PARTS
            && self.waited() >= bounds.urgent_after
            && forecast.start_in(Commitment::Granted) <= head.round_trip() + bounds.needy_grant
    }
}

// A request that should not wait here.
impl<F: Forecast> Case<'_, F> {
    fn give_up(&self, wait: Duration, soonest_start: Time) -> Option<Verdict> {
        if self.is_shed() {
            Some(Verdict::Refuse(Reason::Overloaded))
        } else if self.is_better_elsewhere(wait) {
            Some(Verdict::Redirect { wait })
        } else if soonest_start >= self.latest_start() || !self.bounds.grants.waits_for_cores() {
            Some(Verdict::Refuse(Reason::Busy))
        } else {
            None
        }
    }

    /// Whether another replica is the better bet for a read that has this `wait` here.
    #[inline(always)]
    fn is_better_elsewhere(&self, wait: Duration) -> bool {
        redirect_after(self.bounds, self.forecast, self.batch.head).is_some_and(|patience| {
            // A redirect takes a send, so it frees a core only if the read takes well over that.
            let frees_nothing =
                !matches!(self.batch.state, State::Answered) && self.forecast.is_brief();
            let wait = if frees_nothing { Duration::ZERO } else { wait };
            wait + self.forecast.uplink_wait() > patience
        })
    }

    #[inline(always)]
    fn latest_start(&self) -> Time {
        let Batch { head, announced_at, .. } = self.batch;
        latest_start(self.forecast, head, announced_at, self.forecast.pressure())
    }

    fn waited(&self) -> Duration {
        self.now - self.batch.announced_at
    }
}

// The terms of the rules. The server also sets its timers by them.

/// Whether a read is one of many small ones that its page has for its service here.
#[inline]
pub(super) fn is_batched(read: &Announce, window_bytes: impl FnOnce() -> u32) -> bool {
    read.siblings >= SIBLINGS_MIN
        && matches!(read.kind, Kind::Read | Kind::Again)
        && !read.binds_late()
        && read.size <= window_bytes() / BATCHED_WINDOW_PARTS
}

/// Whether calls of this cost are long.
#[inline]
pub(super) fn is_long(cost: Duration) -> bool {
    cost >= LONG_CALL
}

/// How long a request will have waited when it starts, if it takes its turn `behind` that work. The
/// time that a grant and its bytes are in flight is not a wait.
pub(super) fn predict_wait(
    forecast: &impl Forecast,
    head: &Announce,
    announced_at: Time,
    behind: Commitment,
) -> Duration {
    (forecast.now() - announced_at) + forecast.start_in(behind).saturating_sub(head.round_trip())
}

/// After this, a deferred request no longer lets prompt ones pass.
pub(super) fn starves_at(head: &Announce, announced_at: Time) -> Time {
    announced_at + head.timeout / 2
}

/// How long a read would rather wait here than go to another replica, if it has one. The others
/// have their part of its page too, so only a queue beyond that is a reason to move.
#[inline]
pub(super) fn redirect_after(
    bounds: &Bounds,
    forecast: &impl Forecast,
    head: &Announce,
) -> Option<Duration> {
    let is_invited = head.moves_after_us < Announce::BINDS_LATE
        && !head.is_standby()
        && head.siblings != u8::MAX;
    (is_invited && bounds.grants.admits_early()).then(|| {
        let own_queue = u32::from(head.siblings) * forecast.interval();
        Duration::from_micros(head.moves_after_us.into()) + own_queue
    })
}

/// A later start would leave no time for the answer, or for a refusal, to reach the caller. The
/// margin is for the queues that a refusal may meet, so it grows with the `pressure`.
pub(super) fn latest_start(
    forecast: &impl Forecast,
    head: &Announce,
    announced_at: Time,
    pressure: f32,
) -> Time {
    let (mut cost, half) = (forecast.cost(), head.timeout / 2);
    // A cost is learned only from runs, so one that kept requests from a free core would stay.
    if cost > half && forecast.start_in(Commitment::Committed).is_zero() {
        cost = half;
    }
    let margin = (head.timeout / REFUSAL_MARGIN_PARTS).mul_f32(pressure);
    announced_at + head.timeout - head.round_trip() - margin - cost
}

#[cfg(test)]
mod tests;
