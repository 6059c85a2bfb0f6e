//! Has the reads of one turn wait for memory together, whichever shards and caches they are for.
//!
//! A look-up in a large table misses the processor's cache several times in a row. A page's
//! calls to one server come together, so each of those steps is taken for all of them at once.

use std::sync::Arc;

use oncue::Prefetch;
use oncue_store::wire::Get;
use smallvec::SmallVec;

use super::shared::Shared;

/// `arc-swap` lends a thread eight values at a time without writing to memory that cores share, and
/// finding the shards takes two.
const TOGETHER_MAX: usize = 6;

type Few<T> = SmallVec<[T; TOGETHER_MAX]>;

pub(super) fn for_gets(shared: &Arc<Shared>) -> Prefetch {
    let shared = Arc::clone(shared);
    Arc::new(move |requests| {
        requests.chunks(TOGETHER_MAX).for_each(|requests| prefetch(&shared, requests));
    })
}

fn prefetch(shared: &Shared, requests: &[&[u8]]) {
    let (copies, voters) = (shared.copies.views(), shared.slots.views());
    let find = |request| {
        let get = Get::parse(request).ok()?;
        let shard_id = get.request.shard_id.get();
        Some((copies.of(shard_id).or_else(|| voters.of(shard_id))?, get))
    };
    let places: Few<_> = requests.iter().copied().filter_map(find).collect();
    places.iter().for_each(|&(place, _)| oncue_sync::prefetch(place));
    let views: Few<_> = places.iter().map(|(place, _)| place.load()).collect();
    let reads = views.iter().zip(&places);
    Get::prefetch_all(reads.filter_map(|(view, (_, get))| Some((get, view.as_deref()?))));
}
