//! The calls and pages that a caller refuses by itself, before any of them is sent.
//!
//! A refusal costs a server nearly as much as an answer, so refusals alone cannot end an overload.
//! Servers therefore publish the lowest priority that they take, and all callers drop the same
//! pages.

use super::{Call, Refusal};
use crate::Time;

impl Call {
    /// What a cutoff is held against: its service and its priority.
    pub(super) fn rank(&self) -> (u32, u8) {
        (self.method.service, self.priority)
    }

    /// Whether its priority is under the cutoff of all its replicas, or under this host's own.
    pub fn is_cut_off(&self, now: Time) -> Option<Refusal> {
        if Some(self.priority) < self.replicas.cutoff(now, self.method.service) {
            return Some(Refusal::Overloaded);
        }
        let own = self.replicas.origin.estimate(self.method).overload.cutoff.get(now);
        (Some(self.priority) < own).then_some(Refusal::CallerOverloaded)
    }

    /// Whether it has a cutoff to pass at all, however low.
    fn meets_an_overload(&self, now: Time) -> bool {
        self.replicas.cutoff(now, self.method.service).is_some()
            || self.replicas.origin.estimate(self.method).overload.is_present()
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
}

impl PageCutoffs {
    /// Says why the page's next round should be refused whole, if it should.
    ///
    /// While only one of its services is overloaded, a page loses its calls to that one and no
    /// others, so a flood costs its neighbours nothing. Once a second is overloaded too, they are
    /// competing for the same hosts, and a page that would have a hole only takes time from those
    /// that could be whole.
    pub fn refuse<T>(&mut self, now: Time, round: &[(Call, T)]) -> Option<Refusal> {
        let calls = || round.iter().map(|(call, _)| call);
        let cut = calls().find_map(|it| Some((it, it.is_cut_off(now)?)));
        if now >= self.until {
            *self = Self::default();
            let (call, why) = cut?;
            (self.hole, self.until) = (Some((call.method.service, why)), call.deadline);
        }
        let (service, why) = self.hole?;
        self.meets_another_overload |=
            calls().any(|it| it.method.service != service && it.meets_an_overload(now));
        let has_nothing_else = || cut.is_some() && calls().all(|it| it.meets_an_overload(now));
        (self.meets_another_overload || has_nothing_else()).then_some(why)
    }
}
