//! A call's life: when it probes, hedges, tries again or ends.
//!
//! A write has one attempt open at a time, and gets another only after a definite refusal. That,
//! and a server running each attempt at most once, is all there is to at-most-once.

use std::sync::Arc;
use std::time::Duration;

use arrayvec::ArrayVec;
use rand::Rng;
use smallvec::SmallVec;

use super::attempt::{Attempt, Terms};
use super::origin::Booking;
use super::tail::TailPlace;
use super::{Call, Caller, Ending, Refusal, Route};
use crate::credit::{Clearance, Event};
use crate::tuning::{REFUSAL_MARGIN_PARTS, RETRY_LOAD_MAX, TEND_EVERY};
use crate::wire::{Reason, Report};
use crate::{REPLICAS_MAX, Time};

const CALLS_MAX: usize = 1 << 16;
pub(super) const ATTEMPTS_MAX: u32 = 6;

/// A call that has not ended, and its attempts that are open.
pub(super) struct OpenCall<T> {
    pub(super) call: Call,
    pub(super) token: T,
    /// Its batch and the terms of its first attempt, until that has a record of its own.
    pub(super) batched: Option<(usize, Terms)>,
    pub(super) tail_place: TailPlace,
    /// The eldest first. A silent one may only be late, so it stays. Each is at another replica,
    /// but for one [detour](super::detour), which a call makes only while it has no second.
    pub(super) attempts: ArrayVec<usize, { REPLICAS_MAX + 1 }>,
    /// Its [standbys](super::standby), and when it is to announce some.
    pub(super) standbys: SmallVec<[usize; 2]>,
    pub(super) standby_at: Time,
    pub(super) attempts_made: u32,
    /// How many of those were declined.
    pub(super) declines: u32,
    /// One bit for each replica.
    pub(super) tried: u8,
    /// Those of them that refused it, and did not just send it on.
    pub(super) refused: u8,
    /// Those of these that have no such method.
    strangers: u8,
    /// The latest of their reasons.
    refusal: Option<Refusal>,
    /// Whether any attempt has left this host.
    pub(super) was_sent: bool,
    /// Whether the caller's proxy has been told that it cannot have run.
    pub(super) is_vouched_for: bool,
    /// The time on this host's link that is kept for its response.
    pub(super) booking: Booking,
    pub(super) retry_at: Time,
}

impl Call {
    /// A second copy of a long request costs the link more than a first probe costs the call.
    pub(super) fn may_be_hedged_cheaply(&self) -> bool {
        let is_cheap = self.payload.len() <= self.replicas.origin.link.window_bytes() as usize;
        is_cheap && self.may_hedge && !self.is_write
    }

    /// The last part of its time, in which an answer is no longer likely to be in time.
    pub(super) fn margin(&self) -> Duration {
        (self.deadline - self.started_at) / REFUSAL_MARGIN_PARTS
    }
}

impl<T> OpenCall<T> {
    /// Notes that a replica has no such method, and says whether that counts only as a refusal.
    /// Another service may have taken its address, so it does while any other may know better.
    pub(super) fn passes_over(&mut self, replica: usize) -> bool {
        self.strangers |= 1 << replica;
        let has_other = (self.strangers.count_ones() as usize) < self.call.replicas.routes.len();
        self.attempts.len() > 1
            || self.refused & !self.strangers != 0
            || self.call.may_retry && has_other
    }

    /// The attempts that count when it goes to a replica that has not refused it. The limit spares
    /// servers that are loaded, so those that decline must not use up the way to one that is well.
    fn attempts_counted(&self) -> u32 {
        self.attempts_made - self.declines
    }

    /// When it ends, unless it is answered. One that has not been sent is refused a little early.
    pub(super) fn ends_at(&self) -> Time {
        if self.was_sent { self.call.deadline } else { self.call.deadline - self.call.margin() }
    }
}

