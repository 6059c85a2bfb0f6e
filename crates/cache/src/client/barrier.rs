//! A linearizable read: ask the leader how far the shard has come, then read from there.

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use oncue::{Buffer, Outcome, Time};
use oncue_store::gate::{Notice, Sample, Sign, Verdict, Want};
use oncue_store::{Answer, Refusal};
use zerocopy::IntoBytes;

use super::gates::{ServerGate, Waiter};
use super::item::ReadSink;
use super::pause;
use super::read::Reader;
use super::routes::Routes;
use super::strangers::Strangers;
use super::write::as_if_by_replica;

/// Leaves time to find the new leader when the old one is dead. Each silence adds as much again.
const ATTEMPT_TIME: Duration = Duration::from_millis(10);
const ATTEMPTS_WITHOUT_PAUSE: u32 = 3;

/// One such read, while it looks for the leader.
pub(super) struct Barrier {
    routes: Arc<Routes>,
    shard: usize,
    key: Vec<u8>,
    sink: Arc<dyn ReadSink>,
    deadline: Time,
    timeout: Duration,
    /// The replica to ask.
    rank: usize,
    attempts: u32,
    silences: u32,
    strangers: Strangers,
}

impl Barrier {
    pub(super) fn start(routes: Arc<Routes>, key: &[u8], deadline: Time, sink: Arc<dyn ReadSink>) {
        let shard = routes.cache.shard_of(key);
        let (_, deadline) = routes.cache.deadlines(deadline);
        let (rank, timeout) =
            (routes.place(shard).leader_hint.load(Relaxed), deadline - oncue::now());
        let (key, attempts, silences, strangers) = (key.into(), 0, 0, Strangers::default());
        Self { routes, shard, key, sink, deadline, timeout, rank, attempts, silences, strangers }
            .ask();
    }

    fn ask(self) {
        if oncue::now() >= self.deadline {
            return self.give_up(oncue::Refusal::Declined);
        }
        let Self { shard, rank, timeout, .. } = self;
        let routes = Arc::clone(&self.routes);
        let gates = &routes.cache.barrier_gates;
        let gate = gates.to(routes.place(shard).whereabouts.load().addresses[rank]);
        let deadline = oncue_store::Time::from_nanos(self.deadline.as_nanos());
        // It is counted first, since another thread may have its verdict at any time.
        let crowd = gates.crowd.fetch_add(1, Relaxed);
        let want = Want { shard, deadline, timeout, crowd, size_time: Duration::ZERO };
        let mut this = Some(self);
        let waiter = || -> Waiter {
            let this = this.take().expect("it is asked for once");
            Box::new(|verdict, gate| this.take_verdict(verdict, gate))
        };
        match gate.enter(waiter, want, routes.is_away(shard, rank)).zip(this) {
            Some((verdict, this)) => this.take_verdict(verdict, &gate),
            None => {
                gate.watch(&routes.client, || routes.to_replica(shard, rank).map(Cow::into_owned))
            }
        }
    }

    fn take_verdict(mut self, verdict: Verdict, gate: &Arc<ServerGate>) {
        self.routes.cache.barrier_gates.crowd.fetch_sub(1, Relaxed);
        let Verdict::Go { patience, places, .. } = verdict else {
            return self.give_up(oncue::Refusal::Overloaded);
        };
        self.attempts += 1;
        let (routes, gate, sent_at) = (Arc::clone(&self.routes), Arc::clone(gate), crate::now());
        // The read that follows has the rest checked.
        let (latest, others) = routes.seen(self.shard).owed();
        let seen = [latest, others.first().copied().unwrap_or_default()];
        let header = routes.header(self.shard, seen, 0, (places, Duration::ZERO));
        let call = (routes.cache.methods.barrier, header.as_bytes().into());
        let time = ATTEMPT_TIME * (1 + self.silences) + patience;
        let deadline = self.deadline.min(oncue::now() + time);
        routes.attempt((self.shard, self.rank), call, deadline, move |outcome| {
            self.hear(outcome, &gate, sent_at);
        });
    }

    fn give_up(self, why: oncue::Refusal) {
        self.sink.finish(0, if self.silences > 0 { Outcome::Timeout } else { Outcome::Busy(why) });
    }

