//! What an operator does: reading a service's state, and taking the steps of a
//! [change](super::change).

use std::time::{Duration, Instant};

use super::change::{Move, Progress, Status};
use super::keys::{Stored, survey};
use super::record::{GENERATION_MAX, Setting};
use super::{RETURN_TIME, Registry};
use crate::{Error, SHARDS_MAX};

/// Calls wait while hosts acknowledge, so the first looks after a write follow closely.
const LOOK_GAP_MIN: Duration = Duration::from_millis(1);
const LOOK_GAP_MAX: Duration = Duration::from_millis(200);

impl Registry {
    pub(crate) fn status(&self, service: &str) -> Result<Status, Error> {
        Ok(self.survey(service)?.1)
    }

    pub(crate) fn set_shard_count(
        &self,
        service: &str,
        (count, generation): (usize, u32),
        limit: Duration,
        mut on_wait: impl FnMut(&str),
    ) -> Result<(), Error> {
        let wanted = Setting::new(count, generation).ok_or_else(|| {
            Error::Invalid(format!(
                "give a shard count of 1 to {SHARDS_MAX}, and a generation of 1 to {GENERATION_MAX}"
            ))
        })?;
        let (started, folder, mut has_written) = (Instant::now(), self.folder(service), false);
        let mut written_at = started;
        // etcd may have lost hosts just before the first look, or whenever the record is not as
        // this command left it. A loss shows no other sign once one host has written that back.
        let (mut revision, mut unchanged_since) = (None, started);
        loop {
            let asked_at = Instant::now();
            let (stored, status) = self.survey(service)?;
            if revision.replace(stored.revision()) != Some(stored.revision()) {
                unchanged_since = Instant::now();
            }
            let has_let_hosts_return = asked_at >= unchanged_since + RETURN_TIME;
            let record = match status.plan(wanted, Progress { has_written, has_let_hosts_return }) {
                Move::Finish => return Ok(()),
                Move::Refuse(why) => {
                    let what = format!("cannot set the shard count of {service}");
                    return Err(Error::Invalid(format!("{what}: {why}")));
                }
                Move::Wait(reason) if started.elapsed() >= limit => {
                    let state = match status.next() {
                        None if status.in_use() == wanted => return Ok(()),
                        Some(_) => "calls fail until the change ends, which the hosts will see to",
                        None => "nothing has changed, so try again",
                    };
                    return Err(Error::Unfinished(format!(
                        "gave up waiting for {reason}; {state}"
                    )));
                }
                Move::Wait(reason) => {
                    on_wait(&reason);
                    std::thread::sleep(
                        (written_at.elapsed() / 8).clamp(LOOK_GAP_MIN, LOOK_GAP_MAX),
                    );
                    continue;
                }
                Move::Probe => status.record,
                Move::Write(record) => record,
            };
            let etcd = &self.watcher.etcd;
            let written = etcd.call(async |client| stored.replace(client, &folder, record).await);
            if let Some(own) = written.map_err(unusable)? {
                (has_written, revision) = (true, Some(own));
            }
            written_at = Instant::now();
        }
    }

    fn survey(&self, service: &str) -> Result<(Stored, Status), Error> {
        let folder = self.folder(service);
        self.watcher.etcd.call(async |client| survey(client, &folder).await).map_err(unusable)
    }
}

fn unusable(error: oncue_etcd::Error) -> Error {
    Error::Unfinished(format!("cannot use etcd: {error}"))
}
