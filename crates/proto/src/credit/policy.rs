//! The grant policies. They decide; the server's lanes carry the decisions out.

use std::time::Duration;

use crate::Time;

/// How long a request lets other services go first although its own could start it.
const TAKES_TURNS_FOR: Duration = Duration::from_micros(600);

/// The lowest rank is granted first.
pub(crate) type Rank = u64;

/// When a service could start a request.
#[derive(Clone, Copy, Default)]
pub(crate) struct Outlook {
    /// If it were granted before all others.
    pub(crate) soonest: Duration,
    /// If it were granted after all that the service has waiting.
    pub(crate) latest: Duration,
    /// If it took its turn behind what all services have been granted. Zero while any is flooded.
    pub(crate) shared: Duration,
}

/// A request that wants a grant.
pub(crate) struct Candidate {
    pub(crate) announced_at: Time,
    pub(crate) missing_bytes: u32,
    /// Zero once worker time has been set aside for it.
    pub(crate) outlook: Outlook,
    /// When its last byte would land if it were granted now.
    pub(crate) whole_in: Duration,
}

/// Which requests are granted, and in what order. [`Grants`] names each.
pub(crate) trait Policy {
    /// Whether senders wait for grants at all.
    fn is_scheduled(&self) -> bool {
        true
    }

    /// Whether a request that cannot start soon is refused before its bytes are asked for.
    fn refuses_early(&self) -> bool;

    /// Where a request stands in line, or `None` if it is too soon to grant it.
    fn rank(&self, now: Time, candidate: &Candidate) -> Option<Rank>;
}

/// Soonest start first, and just in time for it.
struct Cpu;

impl Policy for Cpu {
    fn refuses_early(&self) -> bool {
        true
    }

    fn rank(&self, now: Time, candidate: &Candidate) -> Option<Rank> {
        // Requests that fit in their prefix need no grant, and could keep a queue just too long
        // for ever. So patience runs out with age.
        let age = now - candidate.announced_at;
        let Outlook { soonest, shared, .. } = candidate.outlook;
        // For a while it takes its turn among all services. Otherwise a host's whole queue would
        // fall on the one that is over its share, and be many times as long there.
        let start = if age < TAKES_TURNS_FOR { soonest.max(shared) } else { soonest };
        let is_time = start <= candidate.whole_in + age / 7;
        // A service that has announced a flood stands behind it, not in front of its neighbours.
        is_time.then(|| (candidate.announced_at + candidate.outlook.latest).as_nanos())
    }
}

/// Fewest missing bytes first, whatever the workers are doing.
struct Size {
    refuses_early: bool,
}

impl Policy for Size {
    fn refuses_early(&self) -> bool {
        self.refuses_early
    }

    fn rank(&self, _: Time, candidate: &Candidate) -> Option<Rank> {
        Some(candidate.missing_bytes.into())
    }
}

/// Everything is sent at once. Only repairs are ever granted.
struct Unscheduled;

impl Policy for Unscheduled {
    fn is_scheduled(&self) -> bool {
        false
    }

    fn refuses_early(&self) -> bool {
        false
    }

    fn rank(&self, _: Time, candidate: &Candidate) -> Option<Rank> {
        Some(candidate.announced_at.as_nanos())
    }
}

/// How a receiver ranks and times its grants. All but the default are there to compare with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Grants {
    /// First the request whose service can run it soonest, timed to land as a core frees up.
    #[default]
    Cpu,
    /// Shortest remaining first, with refusal only once a request is whole.
    Size,
    /// Shortest remaining first, with refusal at the announcement.
    SizeEarly,
    /// No grants: senders transmit everything at once.
    None,
}

crate::spelled!(Grants { Cpu => "cpu", Size => "size", SizeEarly => "size-early", None => "none" });

impl Grants {
    pub(crate) fn policy(self) -> &'static dyn Policy {
        match self {
            Self::Cpu => &Cpu,
            Self::Size => &Size { refuses_early: false },
            Self::SizeEarly => &Size { refuses_early: true },
            Self::None => &Unscheduled,
        }
    }
}
