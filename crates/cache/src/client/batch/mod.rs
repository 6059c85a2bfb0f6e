//! Reading many keys with one call for each shard, instead of one for each key.
//!
//! The first responses are small, even together, so small reads never wait long behind them. They
//! give the sizes of the values that did not fit, whose calls then wait for [room].
//! A hot key has a call of its own, which is [shared] with other batches.

mod shared;

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use oncue::{Buffer, Client, ErrorKind, Handle, Outcome, Page, Refusal, Resolver, Time};
use oncue_store::batch::{self, Answer, EntryRef, RESPONSE_BYTES_MAX};
use oncue_store::wire::GetRequest;
use oncue_store::{Heard, Marks, NextCall, PAUSE, Reading, Target, check_key};

use super::hot_keys::SharedCall;
use super::pause;
use super::quota::{Held, Quota};
use super::room::{self, Loan};
use super::routes::Routes;
use crate::VALUE_BYTES_MAX;
use crate::wire::{call_error, undecodable};

/// A stored value, with all that the store knows of it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Entry {
    /// The bytes. They keep the whole response that they came in alive.
    pub value: Bytes,
    /// The flags that were stored with them.
    pub flags: u32,
    /// Their version.
    pub cas: u64,
    /// The seconds that they have left, to within one, or `None` if they never expire.
    pub ttl_s: Option<u32>,
    /// What clients have noted on them.
    pub marks: Marks,
}

/// How the reads of some keys of one shard ended.
#[derive(Debug)]
pub struct Portion {
    /// Where those keys were among all that were asked for.
    pub indexes: Vec<usize>,
    /// A response has one element for each index.
    pub outcome: Outcome<Vec<Option<Entry>>>,
}

/// Reads that are under way. Made by [`Session::get_batch`](crate::Session::get_batch).
#[must_use = "dropping a batch gives its reads up"]
pub struct Batch {
    routes: Arc<Routes>,
    keys: Vec<Bytes>,
    page: Page,
    deadline: Time,
    /// The bytes of values that a first call may bring.
    free_share: u32,
    quota: Option<Arc<dyn Quota>>,
    /// By the number of the page's call.
    calls: Vec<Option<(Handle<Buffer>, Ask)>>,
}

/// Keys of one shard that go in one call.
struct Ask {
    shard: usize,
    indexes: Vec<usize>,
    target: Target,
    reading: Reading,
    wants_rest: u8,
    refusals: u32,
    /// How many pauses it is to wait first. If any, that wait is its call on the page.
    pauses: u32,
    /// The size of its values, once an earlier response has given that.
    bytes: Option<usize>,
    /// Its room, or its place in the line for that.
    loan: Option<Loan>,
    /// That wait is its call on the page.
    waits_for_room: bool,
    /// The memory for its values, if the batch has a quota.
    held: Option<Held>,
    /// It has one key, which a server has called hot.
    is_hot: bool,
    /// Where its response is put, if its call is shared.
    shared: Option<Arc<OnceLock<Bytes>>>,
}

/// A key whose value a response did not have.
struct LeftOut {
    index: usize,
    bytes: usize,
    is_hot: bool,
}

impl Ask {
    fn new(shard: usize, indexes: Vec<usize>, bytes: Option<usize>) -> Self {
        let (reading, wants_rest, refusals, pauses, loan, waits_for_room) = Default::default();
        let target = Target::Any;
        Self {
            shard,
            indexes,
            target,
            reading,
            wants_rest,
            refusals,
            pauses,
            bytes,
            loan,
            waits_for_room,
            held: None,
            is_hot: false,
            shared: None,
        }
    }
}

impl Batch {
    pub(super) fn start(
        routes: Arc<Routes>,
        client: &Client,
        keys: Vec<Bytes>,
        quota: Option<Arc<dyn Quota>>,
    ) -> Self {
        let asks = first_asks(&routes, &keys);
        let count = asks.len();
        let (free_share, mut page) = (room::free_share(&routes.link, count), client.page());
        let mut spare = quota.as_ref().map(|it| Held::spare(it, count * free_share as usize));
        let (deadline, calls) = (page.deadline(), Vec::with_capacity(count));
        let mut batch = Self { routes, keys, page, deadline, free_share, quota, calls };
        for (number, ask) in asks.into_iter().enumerate() {
            batch.add(Ask { held: spare.as_mut().map(|it| it.split(count - number)), ..ask });
        }
        batch.page.send();
        batch
    }

