//! Which of a shard's replicas gets a call.

use std::net::SocketAddr;
use std::sync::Arc;

use arrayvec::ArrayVec;

use super::route::Class;
use super::{Call, Origin, Route};
use crate::Time;
use crate::credit::Cutoffs;

/// The most replicas that a shard can have.
pub const REPLICAS_MAX: usize = 8;

/// The servers that can answer for one shard, as one origin sees them.
// Every call changes the count in its `Arc`, which this keeps off the line that all lanes read.
// That one has the first five routes.
#[repr(C, align(64))]
pub struct Replicas {
    preferred: Option<u8>,
    /// How many of the first routes are near. It is all of them if none is nearer than another.
    near: u8,
    /// Whether its calls end early if they are [stranded](super::stranded).
    pub(super) has_stand_ins: bool,
    pub(super) origin: Arc<Origin>,
    pub(super) routes: ArrayVec<Arc<Route>, REPLICAS_MAX>,
}

impl Replicas {
    /// Takes from one to [`REPLICAS_MAX`] routes. An origin should have one route to each server,
    /// shared by all its shards.
    pub fn new(origin: Arc<Origin>, routes: impl IntoIterator<Item = Arc<Route>>) -> Self {
        let routes: ArrayVec<_, REPLICAS_MAX> = routes.into_iter().collect();
        assert!(!routes.is_empty(), "a shard has a replica");
        Self { origin, near: routes.len() as u8, routes, preferred: None, has_stand_ins: false }
    }

    /// The same replicas, of which this one has each call's first attempt unless it is away.
    /// If there is no such replica, none is preferred.
    pub fn preferring(&self, replica: usize) -> Self {
        let preferred = (replica < self.routes.len()).then_some(replica as u8);
        Self { origin: Arc::clone(&self.origin), routes: self.routes.clone(), preferred, ..*self }
    }

    /// The same replicas, of which the first `near` have a call's first attempt. The others get
    /// hedges and retries, and the share that the near ones lose by being more loaded or silent.
    /// With none near, all are alike.
    pub fn with_near(&self, near: usize) -> Self {
        let near = if near == 0 { self.routes.len() } else { near.min(self.routes.len()) } as u8;
        Self { origin: Arc::clone(&self.origin), routes: self.routes.clone(), near, ..*self }
    }

    /// One of them alone, for a request that no other could answer. If it `has_stand_ins`, its
    /// caller can have the work done elsewhere in another form. It then ends as `Unreachable` once
    /// the server leaves a probe unanswered, and does not wait for its deadline.
    pub fn only(&self, replica: usize, has_stand_ins: bool) -> Self {
        let route = Arc::clone(&self.routes[replica]);
        Self { has_stand_ins, ..Self::new(Arc::clone(&self.origin), [route]) }
    }

    /// How many of the first replicas are [near](Self::with_near).
    pub fn near(&self) -> usize {
        self.near.into()
    }

    pub(super) fn near_routes(&self) -> &[Arc<Route>] {
        &self.routes[..self.near()]
    }

    /// Starts to fetch what a call to them will need: their count of references, and their routes.
    #[inline]
    pub fn prefetch(self: &Arc<Self>) {
        // An `Arc` keeps its counts just before its value, which here is on the line before.
        oncue_sync::prefetch_to_write(Arc::as_ptr(self).cast::<u8>().wrapping_sub(1));
        oncue_sync::prefetch(&self.origin);
    }

    /// The replica that [`Self::preferring`] was given.
    pub fn preferred(&self) -> Option<u8> {
        self.preferred
    }

    pub(super) fn preferred_if_present(&self, now: Time) -> Option<usize> {
        self.preferred.map(usize::from).filter(|&replica| !self.routes[replica].is_away(now))
    }

