//! A session's open attempts, by number.

use std::collections::VecDeque;

/// Maps attempt numbers to slab keys. Numbers mostly come and go in order, so both ends are cheap.
#[derive(Default)]
pub(crate) struct Window(VecDeque<(u64, usize)>);

impl Window {
    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn capacity(&self) -> usize {
        self.0.capacity()
    }

    pub(crate) fn shrink_to(&mut self, capacity: usize) {
        self.0.shrink_to(capacity);
    }

    pub(crate) fn oldest(&self) -> Option<(u64, usize)> {
        self.0.front().copied()
    }

    /// The first from `number` on, if that is in the older half.
    pub(crate) fn older_from(&self, number: u64) -> Option<(u64, usize)> {
        let position = self.0.partition_point(|&(other, _)| other < number);
        self.0.get(position).copied().filter(|_| position < self.0.len() / 2)
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = usize> {
        self.0.iter().map(|&(_, key)| key)
    }

    pub(crate) fn get(&self, number: u64) -> Option<usize> {
        self.position(number).ok().map(|position| self.0[position].1)
    }

    /// The key of the highest number that is not above `number`.
    pub(crate) fn last_up_to(&self, number: u64) -> Option<usize> {
        let after = self.0.partition_point(|&(other, _)| other <= number);
        Some(self.0[after.checked_sub(1)?].1)
    }

    pub(crate) fn insert(&mut self, number: u64, key: usize) {
        let position = self.position(number).expect_err("an attempt is opened once");
        self.0.insert(position, (number, key));
    }

    pub(crate) fn remove(&mut self, number: u64) {
        let position = self.position(number).expect("an attempt is closed once");
        self.0.remove(position);
    }

    pub(crate) fn remove_if_present(&mut self, number: u64) {
        if let Ok(position) = self.position(number) {
            self.0.remove(position);
        }
    }

    fn position(&self, number: u64) -> Result<usize, usize> {
        self.0.binary_search_by_key(&number, |&(number, _)| number)
    }
}
