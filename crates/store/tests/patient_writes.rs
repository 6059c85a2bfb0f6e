//! A shared writer with patient and brief writes, against a shard that loses, delays and refuses.

use std::collections::BTreeMap;
use std::time::Duration;

use oncue_store::*;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const WRITERS: usize = 4;
const TIMEOUT: Duration = Duration::from_millis(40);

#[derive(Clone, Copy, PartialEq)]
enum Health {
    Well,
    /// It refuses whatever is not a delete, a flush or a decrement.
    Full,
    /// It runs requests, and its answers are lost.
    Mute,
    /// Requests are not answered, and arrive at any later time.
    Away,
    Refusing(Refusal),
    /// The gate lets nothing through.
    Crowded,
}

/// A shard's rules for running each request once, with its clock as its log time.
#[derive(Default)]
struct Shard {
    /// By client.
    last: BTreeMap<u128, Option<WriteRequest>>,
    log: Vec<Write>,
}

impl Shard {
    fn take(&mut self, request: WriteRequest, is_full: bool, now: Time) -> Answer {
        let (time_ms, writes) = (now.as_millis() as u64, &request.writes);
        let progress = Progress { time_ms, ..Progress::default() };
        let done =
            |ran: &WriteRequest| Answer::Done(vec![Reply::Touched; ran.writes.len()], progress);
        let frees = |write: &Write| {
            matches!(write.change, Change::Delete | Change::FlushAll(_) | Change::Decrement(_))
        };
        let alike = writes.iter().take_while(|it| frees(it) == frees(&writes[0])).count();
        let last = self.last.entry(request.client).or_default();
        last.take_if(|last| last.expires_ms < time_ms);
        Answer::Refused(match &*last {
            Some(last) if last.sequence == request.sequence => return done(last),
            Some(last) if last.sequence > request.sequence => Refusal::Invalid,
            _ if request.expires_ms < time_ms => Refusal::Expired { time_ms },
            _ if is_full && alike < writes.len() => Refusal::TooHeavy(alike),
            _ if is_full && !writes.iter().all(frees) => Refusal::NoRoom,
            _ => {
                self.log.extend(writes.iter().cloned());
                return done(last.insert(request));
            }
        })
    }
}

struct World {
    now: Time,
    coin: SmallRng,
    writers: WriterSet<usize>,
    shard: Shard,
    delayed: Vec<WriteRequest>,
    /// These three are by writer.
    answers: [Option<(Time, Answer)>; WRITERS],
    is_paused: [bool; WRITERS],
    is_due: [bool; WRITERS],
    bypassed: usize,
    pushed: Vec<(Write, Retry, Time)>,
    ended: BTreeMap<usize, (Ending, Time)>,
}

impl World {
    fn new(seed: u64) -> Self {
        let (shard, delayed, answers, is_paused, is_due, bypassed, pushed, ended) =
            Default::default();
        let (now, coin) = (Time::from_secs(1), SmallRng::seed_from_u64(seed));
        let writers = WriterSet::new(Writer::new(1, 3).shared(true));
        Self {
            now,
            coin,
            writers,
            shard,
            delayed,
            answers,
            is_paused,
            is_due,
            bypassed,
            pushed,
            ended,
        }
    }

    fn push(&mut self, write: Write, retry: Retry) -> usize {
        let deadline = self.now + if retry == Retry::Patiently { RETRY_TIME } else { TIMEOUT };
        let number = self.writers.push(write.clone(), deadline, retry, self.pushed.len());
        self.is_due[number] = true;
        self.bypassed += usize::from(number > 0);
        self.pushed.push((write, retry, deadline));
        self.pushed.len() - 1
    }

