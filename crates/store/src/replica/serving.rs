//! Writes, read barriers, ticks, and applying what is committed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use raft::ReadState;
use raft::eraftpb::Entry;

use super::recovery::applied_end;
use super::rounds::Queued;
use super::settings::PRESENCE;
use super::window::WRITE_WEIGHT_BYTES;
use super::{Output, Replica};
use crate::dates::Dates;
use crate::origins::{Origin, TermStamp};
use crate::request::{REQUEST_LIFE_MS, REQUEST_WRITES_MAX};
use crate::state::{Action, Applied, Command, IDLE_ADVANCE_MAX_MS, is_name_of};
use crate::wire::Known;
use crate::{
    Answer, Delays, FlushWait, Holds, Origins, Refusal, Reply, Seen, Sighting, Time,
    VALUE_BYTES_MAX, Waits, Write, WriteRequest, decode, encode,
};

/// While something is waiting to expire, entries come at least this often, so that log time keeps
/// up with real time.
const TICK_INTERVAL_MS: u64 = 500;
/// A request must have this much life left, so that its retries are not refused as expired.
const REQUEST_LIFE_MIN_MS: u64 = 500;
const _: () = assert!(IDLE_ADVANCE_MAX_MS + REQUEST_LIFE_MIN_MS < REQUEST_LIFE_MS);

/// A client, and the sequence number of its request.
pub(super) type RequestId = (u128, u64);

/// The writes and barriers that wait for an answer.
#[derive(Default)]
pub(super) struct Serving {
    readable_until: Time,
    /// The tickets of the attempts at each request that this leader has taken, and the request's
    /// size.
    writes: BTreeMap<RequestId, (Vec<u64>, usize)>,
    /// Those of them that may claim a new value.
    claiming: BTreeSet<RequestId>,
    write_tickets: usize,
    pub(super) write_bytes: usize,
    barriers: BTreeMap<u64, u64>,
    last_barrier: u64,
    /// The last term in which it proposed its limit for the shard's memory of rivals.
    remembering_term: u64,
}

impl Serving {
    pub(super) fn allow_reads_until(&mut self, until: Time) {
        self.readable_until = self.readable_until.max(until);
    }

    pub(super) fn has_writes(&self) -> bool {
        !self.writes.is_empty()
    }

    pub(super) fn stop_reads(&mut self) {
        self.readable_until = Time::ZERO;
    }
}

impl Replica {
    /// The [`Replica::view`] may answer reads before this time. It is zero until the replica has
    /// caught up.
    pub fn readable_until(&self) -> Time {
        self.serving.readable_until
    }

    /// Comes before [`Replica::handle_write`] and [`Replica::handle_barrier`]. If the caller means
    /// another shard than this replica has, or a later one, or has `seen` what its log lacks, it
    /// answers `ticket` and returns true. At most a new span comes of that, since a client may be
    /// wrong.
    pub fn turns_away(&mut self, ticket: u64, known: Known, seen: [Seen; 2]) -> bool {
        let (epoch, roster_version) = self.lineage();
        let end = self.progress().position;
        let holds = seen.map(|seen| self.state.summary.history.holds_seen(end, seen));
        let refusal = if !known.is_met_by(epoch, roster_version) {
            Refusal::NotLeader(None)
        } else if holds == [Holds::Yes; 2] {
            return false;
        } else if !self.leads() {
            Refusal::NotLeader(self.next_leader())
        } else if holds.contains(&Holds::Never) || holds.contains(&Holds::Forgotten) {
            Refusal::OtherHistory
        } else if seen.iter().all(|it| it.position <= epoch.position(self.log_end().index)) {
            // A new leader has yet to apply what the last one committed.
            Refusal::Overloaded
        } else {
            Refusal::NotLeader(None)
        };
        self.note_writer();
        if self.leads() {
            let lacked = seen.into_iter().zip(holds).filter(|(_, holds)| *holds != Holds::Yes);
            lacked.for_each(|(seen, _)| self.doubt_span(seen.span()));
        }
        self.answer(ticket, Err(refusal));
        true
    }

    /// Takes one attempt at a request, whose caller waits until `deadline`. `ticket` comes back in
    /// exactly one [`Output::Answer`].
    pub fn handle_write(&mut self, ticket: u64, request: WriteRequest, deadline: Time, now: Time) {
        self.handle_attempt(ticket, (request, Delays::default()), deadline, now);
    }

