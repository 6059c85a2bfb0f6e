//! Why a replica that has just started takes no part in Raft until it is *confirmed*.
//!
//! A proof speaks only for one machine. While the replica was stopped, the shard may have gone on
//! from a copy of its disk, or an operator may have overruled it. Or the machine may have been
//! restored, proof and all, from an image, and have run since that was taken. Then perhaps only one
//! peer knows. So a start is confirmed by one of these:
//!
//! - Both peers, whatever their disks hold, since their marks come with their answers. All three
//!   may be servers that the shard has left, so one must be confirmed itself, or the host's
//!   witnesses must have answered.
//! - One peer that is confirmed itself, and *vouches* that it has missed no life of this replica.
//! - A recovery election, or the operator, who begins an epoch with it.
//!
//! It is not enough for a peer to have heard the previous life end. Both may have, and one could
//! then vouch for the next start, and the other for the restored image. So a peer vouches only if
//! the disk [lists](super::starts) the last start that it has heard, and:
//!
//! - The disk names it as the *only peer*. The other then never vouches. A replica names one if it
//!   hears no other, or is stopping.
//! - Or the disk names none, as after a crash, and it holds a *lease*: within [`LEASE`] it heard
//!   the same disk, or a third replica with current marks whose last start the disk lists too.
//!   The other peer may hold one as well, so the replica stays out of Raft for that long, or
//!   until the other has heard this start. Once it saves a write, nobody can vouch for an image.
//!
//! A start with no proof needs nobody to vouch, since its disk has to be admitted.

use std::time::Duration;

use super::Replica;
use super::admission::Incarnation;
use super::forks::Verdict;
use super::message::{Addressee, Body, LogEnd, Standing};
use super::recovery_election::Attendance;
use super::starts::{HeardStart, LastStarts, Starts};
use crate::{REPLICAS_MAX, Time};

/// A replica that crashes as a peer dies must be back in this time, and then waits as long again.
const LEASE: Duration = Duration::from_secs(2);
/// The wait is this much longer, since the other machine's clock may run slow.
const LEASE_MARGIN: Duration = Duration::from_millis(125);

/// What a replica remembers of a peer's last confirmed life, through that peer's restarts.
#[derive(Clone, Copy)]
struct Contact {
    disk_id: u64,
    /// It led or had a leader, so its marks were current.
    was_led: bool,
    last_starts: LastStarts,
    /// It still ran at this time.
    at: Time,
}

/// What this process has heard since it started.
#[derive(Clone, Copy, Default)]
pub(super) struct Confirmation {
    pub(super) is_given: bool,
    /// All that it had learned by then has been flushed.
    is_flushed: bool,
    awaits_witnesses: bool,
    pub(super) has_new_disk: bool,
    /// How many envelopes it had sent when its disk listed this start.
    pub(super) sent_before_listing: Option<u64>,
    /// Once it is confirmed: no lease that was held before then lasts beyond this.
    lease_ends_at: Time,
    /// These two are by rank, and then the learner.
    contacts: [Option<Contact>; REPLICAS_MAX + 1],
    pub(super) heard_starts: [Option<HeardStart>; REPLICAS_MAX + 1],
    /// How many envelopes it had sent when it was told to stop.
    sent_before_stop: u64,
}

impl Confirmation {
    pub(super) fn new(has_new_disk: bool) -> Self {
        Self { has_new_disk, ..Self::default() }
    }

    /// Takes the news that the disk has a new name, under which no other life can have run.
    pub(super) fn note_new_disk(&mut self) {
        self.has_new_disk = true;
    }
}

impl Replica {
    /// Tells the replica whether a server that might know of a later roster has yet to answer.
    pub fn set_witnesses_awaited(&mut self, are_awaited: bool) {
        self.confirmation.awaits_witnesses = are_awaited;
    }

    /// Takes the standing of a member that has heard of this very start, once its marks are merged.
    pub(super) fn take_confirmation(&mut self, sender: &Standing, addressee: Addressee) {
        if self.confirmation.is_given || !sender.confirmed || !self.shares_log_with(sender) {
            return;
        }
        if addressee.is_vouched_for || self.confirmation.has_new_disk {
            self.promises.outwaits_lease |= self.promises.only_peer.is_none();
            self.confirm();
        } else {
            self.confirm_by_both();
        }
    }

    /// Whether a life that it has forgotten may have led this term. Led again, the term would have
    /// two logs, and a later election could choose the wrong one. To take on its peers' term
    /// instead would hide that it has forgotten a vote.
    pub(super) fn may_have_led(&self, term: u64) -> bool {
        self.promises.missed_term.is_some_and(|it| it.0 == self.promises.epoch && term <= it.1)
    }

