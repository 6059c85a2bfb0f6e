//! When the whole gateway was paused.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use oncue::Time;
use tokio::net::UnixDatagram;

use crate::clock;

const BEAT_INTERVAL: Duration = Duration::from_millis(20);

/// A longer gap between two beats is a pause.
const GAP_MAX: Duration = Duration::from_millis(50);

/// Shows when the whole gateway was paused, and so heard of no input.
pub(crate) struct Pulse {
    beat_at_ns: AtomicU64,
    /// The beats on either side of the last pause.
    pause_ns: [AtomicU64; 2],
    /// The one that ended the pause before that.
    forgotten_ns: AtomicU64,
}

impl Pulse {
    pub(crate) fn new() -> Arc<Self> {
        let (pause_ns, forgotten_ns) = Default::default();
        Arc::new(Self { beat_at_ns: u64::MAX.into(), pause_ns, forgotten_ns })
    }

    pub(crate) async fn keep_beating(self: Arc<Self>) {
        loop {
            let mut now = clock::now();
            if now - Time::from_nanos(self.beat_at_ns.load(SeqCst)) > GAP_MAX {
                hear_of_all_input().await;
                now = clock::now();
            }
            self.beat(now);
            tokio::time::sleep(BEAT_INTERVAL).await;
        }
    }

    pub(super) fn beat(&self, now: Time) {
        let last = Time::from_nanos(self.beat_at_ns.load(SeqCst));
        if now - last > GAP_MAX {
            self.forgotten_ns.store(self.pause_ns[1].load(SeqCst), SeqCst);
            self.pause_ns[0].store(last.as_nanos(), SeqCst);
            self.pause_ns[1].store(now.as_nanos(), SeqCst);
        }
        self.beat_at_ns.store(now.as_nanos(), SeqCst);
    }

    /// The earliest that input can have come, if it woke its connection at this time.
    pub(super) fn earliest(&self, woken_at: Time) -> Time {
        let [last, from, to] = [&self.beat_at_ns, &self.pause_ns[0], &self.pause_ns[1]]
            .map(|it| Time::from_nanos(it.load(SeqCst)));
        if woken_at - last > GAP_MAX {
            last
        } else if woken_at < from {
            let forgotten = Time::from_nanos(self.forgotten_ns.load(SeqCst));
            if woken_at < forgotten + BEAT_INTERVAL { Time::ZERO } else { woken_at }
        } else if woken_at < to + BEAT_INTERVAL {
            from
        } else {
            woken_at
        }
    }
}

/// Returns once all the input that has come has woken its connections, which can be long after a
/// pause. The kernel reports sockets in the order in which they became ready, so a new one is last.
async fn hear_of_all_input() {
    match UnixDatagram::unbound() {
        Ok(socket) => drop(socket.writable().await),
        // No descriptor is left.
        Err(_) => tokio::time::sleep(GAP_MAX).await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Time {
        Time::from_nanos(ms * 1_000_000)
    }

    #[test]
    fn input_that_is_found_after_a_pause_may_be_as_old_as_the_pause() {
        let pulse = Pulse::new();
        pulse.beat(at(1000));
        assert_eq!([1020, 3000].map(|ms| pulse.earliest(at(ms))), [at(1020), at(1000)]);
        pulse.beat(at(3000));
        assert_eq!([3001, 3030].map(|ms| pulse.earliest(at(ms))), [at(1000), at(3030)]);
    }

    #[test]
    fn a_second_pause_does_not_hide_the_first() {
        let pulse = Pulse::new();
        [1000, 3000, 3020, 3100].into_iter().for_each(|ms| pulse.beat(at(ms)));
        assert!(pulse.earliest(at(2999)) <= at(1000));
        [3120, 3140, 3300].into_iter().for_each(|ms| pulse.beat(at(ms)));
        assert_eq!(pulse.earliest(at(3130)), at(3130), "no pause came just before that");
    }
}
