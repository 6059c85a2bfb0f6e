//! What a fleet must do once its shard is well again, with whatever map the faults have left.

use std::rc::Rc;

use oncue_cache::rules::CALLS_MAX;
use oncue_cache::{ServerState, ShardMap};
use oncue_fleet::epochs;
use oncue_store::{Latest, NewEpoch, WARRANT_WAIT};
use rand::prelude::*;

use super::calls::{Fleet, Shard};
use super::machine::{Folder, Machine, Version};
use super::operator::Operator;
use super::with_fleet;
use crate::world::World;

pub(super) struct Ending<'a> {
    world: &'a mut World,
    operator: &'a mut Operator,
    random: &'a mut StdRng,
    /// The shard's servers in the world, in a random order.
    third: usize,
    pair: [usize; 2],
}

impl<'a> Ending<'a> {
    pub(super) fn new(
        world: &'a mut World,
        operator: &'a mut Operator,
        random: &'a mut StdRng,
    ) -> Self {
        let mut members = world.roster.members.map(|it| it.server as usize);
        members.shuffle(random);
        Self { world, operator, random, third: members[2], pair: [members[0], members[1]] }
    }

    fn fleet(&mut self) -> &mut Fleet {
        self.world.fleet.as_mut().unwrap()
    }

    fn outsiders(&mut self) -> impl Iterator<Item = &mut Machine> {
        self.fleet().machines.iter_mut().filter(|it| it.replica.is_none())
    }

    /// Runs the steward, and at these odds in each step a command. New machines start.
    fn run_ms(&mut self, milliseconds: u64, odds: f64, may_release: impl Fn(&Machine) -> bool) {
        for _ in 0..milliseconds / 250 {
            let Self { world, operator, random, .. } = self;
            with_fleet(world, |fleet, world| {
                operator.plan(fleet, world, None);
                if random.random_bool(odds) {
                    let count = fleet.machines.len();
                    operator.command((fleet, world), &may_release, random);
                    for machine in &mut fleet.machines[count..] {
                        machine.is_cut_off = fleet.is_home_cut_off;
                        machine.start(world.now);
                    }
                }
            });
            world.run_ms(250);
        }
    }

    /// The pair loses its third, and keeps some of the outsiders. Some machines read no more maps.
    fn split(&mut self) {
        let Self { third, pair, .. } = *self;
        let (odds, random) = (*[0.0, 0.3].choose(self.random).unwrap(), &mut *self.random);
        for machine in &mut self.world.fleet.as_mut().unwrap().machines {
            machine.lags = random.random_bool(odds);
        }
        if self.random.random() {
            self.run_ms(500, 0.8, |_| true);
        }
        self.world.network.severed.extend(pair.iter().flat_map(|&it| [(it, third), (third, it)]));
        let fleet = self.world.fleet.as_mut().unwrap();
        let odds = *[0.0, 0.0, 0.5, 1.0].choose(self.random).unwrap();
        for machine in &mut fleet.machines {
            let was_recorder = machine.folder.version.charges(&machine.entry.name);
            machine.is_cut_off = match machine.replica {
                Some(server) => server != third,
                None => self.random.random_bool(if was_recorder { odds } else { odds / 10.0 }),
            };
        }
        let records = |it: &&mut Machine| it.folder.version.charges(&it.entry.name);
        if let Some(recorder) = fleet.machines.iter_mut().filter(records).choose(self.random) {
            recorder.is_cut_off = true;
        }
        fleet.is_home_cut_off = self.random.random_bool(0.4);
    }

    fn serves(&self, server: usize) -> bool {
        self.world.servers[server].readable_view(self.world.now).is_some()
    }

