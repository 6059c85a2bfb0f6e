//! A volatile shard under any faults at all: it may forget, but never brings a value back.

use std::ops::Range;
use std::time::Duration;

use oncue_history::{self as history, Event, Record, check_volatile};
use oncue_store::wire::Known;
use oncue_store::{
    Answer, Ending, Epoch, Holds, Latest, NewEpoch, Problem, Reply, Seen, Step, Time, Write, Writer,
};
use rand::prelude::*;

use crate::moves::Mover;
use crate::network::{CLIENTS, Packet};
use crate::steward::Steward;
use crate::world::World;

const KEYS: u64 = 40;
/// About half of what those take.
pub(crate) const QUOTA_BYTES: u64 = 1_000;
/// Longer than a renewal, so that retries reach the next epoch.
const WRITE_TIMEOUT: Duration = Duration::from_secs(4);

struct Client {
    /// A write's tag is the index of its record, which is also its id and its value.
    writer: Writer<usize>,
    attempt: Option<(u64, Time)>,
    is_paused: bool,
    open: usize,
    seen: Seen,
}

/// A world with four clients that set, delete and read, and whose history is recorded.
pub(crate) struct Trial {
    pub(crate) world: World,
    clients: Vec<Client>,
    records: Vec<Record>,
    last_ticket: u64,
    saved: u64,
    hits: u64,
    keys: Range<u64>,
}

impl Trial {
    fn new(seed: u64, replicas: usize, quota_bytes: u64) -> Self {
        Self::of(World::volatile(seed, replicas, quota_bytes))
    }

    pub(crate) fn of(mut world: World) -> Self {
        let replicas = world.servers[0].replicas;
        let client = |_| {
            let writer = Writer::new(world.random.random(), replicas);
            Client { writer, attempt: None, is_paused: false, open: 0, seen: Seen::default() }
        };
        let clients = (0..4).map(client).collect();
        // The first keys of a durable world are those of its own clients.
        let first = world.servers[0].quota_bytes.map_or(crate::clients::KEYS as u64, |_| 0);
        let keys = first..KEYS;
        let mut trial = Self {
            world,
            clients,
            records: Vec::new(),
            last_ticket: 1 << 40,
            saved: 0,
            hits: 0,
            keys,
        };
        trial.record(0, 0, Event::Read { saw: 0, version: 0 });
        trial
    }

    /// No two calls begin at the same instant.
    fn now_ns(&self) -> u64 {
        self.world.now.as_nanos() as u64 + self.records.len() as u64
    }

    fn record(&mut self, client: usize, key: u64, event: Event) {
        let (client, start_ns) = (client as u32, self.now_ns());
        self.records.push(Record { client, shard: 0, key, start_ns, end_ns: start_ns, event });
    }

