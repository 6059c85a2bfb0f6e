//! Finding the host for a stream.
//!
//! A call does not say which replica has answered it, so each is asked by itself. To ask starts
//! nothing, and so a replica that is silent can be left for another even if the stream writes.
//! The search goes on if the chosen replica's handler declines.

use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use prost::Message;
use smallvec::SmallVec;

use super::{Calling, Path};
use crate::client::{Client, Reroute, Shard};
use crate::stream::{Open, Opened, PATIENCE};
use crate::{Buffer, ErrorKind, Loss, Outcome, RawMethod, Refusal, Sink, StreamError, Time};

/// What each replica is given in the first round. Each further round gives four times as long.
const FIRST_TIMEOUT: Duration = Duration::from_millis(50);
const ROUNDS_MAX: u32 = 4;
/// There is no other to leave a lone replica for. Short timeouts would only have it take a burst of
/// new streams for an overload.
const LONE_FIRST_ROUND: u32 = 2;
/// After an overload has refused it, a stream waits for up to as long as it has tried, within
/// these.
const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// A host also declines for reasons that soon pass, so it is asked so many times more.
/// That takes about half a second.
const DECLINES_MAX: u32 = 6;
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
    declines: u32,
    /// The replicas that this round has yet to hear from. The last is being asked.
    replicas: Vec<Shard>,
    /// The number of the opening at each replica that has not answered it, and may have run it.
    unanswered: SmallVec<[(SocketAddr, u64); 2]>,
    /// The most telling of this round's refusals.
    refusal: Option<StreamError>,
    hopes: Hopes,
}

