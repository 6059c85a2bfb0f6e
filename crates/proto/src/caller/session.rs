//! What a caller remembers of each server.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::Rng;
use rustc_hash::FxHashMap;
use slab::Slab;

use super::burst::Burst;
use super::congestion::PathDelay;
use super::fence::Fence;
use super::path_mtu::PathMtu;
use super::unasked::Credit;
use super::{Origin, Route};
use crate::credit::Probation;
use crate::support::{Rota, Seen, Timers, Window};
use crate::tuning::{
    GONE_AFTER, PING_EVERY, RETRANSMISSION_MARGIN, ROUND_TRIP_SAMPLES, SPEAK_EVERY,
};
use crate::wire::{Header, Incarnation, Report, caller_incarnation};
use crate::{Callees, Settings, Time};

/// Shorter than a server keeps an idle session.
const IDLE_MAX: Duration = Duration::from_secs(30);

/// A server keeps no more records than this for one caller.
const CANCELS_MAX: usize = 1 << 15;

/// The servers' incarnations that a lane remembers after their sessions: 64 KiB of them.
const SPENT_MAX: usize = 1 << 12;

/// Gives the [`Callees`] of a service, by its hash. Equal sets must be at one address.
pub type FindCallees = Arc<dyn Fn(u32) -> Option<&'static Callees> + Send + Sync>;

/// What passes between this lane and one incarnation of one server.
pub(super) struct Session {
    /// The header of the next datagram. Its server is zero until the first answer names one.
    pub(super) header: Header,
    /// Its server's address, and our own if that is not left to the kernel.
    pub(super) path: (SocketAddr, Option<IpAddr>),
    pub(super) route: Arc<Route>,
    pub(super) origin: Arc<Origin>,
    /// By their first attempts.
    pub(super) batches: Window,
    /// The one that calls may still join.
    pub(super) unsent_batch: Option<usize>,
    pub(super) burst: Burst,
    /// Those that are in no batch.
    pub(super) attempts: Window,
    pub(super) next_attempt: u64,
    /// Whether it goes to the lane beside the usual one, for reads that found that stalled.
    pub(super) is_detour: bool,
    /// `None` under a shared secret.
    pub(super) callees: Option<&'static Callees>,
    /// Word that a datagram before this one met a stalled lane is no news.
    pub(super) stalled_before: u64,
    /// Attempts with something to send.
    pub(super) sending: VecDeque<u64>,
    pub(super) cancels: Vec<u64>,
    pub(super) owes_ping: bool,
    /// Whether it must tell its server that it is still there, if only by its floor.
    pub(super) owes_word: bool,
    /// Whether its timer is set for that.
    has_long_attempts: bool,
    pub(super) heard_at: Time,
    /// Whether its server has said that it is about to stop.
    pub(super) is_leaving: bool,
    /// When an attempt was last found to have stayed overdue.
    overdue_at: Time,
    /// The highest attempt that the server has said anything about, or may have.
    pub(super) newest_heard: u64,
    pub(super) credit: Credit,
    /// Those of its attempts that wait for credit.
    pub(super) throttled: Window,
    /// Those whose probes do.
    pub(super) unprobed: Window,
    pub(super) seen: Seen,
    /// How many datagrams its server has said that it missed.
    pub(super) lost_on_the_way_out: u32,
    pub(super) delay: PathDelay,
    pub(super) mtu: PathMtu,
    /// `None` until it has been measured.
    round_trip: Option<Duration>,
    /// The echo that it was last measured by.
    last_echo: Option<u16>,
    pub(super) probation: Probation,
    /// When a response that held no credit was last granted.
    pub(super) granted_at: Time,
    /// When a response was first granted since its server was last heard from.
    pub(super) unanswered_grant_at: Time,
    /// Those of its attempts whose responses get no grant until it is.
    pub(super) parked: Window,
    pub(super) fence: Fence,
    /// Those of its attempts whose responses are overdue, and may only be slow.
    pub(super) fenced: Window,
}

impl Session {
    pub(super) fn is_bound(&self) -> bool {
        self.header.server != 0
    }

    /// From when it does not know which incarnation has its address. A write that has started since
    /// then waits for the answer to a ping, since it would be in doubt if it named an earlier one.
    pub(super) fn unsure_from(&self) -> Time {
        match (self.is_bound(), self.is_leaving) {
            (false, _) => Time::ZERO,
            (true, true) => self.heard_at + PING_EVERY,
            (true, false) => Time::NEVER,
        }
    }

