//! The processes behind one name: which gets the next call, and how many slots they have.

use std::net::SocketAddr;
use std::num::NonZero;
use std::sync::Arc;

use http::Response;
use oncue::{Slots, Time};
use oncue_tonic::WholeBody;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::exchange::{Call, Connection, Fault, exchange_alone};
use crate::relay::Lines;

/// How a process is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Health {
    /// It has no connection, or has failed its check.
    Down,
    Serving,
    /// It has said nothing through the whole of a call, or its connection is being replaced. Calls
    /// wait for its next check.
    InDoubt,
    /// It has long answered neither its check nor any call. Calls go elsewhere.
    Paused,
}

struct Process {
    health: Health,
    connection: Option<Connection>,
    /// Counts its connections, so that word of an old one does no harm.
    generation: u64,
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
    /// For each process, its connections for streams.
    pub(crate) lines: Box<[Lines]>,
    slots_each: u32,
    processes: Mutex<Box<[Process]>>,
}

impl Pool {
    pub(crate) fn new(name: &'static str, addresses: &[SocketAddr], slots: NonZero<u16>) -> Self {
        let process = |_| Process {
            health: Health::Down,
            connection: None,
            generation: 0,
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
            lines: addresses.iter().map(|_| Lines::default()).collect(),
            slots_each: slots.get().into(),
            processes: Mutex::new(addresses.iter().map(process).collect()),
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.addresses.len()
    }

    /// The serving process with the fewest calls. Of several it is the one that was chosen longest
    /// ago, since a process may still be working on a call that was cancelled.
    pub(crate) fn lease(self: &Arc<Self>) -> Option<Lease> {
        let mut processes = self.processes.lock();
        let serving = processes.iter_mut().enumerate().filter(|it| it.1.health == Health::Serving);
        let (index, process) = serving.min_by_key(|(_, it)| (it.calls, it.chosen_at))?;
        let (connection, now) = (process.connection.clone()?, oncue::now());
        (process.calls, process.chosen_at) = (process.calls + 1, now);
        let generation = process.generation;
        Some(Lease { pool: Arc::clone(self), index, connection, generation, began_at: now })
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

    /// Gives a process a new connection, which has yet to pass a check.
    pub(crate) fn connect(&self, index: usize, connection: Connection) {
        self.change(index, |it| {
            (it.connection, it.generation) = (Some(connection), it.generation + 1)
        });
    }

    /// Says that a process's connection takes no more calls.
    pub(crate) fn disconnect(&self, index: usize) {
        self.change(index, Process::disconnect);
    }

    pub(crate) fn is_connected(&self, index: usize) -> bool {
        self.processes.lock()[index].connection.is_some()
    }

    /// Returns what it was before.
    pub(crate) fn set_health(&self, index: usize, health: Health) -> Health {
        self.change(index, |it| {
            let is_possible = it.connection.is_some() || health == Health::Down;
            let before = it.health;
            it.health = if is_possible { health } else { before };
            before
        })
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

impl Process {
    fn disconnect(&mut self) {
        self.connection = None;
        if self.health == Health::Serving {
            self.health = Health::InDoubt;
        }
    }
}

/// One call's place at a process.
pub(crate) struct Lease {
    pool: Arc<Pool>,
    index: usize,
    connection: Connection,
    generation: u64,
    began_at: Time,
}

impl Lease {
    pub(crate) fn address(&self) -> SocketAddr {
        self.pool.addresses[self.index]
    }

    /// Makes the call, and learns from its end how the process is doing.
    pub(crate) async fn exchange(&self, call: &Call) -> Result<Response<WholeBody>, Fault> {
        let is_shared = call.is_ordinary();
        let outcome = match is_shared {
            true => self.connection.exchange(call).await,
            false => exchange_alone(self.address(), call).await,
        };
        let is_in_doubt = self.pool.change(self.index, |process| match &outcome {
            _ if process.generation != self.generation => false,
            Err(Fault::NotTaken | Fault::Lost(_)) if is_shared => {
                process.disconnect();
                true
            }
            Err(Fault::NotTaken | Fault::Lost(_) | Fault::Late) => false,
            _ => {
                process.heard_at = oncue::now();
                if process.health != Health::Down && process.connection.is_some() {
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
