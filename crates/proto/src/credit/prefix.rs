//! How much of a request is sent before any grant.

use std::time::Duration;

use rand::Rng;

use crate::Settings;
use crate::settings::ANNOUNCEMENT_WIRE_BYTES;

/// How the unscheduled prefix is sized.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Prefix {
    /// Small enough for 500 senders at once, and smaller as the destination's queue grows.
    #[default]
    Adaptive,
    // Off by default. It spares a grant for requests of up to a packet, and once did better for an
    // incast's neighbours, on older code and a noisy host. It is off because 500 senders then send
    // 750 KB, which overflows the port. Turn it on only to compare. See journal/prefix.md.
    /// Always one full packet. There to compare with.
    Fixed,
}

crate::spelled!(Prefix { Adaptive => "adaptive", Fixed => "fixed" });

/// The prefix for a service whose next request would start in `start_in`.
pub fn prefix_budget(settings: &Settings, start_in: Duration) -> u32 {
    match settings.prefix {
        Prefix::Fixed => settings.packet_prefix_bytes(),
        Prefix::Adaptive => {
            let share = 1.0 - start_in.div_duration_f32(settings.core_wait_max);
            // Holding back less than the announcement itself takes would save nothing.
            ((settings.standing_prefix_bytes() as f32 * share) as u32)
                .max(ANNOUNCEMENT_WIRE_BYTES as u32)
        }
    }
}

/// The prefix of a write of `size` bytes, which is over its `budget`.
///
/// A part of a request saves it no round trip, and a write has the least time to spare for one. So
/// one of a few prefixes goes whole with the chance `budget / size`, and otherwise sends nothing.
/// Many writers together then send no more than their budgets. See `journal/prefix.md`.
pub(crate) fn draw_write_prefix(
    settings: &Settings,
    (size, budget): (u32, u32),
    random: &mut impl Rng,
) -> u32 {
    if size > settings.whole_write_bytes_max() || settings.prefix == Prefix::Fixed {
        return budget;
    }
    if random.random_ratio(budget, size) { size } else { 0 }
}
