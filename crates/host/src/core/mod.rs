//! The loop that every core runs. No other kind of thread touches a call.

mod backlog;
mod cipher;
mod guests;
mod idle;
mod meter;
mod network;
mod port;
mod review;
mod shared;
mod task;
mod work;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use oncue_proto::{Time, Transmit};
use oncue_sched::Picker;
use oncue_sched::rhythm::handlers_span;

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
    picker: Picker,
    /// A lane whose core needs help with its queue.
    helping: Option<usize>,
    /// Whether its last turn was long, and it has not looked round since.
    was_away: bool,
    /// The lane that it last took over.
    stood_in_at: usize,
    last_service: Option<usize>,
    /// The guests that this core was taken back from in the middle of a handler.
    owed_guests: Vec<(usize, Unfinished)>,
    /// Lanes to look at on the next turn, whoever's they are.
    urgent_lanes: u64,
    /// Lanes with answers that are being held a moment, to share a send with others.
    unflushed_lanes: u64,
    pollers_due_at: Time,
}

/// Runs core `index` until the host stops.
pub(crate) fn run(shared: &Arc<Shared>, index: usize) {
    if let Some(cpu) = shared.config.cores.cpu(index)
        && let Err(error) = os::pin_to([cpu])
    {
        tracing::warn!(cpu, %error, "cannot pin a core, so it floats; check the cgroup's cpuset");
    }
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
            network: Network::new(),
            cipher: Cipher::new(shared),
            port: Port::new(shared, figures),
            restore: RestoreWatch::get(),
            transmit: Transmit::default(),
            picker: Picker::new(&shared.scheduler, index),
            helping: None,
            was_away: false,
            stood_in_at: index % shared.lanes.len(),
            last_service: None,
            owed_guests: Vec::new(),
            urgent_lanes: 0,
            unflushed_lanes: 0,
            pollers_due_at: Time::NEVER,
        }
    }

    fn turn(&mut self) {
        self.restore.exit_if_restored();
        self.run_pollers();
        let began_at = self.meter.now();
        let moved_datagrams = self.attend_lanes();
        let now = self.meter.lap(if moved_datagrams { Spent::Network } else { Spent::Polling });
        let ran_handler = self.run_until(now + handlers_span(now - began_at));
        self.review();
        if !moved_datagrams && !ran_handler {
            self.idle();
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
            self.pollers_due_at = due_at;
            self.meter.lap(Spent::Polling);
        }
    }
}

/// The lanes whose bits are set.
pub(crate) fn lanes_in(mut mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lane = (mask != 0).then(|| mask.trailing_zeros() as usize)?;
        mask &= mask - 1;
        Some(lane)
    })
}
