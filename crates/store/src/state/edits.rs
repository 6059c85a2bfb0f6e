//! What each conditional edit does to the table.

use super::State;
use crate::table::{Header, Item};
use crate::write::named_version;
use crate::{Conditional, Edit, Marks, Reply, Ttl, Value};

impl State {
    pub(super) fn edit(&mut self, key: &[u8], change: &Conditional, old: Option<Item>) -> Reply {
        let Some(old) = old else { return self.edit_absent(key, &change.edit) };
        let (header, value) = (old.header(), old.as_ref().value);
        let named = change.cas.map(|cas| named_version(cas, header.cas));
        match (&change.edit, named.filter(|&cas| cas != header.cas)) {
            (Edit::Refill(new), Some(cas)) if cas < header.cas => {
                let marks = Marks { is_stale: true, ..header.marks };
                let reply = self.put(key, &new.bytes, (new.flags, marks), header.expires_ms);
                self.claims.carry(&header, self.summary.last_cas);
                reply
            }
            (_, Some(_)) => Reply::Exists,
            (Edit::Refill(new), _) => self.store(key, new),
            (Edit::Append(bytes), _) => self.rewrite(&old, &[value, bytes].concat()),
            (Edit::Prepend(bytes), _) => self.rewrite(&old, &[bytes, value].concat()),
            (Edit::Lease(_), _) => Reply::NotStored,
            (Edit::Delete, _) => {
                self.table.remove(key);
                Reply::Deleted
            }
            (&Edit::Invalidate { touch }, _) => {
                let marks = Marks { is_stale: true, is_claimed: false };
                self.put(key, value, (header.flags, marks), self.expiry_after(&header, touch));
                Reply::Deleted
            }
            (&Edit::Visit { touch, claim }, _) => {
                let was_claimed = header.marks.is_claimed;
                let old_ttl_s = header.ttl_s(self.summary.time_ms);
                let is_claimed = was_claimed || claim.holds(old_ttl_s);
                let marks = Marks { is_claimed, ..header.marks };
                let expires_ms = self.expiry_after(&header, touch);
                let is_no_lease =
                    header.is_no_lease || value.is_empty() && is_claimed && !was_claimed;
                self.keep(&old.with_header(Header { marks, expires_ms, is_no_lease, ..header }));
                Reply::Visited { was_claimed, old_ttl_s }
            }
            (Edit::Release, _) => {
                self.claims.release(header.cas);
                let marks = Marks { is_claimed: false, ..header.marks };
                self.keep(&old.with_header(Header { marks, ..header }));
                Reply::Touched
            }
            (&Edit::Count { step, is_down, touch, .. }, _) => {
                self.count(&old, (step, is_down), header.marks, touch)
            }
            (&Edit::FormerCount(step, is_down, touch, _), _) => {
                self.count(&old, (step, is_down), Marks::default(), touch)
            }
        }
    }

    fn count(
        &mut self,
        old: &Item,
        (step, is_down): (u64, bool),
        marks: Marks,
        touch: Option<Ttl>,
    ) -> Reply {
        let Some(number) = counted(old.as_ref().value, step, is_down) else {
            return Reply::NotANumber;
        };
        let (header, digits) = (&old.header(), number.to_string());
        let expires_ms = self.expiry_after(header, touch);
        self.put(old.key(), digits.as_bytes(), (header.flags, marks), expires_ms);
        self.claims.carry(&Header { marks, ..*header }, self.summary.last_cas);
        let old_ttl_s = header.ttl_s(self.summary.time_ms);
        Reply::Counted { number, cas: self.summary.last_cas, old_ttl_s, is_new: false }
    }

    /// Counts for `incr` and `decr`, whose reply is only the number.
    pub(super) fn count_plainly(&mut self, old: &Item, step: (u64, bool), marks: Marks) -> Reply {
        match self.count(old, step, marks, None) {
            Reply::Counted { number, .. } => Reply::Number(number),
            error => error,
        }
    }

    fn edit_absent(&mut self, key: &[u8], edit: &Edit) -> Reply {
        match *edit {
            Edit::Append(_) | Edit::Prepend(_) => Reply::NotStored,
            Edit::Lease(ttl) => {
                let marks = Marks { is_stale: false, is_claimed: true };
                self.put(key, &[], (0, marks), self.after(ttl))
            }
            Edit::Count { initial: Some((number, ttl)), .. }
            | Edit::FormerCount(.., Some((number, ttl))) => {
                self.store(key, &Value { bytes: number.to_string().into(), flags: 0, ttl });
                Reply::Counted { number, cas: self.summary.last_cas, old_ttl_s: None, is_new: true }
            }
            _ => Reply::NotFound,
        }
    }

    fn expiry_after(&self, old: &Header, touch: Option<Ttl>) -> u64 {
        touch.map_or(old.expires_ms, |ttl| self.after(ttl))
    }
}

/// What a count makes of `value`, if that is a number.
pub(super) fn counted(value: &[u8], step: u64, is_down: bool) -> Option<u64> {
    let number: u64 = str::from_utf8(value.trim_ascii()).ok()?.parse().ok()?;
    Some(if is_down { number.saturating_sub(step) } else { number.wrapping_add(step) })
}
