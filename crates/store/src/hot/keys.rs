//! The hot keys of one shard, as one session knows them.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::wire::Known;
use crate::{Seen, Time};

/// Beyond so many, the key that was called hot longest ago makes way.
const KEYS_MAX: usize = 16;

/// A key that no server has called hot for this long is read as any other again.
const MEMORY: Duration = Duration::from_secs(1);

/// Bounds the work of ending one fetch. A further read starts another.
const WAITERS_MAX: usize = 256;

/// After a failure, a read that has no more time than this makes no call of its own.
const CALL_TIME_MIN: Duration = Duration::from_millis(1);

/// What a read must be answered from: all that its session knew of the shard as it began.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Basis {
    /// The shard's founding, epoch and roster.
    pub known: Known,
    /// The latest position that the session has seen.
    pub seen: Seen,
    /// Whether that covers all the others that it has seen. If not, only a replica can tell.
    pub is_checked: bool,
}

/// How a read of a hot key goes on.
#[derive(Debug, PartialEq, Eq)]
pub enum Shared<Answer, Waiter> {
    /// It has this answer now.
    Kept(Answer, Waiter),
    /// It waits for a fetch that is under way.
    Joined,
    /// It waits for a fetch that must now be started, and then be [settled](HotKeys::settle).
    Fetch {
        /// Names that.
        id: u64,
        /// For its [request](crate::wire::GetRequest::stands_for).
        stands_for: u8,
    },
}

/// What a fetch has brought.
pub struct Fetched<Answer> {
    /// The value, or that there is none.
    pub answer: Answer,
    /// The position that it was read at.
    pub seen: Seen,
    /// As in its [response](crate::wire::GetResponse::keep_ms).
    pub keep_ms: u8,
}

/// The reads that waited for a fetch.
#[derive(Debug, PartialEq, Eq)]
pub struct Settled<Waiter> {
    /// Those that have its outcome, with the one that started it first.
    pub ended: Vec<Waiter>,
    /// Those that must be [shared](HotKeys::share) again.
    pub again: Vec<Waiter>,
    /// When its answer will be of no more use, if it was kept.
    pub kept_until: Option<Time>,
}

/// Lets one call answer many reads. A `Waiter` is whatever is told how a read ended.
pub struct HotKeys<Answer, Waiter> {
    keys: Vec<HotKey<Answer>>,
    /// One for each open call, so the transport bounds them.
    fetches: BTreeMap<u64, Fetch<Waiter>>,
    fetches_made: u64,
}

struct HotKey<Answer> {
    key: Box<[u8]>,
    called_hot_at: Time,
    /// False if a server's last word was that it is not. No read then waits for another.
    is_hot: bool,
    /// Since the last fetch was started.
    reads: u8,
    last_fetch: u64,
    copy: Option<Copy<Answer>>,
}

struct Copy<Answer> {
    answer: Answer,
    basis: Basis,
    until: Time,
}

struct Fetch<Waiter> {
    key: Box<[u8]>,
    basis: Basis,
    started_at: Time,
    deadline: Time,
    /// Each with its start and its deadline.
    waiters: Vec<(Waiter, Time, Time)>,
}

impl<Answer: Clone, Waiter> HotKeys<Answer, Waiter> {
    /// Takes a server's word that `key` is hot.
    pub fn note_hot(&mut self, now: Time, key: &[u8]) {
        match self.keys.iter_mut().find(|it| *it.key == *key) {
            Some(known) => (known.called_hot_at, known.is_hot) = (now, true),
            None => self.suspect(now, key, 1),
        }
    }

    /// Has a page's `reads` of a key that it [repeats](super::repeated) wait for one fetch, unless
    /// more is known of the key. They get its answer only if its server then calls the key hot.
    pub fn suspect(&mut self, now: Time, key: &[u8], reads: usize) {
        if self.has(key) {
            return;
        }
        if self.keys.len() == KEYS_MAX {
            let oldest = (0..KEYS_MAX).min_by_key(|&place| self.keys[place].called_hot_at);
            self.keys.swap_remove(oldest.expect("there are keys"));
        }
        // The first of them starts the fetch, which has to stand for the others already.
        let reads = u8::try_from(reads.saturating_sub(1)).unwrap_or(u8::MAX);
        let (key, called_hot_at) = (key.into(), now);
        self.keys.push(HotKey {
            key,
            called_hot_at,
            is_hot: true,
            reads,
            last_fetch: 0,
            copy: None,
        });
    }

