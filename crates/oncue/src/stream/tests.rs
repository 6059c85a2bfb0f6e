//! Both sides of a stream, on a network that loses, repeats and reorders their calls.

use std::collections::BTreeMap;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::flow::{Budget, ROOM_MAX, ROOM_MIN, SEGMENT_BYTES_MAX};
use super::wire::Segment;
use super::*;
use crate::{Buffer, Failure, Refusal, Time};

const WRITE_BYTES_MAX: usize = 300_000;

/// What a program does at one side. The byte at each place follows from that place.
#[derive(Default)]
struct Program {
    to_write: usize,
    written: usize,
    read: usize,
    /// It reads nothing until then.
    reads_from: Time,
    /// It writes nothing until then.
    writes_from: Time,
    outcome: Option<Result<(), StreamError>>,
}

fn byte_at(place: usize) -> u8 {
    (place ^ place >> 8 ^ place >> 16) as u8
}

impl Program {
    fn act(&mut self, now: Time, flow: &mut Flow, random: &mut SmallRng) {
        let context = Context::from_waker(Waker::noop());
        while self.written < self.to_write
            && now >= self.writes_from
            && flow.poll_room(&context) == Poll::Ready(Ok(()))
        {
            let longest = [10, 5000, WRITE_BYTES_MAX][random.random_range(0..3)];
            let end = self.to_write.min(self.written + random.random_range(0..longest));
            let bytes = Vec::from_iter((self.written..end).map(byte_at));
            flow.write(|outbox| outbox.move_in(bytes)).unwrap();
            self.written = end;
            if random.random_ratio(1, 4) {
                self.writes_from = now + Duration::from_micros(random.random_range(1..3000));
            }
        }
        while self.outcome.is_none()
            && now >= self.reads_from
            && let Poll::Ready(chunk) = flow.poll_read(&context, [3000, usize::MAX][self.read % 2])
        {
            match chunk {
                Ok(Chunk::Data(data)) => {
                    assert!(data.iter().copied().eq((self.read..).take(data.len()).map(byte_at)));
                    self.read += data.len();
                }
                end => self.outcome = Some(end.map(drop)),
            }
        }
        assert!(flow.outbox.held_bytes() <= 2 * ROOM_MAX + SEGMENT_BYTES_MAX + WRITE_BYTES_MAX);
    }

    fn next_time(&self, now: Time) -> Time {
        [self.reads_from, self.writes_from]
            .into_iter()
            .filter(|&it| it > now)
            .fold(Time::NEVER, Time::min)
    }
}

enum Event {
    Request(u64, Buffer),
    Response(u64, Buffer),
    Failure(u64),
}

struct World {
    now: Time,
    random: SmallRng,
    loss: f64,
    budget: &'static Budget,
    caller: Caller,
    /// `None` once its host has forgotten it.
    callee: Option<Callee>,
    /// The caller's, and the handler.
    programs: [Program; 2],
    events: BTreeMap<(Time, u64), Event>,
    open: BTreeMap<u64, (Token, Purpose)>,
    /// That of the present host, and the hosts whose handlers have declined.
    token: Token,
    former: Vec<(Token, Callee)>,
    /// So many more handlers decline, each once it has read all that its caller has to say.
    declines: usize,
    waiting: Vec<(u64, Question)>,
    calls: u64,
    /// Other streams fill the path's windows until then.
    full_until: Time,
}

impl World {
    fn new(seed: u64, loss: f64, [up, down]: [usize; 2], budget_bytes: usize) -> Self {
        let (now, budget) = (Time::ZERO, &*Box::leak(Box::new(Budget::new(budget_bytes))));
        let mut caller = Caller::new(Time::NEVER, Flow::new(budget));
        caller.on_opened(now, Token::default(), now + PATIENCE);
        Self {
            now,
            random: SmallRng::seed_from_u64(seed),
            loss,
            budget,
            caller,
            callee: Some(Callee::new(now, Time::NEVER, Flow::new(budget))),
            programs: [up, down].map(|to_write| Program { to_write, ..Program::default() }),
            events: BTreeMap::new(),
            open: BTreeMap::new(),
            token: Token::default(),
            former: Vec::new(),
            declines: 0,
            waiting: Vec::new(),
            calls: 0,
            full_until: Time::ZERO,
        }
    }

