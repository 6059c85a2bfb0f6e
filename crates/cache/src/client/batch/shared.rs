//! The calls for hot keys that a session's batches share. [`oncue_store::hot`] has the rules.
//!
//! Each batch hears the response as if it were its own, and makes any further call itself. So a
//! large value waits for room as any other does, and a batch that is not awaited holds up nobody.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use oncue::{Buffer, Outcome};
use oncue_store::batch::{self, Answer};
use oncue_store::hot::{Fetched, Settled, Shared};
use oncue_store::wire::{GetRequest, GetResponse};
use oncue_store::{Heard, Reading};

use crate::client::hot_keys::SharedCall;
use crate::client::once::once;
use crate::client::routes::Routes;

/// What a response to a call for one key has.
enum Brought {
    Answer(GetResponse),
    /// Only the size of its value.
    Size(usize),
    /// Any other reason to ask again.
    Nothing,
}

/// Gives `call` a response that is at hand or on its way, or else makes it.
pub(super) fn share(routes: &Arc<Routes>, shard: usize, key: &[u8], call: SharedCall) {
    let SharedCall { deadline, target, method, room, .. } = call;
    let times = (crate::now(), oncue_store::Time::from_nanos(deadline.as_nanos()));
    let read = (key, routes.basis(shard));
    let (id, stands_for) = match routes.hot_in_batches(shard).with(|it| it.share(times, read, call))
    {
        Shared::Kept(response, call) => {
            routes.cache.answered_at_caller.fetch_add(1, Relaxed);
            return end(call, Outcome::Response(Ok(response)));
        }
        Shared::Joined => return,
        Shared::Fetch { id, stands_for } => (id, stands_for),
    };
    let (header, others) = routes.read_header(shard, deadline, &Reading::default());
    let (header, mut request) = (GetRequest { stands_for, ..header }, Buffer::new());
    let put = |part: &[u8]| request.extend_from_slice(part);
    batch::put_request((&header, &others), room, [key].into_iter(), put);
    // A copy, since the key may lie in a long line.
    let (later, key) = (Arc::clone(routes), Box::<[u8]>::from(key));
    let then = move |outcome| settle(&later, (shard, &key, id), outcome);
    match routes.to_read(shard, target) {
        Ok(route) => {
            let sink = once(then);
            routes.client.with_deadline(deadline).start(&route, method, request, sink, 0);
        }
        Err(error) => then(Outcome::Response(Err(error))),
    }
}

fn settle(routes: &Arc<Routes>, (shard, key, id): (usize, &[u8], u64), outcome: Outcome<Buffer>) {
    let outcome = outcome.and_then(|response| Ok(Bytes::from_owner(response)));
    let (mut fetched, mut needed_bytes) = (None, usize::MAX);
    if let Outcome::Response(Ok(response)) = &outcome {
        match hear(routes, response) {
            Brought::Answer(GetResponse { seen, keep_ms, .. }) => {
                fetched = Some(Fetched { answer: response.clone(), seen: seen.get(), keep_ms });
            }
            Brought::Size(bytes) => needed_bytes = bytes,
            Brought::Nothing => {}
        }
    }
    let is_answered = fetched.is_some();
    let Settled { mut ended, mut again, kept_until } =
        routes.hot_in_batches(shard).with(|keys| keys.settle(crate::now(), id, fetched));
    if is_answered {
        routes.cache.answered_at_caller.fetch_add(ended.len() as u64 - 1, Relaxed);
    } else if outcome != Outcome::Timeout {
        // Any other would have been told the same, unless it has room for the value.
        ended.append(&mut again);
        again.extend(ended.extract_if(1.., |call| call.room as usize >= needed_bytes));
    }
    kept_until.into_iter().for_each(|until| routes.expire_at(shard, until));
    again.into_iter().for_each(|call| share(routes, shard, key, call));
    ended.into_iter().for_each(|call| end(call, outcome.clone()));
}

/// The session takes the response's position here, before any other read can be given it.
fn hear(routes: &Routes, response: &[u8]) -> Brought {
    let Some((header, Heard::Found(answers))) = routes.hear(&Reading::default(), response) else {
        return Brought::Nothing;
    };
    let mut brought = Brought::Nothing;
    let take = |answer| match answer {
        Answer::Whole(_) => brought = Brought::Answer(header),
        Answer::Size(bytes) | Answer::Hot(bytes) => brought = Brought::Size(bytes),
    };
    batch::read_answers(&answers, 1, take).map_or(Brought::Nothing, |()| brought)
}

fn end(SharedCall { response, resolver, .. }: SharedCall, outcome: Outcome<Bytes>) {
    resolver.resolve(outcome.and_then(|bytes| {
        response.get_or_init(|| bytes);
        Ok(Buffer::new())
    }));
}
