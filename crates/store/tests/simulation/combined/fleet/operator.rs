//! Who changes a fleet's map: the product's steward, and an operator with the product's edits.
//!
//! Only one shard is simulated. A volatile cache gives the other machines something to hold, and
//! its shards do at once whatever they can.

use std::rc::Rc;
use std::time::Instant;

use oncue_cache::admin::Recording;
use oncue_cache::rules::Completeness;
use oncue_cache::{Capacity, Class, ReplicaStatus, ServerEntry, ShardMap};
use oncue_fleet::steward::{Order, Planner, Survey};
use oncue_store::{Disk, Roster, decode};
use rand::prelude::*;

use super::calls::{Fleet, Shard};
use super::machine::{Machine, Version};
use crate::moves::Mover;
use crate::world::World;

/// The steward's clock runs this much faster than the world's.
const HASTE: u32 = 5;

pub(super) struct Operator {
    planner: Planner,
    began_at: Instant,
    pub(super) edits: u64,
}

fn entry(number: usize) -> ServerEntry {
    ServerEntry::new(format!("s{number}"), ([10, 0, 0, 1], 1 + number as u16).into())
}

impl Fleet {
    pub(super) fn new(world: &World, servers: usize, random: &mut StdRng) -> Self {
        let entries = Vec::from_iter((0..servers).map(entry));
        let mut map = ShardMap::spread(entries.clone(), &["simulated", "others"], servers);
        (map.cluster, map.repair_after_seconds) = ("fleet".into(), Some(2));
        map.format = Some(if random.random_bool(0.8) { 13 } else { 12 });
        let members = map.caches[0].shards[random.random_range(0..servers)].clone();
        map.caches[0].shards = vec![members.clone()].into();
        map.caches[0].epochs = vec![world.servers[0].epoch].into();
        map.caches[1].class = Class::Volatile;
        map.caches[1].epochs = vec![world.servers[0].epoch; servers].into();
        let home = Version::new(map, world.servers[0].map);
        let machine = |entry| {
            let mut machine = Machine::new(entry, Rc::clone(&home));
            machine.folder.has_lost_records = false;
            machine.start(world.now);
            machine
        };
        let mut machines = Vec::from_iter(entries.into_iter().map(machine));
        (0..3).for_each(|rank| machines[members[rank]].replica = Some(rank));
        let hosts = members.iter().map(|&it| machines[it].id).collect();
        Self { machines, hosts, home, is_home_cut_off: false, has_stand_ins: false, warrants: 0 }
    }

    /// Makes this the latest map, as its home would. Returns whether it is a sound change.
    fn publish(&mut self, mut map: ShardMap) -> bool {
        let is_made = map.check().is_ok() && map != self.home.map;
        if is_made {
            map.stamp_panel(&self.home.map);
            map.version += 1;
            self.home = Version::new(map, self.home.shard);
        }
        is_made
    }

    /// Has the map say of the shard what the `mover` has, which the other faults go by.
    pub(super) fn follow_mover(&mut self, world: &World, mover: &Mover) {
        let (shard, mut map) = (mover.map(), self.home.map.clone());
        let epoch = world.servers.iter().map(|it| it.epoch).max().unwrap();
        if (shard, epoch) == (self.home.shard, self.home.latest().epoch) {
            return;
        }
        map.record(0, 0, self.translate(shard.0));
        map.caches[0].epochs = vec![epoch].into();
        map.stamp_panel(&self.home.map);
        map.version += 1;
        self.home = Version::new(map, shard);
        for machine in &mut self.machines {
            machine.replica.take_if(|&mut it| shard.0.rules_out(world.servers[it].member));
        }
    }

