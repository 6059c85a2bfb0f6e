//! Where the replicas' outputs go: to the cores, the links, the disk's threads and the callers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Sender, SyncSender};
use std::time::Duration;

use oncue_store::link::{Departure, Parcel};
use oncue_store::wire::NO_RANK;
use oncue_store::{Answer, Epoch, Refusal, Replica, Save, Snapshot, Surroundings, Table, Time};

use super::answers::{Ushers, Waiter};
use super::inbox::Farewell;
use super::reclaimer::Reclaimer;
use super::shared::Shared;
use super::slot::Slot;
use super::turned_away::Bound;
use super::workers::{Retired, SnapshotWork};

const STATUS_INTERVAL: Duration = Duration::from_millis(50);

/// An engine's ends of the queues to the workers. Each replica bounds what it puts in.
#[derive(Clone)]
pub(super) struct Queues {
    pub(super) saves: Sender<Vec<(usize, Save)>>,
    pub(super) snapshots: Sender<SnapshotWork>,
    pub(super) retired: SyncSender<Retired>,
}

/// What has been published of one replica.
struct Published {
    slot: Arc<Slot>,
    /// The position and the lineage of its view.
    shown: Option<(u64, (Epoch, u32))>,
    copies: u64,
    status_at: Time,
}

pub(super) struct Outlets {
    pub(super) shared: Arc<Shared>,
    pub(super) queues: Queues,
    /// For each replica that is leaving, what to drop once the disk has finished its work.
    pub(super) farewells: BTreeMap<usize, Farewell>,
    pub(super) ushers: Ushers,
    published: BTreeMap<usize, Published>,
    pub(super) reclaimer: Reclaimer,
    /// The saves of one turn go to the disk together.
    saves: Vec<(usize, Save)>,
}

impl Outlets {
    pub(super) fn new(shared: Arc<Shared>, queues: Queues) -> Self {
        let (farewells, published, saves, ushers) = Default::default();
        let reclaimer = Reclaimer::new(Arc::clone(&shared), queues.retired.clone());
        Self { shared, queues, farewells, reclaimer, published, saves, ushers }
    }

    /// Leaves envelopes for the links, and asks for their turn even if there are none.
    pub(super) fn send(&self, parcel: Parcel<Departure>) {
        let Shared { links, turned_away, driver, .. } = &*self.shared;
        match parcel.len() {
            0 => {}
            _ if links.outgoing.has_room() => links.outgoing.push(parcel),
            count => turned_away.add(Bound::Link, count as u64),
        }
        driver.notify(self.shared.links_machine());
    }

    pub(super) fn send_saves(&mut self) {
        if !self.saves.is_empty() {
            drop(self.queues.saves.send(std::mem::take(&mut self.saves)));
        }
    }
}

impl Surroundings for Outlets {
    type Waiter = Waiter;

    fn publish(&mut self, index: usize, replica: Option<&Replica>, now: Time) {
        let published = self.published.entry(index).or_insert_with(|| Published {
            slot: self.shared.slot(index),
            shown: None,
            copies: 0,
            status_at: Time::ZERO,
        });
        let slot = &published.slot;
        let room_bytes = replica.and_then(Replica::room_in_line_bytes).unwrap_or(usize::MAX);
        if slot.room_in_line_bytes.load(Ordering::Relaxed) != room_bytes {
            slot.room_in_line_bytes.store(room_bytes, Ordering::Relaxed);
        }
        let Some(replica) = replica else {
            slot.readable_until_ns.store(0, Ordering::Release);
            slot.leader.store(NO_RANK, Ordering::Relaxed);
            slot.status.store(None);
            slot.feed.store(None);
            return self.reclaimer.replace(&slot.view, None);
        };
        if slot.feed.load().as_ref().map(Arc::as_ptr) != replica.feed().map(Arc::as_ptr) {
            slot.feed.store(replica.feed().cloned());
        }
        let shown = Some((replica.progress().position, replica.lineage()));
        if published.shown != shown
            && let Some(view) = replica.view()
        {
            published.shown = shown;
            self.reclaimer.replace(&slot.view, Some(view));
        } else if published.shown == shown
            && published.copies != replica.copies()
            && let Some(view) = slot.view.load().as_ref().and_then(|it| replica.with_copies(it))
        {
            self.reclaimer.replace(&slot.view, Some(view));
        }
        published.copies = replica.copies();
        slot.leader.store(replica.leader().map_or(NO_RANK, |rank| rank as u8), Ordering::Relaxed);
        let is_outdated = |status: &Arc<oncue_store::Status>| {
            !status.ready || status.roster.version != replica.roster().version
        };
        if now >= published.status_at || slot.status.load().as_ref().is_some_and(is_outdated) {
            published.status_at = now + STATUS_INTERVAL;
            let status = replica.status(now);
            slot.commits.note(&status, now);
            // A store visits every thread that has ever loaded one.
            if slot.status.load().as_deref() != Some(&status) {
                slot.lapse.note(&status, oncue::now());
                slot.status.store(Some(Arc::new(status)));
            }
        }
        let until = if slot.awaits_founded_map() { Time::ZERO } else { replica.readable_until() };
        slot.readable_until_ns.store(until.as_nanos() as u64, Ordering::Release);
    }

    fn save(&mut self, slot: usize, save: Save) {
if let Some(e) = save.entries.last() { crate::tr::ev("sv", self.shared.slot(slot).id, e.index, save.entries.len() as u64); } // TR
        self.saves.push((slot, save));
    }

    fn save_snapshot(&mut self, slot: usize, snapshot: Box<Snapshot>) {
        self.shared.slot(slot).is_saving_snapshot.store(true, Ordering::Relaxed);
        drop(self.queues.snapshots.send(SnapshotWork::Save(slot, snapshot)));
    }

    fn answer(&mut self, answers: impl Iterator<Item = (Waiter, Answer)>) {
        self.ushers.send_all(answers.inspect(|(_, answer)| {
            let bound = match answer {
                Answer::Refused(Refusal::Overloaded) => Bound::Waiting,
                Answer::Refused(Refusal::NoRoom | Refusal::NoMemory) => Bound::Room,
                Answer::Refused(Refusal::Late) => Bound::Late,
                Answer::Refused(Refusal::Shed) => Bound::Shed,
                _ => return,
            };
            self.shared.turned_away.add(bound, 1);
        }));
    }

    fn retire(&mut self, table: Table) {
        self.reclaimer.free(Some(Retired::Table(table)));
    }

    fn note_gone(&mut self, slot: usize) {
        self.published.remove(&slot);
        self.farewells.remove(&slot);
    }
}
