//! Which writes a full shard can take, since they would add nothing.

use super::State;
use super::edits::counted;
use crate::write::named_version;
use crate::{Change, Edit, ItemRef, Write};

/// What a write would do to the value that its key has now.
enum Effect {
    /// It stores this many bytes.
    Stores(usize),
    /// Its condition fails. If another write changed that, it would store this many.
    Declines(usize),
    /// At most a number's few digits, whatever runs before it.
    Nothing,
}

impl State {
    /// Whether `write` would leave its key's value no longer than it is. `is_settled` says whether
    /// no other write to the key can run first.
    pub(crate) fn adds_nothing(&self, write: &Write, is_settled: impl FnOnce() -> bool) -> bool {
        let old = self.table.get(&write.key, self.summary.time_ms).map(|item| item.as_ref());
        let fits = |bytes| old.is_some_and(|old| bytes <= old.value.len());
        match effect(write, old) {
            Effect::Stores(bytes) => fits(bytes),
            Effect::Declines(bytes) => fits(bytes) || is_settled(),
            Effect::Nothing => true,
        }
    }
}

fn effect(write: &Write, old: Option<ItemRef<'_>>) -> Effect {
    let stores_if =
        |holds, bytes| if holds { Effect::Stores(bytes) } else { Effect::Declines(bytes) };
    let named = |cas: Option<u64>| Some(named_version(cas?, old?.cas));
    let is_at = |cas| old.is_some_and(|old| named(cas).is_none_or(|cas| cas == old.cas));
    let count = |step, is_down| match old.and_then(|old| counted(old.value, step, is_down)) {
        Some(number) => Effect::Stores(number.to_string().len()),
        None => Effect::Nothing,
    };
    let bytes = write.value_bytes();
    let joined_bytes = bytes + old.map_or(0, |old| old.value.len());
    match &write.change {
        Change::Set(_) | Change::Restore(_) => Effect::Stores(bytes),
        Change::Add(_) => stores_if(old.is_none(), bytes),
        Change::Replace(_) => stores_if(old.is_some(), bytes),
        Change::Cas(_, cas) => stores_if(is_at(Some(*cas)), bytes),
        Change::Append(_) | Change::Prepend(_) => stores_if(old.is_some(), joined_bytes),
        Change::Increment(step) | Change::FormerIncrement(step) => count(*step, false),
        Change::Decrement(step) | Change::FormerDecrement(step) => count(*step, true),
        Change::Delete | Change::Touch(_) | Change::FlushAll(_) => Effect::Nothing,
        Change::Conditional(change) => match change.edit {
            Edit::Append(_) | Edit::Prepend(_) => stores_if(is_at(change.cas), joined_bytes),
            Edit::Refill(_) => {
                stores_if(old.is_some_and(|old| named(change.cas) <= Some(old.cas)), bytes)
            }
            Edit::Lease(_) => stores_if(old.is_none(), 0),
            Edit::Count { step, is_down, initial, .. }
            | Edit::FormerCount(step, is_down, _, initial) => match (old, initial) {
                (None, Some((number, _))) => Effect::Stores(number.to_string().len()),
                _ if is_at(change.cas) => count(step, is_down),
                _ => Effect::Nothing,
            },
            Edit::Delete | Edit::Invalidate { .. } | Edit::Visit { .. } | Edit::Release => {
                Effect::Nothing
            }
        },
    }
}
