//! What a writer makes of the answer to an attempt.

use super::pending::{Callers, Due};
use super::{ATTEMPT_TIME, Ending, Hints, Phase, Writer, backlog, size_time};
use crate::state::OVERTAKEN_REPLY;
use crate::{Answer, Refusal, Reply, Sighting, Time};

/// Enough to be redirected and to learn the log time. Later attempts wait for an election, so they
/// pause first.
const ATTEMPTS_WITHOUT_PAUSE: u32 = 4;

impl<Tag> Writer<Tag> {
    /// Takes the end of the attempt last sent. The transport's own definite refusal is
    /// `NotLeader(None)`, unless it is for load.
    pub fn handle_answer(&mut self, answer: Answer) {
        let replicas = self.replicas;
        self.handle_answer_choosing(answer, |replica| (replica + 1) % replicas);
    }

    /// The same, where the caller knows better which replica to try after one that was no help.
    pub fn handle_answer_choosing(&mut self, answer: Answer, after: impl Fn(usize) -> usize) {
        assert_eq!(self.phase, Phase::Sent);
        let flight = self.flight.as_mut().expect("an attempt was sent, so there is a flight");
        self.phase =
            if flight.attempts < ATTEMPTS_WITHOUT_PAUSE { Phase::Ready } else { Phase::MustPause };
        match answer {
            Answer::Done(replies, progress)
                if (flight.request.writes.len()..=flight.callers.len())
                    .contains(&replies.len()) =>
            {
                self.is_settled = true;
                let seen = self.known.seen().max(progress.seen());
                (self.known.position, self.known.fingerprint) = (seen.position, seen.fingerprint);
                // A retry may be answered by a replica that is far behind.
                let least_ms = if flight.unknown > 0 { self.known.time_ms } else { 0 };
                let (time_ms, heard_at) = (progress.time_ms.max(least_ms), Some(flight.sent_at));
                if self.doubt_ms < progress.time_ms {
                    self.doubt_ms = 0;
                }
                flight.request.writes.append(&mut flight.withheld);
                if replies.len() < flight.callers.len() {
                    self.waiting.put_back(flight.split_off(replies.len()));
                }
                self.take_time(Hints { time_ms, heard_at, ..self.hints() });
                self.end(replies);
            }
            Answer::Done(..) | Answer::Unknown => {
                (self.is_settled, self.unanswered_at) = (false, Some(flight.sent_at));
                if flight.probe.is_none() {
                    flight.unknown += 1;
                    self.doubt_ms = flight.request.expires_ms;
                }
                flight.extensions += 1;
                flight.stale_stamps = 0;
                self.leader = after(self.leader);
            }
            Answer::Refused(refusal) | Answer::Sighted(refusal, _) => {
                if let Answer::Sighted(_, Sighting { position, stamp }) = answer {
                    self.sighted = self.sighted.max(position);
                    self.new_term_stamp = stamp.map(|stamp| (stamp, flight.sent_at));
                }
                if let Refusal::ExpiredAt { stamp_ms, .. } = refusal {
                    self.new_stamp = Some((stamp_ms, flight.sent_at));
                }
                self.handle_refusal(refusal, after)
            }
        }
    }

