//! Showing a shard's read copies what this replica has applied; see `crate::copy`.

use std::sync::Arc;

use super::Replica;
use crate::copy::Feed;

impl Replica {
    /// Tells the replica whether its shard has read copies. Every voter then keeps a feed, so that
    /// a copy can turn to any of them.
    pub fn set_has_copies(&mut self, has_copies: bool) {
        if has_copies {
            self.feeding.get_or_insert_default();
        } else if let Some(feeding) = self.feeding.take() {
            feeding.tend_fills(None, crate::Time::MAX).into_iter().for_each(|it| self.let_go(it));
        }
    }

    /// What its host answers the copies' calls from, for as long as it lets this replica answer
    /// reads.
    pub fn feed(&self) -> Option<&Arc<Feed>> {
        self.feeding.as_ref().map(|feeding| feeding.feed())
    }

    /// The replaced values that it keeps for the copies that it is filling.
    pub(crate) fn fill_bytes(&self) -> u64 {
        self.feeding.as_ref().map_or(0, |feeding| feeding.fill_bytes())
    }

    pub(super) fn tend_feed(&mut self) {
        let Some(mut feeding) = self.feeding.take() else { return };
        let (now, until) = (self.now, self.readable_until());
        let until = if self.life.caught_up { until } else { crate::Time::ZERO };
        let hits = self.volatile.as_ref().map(|volatile| &*volatile.evicting.hits);
        // A copy must tell which values may be overdue, and no backup goes by its clock.
        let lateness_ms = self.lateness_ms() + self.clock_doubt_ms();
        let (time, kept_bytes) = ((now, lateness_ms, until), self.settings.limits.log_tail_bytes);
        feeding.publish((&self.state, hits), self.lineage(), time, kept_bytes);
        let state = (now < until).then_some((&self.state, self.promises.epoch));
        feeding.tend_fills(state, now).into_iter().for_each(|table| self.let_go(table));
        // A read copy can be done without, so it keeps no voter's catch-up from beginning.
        let bytes_max = if self.headroom.is_crowded { kept_bytes } else { u64::MAX };
        if let Some(table) = feeding.charge_fills(&self.state.table, bytes_max) {
            self.let_go(table);
        }
        self.feeding = Some(feeding);
    }
}
