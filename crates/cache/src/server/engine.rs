//! All of a server's replicas. It often runs on a polling core, so it never waits for anything.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, Sender, SyncSender};

use futures_channel::oneshot;
use oncue::Buffer;
use oncue_store::{
    Answer, NewEpoch, Output, Refusal, Replica, Room, Save, Snapshot, Time, WriteRequest, decode,
};
use zerocopy::FromBytes;

use super::ServerConfig;
use super::driver::Driven;
use super::holdings::{Holding, Order};
use super::links::Links;
use super::resident::Resident;
use super::shared::{Input, Shared};
use super::turned_away::{Bound, TurnedAway};
use super::workers::{Finished, Retired};
use crate::wire::{Addressed, NO_RANK};

/// So that timers and answers do not wait behind an endless stream of inputs.
const INPUTS_A_TURN_MAX: usize = 256;
const STAGED_MAX: usize = 256;

/// The engine's ends of the queues to and from its workers. Each replica bounds what it puts in.
pub(super) struct Queues {
    pub(super) saves: Sender<Vec<(usize, Save)>>,
    pub(super) snapshots: Sender<(usize, Box<Snapshot>)>,
    pub(super) retired: SyncSender<Retired>,
    pub(super) finished: Receiver<Finished>,
    pub(super) orders: Receiver<Order>,
}

impl Queues {
    fn retire(&self, memory: impl IntoIterator<Item = Retired>, turned_away: &TurnedAway) {
        let unsent = memory.into_iter().filter_map(|memory| self.retired.try_send(memory).err());
        turned_away.add(Bound::Retired, unsent.count() as u64);
    }
}

/// Each turn hands the replicas their inputs, lets them act, and carries out what they ask.
pub(super) struct Engine {
    shared: Arc<Shared>,
    /// By slot.
    residents: BTreeMap<usize, Resident>,
    links: Links,
    queues: Queues,
    memory_limit_bytes: u64,
    /// Until the roll call is over, the replicas hold no recovery election.
    is_map_in_doubt: bool,
    /// The ends of requests whose writes are about to come.
    staged: VecDeque<Buffer>,
}

impl Driven for Engine {
    fn turn(&mut self) -> Time {
        let more = self.take_inputs(crate::now());
        let wake_at = self.advance(crate::now()).min(self.links.pump(crate::now()));
        if more { Time::ZERO } else { wake_at }
    }
}

impl Engine {
    pub(super) fn new(
        shared: Arc<Shared>,
        (links, queues): (Links, Queues),
        &ServerConfig { memory_limit_bytes, .. }: &ServerConfig,
    ) -> Self {
        let (residents, staged) = Default::default();
        let mut engine = Self {
            shared,
            residents,
            links,
            queues,
            memory_limit_bytes,
            is_map_in_doubt: true,
            staged,
        };
        engine.take_orders(crate::now());
        engine
    }

    fn take_orders(&mut self, now: Time) {
        while let Ok(order) = self.queues.orders.try_recv() {
            match order {
                Order::Join(holding @ Holding { slot, rank, .. }, mut replica) => {
                    holding.inform(&mut replica);
                    replica.set_map_in_doubt(self.is_map_in_doubt);
                    let mut resident = Resident::new(*replica, rank);
                    resident.publish(&self.shared.slots[slot], now);
                    self.shared.slots[slot].rank.store(rank as u8, Ordering::Relaxed);
                    self.residents.insert(slot, resident);
                }
                Order::Leave { slot, done } => {
                    self.shared.slots[slot].rank.store(NO_RANK, Ordering::Relaxed);
                    let resident = self.residents.get_mut(&slot).expect("it joined");
                    (resident.farewell, resident.stirred) = (Some(done), true);
                    resident.waiting.clear();
                    let retired = resident.replica.take().map(|it| Retired::Replica(it.into()));
                    self.queues.retire(retired, &self.shared.turned_away);
                }
                Order::SaveSnapshot { slot } => {
                    self.with_replica(slot, Replica::save_snapshot_soon)
                }
                Order::Heed(holdings) => {
                    for holding in &holdings {
                        self.with_replica(holding.slot, |replica| holding.inform(replica));
                    }
                    self.links.prune(|server| holdings.iter().any(|it| it.involves(server)));
                }
                Order::EndDoubt => self.shared.is_map_in_doubt.store(false, Ordering::Release),
                Order::EndRollCall(rosters) => {
                    for (shard_id, roster) in rosters {
                        let Some(slot) = self.shared.find(shard_id) else { continue };
                        self.with_replica(slot, |replica| replica.adopt(roster));
                    }
                    self.is_map_in_doubt = false;
                    for resident in self.residents.values_mut() {
                        resident.run(|replica| replica.set_map_in_doubt(false));
                    }
                }
                // A replica that has an epoch declines.
                Order::Found(slot) => {
                    self.with_replica(slot, |it| it.begin_epoch(NewEpoch::FIRST, now))
                }
            }
        }
    }

    fn with_replica<T>(&mut self, slot: usize, work: impl FnOnce(&mut Replica) -> T) {
        self.residents.get_mut(&slot).and_then(|resident| resident.run(work));
    }

    fn ask(
        &mut self,
        slot: usize,
        answer: oneshot::Sender<Answer>,
        question: impl FnOnce(&mut Replica, u64),
    ) {
        match self.residents.get_mut(&slot).filter(|resident| resident.farewell.is_none()) {
            Some(resident) => resident.ask(answer, question),
            None => drop(answer.send(Answer::Refused(Refusal::NotLeader(None)))),
        }
    }

