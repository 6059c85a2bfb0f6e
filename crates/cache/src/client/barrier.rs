//! A linearizable read: ask the leader how far the shard has come, then read from there.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use oncue::{Buffer, Outcome, Time};
use oncue_store::{Answer, Refusal};
use zerocopy::IntoBytes;

use super::pause;
use super::read::{ReadSink, Reader};
use super::routes::Routes;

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
    attempts: u32,
    silences: u32,
}

impl Barrier {
    pub(super) fn start(routes: Arc<Routes>, key: &[u8], deadline: Time, sink: Arc<dyn ReadSink>) {
        let shard = routes.cache.shard_of(key);
        let (_, deadline) = routes.cache.deadlines(deadline);
        let leader = routes.place(shard).leader_hint.load(Relaxed);
        Self { routes, shard, key: key.into(), sink, deadline, attempts: 0, silences: 0 }
            .ask(leader);
    }

    fn ask(mut self, rank: usize) {
        let now = oncue::now();
        if now >= self.deadline {
            return self.sink.finish(
                0,
                if self.silences > 0 {
                    Outcome::Timeout
                } else {
                    Outcome::Busy(oncue::Refusal::Declined)
                },
            );
        }
        self.attempts += 1;
        let routes = Arc::clone(&self.routes);
        let header = routes.header(self.shard, 0);
        let call = (routes.cache.methods.barrier, header.as_bytes().into());
        let deadline = self.deadline.min(now + ATTEMPT_TIME * (1 + self.silences));
        routes.attempt((self.shard, rank), call, deadline, move |outcome| self.hear(rank, outcome));
    }

    fn hear(mut self, rank: usize, outcome: Outcome<Buffer>) {
        let place = self.routes.place(self.shard);
        let answer = match outcome {
            Outcome::Response(Ok(bytes)) => place.read_answer(&bytes),
            Outcome::Response(Err(error)) => {
                return self.sink.finish(0, Outcome::Response(Err(error)));
            }
            Outcome::Busy(_) => Answer::Refused(Refusal::NotLeader(None)),
            Outcome::Timeout => Answer::Unknown,
        };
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
        if self.attempts < ATTEMPTS_WITHOUT_PAUSE {
            self.ask(next);
        } else {
            pause::then(&Arc::clone(&self.routes).client, move || self.ask(next));
        }
    }
}
