//! A bounded queue for many threads, in which nobody ever waits for another.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use crossbeam_utils::CachePadded;
use oncue_sync::atomic::AtomicU64;
use oncue_sync::{Mutex, MutexGuard, prefetch_to_change};

/// Long enough to outlast a holder that is running, which needs some tens of nanoseconds.
pub(crate) const QUEUE_SPINS: usize = 32;

/// Tries for a lock `spins` times and then gives up, since its holder may have stalled.
pub(crate) fn lock_briefly<T>(mutex: &Mutex<T>, spins: usize) -> Option<MutexGuard<'_, T>> {
    (0..spins).find_map(|_| {
        mutex.try_lock().or_else(|| {
            std::hint::spin_loop();
            if oncue_sync::trial::on(64) { std::hint::spin_loop(); std::hint::spin_loop(); std::hint::spin_loop(); }
            None
        })
    })
}

/// Several small locked queues. A thread that finds one locked uses the next.
///
/// The usual array queues are not enough: a producer that stalls between claiming a slot and
/// filling it leaves every consumer spinning. Here it holds up only what is in its stripe. The
/// price is that order is kept within a stripe only.
pub(crate) struct Stripes<T> {
    stripes: Box<[CachePadded<Mutex<VecDeque<T>>>]>,
    /// One bit for each stripe with something in it, changed under that stripe's lock.
    occupied: CachePadded<AtomicU64>,
    stripe_len_max: usize,
    turned_away: AtomicU64,
    turns: CachePadded<AtomicU64>,
}

impl<T> Stripes<T> {
    pub(crate) fn new(stripes: usize, len_max: usize) -> Self {
        let count = stripes.clamp(4, u64::BITS as usize);
        Self {
            stripes: (0..count).map(|_| CachePadded::default()).collect(),
            occupied: CachePadded::default(),
            stripe_len_max: len_max.div_ceil(count),
            turned_away: AtomicU64::new(0),
            turns: CachePadded::default(),
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.occupied.load(SeqCst) == 0
    }

    /// Starts to fetch what a [push](Self::push) to stripe `first` will change.
    pub(crate) fn prefetch(&self, first: usize) {
        prefetch_to_change(&*self.stripes[first % self.stripes.len()]);
        prefetch_to_change(&*self.occupied);
    }

    /// Adds to stripe `first` or a later one. Gives `item` back if all are full or stuck.
    pub(crate) fn push(&self, first: usize, item: T) -> Result<(), T> {
        for index in self.from(first) {
            let stripe = lock_briefly(&self.stripes[index], QUEUE_SPINS);
            let has_room =
                |stripe: &MutexGuard<'_, VecDeque<T>>| stripe.len() < self.stripe_len_max;
            let Some(mut stripe) = stripe.filter(has_room) else { continue };
            stripe.push_back(item);
            if stripe.len() == 1 {
                self.occupied.fetch_or(1 << index, SeqCst);
            }
            return Ok(());
        }
        self.turned_away.fetch_add(1, Relaxed);
        Err(item)
    }

    pub(crate) fn turned_away(&self) -> u64 {
        self.turned_away.load(Relaxed)
    }

    /// Takes from stripe `first` or a later one.
    pub(crate) fn pop(&self, first: usize) -> Option<T> {
        let occupied = self.occupied.load(SeqCst);
        if occupied == 0 {
            return None;
        }
        self.from(first).filter(|index| occupied & (1 << index) != 0).find_map(|index| {
            let mut stripe = self.stripes[index].try_lock()?;
            let item = stripe.pop_front()?;
            if stripe.is_empty() {
                self.occupied.fetch_and(!(1 << index), SeqCst);
            }
            Some(item)
        })
    }

    /// Takes from each stripe in turn, so that one busy producer cannot keep the others waiting.
    pub(crate) fn pop_in_turn(&self) -> Option<T> {
        let turn = (!self.is_empty()).then(|| self.turns.fetch_add(1, Relaxed))?;
        self.pop(turn as usize)
    }

    /// Drops everything. It waits for locks, so it is for a host that is stopping.
    pub(crate) fn clear(&self) {
        while !self.is_empty() {
            if self.pop(0).is_none() {
                // It is in a stripe whose holder needs a CPU.
                oncue_sync::give_way();
            }
        }
    }

    fn from(&self, first: usize) -> impl Iterator<Item = usize> {
        let first = first % self.stripes.len();
        (first..self.stripes.len()).chain(0..first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stuck_stripe_holds_up_only_its_own_items() {
        let stripes = Stripes::new(4, 4);
        stripes.push(0, 'a').unwrap();
        let stalled_holder = stripes.stripes[0].lock();
        assert_eq!(
            ['b', 'c', 'd', 'e'].map(|item| stripes.push(0, item).err()),
            [None, None, None, Some('e')]
        );
        assert_eq!(std::iter::from_fn(|| stripes.pop(0)).collect::<String>(), "bcd");
        assert_eq!(stripes.turned_away(), 1);
        drop(stalled_holder);
        assert_eq!(stripes.pop(2), Some('a'));
        assert!(stripes.is_empty());
    }

    #[test]
    fn a_busy_producer_keeps_no_other_waiting() {
        let stripes = Stripes::new(4, 400);
        stripes.push(3, 'b').unwrap();
        let take = |_| stripes.push(0, 'a').ok().and_then(|()| stripes.pop_in_turn());
        assert!((0..4).filter_map(take).any(|item| item == 'b'));
    }

    #[test]
    fn every_item_comes_out_once() {
        const EACH: usize = 20_000;
        let stripes = Stripes::new(4, 4 * EACH);
        let work = |thread: usize| {
            let mut taken = Vec::new();
            for item in thread * EACH..(thread + 1) * EACH {
                while stripes.push(item, item).is_err() {}
                taken.extend(stripes.pop(thread));
            }
            taken
        };
        let mut taken: Vec<_> = std::thread::scope(|scope| {
            let threads = [0, 1, 2, 3].map(|thread| scope.spawn(move || work(thread)));
            threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
        });
        taken.extend(std::iter::from_fn(|| stripes.pop(0)));
        taken.sort_unstable();
        assert!(taken.into_iter().eq(0..4 * EACH));
    }
}
