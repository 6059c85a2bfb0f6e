//! A page's entries, from when they are sent until each has ended.

use std::pin::{Pin, pin};
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use http::uri::PathAndQuery;
use oncue::{Client, Handle, Page};
use oncue_cache::{Found, Item, ItemRef, Session};
use oncue_tonic::{Entered, Entry, Place};
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, sleep};
use tonic::{Code, Status};

use super::metadata::Inherited;
use super::outbox::Outbox;
use super::outcome::{self, Index};
use super::request::{self, Asked};
use crate::Shared;
use crate::forward::without_catalogue;
use crate::messages::{Outcome, call};

type Ended = (Index, Outcome);

pub(super) struct Round<'a> {
    gateway: &'a Shared,
    page: Page,
    /// By their numbers in `page`, until they have ended.
    open: Vec<Option<Open>>,
    open_writes: usize,
    /// These take several steps, which a page cannot hold.
    linearizable: FuturesUnordered<Pin<Box<dyn Future<Output = Ended> + Send>>>,
    /// Those that were never sent.
    refused: Vec<Ended>,
    /// Each entry has one of its connection's, as a lone call has.
    places: SemaphorePermit<'a>,
    entries_left: usize,
    gather_time: Duration,
}

enum Open {
    Call { index: u32, call: Entered, is_write: bool },
    Read(u32, Handle<Option<Found>>),
}

impl<'a> Round<'a> {
    pub(super) fn start(
        gateway: &'a Shared,
        caller: &Client,
        (asked, inherited): (Asked, &Inherited<'_>),
        places: SemaphorePermit<'a>,
    ) -> Self {
        let mut round = Self {
            gateway,
            page: caller.page(),
            open: Vec::with_capacity(asked.entries()),
            open_writes: 0,
            linearizable: FuturesUnordered::new(),
            refused: Vec::new(),
            places,
            entries_left: asked.entries(),
            gather_time: Duration::from_millis(asked.terms.gather_ms.into()),
        };
        for (index, entry) in (0..).zip(asked.calls) {
            if let Err(status) = round.add_call((index, entry), caller, inherited) {
                round.refused.push((Index::Call(index), outcome::of_failure(&status)));
            }
        }
        for (index, entry) in (0..).zip(asked.reads) {
            if let Err(status) = round.add_read(index, entry) {
                round.refused.push((Index::Read(index), outcome::of_failure(&status)));
            }
        }
        round.page.send();
        round
    }

    fn add_call(
        &mut self,
        (index, entry): (u32, Bytes),
        caller: &Client,
        inherited: &Inherited<'_>,
    ) -> Result<(), Status> {
        let (call, channel) = (request::decode_call(entry)?, &self.gateway.channel);
        let path = call.method.as_str();
        let headers = inherited.with(path, &call.metadata)?;
        if !path.starts_with('/') || !PathAndQuery::try_from(path).is_ok_and(|it| it.path() == path)
        {
            return Err(Status::unimplemented("give the method as /package.Service/Method"));
        }
        let place = match &call.place {
            None => Place::AsInMetadata,
            Some(call::Place::Key(key)) => Place::Key(key),
            Some(call::Place::Shard(it)) => Place::Numbered(it.number as usize, it.count as usize),
        };
        let body = request::framed(call.request.len(), |it| it.extend_from_slice(&call.request));
        let is_write = !channel.is_read(path);
        let call = channel.enter((&mut self.page, caller), Entry { path, place, headers, body })?;
        self.open.push(Some(Open::Call { index, call, is_write }));
        self.open_writes += usize::from(is_write);
        Ok(())
    }

    fn add_read(&mut self, index: u32, entry: Bytes) -> Result<(), Status> {
        let read = request::decode_read(entry)?;
        let session = self.session(if read.cache.is_empty() { "default" } else { &read.cache })?;
        oncue_cache::check_key(&read.key).map_err(|it| Status::invalid_argument(it.to_string()))?;
        if read.linearizable {
            let outcome = session.with_deadline(self.page.deadline()).get_linearizable(&read.key);
            let item: fn(&Item) -> ItemRef<'_> =
                |it| ItemRef { value: &it.value, flags: it.flags, cas: it.cas };
            let ended = move |it| (Index::Read(index), outcome::of_read(it, item));
            self.linearizable.push(Box::pin(outcome.map(ended)));
        } else {
            self.open.push(Some(Open::Read(index, session.get_in(&mut self.page, &read.key))));
        }
        Ok(())
    }

    fn session(&self, cache: &str) -> Result<&'a Session, Status> {
        let caches = self.gateway.caches.as_ref().filter(|it| !it.is_empty());
        let no_store = || Status::unimplemented("the gateway has no store; start it with --map");
        caches.ok_or_else(no_store)?.get(cache).ok_or_else(|| {
            Status::unimplemented(format!(
                "the gateway reads no such cache; add --cache {cache:.80}"
            ))
        })
    }

