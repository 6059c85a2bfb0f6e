//! Reads that may change what they find: `gat`, `gats` and `mg`.
//!
//! The store's log carries no value back. So the value is read first, and any change is made on
//! condition that the key still has that version. If it has another, nothing has run, and both are
//! tried again. Together they act at the moment of the change. Most `mg`s need only the read.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_lite::StreamExt;
use oncue::Time;
use oncue_cache::{Change, Claim, Edit, Entry, Reply, Ttl, Write};

use crate::memory::Charge;
use crate::step::{Answer, Failure, Hit, result_of};
use crate::store::Store;

/// No value has this version.
const ABSENT_CAS: u64 = 0;

/// What a read does beside reading.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Look {
    /// Gives the value this time to live.
    pub touch: Option<Ttl>,
    /// If the key is absent, stores an empty value for this long, and claims it.
    pub lease: Option<Ttl>,
    /// Claims a value that is stale.
    pub claims_stale: bool,
    /// Claims a value that is about to expire.
    pub recache: Option<Recache>,
}

/// When a value counts as about to expire.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Recache {
    /// It has less than this left.
    pub within: Duration,
    /// What the request had set its time to live to by then, if anything.
    pub touch: Option<Ttl>,
}

impl Look {
    /// What is to be changed, if the key has this entry.
    pub(crate) fn change_for(&self, entry: Option<&Entry>) -> Option<Change> {
        if let (None, Some(ttl)) = (entry, self.lease) {
            return Some(Change::edit(None, Edit::Lease(ttl)));
        }
        // Only the leader can say that there is nothing to touch, since a replica may be behind.
        let cas = entry.map_or(ABSENT_CAS, |entry| entry.cas);
        let (touch, claim) = (self.touch, entry.map_or(Claim::Never, |entry| self.claim(entry)));
        let wins = entry.is_some_and(|entry| !entry.marks.is_claimed && claim.holds(entry.ttl_s));
        (touch.is_some() || wins).then(|| Change::edit(Some(cas), Edit::Visit { touch, claim }))
    }

    /// The stale mark changes only with the version, so it can be judged from the read.
    fn claim(&self, entry: &Entry) -> Claim {
        match self.recache {
            _ if self.claims_stale && entry.marks.is_stale => Claim::Always,
            Some(Recache { within, touch: None }) => Claim::IfExpiresWithin(within),
            Some(Recache { within, touch: Some(Some(ttl)) }) if ttl < within => Claim::Always,
            _ => Claim::Never,
        }
    }
}

/// A look whose first read has shown that something is to be changed.
pub(crate) struct Visit<Session> {
    pub(crate) session: Session,
    pub(crate) look: Look,
    pub(crate) shard: usize,
    pub(crate) key: Bytes,
    pub(crate) deadline: Time,
    pub(crate) charge: Arc<Charge>,
}

impl<Session: Store> Visit<Session> {
    pub(crate) async fn run(self, mut entry: Option<Entry>) -> Result<Answer, Failure> {
        let hit = |entry| Hit::new(entry, &self.charge);
        while let Some(change) = self.look.change_for(entry.as_ref()) {
            entry = match (self.write(change).await?, entry) {
                (Reply::Visited { was_claimed, old_ttl_s }, Some(entry)) => {
                    let mut hit = hit(entry);
                    hit.has_won = !was_claimed && self.look.claim(&hit.entry).holds(old_ttl_s);
                    (hit.entry.marks.is_claimed, hit.entry.ttl_s) = (was_claimed, old_ttl_s);
                    return Ok(Answer::Found(hit));
                }
                (Reply::Stored { cas }, _) => {
                    let mut hit = hit(Entry { cas, ..Entry::default() });
                    (hit.has_won, hit.is_new) = (true, true);
                    return Ok(Answer::Found(hit));
                }
                (Reply::NotFound, _) if self.look.lease.is_none() => return Ok(Answer::Missing),
                _ => self.read().await?,
            };
        }
        Ok(entry.map(hit).map_or(Answer::Missing, Answer::Found))
    }

    /// The shard's queue may by now hold writes that were read later, and this one would have to
    /// wait out their deadlines. So it has a timer of its own.
    async fn write(&self, change: Change) -> Result<Reply, Failure> {
        let write = Write::new(&self.key[..], change);
        let call = self.session.write_by(self.deadline, self.shard, write);
        let outcome = tokio::time::timeout(self.deadline - oncue::now(), call).await;
        result_of(outcome.map_err(|_| Failure::Timeout)?)
    }

    async fn read(&self) -> Result<Option<Entry>, Failure> {
        let portion = self.session.read_by(self.deadline, vec![self.key.clone()]).next().await;
        let entry = result_of(portion.expect("each key has an outcome").outcome)?.remove(0);
        let has_room = self.charge.try_add(entry.as_ref().map_or(0, |entry| entry.value.len()));
        if has_room { Ok(entry) } else { Err(Failure::OutOfMemory) }
    }
}
