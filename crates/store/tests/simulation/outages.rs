//! Time passes while a shard is down, and one wall clock that jumps expires nothing early.

use std::time::Duration;

use oncue_store::{Change, Ending, HostClocks, Recovery, Retry, Time, Unsure, Write, WriteRequest};
use rand::prelude::*;

use crate::disk::Disk;
use crate::expiry::{idle_world, is_read, set};
use crate::gateway::{Gateway, Sent, run_ms};
use crate::network::Packet;
use crate::world::World;

const DAY_MS: i64 = 86_400_000;
const SECOND: Duration = Duration::from_secs(1);
/// A value is read for 100 ms past its time, and each change of leader loses a message's delay.
const LATENESS: Duration = Duration::from_millis(130);

#[derive(Clone, Copy, Debug)]
enum Outage {
    Kill,
    PowerCut,
    /// One replica runs on, and the others reboot.
    NoQuorum(usize),
    /// A power cut from which only two come back, so that the operator has to choose one.
    PowerCutOfAPair,
    PowerCutThatEmptiesADisk(usize),
}

impl Outage {
    fn leaves_two_dates(self) -> bool {
        matches!(self, Self::PowerCutOfAPair | Self::PowerCutThatEmptiesADisk(_))
    }
}

const OUTAGES: [Outage; 6] = [
    Outage::Kill,
    Outage::PowerCut,
    Outage::NoQuorum(0),
    Outage::NoQuorum(2),
    Outage::PowerCutOfAPair,
    Outage::PowerCutThatEmptiesADisk(0),
];

/// A world, and what it owes to each key that was saved.
struct Trial {
    world: World,
    /// Each key, and when it is due to go.
    keys: Vec<(String, Time)>,
    flush_at: Option<Time>,
    /// Keys that were saved when nobody could tell whether the flush was due. Their reads may fail.
    may_be_doubtful: Vec<String>,
    /// An outage has left only two clocks to measure it.
    had_two_dates: bool,
    /// The replicas may have had no way to tell how long an outage was.
    may_be_late: bool,
}

impl Trial {
    fn new(mut world: World) -> Self {
        (world.clients.reading, world.clients.writing) = (false, false);
        world.run_ms(100);
        Self {
            world,
            keys: Vec::new(),
            flush_at: None,
            may_be_doubtful: Vec::new(),
            had_two_dates: false,
            may_be_late: false,
        }
    }

    fn ranks(&self) -> std::ops::Range<usize> {
        0..self.world.servers.len()
    }

    fn leader(&self) -> Option<usize> {
        self.ranks().find(|&rank| self.world.status(rank).is_some_and(|status| status.leads))
    }

