//! Keeps spymemcached from sending a count again that may have run.
//!
//! That client takes any failed `incr` or `decr` for an absent key. It sends an `add` of its default,
//! and if the key is there, counts again. Only an error for the `add` makes it give up. So each count
//! that fails is *owed* an `add`, and while one of a key's is in doubt, those that are owed are
//! refused. The client may have reconnected meanwhile, so the whole gateway keeps the record.

use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use oncue::Time;
use oncue_cache::{Change, Conditional, Edit, Write};
use oncue_sync::plain::Mutex;

use crate::step::Failure;

/// The client waits 2.5 s for its `add` by default.
const OWED_TIME: Duration = Duration::from_secs(10);
const KEYS_MAX: usize = 1 << 16;

/// A client that closes at an error has read it by then.
const CLOSING_TIME: Duration = Duration::from_secs(1);
/// And it usually has by then.
const USUAL_CLOSING_TIME: Duration = Duration::from_millis(100);
const UNHEARD_MAX: usize = 1024;

/// The hash of a counter's key.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct CounterKey(u64);

/// All of a gateway's.
#[derive(Default)]
pub(crate) struct Recounts {
    hasher: RandomState,
    /// The keys of the last two periods of [`OWED_TIME`], the present first, and when that began.
    owed: Mutex<([HashMap<CounterKey, Owed>; 2], Time)>,
}

#[derive(Default)]
struct Owed {
    adds: u32,
    is_in_doubt: bool,
}

impl Recounts {
    /// Its key, if it is a count.
    pub(crate) fn counter_of(&self, Write { key, change }: &Write) -> Option<CounterKey> {
        let is_count = match change {
            Change::Conditional(it) => matches!(**it, Conditional { edit: Edit::Count { .. }, .. }),
            _ => matches!(change, Change::Increment(_) | Change::Decrement(_)),
        };
        is_count.then(|| CounterKey(self.hasher.hash_one(key)))
    }

    /// Whether it is an `add` after which its client could count twice. It is then no longer owed.
    fn refuses(&self, Write { key, change }: &Write, now: Time) -> bool {
        let Change::Add(value) = change else { return false };
        if !str::from_utf8(&value.bytes).is_ok_and(|it| it.parse::<i64>().is_ok()) {
            return false;
        }
        let key = CounterKey(self.hasher.hash_one(key));
        self.with_owed(now, |periods| {
            let Some(keys) = periods.iter_mut().find(|it| it.contains_key(&key)) else {
                return false;
            };
            let Owed { adds, is_in_doubt } = keys.remove(&key).expect("it has been found");
            keys.extend((adds > 1).then(|| (key, Owed { adds: adds - 1, is_in_doubt })));
            is_in_doubt
        })
    }

    fn note_failure(&self, key: CounterKey, may_have_run: bool, now: Time) {
        self.with_owed(now, |[present, last]| {
            if present.len() < KEYS_MAX || present.contains_key(&key) {
                let owed =
                    present.entry(key).or_insert_with(|| last.remove(&key).unwrap_or_default());
                owed.adds = owed.adds.saturating_add(1);
                owed.is_in_doubt |= may_have_run;
            }
        });
    }

    fn with_owed<T>(
        &self,
        now: Time,
        work: impl FnOnce(&mut [HashMap<CounterKey, Owed>; 2]) -> T,
    ) -> T {
        let (periods, began_at) = &mut *self.owed.lock();
        if now - *began_at >= OWED_TIME {
            let last = std::mem::take(&mut periods[0]);
            periods[1] = if now - *began_at < 2 * OWED_TIME { last } else { HashMap::default() };
            *began_at = now;
        }
        work(periods)
    }
}

/// One connection's counts. The client closes at most errors, and takes each request that is still
/// open for failed.
#[derive(Default)]
pub(crate) struct Counts {
    erred_at: Option<Time>,
    /// Those that have run, and whose replies have followed that error.
    unheard: Vec<CounterKey>,
    /// When an `add` was last refused.
    refused_at: Option<Time>,
}

impl Counts {
    /// Why a write that has a reply must not run. A refused `add` makes its client close. If the
    /// counts behind it ran, their `add`s would be refused in turn, and so on for ever.
    pub(crate) fn refusal_of(
        &mut self,
        write: &Write,
        all: &Recounts,
        now: Time,
    ) -> Option<Failure> {
        if all.refuses(write, now) {
            self.refused_at = Some(now);
            // In the binary protocol, the client counts again after the usual status for this.
            return Some(Failure::Error("busy".into()));
        }
        let is_closing = self.refused_at.is_some_and(|at| now - at < USUAL_CLOSING_TIME);
        (is_closing && all.counter_of(write).is_some()).then_some(Failure::Busy)
    }

