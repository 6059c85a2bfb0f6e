//! Reading a shard's keys, with every write that was saved before.

use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Result, anyhow, ensure};
use oncue::{Client, ErrorKind, Outcome, Unanswered};
use oncue_cache::{Cache, Scan, Value};
use oncue_fleet::MapSource;
use pollster::block_on;

use super::archive::Saved;

pub(super) const CALL_TIME: Duration = Duration::from_secs(1);
/// A replica that gives nothing for this long is left for another.
const REPLICA_PATIENCE: Duration = Duration::from_secs(3);
pub(super) const SHARD_PATIENCE: Duration = Duration::from_secs(60);
/// Each scan that breaks off stays in the file, so those of one shard must come to an end.
const RECOVERIES_MAX: u32 = 30;
/// A saved expiry is late by up to the length of its call, so a longer one is made again.
const EXPIRY_ERROR_USUAL: Duration = Duration::from_millis(125);
const RETRY_PAUSE: Duration = Duration::from_millis(5);

pub(super) struct Reader {
    source: MapSource,
    client: Client,
}

/// For how long one shard has failed to be read.
#[derive(Default)]
pub(super) struct Patience {
    failing_since: Option<Instant>,
    recoveries: u32,
}

impl Patience {
    /// Keys have come, so the failures before are over.
    pub(super) fn renew(&mut self) {
        if self.recoveries < RECOVERIES_MAX && self.failing_since.take().is_some() {
            self.recoveries += 1;
        }
    }

    fn lasts_until(&mut self, now: Instant) -> bool {
        now - *self.failing_since.get_or_insert(now) <= SHARD_PATIENCE
    }

    /// Fails unless another attempt is worth making.
    pub(super) fn bear(&mut self, why: &anyhow::Error, name: &str, shard: usize) -> Result<()> {
        let is_denied = matches!(why.downcast_ref(), Some(Unanswered::Error(it)) if it.kind == ErrorKind::Denied);
        ensure!(
            !is_denied && self.lasts_until(Instant::now()),
            "cannot read {name}/{shard} ({why}); see `oncue shard status`"
        );
        std::thread::sleep(RETRY_PAUSE);
        Ok(())
    }
}

impl Reader {
    pub(super) fn new(source: &MapSource, client: &Client) -> Self {
        Self { source: source.clone(), client: client.with_timeout(CALL_TIME) }
    }

    /// Counts a cache's keys, until there are `enough`. A server's own count may be out of date.
    pub(super) fn count(&self, name: &str, cache: &Cache, enough: u64) -> Result<u64> {
        let mut total = 0;
        for shard in 0..cache.shard_count() {
            total = self.fold((name, cache), shard, &total, |total, keys| {
                *total += keys.len() as u64;
                *total < enough
            })?;
            if total >= enough {
                break;
            }
        }
        Ok(total)
    }

    /// Gives `add` a shard's keys for as long as it returns true. If the scan breaks off, it begins
    /// again from `start`.
    pub(super) fn fold<Sum: Clone>(
        &self,
        (name, cache): (&str, &Cache),
        shard: usize,
        start: &Sum,
        mut add: impl FnMut(&mut Sum, Vec<Saved>) -> bool,
    ) -> Result<Sum> {
        let mut read = |attempt, patience: &mut Patience| {
            let (mut scan, mut sum) = (self.begin((name, cache), shard, attempt)?, start.clone());
            while !scan.is_done()
                && add(&mut sum, self.next_keys(&mut scan)?.into_iter().flatten().collect())
            {
                patience.renew();
            }
            Ok(sum)
        };
        let (mut patience, mut attempt) = (Patience::default(), 0);
        loop {
            match read(attempt, &mut patience) {
                Ok(sum) => return Ok(sum),
                Err(why) => patience.bear(&why, name, shard)?,
            }
            attempt += 1;
        }
    }

    /// Each attempt goes to another replica, the usual leader last.
    pub(super) fn begin(
        &self,
        (name, cache): (&str, &Cache),
        shard: usize,
        attempt: usize,
    ) -> Result<Scan> {
        let session =
            cache.clone().with_timeouts(CALL_TIME, CALL_TIME).session(self.client.clone());
        let key = (0u64..).map(u64::to_le_bytes).find(|key| cache.shard_of(key) == shard);
        block_on(session.get_linearizable(&key.expect("keys never run out"))).into_result()?;
        let map = self.source.latest();
        let cache = map.cache(name)?;
        let server = cache.shards[shard].iter().rev().cycle().nth(attempt).expect("it has some");
        Ok(Scan::new(&map, (cache, shard), map.servers[*server].address, &session.position()))
    }

    /// The sound values, and then those in doubt.
    pub(super) fn next_keys(&self, scan: &mut Scan) -> Result<[Vec<Saved>; 2]> {
        let (started, mut error_max) = (Instant::now(), EXPIRY_ERROR_USUAL);
        let (values, date) = loop {
            let (outcome, date) = block_on(scan.next_dated(&self.client, error_max));
            // A network that is always slow must still be read.
            error_max = CALL_TIME.min(2 * error_max);
            match outcome {
                Outcome::Busy(oncue::Refusal::Unreachable) => break (None, date),
                Outcome::Busy(_) | Outcome::Timeout if started.elapsed() < REPLICA_PATIENCE => {
                    std::thread::sleep(RETRY_PAUSE)
                }
                outcome => break (outcome.into_result()?, date),
            }
        };
        let now_ms = date.duration_since(UNIX_EPOCH)?.as_millis() as u64;
        let save = |(key, Value { bytes, flags, ttl })| {
            let expires_unix_ms = ttl.map(|ttl| now_ms.saturating_add(ttl.as_millis() as u64));
            Saved { key, value: bytes, flags, expires_unix_ms }
        };
        let values = values.ok_or(anyhow!("its replicas are not ready"))?;
        Ok([values, scan.take_doubtful()].map(|values| values.into_iter().map(save).collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_minute_without_keys_or_endless_restarts_end_a_backup() {
        let start = Instant::now();
        let failures_borne = |keys_come: bool| {
            let mut patience = Patience::default();
            let is_borne = |turn: &u32| {
                if keys_come {
                    (0..100).for_each(|_| patience.renew());
                }
                patience.lasts_until(start + 2 * turn * SHARD_PATIENCE)
            };
            (0..1000).take_while(is_borne).count() as u32
        };
        assert_eq!([false, true].map(failures_borne), [1, 1 + RECOVERIES_MAX]);
    }
}