    /// The same, for one whose writes may have waited.
    pub fn handle_attempt(
        &mut self,
        ticket: u64,
        (mut request, delays): (WriteRequest, Delays),
        deadline: Time,
        now: Time,
    ) {
        self.now = now;
        self.notice_role();
        self.note_writer();
        let (id, is_proxied) = ((request.client, request.sequence), delays.origins.is_some());
        // A client counts its next expiry from the time in a refusal, so that must not be old.
        let is_fresh = now < self.serving.readable_until;
        if let Some(result) = self.state.settled(&request).filter(|_| self.life.trusted)
            && (is_fresh || !matches!(result, Err(Refusal::Expired { .. })))
        {
            let result = result.map_err(|refusal| match refusal {
                Refusal::Expired { time_ms } if delays.writes.is_some() && self.leads() => {
                    Refusal::ExpiredAt { time_ms, stamp_ms: self.log_time_ms() }
                }
                refusal => refusal,
            });
            return match result {
                Ok(_) => self.answer(ticket, result),
                Err(refusal) => self.refuse(ticket, refusal, is_proxied),
            };
        }
        if let Err(refusal) = self.check_leading() {
            return self.refuse(ticket, refusal, is_proxied);
        }
        if let Some((tickets, _)) = self.serving.writes.get_mut(&id) {
            tickets.push(ticket);
        } else if let Err(refusal) = self.check_write(&request, delays.flush) {
            return self.refuse(ticket, refusal, is_proxied);
        } else {
            let (dates, origins) = match self.place_writes(&request, delays) {
                Ok(placed) => placed,
                Err(refusal) => return self.refuse(ticket, refusal, is_proxied),
            };
            self.aim_releases(&mut request);
            let (writes, is_volatile) = (request.writes.len(), self.is_volatile());
            let action = match origins {
                Some(origins) => Action::Proxied { request, origins, is_volatile },
                None => Action::Write(request),
            };
            let data = self.encode_entry(action, dates);
            self.serving.write_bytes += data.len();
            self.serving.writes.insert(id, (vec![ticket], data.len()));
            let weight_bytes = data.len() + writes * WRITE_WEIGHT_BYTES;
            self.rounds.push(Queued { id, data, weight_bytes }, deadline, now);
        }
        self.serving.write_tickets += 1;
    }

    fn aim_releases(&mut self, request: &mut WriteRequest) {
        let may_claim =
            || !self.serving.claiming.is_empty() || self.state.summary.term != self.term();
        self.state.aim_releases(&mut request.writes, may_claim);
        if request.writes.iter().any(Write::may_claim_a_new_value) {
            self.serving.claiming.insert((request.client, request.sequence));
        }
    }

    /// Asks for a position that covers every write saved so far. A read at that position is
    /// linearizable.
    pub fn handle_barrier(&mut self, ticket: u64, now: Time) {
        self.now = now;
        self.notice_role();
        match self.check_leading() {
            Err(refusal) => self.answer(ticket, Err(refusal)),
            Ok(()) if !self.node.raft.commit_to_current_term() => {
                self.answer(ticket, Err(Refusal::Overloaded))
            }
            Ok(()) => {
                // Each has a context of its own, or a late answer to an earlier heartbeat could
                // confirm it.
                self.serving.last_barrier += 1;
                self.serving.barriers.insert(self.serving.last_barrier, ticket);
                self.node.read_index(encode(&self.serving.last_barrier));
            }
        }
    }

    fn check_leading(&self) -> Result<(), Refusal> {
        if !self.leads() {
            Err(Refusal::NotLeader(self.next_leader()))
        } else if !self.is_followed_within(PRESENCE) {
            Err(Refusal::NotLeader(None))
        } else if !self.life.trusted
            || self.has_unlogged_gap()
            || self.serving.write_tickets + self.serving.barriers.len()
                >= self.settings.limits.waiting
        {
            Err(Refusal::Overloaded)
        } else {
            Ok(())
        }
    }

    fn check_write(
        &mut self,
        request: &WriteRequest,
        wait: Option<FlushWait>,
    ) -> Result<(), Refusal> {
        if request.writes.len() > REQUEST_WRITES_MAX
            || request.writes.iter().any(|write| write.check().is_err())
            // No link would carry the entry.
            || request.writes.iter().map(Write::value_bytes).sum::<usize>() > VALUE_BYTES_MAX
        {
            Err(Refusal::Invalid)
        } else if let Err(refusal) = self.check_room(&request.writes) {
            Err(refusal)
        } else if let Err(refusal) = self.check_doubts(&request.writes) {
            Err(refusal)
        } else if !self.can_remember(request)
            || self.serving.write_bytes >= self.settings.limits.waiting_bytes
            || self.must_slow_writes()
        {
            Err(Refusal::Overloaded)
        } else if let count = self.state.affordable(&request.writes)
            && count < request.writes.len()
        {
            Err(Refusal::TooHeavy(count))
        } else if request.expires_ms < self.request_time_ms() + REQUEST_LIFE_MIN_MS {
            Err(Refusal::Expired { time_ms: self.state.summary.request_time_ms() })
        } else {
            wait.map_or(Ok(()), |wait| self.check_flush(request.client, wait))
        }
    }

