//! Notices when what a core sends stays in the kernel's queue.
//!
//! The protocol reckons that queue from the link's speed. This is for when the link is slower. It
//! suits the direct path only: a UDP socket also holds whatever waits for a dead neighbour's ARP.

use std::time::Duration;

use oncue_proto::Time;

/// Longer than a network card takes to say that it has sent something.
const LOOK_EVERY: Duration = Duration::from_micros(200);

/// The kernel's memory for a send is at most twice its bytes and this much.
const SEND_OVERHEAD_BYTES: usize = 1024;

/// A few packets that a device is slow to free are no queue.
const TOLERATED_BYTES: usize = 8 << 10;

/// A queue that is gone before this many looks was a stall, and holding back would only add to it.
const LOOKS_TO_BELIEVE: u32 = 2;

#[derive(Default)]
pub(super) struct Backlog {
    look_at: Time,
    /// The most that the sends since the last look can hold.
    recent_bytes: usize,
    /// How many in a row have found older ones.
    looks: u32,
}

impl Backlog {
    /// Counts a send. Now and then it says whether the kernel keeps on holding earlier ones.
    pub(super) fn is_found(
        &mut self,
        now: Time,
        sent_bytes: usize,
        unsent_bytes: impl FnOnce() -> usize,
    ) -> bool {
        self.recent_bytes += 2 * sent_bytes + SEND_OVERHEAD_BYTES;
        if now < self.look_at {
            return false;
        }
        self.look_at = now + LOOK_EVERY;
        let has_older = unsent_bytes() > std::mem::take(&mut self.recent_bytes) + TOLERATED_BYTES;
        self.looks = if has_older { self.looks.saturating_add(1) } else { 0 };
        self.looks >= LOOKS_TO_BELIEVE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_no_backlog_until_it_outlasts_a_few_looks() {
        let (mut backlog, at) = (Backlog::default(), |looks| Time::ZERO + looks * LOOK_EVERY);
        assert!(!backlog.is_found(at(1), 60_000, || 64_000));
        assert!(!backlog.is_found(at(1), 100, || unreachable!()));
        let found = [2, 3, 4, 5].map(|look| backlog.is_found(at(look), 100, || 66_000));
        assert_eq!(found, [false, true, true, true]);
        assert!(!backlog.is_found(at(6), 100, || 900));
    }
}
