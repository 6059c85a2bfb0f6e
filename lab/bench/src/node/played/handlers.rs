//! What a played server answers, and how long a real one would have taken.

use std::sync::Arc;
use std::time::Duration;

use oncue::{Buffer, Time};
use oncue_proto::{Answer, Status, Target};
use oncue_sched::{MethodSpec, ServiceSpec};
use oncue_store::gate::Notice;
use oncue_store::wire::{Addressed, Get, NO_RANK};
use oncue_store::{Refusal, Seen, encode};
use parking_lot::Mutex;
use zerocopy::FromBytes;

use super::shard::{PlayedShard, Staged};
use crate::clock::RunClock;
use crate::node::compute::lasting;
use crate::node::waits;
use crate::payload::ComputeRequest;
use crate::plan::{Key, Plan, REPLICAS};
use crate::workload::ServiceKind;

/// The simulator's median flush, and its round trip to a follower, rounded up.
const SAVE_TIME: Duration = Duration::from_micros(500);

/// All played servers share one.
pub(super) struct Handlers {
    pub(super) plan: Arc<Plan>,
    /// In the workload's order.
    pub(super) services: Vec<ServiceSpec>,
    /// Each method's name, as the scheduler numbers them.
    methods: Vec<&'static str>,
    /// By service, then by shard. A shard's holders share it, and its voters are never behind.
    shards: Vec<Vec<Mutex<PlayedShard>>>,
    staged: Staged,
    clock: RunClock,
}

pub(super) struct Handled {
    pub(super) answer: Answer,
    /// The time for which it would have held a core.
    pub(super) work: Duration,
    /// The time after that until it would have been answered.
    pub(super) wait: Duration,
}

impl Handlers {
    pub(super) fn new(plan: &Arc<Plan>, clock: &RunClock) -> Self {
        let method = |name: &'static str| MethodSpec { name, is_write: name == "write" };
        let services = plan.workload.services.iter().map(|service| ServiceSpec {
            name: lasting(&service.name),
            guaranteed_cores: service.guaranteed_cores,
            methods: match service.kind {
                ServiceKind::Cache(_) => ["get", "write", "stage"].map(method).into(),
                ServiceKind::Compute(_) => vec![method("compute")],
            },
        });
        let services: Vec<_> = services.collect();
        let shards = |_| (0..plan.size.servers).map(|_| Mutex::default()).collect();
        Self {
            methods: services.iter().flat_map(|it| &it.methods).map(|it| it.name).collect(),
            shards: (0..services.len()).map(shards).collect(),
            services,
            staged: Staged::default(),
            plan: plan.clone(),
            clock: clock.clone(),
        }
    }

    pub(super) fn handle(
        &self,
        server: usize,
        target: Target,
        request: &[u8],
        waited: Duration,
    ) -> Handled {
        let now = oncue::now();
        if !target.is_write && self.clock.ns_at(now) >= self.plan.measure_from_ns() {
            waits::record(waited);
        }
        let handled = match self.methods[target.method] {
            "get" => self.get(server, request, now),
            "write" => self.write(server, request, now),
            "stage" => self.staged.put(request).map(|()| Handled::after(0, Buffer::new())),
            _ => compute(request),
        };
        handled.unwrap_or_else(|| Handled {
            answer: Answer::Response(Status::Failed, b"no builder asks that".to_vec().into()),
            ..Handled::after(0, Buffer::new())
        })
    }

    fn get(&self, server: usize, request: &[u8], now: Time) -> Option<Handled> {
        let get = Get::parse(request).ok()?;
        let key = Key::from_name(get.key)?;
        let (shard, rank) = self.holding(server, key)?;
        let (position, item) = match rank {
            NO_RANK => shard.lock().read_at_copy(key, now),
            _ => shard.lock().read(key),
        };
        let ranks = [rank, if rank == NO_RANK { NO_RANK } else { 0 }];
        if rank == NO_RANK && position < get.request.seen.get().position {
            return Some(Handled::after(0, get.send_elsewhere(&[], ranks, join)));
        }
        let item = item.unwrap_or_else(|| PlayedShard::first_item(&self.plan, key));
        let response = get.respond(
            (Seen { position, fingerprint: 0 }, Some((*item).as_ref())),
            || ranks,
            join,
        );
        Some(Handled::after(self.plan.read_work_ns(key.service(), self.clock.ns_at(now)), response))
    }

    fn write(&self, server: usize, request: &[u8], now: Time) -> Option<Handled> {
        let (header, start) = Addressed::read_from_prefix(request).ok()?;
        let request = self.staged.complete(header, start)?;
        // A probe has no key, and asks only for the time, which is the same on every shard.
        let time_ms = self.clock.ns_at(now) / 1_000_000 + 1;
        let answer = match request.writes.first() {
            None => oncue_store::Answer::Refused(Refusal::Expired { time_ms }),
            Some(write) => match self.holding(server, Key::from_name(&write.key)?)? {
                (shard, 0) => shard.lock().write(request, time_ms, now + SAVE_TIME)?,
                (_, NO_RANK) => return None,
                _ => oncue_store::Answer::Refused(Refusal::NotLeader(Some(0))),
            },
        };
        let is_saved = matches!(answer, oncue_store::Answer::Done(..));
        let wait = if is_saved { SAVE_TIME } else { Duration::ZERO };
        let mut response = encode(&answer);
        Notice { held: wait, ..Notice::default() }.add_to(&mut response);
        Some(Handled { wait, ..Handled::after(0, response.into()) })
    }

    /// The shard of `key`, if this server holds it, and its rank there. A read copy has
    /// [`NO_RANK`].
    fn holding(&self, server: usize, key: Key) -> Option<(&Mutex<PlayedShard>, u8)> {
        let shard = self.shards.get(key.service())?.get(key.shard())?;
        let place = self.plan.placement().holders(key.shard()).position(|it| it == server)?;
        Some((shard, if place < REPLICAS { place as u8 } else { NO_RANK }))
    }
}

impl Handled {
    fn after(work_ns: u32, response: Buffer) -> Self {
        let (work, wait) = (Duration::from_nanos(work_ns.into()), Duration::ZERO);
        Self { answer: Answer::Response(Status::Ok, response), work, wait }
    }
}

fn compute(request: &[u8]) -> Option<Handled> {
    let (work_ns, answer) = ComputeRequest::answer(request)?;
    Some(Handled::after(work_ns, answer.to_vec().into()))
}

fn join(parts: &[&[u8]]) -> Buffer {
    let mut response = Buffer::with_capacity(parts.iter().map(|part| part.len()).sum());
    parts.iter().for_each(|part| response.extend_from_slice(part));
    response
}