/// What might change one of a round's refusals.
#[derive(Default)]
struct Hopes {
    longer_timeout: bool,
    later_try: bool,
    new_shard: bool,
    /// A host has declined, and not its handler.
    second_answer: bool,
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
        let (round, refusal, hopes) = (0, None, Hopes::default());
        Self {
            calling,
            client,
            shard,
            open,
            deadline,
            started_at,
            round,
            declines: 0,
            replicas,
            unanswered: SmallVec::new(),
            refusal,
            hopes,
        }
        .begin_round();
    }

    fn begin_round(mut self) {
        let alone = self.shard.addresses().map(|address| self.client.shard(&[address]));
        let Ok(replicas) = alone.collect() else {
            return self.calling.stop(StreamError::Busy(Refusal::Unreachable));
        };
        (self.replicas, self.refusal, self.hopes) = (replicas, None, Hopes::default());
        if self.replicas.len() == 1 {
            self.round = self.round.max(LONE_FIRST_ROUND);
        }
        let first = self.shard.0.choose(crate::now(), self.open.0.id.service, rand::random());
        self.replicas.rotate_left(first + 1);
        if self.replicas.len() > 1 && self.replicas.iter().any(Shard::is_silent) {
            // Only a call to the whole shard pings a silent replica, and finds that it is back.
            let (client, push) = (&self.calling.client, self.calling.push);
            client.start(
                &self.shard,
                push,
                Buffer::new(),
                Arc::new(Step(None.into(), Self::on_outcome)),
                0,
            );
        }
        self.ask();
    }

    /// The number for the replica that is being asked.
    fn opening_number(&mut self) -> u64 {
        let asked = self.replicas.last().and_then(|it| it.addresses().next());
        let asked = asked.expect("a round ends when none is left");
        let earlier = self.unanswered.iter().find(|it| it.0 == asked).map(|it| it.1);
        earlier.unwrap_or_else(|| {
            let number = rand::random();
            self.unanswered.push((asked, number));
            number
        })
    }

    fn ask(mut self) {
        if self.calling.state.lock().caller.flow.stopped().is_some() {
            return;
        }
        let number = Some(self.opening_number());
        let (now, (method, request)) = (crate::now(), &self.open);
        let time_left = (self.deadline != Time::NEVER).then(|| self.deadline - now);
        let time_left_us = time_left.map(|it| it.as_micros() as u64 + 1);
        let request = Open { time_left_us, peer: *PEER, number, ..request.clone() }.encode_to_vec();
        let replica = self.replicas.last().expect("a round ends when none is left");
        let replica = Shard(Arc::clone(&replica.0), self.shard.1, None, None);
        let client = self.client.with_timeout(FIRST_TIMEOUT * 4u32.pow(self.round));
        let (client, method) = (client.with_deadline(self.started_at + PATIENCE), *method);
        let step = Arc::new(Step(Some(self).into(), Self::on_outcome));
        client.start(&replica, method, request.into(), step, 0);
    }

    fn on_outcome(mut self, outcome: Outcome<Buffer>) {
        let replica = self.replicas.pop().expect("it was being asked");
        if matches!(outcome, Outcome::Response(_)) {
            self.unanswered.retain(|it| replica.addresses().all(|address| address != it.0));
        }
        let refusal = match outcome {
            Outcome::Response(Ok(body)) => match Opened::decode(&body[..]) {
                Ok(Opened { token: Some(token) }) => {
                    return Arc::clone(&self.calling).step(|state, now| {
                        state.caller.on_opened(now, token, self.started_at + PATIENCE);
                        let replica = Shard(replica.0, None, None, self.shard.3.clone());
                        let path = Path::find((replica.addresses().next(), self.open.0.id.service));
                        (state.host, state.turns) = (Some((replica, path)), <_>::default());
                        state.search = Some(Box::new(self));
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
            Outcome::Busy(why) => {
                self.hopes.second_answer |= why == Refusal::Declined;
                StreamError::Busy(why)
            }
            Outcome::Timeout => StreamError::Busy(Refusal::Unreachable),
        };
        self.on_refusal(refusal);
    }

    pub(super) fn on_refusal(mut self, refusal: StreamError) {
        if let StreamError::Busy(why) = refusal {
            self.hopes.longer_timeout |= matches!(why, Refusal::Unreachable | Refusal::Deadline);
            self.hopes.later_try |=
                matches!(why, Refusal::Overloaded | Refusal::CallerOverloaded | Refusal::Full);
            self.hopes.new_shard |= why == Refusal::Declined;
        }
        // Another service may have taken one replica's address.
        if self.refusal.is_none() || !matches!(refusal, StreamError::Error(_)) {
            self.refusal = Some(refusal);
        }
        if self.replicas.is_empty() { self.end_round() } else { self.ask() }
    }

    fn end_round(mut self) {
        let (now, router) = (crate::now(), self.shard.2.as_ref());
        let router = router.filter(|_| self.hopes.new_shard && now < self.started_at + PATIENCE);
        match router.map(|it| it(now - self.started_at)) {
            Some(Reroute::To(shard)) => {
                // A place that is waiting was given for the former shard.
                self.unanswered.clear();
                (self.shard, self.round) = (shard, 0);
                self.begin_round();
            }
            Some(Reroute::Wait) => self.wait_until(now + REROUTE_GAP, |it, _| it.end_round()),
            Some(Reroute::End) | None => self.try_again(now),
        }
    }

    fn try_again(mut self, now: Time) {
        let pause = (now - self.started_at).clamp(PAUSE_MIN, PAUSE_MAX);
        let resume_at = now + pause.mul_f32(rand::random_range(0.5..1.0));
        // It ends as refused, and not as late, which would say that it may have run.
        let has_time = resume_at + FIRST_TIMEOUT < self.deadline.min(self.started_at + PATIENCE);
        let asks_again = self.hopes.second_answer && self.declines < DECLINES_MAX;
        if (self.hopes.later_try || asks_again) && has_time {
            self.declines += u32::from(asks_again);
            self.wait_until(resume_at, |it, _| it.begin_round());
        } else if self.hopes.longer_timeout && self.round + 1 < ROUNDS_MAX {
            self.round += 1;
            self.begin_round();
        } else {
            self.calling.stop(self.refusal.expect("a round has ended"));
        }
    }

    fn wait_until(self, at: Time, then: Then) {
        let (client, calling) = (self.client.clone(), Arc::clone(&self.calling));
        if !client.start_timer(at, Arc::new(Step(Some(self).into(), then)), 0) {
            calling.stop(StreamError::Busy(Refusal::Stopped));
        }
    }
}

type Then = fn(Search, Outcome<Buffer>);

/// A search that waits for a call or a timer.
struct Step(Mutex<Option<Search>>, Then);

impl Sink for Step {
    fn finish(&self, _: u64, outcome: Outcome<Buffer>) {
        let search = self.0.lock().take();
        search.into_iter().for_each(|it| self.1(it, outcome.clone()));
    }
}
