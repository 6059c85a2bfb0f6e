//! One client: read what can be taken on, and answer in order.

use std::cell::LazyCell;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use oncue::Time;
use oncue_cache::{PROMPT_TIME, RETRY_TIME, Timing};
use tokio::task::unconstrained;

use crate::alarm::Alarm;
use crate::arrival::{Arrivals, Unread};
use crate::memory::Account;
use crate::parser::{Begun, Command, Parser, Request};
use crate::parting::{LAST_REPLY_TIME, LAST_REQUEST_TIME, Parting, Verdict};
use crate::pipeline::{Pipeline, READ_AHEAD_BYTES, SHORT_PIPELINE_BYTES_MAX};
use crate::seats::Progress;
use crate::socket::{Socket, Stream};
use crate::stats::{Counter, unix_time};
use crate::store::Store;
use crate::tcp::{self, Probe};
use crate::{Shared, clock};

/// How much is read at once of requests that are all going to be refused.
const REFUSED_BYTES: usize = 1024;

/// A value of this size fits in a connection's allowance.
const SMALL_VALUE_BYTES: usize = 4 << 10;

/// How often a connection looks for what would not wake it, such as memory that others have freed.
const REVIEW_INTERVAL: Duration = Duration::from_millis(50);

/// From a connection's last reply to its end. With the default timeout that is within 50 ms.
const LAST_WORD_TIME: Duration = Duration::from_millis(5);

/// How often a connection asks whether its client's machine has gone.
const PEER_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Who wanted a connection to end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EndedBy {
    Client,
    Gateway,
}

/// How near a connection is to its end. A client may leave at any stage.
enum Stage {
    Open,
    /// The gateway has given its last reply, and hangs up at this time.
    HangingUp(Time),
    /// It has hung up, and reads on.
    Parting(Parting),
    /// No more is read, but replies may still be owed.
    Leaving(EndedBy),
}

/// A memcached client.
pub(crate) struct Connection<'a, Client: Stream, Session: Store> {
    shared: &'a Shared,
    socket: Socket<Client>,
    parser: Parser,
    pipeline: Pipeline<'a, Session>,
    progress: Progress,
    alarm: Alarm,
    /// Since when the value of a `noreply` write has been left in the socket, for want of memory.
    starved_since: Option<Time>,
    /// Reading last stopped behind a write for which the backlog had no room, or before its value.
    is_backed_up: bool,
    arrivals: Arrivals<'a>,
    /// Set while a stall waits for a sign that the client is in reach.
    probe: Option<Probe>,
    /// It speaks only the classic text protocol, or has used that one's `noreply`.
    may_never_read: bool,
    /// It has asked for the version, as Dalli does on each connection.
    may_be_dalli: bool,
    /// Its last request was a write that wants no reply.
    is_unfenced: bool,
    /// Its present pipeline has a request that wants a reply, so its client is taken to be reading.
    is_awaited: bool,
    /// Its last request was a text `get` or `gets`, and has been taken.
    ends_with_get: bool,
    stage: Stage,
    peer_checked_at: Time,
}

