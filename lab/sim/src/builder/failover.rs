//! Attempts at writes, which end early if their server is silent and a follower names another
//! leader. The rules are in [`oncue_store::failover`], and only the timers are here.

use oncue_bench::plan::{Key, REPLICAS};
use oncue_proto::{Call, Ending};
use oncue_store::link::{QUESTION_TIME, TICK};
use oncue_store::wire::GetRequest;
use oncue_store::{PAUSE, failover};
use zerocopy::FromZeros;

use super::writes::Sent;
use super::{Builder, Errand};
use crate::host::{Context, Token};
use crate::routes::{Routes, join, plain_call};

/// A client, a shard's number, and the call's.
#[derive(Clone, Copy)]
pub(crate) struct AttemptKey {
    pub(super) client: usize,
    pub(super) shard_id: u32,
    pub(super) id: u32,
}

impl Builder {
    pub(super) fn send_attempt(&mut self, key: AttemptKey, call: Call, context: &mut Context) {
        context.calls.push((Call { is_write: true, ..call }, Token::Builder(Errand::Attempt(key))));
        // Without a fault no leader changes, and further timers would only slow the simulation.
        let is_out_of_touch = self.awaited(key).is_some_and(|(_, sent)| sent.is_out_of_touch);
        if is_out_of_touch || context.world.plan.workload.has_faults() {
            self.pause(Errand::Silence(key), context);
        }
    }

    pub(super) fn hear_attempt(&mut self, key: AttemptKey, ending: Ending, context: &mut Context) {
        if self.awaited(key).is_some() {
            self.hear_write(key.client, key.shard_id, ending, context);
        }
    }

    /// Comes after each pause. It asks at each tick of a silence, and once if it is overdue.
    pub(super) fn look_for_silence(&mut self, key: AttemptKey, context: &mut Context) {
        let Some((shard, &Sent { server, sent_at, is_out_of_touch, .. })) = self.awaited(key)
        else {
            return;
        };
        self.pause(Errand::Silence(key), context);
        let (waited, now) = (context.store_now() - sent_at, context.now());
        let routes = &mut self.client(key.client, context).routes;
        let is_tick = waited.as_nanos() % TICK.as_nanos() < PAUSE.as_nanos();
        let is_overdue = is_out_of_touch && waited < 2 * PAUSE;
        if !(is_overdue || is_tick && routes.is_silent(server)) {
            return;
        }
        let voters = context.world.placement.replicas(shard.shard());
        let is_away = |rank: usize| routes.is_away(voters[rank], now);
        let other = failover::next_rank(rank_of(server, shard, context), REPLICAS, is_away);
        let question = question(routes, (voters[other], shard), context);
        context.calls.push((question, Token::Builder(Errand::Silence(key))));
    }

    /// Opens a session with a server. In a running fleet a builder's writes keep one open with
    /// each, but with read copies no warm-up is long enough for that.
    pub(crate) fn greet(&mut self, server: usize, context: &mut Context) {
        let Some((cache, _)) = context.world.plan.workload.caches().next() else { return };
        let routes = &mut self.client(0, context).routes;
        let question = question(routes, (server, Key::new(cache, server, 0)), context);
        context.calls.push((question, Token::Builder(Errand::Greeting)));
    }

    pub(super) fn hear_who_leads(
        &mut self,
        key: AttemptKey,
        ending: Ending,
        context: &mut Context,
    ) {
        let (Some((shard, sent)), Ending::Response(_, body)) = (self.awaited(key), ending) else {
            return;
        };
        if failover::is_replaced(rank_of(sent.server, shard, context), &body) {
            self.hear_write(key.client, key.shard_id, Ending::Timeout, context);
        }
    }

    /// The attempt and a key of its shard, unless it has ended.
    fn awaited(&self, key: AttemptKey) -> Option<(Key, &Sent)> {
        let lane = self.clients[key.client].as_ref()?.writers.get(&key.shard_id)?;
        Some((lane.shard, lane.call.as_ref().filter(|it| it.id == key.id)?))
    }
}

fn rank_of(server: usize, shard: Key, context: &Context) -> usize {
    let voters = context.world.placement.replicas(shard.shard());
    voters.iter().position(|&it| it == server).expect("it writes to a voter")
}

/// Asks `server` who leads the shard of `key`.
fn question(routes: &mut Routes, (server, key): (usize, Key), context: &mut Context) -> Call {
    let (shard_id, now) = (u64::from(context.world.shard_id(key)).into(), context.now());
    let header = GetRequest { shard_id, ..GetRequest::new_zeroed() };
    plain_call(
        routes.to([server], context.random),
        context.world.method(key.service(), false),
        failover::question(header, join),
        (now, now + QUESTION_TIME),
    )
}