impl<T> Caller<T> {
    /// Starts a call. `token` comes back exactly once, from [`poll_ending`](Self::poll_ending).
    pub fn start(&mut self, now: Time, call: Call, token: T) {
        assert!(call.bytes_if_too_large().is_none());
        if call.deadline - call.margin() <= now {
            call.note_lost_here(now, self.lane);
            self.counters.shed += 1;
            return self.endings.push_back((token, Ending::Busy(Refusal::CallerOverloaded)));
        }
        if self.calls.len() >= CALLS_MAX {
            self.counters.turned_away += 1;
            return self.endings.push_back((token, Ending::Busy(Refusal::CallerOverloaded)));
        }
        if self.sessions.callees_of(call.method.service).is_some_and(|it| it.is_empty()) {
            return self.endings.push_back((token, Ending::without_callee()));
        }
        if let Some(why) = call.is_cut_off(now) {
            self.counters.shed += 1;
            return self.endings.push_back((token, Ending::Busy(why)));
        }
        call.count(self.lane, Event::Arrived(call.priority), 1);
        let key = self.calls.insert(OpenCall {
            call,
            token,
            batched: None,
            tail_place: TailPlace::Never,
            attempts: ArrayVec::new(),
            standbys: SmallVec::new(),
            standby_at: Time::NEVER,
            attempts_made: 0,
            declines: 0,
            tried: 0,
            refused: 0,
            strangers: 0,
            refusal: None,
            was_sent: false,
            is_vouched_for: false,
            booking: Booking::default(),
            retry_at: Time::NEVER,
        });
        self.hold_new(now, key);
    }

    /// The replica that was chosen for it will do, unless that has a cutoff above the call.
    pub(super) fn open_first_attempt(&mut self, now: Time, key: usize) {
        let OpenCall { call, tail_place, .. } = &self.calls[key];
        let route = &call.replicas.routes[call.first_replica];
        if *tail_place == TailPlace::Left && now >= call.deadline - call.margin() {
            return self.end_unopened(key, Ending::Busy(Refusal::Deadline));
        }
        let replica = if route.is_cut_off(now, call.service_and_priority())
            || *tail_place == TailPlace::Left && route.is_silent()
        {
            self.next_replica(now, key)
        } else {
            call.first_replica
        };
        self.ping_silent_replicas(now, key, replica);
        self.open_attempt(now, key, replica);
    }

    /// Leaves out the replica that is being `asked` anyway.
    fn ping_silent_replicas(&mut self, now: Time, key: usize, asked: usize) {
        let call = &self.calls[key].call;
        let from = (&call.replicas.origin, self.lane);
        let routes = call.replicas.routes.iter().enumerate();
        for (_, route) in routes.filter(|(it, route)| *it != asked && route.take_ping(now)) {
            let session = self.sessions.find_or_open(
                now,
                (route, false, call.method.service),
                from,
                &self.settings,
                &mut self.random,
            );
            self.sessions[session].owes_ping = true;
            self.sessions.ready.join(session);
        }
    }

    pub(super) fn end(&mut self, key: usize, ending: Ending) {
        self.promote(key);
        self.close_standbys(key);
        while let Some(&attempt) = self.calls[key].attempts.last() {
            self.abandon_attempt(attempt, false);
        }
        if self.calls[key].attempts_made == 0 {
            self.stop_waiting(key);
        }
        self.end_unopened(key, ending);
    }

    /// For a call that has no attempt, and waits nowhere.
    pub(super) fn end_unopened(&mut self, key: usize, ending: Ending) {
        self.timers.cancel(key);
        let open = self.calls.remove(key);
        let is_lost = matches!(ending, Ending::Timeout | Ending::Busy(Refusal::CallerOverloaded));
        open.call.count(self.lane, Event::Served, (!is_lost).into());
        self.endings.push_back((open.token, ending));
    }

