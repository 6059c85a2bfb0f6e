//! A shard's memory of its last minute's changes, which tells whether a late write is *overtaken*.
//!
//! From format 14 on, a gateway's writes are judged by [`rivals`](super::rivals) instead. This is
//! for the patient writes of other clients, and of gateways that have yet to be upgraded.
//!
//! A write that nobody awaits can wait out a fault at its client, while another client changes its
//! key. It is overtaken if it began well before that change did, and would have left no trace had
//! it run just before. It then counts as having done so, and does not run. In any doubt it runs.
//!
//! The memory is only appended to, and is read only for a request that has a late write. Replies
//! depend on it, so it is the same on every replica, and snapshots hold it. It is empty until an
//! entry has [`Dates`].

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::dates::{Age, Dates, LeastAge, PROMPT_MS};
use crate::request::CLIENT_NAMES_MAX;
use crate::{Change, Conditional, Edit, RETRY_TIME, Reply, Write, WriteRequest};

/// What an overtaken write replies. No write to one key can otherwise have it.
pub(crate) const OVERTAKEN_REPLY: Reply = Reply::Flushed;

const CHANGE_BYTES: u64 = size_of::<Noted>() as u64;

#[derive(Clone, Default)]
pub(crate) struct Changes {
    /// Oldest first.
    noted: VecDeque<Noted>,
    /// As in the last entry that had dates.
    pub(super) count_max: u32,
}

/// A write that has run.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Noted {
    key_hash: u64,
    saved_ms: u64,
    /// The end of its client's name. Two clients that share it only fail to overtake each other.
    client: u32,
    /// It began at most this long before it was saved. The largest stands for any longer time.
    age_ms: u16,
    effect: Effect,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Effect {
    /// It would have left the same, whatever the key had held.
    Overwrote,
    /// The same, for any value, but not for none.
    Replaced,
    /// It found no value, and stored one.
    Created,
    /// It leaves a trace of any earlier write to its key.
    Other,
    Flushed,
    SetFlush,
    /// It is no write: what follows was timed by another leader's clock.
    NewTerm,
}

/// By when the latest changes of each [`Effect`] had not begun yet.
#[derive(Clone, Copy, Default)]
struct Latest {
    overwrote_ms: u64,
    replaced_ms: u64,
    created_ms: u64,
}

/// What has been done to one key since the last write that the request's own must follow.
#[derive(Default)]
struct Rivals {
    /// They must follow each write of their own client that may have begun by then.
    follows_until_ms: u64,
    in_any_term: Latest,
    in_this_term: Latest,
    /// The search has come to such a write.
    is_closed: bool,
}

impl Changes {
    /// How many fit in so much memory. The queue's room grows by doubling.
    pub(crate) fn count_within(bytes: u64) -> u32 {
        1 << (bytes / CHANGE_BYTES).clamp(1, u32::MAX.into()).ilog2()
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        self.noted.capacity() as u64 * CHANGE_BYTES
    }

    /// Whether a snapshot would have any piece of it.
    pub(crate) fn is_used(&self) -> bool {
        self.count_max > 0 || !self.noted.is_empty()
    }

    pub(super) fn into_noted(self) -> impl Iterator<Item = Noted> {
        self.noted.into_iter()
    }

    pub(super) fn restore(&mut self, noted: Noted) {
        self.noted.push_back(noted);
    }

    pub(super) fn note_new_term(&mut self, saved_ms: u64) {
        let effect = Effect::NewTerm;
        self.push(Noted { key_hash: 0, saved_ms, client: 0, age_ms: 0, effect });
    }

