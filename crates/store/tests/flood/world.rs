//! Callers, with the writers and gates that ship, and played servers, with the ushers that ship, on
//! a simulated clock.
//!
//! Every call costs its caller's core and its server's, in the order of arrival, even if it is then
//! refused or comes too late. So without the gates a flood leaves nothing saved in time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use oncue_store::gate::{Gate, Notice, Sample, Sign, Usher, Verdict, Visit, Want};
use oncue_store::{
    Answer, Ending, Hints, PAUSE, Progress, Refusal, Reply, Step, Time, Write, WriteRequest, Writer,
};
use rand::prelude::*;

pub(crate) const SHARDS: usize = 30;
const SERVERS: usize = 3;
const SESSIONS: usize = 2_000;
/// The transport takes a server that has been silent for this long to be away.
const AWAY_AFTER: Duration = Duration::from_millis(40);
const ELECTION: Duration = Duration::from_millis(90);

#[derive(Clone, Copy)]
pub(crate) struct Setup {
    pub(crate) callers: usize,
    pub(crate) has_gates: bool,
    pub(crate) timeout: Duration,
    /// What a call costs each end's core, on average.
    pub(crate) caller_cost: Duration,
    pub(crate) server_cost: Duration,
    /// One way.
    pub(crate) trip: Duration,
    /// What a write waits for disks and followers, beside the trip to those.
    pub(crate) flush: Duration,
    pub(crate) value_bytes: usize,
    /// What a server's thread waits for a CPU on average, however few the calls are.
    pub(crate) cpu_wait: Duration,
}

/// How the writes ended that were made during one [`World::run`].
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Tally {
    pub(crate) offered: u32,
    pub(crate) saved: u32,
    pub(crate) timeouts: u32,
    pub(crate) attempts: u32,
}

/// A session and a shard.
type WriterId = (usize, usize);

struct Call {
    writer: WriterId,
    server: usize,
    sent_at: Time,
    size_time: Duration,
    places: u16,
    writes: usize,
    /// When its first write must end.
    due_at: Time,
}

enum Event {
    Arrive(u64, WriteRequest, Time),
    /// A server is done with a call. One that came too late has no answer.
    Finish(u64, usize, Visit, Option<Answer>),
    /// The answer reaches the caller's socket.
    Return(u64, Answer, Notice),
    End(u64, Option<(Answer, Notice)>),
    Resume(WriterId),
    Review(WriterId),
    Tick(usize, usize),
}

#[derive(Default)]
struct Caller {
    /// By server, each with whether its timer is set.
    gates: [(Gate<WriterId>, bool); SERVERS],
    crowd: usize,
    leaders: [usize; SHARDS],
    /// By the shards' first leader. Until then its writers send probes.
    knows_the_time: [bool; SERVERS],
    busy_until: Time,
}

pub(crate) struct World {
    pub(crate) setup: Setup,
    /// Their leaders take writes and answer none.
    pub(crate) stuck_shards: Vec<usize>,
    /// The timeout of every second session, in place of the set-up's.
    pub(crate) other_timeout: Option<Duration>,
    /// What each 100 KB of a request takes on its way into a server, where no usher sees it.
    pub(crate) intake: Duration,
    /// Writes to these have one byte, whatever the set-up says.
    pub(crate) light_shards: Vec<usize>,
    /// The longest that any write has taken.
    pub(crate) slowest: Duration,
    death: Option<(usize, Time)>,
    callers: Vec<Caller>,
    servers_busy_until: [Time; SERVERS],
    intakes_busy_until: [Time; SERVERS],
    ushers: [Usher; SERVERS],
    /// A write's tag is its number, which is also its key, and when it was made.
    writers: BTreeMap<WriterId, Writer<(u64, Time)>>,
    calls: BTreeMap<u64, Call>,
    events: BTreeMap<(Time, u64), Event>,
    reviews: BTreeSet<(WriterId, Time)>,
    ran: BTreeSet<u64>,
    refused: BTreeSet<u64>,
    last_sequences: BTreeMap<WriterId, u64>,
    tallies: [Tally; SHARDS],
    last_number: u64,
    random: StdRng,
    now: Time,
}

