//! Three servers and many writers, on a simulated clock. Writes come whether or not earlier ones
//! have ended, and each adds 1 to a key, which so counts those that ran.

use std::collections::BTreeMap;
use std::time::Duration;

use oncue_store::{Answer, Change, Ending, Output, PAUSE, Step, Time, Write, Writer};
use rand::prelude::*;

use crate::server::{Costs, Input, Server};

const STEP: Duration = Duration::from_micros(25);
const TRIP: Duration = Duration::from_micros(50);
const WRITERS: usize = 2_000;
/// The client's default.
const TIMEOUT: Duration = Duration::from_millis(22);

/// How the writes ended that were made during one [`Shard::run`].
#[derive(Debug, Default)]
pub(crate) struct Tally {
    pub(crate) offered: u32,
    pub(crate) saved: u32,
    pub(crate) saved_within_10_ms: u32,
    /// What those that were saved took in all, on the simulated clock.
    pub(crate) saving_time: Duration,
    pub(crate) busy: u32,
    pub(crate) timeouts: u32,
    pub(crate) attempts: u32,
}

enum Event {
    Answer(u64, Answer),
    Resume(usize),
}

pub(crate) struct Shard {
    pub(crate) servers: [Server; 3],
    /// A write's tag is when it was made.
    writers: Vec<Writer<Time>>,
    /// By ticket, the writer of each attempt that has not ended.
    attempts: BTreeMap<u64, usize>,
    events: BTreeMap<(Time, u64), Event>,
    last_number: u64,
    tally: Tally,
    random: StdRng,
    pub(crate) now: Time,
}

impl Shard {
    pub(crate) fn start(costs: Costs) -> Self {
        let (attempts, events, last_number, tally, now) = Default::default();
        let servers = [0, 1, 2].map(|rank| Server::new(rank, costs));
        let writers = (0..WRITERS as u128).map(|client| Writer::new(client, 3)).collect();
        let random = StdRng::seed_from_u64(1);
        let mut shard =
            Self { servers, writers, attempts, events, last_number, tally, random, now };
        shard.idle(Duration::from_secs(1));
        shard.write(0, Write::set("count", "0"));
        shard.idle(TIMEOUT);
        assert_eq!(shard.tally.saved, 1);
        shard
    }

    /// Offers writes for a while, and checks that those which ran are those that may have, and
    /// that there was no election.
    pub(crate) fn run(&mut self, writes_a_second: u32, time: Duration) -> Tally {
        self.run_in_parts(&[(writes_a_second, time)])
    }

    /// The same at one rate after another.
    pub(crate) fn run_in_parts(&mut self, parts: &[(u32, Duration)]) -> Tally {
        let (count, term) = self.count_and_term();
        self.tally = Tally::default();
        for &(writes_a_second, time) in parts {
            match writes_a_second {
                0 => self.idle(time),
                _ => self.offer(writes_a_second, time),
            }
        }
        self.idle(4 * TIMEOUT);
        let tally @ Tally { offered, saved, busy, timeouts, .. } = std::mem::take(&mut self.tally);
        let (ran, last_term) = (self.count_and_term().0 - count, self.count_and_term().1);
        assert_eq!(offered, saved + busy + timeouts);
        assert!((saved..=saved + timeouts).contains(&ran), "{ran} ran of {tally:?}");
        assert_eq!(last_term, term, "there was an election");
        tally
    }

    fn offer(&mut self, writes_a_second: u32, time: Duration) {
        let (mut next_at, end) = (self.now, self.now + time);
        while self.now < end {
            while next_at <= self.now {
                let gap = -self.random.random::<f64>().ln() / f64::from(writes_a_second);
                next_at += Duration::from_secs_f64(gap);
                let writer = self.random.random_range(0..WRITERS);
                self.write(writer, Write::new("count", Change::Increment(1)));
            }
            self.step();
        }
    }

    fn count_and_term(&self) -> (u32, u64) {
        let leader = &self.servers[0].replica;
        let count = leader.view().unwrap().get(b"count").unwrap().value.to_vec();
        (String::from_utf8(count).unwrap().parse().unwrap(), leader.status(self.now).last_term)
    }

    fn idle(&mut self, time: Duration) {
        (0..time.div_duration_f64(STEP) as u32).for_each(|_| self.step());
    }

    fn write(&mut self, writer: usize, write: Write) {
        self.tally.offered += 1;
        self.writers[writer].push(write, self.now + TIMEOUT, self.now);
        self.drive(writer);
    }

    fn step(&mut self) {
        self.now += STEP;
        for from in 0..3 {
            for (left_at, output) in self.servers[from].step(self.now) {
                match output {
                    Output::Send(to, envelope) => {
                        let input = Input::Envelope { from, envelope: envelope.into() };
                        self.servers[to.server as usize].inbox.push_back((left_at + TRIP, input));
                    }
                    Output::Answer(ticket, answer) => {
                        self.schedule(left_at + TRIP, Event::Answer(ticket, answer))
                    }
                    _ => unreachable!("the server keeps what is for its disk"),
                }
            }
        }
        while let Some(first) = self.events.first_entry().filter(|it| it.key().0 <= self.now) {
            match first.remove() {
                Event::Answer(ticket, answer) => {
                    let Some(writer) = self.attempts.remove(&ticket) else { continue };
                    self.writers[writer].handle_answer(answer);
                    self.drive(writer);
                }
                Event::Resume(writer) => {
                    self.writers[writer].resume();
                    self.drive(writer);
                }
            }
        }
    }

    fn schedule(&mut self, at: Time, event: Event) {
        self.last_number += 1;
        self.events.insert((at, self.last_number), event);
    }

    fn drive(&mut self, writer: usize) {
        match self.writers[writer].poll(self.now) {
            Step::Send(attempt) => {
                let (ticket, deadline) = (self.last_number, attempt.deadline - attempt.spare);
                let ends_at = attempt.deadline;
                let input = Input::Write { ticket, request: attempt.request.clone(), deadline };
                self.servers[attempt.replica].inbox.push_back((self.now + TRIP, input));
                self.attempts.insert(ticket, writer);
                self.schedule(ends_at, Event::Answer(ticket, Answer::Unknown));
                self.tally.attempts += 1;
            }
            Step::Pause => self.schedule(self.now + PAUSE, Event::Resume(writer)),
            Step::Wait => {}
        }
        for (made_at, ending) in self.writers[writer].take_ended() {
            let is_prompt = self.now <= made_at + Duration::from_millis(10);
            match ending {
                Ending::Saved(_) => {
                    self.tally.saved += 1;
                    self.tally.saving_time += self.now - made_at;
                    self.tally.saved_within_10_ms += u32::from(is_prompt);
                }
                Ending::Busy => self.tally.busy += 1,
                Ending::Timeout => self.tally.timeouts += 1,
                Ending::Superseded | Ending::Overtaken => {
                    unreachable!("no patient write is erased here")
                }
            }
        }
    }
}
