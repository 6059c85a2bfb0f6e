//! What `stats` shows: this gateway's own counts, under memcached's names where it has them.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use crate::reply::VERSION;
use crate::step::Failure;

/// Each is an index into the counts. `NAMES` gives the name that a client sees.
#[derive(Clone, Copy)]
pub(crate) enum Counter {
    OpenConnections,
    TotalConnections,
    RejectedConnections,
    KeysAsked,
    Hits,
    Misses,
    Writes,
    Flushes,
    Busy,
    Timeouts,
    UnreportedFailures,
    OutOfMemory,
    CutOffConnections,
}

const NAMES: [(Counter, &str); 13] = [
    (Counter::OpenConnections, "curr_connections"),
    (Counter::TotalConnections, "total_connections"),
    (Counter::RejectedConnections, "rejected_connections"),
    (Counter::KeysAsked, "cmd_get"),
    (Counter::Hits, "get_hits"),
    (Counter::Misses, "get_misses"),
    (Counter::Writes, "cmd_set"),
    (Counter::Flushes, "cmd_flush"),
    (Counter::Busy, "failed_busy"),
    (Counter::Timeouts, "failed_timeout"),
    (Counter::UnreportedFailures, "failed_noreply"),
    (Counter::OutOfMemory, "failed_out_of_memory"),
    (Counter::CutOffConnections, "idle_kicks"),
];

pub(crate) struct Stats {
    started: Instant,
    connections_max: usize,
    counts: [AtomicU64; NAMES.len()],
}

pub(crate) fn unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

impl Stats {
    pub(crate) fn new(connections_max: usize) -> Stats {
        Stats { started: Instant::now(), connections_max, counts: Default::default() }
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
            Failure::OutOfMemory => self.add(Counter::OutOfMemory, 1),
            Failure::Error(_) => {}
        }
    }

    pub(crate) fn connection_closed(&self) {
        self.counts[Counter::OpenConnections as usize].fetch_sub(1, Relaxed);
    }

    /// The whole reply, but for its last line end.
    pub(crate) fn report(
        &self,
        buffer_bytes: usize,
        pending_writes: usize,
        window_bytes: usize,
    ) -> String {
        let facts = [
            ("pid", std::process::id().into()),
            ("uptime", self.started.elapsed().as_secs()),
            ("time", unix_time().as_secs()),
            ("max_connections", self.connections_max as u64),
            ("buffer_bytes", buffer_bytes as u64),
            ("write_window_bytes", window_bytes as u64),
            ("pending_noreply", pending_writes as u64),
        ];
        let counts =
            NAMES.map(|(counter, name)| (name, self.counts[counter as usize].load(Relaxed)));
        let lines =
            facts.iter().chain(&counts).map(|(name, value)| format!("STAT {name} {value}\r\n"));
        format!("STAT version {VERSION}\r\n{}END", lines.collect::<String>())
    }
}