    /// Gives each write of the request to `run`, unless it is overtaken. Returns the replies.
    pub(super) fn run_unless_overtaken(
        &mut self,
        (request, dates): (&WriteRequest, Option<&Dates>),
        saved_ms: u64,
        mut run: impl FnMut(usize, &Write) -> Reply,
    ) -> Vec<Reply> {
        self.forget_before(saved_ms.saturating_sub(RETRY_TIME.as_millis() as u64));
        let ages = dates.map_or(&[][..], |dates| &dates.ages);
        self.count_max = dates.map_or(self.count_max, |dates| dates.changes_max);
        let mut rivals = [false, true].map(|it| self.rivals_of((request, ages), it, saved_ms));
        let reply_to = |(index, write): (usize, &Write)| {
            let (key_hash, age) = (xxh3_64(&write.key), ages.get(index));
            if let Some(least) = age.and_then(|age| lateness(write, age))
                && let Some(rivals) = rivals[usize::from(least.was_unread)].get(&key_hash)
                && rivals.overtake(write, least, saved_ms)
            {
                return OVERTAKEN_REPLY;
            }
            let reply = run(index, write);
            if reply == OVERTAKEN_REPLY && !matches!(write.change, Change::FlushAll(_)) {
                // It has met a rival, and so has not run.
                return reply;
            }
            let (client, effect) = (request.client as u32, Effect::of(&write.change, reply));
            let age_ms = age.and_then(|age| age.most_ms.try_into().ok()).unwrap_or(u16::MAX);
            let noted = Noted { key_hash, saved_ms, client, age_ms, effect };
            for keys in &mut rivals {
                match effect {
                    Effect::Flushed | Effect::SetFlush => {
                        keys.values_mut().for_each(|it| it.add_own(&noted))
                    }
                    _ => keys.get_mut(&key_hash).into_iter().for_each(|it| it.add_own(&noted)),
                }
            }
            self.push(noted);
            reply
        };
        request.writes.iter().enumerate().map(reply_to).collect()
    }

    fn push(&mut self, noted: Noted) {
        while self.noted.len() >= self.count_max as usize && self.noted.pop_front().is_some() {}
        if self.count_max > 0 {
            self.noted.push_back(noted);
        }
    }

    /// For a log time that has been set anew by wall clocks. That undoes any jump of the clock that
    /// dated these changes, and they would seem later than writes which came after them.
    pub(super) fn forget(&mut self) {
        self.noted = VecDeque::new();
    }

    fn forget_before(&mut self, time_ms: u64) {
        while self.noted.pop_front_if(|oldest| oldest.saved_ms < time_ms).is_some() {}
        if self.noted.len() < self.noted.capacity() / 4 {
            self.noted.shrink_to(self.noted.capacity() / 2);
        }
    }

    /// By the hashes of their keys, those of the request's late writes that lay unread, or those of
    /// the others. It reads back as far as the oldest.
    fn rivals_of(
        &self,
        (request, ages): (&WriteRequest, &[Age]),
        was_unread: bool,
        time_ms: u64,
    ) -> FxHashMap<u64, Rivals> {
        let (mut keys, mut from_ms) = (FxHashMap::<u64, Rivals>::default(), u64::MAX);
        let (mut is_this_term, mut flushes) = (true, Rivals::default());
        for (write, age) in request.writes.iter().zip(ages) {
            if let Some(least) = lateness(write, age).filter(|it| it.was_unread == was_unread) {
                let own_ms = if was_unread { began_by_ms(least, time_ms) } else { u64::MAX };
                let rivals = keys.entry(xxh3_64(&write.key)).or_default();
                rivals.follows_until_ms = rivals.follows_until_ms.max(own_ms);
                flushes.follows_until_ms = flushes.follows_until_ms.max(own_ms);
                from_ms = from_ms.min(time_ms.saturating_sub(least.ms.into()));
            }
        }
        for noted in self.noted.iter().rev().take_while(|noted| noted.saved_ms > from_ms) {
            let is_own = noted.client.wrapping_sub(request.client as u32) < CLIENT_NAMES_MAX as u32;
            let is_ahead = |of: &Rivals| is_own && noted.began_ms() <= of.follows_until_ms;
            match noted.effect {
                Effect::NewTerm => is_this_term = false,
                Effect::Flushed | Effect::SetFlush if is_ahead(&flushes) => break,
                Effect::Flushed | Effect::SetFlush => flushes.add(noted, is_this_term),
                _ => match keys.get_mut(&noted.key_hash).filter(|rivals| !rivals.is_closed) {
                    Some(rivals) if is_ahead(rivals) => rivals.close(&flushes),
                    Some(rivals) => rivals.add(noted, is_this_term),
                    None => {}
                },
            }
        }
        keys.values_mut().filter(|it| !it.is_closed).for_each(|rivals| rivals.close(&flushes));
        keys
    }
}

