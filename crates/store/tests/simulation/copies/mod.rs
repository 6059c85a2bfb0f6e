//! Servers that hold read copies, with faults of their own.
//!
//! They draw from their own random numbers, so a seed's other faults are the same without them.

mod cases;
mod oracle;

use std::collections::BTreeMap;
use std::time::Duration;

use oncue_store::copy::{
    Ask, CALL_TIMEOUT, Holder, Host, Means, Ration, Wanted, answer_fill, answer_pull,
};
use oncue_store::{Time, View};
use rand::prelude::*;

use self::oracle::Oracle;
use crate::server::Server;
use crate::world::World;

const SHARD_ID: u64 = 7;
/// Its fills bring 10 MiB a second.
const HOLDER: Means = Means { link_gbit: (40 << 23) as f64 / 1e9, cores: 2 };
const VOTER: Means = Means { link_gbit: 1.0, ..HOLDER };

/// What its holder has asked for and published.
#[derive(Default)]
struct Outlets {
    calls: Vec<(u32, Ask, Vec<u8>, u64)>,
    view: Option<View>,
    readable_until: Time,
}

impl Host for Outlets {
    fn call(&mut self, server: u32, ask: Ask, request: Vec<u8>, token: u64) {
        self.calls.push((server, ask, request, token));
    }

    fn show(&mut self, _: u64, view: Option<View>) {
        self.view = view;
    }

    fn allow_reads_until(&mut self, _: u64, until: Time) {
        self.readable_until = until;
    }
}

enum Leg {
    Request(Ask, Vec<u8>),
    Answer(Vec<u8>),
    Lost,
}

struct Call {
    server: usize,
    leg: Leg,
    arrives_at: Time,
    times_out_at: Time,
}

pub(crate) struct CopyServer {
    holder: Holder,
    outlets: Outlets,
    clock_offset: Duration,
    wake_at: Time,
    /// By token.
    calls: BTreeMap<u64, Call>,
    /// Only its holder's thread is. Its cores go on answering, and its calls' answers wait.
    paused_until: Time,
    /// By server, until when its calls to that are lost.
    cut_until: BTreeMap<usize, Time>,
    /// The chance of each kind of harm to a request or an answer.
    harm: f64,
    /// It takes no later map before then.
    map_at: Time,
    wanted: Option<Wanted>,
    /// By server, the bytes of all the answers that it was given.
    fed_bytes: BTreeMap<usize, usize>,
}

impl CopyServer {
    fn new(random: &mut StdRng) -> Self {
        let (outlets, calls, cut_until, wake_at, paused_until, map_at) = Default::default();
        Self {
            holder: Holder::new(random.random(), HOLDER),
            outlets,
            clock_offset: Duration::from_micros(random.random_range(0..1 << 40)),
            wake_at,
            calls,
            paused_until,
            cut_until,
            harm: 0.0,
            map_at,
            wanted: None,
            fed_bytes: BTreeMap::new(),
        }
    }

    pub(crate) fn readable_view(&self, now: Time) -> Option<&View> {
        let Outlets { view, readable_until, .. } = &self.outlets;
        view.as_ref().filter(|_| now + self.clock_offset < *readable_until)
    }

    fn strike(&mut self, now: Time, voters: usize, random: &mut StdRng) {
        let span = Duration::from_millis(*[20, 100, 400, 1_500].choose(random).unwrap());
        match random.random_range(0..12) {
            0 => *self = Self::new(random),
            1 | 2 => self.paused_until = now + span,
            3 | 4 => _ = self.cut_until.insert(random.random_range(0..voters), now + span),
            5 => self.cut_until.extend((0..voters).map(|server| (server, now + span))),
            6 => self.harm = *[0.0, 0.02, 0.2].choose(random).unwrap(),
            7 => self.map_at = now + 4 * span,
            8 => self.holder.set_memory_limit(random.random_range(0..20_000)),
            9 => {
                self.holder.hold(Vec::new(), &mut self.outlets, now + self.clock_offset);
                self.wanted = None;
            }
            _ => self.heal(),
        }
    }

    fn heal(&mut self) {
        (self.paused_until, self.cut_until, self.harm, self.map_at) = Default::default();
        self.holder.set_memory_limit(u64::MAX);
    }

    fn carry(
        &mut self,
        (servers, rations): (&[Server], &[Ration]),
        now: Time,
        random: &mut StdRng,
    ) {
        for call in self.calls.values_mut().filter(|call| call.arrives_at <= now) {
            let (Leg::Request(ask, request), server) = (&call.leg, &servers[call.server]) else {
                continue;
            };
            // A paused voter's feed is still answered from, by its server's other cores.
            let feed_of = |_| server.process.as_ref()?.replica.feed().cloned();
            let (ration, clock) = (&rations[call.server], now + server.clock_offset);
            let answer = match ask {
                Ask::Pull => answer_pull(request, feed_of, ration, clock).unwrap().0,
                Ask::Fill => answer_fill(request, feed_of, ration, clock).unwrap(),
            };
            *self.fed_bytes.entry(call.server).or_default() += answer.len();
            let is_cut = self.cut_until.get(&call.server).is_some_and(|&until| now < until);
            let is_lost = is_cut || server.process.is_none() || random.random_bool(self.harm);
            call.leg = if is_lost { Leg::Lost } else { Leg::Answer(answer) };
            call.arrives_at = now + delay(self.harm, random);
        }
    }