    fn run_ms(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            self.world.run_ms(1);
            let answers = self.world.answers.replace(Vec::new()).unwrap_or_default();
            self.step(&answers);
        }
    }

    pub(crate) fn step(&mut self, answers: &[(u64, Answer)]) {
        for client in 0..self.clients.len() {
            self.write(client);
            self.drive(client, answers);
            self.read(client);
        }
    }

    fn write(&mut self, client: usize) {
        let (random, id) = (&mut self.world.random, self.records.len() as u32);
        if self.clients[client].open < 4 && random.random_bool(0.1) {
            let key = random.random_range(self.keys.clone());
            let write = match random.random_bool(0.3) {
                true => Write::delete([key as u8]),
                false => Write::set([key as u8], id.to_le_bytes()),
            };
            self.clients[client].open += 1;
            self.clients[client].writer.push(write, self.world.now + WRITE_TIMEOUT, id as usize);
            self.record(client, key, Event::Write { id, ending: history::Ending::Timeout });
        }
    }

    fn drive(&mut self, index: usize, answers: &[(u64, Answer)]) {
        let end_ns = self.now_ns();
        let (client, World { now, network, random, .. }) =
            (&mut self.clients[index], &mut self.world);
        if let Some((ticket, deadline)) = client.attempt {
            let answer = answers.iter().find(|it| it.0 == ticket).map(|it| it.1.clone());
            if let Some(answer) = answer.or((deadline <= *now).then_some(Answer::Unknown)) {
                client.attempt = None;
                client.writer.handle_answer(answer);
            }
        }
        if std::mem::take(&mut client.is_paused) {
            client.writer.resume();
        }
        match client.writer.poll(*now) {
            Step::Send(attempt) => {
                self.last_ticket += 1;
                client.attempt = Some((self.last_ticket, attempt.deadline));
                let (request, time) =
                    (attempt.request.clone(), attempt.deadline - attempt.spare - *now);
                let packet = Packet::Write { ticket: self.last_ticket, request, time };
                network.send(CLIENTS, attempt.replica, packet, *now, random);
            }
            Step::Pause => client.is_paused = true,
            Step::Wait => {}
        }
        client.seen = client.seen.max(client.writer.progress().seen());
        for (id, ending) in client.writer.take_ended() {
            self.saved += u64::from(matches!(ending, Ending::Saved(_)));
            let ending = match ending {
                Ending::Saved(Reply::Stored { cas }) => history::Ending::Saved { version: cas },
                Ending::Saved(_) => history::Ending::Saved { version: 0 },
                Ending::Timeout => history::Ending::Timeout,
                _ => history::Ending::Busy,
            };
            client.open -= 1;
            let record = &mut self.records[id];
            (record.event, record.end_ns) = (Event::Write { id: id as u32, ending }, end_ns);
        }
    }

    fn read(&mut self, client: usize) {
        let World { servers, copies, random, now, .. } = &mut self.world;
        let (key, seen) = (random.random_range(self.keys.clone()), &mut self.clients[client].seen);
        let voter = servers.choose(random).unwrap();
        let Some(view) = copies.divert(*now).or_else(|| voter.readable_view(*now)) else { return };
        assert_ne!(view.holds(*seen), Holds::Never, "a sound client would be refused");
        if view.holds(*seen) == Holds::Yes {
            *seen = view.seen();
            if let Some(item) = view.get(&[key as u8]) {
                self.hits += 1;
                let saw = u32::from_le_bytes(item.value.try_into().unwrap());
                self.record(client, key, Event::Read { saw, version: item.cas });
            }
        }
    }

    fn strike(&mut self, mover: &mut Mover, has_moves: bool) {
        let world = &mut self.world;
        let (running, now) = (mover.running(world), world.now);
        let random = &mut world.random;
        let [index, other] = [(); 2].map(|()| *running.choose(random).unwrap());
        let span = Duration::from_millis(*[20, 400, 1_500, 3_000].choose(random).unwrap());
        let mut starting = Vec::new();
        match random.random_range(0..if has_moves { 34 } else { 24 }) {
            0 => running.iter().for_each(|&index| world.crash(index)),
            1 | 2 => world.crash(index),
            3..=6 => {
                world.crash(index);
                starting.push(index);
            }
            7 => world.servers[index].paused_until = now + span,
            8 => world.servers[index].disk_hangs_until = now + span,
            9 => drop(world.network.severed.insert((index, other))),
            10..=12 => running.iter().for_each(|&other| {
                world.network.severed.extend([(index, other), (other, index)]);
            }),
            13 => world.network.harm = *[0.0, 0.001, 0.02, 0.15].choose(random).unwrap(),
            14..=18 => world.network.severed.clear(),
            19..=23 => starting = running,
            24 => mover.call_off(),
            25..=28 => mover.tell_all(world),
            _ if mover.map().1.is_some() => mover.record(world, index),
            _ => drop(mover.begin(world, index % 3)),
        }
        for index in starting {
            if world.servers[index].process.is_none() {
                world.servers[index].map = mover.map();
                world.start(index);
            }
        }
    }

    /// Demands progress, and checks the record.
    pub(crate) fn finish(&mut self) -> [u64; 2] {
        let (saved, hits) = (self.saved, self.hits);
        self.run_ms(1_000);
        assert!(self.saved > saved && self.hits > hits, "the shard does not serve");
        let findings = check_volatile(std::mem::take(&mut self.records));
        assert!(findings.is_clean(), "{findings}");
        let volatile = self.world.servers.iter().filter(|it| it.quota_bytes.is_some());
        let mut disks = volatile.map(|server| &server.disk);
        assert!(
            disks.all(|it| it.entries.is_empty() && it.snapshot.is_none() && it.set_aside == 0)
        );
        [saved, hits]
    }

    fn ready(&self) -> impl Iterator<Item = oncue_store::Status> {
        (0..self.world.servers.len()).filter_map(|it| self.world.status(it)).filter(|it| it.ready)
    }

    fn await_ready(&mut self, count: usize) -> Duration {
        let start = self.world.now;
        while self.ready().count() != count {
            let statuses =
                || Vec::from_iter((0..self.world.servers.len()).map(|it| self.world.status(it)));
            assert!(self.world.now < start + Duration::from_secs(15), "{:?}", statuses());
            self.run_ms(10);
        }
        self.world.now - start
    }
}

