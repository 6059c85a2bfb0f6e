//! Reads that may change what they find: `gat`, `gats` and `mg`.
//!
//! The store's log carries no value back. So the value is read first, and any change is made on
//! condition that the key still has that version. If it has another, nothing has run, and both are
//! tried again. Together they act at the moment of the change. Most `mg`s need only the read.
//!
//! A client that is told `timeout` will not compute the value, so a claim that it turns out to have
//! won is released for the next client to win.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_lite::StreamExt;
use futures_lite::future::poll_once;
use oncue::{Outcome, Time};
use oncue_cache::{Change, Claim, Edit, Entry, Reply, Retry, Ttl, Write};

use crate::background::Share;
use crate::clock;
use crate::memory::Charge;
use crate::step::{Answer, Failure, Hit, result_of, result_of_write};
use crate::store::{Call, Store};

/// No value has this version.
const ABSENT_CAS: u64 = 0;

/// What a read does beside reading.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Look {
    /// Gives the value this time to live.
    pub touch: Option<Ttl>,
    /// If the key is absent, stores an empty value for this long, and claims it.
    pub lease: Option<Ttl>,
    /// Claims a value that is stale.
    pub claims_stale: bool,
    /// Claims a value that is about to expire.
    pub recache: Option<Recache>,
}

/// When a value counts as about to expire.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Recache {
    /// It has less than this left.
    pub within: Duration,
    /// What the request had set its time to live to by then, if anything.
    pub touch: Option<Ttl>,
}

impl Look {
    /// What is to be changed, if the key has this entry.
    pub(crate) fn change_for(&self, entry: Option<&Entry>) -> Option<Change> {
        if let (None, Some(ttl)) = (entry, self.lease) {
            return Some(Change::edit(None, Edit::Lease(ttl)));
        }
        // Only the leader can say that there is nothing to touch, since a replica may be behind.
        let cas = entry.map_or(ABSENT_CAS, |entry| entry.cas);
        let (touch, claim) = (self.touch, entry.map_or(Claim::Never, |entry| self.claim(entry)));
        let wins = entry.is_some_and(|entry| !entry.marks.is_claimed && claim.holds(entry.ttl_s));
        (touch.is_some() || wins).then(|| Change::edit(Some(cas), Edit::Visit { touch, claim }))
    }

    /// The stale mark changes only with the version, so it can be judged from the read.
    fn claim(&self, entry: &Entry) -> Claim {
        match self.recache {
            _ if self.claims_stale && entry.marks.is_stale => Claim::Always,
            Some(Recache { within, touch: None }) => Claim::IfExpiresWithin(within),
            Some(Recache { within, touch: Some(Some(ttl)) }) if ttl < within => Claim::Always,
            _ => Claim::Never,
        }
    }
}

/// A look whose first read has shown that something is to be changed.
pub(crate) struct Visit<Session> {
    pub(crate) session: Session,
    pub(crate) look: Look,
    pub(crate) shard: usize,
    pub(crate) key: Bytes,
    pub(crate) deadline: Time,
    pub(crate) charge: Arc<Charge>,
    pub(crate) background: Arc<Share>,
}

impl<Session: Store> Visit<Session> {
    pub(crate) async fn run(self, mut entry: Option<Entry>) -> Result<Answer, Failure> {
        let hit = |entry| Hit::new(entry, Some(&self.charge));
        while let Some(change) = self.look.change_for(entry.as_ref()) {
            entry = match (self.write(change, entry.as_ref()).await?, entry) {
                (Reply::Visited { was_claimed, old_ttl_s }, Some(entry)) => {
                    let mut hit = hit(entry);
                    hit.has_won = !was_claimed && self.look.claim(&hit.entry).holds(old_ttl_s);
                    (hit.entry.marks.is_claimed, hit.entry.ttl_s) = (was_claimed, old_ttl_s);
                    return Ok(Answer::Found(hit));
                }
                (Reply::Stored { cas }, _) => {
                    let mut hit = hit(Entry { cas, ..Entry::default() });
                    (hit.has_won, hit.is_new) = (true, true);
                    return Ok(Answer::Found(hit));
                }
                (Reply::NotFound, _) if self.look.lease.is_none() => return Ok(Answer::Missing),
                _ => self.read().await?,
            };
        }
        Ok(entry.map(hit).map_or(Answer::Missing, Answer::Found))
    }

