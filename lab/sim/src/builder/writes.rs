//! Writes: the store's own `Writer`, put on the transport.

use std::time::Duration;

use oncue_bench::measure::Ending as Verdict;
use oncue_bench::plan::{Key, REPLICAS};
use oncue_bench::workload::Effect;
use oncue_history::{Ending as Outcome, Event, Record};
use oncue_proto::{Call, Ending, Time};
use oncue_store::wire::Addressed;
use oncue_store::{Answer, Change, Refusal, Reply, Step, Value, Write, Writer, decode, encode};
use rand::Rng;
use zerocopy::IntoBytes;

use super::ledger::{Expected, Pending};
use super::{Builder, Errand};
use crate::NEVER;
use crate::host::{Context, Token};
use crate::routes::{join, plain_call};
use crate::world::World;

const TIMEOUT: Duration = Duration::from_millis(22);
const PROBE_EVERY_NS: u64 = 10_000_000;

/// One client's writes to one shard.
pub(super) struct WriteLane {
    shard: Key,
    writer: Writer<usize>,
    /// The number of the call that is on the transport, and when it started.
    call: Option<(u32, u64)>,
}

impl WriteLane {
    pub(super) fn record_call(&mut self, ending: Outcome, context: &mut Context) {
        let Some((id, start_ns)) = self.call.take() else { return };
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
        let lane =
            self.client(pending.client, context).writers.entry(shard_id).or_insert_with(|| {
                WriteLane {
                    shard: key,
                    writer: Writer::new(context.random.random(), REPLICAS),
                    call: None,
                }
            });
        let write = Write::new(key.name(), Change::Set(value));
        lane.writer.push(write, context.store_now() + TIMEOUT, tag);
        self.drive_writer(pending.client, shard_id, context);
    }

    pub(super) fn resume_writes(&mut self, client: usize, shard_id: u32, context: &mut Context) {
        self.lane(client, shard_id).writer.resume();
        self.drive_writer(client, shard_id, context);
    }

    pub(super) fn hear_write(
        &mut self,
        client: usize,
        shard_id: u32,
        ending: Ending,
        context: &mut Context,
    ) {
        let (outcome, answer) = match ending {
            Ending::Response(_, body) => {
                (Outcome::Saved { version: 0 }, decode(&body).expect("a write gets an answer"))
            }
            Ending::Busy(_) => (Outcome::Busy, Answer::Refused(Refusal::NotLeader(None))),
            Ending::Timeout => (Outcome::Timeout, Answer::Unknown),
        };
        let lane = self.lane(client, shard_id);
        lane.record_call(outcome, context);
        lane.writer.handle_answer(answer);
        let seen = lane.writer.progress().seen();
        let position = &mut self.client(client, context).positions[shard_id as usize];
        *position = seen.max(*position);
        self.drive_writer(client, shard_id, context);
    }

    fn drive_writer(&mut self, client: usize, shard_id: u32, context: &mut Context) {
        let errand = Errand::Write { client, shard_id };
        let lane = self.lane(client, shard_id);
        let shard = lane.shard;
        match lane.writer.poll(context.store_now()) {
            Step::Wait => {}
            Step::Pause => self.pause(errand, context),
            Step::Send(attempt) => {
                let server = context.world.placement.replicas(shard.shard())[attempt.replica];
                let (request, deadline) = (encode(attempt.request), Time::ZERO + attempt.deadline);
                let number = self.new_id(context);
                self.lane(client, shard_id).call = Some((number, context.now_ns));
                // Nothing is staged here, so that field carries the call's number, which is unique
                // in the run. A call that runs twice then shows.
                let header = Addressed {
                    shard_id: u64::from(shard_id).into(),
                    known: Default::default(),
                    seen: Default::default(),
                    staged: u64::from(number).into(),
                    places: 1.into(),
                };
                let payload = join(&[header.as_bytes(), &request]);
                let route = self.client(client, context).routes.to([server], context.random);
                let call = plain_call(
                    route,
                    context.world.method(shard.service(), true),
                    payload,
                    (context.now(), deadline),
                );
                context.calls.push((Call { is_write: true, ..call }, Token::Builder(errand)));
            }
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
            oncue_store::Ending::Busy => (Outcome::Busy, Verdict::Refused),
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

    fn lane(&mut self, client: usize, shard_id: u32) -> &mut WriteLane {
        let client = self.clients[client].as_mut().expect("a client outlives its calls");
        client.writers.get_mut(&shard_id).expect("so do its lanes")
    }
}
