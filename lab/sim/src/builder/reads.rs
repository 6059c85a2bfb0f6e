//! Reads and compute calls. A read is the store's own `Reading`, put on the transport.

use std::time::Duration;

use oncue_bench::measure::{Class, Ending as Verdict};
use oncue_bench::plan::{self, Key, REPLICAS};
use oncue_history::Event;
use oncue_proto::{Buffer, Call, Ending, Status, Time};
use oncue_store::wire::{GetRequest, GetResponse, HOT};
use oncue_store::{Heard, NextCall, Reading, Target, is_passed_on};
use rand::Rng;
use zerocopy::{FromBytes, IntoBytes};

use super::ledger::Expected;
use super::{Builder, Errand};
use crate::Balance;
use crate::host::{Context, Token};
use crate::routes::{join, plain_call};

const TIMEOUT: Duration = Duration::from_millis(20);

/// A read of a cache, which may take several calls.
#[derive(Clone, Copy)]
pub(super) struct Read {
    pub(super) key: Key,
    /// Of all its calls together.
    pub(super) deadline: Time,
}

impl Read {
    pub(super) fn new(key: Key, now: Time) -> Self {
        Self { key, deadline: now + TIMEOUT }
    }
}

/// A read's latest call, if that is not its first.
pub(super) struct Reread {
    reading: Reading,
    target: Target,
    request: GetRequest,
}

/// Where a call goes.
struct Destination {
    service: usize,
    shard: usize,
    target: Target,
}

impl Builder {
    pub(super) fn send_compute(
        &mut self,
        pending: usize,
        call: plan::Call,
        payload: Buffer,
        context: &mut Context,
    ) {
        let to = Destination { service: call.service, shard: call.shard, target: Target::Any };
        self.send(pending, to, (payload, context.now() + TIMEOUT), context);
    }

    pub(super) fn send_read(&mut self, pending: usize, context: &mut Context) {
        let Expected::Value(read) = self.pending[pending].expected else {
            unreachable!("it is a read")
        };
        let (key, shard_id) = (read.key, context.world.shard_id(read.key));
        let first = GetRequest {
            shard_id: u64::from(shard_id).into(),
            known: Default::default(),
            seen: self.client(self.pending[pending].client, context).positions[shard_id as usize]
                .into(),
            shard: (key.shard() as u32).into(),
            deadline_ns: read.deadline.as_nanos().into(),
            wants_rest: 0,
            only_checks: 0,
            stands_for: self.fetches.get(&pending).map_or(0, |(fetch, _)| fetch.stands_for),
        };
        let (target, request) =
            self.rereads.get(&pending).map_or((Target::Any, first), |it| (it.target, it.request));
        let now = context.store_now();
        let backoffs = &self.client(self.pending[pending].client, context).copy_backoffs;
        let shuns_copies = backoffs.get(&shard_id).is_some_and(|it| it.is_on(|| now));
        let target = if shuns_copies && target == Target::Any { Target::VOTERS } else { target };
        let to = Destination { service: key.service(), shard: key.shard(), target };
        self.send(pending, to, (join(&[request.as_bytes(), &key.name()]), read.deadline), context);
    }

