//! A connection's calls to the store.
//!
//! Writes start one by one. Reads are gathered into a *round*, whichever requests they are of, and
//! leave together as one call for each shard.

use std::borrow::Cow;
use std::mem::take;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use foldhash::HashMap;
use futures_util::stream::{FuturesUnordered, StreamExt};
use oncue::{CallError, ErrorKind, Outcome, Time};
use oncue_cache::{Change, Entry, OVERTAKEN, PROMPT_TIME, Portion, Reply, Retry, Write};

use crate::authors::Author;
use crate::background::{STALL_TIME, Share};
use crate::clock;
use crate::look::Visit;
use crate::memory::{Account, Charge};
use crate::order::Seat;
use crate::stats::{Kind, Stats};
use crate::step::{Action, Answer, Failure, Hit, Read, Step, result_of, result_of_write};
use crate::store::{Call, Portions, Store};
use crate::window::Ticket;

/// A step that is no longer in flight.
pub(crate) struct Ended {
    pub(crate) step: Step,
    pub(crate) result: Result<Answer, Failure>,
    /// Set for a write that cannot be declined, and so has succeeded even if it is superseded.
    pub(crate) sure_reply: Option<Reply>,
}

/// What has happened since the calls were last polled.
#[derive(Default)]
pub(crate) struct News {
    pub(crate) ended: Vec<Ended>,
    pub(crate) read: Vec<ShardRead>,
}

/// The end of one call for reads.
pub(crate) struct ShardRead {
    pub(crate) shard: usize,
    pub(crate) deadline: Time,
    pub(crate) failure: Option<Failure>,
}

pub(crate) struct Calls<Session> {
    pub(crate) session: Session,
    pub(crate) background: Arc<Share>,
    author: Author,
    account: Arc<Account>,
    stats: Arc<Stats>,
    unsent: Round,
    /// By seat.
    pub(crate) unsent_keys: Vec<Bytes>,
    rounds_sent: u32,
    reads: Vec<(Portions, Round)>,
    writes: FuturesUnordered<Call<Ended>>,
}

/// Reads that have one deadline.
#[derive(Default)]
struct Round {
    deadline: Time,
    /// By seat, the first step that named each key.
    steps: Vec<Option<Seated>>,
    /// The others.
    joined: HashMap<usize, Vec<Step>>,
}

enum Seated {
    Read(Read),
    Look(Box<Step>),
}

/// Writes go on without their connection, and stay counted until they end.
impl<Session> Drop for Calls<Session> {
    fn drop(&mut self) {
        if !self.writes.is_empty()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            runtime.spawn(take(&mut self.writes).count());
        }
    }
}

impl<Session: Store> Calls<Session> {
    pub(crate) fn new(
        session: Session,
        account: &Arc<Account>,
        stats: &Arc<Stats>,
        background: Arc<Share>,
        author: Author,
    ) -> Self {
        let (unsent, unsent_keys, rounds_sent, reads, writes) = Default::default();
        let session = session.within(account.clone()).for_connection(author.short_number());
        let (account, stats) = (Arc::clone(account), Arc::clone(stats));
        Self {
            session,
            background,
            author,
            account,
            stats,
            unsent,
            unsent_keys,
            rounds_sent,
            reads,
            writes,
        }
    }

    /// Where the next read goes, if it has this deadline.
    pub(crate) fn free_seat(&mut self, deadline: Time) -> Seat {
        if deadline != self.unsent.deadline {
            self.send_round();
            self.unsent.deadline = deadline;
        }
        Seat { round: self.rounds_sent, index: self.unsent.steps.len() as u32 }
    }

    /// Makes room for so many more `reads` that have this deadline.
    pub(crate) fn reserve(&mut self, reads: usize, deadline: Time) {
        self.free_seat(deadline);
        self.unsent.steps.reserve(reads);
        self.unsent_keys.reserve(reads);
    }

    pub(crate) fn start(&mut self, mut step: Step, seat: Seat, ticket: Option<Ticket>) {
        let change = match &mut step.action {
            Action::Write(change) => *change.take().expect("a write starts once"),
            Action::Flush(delay) => Change::FlushAll(*delay),
            Action::Read | Action::Look(_) => return self.seat(step, seat.index as usize),
        };
        let (kind, stats) = (Kind::of(&change), Arc::clone(&self.stats));
        if matches!(kind, Kind::Store | Kind::Swap | Kind::Increment | Kind::Decrement) {
            self.author.note_store(step.shard);
        }
        let sure_reply = match change {
            Change::Set(_) => Some(Reply::Stored { cas: 0 }),
            Change::Delete => Some(Reply::Deleted),
            _ => None,
        };
        let call = self.call(&step, Write::new(&step.key[..], change));
        self.writes.push(Box::pin(async move {
            let result = result_of_write(call.await);
            result.iter().for_each(|&reply| stats.count_written(kind, reply));
            if let Some(ticket) = ticket {
                ticket.give_back(result.is_ok(), clock::now());
            }
            let result = match (result, &step.permit) {
                (result, Some(permit)) => permit.settle(result),
                (result, None) => result,
            };
            Ended { result: result.map(Answer::Written), step, sure_reply }
        }));
    }

