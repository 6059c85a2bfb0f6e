//! TCP as a datacenter sets it up. Linux's defaults are for the Internet.

use super::tool::IP;
use crate::error::Result;

/// Each belongs to one namespace. A kernel that lacks one is only slower.
const SETTINGS: &[(&str, &str)] = &[
    // A sender calls a service only every few milliseconds, which counts as idle.
    ("tcp_slow_start_after_idle", "0"),
    ("tcp_autocorking", "0"),
    ("tcp_wmem", "4096 262144 4194304"),
    ("tcp_rmem", "4096 524288 6291456"),
];

/// Nearly every message fits the first window. BBR, the default of some kernels, would pace it.
const ROUTE_OPTIONS: &str = "initcwnd 64 initrwnd 64 congctl cubic";

/// Applies to the calling thread's namespace, which must be a rig's own.
pub(super) fn tune() -> Result<()> {
    for (setting, value) in SETTINGS {
        let _ = std::fs::write(format!("/proc/sys/net/ipv4/{setting}"), value);
    }
    let routes = IP.run(&["route", "show"], "")?;
    let change = |route| format!("route change {route} {ROUTE_OPTIONS}\n");
    IP.batch(&routes.lines().map(change).collect::<String>())
}