    fn run(&mut self, health: Health, millis: u32) {
        for _ in 0..millis {
            self.now += PAUSE;
            for number in 0..WRITERS {
                if std::mem::take(&mut self.is_paused[number]) {
                    self.writers.writer(number).resume();
                    self.is_due[number] = true;
                }
                if let Some((_, answer)) = self.answers[number].take_if(|it| it.0 <= self.now) {
                    self.writers.writer(number).handle_answer(answer);
                    self.is_due[number] = true;
                }
            }
            if !self.delayed.is_empty() && self.coin.random_bool(0.01) {
                let late = self.delayed.swap_remove(self.coin.random_range(0..self.delayed.len()));
                self.shard.take(late, health == Health::Full, self.now);
            }
            // Only a writer that has a reason is polled, so one that is not woken stays stuck.
            while let Some(number) = self.is_due.iter().rposition(|&is_due| is_due) {
                self.is_due[number] = false;
                self.poll(number, health);
                let (ended, stirred) = self.writers.take_ended(number, self.now);
                stirred.into_iter().for_each(|other| self.is_due[other] = true);
                for (tag, ending) in ended {
                    let before = self.ended.insert(tag, (ending, self.now));
                    assert!(before.is_none(), "{tag} ended twice");
                }
            }
            self.is_due[0] = self.writers.writer(0).review_at().is_some();
        }
    }

    fn poll(&mut self, number: usize, health: Health) {
        let gate = |_, until, _| match health {
            Health::Crowded => Some(gate::Verdict::Refuse { until }),
            _ => Some(gate::Verdict::UNHINDERED),
        };
        let (request, deadline) = match self.writers.writer(number).poll_through(self.now, gate) {
            Step::Send(attempt) => (attempt.request.clone(), attempt.deadline),
            Step::Pause => return self.is_paused[number] = true,
            Step::Wait => return,
        };
        self.answers[number] = Some((deadline, Answer::Unknown));
        match health {
            Health::Away => self.delayed.push(request),
            Health::Mute => drop(self.shard.take(request, false, self.now)),
            Health::Refusing(why) => self.answers[number] = Some((self.now, Answer::Refused(why))),
            _ => {
                self.answers[number] =
                    Some((self.now, self.shard.take(request, health == Health::Full, self.now)))
            }
        }
    }

    fn is_saved(&self, tag: usize) -> bool {
        matches!(self.ended.get(&tag), Some((Ending::Saved(_), _)))
    }
}

fn append(key: impl Into<Vec<u8>>) -> Write {
    Write::new(key, Change::Append(b"x".into()))
}

/// Each write carries its own number.
fn number_of(write: &Write) -> usize {
    match write.change {
        Change::Increment(number) | Change::Decrement(number) => number as usize,
        Change::FlushAll(delay) => delay.as_secs().div_ceil(1000) as usize,
        _ => unreachable!("no other is made"),
    }
}

#[test]
fn patient_writes_run_once_and_in_order_while_the_others_keep_their_deadlines() {
    write_through_faults(256, 0.5, (200, 0.002));
}

/// Few writes wait, so many take a bypass, and they often meet another to their key or a flush.
#[test]
fn so_do_writes_that_pass_the_request_that_is_under_way() {
    for (keys, count_max) in [(2, 4), (4, 8), (16, 30)] {
        let bypassed = write_through_faults(keys, 0.1, (count_max, 0.03));
        assert!(bypassed > 100, "only {bypassed} took a bypass");
    }
}

