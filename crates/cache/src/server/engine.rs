//! Feeds one of the store's engines from its inbox. It often runs on a polling core, so it never
//! waits for anything.

use std::collections::VecDeque;
use std::iter::once;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Poll;
use std::time::Duration;

use futures_channel::oneshot;
use oncue::{Buffer, Times};
use oncue_store::gate::Visit;
use oncue_store::wire::{Addressed, NO_RANK, PART_BYTES_MAX, Place};
use oncue_store::{
    Answer, Conditions, Delays, NewEpoch, Refusal, Replica, ReplicaChanged, Surroundings, Time,
    Usage, WriteRequest,
};
use zerocopy::FromBytes;

use super::answers::{Kind, Waiter};
use super::config::ServerConfig;
use super::driver::Driven;
use super::holding::Holding;
use super::inbox::{Inbox, Input, Order};
use super::outlets::{Outlets, Queues};
use super::roll_call::Clearance;
use super::shared::Shared;
use super::slot::Slot;
use super::turned_away::Bound;
use super::wall_clock::{self, WallClock};
use super::workers::Retired;

/// A fuller inbox is left to the engine's own thread.
const VISITED_BYTES_MAX: usize = 32 << 10;
const STAGED_MAX: usize = 256;
/// How long the engine goes on with its replicas while news waits.
const LOOK_INTERVAL: Duration = Duration::from_micros(50);
/// With so few replicas in line it then ends its turn, since other servers and the disk wait for
/// what the news brings. More show that it is short of CPU, so it only takes the news in: each turn
/// costs messages and a flush. See journal/many-writes.md.
const SHORT_LINE_MAX: usize = 4;

/// Each turn hands the replicas their inputs, lets them act, and carries out what they ask.
pub(super) struct Engine {
    number: usize,
    /// Its last turn ended before the applying, so that the links could send meanwhile.
    has_yielded: bool,
    /// How many replicas its last turn has left to advance. They go before any that have done so.
    lined_up: usize,
    shared: Arc<Shared>,
    replicas: oncue_store::Engine<Waiter>,
    outlets: Outlets,
    memory_limit_bytes: u64,
    /// Until the roll call has cleared its shard, a replica holds no recovery election.
    clearance: Clearance,
    /// The ends of requests whose writes are about to come.
    staged: VecDeque<Buffer>,
    /// A write that has waited longer for the engine goes back to wait at its sender.
    wait_max: Duration,
    /// Of the writes that it took.
    waits: Times,
    wall_clock: WallClock,
}

impl Driven for Engine {
    fn turn(&mut self) -> Time {
        self.take_inputs(crate::now());
        self.replicas.replicate(&mut self.outlets, crate::now());
        let is_awaited = self.replicas.outgoing().is_pressing();
        self.outlets.send_saves();
        self.has_yielded = is_awaited && !self.has_yielded;
        if !self.has_yielded {
            self.advance(crate::now());
        }
        if self.has_yielded || self.replicas.is_stirred() {
            self.shared.driver.notify(self.number);
        }
        self.outlets.send(std::mem::take(self.replicas.outgoing()));
        if !self.replicas.rebuffs().is_empty()
            && let Some(mut waiting) = self.shared.rebuffs.try_lock()
        {
            waiting.append(self.replicas.rebuffs());
        }
        self.replicas.wake_at()
    }

    fn take_news(&mut self) {
        let count = self.inbox().inputs.len();
        for _ in 0..count {
            let Some(input) = self.inbox().inputs.pop() else { break };
            self.handle(input, crate::now());
        }
        if count > 0
            && let Some(mut waits) = self.shared.engine_waits[self.number].try_lock()
        {
            *waits = self.waits;
        }
    }

    fn is_swamped(&self) -> bool {
        self.inbox().inputs.bytes() > VISITED_BYTES_MAX
    }

    fn do_chore(&mut self) -> bool {
        let chunk = self.inbox().chunks.pop();
        chunk.inspect(|chunk| self.replicas.handle_envelopes(chunk, crate::now())).is_some()
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        self.inbox().close();
    }
}

