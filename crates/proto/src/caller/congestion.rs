//! Trial.
use std::time::Duration;
use super::{Caller, Origin};
use crate::Time;
use crate::credit::cutoff_at;

#[derive(Default)]
pub(super) struct Gaps { datagrams: u8, gaps: u8 }

impl Origin {
    pub(super) fn path_loss(&self, now: Time) -> f32 {
        let (share, age) = self.path_loss.get(now);
        share * (-age.saturating_sub(Duration::from_millis(5)).as_secs_f32() * 1e3 / crate::k!("CM", 50)).exp()
    }
    pub(super) fn slowdown(&self, now: Time) -> f32 {
        (1.0 + (self.path_loss(now) - crate::k!("S0", 0.01)).max(0.0) * crate::k!("SK", 0)).min(crate::k!("SX", 3))
    }
    pub(super) fn path_cutoff(&self, now: Time) -> u8 {
        let level = (self.path_loss(now) - crate::k!("C0", 0.05)) * crate::k!("CK", 0);
        if level <= 0.0 { 0 } else { cutoff_at(level.min(crate::k!("CX", 2)) + 0.3, 64, 240) }
    }
}

impl<T> Caller<T> {
    pub(super) fn note_datagram(&mut self, now: Time, session: usize, has_gap: bool) {
        self.gaps.datagrams += 1;
        self.gaps.gaps += u8::from(has_gap && self.sessions.queued().as_micros() as f32 >= crate::k!("FQ", 0));
        if self.gaps.datagrams < 32 { return; }
        let Gaps { datagrams, gaps } = std::mem::take(&mut self.gaps);
        let origin = &self.sessions[session].origin;
        let (share, age) = (origin.path_loss(now), origin.path_loss.get(now).1);
        let weight = age.min(Duration::from_millis(5)).as_secs_f32() * 1e3 / crate::k!("CM", 50);
        let weight = if crate::k!("CN", 0) > 0.0 { 1.0 / crate::k!("CN", 0) } else { weight };
        origin.path_loss.set(now, share + weight * (f32::from(gaps) / f32::from(datagrams) - share));
        if crate::k!("CT", 0) > 0.0 { eprintln!("C {} {:p} {:.3} {} {:?}", now.as_nanos() / 1000_000 % 10000, *origin, share, gaps, self.sessions.queued()); }
        if origin.path_cutoff(now) > 0 { origin.note_cutoff(now); }
    }
}