/// Each spell of one health has up to `count_max` writes. Returns how many took a bypass.
fn write_through_faults(keys: u16, patient: f64, (count_max, flushes): (u32, f64)) -> usize {
    use Refusal::{Invalid, Late, NotLeader, Overloaded, Shed, TooHeavy};
    let mut bypassed = 0;
    let refusals = [NotLeader(None), Overloaded, TooHeavy(3), Invalid, Late, Shed];
    let others = [Health::Well, Health::Mute, Health::Away, Health::Crowded];
    let healths = [&refusals.map(Health::Refusing)[..], &others, &others].concat();
    for seed in 0..100 {
        let (mut world, mut coin) = (World::new(seed), SmallRng::seed_from_u64(seed));
        for _ in 0..8000 / count_max.max(20) {
            let health = *healths.choose(&mut coin).unwrap();
            for _ in 0..coin.random_range(0..count_max) {
                let number = world.pushed.len() as u64;
                let change = match coin.random_bool(flushes) {
                    true => Change::FlushAll(Duration::from_secs(1000 * number)),
                    false => Change::Increment(number),
                };
                let retry =
                    if coin.random_bool(patient) { Retry::Patiently } else { Retry::Briefly };
                world.push(Write::new([coin.random_range(0..keys) as u8], change), retry);
                world.run(health, coin.random_range(0..2));
            }
            world.run(health, if coin.random_bool(0.05) { 5000 } else { coin.random_range(0..50) });
        }
        world.run(Health::Well, 3000);

        let (mut runs, mut latest) = (vec![0; world.pushed.len()], [None; 256]);
        let is_fence = |write: &Write| matches!(write.change, Change::Conditional(_));
        for write in world.shard.log.iter().filter(|write| !is_fence(write)) {
            let (number, key) = (number_of(write), usize::from(write.key[0]));
            runs[number] += 1;
            let keys =
                if matches!(write.change, Change::FlushAll(_)) { 0..256 } else { key..key + 1 };
            for latest in &mut latest[keys] {
                assert!(latest.replace(number) < Some(number), "seed {seed}: {number} came late");
            }
        }
        for (number, &(_, retry, deadline)) in world.pushed.iter().enumerate() {
            let (ending, at) = world.ended[&number];
            let is_true = match ending {
                Ending::Saved(_) => runs[number] == 1,
                Ending::Busy => runs[number] == 0 && retry == Retry::Briefly,
                Ending::Timeout => retry == Retry::Briefly,
                Ending::Superseded | Ending::Overtaken => {
                    unreachable!("no patient write is erased here")
                }
            };
            assert!(is_true, "seed {seed}: {number} is {ending:?}, and ran {} times", runs[number]);
            assert!(at <= deadline + PAUSE, "seed {seed}: {number} ended {:?} late", at - deadline);
        }
        bypassed += world.bypassed;
    }
    bypassed
}

#[test]
fn a_lone_write_passes_the_request_that_is_under_way() {
    let mut world = World::new(0);
    world.push(append("first"), Retry::Briefly);
    world.run(Health::Well, 10);
    world.push(append("k"), Retry::Briefly);
    world.run(Health::Mute, 1);
    let [other, same] = ["other", "k"].map(|key| world.push(append(key), Retry::Briefly));
    world.run(Health::Well, 2);
    assert!(world.is_saved(other) && !world.ended.contains_key(&same));
}

#[test]
fn a_result_is_found_after_an_outage_of_most_of_a_minute() {
    let mut world = World::new(0);
    world.push(append("first"), Retry::Briefly);
    world.run(Health::Well, 10);
    let tags = [Retry::Patiently, Retry::OnceInDoubt].map(|retry| world.push(append("k"), retry));
    world.run(Health::Mute, 1);
    let unsent = world.push(append("k"), Retry::OnceInDoubt);
    world.run(Health::Refusing(Refusal::NotLeader(None)), 59_000);
    world.run(Health::Well, 100);
    assert!(tags.iter().all(|&tag| world.is_saved(tag)));
    assert_eq!((world.ended[&unsent].0, world.shard.log.len()), (Ending::Busy, 3));
}

#[test]
fn patient_writes_are_given_up_after_a_minute() {
    for health in [Health::Full, Health::Crowded, Health::Refusing(Refusal::Overloaded)] {
        let mut world = World::new(0);
        (0..1000).for_each(|_| _ = world.push(append("k"), Retry::Patiently));
        world.run(health, 59_900);
        assert!(world.ended.is_empty());
        world.run(health, 100);
        assert_eq!(world.ended.values().filter(|(it, _)| *it == Ending::Busy).count(), 1000);
    }
}

#[test]
fn a_write_to_another_key_passes_a_backlog() {
    let mut world = World::new(0);
    (0..100_000).for_each(|_| _ = world.push(append("k"), Retry::Patiently));
    let [same, other] = ["k", "other"].map(|key| world.push(append(key), Retry::Briefly));
    world.run(Health::Well, 1000);
    assert!(world.is_saved(other));
    assert_eq!((world.ended[&same].0, world.shard.log.len()), (Ending::Busy, 100_001));
}

