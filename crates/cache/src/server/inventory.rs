//! The thread that tells operators' commands what is in `set-aside/`, since a core reads no file.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use std::thread::{self, Thread};

use crossbeam_queue::ArrayQueue;
use futures_channel::oneshot;
use oncue::Failure;

use super::disk::{Disk, Export};
use super::shared::Shared;
use crate::admin::SetAside;

const QUESTIONS_MAX: usize = 16;

/// The shards' ids, and where the answer goes.
type Question = (BTreeSet<u64>, oneshot::Sender<Vec<SetAside>>);

pub(super) struct Inventory {
    questions: ArrayQueue<Question>,
    thread: OnceLock<Thread>,
}

impl Inventory {
    pub(super) fn new() -> Self {
        Self { questions: ArrayQueue::new(QUESTIONS_MAX), thread: OnceLock::new() }
    }

    /// The most advanced copy of each of these shards that a replica has left behind.
    pub(super) async fn ask(&self, shard_ids: BTreeSet<u64>) -> Result<Vec<SetAside>, Failure> {
        let (answer, answered) = oneshot::channel();
        let thread = self.thread.get().ok_or(Failure::Busy)?;
        self.questions.push((shard_ids, answer)).map_err(|_| Failure::Busy)?;
        thread.unpark();
        answered.await.map_err(|_| Failure::Busy)
    }

    pub(super) fn run(&self, shared: &Shared, disk: &Disk) {
        self.thread.get_or_init(thread::current);
        while !shared.is_stopping() {
            let Some((shard_ids, answer)) = self.questions.pop() else {
                thread::park();
                continue;
            };
            let is_wanted = || !shared.is_stopping() && !answer.is_canceled();
            if let Some(copies) = best_copies(disk, &shard_ids, is_wanted) {
                // Whoever asked may have gone.
                let _ = answer.send(copies);
            }
        }
    }
}

fn best_copies(
    disk: &Disk,
    shard_ids: &BTreeSet<u64>,
    is_wanted: impl Fn() -> bool,
) -> Option<Vec<SetAside>> {
    let mut copies = Vec::new();
    for (path, shard_id) in disk.copies_of_leavers() {
        is_wanted().then_some(())?;
        if shard_ids.contains(&shard_id) {
            let position = Export::end_of(&path).map_or(0, |(_, end)| end.position);
            copies.push(SetAside { shard_id, path: path.display().to_string(), position });
        }
    }
    copies.sort_by_key(|it| it.position);
    let best = BTreeMap::from_iter(copies.into_iter().map(|it| (it.shard_id, it)));
    Some(best.into_values().collect())
}