impl World {
    pub(crate) fn new(setup: Setup) -> Self {
        let leaders = std::array::from_fn(|shard| shard % SERVERS);
        Self {
            setup,
            stuck_shards: Vec::new(),
            other_timeout: None,
            intake: Duration::ZERO,
            light_shards: Vec::new(),
            slowest: Duration::ZERO,
            death: None,
            callers: (0..setup.callers).map(|_| Caller { leaders, ..Caller::default() }).collect(),
            servers_busy_until: Default::default(),
            intakes_busy_until: Default::default(),
            ushers: Default::default(),
            writers: BTreeMap::new(),
            calls: BTreeMap::new(),
            events: BTreeMap::new(),
            reviews: BTreeSet::new(),
            ran: BTreeSet::new(),
            refused: BTreeSet::new(),
            last_sequences: BTreeMap::new(),
            tallies: Default::default(),
            last_number: 0,
            random: StdRng::seed_from_u64(1),
            now: Duration::from_secs(1),
        }
    }

    pub(crate) fn kill(&mut self, server: usize) {
        self.death = Some((server, self.now));
    }

    /// Offers writes, whether or not earlier ones have ended. Gives each shard's tally of those
    /// that ended meanwhile, having checked that none was late and that none which was `Busy` ran.
    pub(crate) fn run(&mut self, writes_a_second: u32, time: Duration) -> [Tally; SHARDS] {
        let end = self.now + time;
        while self.now < end {
            let gap = -self.random.random::<f64>().ln() / f64::from(writes_a_second);
            self.pass(self.now + Duration::from_secs_f64(gap));
            let writer =
                (self.random.random_range(0..SESSIONS), self.random.random_range(0..SHARDS));
            self.write(writer);
        }
        assert!(self.ran.is_disjoint(&self.refused), "a write that was Busy ran");
        std::mem::take(&mut self.tallies)
    }

    /// Makes the writes of one session's pipeline at once, and gives their tally.
    pub(crate) fn pipeline(&mut self, shards: &[usize]) -> [Tally; SHARDS] {
        self.pass(self.now + self.setup.timeout);
        self.tallies = Default::default();
        shards.iter().for_each(|&shard| self.write((0, shard)));
        self.pass(self.now + 2 * self.setup.timeout);
        std::mem::take(&mut self.tallies)
    }

    fn timeout_of(&self, session: usize) -> Duration {
        self.other_timeout.filter(|_| session % 2 == 1).unwrap_or(self.setup.timeout)
    }

    fn write(&mut self, id @ (session, shard): WriterId) {
        let caller = &self.callers[session % self.setup.callers];
        let (leader, heard_at) =
            (caller.leaders[shard], caller.knows_the_time[shard % SERVERS].then_some(self.now));
        let deadline = self.now + self.timeout_of(session);
        let writer = self.writers.entry(id).or_insert_with(|| Writer::new(0, SERVERS));
        writer.learn(Hints { leader, heard_at, ..Hints::default() });
        self.last_number += 1;
        let bytes = if self.light_shards.contains(&shard) { 1 } else { self.setup.value_bytes };
        let write = Write::set(self.last_number.to_le_bytes(), vec![0; bytes]);
        writer.push(write, deadline, (self.last_number, self.now));
        self.drive(id, None);
    }

    fn pass(&mut self, until: Time) {
        while let Some(first) = self.events.first_entry().filter(|it| it.key().0 <= until) {
            self.now = first.key().0;
            match first.remove() {
                Event::Arrive(number, request, deadline) => self.serve(number, &request, deadline),
                Event::Finish(number, server, visit, answer) => {
                    let notice = self.ushers[server].answer(visit, self.now);
                    let Some(answer) = answer else { continue };
                    self.schedule(
                        self.now + self.setup.trip,
                        Event::Return(number, answer, notice),
                    );
                }
                Event::Return(number, answer, notice) => {
                    let Some(call) = self.calls.get(&number) else { continue };
                    let at = self.use_callers_core(call.writer);
                    self.schedule(at, Event::End(number, Some((answer, notice))));
                }
                Event::End(number, answer) => self.end(number, answer),
                Event::Resume(id) => {
                    self.writers.get_mut(&id).unwrap().resume();
                    self.drive(id, None);
                }
                Event::Review(id) => {
                    self.reviews.remove(&(id, self.now));
                    self.drive(id, None);
                }
                Event::Tick(caller, server) => {
                    self.callers[caller].gates[server].1 = false;
                    self.open_gate(caller, server);
                }
            }
        }
        self.now = until;
    }

    fn schedule(&mut self, at: Time, event: Event) {
        self.last_number += 1;
        self.events.insert((at, self.last_number), event);
    }

