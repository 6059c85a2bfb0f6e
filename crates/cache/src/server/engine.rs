//! Feeds the store's engine from a server's queues. It often runs on a polling core, so it never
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
    Answer, Conditions, NewEpoch, Refusal, Replica, ReplicaChanged, Surroundings, Time,
    WriteRequest, decode,
};
use zerocopy::FromBytes;

use super::ServerConfig;
use super::answers::{Kind, Waiter};
use super::driver::Driven;
use super::holdings::{Holding, Order};
use super::links::Links;
use super::outlets::{Outlets, Queues};
use super::roll_call::Clearance;
use super::shared::{Input, Shared};
use super::slot::Slot;
use super::turned_away::Bound;
use super::wall_clock::{self, WallClock};
use super::workers::{Finished, Retired};

const STAGED_MAX: usize = 256;
/// How long the engine goes on with its replicas while an input waits.
const LOOK_INTERVAL: Duration = Duration::from_micros(100);

/// Each turn hands the replicas their inputs, lets them act, and carries out what they ask.
pub(super) struct Engine {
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
        let t0 = oncue::now().as_nanos();
        self.take_inputs(crate::now());
        self.replicas.replicate(&mut self.outlets, crate::now());
        // The followers first, since their flushes are a round trip further away.
        self.outlets.links.pump(crate::now());
        crate::tr::ev("p", 0, 0, 0);
        self.outlets.send_saves();
        let wake_at = self.advance(crate::now()).min(self.outlets.links.pump(crate::now()));
        self.outlets.free_outgrown_views();
        crate::tr::ev("t", 0, t0, 0);
        wake_at
    }

    fn take_news(&mut self) {
        for _ in 0..self.shared.inputs_waiting() {
            let Some(input) = self.shared.take_input() else { break };
            self.handle(input, crate::now());
        }
        if let Some(mut waits) = self.shared.engine_waits.try_lock() {
            *waits = self.waits;
        }
    }
}