    /// What a command sees from this side of a partition.
    pub(super) fn survey(&self, shard: &Shard, is_cut_off: bool) -> Survey {
        let (map, mut survey) = (&self.home.map, Survey::default());
        let is_stood_in_for = |it: &Machine| {
            self.has_stand_ins && !is_cut_off && it.is_cut_off && it.replica.is_some()
        };
        let is_heard = |&server: &usize| {
            let index = self.index_of(&map.servers[server]);
            self.is_awake(index, shard) && self.machines[index].is_cut_off == is_cut_off
                || is_stood_in_for(&self.machines[index])
        };
        for server in (0..map.servers.len()).filter(is_heard).map(|it| &map.servers[it]) {
            let (index, name) = (self.index_of(server), &server.name);
            let capacity = Capacity {
                memory_limit_bytes: 1 << 30,
                has_disk_room: !self.machines[index].is_disk_full,
                saved_map_digest: Some(self.machines[index].folder.version.digest),
                newest_format: 13,
                ..decode(&[0; 16]).unwrap()
            };
            survey.capacities.insert(name.clone(), capacity);
            let machine = &self.machines[index];
            let caught_up = machine.process.iter().flat_map(|it| it.vouching.caught_up());
            let is_complete = machine.folder.completeness == Completeness::Complete;
            let recording = Recording {
                cannot_save: machine.is_disk_full,
                sure_only_of: (!is_complete).then(|| caught_up.collect()),
                lacks_records: machine.folder.has_lost_records,
                ..Recording::default()
            };
            survey.recordings.insert(name.clone(), recording);
            let mut replica = self.describe(index, shard);
            if is_stood_in_for(machine) {
                let empty = blank(map, (0, 0), name, self.home.latest().roster);
                replica = Some(ReplicaStatus { disk: Disk::Empty, ..empty });
            }
            // That is what each replica makes of two empty disks.
            for replica in replica.iter_mut().filter(|_| self.has_stand_ins && !is_cut_off) {
                (replica.ready, replica.needs_operator) = (false, true);
            }
            survey.servers.insert(name.clone(), replica.into_iter().collect());
        }
        let cache = &map.caches[1];
        for (shard, mut servers) in cache.shards.iter().cloned().enumerate() {
            let mut roster = map.roster(cache, shard);
            if let Some((wish, entry)) = map.wish(cache, shard).zip(cache.moves.get(&shard)) {
                if !wish.is_called_off && is_heard(&entry.to) {
                    (roster.members[wish.rank], servers[wish.rank]) = (wish.to, entry.to);
                }
                roster.version += u32::from(wish.is_called_off || is_heard(&entry.to));
            }
            let (up, down): (Vec<_>, Vec<_>) = servers.into_iter().partition(is_heard);
            for server in up.iter().map(|&it| &map.servers[it].name) {
                survey.servers.get_mut(server).unwrap().push(ReplicaStatus {
                    ready: up.len() >= 2,
                    leads: up.len() >= 2 && *server == map.servers[up[0]].name,
                    unheard: down.iter().map(|&it| map.servers[it].name.clone()).collect(),
                    log_end: (1, 1),
                    ..blank(map, (1, shard), server, roster)
                });
            }
        }
        survey
    }

    fn describe(&self, index: usize, shard: &Shard) -> Option<ReplicaStatus> {
        let (status, machine) = (self.status(index, shard)?, &self.machines[index]);
        let roster = self.translate(status.roster);
        let name = |id| Some(self.machines.iter().find(|it| it.id == id)?.entry.name.clone());
        let unheard = status.unheard.iter().filter_map(|&it| name(roster.members.get(it)?.server));
        Some(ReplicaStatus {
            ready: status.ready,
            leads: status.leads,
            disk: status.disk,
            epoch: status.epoch,
            latest_epoch: status.latest_epoch,
            needs_operator: status.problem.as_ref().is_some_and(|it| it.needs_operator()),
            log_end: (status.last_term, status.last_index),
            applied: status.applied,
            is_member: roster.members.iter().any(|it| it.server == machine.id),
            unheard: unheard.collect(),
            is_filling: status.is_filling,
            ..blank(&self.home.map, (0, 0), &machine.entry.name, roster)
        })
    }
}

