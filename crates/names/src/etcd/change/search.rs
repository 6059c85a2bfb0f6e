//! A seeded search of the rules of a change. Hosts, callers and commands take one step at a time,
//! each on what it last read, while etcd loses keys, is restored, and lets leases lapse.
//!
//! No two callers may be answerable under different shard counts. The one exception is the stated
//! limit: a host that a switch did not list, or that has restarted, until it has caught up.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;

const SEEDS: u64 = 10_000;
const STEPS: usize = 600;
const COUNTS: [usize; 3] = [1, 2, 3];
const HOSTS: usize = 5;

#[derive(Clone, Default)]
struct Etcd {
    record: Record,
    hosts: BTreeMap<SocketAddr, ListedHost>,
}

#[derive(Default)]
struct Host {
    /// `None` while it is down.
    count: Option<usize>,
    /// `None` until it has read etcd.
    known: Option<Record>,
    /// What it has read in its present check, and has yet to act on.
    read: Option<Record>,
    /// Nothing is promised of this host until it has heard of so much.
    excused_until: Setting,
}

/// A write of the record that is on its way, with the reading that it came from.
struct Write {
    from: Status,
    record: Record,
}

struct Command {
    wanted: Setting,
    progress: Progress,
}

struct World {
    random: StdRng,
    etcd: Etcd,
    backup: Etcd,
    hosts: [Host; HOSTS],
    /// What each caller uses. The first keeps up, and the others may be cut off for long.
    callers: [Setting; 4],
    commands: Vec<Command>,
    writes: Vec<Write>,
    generation: u32,
    highest_written: Setting,
    switches: usize,
}

fn address(host: usize) -> SocketAddr {
    ([10, 0, 0, 1], host as u16).into()
}

impl World {
    fn new(seed: u64) -> Self {
        let (etcd, backup, hosts, callers, commands, writes) = Default::default();
        let (random, highest_written) = (StdRng::seed_from_u64(seed), Setting::default());
        Self {
            random,
            etcd,
            backup,
            hosts,
            callers,
            commands,
            writes,
            generation: 0,
            highest_written,
            switches: 0,
        }
    }

    fn status(&self) -> Status {
        Status { record: self.etcd.record, hosts: self.etcd.hosts.clone() }
    }

    fn step(&mut self) {
        let host = self.random.random_range(..HOSTS);
        match self.random.random_range(0..200) {
            0 => self.etcd = Etcd::default(),
            1 => self.etcd.record = Record::default(),
            2 => self.backup = self.etcd.clone(),
            3 => self.etcd = self.backup.clone(),
            4 | 5 => _ = self.etcd.hosts.remove(&address(host)),
            6 => self.hosts[host].count = None,
            7 => self.start(host),
            8..14 if self.hosts[host].count.is_none() => self.start(host),
            14 | 15 => _ = self.commands.pop(),
            16..21 => self.begin_command(),
            21..23 => self.callers[self.random.random_range(1..4)] = self.etcd.record.in_use,
            23..27 => self.let_caller_hear(1 + host % 3),
            27..60 => self.take_command_step(),
            60..90 => self.land_write(),
            _ => self.take_host_step(host),
        }
        self.let_caller_hear(0);
    }

    fn start(&mut self, host: usize) {
        let count = COUNTS.choose(&mut self.random).copied();
        self.hosts[host] = Host { count, excused_until: self.highest_written, ..Host::default() };
        // Its address may be listed as another's, which a switch then takes for this host.
        self.etcd.hosts.remove(&address(host));
    }

    fn let_caller_hear(&mut self, caller: usize) {
        self.callers[caller] = self.callers[caller].max(self.etcd.record.in_use);
    }

    /// One in four is a rival's, or a mistake, and uses the last generation again.
    fn begin_command(&mut self) {
        self.generation += u32::from(self.generation == 0 || self.random.random_ratio(3, 4));
        let count = *COUNTS.choose(&mut self.random).unwrap();
        let wanted = Setting::new(count, self.generation).unwrap();
        self.commands.push(Command { wanted, progress: Progress::default() });
    }

