//! All of one server's replicas: which of them acts when, and where its outputs go.

use std::collections::BTreeMap;
use std::iter::once;
use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::link::{Delivery, Link, receive};
use crate::{
    Answer, Headroom, Intake, Output, Refusal, Replica, Room, Save, Snapshot, Table, Time,
};

/// Log in memory and snapshots on their way in may take a server this far past its memory limit.
const HEADROOM_BYTES: u64 = 256 << 20;

/// What an [`Engine`] needs from the server around it. A *slot* is the server's number for a shard.
pub trait Surroundings {
    /// Whoever waits for an answer. One that is dropped unanswered cannot know what happened.
    type Waiter;

    /// The slot of a shard.
    fn slot_of(&self, shard_id: u64) -> Option<usize>;

    /// The link to a server, unless that is unknown.
    fn link_to(&mut self, server: u32) -> Option<&mut Link>;

    /// Shows readers what they may answer from. There is no replica once it has panicked or left.
    fn publish(&mut self, slot: usize, replica: Option<&Replica>, now: Time);

    /// Starts a save, whose end goes to [`Engine::handle_saved`].
    fn save(&mut self, slot: usize, save: Save);

    /// Starts to save a snapshot, whose end goes to [`Engine::handle_snapshot_saved`].
    fn save_snapshot(&mut self, slot: usize, snapshot: Box<Snapshot>);

    /// Gives each waiter its answer.
    fn answer(&mut self, answers: impl Iterator<Item = (Self::Waiter, Answer)>);

    /// Takes a table that is no longer needed, and may be slow to free.
    fn retire(&mut self, _: Table) {}

    /// Hears that a replica has left, and that nothing more of it is on its way to the disk.
    fn note_gone(&mut self, _slot: usize) {}
}

/// The state of the server, which all its replicas heed.
#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    /// What the replicas may hold together.
    pub memory_limit_bytes: u64,
    /// Whether the disk has space.
    pub disk_has_room: bool,
    /// Which entries it can take.
    pub intake: Intake,
    /// Whether the server is about to stop, so that others should lead.
    pub is_handing_over: bool,
}

/// One replica, and what the engine keeps beside it.
struct Resident<Waiter> {
    /// `None` once it has panicked or left. The server's other shards go on. It is boxed so that a
    /// turn finds the rest of all residents in a few pages.
    replica: Option<Box<Replica>>,
    shard_id: u64,
    rank: usize,
    /// It has had an input since it last advanced.
    is_stirred: bool,
    is_leaving: bool,
    /// As of when it last advanced, so that a turn does not read the memory of idle replicas.
    wake_at: Time,
    memory_bytes: u64,
    log_bytes: u64,
    incoming_bytes: u64,
    snapshot_recipients: Vec<u32>,
    /// By ticket.
    waiting: BTreeMap<u64, Waiter>,
    answers: Vec<(Waiter, Answer)>,
    last_ticket: u64,
    /// The number of its last save, until that is flushed.
    unflushed: Option<u64>,
    is_saving_snapshot: bool,
}

impl<Waiter> Resident<Waiter> {
    /// Gives the replica to `work`. A panic in there stops this replica alone.
    fn run<T>(&mut self, work: impl FnOnce(&mut Replica) -> T) -> Option<T> {
        let replica = self.replica.as_mut()?;
        self.is_stirred = true;
        let result = catch_unwind(AssertUnwindSafe(|| work(replica))).ok();
        if result.is_none() {
            self.replica = None;
            self.waiting.clear();
        }
        result
    }

    fn note_advanced(&mut self) {
        let replica = self.replica.as_deref();
        self.is_stirred = false;
        self.wake_at = replica.map_or(Time::MAX, Replica::wake_at);
        self.memory_bytes = replica.map_or(0, Replica::memory_bytes);
        self.log_bytes = replica.map_or(0, Replica::log_bytes);
        self.incoming_bytes = replica.map_or(0, Replica::incoming_bytes);
        self.snapshot_recipients =
            replica.into_iter().flat_map(Replica::snapshot_recipients).collect();
    }

    fn carry_out(
        &mut self,
        slot: usize,
        server: &mut impl Surroundings<Waiter = Waiter>,
        now: Time,
    ) {
        self.pass_on(slot, server, now);
        server.answer(self.answers.drain(..));
        let garbage = self.replica.iter_mut().flat_map(|replica| replica.take_garbage());
        garbage.for_each(|table| server.retire(table));
    }

