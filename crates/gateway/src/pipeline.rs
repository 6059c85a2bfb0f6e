//! The requests that a connection has read and not yet answered.
//!
//! Each has one timeout from when it was read, so the connection must read no more than it can
//! finish. [`Pipeline::has_room`] decides that. The rest stays in the socket, where no clock runs.
//! For a short pipeline that depends on this connection alone, and what the others do decides only
//! whether a request starts at once, or [waits for a turn](crate::turns). A long one's writes also
//! wait to be read until the [window](crate::window) has room.
//!
//! A `noreply` write is the exception. Nobody would hear that it was refused, so it never is: it
//! goes on in the [background](crate::background). If it is dropped after all, the connection ends.
//! A quiet binary or meta write does the same, since stock clients discard its errors.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use oncue::Time;
use oncue_cache::{Timing, VALUE_BYTES_MAX, shard_of};
use tokio::time::{Sleep, sleep};

use crate::Shared;
use crate::authors::Author;
use crate::background::{STALL_TIME, Share};
use crate::calls::{Calls, Ended, News, ShardRead};
use crate::memory::{Account, Charge};
use crate::order::Order;
use crate::parser::{Begun, Command, Rejection, Request};
use crate::queue::{Load, Queue};
use crate::reply::{self, Form, Work};
use crate::stats::{Counter, Kind};
use crate::step::{Action, Answer, Failure, Place, Read, Step};
use crate::store::Store;
use crate::turns::{Held, Turn, Waiting};
use crate::window::{Pacer, Ticket};

/// A pipeline this short is read whatever is in flight, so its client can count on all the replies
/// within one timeout. A store with fast disks runs so many in turn in under half of the default.
const SHORT_PIPELINE_REQUESTS_MAX: usize = 32;
pub(crate) const SHORT_PIPELINE_BYTES_MAX: usize = 32 << 10;

/// Beyond these, a longer one waits in the socket. Writes are fewer, since no more should be in
/// flight than a shard saves in a few milliseconds.
const STEPS_MAX: usize = 1024;
const WRITES_MAX: usize = 128;
const WRITE_BYTES_MAX: usize = 1 << 20;

/// The same for the values that reads are expected to bring: a few milliseconds of a 10 Gbit link.
const READ_BYTES_MAX: usize = 4 << 20;

/// A step with less time than this would turn a `busy` into a `timeout`.
const STEP_TIME_MIN: Duration = Duration::from_millis(2);

/// About what a step takes beside its key and value: its places in the lists, and its answer.
const STEP_COST_BYTES: usize = 384;

/// How often in one timeout a connection looks at the requests that `noreply` writes hold up.
const REVIEWS_PER_TIMEOUT: u32 = 16;