    pub(super) fn set_timer(&mut self, key: usize) {
        let open = &self.calls[key];
        let attempts = open.attempts.iter().map(|&attempt| &self.attempts[attempt]);
        let probes = attempts.map(|attempt| attempt.probe_at.min(attempt.lease_ends_at));
        let own = open.ends_at().min(open.retry_at).min(open.standby_at);
        self.timers.set(key, probes.fold(own, Time::min));
    }

    pub(super) fn on_call_timer(&mut self, now: Time, key: usize) {
        let open = &mut self.calls[key];
        if open.ends_at() <= now {
            return self.time_out(now, key);
        }
        if open.retry_at <= now {
            open.retry_at = Time::NEVER;
            let replica = self.next_replica(now, key);
            return self.open_attempt(now, key, replica);
        }
        if open.standby_at <= now {
            self.open_standbys(now, key);
        }
        for attempt in self.calls[key].attempts.clone() {
            if self.attempts[attempt].lease_ends_at <= now {
                self.on_lease_timer(now, attempt);
            }
            if self.attempts[attempt].probe_at <= now {
                if let Some(why) = self.lost_to_an_overload(now, key, attempt) {
                    return self.end(key, Ending::Busy(why));
                }
                if self.is_stranded(now, key, attempt) {
                    return self.end(key, Ending::Busy(Refusal::Unreachable));
                }
                self.on_overdue(now, key, attempt);
                self.watch_for_stranding(now, key, attempt);
            }
        }
        self.set_timer(key);
    }

    /// A server that has let a call time out since this was last asked, and has never answered.
    pub fn take_unheard(&mut self) -> Option<Arc<Route>> {
        self.unheard.take()
    }

    fn time_out(&mut self, now: Time, key: usize) {
        let open = &self.calls[key];
        let is_silent = |&it: &usize| self.sessions[self.attempts[it].session].route.is_silent();
        let is_with_a_server = open.attempts.iter().any(|&it| self.attempts[it].was_announced);
        let ending = if let Some(why) = open.refusal.filter(|_| !open.call.is_write) {
            // One server's reason says more than the others' silence.
            Ending::Busy(why)
        } else if open.attempts.iter().any(|&it| self.attempts[it].may_have_run()) {
            Ending::Timeout
        } else if is_with_a_server {
            Ending::Busy(self.why_it_never_ran(now, open.attempts[0]))
        } else if open.tail_place != TailPlace::Never && open.attempts_made == 0 {
            Ending::Busy(Refusal::Deadline)
        } else if open.was_sent {
            Ending::Busy(Refusal::Declined)
        } else if open.attempts.first().is_some_and(is_silent) {
            Ending::Busy(Refusal::Unreachable)
        } else {
            Ending::Busy(Refusal::CallerOverloaded)
        };
        // A host that is behind hears too late, so a silence may be its own doing until it is long.
        let is_behind = self.own_wait(now) > self.settings.core_wait_max;
        if (is_behind || !open.was_sent) && !open.call.replicas.are_away(now) {
            open.call.note_lost_here(now, self.lane);
        }
        self.counters.shed += u64::from(!open.was_sent);
        // The top priority is for replication and health checks, which expect servers to be absent.
        let route = &open.call.replicas.routes[open.call.first_replica];
        if open.was_sent && open.call.priority < u8::MAX && !route.has_answered() {
            self.unheard = Some(Arc::clone(route));
        }
        while let Some(&attempt) = self.calls[key].attempts.last() {
            self.abandon_attempt(attempt, true);
        }
        self.end(key, ending);
    }

    /// The attempt was still waiting for its server's cores, or for a link.
    fn why_it_never_ran(&self, now: Time, attempt: usize) -> Refusal {
        let this = &self.attempts[attempt];
        let (session, call) = (&self.sessions[this.session], &self.calls[this.call].call);
        // A server that has a queue is often silent for a moment.
        let is_unheard = this.delayed_until.is_none()
            && session.route.is_silent()
            && 2 * (now - session.heard_at) > now - call.started_at;
        if session.route.is_away(now) || is_unheard {
            Refusal::Unreachable
        } else if this.clearance == Clearance::Waiting {
            Refusal::CallerOverloaded
        } else {
            Refusal::Deadline
        }
    }

