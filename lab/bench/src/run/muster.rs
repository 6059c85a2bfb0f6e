//! How machines that offer one load together start it together. They meet in the store itself.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use oncue::Outcome;
use oncue_cache::{Change, Session, Value, Write};

use super::{Observer, PATIENCE, PROGRESS_PERIOD, Progress};
use crate::workload::Portion;

/// Long enough for the others to see that a machine has come, and too short for the next run to.
const PRESENCE: Duration = Duration::from_secs(2);

/// Returns once every machine has called this.
pub(super) fn wait_for_all(session: &Session, portion: Portion, observer: Observer) -> Result<()> {
    let (started, key) = (Instant::now(), |index| format!("bench-builder-{index}"));
    loop {
        let value = Value { bytes: Vec::new(), flags: 0, ttl: Some(PRESENCE) };
        let said =
            pollster::block_on(session.write(Write::new(key(portion.index), Change::Set(value))));
        let others = pollster::block_on(session.get_many((0..portion.count).map(key)));
        let ready = others.iter().filter(|it| matches!(it, Outcome::Response(Ok(Some(_))))).count();
        if ready == portion.count && matches!(said, Outcome::Response(Ok(_))) {
            return Ok(());
        }
        ensure!(started.elapsed() < PATIENCE, "only {ready} builders came; start each --builder");
        observer(Progress::Starting { ready, processes: portion.count });
        std::thread::sleep(PROGRESS_PERIOD);
    }
}
