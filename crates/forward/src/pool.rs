//! The processes behind one name: which gets the next call, and how many slots they have.

use std::net::SocketAddr;
use std::num::NonZero;
use std::sync::Arc;

use http::Response;
use oncue::{Slots, Time};
use oncue_tonic::WholeBody;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use crate::ending::Fault;
use crate::exchange::{Call, exchange};
use crate::lines::{Kind, Lines};

/// How a process is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Health {
    /// It takes no connection, or has failed its check.
    Down,
    Serving,
    /// It has said nothing through the whole of a call, or has lost a connection. Calls
    /// wait for its next check.
    InDoubt,
    /// It has long answered neither its check nor any call. Calls go elsewhere.
    Paused,
}

struct Process {
    health: Health,
    calls: u32,
    /// When a call was last given to it, and when it last answered any.
    chosen_at: Time,
    heard_at: Time,
}

pub(crate) struct Pool {
    pub(crate) name: &'static str,
    pub(crate) addresses: Box<[SocketAddr]>,
    pub(crate) slots: Slots,
    pub(crate) is_up: watch::Sender<bool>,
    /// For each process, word that it should be checked now.
    pub(crate) doubts: Box<[Notify]>,
    /// For each process, its connections.
    pub(crate) lines: Box<[Arc<Lines>]>,
    slots_each: u32,
    processes: Mutex<Box<[Process]>>,
}

impl Pool {
    pub(crate) fn new(name: &'static str, addresses: &[SocketAddr], slots: NonZero<u16>) -> Self {
        let process = |_| Process {
            health: Health::Down,
            calls: 0,
            chosen_at: Time::ZERO,
            heard_at: Time::ZERO,
        };
        Self {
            name,
            addresses: addresses.into(),
            slots: Slots::new(slots.get().into()),
            is_up: watch::Sender::new(false),
            doubts: addresses.iter().map(|_| Notify::new()).collect(),
            lines: addresses.iter().map(|&it| Arc::new(Lines::new(it))).collect(),
            slots_each: slots.get().into(),
            processes: Mutex::new(addresses.iter().map(process).collect()),
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.addresses.len()
    }

    /// The serving process with the fewest calls. Of several it is the one that was chosen longest
    /// ago, since a process may still be working on a call that was cancelled.
    /// Those that a call has `tried` come last.
    pub(crate) fn lease(self: &Arc<Self>, tried: &[usize]) -> Option<Lease> {
        let mut processes = self.processes.lock();
        let serving = processes.iter_mut().enumerate().filter(|it| it.1.health == Health::Serving);
        let (index, process) =
            serving.min_by_key(|(index, it)| (tried.contains(index), it.calls, it.chosen_at))?;
        let now = oncue::now();
        (process.calls, process.chosen_at) = (process.calls + 1, now);
        Some(Lease { pool: Arc::clone(self), index, began_at: now })
    }

    /// The processes that take streams, from the one that has the fewest.
    pub(crate) fn takers_of_streams(&self) -> Vec<usize> {
        let processes = self.processes.lock();
        let takes = |&it: &usize| matches!(processes[it].health, Health::Serving | Health::InDoubt);
        let mut takers = Vec::from_iter((0..self.len()).filter(takes));
        drop(processes);
        takers.sort_by_cached_key(|&it| self.lines[it].streams());
        takers
    }

    /// Returns what it was before.
    pub(crate) fn set_health(&self, index: usize, health: Health) -> Health {
        self.change(index, |it| std::mem::replace(&mut it.health, health))
    }

    /// Takes a process for paused, unless it has answered a call `since` then, or is down. Returns
    /// whether that is news.
    pub(crate) fn pause_if_silent(&self, index: usize, since: Time) -> bool {
        self.change(index, |it| {
            // While all its workers have calls, its check may only be waiting for one.
            let is_silent = it.heard_at < since && it.calls < self.slots_each;
            let is_news = is_silent && matches!(it.health, Health::Serving | Health::InDoubt);
            it.health = if is_news { Health::Paused } else { it.health };
            is_news
        })
    }

    fn change<T>(&self, index: usize, edit: impl FnOnce(&mut Process) -> T) -> T {
        let mut processes = self.processes.lock();
        let before = self.slots_of(&processes);
        let result = edit(&mut processes[index]);
        let after = self.slots_of(&processes);
        if after != before {
            self.slots.set(after);
        }
        let is_up = processes.iter().any(|it| it.health != Health::Down);
        self.is_up.send_if_modified(|was_up| std::mem::replace(was_up, is_up) != is_up);
        result
    }

    fn slots_of(&self, processes: &[Process]) -> u32 {
        if processes.iter().all(|it| matches!(it.health, Health::Down | Health::Paused)) {
            // There is nothing to wait for, so calls are let in to be declined at once.
            return u32::MAX;
        }
        // A call that a process had when it stopped serving still takes a slot.
        let slots =
            |it: &Process| if it.health == Health::Serving { self.slots_each } else { it.calls };
        processes.iter().map(slots).fold(0, u32::saturating_add)
    }
}

/// One call's slot at a process.
pub(crate) struct Lease {
    pool: Arc<Pool>,
    pub(crate) index: usize,
    began_at: Time,
}

impl Lease {
    /// Makes the call, and learns from its end how the process is doing.
    pub(crate) async fn exchange(&self, call: &Call) -> Result<Response<WholeBody>, Fault> {
        let is_ordinary = call.is_ordinary();
        let outcome = loop {
            let mut place = self.pool.lines[self.index].take(Kind::Unary, is_ordinary);
            let outcome = match timeout(call.deadline - oncue::now(), place.connection()).await {
                Ok(Ok(connection)) => exchange(connection, call).await,
                _ => Err(Fault::NotTaken),
            };
            match &outcome {
                Ok(_) if call.has_ended => place.note_clean_end(),
                Err(fault) if place.note_fault(fault) => continue,
                _ => {}
            }
            break outcome;
        };
        let is_in_doubt = self.pool.change(self.index, |process| match &outcome {
            Err(Fault::NotTaken | Fault::Lost(_))
                if is_ordinary && process.health == Health::Serving =>
            {
                process.health = Health::InDoubt;
                true
            }
            Err(Fault::NotTaken | Fault::Lost(_) | Fault::Late) => false,
            _ => {
                process.heard_at = oncue::now();
                if process.health != Health::Down {
                    process.health = Health::Serving;
                }
                false
            }
        });
        if is_in_doubt {
            self.pool.doubts[self.index].notify_one();
        }
        outcome
    }
}

impl Drop for Lease {
    /// A call that was late, or was given up, frees a slot. If the process has paused, every
    /// further call in that slot would be lost too, so none is sent until it has said something.
    fn drop(&mut self) {
        let is_in_doubt = self.pool.change(self.index, |process| {
            process.calls -= 1;
            let is_in_doubt = process.health == Health::Serving && process.heard_at < self.began_at;
            process.health = if is_in_doubt { Health::InDoubt } else { process.health };
            is_in_doubt
        });
        if is_in_doubt {
            self.pool.doubts[self.index].notify_one();
        }
    }
}
