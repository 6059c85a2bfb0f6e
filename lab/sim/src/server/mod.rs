//! A server's handlers. Their work is charged to the core instead of being spun.

mod copies;
mod engine;

use std::collections::BTreeMap;

use oncue_bench::measure::CopyWrites;
use oncue_bench::payload::ComputeRequest;
use oncue_bench::plan::{Key, PRELOADED, Window};
use oncue_bench::workload::{self, ServiceKind};
use oncue_proto::{Answer, Buffer, Ending, Note, Status, Time};
use oncue_store::copy::{Ration, may_answer};
use oncue_store::hot::Heat;
use oncue_store::wire::{Addressed, Get, NO_RANK};
use oncue_store::{FIRST_CAS, ItemRef, View};
use rand::Rng;
use zerocopy::FromBytes;

use self::engine::{Engine, Input};
use crate::HotKeys;
use crate::hardware::{Disk, Files};
use crate::host::{Context, Ticket};
use crate::routes::{join, written};
use crate::world::World;

pub(crate) struct Server {
    index: usize,
    /// `None` until the process has started.
    engine: Option<Engine>,
    disk: Disk,
    /// Over all its lives, but for those that its present copies have applied.
    copy_writes: CopyWrites,
    /// It counts by the clock of the present life.
    ration: Option<Ration>,
    /// It has never started, and founds its shards when it does.
    is_new: bool,
    /// What a restore from an old copy would find.
    backup: BTreeMap<usize, Files>,
    /// For each service.
    slowdowns: Vec<Vec<(Window, f64)>>,
    /// By the lane that a read came in on, whose core nearly always runs it.
    heat: BTreeMap<usize, Heat>,
}

impl Server {
    pub(crate) fn new(index: usize, world: &World) -> Self {
        let services = 0..world.services.len();
        let slowdowns = services.map(|service| world.plan.slowdowns(service, index)).collect();
        Self {
            index,
            engine: None,
            is_new: true,
            disk: Disk::default(),
            copy_writes: CopyWrites::default(),
            ration: None,
            backup: BTreeMap::new(),
            slowdowns,
            heat: BTreeMap::new(),
        }
    }

    /// When the store's thread next runs.
    pub(crate) fn due_ns(&self) -> u64 {
        self.engine.as_ref().map_or(0, |engine| engine.due_ns)
    }

    /// Gives the store's thread a turn, and returns the answers to the writes that have ended.
    pub(crate) fn run_replicas(&mut self, context: &mut Context) -> Vec<(Ticket, Answer)> {
        let start =
            || Engine::start(self.index, &self.disk, std::mem::take(&mut self.is_new), context);
        self.engine.get_or_insert_with(start).run(&mut self.disk, context)
    }

    pub(crate) fn hear(
        &mut self,
        (link, token): (usize, u64),
        ending: &Ending,
        context: &mut Context,
    ) {
        let is_delivered = matches!(ending, Ending::Response(..));
        self.engine().submit(Input::CallEnd { link, token, is_delivered }, context);
    }

    pub(crate) fn hear_for_copies(&mut self, token: u64, ending: Ending, context: &mut Context) {
        let answer = match ending {
            Ending::Response(Status::Ok, answer) => Some(answer),
            _ => None,
        };
        self.engine().submit(Input::ForCopies(token, answer), context);
    }

    pub(crate) fn copy_writes(&self) -> CopyWrites {
        let copies = self.engine.iter().flat_map(|engine| &engine.copies);
        let applied = self.copy_writes.applied + copies.map(|it| it.applied_writes()).sum::<u64>();
        CopyWrites { applied, ..self.copy_writes }
    }

    pub(crate) fn hear_note(&mut self, note: Note, context: &mut Context) {
        self.engine().hear_note(note.bytes, context);
    }

