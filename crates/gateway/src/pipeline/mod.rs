//! The requests that a connection has read and not yet answered.
//!
//! [`pacing`] decides how many are read, and [`starting`] starts or refuses each.
//!
//! Nobody would hear that a `noreply` write was refused, so it never is: it
//! goes on in the [background](crate::background). If it is dropped after all, the connection ends.
//! A quiet binary or meta write does the same, since stock clients discard its errors.

mod pacing;
mod starting;

use std::pin::Pin;
use std::sync::Arc;
use std::task::Context;
use std::time::Duration;

use oncue::Time;
use oncue_cache::Timing;
use tokio::time::Sleep;

use crate::authors::Author;
use crate::background::Share;
use crate::calls::{Calls, Ended, News, ShardRead};
use crate::memory::Account;
use crate::order::Order;
use crate::queue::{ClosedAt, Queue};
use crate::reply;
use crate::step::{Action, Answer, Failure, Read};
use crate::store::Store;
use crate::turns::{Turn, Waiting};
use crate::window::Pacer;
use crate::{Shared, clock};

/// A pipeline this short is read whatever is in flight, so its client can count on all the replies
/// within one timeout. A store with fast disks runs so many in turn in under half of the default.
const SHORT_PIPELINE_REQUESTS_MAX: usize = 32;
pub(crate) const SHORT_PIPELINE_BYTES_MAX: usize = 32 << 10;

/// How far a read may reach past the value that is being received. What it brings is not known
/// beforehand, and all of it has to be done in one timeout. At worst this is ten writes that each
/// wait for a read of the same key, and so for a flush of their own.
pub(crate) const READ_AHEAD_BYTES: usize = 128;

/// Of a small request, and of its values.
const SMALL_BYTES_MAX: usize = 2 << 10;

/// How often in one timeout a connection looks at the requests that `noreply` writes hold up.
const REVIEWS_PER_TIMEOUT: u32 = 16;

pub(crate) struct Pipeline<'a, Session> {
    shared: &'a Shared,
    account: Arc<Account>,
    calls: Calls<Session>,
    order: Order,
    queue: Queue,
    has_dropped_write: bool,
    /// A late `noreply` write has failed, and its client is yet to ask for a reply.
    owes_failure: bool,
    has_had_unheeded: bool,
    has_quit: bool,
    /// The keys of the writes that were taken without room. One for every shard has no key.
    overdrafts: Vec<Option<Box<[u8]>>>,
    /// These come after all that are in the queue.
    waiting: Waiting<'a>,
    pacer: Pacer<'a>,
    /// These three last for one poll of the connection.
    lag: Duration,
    turn: Option<Turn<'a>>,
    /// The rest of a short pipeline has waited in the socket for a turn, with its time running.
    is_catching_up: bool,
    /// Of the last request that was read.
    deadline: Time,
    /// What [`Self::count_times_from`] was told of the request that is being read.
    timing: Option<Timing<Time>>,
    /// Requests have waited for a turn in vain, and the socket has not been empty since. What is in
    /// it has waited with them, so it is refused at once while the gateway is full.
    is_turned_away: bool,
    /// A moving average over the connection's reads, once one has been answered.
    value_bytes_mean: Option<usize>,
    /// Since the connection was last idle.
    requests_read: usize,
    bytes_read: usize,
    /// With what is still in the socket, the pipeline is over [`SHORT_PIPELINE_BYTES_MAX`].
    is_large: bool,
    /// The size that it is known to have, with what is in the socket.
    known_bytes: usize,
    /// How many requests it is known to have, with those that were seen in the socket.
    known_requests: usize,
    /// Those end within so many of its bytes.
    seen_bytes: usize,
    /// Of the requests that were last seen there.
    request_bytes_mean: Option<usize>,
    /// When a bulk load stopped to wait out a stall. The second is whether it still does.
    stall: Option<(Time, bool)>,
    /// Whether its latest request to the store was a write, and if so whether with `noreply`.
    last_write: Option<bool>,
    /// A call has failed slowly since the client last paused. What was behind it in the socket has
    /// had its timeout, so it is refused at once if its shard is silent.
    has_waited: bool,
    empty_since: Option<Time>,
    /// Runs from when reading is held back until the socket is next empty.
    survey_timer: Option<Pin<Box<Sleep>>>,
}

