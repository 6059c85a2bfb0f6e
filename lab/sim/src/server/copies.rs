//! The store's own holder of read copies, on a simulated network.

use std::collections::BTreeMap;
use std::sync::Arc;

use oncue_bench::plan::Key;
use oncue_proto::{Buffer, PageClass};
use oncue_store::copy::{
    Ask, CALL_TIMEOUT, Feed, Holder, Host, Means, Ration, Wanted, answer_fill, answer_pull,
};
use oncue_store::{Time, View};
use rand::Rng;

use crate::host::{Context, Token};
use crate::routes::{Routes, join, plain_call};
use crate::world::World;

pub(super) struct Copies {
    holder: Holder,
    routes: Routes,
    /// By shard id.
    shown: BTreeMap<u64, Shown>,
}

#[derive(Default)]
struct Shown {
    view: Option<View>,
    until: Time,
}

impl Copies {
    /// `None` if there are no read copies.
    pub(super) fn start(server: usize, context: &mut Context) -> Option<Self> {
        let (world, placement) = (context.world, &context.world.placement);
        if placement.layout().cells() == 0 {
            return None;
        }
        let is_held = |&shard: &usize| placement.layout().read_copies(shard).any(|it| it == server);
        let mut wanted = Vec::new();
        for shard in (0..world.plan.size.servers).filter(is_held) {
            wanted.extend(world.plan.workload.caches().map(|(service, _)| Wanted {
                shard_id: world.shard_id(Key::new(service, shard, 0)).into(),
                voters: placement.replicas(shard).map(|voter| voter as u32).into(),
                known: Default::default(),
            }));
        }
        let mut this = Self {
            holder: Holder::new(context.random.random(), means_in(world)),
            routes: Routes::new(world, Arc::clone(context.link), context.random),
            shown: wanted.iter().map(|it| (it.shard_id, Shown::default())).collect(),
        };
        this.with_holder(context, |holder, host, now| holder.hold(wanted, host, now));
        Some(this)
    }

    pub(super) fn readable(&self, shard_id: u64, now: Time) -> Option<&View> {
        self.shown.get(&shard_id).filter(|shown| now < shown.until)?.view.as_ref()
    }

    pub(super) fn are_filled(&self) -> bool {
        self.shown.values().all(|shown| shown.view.is_some())
    }

    pub(super) fn hear(&mut self, token: u64, answer: Option<&[u8]>, context: &mut Context) {
        self.with_holder(context, |holder, host, now| {
            holder.handle_answer(token, answer, host, now)
        });
    }

    /// Returns when it next wants a turn.
    pub(super) fn advance(&mut self, context: &mut Context) -> Time {
        self.with_holder(context, |holder, host, now| holder.advance(host, now))
    }

    pub(super) fn applied_writes(&self) -> u64 {
        self.holder.counts().applied_writes
    }

    fn with_holder<T>(
        &mut self,
        context: &mut Context,
        action: impl FnOnce(&mut Holder, &mut Outlets, Time) -> T,
    ) -> T {
        let (Self { holder, routes, shown }, now) = (self, context.store_now());
        action(holder, &mut Outlets { routes, shown, context }, now)
    }
}

pub(super) fn means_in(world: &World) -> Means {
    Means { link_gbit: world.plan.workload.fleet.link_gbit, cores: world.plan.size.cores }
}

/// A voter's answer to another server's holder, and how many entries that gives.
pub(super) fn answer(
    request: &[u8],
    feed_of: impl Fn(u64) -> Option<Arc<Feed>>,
    ration: &Ration,
    now: Time,
) -> (Buffer, u64) {
    let answer = match request.split_first().expect("a request says what it asks") {
        (&ask, rest) if ask == Ask::Pull as u8 => answer_pull(rest, feed_of, ration, now),
        (_, rest) => answer_fill(rest, feed_of, ration, now).map(|part| (part, 0)),
    };
    let (answer, fed) = answer.expect("the transport delivers what was sent");
    (answer.into(), fed)
}

struct Outlets<'a, 'b> {
    routes: &'a mut Routes,
    shown: &'a mut BTreeMap<u64, Shown>,
    context: &'a mut Context<'b>,
}

impl Host for Outlets<'_, '_> {
    fn call(&mut self, server: u32, ask: Ask, request: Vec<u8>, token: u64) {
        let Self { routes, context, .. } = self;
        let route = routes.to([server as usize], context.random);
        let method = context.world.method(context.world.store_service(), false);
        let times = (context.now(), context.now() + CALL_TIMEOUT);
        let mut call = plain_call(route, method, join(&[&[ask as u8], &request]), times);
        if ask == Ask::Fill {
            call.priority = PageClass::Background.priority(context.random.random());
        }
        context.calls.push((call, Token::Copies(token)));
    }

    fn show(&mut self, shard_id: u64, view: Option<View>) {
        self.shown.entry(shard_id).or_default().view = view;
    }

    fn allow_reads_until(&mut self, shard_id: u64, until: Time) {
        self.shown.entry(shard_id).or_default().until = until;
    }
}
