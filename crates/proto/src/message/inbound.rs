//! The receiver's view of a message: what has come, what is granted, and the credit that holds.

use std::ops::Range;

use super::RESENDS_MAX;
use crate::credit::Downlink;
use crate::wire::{Frame, Packer};
use crate::{Buffer, Time};

/// Pieces that would leave more gaps than this are dropped, and asked for again later.
const ISLANDS_MAX: usize = 128;

/// A piece this long has filled its datagram, so the next is likely to be just behind it.
const RUN_PIECE_BYTES: usize = 1024;

/// More than any prefix, so a message that has come this far is being granted.
const UNDER_WAY_BYTES: usize = 16 << 10;

/// What became of a piece of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Piece {
    /// Some of it had not come before.
    New,
    Repeated,
    /// It was not granted, or it would leave too many gaps.
    Stray,
}

/// A message that is being put together from pieces, which may come in any order.
pub(crate) struct Inbound {
    bytes: Buffer,
    size: u32,
    granted: u32,
    /// Everything before this has arrived.
    contiguous: u32,
    /// What has arrived after the first gap: sorted, and not touching.
    islands: Vec<Range<u32>>,
    /// Granted bytes that the link's budget still counts as on their way.
    credit: u32,
    /// What it counts besides, since a run of pieces gives its credit back together.
    unreturned: u32,
    owes_grant: bool,
    /// Gaps before this are to be asked for again.
    repair_before: u32,
    /// Bytes before this were sent and dropped, so a grant alone would not bring them.
    dropped_before: u32,
    /// Dropped bytes that have been granted, and are yet to be asked for.
    asked_again: Range<u32>,
    /// The most that it may have on its way.
    window_bytes: u32,
}

impl Inbound {
    /// Of the `sent` bytes that its sender has sent or is sending, it takes the first
    /// `unscheduled`.
    pub(crate) fn new(size: u32, (unscheduled, sent): (u32, u32), window_bytes: u32) -> Self {
        Self {
            bytes: Buffer::new(),
            size,
            granted: unscheduled.min(size),
            contiguous: 0,
            islands: Vec::new(),
            credit: 0,
            unreturned: 0,
            owes_grant: false,
            repair_before: 0,
            dropped_before: if sent > unscheduled { sent } else { 0 },
            asked_again: 0..0,
            window_bytes,
        }
    }

    pub(crate) fn is_whole(&self) -> bool {
        self.contiguous == self.size
    }

    /// How much its sender may have sent.
    pub(crate) fn sent_bytes(&self) -> u32 {
        self.granted.max(self.dropped_before)
    }

    pub(crate) fn wants_grant(&self, link: &Downlink) -> bool {
        self.granted < self.size && self.credit_wanted(link) > 0
    }

    pub(crate) fn holds_credit(&self) -> bool {
        self.credit > 0
    }

    pub(crate) fn credit_bytes(&self) -> u32 {
        self.credit
    }

    pub(crate) fn missing_bytes(&self) -> u32 {
        let in_islands: u32 = self.islands.iter().map(|island| island.end - island.start).sum();
        self.size - self.contiguous - in_islands
    }

    pub(crate) fn take_bytes(&mut self) -> Buffer {
        assert!(self.is_whole() && !self.holds_credit());
        std::mem::take(&mut self.bytes)
    }

    /// Stores a piece and returns its credit.
    pub(crate) fn insert(&mut self, offset: u32, piece: &[u8], link: &Downlink) -> Piece {
        self.insert_with(offset, piece, link, |_| None)
    }

    /// The same. Once a large message is well under way, `room` may give it a buffer of its size.
    pub(crate) fn insert_with(
        &mut self,
        offset: u32,
        piece: &[u8],
        link: &Downlink,
        room: impl FnOnce(usize) -> Option<Buffer>,
    ) -> Piece {
        let (start, end) = (offset as usize, offset as usize + piece.len());
        if piece.is_empty() || end > self.granted as usize {
            return Piece::Stray;
        }
        if end <= self.contiguous as usize {
            return Piece::Repeated;
        }
        let missing_before = self.missing_bytes();
        if !self.mark(offset..end as u32) {
            return Piece::Stray;
        }
        if (self.bytes.len()..end).contains(&UNDER_WAY_BYTES)
            && let Some(mut bytes) = room(self.size as usize)
        {
            bytes.extend_from_slice(&self.bytes);
            self.bytes = bytes;
        }
        // To copy a large buffer as it grew would keep the last bytes waiting in the socket.
        let room = if end > link.window_bytes() as usize { self.size } else { self.granted };
        self.bytes.reserve(room as usize - self.bytes.len());
        if start == self.bytes.len() {
            self.bytes.extend_from_slice(piece);
            if oncue_sync::trial::on(1) { let next = self.bytes.as_ptr_range().end; (0..piece.len().min(room as usize - end)).step_by(64).for_each(|at| oncue_sync::prefetch_to_write(next.wrapping_add(at))); }
        } else {
            self.bytes.resize(end.max(self.bytes.len()), 0);
            self.bytes[start..end].copy_from_slice(piece);
        }
        let credit = self.credit.min(self.outstanding_bytes());
        let unreturned = self.unreturned + self.credit - credit;
        if credit > 0 && piece.len() >= RUN_PIECE_BYTES && unreturned < link.window_bytes() / 4 {
            (self.credit, self.unreturned) = (credit, unreturned);
        } else {
            self.hold(credit, link);
        }
        if self.missing_bytes() < missing_before { Piece::New } else { Piece::Repeated }
    }