    fn schedule(&mut self, after: Duration, event: Event) {
        self.events.insert((self.now + after, self.random.random()), event);
    }

    /// With loss come copies, of which some are very late.
    fn send(&mut self, event: impl Fn() -> Event) {
        for (chance, delay_us) in [(1.0 - self.loss, 400), (self.loss * (1.0 - self.loss), 200_000)]
        {
            if self.random.random_bool(chance) {
                let delay = Duration::from_micros(self.random.random_range(20..delay_us));
                self.schedule(delay, event());
            }
        }
    }

    fn deliver(&mut self, event: Event) {
        let (call, end) = match event {
            Event::Request(call, bytes) => {
                let parcel = Parcel::decode(bytes).unwrap();
                if let Some((_, callee)) =
                    self.former.iter_mut().find(|it| Some(it.0) == parcel.token)
                {
                    let question = callee.take(self.now, parcel);
                    let answer = callee.answer(Time::NEVER, question).unwrap().encode();
                    return self.send(|| Event::Response(call, answer.clone()));
                }
                let Some(callee) = &mut self.callee else {
                    let reset = Parcel::reset(StreamError::Lost(Loss::Forgotten)).encode();
                    return self.send(|| Event::Response(call, reset.clone()));
                };
                let question = callee.take(self.now, parcel);
                return self.waiting.push((call, question));
            }
            Event::Response(call, bytes) => (call, Ok(Parcel::decode(bytes).unwrap())),
            Event::Failure(call) => (call, Err(Miss::Passing)),
        };
        self.open.remove(&call).into_iter().zip([end]).for_each(|(purpose, end)| {
            self.caller.on_end(self.now, purpose, end);
        });
    }

    fn act(&mut self) {
        let (now, [program, handler]) = (self.now, &mut self.programs);
        self.caller.on_time(now);
        program.act(now, &mut self.caller.flow, &mut self.random);
        if program.written == program.to_write {
            self.caller.flow.close(End::default());
        }
        let mut answers = Vec::new();
        if let Some(callee) = &mut self.callee {
            callee.on_time(now);
            handler.act(now, &mut callee.flow, &mut self.random);
            if self.declines > 0 && handler.outcome.is_some() {
                callee.flow.close(End::of(Err(Failure::Busy)));
            } else if handler.written == handler.to_write && handler.outcome.is_some() {
                callee.flow.close(End::default());
            }
            self.waiting.retain(|&(call, question)| {
                // A host asks only then, and would spin if that were in vain.
                let is_due = question.until <= now || callee.has_news_for(question);
                if is_due {
                    answers.push((call, callee.answer(now, question).unwrap().encode()));
                }
                !is_due
            });
        }
        for (call, bytes) in answers {
            self.send(|| Event::Response(call, bytes.clone()));
        }
        while let Some(Errand { token, purpose, parcel, timeout, .. }) =
            self.caller.poll_errand(now, |_, _| (now >= self.full_until).then_some(Duration::ZERO))
        {
            self.calls += 1;
            let (call, bytes) = (self.calls, parcel.encode());
            self.open.insert(call, (token, purpose));
            self.schedule(timeout, Event::Failure(call));
            self.send(|| Event::Request(call, bytes.clone()));
        }
        if !self.caller.has_host() && self.caller.may_move() {
            self.change_host();
            self.act();
        }
    }

    fn change_host(&mut self) {
        let callee = Callee::new(self.now, Time::NEVER, Flow::new(self.budget));
        let token = std::mem::replace(&mut self.token, Token::random());
        self.former.push((token, self.callee.replace(callee).unwrap()));
        self.caller.on_opened(self.now, self.token, Time::ZERO + PATIENCE);
        self.declines -= 1;
        let to_write = if self.declines == 0 { 100_000 } else { 0 };
        (self.programs[1], self.waiting) = (Program { to_write, ..Program::default() }, Vec::new());
    }

