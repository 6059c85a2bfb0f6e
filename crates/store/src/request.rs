//! What passes between a client's [`Writer`](crate::Writer) and a replica.

use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::codec::{encode_onto, take};
use crate::{Change, Malformed, Origins, RETRY_TIME, Reply, Seen, Sighting, Waits, Write, encode};

/// The most writes in one request.
pub(crate) const REQUEST_WRITES_MAX: usize = 128;
/// How far past the last request time that it heard a client sets a request's expiry.
pub(crate) const REQUEST_LIFE_MS: u64 = 3_000;
/// The same for a [shared](crate::Writer::shared) writer, whose retries last longer.
pub(crate) const SHARED_LIFE_MS: u64 = REQUEST_LIFE_MS + RETRY_TIME.as_millis() as u64;
/// A client may also write under the next few numbers after its own, and has so many in all.
pub(crate) const CLIENT_NAMES_MAX: usize = 4;
/// A write that is less late than this is as prompt as one whose client waits for the reply.
pub const PROMPT_TIME: Duration = Duration::from_millis(40);

/// Writes of one client to one shard, which run together, in order, at most once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteRequest {
    /// Random, and never used by another client. With `sequence`, the request ID.
    pub client: u128,
    /// Rises with each request of the client, and may have gaps.
    pub sequence: u64,
    /// The request time after which the request never runs. The same in every retry, and never less
    /// than that of an earlier request of the client's that may still arrive: so the shard may
    /// forget the client once this time has passed.
    pub expires_ms: u64,
    /// The writes.
    pub writes: Vec<Write>,
}

/// What an attempt says of a flush that is due at a set moment.
///
/// Its client cannot know how long the network will hold the attempt. So the leader first gives a
/// *stamp*, which is its log time, and an attempt that has that is no older.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlushWait {
    /// How long ago it can have been due when the attempt left, if it can.
    pub overdue: Option<Duration>,
    /// An earlier attempt got no answer, so it is not prompt however little it is overdue.
    pub is_repeated: bool,
    /// From the last [`Refusal::Unstamped`].
    pub stamp_ms: Option<u64>,
    /// How many stamps in a row were too old by the time that they came back.
    pub stale_stamps: u32,
    /// How long its first stamp took to fetch.
    pub round_trip: Duration,
}

impl FlushWait {
    /// The most that its attempt's way can have taken, unless that is too long. A path that is
    /// always slow is allowed more, or its flush would hold up its shard's writes for a minute.
    pub(crate) fn way(self, time_ms: u64) -> Option<Duration> {
        let way = Duration::from_millis(time_ms.checked_sub(self.stamp_ms?)?);
        (way < PROMPT_TIME * self.stale_stamps.max(1)).then_some(way)
    }

    /// Whether it has met no fault, if its attempt took `way`. It is allowed three round trips:
    /// that of the request ahead of it, its stamp's and its own. One that was held up says nothing
    /// of the path, so the shorter of the two that were measured stands for each.
    pub(crate) fn is_prompt(self, way: Duration) -> bool {
        let allowed = PROMPT_TIME + 3 * self.round_trip.min(way).min(PROMPT_TIME);
        !self.is_repeated && self.overdue.is_none_or(|it| it.saturating_add(way) < allowed)
    }
}

/// What an attempt says besides its request.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Delays {
    /// Set if its writes are dated. Only a cluster of format 13 or later may be sent or log that.
    pub writes: Option<Waits>,
    /// Set if a proxy has sent it, and may take the cluster to be of format 14 or later.
    pub origins: Option<Origins>,
    /// Set if it has a flush that can be late.
    pub flush: Option<FlushWait>,
}

/// Comes before an attempt's [`Waits`]. No [`FlushWait`] begins with it.
const WAITS_TAG: u8 = 2;
/// The same for its [`Origins`], which come next.
const ORIGINS_TAG: u8 = 3;

impl WriteRequest {
    /// Encodes one attempt at it.
    pub fn encode_attempt(&self, delays: &Delays) -> Vec<u8> {
        let mut bytes = match &delays.writes {
            Some(waits) => encode(&(self, WAITS_TAG, waits)),
            None => encode(self),
        };
        delays.origins.iter().for_each(|origins| encode_onto(&(ORIGINS_TAG, origins), &mut bytes));
        delays.flush.iter().for_each(|wait| encode_onto(wait, &mut bytes));
        bytes
    }

