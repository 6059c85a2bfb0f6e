//! Writes: the store's own `Writer`s and `Gate`s, put on the transport.

use std::collections::BTreeMap;
use std::time::Duration;

use oncue_bench::measure::Ending as Verdict;
use oncue_bench::plan::{Key, REPLICAS};
use oncue_bench::workload::Effect;
use oncue_history::{Ending as Outcome, Event, Record};
use oncue_proto::{Ending, Time};
use oncue_store::gate::{self, Gate, Notice, Sample, Sign, Want};
use oncue_store::wire::Addressed;
use oncue_store::{
    Answer, Attempt, Change, Hints, Refusal, Reply, Step, Value, Write, Writer, decode, encode,
    failover,
};
use rand::Rng;
use zerocopy::IntoBytes;

use super::failover::AttemptKey;
use super::ledger::{Expected, Pending};
use super::{Builder, Client, Errand};
use crate::NEVER;
use crate::host::Context;
use crate::routes::{join, plain_call};
use crate::world::World;

const TIMEOUT: Duration = Duration::from_millis(22);
const PROBE_EVERY_NS: u64 = 10_000_000;

/// One client's writes to one shard.
pub(super) struct WriteLane {
    pub(super) shard: Key,
    writer: Writer<usize>,
    pub(super) call: Option<Sent>,
    has_timer: bool,
}

/// The call that is on the transport. It has a place at its server's gate.
pub(super) struct Sent {
    pub(super) id: u32,
    start_ns: u64,
    pub(super) server: usize,
    pub(super) sent_at: oncue_store::Time,
    size_time: Duration,
    pub(super) is_out_of_touch: bool,
    writes: usize,
    due_at: oncue_store::Time,
}

/// A cache's service, and a server.
pub(super) type GateKey = (usize, usize);

/// One client's gates for one cache.
#[derive(Default)]
pub(super) struct Gates {
    /// By server, each with whether its timer is set. A writer waits there as its shard's number.
    by_server: BTreeMap<usize, (Gate<u32>, bool)>,
    /// The writers that wait at any of them.
    crowd: usize,
}

impl WriteLane {
    pub(super) fn record_call(&mut self, ending: Outcome, context: &mut Context) {
        let Some(Sent { id, start_ns, .. }) = self.call.take() else { return };
        let (event, end_ns) = (Event::Write { id, ending }, context.now_ns);
        let record = Record { client: 0, shard: 0, key: self.shard.0, start_ns, end_ns, event };
        context.books.write_calls.push(record);
    }
}

/// A key that is written all through a run with faults, to find when its shard cannot save.
pub(super) struct Probe {
    key: Key,
    saved_at_ns: u64,
    gap_max_ns: u64,
}

impl Probe {
    /// The probes that `host` makes, and when it first does.
    pub(super) fn share_of(host: usize, world: &World) -> (Vec<Self>, u64) {
        let (plan, builders) = (&world.plan, &world.builders);
        let has_faults =
            plan.events().any(|(_, event, _)| matches!(event.effect, Effect::Fault(_)));
        if !has_faults || world.is_slice() || !builders.contains(&host) {
            return (Vec::new(), NEVER);
        }
        let (builder, shards) = (host - builders.start, 0..plan.size.servers);
        let first_ns = world.epoch_ns + PROBE_EVERY_NS * builder as u64 / builders.len() as u64;
        let keys = plan.workload.caches().flat_map(|(service, _)| {
            shards.clone().map(move |shard| Key::new(service, shard, u32::MAX as usize))
        });
        let probe = |key| Self { key, saved_at_ns: first_ns, gap_max_ns: 0 };
        (keys.skip(builder).step_by(builders.len()).map(probe).collect(), first_ns)
    }
}

