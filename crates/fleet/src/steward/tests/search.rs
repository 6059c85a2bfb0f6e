//! Random commands, repairs and upgrades, among servers that die, return and lose their disks. The
//! commands and the steward are those that ship. Who gives a warrant is worked out here afresh.

use itertools::Itertools;
use oncue_cache::admin::Recording;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::steward::{Order, fatal_domains, shards_without_recorders};

/// A shard's id, and the names of its servers.
type Shard = (u64, Vec<String>);

/// What no map shows.
#[derive(Clone, Default)]
struct Health {
    down: BTreeSet<String>,
    /// Their replicas save nothing.
    full: BTreeSet<String>,
    /// They save no records.
    unsaving: BTreeSet<String>,
    /// The shards on which each server has caught up since it started.
    sure: BTreeSet<(String, u64)>,
}

impl Health {
    fn kill(&mut self, name: &str) {
        self.down.insert(name.into());
        self.sure.retain(|it| it.0 != name);
    }

    fn recorders(map: &ShardMap, (_, members): &Shard) -> Vec<String> {
        let all = map.recorders().into_iter().map(|it| &map.servers[it]);
        let outside = all.filter(|it| it.state.takes_shards() && !members.contains(&it.name));
        outside.map(|it| it.name.clone()).collect()
    }

    /// One round of each server that runs.
    fn catch_up(&mut self, map: &ShardMap, shards: &[Shard]) {
        let is_up = |name: &String| !self.down.contains(name);
        let active = map.servers.iter().filter(|it| it.state.takes_shards());
        let active = Vec::from_iter(active.map(|it| &it.name));
        for shard @ (id, members) in shards {
            let recorders = Self::recorders(map, shard);
            let is_gone = |it: &ServerEntry| it.state == ServerState::Gone;
            let has_gone = map.servers.iter().any(|it| is_gone(it) && members.contains(&it.name));
            let outsiders = active.iter().filter(|it| !members.contains(it)).count();
            let learners = if active.iter().all(|it| is_up(it)) && (!has_gone || outsiders > 1) {
                active.iter().copied().cloned().collect()
            } else if members.iter().all(is_up)
                || recorders.iter().any(|it| self.sure.contains(&(it.clone(), *id)))
            {
                recorders
            } else {
                continue;
            };
            self.sure.extend(learners.into_iter().filter(is_up).map(|it| (it, *id)));
        }
    }

    fn sound_replicas(&self, (_, members): &Shard) -> usize {
        members.iter().filter(|it| !self.down.contains(*it) && !self.full.contains(*it)).count()
    }

    /// The ids of the shards that serve under this map, once the recorders have had a round.
    fn serving(&self, map: &ShardMap, shards: &[Shard]) -> BTreeSet<u64> {
        let mut later = self.clone();
        later.catch_up(map, shards);
        later.serving_now(map, shards)
    }

    fn serving_now(&self, map: &ShardMap, shards: &[Shard]) -> BTreeSet<u64> {
        let is_warranted = |shard: &Shard| {
            let recorders = Self::recorders(map, shard);
            let gives = |it: &&String| {
                !self.unsaving.contains(*it) && self.sure.contains(&((*it).clone(), shard.0))
            };
            let quorum = oncue_store::warrant_quorum(recorders.len(), map.counted().count());
            !map.has_recorder_quorum() || recorders.iter().filter(gives).count() >= quorum
        };
        let serves = |it: &&Shard| match self.sound_replicas(it) {
            2 => is_warranted(it),
            count => count == 3,
        };
        shards.iter().filter(serves).map(|it| it.0).collect()
    }
}

struct Trial {
    fleet: Fleet,
    health: Health,
    random: StdRng,
    domains: u16,
    next_number: u16,
    /// It begins with how to repeat the trial.
    story: Vec<String>,
}