impl Engine {
    pub(super) fn new(
        (shared, number): (Arc<Shared>, usize),
        queues: Queues,
        &ServerConfig { memory_limit_bytes, .. }: &ServerConfig,
        wait_max: Duration,
    ) -> Self {
        let (replicas, staged) = Default::default();
        let mut engine = Self {
            number,
            has_yielded: false,
            lined_up: 0,
            outlets: Outlets::new(Arc::clone(&shared), queues),
            shared,
            replicas,
            memory_limit_bytes,
            clearance: Clearance::default(),
            staged,
            wait_max,
            waits: Times::default(),
            wall_clock: WallClock::default(),
        };
        engine.take_orders(crate::now());
        engine.inbox().usage.store(engine.replicas.usage());
        engine
    }

    fn inbox(&self) -> &Inbox {
        &self.shared.inboxes[self.number]
    }

    fn take_orders(&mut self, now: Time) {
        while let Some(order) = self.inbox().orders.pop() {
            match order {
                Order::Join(holding, mut replica) => {
                    let Holding { slot, rank, .. } = *holding;
                    replica.handle_host_clocks(wall_clock::read());
                    holding.inform(&mut replica);
                    self.clearance.inform(holding.shard_id, &mut replica);
                    self.outlets.publish(slot, Some(&replica), now);
                    self.shared.slot(slot).rank.store(rank as u8, Ordering::Relaxed);
                    self.replicas.join(slot, (self.shared.slot(slot).id, rank), *replica);
                }
                Order::Leave { slot, done } => {
                    self.shared.slot(slot).rank.store(NO_RANK, Ordering::Relaxed);
                    let replica = self.replicas.leave(slot);
                    if let Some(estate) = replica.as_ref().and_then(|replica| replica.estate()) {
                        drop(done.send((self.shared.slot(slot).id, estate)));
                    }
                    self.outlets.farewells.insert(slot, done);
                    self.outlets.reclaimer.free(replica.map(Retired::Replica));
                }
                Order::SaveEntriesAgain { slot } => {
                    self.replicas.with_replica(slot, Replica::save_entries_again)
                }
                Order::SaveSnapshot { slot } => {
                    self.replicas.with_replica(slot, Replica::save_snapshot_soon)
                }
                Order::Saved { slot, number } => self.replicas.handle_saved(slot, number, now),
                Order::SnapshotSaved { slot, is_saved } => {
                    self.replicas.handle_snapshot_saved(slot, is_saved, now)
                }
                #[cfg(test)]
                Order::Panic(slot) => self.replicas.with_replica(slot, |_| panic!("an invariant")),
                Order::Heed(holdings) => {
                    for holding in holdings.iter() {
                        self.replicas.with_replica(holding.slot, |replica| holding.inform(replica));
                    }
                }
                Order::EndDoubt(count) => {
                    if Arc::into_inner(count).is_some() {
                        self.shared.is_map_in_doubt.store(false, Ordering::Release);
                    }
                }
            }
        }
    }

    /// Takes all that has come, so that a backlog forms in the replicas' lines, where it is seen
    /// and refused, and no heartbeat waits behind it.
    fn take_inputs(&mut self, now: Time) {
        self.take_orders(now);
        if let Some(step) = self.wall_clock.look(now) {
            self.replicas.with_replicas(|replica| step.tell(replica));
        }
        self.take_news();
    }

