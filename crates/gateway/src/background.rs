//! The writes that no client waits for, which are tried for up to a minute.
//!
//! They may outlive their connection, so the gateway as a whole accounts for their memory. When
//! they have taken their part of the pool, the connections that have sent the most stop at their
//! next such write. Nothing is dropped to make room.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use oncue::Time;
use oncue_cache::{Reply, shard_of};
use oncue_sync::plain::Mutex;

use crate::clock;
use crate::memory::{Account, Charge, Pool};
use crate::stats::{Counter, Stats};
use crate::step::Failure;

/// They may take one part in this many of the pool.
const POOL_PARTS: usize = 4;

/// More could not be saved within their minute, once an outage was over.
const BYTES_MAX: usize = 256 << 20;

/// About what one takes beside its key and value, here and in the store's client.
const WRITE_COST_BYTES: usize = 1024;

/// A connection may have this much waiting whatever the others have.
const ALLOWANCE_BYTES: usize = 8 << 10;

/// A shard that has saved none of them for this long has more than a slow flush or an election.
pub(crate) const STALL_TIME: Duration = Duration::from_millis(200);

/// All of a gateway's.
pub(crate) struct Background {
    stats: Arc<Stats>,
    account: Arc<Account>,
    bytes_max: usize,
    bytes: AtomicUsize,
    dropped: AtomicUsize,
    shards: Box<[Mutex<ShardRecord>]>,
}

#[derive(Default)]
struct ShardRecord {
    writes: usize,
    bytes: usize,
    /// When it last saved one, or had none to save.
    moved_at: Time,
}

impl Background {
    pub(crate) fn new(stats: &Arc<Stats>, pool: &Arc<Pool>, shards: usize) -> Arc<Self> {
        Arc::new(Self {
            stats: Arc::clone(stats),
            account: Account::new(Arc::clone(pool)),
            bytes_max: (pool.bytes_max() / POOL_PARTS).min(BYTES_MAX),
            bytes: 0.into(),
            dropped: 0.into(),
            shards: (0..shards).map(|_| Mutex::default()).collect(),
        })
    }

    pub(crate) fn writes(&self) -> usize {
        self.shards.iter().map(|record| record.lock().writes).sum()
    }

    /// How many `noreply` writes have been given up.
    pub(crate) fn dropped(&self) -> usize {
        self.dropped.load(Relaxed)
    }

    pub(crate) fn is_full(&self) -> bool {
        self.bytes.load(Relaxed) > self.bytes_max
    }

    /// Whether a large value for `key` may be read. Half as much again as the limit is divided
    /// among the shards, so that those which are away cannot keep out the others' writes. A value
    /// that is larger than its shard's part may use it only while the pool is not low.
    pub(crate) fn has_room_for(&self, key: &[u8], bytes: usize) -> bool {
        !self.is_full() || self.fits_shard(key, if self.account.is_pool_low() { bytes } else { 0 })
    }

    /// Whether the part of the shard of `key` has room for so many more `bytes`.
    fn fits_shard(&self, key: &[u8], bytes: usize) -> bool {
        let waiting = self.shards[shard_of(key, self.shards.len())].lock().bytes;
        waiting + bytes <= self.bytes_max / 2 / self.shards.len()
    }

    /// Whether it is of no use to wait for the shard's background writes.
    pub(crate) fn is_stalled(&self, shard: usize, now: Time) -> bool {
        let record = self.shards[shard].lock();
        record.writes > 0 && now - record.moved_at > STALL_TIME
    }
}

/// One connection's.
pub(crate) struct Share {
    all: Arc<Background>,
    bytes: AtomicUsize,
}

impl Share {
    pub(crate) fn new(all: &Arc<Background>) -> Arc<Self> {
        Arc::new(Self { all: Arc::clone(all), bytes: 0.into() })
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.bytes.load(Relaxed) == 0
    }

    /// As in the pool, a connection may take as much as it leaves free.
    pub(crate) fn is_full(&self) -> bool {
        let bytes = self.bytes.load(Relaxed);
        bytes > ALLOWANCE_BYTES && bytes + self.all.bytes.load(Relaxed) > self.all.bytes_max
    }

    /// Whether it may take a write to `key`, whose value has these `bytes`.
    pub(crate) fn has_room_for(&self, key: &[u8], bytes: usize) -> bool {
        !self.is_full() || self.all.fits_shard(key, bytes + WRITE_COST_BYTES)
    }