    /// A flush fails if it would erase what another connection stored well after it was due. So
    /// does one whose delay has lain unread, since it would come later than its client meant.
    fn call(&self, step: &Step, write: Write) -> Call<Outcome<Reply>> {
        let retry = if step.permit.is_some() { Retry::Patiently } else { Retry::Briefly };
        let start =
            || self.session_for(step).write_retrying(step.deadline, step.shard, write, retry);
        let (&Action::Flush(delay), Some(timing)) = (&step.action, step.timing) else {
            return start();
        };
        let is_put_off = !delay.is_zero() && timing.unread >= STALL_TIME;
        let sent_at = timing.from - timing.doubt.max(timing.unread);
        self.author.while_alone(step.shard, |since| {
            if !is_put_off && since - sent_at <= delay + PROMPT_TIME {
                return start();
            }
            let error = CallError { kind: ErrorKind::Service, message: OVERTAKEN.into() };
            Box::pin(async { Outcome::Response(Err(error)) })
        })
    }

    fn session_for(&self, step: &Step) -> Cow<'_, Session> {
        step.timing
            .map_or(Cow::Borrowed(&self.session), |at| Cow::Owned(self.session.timed_from(at)))
    }

    fn seat(&mut self, step: Step, index: usize) {
        if index < self.unsent.steps.len() {
            return self.unsent.joined.entry(index).or_default().push(step);
        }
        let (key, seated) = match step {
            Step { place, shard, key, hash, action: Action::Read, .. } => {
                (key, Seated::Read(Read { place, shard, hash }))
            }
            step => (step.key.clone(), Seated::Look(Box::new(step))),
        };
        self.unsent_keys.push(key);
        self.unsent.steps.push(Some(seated));
    }

    fn send_round(&mut self) {
        if self.unsent.steps.is_empty() {
            return;
        }
        let (round, keys) = (take(&mut self.unsent), take(&mut self.unsent_keys));
        self.reads.push((self.session.read_by(round.deadline, keys), round));
        self.rounds_sent = self.rounds_sent.wrapping_add(1);
    }

    /// Sends the reads that have been gathered. Gives those that have ended to `end_read`.
    pub(crate) fn poll(
        &mut self,
        context: &mut Context,
        mut end_read: impl FnMut(Read, Result<Answer, Failure>),
    ) -> News {
        self.send_round();
        let (mut reads, mut news) = (take(&mut self.reads), News::default());
        reads.retain_mut(|(portions, round)| {
            loop {
                match portions.poll_next_unpin(context) {
                    Poll::Ready(Some(portion)) => {
                        self.hear(round, portion, &mut news, &mut end_read)
                    }
                    Poll::Ready(None) => return false,
                    Poll::Pending => return true,
                }
            }
        });
        if !reads.is_empty() {
            self.reads = reads;
        }
        while let Poll::Ready(Some(write)) = self.writes.poll_next_unpin(context) {
            news.ended.push(write);
        }
        news
    }

    fn hear(
        &mut self,
        round: &mut Round,
        portion: Portion,
        news: &mut News,
        end_read: &mut impl FnMut(Read, Result<Answer, Failure>),
    ) {
        let charge = Arc::new(Charge::new(&self.account));
        let mut entries = result_of(portion.outcome).and_then(|entries| {
            let bytes = entries.iter().flatten().map(|entry| entry.value.len()).sum();
            if charge.try_add(bytes) { Ok(entries.into_iter()) } else { Err(Failure::OutOfMemory) }
        });
        let (mut shard, mut charged_request) = (0, None);
        for index in portion.indexes {
            let found = entries.as_mut().map(|it| it.next().flatten()).map_err(|why| why.clone());
            if !round.joined.is_empty() {
                for step in round.joined.remove(&index).into_iter().flatten() {
                    news.ended.extend(self.after_read(step, found.clone(), &charge));
                }
            }
            match round.steps[index].take().expect("each key has one outcome") {
                Seated::Look(step) => {
                    shard = step.shard;
                    news.ended.extend(self.after_read(*step, found, &charge));
                }
                Seated::Read(read) => {
                    let request = read.place.request;
                    let mut hit = |entry| {
                        let is_first = charged_request.replace(request) != Some(request);
                        Answer::Found(Hit::new(entry, is_first.then_some(&charge)))
                    };
                    shard = read.shard;
                    end_read(read, found.map(|entry| entry.map_or(Answer::Missing, &mut hit)));
                }
            }
        }
        news.read.push(ShardRead { shard, deadline: round.deadline, failure: entries.err() });
    }

    /// Ends the step, unless it is a look that has something to change.
    fn after_read(
        &mut self,
        step: Step,
        read: Result<Option<Entry>, Failure>,
        charge: &Arc<Charge>,
    ) -> Option<Ended> {
        let result = match (&step.action, read) {
            (Action::Look(look), Ok(entry)) if look.change_for(entry.as_ref()).is_some() => {
                let visit = Visit {
                    session: self.session_for(&step).into_owned(),
                    look: (**look).clone(),
                    shard: step.shard,
                    key: step.key.clone(),
                    deadline: step.deadline,
                    charge: Arc::clone(charge),
                    background: Arc::clone(&self.background),
                };
                let end =
                    async move { Ended { result: visit.run(entry).await, step, sure_reply: None } };
                self.writes.push(Box::pin(end));
                return None;
            }
            (_, Ok(Some(entry))) => Ok(Answer::Found(Hit::new(entry, Some(charge)))),
            (_, Ok(None)) => Ok(Answer::Missing),
            (_, Err(failure)) => Err(failure),
        };
        Some(Ended { step, result, sure_reply: None })
    }
}