    /// An attempt has made no progress for too long. It may be lost, which a probe repairs, or in
    /// the hands of a stalled core or a dead server, which only another replica gets past.
    fn on_overdue(&mut self, now: Time, key: usize, attempt: usize) {
        self.release_throttled(now, self.attempts[attempt].session);
        if self.has_reason_to_wait(now, attempt) {
            // Tens of thousands may be waiting, so the gaps between looks grow.
            let this = &mut self.attempts[attempt];
            let waited = this.timeout.max(now - this.progress_at);
            let gap = if this.is_throttled { 2 * waited } else { waited / 2 };
            return this.probe_at = now + gap.min(TEND_EVERY);
        }
        let rounds = self.note_overdue(now, attempt);
        if rounds > 1 && self.move_unsent_write(now, key, attempt) {
            return;
        }
        let open = &self.calls[key];
        let is_heard =
            |&other: &usize| !open.call.replicas.routes[self.attempts[other].replica].is_silent();
        // Leaving a dead server moves load and adds none, so that needs no spare capacity. Only
        // elders count, or two hedges would keep each other hedges for ever.
        let mut elders = open.attempts.iter().take_while(|&&other| other != attempt);
        self.attempts[attempt].is_hedge &= elders.any(is_heard);
        let is_queued = |&other: &usize| self.attempts[other].delayed_until.is_some();
        if self.attempts[attempt].is_hedge && open.attempts.iter().any(is_queued) {
            // The call is not stuck after all, so its hedge is not pressed.
            return;
        }
        let is_unanswered = !std::mem::take(&mut self.attempts[attempt].is_running) && rounds > 1;
        if !self.hedge(now, key, attempt, is_unanswered) || rounds > 1 {
            self.probe(now, attempt);
            self.probe_again_once_heard(now, attempt);
        }
        if rounds > 1 {
            // A replica that was only late may be all that is left, and no new call may ping it.
            self.ping_silent_replicas(now, key, self.attempts[attempt].replica);
        }
    }

    /// Takes a write off a silent replica that has been sent none of it, and so cannot run it.
    /// Says whether there was another replica to go to.
    fn move_unsent_write(&mut self, now: Time, key: usize, attempt: usize) -> bool {
        let (OpenCall { call, tried, .. }, this) = (&self.calls[key], &self.attempts[attempt]);
        let (replicas, here) = (&call.replicas, 1 << this.replica);
        let may_move = call.is_write
            && !this.was_announced
            && call.may_retry
            && replicas.preferred().is_none()
            && replicas.routes[this.replica].is_silent();
        let leaves_one =
            |&left_out: &u8| replicas.has_untried(now, call.service_and_priority(), left_out);
        let Some(left_out) = [*tried, here].into_iter().find(|it| may_move && leaves_one(it))
        else {
            return false;
        };
        let replica = replicas.choose_untried(
            now,
            call.service_and_priority(),
            self.random.random(),
            left_out,
        );
        self.close_attempt(attempt);
        self.open_attempt(now, key, replica);
        // The limit on attempts spares servers, and none has seen this one.
        self.calls[key].attempts_made -= 1;
        true
    }

    /// Whether an attempt's silence is explained by something other than a loss or a stall.
    pub(super) fn has_reason_to_wait(&self, now: Time, attempt: usize) -> bool {
        let this = &self.attempts[attempt];
        let session = &self.sessions[this.session];
        // Its answer may be waiting unread.
        let is_ours =
            this.clearance == Clearance::Waiting || this.is_sending || self.backlog.is_present(now);
        // The server is at work on other attempts, and has not come to this one.
        let is_in_turn = (session.newest_heard < this.number || Some(now) < this.delayed_until)
            && now < session.heard_at + this.short_timeout();
        let is_slow = this.is_behind_a_slow_link(now, session, &self.calls[this.call].call);
        is_ours || is_in_turn || is_slow || this.is_throttled && !session.route.is_silent()
    }

