//! Puts the store's [`Gate`]s, one for each server, on the host's cores and timers.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use arc_swap::ArcSwap;
use oncue::{Client, Shard};
use oncue_store::gate::{Gate, Sample, Verdict, WRITES_A_PLACE, Want};
use oncue_sync::plain::{Mutex, MutexGuard};
use rustc_hash::FxBuildHasher;

use super::pause;

/// Shared by all the sessions of a [`Cache`](crate::Cache). It has only servers that a map named.
#[derive(Default)]
pub(super) struct Gates {
    /// In parts, since a first write to a server copies the map, and a page waits for that.
    by_server: [ArcSwap<BTreeMap<SocketAddr, Arc<ServerGate>>>; 32],
    /// Those that wait at any of them.
    pub(super) crowd: AtomicUsize,
}

impl Gates {
    pub(super) fn to(&self, address: SocketAddr) -> Arc<ServerGate> {
        let part = &self.by_server[FxBuildHasher.hash_one(address) as usize % self.by_server.len()];
        loop {
            if let Some(gate) = part.load().get(&address) {
                return Arc::clone(gate);
            }
            part.rcu(|known| {
                let mut gates = BTreeMap::clone(known);
                gates.entry(address).or_default();
                gates
            });
        }
    }
}

/// Takes the verdict that a writer or a linearizable read has waited for.
pub(super) type Waiter = Box<dyn FnOnce(Verdict, &Arc<ServerGate>) + Send>;

/// A writer may take this lock while it holds its own, so no writer is called under this one.
#[derive(Default)]
pub(super) struct ServerGate(Mutex<State>);

#[derive(Default)]
struct State {
    gate: Gate<Waiter>,
    /// A thread is handing out verdicts. An attempt can end as it starts, so that must not nest.
    is_serving: bool,
    has_timer: bool,
}

impl ServerGate {
    /// Without a verdict the `waiter` waits, and must call [`ServerGate::watch`].
    pub(super) fn enter(
        &self,
        waiter: impl FnOnce() -> Waiter,
        want: Want,
        is_away: bool,
    ) -> Option<Verdict> {
        let gate = &mut self.0.lock().gate;
        gate.set_away(is_away);
        gate.enter(want, crate::now(), waiter)
    }

    pub(super) fn weigh(&self, shard: usize, writes: usize, now: oncue_store::Time) {
        if writes > WRITES_A_PLACE {
            self.0.lock().gate.weigh(shard, writes, now);
        }
    }

    /// Gives back a place, and lets the next have it.
    pub(super) fn leave(self: &Arc<Self>, shard: usize, sample: Option<Sample>) {
        self.leave_weighed((shard, 1), sample);
    }

    pub(super) fn leave_weighed(self: &Arc<Self>, load: (usize, usize), sample: Option<Sample>) {
        let mut state = self.0.lock();
        state.gate.leave_weighed(load, sample, crate::now());
        drop(self.serve(state));
    }

    pub(super) fn excuses_silence(&self, sent_at: oncue_store::Time) -> bool {
        self.0.lock().gate.excuses_silence(sent_at)
    }

    /// Keeps one timer going for as long as any writer waits. `route` leads to the server.
    pub(super) fn watch(self: &Arc<Self>, client: &Client, route: impl FnOnce() -> Option<Shard>) {
        if !std::mem::replace(&mut self.0.lock().has_timer, true) {
            Arc::clone(self).tick_soon(client.clone(), route());
        }
    }

    fn tick_soon(self: Arc<Self>, client: Client, route: Option<Shard>) {
        pause::then(&client.clone(), move || {
            let mut state = self.0.lock();
            state.gate.set_away(route.as_ref().is_some_and(Shard::is_away));
            state = self.serve(state);
            state.has_timer = state.gate.has_waiters();
            if state.has_timer {
                drop(state);
                self.tick_soon(client, route);
            }
        });
    }

    fn serve<'a>(self: &'a Arc<Self>, mut state: MutexGuard<'a, State>) -> MutexGuard<'a, State> {
        if !state.gate.has_waiters() || std::mem::replace(&mut state.is_serving, true) {
            return state;
        }
        // The clock stands still, or a flood could keep this core here for as long as it lasts.
        let now = crate::now();
        while let Some((waiter, verdict)) = state.gate.poll(now) {
            let tell = AssertUnwindSafe(move || waiter(verdict, self));
            // It may end a write, and a caller's callback that panics must not strand the others.
            drop(state);
            _ = catch_unwind(tell);
            state = self.0.lock();
        }
        state.is_serving = false;
        state
    }
}
