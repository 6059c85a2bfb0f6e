//! When a call could start, for a service that works away from the host's cores.
//!
//! Such a service passes its calls to other threads or processes, so the cores' ledger sees none of
//! its queue. It declares how many calls it can have in progress, and each holds a *slot* from its
//! start to its answer. A start is then predicted from both, and the later one counts.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use oncue_proto::{Claim, Commitment, Target, Time, Workers};

use crate::Scheduler;
use crate::cost::Cost;
use crate::ledger::COMMITMENTS;

/// Methods whose numbers are this far apart share an estimate of their time.
const METHODS_TOLD_APART: usize = 251;

/// One service's slots, the calls that want them, and how long a call keeps one.
pub struct SlotLedger {
    count: AtomicU32,
    taken: AtomicU32,
    /// The calls that have not reached a slot, by their [`Commitment`].
    claimed: [AtomicU32; COMMITMENTS.len()],
    hold: Cost,
    holds: Box<[Cost]>,
    /// When a slot was last taken or freed.
    moved_at_ns: AtomicU64,
    /// For how long since then they are known to have stood still.
    still_for_ns: AtomicU64,
}

impl SlotLedger {
    /// With `count` free slots.
    pub fn new(count: u32) -> Self {
        Self {
            count: count.into(),
            taken: 0.into(),
            claimed: <_>::default(),
            hold: Cost::new(),
            holds: (0..METHODS_TOLD_APART).map(|_| Cost::new()).collect(),
            moved_at_ns: 0.into(),
            still_for_ns: 0.into(),
        }
    }

    /// Calls keep the slots that they have, even beyond the new count.
    pub fn set_count(&self, count: u32) {
        self.count.store(count, SeqCst);
    }

    /// Takes a slot, if one is free.
    pub fn try_take(&self, now: Time) -> bool {
        let one_more = |taken| (taken < self.count.load(SeqCst)).then_some(taken + 1);
        let is_taken = self.taken.fetch_update(SeqCst, SeqCst, one_more).is_ok();
        if is_taken {
            self.note_move(now);
        }
        is_taken
    }

    /// Gives a slot back.
    pub fn free(&self, now: Time) {
        self.note_move(now);
        self.taken.fetch_sub(1, SeqCst);
    }

    /// Learns from a call of `target` that kept its slot for so long.
    pub fn learn(&self, target: Target, held: Duration) {
        for cost in [&self.hold, self.hold_of(target)] {
            cost.learn(held.as_nanos() as u64, 0);
        }
    }

    /// Says that a call has waited for a slot in vain. The next is then not expected to come free
    /// sooner than the last did, so a service that has paused is granted nothing more.
    pub fn note_missed(&self, now: Time) {
        let still_for = now - Time::from_nanos(self.moved_at_ns.load(Relaxed));
        self.still_for_ns.store(still_for.as_nanos() as u64, Relaxed);
    }

    /// Changes the number of calls that are at this stage. The sum wraps, so `calls` may be
    /// negated.
    pub fn claim(&self, commitment: Commitment, calls: u32) {
        self.claimed[commitment as usize].fetch_add(calls, Relaxed);
    }

    /// How long a call of `target` is expected to keep its slot.
    pub fn hold(&self, target: Target) -> Duration {
        Duration::from_nanos(self.hold_of(target).mean_ns())
    }

    /// The time from one start to the next, while all slots are in use.
    pub(crate) fn interval(&self) -> Duration {
        Duration::from_nanos(self.hold.mean_ns()) / self.count.load(Relaxed).max(1)
    }

    /// When one more call would get a slot, behind all that are at least as sure as `behind`.
    pub(crate) fn start_in(&self, behind: Commitment) -> Duration {
        let Some(queued) = self.wanted(behind).checked_sub(self.count.load(Relaxed)) else {
            return Duration::ZERO;
        };
        let first = self.interval().max(Duration::from_nanos(self.still_for_ns.load(Relaxed)));
        first + self.interval() * queued
    }

    /// How long the deferred calls would take, if each were as quick as any has been.
    pub(crate) fn least_wait(&self) -> Duration {
        let deferred = self.claimed[Commitment::Deferred as usize].load(Relaxed);
        Duration::from_nanos(self.hold.least_ns()) * (deferred / self.count.load(Relaxed).max(1))
    }

    /// The share of the slots that calls have, or are waiting for.
    pub(crate) fn fullness(&self) -> f32 {
        let (wanted, count) = (self.wanted(Commitment::Deferred), self.count.load(Relaxed));
        if wanted < count { wanted as f32 / count as f32 } else { 1.0 }
    }

