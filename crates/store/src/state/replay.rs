//! Running a log of which a part is lost, for an export.
//!
//! A log has requests, and not their outcomes. After a loss, any key may hold anything, any flush
//! may be pending, and the count of versions is unknown. So whether an `add`, `append` or `cas`
//! stored, and what, can no longer be worked out. Nor can whether a late write was overtaken.

use raft::eraftpb::Entry;
use rustc_hash::FxHashSet;

use super::changes::lateness;
use super::{Action, Command, State};
use crate::dates::Age;
use crate::origins::Origin;
use crate::{Change, Conditional, Edit, Malformed, Write, WriteRequest};

/// What to make of a write that comes after a loss, and whose outcome depends on what is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unsure {
    /// It does not run, so each key is left with a value that it surely had.
    LeftOut,
    /// It runs on what is left, which gives the likeliest values.
    Run,
    /// The same, but one that has a whole value stores that, whatever its condition.
    Stored,
}

pub(crate) struct Replay {
    unsure: Unsure,
    loss: Option<Loss>,
}

/// What is known since the last loss.
#[derive(Default)]
struct Loss {
    /// That of the first entry after it, or of the last before it if there is one.
    term: Option<u64>,
    clients: FxHashSet<u128>,
    absent_keys: FxHashSet<Vec<u8>>,
}

impl Replay {
    pub(crate) fn new(unsure: Unsure) -> Self {
        Self { unsure, loss: None }
    }

    /// Takes the news that `state` lacks something.
    pub(crate) fn note_loss(&mut self, state: &State) {
        let term = Some(state.summary.term).filter(|&term| term > 0);
        self.loss = Some(Loss { term, ..Loss::default() });
    }

    pub(crate) fn apply(&mut self, state: &mut State, entry: &Entry) -> Result<(), Malformed> {
        let mut command = Command::of(entry)?;
        if let Some(loss) = &mut self.loss {
            let has_same_leader = *loss.term.get_or_insert(entry.term) == entry.term;
            let (request, origins, dates) = match &mut command {
                Some(Command { action: Action::Write(request), dates, .. }) => {
                    (Some(request), None, dates.as_ref())
                }
                Some(Command {
                    action: Action::Proxied { request, origins, .. }, dates, ..
                }) => (Some(request), Some(origins), dates.as_ref()),
                _ => (None, None, None),
            };
            if let Some(request) = request.filter(|it| state.settled(it).is_none()) {
                let ages = dates.map_or(&[][..], |dates| &dates.ages);
                let origins = origins.map_or(&mut [][..], |origins| origins);
                loss.sift((request, ages, origins), has_same_leader, self.unsure);
            }
        }
        state.run_command(entry, command);
        Ok(())
    }
}

impl Loss {
    fn sift(
        &mut self,
        (request, ages, origins): (&mut WriteRequest, &[Age], &mut [Origin]),
        has_same_leader: bool,
        unsure: Unsure,
    ) {
        // A later leader may have logged a lost request again, and that copy did not run.
        let has_run = !self.clients.insert(request.client) || has_same_leader;
        for (index, write) in request.writes.iter_mut().enumerate() {
            // What is left of the memory cannot judge it, and most late writes run.
            let guard = origins.get_mut(index).and_then(|origin| origin.guard.take());
            let is_prompt =
                guard.is_none() && ages.get(index).and_then(|age| lateness(write, age)).is_none();
            let is_sure = self.absent_keys.remove(&write.key) || is_independent(&write.change);
            let is_sure = is_sure && is_prompt;
            if has_run && is_prompt && write.change == Change::Delete {
                self.absent_keys.insert(write.key.clone());
            }
            match unsure {
                Unsure::LeftOut if !is_sure => *write = Write::nothing(&write.key),
                Unsure::Stored if !is_sure => drop_condition(&mut write.change),
                _ => {}
            }
        }
    }
}

/// Whether it makes no value, or the same one whatever its key holds.
fn is_independent(change: &Change) -> bool {
    match change {
        Change::Conditional(change) => matches!(
            **change,
            Conditional { cas: None, edit: Edit::Delete | Edit::Invalidate { .. } }
                | Conditional { edit: Edit::Visit { .. } | Edit::Release, .. }
        ),
        Change::Set(_) | Change::Restore(_) => true,
        Change::Delete | Change::Touch(_) | Change::FlushAll(_) => true,
        _ => false,
    }
}

fn drop_condition(change: &mut Change) {
    match change {
        Change::Add(value) | Change::Replace(value) | Change::Cas(value, _) => {
            *change = Change::Set(std::mem::take(value));
        }
        Change::Conditional(conditional) => match &mut conditional.edit {
            Edit::Refill(value) => *change = Change::Set(std::mem::take(value)),
            _ => conditional.cas = None,
        },
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dates::{Dates, LeastAge};
    use crate::{Table, Value, encode};

    /// A `delete` and an `add` of one client follow a loss in term 1.
    fn is_add_sure(term: u64, late_ms: u32) -> bool {
        let (mut state, mut replay) = (State::new(Table::new(1)), Replay::new(Unsure::LeftOut));
        state.summary.term = 1;
        replay.note_loss(&state);
        for (index, change) in (1..).zip([Change::Delete, Change::Add(Value::default())]) {
            let writes = vec![Write::new("k", change)];
            let action =
                Action::Write(WriteRequest { client: 1, sequence: index, expires_ms: 1, writes });
            let least = (index == 1).then_some(LeastAge {
                ms: late_ms,
                spans_terms: false,
                was_unread: false,
            });
            let dates = Some(Dates { changes_max: 8, ages: vec![Age { most_ms: late_ms, least }] });
            let data = encode(&Command { time_ms: 0, action, skipped_ms: 0, dates }).into();
            replay.apply(&mut state, &Entry { index, term, data, ..Entry::default() }).unwrap();
        }
        state.table.get(b"k", 0).is_some()
    }

    #[test]
    fn a_delete_makes_its_key_known_unless_it_may_be_a_repeat_or_overtaken() {
        assert!(is_add_sure(1, 0));
        assert!(!is_add_sure(2, 0) && !is_add_sure(1, 5_000));
    }
}
