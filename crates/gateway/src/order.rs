//! Which of a connection's steps may be in flight together.
//!
//! To each key, a pipeline must look as if every request had waited for the one before. The store
//! orders a session's writes by itself, so writes overlap. But a read sees only the writes that
//! have ended, and two reads may reach different replicas. So a read has its key to itself, unless
//! another can share its very answer.
//!
//! A step that has to wait holds up the later ones of its shard, and of no other.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::hash::BuildHasher;

use bytes::Bytes;
use foldhash::HashMap;

use crate::step::{Action, Read, Step};

/// A key's place in a round of reads.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Seat {
    /// It wraps, long after the round of that number has ended.
    pub(crate) round: u32,
    pub(crate) index: u32,
}

#[derive(Default)]
pub(crate) struct Order {
    /// By their hashes. Two keys that have the same only wait for each other.
    keys: HashMap<u64, Holders>,
    shards: HashMap<usize, Lane>,
    waiting_steps: usize,
}

/// The steps that are in flight for one key.
struct Holders {
    steps: u32,
    kind: Kind,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Writes,
    Reads(Seat),
    /// The last of them may change the key, so no other step can join.
    Look,
}

/// One shard's steps.
#[derive(Default)]
struct Lane {
    reads: usize,
    flushes: usize,
    waiting: VecDeque<Step>,
}

impl Order {
    pub(crate) fn reserve(&mut self, keys: usize) {
        self.keys.reserve(keys);
    }

    /// Those of two shards differ, since only the end of a step of its own shard ends a wait.
    pub(crate) fn hash_of(&self, shard: usize, key: &[u8]) -> u64 {
        (shard as u64) << 40 | self.keys.hasher().hash_one(key) >> 24
    }

    pub(crate) fn has_waiting(&self) -> bool {
        self.waiting_steps > 0
    }

    pub(crate) fn has_waiting_for(&self, shard: usize) -> bool {
        self.has_waiting() && self.shards.get(&shard).is_some_and(|lane| !lane.waiting.is_empty())
    }

    pub(crate) fn shards_with_waiting(&self) -> Vec<usize> {
        let lanes = self.shards.iter().filter(|(_, lane)| !lane.waiting.is_empty());
        lanes.map(|(&shard, _)| shard).collect()
    }

    /// Counts `step` as in flight, unless another is in its way. A read gets the `free` seat, or
    /// the one that its key already has in the same round, whose keys so far are `seated`.
    pub(crate) fn try_begin(&mut self, step: &Step, free: Seat, seated: &[Bytes]) -> Option<Seat> {
        let lane = self.shards.entry(step.shard).or_default();
        let kind = match step.action {
            Action::Flush(_) => {
                lane.flushes += usize::from(lane.reads == 0);
                return (lane.reads == 0).then_some(free);
            }
            Action::Write(_) => Kind::Writes,
            _ if lane.flushes > 0 => return None,
            Action::Read | Action::Look(_) => Kind::Reads(free),
        };
        let holders = self.keys.entry(step.hash).or_insert(Holders { steps: 0, kind });
        let seat = match (holders.kind, kind) {
            _ if holders.steps == 0 => free,
            (Kind::Writes, Kind::Writes) => free,
            (Kind::Reads(taken), Kind::Reads(_))
                if taken.round == free.round && seated[taken.index as usize] == step.key =>
            {
                taken
            }
            _ => return None,
        };
        holders.steps += 1;
        lane.reads += usize::from(kind != Kind::Writes);
        if matches!(step.action, Action::Look(_)) {
            holders.kind = Kind::Look;
        }
        Some(seat)
    }

    pub(crate) fn end(&mut self, Step { place, shard, hash, action, .. }: Step) {
        match action {
            Action::Flush(_) => self.lane(shard).flushes -= 1,
            Action::Read | Action::Look(_) => self.end_read(Read { place, shard, hash }),
            Action::Write(_) => self.release(hash),
        }
    }

