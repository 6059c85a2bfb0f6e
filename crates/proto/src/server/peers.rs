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

/// A peer is on probation once it has let this many leases run out and finished no granted request,
const WASTED_GRANTS_MIN: u32 = 16;
/// over at least this long. A sender that merely stalls loses its leases all at once.
const WASTING_FOR_MIN: Duration = Duration::from_millis(10);
/// It is forgiven after this long without another.
const FORGIVEN_AFTER: Duration = Duration::from_millis(100);

/// Whether a peer that holds `held` of a table may take `more`, while all hold `used` of `limit`.
pub(super) fn is_within_share(held: usize, more: usize, (used, limit): (usize, usize)) -> bool {
    held + more <= limit.saturating_sub(used)
}

pub(super) struct Peer {
    address: IpAddr,
    pub(super) sessions: usize,
    pub(super) requests: usize,
    pub(super) held_bytes: usize,
    /// Its requests that are in line for a grant, or have one.
    pub(super) claims: usize,
    waste: Option<Waste>,
}

/// A run of grants that no data followed.
struct Waste {
    grants: u32,
    first_at: Time,
    last_at: Time,
}

impl Peer {
    pub(super) fn note_wasted_grant(&mut self, now: Time) {
        self.waste.take_if(|waste| now - waste.last_at >= FORGIVEN_AFTER);
        let waste = self.waste.get_or_insert(Waste { grants: 0, first_at: now, last_at: now });
        (waste.grants, waste.last_at) = (waste.grants.saturating_add(1), now);
    }

    pub(super) fn note_granted_request_whole(&mut self) {
        self.waste = None;
    }

    /// On probation it gets one grant at a time, which is all that it needs to clear its name.
    pub(super) fn may_claim(&self, now: Time) -> bool {
        let is_on_probation = self.waste.as_ref().is_some_and(|waste| {
            waste.grants >= WASTED_GRANTS_MIN
                && waste.last_at - waste.first_at >= WASTING_FOR_MIN
                && now - waste.last_at < FORGIVEN_AFTER
        });
        !is_on_probation || self.claims == 0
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
        let fresh =
            Peer { address, sessions: 0, requests: 0, held_bytes: 0, claims: 0, waste: None };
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
