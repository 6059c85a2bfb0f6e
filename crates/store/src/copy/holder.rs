//! All of one server's read copies.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use super::filling::Filling;
use super::fills::PART_BYTES;
use super::messages::Pulled;
use super::read_copy::{CopyStatus, ReadCopy};
use super::sources::{Pace, Source, Yield, followers_first, prefer_few};
use super::{Ask, Means};
use crate::compactor::Compactor;
use crate::wire::Known;
use crate::{Table, Time, View, decode, encode};

/// Each has one call under way, so a few are needed to keep the pace.
const FILLS_MAX: usize = 8;
/// Fills may make up for this much time in which they were behind their pace.
const FILL_BURST: Duration = Duration::from_millis(1);
/// A fill begins only if it leaves this part of the memory, or it would soon be thrown away.
const SPARE_RATIO: u64 = 32;

/// What a [`Holder`] needs from the server around it.
pub trait Host {
    /// Starts a call to the server with this id. Its end must go to [`Holder::handle_answer`],
    /// exactly once, within about [`CALL_TIMEOUT`](super::CALL_TIMEOUT).
    fn call(&mut self, server: u32, ask: Ask, request: Vec<u8>, token: u64);

    /// Gives readers a copy's new view, or takes the last away.
    fn show(&mut self, shard_id: u64, view: Option<View>);

    /// Says until when that view may answer the reads that it [can](super::may_answer).
    fn allow_reads_until(&mut self, shard_id: u64, until: Time);

    /// Takes a table that is no longer needed, and may be slow to free.
    fn retire(&mut self, _: Table) {}
}

/// A copy that the map gives to a server.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wanted {
    /// Its shard.
    pub shard_id: u64,
    /// The ids of the servers that have its voters, beginning with the one that usually leads.
    pub voters: Vec<u32>,
    /// What the map says of it. A voter that knows less, or otherwise, is not believed.
    pub known: Known,
}

/// What a [`Holder`] has done since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// Entries that its copies have applied.
    pub applied: u64,
    /// The writes in those.
    pub applied_writes: u64,
    /// Its calls for entries.
    pub pulls: u64,
    /// The fills that it has begun.
    pub fills: u64,
    /// What those have brought.
    pub filled_bytes: u64,
}

enum Call {
    /// For each want, its shard, the life of its copy, and the entry after which it asked.
    Pull {
        source: u32,
        asked_at: Time,
        wants: Vec<(u64, u64, Option<u64>)>,
    },
    Fill {
        shard_id: u64,
        fill_id: u64,
    },
}

/// One server's read copies. Give it the answers that have come, and [advance](Self::advance) it.
pub struct Holder {
    salt: u64,
    means: Means,
    /// By shard id.
    copies: BTreeMap<u64, ReadCopy>,
    /// By server id.
    sources: BTreeMap<u32, Source>,
    pace: Pace,
    /// By token.
    calls: BTreeMap<u64, Call>,
    last_token: u64,
    memory_limit_bytes: u64,
    /// By when the bytes that fills have brought would have come, at their pace.
    fills_paid_at: Time,
    compactor: Compactor,
    counts: Counts,
}

impl Holder {
    /// `salt` must be random, and drawn anew at every start.
    pub fn new(salt: u64, means: Means) -> Self {
        let (copies, sources, calls, compactor, counts) = Default::default();
        Self {
            salt,
            means,
            copies,
            sources,
            pace: Pace { sources: 0, cores: means.cores },
            calls,
            last_token: 0,
            memory_limit_bytes: u64::MAX,
            fills_paid_at: Time::ZERO,
            compactor,
            counts,
        }
    }

    /// Holds these copies and no others. One that it has already keeps its keys.
    pub fn hold(&mut self, mut all: Vec<Wanted>, host: &mut impl Host, now: Time) {
        prefer_few(all.iter_mut().map(|it| followers_first(&mut it.voters)).collect(), self.salt);
        let preferred = BTreeSet::from_iter(all.iter().filter_map(|it| it.voters.first()));
        self.pace.sources = preferred.len();
        let voters = BTreeSet::from_iter(all.iter().flat_map(|it| &it.voters).copied());
        self.sources.retain(|server, _| voters.contains(server));
        voters.into_iter().for_each(|server| _ = self.sources.entry(server).or_default());
        let mut before = std::mem::take(&mut self.copies);
        for wanted in all {
            let copy = match before.remove(&wanted.shard_id) {
                Some(mut copy) => {
                    copy.follow_map(wanted, host);
                    copy
                }
                // Its lives must differ from those of a copy that it has had of this shard.
                None => ReadCopy::new(wanted, self.last_token << 32),
            };
            self.copies.insert(copy.wanted.shard_id, copy);
        }
        before.values_mut().for_each(|copy| copy.discard(host, now));
    }