    /// The pair saves writes alone, and comes back on copies of its disks from before. Nobody
    /// releases a machine that knows of those writes. Returns whether some machine did know.
    /// With `sets_back`, the map goes back too.
    pub(super) fn put_old_disks_back(mut self, sets_back: bool) -> bool {
        let Self { third, pair, .. } = self;
        self.world.clients.writing = true;
        let first = Rc::clone(&self.fleet().home);
        let first_folders =
            Vec::from_iter(self.fleet().machines.iter().map(|it| it.folder.clone()));
        if sets_back {
            self.change_recorders_unseen();
        }
        self.split();
        let copies = pair.map(|it| self.world.servers[it].disk.clone());
        let logs = [third, pair[0], pair[1]].map(|it| self.world.status(it).unwrap().last_index);
        // Messages that were on their way still reach the third.
        let kept = logs.into_iter().max().unwrap() + 20;
        self.run_ms(1_000, 0.1, |_| false);
        let has_saved = pair.iter().all(|&it| self.world.status(it).unwrap().applied > kept);
        // A record may lack the writes of the last warrant.
        self.run_ms(WARRANT_WAIT.as_millis() as u64, 0.1, |_| false);
        let has_served = pair.iter().all(|&it| self.serves(it));
        (self.world.clients.writing, self.world.clients.reading) = (false, false);
        (self.world.rules, self.world.copies) = (None, crate::copies::Copies::new(0, 0, true));
        let knows = |it: &Machine| {
            let (version, records) = (&it.folder.version, &it.folder.records);
            let record = records.of_shard(version.shard_id, version.latest(), false);
            record.committed.is_some_and(|it| it.epoch == version.latest().epoch && it.index > kept)
        };
        pair.into_iter().zip(copies).for_each(|(it, copy)| self.world.swap_disk(it, copy));
        let is_power_cut = self.random.random_bool(0.3);
        self.outsiders().filter(|it| knows(it) || is_power_cut).for_each(Machine::power_off);
        if sets_back && !self.set_map_back(first, first_folders, knows) {
            return false;
        }
        let fleet = self.world.fleet.as_mut().unwrap();
        let is_witness = |it: &Machine| {
            knows(it)
                && it.replica.is_none()
                && fleet.home.entry(&it.entry.name).is_some_and(|it| !it.is_released())
        };
        if !(has_saved && has_served && fleet.machines.iter().any(is_witness)) {
            return false;
        }
        let (now, odds) = (self.world.now, *[0.0, 0.3].choose(self.random).unwrap());
        self.world.network.severed.clear();
        fleet.is_home_cut_off = false;
        for machine in &mut fleet.machines {
            (machine.is_cut_off, machine.lags) = (false, false);
            if machine.replica.is_none() && (!knows(machine) || self.random.random_bool(odds)) {
                machine.start(now);
            }
        }
        self.run_ms(1_000, 0.3, |it| !knows(it) && it.replica.is_none());
        self.world.swap_disk(third, self.world.servers[third].disk.clone());
        [third, pair[0], pair[1]].into_iter().for_each(|it| self.world.start(it));
        for step in 0..12 {
            if step == 9 {
                self.outsiders().for_each(|it| it.start(now));
            }
            self.run_ms(250, 0.1, |it| !knows(it) && it.replica.is_none());
            assert!(
                pair.iter().all(|&it| !self.serves(it)),
                "old disks serve, and nobody was released"
            );
        }
        true
    }

    /// A recorder goes down with its handover, and the others change.
    fn change_recorders_unseen(&mut self) {
        let (fleet, random) = (self.world.fleet.as_mut().unwrap(), &mut *self.random);
        let records =
            |it: &&mut Machine| it.replica.is_none() && fleet.home.charges(&it.entry.name);
        let down = fleet.machines.iter_mut().filter(records).choose(random).map(|it| {
            it.power_off();
            it.id
        });
        self.run_ms(1_500, 0.5, |it| it.replica.is_none() && Some(it.id) != down);
    }

    /// The shard's machines get their `first` map and `folders` again, from files of their own or
    /// since that map has overtaken the later ones. Returns whether any machine can tell.
    fn set_map_back(
        &mut self,
        first: Rc<Version>,
        folders: Vec<Folder>,
        knows: impl Fn(&Machine) -> bool,
    ) -> bool {
        let (fleet, overtakes) = (self.world.fleet.as_mut().unwrap(), self.random.random_bool(0.5));
        let is_unreleased = |version: &Version, it: &Machine| {
            version.entry(&it.entry.name).is_some_and(|it| !it.is_released())
        };
        // In a large fleet, a steward speaks for the others.
        let is_called =
            |it: &Machine| first.charges(&it.entry.name) || first.map.servers.len() <= CALLS_MAX;
        let can_tell = |it: &Machine| {
            let has_seen_both = folders[..].iter().zip(&fleet.machines).any(|(folder, own)| {
                own.id == it.id
                    && folder.version.panel == first.panel
                    && it.folder.version.panel != first.panel
            });
            it.replica.is_none()
                && !knows(it)
                && is_unreleased(&first, it)
                && is_called(it)
                && (has_seen_both || !overtakes)
        };
        let is_fair = first.panel.is_some()
            && first.panel != fleet.home.panel
            && fleet.machines.iter().any(can_tell);
        if overtakes {
            let map = ShardMap { version: fleet.home.map.version + 1, ..first.map.clone() };
            fleet.home = Version::new(map, first.shard);
        }
        let members = fleet.machines.iter_mut().zip(folders).filter(|it| it.0.replica.is_some());
        for (machine, folder) in members {
            (machine.process, machine.folder) = (None, folder);
            machine.own_file = (!overtakes).then(|| Rc::clone(&first));
        }
        is_fair
    }

