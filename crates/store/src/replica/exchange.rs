//! Which messages are believed, and who is sent what.

use raft::ProgressState;
use raft::eraftpb::{Message, MessageType};

use super::learner::LEARNER;
use super::message::{Addressee, Body, Kind, LogEnd, RaftMessage, Standing};
use super::peer::Peer;
use super::settings::{LOYALTY, PRESENCE};
use super::{Envelope, Output, Replica, raft_id};
use crate::{Member, Time};

/// A body, bound to the incarnation that it was made for.
#[derive(Clone)]
pub(super) struct Letter {
    pub(super) to: usize,
    pub(super) addressee: Option<Addressee>,
    pub(super) body: Body,
}

impl Replica {
    /// Takes an envelope from the replica of rank `from`. It may have waited since `arrived_at`,
    /// as through a pause of this process, and then it shows only that the replica was up to date
    /// at that time.
    pub fn handle_envelope(
        &mut self,
        from: usize,
        Envelope { sender, addressee, body, time, stamps }: Envelope,
        arrived_at: Time,
        now: Time,
    ) {
        self.now = now;
        let is_own = from == self.settings.rank && sender.member == self.settings.member;
        if from >= self.settings.replicas || is_own || !self.meets(&sender) {
            return;
        }
        // What the sender knows of the shard comes first, whoever it is and whoever it addresses.
        self.hear_of_epoch(sender.epoch);
        self.take_record_from(&sender);
        self.hear_of_undated_epoch(&sender);
        let (rank, verdict) = (from, self.heed_offers(from, &sender, self.judge(from, &sender)));
        self.merge_marks(from, &sender, verdict);
        self.stop_if_succeeded(&sender);
        let is_replaced = self.is_replaced(from, &sender);
        self.exchange_last_entries(&sender, &body);
        let Some(from) = self.compare_rosters(from, &sender, &body) else {
            return self.answer_unknown_newcomer(&sender);
        };
        self.join_if_empty(&sender);
        let addressee = addressee.filter(|it| it.incarnation == self.life.incarnation);
        let echo = addressee.map(|it| it.echo);
        let is_noted = !is_replaced && self.note_standing(from, sender, echo.unwrap_or(0));
        if is_noted {
            let is_latest = self.peers[from].standing.is_some_and(|it| it.number == sender.number);
            self.hear_of_stamps(from, stamps, is_latest);
            self.note_contact(from, &sender, echo.unwrap_or(0));
            addressee
                .into_iter()
                .filter(|_| from != LEARNER)
                .for_each(|it| self.list_start(&sender, it));
        }
        let is_same_epoch = sender.epoch == self.promises.epoch && self.is_in_current_epoch();
        let verdicts = [verdict, addressee.map(|it| it.verdict).unwrap_or_default()];
        let is_akin = is_noted && is_same_epoch && !self.compare_logs(from, &sender, verdicts);
        if !is_akin || echo.is_none() || self.has_diverged() {
            self.peers[from].needs_greeting = true;
            if is_noted && echo.is_some() && sender.epoch != self.promises.epoch {
                self.handle_across_epochs((from, rank), &sender, body);
            }
            return;
        }
        if let Some(addressee) = addressee.filter(|_| from != LEARNER) {
            self.take_warrant_of(from, &sender, addressee.echo);
            self.take_confirmation(&sender, addressee);
            self.settle_stop(from, &sender, addressee);
        }
        self.doubt_span(sender.span_in_doubt);
        self.handle_body((from, &sender), body, echo.unwrap_or(0), arrived_at);
        self.tend_stamps();
        self.hear_clock((from, &sender), time, echo.unwrap_or(0));
        self.offer_log_to(rank, &sender, verdict);
    }

