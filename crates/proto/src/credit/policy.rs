//! The grant policies. They decide; the server's lanes carry the decisions out.

use crate::Time;

// The others are off by default. `None` spares a round trip, and had a median of 59 to 77 µs on
// `peak` against 80 to 109. Under `Size`, 98.8% of an incast's own calls were in time, against
// 96.9%. `SizeEarly` was ahead on `peak`, in runs too noisy to settle it. They are off because only
// `Cpu` protected a flood's neighbours, and held the SLO on `hot-cpu`. Turn them on only to
// compare. See journal/ranking.md.
/// How a receiver ranks and times its grants. All but the default are there to compare with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Grants {
    /// First the request whose service can run it soonest, timed to land as a core frees up.
    #[default]
    Cpu,
    /// Shortest remaining first, whatever the workers are doing, with refusal once it is whole.
    Size,
    /// The same, with refusal at the announcement.
    SizeEarly,
    /// No grants: senders transmit everything at once.
    None,
}

crate::spelled!(Grants { Cpu => "cpu", Size => "size", SizeEarly => "size-early", None => "none" });

/// The lowest rank is granted first.
pub(crate) type Rank = u64;

/// The classes of requests in the grant queue, in the order that they are granted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    /// It has had a grant, and wants the next.
    Continuing,
    /// It can still start promptly.
    Prompt,
    /// It is late already, and gets what the prompt ones leave. In a short flood, first come first
    /// served would make every call late.
    Deferred,
}

impl Grants {
    /// Whether senders wait for grants at all.
    pub(crate) fn is_scheduled(self) -> bool {
        self != Self::None
    }

    /// Whether the workers are asked before a request's bytes are.
    pub(crate) fn admits_early(self) -> bool {
        matches!(self, Self::Cpu | Self::SizeEarly)
    }

    /// Whether a request waits at its sender for a core. Otherwise it is granted or refused.
    pub(crate) fn waits_for_cores(self) -> bool {
        self == Self::Cpu
    }

    /// A request's place in the order. `start_at` is its predicted start behind all that its
    /// service has waiting, so a service that has announced a flood does not stand before its
    /// neighbours.
    pub(crate) fn rank(self, class: Class, start_at: Time, missing_bytes: u32) -> Rank {
        match self {
            Self::Size | Self::SizeEarly => missing_bytes.into(),
            Self::Cpu | Self::None => (class as u64) << 62 | start_at.as_nanos() >> 2,
        }
    }
}
