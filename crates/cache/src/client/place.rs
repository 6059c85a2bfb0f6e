//! Where a shard is, and what this process has learned of it. Its addresses are hints: a server
//! that does not hold the shard says so. Its founding, epoch and roster go with every request.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize};

use arc_swap::ArcSwap;
use oncue_store::gate::Notice;
use oncue_store::wire::Known;
use oncue_store::{Answer, CopyBackoff, Epoch, Hints, Refusal, decode};
use oncue_sync::plain::Mutex;

use crate::wire::Whereabouts;

/// Shared by all the sessions of a [`Cache`](crate::Cache).
// A page reads hundreds. All that a read needs is in the first cache line, which writes leave
// alone.
#[repr(C, align(64))]
pub(super) struct ShardPlace {
    pub(super) id: u64,
    /// The number of the latest epoch that a map or a server has named, above its nonce, if that
    /// was named too. A token's does not count, since it may have passed through anybody's hands.
    epoch: AtomicU64,
    /// Zero until a map has named it, or a server has answered from it.
    founding: AtomicU32,
    /// That of `whereabouts`, which a read need not load.
    roster_version: AtomicU32,
    /// Counts the changes of `whereabouts` and `first_calls`, each after it is stored. A route is
    /// kept for as long as this stays the same, so a call need not look at those.
    pub(super) changes: AtomicU32,
    pub(super) copy_backoff: CopyBackoff,
    /// The one server that reads go to while it holds the shard, if they are confined.
    pub(super) read_server: Option<SocketAddr>,
    pub(super) whereabouts: ArcSwap<Whereabouts>,
    pub(super) first_calls: ArcSwap<FirstCalls>,
    pub(super) replicas: usize,
    pub(super) leader_hint: AtomicUsize,
    /// When the shard may next be [reminded](super::reminder) of `epoch`.
    pub(super) reminder_due_ns: AtomicU64,
    /// Only its time is used.
    time_hint: Mutex<Hints>,
}

/// Where a read's first call may go.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct FirstCalls {
    pub(super) holders: Vec<Holder>,
    /// How many of the first are near, or 0 if all are alike.
    pub(super) near: usize,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Holder {
    /// By its rank, so that a move which only the servers tell of is followed too.
    Voter(usize),
    Copy(SocketAddr),
}

impl ShardPlace {
    pub(super) fn new(
        id: u64,
        (whereabouts, first_calls): (Whereabouts, FirstCalls),
        read_server: Option<SocketAddr>,
    ) -> Self {
        Self {
            id,
            epoch: AtomicU64::new(0),
            founding: AtomicU32::new(0),
            roster_version: AtomicU32::new(whereabouts.version),
            changes: AtomicU32::new(0),
            copy_backoff: CopyBackoff::default(),
            first_calls: ArcSwap::from_pointee(first_calls),
            replicas: whereabouts.addresses.len(),
            whereabouts: ArcSwap::from_pointee(whereabouts),
            leader_hint: AtomicUsize::new(0),
            reminder_due_ns: AtomicU64::new(0),
            time_hint: Mutex::default(),
            read_server,
        }
    }

    /// Takes the epoch that a server has answered from.
    pub(super) fn hear_of_epoch(&self, Epoch { number, nonce, .. }: Epoch) {
        let epoch = u64::from(number) << 32 | u64::from(nonce);
        // Every read comes here, and a write would take the line from the other cores.
        if epoch > self.epoch.load(Relaxed) {
            self.epoch.fetch_max(epoch, Relaxed);
        }
    }

    /// Keeps to the founding that a server has answered from, if it knew of none.
    pub(super) fn hear_of_founding(&self, founding: u32) {
        if founding != 0 && self.founding.load(Relaxed) == 0 {
            _ = self.founding.compare_exchange(0, founding, Relaxed, Relaxed);
        }
    }

    /// Of two epochs with one number, that in the later map holds.
    pub(super) fn take_epoch_from_map(&self, Epoch { number, nonce, founding }: Epoch) {
        let (number, nonce) = (u64::from(number), u64::from(nonce));
        let later = |known: u64| (number >= known >> 32).then_some(number << 32 | nonce);
        _ = self.epoch.fetch_update(Relaxed, Relaxed, later);
        self.hear_of_founding(founding);
    }

    /// Takes a later map. Until the founding is known, a server of any could be believed, so
    /// the whereabouts that were heard give way to the map's. True ones are heard again.
    pub(super) fn follow(&self, epoch: Epoch, news: Whereabouts) {
        let is_first_named = self.founding.load(Relaxed) == 0 && epoch.founding != 0;
        self.take_epoch_from_map(epoch);
        if is_first_named {
            self.roster_version.store(news.version, Relaxed);
            self.replace(news, |news, known| news != known);
        } else {
            // Addresses may change though the roster does not.
            self.replace(news, |news, known| news.version >= known.version && news != known);
        }
    }

    /// Takes a later map's read copies.
    pub(super) fn follow_copies(&self, first_calls: FirstCalls) {
        if **self.first_calls.load() != first_calls {
            self.first_calls.store(Arc::new(first_calls));
            self.changes.fetch_add(1, Release);
        }
    }

    fn epoch(&self) -> Epoch {
        let (epoch, founding) = (self.epoch.load(Relaxed), self.founding.load(Relaxed));
        Epoch { number: (epoch >> 32) as u32, nonce: epoch as u32, founding }
    }

    #[inline]
    pub(super) fn known(&self) -> Known {
        Known::new(self.epoch(), self.roster_version.load(Relaxed))
    }

    /// Takes what a server says, and returns whether that was news.
    pub(super) fn take_from_server(&self, news: Whereabouts) -> bool {
        self.replace(news, |news, known| news.version > known.version)
    }

    fn replace(
        &self,
        news: Whereabouts,
        is_better: fn(&Whereabouts, &Whereabouts) -> bool,
    ) -> bool {
        if news.addresses.len() != self.replicas || !is_better(&news, &self.whereabouts.load()) {
            return false;
        }
        let (version, news) = (news.version, Arc::new(news));
        self.whereabouts
            .rcu(|known| Arc::clone(if is_better(&news, known) { &news } else { known }));
        self.changes.fetch_add(1, Release);
        self.roster_version.fetch_max(version, Relaxed);
        true
    }

    /// Decodes the response to a write or a barrier, and the founding or whereabouts that follow.
    pub(super) fn read_answer(&self, response: &[u8]) -> Answer {
        let (response, _) = Notice::split_from(response);
        let answer = decode(response).unwrap_or(Answer::Unknown);
        if let Answer::Done(_, progress) = answer {
            self.hear_of_epoch(Epoch::of_position(progress.position));
            if !self.known().names_epoch_of(progress.position)
                && let Ok((_, founding, told)) = decode::<(Answer, u32, Option<Epoch>)>(response)
            {
                self.hear_of_founding(founding);
                self.hear_of_epoch(told.unwrap_or_default());
            }
        } else if matches!(answer.refusal(), Some(Refusal::NotLeader(_)))
            && let Ok((_, news)) = decode::<(Answer, Whereabouts)>(response)
        {
            self.take_from_server(news);
        }
        answer
    }

    pub(super) fn hints(&self) -> Hints {
        Hints { leader: self.leader_hint.load(Relaxed), ..*self.time_hint.lock() }
    }

    pub(super) fn share(&self, hints: Hints) {
        self.leader_hint.store(hints.leader, Relaxed);
        self.time_hint.lock().take_time(hints);
    }
}
