//! All that a host says of itself.

use std::time::Duration;

use nix::time::ClockId;
use oncue::{Host, Stats};
use serde::{Deserialize, Serialize};

use crate::metrics::Page;

/// The body of `/stats`. `/metrics` is made from the same.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// What `oncue top` calls the host.
    pub name: String,
    /// When this was made, on the host's monotonic clock.
    pub at_ns: u64,
    /// Whether it has been told to stop.
    pub is_draining: bool,
    /// Why else it is not ready, if it is not.
    pub problem: Option<String>,
    /// The fingerprints of its secret's keys.
    pub secret_keys: Vec<String>,
    /// What its process has taken of the machine.
    pub process: Usage,
    /// Its own figures.
    pub host: Stats,
}

/// What a process has taken of the machine. What the kernel will not tell is zero.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// The CPU time of all its threads so far.
    pub cpu_ns: u64,
    /// Resident memory now.
    pub resident_bytes: u64,
    /// The most that it has been.
    pub resident_bytes_max: u64,
}

impl Report {
    /// That of a host which is ready.
    pub fn of(name: &str, host: &Host) -> Self {
        Self {
            name: name.into(),
            at_ns: oncue::now().as_nanos(),
            is_draining: false,
            problem: None,
            secret_keys: host.config().secret.fingerprints(),
            process: Usage::now(),
            host: host.stats(),
        }
    }

    /// The same for Prometheus.
    pub fn metrics(&self) -> Page {
        let mut page = Page::of(&self.host);
        let version = [("version", env!("CARGO_PKG_VERSION"))];
        page.gauge("build_info", "The version that is running.", &version, 1.0);
        page.gauge("draining", "1 once it has been told to stop.", &[], self.is_draining.into());
        let help = "The fingerprints of the secret's keys. The first one seals.";
        page.gauge("secret_info", help, &[("keys", &self.secret_keys.join(" "))], 1.0);
        let help = "The process's resident memory.";
        page.gauge("resident_memory_bytes", help, &[], self.process.resident_bytes as f64);
        let help = "The CPU time of all the process's threads.";
        page.counter("process_cpu_seconds", help, &[], self.process.cpu_ns as f64 / 1e9);
        let help = "Log lines that were dropped, since standard error did not take them.";
        page.counter("log_lines_dropped", help, &[], oncue_log::dropped_lines() as f64);
        page
    }
}

impl Usage {
    fn now() -> Self {
        let cpu = ClockId::CLOCK_PROCESS_CPUTIME_ID.now().map(Duration::from).unwrap_or_default();
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let bytes = |field: &str| {
            let line = status.lines().find_map(|line| line.strip_prefix(field));
            let kibibytes = line.and_then(|line| line.split_whitespace().next()?.parse().ok());
            kibibytes.unwrap_or(0u64) << 10
        };
        let (resident_bytes, resident_bytes_max) = (bytes("VmRSS:"), bytes("VmHWM:"));
        Self { cpu_ns: cpu.as_nanos() as u64, resident_bytes, resident_bytes_max }
    }
}
