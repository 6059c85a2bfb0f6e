//! A `get` that has its connection to itself, as nearly all have.
//!
//! Nothing can be in its way, so its keys need no [steps](crate::step), which would cost more than
//! their reads. It is taken apart into steps only if another request starts before it has ended.

use std::task::{Context, Poll, ready};

use bytes::Bytes;
use foldhash::{HashSet, HashSetExt};
use futures_util::StreamExt;
use oncue::Time;
use oncue_cache::Portion;

use crate::store::{Portions, Store};

pub(crate) struct LoneGet {
    /// Its number in the queue.
    pub(crate) request: usize,
    pub(crate) deadline: Time,
    pub(crate) stage: Stage,
}

pub(crate) enum Stage {
    /// The requests that were read with it may yet share its round.
    Unsent(Vec<Bytes>),
    Sent {
        portions: Portions,
        /// For each key, whether it has yet to have an outcome.
        are_open: Vec<bool>,
        open_keys: usize,
    },
}

impl LoneGet {
    /// A key that is named twice needs steps, which give both the same answer.
    pub(crate) fn suits(keys: &[Bytes]) -> bool {
        keys.len() == 1 || {
            let mut named = HashSet::with_capacity(keys.len());
            keys.iter().all(|key| named.insert(&key[..]))
        }
    }

    /// Whether every key has had an outcome.
    pub(crate) fn has_ended(&self) -> bool {
        matches!(self.stage, Stage::Sent { open_keys: 0, .. })
    }

    /// Sends it if need be, and gives the outcome of some more keys. It must not have ended.
    pub(crate) fn poll(&mut self, session: &impl Store, context: &mut Context) -> Poll<Portion> {
        loop {
            match &mut self.stage {
                Stage::Unsent(keys) => {
                    let (are_open, open_keys) = (vec![true; keys.len()], keys.len());
                    let portions = session.read_by(self.deadline, std::mem::take(keys));
                    self.stage = Stage::Sent { portions, are_open, open_keys };
                }
                Stage::Sent { portions, are_open, open_keys } => {
                    let portion = ready!(portions.poll_next_unpin(context));
                    let portion = portion.expect("each key has an outcome");
                    portion.indexes.iter().for_each(|&index| are_open[index] = false);
                    *open_keys -= portion.indexes.len();
                    return Poll::Ready(portion);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use futures_lite::stream;
    use oncue::Outcome;
    use oncue_cache::{Entry, Reply, Write};
    use parking_lot::Mutex;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
    use tokio::sync::Semaphore;

    use super::*;
    use crate::{Call, Limits, serve_one};

    /// Answers one key of a read for each permit, and notes what it is asked.
    #[derive(Clone)]
    struct Stepped {
        permits: Arc<Semaphore>,
        asked: Arc<Mutex<Vec<String>>>,
    }

    impl Store for Stepped {
        fn shards(&self) -> usize {
            1
        }

        fn write_by(&self, _: Time, _: usize, write: Write) -> Call<Outcome<Reply>> {
            self.asked.lock().push(format!("write {}", write.key.escape_ascii()));
            Box::pin(async { Outcome::Response(Ok(Reply::Deleted)) })
        }

        fn read_by(&self, _: Time, keys: Vec<Bytes>) -> Portions {
            self.asked.lock().push(format!("read {}", keys.concat().escape_ascii()));
            let permits = Arc::clone(&self.permits);
            Box::pin(stream::iter(keys.into_iter().enumerate()).then(move |(index, value)| {
                let permit = Arc::clone(&permits).acquire_owned();
                async move {
                    permit.await.unwrap().forget();
                    let entry = Some(Entry { value, ..Entry::default() });
                    Portion { indexes: vec![index], outcome: Outcome::Response(Ok(vec![entry])) }
                }
            }))
        }
    }

    /// Before each of `inputs` the store answers so many keys. Gives what it has been asked after
    /// each, and all the replies.
    async fn converse(inputs: &[(usize, &str)]) -> (Vec<String>, String) {
        let store = Stepped { permits: Semaphore::new(0).into(), asked: Arc::default() };
        let limits = Limits { timeout: Duration::from_secs(50), ..Limits::default() };
        let (mut client, stream) = duplex(1 << 20);
        tokio::spawn(serve_one(stream, store.clone(), limits));
        let mut asked = Vec::new();
        for &(keys, input) in inputs {
            store.permits.add_permits(keys);
            client.write_all(input.as_bytes()).await.unwrap();
            for _ in 0..10 {
                tokio::task::yield_now().await;
            }
            asked.push(std::mem::take(&mut *store.asked.lock()).join(", "));
        }
        let mut replies = String::new();
        client.shutdown().await.unwrap();
        client.read_to_string(&mut replies).await.unwrap();
        (asked, replies.replace(" 0 1\r\n", "=").replace("\r\n", " "))
    }

    #[tokio::test]
    async fn a_later_write_waits_for_just_the_keys_that_are_still_being_read() {
        let inputs = [(0, "get a b\r\n"), (1, "delete a\r\ndelete b\r\n"), (1, "")];
        let (asked, replies) = converse(&inputs).await;
        assert_eq!(asked, ["read ab", "write a", "write b"]);
        assert_eq!(replies, "VALUE a=a VALUE b=b END DELETED DELETED ");
    }

    #[tokio::test]
    async fn a_key_is_read_once_for_all_that_name_it_together() {
        for (input, replies) in [
            ("get a b a\r\n", "VALUE a=a VALUE b=b VALUE a=a END "),
            ("get a\r\nget b a\r\n", "VALUE a=a END VALUE b=b VALUE a=a END "),
        ] {
            let expected = (vec!["read ab".into(), String::new()], replies.into());
            assert_eq!(converse(&[(0, input), (2, "")]).await, expected);
        }
    }
}
