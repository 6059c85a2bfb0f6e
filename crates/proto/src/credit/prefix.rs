//! How much of a request is sent before any grant.

use std::time::Duration;

use crate::Settings;

/// A request this small is little more than its announcement, so holding it back saves nothing
/// and costs two sends.
const BARE_PREFIX_BYTES: u32 = 96;

/// How the unscheduled prefix is sized.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Prefix {
    /// Small enough for 500 senders at once, and smaller as the destination's queue grows.
    #[default]
    Adaptive,
    /// Always one full packet. There to compare with.
    Fixed,
}

crate::spelled!(Prefix { Adaptive => "adaptive", Fixed => "fixed" });

/// The prefix for a service whose next request would start in `start_in`.
pub fn prefix_budget(settings: &Settings, start_in: Duration) -> u32 {
    if settings.prefix == Prefix::Fixed {
        return settings.packet_prefix_bytes();
    }
    // Whole until the queue is a tenth of the longest wait, and bare from six tenths on.
    let pressure = start_in.div_duration_f32(settings.core_wait_max);
    let share = ((0.6 - pressure) * 2.0).clamp(0.0, 1.0);
    BARE_PREFIX_BYTES.max((settings.standing_prefix_bytes() as f32 * share) as u32)
}
