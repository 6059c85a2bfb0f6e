//! The handlers by which this server's voters feed other servers' copies, and it tells of its own.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use oncue::{Access, Buffer, Service};
use oncue_store::copy::{Feed, answer_fill, answer_pull};
use oncue_store::encode;

use crate::server::services::malformed;
use crate::server::shared::Shared;
use crate::wire::{FILL, PULL, READ_COPIES, compress};

pub(in crate::server) fn add_to(service: Service, shared: &Arc<Shared>) -> Service {
    let [for_pulls, for_fills, for_status] = [(); 3].map(|()| Arc::clone(shared));
    service
        .handle(PULL, move |_, request| {
            let answer = answer_pull(&request, |id| feed_of(&for_pulls, id), crate::now());
            let (answer, entries) = answer.map_err(malformed)?;
            for_pulls.copies.fed.fetch_add(entries, Ordering::Relaxed);
            Ok(answer.into())
        })
        .handle(FILL, move |_, request| {
            let answer = answer_fill(&request, |id| feed_of(&for_fills, id), crate::now());
            answer.map(Buffer::from).map_err(malformed)
        })
        .handle(READ_COPIES, move |_, _| {
            Ok(compress(&encode(&for_status.copies.stats.load().copies)))
        })
        .requiring(READ_COPIES, Access::Read)
}

/// The server may keep a voter from answering reads that would itself allow them.
fn feed_of(shared: &Shared, shard_id: u64) -> Option<Arc<Feed>> {
    shared.slots.held(shard_id).filter(|slot| slot.is_readable())?.feed.load_full()
}
