//! The thread that pulls, fills and applies for a server's read copies. No write waits for it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, Sender};
use std::time::Duration;

use oncue::{Buffer, Client, Outcome, PageClass, Shard, Sink};
use oncue_store::copy::{Ask, CALL_TIMEOUT, CopyState, Counts, Holder, Host, Wanted};
use oncue_store::{Table, Time, Usage, View};
use rustc_hash::FxHashMap;

use super::share::Share;
use super::{CopyStats, ReadCopyStatus, Shown, means_of};
use crate::server::huge_pages::HugePages;
use crate::server::reclaimer::Reclaimer;
use crate::server::shared::Shared;
use crate::server::workers::Retired;
use crate::unique::unique;
use crate::wire::{FILL, PULL};

/// How often it looks at the map and at its voters' memory, and says how its copies are doing.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// The log's thread passes it, but it keeps a quarter of a contended CPU. With less, busy copies
/// fall so far behind that they are filled again, which costs far more; see journal/read-copies.md.
const NICENESS: i32 = 5;
/// After a start, `/ready` waits for the first answers, and then for the fills up to this limit.
const WARMING: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(300)];

/// The holder bounds its calls.
struct CallEnds(Sender<(u64, Option<Buffer>)>);

impl Sink for CallEnds {
    fn finish(&self, token: u64, outcome: Outcome<Buffer>) {
        // This fails only if the server has stopped.
        let _ = self.0.send((token, outcome.into_result().ok()));
    }
}

/// The server, as its holder sees it.
struct Outlets {
    shared: Arc<Shared>,
    /// A copy that goes stale sends its reads to the voters, so no overload sheds a pull.
    for_pulls: Client,
    for_fills: Client,
    routes: FxHashMap<SocketAddr, Shard>,
    call_ends: Arc<CallEnds>,
    reclaimer: Reclaimer,
    /// By shard id.
    shown: FxHashMap<u64, Arc<Shown>>,
}

impl Host for Outlets {
    fn call(&mut self, server: u32, ask: Ask, request: Vec<u8>, token: u64) {
        let (client, method) = match ask {
            Ask::Pull => (&self.for_pulls, PULL),
            Ask::Fill => (&self.for_fills, FILL),
        };
        let address = self.shared.directory.load().get(&server).map(|server| server.address);
        if let Some(address) = address.filter(|it| !self.routes.contains_key(it)) {
            self.routes.extend(client.shard(&[address]).ok().map(|route| (address, route)));
        }
        match address.and_then(|address| self.routes.get(&address)) {
            Some(route) => {
                client.start(route, method, request.into(), self.call_ends.clone(), token)
            }
            None => drop(self.call_ends.0.send((token, None))),
        }
    }

    fn show(&mut self, shard_id: u64, view: Option<View>) {
        if let Some(shown) = self.shown.get(&shard_id) {
            self.reclaimer.replace(&shown.view, view);
        }
    }

    fn allow_reads_until(&mut self, shard_id: u64, until: Time) {
        if let Some(shown) = self.shown.get(&shard_id) {
            shown.readable_until_ns.store(until.as_nanos() as u64, Ordering::Release);
        }
    }

    fn retire(&mut self, table: Table) {
        self.reclaimer.free(Some(Retired::Table(table)));
    }
}

fn follow(Share { map, copies: wanted }: &Share, holder: &mut Holder, outlets: &mut Outlets) {
    let shown = FxHashMap::from_iter(wanted.iter().map(|&(index, Wanted { shard_id, .. })| {
        let shown = outlets.shown.get(&shard_id).cloned().unwrap_or_else(|| {
            let (view, readable_until_ns) = Default::default();
            Arc::new(Shown {
                slot: outlets.shared.slots.slot_apart(index),
                view,
                readable_until_ns,
            })
        });
        shown.slot.follow(map);
        (shard_id, shown)
    }));
    holder.hold(wanted.iter().map(|(_, wanted)| wanted.clone()).collect(), outlets, crate::now());
    outlets.shared.copies.shown.store(Arc::new(shown.clone()));
    outlets.shown = shown;
    outlets.routes.retain(|&address, _| map.servers.iter().any(|it| it.address == address));
}