    fn handle(&mut self, input: Input, now: Time) {
        match input {
            Input::Envelopes(parcel) => {
                let put_off = |label, envelope: &[u8]| self.shared.pass_chunk(label, envelope);
                self.replicas.handle_brief_envelopes(&parcel, now, put_off)
            }
            Input::Silence(server) => self.replicas.handle_silence(server, now),
            Input::Stage { payload, .. } => {
                self.staged.truncate(STAGED_MAX - 1);
                self.staged.push_front(payload);
            }
            Input::Write { slot, answer, .. } if self.awaits_founded_map(slot) => {
                answer.answer(Answer::Refused(Refusal::Overloaded))
            }
            Input::Write { slot, header, payload, arrived_at, deadline, may_flush, answer } => {
                let visit =
                    Visit { places: header.places.get(), arrived_at, taken_at: now, deadline };
                let answer = answer.taken(Kind::Write, visit);
                if arrived_at + self.wait_max < now {
                    self.shared.turned_away.add(Bound::Engine, 1);
                    let refusal = (answer, Answer::Refused(Refusal::Overloaded));
                    return self.outlets.ushers.send_all(once(refusal));
                }
                self.waits.record(now.saturating_sub(arrived_at));
                let check = if may_flush { Ok } else { WriteRequest::refuse_flushes };
                let attempt = self.read_attempt(&payload);
                match attempt.and_then(|(request, wait)| Ok((check(request)?, wait))) {
                    Ok(attempt) => {
crate::tr::ev("s1", header.shard_id.get(), attempt.0.client as u64, arrived_at.as_nanos() as u64); // TR
                        self.replicas.ask((slot, answer), &mut self.outlets, |replica, ticket| {
                            replica.hear_writer(header.known);
                            if !replica.turns_away(
                                ticket,
                                header.known,
                                header.seen.map(Place::get),
                            ) {
                                replica.handle_attempt(ticket, attempt, deadline, now)
                            }
                        })
                    }
                    Err(refusal) => answer.answer(Answer::Refused(refusal)),
                }
            }
            Input::Barrier { slot, header, arrived_at, deadline, answer } => {
                let visit =
                    Visit { places: header.places.get(), arrived_at, taken_at: now, deadline };
                let answer = answer.taken(Kind::Barrier, visit);
                self.replicas.ask((slot, answer), &mut self.outlets, |replica, ticket| {
                    if !replica.turns_away(ticket, header.known, header.seen.map(Place::get)) {
                        replica.handle_barrier(ticket, now)
                    }
                });
            }
            Input::Latest { slot, latest } => {
                self.replicas.with_replica(slot, |replica| replica.hear_of(latest));
            }
            Input::Recorded { slot, recorded, is_restored } => {
                self.replicas.with_replica(slot, |it| it.hear_of_record(recorded, is_restored));
            }
            Input::Warrant { slot, asked_at } => {
                self.replicas.with_replica(slot, |replica| replica.take_warrant(asked_at));
            }
            Input::Doubt { slot, span } => {
                self.replicas.with_replica(slot, |replica| replica.doubt_span(span));
            }
            Input::Clear(clearance) => self.take_clearance(clearance),
            Input::NewEpoch { slot, order, is_chosen, answer } => {
                self.take_epoch(slot, (order, is_chosen), answer, now)
            }
        }
    }

    fn take_clearance(&mut self, clearance: Clearance) {
        for slot in self.shared.held_slots() {
            self.replicas.with_replica(slot.index, |it| clearance.inform(slot.id, it));
        }
        self.clearance = clearance;
    }

    fn awaits_founded_map(&self, slot: usize) -> bool {
        self.shared.with_slot(slot, Slot::awaits_founded_map) == Some(true)
    }

    fn take_epoch(
        &mut self,
        slot: usize,
        (order, is_chosen): (NewEpoch, bool),
        answer: oneshot::Sender<Poll<Result<(), ReplicaChanged>>>,
        now: Time,
    ) {
        self.replicas.with_replica(slot, |replica| {
            let result = match is_chosen {
                true => replica.begin_epoch(order, now),
                false => replica.await_epoch(order),
            };
            // The operator looks next, and would act on a status from before the order.
            self.shared.slot(slot).status.store(Some(Arc::new(replica.status(now))));
            answer.send(result)
        });
    }

    fn read_attempt(&mut self, payload: &[u8]) -> Result<(WriteRequest, Delays), Refusal> {
        let decode =
            |bytes: &[u8]| WriteRequest::decode_attempt(bytes).map_err(|_| Refusal::Invalid);
        let (header, start) = Addressed::ref_from_prefix(payload).map_err(|_| Refusal::Invalid)?;
        if start.len() > PART_BYTES_MAX {
            return Err(Refusal::Invalid);
        }
        if header.staged == 0 {
            return decode(start);
        }
        let header = &payload[..size_of::<Addressed>()];
        let end = self.staged.iter().find_map(|staged| staged.strip_prefix(header));
        self.shared.turned_away.add(Bound::Staged, end.is_none().into());
        decode(&[start, end.ok_or(Refusal::Overloaded)?].concat())
    }

