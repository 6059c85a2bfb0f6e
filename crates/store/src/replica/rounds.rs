//! The line of writes before the log, and the rounds in which a leader takes them from it.
//!
//! Nothing can be taken back from a log, so a write waits here until the shard is ready to save it,
//! and is refused if that would come too late. All that waited go together, so the busier a shard
//! is, the less each write costs it in messages and flushes.

use std::collections::VecDeque;
use std::time::Duration;

use raft::eraftpb::{Entry, Message, MessageType};

use super::serving::RequestId;
use super::window::{BYTES_MIN, Fill, Window};
use super::{MESSAGE_BYTES_MAX, Replica};
use crate::{Refusal, Time};

/// Unless they are small even together, as on a long path with few writes.
const ROUNDS_UNDER_WAY_MAX: usize = 2;
/// Each round is a message to each follower, so beyond this many, writes gather again.
const LIGHT_WRITES_MAX: usize = 4;
/// Once that many wait, a shard that keeps up may start this many rounds in the time of one.
/// See journal/many-writes.md.
const ROUNDS_A_ROUND_TIME: u32 = 6;
/// As in the transport, this part of a request's time is kept for its answer to arrive in.
const ANSWER_TIME_DIVISOR: u32 = 8;
/// Looking for requests that are late means reading the whole line, so it is not done more often.
const REVIEW_INTERVAL: Duration = Duration::from_micros(500);
/// An overload is lasting once rounds have been full for this long, and over once they have not.
const OVERLOAD_TIME: Duration = Duration::from_millis(50);

/// A request that is not in the log yet.
pub(super) struct Queued {
    pub(super) id: RequestId,
    /// Its entry.
    pub(super) data: Vec<u8>,
    pub(super) weight_bytes: usize,
}

struct Round {
    last_index: u64,
    started_at: Time,
    fill: Fill,
}

/// A time of full rounds.
#[derive(Clone, Copy)]
struct Backlog {
    since: Time,
    last_full_at: Time,
    /// Clients that wait for their answers can keep rounds full, and never miss a deadline.
    has_made_late: bool,
}

/// A leader's line, and its rounds that are not committed yet.
#[derive(Default)]
pub(super) struct Rounds {
    /// Each with the time by which it must be in a round.
    line: VecDeque<(Time, Queued)>,
    review_at: Option<Time>,
    under_way: VecDeque<Round>,
    window: Window,
    backlog: Option<Backlog>,
    finished_at: Time,
    /// What was in doubt when the line's writes were checked. See [`Replica::values_in_doubt`].
    checked_against: (bool, u64),
}

impl Rounds {
    /// Puts a request in line. Its caller waits until `deadline`.
    pub(super) fn push(&mut self, request: Queued, deadline: Time, now: Time) {
        // An idle shard always tries, or it would never learn that its rounds are short again. On a
        // full host a shard is between rounds most of the time, and that is not idle.
        let is_idle = self.line.is_empty()
            && self.under_way.is_empty()
            && self.finished_at + OVERLOAD_TIME < now;
        let saving = if is_idle { Duration::ZERO } else { self.window.time_to_answer() };
        let answering = deadline.saturating_sub(now) / ANSWER_TIME_DIVISOR;
        let start_by = deadline.saturating_sub(saving + answering);
        self.review_at = Some(self.review_at.map_or(start_by, |at| at.min(start_by)));
        self.line.push_back((start_by, request));
    }

    /// When a request may next have to be refused.
    pub(super) fn review_at(&self) -> Option<Time> {
        self.review_at.filter(|_| !self.line.is_empty())
    }

    /// The requests that never reached the log.
    pub(super) fn into_line(self) -> impl Iterator<Item = RequestId> {
        self.line.into_iter().map(|(_, request)| request.id)
    }

    /// Notes that this many entries are being applied.
    pub(super) fn note_applying(&mut self, entries: usize, now: Time) {
        // Without more to do, the replica would not be given a turn as soon as there could be one.
        if !self.line.is_empty() || !self.under_way.is_empty() {
            self.window.note_applying(entries, now);
        }
    }