#[test]
fn a_brief_write_waits_for_only_the_request_that_is_under_way() {
    let mut world = World::new(0);
    (0..100).for_each(|key| _ = world.push(Write::set([key], vec![0; 300_000]), Retry::Patiently));
    world.run(Health::Well, 10);
    let saved_before = world.shard.log.len();
    world.push(append("brief"), Retry::Briefly);
    world.run(Health::Well, 10);
    assert!(world.shard.log[saved_before] == append("brief"));
}

#[test]
fn a_full_shard_takes_the_deletes_and_flushes_that_come_after_refused_writes() {
    let (mut world, flush) = (World::new(0), Write::new("*", Change::FlushAll(Duration::ZERO)));
    let [a, b] = ["a", "b"].map(|key| world.push(append(key), Retry::Patiently));
    (0..1000).for_each(|_| _ = world.push(append("c"), Retry::Patiently));
    world.run(Health::Full, 500);
    let delete = world.push(Write::delete("a"), Retry::Briefly);
    world.run(Health::Full, 40);
    assert!(world.is_saved(delete) && !world.ended.contains_key(&b));
    assert_eq!(world.ended[&a].0, Ending::Superseded);
    let flushed = world.push(flush.clone(), Retry::Briefly);
    let later = world.push(append("later"), Retry::Patiently);
    world.run(Health::Full, 40);
    assert!((0..delete).all(|tag| world.ended[&tag].0 == Ending::Superseded));
    assert!(world.is_saved(flushed) && !world.ended.contains_key(&later));
    world.run(Health::Well, 500);
    assert_eq!(world.shard.log, [Write::delete("a"), flush, append("later")]);
}

#[test]
fn a_request_in_doubt_that_the_shard_cannot_take_holds_nothing_up() {
    for with_delete in [false, true] {
        let mut world = World::new(0);
        world.push(append("first"), Retry::Briefly);
        world.run(Health::Well, 10);
        let patient = world.push(append("k"), Retry::Patiently);
        if with_delete {
            world.push(Write::delete("beside"), Retry::Patiently);
        }
        world.run(Health::Away, 100);
        let in_doubt = std::mem::take(&mut world.delayed);
        world.run(Health::Full, 200);
        let delete = world.push(Write::delete("other"), Retry::Briefly);
        world.run(Health::Full, 40);
        assert!(world.is_saved(delete) && !world.ended.contains_key(&patient));
        in_doubt.into_iter().for_each(|late| drop(world.shard.take(late, false, world.now)));
        world.run(Health::Well, 200);
        assert!(world.is_saved(patient));
        assert_eq!(world.shard.log.iter().filter(|&write| *write == append("k")).count(), 1);
    }
}

#[test]
fn a_late_write_keeps_its_time_of_expiry() {
    let (mut world, time) = (World::new(0), Duration::from_secs(10));
    world.push(Write::new("k", Change::Touch(Some(3 * time))), Retry::Patiently);
    world.push(Write::new("*", Change::FlushAll(time)), Retry::Patiently);
    world.run(Health::Refusing(Refusal::NotLeader(None)), 20_000);
    world.run(Health::Well, 100);
    let Change::Touch(Some(left)) = world.shard.log[0].change else { panic!("it was not first") };
    assert!(left.abs_diff(time) < Duration::from_millis(150), "{left:?}");
    assert_eq!(world.shard.log[1].change, Change::FlushAll(Duration::ZERO));
}

fn flush(delay_s: u64) -> Write {
    Write::new("*", Change::FlushAll(Duration::from_secs(delay_s)))
}

#[test]
fn a_write_that_a_full_shard_refuses_holds_up_only_its_own_key() {
    let (mut world, fitting) = (World::new(0), |key| Write::new(key, Change::Decrement(1)));
    (0..900).for_each(|key| _ = world.push(append(key.to_string()), Retry::Patiently));
    let [same, other] = ["7", "other"].map(|key| world.push(fitting(key), Retry::Patiently));
    world.run(Health::Full, 50);
    let brief = world.push(fitting("other"), Retry::Briefly);
    world.run(Health::Full, 500);
    assert!(world.is_saved(other) && world.is_saved(brief) && world.ended.len() == 2);
    world.run(Health::Well, 200);
    assert!((0..=same).all(|tag| world.is_saved(tag)));
    assert_eq!(world.shard.log.last(), Some(&fitting("7")));
}