/// Writes saved, hits, evictions, and epochs that served.
pub(crate) fn run(seed: u64) -> [u64; 4] {
    let replicas = [3, 3, 3, 3, 3, 3, 2, 1][seed as usize % 8];
    let mut trial = Trial::new(seed, replicas, QUOTA_BYTES);
    if seed.is_multiple_of(5) {
        trial.world.stewards = Steward::of_all_ages();
    }
    let (mut mover, mut evictions) = (Mover::new(&trial.world), std::collections::BTreeMap::new());
    while trial.world.now.as_secs() < 30 {
        trial.strike(&mut mover, seed % 8 < 3);
        let gap_ms = trial.world.random.random_range(0..[100, 500, 2_000][seed as usize % 3]);
        trial.run_ms(gap_ms);
        evictions.extend(trial.ready().map(|status| (status.epoch, status.evictions)));
    }
    mover.tell_all(&mut trial.world);
    mover.finish(&mut trial.world);
    trial.run_ms(1_000);
    trial.await_ready(replicas);
    let [saved, hits] = trial.finish();
    [saved, hits, evictions.values().sum(), evictions.len() as u64]
}

impl Trial {
    /// Cuts these two of the four servers off from the other two, and nothing else.
    fn split(&mut self, side: [usize; 2]) {
        let pairs = (0..4).flat_map(|from| (0..4).map(move |to| (from, to)));
        let crossing = pairs.filter(|(from, to)| side.contains(from) != side.contains(to));
        self.world.network.severed = crossing.collect();
    }

    /// A shard whose rank 2 is to move to server 3. Of the members, only the leader has that map.
    fn moving(seed: u64) -> (Self, Mover) {
        let mut trial = Self::new(seed, 3, QUOTA_BYTES);
        trial.await_ready(3);
        let mut mover = Mover::new(&trial.world);
        mover.begin(&mut trial.world, 2);
        trial.world.servers[0].take_map(mover.map());
        (trial, mover)
    }

    fn finish_move(mut self, mut mover: Mover) -> [u64; 2] {
        mover.finish(&mut self.world);
        self.run_ms(1_000);
        self.await_ready(3);
        self.finish()
    }
}

/// The four servers are split in two as a move commits, and then again and again, while some
/// restart. Only those read the map. Returns the writes saved, and the hits.
pub(crate) fn run_splits(seed: u64) -> [u64; 2] {
    let (mut trial, mover) = Trial::moving(seed);
    if seed.is_multiple_of(2) {
        trial.world.network.severed.insert((0, 2));
    }
    while trial.world.replica(0).roster().version == 0 {
        trial.run_ms(1);
    }
    if trial.world.random.random() {
        trial.world.network.lose_all_in_flight();
    }
    for _ in 0..4 {
        let partner = trial.world.random.random_range(1..4);
        trial.split([0, partner]);
        for index in 0..4 {
            if trial.world.random.random_bool(0.2) {
                trial.world.crash(index);
                trial.world.servers[index].map = mover.map();
                trial.world.start(index);
            }
        }
        let span_ms = trial.world.random.random_range(1_500..4_000);
        trial.run_ms(span_ms);
    }
    trial.finish_move(mover)
}

/// The leader commits the move, and restarts before it has flushed that. If the newcomer had heard,
/// those two could begin again while the other two went on under the old roster.
#[test]
fn a_move_that_its_leader_forgets_was_known_to_nobody() {
    for seed in 0..10 {
        let (mut trial, mover) = Trial::moving(seed);
        let disk = trial.world.servers[0].disk.clone();
        trial.world.servers[0].disk_hangs_until = Time::MAX;
        while trial.world.replica(0).roster().version == 0 {
            trial.run_ms(1);
        }
        (0..3).for_each(|index| trial.world.crash(index));
        trial.run_ms(5);
        (trial.world.servers[0].disk, trial.world.servers[0].disk_hangs_until) = (disk, Time::ZERO);
        trial.world.network.severed.extend((0..3).flat_map(|it| [(it, 3), (3, it)]));
        mover.tell_all(&mut trial.world);
        (0..3).for_each(|index| trial.world.start(index));
        trial.run_ms(4_000);
        trial.split([0, 3]);
        trial.run_ms(5_000);
        trial.finish_move(mover);
    }
}

