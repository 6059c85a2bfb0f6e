//! Opening a stream, and making the calls that its [`Caller`] asks for.
//!
//! No task drives it. Whoever changes anything makes the next calls: the program as it reads and
//! writes, and a core as a call ends.

mod path;
mod search;

use std::sync::Arc;

use bytes::Bytes;
use oncue_sched::STREAM_METHODS;
use parking_lot::Mutex;
use smallvec::SmallVec;

use self::path::Path;
use self::search::Search;
use super::{Alarm, Client, Shard};
use crate::stream::{
    BUDGET, Caller, Direction, Errand, Flow, Miss, Open, Parcel, Pipe, Purpose, Token,
};
use crate::{
    Buffer, ByteReceiver, ByteSender, ErrorKind, Loss, Outcome, RawMethod, Receiver, Refusal,
    Sender, Sink, StreamError, StreamMethod, Time,
};

/// As [`RawMethod::make_known`], for the calls that carry the streams of `service`.
#[doc(hidden)]
pub fn make_streams_known(service: &str) {
    STREAM_METHODS.iter().for_each(|name| RawMethod::make_known(service, name));
}

impl Client {
    /// Opens a stream to one of `shard`'s hosts, at once. Messages can be sent meanwhile, and a
    /// failure to open is the first thing received.
    ///
    /// The stream ends at this client's [deadline](Self::with_deadline), however far off that is.
    /// With none it lasts for as long as both sides do. The client's timeout does not apply.
    pub fn open<Request, Response>(
        &self,
        shard: &Shard,
        StreamMethod(method): StreamMethod<Request, Response>,
    ) -> (Sender<Request>, Receiver<Response>) {
        make_streams_known(method.service);
        let (sender, receiver) =
            self.open_bytes(shard, ([method.service, method.name], !method.is_write), Bytes::new());
        (Sender::new(sender, method.request), Receiver::new(receiver, method.response))
    }

    /// The same, for a stream whose caller sends just one message.
    pub async fn open_with<Request, Response>(
        &self,
        shard: &Shard,
        method: StreamMethod<Request, Response>,
        request: Request,
    ) -> Result<Receiver<Response>, StreamError> {
        let (mut sender, receiver) = self.open(shard, method);
        match sender.send(request).await {
            Ok(()) | Err(StreamError::Ended) => sender.finish(),
            Err(error) => return Err(error),
        }
        Ok(receiver)
    }

    /// The same, for a protocol that frames a stream's bytes itself. Its handler is given `head`.
    #[doc(hidden)]
    pub fn open_bytes(
        &self,
        shard: &Shard,
        ([service, method], is_read): ([&str; 2], bool),
        head: Bytes,
    ) -> (ByteSender, ByteReceiver) {
        let [open, push, pull] =
            STREAM_METHODS.map(|it| RawMethod::raw_to_call(service, it, false));
        // The stream keeps its own deadline, and its last call comes after that.
        let client =
            Self { deadline: Time::NEVER, may_hedge: false, may_retry: false, ..self.clone() };
        let caller = Caller::new(self.deadline, Flow::new(&BUDGET));
        let calling = Arc::new(Calling {
            state: Mutex::new(State { caller, host: None, search: None, turns: <_>::default() }),
            alarm: Alarm::new(self),
            // One span stands for the stream.
            client: Self { trace: None, ..client.clone() },
            push,
            pull,
            is_read,
        });
        calling.step(|it, now| it.caller.on_time(now));
        let request = Open { method: method.into(), head, is_read, ..Open::default() };
        Search::start(Arc::clone(&calling), client, shard, (open, request), self.deadline);
        (ByteSender::new(Arc::clone(&calling) as _), ByteReceiver::new(calling))
    }
}

struct Calling {
    state: Mutex<State>,
    alarm: Alarm,
    client: Client,
    push: RawMethod,
    pull: RawMethod,
    is_read: bool,
}

