//! One side of a stream: the bytes that it has yet to deliver, and those that it has yet to read.
//!
//! A reader gives its writer *credit* for as much as it has room for. So a reader that stops holds
//! up its own writer, and nothing else.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;

use super::wire::{End, Parcel, Receipt, Segment};
use super::{Loss, StreamError};

/// Large enough that a call's own cost is small, and small enough to hold a core only briefly.
pub(super) const SEGMENT_BYTES_MAX: usize = 256 << 10;
/// What a segment costs beyond its bytes, so that many short ones take no more memory than a few.
pub(super) const SEGMENT_COST: usize = 256;
/// What each buffer of each stream may always hold.
pub(super) const ROOM_MIN: usize = 32 << 10;
/// What a reader's buffer grows to while it keeps up: over a millisecond at 10 Gbit/s.
pub(super) const ROOM_MAX: usize = 2 << 20;
/// Shorter pieces are copied together, and longer ones are kept as they are.
const COPIED_BYTES_MAX: usize = 4 << 10;

/// What all the streams of this process may hold beyond their least.
pub(crate) static BUDGET: Budget = Budget::new(256 << 20);

/// Puts `bytes` in place of the 256 MiB that all of this process's streams may buffer beyond their
/// least. Call it before any is opened.
#[doc(hidden)]
pub fn set_stream_budget(bytes: usize) {
    BUDGET.0.store(bytes, Relaxed);
}

/// Bytes that buffers may grow by. A stream that gets none is only slower.
pub(crate) struct Budget(AtomicUsize);

impl Budget {
    pub(super) const fn new(bytes: usize) -> Self {
        Self(AtomicUsize::new(bytes))
    }

    #[cfg(test)]
    pub(super) fn left(&self) -> usize {
        self.0.load(Relaxed)
    }
}

/// How much one buffer may hold.
struct Room {
    bytes: usize,
    budget: &'static Budget,
}

impl Room {
    /// Does nothing if the budget lacks the difference.
    fn resize(&mut self, bytes: usize) {
        let (before, after) = (self.bytes, bytes.max(ROOM_MIN));
        let pay = |left: usize| (left + before).checked_sub(after);
        if after != before && self.budget.0.fetch_update(Relaxed, Relaxed, pay).is_ok() {
            self.bytes = after;
        }
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        self.resize(0);
    }
}

/// What has been written, until the other side has it.
pub(super) struct Outbox {
    /// What is in no segment yet: these, and then the tail.
    pieces: VecDeque<Bytes>,
    tail: Vec<u8>,
    uncut_bytes: usize,
    /// From when it is closed until its last segment is cut.
    end: Option<End>,
    is_closed: bool,
    /// The segments that have no receipt, of which the first has the number `delivered`.
    kept: VecDeque<Segment>,
    kept_bytes: usize,
    delivered: u64,
    /// All those that have a receipt, for as long as it can be [rewound](Self::rewind).
    spares: Option<Vec<Segment>>,
    spent: u64,
    credit: u64,
    room: Room,
}

impl Outbox {
    fn new(budget: &'static Budget) -> Self {
        Self {
            pieces: VecDeque::new(),
            tail: Vec::new(),
            uncut_bytes: 0,
            end: None,
            is_closed: false,
            kept: VecDeque::new(),
            kept_bytes: 0,
            delivered: 0,
            spares: None,
            spent: 0,
            credit: ROOM_MIN as u64,
            room: Room { bytes: ROOM_MIN, budget },
        }
    }

    pub(super) fn held_bytes(&self) -> usize {
        self.uncut_bytes + self.kept_bytes
    }

    /// Whether it takes one more write, of any length. It grows only for bytes that have credit.
    fn has_room(&mut self) -> bool {
        // Short segments spend the reader's room on their cost. The two buffers together must still
        // take what is promised, so this one makes up for that.
        let lost = ((self.next_number() + 1) * SEGMENT_COST as u64).min(ROOM_MIN as u64) as usize;
        let may_leave = self.uncut_bytes < self.credit_left() + ROOM_MIN + lost;
        if may_leave && (self.room.bytes + lost..2 * ROOM_MAX).contains(&self.held_bytes()) {
            self.room.resize(self.held_bytes() + SEGMENT_BYTES_MAX);
        }
        may_leave && self.held_bytes() < self.room.bytes + lost
    }

