//! The calls among a fleet's machines: recorders' rounds, questions for warrants, and roll calls.

use std::rc::Rc;
use std::time::Duration;

use oncue_cache::ServerEntry;
use oncue_cache::rules::{CALLS_MAX, Completeness, CopyStatus, Report, ShardRecord, agrees};
use oncue_store::{Checkpoint, Latest, Member, Problem, Roster, Status, Time, Withheld};

use super::machine::{Machine, Version};
use crate::server::Server;

/// Both are shorter than they ship, or the shard would hardly serve between two faults.
const ROUND_MS: u128 = 100;
const STEWARD_WAIT: Duration = Duration::from_millis(40);

pub(crate) struct Fleet {
    pub(super) machines: Vec<Machine>,
    /// By server of the world, its machine's id.
    pub(super) hosts: Vec<u32>,
    /// The latest map.
    pub(super) home: Rc<Version>,
    /// The side of a partition that has that map, and the steward.
    pub(super) is_home_cut_off: bool,
    /// Machines with empty disks answer in the place of the replicas that are cut off.
    pub(super) has_stand_ins: bool,
    pub(super) warrants: u64,
}

/// The world's servers, at one moment.
pub(super) struct Shard<'a> {
    pub(super) servers: &'a mut [Server],
    pub(super) now: Time,
}

impl Fleet {
    /// Comes before the servers' step, so that a replica is in doubt from its start.
    pub(crate) fn step(&mut self, servers: &mut [Server], now: Time) {
        let shard = &mut Shard { servers, now };
        for index in 0..self.machines.len() {
            self.follow_replica(index, shard);
            let is_due = (now.as_millis() + 37 * index as u128).is_multiple_of(ROUND_MS);
            if is_due && self.is_awake(index, shard) {
                self.machines[index].save();
                self.read_map(index, shard);
                self.make_round(index, shard);
                self.ask_for_warrant(index, shard);
                self.call_roll(index, shard);
            }
            let machine = &self.machines[index];
            if let Some((process, server)) = machine.process.as_ref().zip(machine.replica) {
                let replica = &mut shard.servers[server].process.as_mut().unwrap().replica;
                replica.set_map_in_doubt(!process.may_recover);
                replica.set_witnesses_awaited(!process.is_cleared);
            }
        }
    }

    fn follow_replica(&mut self, index: usize, shard: &mut Shard) {
        let machine = &mut self.machines[index];
        let Some(server) = machine.replica.map(|it| &mut shard.servers[it]) else { return };
        let life = (server.boot, server.starts);
        if server.process.is_none() {
            machine.process = None;
        } else if life != machine.life || machine.process.is_none() {
            machine.process = None;
            if std::mem::replace(&mut machine.life, life).0 != life.0 {
                machine.power_off();
            }
            machine.start(shard.now);
            server.need_warrants(machine.folder.version.map.warrant_need());
        }
    }

    fn read_map(&mut self, index: usize, shard: &mut Shard) {
        let machine = &mut self.machines[index];
        let home = &Rc::clone(machine.own_file.as_ref().unwrap_or(&self.home));
        if !machine.lags
            && machine.is_cut_off == self.is_home_cut_off
            && machine.read_map(home, shard.now)
            && let Some(server) = machine.replica.map(|it| &mut shard.servers[it])
        {
            server.need_warrants(home.map.warrant_need());
            if home.shard.0.version >= server.map.0.version {
                server.take_map(home.shard);
            }
        }
    }

    pub(super) fn index_of(&self, server: &ServerEntry) -> usize {
        self.machines.iter().position(|it| it.entry.name == server.name).unwrap()
    }

    pub(super) fn is_awake(&self, index: usize, shard: &Shard) -> bool {
        let machine = &self.machines[index];
        let runs = |it: &Server| {
            it.process.is_some() && it.starts == machine.life.1 && shard.now >= it.paused_until
        };
        machine.process.is_some() && machine.replica.is_none_or(|it| runs(&shard.servers[it]))
    }

    fn reaches(&self, from: usize, to: usize, shard: &Shard) -> bool {
        self.is_awake(to, shard) && self.machines[from].is_cut_off == self.machines[to].is_cut_off
    }