    fn note_earlier_term(&mut self) {
        let peers = self.peer_ranks().filter_map(|rank| self.peers[rank].standing.as_ref());
        let terms = peers.filter(|it| self.shares_log_with(it)).map(|it| it.term);
        if let Some(term) = terms.max().filter(|&it| it > self.term() && !self.may_have_led(it)) {
            self.promises.missed_term = Some((self.promises.epoch, term));
        }
    }

    fn confirm(&mut self) {
        self.note_earlier_term();
        self.confirmation.is_given = true;
        self.confirmation.lease_ends_at = self.now + LEASE + LEASE_MARGIN;
    }

    /// All three have met, or the operator has spoken, so no lease matters.
    pub(super) fn confirm_for_good(&mut self) {
        (self.confirmation.is_given, self.promises.outwaits_lease) = (true, false);
    }

    /// Whether it may vote and acknowledge, as far as the lives that it may have forgotten go.
    pub(super) fn is_past_leases(&self) -> bool {
        self.confirmation.is_given && !self.promises.outwaits_lease
    }

    pub(super) fn confirm_if_due(&mut self) {
        let may_have_moved =
            self.confirmation.awaits_witnesses && self.settings.replicas == REPLICAS_MAX;
        if !self.confirmation.is_given && !may_have_moved {
            self.confirm_by_both();
        }
        if self.promises.outwaits_lease && self.confirmation.is_given {
            let Confirmation { has_new_disk, lease_ends_at, .. } = self.confirmation;
            let is_over = has_new_disk || lease_ends_at <= self.now || self.is_heard_by_all();
            self.promises.outwaits_lease = !is_over;
        }
        self.confirmation.is_flushed = self.is_confirmation_flushed();
    }

    /// Whether it may say that it is confirmed. A peer that hears so vouches for its next start,
    /// which then has only the disk's word for what the other peer knew.
    pub(super) fn is_confirmation_flushed(&self) -> bool {
        self.confirmation.is_flushed || self.confirmation.is_given && self.are_promises_flushed()
    }

    /// Marks lag behind the log, so a peer may hold a write that a forgotten life helped to save,
    /// and not know that. The replica therefore supports no log that is behind either peer's.
    fn confirm_by_both(&mut self) {
        if self.is_heard_by_all() {
            let peers = self.peer_ranks().filter_map(|rank| self.peers[rank].standing.as_ref());
            let best = peers.filter(|it| self.shares_log_with(it)).map(|it| it.log_end).max();
            self.promises.log_end_min = self.promises.log_end_min.max(best);
            self.note_earlier_term();
            self.confirm_for_good();
        }
    }

    /// Whether it may vote for, follow, or itself lead with a log that ends here.
    pub(super) fn may_support(&self, log_end: LogEnd) -> bool {
        self.confirmation.has_new_disk
            || self.is_past_leases() && Some(log_end) >= self.promises.log_end_min
    }

    pub(super) fn tend_confirmation(&mut self) {
        if self.confirmation.is_given {
            self.save_only_peer();
        }
        if self.is_past_leases() {
            self.tend_log_end_min();
        }
    }

    /// If no peer that it may support can lead, it gives up its proof, as in a reboot. That brings
    /// on a recovery election, which needs both peers, so it keeps its vote while one is silent.
    fn tend_log_end_min(&mut self) {
        let Some(min) = self.promises.log_end_min else { return };
        let cannot_lead = |rank: usize| {
            self.peers[rank].present(self.now).is_some_and(|it| !it.trusted || it.log_end < min)
        };
        if self.may_support(self.log_end()) {
            self.promises.log_end_min = None;
        } else if self.awaited_ranks().all(cannot_lead) {
            self.rename_disk();
            self.save_identity();
        }
    }

    /// The peers that have not answered this start. An envelope that does not name it may be from
    /// before its sender learned better.
    pub(super) fn unanswered_ranks(&self) -> impl Iterator<Item = usize> {
        // One that died just after this start may have answered too early to count.
        let has_left =
            |rank: usize| self.peers[rank].present(self.now).is_none() && !self.is_heard_by_all();
        self.awaited_ranks().filter(move |&rank| self.peers[rank].echo == 0 || has_left(rank))
    }

    /// A newcomer that has restarted needs the answers of both replicas that stay, and the shard
    /// may need its vote. So one that knows nothing of its move, as on an old disk, still answers.
    pub(super) fn answer_unknown_newcomer(&mut self, sender: &Standing) {
        if !sender.confirmed && self.is_member() && sender.member.since > self.roster().version {
            let (incarnation, echo, verdict) =
                (sender.incarnation, sender.number, Verdict::Pending);
            let (is_vouched_for, last_start) = (false, None);
            let addressee = Addressee { incarnation, echo, verdict, is_vouched_for, last_start };
            self.post_to(sender.member, Some(addressee), Body::Hello);
        }
    }

