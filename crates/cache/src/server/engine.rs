//! The thread that runs all of a server's replicas. It never waits for the disk or the network.

use std::collections::{BTreeMap, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, Sender};
use std::time::Duration;

use futures_channel::oneshot;
use oncue::Buffer;
use oncue_store::{
    Answer, Output, Refusal, Replica, Room, Save, Snapshot, Time, View, WriteRequest, decode,
};
use zerocopy::FromBytes;

use super::links::Links;
use super::shared::{Input, Shared, Slot};
use super::workers::{Finished, Retired};
use crate::Error;
use crate::wire::{Addressed, NO_LEADER};

/// So that timers and answers do not wait behind an endless stream of inputs.
const INPUTS_A_TURN_MAX: usize = 256;
const STAGED_MAX: usize = 256;
const STATUS_INTERVAL: Duration = Duration::from_millis(50);

/// The engine's ends of the queues to and from its workers. Each replica bounds what it puts in.
pub(super) struct Queues {
    pub(super) saves: Sender<Vec<(usize, Save)>>,
    pub(super) snapshots: Sender<(usize, Box<Snapshot>)>,
    pub(super) retired: Sender<Retired>,
    pub(super) finished: Receiver<Finished>,
}

/// One replica, and what the engine keeps beside it.
struct Member {
    /// `None` once it has panicked. The server's other shards go on.
    replica: Option<Replica>,
    stirred: bool,
    /// The link to each rank.
    links: Vec<usize>,
    waiting: BTreeMap<u64, oneshot::Sender<Answer>>,
    last_ticket: u64,
    published: Option<u64>,
    status_at: Time,
}

impl Member {
    fn run<T>(&mut self, work: impl FnOnce(&mut Replica) -> T) -> Option<T> {
        let replica = self.replica.as_mut()?;
        self.stirred = true;
        let result = catch_unwind(AssertUnwindSafe(|| work(replica))).ok();
        if result.is_none() {
            self.replica = None;
            self.waiting.clear();
        }
        result
    }

    fn ask(&mut self, answer: oneshot::Sender<Answer>, question: impl FnOnce(&mut Replica, u64)) {
        self.last_ticket += 1;
        let ticket = self.last_ticket;
        if self.run(|replica| question(replica, ticket)).is_some() {
            self.waiting.insert(ticket, answer);
        }
    }

    /// Shows the host's cores what they may answer from. Returns the view that this replaces.
    fn publish(&mut self, slot: &Slot, now: Time) -> Option<Arc<View>> {
        let Some(replica) = &self.replica else {
            slot.readable_until_ns.store(0, Ordering::Release);
            slot.status.store(None);
            return None;
        };
        let mut retired = None;
        if self.published != Some(replica.progress().position)
            && let Some(view) = replica.view()
        {
            self.published = Some(view.position());
            retired = slot.view.swap(Some(Arc::new(view)));
        }
        slot.readable_until_ns.store(replica.readable_until().as_nanos() as u64, Ordering::Release);
        slot.leader.store(replica.leader().map_or(NO_LEADER, |rank| rank as u8), Ordering::Relaxed);
        if now >= self.status_at || slot.status.load().as_ref().is_some_and(|status| !status.ready)
        {
            self.status_at = now + STATUS_INTERVAL;
            slot.status.store(Some(Arc::new(replica.status(now))));
        }
        retired
    }
}

pub(super) struct Engine {
    shared: Arc<Shared>,
    /// By slot.
    members: Vec<Member>,
    links: Links,
    queues: Queues,
    memory_limit_bytes: u64,
    /// The ends of requests whose writes are about to come.
    staged: VecDeque<Buffer>,
}

impl Engine {
    pub(super) fn new(
        shared: Arc<Shared>,
        replicas: Vec<Replica>,
        (mut links, queues): (Links, Queues),
        memory_limit_bytes: u64,
    ) -> Result<Self, Error> {
        let mut members = Vec::new();
        for (slot, replica) in shared.slots.iter().zip(replicas) {
            let mut member = Member {
                replica: Some(replica),
                stirred: true,
                links: slot
                    .servers
                    .iter()
                    .map(|server| links.connect(server))
                    .collect::<Result<_, _>>()?,
                waiting: BTreeMap::new(),
                last_ticket: 0,
                published: None,
                status_at: Time::ZERO,
            };
            member.publish(slot, crate::now());
            members.push(member);
        }
        Ok(Self { shared, members, links, queues, memory_limit_bytes, staged: VecDeque::new() })
    }

    pub(super) fn run(mut self) {
        self.shared.engine.get_or_init(std::thread::current);
        while !self.shared.is_stopping() {
            let more = self.take_inputs(crate::now());
            let wake_at = self.advance(crate::now()).min(self.links.pump(crate::now()));
            if !more {
                std::thread::park_timeout(wake_at.saturating_sub(crate::now()));
            }
        }
    }