#[test]
fn a_stayer_begins_no_epoch_on_the_vote_of_a_leaver_that_knows_of_no_move() {
    for seed in 0..10 {
        let (mut trial, mover) = Trial::moving(seed);
        trial.world.crash(3);
        trial.world.servers[1].take_map(mover.map());
        let epoch = Epoch { number: 9, ..Epoch::FIRST };
        trial.split([1, 2]);
        let (seen, clock) = (trial.world.status(1).unwrap().log_end(), trial.world.clock(1));
        let order = NewEpoch { epoch, roster: None, seen };
        assert!(trial.world.replica(1).begin_epoch(order, clock).is_ready());
        trial.run_ms(3_000);
        assert_eq!(trial.ready().count(), 0, "seed {seed}");
        trial.finish_move(mover);
    }
}

/// Rank 0 begins an epoch and is cut off, and the others serve in a higher one. Then one of those
/// loses its disk, and reaches only rank 0. A client of that pair would take the third's keys for
/// later ones than its own writes.
#[test]
fn a_lower_epoch_serves_only_once_a_forgotten_one_answers_no_read() {
    for seed in 0..10 {
        let mut world = World::volatile(seed, 3, u64::MAX);
        world.settle();
        let isolate = |world: &mut World, one| {
            world.network.severed = (0..3).flat_map(|it| [(it, one), (one, it)]).collect();
            world.network.lose_all_in_flight();
        };
        (0..3).for_each(|rank| world.crash(rank));
        (0..3).for_each(|rank| world.start(rank));
        world.run_until("rank 0 begins", |world| world.status(0).unwrap().epoch.number > 1);
        isolate(&mut world, 0);
        let lower = world.status(0).unwrap().epoch;
        // Otherwise chance decides which number is the higher.
        world.replica(1).hear_of(Latest { epoch: lower, ..Latest::default() });
        world.run_until("two serve", |world| (1..3).all(|it| world.status(it).unwrap().ready));
        world.run_ms(1_000);
        isolate(&mut world, 2);
        world.swap_disk(1, Default::default());
        world.start(1);
        let view = |world: &World, rank: usize| world.servers[rank].readable_view(world.now);
        world.run_until("rank 0 serves", |world| view(world, 0).is_some());
        let seen = view(&world, 0).unwrap().seen();
        assert!(view(&world, 2).is_none_or(|it| it.holds(seen) != Holds::Yes), "seed {seed}");
        world.network.severed.clear();
        world.run_ms(1_000);
        world.settle();
        Trial::of(world).finish();
    }
}

#[test]
fn a_move_is_settled_by_a_leader_whose_log_was_cut_since_it_last_led() {
    run(3160);
}

#[test]
fn restarts_one_at_a_time_keep_the_keys_and_need_no_disk() {
    let mut trial = Trial::new(1, 3, u64::MAX);
    trial.run_ms(1_000);
    let epoch = trial.ready().next().unwrap().epoch;
    for rank in [0, 1, 2, 0] {
        trial.world.servers.iter_mut().for_each(|it| it.disk_hangs_until = Time::MAX);
        trial.world.crash(rank);
        trial.world.start(rank);
        assert!(trial.await_ready(3) < Duration::from_secs(1));
    }
    assert!(trial.ready().all(|it| it.epoch == epoch && it.keys > 0 && it.evictions == 0));
    trial.finish();
}

#[test]
fn a_restart_beside_a_dead_replica_begins_again_with_nothing() {
    let mut trial = Trial::new(1, 3, u64::MAX);
    trial.run_ms(1_000);
    let clients = std::mem::take(&mut trial.clients);
    [0, 1].into_iter().for_each(|rank| trial.world.crash(rank));
    trial.run_ms(5_000);
    let survivor = trial.world.status(2).unwrap();
    assert!(survivor.keys > 0 && survivor.problem == Some(Problem::AwaitingRenewal));
    trial.world.start(1);
    assert!(trial.await_ready(2) < Duration::from_millis(2_500));
    assert!(trial.ready().all(|it| it.epoch > survivor.epoch && it.keys == 0));
    trial.clients = clients;
    trial.finish();
}