impl Builder {
    pub(super) fn probe(&mut self, context: &mut Context) {
        let end_ns = self.epoch_ns + context.world.plan.end_ns();
        let next_ns = Some(context.now_ns + PROBE_EVERY_NS).filter(|&next_ns| next_ns < end_ns);
        self.probes_due_ns = next_ns.unwrap_or(NEVER);
        for probe in 0..self.probes.len() {
            let expected =
                Expected::Saved { key: self.probes[probe].key, write_id: self.new_id(context) };
            let start_ns = context.now_ns;
            self.start_write(
                Pending {
                    offer: None,
                    page: None,
                    client: 0,
                    priority: u8::MAX,
                    start_ns,
                    expected,
                },
                context,
            );
        }
    }

    /// The longest between two saved probes of a shard, or from the last until `end_ns`.
    pub(crate) fn write_gap_max_ns(&self, end_ns: u64) -> Option<u64> {
        let gap_ns = |probe: &Probe| probe.gap_max_ns.max(end_ns.saturating_sub(probe.saved_at_ns));
        self.probes.iter().map(gap_ns).max()
    }

    pub(super) fn start_write(&mut self, pending: Pending, context: &mut Context) {
        let Expected::Saved { key, write_id } = pending.expected else {
            unreachable!("it is a write")
        };
        let pattern = context.world.value(key, write_id);
        let mut value = Value { bytes: vec![0; pattern.bytes], flags: write_id, ttl: None };
        pattern.write(&mut value.bytes);
        let (tag, shard_id) = (self.pending.insert(pending), context.world.shard_id(key));
        let clients = self.has_a_past.then_some(self.clients.len() * context.world.builders.len());
        let Client { id, writers, .. } = self.client(pending.client, context);
        let lane = writers.entry(shard_id).or_insert_with(|| {
            let mut writer = Writer::new(context.random.random(), REPLICAS);
            let ago = clients.and_then(|it| context.world.plan.last_written(key, (*id, it)));
            let heard_at = ago.and_then(|ago| context.store_now().checked_sub(ago));
            writer.learn(Hints { heard_at, ..Hints::default() });
            WriteLane { shard: key, writer, call: None, has_timer: false }
        });
        let write = Write::new(key.name(), Change::Set(value));
        lane.writer.push(write, context.store_now() + TIMEOUT, tag);
        self.drive_writer(pending.client, shard_id, None, context);
    }

    pub(super) fn resume_writes(&mut self, client: usize, shard_id: u32, context: &mut Context) {
        self.lane(client, shard_id).writer.resume();
        self.drive_writer(client, shard_id, None, context);
    }

    /// Ends the writes that have fallen due while they were held up.
    pub(super) fn review_writes(&mut self, client: usize, shard_id: u32, context: &mut Context) {
        self.lane(client, shard_id).has_timer = false;
        self.drive_writer(client, shard_id, None, context);
    }

    pub(super) fn hear_write(
        &mut self,
        client: usize,
        shard_id: u32,
        ending: Ending,
        context: &mut Context,
    ) {
        use oncue_proto::Refusal::{CallerOverloaded, Deadline, Overloaded, Unreachable};
        let refused = |refusal, sign| (Outcome::Busy, Answer::Refused(refusal), sign);
        let (outcome, answer, sign) = match ending {
            Ending::Response(_, body) => {
                let (body, notice) = Notice::split_from(&body);
                let answer = decode(body).expect("a write gets an answer");
                let sign = Sign::of(&answer, notice);
                (Outcome::Saved { version: 0 }, answer, Some(sign))
            }
            Ending::Busy(Deadline) => refused(Refusal::Late, Some(Sign::Unstarted)),
            Ending::Busy(Overloaded | CallerOverloaded) => {
                refused(Refusal::Overloaded, Some(Sign::Unstarted))
            }
            Ending::Busy(why) => {
                refused(Refusal::NotLeader(None), (why == Unreachable).then_some(Sign::Silence))
            }
            Ending::Timeout => (Outcome::Timeout, Answer::Unknown, Some(Sign::Silence)),
        };
        let lane = self.lane(client, shard_id);
        let Some(Sent { server, sent_at, size_time, writes, due_at, .. }) = lane.call else {
            unreachable!()
        };
        let (shard, is_silence) = (lane.shard, outcome == Outcome::Timeout);
        lane.record_call(outcome, context);
        let sign = sign.map(|sign| sign.if_by(due_at, context.store_now()));
        let sample = sign.map(|sign| Sample { sign, sent_at, size_time, timeout: TIMEOUT });
        let (gate, _) = self.gate(client, (shard.service(), server));
        gate.leave_weighed((shard.shard(), writes), sample, context.store_now());
        let stays = is_silence && gate.excuses_silence(sent_at);
        self.open_gate(client, (shard.service(), server), context);

        let Client { routes, writers, positions, .. } = self.client(client, context);
        let servers = context.world.placement.replicas(shard.shard());
        let is_away = |rank: usize| routes.is_away(servers[rank], context.now());
        let after = |rank| if stays { rank } else { failover::next_rank(rank, REPLICAS, is_away) };
        let writer = &mut writers.get_mut(&shard_id).expect("it made the call").writer;
        writer.handle_answer_choosing(answer, after);
        positions[shard_id as usize] = writer.progress().seen().max(positions[shard_id as usize]);
        self.drive_writer(client, shard_id, None, context);
    }