    /// Acts on the replica's outputs, but keeps its answers until it has been published.
    fn pass_on(&mut self, slot: usize, server: &mut impl Surroundings<Waiter = Waiter>, now: Time) {
        let Some(replica) = &mut self.replica else { return };
        while let Some(output) = replica.poll_output() {
            match output {
                Output::Send(to, envelope) => {
                    if let Some(link) = server.link_to(to.server) {
                        if !self.waiting.is_empty() {
                            link.note_clients(now);
                        }
                        link.push((self.shard_id, self.rank), &envelope);
                    }
                }
                Output::Save(save) => {
                    self.unflushed = Some(save.number);
                    server.save(slot, save);
                }
                Output::SaveSnapshot(snapshot) => {
                    self.is_saving_snapshot = true;
                    server.save_snapshot(slot, snapshot);
                }
                Output::Answer(ticket, answer) => {
                    self.answers.extend(self.waiting.remove(&ticket).map(|it| (it, answer)));
                }
            }
        }
    }
}

/// A server's replicas. Give it the inputs that have come, then [`advance`](Self::advance) it.
pub struct Engine<Waiter> {
    /// By slot.
    residents: BTreeMap<usize, Resident<Waiter>>,
}

impl<Waiter> Default for Engine<Waiter> {
    fn default() -> Self {
        Self { residents: BTreeMap::new() }
    }
}

impl<Waiter> Engine<Waiter> {
    /// Adds the replica of this `rank` in a shard.
    pub fn join(&mut self, slot: usize, (shard_id, rank): (u64, usize), replica: Replica) {
        let memory_bytes = replica.memory_bytes();
        let resident = Resident {
            replica: Some(Box::new(replica)),
            shard_id,
            rank,
            is_stirred: true,
            is_leaving: false,
            wake_at: Time::ZERO,
            memory_bytes,
            log_bytes: 0,
            incoming_bytes: 0,
            snapshot_recipients: Vec::new(),
            waiting: BTreeMap::new(),
            answers: Vec::new(),
            last_ticket: 0,
            unflushed: None,
            is_saving_snapshot: false,
        };
        self.residents.insert(slot, resident);
    }

    /// Takes a replica out. Its slot is in use until [`Surroundings::note_gone`].
    pub fn leave(&mut self, slot: usize) -> Option<Box<Replica>> {
        let resident = self.residents.get_mut(&slot).expect("it joined");
        (resident.is_leaving, resident.is_stirred) = (true, true);
        resident.waiting.clear();
        resident.replica.take()
    }

    /// Gives an input to the replica in `slot`, if there is one.
    pub fn with_replica<T>(&mut self, slot: usize, work: impl FnOnce(&mut Replica) -> T) {
        self.residents.get_mut(&slot).and_then(|resident| resident.run(work));
    }

    /// Gives one to every replica.
    pub fn with_replicas(&mut self, work: impl Fn(&mut Replica)) {
        self.residents.values_mut().for_each(|resident| _ = resident.run(&work));
    }

    /// Puts a `question` to a replica, with the ticket under which it must answer.
    pub fn ask(
        &mut self,
        (slot, waiter): (usize, Waiter),
        server: &mut impl Surroundings<Waiter = Waiter>,
        question: impl FnOnce(&mut Replica, u64),
    ) {
        let Some(resident) = self.residents.get_mut(&slot).filter(|it| !it.is_leaving) else {
            return server.answer(once((waiter, Answer::Refused(Refusal::NotLeader(None)))));
        };
        resident.last_ticket += 1;
        let ticket = resident.last_ticket;
        if resident.run(|replica| question(replica, ticket)).is_some() {
            resident.waiting.insert(ticket, waiter);
        }
    }

    /// Takes the news that the save of this `number` is flushed.
    pub fn handle_saved(&mut self, slot: usize, number: u64, now: Time) {
        let resident = self.residents.get_mut(&slot).expect("it stays for its disk work");
        resident.unflushed.take_if(|last| *last == number);
        resident.run(|replica| replica.handle_saved(number, now));
    }

    /// Takes the end of a snapshot's saving.
    pub fn handle_snapshot_saved(&mut self, slot: usize, is_saved: bool, now: Time) {
        let resident = self.residents.get_mut(&slot).expect("it stays for its disk work");
        resident.is_saving_snapshot = false;
        resident.run(|replica| replica.handle_snapshot_saved(is_saved, now));
    }

