//! Reading a whole shard of a running cluster, as of one moment.

use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use oncue::{Client, Outcome};
use oncue_store::{ScanCursor, ScanPart, decode_record, encode};

use crate::unique::unique;
use crate::wire::{SCAN, ScanRequest, undecodable};
use crate::{CacheEntry, Position, ShardMap, Value, admin};

/// One reading of one replica's keys. Its server forgets it after half a minute without a call.
pub struct Scan {
    server: SocketAddr,
    /// `None` once it is done.
    request: Option<ScanRequest>,
    position: Option<u64>,
    rest: Vec<u8>,
    doubtful: Vec<(Vec<u8>, Value)>,
}

impl Scan {
    /// It will show all that `position` covers. That of a session which has just made a
    /// linearizable read of the shard covers every write that was saved before.
    pub fn new(
        map: &ShardMap,
        (cache, shard): (&CacheEntry, usize),
        server: SocketAddr,
        position: &Position,
    ) -> Self {
        let (shard_id, seen) = (map.shard_id(cache, shard), position.of_shard(shard));
        let (seen, cursor) = ((seen.position, seen.fingerprint), ScanCursor::default());
        let request = Some(ScanRequest { shard_id, scan_id: unique(), seen, cursor });
        Self { server, request, position: None, rest: Vec::new(), doubtful: Vec::new() }
    }

    /// Whether it has given every key.
    pub fn is_done(&self) -> bool {
        self.request.is_none()
    }

    /// The values so far that a delayed flush may have been due to erase, and whose reads fail.
    pub fn take_doubtful(&mut self) -> Vec<(Vec<u8>, Value)> {
        std::mem::take(&mut self.doubtful)
    }

    /// Reads up to 32 KiB more. Expired keys, stale values and leases are left out, and values in
    /// doubt are [given apart](Self::take_doubtful). After `Busy` or `Timeout` it may be called
    /// again. `None` means that this replica cannot finish the scan, so begin another.
    pub async fn next(&mut self, client: &Client) -> Outcome<Option<Vec<(Vec<u8>, Value)>>> {
        self.next_dated(client, Duration::MAX).await.0
    }

    /// The same, with the time from which the values' lives count. That is late by at most
    /// `error_max`: an answer that took longer, as in a pause of this process, is a `Timeout`.
    pub async fn next_dated(
        &mut self,
        client: &Client,
        error_max: Duration,
    ) -> (Outcome<Option<Vec<(Vec<u8>, Value)>>>, SystemTime) {
        let asked_at = SystemTime::now();
        let Some(request) = self.request else {
            return (Outcome::Response(Ok(Some(Vec::new()))), asked_at);
        };
        let outcome = admin::call(client, self.server, SCAN, &encode(&request)).await;
        let now = SystemTime::now();
        if now.duration_since(asked_at).is_ok_and(|time| time > error_max) {
            return (Outcome::Timeout, now);
        }
        let outcome = outcome.and_then(|response| {
            let part: Option<ScanPart> = match &response[..] {
                [0] => None,
                [1, part @ ..] => Some(decode_record(part).map_err(|_| undecodable())?),
                _ => return Err(undecodable()),
            };
            let part = part.filter(|it| *self.position.get_or_insert(it.position) == it.position);
            Ok(part.map(|part| {
                self.request = part.next.map(|cursor| ScanRequest { cursor, ..request });
                let [values, doubtful] = part.into_values(&mut self.rest);
                self.doubtful.extend(doubtful);
                values
            }))
        });
        (outcome, now)
    }
}