    pub(super) fn copy_in(&mut self, bytes: &[u8]) {
        self.uncut_bytes += bytes.len();
        self.tail.extend_from_slice(bytes);
        if self.tail.len() >= ROOM_MIN {
            self.seal_tail();
        }
    }

    pub(super) fn move_in(&mut self, bytes: impl AsRef<[u8]> + Send + 'static) {
        if bytes.as_ref().len() <= COPIED_BYTES_MAX {
            return self.copy_in(bytes.as_ref());
        }
        self.seal_tail();
        self.uncut_bytes += bytes.as_ref().len();
        self.pieces.push_back(Bytes::from_owner(bytes));
    }

    fn seal_tail(&mut self) {
        if !self.tail.is_empty() {
            self.pieces.push_back(std::mem::take(&mut self.tail).into());
        }
    }

    pub(super) fn credit(&self) -> u64 {
        self.credit
    }

    fn credit_left(&self) -> usize {
        ((self.credit - self.spent) as usize).saturating_sub(SEGMENT_COST).min(ROOM_MAX)
    }

    /// The length of the segment that would be cut now.
    pub(super) fn next_bytes(&self) -> usize {
        self.uncut_bytes.min(self.credit_left()).min(SEGMENT_BYTES_MAX)
    }

    pub(super) fn next_number(&self) -> u64 {
        self.delivered + self.kept.len() as u64
    }

    /// How many segments it has made, or has the bytes for.
    pub(super) fn offered(&self) -> u64 {
        self.next_number() + self.uncut_bytes.div_ceil(SEGMENT_BYTES_MAX) as u64
    }

    /// The end alone needs no credit.
    pub(super) fn can_cut(&self) -> bool {
        self.next_bytes() > 0 || self.end.is_some() && self.uncut_bytes == 0
    }

    pub(super) fn lacks_credit(&self) -> bool {
        self.uncut_bytes > 0 && self.credit_left() == 0
    }

    /// Makes the next segment, if there is anything to send.
    pub(super) fn cut(&mut self) -> Option<&Segment> {
        if !self.can_cut() {
            return None;
        }
        let bytes = self.next_bytes();
        let end = self.end.take_if(|_| bytes == self.uncut_bytes);
        self.seal_tail();
        let (mut data, mut left) = (Vec::new(), bytes);
        while left > 0 {
            let first = self.pieces.front_mut().expect("its bytes are counted");
            let piece = first.split_to(left.min(first.len()));
            if first.is_empty() {
                self.pieces.pop_front();
            }
            left -= piece.len();
            data.push(piece);
        }
        (self.uncut_bytes, self.kept_bytes) = (self.uncut_bytes - bytes, self.kept_bytes + bytes);
        self.spent += cost(bytes);
        // Another reader would have given no credit for more.
        self.spares.take_if(|_| self.spent > ROOM_MIN as u64);
        self.kept.push_back(Segment { number: self.next_number(), data, end });
        self.kept.back()
    }

    /// One that has been cut, and has no receipt.
    pub(super) fn segment(&self, number: u64) -> Option<&Segment> {
        self.kept.get(usize::try_from(number.checked_sub(self.delivered)?).ok()?)
    }

    /// Receipts may come in any order.
    fn take_receipt(&mut self, receipt: Receipt) -> Result<(), Loss> {
        if receipt.segments > self.next_number() {
            return Err(Loss::Garbled);
        }
        self.credit = self.credit.max(receipt.credit);
        while self.delivered < receipt.segments {
            let segment = self.kept.pop_front().expect("it was cut");
            (self.kept_bytes, self.delivered) =
                (self.kept_bytes - segment.len(), self.delivered + 1);
            if let Some(spares) = &mut self.spares {
                spares.push(segment);
            }
        }
        self.room.resize(self.room.bytes.min(self.held_bytes()));
        Ok(())
    }

    /// Call it before anything is written.
    pub(super) fn allow_rewinding(&mut self) {
        self.spares = Some(Vec::new());
    }

    pub(super) fn forbid_rewinding(&mut self) {
        self.spares = None;
    }