#[test]
fn a_delayed_flush_passes_refused_writes_which_then_never_run() {
    for retry in [Retry::Briefly, Retry::Patiently] {
        let (mut world, later) = (World::new(0), Write::new("7", Change::Decrement(1)));
        (0..900).for_each(|key| _ = world.push(append(key.to_string()), Retry::Patiently));
        world.run(Health::Full, 2000);
        world.push(flush(2), retry);
        world.push(later.clone(), Retry::Patiently);
        world.run(Health::Full, 40);
        assert!((0..900).all(|tag| matches!(world.ended.get(&tag), Some((Ending::Busy, _)))));
        world.run(Health::Well, 500);
        assert_eq!(world.shard.log, [flush(2), later]);
    }
}

#[test]
fn writes_keep_their_keys_order_while_a_shard_is_full_now_and_then() {
    let healths = [Health::Full, Health::Full, Health::Well, Health::Away, Health::Mute];
    for seed in 0..300 {
        let (mut world, mut coin) = (World::new(seed), SmallRng::seed_from_u64(seed));
        let (keys, flushes) = (coin.random_range(1..=255), coin.random_range(0.0..0.01));
        for _ in 0..20 {
            let health = *healths.choose(&mut coin).unwrap();
            for _ in 0..coin.random_range(0..400) {
                let number = world.pushed.len() as u64;
                let change = match (coin.random_bool(flushes), coin.random()) {
                    (true, _) => flush(1000 * number).change,
                    (_, true) => Change::Increment(number),
                    (_, false) => Change::Decrement(number),
                };
                let retry = if coin.random_bool(0.8) { Retry::Patiently } else { Retry::Briefly };
                world.push(Write::new([coin.random_range(0..keys)], change), retry);
                world.run(health, coin.random_range(0..4) / 3);
            }
            world.run(health, coin.random_range(0..300));
        }
        world.run(Health::Well, 3000);

        let (mut has_run, mut latest) = (vec![false; world.pushed.len()], [None; 256]);
        for write in
            world.shard.log.iter().filter(|it| !matches!(it.change, Change::Conditional(_)))
        {
            let (number, key) = (number_of(write), usize::from(write.key[0]));
            has_run[number] = true;
            let is_flush = matches!(write.change, Change::FlushAll(_));
            for latest in &mut latest[if is_flush { 0..256 } else { key..key + 1 }] {
                assert!(latest.replace(number) < Some(number), "seed {seed}: {number} came late");
            }
        }
        for (number, (_, _, deadline)) in world.pushed.iter().enumerate() {
            let (ending, at) = world.ended[&number];
            let is_true = ending == Ending::Timeout || has_run[number] == world.is_saved(number);
            assert!(is_true && at <= *deadline + PAUSE, "seed {seed}: {number} is {ending:?}");
        }
    }
}

#[test]
fn a_late_value_lives_for_the_writes_that_were_sent_in_its_time() {
    let (ttl, hour) = (Duration::from_secs(2), Some(Duration::from_secs(3600)));
    let set = |ttl| Write::new("k", Change::Set(Value { ttl: Some(ttl), ..Value::default() }));
    let touch = Write::new("k", Change::Touch(hour));
    for (later, after_ms, left) in [
        (&touch, 0, ttl),
        (&touch, 1950, ttl),
        (&touch, 2050, Duration::ZERO),
        (&Write::set("k", "v"), 0, Duration::ZERO),
        (&Write::new("other", Change::Touch(hour)), 0, Duration::ZERO),
    ] {
        let (mut world, away) = (World::new(0), Health::Refusing(Refusal::NotLeader(None)));
        world.push(set(ttl), Retry::Patiently);
        world.run(away, after_ms);
        world.push(later.clone(), Retry::Patiently);
        world.run(away, 3000);
        world.run(Health::Well, 100);
        assert!(world.shard.log.contains(&set(left)), "{later:?} after {after_ms} ms");
    }
}

/// It knows the log time, so its next attempt is no probe.
fn warm_world() -> World {
    let mut world = World::new(0);
    world.push(append("first"), Retry::Briefly);
    world.run(Health::Well, 10);
    world.shard.log.clear();
    world
}