    fn handle_body(
        &mut self,
        (from, sender): (usize, &Standing),
        body: Body,
        echo: u64,
        arrived_at: Time,
    ) {
        match body {
            Body::Hello => {}
            // These pass only where one of the two has been overruled.
            Body::JoinRequest { .. } | Body::IsPrefix { .. } => {}
            Body::EntriesRequest { .. } | Body::Entries(_) => {}
            Body::Raft(message) => {
                let latest_date = self.send_times.latest_date(echo);
                self.handle_raft(from, message, sender, arrived_at, latest_date)
            }
            Body::RecoveryVoteRequest { is_forced: false, .. } if self.doubts_roster() => {}
            Body::RecoveryVoteRequest { is_forced: true, .. } if self.declines_renewal(from) => {}
            Body::RecoveryVoteRequest { term, log_end, formers, .. } => {
                self.handle_recovery_vote_request(from, term, log_end, formers)
            }
            Body::RecoveryVote { .. }
                if self.recovery_election.forced_quorum.is_some()
                    && self.declines_renewal(from) => {}
            Body::RecoveryVote { term } => self.handle_recovery_vote(from, term),
            Body::Usage(report) => self.handle_usage(from, &report),
            Body::TurnedAway => self.handle_turned_away(from),
            Body::TransferLost(transfer) => self.handle_transfer_lost(from, transfer),
            Body::Chunk(chunk) => self.handle_chunk(from, sender, chunk),
            Body::ChunkTaken { transfer, next, wants } => {
                self.handle_chunk_taken(from, transfer, next, wants)
            }
        }
    }

    /// Returns whether the sender is taken for the rank's living incarnation. Of two, that is the
    /// one that has heard from us last. The other is a life that is over, or runs on a former
    /// machine, at an address that we no longer send to.
    fn note_standing(&mut self, from: usize, standing: Standing, echo: u64) -> bool {
        let known = &self.peers[from];
        if known.incarnation() != Some(standing.incarnation) {
            if known.present(self.now).is_some() && echo < known.echo {
                return false;
            }
            self.forget(from);
            self.peers[from].sent_before = self.envelopes_sent;
        }
        let peer = &mut self.peers[from];
        if let Some(sent_at) = self.send_times.sent_at(echo).filter(|_| echo > peer.echo) {
            peer.trips.note(self.now.saturating_sub(sent_at));
        }
        (peer.heard_at, peer.is_silent, peer.echo) = (self.now, false, peer.echo.max(echo));
        if peer.standing.is_none_or(|known| known.number < standing.number) {
            peer.standing = Some(standing);
        }
        true
    }

    /// Forgets what a peer's last incarnation acknowledged: the next may not have it.
    pub(super) fn forget(&mut self, rank: usize) {
        self.peers[rank] = Peer::default();
        let next_index = self.log_end().index + 1;
        self.node.raft.msgs.retain(|message| message.to != raft_id(rank));
        if self.node.raft.lead_transferee == Some(raft_id(rank)) {
            self.node.raft.abort_leader_transfer();
        }
        let progress = self.progress_of(rank);
        progress.become_probe();
        (progress.matched, progress.next_idx, progress.recent_active) = (0, next_index, false);
    }

