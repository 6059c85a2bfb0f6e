//! A server outside the shard that records how far it has come, as `oncue-cache`'s recorder does.

use std::collections::BTreeMap;

use oncue_store::{Checkpoint, Latest, ReportReceipt, Time};

use crate::server::Server;

#[derive(Clone, Default)]
pub(crate) struct Steward {
    pub(crate) record: Option<Checkpoint>,
    /// By server.
    receipts: BTreeMap<u32, ReportReceipt>,
    round_ms: u128,
}

impl Steward {
    pub(crate) fn calling_every(round_ms: u128) -> Self {
        Self { round_ms, ..Self::default() }
    }

    /// One whose record is always fresh, one as it ships, and one whose record is old.
    pub(crate) fn of_all_ages() -> Vec<Self> {
        [3, 800, 4_900].map(Self::calling_every).into()
    }

    pub(crate) fn step(&mut self, servers: &mut [Server], now: Time) {
        if now.as_millis().is_multiple_of(self.round_ms) {
            let awake = servers.iter_mut().filter(|server| now >= server.paused_until);
            awake.for_each(|server| self.call(server, now));
        }
    }

    pub(crate) fn call(&mut self, server: &mut Server, now: Time) {
        let view = server.readable_view(now);
        let Some(process) = &mut server.process else { return };
        let receipt = self.receipts.entry(server.member.server).or_default();
        let is_restored = process.receipts.shows_restore(*receipt);
        match view.filter(|view| self.record.is_none_or(|it| view.continues(it, is_restored))) {
            Some(view) => {
                *receipt = process.receipts.issue(*receipt, &[(0, view.checkpoint())]);
                self.record = Some(view.checkpoint());
            }
            None => self.tell(server, is_restored),
        }
    }

    pub(crate) fn tell(&self, server: &mut Server, is_restored: bool) {
        if let Some((process, recorded)) = server.process.as_mut().zip(self.record) {
            process.replica.hear_of(Latest { epoch: recorded.epoch, ..Latest::default() });
            process.replica.hear_of_record(recorded, is_restored);
        }
    }
}
