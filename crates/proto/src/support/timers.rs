//! One timer for each key of a slab.

use super::Time;

const UNSET: usize = usize::MAX;

/// A binary heap that knows where each key is.
///
/// Nearly every timer is cancelled before it fires. Left in a plain `BinaryHeap`, they would each
/// wake a sleeping core for nothing.
#[derive(Default)]
pub(crate) struct Timers {
    heap: Vec<(Time, usize)>,
    position_of_key: Vec<usize>,
}

impl Timers {
    pub(crate) fn next(&self) -> Time {
        self.heap.first().map_or(Time::NEVER, |&(at, _)| at)
    }

    pub(crate) fn set(&mut self, key: usize, at: Time) {
        if key >= self.position_of_key.len() {
            self.position_of_key.resize(key + 1, UNSET);
        }
        let mut position = self.position_of_key[key];
        if position == UNSET {
            position = self.heap.len();
            self.heap.push((at, key));
        }
        self.settle(position, (at, key));
    }

    pub(crate) fn cancel(&mut self, key: usize) {
        let Some(position) = self.position_of_key.get_mut(key).filter(|at| **at != UNSET) else {
            return;
        };
        let position = std::mem::replace(position, UNSET);
        let last = self.heap.pop().expect("a key with a position is in the heap");
        if position < self.heap.len() {
            self.settle(position, last);
        }
    }

    pub(crate) fn pop_due(&mut self, now: Time) -> Option<usize> {
        let &(_, key) = self.heap.first().filter(|&&(at, _)| at <= now)?;
        self.cancel(key);
        Some(key)
    }

    /// Moves the hole at `position` to where `entry` belongs, and fills it.
    fn settle(&mut self, mut position: usize, entry: (Time, usize)) {
        while position > 0 && self.heap[(position - 1) / 2] > entry {
            self.place(position, self.heap[(position - 1) / 2]);
            position = (position - 1) / 2;
        }
        while let Some(child) = self.earliest_child(position).filter(|&at| self.heap[at] < entry) {
            self.place(position, self.heap[child]);
            position = child;
        }
        self.place(position, entry);
    }

    fn earliest_child(&self, position: usize) -> Option<usize> {
        (2 * position + 1..self.heap.len().min(2 * position + 3)).min_by_key(|&at| self.heap[at])
    }

    fn place(&mut self, position: usize, entry: (Time, usize)) {
        self.heap[position] = entry;
        self.position_of_key[entry.1] = position;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn agrees_with_a_sorted_map(
            steps in prop::collection::vec((0..24_usize, prop::option::of(0..100_u64)), 0..200),
        ) {
            let (mut timers, mut model) = (Timers::default(), BTreeMap::new());
            for (key, at) in steps {
                match at.map(Time::from_nanos) {
                    Some(at) => { timers.set(key, at); model.insert(key, at); }
                    None => { timers.cancel(key); model.remove(&key); }
                }
                prop_assert_eq!(timers.next(), model.values().copied().min().unwrap_or(Time::NEVER));
            }
            let mut expected: Vec<_> = model.keys().copied().collect();
            expected.sort_by_key(|key| model[key]);
            let fired: Vec<_> = std::iter::from_fn(|| timers.pop_due(Time::NEVER)).collect();
            prop_assert_eq!(fired, expected);
        }
    }
}