    fn handle_raft(
        &mut self,
        from: usize,
        message: RaftMessage,
        sender: &Standing,
        arrived_at: Time,
        latest_date: Time,
    ) {
        let (kind, term) = (message.kind, message.term);
        let idle = message.is_idle_heartbeat(sender.log_end.index);
        if !self.heeds((kind, term), from, sender) {
            return;
        }
        if kind == Kind::PreVote && self.overtakes_rival(term, sender.log_end) {
            return;
        }
        let committed_before = self.node.raft.raft_log.committed;
        let ballot_before = (self.term(), self.node.raft.vote);
        let continues = (message.before(), message.hash);
        let mut message = message.into_library(raft_id(from), raft_id(self.settings.rank));
        match kind {
            Kind::TimeoutNow => self.look_for_move(),
            // A learner cannot lead, so a longer log here must not hold up the election. Whatever
            // it has helped to save is with the leaver too, who does compare.
            Kind::PreVote | Kind::Vote if self.is_learner() => message.log_term = u64::MAX,
            _ => {}
        }
        if kind == Kind::Append
            && term >= self.term()
            && !self.check_append((from, sender), continues, &message.entries)
        {
            return;
        }
        if kind == Kind::Append && !self.life.holds_admission() {
            self.step_doubting_tail(message, continues.1);
        } else {
            // Its errors only say that a message was of no use.
            let _ = self.node.step(message);
        }
        if term != self.term() {
            return;
        }
        match kind {
            Kind::Heartbeat | Kind::Append if !self.leads() => {
                self.hear_leader(sender.commit, arrived_at.min(latest_date));
                // A restart would load all that is named here, though memory had no room for it.
                let is_held = |&index: &u64| self.node.store().offset_after(index).is_some();
                self.promises.log_kept_after = sender.handing.log_kept_after.filter(is_held);
                if kind == Kind::Append {
                    self.drop_needless_acknowledgement(from, committed_before);
                }
                if idle && !self.owes_idle_answer() {
                    self.node
                        .raft
                        .msgs
                        .pop_if(|last| last.msg_type == MessageType::MsgHeartbeatResponse);
                }
            }
            Kind::AppendResponse | Kind::HeartbeatResponse if self.leads() => {
                let peer = &mut self.peers[from];
                (peer.followed_at, peer.answer_arrived_at) = (Some(self.now), arrived_at);
                // An answer that waited for a flush has an older echo than those that passed it.
                peer.answers_hold_until = peer.answers_hold_until.max(latest_date);
                // A reordered rejection can pull this below what is matched (raft-rs 557, fixed
                // after 0.7.0).
                let progress = self.progress_of(from);
                progress.next_idx = progress.next_idx.max(progress.matched + 1);
            }
            // Or two candidates that keep asking each other would wait for ever.
            Kind::Vote if ballot_before == (term, self.node.raft.vote) => {}
            Kind::Vote if self.node.raft.vote == raft_id(from) => {
                let peer = &mut self.peers[from];
                peer.may_have_won_until = self.now + 3 * peer.distance();
                self.postpone_election();
            }
            Kind::Vote | Kind::TimeoutNow => self.postpone_election(),
            _ => {}
        }
    }

    fn heeds(&self, (kind, term): (Kind, u64), from: usize, sender: &Standing) -> bool {
        let believed = match kind {
            Kind::Heartbeat => true,
            Kind::Append => self.can_queue_flushes(),
            Kind::AppendResponse | Kind::HeartbeatResponse => self.feeds(from),
            // The asker may not know how far away the last candidate is.
            Kind::PreVote if self.peers.iter().any(|it| self.now < it.may_have_won_until) => false,
            Kind::PreVote => self.may_vote() && !self.is_loyal(),
            Kind::Vote if self.may_have_led(term) => false,
            // The library would take a newcomer for its leaver, and repeat a vote for that one.
            Kind::Vote => self.may_vote() && (!sender.stands_in || term > self.term()),
            Kind::PreVoteResponse | Kind::VoteResponse if self.lacks_warrant() => false,
            Kind::PreVoteResponse => self.may_take_vote_of(from),
            Kind::VoteResponse => self.may_take_vote_of(from) && !self.may_have_led(term),
            Kind::TimeoutNow => self.may_campaign(),
        };
        // To the library, term 0 marks a message from itself.
        believed
            && term > 0
            && !self.is_waking()
            && self.may_support(sender.log_end.max(self.log_end()))
    }

    fn may_vote(&self) -> bool {
        self.life.trusted || self.stands_in()
    }

