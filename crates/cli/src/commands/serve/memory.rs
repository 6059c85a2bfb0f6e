//! Keeps the process within three times its memory limit, and by default within its cgroup.

use std::ffi::c_long;

use mimalloc::sys::{mi_option_arena_purge_min_size, mi_option_purge_delay};

/// What a busy server takes with no keys, and the room for logs that even the smallest has.
const FIXED_BYTES: u64 = 80 << 20;
/// A cgroup that is too small for that still runs a server whose load is light.
const LEFT_BYTES_MIN: u64 = 24 << 20;
/// The allocator's smallest page. By default it gives back only whole huge pages, and the gaps that
/// small values leave between those are of no use to larger ones.
const PURGED_KIB_MIN: c_long = 64;

/// The limit for a process that is killed at `cgroup_bytes`. The rest is for logs, snapshots on
/// their way, and what the allocator keeps.
pub(super) fn limit_within(cgroup_bytes: u64) -> u64 {
    cgroup_bytes.saturating_sub(FIXED_BYTES).max(LEFT_BYTES_MIN.min(cgroup_bytes / 2)) / 3
}

/// Free memory is kept for a while, since it is slow to touch afresh. But writes can free a whole
/// small limit in the usual 4 s, so that is cut to a millisecond for each mebibyte.
pub(super) fn tune_allocator(limit_bytes: u64) {
    mimalloc::option_set(mi_option_arena_purge_min_size, PURGED_KIB_MIN);
    // The allocator waits for four times this.
    let delay_ms = c_long::try_from((limit_bytes >> 20).div_ceil(4)).unwrap_or(c_long::MAX);
    let usual_ms = mimalloc::option_get(mi_option_purge_delay);
    mimalloc::option_set(mi_option_purge_delay, delay_ms.max(10).min(usual_ms));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_default_limit_leaves_room_for_what_a_server_takes_without_keys() {
        assert_eq!(limit_within(290 << 20), 70 << 20);
        assert_eq!(limit_within(128 << 20), 16 << 20);
        assert_eq!(limit_within(48 << 20), 8 << 20);
    }
}
