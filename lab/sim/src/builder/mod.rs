//! A host's share of the load: what is due, and whose calls those are.

mod burst;
mod failover;
mod hot;
mod ledger;
mod reads;
mod stream;
mod writes;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use oncue_bench::measure::{Class, Ending as Verdict, Offer};
use oncue_bench::plan::{Arrivals, Call, IncastStart, Operation};
use oncue_proto::{Downlink, Ending, PageClass, PageCutoffs, plan_page};
use rand::Rng;
use slab::Slab;

use self::burst::BurstCalls;
use self::failover::AttemptKey;
use self::ledger::{Expected, Page, Pending};
use self::stream::StreamCalls;
use self::writes::{GateKey, Gates, Probe, WriteLane};
use crate::host::{Context, Token};
use crate::routes::{Routes, written};
use crate::world::World;
use crate::{Balance, HotKeys, NEVER};

/// As on the real rigs, a busy core still keeps up with its load, by making calls for this long.
const TURN_NS_MAX: u64 = 100_000;

/// What a call on the transport, or a pause, is for.
#[derive(Clone, Copy)]
pub(crate) enum Errand {
    /// The pending read or compute call with this key.
    Read(usize),
    /// An attempt at a write.
    Attempt(AttemptKey),
    /// The timer that looks whether its server is silent, or a question about that.
    Silence(AttemptKey),
    /// The pause of a client's writes to the shard with this number.
    Write { client: usize, shard_id: u32 },
    /// The timer of those that wait behind an attempt or at a gate.
    HeldWrites { client: usize, shard_id: u32 },
    /// The timer of a client's gate.
    Gate { client: usize, to: GateKey },
    /// A call that only opens a session.
    Greeting,
    /// The open call of a lone burst with this key.
    Burst(usize),
    /// The open call of a stream with this key.
    Stream(usize),
}

/// A client in the sense of the store's promises, with an identity of its own on the network.
struct Client {
    id: u32,
    routes: Routes,
    /// How far it has seen each shard come.
    positions: Vec<oncue_store::Seen>,
    /// By shard, for those whose copies have passed a read on.
    copy_backoffs: BTreeMap<u32, oncue_store::CopyBackoff>,
    /// By service.
    gates: BTreeMap<usize, Gates>,
    writers: BTreeMap<u32, WriteLane>,
    /// By shard.
    hot_keys: BTreeMap<u32, hot::ShardsHotKeys>,
}

enum Source {
    Pages(Arrivals),
    Incast(IncastStart),
}

pub(crate) struct Builder {
    /// It picks the cell that its clients read.
    number: u64,
    epoch_ns: u64,
    source: Source,
    /// When the source is next due, in the plan's time.
    source_due_ns: Option<u64>,
    pub(crate) burst: BurstCalls,
    pub(crate) stream: StreamCalls,
    probes: Vec<Probe>,
    probes_due_ns: u64,
    /// All pauses are as long, so these are in order.
    pauses: VecDeque<(u64, Errand)>,
    /// The few reads that are past their first call, by their keys in `pending`.
    rereads: BTreeMap<usize, reads::Reread>,
    /// Those that other reads of a hot key may wait for, by the same keys.
    fetches: BTreeMap<usize, (hot::Fetch, reads::Read)>,
    /// One, or on a slice thousands. Each is made when it is first used.
    clients: Vec<Option<Client>>,
    pending: Slab<Pending>,
    pages: Slab<Page>,
    /// Hosts take turns at these, so that no two clients, writes or calls have the same.
    next_id: u32,
    /// It has been writing since before the run. One that has died, or has no warm-up, has not.
    has_a_past: bool,
    /// One in this many pairs of a client and a shard has its reads kept for the checker.
    read_sampling: u32,
}

impl Builder {
    pub(crate) fn new(host: usize, world: &World) -> Self {
        let plan = &world.plan;
        let (source, source_due_ns) = match host.checked_sub(world.builders.end) {
            None => {
                let arrivals = Arrivals::new(plan, host as u64, 1.0 / world.builders.len() as f64);
                let first_ns = Some(arrivals.first_ns(plan)).filter(|&it| it < plan.end_ns());
                (Source::Pages(arrivals), first_ns)
            }
            Some(sender) => {
                let (event, sender) = world.incast_senders[sender];
                let start = IncastStart { event, occurrence: 0, sender };
                (Source::Incast(start), start.due_ns(plan))
            }
        };
        let clients = if world.is_crowd(host) { plan.workload.fleet.builders.max(1) } else { 1 };
        let (probes, probes_due_ns) = Probe::share_of(host, world);
        let stream =
            world.script.as_ref().map(|it| StreamCalls::new(it, host - world.builders.start));
        Self {
            number: world.builder_number(host),
            epoch_ns: world.epoch_ns,
            has_a_past: plan.measure_from_ns() > 0,
            source,
            source_due_ns,
            burst: world.burst.as_ref().map(BurstCalls::new).unwrap_or_default(),
            stream: stream.unwrap_or_default(),
            probes,
            probes_due_ns,
            pauses: VecDeque::new(),
            rereads: BTreeMap::new(),
            fetches: BTreeMap::new(),
            clients: (0..clients).map(|_| None).collect(),
            pending: Slab::new(),
            pages: Slab::new(),
            next_id: host as u32 + 1,
            read_sampling: ledger::read_sampling(plan),
        }
    }

