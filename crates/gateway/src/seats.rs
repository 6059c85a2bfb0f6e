//! Who may be connected. A client may be as idle or as slow as it likes, until another needs its
//! seat.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::Wake;
use std::time::Duration;

use oncue::Time;
use tokio::task::{AbortHandle, Id, JoinSet};

use crate::bell::Bell;
use crate::shortcut::Shortcut;

/// When a connection last took on a whole request. One whose client does not read takes on none.
#[derive(Clone, Default)]
pub(crate) struct Progress {
    at_ns: Arc<AtomicU64>,
    bell: Arc<Bell>,
}

impl Progress {
    pub(crate) fn note(&self, now: Time) {
        self.at_ns.store(now.as_nanos(), Relaxed);
    }

    pub(crate) fn at(&self) -> Time {
        Time::from_nanos(self.at_ns.load(Relaxed))
    }

    /// What wakes the connection.
    pub(crate) fn bell(&self) -> Arc<Bell> {
        Arc::clone(&self.bell)
    }
}

/// One task for each connection.
pub(crate) struct Seats {
    count: usize,
    patience: Duration,
    tasks: JoinSet<()>,
    taken: HashMap<Id, (Progress, AbortHandle)>,
    /// Nobody's patience ends sooner, so a crowd at the door does not cost a search each.
    search_at: Time,
}

impl Seats {
    pub(crate) fn new(count: usize, patience: Duration) -> Self {
        let (tasks, taken, search_at) = Default::default();
        Self { count, patience, tasks, taken, search_at }
    }

    /// Whether a seat is free. If none is, the connection that has been still for longest is
    /// closed, provided that this has been too long.
    pub(crate) async fn make_room(&mut self, now: Time) -> bool {
        while let Some(ended) = self.tasks.try_join_next_with_id() {
            self.taken.remove(&ended.map_or_else(|error| error.id(), |(id, ())| id));
        }
        if self.taken.len() < self.count || now < self.search_at {
            return self.taken.len() < self.count;
        }
        let Some((progress, task)) = self.taken.values().min_by_key(|(it, _)| it.at()) else {
            return false;
        };
        self.search_at = progress.at() + self.patience;
        if now < self.search_at {
            return false;
        }
        task.abort();
        // Its descriptor is free only once its task has ended.
        let ended = self.tasks.join_next_with_id().await.expect("a seat is taken");
        self.taken.remove(&ended.map_or_else(|error| error.id(), |(id, ())| id));
        true
    }

    /// Wakes every connection, and waits until all have ended.
    pub(crate) async fn see_out(&mut self) {
        self.taken.values().for_each(|(progress, _)| progress.bell.wake_by_ref());
        while self.tasks.join_next().await.is_some() {}
    }

    /// Closes the connections that are left, and says how many they were.
    pub(crate) async fn close_all(mut self) -> usize {
        let count = self.tasks.len();
        self.tasks.shutdown().await;
        count
    }

    /// Takes the seat that [`Seats::make_room`] has just found.
    pub(crate) fn take<Served>(&mut self, now: Time, serve: impl FnOnce(Progress) -> Served)
    where
        Served: Future<Output = ()> + Send + 'static,
    {
        let progress = Progress::default();
        progress.note(now);
        let (shortcut, served) = Shortcut::to(serve(progress.clone()));
        progress.bell.set_shortcut(&shortcut);
        let task = self.tasks.spawn(served);
        self.taken.insert(task.id(), (progress, task));
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::{self, error::TryRecvError};

    use super::*;

    #[tokio::test]
    async fn a_newcomer_gets_the_seat_of_whoever_has_been_still_for_too_long() {
        let at = |seconds: u64| Time::from_nanos(seconds * 1_000_000_000);
        let mut seats = Seats::new(2, Duration::from_secs(30));
        let [(busy, mut is_busy_open), (_, mut is_still_open)] = [1, 2].map(|second| {
            let ((open, is_open), mut kept) = (oneshot::channel::<()>(), None);
            seats.take(at(second), |progress| {
                kept = Some(progress);
                async move { (std::future::pending::<()>().await, drop(open)).0 }
            });
            (kept.unwrap(), is_open)
        });
        busy.note(at(20));
        assert!(!seats.make_room(at(31)).await);
        assert!(seats.make_room(at(32)).await);
        assert_eq!(is_still_open.try_recv(), Err(TryRecvError::Closed));
        // With a seat free, nobody is closed however long it has been.
        assert!(seats.make_room(at(1000)).await);
        assert_eq!(is_busy_open.try_recv(), Err(TryRecvError::Empty));
    }
}
