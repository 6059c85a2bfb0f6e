//! One write, and an enemy who keeps every frame and delivers any of them at any time, again and
//! again. That is more than a network can do, since it parts the frames of a datagram.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use oncue_proto::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::faults::seeds;
use crate::workers::{FakeWorkers, WRITE};
use crate::world::{World, address, micros};

const TIMEOUT: Duration = Duration::from_secs(1);

/// Another core, which may call a barred write `Busy` at any moment.
#[derive(Clone, Default)]
struct Watcher {
    is_barred: Arc<AtomicBool>,
    has_refused: Arc<AtomicBool>,
}

impl Proxy<usize> for Watcher {
    fn vouch(&self, _: &usize) {
        self.is_barred.store(true, Relaxed);
    }

    fn reclaim(&self, _: &usize) -> bool {
        self.is_barred.store(false, Relaxed);
        !self.has_refused.load(Relaxed)
    }
}

struct Duel {
    random: StdRng,
    now: Time,
    caller: Caller<usize>,
    watcher: Watcher,
    server: Server,
    workers: Arc<FakeWorkers>,
    jobs: Vec<Job>,
    /// Each in a datagram of its own.
    frames: Vec<Vec<u8>>,
    /// Those before this have had their first chance.
    next_frame: usize,
    /// Whether it parts an announcement or a reply from the bytes that it carries.
    parts_heads: bool,
    delivered: u32,
    runs: u32,
    ending: Option<Ending>,
    transmit: Transmit,
}

fn new_server(workers: &Arc<FakeWorkers>, random: &mut StdRng) -> Server {
    let settings = Settings::default();
    Server::new(settings, 0, workers.clone(), Downlink::new(&settings, 1).into(), random.random())
}

impl Duel {
    fn new(seed: u64) -> Self {
        let mut world = World::new(seed, Settings::default(), 1);
        let payload = vec![7; [0, 50, 2000, 9000][seed as usize % 4]].into();
        let call = Call { payload, deadline: world.now + TIMEOUT, ..world.plain_call(0, WRITE) };
        let (mut random, workers) = (StdRng::seed_from_u64(seed), Arc::default());
        let watcher = Watcher::default();
        let mut caller = world.clients.remove(0).caller.with_proxy(Box::new(watcher.clone()));
        caller.start(world.now, call, 0);
        Self {
            server: new_server(&workers, &mut random),
            now: world.now,
            jobs: Vec::new(),
            frames: Vec::new(),
            next_frame: 0,
            parts_heads: seed % 12 < 8,
            delivered: 0,
            runs: 0,
            ending: None,
            transmit: Transmit::default(),
            random,
            caller,
            watcher,
            workers,
        }
    }

    /// Has both ends do all that is due.
    fn settle(&mut self) {
        for machine in [&mut self.caller as &mut dyn Machine, &mut self.server] {
            machine.handle_timers(self.now);
            while machine.poll_transmit(self.now, &mut self.transmit) {
                for datagram in Vec::from_iter(self.transmit.datagrams().map(Vec::from)) {
                    self.frames.extend(split_frames(
                        &datagram,
                        self.parts_heads,
                        &mut self.transmit,
                    ));
                }
            }
        }
        self.jobs.extend(std::iter::from_fn(|| self.server.poll_job()));
        self.ending = self.ending.take().or(self.caller.poll_ending().map(|(_, ending)| ending));
    }

    fn deliver(&mut self, frame: usize) {
        // With a number of its own, no copy is known for one.
        let mut datagram = self.frames[frame].clone();
        self.delivered += 1;
        datagram[4..8].copy_from_slice(&self.delivered.to_le_bytes());
        let arrival = Arrival { remote: address(0), local: None, at: self.now, has_more: false };
        match address_of(&datagram).unwrap().direction {
            Direction::ToCaller => self.caller.handle_datagram(self.now, arrival, &datagram),
            Direction::ToServer => self.server.handle_datagram(self.now, arrival, &datagram),
        }
    }

