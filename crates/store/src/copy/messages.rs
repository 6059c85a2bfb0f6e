//! What the holders of copies and the voters say to each other, from format 13 on.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Epoch;

/// A pull is a list of these, and its answer a [`Pulled`] for each.
#[derive(Serialize, Deserialize)]
pub(super) struct Want {
    pub(super) shard_id: u64,
    /// The index of the last entry that the copy has, unless it has none.
    pub(super) after: Option<u64>,
    /// The keys that it has been read for, if its shard evicts.
    pub(super) hits: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Pulled<'a> {
    /// There is no voter here that answers reads.
    Refused,
    /// Its feed was being added to, or its server's [`Ration`](super::Ration) is used up.
    Later,
    /// It no longer has the entry that follows the copy's.
    Trimmed(Head),
    /// Some or all of the entries between the copy's last and the head.
    Entries(Head, #[serde(borrow)] Vec<FedEntry<'a>>),
}

#[derive(Serialize, Deserialize)]
pub(super) struct FedEntry<'a> {
    pub(super) term: u64,
    #[serde(with = "serde_bytes")]
    pub(super) data: &'a [u8],
}

/// The last entry that a voter has applied, and all else that a view of it needs.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Head {
    pub(super) epoch: Epoch,
    pub(super) index: u64,
    /// Of the log up to there.
    pub(super) hash: u64,
    pub(super) roster_version: u32,
    /// How far log time is past that entry's.
    pub(super) lateness_ms: u64,
    /// For how much longer the voter answers reads, if it hears nothing more.
    pub(super) lease: Duration,
    /// What its keys take.
    pub(super) memory_bytes: u64,
    pub(super) is_volatile: bool,
}

/// A record that asks for a part of a snapshot. The last part may be asked for again.
#[derive(Serialize, Deserialize)]
pub(super) struct WantPart {
    pub(super) shard_id: u64,
    pub(super) fill_id: u64,
    /// Counts from 0, which begins the fill.
    pub(super) number: u64,
    /// It takes a [`Part::Partial`], as no holder of release 0.2.0 does.
    #[serde(default)]
    pub(super) joins_parts: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Part<'a> {
    /// There is no such fill here, and there will be none.
    Refused,
    /// The snapshot has yet to be taken, others are being sent, or the link has no room.
    Later,
    /// It ends where a chunk does.
    Chunks(Origin, #[serde(with = "serde_bytes")] &'a [u8]),
    /// Its last chunk goes on in the next part.
    Partial(Origin, #[serde(with = "serde_bytes")] &'a [u8]),
}

/// Names a snapshot.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Origin {
    pub(super) epoch: Epoch,
    pub(super) index: u64,
    /// That of its table. A copy takes it, so that items come in its own order, and so that both
    /// name a key by the same hash.
    pub(super) seed: u64,
}