    pub(crate) fn due_ns(&self) -> u64 {
        let source_ns = self.source_due_ns.map_or(NEVER, |due_ns| self.epoch_ns + due_ns);
        let pause_ns = self.pauses.front().map_or(NEVER, |&(until_ns, _)| until_ns);
        let scripted_ns = self.burst.due_ns().min(self.stream.due_ns());
        source_ns.min(pause_ns).min(self.probes_due_ns).min(scripted_ns)
    }

    /// Returns whether they are those of whole pages, and no others.
    pub(crate) fn start_due_calls(&mut self, context: &mut Context) -> bool {
        while let Some((_, errand)) = self.pauses.pop_front_if(|pause| pause.0 <= context.now_ns) {
            match errand {
                Errand::Read(key) => self.send_read(key, context),
                Errand::Write { client, shard_id } => self.resume_writes(client, shard_id, context),
                Errand::HeldWrites { client, shard_id } => {
                    self.review_writes(client, shard_id, context)
                }
                Errand::Gate { client, to } => self.review_gate(client, to, context),
                Errand::Silence(attempt) => self.look_for_silence(attempt, context),
                Errand::Attempt(_) | Errand::Greeting | Errand::Burst(_) | Errand::Stream(_) => {
                    unreachable!("such calls never pause")
                }
            }
        }
        if let Some(burst) = &context.world.burst {
            self.start_burst_calls(burst, context);
        }
        if let Some(script) = &context.world.script {
            self.start_stream_page(script, context);
        }
        if self.probes_due_ns <= context.now_ns {
            self.probe(context);
        }
        let is_first = context.calls.is_empty();
        while let Some(due_ns) = self.source_due_ns.filter(|&due_ns| due_ns <= context.plan_ns())
            && context.calls.len() as u64 * context.world.options.hardware.generate_ns < TURN_NS_MAX
        {
            self.start_arrival(due_ns, context);
        }
        is_first && matches!(self.source, Source::Pages(_)) && !context.world.is_slice()
    }

    fn start_arrival(&mut self, due_ns: u64, context: &mut Context) {
        let plan = &context.world.plan;
        let offer = |class| Offer { intended_ns: due_ns, class };
        let arrivals = match &mut self.source {
            Source::Pages(arrivals) => *arrivals,
            Source::Incast(start) => {
                let call = start.call(plan);
                context.books.tally.note_incast(*start, context.plan_ns());
                start.occurrence += 1;
                self.source_due_ns = start.due_ns(plan);
                let priority = PageClass::Normal.priority(context.random.random());
                return self.start_call(0, call, (offer(Class::Incast), None, priority), context);
            }
        };
        let (next_ns, mut random) = arrivals.advance(plan, due_ns);
        self.source_due_ns = Some(next_ns).filter(|&next_ns| next_ns < plan.end_ns());
        let (mut calls, mut page) = (Vec::new(), None);
        if context.world.is_slice() {
            arrivals.draw_calls(plan, due_ns, &mut random, &mut calls);
        } else if arrivals.keeps_page(plan, due_ns, &mut random) {
            plan.draw_page(due_ns, &mut random, &mut calls);
            page = self.open_page(due_ns, calls.len(), context);
        }
        let (client, priority) = (
            random.random_range(0..self.clients.len()),
            PageClass::Normal.priority(random.random()),
        );
        if context.world.options.hot_keys == HotKeys::Shared {
            self.survey(client, &calls, context);
        }
        let first_call = context.calls.len();
        for call in calls {
            let is_write = matches!(call.operation, Operation::Write(_));
            let class = if is_write { Class::Write } else { Class::Service(call.service) };
            self.start_call(client, call, (offer(class), page, priority), context);
        }
        if page.is_some() && context.world.options.balance == Balance::Credit {
            self.submit_page(first_call, context);
        }
    }