    /// Or until nothing is left to happen.
    fn run_for(&mut self, time: Duration) {
        let end = self.now + time;
        loop {
            self.act();
            let callee = self.callee.as_ref().filter(|it| it.flow.stopped().is_none());
            let own = [self.caller.next_time(self.now), callee.map_or(end, Callee::next_time)];
            let others = (self.programs.iter().map(|it| it.next_time(self.now)))
                .chain(self.waiting.iter().map(|it| it.1.until))
                .chain(self.events.keys().next().map(|it| it.0));
            self.now = others.chain(own).fold(end, Time::min).max(self.now);
            if self.now == end {
                return;
            } else if let Some(first) =
                self.events.first_entry().filter(|it| it.key().0 <= self.now)
            {
                let event = first.remove();
                self.deliver(event);
            }
        }
    }

    fn assert_all_came(&self) {
        let [program, handler] = &self.programs;
        assert_eq!([&program.outcome, &handler.outcome], [&Some(Ok(())); 2]);
        assert_eq!([program.read, handler.read], [handler.to_write, program.to_write]);
    }
}

const HOUR: Duration = Duration::from_secs(3600);

#[test]
fn every_byte_comes_once_and_in_order_through_loss_and_all_memory_is_given_back() {
    for seed in 0..200 {
        let mut random = SmallRng::seed_from_u64(seed);
        let sizes = [(); 2].map(|()| [0, 1, 40_000, 6_000_000][random.random_range(0..4)]);
        let (loss, budget_bytes) =
            ([0.0, 0.01, 0.05][seed as usize % 3], (seed as usize % 4) << 21);
        let mut world = World::new(seed, loss, sizes, budget_bytes);
        for program in &mut world.programs {
            program.reads_from = Time::ZERO + Duration::from_millis(random.random_range(0..100));
        }
        world.run_for(HOUR);
        world.assert_all_came();
        assert!(world.callee.as_ref().unwrap().flow.stopped().is_some(), "seed {seed}");
        let budget = world.budget;
        drop(world);
        assert_eq!(budget.left(), budget_bytes, "seed {seed}");
    }
}

#[test]
fn a_restart_or_a_cut_ends_both_sides_with_an_error_after_a_part_of_the_bytes() {
    for seed in 0..100 {
        let mut world = World::new(seed, 0.05, [usize::MAX; 2], 1 << 20);
        let time = Duration::from_micros(world.random.random_range(1..5000));
        world.run_for(time);
        let loss = if seed % 2 == 0 {
            (world.callee, world.waiting) = (None, Vec::new());
            Loss::Forgotten
        } else {
            world.loss = 1.0;
            Loss::Silent
        };
        world.run_for(PATIENCE + Duration::from_millis(500));
        let lost = Some(Err(StreamError::Lost(loss)));
        assert_eq!(world.programs[0].outcome, lost, "seed {seed}");
        assert!(world.callee.is_none() || world.programs[1].outcome == lost, "seed {seed}");
    }
}

#[test]
fn readers_that_wait_for_an_hour_hold_their_writers_back_at_one_call_a_second() {
    let mut world = World::new(1, 0.0, [5_000_000; 2], 1 << 30);
    world.programs.iter_mut().for_each(|it| it.reads_from = Time::ZERO + HOUR);
    world.run_for(HOUR - Duration::from_secs(1));
    // A buffer may grow once before it is known that nobody reads.
    assert!(world.programs.iter().all(|it| it.written <= 6 * ROOM_MIN + WRITE_BYTES_MAX));
    assert!(world.calls < 3700, "{}", world.calls);
    world.run_for(HOUR);
    world.assert_all_came();
}

#[test]
fn a_stream_that_waits_an_hour_for_its_path_carries_little_and_is_not_lost() {
    for (seed, sizes) in (0..).zip([[0, 5_000_000], [5_000_000, 0], [5_000_000; 2]]) {
        let mut world = World::new(seed, 0.01, sizes, 1 << 30);
        world.full_until = Time::ZERO + HOUR;
        world.run_for(HOUR - Duration::from_secs(1));
        assert!(world.programs.iter().all(|it| it.read < 1_000_000), "seed {seed}");
        assert!(world.calls < 4000, "{}", world.calls);
        world.run_for(HOUR);
        world.assert_all_came();
    }
}

