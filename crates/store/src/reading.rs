//! A client's half of a read: what a response means, and where to ask next.

use std::borrow::Cow;
use std::time::Duration;

use zerocopy::FromBytes;

use crate::wire::{
    Again, ELSEWHERE, FOUND, FOUND_START, GetRequest, GetResponse, MISSING, NO_RANK, OTHERS_MAX,
    Place, VOUCHED,
};

/// How long a client waits when a read or a write has to pause for an election.
pub const PAUSE: Duration = Duration::from_millis(1);

/// Two further calls reach the leader, which is never behind. Later ones wait for an election.
const CALLS_WITHOUT_PAUSE: u32 = 3;
/// A read that has had so many is waiting out a fault, so each further pause is longer.
const PROMPT_CALLS: u32 = 8;

/// Which of a shard's replicas a call may go to, by rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// Whichever the transport prefers. Only this one may be a read copy.
    Any,
    /// This one.
    Only(usize),
    /// This one first. If it is silent then any other, since it may have died.
    First(usize),
    /// Any other.
    AllBut(usize),
}

impl Target {
    /// Any replica that votes.
    pub const VOTERS: Self = Self::AllBut(NO_RANK as usize);

    /// One bit for each rank, in a shard of this many `replicas`. Some bit is always set.
    pub fn ranks(self, replicas: usize) -> usize {
        let all = (1 << replicas) - 1;
        match self {
            Self::Only(rank) if rank < replicas => 1 << rank,
            Self::AllBut(rank) if rank < replicas && all > 1 => all ^ (1 << rank),
            _ => all,
        }
    }

    /// The rank at which the call should start, if that matters.
    pub fn preferred(self) -> Option<usize> {
        if let Self::First(rank) = self { Some(rank) } else { None }
    }
}

/// Whether a response is from a read copy, or a server that has none, which could not answer.
#[inline]
pub fn is_passed_on(header: &GetResponse, rest: &[u8]) -> bool {
    header.verdict == ELSEWHERE && Again::ref_from_prefix(rest).is_ok_and(|it| it.0.rank == NO_RANK)
}

/// How far a read has come. The default is every read's first call, so that needs no memory.
#[derive(Debug, Default)]
pub struct Reading {
    earlier_calls: u32,
    /// The version and the start of the value whose rest this call fetches.
    start: Option<(u64, Vec<u8>)>,
    vouched: Option<Place>,
}

/// What follows from a response.
#[derive(Debug)]
pub enum Heard<'a> {
    /// The read is over: there is no such key.
    Missing,
    /// The read is over, with this value. Its flags and its version are in the header.
    Found(Cow<'a, [u8]>),
    /// It takes another call.
    Again(NextCall<'a>),
    /// It has had all its prompt calls. This one is to follow a [longer pause](Reading::pause).
    Busy(NextCall<'a>),
}

/// A read's next call.
#[derive(Debug)]
pub struct NextCall<'a> {
    /// Where it goes.
    pub target: Target,
    /// What it starts with.
    pub request: GetRequest,
    /// What follows that.
    pub key: &'a [u8],
    /// What the replica has just vouched for, besides what the request had `seen`.
    pub vouched: &'a [Place],
    /// Whether it should wait for a [`PAUSE`] first.
    pub needs_pause: bool,
    /// What hears its response.
    pub reading: Reading,
}

impl Reading {
    /// A position that is known to cover all that its caller had seen when it began. It needs no
    /// more checks then, or a caller that keeps taking tokens would never be answered.
    pub fn vouched(&self) -> Option<Place> {
        self.vouched
    }

    /// Takes a response, as its `header` and the `rest`, and returns `None` if that is malformed.
    /// `has_moved` is given what a replica says of where the shard is, and says if that is news.
    #[inline]
    pub fn hear<'a>(
        &self,
        header: &GetResponse,
        rest: &'a [u8],
        has_moved: impl FnOnce(&[u8]) -> bool,
    ) -> Option<Heard<'a>> {
        match header.verdict {
            MISSING => return Some(Heard::Missing),
            FOUND => return Some(Heard::Found(rest.into())),
            _ => {}
        }
        let (again, rest) = Again::read_from_prefix(rest).ok()?;
        let (key, part) = rest.split_at_checked(again.key_bytes.into())?;
        let here = Target::First(again.rank.into());
        let (target, start) = match (header.verdict, &self.start) {
            (ELSEWHERE, _) if has_moved(part) => (Target::Any, None),
            (ELSEWHERE, _) => (self.elsewhere(&again), None),
            (VOUCHED, _) => (here, None),
            (FOUND_START, _) => (here, Some((header.cas.get(), part.to_vec()))),
            (_, Some((cas, start))) if *cas == header.cas.get() => {
                return Some(Heard::Found([start, part].concat().into()));
            }
            // The value changed between its two parts.
            _ => (here, None),
        };
        let earlier_calls = self.earlier_calls + u32::from(header.verdict != VOUCHED);
        let request = GetRequest { wants_rest: start.is_some().into(), ..again.request };
        let needs_pause = earlier_calls >= CALLS_WITHOUT_PAUSE && start.is_none();
        let (covering, vouched) = match header.verdict {
            VOUCHED => {
                let vouched = <[Place]>::ref_from_bytes(part).ok()?;
                ((vouched.len() < OTHERS_MAX).then_some(request.seen), vouched)
            }
            _ => (self.vouched, &[][..]),
        };
        let reading = Self { earlier_calls, start, vouched: covering };
        let next = NextCall { target, request, key, vouched, needs_pause, reading };
        let is_busy = earlier_calls >= PROMPT_CALLS && needs_pause && header.verdict != VOUCHED;
        Some(if is_busy { Heard::Busy(next) } else { Heard::Again(next) })
    }

    /// How long its call waits after [`Heard::Busy`], unless the read is to end as `Busy` now.
    /// The pauses grow, so that a lasting fault is not made much worse.
    pub fn pause(&self, time_left: Duration) -> Option<Duration> {
        let pause = PAUSE * (1 + self.earlier_calls.saturating_sub(PROMPT_CALLS));
        // A call with little time would turn a `Busy` into a `Timeout`.
        (3 * pause <= time_left).then_some(pause)
    }

    /// The others are tried first, since the transport knows which of them is alive. A follower
    /// goes on naming a dead leader until the election, so no call is tied to the leader.
    fn elsewhere(&self, again: &Again) -> Target {
        if self.earlier_calls > 0 && again.leader != NO_RANK && again.leader != again.rank {
            Target::First(again.leader.into())
        } else {
            Target::AllBut(again.rank.into())
        }
    }
}
