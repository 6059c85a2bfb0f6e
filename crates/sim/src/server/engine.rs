//! The thread that runs all of a server's replicas, as `oncue-cache` has one.

use std::collections::BTreeMap;
use std::sync::Arc;

use oncue_bench::plan::{Key, REPLICAS};
use oncue_proto::{Answer, Buffer, Call, Replicas, Status, Time};
use oncue_store::link::{CALL_TIMEOUT, Link, SnapshotPace, pieces};
use oncue_store::{Output, Replica, Settings, TableBuilder, View, decode, encode};
use rand::Rng;
use zerocopy::FromBytes;

use crate::hardware::Disk;
use crate::host::{Context, Ticket, Token};
use crate::messages::WriteHeader;
use crate::routes::{Routes, plain_call};

pub(super) enum Input {
    Frame(Buffer),
    Write(Ticket, Buffer),
    Receipt { link: usize, is_delivered: bool },
}

/// One replica, and what the cores may know of it.
pub(super) struct Member {
    shard_id: u32,
    pub(super) rank: usize,
    /// Its own rank, if it knows of no leader.
    pub(super) leader: usize,
    pub(super) view: Option<View>,
    readable_until: Time,
    is_stirred: bool,
    /// The link to each other rank.
    links: [usize; REPLICAS],
    waiting: BTreeMap<u64, Ticket>,
    replica: Box<Replica>,
}

impl Member {
    pub(super) fn readable(&self, now: Time) -> Option<&View> {
        self.view.as_ref().filter(|_| now < self.readable_until)
    }

    fn stir(&mut self) -> &mut Replica {
        self.is_stirred = true;
        &mut self.replica
    }

    fn publish(&mut self) {
        if self.view.as_ref().map(View::position) != Some(self.replica.progress().position) {
            self.view = self.replica.view().or(self.view.take());
        }
        self.readable_until = host_time(self.replica.readable_until());
        self.leader = self.replica.leader().unwrap_or(self.rank);
    }
}

struct Peer {
    server: usize,
    route: Arc<Replicas>,
    link: Link,
}