    /// An operator trusts the third, beside stand-ins for the pair, which runs on. Returns whether
    /// the command let them.
    pub(super) fn overrule(mut self) -> bool {
        let Self { third, pair, .. } = self;
        self.split();
        self.fleet().has_stand_ins = true;
        self.run_ms(2_000, 0.1, |_| false);
        let fleet = self.world.fleet.as_mut().unwrap();
        // An operator makes sure that a machine is off before releasing it.
        let is_released =
            |it: &Machine| fleet.home.entry(&it.entry.name).is_none_or(|it| it.is_released());
        for machine in
            fleet.machines.iter_mut().filter(|it| it.replica.is_none() && is_released(it))
        {
            machine.power_off();
        }
        let has_quorum = |it: &Machine| it.folder.version.map.has_recorder_quorum();
        let mut holders = fleet.machines.iter().filter(|it| it.replica.is_some());
        if !holders.all(has_quorum) || !fleet.home.map.has_recorder_quorum() {
            return false;
        }
        if !self.may_trust() {
            self.outsiders().for_each(|it| it.is_cut_off = false);
            if !self.may_trust() {
                return false;
            }
        }
        let status = self.world.status(third).unwrap();
        let (epoch, seen) = (status.latest_epoch.next(0).unwrap(), status.log_end());
        while self
            .world
            .replica(third)
            .await_epoch(NewEpoch { epoch, roster: None, seen })
            .is_pending()
        {
            self.world.run_ms(10);
        }
        for process in self.outsiders().filter(|it| !it.is_cut_off).flat_map(|it| &mut it.process) {
            process.vouching.take_epoch(process.version.shard_id, epoch);
        }
        self.world.replica(third).hear_of(Latest { epoch, ..Latest::default() });
        self.world.run_ms(WARRANT_WAIT.as_millis() as u64);
        let (now, fleet) = (self.world.now, self.world.fleet.as_mut().unwrap());
        // One of those that were told loses its disk, and comes back beside the pair, with its map.
        let beside = fleet.machines.iter().find(|it| it.replica == Some(pair[0])).unwrap();
        let version = Rc::clone(&beside.folder.version);
        let told = fleet.machines.iter_mut().filter(|it| it.process.is_some() && !it.is_cut_off);
        let recorders = told.filter(|it| it.replica.is_none() && version.charges(&it.entry.name));
        if let Some(machine) = recorders.choose(self.random) {
            (machine.process, machine.folder, machine.is_cut_off) =
                (None, Folder::empty(version), true);
            machine.start(now);
        }
        for _ in 0..20 {
            assert!(
                pair.iter().all(|&it| !self.serves(it)),
                "the pair serves although it is overruled"
            );
            self.world.run_ms(100);
        }
        true
    }

    /// What the product's command says of a survey from beside the third.
    fn may_trust(&mut self) -> bool {
        let third = self.third;
        with_fleet(self.world, |fleet, world| {
            let shard = &Shard { servers: &mut world.servers, now: world.now };
            let (map, survey) = (&fleet.home.map, fleet.survey(shard, false));
            let chosen = &fleet.machines.iter().find(|it| it.replica == Some(third)).unwrap().entry;
            epochs::choose(map, &survey, (&map.caches[0].name, 0), &chosen.name).is_ok()
        })
    }

    /// The power fails just after a command, or some time after an outsider has died and repair has
    /// given it up. Every disk is sound, so the shard must serve.
    pub(super) fn cut_power(mut self) {
        self.run_ms(1_000, 0.0, |_| false);
        let mut dead = None;
        if self.random.random() {
            let Self { world, operator, random, .. } = &mut self;
            with_fleet(world, |fleet, world| operator.command((fleet, world), |_| true, random));
        } else if let Some(machine) = self
            .world
            .fleet
            .as_mut()
            .unwrap()
            .machines
            .iter_mut()
            .filter(|it| it.replica.is_none())
            .choose(self.random)
        {
            machine.power_off();
            let name = machine.entry.name.clone();
            self.run_ms(1_500, 0.0, |_| false);
            self.world.run_ms(500);
            let home = &self.fleet().home;
            let is_gone = home.entry(&name).is_some_and(|it| it.state == ServerState::Gone);
            let has_successor = home.map.servers.iter().any(|it| home.charges(&it.name));
            dead = (is_gone && has_successor && home.map.has_format_13()).then_some(name);
        }
        let members = [self.third, self.pair[0], self.pair[1]];
        members
            .into_iter()
            .for_each(|it| self.world.swap_disk(it, self.world.servers[it].disk.clone()));
        let now = self.world.now;
        for machine in self.outsiders() {
            machine.power_off();
            if dead.as_ref() != Some(&machine.entry.name) {
                machine.start(now);
            }
        }
        members.into_iter().for_each(|it| self.world.start(it));
        self.world.clients.writing = true;
        self.world.check();
    }
}
