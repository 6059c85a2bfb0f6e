//! The calls and pages that a caller refuses by itself, before any of them is sent.
//!
//! A refusal costs a server nearly as much as an answer, so refusals alone cannot end an overload.
//! Servers therefore publish the lowest priority that they take, and all callers drop the same
//! pages.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::{Call, Caller, Origin, Refusal};
use crate::Time;
use crate::credit::{Cutoffs, Event, Overload, Reading};
use crate::support::Dated;
use crate::tuning::{CUTOFF_LAG, NEWS_MEMORY};

/// The lowest priority that is taken. It expires, since whoever named it may never be heard again.
#[derive(Default)]
pub(super) struct Cutoff(Dated);

impl Cutoff {
    pub(super) fn set(&self, now: Time, priority: u8) {
        self.0.set(now, priority.into());
    }

    /// It moves slowly at first, so that it holds from one word of a server's to the next. But a
    /// caller that sheds all its calls hears nothing until one passes.
    pub(super) fn get(&self, now: Time) -> Option<u8> {
        let (priority, age) = self.0.get(now);
        let kept = || priority * (1.0 - age.div_duration_f32(NEWS_MEMORY).powi(4));
        (age < NEWS_MEMORY).then(|| (kept() - age.div_duration_f32(CUTOFF_LAG)).round() as u8)
    }
}

impl Origin {
    /// Whether it has lately heard of any overload.
    pub fn may_meet_a_cutoff(&self, now: Time) -> bool {
        now.as_nanos() < self.cutoffs_until_ns.load(Relaxed)
    }

    /// Says that a cutoff has been heard or set. It writes seldom, since every call reads this.
    pub(super) fn note_cutoff(&self, now: Time) {
        if self.cutoffs_until_ns.load(Relaxed) < (now + NEWS_MEMORY).as_nanos() {
            self.cutoffs_until_ns.store((now + 2 * NEWS_MEMORY).as_nanos(), Relaxed);
        }
    }
}

/// The cutoffs that the second to fourth rounds last met, of the pages that began alike.
pub(super) type LaterRounds = [Cutoff; 3];

impl Call {
    /// What a cutoff is held against: its service and its priority.
    pub(super) fn service_and_priority(&self) -> (u32, u8) {
        (self.method.service, self.priority)
    }

    /// Whether its priority is under the cutoff of all its replicas, or under this host's own.
    pub fn is_cut_off(&self, now: Time) -> Option<Refusal> {
        self.cutoffs(now).filter(|(it, _)| self.priority < it.calls).map(|(_, why)| why)
    }

    /// Whether its origin has lately heard of any overload.
    pub fn may_meet_a_cutoff(&self, now: Time) -> bool {
        self.replicas.origin.may_meet_a_cutoff(now)
    }

    /// The higher of those two and whose it is, if it has one to pass at all, however low.
    fn cutoffs(&self, now: Time) -> Option<(Cutoffs, Refusal)> {
        self.may_meet_a_cutoff(now).then_some(())?;
        let theirs = self.replicas.cutoffs(now, self.method.service);
        let calls = self.overload().cutoff(now).max(self.network_cutoff(now));
        if calls == 0 {
            return theirs.map(|it| (it, Refusal::Overloaded));
        }
        let (calls, why) = match theirs {
            Some(theirs) if theirs.calls >= calls => (theirs.calls, Refusal::Overloaded),
            _ => (calls, Refusal::CallerOverloaded),
        };
        Some((Cutoffs { calls, partial_pages: u8::MAX }, why))
    }

    /// The controller of the queue in which its method's calls wait for this host's own resources.
    fn overload(&self) -> &Overload {
        &self.replicas.origin.estimate(self.method).overload
    }

    /// Counts so many `calls` of its method.
    pub(super) fn count(&self, lane: u8, event: Event, calls: u32) {
        self.overload().meter.count((&self.replicas.origin.link, lane.into()), event, calls);
    }

    pub(super) fn note_lost_here(&self, now: Time, lane: u8) {
        let timeout = self.deadline - self.started_at;
        self.overload().note_loss(now, (&self.replicas.origin.link, lane.into()), timeout);
        self.note_own_wait(now, Duration::ZERO);
    }

