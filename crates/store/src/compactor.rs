//! When an engine counts the holes in its replicas' memory, and how fast it closes them.

use std::time::Duration;

use crate::Time;
use crate::table::{Holes, Pass, STEP_BYTES, Table};

/// The holes are counted each time that this part of the keys has changed, or at least a step's.
const COUNT_RATIO: u64 = 64;
/// Pages come free only at the end of a pass, and writes take new ones until then. So a pass goes
/// this many times as fast as they do, whatever their size and whichever table they are for.
const PACE: u64 = 8;
/// Enough for the largest value.
const STEPS_MAX: u64 = 32;
/// A pass also takes a step this often, so that it ends without any write.
const STEP_INTERVAL: Duration = Duration::from_millis(1);

/// One pass at a time goes through all of an engine's tables, in the order of their slots.
#[derive(Default)]
pub(crate) struct Compactor {
    holes: Holes,
    uncounted_bytes: u64,
    /// With the first slot that it has not finished.
    pass: Option<(Pass, usize)>,
    owed_bytes: u64,
    step_at: Time,
}

impl Compactor {
    /// Takes the size of a replica's latest writes, and by how much its keys have grown or shrunk.
    pub(crate) fn note_change(&mut self, written_bytes: u64, changed_bytes: u64) {
        self.uncounted_bytes += written_bytes.max(changed_bytes);
        if self.pass.is_some() {
            self.owed_bytes += PACE * written_bytes;
        }
    }

    /// How many steps are due, given all the tables and their size.
    pub(crate) fn plan<'a>(
        &mut self,
        tables: impl Iterator<Item = &'a Table>,
        memory_bytes: u64,
        now: Time,
    ) -> u64 {
        if self.uncounted_bytes > STEP_BYTES.max(memory_bytes / COUNT_RATIO) {
            self.uncounted_bytes = 0;
            self.holes.count(tables);
            if self.pass.is_none() {
                self.begin_again(memory_bytes);
            }
        }
        let paid = (self.owed_bytes / STEP_BYTES).min(STEPS_MAX);
        self.owed_bytes -= paid * STEP_BYTES;
        let steps = paid.max((self.wake_at() <= now).into());
        if steps > 0 {
            self.step_at = now + STEP_INTERVAL;
        }
        steps
    }

    /// The next step is for the first table from this slot on.
    pub(crate) fn slot(&self) -> Option<usize> {
        self.pass.map(|(_, slot)| slot)
    }

    /// Has `step` take one in the table of that `slot`, and say whether it was the last there.
    pub(crate) fn step(&mut self, slot: usize, step: impl FnOnce(&mut Pass) -> bool) {
        if let Some((pass, next)) = &mut self.pass {
            // A replica has left in the middle of its turn.
            if slot != *next {
                pass.rewind();
            }
            *next = slot + usize::from(step(pass));
        }
    }

    /// Ends the pass, and begins another if there are many holes.
    pub(crate) fn begin_again(&mut self, memory_bytes: u64) {
        self.pass = self.holes.begin_pass(memory_bytes).map(|pass| (pass, 0));
        self.owed_bytes = 0;
    }

    pub(crate) fn wake_at(&self) -> Time {
        if self.pass.is_some() { self.step_at } else { Time::MAX }
    }
}
