//! How a server that starts makes sure that its shards have not moved away, although its disk and
//! its map may both be old, and etcd restored. `lab/model/tests/power_cut_model` checks the rule.
//!
//! It needs to hear, of every active server, that this knows nothing later. It may do without a
//! few, since a shard goes on without its former replicas only after two moves, and the stewards
//! ask for the second only once nearly every server has saved a map that records the first. Only a
//! server whose copy is [complete](super::disk::SavedMap) can speak for those few. One whose
//! machine has rebooted may have an old disk too, so it speaks only in a large cluster. In any
//! other, every active server must answer after a power cut of all.
//!
//! A recovery election also waits for each of the shard's recorders, which may be the only one to
//! know of some writes, and needs one that has not lost its record. Where a warrant takes several,
//! it may do without one less than that. Former recorders may know more still. So unless a present
//! one has a [handover](super::tenure), it needs the own answer of every server that no operator
//! has released. Nor may any server that answers [have later recorders](super::panels). A start with a proof has lost no write, so it waits for none of these.
//!
//! `roll` has the rule, `relay` what the stewards do to save calls, `caller` the thread, and
//! `answering` the other end.

mod answering;
pub(super) mod caller;
mod relay;
pub(crate) mod roll;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arc_swap::ArcSwapOption;
use oncue_store::Replica;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::relay::{Relay, Relayed, Ticket};
use super::disk::SavedMap;
use crate::ShardMap;

/// The shards, by their ids, for which a roll call is over.
#[derive(Clone, Debug, PartialEq)]
pub enum Cleared {
    /// These.
    Only(BTreeSet<u64>),
    /// Even those that the server is given later.
    All,
}

impl Default for Cleared {
    fn default() -> Self {
        Self::Only(BTreeSet::new())
    }
}

impl Cleared {
    /// Whether it has this one.
    pub fn contains(&self, shard_id: u64) -> bool {
        match self {
            Self::Only(shards) => shards.contains(&shard_id),
            Self::All => true,
        }
    }

    fn add(&mut self, more: &Self) {
        match (&mut *self, more) {
            (Self::Only(shards), Self::Only(more)) => shards.extend(more),
            _ => *self = Self::All,
        }
    }
}

/// What the roll calls of this start have shown so far.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Clearance {
    /// By any map, if only the server's copy. A start with a proof needs no more.
    by_copy: Cleared,
    /// By a map that this server or an outsider has read where it lives, and by a record, as a
    /// recovery election needs.
    confirmed: Cleared,
}

impl Clearance {
    pub(super) fn inform(&self, shard_id: u64, replica: &mut Replica) {
        replica.set_map_in_doubt(!self.confirmed.contains(shard_id));
        replica.set_witnesses_awaited(!self.by_copy.contains(shard_id));
    }
}

/// What a server says of its copy of the map.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CopyStatus {
    /// `None` while one of its replicas knows more, and for a moment after each change.
    pub digest: Option<u64>,
    /// Whether it can speak for the absent.
    pub completeness: Completeness,
}

/// The first two are encoded as the `bool` of `0d5881fc`, and the others need format 13.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Completeness {
    /// Some active server may know more.
    #[default]
    Incomplete,
    /// Every active server was heard to know no more.
    Complete,
    /// It was complete when its machine rebooted, unless that came back with an old disk.
    BeforeReboot,
    /// It is complete, and etcd has confirmed it to this process.
    Confirmed,
}

/// What a roll call adds to the servers' exchange.
#[derive(Serialize, Deserialize)]
pub(crate) struct Question {
    /// Asks for what the other servers have said too.
    ticket: Option<Ticket>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Answer {
    copy: CopyStatus,
    relayed: Option<Relayed>,
}

/// What the thread shares with the handlers.
#[derive(Default)]
pub(super) struct RollCall {
    examined: ArcSwapOption<Examined>,
    relay: Mutex<Relay>,
    /// The servers that are waited for, and have not answered.
    pub(super) silent: Mutex<Vec<String>>,
    /// A server whose map is later, and has other recorders.
    pub(super) ahead: Mutex<Option<String>>,
    /// By shard id, its recorders, if each has lost its record of it.
    pub(super) unrecorded: Mutex<BTreeMap<u64, Vec<String>>>,
}

/// The map in use and the folder's copy, when the thread last looked.
struct Examined {
    map: Arc<ShardMap>,
    digest: u64,
    saved: SavedMap,
    panel: Option<u64>,
    /// That of the map, if the copy has it too.
    saved_panel: Option<u64>,
    /// etcd has confirmed the map to this process.
    is_from_etcd: bool,
}

impl RollCall {
    /// Whether this server's copy of the map is known not to have gone back.
    pub(super) fn has_complete_copy(&self) -> bool {
        self.examined.load().as_ref().is_some_and(|it| it.saved.is_complete)
    }

    /// The same, and `map` has all of that copy. The thread is a moment late to see one set back.
    pub(super) fn has_complete_copy_within(&self, map: &Arc<ShardMap>) -> bool {
        let is_within = |it: &Examined| Arc::ptr_eq(map, &it.map) || !map.is_behind(&it.map);
        self.examined.load().as_ref().is_some_and(|it| it.saved.is_complete && is_within(it))
    }

    /// The panel of `map`, which is in use, if this server would come back with it from a power
    /// cut.
    pub(super) fn saved_panel(&self, map: &Arc<ShardMap>) -> Option<u64> {
        self.examined.load().as_ref().filter(|it| Arc::ptr_eq(map, &it.map))?.saved_panel
    }

    /// The panel and the version of the map in use.
    pub(super) fn panel_in_use(&self) -> Option<(u64, u64)> {
        self.examined.load().as_ref().and_then(|it| Some((it.panel?, it.map.version)))
    }

    /// The digest of the map that this server would come back with from a power cut.
    pub(super) fn saved_digest(&self) -> Option<u64> {
        self.examined.load().as_ref()?.saved.digest
    }
}
