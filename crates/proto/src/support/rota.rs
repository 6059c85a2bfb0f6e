//! Slab keys that wait for a turn.

use std::collections::VecDeque;

/// A lane's part of one page, and not a backlog.
const PASSED_MAX: usize = 32;

/// First come, first served, and nobody is in it twice.
#[derive(Default)]
pub(crate) struct Rota {
    keys: VecDeque<usize>,
    is_waiting: Vec<bool>,
}

impl Rota {
    pub(crate) fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    pub(crate) fn join(&mut self, key: usize) {
        if self.starts_waiting(key) {
            self.keys.push_back(key);
        }
    }

    /// Joins ahead of the last few. A key that already waits keeps its place.
    pub(crate) fn join_ahead(&mut self, key: usize) {
        if self.starts_waiting(key) {
            self.keys.insert(self.keys.len().saturating_sub(PASSED_MAX), key);
        }
    }

    fn starts_waiting(&mut self, key: usize) -> bool {
        if key >= self.is_waiting.len() {
            self.is_waiting.resize(key + 1, false);
        }
        !std::mem::replace(&mut self.is_waiting[key], true)
    }

    pub(crate) fn next(&mut self) -> Option<usize> {
        self.keys.pop_front().inspect(|&key| self.is_waiting[key] = false)
    }

    pub(crate) fn leave(&mut self, key: usize) {
        if self.is_waiting.get_mut(key).is_some_and(std::mem::take) {
            self.keys.retain(|&other| other != key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_that_joins_ahead_passes_only_the_last_few() {
        let mut rota = Rota::default();
        (0..PASSED_MAX + 2).for_each(|key| rota.join(key));
        rota.join_ahead(100);
        rota.join_ahead(5);
        let order: Vec<_> = std::iter::from_fn(|| rota.next()).collect();
        assert_eq!(order[..4], [0, 1, 100, 2]);
        assert_eq!(order.len(), PASSED_MAX + 3);
    }
}
