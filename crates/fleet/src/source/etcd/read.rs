//! Reading and watching the map, and fetching no more of it than this process lacks.

use std::sync::Arc;

use oncue_cache::ShardMap;
use oncue_etcd::api::{Event, KeyValue, Keys, Listing, Step, Txn};

use super::format::{Head, Snapshot, Version, damaged, hash};
use super::write::CHANGE_BYTES_MAX;
use super::{Etcd, FULL, Stored};
use crate::Error;

/// Keeps each answer small enough to arrive within a call's time.
const CHANGES_A_CALL: usize = (3 << 20) / CHANGE_BYTES_MAX;
/// A reading begins again if a writer replaces the snapshot under it.
const READINGS_MAX: usize = 3;

impl Etcd {
    /// What etcd holds now. `own` is this process's copy, from which a few changes may lead there.
    pub(in crate::source) fn get(&self, own: &Arc<ShardMap>) -> Result<Stored, Error> {
        for _ in 0..READINGS_MAX {
            if let Some(stored) = self.read(own)? {
                self.known.lock().clone_from(&stored);
                return Ok(stored);
            }
        }
        Err(damaged("some of its keys are missing"))
    }

    /// Hands over what etcd holds after `stored`. It returns when the watch is due for renewal,
    /// when the map moves, or when the head alone does not tell what the map has become.
    pub(in crate::source) fn watch(
        &self,
        mut stored: Stored,
        mut take: impl FnMut(&Stored) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let from_revision = stored.seen_at + 1;
        let mut advance = |events: &[Event]| {
            for Event { pair, .. } in events {
                let (Some((head, change)), Some(version)) =
                    (Head::parse(&pair.value)?, &stored.version)
                else {
                    return Ok(false);
                };
                let Some(version) = reach(version, &head, change)? else { return Ok(false) };
                stored = Stored::new(pair, Some(head), version);
            }
            self.known.lock().clone_from(&stored);
            take(&stored).map(|()| stored.moved_to().is_none())
        };
        let mut goes_on = Ok(true);
        // Calls go on by an old map, so a silent member can wait for the watch's renewal.
        self.client.watch(&self.keys.head, from_revision, None, |events| {
            goes_on = advance(events);
            matches!(goes_on, Ok(true))
        })?;
        goes_on.map(drop)
    }

    /// `None` if keys that the head names are missing.
    fn read(&self, own: &Arc<ShardMap>) -> Result<Option<Stored>, Error> {
        let known = self.known.lock().clone();
        // Until a map has been converted, a user may have the right to read only its one key.
        let answer = self.transact(&match known.head {
            None => Txn::new([], [Step::get(&self.keys.head)]),
            Some(_) => Txn {
                when: self.is_unchanged(known.written_at, known.head.as_ref()),
                then: Vec::new(),
                otherwise: vec![Step::get(&self.keys.head), Step::get(&self.keys.tag())],
            },
        });
        let (seen_at, pairs) = match answer {
            Ok(answer) => (answer.header.revision, answer.into_reads().collect()),
            // When it is full, etcd 3.4.16 refuses even a transaction that only reads.
            Err(Error::Etcd(text)) if text.contains(FULL) => {
                let mut answer = self.fetch(&Keys::one(self.keys.head.clone()))?;
                (answer.header.revision, vec![answer.pairs.pop()])
            }
            Err(error) => return Err(error),
        };
        let mut pairs = pairs.into_iter();
        let pair = match pairs.next() {
            None => return Ok(Some(Stored { seen_at, lacks_data: false, ..known })),
            Some(None) => return Ok(Some(Stored { seen_at, ..Stored::default() })),
            Some(Some(pair)) => pair,
        };
        let Some((head, change)) = Head::parse(&pair.value)? else {
            let map = ShardMap::parse(&String::from_utf8_lossy(&pair.value), "etcd's key")?;
            let map = Arc::new(ShardMap { etcd: Some(self.entry().clone()), ..map });
            return Ok(Some(Stored { seen_at, ..Stored::new(&pair, None, Version::of(&map)) }));
        };
        let matches = |tag: KeyValue| tag.value == hash(&pair.value).as_bytes();
        let lacks_data = pairs.next().is_some_and(|tag| !tag.is_some_and(matches));
        // If its digest is one of etcd's, it has lost nothing.
        let as_whole = || Arc::new(ShardMap { is_stripped: false, ..ShardMap::clone(own) });
        let start = known.version.unwrap_or_else(|| Version::of(&as_whole()));
        let version = self.catch_up(start, &head, change)?;
        Ok(version.map(|it| Stored { seen_at, lacks_data, ..Stored::new(&pair, Some(head), it) }))
    }

    /// Takes the shortest way from `start` to the head's version.
    fn catch_up(
        &self,
        start: Version,
        head: &Head,
        change: &[u8],
    ) -> Result<Option<Version>, Error> {
        if let Some(version) = reach(&start, head, change)? {
            return Ok(Some(version));
        }
        if let Some(version) = self.replay(start, head)? {
            return Ok(Some(version));
        }
        self.read_snapshot(&head.snapshot)?.map_or(Ok(None), |it| self.replay(it, head))
    }

    /// `None` unless etcd has changes that lead from `version` to the head's.
    fn replay(&self, mut version: Version, head: &Head) -> Result<Option<Version>, Error> {
        while version.map.version < head.version {
            let keys = self.keys.changes(version.map.version..head.version);
            let answer = self.fetch(&Keys::between(keys))?;
            for pair in &answer.pairs {
                let Some(next) = version.after(&pair.value)? else { return Ok(None) };
                version = next;
            }
            if !answer.has_more {
                break;
            }
        }
        Ok(Some(version).filter(|version| version.digest == head.digest))
    }

    /// `None` if a piece is missing.
    fn read_snapshot(&self, snapshot: &Snapshot) -> Result<Option<Version>, Error> {
        let mut bytes = Vec::new();
        for number in 0..snapshot.pieces {
            let answer = self.fetch(&Keys::one(self.keys.piece(&snapshot.id, number)))?;
            let Some(piece) = answer.pairs.first() else { return Ok(None) };
            bytes.extend(&piece.value);
        }
        if hash(&bytes) != snapshot.id {
            return Err(damaged("its snapshot does not have the hash that it should"));
        }
        Version::from_snapshot(&bytes, self.entry()).map(Some)
    }

    fn fetch(&self, keys: &Keys) -> Result<Listing, Error> {
        self.call(async |client| client.get_first(CHANGES_A_CALL, keys.clone()).await)
    }
}

/// The head's version, if that is `version` or the head's own change leads there from it.
fn reach(version: &Version, head: &Head, change: &[u8]) -> Result<Option<Version>, Error> {
    if version.digest == head.digest { Ok(Some(version.clone())) } else { version.after(change) }
}

impl Stored {
    fn new(pair: &KeyValue, head: Option<Head>, version: Version) -> Self {
        let (head, written_at) = (head.map(|it| (it, hash(&pair.value))), pair.mod_revision);
        Self { version: Some(version), head, lacks_data: false, written_at, seen_at: written_at }
    }
}
