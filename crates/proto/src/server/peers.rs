//! What each calling machine holds of a lane, so that a broken one cannot starve the rest.
//!
//! A peer is an IP address, since a process that keeps restarting keeps nothing else. Its calls to
//! one service have an *account*, of records and of bytes. An account may hold as much as is still
//! free: of the lane, of the half that one peer may have, and of the three quarters that one
//! service may have. So whatever is stuck, each of those has room left for the next to come.

use std::net::IpAddr;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use rustc_hash::FxHashMap;
use slab::Slab;

use crate::credit::Probation;
use crate::tuning::{PING_EVERY, ROUND_TRIP_SAMPLES};
use crate::{Target, Time};

const LIMITS: Held = [1 << 16, 128 << 20, 512 << 20];

/// What a lane has a limit on.
#[derive(Clone, Copy)]
pub(super) enum Table {
    Records,
    Bytes,
    /// The responses of writes that found no room there. They can neither wait nor be made again.
    Spill,
}

/// By [`Table`].
type Held = [usize; 3];

/// One peer's calls to one service.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Account {
    peer: usize,
    /// One more than its index. Zero is for the requests that the host answers itself.
    service: usize,
}

impl Account {
    pub(super) fn new(peer: usize, target: Option<Target>) -> Self {
        Self { peer, service: target.map_or(0, |it| it.service + 1) }
    }
}

/// Whether one that holds `held` of a table may take `more`, while all hold `used` of `limit`.
pub(super) fn is_within_share(held: usize, more: usize, (used, limit): (usize, usize)) -> bool {
    held + more <= limit.saturating_sub(used)
}

/// What all the sessions of one IP address hold between them.
pub(super) struct Peer {
    pub(super) address: IpAddr,
    sessions: usize,
    held: Held,
    by_service: Vec<Held>,
    /// Its requests that are in the grant queue for a grant, or have one.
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
}

/// A peer lasts as long as it has a session, or anything is charged to it.
#[derive(Default)]
pub(super) struct Peers {
    slab: Slab<Peer>,
    key_of_address: FxHashMap<IpAddr, usize>,
    held: Held,
    by_service: Vec<Held>,
}

impl Peers {
    pub(super) fn sessions_of(&self, address: IpAddr) -> usize {
        self.key_of_address.get(&address).map_or(0, |&key| self[key].sessions)
    }

    pub(super) fn add_session(&mut self, address: IpAddr) -> usize {
        let fresh = Peer {
            address,
            sessions: 0,
            held: Held::default(),
            by_service: Vec::new(),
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
        self.remove_if_idle(key);
    }

    fn remove_if_idle(&mut self, key: usize) {
        if self[key].sessions == 0 && self[key].held == Held::default() {
            let peer = self.slab.remove(key);
            assert_eq!(peer.claims, 0);
            self.key_of_address.remove(&peer.address);
        }
    }

    pub(super) fn held_bytes(&self) -> usize {
        self.held[Table::Bytes as usize] + self.held[Table::Spill as usize]
    }

    /// Changes one of the account's holdings from `before` to `after`.
    pub(super) fn charge(&mut self, account: Account, table: Table, before: usize, after: usize) {
        let peer = &mut self.slab[account.peer];
        let [own, service] = [&mut peer.by_service, &mut self.by_service].map(|services| {
            services.resize(services.len().max(account.service + 1), Held::default());
            &mut services[account.service]
        });
        for held in [own, service, &mut peer.held, &mut self.held] {
            held[table as usize] = held[table as usize] - before + after;
        }
        self.remove_if_idle(account.peer);
    }

    /// What the account holds, and the least that is free of the three limits that it is under.
    fn held_and_free(&self, account: Account, table: Table) -> (usize, usize) {
        let (peer, table) = (&self[account.peer], table as usize);
        let of_service =
            |services: &[Held]| services.get(account.service).map_or(0, |it| it[table]);
        let free = |quarters: usize, used| (LIMITS[table] / 4 * quarters).saturating_sub(used);
        let of_others = free(4, self.held[table]).min(free(3, of_service(&self.by_service)));
        (of_service(&peer.by_service), free(2, peer.held[table]).min(of_others))
    }

    /// Whether the account's share has room for `more`. So large messages leave room for small.
    pub(super) fn has_room(&self, account: Account, table: Table, more: usize) -> bool {
        self.shortfall(account, table, more) == 0
    }

    /// How much less the account would have to hold for that, if no more were free.
    pub(super) fn shortfall(&self, account: Account, table: Table, more: usize) -> usize {
        let (held, free) = self.held_and_free(account, table);
        (held + 2 * more).saturating_sub(free)
    }

    pub(super) fn has_spilled(&self, account: Account) -> bool {
        self.held_and_free(account, Table::Spill).0 > 0
    }

    /// Whether `more` fits the limits themselves. It is for what cannot be made to wait.
    pub(super) fn has_any_room(&self, account: Account, table: Table, more: usize) -> bool {
        more <= self.held_and_free(account, table).1
    }

    /// Whether the account has used most of its share of either table.
    pub(super) fn is_tight(&self, account: Account) -> bool {
        let is_tight = |(held, free)| 2 * held > free;
        self.has_spilled(account)
            || [Table::Records, Table::Bytes]
                .iter()
                .any(|&it| is_tight(self.held_and_free(account, it)))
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