    /// Makes the change that `entry` calls for.
    async fn write(&self, change: Change, entry: Option<&Entry>) -> Result<Reply, Failure> {
        let may_win =
            entry.map_or(self.look.lease.is_some(), |it| self.look.claim(it) != Claim::Never);
        // A claim that times out is released in the background.
        if may_win && !self.background.has_room_for(&self.key, 0) {
            return Err(Failure::Busy);
        }
        let claim = may_win.then(|| change.clone());
        let write = Write::new(&self.key[..], change);
        let retry = if may_win { Retry::OrRelease } else { Retry::Briefly };
        let mut call = self.session.write_retrying(self.deadline, self.shard, write, retry);
        let outcome = match tokio::time::timeout(self.deadline - clock::now(), &mut call).await {
            // Its last look may have been just before the deadline.
            Err(_) => poll_once(&mut call).await,
            Ok(outcome) => Some(outcome),
        };
        if let Some(outcome) = outcome {
            return result_of_write(outcome);
        }
        if let Some(claim) = claim {
            self.release_if_won(call, claim);
        }
        Err(Failure::Timeout)
    }

    /// Waits while the store's client releases what `change` has won. For a [`Store`] that gives
    /// the late reply instead, the release is made here.
    fn release_if_won(&self, mut call: Call<Outcome<Reply>>, mut change: Change) {
        // A copy, since the key may lie in a long line.
        let (session, shard, key) = (self.session.clone(), self.shard, self.key.to_vec());
        let permit = self.background.admit(shard, 2 * key.len(), clock::now());
        tokio::spawn(async move {
            // If even this fails, the claim stays until the value expires or is replaced.
            while let Some(next) =
                result_of(call.await).ok().and_then(|it| change.release_after(it))
            {
                change = next;
                let write = Write::new(&key[..], change.clone());
                call = session.write_retrying(Time::NEVER, shard, write, Retry::Patiently);
            }
            drop(permit);
        });
    }

    async fn read(&self) -> Result<Option<Entry>, Failure> {
        let portion = self.session.read_by(self.deadline, vec![self.key.clone()]).next().await;
        let entry = result_of(portion.expect("each key has an outcome").outcome)?.remove(0);
        let has_room = self.charge.try_add(entry.as_ref().map_or(0, |entry| entry.value.len()));
        if has_room { Ok(entry) } else { Err(Failure::OutOfMemory) }
    }
}

#[cfg(test)]
mod tests {
    use futures_lite::stream;
    use oncue_cache::{Marks, Portion};
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::sync::{mpsc, oneshot};

    use super::*;
    use crate::{Limits, Portions, serve_one};

    /// Has one entry, and leaves the answer to each write to the test.
    #[derive(Clone)]
    struct Scripted(Option<Entry>, mpsc::UnboundedSender<(Change, Retry, oneshot::Sender<Reply>)>);

    impl Store for Scripted {
        fn shards(&self) -> usize {
            1
        }

        fn write_by(&self, deadline: Time, shard: usize, write: Write) -> Call<Outcome<Reply>> {
            self.write_retrying(deadline, shard, write, Retry::Briefly)
        }

        fn write_retrying(
            &self,
            _: Time,
            _: usize,
            write: Write,
            retry: Retry,
        ) -> Call<Outcome<Reply>> {
            let (answer, reply) = oneshot::channel();
            self.1.send((write.change, retry, answer)).unwrap();
            Box::pin(async { reply.await.map_or(Outcome::Timeout, |it| Outcome::Response(Ok(it))) })
        }

        fn read_by(&self, _: Time, _: Vec<Bytes>) -> Portions {
            let outcome = Outcome::Response(Ok(vec![self.0.clone()]));
            Box::pin(stream::once(Portion { indexes: vec![0], outcome }))
        }
    }

    #[tokio::test]
    async fn a_claim_whose_winner_timed_out_is_released() {
        let marks = Marks { is_stale: true, is_claimed: false };
        let stale = Some(Entry { cas: 7, marks, ..Entry::default() });
        let visited = |was_claimed| Reply::Visited { was_claimed, old_ttl_s: None };
        for (entry, late_reply, release) in [
            (None, Reply::Stored { cas: 9 }, Some(Change::edit(Some(9), Edit::Delete))),
            (stale.clone(), visited(false), Some(Change::edit(Some(7), Edit::Release))),
            // Another client has won these.
            (None, Reply::NotStored, None),
            (stale, visited(true), None),
        ] {
            let ((sender, mut writes), (near, far)) =
                (mpsc::unbounded_channel(), tokio::io::duplex(64));
            let limits = Limits { timeout: Duration::from_millis(200), ..Limits::default() };
            tokio::spawn(serve_one(far, Scripted(entry, sender), limits));
            let (mut client, mut line) = (BufReader::new(near), String::new());
            client.write_all(b"mg k N30\r\n").await.unwrap();
            client.read_line(&mut line).await.unwrap();
            assert_eq!(line, "SERVER_ERROR timeout\r\n");
            drop(client);
            let (_, retry, answer) = writes.recv().await.unwrap();
            assert_eq!(retry, Retry::OrRelease);
            answer.send(late_reply).unwrap();
            assert_eq!(writes.recv().await.map(|(change, ..)| change), release);
        }
    }
}
