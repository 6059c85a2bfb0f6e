//! A group of one server's replicas: which of them acts when, and where its outputs go.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::iter::once;
use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::compactor::Compactor;
use crate::link::{Arrival, Departure, Parcel, Rebuffs};
use crate::{
    Answer, Envelope, Intake, Output, Refusal, Replica, Room, Save, Snapshot, Table, Time, Usage,
    decode_record, encode,
};

/// What an [`Engine`] needs from the server around it. A *slot* is the server's number for a shard.
pub trait Surroundings {
    /// Whoever waits for an answer. One that is dropped unanswered cannot know what happened.
    type Waiter;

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
#[derive(Clone, Debug)]
pub struct Conditions {
    /// What all its replicas may hold together.
    pub memory_limit_bytes: u64,
    /// Whether the disk has space.
    pub disk_has_room: bool,
    /// Which entries it can take.
    pub intake: Intake,
    /// What the flush of a stamp costs its writes.
    pub flush_time: std::time::Duration,
    /// Whether the server is about to stop, so that others should lead.
    pub is_handing_over: bool,
    /// What the replicas of its other engines take.
    pub others: Usage,
}

/// One replica, and what the engine keeps beside it.
struct Resident<Waiter> {
    /// `None` once it has panicked or left. The server's other shards go on.
    replica: Option<Box<Replica>>,
    shard_id: u64,
    rank: usize,
    /// It is among [`Engine::stirred`].
    is_stirred: bool,
    /// It is among [`Engine::fresh`].
    is_fresh: bool,
    is_leaving: bool,
    /// As of when it last advanced.
    wake_at: Time,
    usage: Usage,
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
        let result = catch_unwind(AssertUnwindSafe(|| work(replica))).ok();
        if result.is_none() {
            self.replica = None;
            self.waiting.clear();
        }
        result
    }

    /// `all` is what the whole server's replicas take.
    fn advance(&mut self, conditions: &Conditions, all: &Usage, now: Time) {
        let is_volatile = self.replica.as_deref().is_some_and(Replica::is_volatile);
        let limit_bytes = conditions.memory_limit_bytes;
        let headroom = all.headroom(is_volatile, limit_bytes, &self.usage);
        self.run(|replica| {
            let memory = all.has_durable_room(limit_bytes);
            replica.set_headroom(headroom);
            replica.set_room(Room { disk: conditions.disk_has_room, memory });
            replica.set_intake(conditions.intake);
            replica.set_flush_time(conditions.flush_time);
            replica.set_server_catching_up(all.catching_up > 0);
            if conditions.is_handing_over {
                replica.prepare_to_stop();
            }
            replica.defer_snapshots_to(&all.snapshot_recipients);
            replica.advance(now);
        });
    }