    fn take_turn(&mut self, wanted: &Wanted, now: Time, random: &mut StdRng) {
        let (holder, outlets, clock) =
            (&mut self.holder, &mut self.outlets, now + self.clock_offset);
        let is_answered = |call: &Call| {
            matches!(call.leg, Leg::Answer(_)) && call.arrives_at <= now.min(call.times_out_at)
        };
        let has_ended = |_: &u64, call: &mut Call| is_answered(call) || call.times_out_at <= now;
        for (token, call) in self.calls.extract_if(.., has_ended) {
            let answer = if let Leg::Answer(bytes) = &call.leg { Some(&bytes[..]) } else { None };
            holder.handle_answer(token, answer.filter(|_| is_answered(&call)), outlets, clock);
            self.wake_at = clock;
        }
        if now >= self.map_at && self.wanted.as_ref() != Some(wanted) {
            holder.hold(vec![wanted.clone()], outlets, clock);
            (self.wanted, self.wake_at) = (Some(wanted.clone()), clock);
        }
        if clock >= self.wake_at {
            self.wake_at = holder.advance(outlets, clock);
        }
        for (server, ask, request, token) in outlets.calls.drain(..) {
            let (leg, arrives_at) = (Leg::Request(ask, request), now + delay(self.harm, random));
            let call =
                Call { server: server as usize, leg, arrives_at, times_out_at: now + CALL_TIMEOUT };
            self.calls.insert(token, call);
        }
    }
}

fn delay(harm: f64, random: &mut StdRng) -> Duration {
    Duration::from_millis(if random.random_bool(harm) { random.random_range(0..120) } else { 0 })
}

pub(crate) struct Copies {
    pub(crate) servers: Vec<CopyServer>,
    pub(crate) random: StdRng,
    /// The chance that a holder is struck in a millisecond.
    pub(crate) strike_odds: f64,
    oracle: Oracle,
    /// By voter's server.
    rations: Vec<Ration>,
    clock_offsets: Vec<Duration>,
    /// How many reads have gone to a copy that could be read.
    pub(crate) reads: u64,
}

impl Copies {
    /// `keeps_time` says that no monotonic clock jumps, so voters agree on what is overdue.
    pub(crate) fn new(count: usize, seed: u64, keeps_time: bool) -> Self {
        let mut random = StdRng::seed_from_u64(seed ^ 0xc0b1e5);
        let servers = (0..count).map(|_| CopyServer::new(&mut random)).collect();
        Self {
            servers,
            random,
            strike_odds: 0.0,
            oracle: Oracle::new(keeps_time),
            rations: Vec::new(),
            clock_offsets: Vec::new(),
            reads: 0,
        }
    }

    /// Follows a step of each voter.
    pub(crate) fn step(&mut self, voters: &mut [Server], wanted: &Wanted, now: Time) {
        if self.servers.is_empty() {
            return;
        }
        let processes = voters.iter_mut().filter_map(|server| server.process.as_mut());
        processes.for_each(|process| process.replica.set_has_copies(true));
        self.rations.resize_with(voters.len(), || Ration::new(VOTER));
        self.clock_offsets.resize(voters.len(), Duration::ZERO);
        for (index, voter) in voters.iter().enumerate() {
            // A clock goes back only after a start, which also makes a new ration.
            if std::mem::replace(&mut self.clock_offsets[index], voter.clock_offset)
                > voter.clock_offset
            {
                self.rations[index] = Ration::new(VOTER);
            }
        }
        self.oracle.watch(voters, now);
        for server in &mut self.servers {
            if self.random.random_bool(self.strike_odds) {
                server.strike(now, voters.len(), &mut self.random);
            }
            server.carry((voters, &self.rations), now, &mut self.random);
            if now >= server.paused_until {
                server.take_turn(wanted, now, &mut self.random);
            }
            if let Some(view) = server.readable_view(now) {
                self.oracle.check(view, now + server.clock_offset, now);
            }
        }
    }

    /// The view of a copy that is drawn at random, if that answers reads.
    pub(crate) fn draw(&mut self, now: Time) -> Option<View> {
        let view = self.servers.choose(&mut self.random)?.readable_view(now).cloned();
        view.inspect(|_| self.reads += 1)
    }

    /// The same, for half of the reads that ask. The others go to a voter.
    pub(crate) fn divert(&mut self, now: Time) -> Option<View> {
        self.random.random::<bool>().then(|| self.draw(now))?
    }

    pub(crate) fn readable_views(&self, now: Time) -> impl Iterator<Item = View> {
        self.servers.iter().filter_map(move |server| server.readable_view(now).cloned())
    }

    pub(crate) fn heal(&mut self) {
        self.strike_odds = 0.0;
        self.servers.iter_mut().for_each(CopyServer::heal);
    }
}

impl World {
    /// What the latest map says to the holder of a copy.
    pub(crate) fn wanted(&self) -> Wanted {
        let members = &self.roster.members[..self.servers[0].replicas];
        let voters = members.iter().map(|member| member.server).collect();
        Wanted { shard_id: SHARD_ID, voters, known: self.known() }
    }

    /// Runs until each copy shows all that a voter shows now, and says how long that took.
    pub(crate) fn await_copies(&mut self) -> Duration {
        let views = self.servers.iter().filter_map(|server| server.readable_view(self.now));
        let position = views.map(|view| view.position()).max().unwrap_or(0);
        self.run_until("the copies have caught up", |world| {
            let views = world.copies.readable_views(world.now);
            views.filter(|view| view.position() >= position).count() == world.copies.servers.len()
        })
    }
}
