//! How to tell an etcd that was restored from a snapshot from one that has only restarted.
//!
//! A snapshot has the keys and their revisions, but not etcd's own log, which begins again. So a
//! key says how far that log had come. A copy of etcd's folder has both, and shows only a later term
//! than its stamp, as every restart does. So a new term counts once somebody has stamped it.

use futures_lite::future::try_zip;
use oncue_etcd::api::{Keys, Step, Txn};
use serde::{Deserialize, Serialize};

use super::Etcd;
use super::format::to_json;
use crate::Error;

const NO_STATUS: &str = "etcd refuses this user its status, so a restored etcd cannot be told \
    from a sound one. It gives no warrants, and shards that lack a replica can stop. Use etcd \
    3.5.32, 3.6.12 or later, give the user the role root, or add a fourth server";

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Stamp {
    cluster_id: u64,
    term: u64,
    index: Option<u64>,
}

impl Stamp {
    /// Whether one log can have come here from `earlier`. Each revision takes an entry.
    fn continues(self, earlier: Self, revisions: u64) -> bool {
        self.cluster_id == earlier.cluster_id
            && self.term >= earlier.term
            && self
                .index
                .is_none_or(|it| it.saturating_sub(earlier.index.unwrap_or(0)) >= revisions)
    }

    /// A restored log catches up with an old stamp in the end, but an idle etcd must not fill up.
    fn outdates(self, earlier: Self) -> bool {
        self.term > earlier.term
            || self.index > earlier.index.map(|it| it.saturating_add(it / 8 + 8))
    }
}

impl Etcd {
    /// Runs `mark` if etcd has been restored since it was last stamped, and keeps the stamp fresh.
    /// Returns a revision from which every reading shows what `mark` has done, here or elsewhere.
    /// It fails if etcd hides how far its log has come, since a restore could then pass, or has a new
    /// term, for which it cannot `vouch`.
    pub(in crate::source) fn check_stamp(
        &self,
        mark: impl FnOnce() -> Result<(), Error>,
        vouch: impl FnOnce() -> Result<(), Error>,
    ) -> Result<i64, Error> {
        let key = &self.keys.stamp();
        let (mut listing, progress) =
            self.call(async |client| try_zip(client.get(Keys::one(key)), client.progress()).await)?;
        let (header, pair) = (listing.header, listing.pairs.pop().unwrap_or_default());
        let index = progress.map(|it| it.raft_index);
        let now = Stamp { cluster_id: header.cluster_id, term: header.raft_term, index };
        let earlier =
            serde_json::from_slice(&pair.value).unwrap_or(Stamp { term: 0, index: None, ..now });
        // The stamp's own revision came after its index.
        let revisions =
            progress.map_or(0, |it| it.header.revision - (pair.mod_revision - 1).max(1));
        let renew = || self.transact(&Txn::new([], [Step::put(key, to_json(&now), None)]));
        let mut stamped_at = pair.mod_revision;
        if !now.continues(earlier, revisions.try_into().unwrap_or(0)) {
            mark()?;
            stamped_at = renew()?.header.revision;
        } else if now.outdates(earlier) {
            if now.term > earlier.term {
                vouch()?;
            }
            // A full etcd still gives warrants.
            drop(renew());
        }
        progress.map(|_| stamped_at).ok_or_else(|| Error::Etcd(NO_STATUS.into()))
    }

    /// Advice for an operator, if etcd refuses what [`Self::check_stamp`] needs.
    pub(in crate::source) fn hidden_status(&self) -> Option<&'static str> {
        let progress = self.call(async |client| client.progress().await);
        matches!(progress, Ok(None)).then_some(NO_STATUS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_has_begun_again_if_it_has_other_members_an_earlier_term_or_too_few_entries() {
        let earlier = Stamp { cluster_id: 1, term: 3, index: Some(100) };
        let later = Stamp { index: Some(110), ..earlier };
        assert!(later.continues(earlier, 10) && !later.continues(earlier, 11));
        assert!(Stamp { term: 4, index: None, ..later }.continues(earlier, 0));
        assert!(!Stamp { term: 2, ..later }.continues(earlier, 1));
        assert!(!Stamp { cluster_id: 2, ..later }.continues(earlier, 1));
    }
}