impl Engine {
    pub(super) fn new(
        shared: Arc<Shared>,
        (links, queues): (Links, Queues),
        &ServerConfig { memory_limit_bytes, .. }: &ServerConfig,
        wait_max: Duration,
    ) -> Self {
        let (replicas, staged) = Default::default();
        let mut engine = Self {
            outlets: Outlets::new(Arc::clone(&shared), links, queues),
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
        engine
    }

    fn take_orders(&mut self, now: Time) {
        while let Ok(order) = self.outlets.queues.orders.try_recv() {
            match order {
                Order::Join(holding @ Holding { slot, rank, .. }, mut replica) => {
                    replica.handle_host_clocks(wall_clock::read());
                    holding.inform(&mut replica);
                    self.clearance.inform(holding.shard_id, &mut replica);
                    self.outlets.publish(slot, Some(&replica), now);
                    self.shared.slot(slot).rank.store(rank as u8, Ordering::Relaxed);
                    self.replicas.join(slot, (self.shared.slot(slot).id, rank), *replica);
                }
                Order::Leave { slot, done } => {
                    self.shared.slot(slot).rank.store(NO_RANK, Ordering::Relaxed);
                    self.outlets.farewells.insert(slot, done);
                    self.outlets.free(self.replicas.leave(slot).map(Retired::Replica));
                }
                Order::SaveSnapshot { slot } => {
                    self.replicas.with_replica(slot, Replica::save_snapshot_soon)
                }
                #[cfg(test)]
                Order::Panic(slot) => self.replicas.with_replica(slot, |_| panic!("an invariant")),
                Order::Heed(holdings) => {
                    for holding in &holdings {
                        self.replicas.with_replica(holding.slot, |replica| holding.inform(replica));
                    }
                    self.outlets
                        .links
                        .prune(|server| holdings.iter().any(|it| it.involves(server)));
                }
                Order::EndDoubt => self.shared.is_map_in_doubt.store(false, Ordering::Release),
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
        while let Ok(finished) = self.outlets.queues.finished.try_recv() {
            match finished {
                Finished::Save { slot, number } => self.replicas.handle_saved(slot, number, now),
                Finished::Snapshot { slot, saved } => {
                    self.replicas.handle_snapshot_saved(slot, saved, now)
                }
            }
        }
        self.take_news();
    }

    fn handle(&mut self, input: Input, now: Time) {
        match input {
            Input::Frame { payload, arrived_at } => {
                crate::tr::AT.set(arrived_at.as_nanos() as u64);
                self.replicas.handle_frame(&payload, arrived_at, &mut self.outlets, now)
            }
            Input::Silence(server) => self.replicas.handle_silence(server, now),
            Input::Stage(payload) => {
                self.staged.truncate(STAGED_MAX - 1);
                self.staged.push_front(payload);
            }
            Input::Write { slot, answer, .. } if self.awaits_founded_map(slot) => {
                answer.answer(Answer::Refused(Refusal::Overloaded))
            }
            Input::Write { slot, header, payload, arrived_at, deadline, answer } => {
                let visit =
                    Visit { places: header.places.get(), arrived_at, taken_at: now, deadline };
                let answer = answer.taken(Kind::Write, visit);
                if arrived_at + self.wait_max < now {
                    self.shared.turned_away.add(Bound::Engine, 1);
                    let refusal = (answer, Answer::Refused(Refusal::Overloaded));
                    return self.outlets.ushers.send_all(once(refusal));
                }
                self.waits.record(now.saturating_sub(arrived_at));
                match self.read_request(&payload) {
                    Ok(request) => {
                        crate::tr::ev("s1", header.shard_id.get(), request.client as u64, arrived_at.as_nanos() as u64);
                        self.replicas.ask((slot, answer), &mut self.outlets, |replica, ticket| {
                            if !replica.turns_away(
                                ticket,
                                header.known,
                                header.seen.map(Place::get),
                            ) {
                                replica.handle_write(ticket, request, deadline, now)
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
            Input::Doubt { slot, span } => {
                self.replicas.with_replica(slot, |replica| replica.doubt_span(span));
            }
            Input::Clear(clearance) => {
                for slot in self.shared.held_slots() {
                    self.replicas.with_replica(slot.index, |it| clearance.inform(slot.id, it));
                }
                self.clearance = clearance;
            }
            Input::NewEpoch { slot, order, is_chosen, answer } => {
                self.take_epoch(slot, (order, is_chosen), answer, now)
            }
        }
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

    fn read_request(&mut self, payload: &[u8]) -> Result<WriteRequest, Refusal> {
        let (header, start) = Addressed::ref_from_prefix(payload).map_err(|_| Refusal::Invalid)?;
        if start.len() > PART_BYTES_MAX {
            return Err(Refusal::Invalid);
        }
        if header.staged == 0 {
            return decode(start).map_err(|_| Refusal::Invalid);
        }
        let header = &payload[..size_of::<Addressed>()];
        let end = self.staged.iter().find_map(|staged| staged.strip_prefix(header));
        self.shared.turned_away.add(Bound::Staged, end.is_none().into());
        decode(&[start, end.ok_or(Refusal::Overloaded)?].concat()).map_err(|_| Refusal::Invalid)
    }

    fn advance(&mut self, mut now: Time) -> Time {
        let verdict = **self.shared.disk_verdict.load();
        let conditions = Conditions {
            memory_limit_bytes: self.memory_limit_bytes,
            disk_has_room: verdict.has_room,
            intake: verdict.intake,
            is_handing_over: self.shared.is_handing_over.load(Ordering::Relaxed),
        };
        let (mut first_slot, mut wake_at) = (0, Time::MAX);
        // A turn of many replicas is long, so the writes that come meanwhile are taken in between.
        loop {
            let shared = &self.shared;
            let is_wanted = || shared.inputs_waiting() > 0 && crate::now() > now + LOOK_INTERVAL;
            let (due_at, rest) = self.replicas.advance_from(
                first_slot,
                (conditions, is_wanted),
                &mut self.outlets,
                now,
            );
            wake_at = wake_at.min(due_at);
            let Some(rest) = rest else { break };
            self.take_news();
            (first_slot, now) = (rest, crate::now());
        }
        self.outlets.send_saves();
        wake_at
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
            let write = Input::Write { slot: 0, header, payload, arrived_at, deadline, answer };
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
