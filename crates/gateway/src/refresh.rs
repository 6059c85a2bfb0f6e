//! Keeps the gateway's position in each shard young.
//!
//! A late write fails for any rival change since the last position that its gateway had heard of.
//! And a shard remembers only its latest spans, and refuses a position from before them.

use std::time::Duration;

use bytes::Bytes;
use futures_lite::StreamExt;
use oncue::Outcome;
use oncue_cache::shard_of;

use crate::clock;
use crate::silence::key_in_each;
use crate::store::Store;

pub(crate) const INTERVAL: Duration = Duration::from_secs(1);

/// So many are read in each interval, which bounds what a large fleet's idle gateways cost it.
const SHARDS_AT_ONCE_MAX: usize = 100;

/// A new process's first calls may well time out, so it has this many tries in its first interval.
const FIRST_TRIES: u32 = 20;

/// Reads from every shard, and then from some each `interval`. The gateway writes through
/// `session`.
pub(crate) async fn keep_reading(session: impl Store, interval: Duration, timeout: Duration) {
    read_all(&session, interval, timeout).await;
    for keys in key_in_each(session.shards()).chunks(SHARDS_AT_ONCE_MAX).cycle() {
        tokio::time::sleep(interval).await;
        read(&session, keys, timeout).await;
    }
}

/// Ends once each shard has answered, or has had its tries.
pub(crate) async fn read_all(session: &impl Store, interval: Duration, timeout: Duration) {
    let mut unheard = key_in_each(session.shards());
    for _ in 0..FIRST_TRIES {
        for keys in std::mem::take(&mut unheard).chunks(SHARDS_AT_ONCE_MAX) {
            unheard.extend(read(session, keys, timeout).await);
        }
        if unheard.is_empty() {
            return;
        }
        tokio::time::sleep(interval / FIRST_TRIES).await;
    }
}

/// Returns the keys that it could not read.
async fn read(session: &impl Store, keys: &[Bytes], timeout: Duration) -> Vec<Bytes> {
    let (mut portions, mut failed) = (session.read_by(clock::now() + timeout, keys.into()), vec![]);
    while let Some(portion) = portions.next().await {
        for key in portion.indexes.iter().map(|&index| &keys[index]) {
            match portion.outcome {
                Outcome::Response(Ok(_)) => session.note_position(shard_of(key, session.shards())),
                _ => failed.push(key.clone()),
            }
        }
    }
    failed
}

#[cfg(test)]
mod tests {
    use futures_lite::stream;
    use oncue::Time;
    use oncue_cache::{Portion, Reply, Write};
    use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

    use super::*;
    use crate::{Call, Portions};

    /// Tells which shards are read, and fails each read.
    #[derive(Clone)]
    struct Watched(UnboundedSender<usize>);

    impl Store for Watched {
        fn shards(&self) -> usize {
            3
        }

        fn write_by(&self, _: Time, _: usize, _: Write) -> Call<Outcome<Reply>> {
            panic!("an idle gateway wrote")
        }

        fn read_by(&self, _: Time, keys: Vec<Bytes>) -> Portions {
            keys.iter().for_each(|key| _ = self.0.send(shard_of(key, self.shards())));
            let indexes = (0..keys.len()).collect();
            Box::pin(stream::once(Portion { indexes, outcome: Outcome::Timeout }))
        }
    }

    #[tokio::test]
    async fn an_idle_gateway_keeps_reading_from_every_shard() {
        let ((sender, mut reads), time) = (unbounded_channel(), Duration::from_millis(1));
        tokio::spawn(keep_reading(Watched(sender), time, time));
        for shard in [0, 1, 2].repeat(FIRST_TRIES as usize + 2) {
            assert_eq!(reads.recv().await, Some(shard));
        }
    }
}
