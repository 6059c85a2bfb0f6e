//! A service's keys in etcd: how they are read and written.

use std::net::SocketAddr;

use oncue_etcd::api::{self, Client, Compare, KeyValue, Keys, Step, Txn};
use serde::{Deserialize, Serialize};

use super::change::{ListedHost, Status};
use super::record::{Record, Setting};
use crate::Shards;

const RECORD_NAME: &str = "shards";

/// The value of a host's key, in TOML.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct HostValue {
    #[serde(flatten)]
    pub(super) shards: Shards,
    /// A host of `0d5881fc` leaves it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) acknowledged: Option<Setting>,
}

impl HostValue {
    /// A value that no host wrote is passed over, so that one bad key cannot hide the others.
    pub(super) fn of(pair: &KeyValue) -> Option<Self> {
        toml::from_slice(&pair.value).ok().filter(|it: &Self| it.shards.check().is_ok())
    }

    pub(super) fn encode(&self) -> String {
        toml::to_string(self).expect("it is plain numbers")
    }
}

fn name(pair: &KeyValue) -> Option<&str> {
    str::from_utf8(&pair.key).ok()?.rsplit('/').next()
}

pub(super) fn host(pair: &KeyValue) -> Option<SocketAddr> {
    name(pair)?.parse().ok()
}

pub(super) fn is_record(pair: &KeyValue) -> bool {
    name(pair) == Some(RECORD_NAME)
}

pub(super) fn record_key(folder: &str) -> String {
    format!("{folder}/{RECORD_NAME}")
}

/// The key of the [`Record`], as it was read.
pub(super) struct Stored(Option<KeyValue>);

impl Stored {
    pub(super) fn among(pairs: &[KeyValue]) -> Self {
        Self(pairs.iter().find(|it| is_record(it)).cloned())
    }

    pub(super) fn record(&self) -> Record {
        self.0.as_ref().map(|it| Record::decode(&it.value)).unwrap_or_default()
    }

    /// When it was written, or 0 if there is no key.
    pub(super) fn revision(&self) -> i64 {
        self.0.as_ref().map_or(0, |it| it.mod_revision)
    }

    /// Whether a host wrote its key after this was written.
    pub(super) fn is_answered_by(&self, host: &KeyValue) -> bool {
        self.0.as_ref().is_none_or(|it| it.mod_revision < host.mod_revision)
    }

    /// Makes `write` if the key is still as it was read, and then returns the write's revision. An
    /// emptied or restored etcd uses revisions again, and is given its values back, so both count.
    pub(super) async fn if_unchanged(
        &self,
        client: &Client,
        folder: &str,
        write: Step,
    ) -> Result<Option<i64>, api::Status> {
        let key = record_key(folder);
        let mut unchanged = vec![Compare::written_at(&key, self.revision())];
        unchanged.extend(self.0.as_ref().map(|pair| Compare::holds(&key, &pair.value)));
        let answer = client.txn(Txn::new(unchanged, [write])).await?;
        Ok(answer.has_succeeded.then_some(answer.header.revision))
    }

    pub(super) async fn replace(
        &self,
        client: &Client,
        folder: &str,
        record: Record,
    ) -> Result<Option<i64>, api::Status> {
        self.if_unchanged(client, folder, Step::put(&record_key(folder), record.encode(), None))
            .await
    }
}

/// Reads all of a service's keys at one revision.
pub(super) async fn survey(client: &Client, folder: &str) -> Result<(Stored, Status), api::Status> {
    let pairs = client.get(Keys::under(folder)).await?.pairs;
    let stored = Stored::among(&pairs);
    let listed = |pair| {
        let value = HostValue::of(pair).filter(|it| !it.shards.served.is_empty());
        let (HostValue { shards, acknowledged }, address) = value.zip(host(pair))?;
        Some((
            address,
            ListedHost { shards, acknowledged, has_answered: stored.is_answered_by(pair) },
        ))
    };
    let hosts = pairs.iter().filter_map(listed).collect();
    let status = Status { record: stored.record(), hosts };
    Ok((stored, status))
}
