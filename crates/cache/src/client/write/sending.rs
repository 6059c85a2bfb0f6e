//! One attempt of a writer, from its place at a gate to its end. It may take several calls.

use std::sync::Arc;
use std::time::Duration;

use oncue::{Buffer, CallError, ErrorKind, Outcome, Time};
use oncue_store::gate::{Notice, Sample, Sign};
use oncue_store::wire::{Addressed, PART_BYTES_MAX, Place};
use oncue_store::{Answer, Heard, NextCall, Reading, Refusal};
use zerocopy::{FromBytes, IntoBytes};

use super::{Input, ShardWriter, as_if_by_replica};
use crate::client::gates::ServerGate;
use crate::unique::unique;
use crate::wire::join;

/// An attempt, which holds a place at its server's gate.
pub(super) struct Sending {
    /// Its writer's, in the set.
    pub(super) number: usize,
    pub(super) gate: Arc<ServerGate>,
    pub(super) rank: usize,
    pub(super) deadline: Time,
    pub(super) spare: Duration,
    pub(super) sent_at: oncue_store::Time,
    pub(super) size_time: Duration,
    pub(super) places: u16,
    pub(super) writes: usize,
    pub(super) is_out_of_touch: bool,
}

impl ShardWriter {
    pub(super) fn send(self: &Arc<Self>, sending: Sending, request: Vec<u8>) {
        let (latest, mut others) = self.routes.seen(self.shard).owed();
        others.retain(|other| other.get() != latest.get());
        match others[..] {
            [] => self.send_checked(sending, request, [latest, Place::default()]),
            [other] => self.send_checked(sending, request, [latest, other]),
            _ => self.check_tokens(sending, request),
        }
    }

    /// A write has room for two places, so the replica first vouches for them all, as for a read.
    fn check_tokens(self: &Arc<Self>, sending: Sending, request: Vec<u8>) {
        let Sending { rank, deadline, .. } = sending;
        let (header, others) = self.routes.read_header(self.shard, deadline, &Reading::default());
        if others.is_empty() {
            // Another call has had them checked since.
            return self.send_checked(sending, request, [header.seen, Place::default()]);
        }
        let check = (self.routes.cache.methods.get, join(&[header.as_bytes(), others.as_bytes()]));
        let this = Arc::clone(self);
        self.routes.attempt((self.shard, rank), check, deadline, move |outcome| {
            let input = match outcome {
                Outcome::Response(Ok(bytes)) => match this.routes.hear(&Reading::default(), &bytes)
                {
                    Some((_, Heard::Again(NextCall { vouched: [_, ..], reading, .. }))) => {
                        return match reading.vouched() {
                            Some(it) => this.send_checked(sending, request, [it, Place::default()]),
                            None => this.send(sending, request),
                        };
                    }
                    _ => Input::Undelivered(oncue::Refusal::Declined),
                },
                Outcome::Response(Err(error)) => Input::Error(error),
                Outcome::Busy(why) => Input::Undelivered(why),
                Outcome::Timeout => Input::Undelivered(oncue::Refusal::Unreachable),
            };
            this.finish(sending, input);
        });
    }

    fn send_checked(self: &Arc<Self>, sending: Sending, request: Vec<u8>, seen: [Place; 2]) {
        if request.len() <= PART_BYTES_MAX {
            let header = self.routes.header(self.shard, seen, 0, (sending.places, sending.spare));
            return self.send_write(sending, join(&[header.as_bytes(), &request]));
        }
        let staged = unique::<u64>() | 1;
        let header = self.routes.header(self.shard, seen, staged, (sending.places, sending.spare));
        let (start, end) = request.split_at(PART_BYTES_MAX);
        let [start, end] = [start, end].map(|part| join(&[header.as_bytes(), part]));
        let (this, stage) = (Arc::clone(self), self.routes.cache.methods.stage);
        let Sending { rank, deadline, .. } = sending;
        self.routes.attempt((self.shard, rank), (stage, end), deadline, move |outcome| {
            let input = match outcome {
                Outcome::Response(Ok(_)) => return this.send_write(sending, start),
                Outcome::Response(Err(error)) => Input::Error(error),
                Outcome::Busy(why) => Input::Undelivered(why),
                Outcome::Timeout => Input::Undelivered(oncue::Refusal::Unreachable),
            };
            this.finish(sending, input);
        });
    }

    fn send_write(self: &Arc<Self>, sending: Sending, payload: Buffer) {
self.tr("c1", payload.len() as u64); // TR
        let (this, write) = (Arc::clone(self), self.routes.cache.methods.write);
        let (header, _) = Addressed::read_from_prefix(&payload).expect("it starts with one");
        let Sending { rank, deadline, .. } = sending;
        let replica = (self.shard, rank);
        let unanswered = sending.is_out_of_touch.then(|| self.routes.expect_prompt_answer(replica));
        self.routes.attempt(replica, (write, payload), deadline, move |outcome| {
            drop(unanswered);
            let input = match outcome {
                Outcome::Response(Ok(bytes)) => {
                    let answer = this.routes.place(this.shard).read_answer(&bytes);
                    if let Answer::Done(..) = answer {
                        this.routes.seen(this.shard).confirm(&header.seen);
                    }
                    Input::Answer(answer, Some(Notice::split_from(&bytes).1))
                }
                Outcome::Response(Err(error)) if !may_follow_a_run(&error) => Input::Error(error),
                Outcome::Busy(why) => Input::Undelivered(why),
                Outcome::Response(Err(_)) | Outcome::Timeout => {
                    Input::Answer(Answer::Unknown, None)
                }
            };
            this.finish(sending, input);
        });
    }

    fn finish(self: &Arc<Self>, sending: Sending, mut input: Input) {
self.tr("c2", matches!(&input, Input::Answer(Answer::Done(..), ..)) as u64); // TR
        let Sending { number, gate, rank, sent_at, size_time, .. } = sending;
        let (timeout, replicas) = (self.timeout(), self.routes.place(self.shard).replicas);
        match &input {
            Input::Error(error) if self.strangers.passes_over(error, rank, replicas) => {
                input = Input::Undelivered(oncue::Refusal::Declined);
            }
            Input::Answer(_, Some(_)) => self.strangers.forget(),
            _ => {}
        }
        let deadline = oncue_store::Time::from_nanos(sending.deadline.as_nanos()) - sending.spare;
        let sign = sign_of(&input).map(|sign| sign.if_by(deadline, crate::now()));
        let sample = sign.map(|sign| Sample { sign, sent_at, size_time, timeout });
        gate.leave_weighed((self.shard, sending.writes), sample);
        self.handle(
            number,
            match input {
                Input::Answer(_, None) if gate.excuses_silence(sent_at) => Input::Overdue,
                input => input,
            },
        );
    }
}

/// What the end of an attempt says of the queues on its way, if anything.
fn sign_of(input: &Input) -> Option<Sign> {
    match input {
        Input::Answer(answer, Some(notice)) => Some(Sign::of(answer, *notice)),
        Input::Answer(_, None) | Input::Undelivered(oncue::Refusal::Unreachable) => {
            Some(Sign::Silence)
        }
        Input::Undelivered(why) if as_if_by_replica(*why) != Refusal::NotLeader(None) => {
            Some(Sign::Unstarted)
        }
        _ => None,
    }
}

/// A server that has no room for a response sends an error in its place.
fn may_follow_a_run(error: &CallError) -> bool {
    matches!(error.kind, ErrorKind::Panicked | ErrorKind::TooLarge)
}
