//! What the connections may hold in memory, each and together.
//!
//! Each connection has a small allowance, which nobody can take from it. Beyond that it borrows
//! from one pool. So clients that hoard can deny others their large requests, but not their small
//! ones, and only until they are cut off.

use std::sync::Arc;
use std::sync::atomic::AtomicIsize;
use std::sync::atomic::Ordering::Relaxed;

const ALLOWANCE_BYTES: isize = 16 * 1024;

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
        new == 0 || lent <= self.pool.bytes_max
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
        let has_room = self.account.add(bytes);
        if has_room {
            self.bytes.fetch_add(bytes, Relaxed);
        } else {
            self.account.add(-bytes);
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

    #[test]
    fn a_hoarder_takes_the_pool_but_no_allowance_and_gives_it_back() {
        let (pool, allowance) = (Pool::new(100_000), ALLOWANCE_BYTES.cast_unsigned());
        let [mut hoard, modest] = [(); 2].map(|()| Charge::new(&Account::new(pool.clone())));
        assert!(hoard.set(allowance + 100_000) && !hoard.set(allowance + 100_001));
        assert!(modest.try_add(allowance) && !modest.try_add(1));
        drop(hoard);
        assert_eq!(pool.lent_bytes(), 0);
        assert!(modest.try_add(100_000));
    }
}