    fn version_of(&self, index: usize) -> Rc<Version> {
        Rc::clone(&self.machines[index].process.as_ref().unwrap().version)
    }

    pub(super) fn status(&self, index: usize, shard: &Shard) -> Option<Status> {
        let server = &shard.servers[self.machines[index].replica?];
        Some(server.process.as_ref()?.replica.status(shard.now + server.clock_offset))
    }

    /// Gives a roster of the world the ids of the machines.
    pub(super) fn translate(&self, roster: Roster) -> Roster {
        let host = |it: Member| Member { server: self.hosts[it.server as usize], ..it };
        Roster { members: roster.members.map(host), ..roster }
    }

    /// What a machine tells of the shard, and whether it is a member.
    fn record_of(&self, index: usize, shard: &Shard) -> (ShardRecord, bool) {
        let server = self.machines[index].replica.map(|it| &shard.servers[it]);
        let replica = server.and_then(|it| Some(&it.process.as_ref()?.replica));
        let own = replica
            .map(|it| Latest { roster: self.translate(it.roster()), epoch: it.latest_epoch() });
        let is_member = own.is_some_and(|it| {
            it.roster.members.iter().any(|it| it.server == self.machines[index].id)
        });
        (self.machines[index].record(own, is_member), is_member)
    }

    /// Shows a machine's replica a record. Returns its last entry, if it continues that record.
    fn show(&self, index: usize, record: ShardRecord, shard: &mut Shard) -> Option<Checkpoint> {
        let lacks_warrant =
            matches!(self.status(index, shard)?.problem, Some(Problem::Unwarranted(_)));
        let server = &mut shard.servers[self.machines[index].replica?];
        let view = server.readable_view(shard.now);
        let replica = &mut server.process.as_mut()?.replica;
        replica.hear_of(Latest { epoch: record.latest.epoch, ..Latest::default() });
        let view = view.or_else(|| replica.view().filter(|_| lacks_warrant));
        let view = view.filter(|it| record.committed.is_none_or(|at| it.continues(at, false)));
        if let Some(recorded) = record.committed.filter(|_| view.is_none()) {
            replica.hear_of_record(recorded, false);
        }
        Some(view?.checkpoint())
    }

    fn make_round(&mut self, index: usize, shard: &mut Shard) {
        let version = self.version_of(index);
        if !version.charges(&self.machines[index].entry.name) {
            return;
        }
        let id = version.shard_id;
        for holder in version.members().chain(version.newcomer()) {
            let other = self.index_of(holder);
            if other == index || !self.reaches(index, other, shard) {
                continue;
            }
            let own = self.machines[index].record(None, self.record_of(index, shard).1);
            let (server, panel) = (self.machines[other].id, self.machines[other].saved_panel());
            let logs = Vec::from_iter(self.show(other, own, shard).map(|it| (id, it)));
            let (asked, news) = (&[(id, own)], &[(id, self.record_of(other, shard).0)]);
            let process = self.machines[index].process.as_mut().unwrap();
            process.records.take(server, Default::default(), &logs);
            let entries = logs.iter().map(|it| it.0).collect();
            let report = Report { server, asked, news, entries, panel };
            process.records.tenure.iter_mut().for_each(|it| process.handovers.hear(it, &report));
            process.vouching.note_answer(server, shard.now);
            if agrees(&asked[0], news) {
                let members = version.members().map(ServerEntry::id);
                process.vouching.note_agreement((id, own.latest.epoch), server, members);
            }
        }
        let own = (id, self.record_of(index, shard).0);
        let mut others =
            version.recorders.iter().map(|&it| self.index_of(&version.map.servers[it]));
        let has_caught_up = others.any(|it| {
            self.reaches(index, it, shard)
                && self.judge(it, 0, shard) != Err(Withheld::Unsure)
                && agrees(&own, &[(id, self.record_of(it, shard).0)])
        });
        let vouching = &mut self.machines[index].process.as_mut().unwrap().vouching;
        vouching.end_round(shard.now);
        if has_caught_up {
            vouching.catch_up((id, own.1.latest.epoch));
        }
    }

