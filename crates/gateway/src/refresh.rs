//! Keeps the gateway's position in each shard young.
//!
//! A shard remembers only its latest spans, and refuses a position from before them. A gateway that
//! stands by while a server keeps failing would otherwise come to be refused until it is restarted.

use std::time::Duration;

use futures_lite::StreamExt;

use crate::clock;
use crate::silence::key_in_each;
use crate::store::Store;

/// No shard has 2,000 leaders in this time.
pub(crate) const INTERVAL: Duration = Duration::from_secs(60);

/// Reads from one shard after another, each `interval`. `session` shares the gateway's position.
pub(crate) async fn keep_reading(session: impl Store, interval: Duration, timeout: Duration) {
    let keys = key_in_each(session.shards());
    loop {
        tokio::time::sleep(interval).await;
        for key in &keys {
            session.read_by(clock::now() + timeout, vec![key.clone()]).next().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use futures_lite::stream;
    use oncue::{Outcome, Time};
    use oncue_cache::{Portion, Reply, Write, shard_of};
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
            Box::pin(stream::once(Portion { indexes: vec![0], outcome: Outcome::Timeout }))
        }
    }

    #[tokio::test]
    async fn an_idle_gateway_keeps_reading_from_every_shard() {
        let ((sender, mut reads), time) = (unbounded_channel(), Duration::from_millis(1));
        tokio::spawn(keep_reading(Watched(sender), time, time));
        for shard in [0, 1, 2, 0, 1, 2] {
            assert_eq!(reads.recv().await, Some(shard));
        }
    }
}
