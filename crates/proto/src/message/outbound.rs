//! The sender's view of a message: what it may send, and what it must send again.

use std::ops::Range;

use arrayvec::ArrayVec;

use super::RESENDS_MAX;
use crate::wire::{Frame, Packer};

/// Only offsets. The bytes stay with the call or the response.
pub(crate) struct Outbound {
    size: u32,
    granted: u32,
    sent: u32,
    resends: ArrayVec<Range<u32>, RESENDS_MAX>,
}

impl Outbound {
    pub(crate) fn new(size: u32, unscheduled: u32) -> Self {
        Self { size, granted: unscheduled.min(size), sent: 0, resends: ArrayVec::new() }
    }

    pub(crate) fn has_begun(&self) -> bool {
        self.sent > 0
    }

    /// What [`Outbound::pack`] would send now.
    pub(crate) fn ready_bytes(&self) -> u32 {
        self.granted - self.sent + self.resends.iter().map(|it| it.end - it.start).sum::<u32>()
    }

    /// Whether some of that lies beyond its `prefix`.
    pub(crate) fn has_granted_bytes(&self, prefix: u32) -> bool {
        self.granted > self.sent.max(prefix) || self.resends.iter().any(|it| it.end > prefix)
    }

    pub(crate) fn note_all_sent(&mut self) {
        self.sent = self.size;
    }

    pub(crate) fn is_all_sent(&self) -> bool {
        self.sent == self.size
    }

    /// Grants are cumulative, so a late or repeated one does nothing.
    pub(crate) fn grant(&mut self, limit: u32) {
        self.granted = self.granted.max(limit.min(self.size));
    }

    /// Sends `range` again. What was never sent goes out under its grant instead.
    pub(crate) fn resend(&mut self, range: Range<u32>) {
        let range = range.start..range.end.min(self.sent);
        if !range.is_empty() && !self.resends.contains(&range) {
            // If this is full, the receiver asks again.
            let _ = self.resends.try_push(range);
        }
    }

    /// Packs the message's `head`, with its first bytes if those are to be sent.
    pub(crate) fn pack_head(&mut self, packer: &mut Packer<'_>, head: Frame, message: &[u8]) {
        let (start, end) = match self.resends.iter_mut().find(|range| range.start == 0) {
            Some(range) => (&mut range.start, range.end),
            None if self.sent == 0 => (&mut self.sent, self.granted),
            None => (&mut 0, 0),
        };
        *start = packer.message(head, &message[..end as usize]);
    }

    /// Packs what may be sent of `message`. Returns whether all of that fitted.
    pub(crate) fn pack(&mut self, packer: &mut Packer<'_>, attempt: u64, message: &[u8]) -> bool {
        debug_assert_eq!(message.len(), self.size as usize);
        let mut pack =
            |start: u32, end: u32| packer.data(attempt, start, &message[start as _..end as _]);
        self.resends.retain(|range| {
            range.start += pack(range.start, range.end);
            range.start < range.end
        });
        self.sent += pack(self.sent, self.granted);
        self.resends.is_empty() && self.sent == self.granted
    }
}
