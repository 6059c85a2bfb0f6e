//! Lending a core to a worker, and getting it back whatever the worker does.
//!
//! ```text
//! lent ──► returned                      the usual turn
//!   ├────► recalled, paused ──► lent     a long handler, or one that spins or blocks
//!   └────► recalled, silent ──► ...      a frozen process; it is looked at, and not waited for
//! ```

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use oncue_host::now;
use oncue_proto::Time;

use super::tenancy::Tenancy;
use super::visit::Visit;
use crate::messages::{self, ToHost};
use crate::seat::{Garbled, Seat, Side};

/// A turn is cut short after this. Even if every core is lent to a service that then hangs, they
/// are back before a neighbour's request has waited for 1 ms.
pub(super) const TURN: Duration = Duration::from_micros(600);

/// Later turns of a handler that is known to be long.
const EXTRA_TURN: Duration = Duration::from_micros(200);

/// A worker that is running answers a recall well within this.
const RECALL_WAIT: Duration = Duration::from_micros(100);

/// In case the warden has stalled. It is longer than the kernel's tick, so it costs nothing to set.
const BACKSTOP: Duration = Duration::from_millis(10);

/// A handler that is past its deadline runs on as before for this part of the hang limit. It may
/// only have had an impatient caller, and slow turns would make it look hung.
const GRACES_IN_HANG_LIMIT: u32 = 6;

/// After that it gets a turn this often, so that it can still finish and release its locks.
const OVERDUE_TURN_EVERY: Duration = Duration::from_millis(4);

const LOOK_EVERY: Duration = Duration::from_micros(100);

/// A turn that has not ended as it should, and so still has its seat.
struct Loan {
    visit: Arc<Visit>,
    due_at: Time,
    blame: Blame,
}

/// How long a worker has kept a turn open, less the time for which the host itself was away.
#[derive(Clone, Copy)]
struct Blame {
    looked_at: Time,
    /// Never before the turn began. Its handler may have been waiting, and not running, until then.
    overdue_since: Time,
    /// Since when its worker has not answered. `None` if that has paused.
    silent_since: Option<Time>,
}

impl Blame {
    /// A handler runs only in its turns, so a host that was stopped has stopped that too.
    fn look(&mut self, now: Time, hang_limit: Duration) {
        let gap = now - std::mem::replace(&mut self.looked_at, now);
        let away = gap.saturating_sub(OVERDUE_TURN_EVERY.max(hang_limit / 10));
        let excuse = |since: Time| (since + away).min(now).max(since);
        self.silent_since = self.silent_since.map(excuse);
        self.overdue_since = excuse(self.overdue_since);
    }
}

/// One core's dealings with one name. There is at most one loan for each of its processes.
pub(super) struct Loans {
    core: usize,
    unfinished: Vec<Loan>,
    messages: Vec<u8>,
}

impl Loans {
    pub(super) fn new(core: usize) -> Self {
        Self { core, unfinished: Vec::new(), messages: Vec::new() }
    }

    pub(super) fn occupies(&self, tenancy: &Arc<Tenancy>) -> bool {
        self.unfinished.iter().any(|loan| Arc::ptr_eq(loan.visit.tenancy(), tenancy))
    }

    pub(super) fn due_at(&self) -> Option<Time> {
        self.unfinished.iter().map(|loan| loan.due_at).min()
    }

    /// Gives `visit` a turn, with the messages that `write` appends. Its seat must be free.
    pub(super) fn lend(&mut self, visit: &Arc<Visit>, write: impl FnOnce(&mut Vec<u8>)) {
        self.messages.clear();
        write(&mut self.messages);
        let (warden, began_at) = (&visit.tenancy().house.warden, now());
        let ends_at = began_at + TURN;
        warden.set_alarm(self.core, ends_at);
        self.hand_over(visit.tenancy(), ends_at, Some(BACKSTOP));
        warden.clear_alarm(self.core);
        let overdue_since = visit.deadline.max(began_at);
        self.collect(visit, Blame { looked_at: began_at, overdue_since, silent_since: None });
    }

