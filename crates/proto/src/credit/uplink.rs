//! The queue for a host's outgoing link, reckoned from what the host sends.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crossbeam_utils::CachePadded;

use crate::{Settings, Time};

/// A lane books small sends in lumps of this much, to spare them a write that all cores share.
const UNBOOKED_BYTES_MAX: usize = 8 << 10;

/// A shorter queue is not published, so that while all is well every core has the answer cached.
const NOTICED_AFTER: Duration = Duration::from_micros(100);

/// A host's outgoing link. No receiver can pace it, since each sees only its own part.
#[derive(Default)]
pub(crate) struct Uplink {
    booked: CachePadded<Booked>,
    /// `rushed_until_ns`, as of the last time that it was far off.
    noticed_ns: AtomicU64,
    /// Since when it has been.
    backed_up_at_ns: AtomicU64,
}

#[derive(Default)]
struct Booked {
    /// When the link will have carried all that was booked.
    carried_at_ns: AtomicU64,
    /// The same, for only what was sent without waiting for a turn.
    rushed_until_ns: AtomicU64,
    /// The sum of that.
    overtaken_ns: AtomicU64,
}

/// A place in the link's queue, for bytes that have not been sent.
#[derive(Clone, Copy)]
pub(crate) struct Turn {
    at: Time,
    overtaken_ns: u64,
}

impl Uplink {
    /// Books `time` on the link, behind all that has been booked.
    pub(crate) fn take_turn(&self, now: Time, time: Duration) -> Turn {
        let at = book(&self.booked.carried_at_ns, now, time);
        Turn { at, overtaken_ns: self.booked.overtaken_ns.load(Relaxed) }
    }

    /// When a turn comes, as things stand. What is sent meanwhile puts it off.
    pub(crate) fn time_of(&self, turn: Turn) -> Time {
        turn.at + Duration::from_nanos(self.booked.overtaken_ns.load(Relaxed) - turn.overtaken_ns)
    }

    /// Books `time` for what has been sent already.
    fn overtake(&self, now: Time, time: Duration) {
        self.booked.overtaken_ns.fetch_add(time.as_nanos() as u64, Relaxed);
        book(&self.booked.carried_at_ns, now, time);
        let start = book(&self.booked.rushed_until_ns, now, time);
        if start - now > NOTICED_AFTER
            && self.noticed_ns.swap((start + time).as_nanos(), Relaxed) < now.as_nanos()
        {
            self.backed_up_at_ns.store(now.as_nanos(), Relaxed);
        }
    }

    /// How long the link will be busy with what was sent without a turn.
    pub(crate) fn wait(&self, now: Time) -> Duration {
        Time::from_nanos(self.noticed_ns.load(Relaxed)) - now
    }

    /// For how long there has been a [wait](Self::wait), if there is one.
    pub(crate) fn backed_up_for(&self, now: Time) -> Duration {
        now - Time::from_nanos(self.backed_up_at_ns.load(Relaxed))
    }
}

/// Adds `time` to a clock that says when the link is next free. Returns when that time starts.
fn book(free_at_ns: &AtomicU64, now: Time, time: Duration) -> Time {
    let start = |at| now.max(Time::from_nanos(at));
    let extend = |at| Some((start(at) + time).as_nanos());
    let (Ok(before) | Err(before)) = free_at_ns.fetch_update(Relaxed, Relaxed, extend);
    start(before)
}

/// The bytes that one lane has sent and not yet booked.
#[derive(Default)]
pub(crate) struct Unbooked(usize);

impl Unbooked {
    pub(crate) fn add(&mut self, now: Time, bytes: usize, settings: &Settings, uplink: &Uplink) {
        self.0 += bytes;
        if self.0 >= UNBOOKED_BYTES_MAX {
            uplink.overtake(now, settings.wire_time(std::mem::take(&mut self.0) as u32));
        }
    }
}