    /// An append that only brings news of a commit follows every write, and the library would
    /// repeat its last answer. Should that have been lost, the leader asks again, with no such
    /// news.
    fn drop_needless_acknowledgement(&mut self, leader: usize, committed_before: u64) {
        let raft = &mut self.node.raft;
        let is_acknowledgement =
            |answer: &&Message| answer.msg_type == MessageType::MsgAppendResponse && !answer.reject;
        let Some(answer) = raft.msgs.last().filter(is_acknowledgement) else { return };
        let acknowledged = LogEnd { term: raft.term, index: answer.index };
        let is_repeat = self.peers[leader].acknowledged.replace(acknowledged) == Some(acknowledged);
        if is_repeat && raft.raft_log.committed > committed_before {
            raft.msgs.pop();
        }
    }

    /// Whether an envelope only tells of a commit, as an append among the next outputs does too.
    pub(crate) fn is_about_to_repeat(&self, to: Member, envelope: &Envelope) -> bool {
        let repeats = |output: &Output| match output {
            Output::Send(member, next) => *member == to && next.is_append(),
            _ => false,
        };
        if let Some(ack) = envelope.acknowledged() && crate::knob!("ACKS", 1) > 0 {
            return self.outputs.iter().any(|it| matches!(it, Output::Send(member, next) if *member == to && next.acknowledged() >= Some(ack)));
        }
        envelope.can_wait() && (self.outputs.iter().any(repeats) || crate::knob!("NOTICE", 1) > 0 && self.rounds.has_line())
    }

    /// Turns one of the library's messages into a letter, unless it must not or need not be sent.
    pub(super) fn letter_from_library(&mut self, mut message: Message) -> Option<Letter> {
        let to = message.to as usize - 1;
        let as_leader =
            [MessageType::MsgAppend, MessageType::MsgHeartbeat, MessageType::MsgSnapshot];
        if as_leader.contains(&message.msg_type) && !self.feeds(to) {
            return None;
        }
        let is_log = [MessageType::MsgAppend, MessageType::MsgSnapshot].contains(&message.msg_type);
        let is_full = self.peers[to].standing.as_ref().is_some_and(|it| !self.may_send_log_to(it));
        if is_log && (is_full || !self.is_offered(to, &message)) {
            return None;
        }
        if message.msg_type == MessageType::MsgSnapshot {
            self.peers[to].is_snapshot_due = true;
        }
        if to == LEARNER && self.is_joint() {
            self.hold_back_from_newcomer(&mut message);
        }
        let mut message = RaftMessage::from_library(message)?;
        if message.kind == Kind::Append {
            message.hash = self.hash_of(message.before());
        }
        Some(self.letter(to, Body::Raft(message)))
    }

    pub(super) fn letter(&self, to: usize, body: Body) -> Letter {
        let Peer { verdict, is_vouched_for, .. } = self.peers[to];
        let address = |it: Standing| Addressee {
            incarnation: it.incarnation,
            echo: it.number,
            verdict,
            is_vouched_for,
            last_start: self.last_sure_start(to).filter(|&last| last != it.incarnation.start_id),
        };
        Letter { to, addressee: self.peers[to].standing.map(address), body }
    }

    pub(super) fn send(&mut self, to: usize, body: Body) {
        self.post(self.letter(to, body));
    }

    /// Sends at once. A vote or an acknowledgement must go through [`Replica::post`].
    pub(super) fn post_to(&mut self, to: Member, addressee: Option<Addressee>, body: Body) {
        if self.unsaved_identities == 0 {
            self.envelopes_sent += 1;
            self.send_times.note(self.envelopes_sent, self.now);
            let (time, stamps) = (self.clock_reading_for(&body), self.stamp_news_for(to));
            let envelope = Envelope { sender: self.standing(), addressee, body, time, stamps };
            self.outputs.push_back(Output::Send(to, envelope));
        }
    }