/// Its least age, if it is late enough to have been overtaken. Flushes are judged before they are
/// logged, and a release belongs to whichever value has its claim.
pub(super) fn lateness(write: &Write, age: &Age) -> Option<LeastAge> {
    let is_exempt = match &write.change {
        Change::Conditional(change) => change.edit == Edit::Release,
        change => matches!(change, Change::FlushAll(_)),
    };
    age.least.filter(|least| least.ms > PROMPT_MS && !is_exempt)
}

/// The margin covers clocks that drift, and a stamp that is as far off as a leader allows.
fn began_by_ms(least: LeastAge, time_ms: u64) -> u64 {
    time_ms.saturating_sub(least.ms.into()) + u64::from(PROMPT_MS)
}

impl Noted {
    /// It had not begun before this log time.
    fn began_ms(&self) -> u64 {
        if self.age_ms == u16::MAX { 0 } else { self.saved_ms.saturating_sub(self.age_ms.into()) }
    }
}

impl Rivals {
    fn add(&mut self, noted: &Noted, is_this_term: bool) {
        self.in_any_term.add(noted);
        if is_this_term {
            self.in_this_term.add(noted);
        }
    }

    /// Takes an earlier write of the request itself.
    fn add_own(&mut self, noted: &Noted) {
        match noted.began_ms() <= self.follows_until_ms {
            true => (self.in_any_term, self.in_this_term) = Default::default(),
            false => self.add(noted, true),
        }
    }

    fn close(&mut self, flushes: &Self) {
        for (own, flushed) in [
            (&mut self.in_any_term, flushes.in_any_term),
            (&mut self.in_this_term, flushes.in_this_term),
        ] {
            own.overwrote_ms = own.overwrote_ms.max(flushed.overwrote_ms);
        }
        self.is_closed = true;
    }

    fn overtake(&self, write: &Write, least: LeastAge, time_ms: u64) -> bool {
        let latest = if least.spans_terms { self.in_any_term } else { self.in_this_term };
        let began_by_ms = began_by_ms(least, time_ms);
        latest.overwrote_ms > began_by_ms
            || latest.replaced_ms > began_by_ms && leaves_a_value(&write.change)
            || latest.created_ms > began_by_ms && !may_create(&write.change)
    }
}

impl Latest {
    fn add(&mut self, noted: &Noted) {
        let latest_ms = match noted.effect {
            Effect::Overwrote | Effect::Flushed => &mut self.overwrote_ms,
            Effect::Replaced => &mut self.replaced_ms,
            Effect::Created => &mut self.created_ms,
            Effect::Other | Effect::SetFlush | Effect::NewTerm => return,
        };
        *latest_ms = noted.began_ms().max(*latest_ms);
    }
}

impl Effect {
    fn of(change: &Change, reply: Reply) -> Self {
        let has_stored = matches!(reply, Reply::Stored { .. });
        match change {
            // Even a delete that found nothing was meant to leave nothing.
            Change::Set(_) | Change::Restore(_) | Change::Delete => Self::Overwrote,
            Change::FlushAll(Duration::ZERO) => Self::Flushed,
            Change::FlushAll(_) => Self::SetFlush,
            Change::Add(_) if has_stored => Self::Created,
            Change::Replace(_) if has_stored => Self::Replaced,
            Change::Conditional(change) => match (&**change, reply) {
                (Conditional { cas: None, edit: Edit::Delete }, _) => Self::Overwrote,
                (Conditional { edit: Edit::Lease(_), .. }, Reply::Stored { .. })
                | (_, Reply::Counted { is_new: true, .. }) => Self::Created,
                _ => Self::Other,
            },
            _ => Self::Other,
        }
    }
}

/// Whether it can give a value to a key that has none.
pub(super) fn may_create(change: &Change) -> bool {
    let Change::Conditional(change) = change else {
        return matches!(change, Change::Set(_) | Change::Restore(_) | Change::Add(_));
    };
    matches!(
        change.edit,
        Edit::Lease(_) | Edit::Count { initial: Some(_), .. } | Edit::FormerCount(.., Some(_))
    )
}

/// Whether a key that has a value is sure to have one after it.
fn leaves_a_value(change: &Change) -> bool {
    use Change::{Add, Append, Cas, Decrement, Increment, Prepend, Replace, Set};
    match change {
        Set(value) | Replace(value) | Cas(value, _) => value.ttl != Some(Duration::ZERO),
        change => matches!(change, Add(_) | Append(_) | Prepend(_) | Increment(_) | Decrement(_)),
    }
}