    /// Starts a read again on another replica, beside its `slow` attempt. Says whether it did.
    fn hedge(&mut self, now: Time, key: usize, slow: usize, is_unanswered: bool) -> bool {
        let rounds = self.attempts[slow].rounds;
        let OpenCall { call, attempts, standbys, .. } = &self.calls[key];
        // One that waits in the grant queue has already been found better off there, unless its
        // server has died.
        let estimate = call.replicas.origin.estimate(call.method);
        let is_urgent = call.may_be_hedged_cheaply()
            && self.attempts[slow].delayed_until.is_none()
            && standbys.is_empty()
            && estimate.can_afford_a_hedge();
        // A second copy only feeds a full network.
        let is_dead = rounds > 2 && call.replicas.routes[self.attempts[slow].replica].is_silent();
        let is_useful = !call.is_write
            && call.may_hedge
            && attempts.last() == Some(&slow)
            && (is_urgent || is_unanswered)
            && (is_dead || !call.meets_congestion(now));
        let has_hedged = is_useful && self.try_elsewhere(now, key);
        if has_hedged {
            let call = &self.calls[key].call;
            call.replicas.origin.estimate(call.method).owe();
            self.counters.hedges += 1;
        }
        has_hedged
    }

    /// Opens an attempt at a replica that has not been tried, or else at one that only sent the
    /// call on, and may be the best after all. Says whether there was one.
    pub(super) fn try_elsewhere(&mut self, now: Time, key: usize) -> bool {
        let open @ OpenCall { call, attempts, tried, refused, .. } = &self.calls[key];
        let spent = attempts.iter().fold(*refused, |all, &it| all | 1 << self.attempts[it].replica);
        let leaves_one =
            |&left_out: &u8| call.replicas.has_untried(now, call.service_and_priority(), left_out);
        let left_out = [*tried, spent].into_iter().find(leaves_one);
        // The limit spares live servers. Dead ones must not use up the way back to one of those.
        let is_silent = |&&it: &&usize| call.replicas.routes[self.attempts[it].replica].is_silent();
        let counted = open.attempts_counted() - attempts.iter().filter(is_silent).count() as u32;
        let Some(left_out) = left_out.filter(|_| counted < ATTEMPTS_MAX) else {
            return false;
        };
        let replica = self.untried_replica(now, key, left_out);
        replica.inspect(|&it| self.open_attempt(now, key, it)).is_some()
    }

    /// Draws a replica that answers and would take the call, of those that are not `left_out`.
    pub(super) fn untried_replica(&mut self, now: Time, key: usize, left_out: u8) -> Option<usize> {
        let call = &self.calls[key].call;
        let (replicas, traffic) = (&call.replicas, call.service_and_priority());
        replicas.has_untried(now, traffic, left_out).then_some(())?;
        let replica = replicas.choose_untried(now, traffic, self.random.random(), left_out);
        // Another lane may have found the last one silent since we looked.
        (left_out & 1 << replica == 0).then_some(replica)
    }

