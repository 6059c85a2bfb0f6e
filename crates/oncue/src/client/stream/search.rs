//! Finding the host for a stream.
//!
//! A call does not say which replica has answered it, so each is asked by itself. To ask starts
//! nothing, and so a replica that is silent can be left for another even if the stream writes.
//! The search goes on if the chosen replica's handler declines.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use prost::Message;

use super::Calling;
use crate::client::{Client, Reroute, Shard};
use crate::stream::{Open, Opened, PATIENCE};
use crate::{Buffer, ErrorKind, Loss, Outcome, RawMethod, Refusal, Sink, StreamError, Time};

/// What each replica is given in the first round. Each further round gives four times as long.
const FIRST_TIMEOUT: Duration = Duration::from_millis(50);
const ROUNDS_MAX: u32 = 4;
/// How often a stream asks for its new shard, while its service's shard count changes.
const REROUTE_GAP: Duration = Duration::from_millis(5);

/// Tells this process's streams from those of others, so that a host can bound each one's.
static PEER: LazyLock<u64> = LazyLock::new(rand::random);

pub(super) struct Search {
    calling: Arc<Calling>,
    client: Client,
    shard: Shard,
    open: (RawMethod, Open),
    deadline: Time,
    started_at: Time,
    round: u32,
    /// The replicas that this round has yet to hear from. The last is being asked.
    replicas: Vec<Shard>,
    /// The most telling of this round's refusals.
    refusal: Option<StreamError>,
    /// Whether more time might have changed one of them.
    was_late: bool,
}

impl Search {
    pub(super) fn start(
        calling: Arc<Calling>,
        client: Client,
        shard: &Shard,
        open: (RawMethod, Open),
        deadline: Time,
    ) {
        let (shard, started_at, replicas) = (shard.clone(), crate::now(), Vec::new());
        let (round, refusal, was_late) = (0, None, false);
        Self {
            calling,
            client,
            shard,
            open,
            deadline,
            started_at,
            round,
            replicas,
            refusal,
            was_late,
        }
        .begin_round();
    }

    fn begin_round(mut self) {
        let alone = self.shard.addresses().map(|address| self.client.shard(&[address]));
        let Ok(replicas) = alone.collect() else {
            return self.calling.stop(StreamError::Busy(Refusal::Unreachable));
        };
        (self.replicas, self.refusal, self.was_late) = (replicas, None, false);
        let first = self.shard.0.choose(crate::now(), self.open.0.id.service, rand::random());
        self.replicas.rotate_left(first + 1);
        if self.replicas.len() > 1 && self.replicas.iter().any(Shard::is_silent) {
            // Only a call to the whole shard pings a silent replica, and finds that it is back.
            let (client, push) = (&self.calling.client, self.calling.push);
            client.start(&self.shard, push, Buffer::new(), Arc::new(Step(None.into())), 0);
        }
        self.ask();
    }

    fn ask(self) {
        if self.calling.state.lock().caller.flow.stopped().is_some() {
            return;
        }
        let (now, (method, request)) = (crate::now(), &self.open);
        let time_left = (self.deadline != Time::NEVER).then(|| self.deadline - now);
        let time_left_us = time_left.map(|it| it.as_micros() as u64 + 1);
        let request = Open { time_left_us, peer: *PEER, ..request.clone() }.encode_to_vec();
        let replica = self.replicas.last().expect("a round ends when none is left");
        let replica = Shard(Arc::clone(&replica.0), self.shard.1, None, None);
        let client = self.client.with_timeout(FIRST_TIMEOUT * 4u32.pow(self.round));
        let (client, method) = (client.with_deadline(self.started_at + PATIENCE), *method);
        client.start(&replica, method, request.into(), Arc::new(Step(Some(self).into())), 0);
    }

    fn on_outcome(mut self, outcome: Outcome<Buffer>) {
        let Some(replica) = self.replicas.pop() else { return self.reroute() };
        let refusal = match outcome {
            Outcome::Response(Ok(body)) => match Opened::decode(&body[..]) {
                Ok(Opened { token: Some(token) }) => {
                    return Arc::clone(&self.calling).step(|state, now| {
                        state.caller.on_opened(now, token, self.started_at + PATIENCE);
                        let replica = Shard(replica.0, None, None, self.shard.3.clone());
                        (state.host, state.search) = (Some(replica), Some(Box::new(self)));
                    });
                }
                Ok(Opened { token: None }) => StreamError::TooMany,
                Err(_) => StreamError::Lost(Loss::Garbled),
            },
            Outcome::Response(Err(mut error)) if error.kind == ErrorKind::UnknownMethod => {
                error.message = format!(
                    "the host has no stream named {}, or is of a release that has none; check the \
                     name, or upgrade that host. It says: {}",
                    self.open.1.method, error.message
                );
                StreamError::Error(error)
            }
            Outcome::Response(Err(error)) => return self.calling.stop(StreamError::Error(error)),
            Outcome::Busy(why) => StreamError::Busy(why),
            Outcome::Timeout => StreamError::Busy(Refusal::Unreachable),
        };
        self.on_refusal(refusal);
    }

    pub(super) fn on_refusal(mut self, refusal: StreamError) {
        self.was_late |=
            matches!(refusal, StreamError::Busy(Refusal::Unreachable | Refusal::Deadline));
        // Another service may have taken one replica's address.
        if self.refusal.is_none() || !matches!(refusal, StreamError::Error(_)) {
            self.refusal = Some(refusal);
        }
        if self.replicas.is_empty() { self.end_round() } else { self.ask() }
    }

    fn end_round(mut self) {
        self.round += 1;
        if self.refusal == Some(StreamError::Busy(Refusal::Declined)) && self.shard.2.is_some() {
            self.reroute();
        } else if self.was_late && self.round < ROUNDS_MAX {
            self.begin_round();
        } else {
            self.give_up();
        }
    }

    fn reroute(mut self) {
        let (now, router) = (crate::now(), self.shard.2.as_ref());
        let router = router.filter(|_| now < self.started_at + PATIENCE);
        match router.map(|it| it(now - self.started_at)) {
            Some(Reroute::To(shard)) => {
                (self.shard, self.round) = (shard, 0);
                self.begin_round();
            }
            Some(Reroute::Wait) => {
                let (client, calling) = (self.client.clone(), Arc::clone(&self.calling));
                if !client.start_timer(now + REROUTE_GAP, Arc::new(Step(Some(self).into())), 0) {
                    calling.stop(StreamError::Busy(Refusal::Stopped));
                }
            }
            Some(Reroute::End) | None => self.give_up(),
        }
    }

    fn give_up(self) {
        self.calling.stop(self.refusal.expect("a round has ended"));
    }
}

/// A search that waits for a call, or for a timer if it is asking no replica.
struct Step(Mutex<Option<Search>>);

impl Sink for Step {
    fn finish(&self, _: u64, outcome: Outcome<Buffer>) {
        let search = self.0.lock().take();
        search.into_iter().for_each(|it| it.on_outcome(outcome.clone()));
    }
}