    pub(crate) fn end_read(&mut self, Read { shard, hash, .. }: Read) {
        self.lane(shard).reads -= 1;
        self.release(hash);
    }

    fn lane(&mut self, shard: usize) -> &mut Lane {
        self.shards.get_mut(&shard).expect("the step has begun")
    }

    fn release(&mut self, hash: u64) {
        match self.keys.entry(hash) {
            Entry::Occupied(holders) if holders.get().steps == 1 => drop(holders.remove()),
            Entry::Occupied(mut holders) => holders.get_mut().steps -= 1,
            Entry::Vacant(_) => unreachable!("the step has begun"),
        }
        if self.keys.is_empty() {
            // The table of a large `get` is paid for only as long as that lasts.
            self.keys.shrink_to_fit();
        }
    }

    pub(crate) fn wait_last(&mut self, step: Step) {
        self.waiting_steps += 1;
        self.shards.entry(step.shard).or_default().waiting.push_back(step);
    }

    pub(crate) fn wait_first(&mut self, step: Step) {
        self.waiting_steps += 1;
        self.shards.entry(step.shard).or_default().waiting.push_front(step);
    }

    pub(crate) fn take_first_waiting(&mut self, shard: usize) -> Option<Step> {
        if !self.has_waiting() {
            return None;
        }
        let waiting = &mut self.shards.get_mut(&shard)?.waiting;
        let step = waiting.pop_front();
        self.waiting_steps -= usize::from(step.is_some());
        if waiting.is_empty() {
            waiting.shrink_to_fit();
        }
        step
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const WRITE: Action = Action::Write(None);
    const FLUSH: Action = Action::Flush(Duration::ZERO);

    fn step(shard: usize, key: &'static str, action: Action) -> Step {
        let (place, deadline) = Default::default();
        let (hash, key) = (key.as_bytes()[0].into(), key.into());
        Step {
            place,
            shard,
            key,
            hash,
            action,
            deadline,
            timing: None,
            permit: None,
            paced_bytes: None,
        }
    }

    /// Whether `second` may start beside `first`, in the same round of reads and in a later one.
    fn overlaps(first: impl Fn() -> Step, second: impl Fn() -> Step) -> [bool; 2] {
        [0, 1].map(|round| {
            let mut order = Order::default();
            order.try_begin(&first(), Seat::default(), &[]).unwrap();
            let overlaps =
                order.try_begin(&second(), Seat { round, index: 1 }, &[first().key]).is_some();
            order.end(first());
            assert!(overlaps || order.try_begin(&second(), Seat::default(), &[]).is_some());
            overlaps
        })
    }

    #[test]
    fn a_key_has_writes_in_flight_or_reads_that_share_one_answer() {
        let look = Action::Look(Box::default());
        for (first, second, expected) in [
            (WRITE, WRITE, [true, true]),
            (WRITE, Action::Read, [false, false]),
            (Action::Read, WRITE, [false, false]),
            (Action::Read, Action::Read, [true, false]),
            (Action::Read, look.clone(), [true, false]),
            (look, Action::Read, [false, false]),
        ] {
            let first = || step(0, "a", first.clone());
            assert_eq!(overlaps(first, || step(0, "a", second.clone())), expected);
            assert_eq!(overlaps(first, || step(0, "b", second.clone())), [true, true]);
        }
    }

    #[test]
    fn two_keys_of_one_hash_share_no_answer() {
        let [one, other] = ["a1", "a2"].map(|key| move || step(0, key, Action::Read));
        assert_eq!(overlaps(one, other), [false, false]);
    }

    #[test]
    fn a_flush_overlaps_no_read_of_its_shard() {
        let flush = || step(0, "*", FLUSH);
        assert_eq!(overlaps(flush, || step(0, "a", Action::Read)), [false, false]);
        assert_eq!(overlaps(|| step(0, "a", Action::Read), flush), [false, false]);
        assert_eq!(overlaps(flush, || step(1, "b", Action::Read)), [true, true]);
        assert_eq!(overlaps(flush, || step(0, "a", WRITE)), [true, true]);
    }
}