    fn finish(&mut self, committed: u64, now: Time) {
        self.window.note_turn(now);
        while let Some(round) = self.under_way.pop_front_if(|it| it.last_index <= committed) {
            self.finished_at = now;
            self.window.learn(round.fill, now.saturating_sub(round.started_at), now);
        }
        let patience = OVERLOAD_TIME + self.window.time_to_answer();
        self.backlog.take_if(|backlog| backlog.last_full_at + patience < now);
    }

    fn bytes_under_way(&self) -> usize {
        self.under_way.iter().map(|round| round.fill.weight_bytes).sum()
    }

    /// Whether it has so few writes, in line and under way, that gathering them would save little.
    fn is_light(&self) -> bool {
        let waiting = self.line.iter().map(|(_, request)| request.weight_bytes);
        self.backlog.is_none()
            && self.under_way.len() + self.line.len() <= LIGHT_WRITES_MAX
            && self.bytes_under_way() + waiting.sum::<usize>() < BYTES_MIN
    }

    /// Whether enough has gathered to pay for another round beside those under way. They are spread
    /// over the time that one takes, so the slower anything is, the more each holds.
    fn has_gathered(&self, now: Time) -> bool {
        let Some((first, last)) = self.under_way.front().zip(self.under_way.back()) else {
            return true;
        };
if crate::knob!("PACE", 1) == 0 { return false } // TR
        let round_time = self.window.round_time().max(now.saturating_sub(first.started_at));
        self.backlog.is_none()
            && self.line.len() >= LIGHT_WRITES_MAX
            && last.started_at + round_time / ROUNDS_A_ROUND_TIME <= now
            && self.bytes_under_way() < self.window.bytes()
            // It will wait for the flush before it, and that counts in its time. On slow disks,
            // writes would then be refused as late that could have been saved.
            && self.line.front().is_some_and(|(start_by, _)| now + 2 * round_time < *start_by)
    }

    fn is_overloaded(&self, now: Time) -> bool {
        self.backlog.is_some_and(|it| it.has_made_late && it.since + OVERLOAD_TIME <= now)
    }

    fn take_late(&mut self, now: Time) -> Vec<RequestId> {
        let mut late = Vec::new();
        if self.review_at.is_some_and(|review_at| review_at <= now) {
            self.line.retain(|(start_by, request)| {
                late.extend((*start_by <= now).then_some(request.id));
                *start_by > now
            });
            let first = self.line.iter().map(|(start_by, _)| *start_by).min();
            self.review_at = first.map(|start_by| start_by.max(now + REVIEW_INTERVAL));
        }
        if !late.is_empty() {
            self.window.note_refusal(now);
            self.backlog.iter_mut().for_each(|backlog| backlog.has_made_late = true);
        }
        late
    }

    /// Takes the next round from the line. Also returns those that a lasting overload sheds.
    fn begin(&mut self, last_index: u64, now: Time) -> (Vec<Queued>, Vec<RequestId>) {
        let is_overloaded = self.is_overloaded(now);
        if is_overloaded {
            self.window.note_refusal(now);
            // Some must be refused, so the round takes those that have waited least.
            self.line.make_contiguous().reverse();
        }
        let (mut requests, mut weight_bytes) = (Vec::new(), 0);
        while let Some((_, request)) = self.line.pop_front_if(|(_, next)| {
            requests.is_empty() || weight_bytes + next.weight_bytes <= self.window.bytes()
        }) {
            weight_bytes += request.weight_bytes;
            requests.push(request);
        }
        if is_overloaded {
            // They still run in the order of their coming, or a client's later one would void its
            // earlier ones.
            requests.reverse();
        }
        let fill = self.window.begin(requests.len(), weight_bytes, !self.line.is_empty());
        let last_index = last_index + requests.len() as u64;
        self.under_way.push_back(Round { last_index, started_at: now, fill });
        if fill.is_full {
            let new = Backlog { since: now, last_full_at: now, has_made_late: false };
            self.backlog.get_or_insert(new).last_full_at = now;
        }
        let shed = self.line.drain(..if is_overloaded { self.line.len() } else { 0 });
        (requests, shed.map(|(_, request)| request.id).collect())
    }
}