    /// Takes what the server's voters leave of its memory. Copies are thrown away to stay within
    /// it.
    pub fn set_memory_limit(&mut self, bytes: u64) {
        self.memory_limit_bytes = bytes;
    }

    /// Takes the end of a call. There is no `answer` if it has failed.
    pub fn handle_answer(
        &mut self,
        token: u64,
        answer: Option<&[u8]>,
        host: &mut impl Host,
        now: Time,
    ) {
        match self.calls.remove(&token) {
            Some(Call::Pull { source, asked_at, wants }) => {
                let answers = answer.and_then(|bytes| decode::<Vec<Pulled<'_>>>(bytes).ok());
                let mut outcome = if answers.is_some() { Yield::Nothing } else { Yield::Silence };
                let mut answers = answers.into_iter().flatten();
                for (shard_id, life, after) in wants {
                    let pulled = answers.next();
                    let Some(copy) = self.copies.get_mut(&shard_id) else { continue };
                    copy.is_pulling = false;
                    if let Some(pulled) = pulled.filter(|_| copy.life == life) {
                        outcome =
                            outcome.max(copy.hear((source, after, asked_at), pulled, host, now));
                    }
                }
                if let Some(source) = self.sources.get_mut(&source) {
                    source.note_end(outcome, self.pace, now);
                }
            }
            Some(Call::Fill { shard_id, fill_id }) => {
                let bytes = answer.map_or(0, <[u8]>::len) as u64;
                self.pay_for(bytes.saturating_sub(PART_BYTES), now);
                // A call that failed may have crossed the link all the same.
                let unused_bytes = answer.map_or(0, |_| PART_BYTES.saturating_sub(bytes));
                self.fills_paid_at =
                    self.fills_paid_at.saturating_sub(self.means.time_for(unused_bytes));
                self.counts.filled_bytes += bytes;
                if let Some(copy) = self.copies.get_mut(&shard_id)
                    && copy.filling().is_some_and(|filling| filling.id == fill_id)
                {
                    copy.hear_part(answer, host, now);
                }
            }
            None => {}
        }
    }

    /// Applies what has come, starts the calls that are due, and says when it next wants a turn.
    pub fn advance(&mut self, host: &mut impl Host, now: Time) -> Time {
        self.apply(host, now);
        self.fit_in_memory(host, now);
        self.close_holes(now);
        self.begin_fills(now);
        let wake_at = self.pull(host, now).min(self.ask_for_parts(host, now));
        let has_work = self.copies.values().any(ReadCopy::has_work);
        if has_work { now } else { wake_at.min(self.compactor.wake_at()) }
    }

    fn apply(&mut self, host: &mut impl Host, now: Time) {
        for copy in self.copies.values_mut().filter(|it| it.has_work() || it.is_swamped()) {
            let had_bytes = copy.claimed_bytes();
            // A panic in there costs this copy alone.
            let result = catch_unwind(AssertUnwindSafe(|| copy.advance(&mut self.counts, host)));
            if !matches!(result, Ok(Ok(()))) || copy.is_swamped() {
                copy.discard(host, now);
            }
            let changed_bytes = had_bytes.abs_diff(copy.claimed_bytes());
            self.compactor.note_change(copy.take_written_bytes(), changed_bytes);
        }
    }

    fn claimed_bytes(&self) -> u64 {
        self.copies.values().map(ReadCopy::claimed_bytes).sum()
    }

    /// What one more copy could have.
    fn room_bytes(&self) -> u64 {
        let spare_bytes = self.memory_limit_bytes / SPARE_RATIO;
        (self.memory_limit_bytes - spare_bytes).saturating_sub(self.claimed_bytes())
    }

    /// Fills go first, since they answer no reads yet, and then the largest, so that few do.
    fn fit_in_memory(&mut self, host: &mut impl Host, now: Time) {
        while self.claimed_bytes() > self.memory_limit_bytes {
            let copies = self.copies.values_mut().filter(|copy| copy.claimed_bytes() > 0);
            let victim = copies.max_by_key(|copy| (copy.is_filling(), copy.claimed_bytes()));
            victim.expect("one of them takes memory").discard(host, now);
        }
    }

    fn close_holes(&mut self, now: Time) {
        let tables = || self.copies.values().filter_map(ReadCopy::table);
        let memory_bytes = tables().map(Table::memory_bytes).sum();
        for _ in 0..self.compactor.plan(tables(), memory_bytes, now) {
            let Some(place) = self.compactor.slot() else { return };
            let Some(copy) = self.copies.values_mut().nth(place) else {
                return self.compactor.begin_again(memory_bytes);
            };
            self.compactor.step(place, |pass| copy.close_holes(pass));
        }
    }

    fn begin_fills(&mut self, now: Time) {
        while self.copies.values().filter(|copy| copy.is_filling()).count() < FILLS_MAX {
            let room_bytes = self.room_bytes();
            let fits =
                |copy: &&mut ReadCopy| copy.bytes_to_fill(now).is_some_and(|it| it < room_bytes);
            // The holders of a shard each have their own order, so they do not all ask at once.
            let turn = |copy: &&mut ReadCopy| copy.wanted.shard_id.wrapping_mul(self.salt | 1);
            let Some(copy) = self.copies.values_mut().filter(fits).min_by_key(turn) else { return };
            let Some(source) = source_of(copy, &self.sources, now) else { return };
            self.counts.fills += 1;
            copy.begin_fill(Filling::new(source, self.salt.wrapping_add(self.counts.fills), now));
        }
    }

    fn pay_for(&mut self, bytes: u64, now: Time) {
        let cost = self.means.time_for(bytes);
        self.fills_paid_at = self.fills_paid_at.max(now.saturating_sub(FILL_BURST)) + cost;
    }

    /// Each part is paid for as it is asked for, so that they do not reach the link together.
    /// Returns when the next is due.
    fn ask_for_parts(&mut self, host: &mut impl Host, now: Time) -> Time {
        loop {
            let fills =
                self.copies.iter_mut().filter_map(|(&id, copy)| Some((id, copy.filling()?)));
            let Some((shard_id, filling)) = fills.min_by_key(|(_, it)| it.asks_at) else {
                return Time::MAX;
            };
            let due_at = filling.asks_at.max(self.fills_paid_at);
            if now < due_at {
                return due_at;
            }
            self.last_token += 1;
            self.calls.insert(self.last_token, Call::Fill { shard_id, fill_id: filling.id });
            host.call(filling.source, Ask::Fill, encode(&filling.ask(shard_id)), self.last_token);
            self.pay_for(PART_BYTES, now);
        }
    }

    /// Sends one pull to each source that is due, for all the copies that it feeds. A silent one
    /// gets an empty pull, to see whether it is back. Returns when the next is due.
    fn pull(&mut self, host: &mut impl Host, now: Time) -> Time {
        let mut lists = BTreeMap::<u32, Vec<&mut ReadCopy>>::new();
        lists.extend(
            self.sources.iter().filter(|it| it.1.is_silent()).map(|it| (*it.0, Vec::new())),
        );
        for copy in self.copies.values_mut().filter(|copy| !copy.is_pulling) {
            if let Some(source) = source_of(copy, &self.sources, now) {
                lists.entry(source).or_default().push(copy);
            }
        }
        let mut wake_at = Time::MAX;
        for (server, mut copies) in lists {
            let source = self.sources.entry(server).or_default();
            if source.pull_at() <= now {
                source.note_pull(now);
                (self.last_token, self.counts.pulls) = (self.last_token + 1, self.counts.pulls + 1);
                // An answer may be full before its last shards, so they take turns at being first.
                let first = source.pulls() % copies.len().max(1);
                copies.rotate_left(first);
                let wants = Vec::from_iter(copies.iter_mut().map(|copy| copy.want(now)));
                let notes =
                    copies.iter().zip(&wants).map(|(copy, it)| (it.shard_id, copy.life, it.after));
                let call = Call::Pull { source: server, asked_at: now, wants: notes.collect() };
                self.calls.insert(self.last_token, call);
                host.call(server, Ask::Pull, encode(&wants), self.last_token);
            }
            wake_at = wake_at.min(source.pull_at());
        }
        wake_at
    }

    /// How each copy is doing, in the order of their shards' ids.
    pub fn status(&self, now: Time) -> impl Iterator<Item = CopyStatus> {
        let room_bytes = self.room_bytes();
        self.copies.values().map(move |copy| copy.status(room_bytes, now))
    }

    /// What it has done.
    pub fn counts(&self) -> Counts {
        self.counts
    }
}

fn source_of(copy: &ReadCopy, sources: &BTreeMap<u32, Source>, now: Time) -> Option<u32> {
    let answers = |server: &u32| sources.get(server).is_some_and(|source| !source.is_silent());
    copy.voters(now).find(answers).or_else(|| copy.voters(now).next())
}
