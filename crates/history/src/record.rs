//! What a client sent and got back.

use serde::{Deserialize, Serialize};

/// One call. All times are on one clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// A client in the sense of the promises: a session, or a connection to a gateway.
    pub client: u32,
    /// Versions are comparable within a shard.
    pub shard: u32,
    /// The key within the shard.
    pub key: u64,
    /// Taken before the call. A client's writes to a key count as sent in this order.
    pub start_ns: u64,
    /// Taken after the outcome arrived.
    pub end_ns: u64,
    /// What was asked, and the outcome.
    pub event: Event,
}

/// What was asked, and the outcome. A read without an answer says nothing, and is not recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// A read from any safe replica.
    Read {
        /// The write that made the value, or 0 for the key's state before all writes.
        saw: u32,
        /// The value's version. Ignored when `saw` is 0.
        version: u64,
    },
    /// A read that must see everything that ended before it began.
    LinearizableRead {
        /// As in [`Event::Read`].
        saw: u32,
        /// As in [`Event::Read`].
        version: u64,
    },
    /// A write that always changes the value.
    Write {
        /// Above 0, and unique in the history.
        id: u32,
        /// Its outcome.
        ending: Ending,
    },
    /// The client took another's position after `start_ns`, and had observed it by `end_ns`.
    /// This covers all shards.
    Token {
        /// The client whose position it was.
        from: u32,
    },
}

/// The outcome of a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// It was acknowledged.
    Saved {
        /// The version that it made, or 0 if the acknowledgement does not say.
        version: u64,
    },
    /// It must never run.
    Busy,
    /// It may run once, also later.
    Timeout,
    /// No outcome came. That breaks a promise, and the write may have run.
    Never,
}

impl Record {
    /// The size of [`Record::to_bytes`].
    pub const BYTES: usize = 48;

    /// A fixed-size form, for passing millions of records between processes.
    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        let (tag, number, version) = match self.event {
            Event::Read { saw, version } => (0, saw, version),
            Event::LinearizableRead { saw, version } => (1, saw, version),
            Event::Token { from } => (2, from, 0),
            Event::Write { id, ending: Ending::Saved { version } } => (3, id, version),
            Event::Write { id, ending: Ending::Busy } => (4, id, 0),
            Event::Write { id, ending: Ending::Timeout } => (5, id, 0),
            Event::Write { id, ending: Ending::Never } => (6, id, 0),
        };
        let pair = |high: u32, low: u32| u64::from(high) << 32 | u64::from(low);
        let (who, what) = (pair(self.client, self.shard), pair(tag, number));
        let words = [who, self.key, self.start_ns, self.end_ns, what, version];
        words.map(u64::to_le_bytes).as_flattened().try_into().expect("six words")
    }

    /// The reverse of [`Record::to_bytes`], or `None` if the bytes did not come from it.
    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Option<Self> {
        let [who, key, start_ns, end_ns, what, version] =
            std::array::from_fn(|word| u64::from_le_bytes(bytes.as_chunks().0[word]));
        let number = what as u32;
        let event = match what >> 32 {
            0 => Event::Read { saw: number, version },
            1 => Event::LinearizableRead { saw: number, version },
            2 => Event::Token { from: number },
            3 => Event::Write { id: number, ending: Ending::Saved { version } },
            4 => Event::Write { id: number, ending: Ending::Busy },
            5 => Event::Write { id: number, ending: Ending::Timeout },
            6 => Event::Write { id: number, ending: Ending::Never },
            _ => return None,
        };
        Some(Self { client: (who >> 32) as u32, shard: who as u32, key, start_ns, end_ns, event })
    }

    pub(crate) fn place(&self) -> Place {
        (self.shard, self.key)
    }

    /// The write and the version that a read saw.
    pub(crate) fn seen(&self) -> Option<(u32, u64)> {
        match self.event {
            Event::Read { saw, version } | Event::LinearizableRead { saw, version } => {
                Some((saw, if saw == 0 { 0 } else { version }))
            }
            Event::Write { .. } | Event::Token { .. } => None,
        }
    }

    pub(crate) fn ending(&self) -> Option<Ending> {
        if let Event::Write { ending, .. } = self.event { Some(ending) } else { None }
    }
}

/// A shard and a key in it.
pub(crate) type Place = (u32, u64);
