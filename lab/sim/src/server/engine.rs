//! The store's own `Engine`, on a simulated disk and network.

use std::sync::Arc;

use oncue_bench::plan::{Key, REPLICAS};
use oncue_proto::{Answer, Buffer, Call, Replicas, Status, Time};
use oncue_store::copy::Feed;
use oncue_store::gate::{Usher, Visit};
use oncue_store::link::{
    Arrival, Carrier, Due, Finding, Link, Parcel, Pulse, SnapshotPace, TICK, Watch, receive,
};
use oncue_store::wire::Addressed;
use oncue_store::{
    Conditions, Replica, Save, Settings, Snapshot, Surroundings, Table, View, decode, encode,
};
use rand::Rng;
use zerocopy::FromBytes;

use super::copies::Copies;
use crate::hardware::Disk;
use crate::host::{Context, Ticket, Token};
use crate::routes::{Routes, plain_call};

/// A simulated server never fills up, and is never asked to stop.
const CONDITIONS: Conditions = Conditions {
    memory_limit_bytes: u64::MAX,
    disk_has_room: true,
    intake: oncue_store::Intake::All,
    flush_time: std::time::Duration::ZERO,
    is_handing_over: false,
    others: oncue_store::Usage::NONE,
};

pub(super) enum Input {
    Frame(Buffer),
    Write(Ticket, Buffer, Time),
    CallEnd {
        link: usize,
        token: u64,
        is_delivered: bool,
    },
    /// The end of a call of its read copies, with the answer if there was one.
    ForCopies(u64, Option<Buffer>),
}

/// A write that a replica has taken.
type Waiter = (Ticket, Visit);

/// What the cores may know of one replica.
pub(super) struct Member {
    pub(super) rank: usize,
    pub(super) leader: Option<usize>,
    pub(super) view: Option<View>,
    pub(super) feed: Option<Arc<Feed>>,
    readable_until: Time,
}

impl Member {
    pub(super) fn readable(&self, now: Time) -> Option<&View> {
        self.view.as_ref().filter(|_| now < self.readable_until)
    }
}

struct Peer {
    server: usize,
    route: Arc<Replicas>,
    link: Link,
    watch: Watch,
}

pub(super) struct Engine {
    pub(super) due_ns: u64,
    /// By slot, which is in the order of their shards' numbers.
    pub(super) members: Vec<Member>,
    pub(super) copies: Option<Copies>,
    shard_ids: Vec<u32>,
    peers: Vec<Peer>,
    snapshot_pace: SnapshotPace,
    tick_at: oncue_store::Time,
    inbox: Vec<Input>,
    usher: Usher,
    replicas: oncue_store::Engine<Waiter>,
}

impl Engine {
    pub(super) fn start(
        server: usize,
        disk: &Disk,
        is_founding: bool,
        context: &mut Context,
    ) -> Self {
        let (world, mut peers) = (context.world, Vec::<Peer>::new());
        let mut routes = Routes::new(world, Arc::clone(context.link), context.random);
        let (mut members, mut shard_ids) = (Vec::new(), Vec::new());
        let mut engine = oncue_store::Engine::default();
        let own_server = server as u32;
        let rank_in = |shard| world.placement.replicas(shard).iter().position(|&it| it == server);
        let shards =
            (0..world.plan.size.servers).filter_map(|shard| Some((shard, rank_in(shard)?)));
        let shards: Vec<_> = shards.collect();
        for (service, _) in world.plan.workload.caches() {
            for &(shard, rank) in &shards {
                let servers = world.placement.replicas(shard);
                for server in servers {
                    if peers.iter().all(|peer| peer.server != server) {
                        let route = routes.to([server], context.random);
                        peers.push(Peer {
                            server,
                            route,
                            link: Link::new(own_server, context.random.random()),
                            watch: Watch::default(),
                        });
                    }
                }
                let initial =
                    world.ballast.clone().unwrap_or_else(|| Table::new(context.random.random()));
                let limits = world.options.limits;
                let roster = oncue_store::Roster::founding(servers.map(|server| server as u32));
                let (replicas, member) = (REPLICAS, roster.members[rank]);
                let settings = Settings { rank, replicas, member, roster, initial, limits };
                let files = disk.files.get(&members.len()).cloned().unwrap_or_default();
                // Drawing fewer bits would shift every later draw, and so what each seed means.
                let (start_id, now) = (context.random.random::<u128>() as u64, context.store_now());
                let mut replica = Replica::new(files.recover(settings), start_id, now);
                replica.set_format(13);
                if is_founding && rank == 0 {
                    let outcome = replica.begin_epoch(oncue_store::NewEpoch::FIRST, now);
                    assert_eq!(outcome, Ok(()).into(), "it is new");
                }
                let shard_id = world.shard_id(Key::new(service, shard, 0));
                replica.set_has_copies(world.placement.copies() > REPLICAS);
                let (feed, readable_until) = (replica.feed().cloned(), Time::ZERO);
                engine.join(members.len(), (shard_id.into(), rank), replica);
                members.push(Member { rank, leader: None, view: None, feed, readable_until });
                shard_ids.push(shard_id);
            }
        }
        // One of the links is to itself.
        let links = peers.len().max(2) - 1;
        peers.iter_mut().for_each(|peer| peer.link.share_with(links));
        let (snapshot_pace, tick_at, inbox) = Default::default();
        Self {
            due_ns: 0,
            members,
            copies: Copies::start(server, context),
            shard_ids,
            peers,
            snapshot_pace,
            tick_at,
            inbox,
            usher: Usher::default(),
            replicas: engine,
        }
    }