    fn send(
        &mut self,
        key: usize,
        to: Destination,
        (payload, deadline): (Buffer, Time),
        context: &mut Context,
    ) {
        let (pending, world, now) = (self.pending[key], context.world, context.now());
        let is_incast = pending.offer.is_some_and(|offer| offer.class == Class::Incast);
        let target = if is_incast { Target::Only(0) } else { to.target };
        let ranks = target.ranks(REPLICAS);
        let off_ring = world.compute_replicas(to.service, to.shard, context.random);
        let servers = off_ring.unwrap_or_else(|| world.placement.replicas(to.shard));
        let routes = &mut self.client(pending.client, context).routes;
        let replicas = if target == Target::Any && off_ring.is_none() || world.is_slice() {
            routes.shard(to.shard, context)
        } else {
            let chosen = (0..REPLICAS).filter(|rank| ranks >> rank & 1 == 1);
            routes.to(chosen.map(|rank| servers[rank]), context.random)
        };
        let preferring = to.target.preferred().map(|rank| replicas.preferring(rank).into());
        let replicas = preferring.unwrap_or(replicas);
        let (method, entropy) = (world.method(to.service, false), context.random.random::<u32>());
        let first_replica = match world.options.balance {
            Balance::LeastLoaded if target == Target::Any && !world.is_slice() => {
                let report = |rank: usize| world.reports.queue(servers[rank], to.service);
                let ranks = (0..REPLICAS).map(|rank| (rank + entropy as usize) % REPLICAS);
                ranks.min_by_key(|&rank| report(rank)).expect("there are replicas")
            }
            _ => replicas.choose(now, method.service, entropy),
        };
        let call = Call {
            first_replica,
            priority: pending.priority,
            may_hedge: true,
            may_retry: true,
            ..plain_call(replicas, method, payload, (now, deadline))
        };
        context.calls.push((call, Token::Builder(Errand::Read(key))));
    }

    pub(super) fn hear_read(&mut self, pending: usize, ending: Ending, context: &mut Context) {
        let header = match &ending {
            Ending::Response(_, body) => GetResponse::read_from_prefix(body).ok().map(|it| it.0),
            _ => None,
        };
        let verdict = match (ending, self.pending[pending].expected) {
            (Ending::Busy(_), _) => Some(Verdict::Refused),
            (Ending::Timeout, _) => Some(Verdict::TimedOut),
            (Ending::Response(Status::Ok, body), Expected::Value(read)) => {
                self.hear_replica(pending, read, &body, context)
            }
            (Ending::Response(Status::Ok, body), Expected::Answer(answer))
                if answer.matches(&body) =>
            {
                Some(Verdict::Right)
            }
            (response, _) => Some(Verdict::Wrong(format!("a call got {response:?}"))),
        };
        if let Some(verdict) = verdict {
            self.settle(pending, (&verdict, header), context);
            self.close(pending, verdict, context);
        }
    }

    /// Returns `None` if the read goes on.
    fn hear_replica(
        &mut self,
        pending: usize,
        read: Read,
        body: &[u8],
        context: &mut Context,
    ) -> Option<Verdict> {
        let wrong = || Some(Verdict::Wrong(format!("a read of {:x?} got other bytes", read.key)));
        let Ok((header, rest)) = GetResponse::ref_from_prefix(body) else { return wrong() };
        let (shard_id, now) = (context.world.shard_id(read.key), context.store_now());
        let client = self.client(self.pending[pending].client, context);
        let position = &mut client.positions[shard_id as usize];
        *position = header.seen.get().max(*position);
        if is_passed_on(header, rest) {
            client.copy_backoffs.entry(shard_id).or_default().note_passed_on(now);
        }
        let reading = self.rereads.remove(&pending).map(|it| it.reading).unwrap_or_default();
        let (saw, version) = (header.flags.get(), header.cas.get());
        match reading.hear(header, rest, |_| false) {
            Some(Heard::Found(value)) if context.world.value(read.key, saw).matches(&value) => {
                self.record(pending, read.key, Event::Read { saw, version }, context);
                Some(Verdict::Right)
            }
            Some(Heard::Again(_)) if header.verdict == HOT => {
                self.hear_of_heat(pending, read, context);
                None
            }
            Some(Heard::Again(NextCall { target, request, needs_pause, reading, .. })) => {
                self.rereads.insert(pending, Reread { reading, target, request });
                if needs_pause {
                    self.pause(Errand::Read(pending), context);
                } else {
                    self.send_read(pending, context);
                }
                None
            }
            Some(Heard::Busy(_)) => Some(Verdict::Refused),
            Some(Heard::Found(_) | Heard::Missing) | None => wrong(),
        }
    }
}