    pub(super) fn review_gate(&mut self, client: usize, to: GateKey, context: &mut Context) {
        let is_away = self.client(client, context).routes.is_away(to.1, context.now());
        let (gate, has_timer) = self.gate(client, to);
        gate.set_away(is_away);
        *has_timer = false;
        self.open_gate(client, to, context);
    }

    /// Hands out a gate's verdicts, and keeps its timer going while any writer waits.
    fn open_gate(&mut self, client: usize, to: GateKey, context: &mut Context) {
        while let Some((shard_id, verdict)) = self.gate(client, to).0.poll(context.store_now()) {
            self.gates(client, to.0).crowd -= 1;
            self.lane(client, shard_id).writer.handle_verdict(verdict);
            let place = matches!(verdict, gate::Verdict::Go { .. }).then_some(to.1);
            self.drive_writer(client, shard_id, place, context);
        }
        self.watch_gate(client, to, context);
    }

    fn watch_gate(&mut self, client: usize, to: GateKey, context: &Context) {
        let (gate, has_timer) = self.gate(client, to);
        if gate.has_waiters() && !std::mem::replace(has_timer, true) {
            self.pause(Errand::Gate { client, to }, context);
        }
    }

    /// `place` is the server whose gate has just admitted the writer, if any has.
    fn drive_writer(
        &mut self,
        client: usize,
        shard_id: u32,
        mut place: Option<usize>,
        context: &mut Context,
    ) {
        let (errand, now) = (Errand::Write { client, shard_id }, context.store_now());
        let Client { routes, writers, gates, .. } = self.client(client, context);
        let lane = writers.get_mut(&shard_id).expect("a lane outlives its calls");
        let (service, shard) = (lane.shard.service(), lane.shard.shard());
        let (servers, mut awaited) = (context.world.placement.replicas(shard), None);
        let Gates { by_server, crowd } = gates.entry(service).or_default();
        lane.writer.pass_over(|rank| routes.is_away(servers[rank], context.now()));
        let step = lane.writer.poll_through(now, |rank, deadline, size_time| {
            let (gate, _) = by_server.entry(servers[rank]).or_default();
            gate.set_away(routes.is_away(servers[rank], context.now()));
            let want = Want { shard, deadline, timeout: TIMEOUT, crowd: *crowd, size_time };
            let verdict = gate.enter(want, now, || shard_id);
            match verdict {
                Some(gate::Verdict::Go { .. }) => place = Some(servers[rank]),
                Some(gate::Verdict::Refuse { .. }) => {}
                None => (*crowd, awaited) = (*crowd + 1, Some(servers[rank])),
            }
            verdict
        });
        match step {
            Step::Wait => awaited.into_iter().for_each(|it| {
                self.watch_gate(client, (service, it), context);
            }),
            Step::Pause => self.pause(errand, context),
            Step::Send(attempt) => {
                let Attempt { request, deadline, spare, size_time, is_out_of_touch, .. } = attempt;
                let places = attempt.places;
                let server = place.take().expect("it sends only with a place");
                let (writes, due_at) = (request.writes.len(), deadline - spare);
                by_server.entry(server).or_default().0.weigh(shard, writes, now);
                let (request, route) = (encode(request), routes.to([server], context.random));
                let (id, start_ns) = (self.new_id(context), context.now_ns);
                let sent_at = now;
                let sent = Sent {
                    id,
                    start_ns,
                    server,
                    sent_at,
                    size_time,
                    is_out_of_touch,
                    writes,
                    due_at,
                };
                self.lane(client, shard_id).call = Some(sent);
                // Nothing is staged here, so that field carries the call's number, which is unique
                // in the run. A call that runs twice then shows.
                let header = Addressed {
                    shard_id: u64::from(shard_id).into(),
                    known: Default::default(),
                    seen: Default::default(),
                    staged: u64::from(id).into(),
                    places: places.into(),
                    spare_us: (spare.as_micros() as u32).into(),
                };
                let call = plain_call(
                    route,
                    context.world.method(service, true),
                    join(&[header.as_bytes(), &request]),
                    (context.now(), Time::ZERO + deadline),
                );
                self.send_attempt(AttemptKey { client, shard_id, id }, call, context);
            }
        }
        // Only a waiter can be left with an unused place, and its gate is being opened.
        place.inspect(|&server| self.gate(client, (service, server)).0.leave(shard, None, now));
        let lane = self.lane(client, shard_id);
        if lane.writer.review_at().is_some() && !std::mem::replace(&mut lane.has_timer, true) {
            self.pause(Errand::HeldWrites { client, shard_id }, context);
        }
        for (pending, ending) in self.lane(client, shard_id).writer.take_ended() {
            self.end_write(pending, ending, context);
        }
    }

