//! A connection's calls to the store.
//!
//! Writes start one by one. Reads are gathered into a *round*, whichever requests they are of, and
//! leave together as one call for each shard.

use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use foldhash::HashMap;
use futures_util::stream::{FuturesUnordered, StreamExt};
use oncue::Time;
use oncue_cache::{Change, Entry, Portion, Retry, Write};

use crate::background::Share;
use crate::look::Visit;
use crate::memory::{Account, Charge};
use crate::order::Seat;
use crate::stats::{Kind, Stats};
use crate::step::{Action, Answer, Failure, Hit, Step, result_of, result_of_write};
use crate::store::{Call, Portions, Store};
use crate::window::Ticket;

/// A step that is no longer in flight.
pub(crate) struct Ended {
    pub(crate) step: Step,
    pub(crate) result: Result<Answer, Failure>,
}

pub(crate) struct Calls<Session> {
    pub(crate) session: Session,
    pub(crate) background: Arc<Share>,
    account: Arc<Account>,
    stats: Arc<Stats>,
    unsent: Round,
    rounds_sent: u64,
    reads: Vec<(Portions, Round)>,
    writes: FuturesUnordered<Call<Ended>>,
}

/// Reads that have one deadline.
#[derive(Default)]
struct Round {
    deadline: Time,
    /// By seat, the first step that named each key.
    steps: Vec<Option<Step>>,
    /// The others.
    joined: HashMap<usize, Vec<Step>>,
}

/// Writes go on without their connection, and stay counted until they end.
impl<Session> Drop for Calls<Session> {
    fn drop(&mut self) {
        if !self.writes.is_empty()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            runtime.spawn(std::mem::take(&mut self.writes).count());
        }
    }
}

impl<Session: Store> Calls<Session> {
    pub(crate) fn new(
        session: Session,
        account: &Arc<Account>,
        stats: &Arc<Stats>,
        background: Arc<Share>,
    ) -> Self {
        let (unsent, rounds_sent, reads, writes) = Default::default();
        let session = session.within(account.clone());
        let (account, stats) = (Arc::clone(account), Arc::clone(stats));
        Self { session, background, account, stats, unsent, rounds_sent, reads, writes }
    }

    /// Where the next read goes, if it has this deadline.
    pub(crate) fn free_seat(&mut self, deadline: Time) -> Seat {
        if deadline != self.unsent.deadline {
            self.send_round();
            self.unsent.deadline = deadline;
        }
        Seat { round: self.rounds_sent, index: self.unsent.steps.len() }
    }

    pub(crate) fn start(&mut self, mut step: Step, seat: Seat, ticket: Option<Ticket>) {
        let change = match &mut step.action {
            Action::Write(change) => *change.take().expect("a write starts once"),
            Action::Flush(delay) => Change::FlushAll(*delay),
            _ if seat.index == self.unsent.steps.len() => {
                return self.unsent.steps.push(Some(step));
            }
            _ => return self.unsent.joined.entry(seat.index).or_default().push(step),
        };
        let (kind, stats) = (Kind::of(&change), Arc::clone(&self.stats));
        let write = Write::new(&step.key[..], change);
        let retry = if step.permit.is_some() { Retry::Patiently } else { Retry::Briefly };
        let call = self.session.write_retrying(step.deadline, step.shard, write, retry);
        self.writes.push(Box::pin(async move {
            let result = result_of_write(call.await);
            result.iter().for_each(|&reply| stats.count_written(kind, reply));
            if let Some(ticket) = ticket {
                ticket.give_back(result.is_ok(), oncue::now());
            }
            let result = match (result, &step.permit) {
                (result, Some(permit)) => permit.settle(result),
                (result, None) => result,
            };
            Ended { result: result.map(Answer::Written), step }
        }));
    }

    fn send_round(&mut self) {
        if self.unsent.steps.is_empty() {
            return;
        }
        let round = std::mem::take(&mut self.unsent);
        let keys: Vec<Bytes> = round.steps.iter().flatten().map(|step| step.key.clone()).collect();
        self.reads.push((self.session.read_by(round.deadline, keys), round));
        self.rounds_sent += 1;
    }

    /// Sends the reads that have been gathered, and returns the steps that have ended.
    pub(crate) fn poll(&mut self, context: &mut Context) -> Vec<Ended> {
        self.send_round();
        let (mut reads, mut ended) = (std::mem::take(&mut self.reads), Vec::new());
        reads.retain_mut(|(portions, round)| {
            loop {
                match portions.poll_next_unpin(context) {
                    Poll::Ready(Some(portion)) => self.hear(round, portion, &mut ended),
                    Poll::Ready(None) => return false,
                    Poll::Pending => return true,
                }
            }
        });
        if !reads.is_empty() {
            self.reads = reads;
        }
        while let Poll::Ready(Some(write)) = self.writes.poll_next_unpin(context) {
            ended.push(write);
        }
        ended
    }

    fn hear(&mut self, round: &mut Round, portion: Portion, ended: &mut Vec<Ended>) {
        let charge = Arc::new(Charge::new(&self.account));
        let mut entries = result_of(portion.outcome).and_then(|entries| {
            let bytes = entries.iter().flatten().map(|entry| entry.value.len()).sum();
            if charge.try_add(bytes) { Ok(entries.into_iter()) } else { Err(Failure::OutOfMemory) }
        });
        ended.reserve(portion.indexes.len());
        for index in portion.indexes {
            let read = entries.as_mut().map(|it| it.next().flatten()).map_err(|why| why.clone());
            let first = round.steps[index].take().expect("each key has one outcome");
            for step in round.joined.remove(&index).into_iter().flatten() {
                ended.extend(self.after_read(step, read.clone(), &charge));
            }
            ended.extend(self.after_read(first, read, &charge));
        }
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
                    session: self.session.clone(),
                    look: (**look).clone(),
                    shard: step.shard,
                    key: step.key.clone(),
                    deadline: step.deadline,
                    charge: Arc::clone(charge),
                    background: Arc::clone(&self.background),
                };
                let end = async move { Ended { result: visit.run(entry).await, step } };
                self.writes.push(Box::pin(end));
                return None;
            }
            (_, Ok(Some(entry))) => Ok(Answer::Found(Hit::new(entry, charge))),
            (_, Ok(None)) => Ok(Answer::Missing),
            (_, Err(failure)) => Err(failure),
        };
        Some(Ended { step, result })
    }
}