    pub(super) fn can_rewind(&self) -> bool {
        self.spares.is_some()
    }

    /// Takes back every receipt and all credit, so that a new reader can have the same segments.
    pub(super) fn rewind(&mut self) {
        for segment in self.spares.replace(Vec::new()).expect("it can be").into_iter().rev() {
            self.kept_bytes += segment.len();
            self.kept.push_front(segment);
        }
        (self.delivered, self.credit) = (0, ROOM_MIN as u64);
    }

    fn clear(&mut self) {
        *self = Self { is_closed: true, ..Self::new(self.room.budget) };
    }
}

fn cost(bytes: usize) -> u64 {
    if bytes == 0 { 0 } else { (bytes + SEGMENT_COST) as u64 }
}

/// What has come, until it is read.
pub(super) struct Inbox {
    /// The number of the first segment that has not come.
    next: u64,
    early: BTreeMap<u64, Segment>,
    unread: VecDeque<Bytes>,
    end: Option<End>,
    /// The costs of all that has come, and of all that has been read.
    arrived: u64,
    read: u64,
    room: Room,
}

impl Inbox {
    fn new(budget: &'static Budget) -> Self {
        let (early, unread, room) =
            (<_>::default(), <_>::default(), Room { bytes: ROOM_MIN, budget });
        Self { next: 0, early, unread, end: None, arrived: 0, read: 0, room }
    }

    pub(super) fn receipt(&self) -> Receipt {
        Receipt { segments: self.next, credit: self.read + self.room.bytes as u64 }
    }

    /// Whether a writer that knows of the credit `told` should hear of what there is now.
    pub(super) fn has_news(&self, told: u64) -> bool {
        let more = self.receipt().credit.saturating_sub(told);
        self.end.is_none() && more >= self.room.bytes as u64 / 4
    }

    pub(super) fn free_bytes(&self) -> usize {
        (self.receipt().credit - self.arrived) as usize
    }

    /// Whether it has no room, and reading would make some.
    pub(super) fn awaits_its_reader(&self) -> bool {
        !self.unread.is_empty() && self.free_bytes() <= SEGMENT_COST
    }

    /// What is left of a segment keeps its part of the room. Its start is copied, so as not to keep
    /// the whole of it.
    fn read(&mut self, bytes_max: usize) -> Option<Bytes> {
        let first = self.unread.front_mut()?;
        if first.len() > bytes_max {
            self.read += bytes_max as u64;
            return Some(Bytes::copy_from_slice(&first.split_to(bytes_max)));
        }
        self.read += cost(first.len());
        self.unread.pop_front()
    }

    pub(super) fn has(&self, number: u64) -> bool {
        number < self.next || self.early.contains_key(&number)
    }

    pub(super) fn is_whole(&self) -> bool {
        self.end.is_some()
    }

    fn take(&mut self, segment: Segment) -> Result<(), Loss> {
        let bytes = segment.len();
        if self.has(segment.number) || self.is_whole() {
            return Ok(());
        }
        // Only a stream's last segment is free.
        let is_last = || self.early.values().all(|it| it.end.is_none());
        let is_sound = if segment.end.is_some() { is_last() } else { bytes > 0 };
        if !is_sound || cost(bytes) > self.free_bytes() as u64 {
            return Err(Loss::Garbled);
        }
        self.arrived += cost(bytes);
        if self.unread.is_empty() && bytes >= self.room.bytes / 8 {
            self.room.resize(ROOM_MAX.min(4 * self.room.bytes));
        }
        self.early.insert(segment.number, segment);
        while let Some(Segment { data, end, .. }) =
            self.end.is_none().then(|| self.early.remove(&self.next)).flatten()
        {
            self.unread.extend(data.into_iter().filter(|it| !it.is_empty()));
            (self.next, self.end) = (self.next + 1, end);
        }
        Ok(())
    }
}

/// What a stream's reader gets next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Chunk {
    /// Some bytes, which need not be those of one write.
    Data(Bytes),
    /// There are no more, and the writer has ended with this.
    End(Bytes),
}

