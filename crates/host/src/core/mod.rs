//! The loop that every core runs. No other kind of thread touches a call.

mod backlog;
mod cipher;
mod divided;
mod guests;
mod help;
mod idle;
mod meter;
mod network;
mod overdue;
mod port;
mod review;
mod shared;
mod slotted;
mod spawned;
mod task;
mod work;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use oncue_proto::{Time, Transmit};
use oncue_sched::Planner;

use self::cipher::Cipher;
use self::meter::{Meter, Spent};
use self::network::Network;
use self::port::Port;
pub(crate) use self::shared::Shared;
pub use self::task::TASKS_A_SERVICE_MAX;
use crate::guest::{THIS_CORE, Unfinished};
use crate::os;
use crate::restore::RestoreWatch;
use crate::stats::CoreFigures;

struct Core<'a> {
    shared: &'a Arc<Shared>,
    index: usize,
    /// The lane that this core looks after first.
    home: usize,
    figures: &'a CoreFigures,
    meter: Meter<'a>,
    network: Network,
    cipher: Cipher,
    port: Port<'a>,
    /// Asked at each turn, and before each batch is taken in, each handler and each send.
    restore: RestoreWatch,
    transmit: Transmit,
    planner: Planner,
    /// The guests that this core was taken back from in the middle of a handler.
    owed_guests: Vec<(usize, Unfinished)>,
    /// Lanes to look at on the next turn, whoever's they are.
    urgent_lanes: u64,
    pollers_due_at: Time,
    /// Since when it has seen one of the application's tasks waiting, if it has.
    saw_task_at: Time,
    /// How many turns in a row have found nothing, although work was queued.
    vain_turns: u64,
}

/// Runs core `index` until the host stops.
pub(crate) fn run(shared: &Arc<Shared>, index: usize) {
    if let Some(cpu) = shared.config.cores.cpu(index)
        && let Err(error) = os::pin_to([cpu])
    {
        tracing::warn!(cpu, %error, "cannot pin a core, so it floats; check the cgroup's cpuset");
    }
    oncue_sync::trial::begin(index);
    THIS_CORE.set(Some(index));
    let mut core = Core::new(shared, index);
    let turns = catch_unwind(AssertUnwindSafe(|| {
        while !shared.dialer.is_stopped() {
            core.turn();
        }
    }));
    if turns.is_err() {
        // Users' panics are caught nearer to them. This one broke an invariant of ours, and to go
        // on could give a wrong answer.
        std::process::abort();
    }
    shared.dialer.sleep.wake_one();
}

impl<'a> Core<'a> {
    fn new(shared: &'a Arc<Shared>, index: usize) -> Self {
        let figures = &shared.figures[index];
        Self {
            shared,
            index,
            home: index % shared.lanes.len(),
            figures,
            meter: Meter::new(figures, &shared.presences[index].time),
            network: Network::default(),
            cipher: Cipher::new(shared),
            port: Port::new(shared, figures),
            restore: RestoreWatch::get(),
            transmit: Transmit::default(),
            planner: Planner::new(&shared.scheduler, index, shared.lanes.len()),
            owed_guests: Vec::new(),
            urgent_lanes: 0,
            pollers_due_at: Time::NEVER,
            saw_task_at: Time::NEVER,
            vain_turns: 0,
        }
    }

    fn turn(&mut self) {
        oncue_sync::trial::turn(self.meter.now().as_nanos());
        self.restore.exit_if_restored();
        self.meter.overhead.begin_turn(self.planner.has_backlog(&&**self.shared));
        self.run_pollers();
        let began_at = self.meter.now();
        let moved_datagrams = self.attend_lanes();
        let now = self.meter.lap(if moved_datagrams { Spent::Network } else { Spent::Polling });
        let ran_handler = self.run_until(Planner::handlers_until(began_at, now));
        self.end_overdue_calls();
        let is_busy = moved_datagrams || ran_handler;
        let is_idle = !self.run_spawned(is_busy) && !is_busy;
        if crate::after_turn::wake_all() {
            self.meter.lap(Spent::Handlers);
        }
        self.shared.presences[self.index].time.note_idle(began_at, is_idle);
        self.review();
        if is_idle {
            self.idle();
        } else {
            self.vain_turns = 0;
        }
    }

    fn run_until(&mut self, end: Time) -> bool {
        let ran_any = self.run_next();
        while ran_any && self.meter.now() < end && self.run_next() {}
        ran_any
    }

    fn run_pollers(&mut self) {
        let (index, now) = (self.index, self.meter.now());
        let due_times = self.shared.pollers.iter().map(|poller| {
            catch_unwind(AssertUnwindSafe(|| poller.poll(index, now))).unwrap_or(Time::NEVER)
        });
        if let Some(due_at) = due_times.min() {
            // A poller whose time had come did work, such as making calls.
            let was_due = std::mem::replace(&mut self.pollers_due_at, due_at) <= now;
            self.meter.lap(if was_due { Spent::Transport } else { Spent::Polling });
        }
    }
}