    fn conditions(&self) -> Conditions {
        let (verdict, mut others) = (**self.shared.disk_verdict.load(), Usage::NONE);
        let inboxes = self.shared.inboxes.iter().enumerate();
        inboxes.filter(|it| it.0 != self.number).for_each(|it| others.add(&it.1.usage.load()));
        Conditions {
            memory_limit_bytes: self.memory_limit_bytes,
            disk_has_room: verdict.has_room,
            intake: verdict.intake,
            flush_time: self.shared.flush_times.cost_of_stamp(),
            is_handing_over: self.shared.is_handing_over.load(Ordering::Relaxed),
            others,
        }
    }

    /// Lets the replicas act one by one, and sees to the news that comes meanwhile.
    fn advance(&mut self, mut now: Time) {
        let conditions = self.conditions();
        let count = match std::mem::take(&mut self.lined_up) {
            0 => self.replicas.line_up(now),
            left => left,
        };
        for left in (0..count).rev() {
            self.replicas.advance_next(&conditions, &mut self.outlets, now);
            let Inbox { inputs, orders, .. } = self.inbox();
            if (inputs.len() > 0 || !orders.is_empty()) && crate::now() > now + LOOK_INTERVAL {
                if count <= SHORT_LINE_MAX {
                    self.lined_up = left;
                    break;
                }
                self.take_news();
                now = crate::now();
            }
        }
        self.outlets.send_saves();
        self.inbox().usage.store(self.replicas.usage());
        self.outlets.reclaimer.free_outgrown_views();
    }
}

#[cfg(test)]
mod tests {
    use futures_lite::future::block_on;
    use oncue::{Config, Host};
    use oncue_store::encode;
    use oncue_testing::wait_until;
    use zerocopy::{FromZeros, IntoBytes};

    use super::*;
    use crate::server::answers;
    use crate::wire::join;
    use crate::{Server, ServerEntry, ShardMap};

    #[test]
    fn a_write_that_has_waited_too_long_for_the_engine_goes_back_to_its_sender() {
        let limit = Duration::from_millis(500);
        let config = Config { core_wait_max: limit, ..Config::new(([127, 0, 0, 1], 0).into()) };
        let (binding, folder) = (Host::bind(config).unwrap(), tempfile::tempdir().unwrap());
        let map = ShardMap::spread(vec![ServerEntry::new("s0", binding.address())], &["test"], 1);
        let mut config = ServerConfig::new(map, "s0", folder.path().join("s0"));
        let memory = tempfile::tempdir_in("/dev/shm").unwrap();
        config.memory_dir = memory.path().into();
        let server = Server::start(config, binding.client()).unwrap();
        let write_after = |wait| {
            let (arrived_at, deadline) = (crate::now(), Time::MAX);
            std::thread::sleep(wait);
            let (header, (answer, answered)) = (Addressed::new_zeroed(), answers::wait());
            let request = WriteRequest { client: 1, sequence: 1, expires_ms: 0, writes: vec![] };
            let payload = join(&[header.as_bytes(), &encode(&request)]);
            let write = Input::Write {
                slot: 0,
                header,
                payload,
                arrived_at,
                deadline,
                may_flush: true,
                answer,
            };
            server.shared.submit(write).unwrap();
            block_on(answered).0
        };
        let taken = || server.engine_waits().counts.iter().sum::<u64>();
        assert_eq!(write_after(limit), Answer::Refused(Refusal::Overloaded));
        assert!(server.turned_away().any(|bound| bound == ("engine", 1)));
        assert_eq!(taken(), 0);
        wait_until("a prompt one is taken", || (write_after(Duration::ZERO), taken()).1 > 0);
    }
}
