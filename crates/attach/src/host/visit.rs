//! One request's stay with a process, over however many turns it takes.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use crossbeam_utils::CachePadded;
use oncue_host::Cancellation;
use oncue_proto::{Answer, Buffer, Status, Time};
use parking_lot::{Mutex, MutexGuard};

use super::loan::Loans;
use super::tenancy::{Lease, Tenancy};
use crate::line::Letter;
use crate::messages::{ToService, append};
use crate::seat::TURN_BYTES_FULL;

/// Half of what the host lets a service have waiting. So a process whose handlers wait for ever
/// leaves room for the version that mends it.
const VISITS_A_PROCESS_MAX: usize = oncue_host::TASKS_A_SERVICE_MAX / 2;

/// A request that has been handed to a process, and has not been answered.
pub(super) struct Visit {
    /// Modulo the number of cores, it is the one on which the request started.
    pub(super) id: u64,
    pub(super) deadline: Time,
    is_write: bool,
    lease: Arc<Lease>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    stage: Stage,
    is_woken: bool,
    /// The ends of the calls that it has made. They go with its next turn.
    mail: VecDeque<Letter>,
    waker: Option<Waker>,
    /// Its request, while the worker has that mapped.
    bay: Option<Box<Buffer>>,
}

#[derive(Default)]
enum Stage {
    #[default]
    InTurn,
    Waiting,
    Answered(Option<Answer>),
}

impl Visit {
    /// A visit whose first turn is about to be given, unless its process has too many.
    pub(super) fn open(
        lease: Arc<Lease>,
        core: usize,
        is_write: bool,
        deadline: Time,
    ) -> Option<Arc<Self>> {
        let desks = &lease.0.desks;
        let mut visits = desks[core].visits.lock();
        if visits.open.len() >= VISITS_A_PROCESS_MAX / desks.len() {
            return None;
        }
        visits.started += 1;
        let id = visits.started * desks.len() as u64 + core as u64;
        let (lease, state) = (Arc::clone(&lease), Mutex::default());
        let visit = Arc::new(Self { id, deadline, is_write, lease, state });
        visits.open.insert(id, Arc::downgrade(&visit));
        Some(visit)
    }

    pub(super) fn tenancy(&self) -> &Arc<Tenancy> {
        &self.lease.0
    }

    pub(super) fn hold_for_first_turn(&self, request: Buffer) {
        self.state.lock().bay = Some(request.into());
    }

    pub(super) fn wake(&self) {
        let mut state = self.state.lock();
        state.is_woken = true;
        wake(state);
    }

    pub(super) fn deliver(&self, letter: Letter) {
        let mut state = self.state.lock();
        if let Stage::Answered(_) = state.stage {
            return self.tenancy().line.post(letter);
        }
        state.mail.push_back(letter);
        wake(state);
    }

    pub(super) fn end_turn(&self, answer: Option<Answer>) {
        let mut state = self.state.lock();
        state.bay = None;
        if answer.is_some() {
            state.stage = Stage::Answered(answer);
            state.mail.drain(..).for_each(|letter| self.tenancy().line.post(letter));
            return wake(state);
        }
        state.stage = Stage::Waiting;
        if state.wants_turn() {
            wake(state);
        }
    }

    pub(super) fn take_answer(&self) -> Option<Answer> {
        match &mut self.state.lock().stage {
            Stage::Answered(answer) => answer.take(),
            _ => self.tenancy().is_over().then(|| self.lost()),
        }
    }

    /// A read can go to another replica. A write that was handed over must never be tried again,
    /// whatever the seat says, since the seat may be what went wrong.
    fn lost(&self) -> Answer {
        if !self.is_write {
            return Answer::Declined;
        }
        let name = self.tenancy().name;
        let text = format!(
            "{name}'s process failed while it had this write, which may have run; \
             see the server's log"
        );
        Answer::Response(Status::Panicked, text.into_bytes().into())
    }

    fn begin_turn(&self, messages: &mut Vec<u8>) {
        let mut state = self.state.lock();
        (state.stage, state.is_woken) = (Stage::InTurn, false);
        while messages.len() < TURN_BYTES_FULL
            && let Some(letter) = state.mail.pop_front()
        {
            messages.extend_from_slice(&letter.bytes);
        }
        append(messages, &ToService::Resume { request: self.id });
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        let desks = &self.tenancy().desks;
        desks[self.id as usize % desks.len()].visits.lock().open.remove(&self.id);
    }
}

impl State {
    fn wants_turn(&self) -> bool {
        matches!(self.stage, Stage::Waiting) && (self.is_woken || !self.mail.is_empty())
    }
}

fn wake(mut state: MutexGuard<'_, State>) {
    let waker = state.waker.take();
    drop(state);
    waker.into_iter().for_each(Waker::wake);
}

/// Stands in the host for a handler's future in the service: to poll this is to give that a turn.
/// So it queues, and is charged, exactly as the handler would be if it were linked in.
pub(super) struct Answering {
    visit: Arc<Visit>,
    loans: Arc<[CachePadded<Mutex<Loans>>]>,
    /// The host polls it at once, when the request has just had its first turn.
    is_new: bool,
    /// Until its process has been told of it.
    cancellation: Option<Cancellation>,
}

impl Answering {
    pub(super) fn new(
        visit: Arc<Visit>,
        loans: &Arc<[CachePadded<Mutex<Loans>>]>,
        cancellation: Cancellation,
    ) -> Self {
        Self { visit, loans: Arc::clone(loans), is_new: true, cancellation: Some(cancellation) }
    }
}

impl Future for Answering {
    type Output = Answer;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Answer> {
        let is_new = std::mem::take(&mut self.is_new);
        if self.cancellation.take_if(|it| it.is_set()).is_some() {
            self.visit.tenancy().line.tell(&ToService::Cancelled { request: self.visit.id });
        }
        let visit = &self.visit;
        let mut state = visit.state.lock();
        state.waker = Some(context.waker().clone());
        let wants_turn = state.wants_turn();
        drop(state);
        if wants_turn && !visit.tenancy().is_over() {
            let core = oncue_host::this_core().expect("only cores poll a handler");
            let mut loans = self.loans[core].lock();
            if is_new || loans.occupies(visit.tenancy()) {
                context.waker().wake_by_ref();
            } else {
                loans.lend(visit, |messages| visit.begin_turn(messages));
            }
        }
        visit.take_answer().map_or(Poll::Pending, Poll::Ready)
    }
}