/// The status of a replica that has nothing.
fn blank(
    map: &ShardMap,
    (cache, shard): (usize, usize),
    server: &str,
    roster: Roster,
) -> ReplicaStatus {
    let cache = &map.caches[cache];
    ReplicaStatus {
        cache: cache.name.clone(),
        shard,
        shard_id: map.shard_id(cache, shard),
        server: server.into(),
        epoch: cache.epoch(shard),
        latest_epoch: cache.epoch(shard),
        is_map_founded: true,
        is_volatile: cache.is_volatile(),
        roster,
        is_member: true,
        ..decode(&[0; 64]).unwrap()
    }
}

impl Operator {
    pub(super) fn new() -> Self {
        Self { planner: Planner::default(), began_at: Instant::now(), edits: 0 }
    }

    /// One step of the steward. Without a `mover`, the simulated shard stays where it is.
    pub(super) fn plan(&mut self, fleet: &mut Fleet, world: &mut World, mover: Option<&mut Mover>) {
        let shard = &Shard { servers: &mut world.servers, now: world.now };
        let (survey, now) =
            (fleet.survey(shard, fleet.is_home_cut_off), self.began_at + world.now * HASTE);
        let (before, mut map) = (Rc::clone(&fleet.home), fleet.home.map.clone());
        self.planner.step(&mut map, &survey, now);
        let (then, planned) = (&before.map.caches[0], map.caches[0].clone());
        let Some(mover) = mover else {
            if then.moves.is_empty() {
                map.caches[0].moves.clear();
            }
            fleet.publish(map);
            return;
        };
        if planned.rosters != then.rosters {
            // The next step may ask for another move.
            (0..world.servers.len()).for_each(|index| mover.record(world, index));
            return fleet.follow_mover(world, mover);
        }
        fleet.publish(map.clone());
        match (then.moves.get(&0), planned.moves.get(&0)) {
            (None, Some(entry)) => {
                let index = fleet.index_of(&map.servers[entry.to]);
                let machine = &mut fleet.machines[index];
                (machine.replica, machine.process) = (Some(mover.begin(world, entry.rank)), None);
                fleet.hosts.push(machine.id);
                fleet.follow_mover(world, mover);
                // A replica is made only once the map that asks for it is saved.
                fleet.machines[index].folder.version = Rc::clone(&fleet.home);
            }
            (Some(then), Some(now)) if then != now => mover.call_off(),
            _ => {}
        }
        fleet.follow_mover(world, mover);
    }

    /// One command. It drains or replaces only a machine that it `may_release`.
    pub(super) fn command(
        &mut self,
        (fleet, world): (&mut Fleet, &mut World),
        may_release: impl Fn(&Machine) -> bool,
        random: &mut StdRng,
    ) {
        let known = fleet.home.map.servers.choose(random).unwrap().clone();
        let (new, may_release) =
            (entry(fleet.machines.len()), may_release(&fleet.machines[fleet.index_of(&known)]));
        let order = match random.random_range(0..7) {
            0 => Order::Add(vec![new.clone()]),
            1 => Order::Add(vec![ServerEntry { recorder_only: true, ..new.clone() }]),
            2 if !known.state.takes_shards() => Order::Add(vec![known]),
            3 if may_release => Order::Drain(vec![known.name]),
            4 if may_release => Order::Replace(known.name, new.clone()),
            5 if may_release => Order::Remove(known.name),
            _ => Order::Upgrade(13),
        };
        let shard = &Shard { servers: &mut world.servers, now: world.now };
        let survey = fleet.survey(shard, fleet.is_home_cut_off);
        let mut map = fleet.home.map.clone();
        let is_made = order.carry_out(&mut map, &survey).is_ok() && fleet.publish(map);
        self.edits += u64::from(is_made);
        if fleet.home.entry(&new.name).is_some() {
            fleet.machines.push(Machine::new(new, Rc::clone(&fleet.home)));
        }
    }
}
