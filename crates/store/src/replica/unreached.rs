//! Moving the lead away from a replica that its peers hear and its clients do not.
//!
//! Those clients ask the followers, which can only name the leader. So a follower tells the leader
//! when it has turned a write away, and one that keeps hearing that and gets no write itself hands
//! over to that follower. Nothing shows when the clients could reach it again, so the lead returns
//! after a wait, which doubles each time that this was in vain.

use std::time::Duration;

use super::Replica;
use super::message::Body;
use super::settings::BEAT;
use crate::Time;

/// A client that is merely redirected reaches the leader long before there are so many reports,
/// over so long a time.
const REPORTS_MIN: u32 = 3;
const UNREACHED_MIN: Duration = Duration::from_millis(500);
const ABSTENTION_MIN: Duration = Duration::from_secs(30);
const ABSTENTION_MAX: Duration = Duration::from_secs(960);

/// What a replica knows of writes that miss the leader.
#[derive(Default)]
pub(super) struct Unreached {
    /// As follower, it has turned one away since its last beat.
    has_turned_away: bool,
    /// When it last got a write.
    reached_at: Time,
    /// As leader, the reports of that since then.
    reports: Option<Reports>,
    /// When it last gave up the lead for this, and for how long.
    abstention: Option<(Time, Duration)>,
}

#[derive(Clone, Copy)]
struct Reports {
    term: u64,
    count: u32,
    first_at: Time,
    /// When the last came, and from which rank.
    last: (Time, usize),
}

impl Replica {
    /// Notes that an attempt at a write has reached it.
    pub(super) fn note_writer(&mut self) {
        let has_turned_away = self.is_following();
        self.unreached =
            Unreached { has_turned_away, reached_at: self.now, ..Unreached::default() };
    }

    /// A follower's work at each beat.
    pub(super) fn report_writers(&mut self) {
        if std::mem::take(&mut self.unreached.has_turned_away)
            && self.has_format_13()
            && let Some(leader) = self.leader()
        {
            self.send(leader, Body::TurnedAway);
        }
    }

    pub(super) fn handle_turned_away(&mut self, from: usize) {
        // A report waits for a beat, so it may be of a writer that has come here since.
        if self.now < self.unreached.reached_at + 2 * BEAT {
            return;
        }
        let (term, last) = (self.term(), (self.now, from));
        let known = self.unreached.reports.filter(|it| it.term == term);
        let (count, first_at) = known.map_or((0, self.now), |it| (it.count, it.first_at));
        let reports = Reports { term, count: count.saturating_add(1), first_at, last };
        self.unreached.reports = self.leads().then_some(reports);
    }

    /// As leader, whether clients reach this follower, and not this replica.
    pub(super) fn is_only_reached_at(&self, rank: usize) -> bool {
        self.unreached.reports.is_some_and(|Reports { term, count, first_at, last: (at, from) }| {
            (term, from) == (self.term(), rank)
                && count >= REPORTS_MIN
                && first_at + UNREACHED_MIN <= at
        })
    }

    /// Comes as it hands over for that reason.
    pub(super) fn abstain(&mut self) {
        let doubled = |(_, last): (Time, Duration)| ABSTENTION_MAX.min(2 * last);
        // A handover that is tried again is the same one.
        if !self.abstains() {
            let length = self.unreached.abstention.map_or(ABSTENTION_MIN, doubled);
            self.unreached.abstention = Some((self.now, length));
        }
    }

    /// Whether the lead should stay away from it.
    pub(super) fn abstains(&self) -> bool {
        self.unreached.abstention.is_some_and(|(since, length)| self.now < since + length)
    }
}