    /// Gives one unfinished loan that is due another turn, or looks whether its worker is back.
    pub(super) fn carry_on(&mut self) {
        let now = now();
        let Some(position) = self.unfinished.iter().position(|it| it.due_at <= now) else { return };
        let Loan { visit, mut blame, .. } = self.unfinished.remove(position);
        let tenancy = visit.tenancy();
        let hang_limit = tenancy.house.hang_limit;
        blame.look(now, hang_limit);
        match blame.silent_since {
            _ if tenancy.is_over() => return,
            Some(_) => {}
            None if now - blame.overdue_since > hang_limit => {
                return tenancy.evict("a handler is still running long after its deadline");
            }
            None => {
                self.messages.clear();
                self.hand_over(tenancy, now + EXTRA_TURN, None);
            }
        }
        self.collect(&visit, blame);
    }

    fn seat<'a>(&self, tenancy: &'a Tenancy) -> (Seat<'a>, u32) {
        (tenancy.seats.seat(self.core), tenancy.desks[self.core].turn.load(SeqCst))
    }

    /// With a `backstop`, the warden is to wake this core at `ends_at`. Otherwise it sets a timer.
    fn hand_over(&self, tenancy: &Tenancy, ends_at: Time, backstop: Option<Duration>) {
        let desk = &tenancy.desks[self.core];
        desk.turn.fetch_add(1, SeqCst);
        desk.is_lent.store(true, SeqCst);
        let (seat, turn) = self.seat(tenancy);
        seat.pass(Side::Worker, turn, &self.messages);
        let comes_back_by = |limit: Time, backstop: Option<Duration>| {
            while seat.has_come(Side::Host, turn) == Ok(false) {
                let left = limit - now();
                if left.is_zero() || tenancy.is_over() {
                    return false;
                }
                seat.wait(Side::Host, turn, backstop.or(Some(left)));
            }
            true
        };
        if !comes_back_by(ends_at, backstop) {
            tenancy.recall(self.core);
            comes_back_by(now() + RECALL_WAIT, None);
        }
        desk.is_lent.store(false, SeqCst);
    }

    /// Takes whatever the worker has left in the seat.
    fn collect(&mut self, visit: &Arc<Visit>, blame: Blame) {
        let tenancy = visit.tenancy();
        let grace = tenancy.house.hang_limit / GRACES_IN_HANG_LIMIT;
        let (due_at, silent_since) = match self.read(visit) {
            Ok(Seen::Ended) => return,
            Err(Garbled) => return tenancy.evict("its shared memory was overwritten"),
            Ok(Seen::Paused) if now() < blame.overdue_since + grace => (Time::ZERO, None),
            Ok(Seen::Paused) => (now() + OVERDUE_TURN_EVERY, None),
            Ok(Seen::Silent) => (now() + LOOK_EVERY, blame.silent_since.or(Some(now()))),
        };
        if silent_since.is_some_and(|since| blame.looked_at - since > tenancy.house.hang_limit) {
            return tenancy.evict("a worker does not answer, as if its process were stopped");
        }
        let blame = Blame { silent_since, ..blame };
        self.unfinished.push(Loan { visit: Arc::clone(visit), due_at, blame });
    }

    fn read(&mut self, visit: &Arc<Visit>) -> Result<Seen, Garbled> {
        let tenancy = visit.tenancy();
        let (seat, turn) = self.seat(tenancy);
        if !seat.has_come(Side::Host, turn)? {
            return Ok(Seen::Silent);
        }
        seat.take(Side::Host, turn, &mut self.messages)?;
        if self.messages.is_empty() {
            return Ok(Seen::Paused);
        }
        for message in messages::each(&self.messages).take(messages::MESSAGES_A_TURN_MAX + 1) {
            let answer = match message? {
                ToHost::Answer(verdict) => Some(verdict.into()),
                ToHost::Waiting => None,
                message => {
                    tenancy.obey(message, Some(visit))?;
                    continue;
                }
            };
            visit.end_turn(answer);
            return Ok(Seen::Ended);
        }
        Err(Garbled)
    }
}

/// What a core finds in its seat after a turn.
enum Seen {
    Ended,
    Paused,
    Silent,
}