    /// Returns the core time that it takes, and the answer unless that has to wait for the store.
    pub(crate) fn handle(
        &mut self,
        ticket: Ticket,
        request: Buffer,
        arrived_at: Time,
        context: &mut Context,
    ) -> (u64, Option<Answer>) {
        let (world, service) = (context.world, ticket.target.service);
        let look_up_ns = world.options.hardware.look_up_ns;
        let (own_ns, (work_ns, response)) = match world.plan.workload.services.get(service) {
            None if !ticket.target.is_write => {
                let engine = self.engine.as_ref();
                let feed_of = |shard_id: u64| engine?.member(shard_id as u32)?.feed.clone();
                let ration =
                    self.ration.get_or_insert_with(|| Ration::new(copies::means_in(world)));
                let (answer, fed) = copies::answer(&request, feed_of, ration, context.store_now());
                self.copy_writes.fed += fed;
                (look_up_ns * (1 + fed), (0, answer))
            }
            None => {
                self.engine().submit(Input::Frame(request), context);
                (look_up_ns, (0, Buffer::new()))
            }
            Some(_) if ticket.target.is_write => {
                let (header, _) =
                    Addressed::ref_from_prefix(&request).expect("a write has a header");
                context.books.write_calls_run.push(header.staged.get() as u32);
                self.engine().submit(Input::Write(ticket, request, arrived_at), context);
                return (look_up_ns, None);
            }
            Some(spec) => match spec.kind {
                ServiceKind::Cache(_) => {
                    (look_up_ns, self.read(ticket, (&request, arrived_at), context))
                }
                ServiceKind::Compute(_) => (0, compute(&request)),
            },
        };
        if service != world.store_service() && context.plan_ns() >= world.plan.measure_from_ns() {
            let wait = context.now() - arrived_at;
            context.books.handler_waits.record(wait.as_nanos() as u64);
        }
        let slowdowns = self.slowdowns[service].iter();
        let on = slowdowns.filter(|(window, _)| window.contains(context.plan_ns()));
        let work_ns = f64::from(work_ns) * on.map(|(_, factor)| factor).product::<f64>();
        (own_ns + work_ns as u64, Some(Answer::Response(Status::Ok, response)))
    }

    /// A key that the store does not hold has its preloaded value, which follows from the key.
    fn read(
        &mut self,
        ticket: Ticket,
        (request, arrived_at): (&[u8], Time),
        context: &Context,
    ) -> (u32, Buffer) {
        let get = Get::parse(request).expect("the transport delivers what was sent");
        let engine = self.engine.as_mut().expect("the store starts before the cores do anything");
        let (shard_id, now) = (get.request.shard_id.get(), context.store_now());
        let (ranks, view) = match engine.member(shard_id as u32) {
            Some(member) => (
                [member.rank as u8, member.leader.map_or(NO_RANK, |rank| rank as u8)],
                member.readable(context.now()).filter(|view| get.may_read(view)),
            ),
            None => {
                let view = engine.copies.as_ref().and_then(|copies| copies.readable(shard_id, now));
                ([NO_RANK; 2], view.filter(|view| may_answer(view, &get, &[get.key], now)))
            }
        };
        // A read that only checks is a question for the leader, which either answer names.
        let Some(view) = view.filter(|_| get.request.only_checks == 0) else {
            return (0, get.send_elsewhere(&[], ranks, join));
        };
        let mut preloaded = Buffer::new();
        let item = view.get(get.key).unwrap_or_else(|| {
            let key = Key::from_name(get.key).expect("a builder named it");
            let value = context.world.value(key, PRELOADED);
            preloaded = written(value.bytes, |bytes| value.write(bytes));
            ItemRef { value: &preloaded, flags: PRELOADED, cas: FIRST_CAS }
        });
        let work_ns = context.world.plan.read_work_ns(ticket.target.service, context.plan_ns());
        if context.world.options.hot_keys == HotKeys::Unshared {
            return (work_ns, get.respond((view.seen(), Some(item)), || ranks, join));
        }
        let asked = (&get, oncue_store::Time::from_nanos(arrived_at.as_nanos()));
        let heat = self.heat.entry(ticket.lane).or_default();
        (work_ns, heat.respond(asked, (view, Some(item)), || ranks, join))
    }

    fn engine(&mut self) -> &mut Engine {
        self.engine.as_mut().expect("the store starts before the cores do anything")
    }

    pub(crate) fn back_up(&mut self) {
        self.backup = self.disk.files.clone();
    }

    pub(crate) fn die(&mut self, disk: workload::Disk, random: &mut impl Rng) {
        self.copy_writes = self.copy_writes();
        (self.engine, self.ration) = (None, None);
        self.disk.lose_power(random);
        match disk {
            workload::Disk::Kept => {}
            workload::Disk::Old => self.disk.files = self.backup.clone(),
            workload::Disk::Empty => self.disk.files.clear(),
        }
    }

    pub(crate) fn is_ready(&self, now: Time) -> bool {
        let is_ready = |engine: &Engine| engine.members.iter().all(|it| it.readable(now).is_some());
        self.engine.as_ref().is_some_and(is_ready)
    }

    /// Whether each of its replicas follows, or is, the preferred leader, and its copies are
    /// filled.
    pub(crate) fn is_settled(&self) -> bool {
        self.engine.iter().all(|engine| {
            engine.members.iter().all(|member| member.leader.unwrap_or(member.rank) == 0)
                && engine.copies.iter().all(|copies| copies.are_filled())
        })
    }

    pub(crate) fn view(&self, shard_id: u32) -> Option<&View> {
        self.engine.as_ref()?.member(shard_id)?.view.as_ref()
    }
}

fn compute(request: &[u8]) -> (u32, Buffer) {
    let (work_ns, answer) = ComputeRequest::answer(request).expect("a request has a header");
    (work_ns, written(answer.bytes, |bytes| answer.write(bytes)))
}
