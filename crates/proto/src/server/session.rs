//! What a server remembers of each caller.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::ops::{Index, IndexMut};
use std::time::Duration;

use oncue_sync::prefetch;
use rand::Rng;
use rustc_hash::FxHashMap;
use slab::Slab;

use super::gaps::Gaps;
use super::notes::PartialNotes;
use super::outbox::Outbox;
use super::path_mtu::PathMtu;
use super::peers::{Peer, Peers, is_within_share};
use super::replies::{Replied, Replies};
use super::tail::GrantedTail;
use super::turned_away::TurnedAway;
use crate::support::{Seen, Timers, Window};
use crate::tuning::GONE_AFTER;
use crate::wire::{Frame, Header, Incarnation, Mark, Marks, server_incarnation};
use crate::{Arrival, Time};

const SESSIONS_MAX: usize = 1 << 16;
const RESETS_MAX: usize = 64;

/// So many sessions are looked at for one to give up. To keep them all in order would cost every
/// datagram something.
const EVICTION_SAMPLES: usize = 64;

/// Longer than a caller keeps an idle session, so that a live caller is never surprised.
const IDLE_MAX: Duration = Duration::from_secs(90);

/// A session's queues that have grown beyond this many entries are trimmed after a while, or else
/// every session could keep the memory of its largest burst.
const ENTRIES_KEPT: usize = 64;
const TRIM_AFTER: Duration = Duration::from_secs(1);

pub(super) type Path = (SocketAddr, Option<IpAddr>);

/// What passes between this lane and one incarnation of one caller.
pub(super) struct Session {
    /// The header of the next datagram to the caller.
    pub(super) header: Header,
    /// Where its newest datagram came from.
    pub(super) path: Path,
    pub(super) requests: Window,
    /// The caller has finished with every attempt before this one.
    pub(super) floor: u64,
    /// An attempt before this one that is in neither `requests` nor `gaps` may have been here, so
    /// it never runs.
    pub(super) forgotten_before: u64,
    pub(super) gaps: Gaps,
    /// Writes that found no room. The watermark cannot tell them from writes that ran, so this lets
    /// a lost refusal be said again.
    pub(super) turned_away: TurnedAway,
    /// Attempts that found no room, and whose caller is yet to be told.
    pub(super) owed_full: TurnedAway,
    /// Likewise, those that the watermark has passed.
    pub(super) owed_forgotten: TurnedAway,
    /// Where the search for finished attempts goes on from, while there are too many.
    pub(super) swept_to: u64,
    pub(super) running: u32,
    pub(super) granted_tail: GrantedTail,
    pub(super) replied: Replied,
    /// Attempts with something to send.
    pub(super) sending: VecDeque<u64>,
    /// What is to be said of attempts that have no record.
    pub(super) words: Vec<Frame>,
    /// The stamp of a ping that is yet to be answered.
    pub(super) owes_pong: Option<u16>,
    pub(super) heard_at: Time,
    pub(super) seen: Seen,
    pub(super) mtu: PathMtu,
    pub(super) partial_notes: Option<Box<PartialNotes>>,
    pub(super) peer: usize,
    is_due_a_trim: bool,
}

impl Session {
    pub(super) fn caller(&self) -> Mark {
        Mark::of(self.header.caller)
    }

    /// Whether an attempt that has no record may have had one.
    pub(super) fn has_forgotten(&self, attempt: u64) -> bool {
        attempt < self.forgotten_before && !self.gaps.contains(attempt)
    }

    /// Whether an attempt is here for the first time. The last number is never used, so that the
    /// watermark can always pass a used one.
    pub(super) fn is_new(&self, attempt: u64) -> bool {
        (self.floor..u64::MAX).contains(&attempt)
            && !self.has_forgotten(attempt)
            && self.requests.get(attempt).is_none()
    }

