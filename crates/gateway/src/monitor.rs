//! What a gateway tells a load balancer and Prometheus.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_lite::StreamExt;
use futures_util::future::select_ok;
use oncue::{Outcome, Refusal};
use oncue_operate::metrics::Page;
use oncue_sync::plain::Mutex;

use crate::silence::key_in_each;
use crate::stats::levels;
use crate::store::Store;
use crate::{Shared, clock};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// After a failure, further shards are asked this far apart, and so many failures make it unready.
/// None waits for another, since each may take a whole timeout.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const FAILURES_MAX: usize = 20;

/// A view of a running gateway. Made by [`Gateway::monitor`](crate::Gateway::monitor).
#[derive(Clone)]
pub struct Monitor {
    shared: Arc<Shared>,
    readiness: Arc<Mutex<Result<(), String>>>,
}

impl Monitor {
    pub(crate) fn new(shared: &Arc<Shared>) -> Self {
        let readiness = Arc::new(Mutex::new(Err("no shard has answered yet".into())));
        Self { shared: Arc::clone(shared), readiness }
    }

    /// Fails, with the reason, if no shard answers the gateway. A dead shard or an overload would
    /// be the same through any other, so neither counts.
    pub fn check(&self) -> Result<(), String> {
        self.readiness.lock().clone()
    }

    /// Its figures, under the names that `stats` gives them.
    pub fn metrics(&self) -> Page {
        let (mut page, stats) = (Page::default(), &self.shared.stats);
        for (name, help, value) in levels(&self.shared) {
            page.gauge(&format!("gateway_{name}"), help, &[], value as f64);
        }
        for (name, help, value) in stats.counts() {
            page.counter(&format!("gateway_{name}"), help, &[], value as f64);
        }
        let help = "From the start of a request to its reply, whatever that is.";
        for (kind, times) in [("read", &stats.read_times), ("write", &stats.write_times)] {
            page.histogram("gateway_request_seconds", help, &[("kind", kind)], &times.read());
        }
        let help = "1 while some shard answers it.";
        page.gauge("gateway_reaches_store", help, &[], self.check().is_ok().into());
        page
    }

    /// Reads from one shard after another. `session` shares the gateway's position, so it fails
    /// where the clients' reads would. With no other view to tell, it reads only to find out why
    /// requests are failing.
    pub(crate) async fn keep_probing(self, session: impl Store) {
        let mut keys = key_in_each(session.shards()).into_iter().cycle();
        let (mut is_cut_off, mut failed_requests) = (false, 0);
        while let Some(key) = keys.next() {
            while !is_cut_off
                && Arc::strong_count(&self.readiness) == 1
                && std::mem::replace(&mut failed_requests, self.shared.stats.failures())
                    == failed_requests
            {
                tokio::time::sleep(PROBE_INTERVAL).await;
            }
            let mut result = self.probe(&session, key, Duration::ZERO).await;
            if result.is_err() {
                let retry =
                    |(key, number)| Box::pin(self.probe(&session, key, RETRY_INTERVAL * number));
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
            *self.readiness.lock() = result;
            tokio::time::sleep(if is_cut_off { RETRY_INTERVAL } else { PROBE_INTERVAL }).await;
        }
    }

    async fn probe(&self, session: &impl Store, key: Bytes, delay: Duration) -> Result<(), String> {
        tokio::time::sleep(delay).await;
        let mut read = session.read_by(clock::now() + self.shared.timeout, vec![key]);
        match read.next().await.expect("each key has an outcome").outcome {
            Outcome::Response(Ok(_))
            | Outcome::Busy(Refusal::Overloaded | Refusal::CallerOverloaded) => Ok(()),
            Outcome::Response(Err(error)) => Err(error.message),
            Outcome::Busy(why) => Err(format!("refused: {why:?}")),
            Outcome::Timeout => Err("timeout".into()),
        }
    }
}
