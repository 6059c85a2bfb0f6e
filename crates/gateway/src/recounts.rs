//! Keeps spymemcached from sending a count again that may have run.
//!
//! That client takes any failed `incr` or `decr` for an absent key. It sends an `add` of its
//! default, and if the key is there, counts again. Only an error for the `add` makes it give up. So
//! each count that fails is *owed* an `add`, and while one of a key's is in doubt, those that are
//! owed are refused. The client closes at most errors, so what a connection is still owed passes
//! to each that could be its next.

use std::hash::BuildHasher;
use std::ops::Range;
use std::time::Duration;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use oncue::Time;
use oncue_cache::{Change, Conditional, Edit, Write};
use oncue_sync::plain::Mutex;

use crate::step::Failure;

/// The client waits 2.5 s for its `add` by default.
const OWED_TIME: Duration = Duration::from_secs(10);
/// It reconnects after 2 s. Most other clients do so at once, and are spared.
const RECONNECTION_TIMES: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(5);
/// It has read an error, and closed, within the first. It usually has within the second.
const CLOSING_TIME: Duration = Duration::from_secs(1);
const USUAL_CLOSING_TIME: Duration = Duration::from_millis(100);

const GATEWAY_KEYS_MAX: usize = 1 << 14;
const CONNECTION_KEYS_MAX: usize = 256;

/// The hash of a counter's key.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct CounterKey(u64);

#[derive(Clone, Copy)]
struct Owed {
    adds: u32,
    /// When the last of its counts failed.
    failed_at: Time,
    is_in_doubt: bool,
    /// Another connection has left it.
    is_inherited: bool,
}

/// What is owed, by key.
#[derive(Default)]
struct Debts {
    keys: HashMap<CounterKey, Owed>,
    swept_at: Time,
}

impl Debts {
    fn get_mut(&mut self, key: CounterKey, now: Time) -> Option<&mut Owed> {
        self.keys.get_mut(&key).filter(|owed| now - owed.failed_at < OWED_TIME)
    }

    fn add(&mut self, key: CounterKey, owed: Owed, keys_max: usize, now: Time) {
        if now - self.swept_at >= CLOSING_TIME {
            self.keys.retain(|_, owed| now - owed.failed_at < OWED_TIME);
            self.swept_at = now;
        }
        if let Some(known) = self.get_mut(key, now).filter(|it| it.adds > 0 && !it.is_inherited) {
            known.adds = known.adds.saturating_add(owed.adds);
            known.failed_at = known.failed_at.max(owed.failed_at);
            known.is_in_doubt |= owed.is_in_doubt;
        } else if self.keys.len() < keys_max || self.keys.contains_key(&key) {
            self.keys.insert(key, owed);
        }
    }
}

/// What a gateway's closed connections were still owed.
#[derive(Default)]
pub(crate) struct Recounts {
    hasher: RandomState,
    left: Mutex<Debts>,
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

    /// Its key, if it is an `add` of a number.
    fn counter_added_by(&self, Write { key, change }: &Write) -> Option<CounterKey> {
        let Change::Add(value) = change else { return None };
        str::from_utf8(&value.bytes).ok()?.parse::<i64>().ok()?;
        Some(CounterKey(self.hasher.hash_one(key)))
    }
}

/// One connection's counts.
#[derive(Default)]
pub(crate) struct Counts {
    opened_at: Time,
    debts: Debts,
    erred_at: Option<Time>,
    /// Those that have run, and whose replies have followed that error. If the client closes at
    /// that, it takes them for failed.
    unheard: Vec<CounterKey>,
    /// When an `add` was last refused.
    refused_at: Option<Time>,
}

impl Counts {
    pub(crate) fn new(opened_at: Time) -> Self {
        Self { opened_at, ..Self::default() }
    }

    /// Why a write that has a reply must not run. A refused `add` makes its client close. If the
    /// counts behind it ran, their `add`s would be refused in turn, and so on for ever.
    pub(crate) fn refusal_of(
        &mut self,
        write: &Write,
        all: &Recounts,
        now: Time,
    ) -> Option<Failure> {
        if all.counter_added_by(write).is_some_and(|key| self.take_add(key, all, now)) {
            self.refused_at = Some(now);
            // In the binary protocol, the client counts again after the usual status for this.
            return Some(Failure::Error("busy".into()));
        }
        let is_closing = self.refused_at.is_some_and(|at| now - at < USUAL_CLOSING_TIME);
        (is_closing && all.counter_of(write).is_some()).then_some(Failure::Busy)
    }

    /// Returns whether it was owed for a count that is in doubt.
    fn take_add(&mut self, key: CounterKey, all: &Recounts, now: Time) -> bool {
        if self.debts.get_mut(key, now).is_none()
            && now - self.opened_at < OWED_TIME
            && let Some(&mut left) = all.left.lock().get_mut(key, now)
            && RECONNECTION_TIMES.contains(&(self.opened_at - left.failed_at))
        {
            self.debts.add(key, Owed { is_inherited: true, ..left }, CONNECTION_KEYS_MAX, now);
        }
        self.debts.get_mut(key, now).filter(|owed| owed.adds > 0).is_some_and(|owed| {
            owed.adds -= 1;
            owed.is_in_doubt
        })
    }