    fn wanted(&self, behind: Commitment) -> u32 {
        let ahead = self.claimed[behind as usize..].iter().map(|calls| calls.load(Relaxed));
        ahead.fold(self.taken.load(Relaxed), u32::saturating_add)
    }

    fn hold_of(&self, target: Target) -> &Cost {
        &self.holds[target.method % METHODS_TOLD_APART]
    }

    fn note_move(&self, now: Time) {
        self.moved_at_ns.store(now.as_nanos(), Relaxed);
        self.still_for_ns.store(0, Relaxed);
    }
}

impl Scheduler {
    /// Has each call of `service` need one of `slots`, besides a core.
    pub fn give_slots(&mut self, service: usize, slots: Arc<SlotLedger>) {
        self.slots[service] = Some(slots);
    }

    /// The slots of which a call of `target` needs one.
    #[inline]
    pub fn slots_of(&self, target: Target) -> Option<&SlotLedger> {
        self.slots[target.service].as_deref().filter(|_| !self.carries_streams(target.method))
    }

    /// Sets time aside for one more turn of a handler that has waited. It needs no further slot.
    pub fn claim_turn(&self, lane: usize, target: Target) -> Claim {
        let mut claim = self.claim(lane, target, Commitment::Committed);
        self.claim_turns(&mut claim, 1);
        let Some(slots) = self.slots_of(target) else { return claim };
        slots.claim(claim.commitment, claim.requests.wrapping_neg());
        Claim { requests: 0, ..claim }
    }

    /// The worse of what the cores say and what the service's slots say, if it has any.
    #[inline]
    pub(crate) fn or_slots<T: PartialOrd>(
        &self,
        target: Target,
        by_cores: T,
        by_slots: impl FnOnce(&SlotLedger) -> T,
    ) -> T {
        let by_slots = self.slots_of(target).map(by_slots);
        by_slots.filter(|it| *it > by_cores).unwrap_or(by_cores)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Lending, MethodSpec, ServiceSpec};

    const TARGET: Target = Target { service: 0, method: 0, is_write: false };
    const HOLD: Duration = Duration::from_millis(4);

    fn two_slots() -> (Scheduler, Arc<SlotLedger>) {
        let methods = vec![MethodSpec { name: "rank", is_write: false }];
        let service = ServiceSpec { name: "model", guaranteed_cores: 0.0, methods };
        let mut scheduler = Scheduler::new(&[service], 8, Lending::Lent, Duration::from_millis(1));
        let slots = Arc::new(SlotLedger::new(2));
        scheduler.give_slots(0, Arc::clone(&slots));
        (0..100).for_each(|_| slots.learn(TARGET, HOLD));
        (scheduler, slots)
    }

    /// In whole intervals.
    fn start_in(scheduler: &Scheduler, behind: Commitment) -> u32 {
        scheduler.start_in(TARGET, behind).div_duration_f32(HOLD / 2).round() as u32
    }

    #[test]
    fn a_start_is_predicted_from_the_free_slots_and_the_calls_ahead() {
        let (scheduler, slots) = two_slots();
        assert!(slots.try_take(Time::ZERO));
        assert_eq!(start_in(&scheduler, Commitment::Deferred), 0);
        assert!(slots.try_take(Time::ZERO) && !slots.try_take(Time::ZERO));
        let mut deferred = scheduler.claim(0, TARGET, Commitment::Deferred);
        scheduler.resize(&mut deferred, 3);
        let turn = scheduler.claim_turn(0, TARGET);
        assert_eq!(start_in(&scheduler, Commitment::Granted), 1);
        assert_eq!(start_in(&scheduler, Commitment::Deferred), 4);
        [deferred, turn].into_iter().for_each(|claim| scheduler.release(claim));
        assert_eq!(start_in(&scheduler, Commitment::Deferred), 1);
        slots.free(Time::ZERO);
        assert_eq!(start_in(&scheduler, Commitment::Deferred), 0);
    }

    #[test]
    fn slots_that_stand_still_are_expected_to_stay_so_until_one_moves() {
        let (scheduler, slots) = two_slots();
        assert!(slots.try_take(Time::ZERO) && slots.try_take(Time::ZERO));
        let later = Time::ZERO + 50 * HOLD;
        slots.note_missed(later);
        assert_eq!(start_in(&scheduler, Commitment::Granted), 100);
        slots.free(later);
        assert!(slots.try_take(later));
        assert_eq!(start_in(&scheduler, Commitment::Granted), 1);
    }
}