    /// While all is well, heartbeats and their answers say everything, and two followers say
    /// nothing to each other.
    pub(super) fn greet_peers(&mut self) {
        let unsettled = !self.life.trusted || !self.is_led_within(LOYALTY);
        for rank in self.peer_ranks() {
            let suspect =
                self.peers[rank].present(self.now).is_some_and(|standing| !standing.trusted);
            let unheard = self.leads() && !self.counts(rank);
            if self.awaits_word_of(rank) || self.wants_warrant_of(rank) {
                // A greeting that names nobody is always answered.
                self.post_to(self.roster().members[rank], None, Body::Hello);
            }
            if std::mem::take(&mut self.peers[rank].needs_greeting)
                || unsettled
                || suspect
                || unheard
                || self.is_unknown_to(rank)
            {
                self.send(rank, Body::Hello);
            }
        }
        // Leaver and newcomer share a rank, and only the one that the roster lacks knows whom to
        // greet. The leaver does so because the newcomer may need its last entries.
        let has_left = self.roster().rules_out(self.settings.member);
        if has_left || self.is_learner() && self.peers[LEARNER].standing.is_none() {
            self.post_to(self.roster().members[self.settings.rank], None, Body::Hello);
        } else if self.is_learner()
            || self.open_invitation().is_some() && !self.leads()
            || self.peers[LEARNER].present(self.now).is_some_and(|it| !it.confirmed)
        {
            self.send(LEARNER, Body::Hello);
        }
    }

    pub(super) fn standing(&self) -> Standing {
        Standing {
            member: self.settings.member,
            roster: self.roster(),
            incarnation: self.life.incarnation,
            number: self.envelopes_sent,
            epoch: self.promises.epoch,
            founding: self.founding(),
            undated_epoch: self.promises.undated_epoch,
            trusted: self.life.trusted,
            stands_in: self.stands_in(),
            is_joint: self.is_joint(),
            awaited_newcomer: self.awaited_newcomer(),
            confirmed: self.is_confirmation_flushed() && self.is_in_current_epoch(),
            only_peer: self.promises.only_peer,
            starts: (!self.is_past_leases()).then_some(self.promises.starts),
            last_starts: self.last_starts(),
            led: self.is_led_within(PRESENCE),
            spurns: std::array::from_fn(|rank| self.spurns(rank)),
            lacks_admission: !self.is_following() && self.lacks_admission(),
            doubts_roster: self.doubts_roster(),
            disk: self.promises.disk,
            room: self.own_room(),
            space: self.space(),
            stopping: self.stopping,
            is_better_led_elsewhere: self.is_server_catching_up
                || self.was_disk_slow()
                || self.abstains(),
            term: self.term(),
            log_end: self.log_end(),
            commit: self.node.raft.raft_log.committed,
            applied: self.state.summary.index,
            tip: self.tip(),
            span_in_doubt: self.span_in_doubt(),
            replaced_at: self.state.summary.admitted.replaced_at,
            marks: self.promises.marks,
            lacked_record: self.lacked_record(),
            formers: self.formers(),
            handing: self.handing(),
        }
    }

    /// Only a replica that leads or could campaign has a say.
    fn spurns(&self, rank: usize) -> bool {
        let has_say = self.life.trusted && !self.is_following();
        let needs_both = self.is_leaving(self.settings.rank) && !self.has_stand_in();
        let are_both_short = |it: Standing| {
            self.is_past_leases() && !self.may_support(it.log_end.max(self.log_end()))
        };
        let is_of_no_use = |it| needs_both || !self.counts(rank) || are_both_short(it);
        has_say && self.peers[rank].standing.is_some_and(is_of_no_use)
    }

    pub(super) fn progress_of(&mut self, rank: usize) -> &mut raft::Progress {
        self.node.raft.mut_prs().get_mut(raft_id(rank)).expect("a shard's ranks never change")
    }

    pub(super) fn is_replicating_to(&mut self, rank: usize) -> bool {
        self.progress_of(rank).state == ProgressState::Replicate
    }
}
