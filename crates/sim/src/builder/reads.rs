//! Reads and compute calls. A read goes on to other replicas as that of `oncue-cache` does.

use std::time::Duration;

use oncue_bench::measure::{Class, Ending as Verdict};
use oncue_bench::plan::{self, Key, REPLICAS};
use oncue_history::Event;
use oncue_proto::{Buffer, Call, Ending, Status, Time};
use rand::Rng;
use zerocopy::{FromBytes, IntoBytes};

use super::ledger::Expected;
use super::{Builder, Errand};
use crate::Balance;
use crate::host::{Context, Token};
use crate::messages::{ReadRequest, ReadResponse};
use crate::routes::plain_call;

const TIMEOUT: Duration = Duration::from_millis(20);

/// Two further calls reach the leader, which is never behind. Later ones wait for an election.
const CALLS_WITHOUT_PAUSE: u8 = 3;
const CALLS_MAX: u8 = 8;

/// One bit for each rank.
const ALL_RANKS: u8 = (1 << REPLICAS) - 1;

/// A read of a cache, which may take several calls.
#[derive(Clone, Copy)]
pub(super) struct Read {
    key: Key,
    work_ns: u32,
    calls: u8,
    /// Those that the next call may go to.
    ranks: u8,
    /// Of all its calls together.
    deadline: Time,
}

impl Read {
    pub(super) fn new(key: Key, work_ns: u32, now: Time) -> Self {
        Self { key, work_ns, calls: 1, ranks: ALL_RANKS, deadline: now + TIMEOUT }
    }
}

/// Where a call goes.
struct Destination {
    service: usize,
    shard: usize,
    ranks: u8,
}

impl Builder {
    pub(super) fn send_compute(
        &mut self,
        pending: usize,
        call: plan::Call,
        payload: Buffer,
        context: &mut Context,
    ) {
        let to = Destination { service: call.service, shard: call.shard, ranks: ALL_RANKS };
        self.send(pending, to, (payload, context.now() + TIMEOUT), context);
    }

    pub(super) fn send_read(&mut self, pending: usize, context: &mut Context) {
        let Expected::Value(read) = self.pending[pending].expected else {
            unreachable!("it is a read")
        };
        let positions = &self.client(self.pending[pending].client, context).positions;
        let request = ReadRequest {
            key: read.key.0.into(),
            position: positions[context.world.shard_id(read.key) as usize].into(),
            work_ns: read.work_ns.into(),
            padding: [0; _],
        };
        let to =
            Destination { service: read.key.service(), shard: read.key.shard(), ranks: read.ranks };
        self.send(pending, to, (request.as_bytes().into(), read.deadline), context);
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
        let ranks = if is_incast { 1 } else { to.ranks };
        let scattered = world.scattered(to.service, to.shard);
        let servers = scattered.unwrap_or_else(|| world.placement.replicas(to.shard));
        let routes = &mut self.client(pending.client, context).routes;
        let replicas = if ranks == ALL_RANKS && scattered.is_none() || world.is_slice() {
            routes.shard(to.shard, context)
        } else {
            let chosen = (0..REPLICAS).filter(|rank| ranks >> rank & 1 == 1);
            routes.to(chosen.map(|rank| servers[rank]), context.random)
        };
        let (method, entropy) = (world.method(to.service, false), context.random.random::<u32>());
        let first_replica = match world.options.balance {
            Balance::LeastLoaded if ranks == ALL_RANKS && !world.is_slice() => {
                let report =
                    |rank: usize| world.reports[servers[rank] * world.services.len() + to.service];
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
            ..plain_call(replicas, method, payload, deadline)
        };
        context.calls.push((call, Token::Builder(Errand::Read(key))));
    }

    pub(super) fn hear_read(&mut self, pending: usize, ending: Ending, context: &mut Context) {
        let verdict = match (ending, self.pending[pending].expected) {
            (Ending::Busy, _) => Some(Verdict::Refused),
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
        verdict.into_iter().for_each(|verdict| self.close(pending, verdict, context));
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
        let Ok((header, value)) = ReadResponse::ref_from_prefix(body) else { return wrong() };
        if header.ask_elsewhere != 0 {
            return self.ask_elsewhere(pending, read, header, context);
        }
        let (saw, version) = (header.write_id.get(), header.version.get());
        if !context.world.value(read.key, saw).matches(value) {
            return wrong();
        }
        let positions = &mut self.client(self.pending[pending].client, context).positions;
        let position = &mut positions[context.world.shard_id(read.key) as usize];
        *position = header.position.get().max(*position);
        self.record(pending, read.key, Event::Read { saw, version }, context);
        Some(Verdict::Right)
    }

    fn ask_elsewhere(
        &mut self,
        pending: usize,
        read: Read,
        header: &ReadResponse,
        context: &mut Context,
    ) -> Option<Verdict> {
        if read.calls == CALLS_MAX {
            return Some(Verdict::Refused);
        }
        let trusts_hint = read.calls > 1 && header.leader != header.rank;
        let ranks = if trusts_hint { 1 << header.leader } else { ALL_RANKS ^ 1 << header.rank };
        self.pending[pending].expected =
            Expected::Value(Read { calls: read.calls + 1, ranks, ..read });
        if read.calls < CALLS_WITHOUT_PAUSE {
            self.send_read(pending, context);
        } else {
            self.pause(Errand::Read(pending), context);
        }
        None
    }
}