    /// The replicas' addresses.
    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.routes.iter().map(|route| route.address)
    }

    /// Whether all of them have been silent for tens of milliseconds.
    pub fn are_away(&self, now: Time) -> bool {
        self.routes.iter().all(|route| route.is_away(now))
    }

    /// Whether all of them are [silent](Route::is_silent).
    pub fn are_silent(&self) -> bool {
        self.routes.iter().all(|route| route.is_silent())
    }

    /// What is known of each.
    pub fn routes(&self) -> &[Arc<Route>] {
        &self.routes
    }

    /// The addresses of those that are silent.
    pub fn silent(&self) -> impl Iterator<Item = SocketAddr> {
        self.routes.iter().filter(|route| route.is_silent()).map(|route| route.address)
    }

    /// Takes the word of the host that makes this origin's calls, that just these are silent.
    pub fn learn_silent(&self, now: Time, silent: &[SocketAddr]) {
        for route in &self.routes {
            if silent.contains(&route.address) {
                route.note_silence(now)
            } else {
                route.note_heard()
            }
        }
    }

    /// Picks the replica for a call's first attempt.
    pub fn choose(&self, now: Time, service: u32, entropy: u32) -> usize {
        let traffic = (service, u8::MAX);
        self.preferred_if_present(now)
            .or_else(|| self.choose_near(now, traffic, entropy))
            .unwrap_or_else(|| self.choose_untried(now, traffic, entropy, 0))
    }

    /// Picks another for a call that its first replica has failed, if a better one is left.
    pub fn choose_again(&self, now: Time, call: &Call, entropy: u32) -> usize {
        self.choose_untried(now, call.service_and_priority(), entropy, 1 << call.first_replica)
    }

    /// Draws a near replica, which keeps the call with the chance `its weight / the best weight`.
    fn choose_near(&self, now: Time, traffic: (u32, u8), entropy: u32) -> Option<usize> {
        let far = self.routes.get(self.near()..).filter(|far| !far.is_empty())?;
        let replica = self.choose_untried(now, traffic, entropy, u8::MAX << self.near);
        let weight = |route: &Arc<Route>| route.weight(now, traffic.0);
        let willing = far.iter().filter(|route| route.class(now, traffic) == Class::Willing);
        let weight_max = willing.map(weight).fold(0.0, f32::max);
        let draw = f32::from((entropy >> 16) as u16) / 65_536.0;
        (draw * weight_max < weight(&self.routes[replica])).then_some(replica)
    }

    /// The lowest priorities that any replica takes, of those that are not away. `None` if one of
    /// them is not overloaded.
    pub(super) fn cutoffs(&self, now: Time, service: u32) -> Option<Cutoffs> {
        let present = self.routes.iter().filter(|route| !route.is_away(now));
        let mut cutoffs = present.map(|route| route.cutoffs(now, service));
        let first = cutoffs.next()??;
        cutoffs.try_fold(first, |lowest, cutoff| Some(lowest.with(cutoff?, u8::min)))
    }

    /// The usual lane for calls to `replica`, modulo however many the host has.
    pub fn lane(&self, replica: usize) -> usize {
        self.routes[replica].lane
    }

    /// Whether a replica that answers, and takes this priority, is not among the `tried`, which has
    /// a bit for each.
    pub(super) fn has_untried(&self, now: Time, traffic: (u32, u8), tried: u8) -> bool {
        let is_untried = |(replica, route): (usize, &Arc<Route>)| {
            tried & 1 << replica == 0 && route.class(now, traffic) == Class::Willing
        };
        self.routes.iter().enumerate().any(is_untried)
    }

    /// Of those that have not `refused` a call, the one that fell silent last. One that has been
    /// silent for longer than the call's whole time is taken for dead.
    pub(super) fn last_resort(&self, now: Time, call: &Call, refused: u8) -> Option<usize> {
        let is_left = |(replica, route): &(usize, &Arc<Route>)| {
            refused & 1 << replica == 0
                && route.is_silent()
                && route.silent_for(now) < call.deadline - call.started_at
                && !route.is_cut_off(now, call.service_and_priority())
        };
        let left = self.routes.iter().enumerate().filter(is_left);
        left.min_by_key(|(_, route)| route.silent_for(now)).map(|(replica, _)| replica)
    }

    /// Draws one from the best class: those that answer and have not been tried, or else those that
    /// are only late. A load is old news, so it only tilts the odds, and no crowd moves at once.
    pub(super) fn choose_untried(
        &self,
        now: Time,
        traffic: (u32, u8),
        entropy: u32,
        tried: u8,
    ) -> usize {
        if self.routes.len() == 1 {
            return 0;
        }
        let classes: ArrayVec<_, REPLICAS_MAX> = (self.routes.iter().enumerate())
            .map(|(replica, route)| (route.class(now, traffic), tried & (1 << replica) != 0))
            .collect();
        let best_class = classes.iter().min();
        let weight = |(route, class): (&Arc<Route>, _)| {
            if Some(class) == best_class { route.weight(now, traffic.0) } else { 0.0 }
        };
        let weights: ArrayVec<_, REPLICAS_MAX> =
            self.routes.iter().zip(&classes).map(weight).collect();
        let mut left = weights.iter().sum::<f32>() * f32::from(entropy as u16) / 65_536.0;
        let is_drawn = |weight: &f32| {
            left -= weight;
            left < 0.0
        };
        let last = || weights.iter().rposition(|&weight| weight > 0.0);
        weights.iter().position(is_drawn).or_else(last).expect("the best class has a member")
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{Downlink, Settings};

    #[test]
    fn a_replica_that_is_late_is_chosen_over_one_that_is_away() {
        let settings = Settings::default();
        let origin = Origin::new(&settings, None, Arc::new(Downlink::new(&settings, 1)));
        let route = |port| Arc::new(Route::new(([10, 0, 0, 1], port).into(), 0, 0));
        let replicas = Replicas::new(Arc::new(origin), [route(1), route(2)]);
        let died_at = Time::from_nanos(1);
        let now = died_at + Duration::from_secs(1);
        replicas.routes[0].note_silence(died_at);
        replicas.routes.iter().for_each(|route| route.note_silence(now));
        assert!((0..4).all(|entropy| replicas.choose(now, 0, entropy) == 1));
        replicas.routes[0].note_heard();
        assert!((0..4).all(|entropy| replicas.choose(now, 0, entropy) == 0));
    }
}