    fn take_command_step(&mut self) {
        if self.commands.is_empty() {
            return;
        }
        let (from, place) = (self.status(), self.random.random_range(..self.commands.len()));
        let Command { wanted, progress } = &mut self.commands[place];
        let next = from.plan(*wanted, *progress);
        *progress = Progress { has_written: true, has_let_hosts_return: true };
        match next {
            Move::Probe => self.writes.push(Write { record: from.record, from }),
            Move::Write(record) => self.writes.push(Write { from, record }),
            Move::Wait(_) => {}
            Move::Refuse(_) | Move::Finish => _ = self.commands.remove(place),
        }
    }

    /// As `Entry::check` does, with a step for each reading and each write.
    fn take_host_step(&mut self, number: usize) {
        let (status, host) = (self.status(), &mut self.hosts[number]);
        let Some(count) = host.count else { return };
        let Some(read) = host.read.take() else { return host.read = Some(status.record) };
        let known = *host.known.insert(host.known.unwrap_or_default().merge(read));
        let own = status.hosts.get(&address(number));
        let acknowledged = Some(known.latest());
        if known != read {
            self.writes.push(Write { from: Status { record: read, ..status }, record: known });
        } else if read != status.record {
            // Its own write would be refused, so it begins again.
        } else if !own.is_some_and(|it| it.has_answered && it.acknowledged == acknowledged) {
            let shards = Shards::of(count, 0..count);
            let listed = ListedHost { shards, acknowledged, has_answered: true };
            self.etcd.hosts.insert(address(number), listed);
        } else if let Some(record) = status.switched() {
            self.writes.push(Write { from: status, record });
        }
    }

    /// Writes land in any order, even after their commands have ended or etcd has been restored.
    fn land_write(&mut self) {
        if self.writes.is_empty() {
            return;
        }
        let Write { from, record } =
            self.writes.remove(self.random.random_range(..self.writes.len()));
        if from.record != self.etcd.record {
            return;
        }
        self.etcd.record = record;
        self.etcd.hosts.values_mut().for_each(|it| it.has_answered = false);
        self.highest_written = self.highest_written.max(record.latest());
        if record.in_use > self.callers[0] {
            self.switches += 1;
            for (number, host) in self.hosts.iter_mut().enumerate() {
                let listed = from.hosts.get(&address(number));
                if listed.is_none_or(|it| Some(it.shards.count) != host.count) {
                    host.excused_until = host.excused_until.max(record.in_use);
                }
            }
        }
    }

    fn answers(host: &Host, caller: Setting) -> bool {
        let is_late = |known: Record| caller.rank() < known.rank_min(caller.count());
        host.count == Some(caller.count()) && !host.known.is_some_and(is_late)
    }

    /// The first caller has the latest count, so every answer must be under that one.
    fn check_agreement(&self, seed: u64) {
        for host in
            self.hosts.iter().filter(|it| it.known.unwrap_or_default().latest() >= it.excused_until)
        {
            for caller in self.callers.into_iter().filter(|&it| Self::answers(host, it)) {
                let (latest, known) = (self.callers[0], host.known);
                let story = "a host that knows the first answers the second after the third";
                let is_latest = caller.count() == latest.count();
                assert!(is_latest, "seed {seed}: {story}: {:?}", (known, caller, latest));
            }
        }
    }

    /// With no command and no more faults, the hosts end any change, and agree with etcd.
    fn check_recovery(&mut self, seed: u64) {
        let is_up = |address: &SocketAddr| self.hosts[usize::from(address.port())].count.is_some();
        self.etcd.hosts.retain(|address, _| is_up(address));
        for number in (0..HOSTS).cycle().take(40 * HOSTS) {
            self.take_host_step(number);
            while !self.writes.is_empty() {
                self.land_write();
                self.let_caller_hear(0);
                self.check_agreement(seed);
            }
        }
        let Record { in_use, next } = self.etcd.record;
        for host in self.hosts.iter().filter(|it| it.count.is_some()) {
            assert_eq!((next, host.known), (None, Some(self.etcd.record)), "seed {seed}");
            assert_eq!(
                Self::answers(host, in_use),
                host.count == Some(in_use.count()),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn no_two_callers_are_answered_under_different_shard_counts() {
    let mut switches = 0;
    for seed in 0..SEEDS {
        let mut world = World::new(seed);
        for _ in 0..STEPS {
            world.step();
            world.check_agreement(seed);
        }
        world.check_recovery(seed);
        switches += world.switches;
    }
    assert!(switches > SEEDS as usize, "only {switches} switches were tried");
}
