//! The keys of one run: making them, reading them back and deleting them.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use oncue::Outcome;
use oncue_cache::{Cache, Change, Class, Session, Write};
use pollster::block_on;

use super::journal::{Journal, Occasion};

/// Enough for every shard of a small cluster. A large one gets a list for each shard.
const LISTS_MIN: usize = 64;
const TIMEOUT: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(60);

/// One key, whose value is the IDs of the writes that have run on it.
pub(super) struct List {
    pub(super) name: String,
    pub(super) shard: usize,
}

/// At least one for each shard. The record knows a list by its index.
pub(super) struct Lists {
    pub(super) all: Vec<List>,
    /// The one that made them. The record knows it as client 0.
    pub(super) session: Session,
}

impl Lists {
    /// Their names are new, so a run neither touches other keys nor meets an earlier run's.
    pub(super) fn create(cache: &Cache, client: &oncue::Client) -> Result<Self> {
        let (run, shards) = (rand::random::<u64>(), cache.shard_count());
        let mut names = (0u64..).map(|number| format!("verify-{run:016x}-{number}"));
        let list = |shard| {
            let name = names.find(|name| cache.shard_of(name.as_bytes()) == shard);
            List { name: name.expect("names never run out"), shard }
        };
        let all: Vec<_> = (0..shards).cycle().take(LISTS_MIN.max(shards)).map(list).collect();
        let session = cache.clone().with_timeouts(TIMEOUT, TIMEOUT).session(client.clone());
        for list in &all {
            let (_, outcome) =
                insist(list, || block_on(session.write(Write::set(&*list.name, ""))))?;
            outcome.into_result()?;
        }
        Ok(Self { all, session })
    }

    pub(super) fn is_volatile(&self) -> bool {
        self.session.class() == Class::Volatile
    }

    /// Records a linearizable read of each, which must show every write that was saved.
    pub(super) fn read_back(&self, journal: &mut Journal) -> Result<()> {
        for (key, list) in (0..).zip(&self.all) {
            let read = || block_on(self.session.get_linearizable(list.name.as_bytes()));
            let (start_ns, outcome) = insist(list, read)?;
            journal.add_read(Occasion::ending_now(0, (key, list), start_ns), outcome, true);
        }
        Ok(())
    }

    /// Deletes them all at once. One that stays costs only its memory.
    pub(super) fn delete(&self) {
        let delete = |list: &List| self.session.write(Write::new(&*list.name, Change::Delete));
        let deletes: Vec<_> = self.all.iter().map(delete).collect();
        for delete in deletes {
            let _ = block_on(delete);
        }
    }
}

/// Returns the first response, and when the call that got it began.
fn insist<T>(list: &List, call: impl Fn() -> Outcome<T>) -> Result<(u64, Outcome<T>)> {
    let started = Instant::now();
    while started.elapsed() < PATIENCE {
        let start_ns = oncue::now().as_nanos();
        match call() {
            Outcome::Busy(_) | Outcome::Timeout => {
                oncue_log::say!("waiting for shard {}", list.shard)
            }
            response => return Ok((start_ns, response)),
        }
        std::thread::sleep(Duration::from_secs(1));
    }
    bail!(
        "shard {} does not answer, so nothing can be checked; see `oncue shard status`",
        list.shard
    )
}
