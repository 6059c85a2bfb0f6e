//! The writes that a [`Queue`](super::queue::Queue) holds back, so that others may pass them.
//!
//! There can be very many, so nothing that is done often reads them all.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use super::pending::{Due, Ended, Pending};
use crate::{Change, Time, Write};

/// Patient writes, oldest first, and any other write that must follow one of them.
#[derive(Debug)]
pub(super) struct Backlog<Tag> {
    writes: VecDeque<Pending<Tag>>,
    /// How many writes each key has, by its hash. A collision only makes a write wait.
    keys: FxHashMap<u64, usize>,
    flushes: usize,
    /// Only so many of the last writes can have a caller who is not patient.
    tail: usize,
    /// None of those callers has an earlier deadline.
    prompt_deadline: Option<Time>,
}

impl<Tag> Default for Backlog<Tag> {
    fn default() -> Self {
        let (writes, keys, flushes, tail, prompt_deadline) = Default::default();
        Self { writes, keys, flushes, tail, prompt_deadline }
    }
}

pub(super) fn is_flush(write: &Write) -> bool {
    matches!(write.change, Change::FlushAll(_))
}

impl<Tag> Backlog<Tag> {
    pub(super) fn len(&self) -> usize {
        self.writes.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    pub(super) fn prompt_deadline(&self) -> Option<Time> {
        self.prompt_deadline
    }

    /// Whether a later `write` must not run before all that are here.
    pub(super) fn blocks(&self, write: &Write) -> bool {
        !self.is_empty()
            && (self.flushes > 0 || is_flush(write) || self.keys.contains_key(&xxh3_64(&write.key)))
    }

    pub(super) fn push_back(&mut self, (write, callers): Pending<Tag>) {
        let deadline = callers.prompt_deadline();
        self.tail += usize::from(self.tail > 0 || deadline.is_some());
        self.note(&write, deadline);
        self.writes.push_back((write, callers));
    }

    /// Puts `earlier` writes before its own.
    pub(super) fn prepend(&mut self, earlier: Self) {
        if earlier.tail > 0 {
            self.tail = earlier.tail + self.len();
        }
        for (write, callers) in earlier.writes.into_iter().rev() {
            self.note(&write, callers.prompt_deadline());
            self.writes.push_front((write, callers));
        }
    }

    pub(super) fn pop_front(&mut self) -> Option<Pending<Tag>> {
        let pending = self.writes.pop_front()?;
        self.tail = self.tail.min(self.len());
        self.forget(&pending.0);
        if self.is_empty() {
            // A writer that is never idle would keep the memory of its worst outage.
            *self = Self::default();
        }
        Some(pending)
    }

    fn note(&mut self, write: &Write, prompt_deadline: Option<Time>) {
        self.prompt_deadline = self.prompt_deadline.into_iter().chain(prompt_deadline).min();
        match is_flush(write) {
            true => self.flushes += 1,
            false => *self.keys.entry(xxh3_64(&write.key)).or_default() += 1,
        }
    }

    fn forget(&mut self, write: &Write) {
        match self.keys.entry(xxh3_64(&write.key)) {
            _ if is_flush(write) => self.flushes -= 1,
            Entry::Occupied(count) if *count.get() == 1 => drop(count.remove()),
            Entry::Occupied(mut count) => *count.get_mut() -= 1,
            Entry::Vacant(_) => unreachable!("each write is noted"),
        }
    }

    pub(super) fn end_due(&mut self, due: Due, ended: &mut Ended<Tag>) {
        if self.prompt_deadline.take_if(|deadline| *deadline <= due.by).is_some() {
            let start = self.len() - std::mem::take(&mut self.tail);
            for (write, mut callers) in self.writes.split_off(start) {
                self.forget(&write);
                callers.end_due(due, false, ended);
                if !callers.is_empty() {
                    self.push_back((write, callers));
                }
            }
        }
        // Patient writes all have the same time, so theirs runs out from the front.
        while let Some((_, callers)) = self.writes.front_mut() {
            callers.end_due(due, false, ended);
            if !callers.is_empty() {
                break;
            }
            self.pop_front();
        }
    }

    /// Takes out the deletes and immediate flushes, in order, with the earlier writes that they
    /// would erase. Those need never run: their patient callers wait for the write that
    /// erases them, and the others are refused.
    pub(super) fn take_erasing(&mut self, ended: &mut Ended<Tag>) -> Vec<Pending<Tag>> {
        let (mut erasing, mut kept) = (Vec::<Pending<Tag>>::new(), Vec::new());
        let (mut next_flush, mut next_deletes) = (None, FxHashMap::default());
        for (write, mut callers) in std::mem::take(self).writes.into_iter().rev() {
            let next_delete = next_deletes.get(&write.key).copied().filter(|_| !is_flush(&write));
            if write.erases() {
                match is_flush(&write) {
                    true => (next_flush, next_deletes) = (Some(erasing.len()), Default::default()),
                    false => _ = next_deletes.insert(write.key.clone(), erasing.len()),
                }
                erasing.push((write, callers));
            } else if let Some(index) = next_delete.or(next_flush) {
                callers.end_due(Due::unless_patient(Time::MAX), false, ended);
                erasing[index].1.adopt(callers);
            } else {
                kept.push((write, callers));
            }
        }
        kept.into_iter().rev().for_each(|pending| self.push_back(pending));
        erasing.reverse();
        erasing
    }
}