    /// Runs on, and holds every replica that answers against every key.
    fn run_ms(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            self.world.run_ms(1);
            let (world, now) = (&self.world, self.world.now);
            for rank in self.ranks() {
                let Some(view) = world.servers[rank].readable_view(now) else { continue };
                for (key, due_at) in &self.keys {
                    let entry = view.entry(key.as_bytes(), Time::ZERO);
                    let fails = view.is_surely_overdue(key.as_bytes(), || world.clock(rank));
                    let is_excused = now >= *due_at || fails && self.may_be_doubtful.contains(key);
                    let entry = entry.filter(|_| !fails);
                    assert!(entry.is_some() || is_excused, "{key} is gone early at {now:?}");
                    let is_late = now.saturating_sub(*due_at) > LATENESS && !self.may_be_late;
                    assert!(entry.is_none() || !is_late, "{key} is still read at {now:?}");
                }
            }
        }
    }

    /// Saves a key at the first moment at which that is possible.
    fn save(&mut self, ttl: Option<Duration>) {
        let (key, first_at) = (format!("k{}", self.keys.len()), self.world.now);
        let value = oncue_store::Value { ttl, ..Default::default() };
        let request = self.request(Write::new(&*key, Change::Add(value)));
        while !self.ranks().any(|rank| is_read(&self.world, rank, &key)) {
            assert!(self.world.now < first_at + 15 * SECOND, "{key} is never saved");
            self.send(request.clone());
            self.run_ms(1);
        }
        let flush_at = self.flush_at.filter(|&due_at| first_at < due_at);
        let due_at = ttl.map(|ttl| first_at + ttl).into_iter().chain(flush_at).min();
        let has_it =
            |world: &World, rank| world.status(rank).is_none() || is_read(world, rank, &key);
        while !self.ranks().all(|rank| has_it(&self.world, rank)) {
            assert!(self.world.now < first_at + 15 * SECOND, "{key} never reaches them all");
            self.run_ms(1);
        }
        if (self.may_be_late || self.had_two_dates) && self.flush_at.is_some() {
            self.may_be_doubtful.push(key.clone());
        }
        self.keys.push((key, due_at.unwrap_or(Time::MAX)));
    }

    fn flush(&mut self, delay: Duration) {
        let due_at = self.world.now + delay;
        self.send(self.request(Write::new("-", Change::FlushAll(delay))));
        self.flush_at = Some(due_at);
        self.keys.iter_mut().for_each(|(_, at)| *at = due_at.min(*at));
        self.run_ms(100);
    }

    fn request(&self, write: Write) -> WriteRequest {
        let sequence = self.world.now.as_millis() as u64;
        WriteRequest { client: 1, sequence, expires_ms: u64::MAX / 2, writes: vec![write] }
    }

    fn send(&mut self, request: WriteRequest) {
        if let Some(rank) = self.leader() {
            let packet = Packet::Write { ticket: 0, request, time: SECOND };
            self.world.servers[rank].deliver(packet, self.world.now);
        }
    }

    fn jump(&mut self, rank: usize, by_ms: i64) {
        self.world.servers[rank].jump_wall_clock(by_ms, self.world.now);
    }

    /// Ends as the servers start again.
    fn suffer(&mut self, outage: Outage, milliseconds: u64) {
        self.had_two_dates |= outage.leaves_two_dates();
        for rank in self.ranks() {
            match outage {
                Outage::Kill => self.world.kill(rank),
                Outage::NoQuorum(survivor) if rank == survivor => {}
                Outage::PowerCutThatEmptiesADisk(bad) if rank == bad => {
                    self.world.swap_disk(rank, Disk::default())
                }
                _ => self.world.crash(rank),
            }
        }
        self.run_ms(milliseconds);
        if let Outage::PowerCutOfAPair = outage {
            (0..2).for_each(|rank| self.world.start(rank));
            self.run_ms(300);
            self.world.force(0);
        } else {
            self.ranks().for_each(|rank| self.world.start(rank));
        }
    }

    /// Runs until every key that ever goes has gone.
    fn finish(&mut self) {
        let last_at = self.keys.iter().map(|(_, at)| *at).filter(|&at| at != Time::MAX).max();
        self.run_ms(last_at.unwrap_or_default().saturating_sub(self.world.now).as_millis() as u64);
        let lingers = |trial: &Self| {
            let is_left =
                |(key, at): &(String, Time)| *at != Time::MAX && is_read(&trial.world, 0, key);
            trial.keys.iter().any(is_left)
        };
        let give_up_at = self.world.now * 2;
        while lingers(self) {
            assert!(self.world.now < give_up_at, "a key never goes");
            self.run_ms(100);
        }
        self.run_ms(1_000);
    }
}

/// A value and a flush fall due in the outage if `is_flush_due`, and otherwise only the value.
fn come_through(outage: Outage, is_flush_due: bool, mishap: impl Fn(&mut Trial)) {
    let mut trial = Trial::new(World::new(1, 3));
    [None, Some(3 * SECOND), Some(9 * SECOND)].into_iter().for_each(|ttl| trial.save(ttl));
    trial.flush(if is_flush_due { 4 * SECOND } else { 12 * SECOND });
    mishap(&mut trial);
    trial.suffer(outage, 6_000);
    trial.save(None);
    trial.finish();
}

#[test]
fn expiry_and_flushes_count_every_kind_of_outage() {
    for outage in OUTAGES {
        come_through(outage, true, |_| {});
        come_through(outage, false, |_| {});
    }
}

#[test]
fn one_wall_clock_that_jumps_takes_no_key_early_and_has_no_later_write_flushed() {
    for outage in OUTAGES {
        for (rank, by_ms) in
            (0..3).flat_map(|rank| [DAY_MS, 3_000, -4_000, -DAY_MS].map(|it| (rank, it)))
        {
            println!("{outage:?}, with a jump of {by_ms} ms at {rank}");
            let jump = |trial: &mut Trial| {
                trial.jump(rank, by_ms);
                trial.may_be_late = outage.leaves_two_dates() && by_ms < 0;
            };
            come_through(outage, true, jump);
            come_through(outage, false, jump);
        }
    }
}