    pub(super) fn on_refusal(&mut self, now: Time, attempt: usize, why: Reason, report: Report) {
        let may_have_run = self.attempts[attempt].may_have_run();
        let Attempt { call: key, terms, .. } = self.close_attempt(attempt);
        let Terms { replica, timeout, session, number, .. } = terms;
        self.sessions[session].acknowledge(number);
        let open = &mut self.calls[key];
        if open.call.is_write && why == Reason::Forgotten && may_have_run {
            return self.end(key, Ending::Timeout);
        }
        // Its answer was lost, and had not been kept. That says nothing against its server.
        let is_lost = !open.call.is_write && why == Reason::Forgotten && may_have_run;
        if is_lost && open.attempts.is_empty() && open.attempts_counted() < ATTEMPTS_MAX {
            return self.open_attempt(now, key, replica);
        }
        open.declines += u32::from(why == Reason::Declined);
        let refusal = match why {
            Reason::Busy => Refusal::Deadline,
            Reason::Overloaded => Refusal::Overloaded,
            Reason::Full => Refusal::Full,
            Reason::Declined | Reason::Deflected | Reason::Forgotten => Refusal::Declined,
        };
        match why {
            Reason::Deflected => open.call.replicas.origin.estimate(open.call.method).learn_move(),
            _ => (open.refused, open.refusal) = (open.refused | 1 << replica, Some(refusal)),
        }
        if let Some(&eldest) = open.attempts.first() {
            // Servers may ignore hedges, so a call that had only those left would never be run.
            if std::mem::take(&mut self.attempts[eldest].is_hedge) {
                self.probe(now, eldest);
            }
        }
        let open @ OpenCall { call, attempts, .. } = &self.calls[key];
        let may_retry = call.may_retry && open.attempts_counted() < ATTEMPTS_MAX;
        let may_move = match why {
            // A hedge that is deflected goes on, since the attempt beside it is still stuck.
            Reason::Deflected => true,
            // After a burst another replica may have room. In an overload it would only be fed. But
            // a few long calls are enough to load one slow replica.
            Reason::Busy | Reason::Full => {
                attempts.is_empty()
                    && (report.load() <= RETRY_LOAD_MAX || terms.binds_late)
                    && now - call.started_at < call.deadline - now
            }
            Reason::Declined | Reason::Forgotten | Reason::Overloaded => attempts.is_empty(),
        };
        if may_retry && may_move && self.try_elsewhere(now, key) {
            return self.counters.retries += 1;
        }
        let OpenCall { call, attempts, attempts_made, refused, .. } = &self.calls[key];
        if !attempts.is_empty() {
            return;
        }
        // The reasons that count as declining may soon pass. For the others waiting would not help.
        let retry_at = now + (timeout * *attempts_made).mul_f32(self.random.random_range(0.0..1.0));
        let may_wait = may_retry && refusal == Refusal::Declined;
        if may_wait && *attempts_made < ATTEMPTS_MAX && retry_at < call.deadline {
            self.counters.retries += 1;
            self.calls[key].retry_at = retry_at;
            return self.set_timer(key);
        }
        // A silent replica may only have stalled. It comes last since the call then stays with it,
        // and a write that it never answered would be in doubt.
        if may_wait
            && !call.is_write
            && let Some(replica) = call.replicas.last_resort(now, call, *refused)
        {
            self.counters.retries += 1;
            return self.open_attempt(now, key, replica);
        }
        call.replicas.origin.expect_no_response(now, self.calls[key].booking);
        self.end(key, Ending::Busy(refusal));
    }

    /// The server is not the incarnation that `session` was with, so nothing sent on it will be
    /// answered. A write that may have run in the last one must not be sent again.
    pub(super) fn on_reset(&mut self, now: Time, session: usize) {
        self.counters.resets += 1;
        self.promote_session(session);
        let keys: Vec<_> = self.sessions[session].attempts.keys().collect();
        let closed: Vec<_> = keys.into_iter().map(|key| self.close_attempt(key)).collect();
        self.sessions.close(session);
        for attempt in closed.into_iter().filter(|it| !it.is_standby) {
            // A shard that names one server twice can have two attempts of a call on one session.
            let Some(open) = self.calls.get(attempt.call) else { continue };
            let may_have_run = open.call.is_write && attempt.may_have_run();
            if !may_have_run && open.attempts_counted() < ATTEMPTS_MAX {
                self.open_attempt(now, attempt.call, attempt.replica);
            } else if open.attempts.is_empty() {
                self.end(attempt.call, Ending::Timeout);
            }
        }
    }

    fn next_replica(&mut self, now: Time, key: usize) -> usize {
        let OpenCall { call, tried, .. } = &self.calls[key];
        call.replicas.choose_untried(now, call.service_and_priority(), self.random.random(), *tried)
    }
}