    /// Takes the news that a server has just been [found silent](crate::link::Finding::Silent).
    pub fn handle_silence(&mut self, server: u32, now: Time) {
        self.with_replicas(|replica| replica.handle_silence(server, now));
    }

    /// Takes a message from another server's link, which reached this machine at `arrived_at`.
    pub fn handle_frame(
        &mut self,
        frame: &[u8],
        arrived_at: Time,
        server: &mut impl Surroundings,
        now: Time,
    ) {
        let deliveries = receive(frame, arrived_at, |id| server.link_to(id));
        for Delivery { shard_id, from, envelope, arrived_at } in deliveries {
            if let Some(slot) = server.slot_of(shard_id) {
                self.with_replica(slot, |replica| {
                    replica.handle_envelope(from, envelope, arrived_at, now)
                });
            }
        }
    }

    /// Starts the saves and messages that the inputs so far call for. A server that sends those on
    /// their way before [`advance`](Self::advance) has them travel while it applies entries.
    pub fn replicate(&mut self, server: &mut impl Surroundings<Waiter = Waiter>, now: Time) {
        for (&slot, resident) in self.residents.iter_mut().filter(|(_, it)| it.is_stirred) {
            resident.run(|replica| replica.replicate(now));
            resident.pass_on(slot, server, now);
            server.answer(
                resident.answers.extract_if(.., |(_, it)| matches!(it, Answer::Refused(_))),
            );
        }
    }

    /// Lets each replica act, carries out what it asks, and says when the first next wants a turn.
    pub fn advance(
        &mut self,
        conditions: Conditions,
        server: &mut impl Surroundings<Waiter = Waiter>,
        now: Time,
    ) -> Time {
        self.advance_from(0, (conditions, || false), server, now).0
    }

    /// The same from `first_slot` on, but it stops after any replica if `should_stop`. It then also
    /// gives the slot to go on from. The replicas may be given inputs before that.
    pub fn advance_from(
        &mut self,
        first_slot: usize,
        (conditions, should_stop): (Conditions, impl Fn() -> bool),
        server: &mut impl Surroundings<Waiter = Waiter>,
        now: Time,
    ) -> (Time, Option<usize>) {
        let residents = self.residents.values();
        let mut recipients: Vec<_> =
            residents.clone().flat_map(|it| &it.snapshot_recipients).copied().collect();
        let sum = |part: fn(&Resident<Waiter>) -> u64| residents.clone().map(part).sum::<u64>();
        let (memory_bytes, incoming_bytes) =
            (sum(|it| it.memory_bytes), sum(|it| it.incoming_bytes));
        let bytes_max = conditions.memory_limit_bytes.saturating_add(HEADROOM_BYTES);
        let is_used_up = memory_bytes + incoming_bytes + sum(|it| it.log_bytes) > bytes_max;
        let memory = memory_bytes < conditions.memory_limit_bytes && !is_used_up;
        let room = Room { disk: conditions.disk_has_room, memory };
        let (mut wake_at, mut rest) = (Time::MAX, None);
        self.residents.retain(|&slot, resident| {
            if slot < first_slot || rest.is_some() {
                return true;
            }
            if resident.is_stirred || resident.wake_at <= now {
                let snapshot_bytes_max =
                    bytes_max.saturating_sub(incoming_bytes - resident.incoming_bytes);
                resident.run(|replica| {
                    replica.set_headroom(Headroom { is_used_up, snapshot_bytes_max });
                    replica.set_room(room);
                    replica.set_intake(conditions.intake);
                    if conditions.is_handing_over {
                        replica.prepare_to_stop();
                    }
                    replica.defer_snapshots_to(&recipients);
                    replica.advance(now);
                });
                resident.note_advanced();
                recipients.extend(&resident.snapshot_recipients);
                // Before any answer, so that a client finds its own write on the leader.
                server.publish(slot, resident.replica.as_deref(), now);
                resident.carry_out(slot, server, now);
                rest = should_stop().then_some(slot + 1);
            }
            wake_at = wake_at.min(resident.wake_at);
            let has_disk_work = resident.unflushed.is_some() || resident.is_saving_snapshot;
            let is_gone = resident.is_leaving && !has_disk_work;
            if is_gone {
                server.note_gone(slot);
            }
            !is_gone
        });
        (wake_at, rest)
    }
}