    /// Waits for the outcome of some more keys. `None` once every key has had one.
    ///
    /// Further calls, as for keys that were refused, are made only while this is awaited. It loses
    /// nothing if it is dropped.
    pub async fn next(&mut self) -> Option<Portion> {
        loop {
            let number = self.page.next_ended().await?;
            let (handle, mut ask) = self.calls[number].take().expect("a call is named once");
            let outcome = self.page.take(handle).outcome;
            // A further call for the same keys takes a place in the line again.
            if ask.loan.take_if(|_| !ask.waits_for_room).is_some() {
                ask.held = None;
            }
            if ask.pauses > 0 {
                self.add(Ask { pauses: 0, ..ask });
            } else if ask.waits_for_room {
                let Outcome::Response(_) = outcome else {
                    return fail(ask, outcome.and_then(|_| Ok(Vec::new())));
                };
                self.add(Ask { waits_for_room: false, ..ask });
            } else if let Some(portion) = self.hear(ask, outcome) {
                self.page.send();
                return Some(portion);
            }
        }
    }

    fn add(&mut self, mut ask: Ask) {
        let handle = if ask.pauses > 0 {
            let (routes, pauses) = (Arc::clone(&self.routes), ask.pauses);
            let step = move |resolver| end_after(routes, pauses, resolver);
            self.page.call_with(Box::new(step), Ok)
        } else if let Some(bytes) = ask.bytes.filter(|_| ask.loan.is_none()) {
            let (loan, step) = Loan::new(&self.routes.link, bytes, self.deadline);
            (ask.loan, ask.waits_for_room) = (Some(loan), true);
            self.page.call_with(Box::new(step), Ok)
        } else {
            self.add_call(&mut ask).unwrap_or_else(|error| {
                let step = |resolver: Resolver| resolver.resolve(Outcome::Response(Err(error)));
                self.page.call_with(Box::new(step), Ok)
            })
        };
        self.calls.push(Some((handle, ask)));
    }

    fn add_call(&mut self, ask: &mut Ask) -> Result<Handle<Buffer>, oncue::CallError> {
        // Only now, so that values which wait for the link keep no memory from others.
        if let (Some(quota), Some(bytes)) = (&self.quota, ask.bytes) {
            ask.held = Some(Held::for_size(quota, bytes)?);
        }
        let keys = ask.indexes.iter().map(|&index| &self.keys[index][..]);
        keys.clone().try_for_each(check_key).map_err(|why| call_error(ErrorKind::Service, why))?;
        let methods = &self.routes.cache.methods;
        let (method, room) = match ask.bytes {
            None => (methods.get_batch, self.free_share),
            // A value may have grown since.
            Some(_) => (methods.get_large, u32::MAX),
        };
        let room = ask.held.as_ref().map_or(room, Held::bytes);
        // A vouched reading may go by an older position than its session's, so it serves no other.
        if ask.is_hot && ask.reading.vouched().is_none() && ask.wants_rest == 0 {
            let (routes, key) = (Arc::clone(&self.routes), self.keys[ask.indexes[0]].clone());
            let (shard, target, deadline) = (ask.shard, ask.target, self.deadline);
            let response = Arc::clone(ask.shared.insert(Arc::default()));
            let step = move |resolver| {
                let call = SharedCall { deadline, target, method, room, response, resolver };
                shared::share(&routes, shard, &key, call);
            };
            return Ok(self.page.call_with(Box::new(step), Ok));
        }
        let (header, others) = self.routes.read_header(ask.shard, self.deadline, &ask.reading);
        let header =
            GetRequest { wants_rest: ask.wants_rest, stands_for: ask.is_hot.into(), ..header };
        let key_bytes: usize = keys.clone().map(|key| 1 + key.len()).sum();
        let mut request = Buffer::with_capacity(size_of::<(GetRequest, u32)>() + key_bytes);
        batch::put_request((&header, &others), room, keys, |it| request.extend_from_slice(it));
        let route = self.routes.to_read(ask.shard, ask.target)?;
        Ok(self.page.call(&route, method, request))
    }