    /// Whether its address may have passed to another workload. That one could not open its
    /// datagrams, and so would never send a `Reset`.
    pub(super) fn may_have_lost_its_key(&self, now: Time, settings: &Settings) -> bool {
        // One that is draining counts as silent too, and may be at work on a long write.
        settings.marks.is_some()
            && self.is_bound()
            && self.route.is_silent()
            && self.route.silent_for(now) > GONE_AFTER
            && (self.is_idle() || self.overdue_at > self.heard_at)
    }

    pub(super) fn has_something_to_say(&self) -> bool {
        self.unsent_batch.is_some()
            || self.owes_ping
            || self.owes_word
            || !self.sending.is_empty()
            || !self.cancels.is_empty()
    }

    fn is_idle(&self) -> bool {
        self.attempts.len() + self.batches.len() == 0
    }

    /// It has finished with every attempt before this one.
    pub(super) fn floor(&self) -> u64 {
        let oldest = |window: &Window| window.oldest().map_or(self.next_attempt, |(it, _)| it);
        oldest(&self.attempts).min(oldest(&self.batches))
    }

    /// The datagrams that are known to have been lost, either way, modulo 2³².
    pub(super) fn lost(&self) -> u32 {
        self.lost_on_the_way_out.wrapping_add(self.seen.lost())
    }

    /// An attempt has stayed overdue. Its path may be small.
    pub(super) fn note_stall(&mut self, now: Time) {
        self.mtu.note_stall(now, self.heard_at);
        self.overdue_at = now;
    }

    pub(super) fn cancel(&mut self, attempt: u64) {
        if self.cancels.len() < CANCELS_MAX {
            self.cancels.push(attempt);
        }
    }

    /// Lets the server free an attempt that is closed, with the next send. The floor does that for
    /// nothing, unless an older attempt holds it down.
    pub(super) fn acknowledge(&mut self, attempt: u64) {
        if self.floor() <= attempt {
            self.cancel(attempt);
        }
    }
}

/// All of a lane's, by slab key.
#[derive(Default)]
pub(super) struct Sessions {
    slab: Slab<Session>,
    /// By the route's address in memory, which the session's `Arc` keeps unique.
    key_of_route: FxHashMap<(usize, usize), usize>,
    pub(super) find_callees: Option<FindCallees>,
    /// By its own, and by its server's too once its headers are short.
    key_of_incarnation: FxHashMap<Incarnation, usize>,
    /// Those under which closed sessions sent short headers, the latest last.
    spent: VecDeque<Incarnation>,
    expiries: Timers,
    /// The mean over all sessions, which stands in for those that have not been measured.
    round_trip: Option<Duration>,
    /// Sessions with something to send, served in turn.
    pub(super) ready: Rota,
}

impl Sessions {
    pub(super) fn find(&self, caller: Incarnation) -> Option<usize> {
        self.key_of_incarnation.get(&caller).copied()
    }

    /// Ties a session to an incarnation of its server. A broken server could name two alike, and
    /// the second then keeps the long header, whose nonces rest on our own incarnation.
    pub(super) fn bind(&mut self, key: usize, server: Incarnation) {
        let header = &mut self.slab[key].header;
        header.server = server;
        header.is_short =
            !self.key_of_incarnation.contains_key(&server) && !self.spent.contains(&server);
        self.key_of_incarnation.entry(server).or_insert(key);
    }

    pub(super) fn of_route(&self, route: &Arc<Route>, service: u32) -> Option<usize> {
        self.key_of_route.get(&name_of(route, false, self.callees_of(service))).copied()
    }

