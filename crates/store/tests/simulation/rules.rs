//! The rules that are asserted after every step of every server.
//!
//! A broken rule reaches a client only if further faults expose it, which may take thousands of
//! seeds. Here it shows at once.

use std::collections::{BTreeMap, BTreeSet};

use oncue_store::{Epoch, Glance, Replica, Save, Snapshot, Stamping};

use crate::disk::Disk;
use crate::server::Server;

/// What a server's disk would hold, had no fault taken anything from it.
#[derive(Default)]
pub(crate) struct Ledger {
    /// By index and term.
    entries: BTreeSet<(u64, u64)>,
    /// Those of them that the stamp does not have.
    unstamped: BTreeSet<(u64, u64)>,
    /// How many saves have had entries, and how many of those no stamp.
    pub(crate) saves_of_entries: u64,
    pub(crate) saves_unstamped: u64,
    snapshot: (Epoch, u64),
    heard_epoch: Epoch,
}

impl Ledger {
    /// Comes before `disk` has the save.
    pub(crate) fn note_save(&mut self, save: &Save, disk: &Disk) {
        self.heard_epoch = self.heard_epoch.max(save.promises.heard_epoch());
        let first = save.entries.first().map_or(u64::MAX, |it| it.index);
        let dropped = disk.entries.range(if save.clear { 0 } else { first }..);
        // What is set aside was cut off by damage.
        for (_, dropped) in dropped.filter(|_| !save.sets_aside) {
            self.entries.remove(&(dropped.index, dropped.term));
        }
        let added = save.entries.iter().map(|it| (it.index, it.term));
        if save.stamping == Stamping::Later {
            self.unstamped.extend(added.clone());
            self.saves_unstamped += 1;
        } else {
            self.unstamped.clear();
        }
        self.saves_of_entries += u64::from(!save.entries.is_empty());
        self.entries.extend(added);
    }

    pub(crate) fn note_snapshot(&mut self, snapshot: &Snapshot) {
        let beside = Save::beside_first(snapshot).promises;
        self.snapshot = self.snapshot.max((beside.epoch(), beside.last_index()));
    }

    fn has(&self, epoch: Epoch, entry: (u64, u64)) -> bool {
        (epoch, entry.0) <= self.snapshot || self.entries.contains(&entry)
    }

    fn has_stamped(&self, epoch: Epoch, entry: (u64, u64)) -> bool {
        (epoch, entry.0) <= self.snapshot
            || self.has(epoch, entry) && !self.unstamped.contains(&entry)
    }
}

/// What has happened in one epoch.
#[derive(Default)]
struct Annals {
    /// By term, the life that led it.
    leaders: BTreeMap<u64, u64>,
    /// By index, the hash of the committed log.
    hashes: BTreeMap<u64, u64>,
    /// The index and term of the last entry that anyone has applied. No later write has been
    /// acknowledged.
    committed: (u64, u64),
    /// The end of the longest log from before a later epoch committed anything.
    longest: u64,
    /// How many epochs had committed something before this one did.
    turn: Option<usize>,
    /// A server had flushed this epoch or a higher one, and a fault of its disk took that away.
    is_forgotten: bool,
}

#[derive(Default)]
pub(crate) struct Rules(BTreeMap<Epoch, Annals>);

impl Rules {
    /// Comes after a step of the server of this index.
    pub(crate) fn check(&mut self, servers: &[Server], index: usize) {
        let server = &servers[index];
        let Some(process) = &server.process else { return };
        let glance = process.replica.glance();
        let known = process.replica.latest_epoch();
        for (_, annals) in self.0.range_mut(..=server.ledger.heard_epoch).filter(|it| *it.0 > known)
        {
            annals.is_forgotten = true;
        }
        let is_superseded = self.is_superseded(glance.epoch);
        let turns = self.0.values().filter(|it| it.turn.is_some()).count();
        let annals = self.0.entry(glance.epoch).or_default();
        let is_new = glance.applied > annals.committed;
        annals.check_leader(glance);
        annals.check_entries(glance, &process.replica);
        if annals.committed.0 > 0 {
            annals.turn.get_or_insert(turns);
        }
        if server.quota_bytes.is_none() {
            annals.check_disks(glance.epoch, servers, is_new);
        } else if is_superseded {
            // A late acknowledgement may still commit what was proposed in time.
            assert!(annals.committed.0 <= annals.longest, "two epochs of a volatile shard serve");
        } else {
            annals.longest = annals.longest.max(glance.last_index);
        }
    }

    /// An epoch is over once another has begun to commit after it. One with a lower number than an
    /// earlier one may begin only if a disk has forgotten that.
    fn is_superseded(&self, epoch: Epoch) -> bool {
        let turn = self.0.get(&epoch).and_then(|it| it.turn);
        let mut served = self.0.iter().filter(|(_, it)| it.turn.is_some());
        served.any(|(other, it)| {
            turn.is_some() && it.turn > turn || *other > epoch && !it.is_forgotten
        })
    }
}

impl Annals {
    fn check_leader(&mut self, glance: Glance) {
        if let Some((term, life)) = glance.lead {
            assert!(*self.leaders.entry(term).or_insert(life) == life, "term {term} is led twice");
        }
    }

    /// Each hash covers all the entries before it, so a replica's last is enough to judge it by.
    fn check_entries(&mut self, Glance { applied, .. }: Glance, replica: &Replica) {
        for index in applied.0.min(self.committed.0 + 1)..=applied.0 {
            if let Some(hash) = replica.hash_at(index) {
                let first = *self.hashes.entry(index).or_insert(hash);
                assert!(first == hash, "two entries are committed at index {index}");
            }
        }
        self.committed = self.committed.max(applied);
    }

    /// A disk that has an entry has all the earlier ones, so the last is enough here too.
    fn check_disks(&self, epoch: Epoch, servers: &[Server], is_new: bool) {
        // An operator commits one disk's log, and gives up the others.
        let is_forced =
            self.committed.1 <= epoch.first_term() || servers.iter().any(|it| it.epoch > epoch);
        let disks = servers.iter().filter(|it| it.ledger.has(epoch, self.committed)).count();
        assert!(
            is_forced || disks > servers[0].replicas / 2,
            "entry {} is committed, and on {disks} disks",
            self.committed.0
        );
        // Later, a test may put an image in the place of one of the three, ledger and all.
        if is_new && !is_forced && disks < 3 {
            let stamps = servers.iter().filter(|it| it.ledger.has_stamped(epoch, self.committed));
            assert!(
                stamps.count() > servers[0].replicas / 2,
                "entry {} lacks stamps",
                self.committed.0
            );
        }
    }
}