    /// Whether a read of `key` should be [shared](Self::share).
    pub fn has(&self, key: &[u8]) -> bool {
        self.keys.iter().any(|it| *it.key == *key)
    }

    /// Whether it [has](Self::has) no key.
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// Drops the answers that are of no more use, and the keys that have cooled.
    pub fn expire(&mut self, now: Time) {
        self.keys.retain_mut(|it| {
            it.copy.take_if(|copy| copy.until <= now);
            now < it.called_hot_at + MEMORY
        });
    }

    /// Takes a read that must end by `deadline`. Its `basis` must be from after it began.
    pub fn share(
        &mut self,
        (now, deadline): (Time, Time),
        (key, basis): (&[u8], Basis),
        waiter: Waiter,
    ) -> Shared<Answer, Waiter> {
        let (id, mut stands_for) = (self.fetches_made + 1, 1);
        if let Some(known) = self.keys.iter_mut().find(|it| *it.key == *key) {
            known.reads = known.reads.saturating_add(1);
            let serves = |other: Basis| known.is_hot && basis.is_checked && other == basis;
            if let Some(copy) = known.copy.as_ref().filter(|it| serves(it.basis) && now < it.until)
            {
                return Shared::Kept(copy.answer.clone(), waiter);
            }
            if let Some(fetch) = self.fetches.get_mut(&known.last_fetch)
                && serves(fetch.basis)
                && fetch.deadline <= deadline
                && fetch.waiters.len() < WAITERS_MAX
            {
                fetch.waiters.push((waiter, now, deadline));
                return Shared::Joined;
            }
            (known.last_fetch, stands_for) = (id, std::mem::take(&mut known.reads));
        }
        let waiters = vec![(waiter, now, deadline)];
        self.fetches
            .insert(id, Fetch { key: key.into(), basis, started_at: now, deadline, waiters });
        self.fetches_made = id;
        Shared::Fetch { id, stands_for }
    }

    /// Ends a fetch, which has brought an answer or has failed. Its session must have taken the
    /// answer's position first.
    ///
    /// A failure ends only the reads that had no more time than the fetch, or have too little left
    /// for another. An answer ends only those that began while it might be used.
    pub fn settle(
        &mut self,
        now: Time,
        id: u64,
        fetched: Option<Fetched<Answer>>,
    ) -> Settled<Waiter> {
        let Fetch { key, basis, started_at, deadline, waiters } =
            self.fetches.remove(&id).expect("a fetch ends once");
        let until =
            fetched.as_ref().map(|it| started_at + Duration::from_millis(it.keep_ms.into()));
        let failed_by = deadline.max(now + CALL_TIME_MIN);
        let mut settled = Settled { ended: Vec::new(), again: Vec::new(), kept_until: None };
        for (waiter, began_at, own_deadline) in waiters {
            let is_ended = settled.ended.is_empty()
                || until.map_or(own_deadline <= failed_by, |until| began_at < until);
            match is_ended {
                true => settled.ended.push(waiter),
                false => settled.again.push(waiter),
            }
        }
        if let Some((Fetched { answer, seen, keep_ms }, until)) = fetched.zip(until)
            && let Some(known) = self.keys.iter_mut().find(|it| it.key == key)
        {
            known.is_hot = keep_ms > 0;
            if known.is_hot {
                known.called_hot_at = known.called_hot_at.max(started_at);
            }
            if known.is_hot && known.copy.as_ref().is_none_or(|it| it.basis.seen <= seen) {
                let basis = Basis { seen, is_checked: true, ..basis };
                (known.copy, settled.kept_until) =
                    (Some(Copy { answer, basis, until }), Some(until));
            }
        }
        settled
    }
}

impl<Answer, Waiter> Default for HotKeys<Answer, Waiter> {
    fn default() -> Self {
        Self { keys: Vec::new(), fetches: BTreeMap::new(), fetches_made: 0 }
    }
}