    fn hear(
        mut self,
        outcome: Outcome<Buffer>,
        gate: &Arc<ServerGate>,
        sent_at: oncue_store::Time,
    ) {
        let Self { shard, rank, timeout, .. } = self;
        let place = self.routes.place(shard);
        let (answer, sign) = match outcome {
            Outcome::Response(Ok(bytes)) => {
                let answer = place.read_answer(&bytes);
                let sign = Sign::of(&answer, Notice::split_from(&bytes).1);
                (answer, Some(sign))
            }
            Outcome::Response(Err(it)) if self.strangers.passes_over(&it, rank, place.replicas) => {
                (Answer::Refused(Refusal::NotLeader(None)), None)
            }
            Outcome::Response(Err(error)) => {
                gate.leave(shard, None);
                return self.sink.finish(0, Outcome::Response(Err(error)));
            }
            Outcome::Busy(why) => {
                let refusal = as_if_by_replica(why);
                let is_for_load = refusal != Refusal::NotLeader(None);
                (Answer::Refused(refusal), is_for_load.then_some(Sign::Unstarted))
            }
            Outcome::Timeout => (Answer::Unknown, Some(Sign::Silence)),
        };
        gate.leave(
            shard,
            sign.map(|sign| Sample { sign, sent_at, size_time: Duration::ZERO, timeout }),
        );
        self.silences += u32::from(answer == Answer::Unknown);
        let next = match answer {
            Answer::Done(_, progress) => {
                self.routes.seen(self.shard).advance(progress.seen());
                let client = self.routes.client.with_deadline(self.deadline);
                let reader = Reader::new(Arc::clone(&self.routes), self.sink);
                return reader.start(&client, self.shard, &self.key, 0);
            }
            Answer::Refused(Refusal::NotLeader(Some(leader))) => leader,
            Answer::Refused(Refusal::Overloaded) => rank,
            _ => self.routes.next_rank(self.shard, rank),
        } % place.replicas;
        place.leader_hint.store(next, Relaxed);
        self.rank = next;
        if self.attempts < ATTEMPTS_WITHOUT_PAUSE {
            self.ask();
        } else {
            if matches!(sign, Some(Sign::Answered(_))) {
                self.routes.remind_of_epoch(shard, rank);
            }
            pause::then(&Arc::clone(&self.routes).client, move || self.ask());
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_lite::future::block_on;
    use oncue::{Config, Host, Service};

    use super::*;
    use crate::wire::Methods;
    use crate::{Cache, ServerEntry, ShardMap};

    /// Its server has no use for any call, so an error shows that a read has reached it.
    #[test]
    fn a_linearizable_read_waits_at_a_full_gate_and_gives_its_place_back() {
        let (methods, timeout) = (Methods::of("test"), Duration::from_secs(20));
        let service = Service::new(methods.service)
            .handle(methods.barrier, |_, _| Err(oncue::Failure::Error("no".into())));
        let config = Config { core_wait_max: timeout, ..Config::new(([127, 0, 0, 1], 0).into()) };
        let server = Host::bind(config.clone()).unwrap().service(service).start().unwrap();
        let caller = Host::bind(config).unwrap().start().unwrap();
        let map = ShardMap::spread(vec![ServerEntry::new("s0", server.address())], &["test"], 1);
        let cache = Cache::new(&map, "test").unwrap();
        let session = |time| cache.clone().with_timeouts(time, time).session(caller.client());

        // As many as a server that is away is given, so that there is no room in any case.
        let (gate, places) = (cache.barrier_gates.to(server.address()), 0..1024);
        let (deadline, size_time) = (oncue_store::Time::MAX, Duration::ZERO);
        let want = Want { shard: 0, deadline, timeout, crowd: 0, size_time };
        places.clone().for_each(|_| _ = gate.enter(|| unreachable!(), want, true));
        let patient = session(timeout);
        let waiting = Vec::from_iter((0..200).map(|_| patient.get_linearizable(b"k")));
        assert!(block_on(session(Duration::from_millis(500)).get_linearizable(b"k")).is_busy());

        places.for_each(|_| gate.leave(0, None));
        assert!(waiting.into_iter().all(|it| matches!(block_on(it), Outcome::Response(Err(_)))));
    }
}
