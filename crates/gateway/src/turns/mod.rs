//! When a connection may start what it has read.
//!
//! Reading a request, or refusing it, costs a small part of what serving it does. So when the
//! threads fall behind, connections read a little, which starts the clocks, but start nothing until
//! it is their turn. A turn comes when a thread has nothing else to do. What has been started then
//! ends promptly, and what cannot be started in time is refused with no work done on its keys.
//!
//! A line that stands would leave each request too little time for the store. So a connection that
//! has waited long steps back into a second line, whose head alone competes with newer ones.
//!
//! A turn is over once its requests have left, so a slow or dead shard holds none.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use oncue::Time;
use oncue_cache::Timing;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::clock;
use crate::memory::Charge;
use crate::parser::Request;

/// Threads that come to a connection this soon after it is woken are keeping up.
const LAG_MAX: Duration = Duration::from_millis(1);

/// More than one, so that no thread idles while a turn is being handed on.
pub(crate) const TURNS_PER_THREAD: usize = 2;

/// A lone request for one key may pass the line, once for so many steps that turns have started.
/// Clients that ask for little are then served beside a flood, and cannot hold the line up.
const STEPS_PER_PASS: usize = 128;
const PASSES_MAX: usize = 64;

pub(crate) type Turn<'a> = SemaphorePermit<'a>;

/// The gateway's lines of connections.
pub(crate) struct Turns {
    free: Semaphore,
    count: usize,
    /// Held by the head of the second line.
    second_line: Semaphore,
    /// The longest wait in the first.
    prompt_time: Duration,
    /// What a request must have left to be worth starting, since the store needs time too.
    reserve: Duration,
    /// A request has lately waited in vain.
    full_until_ns: AtomicU64,
    /// Those that no pass has used up.
    started_steps: AtomicUsize,
}

impl Turns {
    pub(crate) fn new(timeout: Duration) -> Self {
        let count = TURNS_PER_THREAD * tokio::runtime::Handle::current().metrics().num_workers();
        let (free, (full_until_ns, started_steps)) = (Semaphore::new(count), Default::default());
        let (second_line, prompt_time, reserve) = (Semaphore::new(1), timeout / 8, timeout / 4);
        Self { free, count, second_line, prompt_time, reserve, full_until_ns, started_steps }
    }

    /// Whether a connection that has just waited `lag` for its thread needs a turn.
    pub(crate) fn are_needed(&self, lag: Duration) -> bool {
        lag > LAG_MAX || self.free.available_permits() < self.count
    }

    pub(crate) fn is_full(&self, now: Time) -> bool {
        now.as_nanos() < self.full_until_ns.load(Relaxed)
    }

    pub(crate) fn note_started(&self, steps: usize) {
        let add = |before: usize| Some((before + steps).min(PASSES_MAX * STEPS_PER_PASS));
        let _ = self.started_steps.fetch_update(Relaxed, Relaxed, add);
    }

    fn take_pass(&self) -> bool {
        let take = |steps: usize| steps.checked_sub(STEPS_PER_PASS);
        self.started_steps.fetch_update(Relaxed, Relaxed, take).is_ok()
    }

    /// A turn, unless none comes in time for a request with this deadline.
    pub(crate) async fn wait(&self, deadline: Time) -> Option<Turn<'_>> {
        let turn = async {
            let turn = match tokio::time::timeout(self.prompt_time, self.free.acquire()).await {
                Ok(turn) => turn.ok(),
                Err(_) => {
                    let _head = self.second_line.acquire().await;
                    self.free.acquire().await.ok()
                }
            };
            // tokio comes back to this once the thread has run the tasks that were ready, and has
            // looked at the sockets and the timers.
            tokio::task::yield_now().await;
            turn
        };
        let patience = (deadline - clock::now()).saturating_sub(self.reserve);
        let turn = tokio::time::timeout(patience, turn).await.ok().flatten();
        let now = clock::now();
        if turn.is_some() && deadline - now > self.reserve {
            return turn;
        }
        self.full_until_ns.store((now + self.reserve).as_nanos(), Relaxed);
        None
    }
}

/// A request that has been read, and not started.
pub(crate) struct Held {
    pub(crate) request: Request,
    pub(crate) steps: usize,
    pub(crate) deadline: Time,
    /// As in its [steps](crate::step::Step).
    pub(crate) timing: Option<Timing<Time>>,
    pub(crate) charge: Charge,
}

/// The requests of one connection that wait for its turn.
#[derive(Default)]
pub(crate) struct Waiting<'a> {
    requests: VecDeque<Held>,
    turn: Option<Pin<Box<dyn Future<Output = Option<Turn<'a>>> + Send + 'a>>>,
}

impl<'a> Waiting<'a> {
    pub(crate) fn len(&self) -> usize {
        self.requests.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub(crate) fn wants_reply(&self) -> bool {
        self.requests.iter().any(|held| !held.request.is_unheeded())
    }

    /// Whether more are to be read. Two show that the first is not alone. The rest wait more
    /// cheaply in the socket, since thousands of parsed requests would not fit in the CPU's cache.
    pub(crate) fn has_room(&self) -> bool {
        self.requests.len() < 2
    }

    pub(crate) fn push(&mut self, held: Held, turns: &'a Turns) {
        self.turn.get_or_insert_with(|| Box::pin(turns.wait(held.deadline)));
        self.requests.push_back(held);
    }

    /// Gives up the only request, if that may start without a turn.
    pub(crate) fn pass(&mut self, turns: &Turns) -> Option<Held> {
        let may_pass = self.requests.len() == 1 && self.requests[0].steps == 1 && turns.take_pass();
        may_pass.then(|| std::mem::take(self).requests.pop_front())?
    }

    /// Gives up all the requests, with the turn to start them in, or with none if that is too late.
    pub(crate) fn poll(
        &mut self,
        context: &mut Context,
    ) -> Poll<(VecDeque<Held>, Option<Turn<'a>>)> {
        let Some(turn) = &mut self.turn else { return Poll::Pending };
        let turn = ready!(turn.as_mut().poll(context));
        Poll::Ready((std::mem::take(self).requests, turn))
    }
}

#[cfg(test)]
mod tests;
