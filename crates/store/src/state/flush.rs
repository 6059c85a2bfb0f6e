//! Delayed flushes.
//!
//! A flush must take nothing before it is due, and nothing that was saved after. If the length of
//! an outage is in doubt, so is that moment. The flush then comes when it is surely due, and spares
//! whatever has been stored since it may have been.
//!
//! Nobody can tell whether those values should be there, so they are *doubtful*: a read of one
//! fails, and so does a write that would depend on it. Only leaders and views heed that, so every
//! entry has the effect that it has in any release.

use serde::{Deserialize, Serialize};

use super::State;
use crate::table::{Header, Item, NEVER_MS};
use crate::{Change, Refusal, Write};

/// What is known of the moment at which the pending flush is really due.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum FlushDoubt {
    /// It may be due this long before its log time.
    EarlierByMs(u64),
    /// It may have been due ever since this version was given out.
    SparesAfter(u64),
}

impl Default for FlushDoubt {
    fn default() -> Self {
        Self::EarlierByMs(0)
    }
}

impl FlushDoubt {
    /// When an item goes, by its own expiry or by the flush at `flush_ms`.
    pub(crate) fn end_ms(self, flush_ms: u64, item: &Header) -> u64 {
        match self {
            Self::SparesAfter(cas) if item.cas > cas => item.expires_ms,
            _ => item.expires_ms.min(flush_ms),
        }
    }
}

impl State {
    /// Replaces any flush that is still to come.
    pub(super) fn set_flush(&mut self, due_ms: u64) {
        (self.summary.flush_ms, self.summary.flush_doubt) = (due_ms, FlushDoubt::default());
    }

    /// Takes the news that log time may have missed so much of an outage.
    pub(super) fn note_gap(&mut self, missed_ms_max: u64) {
        if let FlushDoubt::EarlierByMs(doubt_ms) = &mut self.summary.flush_doubt {
            *doubt_ms = doubt_ms.saturating_add(missed_ms_max);
        }
    }

    /// As leader, fails if any of these writes, in an entry of `time_ms`, would act on a doubtful
    /// value. Such a write is first made a request of its own, so that it fails alone.
    pub(crate) fn check_doubts(&self, writes: &[Write], time_ms: u64) -> Result<(), Refusal> {
        let summary = &self.summary;
        let depends = |write: &Write| {
            use Change::{Delete, FlushAll, Restore, Set};
            !matches!(write.change, Set(_) | Restore(_) | Delete | FlushAll(_))
        };
        if summary.flush_ms <= time_ms && summary.flush_doubt != FlushDoubt::default() {
            // Which values the flush leaves in doubt shows once the next entry is applied.
            return if writes.iter().any(depends) { Err(Refusal::Overloaded) } else { Ok(()) };
        }
        let is_doubtful = |item: &Item| item.header().cas <= summary.doubtful_cas_max;
        let is_refused = |write: &Write| {
            summary.doubtful_cas_max > 0
                && depends(write)
                && self.table.get(&write.key, time_ms).is_some_and(is_doubtful)
        };
        match writes.iter().position(is_refused) {
            None => Ok(()),
            // Clients of any release let a delete or a flush replace a write that waits for room.
            Some(_) if writes.len() == 1 => Err(Refusal::NoRoom),
            Some(before) => Err(Refusal::TooHeavy(before.max(1))),
        }
    }

    pub(super) fn flush_if_due(&mut self) {
        let summary = &mut self.summary;
        if summary.flush_ms == NEVER_MS {
            return;
        }
        match (summary.flush_ms.saturating_sub(summary.time_ms), summary.flush_doubt) {
            (0, doubt) => {
                match doubt {
                    FlushDoubt::EarlierByMs(_) => self.table.flush(),
                    FlushDoubt::SparesAfter(cas) => self.table.flush_up_to(cas),
                }
                summary.doubtful_cas_max = if self.table.keys() > 0 { summary.last_cas } else { 0 };
                self.rivals.note_flush((summary.index, summary.time_ms));
                self.set_flush(NEVER_MS);
            }
            (left_ms, FlushDoubt::EarlierByMs(doubt_ms)) if left_ms <= doubt_ms => {
                summary.flush_doubt = FlushDoubt::SparesAfter(summary.last_cas);
            }
            _ => {}
        }
    }
}
