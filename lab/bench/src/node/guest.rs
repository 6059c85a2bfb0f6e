//! What an ordinary server adds, so that `oncue bench --cluster` can measure it.

use oncue::{Buffer, Context, Failure, Method, RawMethod, Service, Stats};
use oncue_rig::OwnUsage;

use super::compute::{Worker, compute_service};
use super::waits;

/// It stands for every compute service of a workload.
pub(crate) const GUEST_SERVICE: &str = "bench";
/// Answers with the host's [`Stats`], the process's [`OwnUsage`] and its handlers' waits, as JSON.
pub(crate) const STATS: RawMethod = Method::raw_read(GUEST_SERVICE, "stats");

/// A service that spins for up to 5 ms a call, as its callers ask, so it is for test clusters only.
/// `stats` gives those of the host, once that has started.
pub fn guest_service(stats: impl Fn() -> Option<Stats> + Send + Sync + 'static) -> Service {
    compute_service(GUEST_SERVICE, Worker::guest()).handle(STATS, move |_: &Context, _| {
        let json = serde_json::to_vec(&(
            stats().ok_or(Failure::Busy)?,
            OwnUsage::now(),
            waits::recorded(),
        ));
        json.map(Buffer::from).map_err(|error| Failure::Error(error.to_string()))
    })
}

/// The store's read hook: records how long the read has waited.
pub fn guest_read_hook(context: &Context, _key: &[u8]) {
    Worker::guest().begin(context);
}