    /// Gives that controller the time that it has waited at this host, and `more`.
    pub(super) fn note_own_wait(&self, now: Time, more: Duration) {
        let (origin, overload) = (&self.replicas.origin, self.overload());
        let read = || Reading {
            // A page takes nearly this long to leave an idle host.
            wait: ((now - self.started_at) + more).saturating_sub(origin.settings.core_wait_max),
            is_held_up: !self.replicas.routes[self.first_replica].is_silent(),
            cores: Some(origin.link.busy_cores.get()),
        };
        if overload.step(now, &origin.link, read).is_some() && overload.is_present() {
            origin.note_cutoff(now);
        }
    }
}

impl<T> Caller<T> {
    /// Why an overdue read is given up, if it would not be sent now. An overload loses many as it
    /// begins, and to ask for them again would only feed it. A server's is believed once the read
    /// is overdue again with no word of it. A write may have run, so only its server can refuse it.
    pub(super) fn lost_to_an_overload(
        &self,
        now: Time,
        key: usize,
        overdue: usize,
    ) -> Option<Refusal> {
        let open = &self.calls[key];
        let why = open.call.is_cut_off(now).filter(|_| !open.call.is_write)?;
        let is_unheard = why == Refusal::Overloaded
            && self.attempts[overdue].rounds > 0
            && open.attempts.iter().all(|&it| !self.attempts[it].was_heard);
        let is_lost = is_unheard || open.call.priority < open.call.network_cutoff(now);
        (is_lost && !self.has_reason_to_wait(now, overdue)).then_some(why)
    }
}

/// What one page has met of the cutoffs, in the rounds that it has sent so far.
#[derive(Default)]
pub struct PageCutoffs {
    /// A service that has cut off one of its calls, and why.
    hole: Option<(u32, Refusal)>,
    meets_another_overload: bool,
    /// That call's deadline. A round after this is judged afresh.
    until: Time,
    /// A bit for each method of its first round, by a hash.
    opening: u32,
    rounds: usize,
}

impl PageCutoffs {
    /// Says why the page's next round should be refused whole, if it should.
    ///
    /// While only one of its services is overloaded, a page loses its calls to that one and no
    /// others, so a flood costs its neighbours nothing. Once a second has no time for pages with a
    /// hole, they are competing for the same hosts, and such a page only takes time from those that
    /// could be whole. That includes a hole that pages like it find in a later round.
    pub fn refuse<T>(&mut self, now: Time, round: &[(Call, T)]) -> Option<Refusal> {
        let (first, _) = round.first()?;
        if !first.may_meet_a_cutoff(now) {
            self.rounds += 1;
            return None;
        }
        let calls = || round.iter().map(|(call, _)| call);
        if self.rounds == 0 {
            let bit = |call: &Call| 1 << (call.method.method % u32::BITS);
            self.opening = calls().fold(0, |bits, call| bits | bit(call));
        }
        let cutoffs = || calls().filter_map(|it| Some((it.method.service, it.cutoffs(now)?)));
        let highest = cutoffs().max_by_key(|(_, (it, _))| it.calls);
        let later = self.pass_round(now, first, highest.map(|(_, (it, _))| it.calls));
        let strict = || cutoffs().filter(|(_, (it, _))| first.priority < it.partial_pages);
        let cut = highest.filter(|(_, (it, _))| first.priority < it.calls);
        if now >= self.until {
            let doomed = if first.priority < later { strict().next() } else { None };
            self.hole = doomed.or(cut).map(|(service, (_, why))| (service, why));
            self.meets_another_overload = doomed.is_some();
            self.until = if self.hole.is_some() { first.deadline } else { Time::ZERO };
        }
        let (service, why) = self.hole?;
        self.meets_another_overload |= strict().any(|(other, _)| other != service);
        let has_nothing_else = || cut.is_some() && strict().count() == round.len();
        (self.meets_another_overload || has_nothing_else()).then_some(why)
    }

    /// Records the `highest` cutoff of a later round. For a first round that meets one, it returns
    /// the highest that the later rounds are expected to meet.
    fn pass_round(&mut self, now: Time, call: &Call, highest: Option<u8>) -> u8 {
        let (opening, round) = (self.opening, self.rounds);
        self.rounds += 1;
        let later_rounds = &call.replicas.origin.later_rounds;
        let Some(place) = round.checked_sub(1) else {
            let later = highest.and_then(|_| later_rounds.find(opening)).into_iter().flatten();
            return later.filter_map(|cutoff| cutoff.get(now)).max().unwrap_or(0);
        };
        let later =
            highest.map_or_else(|| later_rounds.find(opening), |_| Some(later_rounds.get(opening)));
        if let Some(cutoff) = later.and_then(|rounds| rounds.get(place)) {
            cutoff.set(now, highest.unwrap_or(0));
        }
        0
    }
}
