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
    pub(super) fn is_cut_off(&self, now: Time) -> Option<Refusal> {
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

/// Says why a page should be refused whole, if it should.
///
/// While only one of its services is overloaded, a page loses its calls to that one and no others,
/// so a flood costs its neighbours nothing, unless it has no others. Once a second is overloaded
/// too, they are competing for the same hosts, and a page that would have a hole only takes time
/// from those that could be whole.
pub fn refuse_page<T>(now: Time, calls: &[(Call, T)]) -> Option<Refusal> {
    let calls = || calls.iter().map(|(call, _)| call);
    let (service, why) = calls().find_map(|it| Some((it.method.service, it.is_cut_off(now)?)))?;
    let is_lost = calls().any(|it| it.method.service != service && it.meets_an_overload(now))
        || calls().all(|it| it.meets_an_overload(now));
    is_lost.then_some(why)
}
