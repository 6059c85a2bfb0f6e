//! One open stream at its host: its place, its handler's task, and the pulls that wait.

use std::collections::HashMap;
use std::future::poll_fn;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::task::{Poll, Waker};

use futures_lite::FutureExt;
use oncue_host::{Cancellation, Principal, StreamStats};
use oncue_proto::Answer;
use parking_lot::Mutex;
use smallvec::SmallVec;

use super::streams::Streaming;
use crate::client::Alarm;
use crate::part::Addressee;
use crate::rights::StreamRights;
use crate::stream::{BUDGET, Callee, End, Flow, Parcel, Pipe, Question, Token};
use crate::{
    Access, Buffer, Context, ErrorKind, Failure, Loss, Outcome, Part, Sink, StreamError, Time,
};

/// How many streams beyond its limit a service keeps for callers that have been sent their ends.
const ENDING_MAX: usize = 1024;

/// One service's streams.
#[derive(Default)]
pub(super) struct Table {
    by_token: HashMap<Token, Arc<Served>>,
    /// How many places are taken, and by which processes. A place lasts until its handler has
    /// returned, and its stream has stopped or has sent its end.
    taken: usize,
    by_peer: HashMap<u64, usize>,
    pub(super) stats: StreamStats,
    pub(super) is_closed: bool,
    /// The write handlers that have started and have not returned.
    pub(super) writes: usize,
}

impl Table {
    pub(super) fn get(&self, token: Token) -> Option<Arc<Served>> {
        self.by_token.get(&token).cloned()
    }

    pub(super) fn all(&self) -> Vec<Arc<Served>> {
        self.by_token.values().cloned().collect()
    }
}

pub(super) struct Served {
    state: Mutex<State>,
    alarm: Alarm,
    table: Arc<Mutex<Table>>,
    token: Token,
    /// The process whose place it has.
    place: Mutex<Option<u64>>,
    /// The workload that opened it, and what that must go on having.
    opener: Option<&'static str>,
    need: Option<Access>,
    rights: Option<Arc<StreamRights>>,
    /// The part that it writes to, which its host must go on serving.
    written: Option<(Arc<Addressee>, Part)>,
    cancellation: Cancellation,
}

struct State {
    callee: Callee,
    /// Its handler and whether that writes, until the caller shows that it has chosen this host.
    unstarted: Option<(Streaming, bool)>,
    waiting: Vec<(Question, Waker)>,
}

impl Served {
    /// Takes a place, unless there are too many.
    pub(super) fn new(
        table: &Arc<Mutex<Table>>,
        (peer, streams_max): (u64, usize),
        (context, cancellation): (&Context, Cancellation),
        (need, written): (Option<Access>, Option<(Arc<Addressee>, Part)>),
    ) -> Result<Option<Arc<Self>>, Failure> {
        let mut places = table.lock();
        let own = places.by_peer.get(&peer).copied().unwrap_or(0);
        if places.is_closed {
            return Err(Failure::Busy);
        } else if places.taken >= streams_max
            || 2 * own >= streams_max
            || places.stats.open as usize >= streams_max.saturating_add(ENDING_MAX)
        {
            places.stats.refused += 1;
            return Ok(None);
        }
        places.by_peer.insert(peer, own + 1);
        places.taken += 1;
        places.stats.open += 1;
        drop(places);
        let callee = Callee::new(crate::now(), context.deadline(), Flow::new(&BUDGET));
        Ok(Some(Arc::new(Self {
            state: Mutex::new(State { callee, unstarted: None, waiting: Vec::new() }),
            alarm: Alarm::new(&context.client()),
            table: Arc::clone(table),
            token: Token::random(),
            place: Mutex::new(Some(peer)),
            opener: context.caller(),
            need,
            rights: context.stream_rights(),
            written,
            cancellation,
        })))
    }

    /// From now on it can be called, and it ends by itself if it is not.
    pub(super) fn admit(self: Arc<Self>, handler: Streaming, is_write: bool) -> Token {
        self.table.lock().by_token.insert(self.token, Arc::clone(&self));
        self.step(|state| state.unstarted = Some((handler, is_write)));
        self.token
    }

    pub(super) async fn exchange(
        self: Arc<Self>,
        call: &Context,
        parcel: Parcel,
    ) -> Result<Parcel, Failure> {
        let is_allowed = |(caller, rights): (&'static Principal, &Arc<StreamRights>)| {
            rights.renew(caller) && caller.access >= self.need
        };
        if call.caller() != self.opener
            || !call.principal().zip(self.rights.as_ref()).is_none_or(is_allowed)
        {
            return Err(Failure::Denied("the policy no longer allows this stream".into()));
        }
        let (question, unstarted) = self.step(|state| {
            self.stop_if_moved(state);
            let question = state.callee.take(crate::now(), parcel);
            (question, state.unstarted.take_if(|_| state.callee.flow.stopped().is_none()))
        });
        if let Some((handler, is_write)) = unstarted {
            tokio::spawn(Running::new(&self, is_write).run(handler));
        }
        let answer = poll_fn(|context| {
            self.step(|state| {
                self.stop_if_moved(state);
                let answer = state.callee.answer(crate::now(), question);
                if answer.is_none() {
                    state.waiting.push((question, context.waker().clone()));
                }
                answer.map_or(Poll::Pending, Poll::Ready)
            })
        });
        let answer = answer.await;
        // Its caller may open the next at once, and that can overtake the call that closes this.
        if answer.has_end() {
            self.free_place();
        }
        Ok(answer)
    }

