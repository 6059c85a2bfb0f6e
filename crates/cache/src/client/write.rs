//! One session's writes to one shard: a [`Writer`], put on the transport.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crossbeam_utils::atomic::AtomicCell;
use oncue::{Buffer, CallError, ErrorKind, Outcome, Time};
use oncue_store::wire::{Addressed, PART_BYTES_MAX};
use oncue_store::{Answer, Ending, Refusal, Step, Writer, encode};
use parking_lot::Mutex;
use zerocopy::{FromBytes, IntoBytes};

use super::pause;
use super::routes::Routes;
use super::writers::Writers;
use crate::wire::join;
use crate::{Reply, Write};

pub(super) type Done = Box<dyn FnOnce(Outcome<Reply>) + Send>;

/// The [`Writer`] decides under a lock. This then sends, pauses or ends writes without it.
pub(super) struct ShardWriter {
    writers: Arc<Writers>,
    routes: Arc<Routes>,
    shard: usize,
    writer: Mutex<Writer<Done>>,
    /// Why the latest attempt did not run, which is what a write that is given up is told.
    last_refusal: AtomicCell<oncue::Refusal>,
}

enum Input {
    Write(Write, Time, Done),
    Answer(Answer),
    /// The attempt did not reach the replica's log.
    Undelivered(oncue::Refusal),
    /// The server declined the call itself, so asking again will not help.
    Error(CallError),
    Resume,
}

enum Next {
    Send { rank: usize, request: Vec<u8>, deadline: Time },
    Pause,
    Wait,
}

impl Drop for ShardWriter {
    fn drop(&mut self) {
        self.writers.forget(self.shard);
    }
}

impl ShardWriter {
    pub(super) fn of(writers: &Arc<Writers>, routes: &Arc<Routes>, shard: usize) -> Arc<Self> {
        writers.get_or(shard, |sequence| {
            let writer = Writer::new(writers.client, routes.place(shard).replicas).after(sequence);
            Arc::new(Self {
                writers: Arc::clone(writers),
                routes: Arc::clone(routes),
                shard,
                writer: Mutex::new(writer),
                last_refusal: AtomicCell::new(oncue::Refusal::Deadline),
            })
        })
    }

    pub(super) fn write(self: &Arc<Self>, write: Write, deadline: Time, done: Done) {
        self.handle(Input::Write(write, deadline, done));
    }

    fn handle(self: &Arc<Self>, input: Input) {
        let error = if let Input::Error(error) = &input { Some(error.clone()) } else { None };
        let (next, ended) = self.decide(input);
        // The lock is released by now: a call may end, and come back here, before it has started.
        match next {
            Next::Send { rank, request, deadline } => self.send(rank, request, deadline),
            Next::Pause => {
                let this = Arc::clone(self);
                pause::then(&self.routes.client, move || this.handle(Input::Resume));
            }
            Next::Wait => {}
        }
        for (done, ending) in ended {
            done(match (ending, &error) {
                (Ending::Saved(reply), _) => Outcome::Response(Ok(reply)),
                (Ending::Busy, Some(error)) => Outcome::Response(Err(error.clone())),
                (Ending::Busy, None) => Outcome::Busy(self.last_refusal.load()),
                (Ending::Timeout, _) => Outcome::Timeout,
            });
        }
    }