    /// Delivers what has been sent since it last did, in order, but for a share that is `lost`.
    fn flow(&mut self, lost: f64) {
        for frame in std::mem::replace(&mut self.next_frame, self.frames.len())..self.frames.len() {
            if !self.random.random_bool(lost) {
                self.deliver(frame);
            }
        }
    }

    fn finish_jobs(&mut self, are_late: bool) {
        for job in self.jobs.drain(..) {
            self.runs += u32::from(!are_late);
            let ran = Answer::Response(Status::Ok, Buffer::new());
            self.server.answer(
                self.now,
                job.requests[0].handle,
                if are_late { Answer::Busy } else { ran },
            );
            self.workers.release(job.claim);
        }
    }

    fn meddle(&mut self, may_fail: bool) {
        for _ in 0..self.random.random_range(1..150) {
            self.settle();
            match self.random.random_range(0..100) {
                0..30 => self.flow(0.15),
                30..45 if !self.frames.is_empty() => {
                    let frame = self.random.random_range(0..self.frames.len());
                    self.deliver(frame);
                }
                45..70 => self.now = self.now + micros(self.random.random_range(0..2000)),
                70..85 => self.workers.set_start_us(WRITE, self.random.random_range(0..2) * 3000),
                85..97 => {
                    let are_late = self.random.random_bool(0.7);
                    self.finish_jobs(are_late);
                }
                97 if may_fail && self.watcher.is_barred.load(Relaxed) => {
                    self.watcher.has_refused.store(true, Relaxed)
                }
                98 if may_fail => {
                    self.finish_jobs(false);
                    self.server = new_server(&self.workers, &mut self.random);
                }
                // The server's clock runs ahead, and it forgets the write.
                99 if may_fail => self.server.handle_timers(self.now + 2 * TIMEOUT),
                _ => {}
            }
        }
        self.settle();
        self.workers.set_start_us(WRITE, 0);
    }
}

#[test]
fn no_order_of_frames_runs_a_write_twice_or_runs_one_that_was_busy() {
    let (mut refused, mut ran) = (0, 0);
    for seed in seeds(40_000) {
        let mut duel = Duel::new(seed);
        duel.meddle(true);
        // The caller hears no more. Its server's clock is slow, and then all that it sent comes.
        duel.caller.handle_timers(duel.now + TIMEOUT);
        let ending = duel.ending.take().or(duel.caller.poll_ending().map(|it| it.1)).unwrap();
        for _ in 0..3 {
            for frame in 0..duel.frames.len() {
                duel.deliver(frame);
                duel.server.handle_timers(duel.now);
                while duel.server.poll_transmit(duel.now, &mut duel.transmit) {}
                duel.jobs.extend(std::iter::from_fn(|| duel.server.poll_job()));
                duel.finish_jobs(false);
            }
            duel.now = duel.now + micros(100);
        }
        let is_busy = matches!(ending, Ending::Busy(_)) || duel.watcher.has_refused.load(Relaxed);
        assert!(duel.runs <= u32::from(!is_busy), "it ran {} times: {ending:?}", duel.runs);
        (refused, ran) = (refused + u32::from(is_busy), ran + duel.runs);
    }
    assert!(seeds(2).count() == 1 || refused.min(ran) > 4000, "{refused} refused, {ran} ran");
}

#[test]
fn no_order_of_frames_leaves_a_write_stuck_once_the_wire_is_sound() {
    for seed in seeds(20_000) {
        let mut duel = Duel::new(seed);
        duel.meddle(false);
        while duel.ending.is_none() {
            duel.flow(0.0);
            duel.finish_jobs(false);
            duel.now = duel.now + micros(100);
            duel.settle();
        }
        let is_answered = matches!(duel.ending, Some(Ending::Response(..)));
        assert!(is_answered && duel.runs == 1, "it ran {} times: {:?}", duel.runs, duel.ending);
    }
}
