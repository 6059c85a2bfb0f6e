//! The values of the map's keys. They are JSON, and the long ones are compressed with gzip.
//!
//! A reader passes over fields that it does not know. A release that stores a new field raises the
//! head's `write_format`, so that an earlier one follows the map but cannot drop the field by
//! changing it. One that stores what no reader may pass over raises `read_format` too.

use std::borrow::Cow;
use std::io::{Read, Write};
use std::sync::Arc;

use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use oncue_cache::{EtcdEntry, MapChange, ShardMap};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::history::History;
use crate::{Error, invalid};

pub(super) const FORMAT: u32 = 1;
/// The `write_format` of a map that has moved, which also stops a release that knows of no moves.
pub(super) const CLOSED: u32 = u32::MAX;
/// A shorter value gains little from compression, and is left for an operator to read.
const PLAIN_BYTES_MAX: usize = 1024;
const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];

/// A map and the hash of its contents. Its number alone does not name it, since an etcd that was
/// set back can reach a number twice.
#[derive(Clone)]
pub(super) struct Version {
    pub(super) map: Arc<ShardMap>,
    pub(super) digest: String,
}

/// The first line of the head's value. The change that led to this version follows it, if any did.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Head {
    pub(super) read_format: u32,
    pub(super) write_format: u32,
    pub(super) version: u64,
    pub(super) digest: String,
    pub(super) snapshot: Snapshot,
    pub(super) history: History,
    /// Where the map lives now, as endpoints and a key. Here it may then only be read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) moved_to: Option<EtcdEntry>,
    /// The tag of the head which that home had then, or no text if it had none. Of two homes that
    /// name each other, this tells which was closed last.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) replaces: Option<String>,
    /// The map is from a backup or one process's memory, and may lack an epoch that others know.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_unchecked: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Snapshot {
    pub(super) version: u64,
    /// The hash of its pieces together. Rival writers share keys only if they write the same bytes.
    pub(super) id: String,
    pub(super) pieces: usize,
}

/// A change, between the versions with these digests.
#[derive(Serialize, Deserialize)]
struct Step {
    from: String,
    to: String,
    change: MapChange,
}

impl Version {
    pub(super) fn of(map: &Arc<ShardMap>) -> Self {
        Self { digest: hash(&contents(map)), map: Arc::clone(map) }
    }

    pub(super) fn to_snapshot(&self) -> Vec<u8> {
        pack(contents(&self.map))
    }

    pub(super) fn from_snapshot(bytes: &[u8], etcd: &EtcdEntry) -> Result<Self, Error> {
        let contents = unpack(bytes)?;
        let map = ShardMap { etcd: Some(etcd.clone()), ..from_json(&contents)? };
        map.check()?;
        Ok(Self { map: Arc::new(map), digest: hash(&contents) })
    }

    pub(super) fn change_to(&self, next: &Self) -> Vec<u8> {
        let change = MapChange::between(&self.map, &next.map);
        pack(to_json(&Step { from: self.digest.clone(), to: next.digest.clone(), change }))
    }

    /// The next version, or `None` if the change is not one of this version.
    pub(super) fn after(&self, change: &[u8]) -> Result<Option<Self>, Error> {
        if change.is_empty() {
            return Ok(None);
        }
        let Step { from, to, change } = from_json(&unpack(change)?)?;
        if from != self.digest {
            return Ok(None);
        }
        Ok(Some(Self { map: Arc::new(change.apply(&self.map)?), digest: to }))
    }
}

impl Head {
    /// The head and its change, or `None` for a value that is a whole map in TOML.
    pub(super) fn parse(value: &[u8]) -> Result<Option<(Self, &[u8])>, Error> {
        #[derive(Deserialize)]
        struct AnyFormat {
            read_format: u32,
        }
        if !value.starts_with(b"{") {
            return Ok(None);
        }
        let mut parts = value.splitn(2, |&byte| byte == b'\n');
        let [line, change] = [(); 2].map(|()| parts.next().unwrap_or_default());
        check_format("read", from_json::<AnyFormat>(line)?.read_format)?;
        Ok(Some((from_json(line)?, change)))
    }

    pub(super) fn to_value(&self, change: &[u8]) -> Vec<u8> {
        [&to_json(self), &b"\n"[..], change].concat()
    }

    pub(super) fn check_writable(&self) -> Result<(), Error> {
        let Some(home) = &self.moved_to else { return check_format("change", self.write_format) };
        let home = format!("the key {} at {}", home.key, home.endpoints.join(" "));
        Err(invalid(format!(
            "the map has moved to {home}; run `oncue cluster use-etcd` with that on this file, and \
             restart whatever uses the file. To stay with this etcd, make sure that nothing uses \
             the other home, and delete the key here first"
        )))
    }
}

fn check_format(verb: &str, needed: u32) -> Result<(), Error> {
    if needed <= FORMAT {
        return Ok(());
    }
    Err(invalid(format!(
        "a later release has stored the map in etcd: it takes format {needed} to {verb} it, and \
         this program has format {FORMAT}; upgrade this program"
    )))
}

pub(super) fn hash(bytes: &[u8]) -> String {
    format!("{:032x}", xxh3_128(bytes))
}

pub(super) fn damaged(problem: impl std::fmt::Display) -> Error {
    invalid(format!(
        "the map in etcd is damaged ({problem}); if that lasts, delete its key, and run \
         `oncue cluster use-etcd` on the latest `last.toml` from the servers' data folders"
    ))
}

/// The way to etcd is each machine's own, and is never stored there.
fn contents(map: &ShardMap) -> Vec<u8> {
    to_json(&ShardMap { etcd: None, ..map.clone() })
}

pub(super) fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("its keys are numbers and strings")
}

fn from_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    serde_json::from_slice(bytes).map_err(damaged)
}

fn pack(plain: Vec<u8>) -> Vec<u8> {
    if plain.len() <= PLAIN_BYTES_MAX {
        return plain;
    }
    let mut encoder = GzEncoder::new(Vec::new(), Compression::default());
    encoder.write_all(&plain).and_then(|()| encoder.finish()).expect("it writes to memory")
}

fn unpack(packed: &[u8]) -> Result<Cow<'_, [u8]>, Error> {
    if !packed.starts_with(&GZIP_MAGIC) {
        return Ok(packed.into());
    }
    let mut plain = Vec::new();
    GzDecoder::new(packed).read_to_end(&mut plain).map_err(damaged)?;
    Ok(plain.into())
}
