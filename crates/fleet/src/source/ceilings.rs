//! etcd's record of the versions that a small cluster's shards have used, for [a forced
//! recovery](crate::versions).

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::Duration;

use oncue_store::UNRECORDED_VERSIONS;

use super::MapSource;
use crate::Error;

const PAUSE: Duration = Duration::from_secs(1);
/// etcd may have lost them, or be a new one, so it is asked again after so many pauses.
const PAUSES_TO_REPEAT: u64 = 30;
/// A ceiling rises in such steps, so it is seldom written, and a loss of nothing skips no epoch.
const STEP: u64 = UNRECORDED_VERSIONS / 2;

impl MapSource {
    /// Keeps storing ceilings above the [`versions`](oncue_cache::Server::last_versions) of the
    /// server `name`, on a thread that lasts as long as the process. It does nothing unless the map
    /// lives in etcd, and has too few servers to do without that.
    pub fn keep_ceilings(
        &self,
        name: String,
        versions: impl Fn() -> Vec<(u64, u64)> + Send + 'static,
    ) -> Result<(), Error> {
        if self.0.etcd.is_none() {
            return Ok(());
        }
        let source = self.clone();
        crate::spawn("map-ceilings", move || {
            let mut stored = BTreeMap::new();
            for pauses in 1.. {
                sleep(PAUSE);
                let Some(etcd) = source.recording_etcd() else { continue };
                let high = versions().into_iter().filter(|it| it.1 > UNRECORDED_VERSIONS);
                let ceilings =
                    BTreeMap::from_iter(high.map(|it| (it.0, it.1.next_multiple_of(STEP))));
                let is_due = ceilings != stored || pauses % PAUSES_TO_REPEAT == 0;
                if is_due && !ceilings.is_empty() && etcd.raise_ceilings(&name, &ceilings).is_ok() {
                    stored = ceilings;
                }
            }
        })
    }

    /// By shard id, the highest that any server has [kept](Self::keep_ceilings).
    pub(crate) fn ceilings(&self) -> Result<BTreeMap<u64, u64>, Error> {
        self.etcd().map_or(Ok(BTreeMap::new()), |etcd| etcd.ceilings())
    }
}
