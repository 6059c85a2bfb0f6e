//! What a restore would write to each shard, found by reading its whole backup first.

use std::collections::BTreeMap;
use std::io::{BufReader, Read};
use std::num::NonZeroU32;

use anyhow::{Context, Result, ensure};
use oncue_cache::{InvalidWrite, VALUE_BYTES_MAX, check_key, shard_of};

use super::archive::Saved;
use super::order::{self, Origin};
use super::progress::{Amount, Progress, unix_ms};

/// What becomes of the values that a delayed flush had left in doubt.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub(super) enum InDoubt {
    /// They are readable again, although the flush may have been due to erase them.
    Restore,
    /// They are left out, although they may have been saved after the flush was due.
    Skip,
}

/// By the shard that they would be restored to.
pub(super) type Spread = BTreeMap<usize, Amount>;

/// The keys of a scan or of a cache, without those that have expired.
#[derive(Default)]
pub(super) struct Tally {
    pub(super) spread: Spread,
    /// Those that have no shard to go to.
    unplaced: u64,
    /// Those in doubt, unless their fate is known.
    undecided: u64,
    /// How many shards the saved cache had.
    saved_shards: usize,
}

impl Tally {
    fn add(&mut self, other: Self) {
        other
            .spread
            .into_iter()
            .for_each(|(it, more)| self.spread.entry(it).or_default().add(more));
        self.unplaced += other.unplaced;
        self.undecided += other.undecided;
    }

    /// Fails unless every key of the cache `name` is accounted for.
    pub(super) fn into_spread(self, name: &str) -> Result<Spread> {
        let Self { spread, unplaced, undecided, saved_shards } = self;
        ensure!(
            unplaced == 0,
            "{unplaced} keys of {name} are in shards that their writers chose; restore it into a \
             cache of {saved_shards} shards"
        );
        ensure!(
            undecided == 0,
            "a delayed flush may have been due to erase {undecided} values of {name}; add \
             `--in-doubt restore` or `--in-doubt skip`"
        );
        Ok(spread)
    }
}

/// What a sound backup holds.
#[derive(Default)]
pub(super) struct Contents {
    /// By name.
    pub(super) caches: BTreeMap<String, Tally>,
    /// The scans that were finished.
    pub(super) scans: BTreeMap<u64, Origin>,
    /// Those that the caches had.
    pub(super) quotas_mib: BTreeMap<String, NonZeroU32>,
}

/// Which saved keys go where.
#[derive(Clone, Copy)]
pub(super) struct Plan<'a> {
    /// How many shards the target of the saved cache of this name has.
    pub(super) shards_of: &'a dyn Fn(&str) -> usize,
    pub(super) in_doubt: Option<InDoubt>,
}

impl Plan<'_> {
    /// A key goes back where its writer put it. Among another number of shards that means
    /// something only if the key's hash chose the shard.
    pub(super) fn shard_for(self, origin: &Origin, key: &[u8]) -> Option<usize> {
        match (self.shards_of)(&origin.cache) {
            shards if shards == origin.shards => Some(origin.shard),
            shards => (shard_of(key, origin.shards) == origin.shard).then(|| shard_of(key, shards)),
        }
    }

    pub(super) fn examine(self, file: impl Read) -> Result<Contents> {
        let (mut contents, mut progress) = (Contents::default(), Progress::new());
        let mut validity = Ok(());
        let count = |origin: &Origin, keys: Vec<Saved>, are_doubtful, tally: &mut Tally| {
            progress.add(Amount::of(&keys), " checked");
            validity = validity.and_then(|()| keys.iter().try_for_each(check));
            for saved in unexpired(keys) {
                match (are_doubtful, self.in_doubt, self.shard_for(origin, &saved.key)) {
                    (true, None, _) => tally.undecided += 1,
                    (true, Some(InDoubt::Skip), _) => {}
                    (.., None) => tally.unplaced += 1,
                    (.., Some(it)) => tally.spread.entry(it).or_default().add(Amount::of(&[saved])),
                }
            }
        };
        let (caches, scans) = order::read(BufReader::new(file), count)?;
        validity.context("it has a key that no cache can hold")?;
        for (scan, (origin, tally)) in scans {
            let all = contents.caches.entry(origin.cache.clone());
            all.or_insert(Tally { saved_shards: origin.shards, ..Tally::default() }).add(tally);
            contents.scans.insert(scan, origin);
        }
        let quotas_mib = caches.into_iter().filter_map(|it| Some((it.name, it.quota_mib?)));
        Ok(Contents { quotas_mib: quotas_mib.collect(), ..contents })
    }
}

fn check(Saved { key, value, .. }: &Saved) -> Result<(), InvalidWrite> {
    check_key(key)?;
    if value.len() > VALUE_BYTES_MAX { Err(InvalidWrite::Value(value.len())) } else { Ok(()) }
}

pub(super) fn unexpired(mut keys: Vec<Saved>) -> Vec<Saved> {
    let now_ms = unix_ms();
    keys.retain(|saved| saved.expires_unix_ms.is_none_or(|at_ms| at_ms > now_ms));
    keys
}

#[cfg(test)]
mod tests {
    use super::super::archive::{Frame, SavedCache, Writer};
    use super::*;

    /// Of a backup of two shards, of which the first has this key.
    fn spread(key: &[u8], value_bytes: usize, shards: usize) -> Result<Vec<usize>> {
        let (key, value) = (key.into(), vec![0; value_bytes]);
        let mut file = Vec::new();
        let mut writer = Writer::new(&mut file)?;
        for frame in [
            Frame::Caches(vec![SavedCache { name: "a".into(), shards: 2, quota_mib: None }]),
            Frame::Begun { scan: 0, cache: 0, shard: 0 },
            Frame::Keys(0, vec![Saved { key, value, flags: 0, expires_unix_ms: None }]),
            Frame::Finished(0),
            Frame::Begun { scan: 1, cache: 0, shard: 1 },
            Frame::Finished(1),
            Frame::End,
        ] {
            writer.put(&frame)?;
        }
        let mut contents = Plan { shards_of: &|_| shards, in_doubt: None }.examine(&file[..])?;
        Ok(contents.caches.remove("a").unwrap().into_spread("a")?.into_keys().collect())
    }

    #[test]
    fn only_another_number_of_shards_refuses_a_key_whose_shard_was_chosen() {
        let key_of = |shard| (0..=u8::MAX).map(|it| [it]).find(|it| shard_of(it, 4) == shard);
        let [hashed, chosen] = [1, 3].map(|shard| key_of(shard).unwrap());
        assert_eq!(spread(&hashed, 1, 4).unwrap(), [1]);
        assert_eq!(spread(&chosen, 1, 2).unwrap(), [0]);
        assert!(spread(&chosen, 1, 4).unwrap_err().to_string().contains("a cache of 2 shards"));
    }

    #[test]
    fn a_backup_with_a_key_or_value_that_no_write_could_have_is_refused() {
        assert!(spread(&[1; 250], VALUE_BYTES_MAX, 2).is_ok());
        for (key_bytes, value_bytes) in [(0, 1), (251, 1), (1, VALUE_BYTES_MAX + 1)] {
            let error = spread(&vec![1; key_bytes], value_bytes, 2).unwrap_err();
            assert!(error.to_string().contains("no cache can hold"), "{error}");
        }
    }
}