    /// Whether the only other replica that is here cannot be confirmed without the third.
    pub(super) fn is_peer_unconfirmed(&self, attendance: &Attendance) -> bool {
        let waits =
            |(rank, it): &(usize, Standing)| !it.confirmed && !self.peers[*rank].is_vouched_for;
        attendance.len() <= self.awaited_ranks().count() && attendance.iter().any(waits)
    }

    /// Takes the standing of a peer, which has had our envelope numbered `echo`.
    pub(super) fn note_contact(&mut self, rank: usize, sender: &Standing, echo: u64) {
        self.peers[rank].needs_greeting |= !sender.confirmed || sender.starts.is_some();
        if self.is_stand_in_disk(rank, sender) {
            return;
        }
        if let Some(starts) = sender.starts.filter(|it| it.has(sender.incarnation.start_id)) {
            self.peers[rank].is_vouched_for |= self.can_vouch_for(rank, sender, starts);
            self.hear_listed_start(rank, sender.incarnation.start_id);
        }
        if let Some(at) = self.send_times.sent_at(echo).filter(|_| sender.confirmed) {
            if self.hear_confirmed_start(rank, sender.incarnation.start_id, at) {
                self.peers[rank].is_vouched_for = true;
            }
            if self.confirmation.contacts[rank].is_none_or(|last| last.at < at) {
                // Until both have an entry of a new leader's term, one may hold a saved write that
                // the other lacks, and that no mark shows.
                let are_in_step = [sender.log_end.term, self.log_end().term] == [sender.term; 2];
                let was_led = sender.trusted && sender.led && are_in_step;
                let (disk_id, last_starts) = (sender.incarnation.disk_id, sender.last_starts);
                let contact = Contact { disk_id, was_led, last_starts, at };
                self.confirmation.contacts[rank] = Some(contact);
            }
        }
    }

    /// Whether the sender runs on a disk that has yet to take the place of the admitted one, as
    /// when a mount is missing. It can have saved nothing.
    fn is_stand_in_disk(&self, rank: usize, sender: &Standing) -> bool {
        let logged = &self.logged_admissions;
        let is_other = |it: Incarnation| it.disk_id != sender.incarnation.disk_id;
        !sender.trusted
            && logged.last.get(rank).is_some_and(|last| last.is_some_and(is_other))
            && !self.is_seated(rank, logged)
    }

    fn can_vouch_for(&self, rank: usize, start: &Standing, starts: Starts) -> bool {
        let gives_lease = |other: usize| {
            self.confirmation.contacts[other].is_some_and(|it| {
                let would_know = match other == rank {
                    true => it.disk_id == start.incarnation.disk_id,
                    false => it.was_led && starts.has_any(it.last_starts.get(rank)),
                };
                would_know && self.now < it.at + LEASE
            })
        };
        starts.has_any(self.last_sure_start(rank))
            && match start.only_peer {
                Some(only) => only == self.settings.member,
                None => self.peer_ranks().chain([rank]).any(gives_lease),
            }
    }

    /// Keeps on disk whether it hears only one peer. One that hears none keeps the last.
    fn save_only_peer(&mut self) {
        let here = |rank: usize| Some((rank, self.peers[rank].present(self.now)?));
        let mut heard = self.peer_ranks().filter(|&it| !self.peers[it].is_silent).filter_map(here);
        let named = self.promises.only_peer;
        self.promises.only_peer = match (heard.next(), heard.next()) {
            _ if self.stopping && named.is_some() => named,
            (None, _) => named,
            // Followers say nothing to each other, so they go by their leader.
            (Some((rank, it)), None) if self.follows(rank) && it.only_peer.is_none() => None,
            (Some((_, it)), None) => Some(it.member),
            (Some(_), Some(_)) => None,
        };
    }

    /// Tells the replica that its host is about to stop, so that another should lead.
    pub fn prepare_to_stop(&mut self) {
        if !std::mem::replace(&mut self.stopping, true) {
            self.confirmation.sent_before_stop = self.envelopes_sent;
            self.peer_ranks().for_each(|rank| self.send(rank, Body::Hello));
        }
    }

    /// A replica that is stopping names the first peer that shows itself alive, and knows this
    /// life. Its next start then rests on no clock.
    pub(super) fn settle_stop(&mut self, from: usize, sender: &Standing, addressee: Addressee) {
        if sender.stopping {
            if !self.stopping && sender.only_peer.is_none() {
                self.send(from, Body::Hello);
            }
        } else if self.stopping
            && self.promises.only_peer.is_none()
            && self.confirmation.is_given
            && addressee.is_vouched_for
            && addressee.echo > self.confirmation.sent_before_stop
        {
            self.promises.only_peer = Some(sender.member);
        }
    }
}