const LEADERLESS: Health = Health::Refusing(Refusal::NotLeader(None));

#[test]
fn a_write_that_has_timed_out_is_not_sent_again_with_a_patient_one() {
    for retry in [Retry::Patiently, Retry::OnceInDoubt] {
        for write in [flush(1), Write::set("k", "old")] {
            let mut world = warm_world();
            let brief = world.push(write, Retry::Briefly);
            let patient = world.push(append("other"), retry);
            world.run(Health::Away, 1);
            world.delayed.clear();
            world.run(LEADERLESS, 3000);
            world.run(Health::Well, 100);
            assert!(world.ended[&brief].0 == Ending::Timeout && world.is_saved(patient));
            world.shard.log.retain(|it| !matches!(it.change, Change::Conditional(_)));
            assert_eq!(world.shard.log, [append("other")]);
        }
    }
}

#[test]
fn a_waiting_flush_that_was_replaced_in_its_time_erases_nothing() {
    for (after_ms, erases) in [(0, false), (1950, false), (2050, true)] {
        let mut world = warm_world();
        let first = world.push(flush(2), Retry::Patiently);
        world.run(LEADERLESS, after_ms);
        let second = world.push(flush(3600), Retry::Patiently);
        world.run(LEADERLESS, 3000);
        world.run(Health::Well, 100);
        assert!(world.is_saved(first) && world.is_saved(second));
        assert_eq!(world.shard.log.contains(&flush(0)), erases, "after {after_ms} ms");
    }
}

#[test]
fn an_immediate_flush_is_not_replaced_by_a_later_one_with_an_earlier_date() {
    let mut world = warm_world();
    world.push(flush(0), Retry::Patiently);
    world.now -= PAUSE;
    world.push(flush(3600), Retry::Patiently);
    world.now += PAUSE;
    world.run(LEADERLESS, 500);
    world.run(Health::Well, 100);
    assert!(world.shard.log.contains(&flush(0)));
}

#[test]
fn a_waiting_delayed_flush_erases_the_value_that_was_sent_within_its_delay() {
    let mut world = warm_world();
    world.push(flush(2), Retry::Patiently);
    world.push(Write::set("k", "v"), Retry::Patiently);
    world.run(LEADERLESS, 3000);
    world.run(Health::Well, 100);
    assert_ne!(world.shard.log, [flush(0), Write::set("k", "v")]);
}

#[test]
fn a_flush_that_falls_due_while_it_waits_runs_where_it_was_due() {
    let sets = |name: &str, count| {
        Vec::from_iter((0..count).map(|number| Write::set(format!("{name}{number}"), "v")))
    };
    for health in [LEADERLESS, Health::Away, Health::Crowded] {
        for (before, within) in [(0, 1), (1, 1), (0, 300), (300, 300)] {
            let (before, within, after) = (sets("a", before), sets("b", within), sets("c", 2));
            let mut world = warm_world();
            for writes in [[&before[..], &[flush(2)], &within].concat(), after.clone()] {
                writes.into_iter().for_each(|write| _ = world.push(write, Retry::Patiently));
                for _ in 0..2500 {
                    world.run(health, 1);
                    world.delayed.clear();
                }
            }
            world.run(Health::Well, 500);
            assert!(world.shard.log == [before, within, vec![flush(0)], after].concat());
        }
    }
}

#[test]
fn a_late_expiry_is_put_off_only_for_a_write_that_needs_it() {
    let touch =
        |seconds: Option<u64>| Write::new("k", Change::Touch(seconds.map(Duration::from_secs)));
    for (ttl_s, later, left_s) in
        [(2, touch(None), 2.0), (2, append("k"), 0.0), (1000, touch(None), 997.0)]
    {
        let mut world = warm_world();
        world.push(touch(Some(ttl_s)), Retry::Patiently);
        world.push(append("k"), Retry::Patiently);
        world.push(later, Retry::Patiently);
        world.run(LEADERLESS, 3000);
        world.run(Health::Well, 100);
        let Change::Touch(Some(left)) = world.shard.log[0].change else {
            panic!("it is not first")
        };
        assert_eq!(left.as_secs_f64().round(), left_s);
    }
}
