//! Congestion control, for a full link between two hosts, such as a rack's uplink.
//!
//! Two hosts of a large fleet exchange a few calls every few milliseconds, and an uplink's buffer
//! fills in less. So each session only measures its [`path`], and an origin pools what they find in
//! one [`control`] loop. That sets a cutoff, so the callers that share a link give up the same
//! pages. It holds only for calls whose near replicas are all behind a queue.
//!
//! `journal/congestion-control.md` has the measurements.

mod control;
mod path;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

pub(super) use self::control::Control;
use self::control::Signs;
pub(super) use self::path::PathDelay;
use super::session::Session;
use super::{Call, Caller, Route};
use crate::class::FLOORS;
use crate::credit::cutoff_at;
use crate::tuning::{
    LEVEL_SLACK, LOAD_MEMORY, NEWS_MEMORY, RETEST_CUTOFF, SAMPLE_EVERY, STANDING_FOR,
};
use crate::wire::Report;
use crate::{PageClass, Time};

/// A lane tells its origin of this many datagrams at once, or of those of [`SAMPLE_EVERY`].
const LUMP_DATAGRAMS: u16 = 16;

/// No one gap counts for more datagrams.
const GAP_MAX: i32 = 8;

/// What a lane has seen of the network, and has not told its origin yet.
#[derive(Default)]
pub(super) struct Watch {
    signs: Signs,
    tell_at: Time,
    /// The server of the latest loss.
    loser: Option<SocketAddr>,
    mtu_check_at: Time,
}

impl Watch {
    /// Whether a loss may start a search for the path's MTU. A full network loses datagrams of
    /// every session at once, and their large probes would help to keep it full.
    pub(super) fn may_check_mtu(&mut self, now: Time, session: &Session) -> bool {
        if !session.origin.congestion.is_steering(now) {
            return true;
        }
        let is_due = now >= self.mtu_check_at;
        if is_due {
            self.mtu_check_at = now + LOAD_MEMORY;
        }
        is_due
    }
}

impl Session {
    /// Whether what it is about to hear of losses is of a stall or a partition, and not of a queue.
    pub(super) fn was_absent(&self, now: Time) -> bool {
        self.route.is_silent() && self.route.silent_for(now) > STANDING_FOR
    }
}

impl Call {
    /// Whether all the replicas that could have its first attempt are. The far ones are seldom
    /// measured, so they count only if the near ones are away.
    fn is_behind_queues(&self, now: Time) -> bool {
        let are_all = |routes: &[Arc<Route>]| {
            let mut present = routes.iter().filter(|it| !it.is_away(now)).peekable();
            present.peek()?;
            Some(present.all(|route| route.is_behind_a_queue(now)))
        };
        are_all(self.replicas.near_routes()).or_else(|| are_all(&self.replicas.routes))
            == Some(true)
    }

    /// Whether a way that it could take has a queue, in a network that has lately overflowed.
    pub(super) fn meets_congestion(&self, now: Time) -> bool {
        self.replicas.origin.congestion.is_steering(now)
            && self.replicas.routes.iter().any(|it| it.is_behind_a_queue(now))
    }

    /// The lowest priority that the network has room for. It is never above all normal pages.
    fn network_floor(&self, now: Time) -> u8 {
        let shedding = self.replicas.origin.congestion.shedding(now);
        if shedding == 0.0 || !self.is_behind_queues(now) {
            return 0;
        }
        let [lowest, end] = [PageClass::Normal, PageClass::Critical].map(|it| FLOORS[it as usize]);
        cutoff_at(LEVEL_SLACK + shedding.min(4.0), lowest, end).min(RETEST_CUTOFF)
    }

    /// Whether it has time to wait for room. Such calls are often a bulk transfer's, which a wait
    /// slows down as much as is needed.
    fn is_patient(&self) -> bool {
        self.deadline - self.started_at >= NEWS_MEMORY
    }

    /// The priority under which it is refused for a full network.
    pub(super) fn network_cutoff(&self, now: Time) -> u8 {
        if self.is_patient() { 0 } else { self.network_floor(now) }
    }

    /// Whether it should wait at its host instead.
    pub(super) fn waits_for_the_network(&self, now: Time) -> bool {
        self.may_meet_a_cutoff(now) && self.is_patient() && self.priority < self.network_floor(now)
    }
}

impl<T> Caller<T> {
    /// Takes the round trip of an answer. Its server has left out its own time, and we leave out
    /// the answer's wait in our socket.
    pub(super) fn measure(&mut self, now: Time, key: usize, report: Report) {
        if let Some(sample) = self.sessions.measure(now, key, report) {
            let round_trip = sample.saturating_sub(self.backlog.wait(now));
            let Session { origin, route, .. } = &self.sessions[key];
            route.note_lateness(now, self.judge.mark(round_trip, &origin.norm));
            let (delay, signs) = (&mut self.sessions[key].delay, &mut self.watch.signs);
            let queue = delay.add(now, round_trip);
            // A sender that stalls between its clock and its send makes one long sample.
            let limit = if delay.has_queue() { Duration::MAX } else { SAMPLE_EVERY };
            signs.queues += queue.min(limit);
            signs.samples += 1;
            signs.dropped += i16::from(delay.is_bloated());
        }
    }

    /// Takes a datagram, and how many its session had lost before it, unless it has been absent.
    pub(super) fn note_datagram(&mut self, now: Time, key: usize, lost_before: Option<u32>) {
        let (session, signs) = (&self.sessions[key], &mut self.watch.signs);
        let Session { origin, route, delay, .. } = session;
        let mut lost = lost_before.map_or(0, |it| session.lost().wrapping_sub(it).cast_signed());
        // Our own socket has overflowed, so this host has stalled.
        if lost != 0 && origin.link.is_dropping(now) {
            lost = 0;
        }
        signs.datagrams += 1;
        if lost != 0 {
            let lost = lost.clamp(-GAP_MAX, GAP_MAX) as i16;
            signs.overtaken += u16::from(lost < 0);
            signs.in_runs += if lost.abs() == 1 { -lost } else { lost };
            // One path that is both longer and lossy looks the same, unless its queue has grown.
            let is_another = self.watch.loser.replace(route.address) != Some(route.address);
            let is_full = delay.queue_stands() && (delay.queue_has_grown() || is_another);
            signs.dropped += if is_full { lost } else { 0 };
        }
        if lost > 1 || delay.has_queue() && origin.congestion.is_steering(now) {
            route.note_queue(now);
        }
        if signs.datagrams >= LUMP_DATAGRAMS || now >= self.watch.tell_at {
            self.watch.tell_at = now + SAMPLE_EVERY;
            origin.congestion.step(now, std::mem::take(signs), delay.queue_max() / 2);
            if origin.congestion.is_steering(now) {
                origin.note_cutoff(now);
            }
        }
    }
}
