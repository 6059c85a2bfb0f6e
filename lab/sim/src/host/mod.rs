//! One machine, and the oncue process on it.
//!
//! Its cores ask the same `Planner` what to do as those of `oncue-host`. Each
//! turn is cut into steps that happen at one instant and then keep their core busy for their cost.

mod figures;
mod lanes;
mod life;
mod page_parts;
mod turns;
mod watch;
mod work;

use std::sync::Arc;
use std::time::Duration;

use oncue_proto::{
    Buffer, Call, Commitment, Downlink, MethodId, Replicas, Time, Transmit, Workers,
};
use oncue_sched::{Queue, Reviewer, Scheduler};
use rand::rngs::SmallRng;

pub(crate) use self::figures::{Figures, Totals};
use self::lanes::Lane;
use self::life::State;
use self::turns::Core;
use self::watch::Post;
use self::work::Task;
pub(crate) use self::work::Ticket;
use crate::NEVER;
use crate::books::Books;
use crate::builder::{Builder, Errand};
use crate::hardware::{Clock, Cpu, Port, Wires};
use crate::server::Server;
use crate::world::{METHODS, World};

/// What a host shares with the others of its group.
pub(crate) struct Surroundings<'a> {
    pub(crate) world: &'a World,
    pub(crate) books: &'a mut Books,
    pub(crate) wires: &'a mut Wires,
    pub(crate) transmit: &'a mut Transmit,
}

/// What a host gives its builder or its server, at one instant.
pub(crate) struct Context<'a> {
    pub(crate) world: &'a World,
    pub(crate) books: &'a mut Books,
    pub(crate) now_ns: u64,
    pub(crate) clock: Clock,
    pub(crate) random: &'a mut SmallRng,
    pub(crate) link: &'a Arc<Downlink>,
    /// The calls to start.
    pub(crate) calls: &'a mut Vec<(Call, Token)>,
    /// The notes to send.
    pub(crate) notes: &'a mut Vec<(Arc<Replicas>, Buffer)>,
}

impl Context<'_> {
    pub(crate) fn now(&self) -> Time {
        self.clock.read(self.now_ns)
    }

    /// The same reading, as the store takes it.
    pub(crate) fn store_now(&self) -> oncue_store::Time {
        oncue_store::Time::from_nanos(self.now().as_nanos())
    }

    /// Now, counted from the start of the warm-up.
    pub(crate) fn plan_ns(&self) -> u64 {
        self.now_ns.saturating_sub(self.world.epoch_ns)
    }
}

/// Who hears how a call ended.
#[derive(Clone, Copy)]
pub(crate) enum Token {
    /// A call of a server's holder of read copies.
    Copies(u64),
    Builder(Errand),
    /// The server's link of this number, and that link's own token for the call.
    Link(usize, u64),
}

pub(crate) struct Host {
    /// When its process next has something to do.
    due_ns: u64,
    pub(crate) port: Port,
    index: usize,
    now_ns: u64,
    state: State,
    clock: Clock,
    random: SmallRng,
    cpus: Vec<Cpu>,
    process: Process,
    figures: Figures,
    /// Calls that have been made and not yet given to their lanes.
    calls: Vec<(Call, Token)>,
    notes: Vec<(Arc<Replicas>, Buffer)>,
    pub(crate) builder: Option<Builder>,
    pub(crate) server: Option<Server>,
}

/// The runtime's memory, which a kill erases.
struct Process {
    /// These three have one item for each core.
    posts: Vec<Post>,
    cores: Vec<Core>,
    lanes: Vec<Lane>,
    /// One for each lane, and then each service's long queue.
    queues: Vec<Queue<Task>>,
    /// One bit for each service whose long queue has work.
    long_queued: u64,
    link: Arc<Downlink>,
    scheduler: Arc<Scheduler>,
    reviewer: Reviewer,
    review_at_ns: u64,
    /// The core that wins a tie, so that no core is favoured.
    first_core: usize,
}

/// What a host does next.
#[derive(Clone, Copy)]
enum Actor {
    Core(usize),
    /// The store's thread, which has a spare core.
    Store,
}

impl Host {
    /// Does all that happens before `until_ns`. Returns when something next does.
    pub(crate) fn run(&mut self, until_ns: u64, surroundings: &mut Surroundings) -> u64 {
        while let Some(packet) = self.port.receive(until_ns) {
            if self.state != State::Dead {
                self.due_ns = self.due_ns.min(packet.at_ns);
                self.enqueue(packet);
            }
        }
        while self.due_ns < until_ns {
            let actor;
            (self.due_ns, actor) = self.next_actor();
            if self.due_ns < until_ns {
                self.now_ns = self.now_ns.max(self.due_ns);
                match actor {
                    _ if self.state == State::Dead => self.lose_pages(surroundings),
                    Actor::Core(core) => self.run_core(core, surroundings),
                    Actor::Store => self.run_store(surroundings),
                }
            }
        }
        self.due_ns.min(self.port.due_ns())
    }

    fn next_actor(&self) -> (u64, Actor) {
        let pages_ns = self.builder.as_ref().map_or(NEVER, Builder::due_ns);
        match self.state {
            State::Paused => (NEVER, Actor::Store),
            State::Dead => (pages_ns, Actor::Store),
            State::Running => {
                let (core_ns, core) =
                    self.process.next_core(self.now_ns, pages_ns.min(self.long_queues_due_ns()));
                match self.server.as_ref().map(Server::due_ns) {
                    Some(store_ns) if store_ns < core_ns => (store_ns, Actor::Store),
                    _ => (core_ns, Actor::Core(core)),
                }
            }
        }
    }

    fn run_store(&mut self, surroundings: &mut Surroundings) {
        let answers = self.with_server(surroundings, Server::run_replicas);
        answers.into_iter().for_each(|(ticket, answer)| self.resume(ticket, answer));
        self.post_calls();
    }

    /// For each service: when one more request would start, as the protocol would report it, and
    /// the work that is ahead of it on each of its cores.
    pub(crate) fn queues(&self) -> impl Iterator<Item = (Duration, Duration)> {
        let scheduler = &self.process.scheduler;
        scheduler.loads().map(|load| {
            let target = scheduler.find(MethodId::new(load.name, METHODS[0].name), false);
            let start_in =
                scheduler.start_in(target.expect("every service has it"), Commitment::Announced);
            (start_in, load.backlog.div_f64(load.cores))
        })
    }

    fn with_builder<T>(
        &mut self,
        surroundings: &mut Surroundings,
        action: impl FnOnce(&mut Builder, &mut Context) -> T,
    ) -> T {
        let (mut context, builder, _) = self.split(surroundings);
        action(builder.expect("only a builder gets here"), &mut context)
    }

    fn with_server<T>(
        &mut self,
        surroundings: &mut Surroundings,
        action: impl FnOnce(&mut Server, &mut Context) -> T,
    ) -> T {
        let (mut context, _, server) = self.split(surroundings);
        action(server.expect("only a server gets here"), &mut context)
    }

    fn split<'a>(
        &'a mut self,
        surroundings: &'a mut Surroundings,
    ) -> (Context<'a>, Option<&'a mut Builder>, Option<&'a mut Server>) {
        let context = Context {
            world: surroundings.world,
            books: surroundings.books,
            now_ns: self.now_ns,
            clock: self.clock,
            random: &mut self.random,
            link: &self.process.link,
            calls: &mut self.calls,
            notes: &mut self.notes,
        };
        (context, self.builder.as_mut(), self.server.as_mut())
    }
}
