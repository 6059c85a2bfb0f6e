//! A lone burst, sent a few times, in place of a workload's pages.

use std::collections::VecDeque;
use std::time::Duration;

use oncue_bench::bursts::{Burst, FanOut, ROUND_PERIOD, ROUNDS, Round, TIMEOUT};
use oncue_bench::payload::Pattern;
use oncue_proto::{Call, Ending, Status, plan_page};
use slab::Slab;

use super::{Builder, Errand};
use crate::NEVER;
use crate::host::{Context, Token};
use crate::routes::{plain_call, written};

/// The public API hands a page to the lanes in pieces, so they start before it is all there.
const CALLS_A_TURN_MAX: usize = 256;

/// Any page may have this one, and an idle host has no reason to refuse it.
const LOWEST_PRIORITY: u8 = 0;

/// When one fan-out of one round starts.
#[derive(Clone, Copy)]
struct Start {
    at_ns: u64,
    round: usize,
}

/// A burst's calls in all its rounds, and how they ended.
#[derive(Default)]
pub(crate) struct BurstCalls {
    /// In the order in which they start.
    fan_outs: VecDeque<(Start, FanOut)>,
    /// The calls of a page that has started, while they are being handed to the lanes.
    unsent: VecDeque<(Call, Token)>,
    /// With the right answer to each.
    open: Slab<(Start, Pattern)>,
    rounds: [Round; ROUNDS],
}

impl BurstCalls {
    /// The hosts have been idle for a period when the first round starts.
    pub(super) fn new(burst: &Burst) -> Self {
        let of_round = |round: usize| {
            let round_ns = (round as u64 + 1) * ROUND_PERIOD.as_nanos() as u64;
            burst.fan_outs.iter().map(move |&it| (Start { at_ns: round_ns + it.at_ns, round }, it))
        };
        Self { fan_outs: (0..ROUNDS).flat_map(of_round).collect(), ..Self::default() }
    }

    pub(super) fn due_ns(&self) -> u64 {
        let next_ns = self.fan_outs.front().map_or(NEVER, |(start, _)| start.at_ns);
        if self.unsent.is_empty() { next_ns } else { 0 }
    }

    /// What became of each round. A call that has not ended by now is a hole too.
    pub(crate) fn rounds(&self) -> [Round; ROUNDS] {
        assert!(self.fan_outs.is_empty(), "every round has started");
        let mut rounds = self.rounds.clone();
        for (_, (start, _)) in &self.open {
            rounds[start.round].note(Duration::ZERO, Some("no outcome".into()));
        }
        rounds
    }
}

impl Builder {
    pub(super) fn start_burst_calls(&mut self, burst: &Burst, context: &mut Context) {
        let is_due = |(start, _): &mut (Start, _)| start.at_ns <= context.now_ns;
        if let Some((start, fan_out)) = self.burst.fan_outs.pop_front_if(is_due) {
            let call = |number| self.burst_call(burst, (start, fan_out), number, context);
            let mut page: Vec<_> = (0..fan_out.calls).map(call).collect();
            plan_page(context.now(), &mut page, context.random);
            self.burst.unsent.extend(page);
        }
        let count = self.burst.unsent.len().min(CALLS_A_TURN_MAX);
        context.calls.extend(self.burst.unsent.drain(..count));
    }

    /// As a client with the default settings would make it.
    fn burst_call(
        &mut self,
        burst: &Burst,
        (start, fan_out): (Start, FanOut),
        number: usize,
        context: &mut Context,
    ) -> (Call, Token) {
        let (request, mut answer) = (fan_out.request(number), None);
        let payload = written(request.body.bytes, |body| answer = Some(request.write(body)));
        let key = self.burst.open.insert((start, answer.expect("it has just been set")));
        let leaves = burst.replicas_of(burst.shard(number));
        let replicas = self.client(0, context).routes.to(leaves, context.random);
        let method = context.world.method(fan_out.service, false);
        let deadline = context.clock.read(start.at_ns) + TIMEOUT;
        let call = Call {
            priority: LOWEST_PRIORITY,
            may_hedge: true,
            may_retry: true,
            ..plain_call(replicas, method, payload, (context.now(), deadline))
        };
        (call, Token::Builder(Errand::Burst(key)))
    }

    pub(super) fn hear_burst_call(&mut self, key: usize, ending: Ending, context: &Context) {
        let (start, answer) = self.burst.open.remove(key);
        let hole = match ending {
            Ending::Response(Status::Ok, body) if answer.matches(&body) => None,
            Ending::Response(..) => Some("a wrong answer".into()),
            other => Some(format!("{other:?}")),
        };
        let latency = Duration::from_nanos(context.now_ns - start.at_ns);
        self.burst.rounds[start.round].note(latency, hole);
    }
}