impl Trial {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let servers = *[3, 3, 3, 4, 4, 4, 5, 5, 6, 7, 8, 20].choose(&mut random).unwrap();
        let domains = *[3, 4, 99].choose(&mut random).unwrap();
        let mut fleet = Fleet::new(servers, domains);
        fleet.map.caches =
            ShardMap::spread(fleet.map.servers.clone(), &["a"], servers.into()).caches;
        fleet.map.repair_after_seconds = random.random_bool(0.7).then_some(3);
        fleet.map.format = Some(if random.random_bool(0.2) { 12 } else { 13 });
        if fleet.map.has_format_13() && random.random_bool(0.3) {
            fleet.map.servers.push(ServerEntry { recorder_only: true, ..server(servers, domains) });
        }
        let (health, story) = (Health::default(), vec![oncue_testing::how_to_repeat(seed)]);
        Self { fleet, health, random, domains, next_number: servers + 1, story }
    }

    /// A move is made as soon as its newcomer runs.
    fn shards(&self) -> Vec<Shard> {
        let (map, cache) = (&self.fleet.map, &self.fleet.map.caches[0]);
        let shard = |(number, servers): (usize, &oncue_cache::Replicas)| {
            let mut names = Vec::from_iter(servers.iter().map(|&it| map.servers[it].name.clone()));
            if let Some(entry) = cache.moves.get(&number).filter(|it| !it.is_called_off)
                && !self.health.down.contains(&map.servers[entry.to].name)
            {
                names[entry.rank].clone_from(&map.servers[entry.to].name);
            }
            (map.shard_id(cache, number), names)
        };
        cache.shards.iter().enumerate().map(shard).collect()
    }

    fn survey(&mut self) -> Survey {
        self.fleet.down.clone_from(&self.health.down);
        let serving = self.health.serving(&self.fleet.map, &self.shards());
        let mut survey = self.fleet.survey();
        for (name, replicas) in &mut survey.servers {
            replicas.iter_mut().for_each(|it| it.ready &= serving.contains(&it.shard_id));
            survey.capacities.get_mut(name).unwrap().has_disk_room =
                !self.health.full.contains(name);
            let sure = self.health.sure.iter().filter(|it| it.0 == *name).map(|it| it.1);
            let recording = Recording {
                cannot_save: self.health.unsaving.contains(name),
                sure_only_of: Some(sure.collect()),
                ..Recording::default()
            };
            survey.recordings.insert(name.clone(), recording);
        }
        survey
    }

    fn any_server(&mut self) -> ServerEntry {
        self.fleet.map.servers.choose(&mut self.random).unwrap().clone()
    }

    /// Mostly a new one, which has yet to be started.
    fn newcomer(&mut self) -> ServerEntry {
        if self.random.random_bool(0.25) {
            return ServerEntry { recorder_only: false, ..self.any_server() };
        }
        self.next_number += 1;
        let entry = server(self.next_number, self.domains);
        self.health.kill(&entry.name);
        entry
    }

    fn act(&mut self) {
        let name = self.any_server().name;
        let order = match self.random.random_range(0..20) {
            0..2 => Order::Add(vec![self.newcomer()]),
            2 if self.fleet.map.has_format_13() => {
                Order::Add(vec![ServerEntry { recorder_only: true, ..self.newcomer() }])
            }
            2 | 3 => Order::Upgrade(13),
            4..7 => Order::Replace(name, self.newcomer()),
            7 => Order::Drain(vec![name]),
            8 => Order::Drain(vec![name, self.any_server().name]),
            9 => Order::Remove(name),
            fault @ 10..15 => {
                self.story.push(format!("fault {fault} of {name}"));
                match fault {
                    10 => _ = self.health.full.insert(name),
                    11 => _ = self.health.unsaving.insert(name),
                    _ => self.health.kill(&name),
                }
                return;
            }
            _ => {
                let Health { down, full, unsaving, .. } = &mut self.health;
                let ailing = Vec::from_iter(down.iter().chain(&*full).chain(&*unsaving).cloned());
                let Some(name) = ailing.choose(&mut self.random) else { return };
                [down, full, unsaving].into_iter().for_each(|it| _ = it.remove(name));
                return self.story.push(format!("{name} is mended"));
            }
        };
        self.give(&order);
    }

    fn give(&mut self, order: &Order) {
        let (survey, shards, before) = (self.survey(), self.shards(), self.fleet.map.clone());
        let result = order.carry_out(&mut self.fleet.map, &survey);
        self.story.push(format!("{order:?}: {result:?}"));
        let is_down = |name: &String| self.health.down.contains(name);
        let releases_the_dead = order.leavers().iter().map(is_down).min() == Some(true);
        let warnings = match result {
            Ok(warnings) => warnings,
            Err(error) => {
                assert_eq!(self.fleet.map, before);
                assert!(!(releases_the_dead && error.to_string().contains("would stop")));
                return;
            }
        };
        if self.fleet.map.check().is_err() {
            return self.fleet.map = before;
        }
        let after = &self.fleet.map;
        let is_warned = warnings.iter().any(|it| it.starts_with("three servers"));
        assert!(is_warned || after.has_recorder_quorum() >= before.has_recorder_quorum());
        if !matches!(order, Order::Upgrade(_)) {
            let is_new = |it: &&ServerEntry| before.counted().all(|old| old.name != it.name);
            let running = after.counted().filter(is_new).filter(|it| !is_down(&it.name)).count();
            let most = before.counted().count() + running;
            assert!(after.counted().count() <= most, "a silent newcomer counts");
        }
        if let Order::Replace(old, new) = order
            && is_down(&new.name)
            && !is_down(old)
        {
            let gives = |map: &ShardMap| map.unreleased().any(|it| it.name == *old);
            assert_eq!(gives(&before), gives(after), "a server has handed over to nobody");
        }
        if !releases_the_dead {
            self.check_stops_nothing(&before, &shards);
        }
    }

    #[track_caller]
    fn check_stops_nothing(&self, before: &ShardMap, shards: &[Shard]) {
        let now = self.health.serving_now(before, shards);
        let then = self.health.serving(&self.fleet.map, shards);
        assert!(now.is_subset(&then), "an edit has stopped a shard");
    }

    fn step(&mut self) {
        let shards = self.shards();
        self.health.catch_up(&self.fleet.map, &shards);
        let (survey, before) = (self.survey(), self.fleet.map.clone());
        self.check_status(&survey, &shards);
        let Fleet { map, ages, now, .. } = &mut self.fleet;
        *now += Duration::from_secs(1);
        ages.update(map, &survey, *now);
        let deeds = plan::step(map, &survey, ages);
        self.story.extend(deeds.iter().map(|it| format!("  {it:?}")));
        let after = &self.fleet.map;
        after.check().unwrap();
        let mut has_handed_over = false;
        for ServerEntry { name, .. } in before.unreleased() {
            if after.unreleased().all(|it| it.name != *name) {
                assert!(survey.hears(name) && before.addenda.heirs.contains_key(name));
                has_handed_over = true;
            }
        }
        if before.has_recorder_quorum() && !has_handed_over {
            assert!(after.counted().count() >= before.counted().count(), "the count has fallen");
        }
        let rule = |map: &ShardMap| (map.has_recorder_quorum(), map.is_large());
        assert!(rule(after) >= rule(&before), "a steward has weakened the rule");
        self.check_stops_nothing(&before, &shards);
    }

    /// While the status passes, no one server or domain stops a shard that keeps two replicas.
    fn check_status(&self, survey: &Survey, shards: &[Shard]) {
        let map = &self.fleet.map;
        let is_well = |it: &Shard| self.health.sound_replicas(it) == 3;
        if !shards.iter().all(is_well) || shards_without_recorders(map, survey).is_some() {
            return;
        }
        let are_all_sound = self.health.down.is_empty() && self.health.unsaving.is_empty();
        let spares_domains =
            are_all_sound && !super::super::is_moving(map) && fatal_domains(map).is_none();
        for first in map.servers.iter().take(8) {
            let mut health = self.health.clone();
            let is_lost = |it: &&ServerEntry| {
                it.name == first.name || spares_domains && it.shares_domain_with(first)
            };
            map.servers.iter().filter(is_lost).for_each(|it| health.kill(&it.name));
            let serving = health.serving(map, shards);
            let domain = |name: &String| &map.servers[map.server_index(name).unwrap()].domain;
            let is_promised = |it: &Shard| {
                it.1.iter().map(domain).all_unique()
                    || health.down.len() <= self.health.down.len() + 1
            };
            let mut pairs =
                shards.iter().filter(|it| health.sound_replicas(it) == 2 && is_promised(it));
            assert!(pairs.all(|it| serving.contains(&it.0)), "the status hides {}", first.name);
        }
    }

    fn run(&mut self) {
        for _ in 0..30 {
            self.act();
            (0..self.random.random_range(0..4)).for_each(|_| self.step());
        }
        self.story.push("all are mended".into());
        self.health = Health::default();
        (0..20).for_each(|_| self.step());
        // As the status advises, where a replacement would weaken the rule.
        for line in crate::steward::waiting_newcomers(&self.fleet.map.clone(), &self.survey()) {
            let (map, old) = (&self.fleet.map, line.split(' ').next().unwrap());
            if line.ends_with("run that again") {
                let heir = &map.servers[map.server_index(&map.addenda.heirs[old]).unwrap()];
                self.give(&Order::Replace(old.into(), heir.clone()));
            }
        }
        (0..20).for_each(|_| self.step());
        let map = &self.fleet.map;
        // An operator may have drained the server that another was to make room on.
        let has_room = |old: &String| {
            let heir = &map.servers[map.server_index(&map.addenda.heirs[old]).unwrap()];
            edits::replace(&mut map.clone(), old, heir).is_ok()
        };
        let is_stuck = map.servers.iter().filter(|it| it.takes_replicas()).count() < 3
            || !map.addenda.heirs.keys().all(has_room);
        let has_settled =
            |it: &ServerEntry| matches!(it.state, ServerState::Active | ServerState::Draining);
        assert!(is_stuck || map.addenda.heirs.is_empty() && map.servers.iter().all(has_settled));
    }
}

/// Prints how a trial came to fail.
impl Drop for Trial {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}\n{:?}", self.story.join("\n"), self.fleet.map);
        }
    }
}

#[test]
fn no_edit_stops_a_shard_or_weakens_the_cluster_unannounced() {
    for seed in oncue_testing::seeds(0..400) {
        Trial::new(seed).run();
    }
}