    /// A request has ended, which is a count if it has a `key`.
    pub(crate) fn note_end(
        &mut self,
        (key, failure): (Option<CounterKey>, Option<&Failure>),
        all: &Recounts,
        now: impl FnOnce() -> Time,
    ) {
        if failure.is_none() && (key.is_none() || self.erred_at.is_none()) {
            return;
        }
        let now = now();
        if self.erred_at.take_if(|at| now - *at > CLOSING_TIME).is_some() {
            self.unheard = Vec::new();
        }
        match (key, failure) {
            (Some(key), None) if self.erred_at.is_some() && self.unheard.len() < UNHEARD_MAX => {
                self.unheard.push(key);
            }
            (_, None) => {}
            (key, Some(failure)) => {
                self.erred_at = Some(now);
                key.inspect(|&key| all.note_failure(key, *failure == Failure::Timeout, now));
            }
        }
    }

    /// The connection has ended.
    pub(crate) fn close(&self, all: &Recounts, now: Time) {
        if self.erred_at.is_some_and(|at| now - at <= CLOSING_TIME) {
            self.unheard.iter().for_each(|&key| all.note_failure(key, true, now));
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use oncue::{Outcome, Refusal};
    use oncue_cache::Reply;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;
    use crate::connection::Connection;
    use crate::socket::in_memory;
    use crate::{Call, Limits, Portions, Progress, Shared, Store, clock};

    /// Every key is there. A count's step says how it ends.
    #[derive(Clone)]
    struct Stalling;

    impl Store for Stalling {
        fn shards(&self) -> usize {
            1
        }

        fn write_by(&self, _: Time, _: usize, write: Write) -> Call<Outcome<Reply>> {
            Box::pin(std::future::ready(match write.change {
                Change::Increment(1) => Outcome::Response(Ok(Reply::Number(1))),
                Change::Increment(2) => Outcome::Busy(Refusal::Overloaded),
                Change::Increment(_) => Outcome::Timeout,
                _ => Outcome::Response(Ok(Reply::NotStored)),
            }))
        }

        fn read_by(&self, _: Time, _: Vec<Bytes>) -> Portions {
            unreachable!("nothing is read")
        }
    }

    async fn replies_on_a_new_connection(shared: &Shared, requests: &str) -> String {
        let ((mut client, stream), mut replies) = (duplex(1 << 10), String::new());
        client.write_all(format!("{requests}quit\r\n").as_bytes()).await.unwrap();
        let progress = Progress::default();
        Connection::serve(in_memory(stream), clock::now(), Stalling, shared, progress)
            .await
            .unwrap();
        client.read_to_string(&mut replies).await.unwrap();
        replies
    }

    #[tokio::test(start_paused = true)]
    async fn a_count_that_may_have_run_unheard_fails_the_add_after_which_it_would_be_sent_again() {
        for (counts, wait, refusals) in [
            ("incr k 3\r\n", Duration::ZERO, 1),
            ("incr k 3\r\n", OWED_TIME, 1),
            ("incr k 3\r\n", 2 * OWED_TIME, 0),
            // Nothing shows whose `add` comes first.
            ("incr k 2\r\nincr k 3\r\n", Duration::ZERO, 2),
            ("incr other 2\r\nincr k 1\r\n", Duration::ZERO, 1),
            ("incr k 2\r\n", Duration::ZERO, 0),
            ("incr k 1\r\nincr other 3\r\n", Duration::ZERO, 0),
        ] {
            let shared = Shared::new(Limits::default(), Stalling);
            replies_on_a_new_connection(&shared, counts).await;
            tokio::time::sleep(wait).await;
            let adds = "add k 0 0 1\r\n0\r\n".repeat(3);
            let expected =
                "SERVER_ERROR busy\r\n".repeat(refusals) + &"NOT_STORED\r\n".repeat(3 - refusals);
            assert_eq!(replies_on_a_new_connection(&shared, &adds).await, expected, "{counts}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_count_behind_a_refused_add_does_not_run_and_so_has_no_add_refused() {
        let shared = Shared::new(Limits::default(), Stalling);
        for (requests, replies) in [
            ("incr k 3\r\n", "SERVER_ERROR timeout\r\n"),
            ("add k 0 0 1\r\n0\r\nincr n 1\r\n", "SERVER_ERROR busy\r\nSERVER_ERROR busy\r\n"),
            ("add n 0 0 1\r\n0\r\nincr n 1\r\n", "NOT_STORED\r\n1\r\n"),
        ] {
            assert_eq!(replies_on_a_new_connection(&shared, requests).await, replies);
        }
    }

    #[tokio::test(start_paused = true)]
    #[ignore = "known bug: spymemcached-counts-twice"]
    async fn a_count_in_doubt_fails_its_add_at_another_gateway_too() {
        let [first, second] = [(); 2].map(|()| Shared::new(Limits::default(), Stalling));
        let reply = replies_on_a_new_connection(&first, "incr k 3\r\n").await;
        let next = replies_on_a_new_connection(&second, "add k 0 0 1\r\n0\r\n").await;
        assert!(!reply.starts_with("SERVER_ERROR") || next.starts_with("SERVER_ERROR"), "{next}");
    }
}
