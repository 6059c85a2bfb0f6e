//! Reads. The usual one is a single call that allocates nothing and remembers nothing: when a
//! second call is needed, the response says what the first one asked.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use oncue::{Buffer, CallError, Client, ErrorKind, Outcome, Refusal, Sink, Time};
use oncue_store::wire::{FOUND, GetRequest, GetResponse, HOT, MISSING, Place, VOUCHED};
use oncue_store::{
    Epoch, Heard, NextCall, PAUSE, Reading, Target, check_key, decode, is_passed_on,
};
use zerocopy::{FromBytes, IntoBytes};

use super::hot::{Answered, Fetch, Share};
use super::hot_keys::Waiter;
use super::item::ReadSink;
use super::pause;
use super::routes::Routes;
use crate::ItemRef;
use crate::wire::{call_error, join, undecodable};

/// Starts a session's reads without allocating. Made by
/// [`Session::reader`](crate::Session::reader).
#[derive(Clone)]
pub struct Reader(Arc<Call>);

/// What is needed to go on when a call ends. All of a reader's first calls share one.
struct Call {
    routes: Arc<Routes>,
    hearer: Hearer,
    reading: Reading,
}

#[derive(Clone)]
enum Hearer {
    Sink(Arc<dyn ReadSink>),
    /// The reads of a hot key that wait for this one.
    Fetch(Fetch),
}

impl Reader {
    pub(super) fn new(routes: Arc<Routes>, sink: Arc<dyn ReadSink>) -> Self {
        Self(Arc::new(Call { routes, hearer: Hearer::Sink(sink), reading: Reading::default() }))
    }

    /// Starts a read through `client`, which is a clone of the session's. It keeps that one's
    /// deadline however many calls it takes.
    ///
    /// # Panics
    /// If the cache has no such shard.
    pub fn start(&self, client: &Client, shard: usize, key: &[u8], token: u64) {
        let Call { routes, hearer, .. } = &*self.0;
        routes.prefetch(shard);
        if let Hearer::Sink(sink) = hearer
            && routes.hot(shard).has(key)
        {
            let (deadline, sink) = (client.deadline_from(oncue::now()), Arc::clone(sink));
            let waiter = Waiter { client: client.clone(), deadline, sink, token };
            // Its sink may start another read, or want a lock that our caller holds.
            let tell = |answered: Answered| pause::briefly(client, || answered.tell());
            return routes.share(shard, key, waiter).into_iter().for_each(tell);
        }
        self.0.start(client, (shard, key), 0, token);
    }

    pub(super) fn ask_again(&self, again: Again, token: u64) {
        self.0.ask_again(again, token);
    }
}

/// Where a read stands after a response.
pub(super) enum Progress<'a> {
    /// It is over. With no value there is no such key.
    Answered(GetResponse, Option<Cow<'a, [u8]>>),
    Again(Again),
    /// It is over, and has no response.
    Failed(Outcome<Buffer>),
}

/// A read's next call.
pub(super) struct Again {
    to: (usize, Target),
    request: Buffer,
    deadline: Time,
    pause: Option<Duration>,
    reading: Reading,
    /// Its key, if the server has just called that hot.
    hot_key: Option<Box<[u8]>>,
}

// The header once outgrew this unnoticed, and every read then took memory from the pool.
const _: () = assert!(size_of::<GetRequest>() + 48 <= Buffer::INLINE_BYTES);

/// A read's first request, with room for its header.
#[inline]
pub(super) fn draft_read(key: &[u8]) -> Result<Buffer, CallError> {
    check_key(key).map_err(|error| call_error(ErrorKind::Service, error))?;
    Ok(join(&[&[0; size_of::<GetRequest>()], key]))
}

pub(super) fn key_of(draft: &[u8]) -> &[u8] {
    &draft[size_of::<GetRequest>()..]
}