    /// Treats the calls from `first_call` on as the public `Page` does. Writes go their own way,
    /// after the large calls and before the small ones.
    fn submit_page(&mut self, first_call: usize, context: &mut Context) {
        let now = context.now();
        let Some(why) = PageCutoffs::default().refuse(now, &context.calls[first_call..]) else {
            let calls = &mut context.calls[first_call..];
            // A plan may move a call to another lane, where a write would have to open a session.
            calls.sort_by_key(|(call, _)| !call.is_write);
            let writes = calls.partition_point(|(call, _)| call.is_write);
            plan_page(now, &mut calls[writes..], context.random);
            return calls.sort_by_key(|(call, _)| (!call.is_large(), !call.is_write));
        };
        for (call, token) in context.calls.split_off(first_call) {
            match token {
                Token::Builder(Errand::Read(key)) => {
                    self.hear_read(key, Ending::Busy(why), context)
                }
                _ => context.calls.push((call, token)),
            }
        }
    }

    fn start_call(
        &mut self,
        client: usize,
        call: Call,
        (offer, page, priority): (Offer, Option<usize>, u8),
        context: &mut Context,
    ) {
        context.books.tally.offer(offer, Some(context.plan_ns()));
        let start_ns = context.now_ns;
        let pending =
            |expected| Pending { offer: Some(offer), page, client, priority, start_ns, expected };
        match call.operation {
            Operation::Compute(request) => {
                let mut answer = None;
                let payload =
                    written(request.body.bytes, |body| answer = Some(request.write(body)));
                let key = self.pending.insert(pending(Expected::Answer(answer.expect("just set"))));
                self.send_compute(key, call, payload, context);
            }
            Operation::Read(key, _) => {
                let read = reads::Read::new(key, context.now());
                let key = self.pending.insert(pending(Expected::Value(read)));
                self.start_read(key, read, context);
            }
            Operation::Write(key) => {
                let write_id = self.new_id(context);
                self.start_write(pending(Expected::Saved { key, write_id }), context);
            }
        }
    }

    /// Takes the end of a call on the transport.
    pub(crate) fn hear(&mut self, errand: Errand, ending: Ending, context: &mut Context) {
        match errand {
            Errand::Read(key) => self.hear_read(key, ending, context),
            Errand::Write { .. } | Errand::HeldWrites { .. } | Errand::Gate { .. } => {
                unreachable!("it is only a timer")
            }
            Errand::Stream(key) => self.hear_stream_call(key, ending, context),
            Errand::Burst(key) => self.hear_burst_call(key, ending, context),
            Errand::Attempt(attempt) => self.hear_attempt(attempt, ending, context),
            Errand::Silence(attempt) => self.hear_who_leads(attempt, ending, context),
            Errand::Greeting => {}
        }
    }

    /// Ends every open call as a timeout, and forgets all that the clients knew.
    pub(crate) fn die(&mut self, context: &mut Context) {
        let keys: Vec<_> = self.pending.iter().map(|(key, _)| key).collect();
        for key in keys {
            match self.pending[key].expected {
                Expected::Saved { .. } => {
                    self.end_write(key, oncue_store::Ending::Timeout, context)
                }
                _ => self.close(key, Verdict::TimedOut, context),
            }
        }
        for client in self.clients.iter_mut().filter_map(Option::take) {
            for mut lane in client.writers.into_values() {
                lane.record_call(oncue_history::Ending::Timeout, context);
            }
        }
        self.pauses.clear();
        self.fetches.clear();
        self.has_a_past = false;
    }

    pub(crate) fn holds_credit(&self) -> bool {
        self.clients.iter().flatten().any(|client| client.routes.credit_held_bytes() > 0)
    }

    fn pause(&mut self, errand: Errand, context: &Context) {
        self.pauses.push_back((context.now_ns + oncue_store::PAUSE.as_nanos() as u64, errand));
    }

    fn new_id(&mut self, context: &Context) -> u32 {
        let next_id = self.next_id.checked_add(context.world.hosts() as u32);
        std::mem::replace(&mut self.next_id, next_id.expect("no run is that long"))
    }

    fn client(&mut self, client: usize, context: &mut Context) -> &mut Client {
        if self.clients[client].is_none() {
            let world = context.world;
            let link = match self.clients.len() {
                1 => Arc::clone(context.link),
                _ => Arc::new(Downlink::new(&world.settings, 0)),
            };
            self.clients[client] = Some(Client {
                id: self.new_id(context),
                gates: BTreeMap::new(),
                routes: Routes::new(world, link, context.random).of_builder(world, self.number),
                copy_backoffs: BTreeMap::new(),
                positions: vec![Default::default(); world.services.len() * world.plan.size.servers],
                writers: BTreeMap::new(),
                hot_keys: BTreeMap::new(),
            });
        }
        self.clients[client].as_mut().expect("it has just been made")
    }
}
