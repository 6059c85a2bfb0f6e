//! Attempts at one replica, which end early if its server falls silent and has been replaced.
//!
//! The rules are in [`oncue_store::failover`], which the simulator uses too.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use oncue::{Buffer, Outcome, RawMethod, Sink, Time};
use oncue_store::link::{QUESTION_TIME, TICK};
use oncue_store::{Reading, failover};

use super::first_looks::Looks;
use super::once::once;
use super::open_attempts::Replica;
use super::pause;
use super::routes::Routes;
use crate::wire::join;

impl Routes {
    /// Makes exactly one attempt, on one replica.
    pub(super) fn attempt(
        self: &Arc<Self>,
        replica: Replica,
        call: (RawMethod, Buffer),
        deadline: Time,
        then: impl FnOnce(Outcome<Buffer>) + Send + 'static,
    ) {
        let (mut attempts, then) = (self.attempts.lock(), Box::new(then));
        let key = attempts.open.insert((replica, Some(then)));
        let needs_timer = !std::mem::replace(&mut attempts.has_timer, true);
        drop(attempts);
        self.call_once(replica, call, deadline, (self.clone(), key as u64));
        if needs_timer {
            self.cache.first_looks.add(Arc::downgrade(self) as _, &self.client);
        }
    }

    /// Returns a token for an attempt. If that is still held after a pause, a follower is asked
    /// at once. A caller that reads in a cell does not know which leaders have died, and the
    /// transport would wait as long as a slow write may take.
    pub(super) fn expect_prompt_answer(self: &Arc<Self>, replica: Replica) -> Arc<()> {
        let (token, routes) = (Arc::new(()), Arc::clone(self));
        let held = Arc::downgrade(&token);
        pause::then(&self.client, move || {
            if held.strong_count() > 0 {
                routes.ask_who_leads(replica, move || held.strong_count() > 0);
            }
        });
        token
    }

    fn set_timer(self: &Arc<Self>) {
        let routes = Arc::clone(self);
        let tick = once(move |_| routes.ask_about_silences());
        if !self.client.start_timer(oncue::now() + TICK, tick, 0) {
            self.attempts.lock().has_timer = false;
        }
    }

    fn ask_about_silences(self: Arc<Self>) {
        let mut attempts = self.attempts.lock();
        let awaited = attempts.open.iter().filter(|(_, (_, then))| then.is_some());
        let mut replicas: Vec<_> = awaited.map(|(_, (replica, _))| *replica).collect();
        attempts.has_timer = !replicas.is_empty();
        drop(attempts);
        if !replicas.is_empty() {
            self.set_timer();
        }
        replicas.sort_unstable();
        replicas.dedup();
        for (shard, rank) in replicas {
            if self.to_replica(shard, rank).is_some_and(|route| route.is_silent()) {
                self.ask_who_leads((shard, rank), || true);
            }
        }
    }

    fn ask_who_leads(
        self: &Arc<Self>,
        silent @ (shard, rank): Replica,
        is_unanswered: impl FnOnce() -> bool + Send + 'static,
    ) {
        let (other, deadline) = (self.next_rank(shard, rank), oncue::now() + QUESTION_TIME);
        let (header, _) = self.read_header(shard, deadline, &Reading::default());
        let question = (self.cache.methods.get, failover::question(header, join));
        let routes = Arc::clone(self);
        let hear = move |outcome: Outcome<Buffer>| {
            if let Outcome::Response(Ok(answer)) = outcome
                && failover::is_replaced(rank, &answer)
                && is_unanswered()
            {
                routes.give_up_on(silent);
            }
        };
        if other != rank {
            self.call_once((shard, other), question, deadline, (once(hear), 0));
        }
    }

    fn give_up_on(&self, silent: Replica) {
        let mut attempts = self.attempts.lock();
        let at_it = attempts.open.iter_mut().filter(|(_, (replica, _))| *replica == silent);
        let ended: Vec<_> = at_it.filter_map(|(_, (_, then))| then.take()).collect();
        drop(attempts);
        // It may end a write, and a caller's callback that panics must not strand the others.
        for then in ended {
            let _ = catch_unwind(AssertUnwindSafe(|| then(Outcome::Timeout)));
        }
    }
}

impl Looks for Routes {
    fn look(self: Arc<Self>) {
        self.ask_about_silences();
    }
}

impl Sink for Routes {
    fn finish(&self, key: u64, outcome: Outcome<Buffer>) {
        let (_, then) = self.attempts.lock().open.remove(key as usize);
        if let Some(then) = then {
            then(outcome);
        }
    }
}
