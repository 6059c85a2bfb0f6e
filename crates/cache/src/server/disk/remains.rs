//! What is left of one shard in a copy, run once for the values that the cache surely held, and
//! again for those that it may have: if its last writes are unconfirmed, and twice after a loss.

use std::collections::{BTreeMap, HashSet};

use oncue_store::{
    Entry, HostClocks, Limits, Promises, Recovery, Settings, Snapshot, Table, Unsure, Value, encode,
};
use xxhash_rust::xxh3::xxh3_128;

use super::salvage::ShardLog;

/// What is left of a snapshot's file.
#[allow(clippy::large_enum_variant, reason = "there is one for each shard")]
pub(super) enum Remains {
    /// Or there is none.
    Whole(Option<Snapshot>),
    /// See [`snapshots::salvage`](super::snapshots::salvage).
    Damaged { proved: Snapshot, guessed: Option<Snapshot> },
}

impl Remains {
    pub(super) fn fullest(&self) -> Option<&Snapshot> {
        match self {
            Self::Whole(snapshot) => snapshot.as_ref(),
            Self::Damaged { proved, guessed } => guessed.as_ref().or(Some(proved)),
        }
    }

    pub(super) fn take_date_of(&mut self, promises: &Promises) {
        if let Self::Damaged { proved, guessed } = self {
            guessed.iter_mut().chain([proved]).for_each(|it| it.take_date_of(promises));
        }
    }
}

/// One way to run the log. The last has the log, and any before it has only a snapshot's keys.
type Run = Vec<Recovery>;

pub(super) struct Replayed {
    sure: Run,
    /// The same with the writes that may not have been saved, if there are any.
    with_unconfirmed: Option<Run>,
    /// The likeliest is last.
    guesses: Vec<Run>,
    pub(super) has_whole_log: bool,
}

impl Replayed {
    pub(super) fn new(snapshot: Remains, log: ShardLog) -> Self {
        let (proved, is_whole) = match &snapshot {
            Remains::Whole(snapshot) => (snapshot.as_ref(), true),
            Remains::Damaged { proved, .. } => (Some(proved), false),
        };
        let mut entries = log.entries.clone();
        entries.retain(|index, _| !log.unproved.contains(index));
        let run_proved = |entries| run((proved, is_whole), log.promises, entries, Unsure::LeftOut);
        let unconfirmed = Recovery::unconfirmed_writes(proved, &entries, |it| log.commit_by(it));
        let confirmed = (!unconfirmed.is_empty()).then(|| {
            let mut entries = entries.clone();
            entries.retain(|index, _| !unconfirmed.contains(index));
            run_proved(entries).0
        });
        let (all, has_whole_log) = run_proved(entries);
        let (sure, with_unconfirmed) = match confirmed {
            Some(confirmed) => (confirmed, Some(all)),
            None => (all, None),
        };
        let guess = |unsure| {
            run((snapshot.fullest(), is_whole), log.promises, log.entries.clone(), unsure).0
        };
        let guesses = match is_whole && has_whole_log && log.unproved.is_empty() {
            true => Vec::new(),
            false => [Unsure::Stored, Unsure::Run].map(guess).into(),
        };
        Self { sure, with_unconfirmed, guesses, has_whole_log }
    }

    /// The replica, at the end of its log.
    pub(super) fn recovery(&self) -> &Recovery {
        self.with_unconfirmed
            .as_ref()
            .unwrap_or(&self.sure)
            .last()
            .expect("a run ends with the log")
    }

    /// Whether its log has writes that may not have been saved.
    pub(super) fn has_unconfirmed(&self) -> bool {
        self.with_unconfirmed.is_some()
    }

    pub(super) fn into_values(self, now: HostClocks) -> impl Iterator<Item = (Vec<u8>, Value)> {
        self.sure.into_iter().flat_map(move |part| part.values(now))
    }

    pub(super) fn doubtful_values(
        &self,
        now: HostClocks,
    ) -> impl Iterator<Item = (Vec<u8>, Value)> {
        let name =
            |(key, it): &(Vec<u8>, Value)| xxh3_128(&encode(&(key, it.flags, xxh3_128(&it.bytes))));
        let values = move |part: &Recovery| part.values(now).chain(part.doubtful_values(now));
        let guesses = Vec::from_iter(self.with_unconfirmed.iter().chain(&self.guesses).flatten());
        let sure = self.sure.iter().filter(|_| !guesses.is_empty());
        let mut given =
            HashSet::<_>::from_iter(sure.flat_map(|it| it.values(now)).map(|it| name(&it)));
        // A value that several guesses have is given with the likeliest.
        let mut own = Vec::from_iter(guesses.into_iter().rev().map(|part| {
            let names = values(part).map(|it| name(&it)).filter(|&it| given.insert(it));
            (part, HashSet::<_>::from_iter(names))
        }));
        own.reverse();
        let flushed = self.sure.last().into_iter().flat_map(move |it| it.doubtful_values(now));
        let flushed = flushed.filter(move |it| !given.contains(&name(it)));
        let guessed = own.into_iter().flat_map(move |(part, names)| {
            values(part).filter(move |it| names.contains(&name(it)))
        });
        flushed.chain(guessed)
    }
}

/// Also says whether no entry was missing.
fn run(
    (snapshot, is_whole): (Option<&Snapshot>, bool),
    promises: Option<Promises>,
    entries: BTreeMap<u64, Entry>,
    unsure: Unsure,
) -> (Run, bool) {
    let salvage = |promises, snapshot, entries| {
        let (initial, limits) = (Table::new(rand::random()), Limits::default());
        let (member, roster) = Default::default();
        let settings = Settings { rank: 0, replicas: 1, member, roster, initial, limits };
        Recovery::salvage(settings, promises, snapshot, entries, unsure)
    };
    let (mut snapshot, mut parts) = (snapshot.cloned(), Vec::new());
    let keys = snapshot.take_if(|it| it.lacks_start() && promises.is_some());
    // The log could repeat its writes, so its keys are given first, and apart.
    if let Some((mut keys, promises)) = keys.zip(promises) {
        keys.take_date_of(&promises);
        parts.push(salvage(None, (Some(keys), false), BTreeMap::new()).0);
    }
    // A log that has its first entry needs no snapshot.
    let is_whole = is_whole || snapshot.is_none();
    let (last, has_whole_log) = salvage(promises, (snapshot, is_whole), entries);
    parts.push(last);
    (parts, has_whole_log)
}
