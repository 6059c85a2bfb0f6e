//! How many requests a connection may read.
//!
//! Each has one timeout from when it was read, so the connection must read no more than it can
//! finish. [`Pipeline::has_room`] decides that. The rest stays in the socket, where no clock runs.
//! For a short pipeline that depends on this connection alone, and what the others do decides only
//! whether a request starts at once, or [waits for a turn](crate::turns). A long one's writes also
//! wait to be read until the [window](crate::window) has room.

use std::task::Context;

use oncue::Time;
use oncue_cache::VALUE_BYTES_MAX;
use tokio::time::sleep;

use super::{Pipeline, READ_AHEAD_BYTES, SHORT_PIPELINE_BYTES_MAX, SHORT_PIPELINE_REQUESTS_MAX};
use crate::background::STALL_TIME;
use crate::clock;
use crate::order::Order;
use crate::parser::{Begun, Command, Parser};
use crate::socket::{Socket, Stream};
use crate::store::Store;

/// Beyond these, a longer one waits in the socket. Writes are fewer, since no more should be in
/// flight than a shard saves in a few milliseconds.
const STEPS_MAX: usize = 1024;
const WRITES_MAX: usize = 128;
const WRITE_BYTES_MAX: usize = 1 << 20;

/// The same for the values that reads are expected to bring: a few milliseconds of a 10 Gbit link.
const READ_BYTES_MAX: usize = 4 << 20;

/// The most reads that one piece of input holds.
const READS_AT_ONCE_MAX: usize = READ_AHEAD_BYTES / "get k\r\n".len();

/// More reads than a short pipeline has, even of the longest keys.
const LOOK_AHEAD_BYTES: usize = 10 << 10;