    fn decide(&self, input: Input) -> (Next, Vec<(Done, Ending)>) {
        let place = self.routes.place(self.shard);
        let mut writer = self.writer.lock();
        let now = crate::now();
        match input {
            Input::Write(write, deadline, done) => {
                writer.learn(place.hints());
                if writer.is_full() {
                    self.routes.writes_turned_away.fetch_add(1, Relaxed);
                    self.last_refusal.store(oncue::Refusal::CallerOverloaded);
                }
                let (_, deadline) = self.routes.cache.deadlines(deadline);
                writer.push(write, oncue_store::Time::from_nanos(deadline.as_nanos()), done);
            }
            Input::Answer(answer) => {
                self.last_refusal.store(refusal_of(&answer));
                self.hear(&mut writer, answer);
            }
            Input::Undelivered(why) => {
                self.last_refusal.store(why);
                self.hear(&mut writer, Answer::Refused(Refusal::NotLeader(None)));
            }
            Input::Error(_) => {
                writer.handle_answer(Answer::Refused(Refusal::Invalid));
                place.share(writer.hints());
            }
            Input::Resume => writer.resume(),
        }
        let next = match writer.poll(now) {
            Step::Send(attempt) => Next::Send {
                rank: attempt.replica,
                request: encode(attempt.request),
                deadline: Time::from_nanos(attempt.deadline.as_nanos() as u64),
            },
            Step::Pause => Next::Pause,
            Step::Wait => Next::Wait,
        };
        self.writers.note_sequence(writer.sequence());
        (next, writer.take_ended())
    }

    fn hear(&self, writer: &mut Writer<Done>, answer: Answer) {
        writer.handle_answer_choosing(answer, |rank| self.routes.next_rank(self.shard, rank));
        self.routes.seen(self.shard).advance(writer.progress().seen());
        self.routes.place(self.shard).share(writer.hints());
    }

    fn send(self: &Arc<Self>, rank: usize, request: Vec<u8>, deadline: Time) {
        if request.len() <= PART_BYTES_MAX {
            let header = self.routes.header(self.shard, 0);
            return self.send_write(rank, join(&[header.as_bytes(), &request]), deadline);
        }
        let header = self.routes.header(self.shard, rand::random::<u64>() | 1);
        let (start, end) = request.split_at(PART_BYTES_MAX);
        let [start, end] = [start, end].map(|part| join(&[header.as_bytes(), part]));
        let (this, stage) = (Arc::clone(self), self.routes.cache.methods.stage);
        self.routes.attempt(
            (self.shard, rank),
            (stage, end),
            deadline,
            move |outcome| match outcome {
                Outcome::Response(Ok(_)) => this.send_write(rank, start, deadline),
                Outcome::Response(Err(error)) => this.handle(Input::Error(error)),
                Outcome::Busy(why) => this.handle(Input::Undelivered(why)),
                Outcome::Timeout => this.handle(Input::Undelivered(oncue::Refusal::Unreachable)),
            },
        );
    }

    fn send_write(self: &Arc<Self>, rank: usize, payload: Buffer, deadline: Time) {
        let (this, write) = (Arc::clone(self), self.routes.cache.methods.write);
        let (header, _) = Addressed::read_from_prefix(&payload).expect("it starts with one");
        let unchecked = Some(header.seen[1].get()).filter(|seen| seen.span != 0);
        self.routes.attempt((self.shard, rank), (write, payload), deadline, move |outcome| {
            this.handle(match outcome {
                Outcome::Response(Ok(bytes)) => {
                    let answer = this.routes.place(this.shard).read_answer(&bytes);
                    if let (Answer::Done(..), Some(seen)) = (&answer, unchecked) {
                        this.routes.seen(this.shard).confirm(seen);
                    }
                    Input::Answer(answer)
                }
                Outcome::Response(Err(error)) if error.kind != ErrorKind::Panicked => {
                    Input::Error(error)
                }
                Outcome::Busy(why) => Input::Undelivered(why),
                Outcome::Response(Err(_)) | Outcome::Timeout => Input::Answer(Answer::Unknown),
            });
        });
    }
}

/// Why a write is `Busy` if it is given up after this answer.
fn refusal_of(answer: &Answer) -> oncue::Refusal {
    match answer {
        Answer::Refused(Refusal::Overloaded | Refusal::TooHeavy(_) | Refusal::Shed) => {
            oncue::Refusal::Overloaded
        }
        Answer::Refused(Refusal::Late) => oncue::Refusal::Deadline,
        Answer::Refused(_) => oncue::Refusal::Declined,
        Answer::Unknown => oncue::Refusal::Unreachable,
        // It waited behind the writes that ran.
        Answer::Done(..) => oncue::Refusal::Deadline,
    }
}