    /// Returns the keys that this outcome settles, and asks again for the others.
    fn hear(&mut self, mut ask: Ask, outcome: Outcome<Buffer>) -> Option<Portion> {
        let response = match outcome {
            Outcome::Response(Ok(response)) => match ask.shared.take() {
                Some(shared) => shared.get().expect("it is put there first").clone(),
                None => Bytes::from_owner(response),
            },
            Outcome::Busy(why) => return self.ask_again_later(ask, why),
            failure => return fail(ask, failure.and_then(|_| Ok(Vec::new()))),
        };
        let answers = match self.routes.hear(&ask.reading, &response).map(|(_, heard)| heard) {
            Some(Heard::Found(std::borrow::Cow::Borrowed(answers))) => response.slice_ref(answers),
            Some(Heard::Found(joined)) => joined.into_owned().into(),
            Some(Heard::Again(NextCall { target, request, needs_pause, reading, .. })) => {
                let (wants_rest, pauses) = (request.wants_rest, needs_pause.into());
                self.add(Ask { target, reading, wants_rest, pauses, ..ask });
                return None;
            }
            Some(Heard::Busy(_)) => return self.ask_again_later(ask, Refusal::Declined),
            Some(Heard::Missing) | None => Bytes::new(),
        };
        let (mut entries, mut left_out) = (Vec::with_capacity(ask.indexes.len()), Vec::new());
        let take = |answer| match answer {
            Answer::Whole(entry) => entries.push(entry.map(|it| share(&answers, it))),
            Answer::Size(bytes) | Answer::Hot(bytes) => left_out.push(LeftOut {
                index: ask.indexes[entries.len() + left_out.len()],
                bytes: bytes.min(VALUE_BYTES_MAX),
                is_hot: ask.is_hot || matches!(answer, Answer::Hot(_)),
            }),
        };
        if batch::read_answers(&answers, ask.indexes.len(), take).is_err() {
            return fail(ask, Outcome::Response(Err(undecodable())));
        }
        let (mut indexes, mut skipped) = (ask.indexes, left_out.iter().peekable());
        indexes.retain(|&index| skipped.next_if(|it| it.index == index).is_none());
        for LeftOut { index, .. } in left_out.iter().filter(|it| it.is_hot && !ask.is_hot) {
            self.routes.hot_in_batches(ask.shard).note(&self.keys[*index]);
        }
        self.ask_for_rest(ask.shard, left_out);
        let outcome = Outcome::Response(Ok(entries));
        (!indexes.is_empty()).then_some(Portion { indexes, outcome })
    }

    /// Each call is for as many of these keys as their sizes let fit, or for one large or hot one.
    fn ask_for_rest(&mut self, shard: usize, left_out: Vec<LeftOut>) {
        let mut left_out = left_out.into_iter().peekable();
        while let Some(LeftOut { index, mut bytes, is_hot }) = left_out.next() {
            let mut indexes = vec![index];
            while let Some(next) = left_out
                .next_if(|next| !is_hot && !next.is_hot && bytes + next.bytes <= RESPONSE_BYTES_MAX)
            {
                indexes.push(next.index);
                bytes += next.bytes;
            }
            self.add(Ask { is_hot, ..Ask::new(shard, indexes, Some(bytes)) });
        }
    }

    /// The pauses grow, so that a lasting overload is not made much worse.
    fn ask_again_later(&mut self, ask: Ask, why: Refusal) -> Option<Portion> {
        let refusals = ask.refusals + 1;
        // A call with less time than two more pauses would turn a `Busy` into a `Timeout`.
        if oncue::now() + PAUSE * (refusals + 2) > self.deadline {
            return fail(ask, Outcome::Busy(why));
        }
        let again = Ask::new(ask.shard, ask.indexes, ask.bytes);
        self.add(Ask { refusals, pauses: refusals, held: ask.held, is_hot: ask.is_hot, ..again });
        None
    }
}

/// Parts `keys` by their shards, and gives each that is known to be hot a call of its own.
fn first_asks(routes: &Routes, keys: &[Bytes]) -> Vec<Ask> {
    // Each is a shard above an index, since numbers are sorted much sooner than pairs.
    let number = |(key, index): (&Bytes, u64)| (routes.cache.shard_of(key) as u64) << 32 | index;
    let mut numbers = Vec::from_iter(keys.iter().zip(0..).map(number));
    numbers.sort_unstable();
    let mut asks = Vec::with_capacity(keys.len().min(routes.cache.shard_count()));
    for numbers in numbers.chunk_by(|one, next| one >> 32 == next >> 32) {
        let shard = (numbers[0] >> 32) as usize;
        for numbers in numbers.chunks(batch::KEYS_MAX) {
            let mut indexes = Vec::from_iter(numbers.iter().map(|&it| it as u32 as usize));
            routes.hot_in_batches(shard).if_any(|hot| {
                let alone = |index| Ask { is_hot: true, ..Ask::new(shard, vec![index], None) };
                asks.extend(indexes.extract_if(.., |index| hot.has(&keys[*index])).map(alone));
            });
            asks.extend((!indexes.is_empty()).then(|| Ask::new(shard, indexes, None)));
        }
    }
    asks
}

fn end_after(routes: Arc<Routes>, pauses: u32, resolver: Resolver) {
    let Some(pauses) = pauses.checked_sub(1) else { return drop(resolver) };
    pause::then(&Arc::clone(&routes).client, move || end_after(routes, pauses, resolver));
}

fn fail(ask: Ask, outcome: Outcome<Vec<Option<Entry>>>) -> Option<Portion> {
    Some(Portion { indexes: ask.indexes, outcome })
}

fn share(answers: &Bytes, EntryRef { item, ttl_s, marks }: EntryRef<'_>) -> Entry {
    Entry { value: answers.slice_ref(item.value), flags: item.flags, cas: item.cas, ttl_s, marks }
}