    pub(super) fn end_write(
        &mut self,
        pending: usize,
        ending: oncue_store::Ending,
        context: &mut Context,
    ) {
        let Expected::Saved { key, write_id } = self.pending[pending].expected else {
            unreachable!("it is a write")
        };
        let (ending, verdict) = match ending {
            oncue_store::Ending::Saved(Reply::Stored { cas }) => {
                (Outcome::Saved { version: cas }, Verdict::Right)
            }
            oncue_store::Ending::Saved(reply) => {
                (Outcome::Timeout, Verdict::Wrong(format!("a write got {reply:?}")))
            }
            oncue_store::Ending::Busy
            | oncue_store::Ending::Superseded
            | oncue_store::Ending::Overtaken => (Outcome::Busy, Verdict::Refused),
            oncue_store::Ending::Timeout => (Outcome::Timeout, Verdict::TimedOut),
        };
        if verdict == Verdict::Right
            && let Some(probe) = self.probes.iter_mut().find(|probe| probe.key == key)
        {
            probe.gap_max_ns = probe.gap_max_ns.max(context.now_ns - probe.saved_at_ns);
            probe.saved_at_ns = context.now_ns;
        }
        self.record(pending, key, Event::Write { id: write_id, ending }, context);
        self.close(pending, verdict, context);
    }

    fn gates(&mut self, client: usize, service: usize) -> &mut Gates {
        let client = self.clients[client].as_mut().expect("a client outlives its calls");
        client.gates.entry(service).or_default()
    }

    fn gate(&mut self, client: usize, (service, server): GateKey) -> &mut (Gate<u32>, bool) {
        self.gates(client, service).by_server.entry(server).or_default()
    }

    fn lane(&mut self, client: usize, shard_id: u32) -> &mut WriteLane {
        let client = self.clients[client].as_mut().expect("a client outlives its calls");
        client.writers.get_mut(&shard_id).expect("so do its lanes")
    }
}