    /// The credit that a grant would take now; zero while a further grant is not worth a send.
    pub(crate) fn credit_wanted(&self, link: &Downlink) -> u32 {
        let missing = self.missing_bytes();
        let wanted = missing.min(self.window_bytes).saturating_sub(self.credit);
        let is_worthwhile = missing <= self.window_bytes || wanted >= link.window_bytes() / 3;
        if is_worthwhile { wanted.min(link.window_bytes()) } else { 0 }
    }

    /// Grants what [`Inbound::credit_wanted`] said.
    pub(crate) fn grant(&mut self, now: Time, link: &Downlink) {
        let (wanted, before) = (self.credit_wanted(link), self.granted);
        link.book(now, wanted);
        let (credit, received) = (self.credit + wanted, self.size - self.missing_bytes());
        self.granted = before.max(self.size.min(received + credit));
        self.owes_grant = true;
        if before < self.dropped_before {
            let start = if self.asked_again.is_empty() { before } else { self.asked_again.start };
            self.asked_again = start..self.granted.min(self.dropped_before);
        }
        self.hold(self.outstanding_bytes().min(credit), link);
    }

    /// Gives the credit back. Bytes that were granted are still taken if they come.
    pub(crate) fn release(&mut self, link: &Downlink) {
        self.hold(0, link);
    }

    /// Treats all that was granted and has not come as lost, and the grant itself too.
    pub(crate) fn ask_again(&mut self) {
        self.repair_before = self.granted;
        self.owes_grant = true;
    }

    /// Packs the grant and the requests to resend that are due. Returns the number of the latter.
    pub(crate) fn pack(&mut self, packer: &mut Packer<'_>, attempt: u64) -> u64 {
        if std::mem::take(&mut self.owes_grant) {
            packer.frame(Frame::Grant { attempt, limit: self.granted });
        }
        if let Range { start, end } = std::mem::take(&mut self.asked_again)
            && start < end
        {
            packer.frame(Frame::Resend { attempt, start, end });
        }
        let repair_before = std::mem::take(&mut self.repair_before);
        let gaps = self.gaps_before(repair_before).take(RESENDS_MAX);
        let frames = gaps.map(|Range { start, end }| Frame::Resend { attempt, start, end });
        frames.map(|frame| packer.frame(frame)).count() as u64
    }

    fn outstanding_bytes(&self) -> u32 {
        self.missing_bytes() - (self.size - self.granted)
    }

    fn hold(&mut self, credit: u32, link: &Downlink) {
        let counted = std::mem::replace(&mut self.credit, credit);
        link.exchange(counted + std::mem::take(&mut self.unreturned), credit);
    }

    fn gaps_before(&self, limit: u32) -> impl Iterator<Item = Range<u32>> {
        let starts = [self.contiguous].into_iter().chain(self.islands.iter().map(|at| at.end));
        let ends = self.islands.iter().map(|island| island.start).chain([limit]);
        starts
            .zip(ends)
            .map(move |(start, end)| start..end.min(limit))
            .filter(|gap| !gap.is_empty())
    }

    /// Records that `range` has arrived, unless that would take one island too many.
    fn mark(&mut self, mut range: Range<u32>) -> bool {
        let first = self.islands.partition_point(|island| island.end < range.start);
        let after = self.islands.partition_point(|island| island.start <= range.end);
        if first < after {
            range.start = range.start.min(self.islands[first].start);
            range.end = range.end.max(self.islands[after - 1].end);
            self.islands.drain(first..after);
        }
        if range.start <= self.contiguous {
            self.contiguous = range.end;
        } else if self.islands.len() < ISLANDS_MAX {
            self.islands.insert(first, range);
        } else {
            return false;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Settings;

    proptest! {
        #[test]
        fn agrees_with_a_map_of_every_byte(
            pieces in prop::collection::vec((0..260_usize, 0..60_usize), 0..60),
        ) {
            const SIZE: usize = 250;
            let link = Downlink::new(&Settings::default(), 1);
            let message: Vec<u8> = (0..=255).cycle().take(400).collect();
            let (mut inbound, mut arrived) = (Inbound::new(SIZE as u32, (0, 0), link.window_bytes()), [false; SIZE]);
            inbound.grant(Time::ZERO, &link);
            for (start, length) in pieces {
                let range = start..start + length;
                let is_news = arrived.get(range.clone()).is_some_and(|flags| flags.contains(&false));
                prop_assert_eq!(inbound.insert(start as u32, &message[range.clone()], &link) == Piece::New, is_news);
                if is_news {
                    arrived[range].fill(true);
                }
                let missing: Vec<_> = (0..SIZE as u32).filter(|&at| !arrived[at as usize]).collect();
                prop_assert_eq!(link.granted_bytes() as usize, missing.len());
                prop_assert_eq!(inbound.gaps_before(SIZE as u32).flatten().collect::<Vec<_>>(), missing);
            }
            inbound.insert(0, &message[..SIZE], &link);
            prop_assert_eq!(&inbound.take_bytes()[..], &message[..SIZE]);
        }
    }
}