    pub(super) fn member(&self, shard_id: u32) -> Option<&Member> {
        self.shard_ids.binary_search(&shard_id).ok().map(|slot| &self.members[slot])
    }

    pub(super) fn submit(&mut self, input: Input, context: &Context) {
        self.inbox.push(input);
        self.due_ns = self.due_ns.min(context.now_ns + context.world.options.hardware.wake_ns);
    }

    pub(super) fn run(&mut self, disk: &mut Disk, context: &mut Context) -> Vec<(Ticket, Answer)> {
        let now = context.store_now();
        for (slot, number) in disk.take_flushed(context.now_ns) {
            self.replicas.handle_saved(slot, number, now);
        }
        while let Some(slot) = disk.take_snapshot(context.now_ns) {
            self.replicas.handle_snapshot_saved(slot, true, now);
        }
        if self.tick_at <= now {
            self.tick(context);
        }
        let copies_wake_at = self.run_copies(context);
        let flush_time = std::time::Duration::from_nanos(context.world.options.hardware.flush_ns);
        let conditions = Conditions { flush_time, ..CONDITIONS };
        let Self { members, shard_ids, peers, usher, .. } = self;
        let mut outlets =
            Outlets { members, shard_ids, peers, usher, disk, context, answers: Vec::new() };
        for input in self.inbox.drain(..) {
            outlets.handle(input, &mut self.replicas, now);
        }
        let wake_at = self.replicas.advance(&conditions, &mut outlets, now);
        let answers = outlets.answers;
        for (label, envelope) in std::mem::take(self.replicas.outgoing()).iter() {
            link_to(&mut self.peers, label.server)
                .expect("no shard moves")
                .push(label, envelope, now);
        }
        let wake_at = wake_at.min(self.pump(context)).min(copies_wake_at);
        let hardware = &context.world.options.hardware;
        disk.flush(context.now_ns, hardware, context.random);
        let due_ns = context.clock.reaches(host_time(wake_at)).min(disk.due_ns());
        self.due_ns = due_ns.max(context.now_ns).saturating_add(hardware.wake_ns);
        answers
    }

    /// Returns when they next want a turn.
    fn run_copies(&mut self, context: &mut Context) -> oncue_store::Time {
        let Some(copies) = &mut self.copies else { return oncue_store::Time::MAX };
        for input in self.inbox.extract_if(.., |input| matches!(input, Input::ForCopies(..))) {
            if let Input::ForCopies(token, answer) = input {
                copies.hear(token, answer.as_deref(), context);
            }
        }
        copies.advance(context)
    }

    /// Takes a note on the core that read it.
    pub(super) fn hear_note(&mut self, note: Buffer, context: &Context) {
        let (pulse, rest) = Pulse::split(&note).expect("the transport delivers what was sent");
        let peer = self.peers.iter().find(|peer| peer.server == pulse.server() as usize);
        peer.expect("it shares a shard").link.health().hear(pulse, context.store_now());
        if !rest.is_empty() {
            self.submit(Input::Frame(note), context);
        }
    }

    /// Sends pulses and looks for silences, as a real server's cores do.
    fn tick(&mut self, context: &mut Context) {
        let now = context.store_now();
        self.tick_at = oncue_store::Time::MAX;
        for Peer { server, route, link, watch } in &mut self.peers {
            link.health().pulse_if_due(now, |pulse| send_note(route, pulse, context));
            match watch.look(link.health(), now) {
                Finding::Silent => self.replicas.handle_silence(*server as u32, now),
                Finding::SilentAt(at) => self.tick_at = self.tick_at.min(at).min(now + TICK),
                Finding::Nothing => {}
            }
        }
    }

    /// Sends whatever may go now, and says when more may.
    fn pump(&mut self, context: &mut Context) -> oncue_store::Time {
        let (now, mut due) = (context.store_now(), Due::NEVER);
        // From a random start, so that snapshots to several servers share their pace.
        let first = context.random.random_range(0..self.peers.len().max(1));
        for number in (first..self.peers.len()).chain(0..first) {
            let Peer { route, link, .. } = &mut self.peers[number];
            let mut way = Way { number, route, context };
            due = due.min(link.pump(&mut way, &mut self.snapshot_pace, now));
            if due.by_tick != Due::NEVER.by_tick || link.health().is_pulsing(now) {
                self.tick_at = self.tick_at.min(now + TICK);
            }
        }
        due.at.min(self.tick_at)
    }
}