    /// Counts a write whose key and value take these `bytes`. It has been read, so there is no
    /// refusing it.
    pub(crate) fn admit(self: &Arc<Self>, shard: usize, bytes: usize, now: Time) -> Permit {
        let (bytes, mut charge) = (bytes + WRITE_COST_BYTES, Charge::new(&self.all.account));
        charge.set(bytes);
        self.bytes.fetch_add(bytes, Relaxed);
        self.all.bytes.fetch_add(bytes, Relaxed);
        let mut record = self.all.shards[shard].lock();
        if record.writes == 0 {
            record.moved_at = now;
        }
        record.writes += 1;
        record.bytes += bytes;
        Permit { share: Arc::clone(self), shard, bytes, _charge: charge }
    }
}

/// One write's, until it is dropped.
pub(crate) struct Permit {
    share: Arc<Share>,
    shard: usize,
    bytes: usize,
    _charge: Charge,
}

impl Permit {
    /// Counts the outcome. It is an error only if the write was dropped or superseded.
    pub(crate) fn settle(&self, result: Result<Reply, Failure>) -> Result<Reply, Failure> {
        let all = &self.share.all;
        if result.as_ref().err().is_none_or(|it| it.is_superseded() || it.is_overtaken()) {
            all.shards[self.shard].lock().moved_at = clock::now();
        }
        match &result {
            Err(failure) if failure.is_superseded() => return result,
            Err(failure) => all.stats.count_failure(failure),
            Ok(_) => {}
        }
        let result = result.and_then(|reply| match reply {
            Reply::TooLarge => Err(Failure::Error("object too large for cache".into())),
            reply => Ok(reply),
        });
        let has_failed = matches!(result, Err(_) | Ok(Reply::NotANumber));
        all.stats.add(Counter::UnreportedFailures, has_failed.into());
        if result.is_err() {
            all.dropped.fetch_add(1, Relaxed);
        }
        result
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let Share { all, bytes } = &*self.share;
        bytes.fetch_sub(self.bytes, Relaxed);
        all.bytes.fetch_sub(self.bytes, Relaxed);
        let mut record = all.shards[self.shard].lock();
        record.writes -= 1;
        record.bytes -= self.bytes;
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use oncue::{CallError, ErrorKind, Outcome};
    use oncue_cache::{Change, SUPERSEDED, Write};
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;
    use crate::store::{Portions, Store};
    use crate::{Call, Limits, serve_one};

    /// A delete supersedes every other write, after this long.
    #[derive(Clone)]
    struct Full(Duration);

    impl Store for Full {
        fn shards(&self) -> usize {
            1
        }

        fn write_by(&self, _: Time, _: usize, write: Write) -> Call<Outcome<Reply>> {
            let result = match write.change {
                Change::Delete => Ok(Reply::NotFound),
                _ => Err(CallError { kind: ErrorKind::Service, message: SUPERSEDED.into() }),
            };
            let wait = self.0;
            Box::pin(async move {
                tokio::time::sleep(wait).await;
                Outcome::Response(result)
            })
        }

        fn read_by(&self, _: Time, _: Vec<Bytes>) -> Portions {
            unreachable!("nothing is read")
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_quiet_write_that_is_superseded_late_ends_its_connection_only_if_it_has_a_condition()
    {
        for (mode, expected) in [("S", "MN\r\n"), ("E", "")] {
            let (mut client, stream) = duplex(1 << 16);
            tokio::spawn(serve_one(stream, Full(Duration::from_secs(1)), Limits::default()));
            client.write_all(format!("ms k 1 q M{mode}\r\nx\r\n").as_bytes()).await.unwrap();
            tokio::time::sleep(Duration::from_secs(2)).await;
            _ = client.write_all(b"mn\r\nquit\r\n").await;
            let mut replies = String::new();
            client.read_to_string(&mut replies).await.unwrap();
            assert_eq!(replies, expected);
        }
    }

    #[tokio::test]
    async fn a_superseded_write_is_busy_if_it_has_a_reply_and_keeps_its_connection() {
        let limits = Limits { timeout: Duration::from_secs(50), ..Limits::default() };
        let (mut client, stream) = duplex(1 << 16);
        tokio::spawn(serve_one(stream, Full(Duration::ZERO), limits));
        let requests = b"ms k 1 q\r\nx\r\nset k 0 0 1 noreply\r\nx\r\ndelete k\r\nmn\r\nquit\r\n";
        client.write_all(requests).await.unwrap();
        let mut replies = String::new();
        client.read_to_string(&mut replies).await.unwrap();
        assert_eq!(replies, "SERVER_ERROR busy\r\nNOT_FOUND\r\nMN\r\n");
    }
}
