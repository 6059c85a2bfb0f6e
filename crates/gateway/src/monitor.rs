//! What a gateway tells a load balancer and Prometheus.

use std::sync::Arc;

use oncue_operate::metrics::Page;

use crate::stats::levels;
use crate::store::Store;
use crate::{Readiness, Shared};

/// A view of a running gateway. Made by [`Gateway::monitor`](crate::Gateway::monitor).
#[derive(Clone)]
pub struct Monitor {
    shared: Arc<Shared>,
    readiness: Readiness,
}

impl Monitor {
    pub(crate) fn new(shared: &Arc<Shared>) -> Self {
        Self { shared: Arc::clone(shared), readiness: Readiness::default() }
    }

    /// Fails, with the reason, if no shard answers the gateway. A dead shard or an overload would
    /// be the same through any other, so neither counts.
    pub fn check(&self) -> Result<(), String> {
        self.readiness.check()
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

    /// `session` shares the gateway's position, so it fails where the clients' reads would.
    pub(crate) async fn keep_probing(self, session: impl Store) {
        let Self { shared, readiness } = self;
        readiness.keep_probing(session, shared.timeout, || shared.stats.failures()).await;
    }
}
