//! A lane: a socket, the protocol state of the sessions that are steered to it, and a queue.

mod caller;
mod duties;
mod finish;
mod lazy;
mod piece;
mod queue;
mod server;
mod station;

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crossbeam_utils::CachePadded;
use oncue_proto::{Server, Time};
use oncue_sched::tuning::TAKE_OVER_AFTER;
use oncue_sync::atomic::{AtomicU32, AtomicU64};
use socket2::Socket;

pub(crate) use self::caller::{Command, HostCaller};
pub(crate) use self::duties::{Duties, Duty, Ended, Untold};
pub use self::finish::finish_at_once;
use self::lazy::LazyRequests;
pub use self::lazy::{MakeRequest, make_request};
pub(crate) use self::piece::Piece;
pub(crate) use self::queue::{Queue, Work};
pub(crate) use self::server::{JobEnd, JobNews};
pub(crate) use self::station::{Half, Station};
use crate::os::Emptied;

/// The serving half of a lane. Its calling half is in the `Dialer`, which clients keep alive.
pub(crate) struct Lane {
    pub(crate) socket: Socket,
    pub(crate) emptied: CachePadded<Emptied>,
    pub(crate) server: Station<Server>,
    pub(crate) queue: Queue,
    attended_at_ns: CachePadded<AtomicU64>,
    drops: AtomicU32,
}

impl Lane {
    pub(crate) fn new(socket: Socket, server: Server, services: usize, wait_max: Duration) -> Self {
        let (attended_at_ns, drops) = Default::default();
        Self {
            socket,
            emptied: Emptied::new().into(),
            server: Station::new(server),
            queue: Queue::new(services, wait_max),
            attended_at_ns,
            drops,
        }
    }

    /// Says that the lane is being looked after. Every other core reads this, so it is not
    /// written on every turn.
    pub(crate) fn note_attended(&self, now: Time) {
        if now - Time::from_nanos(self.attended_at_ns.load(Relaxed)) > TAKE_OVER_AFTER / 4 {
            self.attended_at_ns.store(now.as_nanos(), Relaxed);
        }
    }

    /// Offers the lane to whichever core looks at it next.
    pub(crate) fn note_left(&self) {
        self.attended_at_ns.store(0, Relaxed);
    }

    /// Claims one turn at a lane that has been left for `after`. True for one core at a time.
    pub(crate) fn take_over(&self, now: Time, after: Duration) -> bool {
        let claim = |at| (now - Time::from_nanos(at) > after).then_some(now.as_nanos());
        self.attended_at_ns.fetch_update(Relaxed, Relaxed, claim).is_ok()
    }

    /// Takes the kernel's running count of drops, and returns how many are new.
    pub(crate) fn note_drops(&self, total: u32) -> u32 {
        let advance = |seen: u32| (total.wrapping_sub(seen) as i32 > 0).then_some(total);
        self.drops
            .fetch_update(Relaxed, Relaxed, advance)
            .map_or(0, |seen| total.wrapping_sub(seen))
    }
}