    /// Makes sure that a new attempt is never taken again, although it gets no record.
    pub(super) fn close_without_record(&mut self, attempt: u64) {
        self.gaps.fill(attempt);
        self.forgotten_before = self.forgotten_before.max(attempt + 1);
    }

    /// A caller that waits for anything says so several times in this long.
    pub(super) fn is_gone(&self, now: Time) -> bool {
        now - self.heard_at >= GONE_AFTER
    }

    fn is_idle(&self) -> bool {
        self.requests.len() == 0 && self.running == 0
    }

    fn is_large(&self) -> bool {
        self.requests.capacity().max(self.sending.capacity()) > ENTRIES_KEPT
    }
}

/// All of a lane's, by slab key.
#[derive(Default)]
pub(super) struct Sessions {
    slab: Slab<Session>,
    marks: Option<Marks>,
    key_of_caller: FxHashMap<Incarnation, usize>,
    /// By our own incarnation, which is all that a short header names.
    key_of_server: FxHashMap<Incarnation, usize>,
    pub(super) peers: Peers,
    expiries: Timers,
    /// Answers to datagrams that were meant for another incarnation, or another lane.
    pub(super) resets: VecDeque<(Header, Path, Frame)>,
}

/// What became of the search for a datagram's session.
pub(super) enum Lookup {
    Found(usize),
    Replayed,
    /// It is for another incarnation.
    Stale {
        is_reset: bool,
    },
    Full,
}

impl Sessions {
    pub(super) fn new(marks: Option<Marks>) -> Self {
        Self { marks, ..Self::default() }
    }

    /// Finds a datagram's session. Only a first contact, which names no server, makes a new one.
    pub(super) fn look_up(
        &mut self,
        now: Time,
        (header, arrival): (&Header, Arrival),
        lanes: u8,
        (replies, outbox): (&Replies, &mut Outbox),
        random: &mut impl Rng,
    ) -> Lookup {
        let path = (arrival.remote, arrival.local);
        let keys = if header.is_short { &self.key_of_server } else { &self.key_of_caller };
        // In a fleet a session has left the cache by its next call, and a call touches most of it.
        match keys.get(&header.caller).copied().inspect(|&key| prefetch(&self.slab[key])) {
            Some(key) if header.server == 0 || header.server == self[key].header.server => {
                if !self[key].seen.is_first(header.number) {
                    return Lookup::Replayed;
                }
                // Or a copy of the first contact, from a forged source, would divert it for good.
                if self[key].seen.is_newest(header.number) {
                    self[key].path = path;
                }
                self[key].heard_at = now;
                self[key].header.is_short |= header.is_short;
                Lookup::Found(key)
            }
            _ if header.server != 0 || header.is_short => {
                Lookup::Stale { is_reset: self.reset((header, arrival), lanes, random) }
            }
            _ if !self.make_room_for(now, path.0.ip(), (replies, outbox), random) => Lookup::Full,
            _ => {
                let own = server_incarnation(self.marks, header, random);
                let key = self.open(now, header.answer(own, lanes), path);
                self[key].seen.is_first(header.number);
                Lookup::Found(key)
            }
        }
    }

    /// Queues a `Reset` in answer to a datagram. Says whether there was room for it.
    pub(super) fn reset(
        &mut self,
        from: (&Header, Arrival),
        lanes: u8,
        random: &mut impl Rng,
    ) -> bool {
        self.answer_aside(from, Frame::Reset {}, lanes, random)
    }

    /// The same for any `frame` that is sent outside a session.
    pub(super) fn answer_aside(
        &mut self,
        (header, arrival): (&Header, Arrival),
        frame: Frame,
        lanes: u8,
        random: &mut impl Rng,
    ) -> bool {
        let has_room = self.resets.len() < RESETS_MAX;
        if has_room {
            // Under the incarnation that was asked for, it would repeat that one's nonce.
            let answer = header.answer(server_incarnation(self.marks, header, random), lanes);
            self.resets.push_back((answer, (arrival.remote, arrival.local), frame));
        }
        has_room
    }

