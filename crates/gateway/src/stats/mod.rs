//! This gateway's own counts, under memcached's names where it has them.

mod topics;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use oncue_cache::{Change, Edit, Reply};
use oncue_operate::metrics::Durations;

pub use self::topics::Topic;
use crate::step::Failure;

macro_rules! counters {
    ($($counter:ident $name:literal $help:literal)*) => {
        /// Each is an index into the counts.
        #[derive(Clone, Copy)]
        pub(crate) enum Counter { $($counter),* }

        /// The name that a client sees, and what it counts.
        const COUNTERS: &[(&str, &str)] = &[$(($name, $help)),*];
    };
}

counters! {
    TotalConnections "total_connections" "Connections that were served."
    RejectedConnections "rejected_connections" "Connections beyond the limit."
    CutOffConnections "idle_kicks" "Connections that were closed for holding memory."
    FailedHandshakes "ssl_handshake_errors" "TLS handshakes that failed or took too long."
    BytesRead "bytes_read" "Bytes of requests."
    BytesWritten "bytes_written" "Bytes of replies."
    KeysAsked "cmd_get" "Keys that were asked for."
    Stores "cmd_set" "Requests to store a value."
    Touches "cmd_touch" "Requests only to change an expiry."
    Flushes "cmd_flush" "Requests to flush."
    Hits "get_hits" "Keys that a read found."
    Misses "get_misses" "Keys that a read did not find."
    DeleteHits "delete_hits" "Keys that were deleted."
    DeleteMisses "delete_misses" "Keys that a delete did not find."
    IncrementHits "incr_hits" "Counters that were raised."
    IncrementMisses "incr_misses" "Keys that an increment did not find."
    DecrementHits "decr_hits" "Counters that were lowered."
    DecrementMisses "decr_misses" "Keys that a decrement did not find."
    SwapHits "cas_hits" "Values that a cas replaced."
    SwapMisses "cas_misses" "Keys that a cas did not find."
    SwapConflicts "cas_badval" "Values of which a cas named another version."
    TouchHits "touch_hits" "Keys that were touched."
    TouchMisses "touch_misses" "Keys that a touch did not find."
    Busy "failed_busy" "Requests that were refused, and have not run."
    Timeouts "failed_timeout" "Requests that timed out, and may have run."
    UnreportedFailures "failed_noreply" "Requests with noreply that failed."
    OutOfMemory "failed_out_of_memory" "Requests for which the gateway or the cache had no memory."
}

/// The kinds of write that memcached counts apart.
#[derive(Clone, Copy)]
pub(crate) enum Kind {
    Store,
    Swap,
    Delete,
    Increment,
    Decrement,
    Touch,
    Other,
}

impl Kind {
    pub(crate) fn of(change: &Change) -> Self {
        match change {
            Change::Set(_) | Change::Add(_) | Change::Replace(_) => Self::Store,
            Change::Append(_) | Change::Prepend(_) => Self::Store,
            Change::Cas(..) => Self::Swap,
            Change::Delete => Self::Delete,
            Change::Increment(_) => Self::Increment,
            Change::Decrement(_) => Self::Decrement,
            Change::Touch(_) => Self::Touch,
            Change::Conditional(change) => match change.edit {
                Edit::Append(_) | Edit::Prepend(_) => Self::Store,
                Edit::Refill(_) => Self::Swap,
                Edit::Delete | Edit::Invalidate { .. } => Self::Delete,
                Edit::Count { is_down: false, .. } => Self::Increment,
                Edit::Count { is_down: true, .. } => Self::Decrement,
                _ => Self::Other,
            },
            _ => Self::Other,
        }
    }
}

pub(crate) struct Stats {
    started: Instant,
    open_connections: AtomicU64,
    counts: [AtomicU64; COUNTERS.len()],
    /// Both run from the start of a request until its reply is made.
    pub(crate) read_times: Durations,
    pub(crate) write_times: Durations,
}

pub(crate) fn unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

impl Stats {
    pub(crate) fn new() -> Stats {
        let (open_connections, counts, read_times, write_times) = Default::default();
        Stats { started: Instant::now(), open_connections, counts, read_times, write_times }
    }

    pub(crate) fn add(&self, counter: Counter, amount: usize) {
        if amount > 0 {
            self.counts[counter as usize].fetch_add(amount as u64, Relaxed);
        }
    }

    pub(crate) fn count_failure(&self, failure: &Failure) {
        match failure {
            Failure::Busy => self.add(Counter::Busy, 1),
            Failure::Timeout => self.add(Counter::Timeouts, 1),
            Failure::OutOfMemory | Failure::CacheFull => self.add(Counter::OutOfMemory, 1),
            Failure::Error(_) => {}
        }
    }

    pub(crate) fn failures(&self) -> u64 {
        [Counter::Busy, Counter::Timeouts]
            .map(|it| self.counts[it as usize].load(Relaxed))
            .iter()
            .sum()
    }

    pub(crate) fn count_write(&self, kind: Kind) {
        match kind {
            Kind::Store | Kind::Swap => self.add(Counter::Stores, 1),
            Kind::Touch => self.add(Counter::Touches, 1),
            _ => {}
        }
    }

    pub(crate) fn count_written(&self, kind: Kind, reply: Reply) {
        let (hit, miss) = match kind {
            Kind::Store | Kind::Other => return,
            Kind::Swap if reply == Reply::Exists => return self.add(Counter::SwapConflicts, 1),
            Kind::Swap => (Counter::SwapHits, Counter::SwapMisses),
            Kind::Delete => (Counter::DeleteHits, Counter::DeleteMisses),
            Kind::Increment => (Counter::IncrementHits, Counter::IncrementMisses),
            Kind::Decrement => (Counter::DecrementHits, Counter::DecrementMisses),
            Kind::Touch => (Counter::TouchHits, Counter::TouchMisses),
        };
        match reply {
            Reply::NotFound | Reply::Counted { is_new: true, .. } => self.add(miss, 1),
            Reply::Exists | Reply::NotANumber => {}
            _ => self.add(hit, 1),
        }
    }

    pub(crate) fn connection_opened(&self) {
        self.open_connections.fetch_add(1, Relaxed);
        self.add(Counter::TotalConnections, 1);
    }

    pub(crate) fn connection_closed(&self) {
        self.open_connections.fetch_sub(1, Relaxed);
    }

    pub(crate) fn counts(&self) -> impl Iterator<Item = Figure> {
        let counts = COUNTERS.iter().zip(&self.counts);
        counts.map(|(&(name, help), count)| (name, help, count.load(Relaxed)))
    }
}

/// Its name, what it means and its value.
pub(crate) type Figure = (&'static str, &'static str, u64);

/// The figures that can also fall.
pub(crate) fn levels(shared: &crate::Shared) -> [Figure; 6] {
    let open = shared.stats.open_connections.load(Relaxed) as usize;
    [
        ("curr_connections", "Connections that are open.", open),
        ("max_connections", "The limit on those.", shared.connections_max),
        ("buffer_bytes", "What connections have borrowed from the pool.", shared.pool.lent_bytes()),
        ("max_buffer_bytes", "The size of the pool.", shared.pool.bytes_max()),
        ("pending_noreply", "Writes with noreply that are under way.", shared.background.writes()),
        (
            "write_window_bytes",
            "What long pipelines may have under way.",
            shared.window.limit_bytes(),
        ),
    ]
    .map(|(name, help, value)| (name, help, value as u64))
}