    /// Returns whether there may be more.
    fn take_inputs(&mut self, now: Time) -> bool {
        self.take_orders(now);
        while let Ok(finished) = self.queues.finished.try_recv() {
            let (Finished::Save { slot, .. } | Finished::Snapshot { slot, .. }) = finished;
            let resident = self.residents.get_mut(&slot).expect("it stays for its disk work");
            match finished {
                Finished::Save { number, .. } => {
                    resident.unflushed.take_if(|last| *last == number);
                    resident.run(|replica| replica.handle_saved(number, now))
                }
                Finished::Snapshot { saved, .. } => {
                    resident.is_saving_snapshot = false;
                    resident.run(|replica| replica.handle_snapshot_saved(saved, now))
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
                Ok(request) => self.ask(slot, answer, |replica, ticket| {
                    replica.handle_write(ticket, request, now)
                }),
                Err(refusal) => drop(answer.send(Answer::Refused(refusal))),
            },
            Input::Barrier { slot, answer } => {
                self.ask(slot, answer, |replica, ticket| replica.handle_barrier(ticket, now));
            }
            Input::Roster { slot, roster } => {
                self.with_replica(slot, |replica| replica.adopt(roster));
            }
            Input::BeginEpoch { slot, order, answer } => {
                self.with_replica(slot, |replica| answer.send(replica.begin_epoch(order, now)));
            }
        }
    }

    fn handle_frame(&mut self, frame: &[u8], now: Time) {
        for piece in oncue_store::link::pieces(frame) {
            let slot = self.shared.find(piece.shard_id);
            let Some(resident) = slot.and_then(|slot| self.residents.get_mut(&slot)) else {
                continue;
            };
            let roster = resident.replica.as_ref().map(Replica::roster).unwrap_or_default();
            let link = roster.members.get(piece.from).and_then(|from| self.links.to(from.server));
            if let Some(envelope) = link.and_then(|link| link.assemble(&piece)) {
                resident.run(|replica| replica.handle_envelope(piece.from, envelope, now));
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
        self.shared.turned_away.add(Bound::Staged, end.is_none().into());
        decode(&[start, end.ok_or(Refusal::Overloaded)?].concat()).map_err(|_| Refusal::Invalid)
    }

    /// Lets each replica act, carries out what it asks, and says when the first next wants a turn.
    fn advance(&mut self, now: Time) -> Time {
        let replicas = self.residents.values().filter_map(|resident| resident.replica.as_ref());
        let mut recipients: Vec<_> =
            replicas.clone().flat_map(Replica::snapshot_recipients).collect();
        let memory = replicas.map(Replica::memory_bytes).sum::<u64>() < self.memory_limit_bytes;
        let room = Room { disk: self.shared.disk_has_room.load(Ordering::Relaxed), memory };
        let (mut saves, mut wake_at) = (Vec::new(), Time::MAX);
        let due_at = |it: &Resident| it.replica.as_ref().map_or(Time::MAX, Replica::wake_at);
        self.residents.retain(|&index, resident| {
            let slot = &self.shared.slots[index];
            if resident.stirred || due_at(resident) <= now {
                resident.run(|replica| {
                    replica.set_room(room);
                    if self.shared.is_handing_over.load(Ordering::Relaxed) {
                        replica.prepare_to_stop();
                    }
                    replica.defer_snapshots_to(&recipients);
                    replica.advance(now);
                    recipients.extend(replica.snapshot_recipients());
                });
                resident.stirred = false;
                // Before any answer, so that a client finds its own write on the leader.
                let retired = resident.publish(slot, now);
                self.queues.retire(retired.map(Retired::View), &self.shared.turned_away);
                let ends = (&mut self.links, &self.queues, &self.shared.turned_away);
                carry_out((index, slot.id), resident, ends, &mut saves);
            }
            wake_at = wake_at.min(due_at(resident));
            !resident.has_left()
        });
        if !saves.is_empty() {
            drop(self.queues.saves.send(saves));
        }
        wake_at
    }
}

fn carry_out(
    (slot, shard_id): (usize, u64),
    resident: &mut Resident,
    (links, queues, turned_away): (&mut Links, &Queues, &TurnedAway),
    saves: &mut Vec<(usize, Save)>,
) {
    let garbage = resident.replica.iter_mut().flat_map(Replica::take_garbage);
    queues.retire(garbage.map(Retired::Table), turned_away);
    while let Some(output) = resident.replica.as_mut().and_then(Replica::poll_output) {
        match output {
            Output::Send(to, envelope) => {
                if let Some(link) = links.to(to.server) {
                    link.push((shard_id, resident.rank), &envelope);
                }
            }
            Output::Save(save) => {
                resident.unflushed = Some(save.number);
                saves.push((slot, save));
            }
            Output::SaveSnapshot(snapshot) => {
                resident.is_saving_snapshot = true;
                drop(queues.snapshots.send((slot, snapshot)));
            }
            Output::Answer(ticket, answer) => {
                match answer {
                    Answer::Refused(Refusal::Overloaded) => turned_away.add(Bound::Waiting, 1),
                    Answer::Refused(Refusal::NoRoom) => turned_away.add(Bound::Room, 1),
                    _ => {}
                }
                drop(resident.waiting.remove(&ticket).map(|sender| sender.send(answer)));
            }
        }
    }
}
