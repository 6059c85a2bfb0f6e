//! What this process has taken of the machine.

use std::time::Duration;

use nix::time::ClockId;
use serde::{Deserialize, Serialize};

use crate::process::memory_bytes;

/// What this process has taken of the machine, all its threads included.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct OwnUsage {
    /// CPU time so far.
    pub cpu_ns: u64,
    /// Resident memory now.
    pub resident_bytes: u64,
    /// The most that it has been.
    pub resident_bytes_max: u64,
}

impl OwnUsage {
    /// What the kernel will not tell is zero.
    pub fn now() -> Self {
        let cpu = ClockId::CLOCK_PROCESS_CPUTIME_ID.now().map(Duration::from).unwrap_or_default();
        let memory = |field| memory_bytes(std::process::id(), field).unwrap_or(0);
        Self {
            cpu_ns: cpu.as_nanos() as u64,
            resident_bytes: memory("VmRSS:"),
            resident_bytes_max: memory("VmHWM:"),
        }
    }
}
