//! Noticing that this process has been paused for as long as a warrant lasts.
//!
//! An etcd that starts on an old copy of its folder looks like one that has only restarted: it has
//! a new term. A server that was running meanwhile can vouch for it, since a pair among three
//! servers needs etcd's word only after a pause. One that has just woken cannot.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The thread that [ticks](Pauses::tick) rests this long.
pub(super) const TICK: Duration = Duration::from_millis(250);
/// After a shorter one, no replica needs a warrant.
const PAUSE_MIN: Duration = Duration::from_secs(3);

/// It sees none until its first tick.
#[derive(Default)]
pub(super) struct Pauses(Mutex<Count>);

#[derive(Default)]
struct Count {
    ticked_at: Option<Instant>,
    pauses: u64,
    /// After so many of those, it is known to have missed no epoch, or etcd to be sound.
    settled: u64,
}

impl Count {
    /// Any thread may be the first to wake.
    fn look(&mut self, now: Instant) {
        if let Some(ticked_at) = &mut self.ticked_at {
            self.pauses += u64::from(now - *ticked_at >= PAUSE_MIN);
            *ticked_at = now.max(*ticked_at);
        }
    }
}

impl Pauses {
    pub(super) fn tick(&self) {
        let (mut count, now) = (self.0.lock(), Instant::now());
        count.ticked_at.get_or_insert(now);
        count.look(now);
    }

    /// How many there have been, and whether the last is yet to be settled.
    pub(super) fn count(&self) -> (u64, bool) {
        let mut count = self.0.lock();
        count.look(Instant::now());
        (count.pauses, count.pauses > count.settled)
    }

    /// Takes the good result of a check that began after so many `pauses`.
    pub(super) fn settle(&self, pauses: u64) {
        let mut count = self.0.lock();
        count.settled = pauses.max(count.settled);
    }
}