    /// Acts on the replica's outputs, but keeps its answers until it has been published.
    fn pass_on(
        &mut self,
        slot: usize,
        outgoing: &mut Parcel<Departure>,
        server: &mut impl Surroundings<Waiter = Waiter>,
    ) {
        let Some(replica) = &mut self.replica else { return };
        while let Some(output) = replica.poll_output() {
            match output {
                Output::Send(to, envelope) if replica.is_about_to_repeat(to, &envelope) => {}
                Output::Send(to, envelope) => {
                    let has_clients = !self.waiting.is_empty();
                    outgoing.push(to.server, (self.shard_id, self.rank), &envelope, has_clients);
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

    fn is_gone(&self) -> bool {
        self.is_leaving && self.unflushed.is_none() && !self.is_saving_snapshot
    }
}

/// Some of a server's replicas. Give it the inputs that have come, [`advance`](Self::advance) it,
/// and send what is [`outgoing`](Self::outgoing). It does no work for a replica that has nothing
/// to do.
pub struct Engine<Waiter> {
    /// By slot.
    residents: BTreeMap<usize, Resident<Waiter>>,
    /// The slots of those that have had an input since they last advanced, or whose time has come.
    stirred: VecDeque<usize>,
    /// The slots of those that have been stirred since the last [`Engine::replicate`].
    fresh: Vec<usize>,
    /// When each wants to advance, and its slot.
    timers: BTreeSet<(Time, usize)>,
    usage: Usage,
    outgoing: Parcel<Departure>,
    rebuffs: Rebuffs,
    compactor: Compactor,
}

impl<Waiter> Default for Engine<Waiter> {
    fn default() -> Self {
        let (residents, stirred, fresh, timers) = Default::default();
        let (usage, outgoing, rebuffs, compactor) = Default::default();
        Self { residents, stirred, fresh, timers, usage, outgoing, rebuffs, compactor }
    }
}

impl<Waiter> Engine<Waiter> {
    /// Adds the replica of this `rank` in a shard.
    pub fn join(&mut self, slot: usize, (shard_id, rank): (u64, usize), replica: Replica) {
        let resident = Resident {
            usage: Usage::of(&replica),
            replica: Some(Box::new(replica)),
            shard_id,
            rank,
            is_stirred: false,
            is_fresh: false,
            is_leaving: false,
            wake_at: Time::MAX,
            waiting: BTreeMap::new(),
            answers: Vec::new(),
            last_ticket: 0,
            unflushed: None,
            is_saving_snapshot: false,
        };
        self.usage.add(&resident.usage);
        self.compactor.note_change(0, resident.usage.key_bytes());
        assert!(self.residents.insert(slot, resident).is_none(), "the slot is in use");
        self.stir(slot);
    }

    /// Takes a replica out. Its slot is in use until [`Surroundings::note_gone`].
    pub fn leave(&mut self, slot: usize) -> Option<Box<Replica>> {
        let resident = self.stir(slot).expect("it joined");
        resident.is_leaving = true;
        resident.waiting.clear();
        resident.replica.take()
    }

    fn stir(&mut self, slot: usize) -> Option<&mut Resident<Waiter>> {
        let resident = self.residents.get_mut(&slot)?;
        if !std::mem::replace(&mut resident.is_stirred, true) {
            self.stirred.push_back(slot);
        }
        if !std::mem::replace(&mut resident.is_fresh, true) {
            self.fresh.push(slot);
        }
        Some(resident)
    }

    /// What its replicas take, as of when each last advanced.
    pub fn usage(&self) -> &Usage {
        &self.usage
    }

    /// The envelopes that its replicas have sent. The server takes them, and gives them to its
    /// [links](crate::link::Link::push).
    pub fn outgoing(&mut self) -> &mut Parcel<Departure> {
        &mut self.outgoing
    }

    /// Gives an input to the replica in `slot`, if there is one.
    pub fn with_replica<T>(&mut self, slot: usize, work: impl FnOnce(&mut Replica) -> T) {
        self.stir(slot).and_then(|resident| resident.run(work));
    }

    /// Gives one to every replica.
    pub fn with_replicas(&mut self, work: impl Fn(&mut Replica)) {
        for slot in Vec::from_iter(self.residents.keys().copied()) {
            self.with_replica(slot, &work);
        }
    }

    /// Puts a `question` to a replica, with the ticket under which it must answer.
    pub fn ask(
        &mut self,
        (slot, waiter): (usize, Waiter),
        server: &mut impl Surroundings<Waiter = Waiter>,
        question: impl FnOnce(&mut Replica, u64),
    ) {
        let Some(resident) = self.stir(slot).filter(|it| !it.is_leaving) else {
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
        let resident = self.stir(slot).expect("it stays for its disk work");
        resident.unflushed.take_if(|last| *last == number);
        resident.run(|replica| replica.handle_saved(number, now));
    }

    /// Takes the end of a snapshot's saving.
    pub fn handle_snapshot_saved(&mut self, slot: usize, is_saved: bool, now: Time) {
        let resident = self.stir(slot).expect("it stays for its disk work");
        resident.is_saving_snapshot = false;
        resident.run(|replica| replica.handle_snapshot_saved(is_saved, now));
    }

    /// Takes the news that a server has just been [found silent](crate::link::Finding::Silent).
    pub fn handle_silence(&mut self, server: u32, now: Time) {
        self.with_replicas(|replica| replica.handle_silence(server, now));
    }

    /// Takes envelopes from other servers.
    pub fn handle_envelopes(&mut self, parcel: &Parcel<Arrival>, now: Time) {
        parcel.decode().for_each(|(label, envelope)| self.handle_envelope(label, envelope, now));
    }

    /// The same, but any that asks for chunks of a snapshot goes to `put_off`. Dozens can come
    /// together, and no write should wait for them all.
    pub fn handle_brief_envelopes(
        &mut self,
        parcel: &Parcel<Arrival>,
        now: Time,
        mut put_off: impl FnMut(Arrival, &[u8]),
    ) {
        for (label, bytes) in parcel.iter() {
            match decode_record::<Envelope>(bytes) {
                Ok(envelope) if envelope.asks_for_chunks() => put_off(label, bytes),
                Ok(envelope) => self.handle_envelope(label, envelope, now),
                Err(_) => {}
            }
        }
    }

    fn handle_envelope(&mut self, label: Arrival, envelope: Envelope, now: Time) {
        let Arrival { slot, from, link_id, arrived_at } = label;
        let Some(resident) = self.stir(slot) else { return };
        let rebuff = resident.run(|replica| {
            let rebuff = replica.rebuff(from, &envelope).map(|it| encode(&it));
            replica.handle_envelope(from, envelope, arrived_at, now);
            rebuff
        });
        let sender = (resident.shard_id, resident.rank);
        if let Some(envelope) = rebuff.flatten() {
            self.rebuffs.add(link_id, sender, envelope);
        }
    }

    /// What its replicas have for callers that no link reaches. The server takes those too.
    pub fn rebuffs(&mut self) -> &mut Rebuffs {
        &mut self.rebuffs
    }

    /// Starts the saves and messages that the inputs so far call for. A server that sends those on
    /// their way before [`advance`](Self::advance) has them travel while it applies entries.
    pub fn replicate(&mut self, server: &mut impl Surroundings<Waiter = Waiter>, now: Time) {
        for slot in self.fresh.drain(..) {
            let resident = self.residents.get_mut(&slot).expect("one that goes is taken out");
            resident.is_fresh = false;
            // Advancing has done all that this would.
            if !resident.is_stirred {
                continue;
            }
            resident.run(|replica| replica.replicate(now));
            resident.pass_on(slot, &mut self.outgoing, server);
            server.answer(
                resident.answers.extract_if(.., |(_, it)| matches!(it, Answer::Refused(_))),
            );
        }
    }

    /// Lets each replica act, carries out what it asks, and says when the first next wants a turn.
    pub fn advance(
        &mut self,
        conditions: &Conditions,
        server: &mut impl Surroundings<Waiter = Waiter>,
        now: Time,
    ) -> Time {
        (0..self.line_up(now)).for_each(|_| self.advance_next(conditions, server, now));
        self.wake_at()
    }

    /// Begins the same in steps. Returns how often to call [`Engine::advance_next`]. The replicas
    /// may be given inputs in between.
    pub fn line_up(&mut self, now: Time) -> usize {
        while let Some(&(_, slot)) = self.timers.first().filter(|(at, _)| *at <= now) {
            self.timers.pop_first();
            self.stir(slot).expect("one that is gone has no timer").wake_at = Time::MAX;
        }
        self.close_holes(now);
        self.stirred.make_contiguous().sort_unstable();
        self.stirred.len()
    }

    fn close_holes(&mut self, now: Time) {
        let memory_bytes = self.usage.key_bytes();
        let replicas = self.residents.values().filter_map(|it| it.replica.as_deref());
        for _ in 0..self.compactor.plan(replicas.map(Replica::table), memory_bytes, now) {
            let Some(from) = self.compactor.slot() else { return };
            let Some((&slot, resident)) = self.residents.range_mut(from..).next() else {
                return self.compactor.begin_again(memory_bytes);
            };
            self.compactor
                .step(slot, |pass| resident.run(|it| it.close_holes(pass)) != Some(false));
            self.stir(slot);
        }
    }

    /// Has the next replica [apply ahead](Replica::apply_ahead). Returns whether it did.
    pub fn apply_ahead(&mut self, now: Time) -> bool {
        let next = self.stirred.front().and_then(|slot| self.residents.get_mut(slot));
        next.and_then(|resident| resident.run(|replica| replica.apply_ahead(now))) == Some(true)
    }

    /// Lets one replica act, and carries out what it asks.
    pub fn advance_next(
        &mut self,
        conditions: &Conditions,
        server: &mut impl Surroundings<Waiter = Waiter>,
        now: Time,
    ) {
        let Some(slot) = self.stirred.pop_front() else { return };
        let resident = self.residents.get_mut(&slot).expect("it goes only as it advances");
        resident.is_stirred = false;
        let mut all = conditions.others.clone();
        all.add(&self.usage);
        resident.advance(conditions, &all, now);

        let written_bytes = resident.run(Replica::take_written_bytes).unwrap_or(0);
        let had_bytes = resident.usage.key_bytes();
        let replica = resident.replica.as_deref();
        self.usage.remove(&resident.usage);
        resident.usage = replica.map_or(Usage::NONE, Usage::of);
        self.usage.add(&resident.usage);
        self.compactor.note_change(written_bytes, had_bytes.abs_diff(resident.usage.key_bytes()));
        let wake_at = replica.map_or(Time::MAX, Replica::wake_at);
        if wake_at != resident.wake_at {
            self.timers.remove(&(std::mem::replace(&mut resident.wake_at, wake_at), slot));
            self.timers.extend((wake_at != Time::MAX).then_some((wake_at, slot)));
        }
        // Before any answer, so that a client finds its own write on the leader.
        server.publish(slot, replica, now);
        resident.pass_on(slot, &mut self.outgoing, server);
        server.answer(resident.answers.drain(..));
        let garbage = resident.replica.iter_mut().flat_map(|replica| replica.take_garbage());
        garbage.for_each(|table| server.retire(table));
        if resident.is_gone() {
            self.residents.remove(&slot);
            self.fresh.retain(|&other| other != slot);
            server.note_gone(slot);
        }
    }

    /// Whether a replica has had an input since it last advanced.
    pub fn is_stirred(&self) -> bool {
        !self.stirred.is_empty()
    }

    /// When it next wants to advance.
    pub fn wake_at(&self) -> Time {
        self.timers.first().map_or(Time::MAX, |(at, _)| *at).min(self.compactor.wake_at())
    }
}
