//! Slab keys that wait for a turn.

use std::collections::VecDeque;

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
        if key >= self.is_waiting.len() {
            self.is_waiting.resize(key + 1, false);
        }
        if !std::mem::replace(&mut self.is_waiting[key], true) {
            self.keys.push_back(key);
        }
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
