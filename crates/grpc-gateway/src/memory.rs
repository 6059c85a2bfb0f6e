//! Counts what calls hold, so that clients take bounded memory and no one of them takes it all.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

/// What a stream may always leave unread. Each frame is unread for a moment, and the uploads that
/// have filled the memory must not end a conversation of short messages.
const UNREAD_BYTES_MIN: usize = 8 << 10;

/// What all connections hold.
pub(crate) struct Memory {
    limit_bytes: usize,
    used_bytes: AtomicUsize,
    /// The part of that which is for [tables](crate::tables).
    table_bytes: AtomicUsize,
    /// The part which is for streams, and so may stay for hours.
    stream_bytes: AtomicUsize,
    /// The part of that which is for their responses.
    download_bytes: AtomicUsize,
}

/// What one connection holds.
pub(crate) struct Account {
    memory: Arc<Memory>,
    held_bytes: AtomicUsize,
    /// The part of that which only its closing gives back.
    table_bytes: AtomicUsize,
    is_overgrown: AtomicBool,
    charges: AtomicUsize,
}

/// What one call holds. It is given back when this is dropped.
pub(crate) struct Charge {
    account: Arc<Account>,
    bytes: AtomicUsize,
    /// Whether it stands for one of its connection's streams. If not, it is in `stream_bytes`.
    is_counted: bool,
    is_download: bool,
}

impl Memory {
    pub(crate) fn new(limit_bytes: usize) -> Self {
        let (used_bytes, table_bytes, stream_bytes, download_bytes) = Default::default();
        Self { limit_bytes, used_bytes, table_bytes, stream_bytes, download_bytes }
    }

    pub(crate) fn used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    /// Whether responses that nobody takes should make way, before calls have to be refused. That
    /// is once half of what streams leave is in use, since idle ones may keep half for good.
    pub(crate) fn is_short(&self) -> bool {
        self.used_bytes() > self.limit_bytes.midpoint(self.stream_bytes.load(Relaxed))
    }
}

impl Account {
    pub(crate) fn new(memory: &Arc<Memory>) -> Self {
        let (held_bytes, table_bytes, is_overgrown, charges) = Default::default();
        Self { memory: Arc::clone(memory), held_bytes, table_bytes, is_overgrown, charges }
    }

    /// Whether all connections together hold over half of the memory.
    pub(crate) fn is_past_half(&self) -> bool {
        self.memory.used_bytes() > self.memory.limit_bytes / 2
    }

    /// Whether downloads may take more than their least. With all that, and with the half for which
    /// streams are admitted, they still leave a quarter of the memory to calls.
    pub(crate) fn has_room_for_downloads(&self) -> bool {
        self.memory.download_bytes.load(Relaxed) < self.memory.limit_bytes / 8
    }

    /// About how many streams are open: each has a charge for its request, or for its response.
    pub(crate) fn charges(&self) -> usize {
        self.charges.load(Relaxed)
    }

    /// Charges for the most that its tables have taken. They exist already, so this cannot fail.
    pub(crate) fn note_tables(&self, bytes: usize) {
        let more = bytes.saturating_sub(self.table_bytes.fetch_max(bytes, Relaxed));
        if more > 0 {
            self.add(more, self.memory.limit_bytes);
            let all_bytes = self.memory.table_bytes.fetch_add(more, Relaxed) + more;
            self.is_overgrown.fetch_or(all_bytes > self.memory.limit_bytes, Relaxed);
        }
    }

    /// The tables go with the connection, though calls that it has given up may run on.
    pub(crate) fn free_tables(&self) {
        let bytes = self.table_bytes.swap(0, Relaxed);
        for count in [&self.held_bytes, &self.memory.used_bytes, &self.memory.table_bytes] {
            count.fetch_sub(bytes, Relaxed);
        }
    }

    /// Whether its tables have grown when tables alone filled the memory. It then opens no stream.
    pub(crate) fn is_overgrown(&self) -> bool {
        self.is_overgrown.load(Relaxed)
    }

    /// Whether it is overgrown, or is charged for tables and those have begun to crowd calls out.
    pub(crate) fn should_give_up_tables(&self) -> bool {
        let is_crowded = self.memory.table_bytes.load(Relaxed) > self.memory.limit_bytes / 4;
        self.is_overgrown() || is_crowded && self.table_bytes.load(Relaxed) > 0
    }

    /// Whether it is charged for tables, and the memory is as good as full, mostly with those. The
    /// calls that keep their connections open may have taken the rest.
    pub(crate) fn shuts_all_out(&self) -> bool {
        let Memory { limit_bytes, used_bytes, table_bytes, .. } = &*self.memory;
        let is_full = used_bytes.load(Relaxed) > limit_bytes - limit_bytes / 256
            && table_bytes.load(Relaxed) > limit_bytes / 4 * 3;
        is_full && self.table_bytes.load(Relaxed) > 0
    }

