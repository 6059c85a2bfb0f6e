//! The order that a backup's frames must have.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;

use anyhow::{Context, Result, bail, ensure};

use super::archive::{self, DAMAGED, Frame, Saved, SavedCache};

/// The scans that were finished, by number. Each has its cache's name, and the tally of its keys.
pub(super) type Scans<Tally> = BTreeMap<u64, (String, Tally)>;

/// Fails unless the backup has just one finished scan of each shard. `count` is given every batch
/// of keys, with the name of its cache and the tally of its scan.
pub(super) fn read<Tally: Default>(
    input: impl Read,
    mut count: impl FnMut(&str, Vec<Saved>, &mut Tally),
) -> Result<(Vec<SavedCache>, Scans<Tally>)> {
    let (mut caches, mut scans) = (Vec::new(), Scans::new());
    let (mut begun, mut shards) = (BTreeMap::new(), BTreeSet::new());
    archive::read(input, |frame| {
        match frame {
            Frame::Caches(list) if caches.is_empty() => caches = list,
            Frame::Begun { scan, cache, shard } => {
                let cache = caches.get(cache).filter(|it| shard < it.shards).context(DAMAGED)?;
                // A restore picks keys by this number alone.
                ensure!(!begun.contains_key(&scan) && !scans.contains_key(&scan), DAMAGED);
                begun.insert(scan, (cache.name.clone(), shard, Tally::default()));
            }
            Frame::Keys(scan, keys) => {
                let (name, _, tally) = begun.get_mut(&scan).context(DAMAGED)?;
                count(name, keys, tally);
            }
            Frame::Finished(scan) => {
                let (name, shard, tally) = begun.remove(&scan).context(DAMAGED)?;
                ensure!(shards.insert((name.clone(), shard)), DAMAGED);
                scans.insert(scan, (name, tally));
            }
            _ => bail!(DAMAGED),
        }
        Ok(())
    })?;
    let due = caches.iter().map(|it| it.shards).fold(0, usize::saturating_add);
    ensure!(shards.len() == due, "it lacks a shard");
    Ok((caches, scans))
}