pub(crate) struct Pipeline<'a, Session> {
    shared: &'a Shared,
    account: Arc<Account>,
    calls: Calls<Session>,
    order: Order,
    queue: Queue,
    has_dropped_write: bool,
    has_had_unheeded: bool,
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
        let (order, queue, value_bytes_mean, requests_read, bytes_read, has_waited) =
            Default::default();
        Self {
            shared,
            account,
            calls,
            order,
            queue,
            has_dropped_write: false,
            has_had_unheeded: false,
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
        self.queue.is_cut_at_fence
    }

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
    fn note_overdraft(&mut self, command: &Command) {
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

    /// Whether it has read requests that are yet to start.
    pub(crate) fn has_unstarted(&self) -> bool {
        !self.waiting.is_empty() || self.order.has_waiting()
    }

    /// Whether what is read next could still be part of a short pipeline.
    fn is_short(&self) -> bool {
        self.requests_read < SHORT_PIPELINE_REQUESTS_MAX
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

    /// Clients that come and go could leave any number of writes behind. So while there are too
    /// many, they keep their connections, which are limited.
    pub(crate) fn may_leave_writes(&self) -> bool {
        self.calls.background.is_empty() || !self.shared.background.is_full()
    }

    /// How soon it must be polled even if no call ends.
    pub(crate) fn review_within(&self) -> Option<Duration> {
        let may_be_held_up = !self.calls.background.is_empty() && self.queue.requests() > 0;
        (may_be_held_up || matches!(self.stall, Some((_, true)))).then(|| {
            let left = self.queue.oldest_deadline().map(|deadline| deadline - oncue::now());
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

    /// Whether a little more input can be read, and be done in time.
    pub(crate) fn has_room(&self, now: Time) -> bool {
        if !self.waiting.has_room() {
            return false;
        } else if self.is_empty() {
            return true;
        }
        let load = self.queue.load;
        let value_bytes = self.value_bytes_mean.unwrap_or(VALUE_BYTES_MAX);
        let keeps_up = self.waiting.is_empty()
            && !self.order.has_waiting()
            && self.queue.oldest_start().is_some_and(|it| now - it < self.shared.timeout / 2)
            && load.steps.max(self.queue.requests()) < STEPS_MAX
            && load.writes < WRITES_MAX
            && load.write_bytes < WRITE_BYTES_MAX
            && load.reads * value_bytes < READ_BYTES_MAX;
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
        let (now, timeout) = (oncue::now(), self.shared.timeout);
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
    pub(crate) fn note_drained(&mut self, withholds_replies: bool, now: Time) {
        (self.empty_since, self.survey_timer) = (self.empty_since.or(Some(now)), None);
        (self.is_turned_away, self.is_catching_up) = (false, false);
        if self.is_empty() && !withholds_replies {
            (self.requests_read, self.bytes_read) = (0, 0);
            (self.is_large, self.known_bytes, self.stall) = (false, 0, None);
            self.queue.shrink();
            if self.calls.background.is_empty() {
                self.order = Order::default();
            }
        }
    }

    /// Has the next request's times to live, or its delay, count from `at`.
    pub(crate) fn count_times_from(&mut self, timing: Timing<Time>) {
        self.timing = Some(timing);
    }

    /// Takes a request that has just been read. Its wait for the thread counts against it.
    pub(crate) fn add(&mut self, request: Request, now: Time) {
        let timing = self.timing.take();
        // Its client will see it fail, and may send it again.
        if self.queue.is_cut() && !request.is_unheeded() {
            return;
        }
        let Request { command, noreply, frame } = request;
        if !(self.is_catching_up && self.requests_read < SHORT_PIPELINE_REQUESTS_MAX) {
            // The store keeps a write's deadline only if those before it are no later.
            self.deadline = self.deadline.max(now + self.shared.timeout.saturating_sub(self.lag));
        }
        self.requests_read += 1;
        let command = match command {
            Command::Get { keys, .. } if keys.count() > self.shared.keys_max() => {
                Command::Rejected(Rejection::TooManyKeys(self.shared.keys_max()))
            }
            Command::FlushAll(_) if self.shared.refuses_flush_all => {
                Command::Rejected(Rejection::FlushDisabled)
            }
            command => command,
        };
        self.is_large |= self.requests_read > 1 && self.bytes_read > SHORT_PIPELINE_BYTES_MAX;
        let request = Request { command, noreply, frame };
        let (steps, is_unheeded) = (self.steps_in(&request.command), request.is_unheeded());
        if steps > 0 {
            self.last_write = request.command.is_write().then_some(is_unheeded);
        }
        self.has_had_unheeded |= is_unheeded;
        if is_unheeded && steps > 0 {
            self.note_overdraft(&request.command);
        }
        let is_first = self.waiting.is_empty();
        if is_first && is_unheeded {
            self.start(request, (self.deadline, timing), now);
        } else if is_first && self.is_refusing(now) {
            self.refuse(request, (self.deadline, timing), now);
        } else if is_first && (self.turn.is_some() || !self.is_crowded() || steps == 0) {
            self.start(request, (self.deadline, timing), now);
        } else {
            let Request { command, frame, .. } = request;
            let (command, charge) = self.pay_for(command, is_unheeded, 0);
            let (steps, request) = (self.steps_in(&command), Request { command, noreply, frame });
            let timing = timing.or(is_unheeded.then_some(Timing::of_durations(now)));
            let held = Held { request, steps, deadline: self.deadline, timing, charge };
            self.waiting.push(held, &self.shared.turns);
        }
    }

    /// Starts the requests that wait for a turn, or refuses them, once it is known which.
    fn poll_turn(&mut self, context: &mut Context) {
        if let Some(Held { request, deadline, timing, charge, .. }) =
            self.waiting.pass(&self.shared.turns)
        {
            drop(charge);
            return self.start(request, (deadline, timing), oncue::now());
        }
        let was_unread = !self.waiting.has_room();
        let Poll::Ready((requests, turn)) = self.waiting.poll(context) else { return };
        (self.is_turned_away, self.turn) = (turn.is_none(), turn);
        self.is_catching_up = was_unread;
        let now = oncue::now();
        if self.turn.is_some() {
            self.shared.turns.note_started(requests.iter().map(|held| held.steps).sum());
        }
        for Held { request, deadline, timing, charge, .. } in requests {
            drop(charge);
            match self.turn {
                Some(_) => self.start(request, (deadline, timing), now),
                None => self.refuse(request, (deadline, timing), now),
            }
        }
    }

    /// Says `busy`, unless the request needs nothing of the store, or nobody would hear it.
    fn refuse(
        &mut self,
        request: Request,
        (deadline, timing): (Time, Option<Timing<Time>>),
        now: Time,
    ) {
        if request.is_unheeded() || self.steps_in(&request.command) == 0 {
            return self.start(request, (deadline, timing), now);
        }
        self.count(&request.command);
        let mut charge = Charge::new(&self.account);
        charge.set(STEP_COST_BYTES);
        let form = (Form::Nothing, request.frame);
        self.queue.push(form, request.noreply, Load::default(), (now, deadline), charge);
        self.queue.refuse_last();
    }

    /// Starts as much of a request as may start.
    fn start(
        &mut self,
        request: Request,
        (deadline, timing): (Time, Option<Timing<Time>>),
        now: Time,
    ) {
        let is_unheeded = request.is_unheeded();
        let Request { command, noreply, frame } = request;
        let (command, mut charge) = self.pay_for(command, is_unheeded, STEP_COST_BYTES);
        self.count(&command);
        let dropped_for = match command {
            Command::Rejected(why) if is_unheeded && why.is_for_size() => Some(why),
            Command::Oversized(_) if is_unheeded => {
                // A delete takes its place, so no later reply can show the old value.
                tracing::warn!("deleting a key, since its noreply write is too large");
                self.shared.stats.add(Counter::UnreportedFailures, noreply.into());
                None
            }
            _ => None,
        };
        let (steps, write_bytes) = (self.steps_in(&command), command.value_bytes());
        let paced_bytes = (command.is_write() && self.is_long()).then_some(write_bytes as u32);
        let (form, work) = Form::split(command);
        let count_if = |is_wanted: fn(&Action) -> bool| {
            work.as_ref().filter(|work| is_wanted(&work.action)).map_or(0, |_| steps)
        };
        let (reads, writes) = (count_if(Action::reads), count_if(Action::writes));
        let load = Load { steps, reads, writes, write_bytes };
        if is_unheeded {
            // Its steps' permits pay for the rest.
            charge.set(STEP_COST_BYTES);
        }
        let request = self.queue.push((form, frame), noreply, load, (now, deadline), charge);
        if let Some(why) = dropped_for {
            self.drop_write(request, &reply::rejection(why));
        }
        let Some(Work { action, key, keys }) = work else { return };
        self.order.reserve(keys.count());
        self.calls.reserve(reads, deadline);
        let (shards, is_flush) = (self.calls.session.shards(), matches!(action, Action::Flush(_)));
        let keys = key.into_iter().chain(keys.iter_shared());
        let keys = keys.chain(std::iter::repeat(Bytes::from_static(b"*")));
        let mut is_worth_waiting = false;
        for (index, (action, key)) in std::iter::repeat_n(action, steps).zip(keys).enumerate() {
            let shard = if is_flush { index } else { shard_of(&key, shards) };
            let permit = is_unheeded.then(|| {
                is_worth_waiting |= !self.shared.background.is_stalled(shard, now);
                Box::new(self.calls.background.admit(shard, 2 * key.len() + write_bytes, now))
            });
            let (place, hash) = (Place { request, index }, self.order.hash_of(shard, &key));
            let step =
                Step { place, shard, key, hash, action, deadline, timing, permit, paced_bytes };
            let blocked = match self.order.has_waiting_for(shard) {
                true => Some(step),
                false => self.try_start(step, now).err(),
            };
            if let Some(step) = blocked {
                // The store counts a `noreply` write's wait only from when it is started.
                let timing = timing.or(is_unheeded.then_some(Timing::of_durations(now)));
                self.order.wait_last(Step { timing, ..step });
            }
        }
        if is_unheeded {
            // One with no reply has left by the time that it would stop the reading.
            let timeout = self.shared.timeout;
            let wait = if noreply { timeout / 2 } else { timeout } - timeout / REVIEWS_PER_TIMEOUT;
            is_worth_waiting &= !(noreply && self.shared.is_stopping());
            let until = if is_worth_waiting { deadline.min(now + wait) } else { now };
            self.queue.await_last_until(until);
        }
    }

    /// Writes to a shard that is away take no room, or they would hold up those to the others.
    fn ticket_for(&self, step: &Step, now: Time) -> Option<Ticket> {
        let bytes = step.paced_bytes?;
        let is_away = match step.permit {
            Some(_) => self.shared.background.is_stalled(step.shard, now),
            None => self.shared.silence.is_silent(step.shard, now),
        };
        (!is_away).then(|| self.shared.window.take(bytes as usize, now))
    }

    /// A reply to any later request could show the value that this `noreply` write was to change.
    fn drop_write(&mut self, request: usize, why: &str) {
        if !std::mem::replace(&mut self.has_dropped_write, true) {
            tracing::warn!("closing a connection, since its noreply write ended as {why}");
        }
        self.queue.cut_after_lost_outcome(request);
    }

    /// Charges for a command, or for its rejection if there is no memory for it.
    fn pay_for(&self, command: Command, is_unheeded: bool, step_bytes: usize) -> (Command, Charge) {
        let (steps, bytes) = (self.steps_in(&command), command.value_bytes());
        let mut charge = Charge::new(&self.account);
        let cost = (steps * step_bytes).max(STEP_COST_BYTES) + command.key_bytes() + bytes;
        // Room for a `noreply` write's value was found before that was read.
        if charge.set(cost) || steps == 0 || is_unheeded && steps == 1 {
            return (command, charge);
        }
        charge.set(STEP_COST_BYTES);
        self.shared.stats.add(Counter::OutOfMemory, 1);
        let why = if bytes > 0 { Rejection::NoRoomForValue } else { Rejection::NoRoomForKeys };
        (Command::Rejected(why), charge)
    }

    fn steps_in(&self, command: &Command) -> usize {
        match command {
            Command::Get { keys, .. } => keys.count(),
            Command::Write(_)
            | Command::Oversized(_)
            | Command::MetaGet { .. }
            | Command::MetaWrite { .. } => 1,
            Command::FlushAll(_) => self.calls.session.shards(),
            _ => 0,
        }
    }

    fn count(&self, command: &Command) {
        let stats = &self.shared.stats;
        match command {
            Command::Get { keys, .. } => stats.add(Counter::KeysAsked, keys.count()),
            Command::MetaGet { .. } => stats.add(Counter::KeysAsked, 1),
            Command::Write(write) | Command::MetaWrite { write, .. } => {
                stats.count_write(Kind::of(&write.change))
            }
            Command::FlushAll(_) => stats.add(Counter::Flushes, 1),
            _ => {}
        }
    }

    /// Starts the step or refuses it, or gives it back if it has to wait.
    #[expect(clippy::result_large_err, reason = "it gives back its argument, which is no error")]
    fn try_start(&mut self, step: Step, now: Time) -> Result<(), Step> {
        let (may_refuse, time_left) = (step.permit.is_none(), step.deadline - now);
        let has_background = !self.calls.background.is_empty();
        if may_refuse
            && (time_left < STEP_TIME_MIN
                || self.has_waited && self.shared.silence.is_silent(step.shard, now))
        {
            // A write that it has waited for may still be going on, so no call has failed.
            self.has_waited |= has_background;
            self.queue.record(step.place, Err(Failure::Busy));
        } else if let Some(seat) = self.order.try_begin(
            &step,
            self.calls.free_seat(step.deadline),
            &self.calls.unsent_keys,
        ) {
            let ticket = self.ticket_for(&step, now);
            self.calls.start(step, seat, ticket);
        } else if may_refuse
            && has_background
            && time_left < self.shared.timeout / 2
            && self.shared.background.is_stalled(step.shard, now)
        {
            // The steps behind it still have time, and a shard that saves nothing may still read.
            self.has_waited = true;
            self.queue.record(step.place, Err(Failure::Busy));
        } else {
            return Err(step);
        }
        Ok(())
    }

    /// Takes the outcomes that have come, and starts the steps that were waiting for them.
    pub(crate) fn poll_calls(&mut self, context: &mut Context) {
        self.poll_turn(context);
        if self.order.has_waiting() && !self.calls.background.is_empty() {
            let (shards, now) = (self.order.shards_with_waiting(), oncue::now());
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
            let now = oncue::now();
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

    fn finish(&mut self, Ended { step, result }: Ended, now: Time) {
        let shard = step.shard;
        self.note_failure(result.as_ref().err(), step.deadline, now);
        if matches!(result, Ok(Answer::Written(_))) {
            self.shared.silence.note_answer(shard, now);
        }
        note_size(&mut self.value_bytes_mean, &result);
        let result = result.map_err(|failure| {
            if failure.is_superseded() {
                return Failure::Busy;
            } else if step.permit.is_some() {
                self.drop_write(step.place.request, &reply::failure(&failure));
            }
            failure
        });
        self.queue.record(step.place, result);
        self.order.end(step);
        self.start_waiting(shard, now);
    }

    fn start_waiting(&mut self, shard: usize, now: Time) {
        while let Some(next) = self.order.take_first_waiting(shard) {
            if let Err(next) = self.try_start(next, now) {
                return self.order.wait_first(next);
            }
        }
    }

    /// Adds the replies that are ready to `output`, until that holds `bytes_max`. Returns whether
    /// there were any, though they may all have been silent ones.
    pub(crate) fn put_replies(&mut self, output: &mut Vec<u8>, bytes_max: usize) -> bool {
        self.queue.put_replies(output, bytes_max, self.shared)
    }
}

/// Moves the `mean` size of a connection's values towards that of one more.
fn note_size(mean: &mut Option<usize>, result: &Result<Answer, Failure>) {
    if let Some(bytes) = result.as_ref().ok().and_then(Answer::value_bytes) {
        *mean = Some((mean.unwrap_or(bytes) * 7 + bytes) / 8);
    }
}