impl<'a, Session: Store> Pipeline<'a, Session> {
    pub(crate) fn new(session: Session, shared: &'a Shared, account: &Arc<Account>) -> Self {
        let (background, author) = (Share::new(&shared.background), Author::new(&shared.authors));
        let calls = Calls::new(session, account, &shared.stats, background, author);
        let account = Arc::clone(account);
        let (order, value_bytes_mean, requests_read, bytes_read, has_waited) = Default::default();
        Self {
            shared,
            account,
            calls,
            order,
            queue: Queue::new(clock::now()),
            has_dropped_write: false,
            owes_failure: false,
            has_had_unheeded: false,
            has_quit: false,
            overdrafts: Vec::new(),
            waiting: Waiting::default(),
            pacer: Pacer::new(&shared.window),
            lag: Duration::ZERO,
            turn: None,
            is_catching_up: false,
            deadline: Time::ZERO,
            timing: None,
            is_turned_away: false,
            value_bytes_mean,
            requests_read,
            bytes_read,
            is_large: false,
            known_bytes: 0,
            known_requests: 0,
            seen_bytes: 0,
            request_bytes_mean: None,
            stall: None,
            last_write: None,
            has_waited,
            empty_since: None,
            survey_timer: None,
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.queue.requests() == 0 && self.waiting.is_empty()
    }

    /// Whether all that it has is one request, whose reply should take little work.
    pub(crate) fn has_one_small_request(&self) -> bool {
        (self.requests_read, self.queue.requests()) == (1, 1)
            && self.bytes_read <= SMALL_BYTES_MAX
            && self.value_bytes_mean.is_none_or(|it| it <= SMALL_BYTES_MAX)
            && self.calls.background.is_empty()
    }

    /// Whether a `noreply` write has been dropped, which only closing the connection can tell.
    pub(crate) fn has_dropped_write(&self) -> bool {
        self.has_dropped_write
    }

    /// Whether its client is one that sends `noreply` or quiet writes.
    pub(crate) fn has_had_unheeded(&self) -> bool {
        self.has_had_unheeded
    }

    /// Gives no reply to any request that is yet to be read.
    pub(crate) fn cut(&mut self) {
        self.queue.cut_from(self.queue.next_request() + self.waiting.len());
    }

    pub(crate) fn is_cut(&self) -> bool {
        self.queue.is_cut()
    }

    /// For when no more input is at hand. Returns whether that makes a reply ready.
    pub(crate) fn end_batch(&mut self) -> bool {
        self.is_empty() && self.queue.end_batch()
    }

    /// Whether it will give no more replies.
    pub(crate) fn has_said_all(&self) -> bool {
        self.queue.has_said_all()
    }

    /// Whether the end of the connection is a request's only outcome, and is due now.
    pub(crate) fn owes_close(&self) -> bool {
        self.queue.closed_at().is_some()
    }

    /// Whether that request is a text `get`.
    pub(crate) fn is_closed_at_get(&self) -> bool {
        self.queue.closed_at() == Some(ClosedAt::Get)
    }

    /// Whether it has read requests that are yet to start.
    pub(crate) fn has_unstarted(&self) -> bool {
        !self.waiting.is_empty() || self.order.has_waiting()
    }

    /// Clients that come and go could leave any number of writes behind. So while there are too
    /// many, they keep their connections, which are limited.
    pub(crate) fn may_leave_writes(&self) -> bool {
        self.calls.background.is_empty() || !self.shared.background.is_full()
    }

    /// How soon it must be polled even if no call ends.
    pub(crate) fn review_within(&self) -> Option<Duration> {
        let may_be_held_up = !self.calls.background.is_empty() && self.queue.requests() > 0;
        (may_be_held_up || matches!(self.stall, Some((_, true)))).then(|| {
            let left = self.queue.oldest_deadline().map(|deadline| deadline - clock::now());
            let interval = self.shared.timeout / REVIEWS_PER_TIMEOUT;
            left.filter(|left| !left.is_zero()).map_or(interval, |left| left.min(interval))
        })
    }

    /// The connection has a thread, after waiting `lag` for it.
    pub(crate) fn resume(&mut self, lag: Duration) {
        self.lag = lag;
    }

    /// When the connection asked for the thread that it has.
    pub(crate) fn woken_at(&self, now: Time) -> Time {
        now - self.lag
    }

    /// The connection is about to give up its thread.
    pub(crate) fn suspend(&mut self) {
        (self.turn, self.is_catching_up) = (None, false);
        self.pacer.suspend();
    }

    /// Whether the gateway's threads have fallen behind.
    fn is_crowded(&self) -> bool {
        self.shared.turns.are_needed(self.lag)
    }

    /// Whether they are so far behind that requests are refused.
    pub(crate) fn is_full(&self, now: Time) -> bool {
        self.shared.turns.is_full(now)
    }

    /// Whether all that is read now will be refused.
    pub(crate) fn is_refusing(&self, now: Time) -> bool {
        self.is_turned_away && self.is_full(now)
    }

    /// A reply to any later request could show the value that this `noreply` write was to change.
    fn drop_write(&mut self, request: usize, why: &str) {
        if !std::mem::replace(&mut self.has_dropped_write, true) {
            tracing::warn!("closing a connection, since its noreply write ended as {why}");
        }
        self.queue.cut_after_lost_outcome(request);
    }

    /// The same for a late `noreply` write. Many may fail in one outage, and a close would lose the
    /// writes that are on their way, so that waits until the client has something to read.
    fn fail_late_write(&mut self, request: usize, why: &str) {
        if self.queue.owes_reply_after(request) || self.waiting.wants_reply() {
            self.drop_write(request, why);
        } else if !std::mem::replace(&mut self.owes_failure, true) {
            tracing::warn!(
                "a connection gets no more replies, since its noreply write ended as {why}"
            );
        }
    }

    /// Comes before a request that wants a reply is added.
    pub(crate) fn close_if_write_has_failed(&mut self) {
        if self.owes_failure {
            self.has_dropped_write = true;
            self.cut();
        }
    }

    /// Takes the outcomes that have come, and starts the steps that were waiting for them.
    pub(crate) fn poll_calls(&mut self, context: &mut Context) {
        self.poll_turn(context);
        if self.order.has_waiting() && !self.calls.background.is_empty() {
            let (shards, now) = (self.order.shards_with_waiting(), clock::now());
            shards.into_iter().for_each(|shard| self.start_waiting(shard, now));
        }
        loop {
            let News { ended, read } = self.calls.poll(context, |read: Read, result| {
                note_size(&mut self.value_bytes_mean, &result);
                self.queue.record(read.place, result);
                self.order.end_read(read);
            });
            if ended.is_empty() && read.is_empty() {
                return;
            }
            let now = clock::now();
            read.iter().for_each(|it| self.note_failure(it.failure.as_ref(), it.deadline, now));
            ended.into_iter().for_each(|ended| self.finish(ended, now));
            read.into_iter().for_each(|ShardRead { shard, .. }| self.start_waiting(shard, now));
        }
    }

    fn note_failure(&mut self, failure: Option<&Failure>, deadline: Time, now: Time) {
        let has_failed = matches!(failure, Some(Failure::Busy | Failure::Timeout));
        let took = self.shared.timeout.saturating_sub(deadline - now);
        self.has_waited |= self.shared.silence.is_slow_failure(has_failed, took);
    }

    fn finish(&mut self, Ended { step, result, sure_reply }: Ended, now: Time) {
        let shard = step.shard;
        self.note_failure(result.as_ref().err(), step.deadline, now);
        if matches!(result, Ok(Answer::Written(_))) {
            self.shared.silence.note_answer(shard, now);
        }
        note_size(&mut self.value_bytes_mean, &result);
        // Too late for `busy`, a failure would end the connection, and lose the next write.
        let sure_reply = sure_reply.filter(|_| self.queue.has_departed(step.place.request));
        let result = match (result, sure_reply) {
            (Err(failure), Some(reply)) if failure.is_superseded() => Ok(Answer::Written(reply)),
            (result, _) => result,
        };
        let result = result.map_err(|failure| {
            let (request, is_flush) = (step.place.request, matches!(step.action, Action::Flush(_)));
            if failure.is_superseded() {
                return Failure::Busy;
            } else if failure.is_overtaken() && !is_flush && self.queue.is_noreply_write(request) {
                self.fail_late_write(request, &reply::failure(&failure));
            } else if step.permit.is_some() {
                self.drop_write(request, &reply::failure(&failure));
            }
            failure
        });
        self.queue.record(step.place, result);
        self.order.end(step);
        self.start_waiting(shard, now);
    }

    /// Adds the replies that are ready to `output`, until that holds `bytes_max`. Returns whether
    /// there were any, though they may all have been silent ones.
    ///
    /// If the last request that was added has failed, `is_get_to_close_at` is asked whether the
    /// end of the connection is to take the place of its error.
    pub(crate) fn put_replies(
        &mut self,
        output: &mut Vec<u8>,
        bytes_max: usize,
        mut is_get_to_close_at: impl FnMut() -> bool,
    ) -> bool {
        let is_last = self.waiting.is_empty();
        self.queue.put_replies(output, bytes_max, self.shared, || is_last && is_get_to_close_at())
    }
}

impl<Session> Drop for Pipeline<'_, Session> {
    fn drop(&mut self) {
        if !self.has_quit {
            self.queue.counts.close(&self.shared.recounts, clock::now());
        }
    }
}

/// Moves the `mean` size of a connection's values towards that of one more.
fn note_size(mean: &mut Option<usize>, result: &Result<Answer, Failure>) {
    if let Some(bytes) = result.as_ref().ok().and_then(Answer::value_bytes) {
        *mean = Some((mean.unwrap_or(bytes) * 7 + bytes) / 8);
    }
}