impl Replica {
    /// In a lasting overload, the weight of the further requests that its next round may take. A
    /// host can refuse the rest as [`Refusal::Shed`] itself, where that costs the replica nothing.
    /// A request weighs its size and [`WRITE_WEIGHT_BYTES`](crate::WRITE_WEIGHT_BYTES).
    pub fn room_in_line_bytes(&self) -> Option<usize> {
        let Rounds { line, window, .. } = &self.rounds;
        self.rounds.is_overloaded(self.now).then(|| {
            let waiting_bytes: usize = line.iter().map(|(_, request)| request.weight_bytes).sum();
            // A little more than fits, or no round would be full and the overload would seem over.
            (window.bytes() + window.bytes() / 4).saturating_sub(waiting_bytes)
        })
    }

    /// Refuses what can no longer be saved in time, and starts a round if one is due.
    pub(super) fn tend_rounds(&mut self) {
        self.rounds.finish(self.node.raft.raft_log.committed, self.now);
        for id in self.rounds.take_late(self.now) {
            self.end_request(id, Err(Refusal::Late));
        }
        let in_doubt = self.values_in_doubt();
        if std::mem::replace(&mut self.rounds.checked_against, in_doubt) != in_doubt {
            // A tick may have passed the line, and a write would make a doubtful value sure. Their
            // clients send them again, and they are checked anew.
            for (_, request) in std::mem::take(&mut self.rounds.line) {
                self.end_request(request.id, Err(Refusal::Overloaded));
            }
        }
        if self.is_round_due() {
            self.open_span_if_due();
            let (requests, shed) = self.rounds.begin(self.log_end().index, self.now);
            self.append(requests);
            shed.into_iter().for_each(|id| self.end_request(id, Err(Refusal::Shed)));
        }
    }

    /// Whether a flush is due that will leave values in doubt, and the last version that is.
    fn values_in_doubt(&mut self) -> (bool, u64) {
        let is_due = self.state.summary.flush_doubt != Default::default()
            && self.state.summary.flush_ms <= self.log_time_ms();
        (is_due, self.state.summary.doubtful_cas_max)
    }

    /// A round goes when the last is committed, or flushed here: so the disk does not idle while
    /// answers travel, and a slow disk of the leader's own holds nothing up. Short of a backlog it
    /// goes sooner, or a write would wait for the leader's disk and then for the followers'.
    fn is_round_due(&self) -> bool {
        let under_way = &self.rounds.under_way;
        let has_room =
            || under_way.len() < ROUNDS_UNDER_WAY_MAX || self.rounds.bytes_under_way() < BYTES_MIN;
        // A slow leader judges the other disks by how they keep up with its own flushes.
        let goes_sooner = || {
            (self.rounds.is_light() || self.rounds.has_gathered(self.now))
                && !self.is_disk_stalled()
                && !self.was_disk_slow()
        };
        !self.rounds.line.is_empty()
            && self.leads()
            && self.node.raft.lead_transferee.is_none()
            && (under_way.is_empty() || self.is_flushed() && has_room() || goes_sooner())
    }

    /// The library sends one message for each proposal, so each holds what fits in one.
    fn append(&mut self, requests: Vec<Queued>) {
        let mut requests = requests.into_iter().peekable();
        while requests.peek().is_some() {
            let (mut entries, mut bytes) = (Vec::new(), 0);
            while let Some(Queued { data, .. }) = requests
                .next_if(|next| entries.is_empty() || bytes + next.data.len() <= MESSAGE_BYTES_MAX)
            {
                // The library counts each entry's index and term too.
                bytes += data.len() + 32;
                entries.push(Entry { data: data.into(), ..Entry::default() });
            }
            let (msg_type, from) = (MessageType::MsgPropose, self.node.raft.id);
            let proposal =
                Message { msg_type, from, entries: entries.into(), ..Message::default() };
            self.node.raft.step(proposal).expect("a leader that is not handing over takes it");
        }
    }
}
