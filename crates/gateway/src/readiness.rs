//! Whether any shard of a cache answers.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_lite::StreamExt;
use futures_util::future::select_ok;
use oncue::{Outcome, Refusal};
use oncue_sync::plain::Mutex;

use crate::clock;
use crate::silence::key_in_each;
use crate::store::Store;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// After a failure, further shards are asked this far apart, and so many failures make it unready.
/// None waits for another, since each may take a whole timeout.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const FAILURES_MAX: usize = 20;

/// What a cache's probes have found. Clones share that.
#[derive(Clone)]
pub struct Readiness(Arc<Mutex<Result<(), String>>>);

impl Default for Readiness {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Err("no shard has answered yet".into()))))
    }
}

impl Readiness {
    /// Fails, with the reason, if no shard answers.
    pub fn check(&self) -> Result<(), String> {
        self.0.lock().clone()
    }

    /// Reads from one shard after another, giving each `timeout`. With no clone to tell, it reads
    /// only to find out why the count of requests' `failures` has grown.
    pub async fn keep_probing(
        self,
        session: impl Store,
        timeout: Duration,
        failures: impl Fn() -> u64,
    ) {
        let mut keys = key_in_each(session.shards()).into_iter().cycle();
        let (mut is_cut_off, mut failed_requests) = (false, 0);
        while let Some(key) = keys.next() {
            while !is_cut_off
                && Arc::strong_count(&self.0) == 1
                && std::mem::replace(&mut failed_requests, failures()) == failed_requests
            {
                tokio::time::sleep(PROBE_INTERVAL).await;
            }
            let mut result = probe((&session, timeout), key, Duration::ZERO).await;
            if result.is_err() {
                let retry = |(key, number)| {
                    Box::pin(probe((&session, timeout), key, RETRY_INTERVAL * number))
                };
                let retries = select_ok(keys.by_ref().take(FAILURES_MAX).zip(1..).map(retry));
                result = retries.await.map(drop);
            }
            let result = result.map_err(|why| {
                format!(
                    "no shard answers ({why}); check `cluster status`, the secret and the \
                     network, and restart the gateway if the store has gone back in time"
                )
            });
            if let (Err(problem), false) = (&result, is_cut_off) {
                tracing::warn!("{problem}");
            }
            is_cut_off = result.is_err();
            *self.0.lock() = result;
            tokio::time::sleep(if is_cut_off { RETRY_INTERVAL } else { PROBE_INTERVAL }).await;
        }
    }
}

async fn probe(
    (session, timeout): (&impl Store, Duration),
    key: Bytes,
    delay: Duration,
) -> Result<(), String> {
    tokio::time::sleep(delay).await;
    let mut read = session.read_by(clock::now() + timeout, vec![key]);
    match read.next().await.expect("each key has an outcome").outcome {
        Outcome::Response(Ok(_))
        | Outcome::Busy(Refusal::Overloaded | Refusal::CallerOverloaded) => Ok(()),
        Outcome::Response(Err(error)) => Err(error.message),
        Outcome::Busy(why) => Err(format!("refused: {why:?}")),
        Outcome::Timeout => Err("timeout".into()),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use oncue::Time;
    use oncue_cache::{Portion, Reply, Retry, Write};

    use super::*;
    use crate::{Call, Portions};

    /// Serves no read. It refuses one in ten as an overload, and the others time out.
    #[derive(Clone, Default)]
    struct Starved(Arc<AtomicU64>);

    impl Store for Starved {
        fn shards(&self) -> usize {
            30
        }

        fn write_by(&self, _: Time, _: usize, _: Write) -> Call<Outcome<Reply>> {
            unreachable!("it is only read")
        }

        fn write_retrying(&self, _: Time, _: usize, _: Write, _: Retry) -> Call<Outcome<Reply>> {
            unreachable!("it is only read")
        }

        fn read_by(&self, _: Time, keys: Vec<Bytes>) -> Portions {
            let outcome = match self.0.fetch_add(1, Relaxed) % 10 {
                9 => Outcome::Busy(Refusal::Overloaded),
                _ => Outcome::Timeout,
            };
            let portion = Portion { indexes: (0..keys.len()).collect(), outcome };
            Box::pin(futures_lite::stream::once(portion))
        }
    }

    #[tokio::test(start_paused = true)]
    #[ignore = "known bug: a-few-refusals-keep-a-gateway-ready"]
    async fn a_few_refusals_do_not_hide_that_no_read_is_served() {
        let readiness = Readiness::default();
        let probing = readiness.clone().keep_probing(Starved::default(), RETRY_INTERVAL, || 0);
        assert!(tokio::time::timeout(15 * PROBE_INTERVAL, probing).await.is_err());
        assert!(readiness.check().is_err(), "it is ready after 15 s with no read served");
    }
}
