//! One replica's host: its clock, its disk, and the work that it has not done yet.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use oncue_store::{
    Change, Delays, Epoch, HostClocks, Latest, Limits, Member, Move, Output, Receipts, Replica,
    Roster, Save, Settings, Snapshot, Table, Time, View, WarrantNeed, decode, encode,
};
use rand::prelude::*;

use crate::disk::Disk;
use crate::network::{CLIENTS, Network, Packet};
use crate::rules::Ledger;

/// Small, so that every run compacts its logs and sends snapshots.
const LIMITS: Limits = Limits {
    log_tail_bytes: 2_000,
    log_for_absent_bytes: 10_000,
    log_on_disk_bytes: 30_000,
    clients: 64,
    changes: 1 << 14,
    rivals: 1 << 14,
    waiting: 64,
    waiting_bytes: 1 << 20,
    is_volatile: false,
};

/// What the shard map says of the shard.
pub(crate) type Map = (Roster, Option<Move>);

pub(crate) struct Process {
    pub(crate) replica: Replica,
    pub(crate) receipts: Receipts,
    /// Each with the time of its arrival.
    inbox: VecDeque<(Packet, Time)>,
    unflushed: VecDeque<Save>,
    unsaved_snapshot: Option<Box<Snapshot>>,
}

pub(crate) struct Server {
    pub(crate) rank: usize,
    pub(crate) replicas: usize,
    /// Its `server` is the index in the world.
    pub(crate) member: Member,
    pub(crate) map: Map,
    /// The one that its map names.
    pub(crate) epoch: Epoch,
    /// Likewise.
    pub(crate) format: u32,
    /// The latest that an operator has handed to the server, and that it has saved.
    pub(crate) handed_epoch: Epoch,
    pub(crate) warrant_need: WarrantNeed,
    /// The server that its map has written off.
    pub(crate) written_off: Option<u32>,
    /// The next start can prove that the disk is as the last process left it.
    pub(crate) has_proof: bool,
    pub(crate) process: Option<Process>,
    pub(crate) disk: Disk,
    pub(crate) ledger: Ledger,
    pub(crate) clock_offset: Duration,
    /// A start without a proof follows a reboot, which gives the monotonic clock a new origin.
    pub(crate) boot: u64,
    /// How many processes it has had.
    pub(crate) starts: u64,
    /// The wall clock is this far ahead of the world's.
    pub(crate) wall_offset: Duration,
    /// If not, its replica saves no dates.
    pub(crate) tells_clocks: bool,
    pub(crate) paused_until: Time,
    pub(crate) disk_hangs_until: Time,
    /// How long each flush takes, if the disk is slow. It covers the saves that came before it.
    pub(crate) flush_time: Option<Time>,
    pub(crate) saves_in_flush: usize,
    /// The chance that a save is flushed in a step in which it could be.
    pub(crate) flush_odds: f64,
    /// How many of its steps have left a save unflushed.
    pub(crate) steps_unflushed: u64,
    pub(crate) fails_snapshots: bool,
    /// Another of its shards starts a snapshot to this server just before each time it advances.
    pub(crate) rival_snapshot_to: Option<u32>,
    /// The least that it takes to write a snapshot, and when the last will be written.
    pub(crate) snapshot_save_time: Duration,
    pub(crate) snapshot_saved_at: Time,
    pub(crate) snapshots_installed: u64,
    /// When it read, as leader, each attempt that has a flush but no `FlushWait`. By ticket.
    pub(crate) plain_flushes_read_at: BTreeMap<u64, Time>,
    /// As in the [`Limits`] of its next start.
    pub(crate) changes_max: u32,
    /// If set, its shard is volatile.
    pub(crate) quota_bytes: Option<u64>,
}

impl Server {
    pub(crate) fn new(rank: usize, replicas: usize) -> Self {
        let (disk, clock_offset, paused_until, disk_hangs_until) = Default::default();
        let roster = Roster::founding(0..replicas as u32);
        Self {
            rank,
            replicas,
            member: roster.members[rank],
            map: (roster, None),
            epoch: Epoch::default(),
            format: 13,
            handed_epoch: Epoch::default(),
            warrant_need: WarrantNeed::default(),
            written_off: None,
            has_proof: false,
            process: None,
            disk,
            ledger: Ledger::default(),
            clock_offset,
            boot: 0,
            starts: 0,
            // No two machines' wall clocks agree.
            wall_offset: Duration::from_secs(1_800_000_000 + 977 * rank as u64),
            tells_clocks: true,
            paused_until,
            disk_hangs_until,
            flush_time: None,
            saves_in_flush: 0,
            flush_odds: 0.7,
            steps_unflushed: 0,
            fails_snapshots: false,
            rival_snapshot_to: None,
            snapshot_save_time: Duration::ZERO,
            snapshot_saved_at: Time::ZERO,
            snapshots_installed: 0,
            plain_flushes_read_at: BTreeMap::new(),
            changes_max: LIMITS.changes,
            quota_bytes: None,
        }
    }