    fn vary(&mut self, cost: Duration) -> Duration {
        cost.mul_f64(self.random.random_range(0.0..2.0))
    }

    fn use_callers_core(&mut self, (session, _): WriterId) -> Time {
        let cost = self.vary(self.setup.caller_cost / 2);
        let busy_until = &mut self.callers[session % self.setup.callers].busy_until;
        *busy_until = self.now.max(*busy_until) + cost;
        *busy_until
    }

    fn dead_for(&self, server: usize) -> Option<Duration> {
        self.death.filter(|(dead, _)| *dead == server).map(|(_, at)| self.now - at)
    }

    fn serve(&mut self, number: u64, request: &WriteRequest, deadline: Time) {
        let Some(&Call { writer, server, places, .. }) = self.calls.get(&number) else { return };
        if self.dead_for(server).is_some() {
            return;
        }
        let at = self.now.max(self.servers_busy_until[server]) + self.vary(self.setup.server_cost);
        self.servers_busy_until[server] = at;
        let visit = Visit { places, arrived_at: self.now, taken_at: at, deadline };
        let first = writer.1 % SERVERS;
        let leader = match self.dead_for(first) {
            Some(time) if time >= ELECTION => (first + 1) % SERVERS,
            _ => first,
        };
        let (answer, held) = if server != leader {
            (Answer::Refused(Refusal::NotLeader(Some(leader))), Duration::ZERO)
        } else if request.writes.is_empty() {
            (Answer::Refused(Refusal::Expired { time_ms: 0 }), Duration::ZERO)
        } else if self.stuck_shards.contains(&writer.1) {
            return;
        } else if at >= deadline {
            return self.schedule(at, Event::Finish(number, server, visit, None));
        } else {
            let last = self.last_sequences.insert(writer, request.sequence).unwrap_or(0);
            assert!(last <= request.sequence, "a request overtook an earlier one");
            for write in request.writes.iter().filter(|_| last < request.sequence) {
                let key = u64::from_le_bytes(write.key[..].try_into().unwrap());
                assert!(self.ran.insert(key), "a write ran twice");
            }
            let replies = vec![Reply::Deleted; request.writes.len()];
            (Answer::Done(replies, Progress::default()), self.setup.flush + self.crossing(request))
        };
        // The leader waits before it takes the call, and it and a follower wait while it is held.
        let (before, held) =
            (self.wait_for_cpu(), held + self.wait_for_cpu() + self.wait_for_cpu());
        let visit = Visit { taken_at: at + before, ..visit };
        self.schedule(at + before + held, Event::Finish(number, server, visit, Some(answer)));
    }

    fn wait_for_cpu(&mut self) -> Duration {
        match self.setup.cpu_wait {
            Duration::ZERO => Duration::ZERO,
            mean => mean.mul_f64(-self.random.random::<f64>().ln()),
        }
    }

    /// The round trips that a request takes to be sent. A large one waits for two grants.
    fn crossing(&self, request: &WriteRequest) -> Duration {
        let is_large = self.setup.value_bytes * request.writes.len() > 16 << 10;
        self.setup.trip * if is_large { 6 } else { 2 }
    }

    /// When a request is whole. Large ones take turns, and small ones pass them.
    fn take_in(
        &mut self,
        server: usize,
        request: &WriteRequest,
        (at, deadline): (Time, Time),
    ) -> Time {
        let bytes: usize = request.writes.iter().map(Write::value_bytes).sum();
        let cost = self.intake * (bytes / 100_000) as u32;
        if cost.is_zero() {
            return at;
        }
        let start_at = at.max(self.intakes_busy_until[server]);
        let whole_at = start_at + self.vary(cost);
        // A call that is given up stops coming.
        self.intakes_busy_until[server] = whole_at.min(deadline).max(start_at);
        whole_at
    }

