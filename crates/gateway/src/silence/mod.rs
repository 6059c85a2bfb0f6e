//! Which shards have fallen silent, for all of a gateway's connections.
//!
//! A pipeline that a dead shard holds up has one timeout to find out about every other shard that
//! its unread requests may name, since one outage kills many. So the gateway asks them all itself.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures_lite::StreamExt;
use oncue::{Outcome, Time};
use oncue_cache::{Change, Claim, Edit, Write, shard_of};
use oncue_sync::plain::Mutex;

use crate::clock;
use crate::store::{Call, Store};

/// However many shards there are, those that answer get no more than one probe in this time
/// between them.
const PROBE_GAP: Duration = Duration::from_micros(500);

/// Says whether the shard answered.
type Probe = dyn Fn(Time, usize) -> Call<bool> + Send + Sync;

pub(crate) struct Silence {
    timeout: Duration,
    probe: Box<Probe>,
    shards: Box<[Mutex<Record>]>,
    next_survey_at: Mutex<Time>,
    /// No shard's silence began after this.
    last_asked_at_ns: AtomicU64,
}

/// What is known of one shard. Only writes count, since a shard that has stopped may still read.
#[derive(Default)]
struct Record {
    heard_at: Time,
    /// When the first of the probes began that it has since left unanswered.
    asked_at: Option<Time>,
    is_being_probed: bool,
    probe_ended_at: Time,
}

impl Silence {
    /// `session` must be no connection's, whose writes the probes would hold up.
    pub(crate) fn new(session: impl Store, timeout: Duration) -> Arc<Self> {
        let shards = (0..session.shards()).map(|_| Mutex::default()).collect();
        let keys = key_in_each(session.shards());
        let probe = Box::new(move |deadline, shard: usize| -> Call<bool> {
            Box::pin(ask(session.clone(), deadline, timeout, (shard, keys[shard].clone())))
        });
        let (next_survey_at, last_asked_at_ns) = Default::default();
        Arc::new(Self { timeout, probe, shards, next_survey_at, last_asked_at_ns })
    }

    /// Whether a call that ended so, after this long, shows that its shard holds up pipelines.
    pub(crate) fn is_slow_failure(&self, has_failed: bool, took: Duration) -> bool {
        has_failed && took > self.timeout / 2
    }

    pub(crate) fn note_answer(&self, shard: usize, now: Time) {
        let mut record = self.shards[shard].lock();
        (record.heard_at, record.asked_at) = (now, None);
    }

    /// Probes every shard that has not been heard from `since`.
    pub(crate) fn survey(self: &Arc<Self>, since: Time, now: Time) {
        let mut next_at = self.next_survey_at.lock();
        if now >= *next_at {
            let mut count = 0;
            for (shard, record) in self.shards.iter().enumerate() {
                let mut record = record.lock();
                if record.heard_at <= since && !record.is_being_probed {
                    self.start_probe(shard, &mut record, now);
                    count += 1;
                }
            }
            *next_at = now + PROBE_GAP * count;
        }
    }

    /// Whether a probe of the shard is overdue. While that is asked, probes go on, so that a shard
    /// that is back is soon known to be.
    pub(crate) fn is_silent(self: &Arc<Self>, shard: usize, now: Time) -> bool {
        self.asked_at(shard, now).is_some_and(|asked_at| asked_at + self.timeout / 4 < now)
    }

    fn asked_at(self: &Arc<Self>, shard: usize, now: Time) -> Option<Time> {
        let mut record = self.shards[shard].lock();
        if record.asked_at.is_some() && !record.is_being_probed {
            self.start_probe(shard, &mut record, now);
        }
        record.asked_at
    }

    /// Whether a shard [is silent](Self::is_silent), and has been for less than this `time`.
    pub(crate) fn has_begun_within(self: &Arc<Self>, time: Duration, now: Time) -> bool {
        let is_new = |at: &Time| *at + self.timeout / 4 < now && now < *at + time;
        // All are looked at, so that the probes of all go on.
        let asked = (0..self.shards.len()).filter_map(|shard| self.asked_at(shard, now));
        now < Time::from_nanos(self.last_asked_at_ns.load(Relaxed)) + time
            && asked.filter(is_new).count() > 0
    }

    fn start_probe(self: &Arc<Self>, shard: usize, record: &mut Record, now: Time) {
        // Silence that nobody has checked for a while may have ended.
        let is_fresh = now < record.probe_ended_at + 2 * self.timeout;
        let asked_at = record.asked_at.filter(|_| is_fresh).unwrap_or(now);
        self.last_asked_at_ns.fetch_max(asked_at.as_nanos(), Relaxed);
        record.asked_at = Some(asked_at);
        record.is_being_probed = true;
        let this = Arc::clone(self);
        tokio::spawn(async move {
            let has_answered = (this.probe)(now + this.timeout, shard).await;
            let (ended_at, mut record) = (clock::now(), this.shards[shard].lock());
            (record.is_being_probed, record.probe_ended_at) = (false, ended_at);
            if !this.is_slow_failure(!has_answered, ended_at - now) {
                record.asked_at = None;
            }
        });
    }
}

/// Writes nothing to the shard, and says whether it answered. A write that is refused early, as at
/// the gate to a silent server, shows nothing either way, so a read is then tried too.
async fn ask(
    session: impl Store,
    deadline: Time,
    timeout: Duration,
    (shard, key): (usize, Bytes),
) -> bool {
    let nothing = Change::edit(None, Edit::Visit { touch: None, claim: Claim::Never });
    match session.write_by(deadline, shard, Write::new(&key[..], nothing)).await {
        Outcome::Response(_) => true,
        _ if deadline - clock::now() < timeout / 2 => false,
        _ => {
            let read = session.read_by(deadline, vec![key]).next().await;
            read.is_some_and(|portion| matches!(portion.outcome, Outcome::Response(_)))
        }
    }
}

/// Each has a space in it, so that it is unlikely to be a client's.
pub(crate) fn key_in_each(shards: usize) -> Vec<Bytes> {
    let (mut keys, mut number) = (BTreeMap::new(), 0_u64);
    while keys.len() < shards {
        let key = Bytes::from(format!("oncue probe {number}"));
        keys.entry(shard_of(&key, shards)).or_insert(key);
        number += 1;
    }
    keys.into_values().collect()
}

#[cfg(test)]
mod tests;