    /// Outcomes are taken as they come, even while they are gathered, so that they are charged for.
    pub(super) async fn run(mut self, mut outbox: Outbox) {
        let (mut gathering, mut has_holes) = (pin!(sleep(Duration::ZERO)), false);
        while self.entries_left > 0 {
            let mut ended = tokio::select! {
                biased;
                () = outbox.given_up() => return self.give_up(outbox).await,
                () = &mut gathering, if !outbox.is_empty() => {
                    outbox.flush();
                    continue;
                }
                ended = self.next() => Some(ended),
            };
            let is_first = outbox.is_empty();
            while let Some((index, outcome)) = ended {
                let (busy, code) = (outcome.busy(), outbox.add(index, outcome));
                has_holes |= self.gateway.counts.pages.count_entry(index, code, busy);
                let is_miss = matches!((index, code), (Index::Read(_), Code::NotFound));
                self.gateway.counts.count_code(if is_miss { Code::Ok } else { code });
                ended = self.next().now_or_never();
            }
            if self.gather_time.is_zero() {
                outbox.flush();
            } else if is_first && self.entries_left > 0 {
                gathering.as_mut().reset(Instant::now() + self.gather_time);
            }
        }
        self.gateway.counts.pages.count_page(has_holes);
        outbox.end(&Status::ok(""));
    }

    /// A write's handler goes on, so it counts against its client until its server has answered.
    /// Dropping the page then cancels the reads.
    async fn give_up(mut self, outbox: Outbox) {
        outbox.end(&Status::deadline_exceeded(
            "the gateway closed this connection; the calls that have no outcome may have run",
        ));
        while self.open_writes > 0 {
            self.next().await;
        }
        // Nothing calls these off.
        while self.linearizable.next().await.is_some() {}
    }

    /// It loses nothing if it is dropped, and waits for ever once all have ended.
    async fn next(&mut self) -> Ended {
        let ended = match self.refused.pop() {
            Some(refused) => refused,
            None => tokio::select! {
                biased;
                Some(number) = self.page.next_ended() => self.take(number),
                Some(ended) = self.linearizable.next() => ended,
                else => std::future::pending().await,
            },
        };
        self.entries_left -= 1;
        drop(self.places.split(1));
        ended
    }

    fn take(&mut self, number: usize) -> Ended {
        match self.open[number].take().expect("a page names each call once") {
            Open::Call { index, call, is_write } => {
                self.open_writes -= usize::from(is_write);
                let outcome = match self.gateway.channel.take(&mut self.page, call) {
                    Ok(response) => outcome::of_response(response),
                    Err(status) => outcome::of_failure(&without_catalogue(status)),
                };
                (Index::Call(index), outcome)
            }
            Open::Read(index, handle) => {
                (Index::Read(index), outcome::of_read(self.page.take(handle).outcome, Found::item))
            }
        }
    }
}
