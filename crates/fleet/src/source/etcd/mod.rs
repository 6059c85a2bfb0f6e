//! The map in etcd: a snapshot in pieces and the changes since, behind one head.
//!
//! ```text
//! KEY                          the head: the version, its snapshot, and the last change
//! KEY/data/tag                 a hash of the head, to ask whether that has changed
//! KEY/data/changes/VERSION     the change from that version to the next
//! KEY/data/snapshots/ID/PIECE  the whole map, as of some version
//! KEY/data/reached/SERVER      no part of the map: how far the shards that it led have come
//! KEY/data/ceilings/SERVER     nor this: numbers that the versions in its replicas were below
//! KEY/data/replaced/HASH       nor this: that one server was to replace another
//! KEY/data/seals/FACT/SERVER   nor these: whether its key under `reached` lacks anything
//! KEY/data/stamp               nor this: how far etcd's own log had come
//! ```
//!
//! A version exists once a transaction has replaced the head. Followers watch only the head, so
//! they are sent each change and no snapshot. `journal/map-in-etcd.md` has the reasons.

mod format;
mod history;
mod keys;
mod reached;
mod read;
mod stamp;
mod write;

use std::sync::Arc;

use oncue_cache::{EtcdEntry, ShardMap};
use oncue_etcd::api::{self, Compare, Step, Txn, TxnResponse};
use parking_lot::Mutex;

use self::format::{Head, Version};
use self::keys::Keys;
use crate::{Error, invalid};

const FULL: &str = "database space exceeded";

pub(super) struct Etcd {
    client: oncue_etcd::Etcd,
    /// What the maps that it reads are given as their way to etcd.
    entry: EtcdEntry,
    keys: Keys,
    /// What etcd last showed. It only spares fetching that again.
    known: Mutex<Stored>,
}

/// What etcd held at one moment.
#[derive(Clone, Default)]
pub(super) struct Stored {
    /// `None` if the head's key does not exist.
    version: Option<Version>,
    /// The head and its hash. `None` also if that key holds a whole map, which awaits conversion.
    head: Option<(Head, String)>,
    /// The tag did not match the head, so somebody has deleted keys that the head relies on.
    lacks_data: bool,
    /// The revision at which the head's key was last written, or zero.
    written_at: i64,
    /// A revision at which it was still so.
    seen_at: i64,
}

impl Stored {
    pub(super) fn map(&self) -> Option<&Arc<ShardMap>> {
        self.version.as_ref().map(|version| &version.map)
    }

    pub(super) fn moved_to(&self) -> Option<&EtcdEntry> {
        self.head.as_ref()?.0.moved_to.as_ref()
    }

    /// A head that lacks its other keys has been put back by hand, for all that anybody knows.
    pub(super) fn is_unchecked(&self) -> bool {
        self.lacks_data || self.head.as_ref().is_some_and(|(head, _)| head.is_unchecked)
    }

    /// Names this head among all that its key has had. It is empty if there is none.
    pub(super) fn tag(&self) -> &str {
        self.head.as_ref().map_or("", |(_, tag)| tag)
    }

    /// The [tag](Self::tag) that the next home had when this one was closed.
    pub(super) fn replaces(&self) -> Option<&str> {
        self.head.as_ref()?.0.replaces.as_deref()
    }

    pub(super) fn was_seen_since(&self, revision: i64) -> bool {
        self.seen_at >= revision
    }

    /// The head, if a change can be added to what it names.
    fn sound_head(&self) -> Option<&(Head, String)> {
        self.head.as_ref().filter(|_| !self.lacks_data)
    }
}

impl Etcd {
    /// Checks the settings. It does not connect yet.
    pub(super) fn new(entry: EtcdEntry) -> Result<Self, Error> {
        let keys = Keys { head: entry.key.clone() };
        let client =
            oncue_etcd::Etcd::new(entry.clone()).map_err(|error| invalid(error.to_string()))?;
        Ok(Self { client, entry, keys, known: Mutex::default() })
    }

    /// A client of the map's next home. Its maps keep this one's entry, so that they compare equal.
    pub(super) fn redirect(&self, way: EtcdEntry) -> Result<Self, Error> {
        Ok(Self { entry: self.entry.clone(), ..Self::new(way)? })
    }

    pub(super) fn entry(&self) -> &EtcdEntry {
        &self.entry
    }

    /// Where its calls go.
    pub(super) fn way(&self) -> &EtcdEntry {
        self.client.entry()
    }

    pub(super) fn pass_over_member(&self) {
        self.client.pass_over_member();
    }

    pub(super) fn was_unchecked(&self) -> bool {
        self.known.lock().is_unchecked()
    }

    /// Under its alarm, or without the right, etcd refuses even a write whose condition fails.
    pub(super) fn check_takes_writes(&self) -> Result<(), Error> {
        let key = &self.keys.reached();
        let probe = Txn::new([Compare::written_at(key, -1)], [Step::put(key, "", None)]);
        self.transact(&probe).map(drop)
    }

    pub(super) fn is_full(&self) -> bool {
        matches!(self.check_takes_writes(), Err(Error::Etcd(text)) if text.contains(FULL))
    }

    pub(super) fn note_replacement(&self, note: &str) -> Result<(), Error> {
        self.transact(&Txn::new([], [Step::put(&self.keys.replaced(note), "", None)])).map(drop)
    }

    pub(super) fn has_replacement(&self, note: &str) -> Result<bool, Error> {
        let answer = self.transact(&Txn::new([], [Step::get(&self.keys.replaced(note))]))?;
        Ok(answer.into_reads().flatten().next().is_some())
    }

    /// The conditions under which the head is still the one that was written at this revision. An
    /// etcd that was restored can reach a revision twice, so the tag must match too.
    fn is_unchanged(&self, written_at: i64, head: Option<&(Head, String)>) -> Vec<Compare> {
        let revision = Compare::written_at(&self.keys.head, written_at);
        let tag = head.map(|(_, tag)| Compare::holds(&self.keys.tag(), tag.as_bytes()));
        [revision].into_iter().chain(tag).collect()
    }

    fn transact(&self, txn: &Txn) -> Result<TxnResponse, Error> {
        self.call(async |client| client.txn(txn.clone()).await)
    }

    fn call<Answer>(
        &self,
        request: impl AsyncFn(&api::Client) -> Result<Answer, api::Status>,
    ) -> Result<Answer, Error> {
        self.client.call(request).map_err(|error| match error.to_string() {
            text if text.contains("permission denied") => Error::Etcd(format!(
                "{text}. The map needs its key, {key}, and the keys under that: `etcdctl role \
                 grant-permission ROLE readwrite --prefix {key}/data/`, or `read` for a client",
                key = self.keys.head
            )),
            text => Error::Etcd(text),
        })
    }
}
