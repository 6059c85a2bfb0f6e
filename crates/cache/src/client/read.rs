//! Reads. The usual one is a single call that allocates nothing and remembers nothing: when a
//! second call is needed, the response says what the first one asked.

use std::borrow::Cow;
use std::sync::Arc;

use oncue::{Buffer, CallError, Client, ErrorKind, Outcome, Refusal, Sink, Time};
use oncue_store::wire::{FOUND, GetRequest, GetResponse, MISSING, Place, VOUCHED};
use oncue_store::{Epoch, Heard, NextCall, Reading, Target, check_key, decode};
use zerocopy::{FromBytes, IntoBytes};

use super::pause;
use super::routes::Routes;
use crate::ItemRef;
use crate::wire::{call_error, join, undecodable};

/// A stored value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    /// The bytes.
    pub value: Vec<u8>,
    /// The flags that were stored with them.
    pub flags: u32,
    /// Their version.
    pub cas: u64,
}

impl From<ItemRef<'_>> for Item {
    fn from(ItemRef { value, flags, cas }: ItemRef<'_>) -> Self {
        Self { value: value.into(), flags, cas }
    }
}

/// Hears how reads end, without a future for each.
pub trait ReadSink: Send + Sync {
    /// Called exactly once for each read, usually on a polling core, so it must not block.
    fn finish(&self, token: u64, outcome: Outcome<Option<ItemRef<'_>>>);
}

/// Starts a session's reads without allocating. Made by
/// [`Session::reader`](crate::Session::reader).
#[derive(Clone)]
pub struct Reader(Arc<Call>);

/// What is needed to go on when a call ends. All of a reader's first calls share one.
struct Call {
    routes: Arc<Routes>,
    sink: Arc<dyn ReadSink>,
    reading: Reading,
}

impl Reader {
    pub(super) fn new(routes: Arc<Routes>, sink: Arc<dyn ReadSink>) -> Self {
        Self(Arc::new(Call { routes, sink, reading: Reading::default() }))
    }

    /// Starts a read through `client`, which is a clone of the session's. It keeps that one's
    /// deadline however many calls it takes.
    ///
    /// # Panics
    /// If the cache has no such shard.
    pub fn start(&self, client: &Client, shard: usize, key: &[u8], token: u64) {
        self.0.routes.prefetch(shard);
        let mut request = match draft_read(key) {
            Ok(draft) => draft,
            Err(error) => return self.0.end(token, Err(error)),
        };
        self.0.routes.complete_read(shard, &mut request, client.deadline_from(oncue::now()));
        self.0.send(client, (shard, Target::Any), request, token);
    }

    pub(super) fn ask_again(&self, again: Again, token: u64) {
        self.0.ask_again(again, token);
    }
}

/// Where a read stands after a response.
pub(super) enum Progress<'a> {
    Missing,
    Found {
        value: Cow<'a, [u8]>,
        flags: u32,
        cas: u64,
    },
    Again(Again),
    /// It is over, and has no response.
    Failed(Outcome<Buffer>),
}

/// A read's next call.
pub(super) struct Again {
    to: (usize, Target),
    request: Buffer,
    deadline: Time,
    needs_pause: bool,
    reading: Reading,
}

/// A read's first request, with room for its header.
pub(super) fn draft_read(key: &[u8]) -> Result<Buffer, CallError> {
    check_key(key).map_err(|error| call_error(ErrorKind::Service, error))?;
    Ok(join(&[&[0; size_of::<GetRequest>()], key]))
}

impl Routes {
    /// Fills in the header of a [draft](draft_read).
    pub(super) fn complete_read(&self, shard: usize, draft: &mut Buffer, deadline: Time) {
        let (header, others) = self.read_header(shard, deadline, &Reading::default());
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
        if let Heard::Again(NextCall { vouched, .. }) = heard {
            self.seen(shard).confirm(vouched);
        }
        Some((header, heard))
    }

    /// The same, for a read of one key.
    pub(super) fn hear_read<'a>(&self, reading: &Reading, response: &'a [u8]) -> Progress<'a> {
        let Some((header, heard)) = self.hear(reading, response) else {
            return Progress::Failed(Outcome::Response(Err(undecodable())));
        };
        match heard {
            Heard::Missing => Progress::Missing,
            Heard::Found(value) => {
                Progress::Found { value, flags: header.flags.get(), cas: header.cas.get() }
            }
            Heard::Again(NextCall { target, request, key, needs_pause, reading, .. }) => {
                let deadline = Time::from_nanos(request.deadline_ns.get());
                let to = (header.shard.get() as usize, target);
                let (next, others) = self.read_header(to.0, deadline, &reading);
                let request = GetRequest { wants_rest: request.wants_rest, ..next };
                let request = join(&[request.as_bytes(), others.as_bytes(), key]);
                Progress::Again(Again { to, request, deadline, needs_pause, reading })
            }
            Heard::Busy => Progress::Failed(Outcome::Busy(Refusal::Declined)),
        }
    }
}

impl Sink for Call {
    fn finish(&self, token: u64, outcome: Outcome<Buffer>) {
        let fail = |failure: Outcome<_>| self.sink.finish(token, failure.and_then(|_| Ok(None)));
        let Outcome::Response(Ok(response)) = &outcome else { return fail(outcome) };
        match self.routes.hear_read(&self.reading, response) {
            Progress::Missing => self.end(token, Ok(None)),
            Progress::Found { value, flags, cas } => {
                self.end(token, Ok(Some(ItemRef { value: &value, flags, cas })));
            }
            Progress::Again(again) => self.ask_again(again, token),
            Progress::Failed(failure) => fail(failure),
        }
    }
}

impl Call {
    fn send(self: &Arc<Self>, client: &Client, to: (usize, Target), request: Buffer, token: u64) {
        let method = self.routes.cache.methods.get;
        match self.routes.to_read(to.0, to.1) {
            Ok(route) => client.start(&route, method, request, self.clone(), token),
            Err(error) => self.end(token, Err(error)),
        }
    }

    fn end(&self, token: u64, result: Result<Option<ItemRef<'_>>, CallError>) {
        self.sink.finish(token, Outcome::Response(result));
    }

    fn ask_again(&self, Again { to, request, deadline, needs_pause, reading }: Again, token: u64) {
        let call = Arc::new(Self { routes: self.routes.clone(), sink: self.sink.clone(), reading });
        let send =
            move || call.send(&call.routes.client.with_deadline(deadline), to, request, token);
        if needs_pause { pause::then(&self.routes.client, send) } else { send() }
    }
}
