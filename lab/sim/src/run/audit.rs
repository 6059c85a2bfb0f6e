//! Holds all that the clients sent and got back against the promises.

use std::collections::BTreeSet;

use oncue_bench::measure::Tally;
use oncue_bench::plan::Key;
use oncue_history::{Event, Record, check, check_runs};

use crate::books::Books;
use crate::builder::Builder;
use crate::fleet::Fleet;

/// The tally of the whole run, in which every broken promise counts as a wrong answer.
pub(super) fn audit(fleet: &Fleet) -> Tally {
    let mut books = Books::new(&fleet.world);
    fleet.books().for_each(|group| books.merge(group));
    let Books { mut tally, mut history, write_calls, write_calls_run, .. } = books;
    for open_calls in fleet.running_builders().map(Builder::open_calls).filter(|&count| count > 0) {
        tally.count_wrong(&format!("{open_calls} calls had no outcome 50 ms after they started"));
    }

    let writes = history.iter().filter(|record| matches!(record.event, Event::Write { .. }));
    let keys: BTreeSet<_> = writes.map(|record| record.key).collect();
    history.extend(keys.into_iter().filter_map(|key| read_back(fleet, Key(key))));
    let records = history.len() as u64;
    let mut findings = check(history);
    findings.merge(check_runs(&write_calls, &write_calls_run, false));

    tally.add_history(
        records,
        findings.count(),
        findings.examples().iter().map(ToString::to_string),
    );
    tally
}

/// What a key holds at the end, if its replicas have all come equally far. A saved write that has
/// been lost shows here.
fn read_back(fleet: &Fleet, key: Key) -> Option<Record> {
    let (shard, now_ns) = (fleet.world.shard_id(key), fleet.now_ns);
    let view = |server| fleet.host(server).server.as_ref()?.view(shard);
    let [first, second, third] = fleet.world.placement.replicas(key.shard()).map(view);
    let views = [first?, second?, third?];
    views.iter().all(|view| view.position() == views[0].position()).then_some(())?;
    // Each replica is asked for some of the keys, so that one that has diverged shows too.
    let item = views[key.0 as usize % views.len()].get(&key.name());
    let (saw, version) = item.map_or((0, 0), |item| (item.flags, item.cas));
    let event = Event::LinearizableRead { saw, version };
    Some(Record { client: 0, shard, key: key.0, start_ns: now_ns, end_ns: now_ns, event })
}