    /// The reverse of [`Self::encode_attempt`].
    pub fn decode_attempt(mut bytes: &[u8]) -> Result<(Self, Delays), Malformed> {
        let request = take(&mut bytes)?;
        let writes = take_if_tagged(WAITS_TAG, &mut bytes)?;
        let origins = take_if_tagged(ORIGINS_TAG, &mut bytes)?;
        let flush = (!bytes.is_empty()).then(|| take(&mut bytes)).transpose()?;
        Ok((request, Delays { writes, origins, flush }))
    }

    /// Fails if it has a flush, or a write that would pass the quota. That is first made a request
    /// of its own, so that it fails alone.
    pub fn refuse_flushes(self) -> Result<Self, Refusal> {
        let is_refused = |it: &Write| matches!(it.change, Change::FlushAll(_) | Change::Restore(_));
        match self.writes.iter().position(is_refused) {
            None => Ok(self),
            Some(_) if self.writes.len() == 1 => Err(Refusal::Denied),
            Some(before) => Err(Refusal::TooHeavy(before.max(1))),
        }
    }
}

fn take_if_tagged<T: DeserializeOwned>(tag: u8, bytes: &mut &[u8]) -> Result<Option<T>, Malformed> {
    let is_there = bytes.first() == Some(&tag);
    is_there.then(|| take::<(u8, T)>(bytes).map(|(_, value)| value)).transpose()
}

/// How far a shard's log has come. It is of committed entries, so it never falls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// A [`View`](crate::View) at or past this position shows everything that came before.
    pub position: u64,
    /// Of the log up to there.
    pub fingerprint: u64,
    /// The shard's request time, which hardly moves while the shard is idle or down.
    pub time_ms: u64,
}

impl Progress {
    /// What a client has seen once it is told this.
    pub fn seen(self) -> Seen {
        Seen { position: self.position, fingerprint: self.fingerprint }
    }
}

/// A replica's answer to one attempt at a request, or to a read barrier.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// It is saved on a majority; here is a reply for each write. A barrier has none.
    Done(Vec<Reply>, Progress),
    /// This attempt has not run and never will.
    Refused(Refusal),
    /// The replica lost the lead with this attempt in its log. It may yet run.
    Unknown,
    /// As `Refused`, for an attempt that has [`Origins`] and is to be sent again.
    Sighted(Refusal, Sighting),
}

impl Answer {
    /// Why the attempt has not run, if it is refused.
    pub fn refusal(&self) -> Option<Refusal> {
        match *self {
            Self::Refused(refusal) | Self::Sighted(refusal, _) => Some(refusal),
            Self::Done(..) | Self::Unknown => None,
        }
    }
}

/// Why an attempt was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// Ask another replica: this one, if it knows which.
    NotLeader(Option<usize>),
    /// The request's expiry has passed or is too near.
    Expired {
        /// The request time to count the next expiry from.
        time_ms: u64,
    },
    /// Too much is waiting, or the lead is changing hands. Try again soon.
    Overloaded,
    /// Running all the writes at once would hold up every other client. Send only this many.
    TooHeavy(usize),
    /// A disk is full, or the write depends on a value that a flush has left in doubt.
    NoRoom,
    /// The request breaks a limit, or a later one of the same client has run.
    Invalid,
    /// It could not have been saved before this attempt's deadline. One with more time may be.
    Late,
    /// The shard has long had more writes than it can save. Stay away for a while.
    Shed,
    /// The client has seen something that this log does not have, or that is too old to check.
    OtherHistory,
    /// A memory limit or a quota is reached.
    NoMemory,
    /// It is a flush or a restore, and its client may only write.
    Denied,
    /// Its flush is overdue, and could erase what another client has stored since it was due.
    Overtaken,
    /// Its [`Delays`] rest on no stamp, or on one that is too far off. Send it again at once.
    Unstamped {
        /// The stamp to send.
        stamp_ms: u64,
    },
    /// [`Refusal::Expired`], as a leader says it of a dated attempt. So a probe brings a stamp.
    ExpiredAt {
        /// As in that refusal.
        time_ms: u64,
        /// As in [`Refusal::Unstamped`].
        stamp_ms: u64,
    },
}
