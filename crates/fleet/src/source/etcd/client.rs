//! Reading, swapping and watching the key.

use oncue_etcd::EtcdEntry;
use oncue_etcd::api::{Compare, CompareOp, KeyValue, Txn, TxnOp, WatchOptions};

use super::Stored;
use crate::{Error, invalid};

pub(crate) struct Etcd(oncue_etcd::Etcd);

impl Stored {
    fn new(pair: Option<&KeyValue>, seen_at: i64) -> Self {
        let text = pair.map(|pair| String::from_utf8_lossy(pair.value()).into());
        Self { text, written_at: pair.map_or(0, KeyValue::mod_revision), seen_at }
    }
}

impl Etcd {
    /// Checks the settings. It does not connect yet.
    pub(crate) fn new(entry: EtcdEntry) -> Result<Self, Error> {
        oncue_etcd::Etcd::new(entry).map(Self).map_err(|error| invalid(error.to_string()))
    }

    pub(crate) fn entry(&self) -> &EtcdEntry {
        self.0.entry()
    }

    fn key(&self) -> &str {
        &self.entry().key
    }

    pub(in crate::source) fn get(&self) -> Result<Stored, Error> {
        let answer = self.0.call(async |mut client| client.get(self.key(), None).await)?;
        Ok(Stored::new(answer.kvs().first(), answer.header().map_or(0, |it| it.revision())))
    }

    /// Writes unless the key has changed since `before`, and says whether it did.
    pub(in crate::source) fn swap(&self, before: &Stored, text: &str) -> Result<bool, Error> {
        let swap = Txn::new()
            .when([Compare::mod_revision(self.key(), CompareOp::Equal, before.written_at)])
            .and_then([TxnOp::put(self.key(), text, None)]);
        Ok(self.0.call(async |mut client| client.txn(swap.clone()).await)?.succeeded())
    }

    /// Hands over changes after the revision `since`, as [`oncue_etcd::Etcd::watch`] does.
    pub(in crate::source) fn watch(
        &self,
        since: i64,
        mut take: impl FnMut(Stored) -> bool,
    ) -> Result<(), Error> {
        // A deletion shows as an empty value, and must read as a key that does not exist.
        let stored = |pair: &KeyValue| {
            Stored::new(Some(pair).filter(|pair| pair.version() > 0), pair.mod_revision())
        };
        let options = WatchOptions::new().with_start_revision(since + 1);
        // Calls go on by an old map, so a silent member can wait for the watch's renewal.
        Ok(self.0.watch(self.key(), &options, None, |events| {
            events.last().and_then(|event| event.kv()).is_none_or(|pair| take(stored(pair)))
        })?)
    }
}
