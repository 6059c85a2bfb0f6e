//! Tells a flood of one service from a surge of whole pages.
//!
//! Both first overload the costliest service. In a flood its neighbours carry on as they were, and
//! must lose nothing. In a surge their calls grow too, and take its cores for pages that will have
//! a hole. So each service's use of the cores is compared with what it was before the overload.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::Time;
use crate::support::Gauge;
use crate::tuning::{GROWTH_MAX, LOAD_MEMORY, OVERLOAD_MEMORY};

/// One service's use of its host's cores. Lanes share it without a lock.
#[derive(Default)]
pub(super) struct Growth {
    sampled_at_ns: AtomicU64,
    used_ns: AtomicU64,
    /// The mean of the cores that it has used while no service was overloaded, and the seconds that
    /// this is the mean of.
    usual_cores: Gauge,
    usual_seconds: Gauge,
    /// In seconds of one core.
    excess: Gauge,
}

impl Growth {
    /// How far the service's use has run ahead of what is usual, since an overload began on its
    /// host. It asks for all the time that it has `used` only now and then, and is zero in between.
    pub(super) fn excess(
        &self,
        now: Time,
        used: impl FnOnce() -> Duration,
        is_beside_overload: impl FnOnce() -> bool,
    ) -> Duration {
        let claim = |at| (now - Time::from_nanos(at) >= LOAD_MEMORY).then_some(now.as_nanos());
        let Ok(sampled_at_ns) = self.sampled_at_ns.fetch_update(Relaxed, Relaxed, claim) else {
            return Duration::ZERO;
        };
        let used_ns = used().as_nanos() as u64;
        let used =
            Duration::from_nanos(used_ns.saturating_sub(self.used_ns.swap(used_ns, Relaxed)));
        let gap = now - Time::from_nanos(sampled_at_ns);
        if is_beside_overload() {
            let allowed = GROWTH_MAX * self.usual_cores.get() * gap.as_secs_f32();
            self.excess.set((self.excess.get() + used.as_secs_f32() - allowed).max(0.0));
        } else if sampled_at_ns != 0 {
            let seconds =
                (self.usual_seconds.get() + gap.as_secs_f32()).min(OVERLOAD_MEMORY.as_secs_f32());
            self.usual_seconds.set(seconds);
            self.usual_cores
                .blend(used.div_duration_f32(gap), (gap.as_secs_f32() / seconds).min(1.0));
            self.excess.set(0.0);
        }
        Duration::from_secs_f32(self.excess.get())
    }
}
