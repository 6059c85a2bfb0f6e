//! The last reads of a visit. Whoever runs the cluster may have broken it meanwhile, and the load
//! itself reads few of the keys that it has written.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use oncue::Client;
use oncue_cache::{Change, Session, Write};
use oncue_history::{Event, Record};
use pollster::block_on;

use super::PROGRESS_PERIOD;
use crate::clock::RunClock;
use crate::plan::{Key, Plan};

const PATIENCE: Duration = Duration::from_secs(30);
const READS_AT_ONCE: usize = 128;
/// No builder has this ID.
const CLIENT: u32 = 0;
/// No write has this ID, so the checker names a read that is said to have seen it.
const WRONG_VALUE: Event = Event::LinearizableRead { saw: u32::MAX, version: u64::MAX };

/// Each read must show every write to its key that was saved.
pub(super) fn add_last_reads(
    session: &Session,
    client: &Client,
    plan: &Plan,
    clock: &RunClock,
    records: &mut Vec<Record>,
) -> Result<()> {
    let mut written = BTreeMap::<_, BTreeSet<_>>::new();
    for record in records.iter().filter(|it| matches!(it.event, Event::Write { .. })) {
        written.entry(Key(record.key).shard()).or_default().insert(record.key);
    }
    for (shard, keys) in written {
        let start_ns = clock.now_ns();
        // A session reads its own writes, and so all that the shard's log has before this one.
        let marker = Write::new("bench-marker", Change::Delete);
        insist(shard, || block_on(session.write_to(shard, marker.clone())).into_result())?;
        for keys in Vec::from_iter(keys.into_iter().map(Key)).chunks(READS_AT_ONCE) {
            let events = insist(shard, || read(session, client, plan, keys))?;
            let end_ns = clock.now_ns();
            records.extend(keys.iter().zip(events).map(|(key, event)| Record {
                client: CLIENT,
                shard: key.shard_id(),
                key: key.0,
                start_ns,
                end_ns,
                event,
            }));
        }
    }
    Ok(())
}

fn read(session: &Session, client: &Client, plan: &Plan, keys: &[Key]) -> Result<Vec<Event>> {
    let mut page = client.page();
    let reads =
        keys.iter().map(|&key| (key, session.get_in_shard(&mut page, key.shard(), &key.name())));
    let reads = Vec::from_iter(reads);
    block_on(page.all());
    let events = reads.into_iter().map(|(key, handle)| {
        let found = page.take(handle).outcome.into_result()?;
        let item = found.as_ref().map(|found| found.item());
        let item = item.filter(|item| plan.value(key, item.flags).matches(item.value));
        Ok(item
            .map_or(WRONG_VALUE, |it| Event::LinearizableRead { saw: it.flags, version: it.cas }))
    });
    events.collect()
}

fn insist<T, E: Debug>(shard: usize, call: impl Fn() -> Result<T, E>) -> Result<T> {
    let started = Instant::now();
    loop {
        match call() {
            Ok(answer) => return Ok(answer),
            Err(error) if started.elapsed() > PATIENCE => {
                bail!("cannot read shard {shard} back ({error:?}); see `oncue shard status`")
            }
            Err(_) => std::thread::sleep(PROGRESS_PERIOD),
        }
    }
}