#[test]
fn a_followers_quota_and_reads_count_as_the_leaders_do() {
    let mut trial = Trial::new(1, 3, u64::MAX);
    trial.await_ready(3);
    trial.world.replica(2).set_quota(20_000);
    let set = |trial: &mut Trial, key: &str| {
        let deadline = trial.world.now + WRITE_TIMEOUT;
        trial.clients[0].open += 1;
        trial.clients[0].writer.push(Write::set(key, [0; 50]), deadline, 0);
        trial.run_ms(5);
    };
    let has = |trial: &Trial, key: &str| {
        let view = trial.world.servers[1].readable_view(trial.world.now).unwrap();
        view.get(key.as_bytes()).is_some()
    };
    ["read", "unread"].into_iter().for_each(|key| set(&mut trial, key));
    trial.run_ms(100);
    for number in 0..2_000 {
        set(&mut trial, &format!("scanned {number}"));
        assert!(has(&trial, "read"), "{number}");
    }
    assert!(!has(&trial, "unread") && trial.world.status(0).unwrap().leads);
    assert!(trial.ready().all(|it| (19_000..20_500).contains(&it.memory_bytes)));
}

#[test]
fn hot_keys_outlast_a_read_of_every_key_and_a_large_value() {
    let mut trial = Trial::new(1, 3, 200_000);
    trial.await_ready(3);
    let set = |trial: &mut Trial, number: usize, bytes: usize| {
        let deadline = trial.world.now + WRITE_TIMEOUT;
        trial.clients[0].open += 1;
        trial.clients[0].writer.push(Write::set(format!("k{number}"), vec![0; bytes]), deadline, 0);
        trial.run_ms(5);
    };
    let read = |trial: &Trial, numbers: Range<usize>| {
        let view = trial.world.servers[0].readable_view(trial.world.now).unwrap();
        numbers.filter(|it| view.get(format!("k{it}").as_bytes()).is_some()).count()
    };
    (0..2_000).for_each(|number| set(&mut trial, number, 50));
    assert_eq!([200, 200, 200, 2_000].map(|end| read(&trial, 0..end)), [200, 200, 200, 2_000]);
    set(&mut trial, 2_000, 70_000);
    (2_001..4_000).for_each(|number| set(&mut trial, number, 50));
    assert_eq!(read(&trial, 0..200), 200);
}

#[test]
fn a_shard_begins_again_after_millions_of_epochs() {
    let mut trial = Trial::new(1, 3, u64::MAX);
    for number in [49_149, 49_152, u16::MAX.into(), 1 << 24] {
        trial.await_ready(3);
        let last = Latest { epoch: Epoch { number, ..Epoch::FIRST }, ..Latest::default() };
        (0..3).for_each(|rank| trial.world.replica(rank).hear_of(last));
        trial.await_ready(3);
        let (saved, hits) = (trial.saved, trial.hits);
        trial.run_ms(1_000);
        assert!(trial.saved > saved && trial.hits > hits);
        assert!(trial.ready().all(|it| it.epoch.number >= number));
    }
    trial.finish();
}

#[test]
fn a_client_of_a_forgotten_epoch_with_the_same_number_is_served_again() {
    let [mut forgotten, mut trial] = [1, 2].map(|seed| Trial::new(seed, 3, u64::MAX));
    // No numbers are skipped after this one.
    let last = Latest { epoch: Epoch { number: 30_000, ..Epoch::FIRST }, ..Latest::default() };
    let [old, new] = [&mut forgotten, &mut trial].map(|trial| {
        (0..3).for_each(|rank| trial.world.replica(rank).hear_of(last));
        trial.await_ready(3);
        trial.run_ms(1_000);
        trial.ready().next().unwrap().epoch
    });
    assert!(old.number == new.number && old != new);
    let mut is_served = |epoch| {
        trial.world.replica(0).hear_writer(Known::new(epoch, 0));
        trial.run_ms(4_000);
        !trial.world.replica(0).turns_away(0, Known::new(epoch, 0), [forgotten.clients[0].seen; 2])
    };
    // These have that position only from a token, which must not empty the shard.
    assert!(!is_served(new) && !is_served(Epoch { nonce: 0, ..new }));
    assert!(is_served(old));
    trial.finish();
}