    fn handle_refusal(&mut self, refusal: Refusal, after: impl Fn(usize) -> usize) {
        let life_ms = self.request_life_ms();
        let flight = self.flight.as_mut().expect("an attempt was sent, so there is a flight");
        match refusal {
            Refusal::NotLeader(hint) => {
                let hint = hint.filter(|&leader| leader < self.replicas);
                self.leader = hint.unwrap_or_else(|| after(self.leader));
            }
            Refusal::Expired { time_ms } | Refusal::ExpiredAt { time_ms, .. } => {
                self.known.time_ms = self.known.time_ms.max(time_ms);
                self.time_heard_at = self.time_heard_at.max(Some(flight.sent_at));
                let was_probe = flight.probe.take().is_some();
                if flight.unknown > 0 {
                    // The shard has forgotten whether it ran.
                    return self.run_out(Due::ALL);
                }
                // No copy of the old request can run, so the same writes may go as a new one.
                // Those that came during a probe join them, instead of waiting for a whole write.
                if was_probe && !self.is_held {
                    flight.take_from(&mut self.waiting);
                }
                self.sequence += 1;
                flight.request.sequence = self.sequence;
                flight.request.expires_ms = self.doubt_ms.max(self.known.time_ms + life_ms);
            }
            Refusal::TooHeavy(count) if flight.unknown == 0 => {
                self.waiting.put_back(flight.split_off(count.max(1)));
                flight.recount();
                self.sequence += 1;
                flight.request.sequence = self.sequence;
            }
            Refusal::TooHeavy(count) if flight.is_patient => flight.withhold_after(count),
            Refusal::Overloaded | Refusal::TooHeavy(_) => self.phase = Phase::MustPause,
            Refusal::Late if flight.is_last_attempt => {
                self.run_out(Due::unless_patient(Time::ZERO))
            }
            Refusal::Late => flight.extensions += 1,
            Refusal::Shed if flight.unknown > 0 => {
                // If an earlier attempt ran, a follower can tell.
                (self.leader, self.phase) = (after(self.leader), Phase::MustPause);
            }
            Refusal::Shed => {
                // Prompt retries would only take the place of writes that can still be prompt.
                flight.held_until = flight.sent_at + ATTEMPT_TIME;
                let needed_until = flight.held_until + ATTEMPT_TIME;
                if flight.deadline < needed_until {
                    self.run_out(Due::unless_patient(needed_until));
                }
            }
            // An empty request always has room, and settles whether these writes have run.
            Refusal::NoRoom | Refusal::NoMemory if flight.is_patient && flight.unknown > 0 => {
                flight.withhold_after(0)
            }
            Refusal::Unstamped { stamp_ms } => self.new_stamp = Some(flight.take_stamp(stamp_ms)),
            Refusal::Overtaken if flight.unknown > 0 => flight.withhold_after(0),
            Refusal::Overtaken => self.give_up_overdue_flush(),
            // So it does here, and a flush that is denied can then fail alone.
            Refusal::Denied
                if flight.is_patient && flight.unknown > 0 && !flight.request.writes.is_empty() =>
            {
                flight.withhold_after(0)
            }
            Refusal::NoRoom | Refusal::NoMemory => {
                self.give_up();
                self.waiting.bring_erasing_forward(&mut self.ended);
            }
            Refusal::Invalid | Refusal::OtherHistory | Refusal::Denied => {
                // No later write may pass a flush, so a patient one would hold them all up.
                if refusal == Refusal::Denied
                    && matches!(&flight.request.writes[..], [it] if backlog::is_flush(it))
                    && flight.callers.len() == 1
                {
                    flight.end_due(Due::ALL, &mut self.ended);
                }
                // The fault may be that one server's, so the next write starts with another.
                self.leader = after(self.leader);
                self.give_up();
            }
        }
    }

    /// After a refusal that is likely to last, ends the writes of the request that are not patient.
    fn give_up(&mut self) {
        let flight = self.flight.as_mut().expect("only a flight can be refused");
        let sent_at = flight.sent_at;
        if flight.end_due(Due::unless_patient(Time::MAX), &mut self.ended) {
            flight.held_until = sent_at + ATTEMPT_TIME + size_time(flight.bytes);
        } else {
            self.waiting.hold_back(flight.split_off(0), sent_at);
            (self.flight, self.phase) = (None, Phase::Ready);
        }
    }

    /// Ends the flush for which the request was refused. Its other writes go again.
    fn give_up_overdue_flush(&mut self) {
        let mut flight = self.flight.take().expect("only a flight can be refused");
        if let Some((_, index)) = flight.overdue {
            flight.request.writes.remove(index);
            flight.callers.remove(index).end(Ending::Overtaken, &mut self.ended);
        }
        self.waiting.put_back(flight.split_off(0));
        self.phase = Phase::Ready;
    }

    fn end(&mut self, replies: Vec<Reply>) {
        let flight = self.flight.take().expect("only a flight can end");
        // Each write is followed by a poll, so any that came after a claim's deadline shows here.
        let hear = |(callers, reply): (Callers<Tag>, Reply)| {
            if let Some(date) = callers.date.filter(|it| it.may_give_way())
                && reply == OVERTAKEN_REPLY
            {
                let ending = if date.is_proxied() { Ending::Overtaken } else { Ending::Superseded };
                callers.end(ending, &mut self.ended);
                return None;
            }
            callers.hear(reply, self.polled_at, &mut self.ended)
        };
        let releases: Vec<_> = flight.callers.into_iter().zip(replies).filter_map(hear).collect();
        if !releases.is_empty() {
            self.waiting.put_back(releases.into_iter());
        }
        self.phase = Phase::Ready;
    }
}
