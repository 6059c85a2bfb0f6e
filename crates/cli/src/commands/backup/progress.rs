//! How far a backup or a restore has come, and how fast it may go.

use std::fmt;
use std::time::{Duration, Instant, SystemTime};

use oncue_cache::key_overhead_bytes;

use super::archive::Saved;

const INTERVAL: Duration = Duration::from_secs(2);
/// A pause earns no more than this of going faster.
const BURST: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Default)]
pub(super) struct Amount {
    pub(super) keys: u64,
    pub(super) bytes: u64,
    /// What they count for in a quota.
    pub(super) memory_bytes: u64,
}

impl Amount {
    pub(super) fn of(keys: &[Saved]) -> Self {
        let bytes: u64 = keys.iter().map(|it| (it.key.len() + it.value.len()) as u64).sum();
        let overhead = |it: &Saved| key_overhead_bytes(it.flags != 0, it.expires_unix_ms.is_some());
        let memory_bytes = bytes + keys.iter().map(overhead).sum::<u64>();
        Self { keys: keys.len() as u64, bytes, memory_bytes }
    }

    pub(super) fn add(&mut self, more: Self) {
        (self.keys, self.bytes) = (self.keys + more.keys, self.bytes + more.bytes);
        self.memory_bytes += more.memory_bytes;
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} keys ({:.1} MiB)", self.keys, self.bytes as f64 / f64::from(1 << 20))
    }
}

pub(super) struct Progress {
    pub(super) done: Amount,
    shown_at: Instant,
}

impl Progress {
    pub(super) fn new() -> Self {
        Self { done: Amount::default(), shown_at: Instant::now() }
    }

    /// Now and then it prints what is done, with `remark`.
    pub(super) fn add(&mut self, more: Amount, remark: impl fmt::Display) {
        self.done.add(more);
        if self.shown_at.elapsed() >= INTERVAL {
            oncue_log::say!("{}{remark}", self.done);
            self.shown_at = Instant::now();
        }
    }
}

/// Keeps a stream of keys to a rate.
pub(super) struct Pace {
    bytes_per_second: f64,
    /// What a key counts for besides its bytes, since each costs the servers some work.
    key_bytes: u64,
    due_at: Instant,
}

impl Pace {
    pub(super) fn new(mib_per_second: u32, key_bytes: u64) -> Self {
        let bytes_per_second = f64::from(mib_per_second) * f64::from(1 << 20);
        Self { bytes_per_second, key_bytes, due_at: Instant::now() }
    }

    pub(super) fn wait_after(&mut self, Amount { keys, bytes, .. }: Amount) {
        let seconds = (bytes + keys * self.key_bytes) as f64 / self.bytes_per_second;
        self.due_at = self.due_at.max(Instant::now() - BURST) + Duration::from_secs_f64(seconds);
        std::thread::sleep(self.due_at.saturating_duration_since(Instant::now()));
    }
}

pub(super) fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