    /// Returns whether there may be more.
    fn take_inputs(&mut self, now: Time) -> bool {
        while let Ok(finished) = self.queues.finished.try_recv() {
            match finished {
                Finished::Save { slot, number } => {
                    self.members[slot].run(|replica| replica.handle_saved(number, now))
                }
                Finished::Snapshot { slot, saved } => {
                    self.members[slot].run(|replica| replica.handle_snapshot_saved(saved, now))
                }
            };
        }
        (0..INPUTS_A_TURN_MAX)
            .all(|_| self.shared.take_input().map(|input| self.handle(input, now)).is_some())
    }

    fn handle(&mut self, input: Input, now: Time) {
        // A send fails only if the caller has stopped waiting.
        match input {
            Input::Frame(frame) => self.handle_frame(&frame, now),
            Input::Stage(payload) => {
                self.staged.truncate(STAGED_MAX - 1);
                self.staged.push_front(payload);
            }
            Input::Write { slot, payload, answer } => match self.read_request(&payload) {
                Ok(request) => self.members[slot]
                    .ask(answer, |replica, ticket| replica.handle_write(ticket, request, now)),
                Err(refusal) => drop(answer.send(Answer::Refused(refusal))),
            },
            Input::Barrier { slot, answer } => {
                self.members[slot]
                    .ask(answer, |replica, ticket| replica.handle_barrier(ticket, now));
            }
            Input::Trust { slot, answer } => {
                self.members[slot].run(|replica| answer.send(replica.trust(now)));
            }
        }
    }

    fn handle_frame(&mut self, frame: &[u8], now: Time) {
        for piece in oncue_store::link::pieces(frame) {
            let Some(member) = self.shared.find(piece.shard_id).map(|slot| &mut self.members[slot])
            else {
                continue;
            };
            let Some(&link) = member.links.get(piece.from) else { continue };
            if let Some(envelope) = self.links.get(link).assemble(&piece) {
                member.run(|replica| replica.handle_envelope(piece.from, envelope, now));
            }
        }
    }

    fn read_request(&mut self, payload: &[u8]) -> Result<WriteRequest, Refusal> {
        let (header, start) = Addressed::ref_from_prefix(payload).map_err(|_| Refusal::Invalid)?;
        if header.staged == 0 {
            return decode(start).map_err(|_| Refusal::Invalid);
        }
        let header = &payload[..size_of::<Addressed>()];
        let end = self.staged.iter().find_map(|staged| staged.strip_prefix(header));
        decode(&[start, end.ok_or(Refusal::Overloaded)?].concat()).map_err(|_| Refusal::Invalid)
    }

    /// Lets each replica act, carries out what it asks, and says when the first next wants a turn.
    fn advance(&mut self, now: Time) -> Time {
        let replicas = self.members.iter().filter_map(|member| member.replica.as_ref());
        let memory = replicas.map(Replica::memory_bytes).sum::<u64>() < self.memory_limit_bytes;
        let room = Room { disk: self.shared.disk_has_room.load(Ordering::Relaxed), memory };
        let (mut saves, mut wake_at) = (Vec::new(), Time::MAX);
        for index in 0..self.members.len() {
            let due_at =
                |member: &Member| member.replica.as_ref().map_or(Time::MAX, Replica::wake_at);
            let member = &mut self.members[index];
            if member.stirred || due_at(member) <= now {
                member.run(|replica| {
                    replica.set_room(room);
                    if self.shared.is_handing_over.load(Ordering::Relaxed) {
                        replica.prepare_to_stop();
                    }
                    replica.advance(now);
                });
                member.stirred = false;
                // Before any answer, so that a client finds its own write on the leader.
                let retired = member.publish(&self.shared.slots[index], now);
                retired
                    .into_iter()
                    .for_each(|view| drop(self.queues.retired.send(Retired::View(view))));
                self.carry_out(index, &mut saves);
            }
            wake_at = wake_at.min(due_at(&self.members[index]));
        }
        if !saves.is_empty() {
            drop(self.queues.saves.send(saves));
        }
        wake_at
    }

    fn carry_out(&mut self, index: usize, saves: &mut Vec<(usize, Save)>) {
        let (member, slot) = (&mut self.members[index], &self.shared.slots[index]);
        for table in member.replica.iter_mut().flat_map(Replica::take_garbage) {
            drop(self.queues.retired.send(Retired::Table(table)));
        }
        while let Some(output) = member.replica.as_mut().and_then(Replica::poll_output) {
            match output {
                Output::Send(to, envelope) => {
                    self.links.get(member.links[to]).push((slot.id, slot.rank), &envelope);
                }
                Output::Save(save) => saves.push((index, save)),
                Output::SaveSnapshot(snapshot) => {
                    drop(self.queues.snapshots.send((index, snapshot)))
                }
                Output::Answer(ticket, answer) => {
                    drop(member.waiting.remove(&ticket).map(|sender| sender.send(answer)));
                }
            }
        }
    }
}
