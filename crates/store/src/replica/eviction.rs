//! Keeping a volatile shard within its quota.
//!
//! The leader chooses what goes, and logs that ahead of the writes that need the room. Followers
//! answer reads too, so they tell it which keys those were for, and how much their servers allow.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Replica;
use super::message::Body;
use crate::state::Action;
use crate::table::{Age, Hand, Hits};
use crate::{REPLICAS_MAX, Time};

/// An eviction frees this part of the quota more than it must, so that few are needed.
const SPARE_RATIO: u64 = 256;
/// Writes wait while the shard is over its quota by this part of it.
const EXCESS_RATIO: u64 = 16;
const PROPOSED_TOGETHER_MAX: usize = 4;
const UNDER_WAY_MAX: usize = 32;
/// A follower repeats its quota this often, since a report may be lost.
const QUOTA_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct UsageReport {
    hits: Vec<u32>,
    quota_bytes: u64,
}

/// An eviction that the leader has proposed and not applied.
struct UnderWay {
    index: u64,
    bytes: u64,
    aged: Age,
}

#[derive(Default)]
pub(super) struct Evicting {
    pub(super) hits: Arc<Hits>,
    hand: Hand,
    under_way: VecDeque<UnderWay>,
    /// By rank, and then the learner.
    quotas_bytes: [Option<u64>; REPLICAS_MAX + 1],
    /// The term and the quota of its last report, and when that was.
    reported: ((u64, u64), Time),
}

impl Replica {
    /// Of the replicas that are here.
    pub(super) fn least_quota_bytes(&self) -> u64 {
        let quotas = self.volatile.iter().flat_map(|it| it.evicting.quotas_bytes).zip(&self.peers);
        let quotas = quotas.filter_map(|(bytes, peer)| peer.present(self.now).and(bytes));
        quotas.fold(self.quota_bytes, u64::min)
    }

    pub(super) fn is_eviction_behind(&self) -> bool {
        self.is_volatile() && {
            let excess_bytes = self.memory_bytes().saturating_sub(self.least_quota_bytes());
            let is_over = excess_bytes > self.least_quota_bytes() / EXCESS_RATIO;
            is_over && self.state.table.keys() > 1 || self.headroom.is_overdrawn
        }
    }

    pub(super) fn evict_if_due(&mut self) {
        for _ in 0..PROPOSED_TOGETHER_MAX {
            let Some((action, bytes, aged)) = self.plan_eviction() else { return };
            let (is_proposed, index) = (self.propose(action), self.log_end().index);
            let Some(volatile) = self.volatile.as_mut().filter(|_| is_proposed) else { return };
            volatile.evicting.under_way.push_back(UnderWay { index, bytes, aged });
        }
    }

    fn plan_eviction(&mut self) -> Option<(Action, u64, Age)> {
        self.volatile.as_ref()?;
        let (leads, quota_bytes) = (self.leads() && self.life.trusted, self.least_quota_bytes());
        let wanted_bytes = self.memory_bytes() + self.serving.write_bytes as u64;
        let Evicting { hand, under_way, quotas_bytes, .. } = &mut self.volatile.as_mut()?.evicting;
        under_way.retain(|it| leads && it.index > self.state.summary.index);
        if !leads {
            *quotas_bytes = Default::default();
        }
        let going_bytes = under_way.iter().map(|it| it.bytes).sum();
        let excess_bytes = wanted_bytes.saturating_sub(going_bytes).saturating_sub(quota_bytes);
        // A value that is larger than the quota stays for as long as it is alone.
        let has_victims = self.state.table.keys() > u64::from(quota_bytes > 0)
            && self.state.table.memory_bytes() > going_bytes;
        (leads && excess_bytes > 0 && has_victims && under_way.len() < UNDER_WAY_MAX).then(|| {
            let bytes = excess_bytes + quota_bytes / SPARE_RATIO;
            let ageing = under_way.iter().map(|it| it.aged).fold(0, Age::wrapping_add);
            let (eviction, bytes) = self.state.plan_eviction((hand, ageing), bytes);
            let aged = eviction.aged;
            (Action::Evict(eviction), bytes, aged)
        })
    }

    pub(super) fn report_usage(&mut self) {
        let leader = self.leader().filter(|_| self.is_following());
        let (term, quota_bytes) = (self.term(), self.quota_bytes);
        let (Some(leader), Some(volatile)) = (leader, &mut self.volatile) else { return };
        let (hits, (last, at)) = (volatile.evicting.hits.take(), volatile.evicting.reported);
        if !hits.is_empty() || last != (term, quota_bytes) || at + QUOTA_INTERVAL <= self.now {
            volatile.evicting.reported = ((term, quota_bytes), self.now);
            self.send(leader, Body::Usage(UsageReport { hits, quota_bytes }));
        }
    }

    pub(super) fn handle_usage(&mut self, from: usize, report: &UsageReport) {
        let Some(volatile) = &mut self.volatile else { return };
        volatile.evicting.quotas_bytes[from] = Some(report.quota_bytes);
        self.state.table.warm(&report.hits, self.state.summary.age);
    }
}
