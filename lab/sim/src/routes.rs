//! One calling identity's ways to the servers.

use std::sync::Arc;

use oncue_bench::plan::Readers;
use oncue_proto::{Buffer, Call, Downlink, MethodId, Origin, Replicas, Route, Time};
use rand::Rng;

use crate::hardware::address_of_host;
use crate::host::Context;
use crate::world::World;

pub(crate) struct Routes {
    origin: Arc<Origin>,
    /// By server. Like the shards', each is made when it is first used.
    servers: Vec<Option<Arc<Route>>>,
    shards: Vec<Option<Arc<Replicas>>>,
    /// Where its calls to each shard start, if there are cells.
    readers: Option<Box<dyn Fn(usize) -> Readers + Send + Sync>>,
    first_lane: usize,
    lanes: usize,
    made: usize,
}

impl Routes {
    pub(crate) fn new(world: &World, link: Arc<Downlink>, random: &mut impl Rng) -> Self {
        Self {
            lanes: link.lanes(),
            origin: Arc::new(Origin::new(&world.settings, None, link)),
            servers: vec![None; world.placement.servers],
            shards: vec![None; world.plan.size.servers],
            first_lane: usize::from(random.random::<u8>()) + 1,
            readers: None,
            made: 0,
        }
    }

    /// Has it read in the home cell of the builder with this number.
    pub(crate) fn of_builder(self, world: &World, number: u64) -> Self {
        Self { readers: world.placement.readers(number).map(|it| Box::new(it) as _), ..self }
    }

    pub(crate) fn credit_held_bytes(&self) -> u32 {
        self.origin.credit_held_bytes()
    }

    pub(crate) fn is_away(&self, server: usize, now: Time) -> bool {
        let alone = |route| Replicas::new(Arc::clone(&self.origin), [Arc::clone(route)]);
        self.servers[server].as_ref().is_some_and(|route| alone(route).are_away(now))
    }

    pub(crate) fn is_silent(&self, server: usize) -> bool {
        self.servers[server].as_ref().is_some_and(|route| route.is_silent())
    }

    /// Where a shard's calls start; on a slice, the one server that is measured.
    pub(crate) fn shard(&mut self, shard: usize, context: &mut Context) -> Arc<Replicas> {
        if let Some(replicas) = &self.shards[shard] {
            return Arc::clone(replicas);
        }
        let voters = context.world.placement.replicas(shard);
        let replicas = match self.readers.as_ref().map(|readers| readers(shard)) {
            _ if context.world.is_slice() => self.to([voters[0]], context.random),
            None => self.to(voters, context.random),
            Some(Readers { servers, near }) => {
                self.to(servers, context.random).with_near(near).into()
            }
        };
        Arc::clone(self.shards[shard].insert(replicas))
    }

    pub(crate) fn to(
        &mut self,
        servers: impl IntoIterator<Item = usize>,
        random: &mut impl Rng,
    ) -> Arc<Replicas> {
        let routes = servers.into_iter().map(|server| {
            Arc::clone(self.servers[server].get_or_insert_with(|| {
                let lane = self.first_lane + Route::deal_lane(self.made, self.lanes);
                self.made += 1;
                Arc::new(Route::new(address_of_host(server), lane, random.random()))
            }))
        });
        Arc::new(Replicas::new(Arc::clone(&self.origin), routes))
    }
}

/// A read of the highest priority, which is neither hedged nor retried.
pub(crate) fn plain_call(
    replicas: Arc<Replicas>,
    method: MethodId,
    payload: Buffer,
    (started_at, deadline): (Time, Time),
) -> Call {
    Call {
        replicas,
        first_replica: 0,
        stripe: 0,
        siblings: 0,
        started_at,
        method,
        is_write: false,
        payload,
        deadline,
        priority: u8::MAX,
        may_hedge: false,
        may_retry: false,
        is_traced: false,
    }
}

/// One message from its parts.
pub(crate) fn join(parts: &[&[u8]]) -> Buffer {
    parts.iter().fold(
        Buffer::with_capacity(parts.iter().map(|part| part.len()).sum()),
        |mut message, part| {
            message.extend_from_slice(part);
            message
        },
    )
}

/// A message of this length, which `write` fills in.
pub(crate) fn written(bytes: usize, write: impl FnOnce(&mut [u8])) -> Buffer {
    let mut message = Buffer::with_capacity(bytes);
    message.resize(bytes, 0);
    write(&mut message);
    message
}