#[test]
fn no_wall_clock_matters_unless_every_machine_has_rebooted() {
    for outage in [Outage::Kill, Outage::NoQuorum(0), Outage::NoQuorum(1)] {
        for by_ms in [DAY_MS, -DAY_MS] {
            come_through(outage, false, |trial| (0..3).for_each(|rank| trial.jump(rank, by_ms)));
        }
    }
}

#[test]
fn wall_clocks_that_were_set_well_before_a_power_cut_do_no_harm() {
    come_through(Outage::PowerCut, false, |trial| {
        (0..3).for_each(|rank| trial.jump(rank, DAY_MS));
        trial.run_ms(700);
    });
}

#[test]
fn a_replica_that_missed_the_last_terms_still_helps_to_count_an_outage() {
    for (rank, by_ms) in [(0, -4_000), (1, -4_000), (0, DAY_MS)] {
        come_through(Outage::PowerCut, false, |trial| {
            trial.world.crash(2);
            trial.world.kill(0);
            trial.world.start(0);
            trial.run_ms(1_000);
            trial.jump(rank, by_ms);
        });
    }
}

/// Starts on disks that have no dates, as those of format 11, after a flush has fallen due.
fn undated_trial() -> Trial {
    undated_trial_of(4)
}

fn undated_trial_of(flush_delay_s: u32) -> Trial {
    let mut trial = Trial::new(World::new(1, 3));
    trial.world.servers.iter_mut().for_each(|server| server.tells_clocks = false);
    trial.suffer(Outage::Kill, 0);
    trial.save(None);
    trial.save(Some(3 * SECOND));
    trial.flush(flush_delay_s * SECOND);
    trial.world.servers.iter_mut().for_each(|server| server.tells_clocks = true);
    trial.may_be_late = true;
    trial.suffer(Outage::Kill, 1_000 * u64::from(flush_delay_s + 2));
    trial
}

#[test]
fn disks_without_dates_lose_no_key_early_and_no_write_to_a_late_flush() {
    let mut trial = undated_trial();
    trial.save(None);
    assert!(is_read(&trial.world, 0, "k1"), "nothing says that it is due");
    trial.finish();
}

#[test]
fn a_leader_that_dies_as_it_logs_a_gap_leaves_no_later_write_to_a_late_flush() {
    for lived_ms in 0..12 {
        let mut trial = undated_trial();
        while trial.leader().is_none() {
            trial.run_ms(1);
        }
        trial.run_ms(lived_ms);
        let leader = trial.leader().unwrap();
        trial.world.kill(leader);
        trial.save(None);
        trial.world.start(leader);
        trial.run_ms(500);
        trial.finish();
    }
}

#[test]
fn a_lone_replica_counts_a_restart_and_takes_no_wall_clocks_word_for_a_reboot() {
    for (outage, may_be_late) in [(Outage::Kill, false), (Outage::PowerCut, true)] {
        let mut trial = Trial::new(World::new(1, 1));
        trial.may_be_late = may_be_late;
        trial.save(Some(5 * SECOND));
        trial.flush(6 * SECOND);
        for milliseconds in [2_000, 6_000] {
            trial.run_ms(500);
            trial.jump(0, DAY_MS);
            trial.suffer(outage, milliseconds);
        }
        trial.save(None);
        trial.finish();
    }
}

