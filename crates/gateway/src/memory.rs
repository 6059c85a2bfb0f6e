//! What the connections may hold in memory, each and together.
//!
//! Each connection has a small allowance, which nobody can take from it. Beyond that it borrows
//! from one pool, but no more than it leaves free there. So one hoarder denies the others
//! nothing. Many can deny them their large requests, but not their small ones, and only until they
//! are cut off.

use std::sync::Arc;
use std::sync::atomic::AtomicIsize;
use std::sync::atomic::Ordering::Relaxed;

use oncue::{CallError, ErrorKind};
use oncue_cache::Quota;

const ALLOWANCE_BYTES: isize = 16 * 1024;

/// Room for values of unknown size mostly goes unused, so it must cost nobody a refusal. It comes
/// from the first quarter of the pool, and one round of reads gets this part of what is left there.
const SPARE_PARTS: isize = 32;

/// How a read ends whose values were not fetched, for want of memory.
pub(crate) const NO_ROOM: &str = "the gateway has no memory for these values";

/// The memory that connections borrow beyond their allowances.
pub(crate) struct Pool {
    bytes_max: isize,
    /// Signed, since a repayment can be recorded just before its loan.
    lent_bytes: AtomicIsize,
}

impl Pool {
    pub(crate) fn new(bytes_max: usize) -> Arc<Self> {
        let bytes_max = bytes_max.try_into().unwrap_or(isize::MAX);
        Arc::new(Self { bytes_max, lent_bytes: AtomicIsize::new(0) })
    }

    pub(crate) fn bytes_max(&self) -> usize {
        self.bytes_max.cast_unsigned()
    }

    /// The most that a connection can hold when no other holds any.
    pub(crate) fn account_bytes_max(&self) -> usize {
        (ALLOWANCE_BYTES + self.bytes_max / 2).cast_unsigned()
    }

    pub(crate) fn lent_bytes(&self) -> usize {
        self.lent_bytes.load(Relaxed).max(0).cast_unsigned()
    }
}

/// One connection's use of memory.
pub(crate) struct Account {
    pool: Arc<Pool>,
    bytes: AtomicIsize,
}

impl Account {
    pub(crate) fn new(pool: Arc<Pool>) -> Arc<Self> {
        Arc::new(Self { pool, bytes: AtomicIsize::new(0) })
    }

    pub(crate) fn is_borrowing(&self) -> bool {
        self.bytes.load(Relaxed) > ALLOWANCE_BYTES
    }

    pub(crate) fn is_pool_low(&self) -> bool {
        self.pool.lent_bytes.load(Relaxed) > self.pool.bytes_max / 2
    }

    /// Whether to take on nothing more for now, so that small requests stay within the allowance.
    pub(crate) fn must_save(&self) -> bool {
        self.bytes.load(Relaxed) > ALLOWANCE_BYTES / 2 && self.is_pool_low()
    }

    /// Records a change, and says whether the total is one that the connection may keep.
    fn add(&self, change: isize) -> bool {
        let loan = |bytes: isize| (bytes - ALLOWANCE_BYTES).max(0);
        let before = self.bytes.fetch_add(change, Relaxed);
        let (old, new) = (loan(before), loan(before + change));
        if old == 0 && new == 0 {
            return true;
        }
        let lent = self.pool.lent_bytes.fetch_add(new - old, Relaxed) + new - old;
        new == 0 || lent + new <= self.pool.bytes_max
    }

    /// Changes nothing unless there is room.
    fn try_add(&self, bytes: isize) -> bool {
        let has_room = self.add(bytes);
        if !has_room {
            self.add(-bytes);
        }
        has_room
    }
}

impl Quota for Account {
    fn take(&self, bytes: usize) -> Result<(), CallError> {
        let no_room = || CallError { kind: ErrorKind::Service, message: NO_ROOM.into() };
        self.try_add(bytes.cast_signed()).then_some(()).ok_or_else(no_room)
    }

    fn take_spare(&self, bytes_max: usize) -> usize {
        let own = ALLOWANCE_BYTES / 2 - self.bytes.load(Relaxed);
        let pooled = (self.pool.bytes_max / 4 - self.pool.lent_bytes.load(Relaxed)) / SPARE_PARTS;
        let bytes = own.max(pooled).clamp(0, bytes_max.cast_signed());
        self.add(bytes);
        bytes.cast_unsigned()
    }

    fn give_back(&self, bytes: usize) {
        self.add(-bytes.cast_signed());
    }
}

/// Some of an account's bytes, until it is dropped.
pub(crate) struct Charge {
    account: Arc<Account>,
    bytes: AtomicIsize,
}

impl Charge {
    pub(crate) fn new(account: &Arc<Account>) -> Self {
        Self { account: Arc::clone(account), bytes: 0.into() }
    }

    /// For memory that is not taken yet. Changes nothing unless there is room.
    pub(crate) fn try_add(&self, bytes: usize) -> bool {
        let bytes = bytes.cast_signed();
        let has_room = self.account.try_add(bytes);
        if has_room {
            self.bytes.fetch_add(bytes, Relaxed);
        }
        has_room
    }

    /// For a buffer that exists already. Says whether there is room to keep it.
    pub(crate) fn set(&mut self, bytes: usize) -> bool {
        let before = std::mem::replace(self.bytes.get_mut(), bytes.cast_signed());
        self.account.add(bytes.cast_signed() - before)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALLOWANCE: usize = ALLOWANCE_BYTES.cast_unsigned();

    #[test]
    fn a_hoarder_takes_the_pool_but_no_allowance_and_gives_it_back() {
        let pool = Pool::new(100_000);
        let [mut hoard, modest] = [(); 2].map(|()| Charge::new(&Account::new(pool.clone())));
        assert!(hoard.set(ALLOWANCE + 50_000) && !hoard.set(ALLOWANCE + 50_001));
        assert!(!hoard.set(ALLOWANCE + 100_001));
        assert!(modest.try_add(ALLOWANCE) && !modest.try_add(1));
        drop(hoard);
        assert_eq!(pool.lent_bytes(), 0);
        assert!(modest.try_add(50_000));
    }

    #[test]
    fn one_connection_leaves_its_neighbours_as_much_as_it_takes() {
        let pool = Pool::new(100_000);
        let [hoard, next] = [(); 2].map(|()| Charge::new(&Account::new(pool.clone())));
        assert!(hoard.try_add(ALLOWANCE + 50_000) && !hoard.try_add(1));
        assert!(next.try_add(ALLOWANCE + 25_000) && !next.try_add(1));
    }

    #[test]
    fn room_for_values_of_unknown_size_costs_nobody_a_refusal() {
        let pool = Pool::new(1 << 20);
        let [reader, other] = [(); 2].map(|()| Account::new(pool.clone()));
        let spared: usize = (0..10_000).map(|_| reader.take_spare(64 << 10)).sum();
        assert!(spared > 200 << 10 && pool.lent_bytes() <= 256 << 10);
        assert_eq!(other.take_spare(64 << 10), ALLOWANCE / 2);
        assert!(other.take(300 << 10).is_ok() && other.take(1 << 20).is_err());
        reader.give_back(spared);
        other.give_back(ALLOWANCE / 2 + (300 << 10));
        assert_eq!(pool.lent_bytes(), 0);
    }
}
