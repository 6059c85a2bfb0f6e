//! What a replica knows of another.

use super::admission::Incarnation;
use super::budget::Turn;
use super::catch_up::CatchUp;
use super::clock::Anchor;
use super::exchange::Letter;
use super::forks::Verdict;
use super::message::{LogEnd, Standing};
use super::outgoing::Outgoing;
use super::settings::{BEAT, FRESHNESS, PRESENCE, STALENESS_MAX};
use super::stamps::StampNews;
use crate::distance::Trips;
use crate::{ROUND_TRIP_MAX, Time};

/// Even a near peer's echo may wait for its next beat.
const NEAR_TRIP_MAX: Time = Time::from_millis(BEAT.as_millis() as u64 + 10);
/// A message that needs a grant crosses three times.
const TRIP_MAX: Time = ROUND_TRIP_MAX.saturating_mul(3);

/// Everything here is about one incarnation of the peer, and is dropped when another appears.
#[derive(Default)]
pub(super) struct Peer {
    pub(super) standing: Option<Standing>,
    pub(super) heard_at: Time,
    /// Its server has been found silent since.
    pub(super) is_silent: bool,
    /// The number of our last envelope that it is known to have had, or 0.
    pub(super) echo: u64,
    /// From the sending of each of those until its echo came.
    pub(super) trips: Trips,
    /// How many envelopes we had sent when it appeared, or when we last won or lost the lead.
    pub(super) sent_before: u64,
    /// What we make of its log, and what it makes of ours.
    pub(super) verdict: Verdict,
    pub(super) its_verdict: Verdict,
    /// Log time, as it last told it.
    pub(super) estimate: Option<Anchor>,
    /// We can have missed no life of its rank before this one; see `confirmation`.
    pub(super) is_vouched_for: bool,
    /// It does not know our incarnation yet, or waits for our word.
    pub(super) needs_greeting: bool,
    /// When it last answered us as its leader.
    pub(super) followed_at: Option<Time>,
    /// When that answer reached this machine, which may be long before it was read.
    pub(super) answer_arrived_at: Time,
    /// Until when its answers may be taken to show that we lead; see `echoes`.
    pub(super) answers_hold_until: Time,
    /// The last append of its that we accepted: its term, and how far our log then matched.
    pub(super) acknowledged: Option<LogEnd>,
    pub(super) stamps: StampNews,
    /// Our last request for its vote, with the term.
    pub(super) vote_request: Option<(u64, Letter)>,
    /// Until when the news may be on its way that it has won with our vote.
    pub(super) may_have_won_until: Time,
    /// The term in which we last proposed to admit it.
    pub(super) admission_term: Option<u64>,
    /// The term in which it voted for us in a recovery election.
    pub(super) recovery_vote_term: Option<u64>,
    /// The library has just asked to send it one.
    pub(super) is_snapshot_due: bool,
    pub(super) transfer: Option<Outgoing>,
    pub(super) catch_up: Option<CatchUp>,
    pub(super) turn: Turn,
    /// Where our log ended, and when, as it began its present round of catching up.
    pub(super) round: Option<(u64, Time)>,
    /// At the last beat it had just finished a short round, or is far and was prompt with the next.
    pub(super) has_caught_up: bool,
}

impl Peer {
    pub(super) fn incarnation(&self) -> Option<Incarnation> {
        self.standing.map(|standing| standing.incarnation)
    }

    /// What the quickest of its latest answers took, or zero if the usual timers allow for that.
    pub(super) fn distance(&self) -> Time {
        let least = self.trips.least();
        if least <= NEAR_TRIP_MAX { Time::ZERO } else { least.min(TRIP_MAX) }
    }

    /// Its standing, if it is not away.
    pub(super) fn present(&self, now: Time) -> Option<&Standing> {
        self.standing.as_ref().filter(|_| now <= self.heard_at + PRESENCE + self.distance())
    }

    /// Whether it is here, and has had an envelope that we sent after both of those.
    pub(super) fn has_answered(&self, now: Time) -> bool {
        self.present(now).is_some() && self.echo > self.sent_before
    }

    /// How long after the envelope that it echoed its last answer arrived, at most.
    pub(super) fn round_trip(&self) -> Time {
        (self.answer_arrived_at + STALENESS_MAX - FRESHNESS).saturating_sub(self.answers_hold_until)
    }

    pub(super) fn followed_within(&self, span: Time, now: Time) -> bool {
        self.followed_at.is_some_and(|followed_at| now <= followed_at + span + self.distance())
    }
}
