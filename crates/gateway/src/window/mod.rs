//! How fast long pipelines of writes are read, by all of a gateway's connections together.
//!
//! More writes under way than the store saves in a few milliseconds would be saved no sooner. They
//! would only wait, with their clocks running, and other clients' writes would wait behind them. So
//! they share one window, and connections that find it full take turns as it empties.

mod limit;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use oncue::Time;
use oncue_sync::plain::Mutex;
use tokio::sync::{MutexGuard, Notify};

use self::limit::Limit;
use crate::background::STALL_TIME;
use crate::clock;

/// Beside its value, a write costs the store about as much as this many bytes more would.
const WRITE_COST_BYTES: usize = 1024;

/// What may be under way, however small the limit, for a connection that need not be careful.
const BOLD_BYTES: usize = 256 << 10;

pub(crate) struct Window {
    state: Mutex<State>,
    /// Its holder is the first of the connections that wait.
    line: tokio::sync::Mutex<()>,
    freed: Notify,
}

struct State {
    limit: Limit,
    /// A write that has a reply has stopped its own connection by then, so what is read in its
    /// place does not make that wait for a second timeout.
    ticket_time: Duration,
    used_bytes: usize,
    /// When each ticket was taken and what it still holds, from the oldest that holds anything.
    tickets: VecDeque<(Time, usize)>,
    first_number: usize,
}

impl State {
    /// A write to a shard that is away gives its room back, or it would hold up all the others.
    fn has_room(&mut self, is_careful: bool, now: Time) -> bool {
        let is_over =
            |&mut (at, bytes): &mut (Time, usize)| bytes == 0 || now - at >= self.ticket_time;
        while let Some((_, bytes)) = self.tickets.pop_front_if(is_over) {
            self.used_bytes -= bytes;
            self.first_number += 1;
        }
        self.used_bytes < self.limit.bytes().max(if is_careful { 0 } else { BOLD_BYTES })
    }
}

impl Window {
    pub(crate) fn new(timeout: Duration) -> Arc<Self> {
        let (used_bytes, tickets, first_number, line, freed) = Default::default();
        let (limit, ticket_time) = (Limit::new(timeout), STALL_TIME.max(timeout / 2));
        let state = State { limit, ticket_time, used_bytes, tickets, first_number };
        Arc::new(Self { state: Mutex::new(state), line, freed })
    }

    pub(crate) fn limit_bytes(&self) -> usize {
        self.state.lock().limit.bytes()
    }

    /// Counts a write whose value takes these bytes. It has been read, so there is no refusing it.
    pub(crate) fn take(self: &Arc<Self>, value_bytes: usize, now: Time) -> Ticket {
        let (bytes, mut state) = (WRITE_COST_BYTES + value_bytes, self.state.lock());
        let number = state.first_number + state.tickets.len();
        state.used_bytes += bytes;
        state.tickets.push_back((now, bytes));
        let is_in_use = state.used_bytes > state.limit.bytes() / 2;
        Ticket { window: Arc::clone(self), number, taken_at: now, is_in_use }
    }

    async fn wait(&self, is_careful: bool) -> MutexGuard<'_, ()> {
        let first_place = self.line.lock().await;
        while !self.state.lock().has_room(is_careful, clock::now()) {
            let _ = tokio::time::timeout(STALL_TIME / 4, self.freed.notified()).await;
        }
        first_place
    }
}

/// One write's part of the window.
pub(crate) struct Ticket {
    window: Arc<Window>,
    number: usize,
    taken_at: Time,
    /// A window that is mostly empty has not been shown to be too small.
    is_in_use: bool,
}

impl Ticket {
    pub(crate) fn give_back(self, is_saved: bool, now: Time) {
        let mut guard = self.window.state.lock();
        let state = &mut *guard;
        let index = self.number.checked_sub(state.first_number);
        let bytes = index.map_or(0, |index| std::mem::take(&mut state.tickets[index].1));
        state.used_bytes -= bytes;
        state.limit.note((self.taken_at, now), is_saved, self.is_in_use);
        if state.has_room(false, now) {
            drop(guard);
            self.window.freed.notify_one();
        }
    }
}

/// One connection's place in the line.
pub(crate) struct Pacer<'a> {
    window: &'a Window,
    wait: Option<Pin<Box<dyn Future<Output = MutexGuard<'a, ()>> + Send + 'a>>>,
    /// Both last for one poll of the connection.
    first_place: Option<MutexGuard<'a, ()>>,
    has_asked: bool,
}

impl<'a> Pacer<'a> {
    pub(crate) fn new(window: &'a Window) -> Self {
        Self { window, wait: None, first_place: None, has_asked: false }
    }

    /// Whether it may read on now. If not, it is woken when it may. It `is_careful` if a slow write
    /// would be a lost one.
    pub(crate) fn poll_room(&mut self, context: &mut Context, is_careful: bool, now: Time) -> bool {
        let window = self.window;
        self.has_asked = true;
        if self.wait.is_none()
            && (self.first_place.is_some() || window.line.try_lock().is_ok())
            && window.state.lock().has_room(is_careful, now)
        {
            return true;
        }
        self.first_place = None;
        let wait = self.wait.get_or_insert_with(|| Box::pin(window.wait(is_careful)));
        let Poll::Ready(first_place) = wait.as_mut().poll(context) else { return false };
        (self.wait, self.first_place) = (None, Some(first_place));
        true
    }

    pub(crate) fn is_waiting(&self) -> bool {
        self.wait.is_some()
    }

    /// The connection is about to give up its thread. If something else holds it up now, as a
    /// client that does not read, it leaves the line, which it would otherwise block.
    pub(crate) fn suspend(&mut self) {
        self.first_place = None;
        if !std::mem::take(&mut self.has_asked) {
            self.wait = None;
        }
    }
}