struct State {
    caller: Caller,
    /// The last that has given the stream a place.
    host: Option<(Shard, Arc<Path>)>,
    /// What has found that host, for as long as its handler's decline would need another.
    search: Option<Box<Search>>,
    /// In its path's two windows.
    turns: [Turn; 2],
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Turn {
    #[default]
    Unasked,
    Awaited,
    /// It lasts for one step.
    Come,
}

impl Calling {
    fn step(self: &Arc<Self>, change: impl FnOnce(&mut State, Time)) {
        let mut state = self.state.lock();
        let now = crate::now();
        change(&mut state, now);
        let State { caller, host, search, turns } = &mut *state;
        let mut take_place = |direction: Direction, bytes| {
            let turn = Some(&mut turns[direction as usize]).filter(|it| **it != Turn::Awaited)?;
            let mut window = host.as_ref()?.1.windows[direction as usize].lock();
            let time = window.take(bytes, std::mem::take(turn) == Turn::Come);
            if time.is_none() {
                window.wait(bytes, Arc::downgrade(self));
                *turn = Turn::Awaited;
            }
            time
        };
        let errands: SmallVec<[_; 2]> =
            std::iter::from_fn(|| caller.poll_errand(now, &mut take_place)).collect();
        turns.iter_mut().filter(|it| **it == Turn::Come).for_each(|it| *it = Turn::Unasked);
        let host = host.as_ref().filter(|_| !errands.is_empty()).cloned();
        let (has_host, may_move) = (caller.has_host(), caller.may_move());
        let search = search.take_if(|_| !has_host || !may_move);
        let next_time = caller.flow.stopped().is_none().then(|| caller.next_time(now));
        let wakers = caller.flow.take_wakers();
        drop(state);
        for errand in errands {
            self.run(
                host.as_ref().expect("a stream makes no call until it has a host"),
                errand,
                now,
            );
        }
        wakers.for_each(|it| it.wake());
        match next_time {
            None => self.alarm.stop(),
            Some(at) if self.alarm.ring_by(at, || Arc::new(Ring(Arc::clone(self)))) => {}
            Some(_) if has_host => self.stop(StreamError::Lost(Loss::Stopping)),
            Some(_) => self.stop(StreamError::Busy(Refusal::Stopped)),
        }
        if let Some(search) = search.filter(|_| may_move) {
            search.on_refusal(StreamError::Busy(Refusal::Declined));
        }
    }

    fn stop(self: &Arc<Self>, why: StreamError) {
        self.step(|it, _| it.caller.flow.stop(why));
    }

    fn run(self: &Arc<Self>, (host, path): &(Shard, Arc<Path>), errand: Errand, now: Time) {
        let Errand { token, purpose, parcel, timeout, is_urgent, load } = errand;
        let priority = if is_urgent { Some(u8::MAX) } else { self.client.priority };
        let client = Client { timeout: Some(timeout), priority, ..self.client.clone() };
        // A pull may wait, so what the transport learns of its times must not count for the others.
        let method = if matches!(purpose, Purpose::Pull(_)) { self.pull } else { self.push };
        let path = Arc::clone(path);
        let load = load.map(|(direction, bytes)| Load { path, direction, bytes, taken_at: now });
        let sent = Arc::new(Sent(Arc::clone(self), (token, purpose), load));
        client.start(host, method, parcel.encode(), sent, 0);
    }
}

impl Pipe for Calling {
    fn visit(self: Arc<Self>, visit: &mut dyn FnMut(&mut Flow)) {
        self.step(|it, _| visit(&mut it.caller.flow));
    }

    fn is_caller(&self) -> bool {
        true
    }
}

/// A push or a pull that is on its way.
struct Sent(Arc<Calling>, (Token, Purpose), Option<Load>);

/// Its place in a window.
struct Load {
    path: Arc<Path>,
    direction: Direction,
    bytes: usize,
    taken_at: Time,
}

impl Load {
    fn give_back(&self, was_answered: bool) {
        let window = &self.path.windows[self.direction as usize];
        window.lock().give_back(self.bytes, crate::now() - self.taken_at, was_answered);
        let next_turn = || window.lock().next_turn();
        for calling in std::iter::from_fn(next_turn).filter_map(|it| it.upgrade()) {
            calling.step(|it, _| it.turns[self.direction as usize] = Turn::Come);
        }
    }
}

impl Sink for Sent {
    fn finish(&self, _: u64, outcome: Outcome<Buffer>) {
        let lost = |loss| Miss::Final(StreamError::Lost(loss));
        let end = match outcome {
            Outcome::Response(Ok(body)) => Parcel::decode(body).ok_or(lost(Loss::Garbled)),
            // A denial would say that a write has not run, and this one has had its place.
            Outcome::Response(Err(error)) if error.kind == ErrorKind::Denied => {
                Err(if self.0.is_read {
                    Miss::Final(StreamError::Error(error))
                } else {
                    lost(Loss::Revoked)
                })
            }
            // Something else has the host's address, or an attached service's process has gone.
            Outcome::Response(Err(_)) => Err(lost(Loss::Forgotten)),
            Outcome::Busy(Refusal::Stopped) => Err(lost(Loss::Stopping)),
            Outcome::Busy(_) | Outcome::Timeout => Err(Miss::Passing),
        };
        self.2.iter().for_each(|load| load.give_back(end.is_ok()));
        self.0.step(|it, now| {
            // Its host may not have heard.
            let has_moved = !self.0.is_read && it.host.as_ref().is_some_and(|it| it.0.is_retired());
            it.caller.on_end(now, self.1, if has_moved { Err(lost(Loss::Moved)) } else { end });
        });
    }
}

struct Ring(Arc<Calling>);

impl Sink for Ring {
    fn finish(&self, token: u64, outcome: Outcome<Buffer>) {
        if self.0.alarm.has_rung(token, &outcome) {
            self.0.step(|it, now| it.caller.on_time(now));
        }
    }
}
