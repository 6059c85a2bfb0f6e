//! What each calling machine holds of a lane, so that a broken one cannot starve the rest.
//!
//! A peer is an IP address, since a process that keeps restarting keeps nothing else. Of each table
//! it may hold as much as is still free: half at most, and less as others fill the table.

use std::net::IpAddr;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use rustc_hash::FxHashMap;
use slab::Slab;

use crate::Time;
use crate::credit::Probation;
use crate::tuning::{PING_EVERY, ROUND_TRIP_SAMPLES};

/// Whether a peer that holds `held` of a table may take `more`, while all hold `used` of `limit`.
pub(super) fn is_within_share(held: usize, more: usize, (used, limit): (usize, usize)) -> bool {
    held + more <= limit.saturating_sub(used)
}

/// What all the sessions of one IP address hold between them.
pub(super) struct Peer {
    address: IpAddr,
    pub(super) sessions: usize,
    pub(super) requests: usize,
    pub(super) held_bytes: usize,
    /// Its requests that are in line for a grant, or have one.
    pub(super) claims: usize,
    pub(super) probation: Probation,
    /// How long its bytes have lately taken to follow a grant, once any have.
    pub(super) round_trip: Option<Duration>,
}

impl Peer {
    /// A long round trip earns earlier grants and longer leases, so a peer's word for it is
    /// believed only as far as its bytes have borne it out.
    pub(super) fn round_trip_max(&self, now: Time) -> Duration {
        let longest = if self.probation.is_on(now) { Duration::ZERO } else { PING_EVERY };
        self.round_trip.map_or(longest, |measured| measured.min(longest))
    }

    pub(super) fn note_round_trip(&mut self, sample: Duration) {
        let blend = |mean| (mean * (ROUND_TRIP_SAMPLES - 1) + sample) / ROUND_TRIP_SAMPLES;
        self.round_trip = Some(self.round_trip.map_or(sample, blend));
    }

    /// On probation it gets one grant at a time, which is all that it needs to clear its name.
    pub(super) fn may_claim(&self, now: Time) -> bool {
        self.claims == 0 || !self.probation.is_on(now)
    }
}

/// A peer lasts as long as it has a session.
#[derive(Default)]
pub(super) struct Peers {
    slab: Slab<Peer>,
    key_of_address: FxHashMap<IpAddr, usize>,
}

impl Peers {
    pub(super) fn sessions_of(&self, address: IpAddr) -> usize {
        self.key_of_address.get(&address).map_or(0, |&key| self[key].sessions)
    }

    pub(super) fn add_session(&mut self, address: IpAddr) -> usize {
        let fresh = Peer {
            address,
            sessions: 0,
            requests: 0,
            held_bytes: 0,
            claims: 0,
            probation: Probation::default(),
            round_trip: None,
        };
        let key = *self.key_of_address.entry(address).or_insert_with(|| self.slab.insert(fresh));
        self[key].sessions += 1;
        key
    }

    pub(super) fn remove_session(&mut self, key: usize) {
        self[key].sessions -= 1;
        if self[key].sessions == 0 {
            let peer = self.slab.remove(key);
            assert_eq!((peer.requests, peer.held_bytes, peer.claims), (0, 0, 0));
            self.key_of_address.remove(&peer.address);
        }
    }
}

impl Index<usize> for Peers {
    type Output = Peer;

    fn index(&self, key: usize) -> &Peer {
        &self.slab[key]
    }
}

impl IndexMut<usize> for Peers {
    fn index_mut(&mut self, key: usize) -> &mut Peer {
        &mut self.slab[key]
    }
}