    #[inline]
    pub(super) fn callees_of(&self, service: u32) -> Option<&'static Callees> {
        self.find_callees.as_ref().and_then(|find| find(service))
    }

    /// The time from a send until its answer is read, less what the server held the call for.
    pub(super) fn round_trip(&self, key: usize) -> Duration {
        self[key].round_trip.or(self.round_trip).unwrap_or_default()
    }

    pub(super) fn has_measured(&self) -> bool {
        self.round_trip.is_some()
    }

    /// The answers of a batch have one echo, which counts once. Returns the sample, if it counts.
    pub(super) fn measure(&mut self, now: Time, key: usize, report: Report) -> Option<Duration> {
        if report == Report::NONE || self[key].last_echo.replace(report.echo) == Some(report.echo) {
            return None;
        }
        let sample = now.since_stamp(report.echo);
        // A stall at either end makes one long sample, and says nothing of the path. So the mean
        // falls faster than it rises, and a sample counts for no more than a doubling.
        let blend = |mean: Duration| match sample < mean {
            true => (mean + sample) / 2,
            false => mean + (sample - mean).min(mean + RETRANSMISSION_MARGIN) / ROUND_TRIP_SAMPLES,
        };
        let all = *self.round_trip.insert(self.round_trip.map_or(sample.min(PING_EVERY), blend));
        self[key].round_trip = Some(blend(self[key].round_trip.unwrap_or(all)));
        Some(sample)
    }

    pub(super) fn find_or_open(
        &mut self,
        now: Time,
        (route, is_detour, service): (&Arc<Route>, bool, u32),
        (origin, reply_lane): (&Arc<Origin>, u8),
        settings: &Settings,
        random: &mut impl Rng,
    ) -> usize {
        let callees = self.callees_of(service);
        *self.key_of_route.entry(name_of(route, is_detour, callees)).or_insert_with(|| {
            // Sessions from different lanes arrive on different lanes.
            let lane = route.server_lane.wrapping_add(reply_lane) ^ u8::from(is_detour);
            let mut header =
                Header::first(caller_incarnation(settings.marks, random), lane, reply_lane);
            header.version = settings.versions.nearest_to(route.version.load(Relaxed));
            let known_bytes = route.datagram_bytes.load(Relaxed);
            let key = self.slab.insert(Session {
                header,
                route: Arc::clone(route),
                path: (route.address, origin.source),
                origin: Arc::clone(origin),
                batches: Window::default(),
                unsent_batch: None,
                burst: Burst::default(),
                attempts: Window::default(),
                next_attempt: 0,
                is_detour,
                callees,
                stalled_before: 0,
                sending: VecDeque::new(),
                cancels: Vec::new(),
                owes_ping: false,
                owes_word: false,
                has_long_attempts: false,
                heard_at: Time::ZERO,
                is_leaving: false,
                overdue_at: Time::ZERO,
                newest_heard: 0,
                credit: Credit::default(),
                throttled: Window::default(),
                unprobed: Window::default(),
                seen: Seen::default(),
                lost_on_the_way_out: 0,
                delay: PathDelay::default(),
                mtu: PathMtu::new(now, known_bytes, settings.datagram_bytes(route.address)),
                round_trip: None,
                last_echo: None,
                probation: Probation::default(),
                granted_at: Time::ZERO,
                unanswered_grant_at: Time::NEVER,
                parked: Window::default(),
                fence: Fence::default(),
                fenced: Window::default(),
            });
            self.key_of_incarnation.insert(header.caller, key);
            self.expiries.set(key, now + IDLE_MAX);
            key
        })
    }

    /// Ends a session that has no attempts. Nothing that is sent to it later is believed.
    pub(super) fn close(&mut self, key: usize) {
        let session = self.slab.remove(key);
        assert!(session.is_idle());
        self.key_of_route.remove(&name_of(&session.route, session.is_detour, session.callees));
        self.key_of_incarnation.remove(&session.header.caller);
        if session.header.is_short {
            self.key_of_incarnation.remove(&session.header.server);
            if self.spent.len() == SPENT_MAX {
                self.spent.pop_front();
            }
            self.spent.push_back(session.header.server);
        }
        self.expiries.cancel(key);
        self.ready.leave(key);
    }

    /// Says that the session has an attempt that may stay open for `time`.
    pub(super) fn keep_alive(&mut self, now: Time, key: usize, time: Duration) {
        if time > SPEAK_EVERY && !std::mem::replace(&mut self[key].has_long_attempts, true) {
            self.expiries.set(key, now + SPEAK_EVERY);
        }
    }

    pub(super) fn owe_words(&mut self) {
        for (key, session) in self.slab.iter_mut().filter(|(_, it)| it.is_bound()) {
            session.owes_word = true;
            self.ready.join(key);
        }
    }

    pub(super) fn due_at(&self) -> Time {
        if self.ready.is_empty() { self.expiries.next() } else { Time::ZERO }
    }

    pub(super) fn expire(&mut self, now: Time) {
        while let Some(key) = self.expiries.pop_due(now) {
            let session = &mut self.slab[key];
            session.has_long_attempts &= !session.is_idle();
            if session.has_long_attempts {
                session.owes_word = true;
                self.ready.join(key);
                self.expiries.set(key, now + SPEAK_EVERY);
            } else if session.is_idle() && session.heard_at + IDLE_MAX <= now {
                self.close(key);
            } else {
                self.expiries.set(key, now + IDLE_MAX);
            }
        }
    }
}

/// A route is aligned, so its address has a bit to spare.
fn name_of(route: &Arc<Route>, is_detour: bool, callees: Option<&Callees>) -> (usize, usize) {
    let callees = callees.map_or(0, |it| std::ptr::from_ref(it).addr());
    (Arc::as_ptr(route).addr() | usize::from(is_detour), callees)
}

impl Index<usize> for Sessions {
    type Output = Session;

    fn index(&self, key: usize) -> &Session {
        &self.slab[key]
    }
}

impl IndexMut<usize> for Sessions {
    fn index_mut(&mut self, key: usize) -> &mut Session {
        &mut self.slab[key]
    }
}