pub(super) struct Engine {
    pub(super) due_ns: u64,
    /// By slot, which is in the order of their shards' numbers.
    pub(super) members: Vec<Member>,
    shard_ids: Vec<u32>,
    peers: Vec<Peer>,
    snapshot_pace: SnapshotPace,
    inbox: Vec<Input>,
    last_ticket: u64,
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
        let mut members = Vec::new();
        let rank_in = |shard| world.placement.replicas(shard).iter().position(|&it| it == server);
        let shards =
            (0..world.plan.size.servers).filter_map(|shard| Some((shard, rank_in(shard)?)));
        let shards: Vec<_> = shards.collect();
        for (service, _) in world.plan.workload.caches() {
            for &(shard, rank) in &shards {
                let links = world.placement.replicas(shard).map(|server| {
                    peers.iter().position(|peer| peer.server == server).unwrap_or_else(|| {
                        let route = routes.to([server], context.random);
                        peers.push(Peer {
                            server,
                            route,
                            link: Link::new(context.random.random()),
                        });
                        peers.len() - 1
                    })
                });
                let preloaded = TableBuilder::new(context.random.random()).build();
                let limits = world.options.limits;
                // Shards never move here, so a member's server can simply be its rank.
                let roster = oncue_store::Roster::founding(0..REPLICAS as u32);
                let (replicas, member) = (REPLICAS, roster.members[rank]);
                let settings = Settings { rank, replicas, member, roster, preloaded, limits };
                let files = disk.files.get(&members.len()).cloned().unwrap_or_default();
                // Drawing fewer bits would shift every later draw, and so what each seed means.
                let (start_id, now) = (context.random.random::<u128>() as u64, context.store_now());
                let mut replica = Box::new(Replica::new(files.recover(settings), start_id, now));
                if is_founding && rank == 0 {
                    replica.begin_epoch(oncue_store::NewEpoch::FIRST, now).expect("it is new");
                }
                members.push(Member {
                    shard_id: world.shard_id(Key::new(service, shard, 0)),
                    rank,
                    leader: rank,
                    view: None,
                    readable_until: Time::ZERO,
                    is_stirred: true,
                    links,
                    waiting: BTreeMap::new(),
                    replica,
                });
            }
        }
        let shard_ids = members.iter().map(|member| member.shard_id).collect();
        let (snapshot_pace, inbox) = Default::default();
        Self { due_ns: 0, members, shard_ids, peers, snapshot_pace, inbox, last_ticket: 0 }
    }

    fn slot(&self, shard_id: u32) -> usize {
        self.shard_ids.binary_search(&shard_id).expect("every host has the same placement")
    }

    pub(super) fn member(&self, shard_id: u32) -> &Member {
        &self.members[self.slot(shard_id)]
    }

    pub(super) fn submit(&mut self, input: Input, context: &Context) {
        self.inbox.push(input);
        self.due_ns = self.due_ns.min(context.now_ns + context.world.options.hardware.wake_ns);
    }

    pub(super) fn run(&mut self, disk: &mut Disk, context: &mut Context) -> Vec<(Ticket, Answer)> {
        let now = context.store_now();
        for (slot, number) in disk.take_flushed(context.now_ns) {
            self.members[slot].stir().handle_saved(number, now);
        }
        while let Some(slot) = disk.take_snapshot(context.now_ns) {
            self.members[slot].stir().handle_snapshot_saved(true, now);
        }
        for input in std::mem::take(&mut self.inbox) {
            self.handle(input, now);
        }
        let mut answers = Vec::new();
        let wake_times =
            (0..self.members.len()).map(|slot| self.advance(slot, disk, &mut answers, context));
        let wake_at =
            wake_times.fold(oncue_store::Time::MAX, Ord::min).min(self.send_frames(context));
        let hardware = &context.world.options.hardware;
        disk.flush(context.now_ns, hardware, context.random);
        let due_ns = context.clock.reaches(host_time(wake_at)).min(disk.due_ns());
        self.due_ns = due_ns.max(context.now_ns).saturating_add(hardware.wake_ns);
        answers
    }

    fn handle(&mut self, input: Input, now: oncue_store::Time) {
        match input {
            Input::Receipt { link, is_delivered } => {
                self.peers[link].link.handle_receipt(is_delivered)
            }
            Input::Frame(frame) => {
                for piece in pieces(&frame) {
                    let slot = self.slot(piece.shard_id as u32);
                    let member = &mut self.members[slot];
                    if let Some(envelope) =
                        self.peers[member.links[piece.from]].link.assemble(&piece)
                    {
                        member.stir().handle_envelope(piece.from, envelope, now);
                    }
                }
            }
            Input::Write(ticket, payload) => {
                let (header, body) =
                    WriteHeader::ref_from_prefix(&payload).expect("it was checked");
                let slot = self.slot(header.shard_id.get());
                let request = decode(body).expect("the transport delivers what was sent");
                self.last_ticket += 1;
                self.members[slot].waiting.insert(self.last_ticket, ticket);
                self.members[slot].stir().handle_write(self.last_ticket, request, now);
            }
        }
    }

    /// Lets a replica act, carries out what it asks, and says when it next wants a turn.
    fn advance(
        &mut self,
        slot: usize,
        disk: &mut Disk,
        answers: &mut Vec<(Ticket, Answer)>,
        context: &Context,
    ) -> oncue_store::Time {
        let (member, now) = (&mut self.members[slot], context.store_now());
        if !std::mem::take(&mut member.is_stirred) && now < member.replica.wake_at() {
            return member.replica.wake_at();
        }
        member.replica.advance(now);
        member.publish();
        while let Some(output) = member.replica.poll_output() {
            match output {
                Output::Send(to, envelope) => {
                    let sender = (member.shard_id.into(), member.rank);
                    self.peers[member.links[to.server as usize]].link.push(sender, &envelope);
                }
                Output::Save(save) => disk.write(slot, save),
                Output::SaveSnapshot(snapshot) => {
                    let flush_ns = context.world.options.hardware.flush_ns;
                    disk.write_snapshot(context.now_ns + flush_ns, slot, snapshot);
                }
                Output::Answer(ticket, answer) => {
                    let ticket = member.waiting.remove(&ticket).expect("a write is answered once");
                    answers.push((ticket, Answer::Response(Status::Ok, encode(&answer).into())));
                }
            }
        }
        member.replica.wake_at()
    }

    /// Sends whatever may go now, and says when more may.
    fn send_frames(&mut self, context: &mut Context) -> oncue_store::Time {
        let method = context.world.method(context.world.store_service(), true);
        let mut wake_at = oncue_store::Time::MAX;
        // From a random start, so that snapshots to several servers share their pace.
        let first = context.random.random_range(0..self.peers.len().max(1));
        for number in (first..self.peers.len()).chain(0..first) {
            let peer = &mut self.peers[number];
            match peer.link.poll_frame(&mut self.snapshot_pace, context.store_now()) {
                Err(at) => wake_at = wake_at.min(at),
                Ok(frame) => {
                    let (route, deadline) = (Arc::clone(&peer.route), context.now() + CALL_TIMEOUT);
                    let call = Call {
                        is_write: true,
                        ..plain_call(route, method, frame.bytes.into(), deadline)
                    };
                    context.calls.push((
                        call,
                        if frame.needs_receipt { Token::Link(number) } else { Token::Unheeded },
                    ));
                }
            }
        }
        wake_at
    }
}

fn host_time(time: oncue_store::Time) -> Time {
    Time::ZERO + time
}