impl<Client: Stream, Session: Store> Connection<'_, Client, Session> {
    /// Serves the client until it leaves.
    pub(crate) async fn serve(
        stream: Client,
        opened_at: Time,
        session: Session,
        shared: &Shared,
        progress: Progress,
    ) -> io::Result<EndedBy> {
        let _counted = Counted(shared);
        let account = Account::new(Arc::clone(&shared.pool));
        let socket = Socket::new(stream, &account);
        let (parser, pipeline) = (
            Parser::for_keys(shared.keys_max()).deleting_oversized(shared.is_volatile),
            Pipeline::new(session, shared, &account),
        );
        shared.stats.connection_opened();
        let (bell, (alarm, starved_since)) = (progress.bell(), Default::default());
        let mut connection = Connection {
            shared,
            socket,
            parser,
            pipeline,
            progress,
            alarm,
            starved_since,
            is_backed_up: false,
            arrivals: Arrivals::new(&shared.pulse, opened_at),
            probe: None,
            may_never_read: true,
            may_be_dalli: false,
            is_unfenced: false,
            is_awaited: false,
            ends_with_get: false,
            stage: Stage::Open,
            peer_checked_at: clock::now(),
        };
        let waker = Waker::from(Arc::clone(&bell));
        poll_fn(|task| {
            let task = (!oncue::is_on_a_core()).then(|| task.waker());
            connection.pipeline.resume(bell.answer(task));
            let result = connection.poll(&mut Context::from_waker(&waker));
            connection.pipeline.suspend();
            bell.allow_shortcut(connection.awaits_one_small_reply());
            result
        })
        .await
    }

    fn poll(&mut self, context: &mut Context) -> Poll<io::Result<EndedBy>> {
        self.give_up_on_absent_client(clock::now());
        if self.poll_work(context).is_ready() {
            let is_ours = matches!(self.stage, Stage::Leaving(EndedBy::Gateway))
                || self.pipeline.has_dropped_write();
            return Poll::Ready(Ok(if is_ours { EndedBy::Gateway } else { EndedBy::Client }));
        }
        self.pipeline.poll_held_up(context);
        self.listen_for_sign();
        if let Stage::Parting(parting) = &mut self.stage {
            parting.watch_path(|| self.socket.is_end_acknowledged(), clock::now());
            if !self.arrivals.was_drained() {
                parting.note_held_back(clock::now());
            }
        }
        let is_sending = !self.socket.output.is_empty();
        let waits_for_memory = !is_sending
            && (self.is_leaving()
                || self.starved_since.is_some()
                || self.is_backed_up
                || self.pipeline.waits_for_window());
        if waits_for_memory {
            // It is not the client that is still, and its socket may hold more writes.
            self.progress.note(clock::now());
            self.socket.excuse_wait();
        }
        let is_parting = matches!(self.stage, Stage::HangingUp(_) | Stage::Parting(_))
            && !self.leaves_close_to_client();
        let is_watching = is_parting || self.probe.is_some();
        let review = match waits_for_memory || self.shared.is_stopping() || is_watching {
            true => Some(REVIEW_INTERVAL),
            false => self.socket.tcp().map(|_| PEER_CHECK_INTERVAL),
        };
        if let Some(wait) = self.pipeline.review_within().into_iter().chain(review).min() {
            self.alarm.ring_within(wait, context);
        }
        let waits_for_client = is_sending || self.pipeline.is_empty() && !waits_for_memory;
        let error = ready!(self.socket.poll_hoarding(context, waits_for_client));
        self.shared.note_cut_short();
        Poll::Ready(Err(error))
    }

    fn awaits_one_small_reply(&self) -> bool {
        matches!(self.stage, Stage::Open)
            && Client::HELD_BYTES_MAX == 0
            && self.arrivals.was_drained()
            && self.socket.output.is_empty()
            && self.pipeline.has_one_small_request()
    }

    /// Its writes that have arrived are still read.
    fn give_up_on_absent_client(&mut self, now: Time) {
        // An alarm that was set before the last check rings early.
        if now - self.peer_checked_at >= PEER_CHECK_INTERVAL / 2 {
            self.peer_checked_at = now;
            self.socket.tcp().into_iter().for_each(tcp::end_if_peer_has_gone);
            self.recount_segments();
        }
        if let Some(&since) = self.shared.stopping_since.get()
            && self.socket.blocked_since().is_some_and(|it| now - it.max(since) >= LAST_REPLY_TIME)
        {
            self.socket.give_up_output();
        }
    }

    /// Has the kernel ask a silent client for a sign, for as long as a stall waits for one.
    fn listen_for_sign(&mut self) {
        if !self.arrivals.awaits_sign() && self.probe.is_none() {
            return;
        }
        let Some(stream) = self.socket.tcp() else {
            return self.arrivals.note_in_reach(clock::now());
        };
        if self.probe.get_or_insert_with(|| Probe::begin(stream)).is_answered(stream) {
            self.arrivals.note_in_reach(clock::now());
        }
        if let Some(probe) = self.probe.take_if(|_| !self.arrivals.awaits_sign()) {
            probe.end(stream);
        }
    }

    /// That takes two system calls, which is too many for each time that the socket is empty.
    fn recount_segments(&mut self) {
        if let Some(count) = self.socket.segments_received()
            && self.socket.unread_bytes() == 0
        {
            self.arrivals.note_segments_read(count);
        }
    }

    /// Replies are sent after the read that follows them. So by the time that a client has its
    /// last reply, the pipeline knows that it has ended, and the next is seen to be a new one.
    fn poll_work(&mut self, context: &mut Context) -> Poll<()> {
        loop {
            self.pipeline.poll_calls(context);
            // A client that does not read stops here, and so stops being read.
            if self.socket.poll_send(context).is_pending() {
                self.look(clock::now());
                return Poll::Pending;
            }
            let has_replied = self.put_replies();
            let has_read = self.read_requests(context);
            if !self.is_leaving() && self.pipeline.has_said_all() && self.socket.output.is_empty() {
                self.hang_up_soon(context);
            }
            if self.is_leaving() && self.owes_nothing() {
                if self.may_leave_writes() {
                    return Poll::Ready(());
                }
                self.hang_up(context);
                return Poll::Pending;
            } else if !has_replied && !has_read {
                return Poll::Pending;
            }
        }
    }

    /// Returns whether there were any. libmemcached takes a `get`'s error for a miss, and cannot be
    /// told from other clients, except that it sends nothing more until it has the reply.
    fn put_replies(&mut self) -> bool {
        let bytes_max = self.socket.output_bytes_max();
        let mut output = std::mem::take(&mut self.socket.output);
        let has_replied = self.pipeline.put_replies(&mut output, bytes_max, || {
            self.shared.closes_at_failed_reads()
                && self.ends_with_get
                && (self.parser.is_skipping_line()
                    || self.parser.begun(&[]) == Begun::Nothing && !self.socket.has_more_input())
        });
        self.shared.stats.add(Counter::BytesWritten, output.len());
        self.socket.output = output;
        has_replied
    }

    /// Dalli throws away a last reply that it reads together with the end, and then asks again.
    fn hang_up_soon(&mut self, context: &mut Context) {
        let now = clock::now();
        if let Stage::Open = self.stage {
            let wait = if self.pipeline.owes_close() { Duration::ZERO } else { LAST_WORD_TIME };
            self.stage = Stage::HangingUp(now + wait);
        }
        // Over TLS there are two ways to hang up, and a fence that follows shows which is right.
        let is_in_doubt = Client::HELD_BYTES_MAX > 0
            && !self.may_never_read
            && self.may_have_closed()
            && !self.pipeline.owes_close();
        match self.stage {
            Stage::HangingUp(at) if now < at => return self.alarm.ring_within(at - now, context),
            Stage::HangingUp(at) if is_in_doubt && now < self.fence_due_by(at) => return,
            Stage::HangingUp(_) if !self.leaves_close_to_client() => {
                let unread_since = self.arrivals.unread_since().unwrap_or(now);
                self.stage = Stage::Parting(Parting::new(unread_since, now));
            }
            _ => {}
        }
        self.hang_up(context);
    }

    /// After a failed `get` the gateway ends only its own half, and reads on as if the client were
    /// idle. A reset would mislead some clients, and a plain close would lose a `noreply` write.
    fn leaves_close_to_client(&self) -> bool {
        self.pipeline.is_closed_at_get()
            && !self.shared.is_stopping()
            && !self.pipeline.has_dropped_write()
    }

    /// Without `close_notify`, Dalli takes the gateway for dead. So only a stop, or a dropped write
    /// that has to be reported, cuts short the wait for a fence that began at `since`.
    fn fence_due_by(&self, since: Time) -> Time {
        match self.shared.stopping_since.get() {
            _ if self.pipeline.has_dropped_write() => since + LAST_REQUEST_TIME,
            Some(&stop) => since.max(stop) + LAST_REQUEST_TIME,
            None => since + RETRY_TIME,
        }
    }

    /// An idle client that a stop hangs up on may go on to send quiet writes and close. Only Dalli
    /// needs TLS's word for the end, and it ends all its quiet writes with a fence.
    fn hang_up(&mut self, context: &mut Context) {
        let may_write_blindly = self.shared.is_stopping() && !self.may_be_dalli;
        let may_never_read = self.may_never_read || self.may_have_closed() || may_write_blindly;
        self.socket.hang_up(context, may_never_read && !self.pipeline.is_closed_at_get());
    }

    /// Whether a hang-up finds the client within quiet writes, after which it need not read.
    fn may_have_closed(&self) -> bool {
        (self.shared.is_stopping() || !self.is_awaited)
            && (self.is_unfenced || self.parser.noreply_value().is_some())
    }

    fn is_leaving(&self) -> bool {
        matches!(self.stage, Stage::Leaving(_))
    }

    /// Reads for as long as there is input and room for it. Returns whether anything came.
    fn read_requests(&mut self, context: &mut Context) -> bool {
        let (now, mut has_read, mut bytes_read) = (clock::now(), false, 0);
        let (clocks, mut is_drained) = (LazyCell::new(read_clocks), false);
        self.look(now);
        self.pipeline.look_ahead(&self.parser, &mut self.socket);
        while self.has_room_in_backlog()
            && !self.is_leaving()
            && self.pipeline.has_room(now)
            && self.pipeline.poll_window(context, self.parser.begun(&self.socket.input), now)
        {
            if self.has_room_for_input(now) {
                let unread = self.arrivals.is_stalled(now).then(|| self.socket.unread());
                match self.poll_receive(context, now) {
                    Poll::Ready(Ok(0)) => self.stage = Stage::Leaving(EndedBy::Client),
                    Poll::Ready(Err(error)) => {
                        // The client's kernel has dropped whatever it had yet to send.
                        let is_cut_short = error.kind() != io::ErrorKind::UnexpectedEof
                            && self.pipeline.has_had_unheeded();
                        if is_cut_short {
                            self.shared.note_cut_short();
                        }
                        if error.kind() == io::ErrorKind::InvalidData {
                            self.report_lost_input(&error.to_string());
                        } else if is_cut_short {
                            tracing::warn!("a client may have had more noreply writes: {error}");
                        }
                        self.stage = Stage::Leaving(EndedBy::Client);
                    }
                    Poll::Ready(Ok(bytes)) => {
                        self.note_read(bytes, unread, now);
                        bytes_read += bytes;
                    }
                    Poll::Pending if self.is_only_making_way(context) => break,
                    Poll::Pending => {
                        has_read |= self.pipeline.end_batch();
                        self.pipeline.note_drained(now);
                        self.wind_down(now);
                        // Tokio may be yet to hear of a new socket's input, or of a pause's.
                        is_drained = bytes_read > 0
                            || self.arrivals.was_drained()
                            || self.socket.unread_bytes() == 0;
                        break;
                    }
                }
            } else if self.starved_since.is_some_and(|since| now - since < RETRY_TIME) {
                break;
            } else if self.owes_nothing() {
                self.shared.stats.add(Counter::OutOfMemory, 1);
                let is_get = self.parser.has_begun_get(&self.socket.input);
                let request = self.parser.abandon(&self.socket.input);
                self.add(request, now);
                self.ends_with_get = is_get && !self.pipeline.is_cut();
            } else {
                break;
            }
            has_read = true;
            self.parse_input(now, *clocks);
        }
        if is_drained {
            let is_whole = self.parser.begun(&self.socket.input) == Begun::Nothing;
            self.arrivals.note_drained(is_whole, now, || self.socket.last_arrival());
        } else {
            self.arrivals.note_pushed_back();
        }
        if self.is_backed_up || self.starved_since.is_some() {
            self.arrivals.note_lack_of_room();
        }
        if has_read {
            self.shared.stats.add(Counter::BytesRead, bytes_read);
            self.socket.acknowledge_if_large();
        }
        has_read | (self.is_leaving() && self.pipeline.end_batch())
    }

    /// Notes since when input may have lain in the socket.
    fn look(&mut self, now: Time) {
        let unread = || self.socket.unread_bytes() + Client::HELD_BYTES_MAX;
        self.arrivals.look(self.pipeline.woken_at(now), now, unread);
    }

    fn note_read(&mut self, bytes: usize, unread: Option<Unread>, now: Time) {
        self.pipeline.note_read(bytes, now);
        self.arrivals.note_read(bytes, unread, now);
        if let Stage::Parting(parting) = &mut self.stage {
            parting.note_input(now);
        }
    }

    /// A full backlog stops the reading only at a write that adds to it.
    fn has_room_in_backlog(&mut self) -> bool {
        let is_overdrawn = self.pipeline.is_overdrawn();
        let lacks_room = |(key, bytes)| !self.pipeline.can_keep(key, bytes);
        self.is_backed_up = is_overdrawn || self.parser.noreply_value().is_some_and(lacks_room);
        !self.is_backed_up
    }

    /// The value of a `noreply` write is read only once there is room for all of it. It can then
    /// wait for memory while holding none, and is never abandoned halfway.
    fn has_room_for_input(&mut self, now: Time) -> bool {
        let has_room = self.socket.has_room_for_input();
        let Some((key, bytes)) = self.parser.noreply_value() else { return has_room };
        let has_room = bytes <= SMALL_VALUE_BYTES.max(self.socket.input.capacity())
            || self.shared.background.has_room_for(key, bytes)
                && self.socket.try_reserve(bytes + REFUSED_BYTES);
        let must_wait = !has_room && bytes + REFUSED_BYTES <= self.shared.pool.account_bytes_max();
        self.starved_since = must_wait.then(|| self.starved_since.unwrap_or(now));
        has_room
    }

    /// Takes the next step towards a close, if one is due now that the socket is empty.
    fn wind_down(&mut self, now: Time) {
        // What came between the last read and the close would be lost.
        let can_close = self.owes_nothing() && self.may_leave_writes();
        let begun = self.parser.begun(&self.socket.input);
        if let Stage::Parting(parting) = &mut self.stage {
            // Tokio may be yet to hear of what came while the gateway was paused.
            if self.socket.unread_bytes() > 0 {
                return;
            }
            parting.note_drained(self.arrivals.bytes_since_drained(), now);
            let has_half_a_write = self.parser.noreply_value().is_some()
                || begun == Begun::Line
                    && self.pipeline.has_had_unheeded()
                    && self.parser.may_be_unheeded(&self.socket.input);
            match parting.judge(self.socket.is_end_acknowledged(), now) {
                Verdict::Quiet if can_close && has_half_a_write => {
                    self.shared.note_cut_short();
                    self.report_lost_input("it fell silent within one after the gateway hung up");
                }
                Verdict::Quiet if can_close => {}
                // Only a reset tells a client that never reads of a write that was dropped.
                Verdict::Overdue
                    if self.shared.is_stopping() || self.pipeline.has_dropped_write() =>
                {
                    self.shared.note_cut_short()
                }
                _ => return,
            }
            self.stage = Stage::Leaving(EndedBy::Gateway);
        } else if let Some(&since) = self.shared.stopping_since.get()
            && (begun == Begun::Nothing && self.owes_nothing() || now - since >= LAST_REQUEST_TIME)
        {
            self.pipeline.cut();
        }
    }

    /// A gateway that is stopping takes no new client who could leave more.
    fn may_leave_writes(&self) -> bool {
        self.pipeline.may_leave_writes() || self.shared.is_stopping()
    }

    fn owes_nothing(&self) -> bool {
        self.pipeline.is_empty() && self.socket.output.is_empty()
    }

    /// A core that has taken the [shortcut](crate::shortcut) does not read, since nothing bounds
    /// how much there is.
    fn leaves_input_to_its_task(&self, context: &mut Context) -> bool {
        oncue::is_on_a_core() && self.socket.may_have_input(context)
    }

    /// Whether a read that is pending may have left input in the socket, for others' sake.
    fn is_only_making_way(&self, context: &mut Context) -> bool {
        !tokio::task::coop::has_budget_remaining() || self.leaves_input_to_its_task(context)
    }

    /// Giving up the thread within a line would add a wait that is not counted in its time. So that
    /// is done only in one that is longer than a short pipeline.
    fn poll_receive(&mut self, context: &mut Context, now: Time) -> Poll<io::Result<usize>> {
        if self.leaves_input_to_its_task(context) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let (bytes, input) = (self.bytes_to_read(now), &self.socket.input);
        let is_in_line = self.parser.missing_bytes(input) == 0
            && (READ_AHEAD_BYTES..SHORT_PIPELINE_BYTES_MAX).contains(&input.len());
        let receive = pin!(poll_fn(|context| self.socket.poll_receive(context, bytes)));
        if is_in_line { pin!(unconstrained(receive)).poll(context) } else { receive.poll(context) }
    }

    /// A full gateway cannot afford a system call for each 128 bytes of a long line, so it guesses
    /// how much is left from how much has come. Any other must not: a guess that is too large reads
    /// requests that then have no time, and that would have been served.
    fn bytes_to_read(&self, now: Time) -> usize {
        let missing_bytes = self.parser.missing_bytes(&self.socket.input);
        let guess = match self.socket.input.len() {
            _ if missing_bytes > 0 => 0,
            line_bytes @ READ_AHEAD_BYTES.. if self.pipeline.is_full(now) => 8 * line_bytes,
            _ => 0,
        };
        let least = match self.pipeline.is_refusing(now) {
            true => REFUSED_BYTES,
            false => self.pipeline.read_ahead_bytes(),
        };
        missing_bytes + guess.max(least)
    }

    fn parse_input(&mut self, now: Time, (read_at, unix_time): (Time, Duration)) {
        while !self.is_leaving() {
            let request = self.parser.next(&mut self.socket.input, unix_time);
            if self.parser.has_met_date() {
                self.pipeline.count_times_from(Timing::of_dates(read_at));
            }
            let Some(request) = request else {
                return self.pipeline.look_ahead(&self.parser, &mut self.socket);
            };
            if let Command::FlushAll(delay) = request.command
                && request.is_unheeded()
            {
                self.time_flush(delay);
            }
            self.date(&request, now);
            self.take_whole(request, now);
        }
    }

    /// Says when a write came, if it may have lain unread. One that nobody awaits counts from now
    /// at the latest, since the gateway may be paused before the store has it.
    fn date(&mut self, request: &Request, now: Time) {
        if !request.command.is_write() {
            return;
        }
        let since = self.arrivals.stalled_since().unwrap_or(now);
        let earliest = Some(self.arrivals.date(request.is_unheeded()));
        let earliest = earliest.filter(|&it| now - it > PROMPT_TIME);
        if request.is_unheeded() || earliest.is_some() {
            self.pipeline.date_from(earliest.unwrap_or(now), Some(since), now);
        }
    }

    /// Says when a flush that nobody waits for is due.
    fn time_flush(&mut self, delay: Duration) {
        if delay.is_zero() {
            // Its client has gone on while it lay in the socket, and others may have stored.
            self.pipeline.count_times_from(self.arrival());
        } else if !self.parser.has_met_date() {
            let arrival = self.arrivals.stalled_since().map(|_| self.arrival());
            // The gateway may have been paused since it last looked at the clock.
            let from = clock::now();
            let unread =
                arrival.map_or(Duration::ZERO, |it| from - it.from + it.doubt.max(it.unread));
            self.pipeline.count_times_from(Timing { unread, ..Timing::of_durations(from) });
        }
    }

    /// By when the last read had come, and how much sooner it can have come or been sent.
    fn arrival(&self) -> Timing<Time> {
        let from = self.socket.last_arrival();
        let doubt = self.arrivals.doubt(from, self.socket.segments_received());
        let stalled =
            self.arrivals.stalled_since().filter(|_| !doubt.is_zero()).map(|since| from - since);
        Timing { doubt, unread: stalled.unwrap_or_default(), ..Timing::of_durations(from) }
    }

    fn take_whole(&mut self, request: Request, now: Time) {
        self.socket.note_whole_request();
        if request.command.is_write() && !self.socket.input.is_empty() {
            self.pipeline.note_more(|| self.socket.unread_bytes());
        }
        self.add(request, now);
    }

    fn add(&mut self, request: Request, now: Time) {
        if request.command == Command::Quit {
            self.stage = Stage::Leaving(EndedBy::Client);
        }
        let is_classic = request.frame.is_none()
            && !matches!(request.command, Command::MetaGet { .. } | Command::MetaWrite { .. });
        self.may_never_read = request.noreply || self.may_never_read && is_classic;
        self.is_unfenced = request.is_unheeded();
        self.may_be_dalli |= request.command == Command::Version;
        if !self.is_unfenced {
            self.pipeline.close_if_write_has_failed();
        }
        let is_get = matches!(request.command, Command::Get { touch: None, .. });
        self.ends_with_get = is_get && is_classic && !self.pipeline.is_cut();
        if !self.is_unfenced {
            self.is_awaited = true;
        } else if self.owes_nothing() && !self.pipeline.is_cut() {
            self.is_awaited = false;
        }
        self.progress.note(now);
        // A client that has gone is still owed its writes, but no values.
        if !(self.socket.is_deaf() && is_get) {
            self.pipeline.add(request, now);
        }
    }

    /// How many writes it held is not known, so it counts as one.
    fn report_lost_input(&self, why: &str) {
        if self.pipeline.has_had_unheeded() || self.parser.noreply_value().is_some() {
            tracing::warn!("closing a connection that may have sent more noreply writes: {why}");
            self.shared.stats.add(Counter::UnreportedFailures, 1);
        }
    }
}

/// One that hoards memory, loses its seat or outlasts a stop is ended wherever it stands.
impl<Client: Stream, Session: Store> Drop for Connection<'_, Client, Session> {
    fn drop(&mut self) {
        let has_input = !self.is_leaving()
            && (Client::HELD_BYTES_MAX > 0 && !self.arrivals.was_drained()
                || self.parser.begun(&self.socket.input) != Begun::Nothing
                || self.socket.unread_bytes() > 0);
        if has_input || self.pipeline.has_unstarted() {
            self.report_lost_input("it was cut off before all its requests had started");
        }
    }
}

/// The monotonic time and the Unix time of one moment, although the process may be paused at any.
fn read_clocks() -> (Time, Duration) {
    loop {
        let (before, unix_time, after) = (clock::now(), unix_time(), clock::now());
        if after - before < Duration::from_millis(1) {
            return (after, unix_time);
        }
    }
}

/// Outlives a connection's buffers, so that one which is no longer counted holds nothing.
struct Counted<'a>(&'a Shared);

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.stats.connection_closed();
    }
}
