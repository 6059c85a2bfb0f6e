//! Each server's key of how far its shards had come, when they last ran without a replica.
//!
//! A server's *seal* says whether that key lacks anything. It is two keys, and deleting one of them
//! breaks it, since that is all that a full etcd will do.

use std::collections::BTreeMap;
use std::time::SystemTime;

use oncue_etcd::api::{KeyValue, Keys, Step, Txn};
use oncue_store::{Checkpoint, decode, encode};
use serde::{Deserialize, Serialize};

use super::history::History;
use super::{Etcd, FULL};
use crate::Error;

#[derive(Serialize, Deserialize)]
struct Reached {
    /// A long outage writes much and changes no map, so each key counts periods of its own.
    history: History,
    by_shard: BTreeMap<u64, Checkpoint>,
}

impl Etcd {
    pub(in crate::source) fn add_reached(
        &self,
        server: &str,
        entries: &[(u64, Checkpoint)],
    ) -> Result<(), Error> {
        let key = format!("{}/{server}", self.keys.reached());
        let answer = self.transact(&Txn::new([], [Step::get(&key)]))?;
        let unix_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let fresh = History::begin(answer.header.revision, unix_seconds);
        let stored = answer.into_reads().flatten().find_map(|pair| decode(&pair.value).ok());
        let mut reached = stored.unwrap_or(Reached { history: fresh, by_shard: BTreeMap::new() });
        if reached.history.gives_way_to(fresh) {
            self.compact(std::mem::replace(&mut reached.history, fresh).since_revision);
        }
        for &(shard_id, entry) in entries {
            reached.by_shard.entry(shard_id).or_insert(entry).advance(entry);
        }
        reached.history.written_bytes += encode(&reached).len() as u64;
        self.transact(&Txn::new([], [Step::put(&key, encode(&reached), None)])).map(drop)
    }

    pub(in crate::source) fn all_reached(&self) -> Result<Vec<(u64, Checkpoint)>, Error> {
        let pairs = self.list(&self.keys.reached())?;
        let all = pairs.iter().filter_map(|pair| decode::<Reached>(&pair.value).ok());
        Ok(all.flat_map(|it| it.by_shard).collect())
    }

    /// Raises the server's ceilings, by shard id, to these.
    pub(in crate::source) fn raise_ceilings(
        &self,
        server: &str,
        ceilings: &BTreeMap<u64, u64>,
    ) -> Result<(), Error> {
        let key = format!("{}/{server}", self.keys.ceilings());
        let answer = self.transact(&Txn::new([], [Step::get(&key)]))?;
        let stored = highest_ceilings(answer.into_reads().flatten());
        let raised = highest(stored.clone(), ceilings.clone());
        if raised != stored {
            self.transact(&Txn::new([], [Step::put(&key, encode(&raised), None)]))?;
        }
        Ok(())
    }

    /// By shard id, the highest of any server.
    pub(in crate::source) fn ceilings(&self) -> Result<BTreeMap<u64, u64>, Error> {
        Ok(highest_ceilings(self.list(&self.keys.ceilings())?))
    }

    /// For each of these servers that has a seal, whether it is intact.
    pub(in crate::source) fn seals(
        &self,
        servers: &[String],
    ) -> Result<BTreeMap<String, bool>, Error> {
        let pairs = if servers.is_empty() { Vec::new() } else { self.list(&self.keys.seals())? };
        let exists = |key: String| pairs.iter().any(|pair| pair.key == key.as_bytes());
        let read = |server: &String| {
            let [is_placed, is_intact] = self.keys.seal(server).map(exists);
            is_placed.then(|| (server.clone(), is_intact))
        };
        Ok(servers.iter().filter_map(read).collect())
    }

    pub(in crate::source) fn place_seal(&self, server: &str, is_intact: bool) -> Result<(), Error> {
        let [placed, intact] = self.keys.seal(server);
        let state = match is_intact {
            true => Step::put(&intact, "", None),
            false => Step::delete(Keys::one(intact)),
        };
        self.transact(&Txn::new([], [Step::put(&placed, "", None), state])).map(drop)
    }

    /// Breaks the server's seal if `error` is that of a full etcd. Any other may be over at once.
    pub(in crate::source) fn note_gap(&self, server: &str, error: &Error) -> Result<(), Error> {
        let [_, intact] = &self.keys.seal(server);
        match error {
            Error::Etcd(text) if text.contains(FULL) => {
                self.call(async |client| client.delete(Keys::one(intact)).await)
            }
            _ => Ok(()),
        }
    }

    fn list(&self, folder: &str) -> Result<Vec<KeyValue>, Error> {
        // Until a map has been converted, a user may have the right to read only its one key.
        let has_one_key = self.known.lock().head.is_none();
        self.call(async |client| match client.get(Keys::under(folder)).await {
            Err(error) if has_one_key && error.message().contains("permission denied") => {
                Ok(Vec::new())
            }
            listing => listing.map(|it| it.pairs),
        })
    }
}

fn highest_ceilings(pairs: impl IntoIterator<Item = KeyValue>) -> BTreeMap<u64, u64> {
    pairs.into_iter().filter_map(|pair| decode(&pair.value).ok()).fold(BTreeMap::new(), highest)
}

fn highest(mut all: BTreeMap<u64, u64>, more: BTreeMap<u64, u64>) -> BTreeMap<u64, u64> {
    for (shard_id, ceiling) in more {
        let known = all.entry(shard_id).or_default();
        *known = ceiling.max(*known);
    }
    all
}