#[test]
fn a_value_that_a_flush_leaves_in_doubt_fails_reads_and_counts_until_it_is_set_or_deleted() {
    let mut trial = undated_trial();
    (0..2).for_each(|_| trial.save(None));
    trial.run_ms(6_000);
    trial.world.replica(0).save_snapshot_soon();
    trial.run_ms(1_000);
    trial.suffer(Outage::PowerCut, 100);
    trial.run_ms(2_000);
    let (mut world, mut gateways) = (trial.world, [Gateway::new(0, SECOND)]);
    let reads = |world: &World, key: &str| {
        [0, 1, 2].map(|rank| {
            let view = world.servers[rank].readable_view(world.now).unwrap();
            let fails = view.is_overdue(key.as_bytes(), || world.clock(rank));
            (!fails).then(|| view.get(key.as_bytes()).is_some())
        })
    };
    assert_eq!(
        ["k0", "k2", "k3"].map(|it| reads(&world, it)),
        [[Some(false); 3], [None; 3], [None; 3]]
    );
    assert!(world.replica(0).view().unwrap().has_had_doubtful_values());
    let mut send = |world: &mut World, writes: &[Write]| {
        let first = gateways[0].sent.len();
        writes.iter().for_each(|it| gateways[0].push(it.clone(), Retry::Briefly, false, world.now));
        run_ms(world, &mut gateways, 1_500);
        let is_saved = |sent: &Sent| match sent.end.unwrap().0 {
            Ending::Saved(_) => true,
            Ending::Busy => false,
            ending => panic!("{ending:?}"),
        };
        Vec::from_iter(gateways[0].sent[first..].iter().map(is_saved))
    };
    let value = oncue_store::Value::default;
    for change in [Change::Add(value()), Change::Append(b"x".into()), Change::Touch(None)] {
        let writes = [Write::set("a", ""), Write::new("k2", change), Write::set("b", "")];
        assert_eq!(send(&mut world, &writes), [true, false, true]);
    }
    assert_eq!(send(&mut world, &[Write::set("k2", ""), Write::delete("k3")]), [true; 2]);
    assert_eq!(["k2", "k3"].map(|it| reads(&world, it)), [[Some(true); 3], [Some(false); 3]]);
}

#[test]
fn no_write_that_waits_in_line_as_a_flush_comes_makes_a_doubtful_value_sure() {
    let doubted_trial = || {
        // A span lasts for ten seconds at least.
        let mut trial = undated_trial_of(12);
        trial.save(None);
        trial.world.run_ms(10_000);
        trial
    };
    let is_flushed = |world: &World| !is_read(world, 0, "k0");
    let mut trial = doubted_trial();
    trial.world.run_until("the flush comes", is_flushed);
    let flush_at = trial.world.now;
    for early_ms in (0..100).step_by(10) {
        let mut trial = doubted_trial();
        trial.world.run_ms((flush_at - trial.world.now).as_millis() as u64 - early_ms);
        // The second write waits for the flush of the first.
        let slow = Duration::from_millis(30);
        trial.world.servers.iter_mut().for_each(|server| server.flush_time = Some(slow));
        let append = Write::new("k2", Change::Append(b"x".into()));
        for (client, write) in (2..).zip([Write::set("a", vec![0; 50_000]), append]) {
            trial.send(WriteRequest { client, ..trial.request(write) });
            trial.world.run_ms(1);
        }
        // The entry that ends a span passes the line.
        let leader = trial.leader().unwrap();
        let leader = trial.world.replica(leader);
        leader.doubt_span(leader.view().unwrap().seen().span());
        trial.world.run_ms(1_000);
        assert!(is_flushed(&trial.world) && !is_read(&trial.world, 0, "k2"), "{early_ms} ms early");
    }
}

#[test]
fn a_backup_does_not_pass_a_value_in_doubt_for_a_sound_one() {
    let mut trial = undated_trial();
    (0..2).for_each(|_| trial.save(None));
    trial.run_ms(9_000);
    let (view, now) = (trial.world.replica(0).view().unwrap(), trial.world.clock(0));
    let [values, doubtful] = view.scan(Default::default(), now).into_values(&mut Vec::new());
    assert!(values.iter().all(|(key, _)| !view.is_overdue(key, || now)), "{values:?}");
    assert!(!doubtful.is_empty() && doubtful.iter().all(|(key, _)| view.is_overdue(key, || now)));
}

#[test]
fn the_first_read_after_an_outage_tells_the_time_that_a_value_really_has_left() {
    let mut trial = Trial::new(World::new(1, 3));
    trial.save(Some(60 * SECOND));
    trial.suffer(Outage::Kill, 20_000);
    trial.world.run_until("it is read", |world| is_read(world, 0, "k0"));
    let view = trial.world.replica(0).view().unwrap();
    assert_eq!(view.entry(b"k0", Time::ZERO).unwrap().ttl_s, Some(40));
}