    /// The server that the map's move is to.
    pub(crate) fn newcomer(rank: usize, map: Map) -> Self {
        Self { member: map.1.unwrap().to, map, ..Self::new(rank, 3) }
    }

    pub(crate) fn take_map(&mut self, map: Map) {
        self.map = map;
        if let Some(Process { replica, .. }) = &mut self.process {
            replica.set_format(self.format);
            replica.handle_map(map.0, map.1);
            replica.handle_epoch(self.epoch);
            replica.set_written_off(self.written_off);
        }
    }

    pub(crate) fn need_warrants(&mut self, need: WarrantNeed) {
        self.warrant_need = need;
        self.process.iter_mut().for_each(|it| it.replica.set_warrant_need(need));
    }

    pub(crate) fn start(&mut self, now: Time, random: &mut StdRng) {
        self.starts += 1;
        let boot = random.random_range(0..1 << 40);
        if !self.has_proof {
            (self.boot, self.clock_offset) = (boot, Duration::from_micros(boot));
        }
        let mut table = Table::new(random.random());
        (0..crate::clients::KEYS).for_each(|key| table.insert(&[key as u8], b"").unwrap());
        let settings = self.settings(self.quota_bytes.map_or(table, |_| Table::new(1)));
        if !std::mem::take(&mut self.has_proof) {
            self.disk.lose_proof();
        }
        let mut replica =
            Replica::new(self.disk.recover(settings), random.random(), now + self.clock_offset);
        replica.set_quota(self.quota_bytes.unwrap_or(u64::MAX));
        replica.set_warrant_need(self.warrant_need);
        replica.hear_of(Latest { epoch: self.handed_epoch, ..Latest::default() });
        let (inbox, unflushed) = Default::default();
        let receipts = Receipts::new(boot);
        self.process =
            Some(Process { replica, receipts, inbox, unflushed, unsaved_snapshot: None });
        self.tell_clocks(now);
        self.take_map(self.map);
    }

    pub(crate) fn settings(&self, initial: Table) -> Settings {
        let Self { rank, replicas, member, .. } = *self;
        let (is_volatile, changes) = (self.quota_bytes.is_some(), self.changes_max);
        let limits = Limits { is_volatile, changes, rivals: changes, ..LIMITS };
        Settings { rank, replicas, member, roster: self.map.0, initial, limits }
    }

    pub(crate) fn clocks(&self, now: Time) -> HostClocks {
        let (monotonic, wall) = (now + self.clock_offset, now + self.wall_offset);
        HostClocks { boot: self.boot, monotonic, wall }
    }

    pub(crate) fn jump_wall_clock(&mut self, by_ms: i64, now: Time) {
        let offset_ms = (self.wall_offset.as_millis() as u64).saturating_add_signed(by_ms);
        self.wall_offset = Duration::from_millis(offset_ms);
        self.tell_clocks(now);
    }

    fn tell_clocks(&mut self, now: Time) {
        let clocks = self.clocks(now);
        if let Some(process) = self.process.as_mut().filter(|_| self.tells_clocks) {
            process.replica.handle_host_clocks(clocks);
        }
    }

    /// Whether it has changed a promise besides the end of its log, and has yet to flush that.
    pub(crate) fn is_promising(&self) -> bool {
        let mut unflushed = self.process.iter().flat_map(|it| &it.unflushed);
        unflushed.any(|it| it.entries.is_empty() && Some(it.promises) != self.disk.promises)
    }

    /// The file is in place, and the replica has yet to hear of that. A crash must follow.
    pub(crate) fn finish_snapshot_unnoticed(&mut self) {
        if let Some(snapshot) = self.process.as_mut().and_then(|it| it.unsaved_snapshot.take()) {
            self.disk.save_snapshot(*snapshot, &mut self.ledger);
        }
    }

    /// A power cut. Some of what was written may have reached the disk unannounced.
    pub(crate) fn crash(&mut self, random: &mut StdRng) {
        let Some(process) = self.process.take() else { return };
        self.saves_in_flush = 0;
        let reached = random.random_range(0..=process.unflushed.len());
        process
            .unflushed
            .into_iter()
            .take(reached)
            .for_each(|save| self.disk.flush(save, &mut self.ledger));
        if let Some(snapshot) =
            process.unsaved_snapshot.filter(|_| random.random() && !self.fails_snapshots)
        {
            self.disk.save_snapshot(*snapshot, &mut self.ledger);
        }
    }

    pub(crate) fn deliver(&mut self, packet: Packet, now: Time) {
        self.process.iter_mut().for_each(|process| process.inbox.push_back((packet.clone(), now)));
    }

    /// The view that a read would be answered from. A paused server answers too: that only makes it
    /// staler.
    pub(crate) fn readable_view(&self, now: Time) -> Option<View> {
        let replica = &self.process.as_ref()?.replica;
        replica.view().filter(|_| now + self.clock_offset < replica.readable_until())
    }