    /// The handler sends under the same lock, so all that passes this was sent while it was served.
    fn stop_if_moved(&self, state: &mut State) {
        if self.written.as_ref().is_some_and(|(addressee, part)| !addressee.serves(*part)) {
            state.callee.flow.stop(StreamError::Lost(Loss::Moved));
        }
    }

    fn free_place(&self) {
        let Some(peer) = self.place.lock().take() else { return };
        let mut table = self.table.lock();
        table.taken -= 1;
        if let Some(own) = table.by_peer.remove(&peer).filter(|&own| own > 1) {
            table.by_peer.insert(peer, own - 1);
        }
    }

    pub(super) fn stop(self: &Arc<Self>, why: StreamError) {
        self.step(|state| state.callee.flow.stop(why));
    }

    fn step<T>(self: &Arc<Self>, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let result = change(&mut state);
        let State { callee, unstarted, waiting } = &mut *state;
        let ready = waiting.extract_if(.., |(question, _)| callee.has_news_for(*question));
        let pulls: SmallVec<[_; 2]> = ready.map(|(_, waker)| waker).collect();
        let next_time = waiting.iter().map(|(it, _)| it.until).fold(callee.next_time(), Time::min);
        let (stopped, wakers) = (callee.flow.stopped().cloned(), callee.flow.take_wakers());
        let unstarted = unstarted.take_if(|_| stopped.is_some());
        stopped.iter().for_each(|_| self.cancellation.set());
        drop(state);
        drop(unstarted);
        match stopped {
            Some(why) => self.forget(&why),
            None if self.alarm.ring_by(next_time, || Arc::new(Ring(Arc::clone(self)))) => {}
            None => self.stop(StreamError::Lost(Loss::Stopping)),
        }
        pulls.into_iter().chain(wakers).for_each(Waker::wake);
        result
    }

    fn forget(&self, why: &StreamError) {
        self.alarm.stop();
        let mut table = self.table.lock();
        if table.by_token.remove(&self.token).is_some() {
            table.stats.lost += u64::from(matches!(why, StreamError::Lost(_)));
        }
    }
}

impl Drop for Served {
    fn drop(&mut self) {
        self.free_place();
        self.table.lock().stats.open -= 1;
    }
}

impl Pipe for Served {
    fn visit(self: Arc<Self>, visit: &mut dyn FnMut(&mut Flow)) {
        self.step(|state| visit(&mut state.callee.flow));
    }

    fn is_caller(&self) -> bool {
        false
    }
}

/// A handler's task. If tokio drops that, the stream still ends.
struct Running(Arc<Served>, bool);

impl Running {
    fn new(served: &Arc<Served>, is_write: bool) -> Self {
        let mut table = served.table.lock();
        table.stats.started += 1;
        table.writes += usize::from(is_write);
        Self(Arc::clone(served), is_write)
    }

    async fn run(self, handler: Streaming) {
        let is_write = self.1;
        let has_sent = || self.0.state.lock().callee.flow.has_written();
        let was_granted = || self.0.rights.as_ref().is_some_and(|it| it.has_granted_writing());
        let answer = async {
            match AssertUnwindSafe(handler).catch_unwind().await {
                // These two would tell its caller that it has not run.
                Ok(Err(Failure::Busy)) if has_sent() => {
                    End::of(Err(Failure::Error("the handler declined after it had sent".into())))
                }
                Ok(Err(Failure::Denied(why))) if is_write && (has_sent() || was_granted()) => {
                    End::of(Err(Failure::Error(format!("the stream has run in part, but {why}"))))
                }
                Ok(outcome) => End::of(outcome),
                Err(panic) => match oncue_host::panicked(&*panic) {
                    Answer::Response(_, text) => {
                        End::error(ErrorKind::Panicked, text.to_vec().into())
                    }
                    _ => unreachable!("a panic is answered with its text"),
                },
            }
        };
        let stopped = poll_fn(|context| match is_write {
            true => Poll::Pending,
            false => {
                self.0.state.lock().callee.flow.poll_stopped(context, 1).map(|_| End::default())
            }
        });
        let end = answer.or(stopped).await;
        self.0.step(|state| state.callee.flow.close(end));
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let end = End::of(Err(StreamError::Lost(Loss::Stopping).into()));
        self.0.step(|state| state.callee.flow.close(end));
        self.0.table.lock().writes -= usize::from(self.1);
    }
}

struct Ring(Arc<Served>);

impl Sink for Ring {
    fn finish(&self, token: u64, outcome: Outcome<Buffer>) {
        if self.0.alarm.has_rung(token, &outcome) {
            let due = self.0.step(|state| {
                let now = crate::now();
                state.callee.on_time(now);
                Vec::from_iter(state.waiting.extract_if(.., |(it, _)| it.until <= now))
            });
            due.into_iter().for_each(|(_, waker)| waker.wake());
        }
    }
}