    /// A request has ended, which is a count if it has a `key`.
    pub(crate) fn note_end(
        &mut self,
        (key, failure): (Option<CounterKey>, Option<&Failure>),
        now: impl FnOnce() -> Time,
    ) {
        if failure.is_none() && (key.is_none() || self.erred_at.is_none()) {
            return;
        }
        let now = now();
        if self.erred_at.take_if(|at| now - *at > CLOSING_TIME).is_some() {
            self.unheard = Vec::new();
        }
        let is_refusing = self.refused_at.is_some_and(|at| now - at < CLOSING_TIME);
        match (key, failure) {
            (Some(key), None) if self.erred_at.is_some() && !is_refusing => {
                self.unheard.extend((self.unheard.len() < CONNECTION_KEYS_MAX).then_some(key));
            }
            (_, None) => {}
            (key, Some(failure)) => {
                self.erred_at = Some(now);
                key.inspect(|&key| self.note_failure(key, *failure == Failure::Timeout, now));
            }
        }
    }

    fn note_failure(&mut self, key: CounterKey, is_in_doubt: bool, now: Time) {
        let owed = Owed { adds: 1, failed_at: now, is_in_doubt, is_inherited: false };
        self.debts.add(key, owed, CONNECTION_KEYS_MAX, now);
    }

    /// The connection has ended without a `quit`, which that client never sends.
    pub(crate) fn close(&mut self, all: &Recounts, now: Time) {
        if self.erred_at.is_none_or(|at| now - at > CLOSING_TIME) {
            return;
        }
        std::mem::take(&mut self.unheard)
            .into_iter()
            .for_each(|it| self.note_failure(it, true, now));
        for (&key, &owed) in &self.debts.keys {
            if owed.adds > 0 && owed.is_in_doubt && !owed.is_inherited {
                all.left.lock().add(key, owed, GATEWAY_KEYS_MAX, now);
            }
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
        client.write_all(requests.as_bytes()).await.unwrap();
        client.shutdown().await.unwrap();
        let progress = Progress::default();
        Connection::serve(in_memory(stream), clock::now(), Stalling, shared, progress)
            .await
            .unwrap();
        client.read_to_string(&mut replies).await.unwrap();
        replies
    }

    const ADD: &str = "add k 0 0 1\r\n0\r\n";
    const RECONNECTION_TIME: Duration = Duration::from_secs(2);

    #[tokio::test(start_paused = true)]
    async fn a_count_that_may_have_run_unheard_fails_the_add_after_which_it_would_be_sent_again() {
        for (counts, wait, refusals) in [
            ("incr k 3\r\n", RECONNECTION_TIME, 1),
            ("incr k 3\r\n", Duration::ZERO, 0),
            ("incr k 3\r\n", OWED_TIME, 0),
            ("incr k 3\r\nquit\r\n", RECONNECTION_TIME, 0),
            // Nothing shows whose `add` comes first.
            ("incr k 2\r\nincr k 3\r\n", RECONNECTION_TIME, 2),
            ("incr other 2\r\nincr k 1\r\n", RECONNECTION_TIME, 1),
            ("incr k 2\r\n", RECONNECTION_TIME, 0),
            ("incr k 1\r\nincr other 3\r\n", RECONNECTION_TIME, 0),
        ] {
            let shared = Shared::new(Limits::default(), Stalling);
            replies_on_a_new_connection(&shared, counts).await;
            tokio::time::sleep(wait).await;
            let expected =
                "SERVER_ERROR busy\r\n".repeat(refusals) + &"NOT_STORED\r\n".repeat(3 - refusals);
            // Another client's `add` takes the place of none.
            for _ in 0..2 {
                let replies = replies_on_a_new_connection(&shared, &ADD.repeat(3)).await;
                assert_eq!(replies, expected, "{counts}");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_that_stays_open_has_its_own_add_refused_once() {
        let (mut client, stream) = duplex(1 << 10);
        tokio::spawn(crate::serve_one(stream, Stalling, Limits::default()));
        for (request, expected) in [
            ("incr k 3\r\n", "SERVER_ERROR timeout\r\n"),
            (ADD, "SERVER_ERROR busy\r\n"),
            (ADD, "NOT_STORED\r\n"),
        ] {
            let mut reply = vec![0; expected.len()];
            client.write_all(request.as_bytes()).await.unwrap();
            client.read_exact(&mut reply).await.unwrap();
            assert_eq!(reply, expected.as_bytes());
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
            tokio::time::sleep(RECONNECTION_TIME).await;
        }
    }

    #[tokio::test(start_paused = true)]
    #[ignore = "known bug: spymemcached-counts-twice"]
    async fn a_count_in_doubt_fails_its_add_at_another_gateway_too() {
        let [first, second] = [(); 2].map(|()| Shared::new(Limits::default(), Stalling));
        let reply = replies_on_a_new_connection(&first, "incr k 3\r\n").await;
        tokio::time::sleep(RECONNECTION_TIME).await;
        let next = replies_on_a_new_connection(&second, ADD).await;
        assert!(!reply.starts_with("SERVER_ERROR") || next.starts_with("SERVER_ERROR"), "{next}");
    }
}