impl Routes {
    /// Has a read of a hot key wait for a fetch, unless it can be answered now.
    pub(super) fn share(
        self: &Arc<Self>,
        shard: usize,
        key: &[u8],
        waiter: Waiter,
    ) -> Option<Answered> {
        let client = waiter.client.with_deadline(waiter.deadline);
        match self.take_hot_read(shard, key, waiter) {
            Share::Answered(answered) => return Some(answered),
            Share::Joined => {}
            Share::Fetch { fetch, stands_for } => {
                let (routes, hearer) = (Arc::clone(self), Hearer::Fetch(fetch));
                let call = Arc::new(Call { routes, hearer, reading: Reading::default() });
                call.start(&client, (shard, key), stands_for, 0);
            }
        }
        None
    }

    /// Fills in the header of a [draft](draft_read).
    pub(super) fn complete_read(
        &self,
        shard: usize,
        draft: &mut Buffer,
        (deadline, stands_for): (Time, u8),
    ) {
        let (header, others) = self.read_header(shard, deadline, &Reading::default());
        let header = GetRequest { stands_for, ..header };
        let (start, key) = draft.split_at_mut(size_of::<GetRequest>());
        start.copy_from_slice(header.as_bytes());
        if !others.is_empty() {
            *draft = join(&[start, others.as_bytes(), key]);
        }
    }

    /// The start of a read's next call, and the places that follow it.
    pub(super) fn read_header(
        &self,
        shard: usize,
        deadline: Time,
        reading: &Reading,
    ) -> (GetRequest, Vec<Place>) {
        let (seen, others) = match reading.vouched() {
            Some(seen) => (seen, Vec::new()),
            None => self.seen(shard).owed(),
        };
        let header = GetRequest {
            shard_id: self.place(shard).id.into(),
            known: self.place(shard).known(),
            seen,
            shard: (shard as u32).into(),
            deadline_ns: deadline.as_nanos().into(),
            wants_rest: 0,
            only_checks: others.len() as u8,
            stands_for: 0,
        };
        (header, others)
    }

    /// Learns from a response how far its shard has come, and where it is. `None` if it is
    /// malformed.
    #[inline]
    pub(super) fn hear<'a>(
        &self,
        reading: &Reading,
        response: &'a [u8],
    ) -> Option<(GetResponse, Heard<'a>)> {
        let (header, rest) = GetResponse::read_from_prefix(response).ok()?;
        let shard = header.shard.get() as usize;
        let place = self.cache.shards.get(shard)?;
        let seen = header.seen.get();
        if header.verdict == VOUCHED {
            place.hear_of_founding(header.flags.get());
            place.hear_of_epoch(header.told_epoch());
        } else {
            place.hear_of_epoch(Epoch::of_position(seen.position));
            match header.verdict {
                FOUND | MISSING => self.seen(shard).advance(seen),
                _ => self.seen(shard).hear_of(seen),
            }
        }
        let has_moved =
            |whereabouts: &[u8]| decode(whereabouts).is_ok_and(|it| place.take_from_server(it));
        let heard = reading.hear(&header, rest, has_moved)?;
        // Reads that are confined to a server go on asking it.
        if is_passed_on(&header, rest) && place.read_server.is_none() {
            place.copy_backoff.note_passed_on(crate::now());
        }
        if let Heard::Again(NextCall { vouched, .. }) = heard {
            self.seen(shard).confirm(vouched);
        } else if let Heard::Busy(_) = heard {
            let (refusal, _) = oncue_store::wire::Again::ref_from_prefix(rest).ok()?;
            self.remind_of_epoch(shard, refusal.rank.into());
        }
        Some((header, heard))
    }

    /// The same, for a read of one key.
    pub(super) fn hear_read<'a>(&self, reading: &Reading, response: &'a [u8]) -> Progress<'a> {
        let Some((header, heard)) = self.hear(reading, response) else {
            return Progress::Failed(Outcome::Response(Err(undecodable())));
        };
        let is_busy = matches!(heard, Heard::Busy(_));
        let NextCall { target, request, key, needs_pause, reading, .. } = match heard {
            Heard::Missing => return Progress::Answered(header, None),
            Heard::Found(value) => return Progress::Answered(header, Some(value)),
            Heard::Again(next) | Heard::Busy(next) => next,
        };
        let deadline = Time::from_nanos(request.deadline_ns.get());
        let pause = match is_busy {
            true => reading.pause(deadline - oncue::now()),
            false => needs_pause.then_some(PAUSE),
        };
        if is_busy && pause.is_none() {
            return Progress::Failed(Outcome::Busy(Refusal::Declined));
        }
        let to = (header.shard.get() as usize, target);
        let (next, others) = self.read_header(to.0, deadline, &reading);
        let GetRequest { wants_rest, stands_for, .. } = request;
        let request = GetRequest { wants_rest, stands_for, ..next };
        let hot_key = (header.verdict == HOT).then(|| key.into());
        let request = join(&[request.as_bytes(), others.as_bytes(), key]);
        Progress::Again(Again { to, request, deadline, pause, reading, hot_key })
    }
}