    fn judge(&self, index: usize, asker: u32, shard: &Shard) -> Result<(), Withheld> {
        let (machine, known) = (&self.machines[index], self.record_of(index, shard).0.latest);
        let process = machine.process.as_ref().unwrap();
        let is_active = |it: &ServerEntry| it.state.takes_shards();
        if !process.version.entry(&machine.entry.name).is_some_and(is_active)
            || known.roster.members.iter().any(|it| it.server == machine.id)
        {
            return Err(Withheld::Unsure);
        }
        let is_complete = machine.folder.completeness == Completeness::Complete;
        process.vouching.judge(
            (process.version.shard_id, known.epoch),
            asker,
            is_complete,
            shard.now,
        )
    }

    fn ask_for_warrant(&mut self, index: usize, shard: &mut Shard) {
        let Some(status) = self.status(index, shard).filter(|it| it.wants_warrant) else { return };
        let (version, asker) = (self.version_of(index), self.machines[index].id);
        let (recorders, quorum) = version.map.warrantors()(&self.translate(status.roster));
        let mut given = 0;
        for other in recorders.into_iter().map(|it| self.index_of(it)) {
            if self.reaches(index, other, shard) {
                let gives = self.judge(other, asker, shard).is_ok();
                given += usize::from(gives || !version.map.has_recorder_quorum());
                self.show(index, self.record_of(other, shard).0, shard);
            }
        }
        if given >= quorum {
            let server = &mut shard.servers[self.machines[index].replica.unwrap()];
            server.process.as_mut().unwrap().replica.take_warrant(shard.now + server.clock_offset);
            self.warrants += 1;
        }
    }

    fn copy_status(&self, index: usize, shard: &Shard) -> CopyStatus {
        self.machines[index].copy_status(self.record_of(index, shard).0.latest)
    }

    fn call_roll(&mut self, index: usize, shard: &mut Shard) {
        let (version, machine) = (self.version_of(index), &self.machines[index]);
        let is_complete = machine.folder.completeness == Completeness::Complete;
        let process = machine.process.as_ref().unwrap();
        if is_complete && (process.may_recover || machine.replica.is_none()) {
            return;
        }
        let pending = process.roll.pending(!is_complete);
        // A steward is asked first, and its word leaves only a few to call.
        let is_relayed = pending.len() > CALLS_MAX;
        let awaits_relay = is_relayed && shard.now < process.roll_began_at + STEWARD_WAIT;
        let called = pending.iter().take(if awaits_relay { 0 } else { CALLS_MAX });
        let called = Vec::from_iter(called.map(|it| self.index_of(it)));
        let mut roll = std::mem::take(&mut self.machines[index].process.as_mut().unwrap().roll);
        roll.is_complete = is_complete;
        for other in
            (0..self.machines.len()).filter(|&it| is_relayed && self.reaches(index, it, shard))
        {
            roll.hear_of(&[self.machines[other].id], self.copy_status(other, shard));
        }
        for other in called {
            let server = self.machines[other].id;
            if self.reaches(index, other, shard) {
                let (record, is_member) = self.record_of(other, shard);
                self.show(index, record, shard);
                roll.hear(server, Some(self.copy_status(other, shard)));
                roll.hear_of_records(server, self.machines[other].recall(is_member));
            } else {
                roll.hear(server, None);
            }
        }
        let is_member = self.record_of(index, shard).1;
        let machine = &mut self.machines[index];
        let mut own = machine.recall(is_member);
        own.lost.extend(is_member.then_some(version.shard_id));
        roll.hear_of_own_records(own);
        if roll.is_unanimous()
            && !machine.is_disk_full
            && Rc::ptr_eq(&version, &machine.folder.version)
        {
            machine.folder.completeness = Completeness::Complete;
        }
        let process = machine.process.as_mut().unwrap();
        let cleared = roll.cleared(shard.now - process.roll_began_at, STEWARD_WAIT);
        process.is_cleared |= cleared.contains(version.shard_id);
        process.may_recover |=
            !process.is_by_copy && roll.recoverable(cleared).contains(version.shard_id);
        process.roll = roll;
    }
}