/// Copies have what the voters' keys leave, and count against no voter.
fn memory_left_bytes(shared: &Shared) -> u64 {
    let mut usage = Usage::NONE;
    shared.inboxes.iter().for_each(|inbox| usage.add(&inbox.usage.load()));
    usage.left_for_copies_bytes(shared.memory_limit_bytes).min(shared.copy_memory_limit_bytes)
}

fn report(holder: &Holder, outlets: &Outlets, age: Duration) {
    let copies = holder.status(crate::now()).map(|status| {
        let slot = &outlets.shown[&status.shard_id].slot;
        ReadCopyStatus {
            cache: slot.cache.into(),
            shard: slot.shard,
            state: status.state,
            applied: status.applied,
            keys: status.keys,
            memory_bytes: status.memory_bytes,
        }
    });
    let mut copies = Vec::from_iter(copies);
    copies.sort_by(|one, other| (&one.cache, one.shard).cmp(&(&other.cache, other.shard)));
    let is_awaited = |copy: &ReadCopyStatus| match copy.state {
        CopyState::Unfed => age < WARMING[0],
        CopyState::Filling => age < WARMING[1],
        CopyState::Serving | CopyState::NoMemory => false,
    };
    let is_warming = copies.iter().any(is_awaited);
    let Counts { applied, applied_writes, pulls, fills, filled_bytes } = holder.counts();
    let stats = CopyStats {
        copies,
        applied,
        applied_writes,
        pulls,
        fills,
        filled_bytes,
        ..CopyStats::default()
    };
    if **outlets.shared.copies.stats.load() != stats {
        outlets.shared.copies.stats.store(Arc::new(stats));
    }
    outlets.shared.copies.is_warming.fetch_and(is_warming, Ordering::Relaxed);
}

pub(in crate::server) fn run(
    shared: &Arc<Shared>,
    client: &Client,
    reclaimer: Reclaimer,
    mut huge_pages: HugePages,
) {
    // This only saves time, so a failure does not matter.
    let _ = rustix::process::nice(NICENESS);
    let client = client.with_timeout(CALL_TIMEOUT).with_hedging(false).with_retries(false);
    let (sender, call_ends) = mpsc::channel();
    let mut outlets = Outlets {
        shared: Arc::clone(shared),
        for_pulls: client.with_top_rank(),
        for_fills: client.with_class(PageClass::Background),
        routes: FxHashMap::default(),
        call_ends: Arc::new(CallEnds(sender)),
        reclaimer,
        shown: FxHashMap::default(),
    };
    let mut holder = Holder::new(unique(), means_of(&client));
    let (started_at, mut look_at) = (crate::now(), Time::ZERO);
    while !shared.is_stopping() {
        if crate::now() >= look_at {
            look_at = crate::now() + LOOK_INTERVAL;
            if let Some(share) = shared.copies.share.swap(None) {
                follow(&share, &mut holder, &mut outlets);
            }
            holder.set_memory_limit(memory_left_bytes(shared));
            let age = crate::now() - started_at;
            report(&holder, &outlets, age);
            let is_filling = |it: &ReadCopyStatus| it.state == CopyState::Filling;
            huge_pages
                .turn(age < WARMING[1] && shared.copies.stats.load().copies.iter().any(is_filling));
        }
        let wake_at = holder.advance(&mut outlets, crate::now()).min(look_at);
        outlets.reclaimer.free_outgrown_views();
        let first = call_ends.recv_timeout(wake_at.saturating_sub(crate::now())).ok();
        for (token, answer) in first.into_iter().chain(call_ends.try_iter()) {
            holder.handle_answer(token, answer.as_deref(), &mut outlets, crate::now());
        }
    }
}