#[test]
fn the_first_64_kib_fit_unread_however_short_their_segments_are() {
    for piece_bytes in [1, 100, 5000] {
        let mut world = World::new(0, 0.0, [usize::MAX; 2], 0);
        for program in &mut world.programs {
            (program.reads_from, program.writes_from) = (Time::NEVER, Time::NEVER);
        }
        let context = Context::from_waker(Waker::noop());
        for _ in 0..(64 << 10) / piece_bytes {
            for flow in [&mut world.caller.flow, &mut world.callee.as_mut().unwrap().flow] {
                assert_eq!(flow.poll_room(&context), Poll::Ready(Ok(())), "{piece_bytes}");
                flow.write(|outbox| outbox.move_in(vec![0; piece_bytes])).unwrap();
            }
            world.run_for(Duration::from_millis(2));
        }
    }
}

#[test]
fn after_declines_the_next_handler_gets_every_byte_whatever_former_hosts_still_answer() {
    for seed in 0..300 {
        let mut world =
            World::new(seed, 0.05, [[0, 1, 300, 20_000][seed as usize % 4], 0], 1 << 21);
        world.declines = 2;
        world.run_for(HOUR);
        assert_eq!(world.former.len(), 2, "seed {seed}");
        world.assert_all_came();
    }
}

#[test]
fn a_decline_is_the_end_once_much_has_been_sent_or_much_time_has_passed() {
    for (bytes, reads_from) in [(ROOM_MIN, Time::ZERO), (1, Time::ZERO + PATIENCE)] {
        let mut world = World::new(0, 0.0, [bytes, 0], 0);
        (world.declines, world.programs[1].reads_from) = (1, reads_from);
        world.run_for(HOUR);
        assert_eq!(world.programs[0].outcome, Some(Err(StreamError::Busy(Refusal::Declined))));
    }
}

#[test]
fn a_cancelled_upload_never_looks_whole() {
    for seed in 0..50 {
        let mut world = World::new(seed, 0.1, [usize::MAX, 0], 0);
        world.run_for(Duration::from_micros(100 * seed + 1));
        world.caller.flow.stop(StreamError::Cancelled);
        world.run_for(HOUR);
        assert!(matches!(world.programs[1].outcome, Some(Err(_))), "seed {seed}");
    }
}

#[test]
fn a_writer_that_ignores_its_credit_or_invents_a_receipt_is_cut_off() {
    let segment = |number, bytes| {
        let segment = Segment { number, data: vec![Bytes::from(vec![0; bytes])], end: None };
        Parcel { segment: Some(segment), ..Parcel::default() }
    };
    let mut invented = Parcel::default();
    invented.receipt.segments = 1;
    let flood = Vec::from_iter((1..1000).map(|number| segment(number, 1)));
    for parcels in [vec![segment(0, ROOM_MIN)], vec![segment(5, 0)], vec![invented], flood] {
        let mut flow = Flow::new(&BUDGET);
        parcels.into_iter().for_each(|parcel| flow.take(parcel));
        assert_eq!(flow.stopped(), Some(&StreamError::Lost(Loss::Garbled)));
    }
}

#[test]
fn no_bytes_make_either_side_panic() {
    let mut random = SmallRng::seed_from_u64(0);
    for _ in 0..20_000 {
        let mut number = || [0, 1, 2, 1 << 40, u64::MAX][random.random_range(0..5)];
        let segment = Segment { number: number(), data: vec!["bytes".into()], end: None };
        let mut parcel = Parcel { segment: Some(segment), offered: number(), ..Parcel::default() };
        parcel.receipt.credit = number();
        parcel.pull = Some(wire::Pull { number: number(), wait_us: 1, credit_seen: number() });
        let mut bytes = parcel.encode();
        let place = random.random_range(0..bytes.len());
        bytes[place] = random.random();
        let Some(parcel) = Parcel::decode(bytes) else { continue };
        let mut world = World::new(0, 0.0, [100; 2], 0);
        world.callee.as_mut().unwrap().take(Time::ZERO, parcel.clone());
        world.caller.on_end(Time::ZERO, (Token::default(), Purpose::Receipt), Ok(parcel));
        world.programs.iter_mut().for_each(|it| it.reads_from = Time::NEVER);
        world.run_for(Duration::from_millis(2));
    }
}
