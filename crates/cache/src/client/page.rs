//! A session's reads and writes as calls of an [`oncue::Page`].

use std::borrow::Cow;
use std::mem::take;
use std::sync::Arc;

use oncue::{
    Buffer, CallError, Client, Drafter, Handle, Outcome, Page, RawMethod, Resolver, Reviewer,
    Shard, Step, Time,
};
use oncue_store::hot::repeated;
use oncue_store::{Reading, Target, decode, encode};
use oncue_sync::plain::Mutex;

use super::hot::Answered;
use super::hot_keys::Waiter;
use super::item::{ReadSink, SharedItem, item_in, response_with};
use super::read::{Progress, Reader, draft_read, key_of};
use super::routes::Routes;
use crate::{ItemRef, Reply};

/// A stored value, in the buffer that it came in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Found(Buffer);

impl Found {
    /// The value, its flags and its version.
    pub fn item(&self) -> ItemRef<'_> {
        item_in(&self.0).expect("it was made from a response that has a value")
    }

    fn decode(response: Buffer) -> Result<Option<Self>, String> {
        Ok(item_in(&response).is_some().then_some(Self(response)))
    }
}

/// Makes and reviews the first call of each of a session's reads, and makes any others.
pub(super) struct PageReader {
    pub(super) routes: Arc<Routes>,
}

impl PageReader {
    /// It reads nothing of the shard's state, but only has that fetched for when the page is sent.
    pub(super) fn add(
        self: &Arc<Self>,
        page: &mut Page,
        (shard, key): (usize, &[u8]),
    ) -> Handle<Option<Found>> {
        self.routes.prefetch(shard);
        match draft_read(key) {
            Ok(draft) => page.call_drafted(self, (shard, draft), Found::decode),
            Err(error) => {
                let outcome = Outcome::Response(Err(error));
                page.call_with(Box::new(|resolver| resolver.resolve(outcome)), Found::decode)
            }
        }
    }
}

impl Drafter for PageReader {
    fn method(&self) -> RawMethod {
        self.routes.cache.methods.get
    }

    fn survey(&self, mut reads: Vec<(usize, &[u8])>) {
        reads.iter_mut().for_each(|(_, draft)| *draft = key_of(draft));
        for ((shard, key), count) in repeated(&reads, self.routes.cache.shard_count()) {
            self.routes.hot(shard).suspect(key, count);
        }
    }

    fn shard(&self, shard: usize) -> Result<Cow<'_, Shard>, CallError> {
        self.routes.to_read(shard, Target::Any)
    }

    fn complete(
        &self,
        (shard, draft): (usize, &mut Buffer),
        client: &Client,
        deadline: Time,
    ) -> Option<Step> {
        if !self.routes.hot(shard).has(key_of(draft)) {
            self.routes.complete_read(shard, draft, (deadline, 0));
            return None;
        }
        let (routes, client, draft) = (Arc::clone(&self.routes), client.clone(), take(draft));
        Some(Box::new(move |resolver| {
            let waiter = Waiter { client, deadline, sink: Reread::of(resolver), token: 0 };
            routes.share(shard, key_of(&draft), waiter).into_iter().for_each(Answered::tell);
        }))
    }
}

impl Reviewer for PageReader {
    fn review(&self, outcome: &mut Outcome<Buffer>) -> Option<Step> {
        if let Outcome::Response(Ok(response)) = outcome {
            match self.routes.hear_read(&Reading::default(), response) {
                // The value of a first call is the rest of its response.
                Progress::Answered(..) => {}
                Progress::Failed(failure) => *outcome = failure,
                Progress::Again(next) => {
                    let routes = Arc::clone(&self.routes);
                    return Some(Box::new(move |resolver| {
                        Reader::new(routes, Reread::of(resolver)).ask_again(next, 0);
                    }));
                }
            }
        }
        None
    }
}

/// Ends a read that took more than one call, or none of its own.
struct Reread(Mutex<Option<Resolver>>);

impl Reread {
    fn of(resolver: Resolver) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Some(resolver))))
    }

    fn resolve(&self, outcome: Outcome<Buffer>) {
        let resolver = self.0.lock().take();
        resolver.expect("a read ends once").resolve(outcome);
    }
}

impl ReadSink for Reread {
    fn finish(&self, _: u64, outcome: Outcome<Option<ItemRef<'_>>>) {
        self.resolve(outcome.and_then(|item| Ok(response_with(item))));
    }

    fn finish_shared(&self, _: u64, found: &SharedItem) {
        self.resolve(Outcome::Response(Ok(found.response())));
    }
}

/// Adds a write to `page`. `start` is to start it, and to pass its outcome on.
pub(super) fn add_write(
    page: &mut Page,
    start: impl FnOnce(super::write::Done) + Send + Sync + 'static,
) -> Handle<Reply> {
    let step = |resolver: Resolver| {
        start(Box::new(|outcome| {
            resolver.resolve(outcome.and_then(|reply| Ok(encode(&reply).into())));
        }));
    };
    page.call_with(Box::new(step), |reply| decode(&reply).map_err(|error| error.to_string()))
}