    /// A flush must erase nothing that another client has stored since it was due. If log time has
    /// missed part of an outage, a value only seems younger than it is.
    fn check_flush(&mut self, client: u128, wait: FlushWait) -> Result<(), Refusal> {
        let time_ms = self.log_time_ms();
        let way = wait.way(time_ms).ok_or(Refusal::Unstamped { stamp_ms: time_ms })?;
        let overdue = wait.overdue.map(|overdue| overdue.saturating_add(way));
        let Some(overdue) = overdue.filter(|_| !wait.is_prompt(way)) else {
            return Ok(());
        };
        if self.state.summary.term != self.term() {
            // Entries of the last leader may be yet to apply.
            return Err(Refusal::Overloaded);
        }
        let due = Duration::from_millis(time_ms).saturating_sub(overdue);
        let is_alone = Duration::from_millis(self.state.authors.alone_since_ms(client)) <= due
            && self.serving.writes.keys().all(|&(name, _)| is_name_of(client, name));
        is_alone.then_some(()).ok_or(Refusal::Overtaken)
    }

    /// What an entry is to say of when its writes began. One that has a base needs no date by which
    /// to give way.
    fn place_writes(
        &mut self,
        request: &WriteRequest,
        Delays { writes, origins, .. }: Delays,
    ) -> Result<(Option<Dates>, Option<Vec<Origin>>), Refusal> {
        let mut waits = writes.filter(|_| self.has_format_13());
        let origins = origins.filter(|_| self.has_format_14());
        let each_wait = waits.iter_mut().flat_map(|it| &mut it.writes);
        for (wait, told) in each_wait.zip(origins.iter().flat_map(|it| &it.writes)) {
            wait.least.take_if(|_| told.origin.guard.is_some());
        }
        let origins = origins.map(|it| self.find_late_writes(request, &it)).transpose()?;
        Ok((waits.map(|it| self.date_writes(request, &it)).transpose()?, origins))
    }

    fn find_late_writes(
        &mut self,
        request: &WriteRequest,
        origins: &Origins,
    ) -> Result<Vec<Origin>, Refusal> {
        if origins.writes.len() != request.writes.len() {
            return Err(Refusal::Invalid);
        }
        let logged = origins.to_log(self.term_stamp(), (self.lineage().0, self.log_end().index));
        logged.ok_or_else(|| Refusal::Unstamped { stamp_ms: self.log_time_ms() })
    }

    fn term_stamp(&mut self) -> TermStamp {
        TermStamp { term: self.term(), time: self.now, log_ms: self.log_time_ms() }
    }

    fn has_format_14(&self) -> bool {
        self.format >= 14
    }

    /// As leader, has the shard remember its changes. It does so before any write needs that, since
    /// a late one fails unless the memory reaches back to its base.
    fn remember_if_due(&mut self) {
        let changes_max = self.settings.limits.rivals;
        if self.has_format_14()
            && self.serving.remembering_term != self.term()
            && self.state.summary.term == self.term()
            && !self.state.rivals.has_limit(changes_max)
            && self.leads()
            && self.propose(Action::Remember { changes_max, was_empty: self.state.is_empty() })
        {
            self.serving.remembering_term = self.term();
        }
    }

    fn date_writes(&mut self, request: &WriteRequest, waits: &Waits) -> Result<Dates, Refusal> {
        if waits.writes.len() != request.writes.len() {
            return Err(Refusal::Invalid);
        }
        let changes_max = self.settings.limits.changes;
        Ok(Dates { changes_max, ages: waits.ages_at(self.log_time_ms())? })
    }

    /// A client is remembered until its request expires.
    fn can_remember(&self, request: &WriteRequest) -> bool {
        let (time_ms, clients_max) = (self.request_time_ms(), self.settings.limits.clients);
        self.state.results.has_room((request.client, request.expires_ms), time_ms, clients_max)
    }

    fn is_crowded(&self) -> bool {
        self.state.results.len() >= self.settings.limits.clients / 2
    }

    /// Appends to the log as leader, at once. Returns whether it was appended.
    pub(super) fn propose(&mut self, action: Action) -> bool {
        self.open_span_if_due();
        self.propose_in_span(action)
    }

    pub(super) fn propose_in_span(&mut self, action: Action) -> bool {
        assert!(self.leads(), "a follower would forward it");
        let data = self.encode_entry(action, None);
        self.node.propose(Vec::new(), data).is_ok()
    }

