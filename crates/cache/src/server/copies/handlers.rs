//! The handlers by which this server's voters feed other servers' copies, and it tells of its own.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use oncue::{Access, Buffer, Client, Context, Service};
use oncue_store::copy::{Feed, Ration, answer_fill, answer_pull};
use oncue_store::encode;

use super::means_of;
use crate::server::services::malformed;
use crate::server::shared::Shared;
use crate::wire::{FILL, PULL, READ_COPIES, compress};

pub(in crate::server) fn add_to(
    service: Service,
    shared: &Arc<Shared>,
    client: &Client,
) -> Service {
    let feeds = Feeds {
        shared: Arc::clone(shared),
        workload: client.workload().map(String::from),
        ration: Arc::new(Ration::new(means_of(client))),
    };
    let (for_pulls, for_fills, for_status) = (feeds.clone(), feeds, Arc::clone(shared));
    service
        .handle(PULL, move |context, request| {
            let feed_of = |id| for_pulls.get(context, id);
            let answer = answer_pull(&request, feed_of, &for_pulls.ration, crate::now());
            let (answer, entries) = answer.map_err(malformed)?;
            for_pulls.shared.copies.fed.fetch_add(entries, Ordering::Relaxed);
            Ok(answer.into())
        })
        .handle(FILL, move |context, request| {
            let feed_of = |id| for_fills.get(context, id);
            let answer = answer_fill(&request, feed_of, &for_fills.ration, crate::now());
            answer.map(Buffer::from).map_err(malformed)
        })
        .handle(READ_COPIES, move |_, _| {
            Ok(compress(&encode(&for_status.copies.stats.load().copies)))
        })
        .requiring(READ_COPIES, Access::Read)
}

#[derive(Clone)]
struct Feeds {
    shared: Arc<Shared>,
    /// The servers' own, which needs no right to a cache to hold its copies.
    workload: Option<String>,
    ration: Arc<Ration>,
}

impl Feeds {
    /// A feed has its cache's values, which the right to direct the store does not cover.
    fn get(&self, context: &Context, shard_id: u64) -> Option<Arc<Feed>> {
        // The server may keep a voter from answering reads that would itself allow them.
        let slot = self.shared.slots.held(shard_id).filter(|slot| slot.is_readable())?;
        let is_server = context.caller() == self.workload.as_deref();
        (is_server || context.has_access(slot.cache, Access::Read))
            .then(|| slot.feed.load_full())?
    }
}
