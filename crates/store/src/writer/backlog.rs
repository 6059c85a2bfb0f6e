//! Writes that a [`Queue`](super::queue::Queue) holds back, so that others may pass them.
//!
//! There can be very many, so nothing that is done often reads them all.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use super::Ending;
use super::pending::{Callers, Due, Ended, Pending};
use crate::{Change, Time, Write};

/// Patient writes, and any other write that must follow one of them, oldest first.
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

/// A patient flush that has a delay.
#[derive(Clone, Copy, Debug)]
pub(super) struct DelayedFlush {
    pub(super) number: u64,
    pub(super) due_at: Time,
    /// That of the last write that its writer took before then.
    pub(super) last_number: u64,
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

    /// Puts a write in its place, which is cheap near either end.
    pub(super) fn insert(&mut self, (write, callers): Pending<Tag>) {
        let is_earlier = |other: &Pending<Tag>| other.1.number < callers.number;
        let place = match self.writes.back().is_none_or(is_earlier) {
            true => self.len(),
            false => self.writes.partition_point(is_earlier),
        };
        let (deadline, later) = (callers.prompt_deadline(), self.len() - place);
        if later < self.tail || deadline.is_some() {
            self.tail = self.tail.max(later) + 1;
        }
        self.note(&write, deadline);
        self.writes.insert(place, (write, callers));
    }

    fn place_of(&self, number: u64) -> Option<usize> {
        self.writes.binary_search_by_key(&number, |(_, callers)| callers.number).ok()
    }

    pub(super) fn has(&self, number: u64) -> bool {
        self.place_of(number).is_some()
    }

    pub(super) fn into_writes(self) -> VecDeque<Pending<Tag>> {
        self.writes
    }

    /// Moves the flush behind the patient writes that were sent before it was due. It passes no
    /// later write, which it would erase, and no other flush, which it would replace.
    pub(super) fn put_off_flush(&mut self, flush: DelayedFlush) {
        let Some(start) = self.place_of(flush.number) else { return };
        let is_earlier = |it: &Callers<Tag>| {
            it.number <= flush.last_number || it.timed_at().is_some_and(|at| at < flush.due_at)
        };
        let behind = self.writes.range(start + 1..);
        let earlier = behind.take_while(|(write, callers)| !is_flush(write) && is_earlier(callers));
        let doomed = earlier.zip(start + 1..).filter(|((_, callers), _)| callers.has_patient());
        let Some((_, end)) = doomed.last() else { return };
        for place in start..end {
            // The numbers stay in order.
            let numbers = (self.writes[place].1.number, self.writes[place + 1].1.number);
            self.writes.swap(place, place + 1);
            (self.writes[place].1.number, self.writes[place + 1].1.number) = numbers;
        }
        if self.len() - end <= self.tail {
            self.tail = (self.tail + 1).min(self.len());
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
                    self.insert((write, callers));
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

    /// Takes out the deletes and flushes, in order, with the earlier writes that they would erase,
    /// which must then never run. Their patient callers wait for a write that erases them at once.
    /// Any other is refused.
    pub(super) fn take_erasing(&mut self, ended: &mut Ended<Tag>) -> Vec<Pending<Tag>> {
        let (mut erasing, mut kept) = (Vec::<Pending<Tag>>::new(), Vec::new());
        let (mut next_flush, mut next_deletes) = (None, FxHashMap::default());
        let mut is_passed = false;
        for (write, mut callers) in std::mem::take(self).writes.into_iter().rev() {
            if write.erases() {
                match write.change {
                    Change::FlushAll(Time::ZERO) => {
                        (next_flush, next_deletes) = (Some(erasing.len()), Default::default())
                    }
                    Change::FlushAll(_) => is_passed = true,
                    _ => _ = next_deletes.insert(write.key.clone(), erasing.len()),
                }
                erasing.push((write, callers));
            } else if let Some(index) = next_deletes.get(&write.key).copied().or(next_flush) {
                callers.end_due(Due::unless_patient(Time::MAX), false, ended);
                erasing[index].1.adopt(callers, ended);
            } else if is_passed {
                // It is not needless, since it would have been read until the flush is due.
                callers.end(Ending::Busy, ended);
            } else {
                kept.push((write, callers));
            }
        }
        kept.into_iter().rev().for_each(|pending| self.insert(pending));
        erasing.reverse();
        erasing
    }

    /// Moves to `others` the writes that were not refused, and need follow none that was.
    pub(super) fn release_untried(&mut self, others: &mut Self) {
        let mut released = Self::default();
        for (write, callers) in std::mem::take(self).writes {
            let stays = (callers.was_refused || self.blocks(&write)) && !released.blocks(&write);
            if stays { &mut *self } else { &mut released }.insert((write, callers));
        }
        released.writes.into_iter().rev().for_each(|pending| others.insert(pending));
    }
}