/// The transport, as the link of this number sees it.
struct Way<'a, 'b> {
    number: usize,
    route: &'a Arc<Replicas>,
    context: &'a mut Context<'b>,
}

impl Carrier for Way<'_, '_> {
    fn send_note(&mut self, message: &[u8]) -> bool {
        send_note(self.route, message, self.context)
    }

    fn call(&mut self, message: &[u8], timeout: std::time::Duration, token: u64) {
        let Self { number, route, context } = self;
        let method = context.world.method(context.world.store_service(), true);
        let times = (context.now(), context.now() + timeout);
        let call = plain_call(Arc::clone(route), method, message.into(), times);
        context.calls.push((Call { is_write: true, ..call }, Token::Link(*number, token)));
    }
}

fn send_note(route: &Arc<Replicas>, note: &[u8], context: &mut Context) -> bool {
    context.notes.push((Arc::clone(route), note.into()));
    true
}

/// Where the replicas' outputs go, during one turn.
struct Outlets<'a> {
    members: &'a mut [Member],
    shard_ids: &'a [u32],
    peers: &'a mut [Peer],
    usher: &'a mut Usher,
    disk: &'a mut Disk,
    context: &'a Context<'a>,
    answers: Vec<(Ticket, Answer)>,
}

impl Outlets<'_> {
    fn handle(
        &mut self,
        input: Input,
        replicas: &mut oncue_store::Engine<Waiter>,
        now: oncue_store::Time,
    ) {
        match input {
            Input::ForCopies(..) => unreachable!("the copies have taken theirs"),
            Input::CallEnd { link, token, is_delivered } => {
                self.peers[link].link.handle_call_end(token, is_delivered, now)
            }
            Input::Frame(frame) => {
                let mut parcel = Parcel::<Arrival>::default();
                let deliver = |((shard_id, from), _), envelope: &[u8], arrived_at| {
                    let slot = slot_of(self.shard_ids, shard_id);
                    parcel.push(Arrival { slot, from, link_id: 0, arrived_at }, envelope);
                };
                receive(&frame, now, |server| link_to(self.peers, server), deliver);
                replicas.handle_envelopes(&parcel, now);
            }
            Input::Write(ticket, payload, arrived_at) => {
                let (header, body) = Addressed::ref_from_prefix(&payload).expect("it was checked");
                let slot = slot_of(self.shard_ids, header.shard_id.get());
                let request = decode(body).expect("the transport delivers what was sent");
                let [arrived_at, deadline] =
                    [arrived_at, ticket.deadline].map(|it| it - Time::ZERO);
                let (places, deadline) = (header.places.get(), header.first_deadline(deadline));
                let waiter = (ticket, Visit { places, arrived_at, taken_at: now, deadline });
                if arrived_at + self.context.world.settings.core_wait_max < now {
                    let refusal = oncue_store::Answer::Refused(oncue_store::Refusal::Overloaded);
                    return self.answer([(waiter, refusal)].into_iter());
                }
                replicas.ask((slot, waiter), self, |it, ticket| {
                    it.handle_write(ticket, request, deadline, now)
                });
            }
        }
    }
}

impl Surroundings for Outlets<'_> {
    type Waiter = Waiter;

    fn publish(&mut self, slot: usize, replica: Option<&Replica>, _: oncue_store::Time) {
        let (member, replica) = (&mut self.members[slot], replica.expect("a replica has panicked"));
        if member.view.as_ref().map(View::position) != Some(replica.progress().position) {
            member.view = replica.view().or(member.view.take());
        }
        (member.readable_until, member.leader) =
            (host_time(replica.readable_until()), replica.leader());
    }

    fn save(&mut self, slot: usize, save: Save) {
        self.disk.write(slot, save);
    }

    fn save_snapshot(&mut self, slot: usize, snapshot: Box<Snapshot>) {
        let flush_ns = self.context.world.options.hardware.flush_ns;
        self.disk.write_snapshot(self.context.now_ns + flush_ns, slot, snapshot);
    }

    fn answer(&mut self, answers: impl Iterator<Item = (Waiter, oncue_store::Answer)>) {
        for ((ticket, visit), answer) in answers {
            let mut response = encode(&answer);
            self.usher.answer(visit, self.context.store_now()).add_to(&mut response);
            self.answers.push((ticket, Answer::Response(Status::Ok, response.into())));
        }
    }
}

fn link_to(peers: &mut [Peer], server: u32) -> Option<&mut Link> {
    peers.iter_mut().find(|peer| peer.server == server as usize).map(|peer| &mut peer.link)
}

fn slot_of(shard_ids: &[u32], shard_id: u64) -> usize {
    shard_ids.binary_search(&(shard_id as u32)).expect("every host has the same placement")
}

fn host_time(time: oncue_store::Time) -> Time {
    Time::ZERO + time
}