impl Sink for Call {
    fn finish(&self, token: u64, outcome: Outcome<Buffer>) {
        let Outcome::Response(Ok(response)) = &outcome else { return self.fail(token, outcome) };
        match self.routes.hear_read(&self.reading, response) {
            Progress::Answered(header, value) => {
                let (flags, cas) = (header.flags.get(), header.cas.get());
                let item = value.as_deref().map(|value| ItemRef { value, flags, cas });
                self.end(token, Outcome::Response(Ok(item)), Some(header));
            }
            Progress::Again(again) => self.ask_again(again, token),
            Progress::Failed(failure) => self.fail(token, failure),
        }
    }
}

impl Call {
    fn start(
        self: &Arc<Self>,
        client: &Client,
        (shard, key): (usize, &[u8]),
        stands_for: u8,
        token: u64,
    ) {
        let mut request = match draft_read(key) {
            Ok(draft) => draft,
            Err(error) => return self.fail(token, Outcome::Response(Err(error))),
        };
        let deadline = client.deadline_from(oncue::now());
        self.routes.complete_read(shard, &mut request, (deadline, stands_for));
        self.send(client, (shard, Target::Any), request, token);
    }

    fn send(self: &Arc<Self>, client: &Client, to: (usize, Target), request: Buffer, token: u64) {
        let method = self.routes.cache.methods.get;
        match self.routes.to_read(to.0, to.1) {
            Ok(route) => client.start(&route, method, request, self.clone(), token),
            Err(error) => self.fail(token, Outcome::Response(Err(error))),
        }
    }

    fn fail(&self, token: u64, failure: Outcome<Buffer>) {
        self.end(token, failure.and_then(|_| Ok(None)), None);
    }

    fn end(&self, token: u64, outcome: Outcome<Option<ItemRef<'_>>>, header: Option<GetResponse>) {
        match &self.hearer {
            Hearer::Sink(sink) => sink.finish(token, outcome),
            Hearer::Fetch(fetch) => {
                let share = |waiter| self.routes.share(fetch.shard, &fetch.key, waiter);
                let again = self.routes.settle(fetch, outcome, header);
                again.into_iter().filter_map(share).for_each(Answered::tell);
            }
        }
    }

    fn ask_again(&self, again: Again, token: u64) {
        let Again { to, request, deadline, pause, reading, hot_key } = again;
        if let (Some(key), Hearer::Sink(sink)) = (hot_key, &self.hearer) {
            let (client, sink) = (self.routes.client.clone(), Arc::clone(sink));
            self.routes.hot(to.0).note(&key);
            let answered = self.routes.share(to.0, &key, Waiter { client, deadline, sink, token });
            return answered.into_iter().for_each(Answered::tell);
        }
        let (routes, hearer) = (Arc::clone(&self.routes), self.hearer.clone());
        let call = Arc::new(Self { routes, hearer, reading });
        let send =
            move || call.send(&call.routes.client.with_deadline(deadline), to, request, token);
        match pause {
            Some(pause) => pause::until(oncue::now() + pause, &self.routes.client, send),
            None => send(),
        }
    }
}