    fn add(&self, bytes: usize, limit_bytes: usize) -> bool {
        let held_bytes = self.held_bytes.fetch_add(bytes, Relaxed) + bytes;
        let used_bytes = self.memory.used_bytes.fetch_add(bytes, Relaxed) + bytes;
        held_bytes + used_bytes <= limit_bytes
    }
}

impl Charge {
    pub(crate) fn new(account: &Arc<Account>) -> Self {
        account.charges.fetch_add(1, Relaxed);
        Self { account: Arc::clone(account), bytes: 0.into(), is_counted: true, is_download: false }
    }

    /// One for a call that may stream, which has another.
    pub(crate) fn aside(account: &Arc<Account>) -> Self {
        Self {
            account: Arc::clone(account),
            bytes: 0.into(),
            is_counted: false,
            is_download: false,
        }
    }

    /// The same, for the pieces of its response.
    pub(crate) fn for_download(account: &Arc<Account>) -> Self {
        Self { account: Arc::clone(account), bytes: 0.into(), is_counted: false, is_download: true }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    /// The parts of the memory that it is counted in.
    fn parts(&self) -> impl Iterator<Item = &AtomicUsize> {
        let Memory { stream_bytes, download_bytes, .. } = &*self.account.memory;
        (!self.is_counted)
            .then_some(stream_bytes)
            .into_iter()
            .chain(self.is_download.then_some(download_bytes))
    }

    /// Gives back so many of its bytes, or all that it has.
    pub(crate) fn give_back(&self, bytes: usize) {
        let less = |held: usize| (held > 0).then(|| held.saturating_sub(bytes));
        if let Ok(held) = self.bytes.fetch_update(Relaxed, Relaxed, less) {
            self.account.held_bytes.fetch_sub(held.min(bytes), Relaxed);
            self.account.memory.used_bytes.fetch_sub(held.min(bytes), Relaxed);
            self.parts().for_each(|part| _ = part.fetch_sub(held.min(bytes), Relaxed));
        }
    }

    /// Says whether a request has room. A connection may hold as much as is still free: half at
    /// most, and less as others fill the memory.
    pub(crate) fn add_to_request(&self, bytes: usize) -> bool {
        self.add(bytes, self.account.memory.limit_bytes)
    }

    /// A response has twice the room, since its call has run and nothing told its size beforehand.
    pub(crate) fn add_to_response(&self, bytes: usize) -> bool {
        self.add(bytes, 2 * self.account.memory.limit_bytes)
    }

    /// Streams leave a quarter of the memory to calls, whatever their handlers leave unread. Calls
    /// soon end, so a burst of those ends no stream.
    pub(crate) fn add_to_unread(&self, bytes: usize) -> bool {
        let Memory { limit_bytes, stream_bytes, .. } = &*self.account.memory;
        self.add_to_response(bytes)
            && (stream_bytes.load(Relaxed) <= limit_bytes / 4 * 3
                || self.bytes.load(Relaxed) <= UNREAD_BYTES_MIN)
    }

    fn add(&self, bytes: usize, limit_bytes: usize) -> bool {
        // In this order, so that nothing is given back before the account has it.
        self.parts().for_each(|part| _ = part.fetch_add(bytes, Relaxed));
        let has_room = self.account.add(bytes, limit_bytes);
        self.bytes.fetch_add(bytes, Relaxed);
        has_room
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.account.charges.fetch_sub(self.is_counted.into(), Relaxed);
        self.give_back(usize::MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tables_that_stay_just_under_the_limit_shut_others_out_too() {
        let shuts_out = |(table_bytes, call_bytes)| {
            let account = Account::new(&Arc::new(Memory::new(1000)));
            account.note_tables(table_bytes);
            account.add(call_bytes, usize::MAX);
            account.shuts_all_out()
        };
        assert_eq!([(500, 499), (990, 0), (990, 9)].map(shuts_out), [false, false, true]);
    }

    #[test]
    fn idle_streams_alone_do_not_have_slow_readers_cut_off() {
        let is_short = |(stream_bytes, response_bytes)| {
            let account = Arc::new(Account::new(&Arc::new(Memory::new(1000))));
            let (streams, responses) = (Charge::aside(&account), Charge::new(&account));
            streams.add(stream_bytes, usize::MAX);
            responses.add(response_bytes, usize::MAX);
            account.memory.is_short()
        };
        let loads = [(0, 500), (0, 501), (500, 250), (500, 251)];
        assert_eq!(loads.map(is_short), [false, true, false, true]);
    }

    #[test]
    fn unread_uploads_end_neither_for_calls_nor_a_stream_of_short_messages() {
        let memory = Arc::new(Memory::new(4 << 20));
        let account = || Arc::new(Account::new(&memory));
        let (call, upload) = (Charge::new(&account()), Charge::aside(&account()));
        assert!(call.add_to_request(1 << 20) && upload.add_to_unread(3 << 20));
        assert!(Charge::aside(&account()).add_to_unread(1000));
        assert!(!upload.add_to_unread(1));
        upload.give_back(2 << 20);
        assert!(upload.add_to_unread(1 << 20));
    }
}
