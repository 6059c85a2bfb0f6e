//! Each server's key of how far its shards had come, when they last ran without a replica.

use std::collections::BTreeMap;
use std::time::SystemTime;

use oncue_etcd::api::{Keys, Step, Txn};
use oncue_store::{Checkpoint, decode, encode};
use serde::{Deserialize, Serialize};

use super::Etcd;
use super::history::History;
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
        let keys = Keys::under(&self.keys.reached());
        // Until a map has been converted, a user may have the right to read only its one key.
        let has_one_key = self.known.lock().head.is_none();
        let pairs = self.call(async |client| match client.get(keys.clone()).await {
            Err(error) if has_one_key && error.message().contains("permission denied") => {
                Ok(Vec::new())
            }
            listing => listing.map(|it| it.pairs),
        })?;
        let all = pairs.iter().filter_map(|pair| decode::<Reached>(&pair.value).ok());
        Ok(all.flat_map(|it| it.by_shard).collect())
    }
}
