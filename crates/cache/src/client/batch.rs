//! Reading many keys with one call for each shard, instead of one for each key.
//!
//! No first response is large, so small reads never wait long behind them. What did not fit is
//! asked for in further calls, which wait for [room](super::room).

use std::sync::Arc;

use bytes::Bytes;
use oncue::{Buffer, Client, ErrorKind, Handle, Outcome, Page, Refusal, Resolver, Time};
use oncue_store::batch::{self, EntryRef};
use oncue_store::wire::GetRequest;
use oncue_store::{Heard, Marks, NextCall, PAUSE, Reading, Target, check_key};

use super::pause;
use super::room::Loan;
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
    size: Size,
    /// Its room, or its place in the line for that.
    loan: Option<Loan>,
    /// That wait is its call on the page.
    waits_for_room: bool,
}

/// What is known of a response beforehand.
#[derive(Clone, Copy)]
enum Size {
    Unknown,
    /// Its keys did not fit in an earlier one.
    Full,
    /// It is one value, of about this many bytes.
    Large(usize),
}

impl Ask {
    fn new(shard: usize, indexes: Vec<usize>, size: Size) -> Self {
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
            size,
            loan,
            waits_for_room,
        }
    }

    fn room_needed(&self) -> Option<usize> {
        match self.size {
            _ if self.loan.is_some() => None,
            Size::Unknown => None,
            Size::Full => Some(batch::RESPONSE_BYTES_MAX),
            Size::Large(bytes) => Some(bytes),
        }
    }
}

impl Batch {
    pub(super) fn start(routes: Arc<Routes>, client: &Client, keys: Vec<Bytes>) -> Self {
        let shards = keys.iter().map(|key| routes.cache.shard_of(key));
        let mut by_shard: Vec<_> = shards.zip(0..).collect();
        by_shard.sort_unstable();
        let mut page = client.page();
        let mut batch = Self { routes, keys, deadline: page.deadline(), page, calls: Vec::new() };
        for keys in by_shard.chunk_by(|one, next| one.0 == next.0) {
            for keys in keys.chunks(batch::KEYS_MAX) {
                let indexes = keys.iter().map(|&(_, index)| index).collect();
                batch.add(Ask::new(keys[0].0, indexes, Size::Unknown));
            }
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
            ask.loan.take_if(|_| !ask.waits_for_room);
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
        } else if let Some(bytes) = ask.room_needed() {
            let (loan, step) = Loan::new(&self.routes, bytes, self.deadline);
            (ask.loan, ask.waits_for_room) = (Some(loan), true);
            self.page.call_with(Box::new(step), Ok)
        } else {
            self.add_call(&ask).unwrap_or_else(|error| {
                let step = |resolver: Resolver| resolver.resolve(Outcome::Response(Err(error)));
                self.page.call_with(Box::new(step), Ok)
            })
        };
        self.calls.push(Some((handle, ask)));
    }

    fn add_call(&mut self, ask: &Ask) -> Result<Handle<Buffer>, oncue::CallError> {
        let keys = ask.indexes.iter().map(|&index| &self.keys[index][..]);
        keys.clone().try_for_each(check_key).map_err(|why| call_error(ErrorKind::Service, why))?;
        let (header, others) = self.routes.read_header(ask.shard, self.deadline, &ask.reading);
        let header = GetRequest { wants_rest: ask.wants_rest, ..header };
        let key_bytes: usize = keys.clone().map(|key| 1 + key.len()).sum();
        let mut request = Buffer::with_capacity(size_of::<GetRequest>() + key_bytes);
        batch::put_request((&header, &others), keys, |piece| request.extend_from_slice(piece));
        let route = self.routes.to_read(ask.shard, ask.target)?;
        let methods = &self.routes.cache.methods;
        let is_large = matches!(ask.size, Size::Large(_));
        let method = if is_large { methods.get_large } else { methods.get_batch };
        Ok(self.page.call(&route, method, request))
    }

    /// Returns the keys that this outcome settles, and asks again for the others.
    fn hear(&mut self, ask: Ask, outcome: Outcome<Buffer>) -> Option<Portion> {
        let response = match outcome {
            Outcome::Response(Ok(response)) => Bytes::from_owner(response),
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
            Some(Heard::Busy) => return self.ask_again_later(ask, Refusal::Declined),
            Some(Heard::Missing) | None => Bytes::new(),
        };
        if let Some(bytes) = batch::size_alone(&answers) {
            self.add(Ask::new(
                ask.shard,
                vec![ask.indexes[0]],
                Size::Large(bytes.min(VALUE_BYTES_MAX)),
            ));
            self.ask_for_rest(ask.shard, &ask.indexes[1..], 1);
            return None;
        }
        match entries_in(&answers).filter(|it| (1..=ask.indexes.len()).contains(&it.len())) {
            Some(entries) => Some(self.settle(ask, entries)),
            None => fail(ask, Outcome::Response(Err(undecodable()))),
        }
    }

    fn settle(
        &mut self,
        Ask { shard, mut indexes, .. }: Ask,
        entries: Vec<Option<Entry>>,
    ) -> Portion {
        self.ask_for_rest(shard, &indexes.split_off(entries.len()), entries.len());
        Portion { indexes, outcome: Outcome::Response(Ok(entries)) }
    }

    /// The keys that did not fit are likely as large, so they go in calls of as many as did fit.
    fn ask_for_rest(&mut self, shard: usize, indexes: &[usize], fitted: usize) {
        for rest in indexes.chunks(fitted) {
            self.add(Ask::new(shard, rest.to_vec(), Size::Full));
        }
    }

    /// The pauses grow, so that a lasting overload is not made much worse.
    fn ask_again_later(&mut self, ask: Ask, why: Refusal) -> Option<Portion> {
        let refusals = ask.refusals + 1;
        // A call with less time than two more pauses would turn a `Busy` into a `Timeout`.
        if oncue::now() + PAUSE * (refusals + 2) > self.deadline {
            return fail(ask, Outcome::Busy(why));
        }
        self.add(Ask { refusals, pauses: refusals, ..Ask::new(ask.shard, ask.indexes, ask.size) });
        None
    }
}

fn end_after(routes: Arc<Routes>, pauses: u32, resolver: Resolver) {
    let Some(pauses) = pauses.checked_sub(1) else { return drop(resolver) };
    pause::then(&Arc::clone(&routes).client, move || end_after(routes, pauses, resolver));
}

fn fail(ask: Ask, outcome: Outcome<Vec<Option<Entry>>>) -> Option<Portion> {
    Some(Portion { indexes: ask.indexes, outcome })
}

fn entries_in(answers: &Bytes) -> Option<Vec<Option<Entry>>> {
    let share = |EntryRef { item, ttl_s, marks }: EntryRef<'_>| {
        let value = answers.slice_ref(item.value);
        Entry { value, flags: item.flags, cas: item.cas, ttl_s, marks }
    };
    let (mut rest, mut entries) = (&answers[..], Vec::new());
    while !rest.is_empty() {
        entries.push(batch::take_answer(&mut rest).ok()?.map(share));
    }
    Some(entries)
}
