//! The order that a backup's frames must have.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;

use anyhow::{Context, Result, bail, ensure};

use super::archive::{self, DAMAGED, Frame, Saved, SavedCache};

/// The shard that a scan has read.
pub(super) struct Origin {
    pub(super) cache: String,
    pub(super) shard: usize,
    /// How many its cache had.
    pub(super) shards: usize,
}

/// The scans that were finished, by number, each with the tally of its keys.
pub(super) type Scans<Tally> = BTreeMap<u64, (Origin, Tally)>;

/// Fails unless the backup has just one finished scan of each shard. `count` is given every batch
/// of keys, with its origin, whether its values are in doubt, and the tally of its scan.
pub(super) fn read<Tally: Default>(
    input: impl Read,
    mut count: impl FnMut(&Origin, Vec<Saved>, bool, &mut Tally),
) -> Result<(Vec<SavedCache>, Scans<Tally>)> {
    let (mut caches, mut scans) = (Vec::new(), Scans::new());
    let (mut begun, mut shards) = (BTreeMap::new(), BTreeSet::new());
    archive::read(input, |frame| {
        let are_doubtful = matches!(frame, Frame::Doubtful(..));
        match frame {
            Frame::Caches(list) if caches.is_empty() => caches = list,
            Frame::Begun { scan, cache, shard } => {
                let cache = caches.get(cache).filter(|it| shard < it.shards).context(DAMAGED)?;
                // A restore picks keys by this number alone.
                ensure!(!begun.contains_key(&scan) && !scans.contains_key(&scan), DAMAGED);
                let origin = Origin { cache: cache.name.clone(), shard, shards: cache.shards };
                begun.insert(scan, (origin, Tally::default()));
            }
            Frame::Keys(scan, keys) | Frame::Doubtful(scan, keys) => {
                let (origin, tally) = begun.get_mut(&scan).context(DAMAGED)?;
                count(origin, keys, are_doubtful, tally);
            }
            Frame::Finished(scan) => {
                let (origin, tally) = begun.remove(&scan).context(DAMAGED)?;
                ensure!(shards.insert((origin.cache.clone(), origin.shard)), DAMAGED);
                scans.insert(scan, (origin, tally));
            }
            _ => bail!(DAMAGED),
        }
        Ok(())
    })?;
    let due = caches.iter().map(|it| it.shards).fold(0, usize::saturating_add);
    ensure!(shards.len() == due, "it lacks a shard");
    Ok((caches, scans))
}