#[test]
fn a_request_can_be_tried_again_after_an_outage_and_runs_once() {
    for (outage, was_sent) in
        [(Outage::Kill, true), (Outage::PowerCut, true), (Outage::Kill, false)]
    {
        let mut trial = Trial::new(idle_world());
        trial.save(Some(600 * SECOND));
        let expires_ms = trial.world.replica(0).progress().time_ms + 3_000;
        let writes = vec![Write::new("k0", Change::Append(b"x".into()))];
        let request = WriteRequest { client: 2, sequence: 1, expires_ms, writes };
        if was_sent {
            trial.send(request.clone());
            trial.run_ms(50);
        }
        trial.suffer(outage, 60_000);
        for _ in 0..50 {
            trial.send(request.clone());
            trial.run_ms(100);
        }
        assert_eq!(trial.world.replica(0).view().unwrap().get(b"k0").unwrap().value, b"x");
    }
}

#[test]
fn an_export_counts_the_time_since_its_replica_stopped() {
    let mut world = idle_world();
    for (key, ttl) in [("short", 5 * SECOND), ("long", 60 * SECOND)] {
        set(&mut world, 0, key, ttl);
        world.run_ms(10);
    }
    world.replica(1).save_snapshot_soon();
    world.run_ms(1_000);
    world.kill(1);
    world.run_ms(9_000);
    let server = &world.servers[1];
    let now = server.clocks(world.now);
    let after_a_jump = HostClocks { wall: now.wall + 3_600 * SECOND, ..now };
    let after_a_reboot = HostClocks { boot: 0, monotonic: SECOND, ..now };
    for now in [now, after_a_jump, after_a_reboot] {
        let snapshot = server.disk.read_snapshot(1);
        let settings = || server.settings(oncue_store::Table::new(1));
        let alone =
            Recovery::salvage(settings(), None, (snapshot, true), [].into(), Unsure::LeftOut).0;
        for export in [server.disk.recover(settings()), alone] {
            let left = export.values(now).filter_map(|(key, it)| Some((key, it.ttl?.as_secs())));
            assert_eq!(Vec::from_iter(left), [(b"long".into(), 49)]);
        }
    }
}

/// Outages of every kind, some in the midst of the recovery from another, while one machine's wall
/// clock jumps. Returns how many keys were saved, and how many reboots and jumps there were.
pub(crate) fn run(seed: u64) -> [u64; 3] {
    let (mut trial, mut random) = (Trial::new(World::new(seed, 3)), StdRng::seed_from_u64(!seed));
    let (jumper, mut reboots, mut jumps) = (random.random_range(0..3), 0, 0);
    for _ in 0..4 {
        for _ in 0..2 {
            trial.save(Some(random.random_range(SECOND..8 * SECOND)));
        }
        let is_flush_over =
            trial.flush_at.is_none_or(|at| at + SECOND < trial.world.now && !trial.may_be_late);
        if is_flush_over && random.random() {
            trial.flush(random.random_range(SECOND..6 * SECOND));
        }
        let bad_disk = random.random_range(0..3);
        for _ in 0..random.random_range(1..4) {
            if random.random_bool(0.3) {
                trial.world.kill(random.random_range(0..3));
            }
            trial.run_ms(random.random_range(0..250));
            let outage = match random.random_range(0..8) {
                0 | 1 => Outage::Kill,
                2 | 3 => Outage::NoQuorum(random.random_range(0..3)),
                4 if seed % 2 == 1 => Outage::PowerCutThatEmptiesADisk(bad_disk),
                _ => Outage::PowerCut,
            };
            if random.random_bool(0.7) {
                let size_ms = *[500, 2_000, DAY_MS].choose(&mut random).unwrap();
                trial.jump(jumper, if random.random() { size_ms } else { -size_ms });
                jumps += 1;
            }
            trial.may_be_late |= outage.leaves_two_dates();
            reboots += u64::from(!matches!(outage, Outage::Kill));
            trial.suffer(outage, random.random_range(0..3_000));
        }
        // A write that is under way as the flush falls due may go or stay.
        let is_close = |trial: &Trial, at: Time| {
            (at.saturating_sub(3 * SECOND)..at + LATENESS).contains(&trial.world.now)
        };
        while trial.flush_at.is_some_and(|at| is_close(&trial, at)) {
            trial.run_ms(1);
        }
        trial.save(None);
        trial.run_ms(1_000);
    }
    trial.finish();
    [trial.keys.len() as u64, reboots, jumps]
}
