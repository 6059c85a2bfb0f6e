//! Storing the next version of the map.
//!
//! A snapshot's pieces are written first, where no reader looks, and one transaction then does the
//! rest. So a writer may die at any step. Every step requires that the head is unchanged, and only
//! a transaction that changes the head deletes pieces. So a head never names a missing piece, and
//! what a dead or beaten writer has left goes with the next change.

use std::sync::Arc;
use std::time::SystemTime;

use oncue_cache::{EtcdEntry, ShardMap};
use oncue_etcd::api::{Code, Compare, Keys, Step, Txn};

use super::format::{CLOSED, FORMAT, Head, Snapshot, Version, hash};
use super::history::History;
use super::{Etcd, Stored};
use crate::Error;

/// etcd refuses a request of over 1.5 MiB, and holds up its other users while it takes a large one.
const PIECE_BYTES: usize = 256 << 10;
/// A larger change is stored only as a snapshot.
pub(super) const CHANGE_BYTES_MAX: usize = 128 << 10;
/// A snapshot is due after this many versions. The changes since the one before it are kept too, so
/// a follower that is this far behind never needs a snapshot.
const SNAPSHOT_VERSIONS: u64 = 128;

impl Etcd {
    /// Makes etcd hold `map`, unless it has changed since `before`. Returns whether it holds it.
    pub(in crate::source) fn swap(
        &self,
        before: &Stored,
        map: &Arc<ShardMap>,
        is_unchecked: bool,
    ) -> Result<bool, Error> {
        if let Some((head, _)) = before.head.as_ref().filter(|_| before.moved_to().is_some()) {
            head.check_writable()?;
        }
        self.write(before, map, None, is_unchecked)
    }

    /// The same, but it also closes the map to changes if it is given the next home and that one's
    /// tag, and otherwise opens it. The operator's word counts as a check of the map.
    pub(in crate::source) fn swap_home(
        &self,
        before: &Stored,
        map: &Arc<ShardMap>,
        next_home: Option<(&EtcdEntry, &str)>,
    ) -> Result<bool, Error> {
        self.write(before, map, next_home, false)
    }

    fn write(
        &self,
        before: &Stored,
        map: &Arc<ShardMap>,
        next_home: Option<(&EtcdEntry, &str)>,
        is_unchecked: bool,
    ) -> Result<bool, Error> {
        let (moved_to, replaces) = next_home.unzip();
        let head = before.sound_head().map(|(head, _)| head);
        let (mut history, ended) = history_after(before);
        let is_there = before.map() == Some(map)
            && before.moved_to() == moved_to
            && before.is_unchecked() == is_unchecked;
        if head.is_some() && is_there && ended.is_none() {
            return Ok(true);
        }
        if before.moved_to().is_none() {
            before.head.iter().try_for_each(|(head, _)| head.check_writable())?;
        }
        map.check()?;
        ended.inspect(|period| self.compact(period.since_revision));

        let next = Version::of(map);
        let earlier = before.version.as_ref().filter(|it| it.map.version < map.version);
        let change = earlier.map(|it| (it.map.version, it.change_to(&next)));
        let change = change.filter(|(_, bytes)| bytes.len() <= CHANGE_BYTES_MAX);
        // The snapshot from which changes lead to the next version.
        let base = head.filter(|it| change.is_some() || it.digest == next.digest);
        let base = base.map(|head| &head.snapshot);

        let mut conditions = self.is_unchanged(before.written_at, before.sound_head());
        let (mut puts, mut deletions) = (Vec::new(), Vec::new());
        let snapshot = match base {
            Some(base) if map.version < base.version + SNAPSHOT_VERSIONS => base.clone(),
            _ => {
                let bytes = next.to_snapshot();
                let Some(snapshot) = self.put_snapshot(map.version, &bytes, &mut conditions)?
                else {
                    return Ok(false);
                };
                history.written_bytes += bytes.len() as u64;
                deletions.push(self.keys.changes(0..base.map_or(u64::MAX, |it| it.version)));
                snapshot
            }
        };
        deletions.extend(self.keys.other_snapshots(&snapshot.id));
        if let (Some(_), Some((from, bytes))) = (base, &change) {
            puts.push((self.keys.change(*from), bytes.clone()));
        }

        let change = change.map(|(_, bytes)| bytes).unwrap_or_default();
        let mut head = Head {
            read_format: FORMAT,
            write_format: if moved_to.is_some() { CLOSED } else { FORMAT },
            version: map.version,
            digest: next.digest,
            snapshot,
            history,
            moved_to: moved_to.cloned(),
            replaces: replaces.map(String::from),
            is_unchecked,
        };
        head.history.written_bytes += (head.to_value(&change).len() + change.len()) as u64;
        let value = head.to_value(&change);
        puts.extend([(self.keys.tag(), hash(&value).into()), (self.keys.head.clone(), value)]);

        let puts = puts.into_iter().map(|(key, value)| Step::put(&key, value, None));
        let steps = deletions.into_iter().map(Keys::between).map(Step::delete).chain(puts);
        Ok(self.transact(&Txn::new(conditions, steps))?.has_succeeded)
    }

    /// Returns `None` as soon as the conditions fail. It adds one, that the first piece is still
    /// there: a head that is absent may have been written and deleted meanwhile.
    fn put_snapshot(
        &self,
        version: u64,
        bytes: &[u8],
        conditions: &mut Vec<Compare>,
    ) -> Result<Option<Snapshot>, Error> {
        let (id, pieces) = (hash(bytes), bytes.len().div_ceil(PIECE_BYTES));
        for (number, piece) in bytes.chunks(PIECE_BYTES).enumerate() {
            let key = self.keys.piece(&id, number);
            let put = Step::put(&key, piece, None);
            if !self.transact(&Txn::new(conditions.clone(), [put]))?.has_succeeded {
                return Ok(None);
            }
            conditions.extend((number == 0).then(|| Compare::exists(&key)));
        }
        Ok(Some(Snapshot { version, id, pieces }))
    }

    /// Advice for an operator, if this user may not compact.
    pub(in crate::source) fn refused_compaction(&self) -> Option<&'static str> {
        let advice = "etcd does not let this user compact its history, so it will fill up unless \
            it runs with --auto-compaction-retention=24h";
        // etcd checks the right first, and then refuses a revision that is yet to come.
        let is_denied = self.client.call(async |client| match client.compact(i64::MAX).await {
            Err(status) if status.code() == Code::PermissionDenied => Ok(true),
            Err(status) if status.code() == Code::OutOfRange => Ok(false),
            other => other.map(|()| false),
        });
        matches!(is_denied, Ok(true)).then_some(advice)
    }

    /// A change of the map matters more, so a failure is only logged.
    pub(super) fn compact(&self, revision: i64) {
        let result = self.client.call(async |client| match client.compact(revision).await {
            Err(error) if error.message().contains("has been compacted") => Ok(()),
            result => result,
        });
        if let Err(error) = result {
            tracing::warn!(
                "cannot compact etcd's history ({error}); if that repeats, run etcd with \
                 --auto-compaction-retention"
            );
        }
    }
}

/// The period that the next head is in, and the one that ends with it, if any does.
fn history_after(before: &Stored) -> (History, Option<History>) {
    let unix_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let fresh = History::begin(before.seen_at, unix_seconds);
    // Keys that were copied from another etcd name its revisions.
    let current = before.head.as_ref().map(|(head, _)| head.history);
    match current.filter(|it| it.since_revision < before.written_at) {
        Some(current) if !current.gives_way_to(fresh) => (current, None),
        ended => (fresh, ended),
    }
}