    fn end(&mut self, number: u64, answer: Option<(Answer, Notice)>) {
        let Some(Call { writer: id, server, sent_at, size_time, writes, due_at, .. }) =
            self.calls.remove(&number)
        else {
            return;
        };
        let caller = id.0 % self.setup.callers;
        if self.setup.has_gates {
            let sign = answer.as_ref().map_or(Sign::Silence, |(it, notice)| Sign::of(it, *notice));
            let sign = sign.if_by(due_at, self.now);
            let sample = Sample { sign, sent_at, size_time, timeout: self.timeout_of(id.0) };
            self.callers[caller].gates[server].0.leave_weighed(
                (id.1, writes),
                Some(sample),
                self.now,
            );
            self.open_gate(caller, server);
        }
        let writer = self.writers.get_mut(&id).unwrap();
        let stays =
            answer.is_none() && self.callers[caller].gates[server].0.excuses_silence(sent_at);
        let after = |replica| if stays { replica } else { (replica + 1) % SERVERS };
        writer.handle_answer_choosing(answer.map_or(Answer::Unknown, |(answer, _)| answer), after);
        self.callers[caller].leaders[id.1] = writer.hints().leader;
        self.callers[caller].knows_the_time[id.1 % SERVERS] |= writer.hints().heard_at.is_some();
        self.drive(id, None);
    }

    fn open_gate(&mut self, caller: usize, server: usize) {
        let is_away = self.dead_for(server).is_some_and(|time| time >= AWAY_AFTER);
        self.callers[caller].gates[server].0.set_away(is_away);
        while let Some((id, verdict)) = self.callers[caller].gates[server].0.poll(self.now) {
            self.callers[caller].crowd -= 1;
            self.writers.get_mut(&id).unwrap().handle_verdict(verdict);
            self.drive(id, matches!(verdict, Verdict::Go { .. }).then_some(server));
        }
        self.watch(caller, server);
    }

    fn watch(&mut self, caller: usize, server: usize) {
        let (gate, has_timer) = &mut self.callers[caller].gates[server];
        if gate.has_waiters() && !std::mem::replace(has_timer, true) {
            self.schedule(self.now + PAUSE, Event::Tick(caller, server));
        }
    }

    fn drive(&mut self, id @ (session, shard): WriterId, mut place_at: Option<usize>) {
        let (caller, timeout) = (session % self.setup.callers, self.timeout_of(session));
        let (mut writer, now) = (self.writers.remove(&id).unwrap(), self.now);
        let Caller { gates, crowd, .. } = &mut self.callers[caller];
        let step = match self.setup.has_gates {
            false => writer.poll(now),
            true => writer.poll_through(now, |server, deadline, size_time| {
                let want = Want { shard, deadline, timeout, crowd: *crowd, size_time };
                let verdict = gates[server].0.enter(want, now, || id);
                *crowd += usize::from(verdict.is_none());
                verdict
            }),
        };
        match step {
            Step::Send(attempt) => {
                let (server, size_time, number) =
                    (attempt.replica, attempt.size_time, self.last_number);
                let (places, writes) = (attempt.places, attempt.request.writes.len());
                let (sent_at, due_at) = (now, attempt.deadline - attempt.spare);
                let call = Call { writer: id, server, sent_at, size_time, places, writes, due_at };
                self.calls.insert(number, call);
                if self.setup.has_gates {
                    self.callers[caller].gates[server].0.weigh(shard, writes, now);
                }
                let at =
                    self.use_callers_core(id) + self.crossing(attempt.request) - self.setup.trip;
                let at = self.take_in(server, attempt.request, (at, attempt.deadline));
                self.schedule(at, Event::Arrive(number, attempt.request.clone(), due_at));
                self.schedule(attempt.deadline, Event::End(number, None));
                self.tallies[shard].attempts += 1;
                place_at = None;
            }
            Step::Pause => self.schedule(now + PAUSE, Event::Resume(id)),
            Step::Wait => (0..SERVERS).for_each(|server| self.watch(caller, server)),
        }
        if let Some(server) = place_at {
            self.callers[caller].gates[server].0.leave(shard, None, now);
        }
        if let Some(at) = writer.review_at().map(|at| at.max(now + PAUSE))
            && self.reviews.insert((id, at))
        {
            self.schedule(at, Event::Review(id));
        }
        for ((number, made_at), ending) in writer.take_ended() {
            assert!(now <= made_at + timeout + PAUSE, "a write ended after {:?}", now - made_at);
            self.slowest = self.slowest.max(now - made_at);
            let tally = &mut self.tallies[shard];
            tally.offered += 1;
            match ending {
                Ending::Saved(_) => tally.saved += u32::from(self.ran.contains(&number)),
                Ending::Busy => _ = self.refused.insert(number),
                Ending::Timeout => tally.timeouts += 1,
                Ending::Superseded | Ending::Overtaken => {
                    unreachable!("no patient write is erased here")
                }
            }
        }
        self.writers.insert(id, writer);
    }
}
