//! Reads. The usual one is a single call that allocates nothing and remembers nothing: when a
//! second call is needed, the response says what the first one asked.

use std::sync::Arc;

use oncue::{Batch, Buffer, CallError, ErrorKind, Outcome, Sink, Time};
use oncue_store::wire::{GetRequest, GetResponse};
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

    /// Adds a read to a batch of the session's client, whose deadline it keeps however many
    /// calls it takes. `work` goes to the server's read hook.
    ///
    /// # Panics
    /// If the cache has no such shard.
    pub fn start(&self, batch: &mut Batch<'_>, shard: usize, key: &[u8], work: u64, token: u64) {
        let (routes, place) = (&self.0.routes, self.0.routes.place(shard));
        let request = GetRequest {
            shard_id: place.id.into(),
            position: routes.position(shard).max(place.position_min()).into(),
            work: work.into(),
            shard: (shard as u32).into(),
            deadline_ns: batch.deadline().as_nanos().into(),
            wants_rest: 0,
        };
        match check_key(key) {
            Ok(()) => {
                self.0.send(batch, (shard, Target::Any), join(&[request.as_bytes(), key]), token)
            }
            Err(error) => self.0.end(token, Err(call_error(ErrorKind::Service, error))),
        }
    }
}

impl Sink for Call {
    fn finish(&self, token: u64, outcome: Outcome<Buffer>) {
        match outcome {
            Outcome::Response(Ok(response)) => {
                if self.hear(token, &response).is_none() {
                    self.end(token, Err(undecodable()));
                }
            }
            failed => self.sink.finish(token, failed.and_then(|_| Ok(None))),
        }
    }
}

impl Call {
    fn send(
        self: &Arc<Self>,
        batch: &mut Batch<'_>,
        to: (usize, Target),
        request: Buffer,
        token: u64,
    ) {
        match self.routes.to_read(to.0, to.1) {
            Ok(route) => {
                batch.start(&route, self.routes.cache.methods.get, request, self.clone(), token)
            }
            Err(error) => self.end(token, Err(error)),
        }
    }

    fn end(&self, token: u64, result: Result<Option<ItemRef<'_>>, CallError>) {
        self.sink.finish(token, Outcome::Response(result));
    }

    /// Returns `None` if the response is malformed.
    fn hear(&self, token: u64, response: &[u8]) -> Option<()> {
        let (header, rest) = GetResponse::read_from_prefix(response).ok()?;
        let shard = header.shard.get() as usize;
        let place = self.routes.cache.shards.get(shard)?;
        place.hear_of_epoch(Epoch::of_position(header.position.get()));
        self.routes.advance(shard, header.position.get());
        let has_moved =
            |whereabouts: &[u8]| decode(whereabouts).is_ok_and(|it| place.take_from_server(it));
        match self.reading.hear(&header, rest, has_moved)? {
            Heard::Missing => self.end(token, Ok(None)),
            Heard::Found(value) => {
                let (flags, cas) = (header.flags.get(), header.cas.get());
                self.end(token, Ok(Some(ItemRef { value: &value, flags, cas })));
            }
            Heard::Again(next) => self.ask_again(shard, next, token),
            Heard::Busy => self.sink.finish(token, Outcome::Busy),
        }
        Some(())
    }

    fn ask_again(&self, shard: usize, next: NextCall<'_>, token: u64) {
        let NextCall { target, request, key, needs_pause, reading } = next;
        let deadline = Time::from_nanos(request.deadline_ns.get());
        let request = join(&[request.as_bytes(), key]);
        let call = Arc::new(Self { routes: self.routes.clone(), sink: self.sink.clone(), reading });
        let send = move || {
            let client = call.routes.client.with_deadline(deadline);
            call.send(&mut client.batch(), (shard, target), request, token);
        };
        if needs_pause { pause::then(&self.routes.client, send) } else { send() }
    }
}