/// Both directions at one side, and the tasks that wait for them.
pub(crate) struct Flow {
    pub(super) outbox: Outbox,
    pub(super) inbox: Inbox,
    /// Why nothing more is sent or received.
    stopped: Option<StreamError>,
    reader: Option<Waker>,
    writer: Option<Waker>,
    /// The tasks that wait for it to stop. Each of those few has a place of its own.
    watchers: [Option<Waker>; 2],
}

impl Flow {
    pub(crate) fn new(budget: &'static Budget) -> Self {
        let (outbox, inbox) = (Outbox::new(budget), Inbox::new(budget));
        Self { outbox, inbox, stopped: None, reader: None, writer: None, watchers: [None, None] }
    }

    /// Takes what the other side has sent. Any of it may be old, or have come before.
    pub(super) fn take(&mut self, Parcel { receipt, segment, reset, .. }: Parcel) {
        if self.stopped.is_some() {
            return;
        } else if let Some(why) = reset {
            return self.stop(why);
        }
        let taken = self.outbox.take_receipt(receipt);
        if let Err(loss) = taken.and_then(|()| segment.map_or(Ok(()), |it| self.inbox.take(it))) {
            self.stop(StreamError::Lost(loss));
        }
    }

    /// The first reason stands. What has come in order can still be read.
    pub(crate) fn stop(&mut self, why: StreamError) {
        if self.stopped.is_none() {
            self.stopped = Some(why);
            self.outbox.clear();
            self.inbox.early.clear();
        }
    }

    pub(crate) fn has_written(&self) -> bool {
        self.outbox.offered() > 0
    }

    pub(crate) fn stopped(&self) -> Option<&StreamError> {
        self.stopped.as_ref()
    }

    /// Says that nothing more will be written. The first end stands.
    pub(crate) fn close(&mut self, end: End) {
        if !std::mem::replace(&mut self.outbox.is_closed, true) {
            self.outbox.end = Some(end);
        }
    }

    fn check_open(&self) -> Result<(), StreamError> {
        match &self.stopped {
            Some(why) => Err(why.clone()),
            None if self.outbox.is_closed => Err(StreamError::Ended),
            None => Ok(()),
        }
    }

    pub(super) fn poll_room(&mut self, context: &Context<'_>) -> Poll<Result<(), StreamError>> {
        self.check_open()?;
        if self.outbox.has_room() {
            return Poll::Ready(Ok(()));
        }
        self.writer = Some(context.waker().clone());
        Poll::Pending
    }

    /// Says whether there is room for another write.
    pub(super) fn write(&mut self, write: impl FnOnce(&mut Outbox)) -> Result<bool, StreamError> {
        self.check_open()?;
        write(&mut self.outbox);
        Ok(self.outbox.has_room())
    }

    pub(super) fn poll_read(
        &mut self,
        context: &Context<'_>,
        bytes_max: usize,
    ) -> Poll<Result<Chunk, StreamError>> {
        if let Some(data) = self.inbox.read(bytes_max) {
            Poll::Ready(Ok(Chunk::Data(data)))
        } else if let Some(end) = &self.inbox.end {
            Poll::Ready(end.outcome().map(Chunk::End))
        } else if let Some(why) = &self.stopped {
            Poll::Ready(Err(why.clone()))
        } else {
            self.reader = Some(context.waker().clone());
            Poll::Pending
        }
    }

    /// `place` is 0 for the stream's writer, and 1 for its host.
    pub(crate) fn poll_stopped(
        &mut self,
        context: &Context<'_>,
        place: usize,
    ) -> Poll<StreamError> {
        let Some(why) = &self.stopped else {
            self.watchers[place] = Some(context.waker().clone());
            return Poll::Pending;
        };
        Poll::Ready(why.clone())
    }

    /// The tasks that can now go on. Wake them once no lock is held.
    pub(crate) fn take_wakers(&mut self) -> impl Iterator<Item = Waker> + use<> {
        let is_stopped = self.stopped.is_some();
        let can_read = is_stopped || self.inbox.is_whole() || !self.inbox.unread.is_empty();
        let reader = self.reader.take_if(|_| can_read);
        let writer = self.writer.take_if(|_| self.outbox.is_closed || self.outbox.has_room());
        let [first, second] = self.watchers.each_mut().map(|it| it.take_if(|_| is_stopped));
        [reader, writer, first, second].into_iter().flatten()
    }
}