    fn encode_entry(&mut self, action: Action, dates: Option<Dates>) -> Vec<u8> {
        let time_ms = self.log_time_ms();
        let skipped_ms = time_ms - self.state.summary.request_time_at_ms(time_ms);
        encode(&Command { time_ms, action, skipped_ms, dates })
    }

    /// As leader, the request time for an entry.
    fn request_time_ms(&self) -> u64 {
        let summary = &self.state.summary;
        summary.request_time_at_ms(summary.time_ms + self.lateness_ms())
    }

    /// As leader, moves log time on when something depends on it and no write has.
    pub(super) fn tick_if_due(&mut self) {
        self.remember_if_due();
        let crowded = self.is_crowded();
        let Some(due_ms) = self.state.next_due_ms().or(crowded.then_some(u64::MAX)) else { return };
        let idle = self.leads() && self.log_end().index == self.state.summary.index;
        if idle && self.log_time_ms() >= due_ms.min(self.state.summary.time_ms + TICK_INTERVAL_MS) {
            self.propose(Action::Tick);
        }
    }

    pub(super) fn apply(&mut self, entries: &[Entry]) {
        let commands = entries.iter().map(Command::of).collect::<Result<Vec<_>, _>>();
        let commands = commands.expect("a committed entry was encoded by a leader");
        self.feeding.iter_mut().for_each(|feeding| feeding.note_applied(entries));
        self.rounds.note_applying(entries.len(), self.now);
        self.state.table.prefetch(commands.iter().flatten().flat_map(Command::keys));
        for (entry, command) in entries.iter().zip(commands) {
            let applied = self.state.run_command(entry, command);
            self.node.mut_store().applied = applied_end(&self.state);
            self.count_applied(entry);
            self.notice_admission();
            if let Some(Applied { client, sequence, result }) = applied {
                self.end_request((client, sequence), result);
            }
        }
    }

    /// Answers the attempts that wait for a request, if there are any.
    pub(super) fn end_request(&mut self, id: RequestId, result: Result<Vec<Reply>, Refusal>) {
        if let Some((tickets, bytes)) = self.serving.writes.remove(&id) {
            self.serving.claiming.remove(&id);
            self.serving.write_tickets -= tickets.len();
            self.serving.write_bytes -= bytes;
            tickets.into_iter().for_each(|ticket| self.answer(ticket, result.clone()));
        }
    }

    pub(super) fn pass_barriers(&mut self, confirmed: Vec<ReadState>) {
        for ReadState { index, request_ctx } in confirmed {
            if let Some(ticket) =
                decode(&request_ctx).ok().and_then(|number| self.serving.barriers.remove(&number))
            {
                let is_applied = index <= self.state.summary.index;
                self.answer(ticket, is_applied.then(Vec::new).ok_or(Refusal::Overloaded));
            }
        }
    }

    /// Answers everything that waits, since a replica that no longer leads may never learn how it
    /// ended.
    pub(super) fn abandon_waiting(&mut self) {
        for id in std::mem::take(&mut self.rounds).into_line() {
            self.end_request(id, Err(Refusal::NotLeader(self.next_leader())));
        }
        let serving = &mut self.serving;
        let writes =
            std::mem::take(&mut serving.writes).into_values().flat_map(|(tickets, _)| tickets);
        let tickets = writes.chain(std::mem::take(&mut serving.barriers).into_values());
        self.outputs.extend(tickets.map(|ticket| Output::Answer(ticket, Answer::Unknown)));
        (serving.write_tickets, serving.write_bytes) = (0, 0);
        serving.claiming.clear();
    }

    /// A proxy that is to send its attempt again is told what may keep its writes from failing.
    fn refuse(&mut self, ticket: u64, refusal: Refusal, is_proxied: bool) {
        use Refusal::{Expired, ExpiredAt, NotLeader, Unstamped};
        let goes_again =
            matches!(refusal, NotLeader(_) | Expired { .. } | ExpiredAt { .. } | Unstamped { .. });
        if !(is_proxied && goes_again) {
            return self.answer(ticket, Err(refusal));
        }
        let position = if self.life.trusted { self.progress().position } else { 0 };
        let sighting = Sighting { position, stamp: self.leads().then(|| self.term_stamp()) };
        self.outputs.push_back(Output::Answer(ticket, Answer::Sighted(refusal, sighting)));
    }

    fn answer(&mut self, ticket: u64, result: Result<Vec<Reply>, Refusal>) {
        let answer =
            result.map_or_else(Answer::Refused, |replies| Answer::Done(replies, self.progress()));
        self.outputs.push_back(Output::Answer(ticket, answer));
    }
}
