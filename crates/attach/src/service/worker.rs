//! A worker: a thread that runs only while one of the host's cores is lent to it.
//!
//! When the host wants its core back, a signal interrupts the handler wherever it is. The signal's
//! handler gives the core back and parks, and returns when the core is lent again.

use std::cell::{Cell, OnceCell, RefCell};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, mpsc};
use std::{io, ptr};

use nix::unistd::{Pid, gettid};
use oncue_host::now;
use oncue_proto::{Answer, Time};

use super::TICK;
use super::session::Session;
use crate::messages::{self, MESSAGES_A_TURN_MAX, ToHost, ToService, append};
use crate::os;
use crate::seat::{Garbled, Seat, Side, TURN_BYTES_FULL};

thread_local! {
    static WORKER: OnceCell<Worker> = const { OnceCell::new() };
    /// A thread's first use of `WORKER` registers its destructor. That allocates, and takes the
    /// loader's lock, which a paused worker may hold. This has none.
    static IS_WORKER: Cell<bool> = const { Cell::new(false) };
}

struct Worker {
    session: Arc<Session>,
    core: usize,
    recalls: OwnedFd,
    /// This and the next two are atomic because the signal's handler uses them.
    turn: AtomicU32,
    /// True while it has a turn and is not using the seat.
    may_pause: AtomicBool,
    /// When the handler that is running was first paused.
    paused_at_ns: AtomicU64,
    outbox: RefCell<Outbox>,
}

/// What goes back to the host at the end of the turn.
#[derive(Default)]
struct Outbox {
    bytes: Vec<u8>,
    messages: usize,
}

/// Serves `core` until the session ends. It first reports whether it is able to, and who it is.
pub(super) fn run(
    session: Arc<Session>,
    core: usize,
    recalls: OwnedFd,
    report: mpsc::Sender<io::Result<Pid>>,
) {
    if let Some(cpu) = session.welcome.cpus[core]
        && let Err(error) = oncue_host::pin_to([cpu])
    {
        let advice = "give this process the host's cpuset";
        tracing::warn!(cpu, %error, "cannot pin a worker, so it is slow; {advice}");
    }
    let (turn, may_pause) = (session.welcome.last_turn.into(), false.into());
    let (paused_at_ns, outbox) = Default::default();
    let worker = Worker { session, core, recalls, turn, may_pause, paused_at_ns, outbox };
    WORKER.with(|cell| {
        let worker = cell.get_or_init(|| worker);
        IS_WORKER.set(true);
        let listening = os::signal_this_thread_on_input(worker.recalls.as_fd(), on_signal);
        let _ = report.send(listening.map(|()| gettid()));
        drop(report);
        let mut inbox = Vec::new();
        while worker.await_turn(false) && worker.take_turn(&mut inbox).is_ok() {}
        // Told of nothing else, the host would wait for this worker until its hang limit.
        worker.session.end();
    });
}

/// Adds `message` to this thread's turn with `session`, if it has one with room.
pub(super) fn add_to_turn(session: &Session, message: &ToHost<'_>) -> bool {
    let add = |cell: &OnceCell<Worker>| {
        let worker = cell.get().filter(|it| ptr::eq(&*it.session, session))?;
        let mut outbox = worker.outbox.borrow_mut();
        let has_room =
            outbox.bytes.len() < TURN_BYTES_FULL && outbox.messages < MESSAGES_A_TURN_MAX;
        has_room.then(|| {
            append(&mut outbox.bytes, message);
            outbox.messages += 1;
        })
    };
    IS_WORKER.get() && WORKER.try_with(add).ok().flatten().is_some()
}

/// It allocates nothing and takes no lock: only atomics and system calls.
fn on_signal() {
    if !IS_WORKER.get() {
        return;
    }
    let _ = WORKER.try_with(|cell| {
        if let Some(worker) = cell.get() {
            os::drain(worker.recalls.as_fd());
            worker.pause_if_recalled();
        }
    });
}

impl Worker {
    fn seat(&self) -> Seat<'_> {
        self.session.seats.seat(self.core)
    }

    /// Parks until the next turn. False if there will be none.
    ///
    /// One that `is_paused` may hold any lock, even the allocator's. No other thread can then be
    /// relied on to find that the host has gone, so it looks for itself.
    fn await_turn(&self, is_paused: bool) -> bool {
        let turn = self.turn.fetch_add(1, SeqCst).wrapping_add(1);
        while !self.session.is_over() {
            match self.seat().has_come(Side::Worker, turn) {
                Ok(true) => return true,
                Ok(false) if is_paused && self.session.line.is_cut() => break,
                Ok(false) => self.seat().wait(Side::Worker, turn, is_paused.then_some(TICK)),
                Err(Garbled) => break,
            }
        }
        false
    }

    fn take_turn(&self, inbox: &mut Vec<u8>) -> Result<(), Garbled> {
        self.seat().take(Side::Worker, self.turn.load(SeqCst), inbox)?;
        self.paused_at_ns.store(u64::MAX, Relaxed);
        self.may_pause.store(true, SeqCst);
        self.pause_if_recalled();
        let answer = self.obey(inbox);
        // If a pause found no next turn, the seat is no longer this worker's to write.
        if !self.may_pause.swap(false, SeqCst) {
            return Err(Garbled);
        }
        let mut outbox = self.outbox.borrow_mut();
        match &answer? {
            Some(answer) => append(&mut outbox.bytes, &ToHost::Answer(answer.into())),
            None => append(&mut outbox.bytes, &ToHost::Waiting),
        }
        self.seat().pass(Side::Host, self.turn.load(SeqCst), &outbox.bytes);
        outbox.bytes.clear();
        outbox.messages = 0;
        Ok(())
    }

    fn obey(&self, inbox: &[u8]) -> Result<Option<Answer>, Garbled> {
        let (session, requests) = (&self.session, &self.session.requests);
        match messages::each(inbox).last().ok_or(Garbled)?? {
            ToService::Start(incoming) => {
                session.note_deadline(self.core, Time::from_nanos(incoming.content.deadline_ns));
                Ok(requests.start(session, self.seat(), incoming))
            }
            ToService::Resume { request } => {
                let task = requests.take(request).ok_or(Garbled)?;
                session.note_deadline(self.core, task.deadline);
                for message in messages::each(inbox) {
                    session.take_ending(message?);
                }
                Ok(requests.resume(task))
            }
            _ => Err(Garbled),
        }
    }

    fn pause_if_recalled(&self) {
        // Taking the flag first keeps a second signal out until this has finished.
        while self.may_pause.swap(false, SeqCst) {
            let turn = self.turn.load(SeqCst);
            if self.seat().is_recalled(turn) || self.session.is_over() {
                let since =
                    Time::from_nanos(self.paused_at_ns.fetch_min(now().as_nanos(), Relaxed));
                self.seat().pass(Side::Host, turn, &[]);
                if !self.await_turn(true) {
                    // The handler is let finish, but on a CPU that is somebody else's now.
                    if self.session.must_give_way(self.core, since) {
                        os::give_way(gettid());
                    }
                    self.session.cut_off();
                    return;
                }
            }
            self.may_pause.store(true, SeqCst);
            if !self.seat().is_recalled(self.turn.load(SeqCst)) {
                return;
            }
        }
    }
}