    pub(crate) fn step(&mut self, now: Time, network: &mut Network, random: &mut StdRng) {
        let Some(process) = self.process.as_mut().filter(|_| now >= self.paused_until) else {
            return;
        };
        let (replica, clock) = (&mut process.replica, now + self.clock_offset);
        let mut stirred = !process.inbox.is_empty();
        for (packet, arrived_at) in process.inbox.drain(..) {
            if let Packet::Attempt {
                ticket, attempt: (request, Delays { flush: None, .. }), ..
            } = &packet
                && request.writes.iter().any(|it| matches!(it.change, Change::FlushAll(_)))
                && replica.status(clock).leads
            {
                self.plain_flushes_read_at.insert(*ticket, now);
            }
            hand_over(packet, replica, arrived_at + self.clock_offset, clock);
        }
        let is_flush_due = self.saves_in_flush == 0 && !process.unflushed.is_empty();
        if let Some(time) = self.flush_time.filter(|_| is_flush_due) {
            self.saves_in_flush = process.unflushed.len();
            self.disk_hangs_until = self.disk_hangs_until.max(now + time);
        }
        let disk_works = now >= self.disk_hangs_until;
        while (self.flush_time.is_none() || self.saves_in_flush > 0)
            && let Some(save) = process
                .unflushed
                .pop_front_if(|_| disk_works && random.random_bool(self.flush_odds))
        {
            self.saves_in_flush = self.saves_in_flush.saturating_sub(1);
            replica.handle_saved(save.number, clock);
            self.snapshots_installed += u64::from(save.clear && save.number > 1);
            self.disk.flush(save, &mut self.ledger);
            stirred = true;
        }
        self.steps_unflushed += u64::from(!process.unflushed.is_empty());
        let is_written = disk_works && now >= self.snapshot_saved_at;
        if let Some(snapshot) =
            process.unsaved_snapshot.take_if(|_| is_written && random.random_bool(0.05))
        {
            let saved = !random.random_bool(network.harm) && !self.fails_snapshots;
            if saved {
                self.disk.save_snapshot(*snapshot, &mut self.ledger);
            }
            replica.handle_snapshot_saved(saved, clock);
            stirred = true;
        }
        if stirred || clock >= replica.wake_at() {
            // Twice the step of its clock, or any third log that came a step later would be late.
            replica.set_flush_time(self.flush_time.unwrap_or(Duration::from_millis(2)));
            replica.replicate(clock);
            self.rival_snapshot_to.iter().for_each(|&to| replica.defer_snapshots_to(&[to]));
            replica.advance(clock);
            self.rival_snapshot_to.iter().for_each(|_| replica.defer_snapshots_to(&[]));
            assert!(replica.wake_at() > clock, "the host would spin");
        }
        self.pass_on_outputs(now, network, random);
    }

    fn pass_on_outputs(&mut self, now: Time, network: &mut Network, random: &mut StdRng) {
        let process = self.process.as_mut().expect("it has just taken a step");
        while let Some(output) = process.replica.poll_output() {
            let from = self.rank;
            match output {
                Output::Send(to, envelope) => {
                    let is_backed = self.quota_bytes.is_some()
                        || envelope.is_backed_by(&self.disk.promises.unwrap_or_default());
                    assert!(is_backed, "this left before its flush: {envelope:?}");
                    let (to, bytes) = (to.server as usize, encode(&envelope));
                    let now = network.pace(to, &envelope, bytes.len(), now);
                    let packet = Packet::Envelope { from, to, bytes };
                    if !network.severed.contains(&(self.member.server as usize, to)) {
                        // `cut` is only used where a server's index is its rank.
                        network.send(from, to % 3, packet, now, random);
                    }
                }
                Output::Answer(ticket, answer) => {
                    network.send(from, CLIENTS, Packet::Answer { ticket, answer }, now, random);
                }
                Output::Save(save) => process.unflushed.push_back(save),
                Output::SaveSnapshot(snapshot) => {
                    self.snapshot_saved_at = now + self.snapshot_save_time;
                    assert!(process.unsaved_snapshot.replace(snapshot).is_none())
                }
            }
        }
    }
}

fn hand_over(packet: Packet, replica: &mut Replica, arrived_at: Time, clock: Time) {
    match packet {
        Packet::Envelope { from, bytes, .. } => {
            replica.handle_envelope(from, decode(&bytes).unwrap(), arrived_at, clock)
        }
        Packet::Write { ticket, request, time } => {
            replica.handle_write(ticket, request, arrived_at + time, clock)
        }
        Packet::Attempt { ticket, attempt, header, time } => {
            let is_turned_away = header.is_some_and(|(known, seen)| {
                replica.hear_writer(known);
                replica.turns_away(ticket, known, [seen; 2])
            });
            if !is_turned_away {
                replica.handle_attempt(ticket, attempt, arrived_at + time, clock)
            }
        }
        Packet::Barrier { ticket } => replica.handle_barrier(ticket, clock),
        Packet::Answer { .. } => unreachable!("answers go to clients"),
    }
}