impl<Session: Store> Pipeline<'_, Session> {
    /// Whether it is left unread until the window has room.
    pub(crate) fn waits_for_window(&self) -> bool {
        self.pacer.is_waiting()
    }

    /// Whether the backlog can take a write to `key`, whose value has these `bytes`.
    pub(crate) fn can_keep(&self, key: &[u8], bytes: usize) -> bool {
        self.calls.background.has_room_for(key, bytes)
    }

    /// Whether it has taken a write for which the backlog had no room, and still has none.
    pub(crate) fn is_overdrawn(&mut self) -> bool {
        let background = &self.calls.background;
        self.overdrafts.retain(|key| match key {
            Some(key) => !background.has_room_for(key, 0),
            None => background.is_full(),
        });
        !self.overdrafts.is_empty()
    }

    /// A write that has been read starts even without room, or later ones would pass it.
    pub(super) fn note_overdraft(&mut self, command: &Command) {
        let (key, bytes) = match command {
            _ if !self.calls.background.is_full() => return,
            Command::Write(write) | Command::MetaWrite { write, .. } => {
                (&write.key[..], write.value_bytes())
            }
            Command::Oversized(key) => (&key[..], 0),
            _ => return self.overdrafts.push(None),
        };
        if !self.can_keep(key, bytes) {
            self.overdrafts.push(Some(key.into()));
        }
    }

    /// Whether what is read next could still be part of a short pipeline.
    fn is_short(&self) -> bool {
        self.requests_read < SHORT_PIPELINE_REQUESTS_MAX
            && self.known_requests <= SHORT_PIPELINE_REQUESTS_MAX
            && self.bytes_read < SHORT_PIPELINE_BYTES_MAX
            && !self.is_large
    }

    /// Whether the pipeline is known not to be.
    pub(crate) fn is_long(&self) -> bool {
        self.requests_read > SHORT_PIPELINE_REQUESTS_MAX
            || self.bytes_read > SHORT_PIPELINE_BYTES_MAX
            || self.is_large
    }

    /// The request that is about to be added has more behind it. A load must be known by its first
    /// write, so `unread` says how much. That takes a system call, and is asked ever more rarely.
    pub(crate) fn note_more(&mut self, unread: impl FnOnce() -> usize) {
        let asks = !self.is_large && self.requests_read.count_ones() <= 1;
        if asks {
            self.known_bytes = self.bytes_read + unread();
            self.is_large = self.known_bytes > SHORT_PIPELINE_BYTES_MAX;
        }
    }

    /// How many reads are expected to bring as much as should be on its way at once.
    fn reads_max(&self) -> usize {
        READ_BYTES_MAX.div_ceil(self.value_bytes_mean.unwrap_or(VALUE_BYTES_MAX).max(1))
    }

    /// A short pipeline is read whatever its values weigh, so this finds out whether one that may
    /// bring too much is short. Its bytes do not tell, so the requests in the socket are counted.
    pub(crate) fn look_ahead(&mut self, parser: &Parser, socket: &mut Socket<impl Stream>) {
        // The next input may add several, but one that is writing is spared the system calls.
        let unseen = if self.last_write.is_none() { READS_AT_ONCE_MAX } else { 0 };
        if self.queue.load.reads + unseen >= self.reads_max()
            && self.is_short()
            && self.bytes_read >= self.seen_bytes
        {
            let mut input = socket.look_ahead(LOOK_AHEAD_BYTES);
            let bytes = input.len();
            let count = parser.count_ahead(&mut input, SHORT_PIPELINE_REQUESTS_MAX + 1);
            self.seen_bytes = self.bytes_read + bytes - socket.input.len();
            self.known_requests = self.requests_read + count;
            self.request_bytes_mean = (bytes - input.len()).checked_div(count);
        }
    }

    /// How much to read at once, beyond a value that is being received.
    pub(crate) fn read_ahead_bytes(&self) -> usize {
        match self.request_bytes_mean {
            Some(mean) if self.known_requests > SHORT_PIPELINE_REQUESTS_MAX => {
                mean.saturating_mul(self.reads_max() + 1).clamp(1, READ_AHEAD_BYTES)
            }
            _ => READ_AHEAD_BYTES,
        }
    }

    /// Whether a little more input can be read, and be done in time.
    pub(crate) fn has_room(&self, now: Time) -> bool {
        if !self.waiting.has_room() {
            return false;
        } else if self.is_empty() {
            return true;
        }
        let load = self.queue.load;
        let keeps_up = self.waiting.is_empty()
            && !self.order.has_waiting()
            && self.queue.oldest_start().is_some_and(|it| now - it < self.shared.timeout / 2)
            && load.steps.max(self.queue.requests()) < STEPS_MAX
            && load.writes < WRITES_MAX
            && load.write_bytes < WRITE_BYTES_MAX
            && load.reads < self.reads_max();
        (self.is_short() || keeps_up) && !self.account.must_save()
    }

    /// Whether the window lets it read on, with this much of a request in hand.
    pub(crate) fn poll_window(&mut self, context: &mut Context, so_far: Begun, now: Time) -> bool {
        let is_lone = self.requests_read == 0;
        let is_writing = match so_far {
            // Only a read can show that the pipeline has ended, and the next may be a short one.
            Begun::Nothing if self.is_empty() => false,
            Begun::Nothing | Begun::Line => self.last_write.is_some(),
            Begun::Value => true,
        };
        // A `noreply` write is not lost by waiting, and a small pipeline must be read promptly
        // enough that a dead shard fails all of it in one timeout.
        let is_careful = self.is_large && self.last_write != Some(true);
        !self.is_long()
            || is_lone
            || !is_writing
            || !self.waits_out_stall(now) && self.pacer.poll_room(context, is_careful, now)
    }

    /// Whether a bulk load is left in its socket, since a shard that has just fallen silent may
    /// only have stalled or be holding an election. No stock client sends a refused write again.
    /// A dead shard may delay it by a timeout for each 32 KiB, of which a failure has taken one.
    fn waits_out_stall(&mut self, now: Time) -> bool {
        let is_load = self.is_large && self.last_write == Some(false);
        let is_stall = is_load && self.shared.silence.has_begun_within(STALL_TIME, now);
        let timeouts = self.known_bytes.max(self.bytes_read) / SHORT_PIPELINE_BYTES_MAX;
        let patience = self.shared.timeout * timeouts.saturating_sub(1) as u32;
        let since = self.stall.map_or(now, |(since, _)| since);
        self.stall = is_stall.then_some((since, now - since < patience.min(STALL_TIME)));
        matches!(self.stall, Some((_, true)))
    }

    /// While a request that has used half of its time holds up the reading, has the gateway find
    /// out which shards are silent.
    pub(crate) fn poll_held_up(&mut self, context: &mut Context) {
        let (now, timeout) = (clock::now(), self.shared.timeout);
        let is_held_up = || self.pacer.is_waiting() || !self.has_room(now);
        let oldest = self.queue.oldest_deadline().filter(|&it| it > now && is_held_up());
        let Some(deadline) = oldest else { return };
        let wait = match (deadline - now).checked_sub(timeout / 2) {
            Some(wait) if !wait.is_zero() => wait.min(timeout / 2),
            _ => {
                self.shared.silence.survey(deadline - timeout, now);
                // The gateway may have had to put that off.
                timeout / 8
            }
        };
        // One that is running falls due no later, so it is not set again for each request.
        while self
            .survey_timer
            .get_or_insert_with(|| Box::pin(sleep(wait)))
            .as_mut()
            .poll(context)
            .is_ready()
        {
            self.survey_timer = None;
        }
    }

    pub(crate) fn note_read(&mut self, bytes: usize, now: Time) {
        self.bytes_read += bytes;
        // After a shorter gap, these bytes may have been waiting in the client's own buffer.
        let is_gap = |since| now - since > self.shared.timeout / 4;
        // If reading has been held back since, they may have been waiting in the socket.
        if self.empty_since.take().is_some_and(is_gap) && self.survey_timer.is_none() {
            self.has_waited = false;
        }
    }

    /// The socket is empty, so whatever comes next has waited behind nothing.
    pub(crate) fn note_drained(&mut self, now: Time) {
        (self.empty_since, self.survey_timer) = (self.empty_since.or(Some(now)), None);
        (self.is_turned_away, self.is_catching_up) = (false, false);
        if self.is_empty() {
            (self.requests_read, self.bytes_read) = (0, 0);
            (self.is_large, self.known_bytes, self.stall) = (false, 0, None);
            (self.known_requests, self.seen_bytes, self.request_bytes_mean) = (0, 0, None);
            self.queue.shrink();
            if self.calls.background.is_empty() {
                self.order = Order::default();
            }
        }
    }
}