    pub(super) fn len(&self) -> usize {
        self.slab.len()
    }

    /// The machine that a session is with.
    pub(super) fn peer(&mut self, key: usize) -> &mut Peer {
        &mut self.peers[self.slab[key].peer]
    }

    pub(super) fn trim_if_large(&mut self, now: Time, key: usize) {
        if self[key].is_large() && !std::mem::replace(&mut self[key].is_due_a_trim, true) {
            self.expiries.set(key, now + TRIM_AFTER);
        }
    }

    /// A machine that has its share gives up a session that has long been idle, since callers exit
    /// without a word. One that is still there takes that for a restart.
    fn make_room_for(
        &mut self,
        now: Time,
        address: IpAddr,
        (replies, outbox): (&Replies, &mut Outbox),
        random: &mut impl Rng,
    ) -> bool {
        if is_within_share(self.peers.sessions_of(address), 1, (self.slab.len(), SESSIONS_MAX)) {
            return true;
        }
        let is_spare = |it: &Session| {
            self.peers[it.peer].address == address && it.is_idle() && it.is_gone(now)
        };
        let keys = (0..EVICTION_SAMPLES).map(|_| random.random_range(0..self.slab.capacity()));
        let spare = keys.filter(|&key| self.slab.get(key).is_some_and(is_spare));
        let eldest = spare.min_by_key(|&key| self[key].heard_at);
        // Its key passes to the new session, which must not be sent its replies.
        eldest
            .filter(|&key| !replies.are_leaving(key))
            .inspect(|&key| self.close(key, outbox))
            .is_some()
    }

    fn open(&mut self, now: Time, header: Header, path: Path) -> usize {
        let key = self.slab.insert(Session {
            header,
            path,
            requests: Window::default(),
            floor: 0,
            forgotten_before: 0,
            gaps: Gaps::default(),
            turned_away: TurnedAway::default(),
            owed_full: TurnedAway::default(),
            owed_forgotten: TurnedAway::default(),
            swept_to: 0,
            running: 0,
            granted_tail: GrantedTail::default(),
            replied: Replied::default(),
            sending: VecDeque::new(),
            words: Vec::new(),
            owes_pong: None,
            heard_at: now,
            seen: Seen::default(),
            mtu: PathMtu::default(),
            partial_notes: None,
            peer: self.peers.add_session(path.0.ip()),
            is_due_a_trim: false,
        });
        self.key_of_caller.insert(header.caller, key);
        self.key_of_server.insert(header.server, key);
        self.expiries.set(key, now + IDLE_MAX);
        key
    }

    pub(super) fn keys(&self) -> impl Iterator<Item = usize> {
        self.slab.iter().map(|(key, _)| key)
    }

    pub(super) fn due_at(&self) -> Time {
        if self.resets.is_empty() { self.expiries.next() } else { Time::ZERO }
    }

    pub(super) fn expire(&mut self, now: Time, outbox: &mut Outbox) {
        while let Some(key) = self.expiries.pop_due(now) {
            let session = &mut self.slab[key];
            session.requests.shrink_to(ENTRIES_KEPT);
            session.sending.shrink_to(ENTRIES_KEPT);
            session.is_due_a_trim = session.is_large();
            if session.is_due_a_trim {
                self.expiries.set(key, now + TRIM_AFTER);
            } else if session.heard_at + IDLE_MAX > now {
                self.expiries.set(key, session.heard_at + IDLE_MAX);
            } else if !session.is_idle() {
                self.expiries.set(key, now + IDLE_MAX);
            } else {
                self.close(key, outbox);
            }
        }
    }

    fn close(&mut self, key: usize, outbox: &mut Outbox) {
        self.expiries.cancel(key);
        outbox.forget(key);
        let session = self.slab.remove(key);
        self.key_of_caller.remove(&session.header.caller);
        self.key_of_server.remove(&session.header.server);
        self.peers.remove_session(session.peer);
    }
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
