//! The groups of calls that a fleet's pages send to one server, for a slice to be given.
//!
//! To plan a whole page for each group would take a fleet's builders. So some hundreds of pages are
//! planned at the start, by the product's own planner, and arrivals draw from their groups. Only a
//! group's shape is kept: keys, sizes and work are drawn anew each time.

use std::net::Ipv4Addr;
use std::sync::Arc;

use oncue_cache::Readers;
use oncue_proto::{Downlink, MethodId, Origin, Replicas, Route, Settings, Time, plan_page};
use rand::Rng;

use super::{Call, Operation, Plan, Purpose, REPLICAS, Size};
use crate::workload::{Bundling, Workload};

/// Enough to give the sends of a page to within a part in 500.
const PAGES: usize = 200;

/// A sample of a fleet's groups. Writes are in none, since each goes to its leader by itself.
#[derive(Clone, Debug)]
pub(super) struct Bundles(Vec<Box<[Member]>>);

/// What a group's shape depends on, of one of its calls.
#[derive(Clone, Copy, Debug)]
struct Member {
    service: usize,
    is_large: bool,
}

impl Bundles {
    /// `None` unless `plan` is of a slice that is to get them.
    pub(super) fn new(plan: &Plan) -> Option<Self> {
        let workload = &plan.workload;
        if plan.size.whole_pages || workload.bundling == Bundling::None {
            return None;
        }
        let servers = workload.fleet.servers.max(REPLICAS);
        let size =
            Size { servers, shards: servers, cores: workload.fleet.cores, whole_pages: true };
        let fleet = Plan::new(Workload { events: Vec::new(), ..workload.clone() }, size);
        let (builder, mut random) = (Builder::new(&fleet), plan.random(Purpose::Bundles, 0, 0));
        let (mut groups, mut page) = (Vec::new(), Vec::new());
        for _ in 0..PAGES {
            fleet.draw_page(0, &mut random, &mut page);
            page.retain(|call| !matches!(call.operation, Operation::Write(_)));
            // A page hands its large requests over in a round of their own.
            let (large, small): (Vec<_>, Vec<_>) = page.iter().partition(|call| call.is_large());
            for round in [large, small] {
                groups.extend(builder.group(&round, &mut random));
            }
        }
        Some(Self(groups))
    }

    /// How many groups a page makes, and so how many a server gets for each page's worth of calls.
    pub(super) fn per_page(&self) -> f64 {
        self.0.len() as f64 / PAGES as f64
    }

    /// Adds the calls of one group that starts at `at_ns`.
    pub(super) fn draw(&self, plan: &Plan, at_ns: u64, random: &mut impl Rng, to: &mut Vec<Call>) {
        for &Member { service, is_large } in &self.0[random.random_range(0..self.0.len())] {
            if random.random_bool(plan.bundled_share(service, at_ns)) {
                let mut calls = std::iter::repeat_with(|| plan.draw_read(service, at_ns, random));
                to.extend(calls.find(|call| call.is_large() == is_large));
            }
        }
    }
}

/// One builder's view of the whole fleet, in which no server is busier than another.
struct Builder {
    /// For each service, the replicas of each shard.
    services: Vec<(MethodId, Vec<Arc<Replicas>>)>,
}

impl Builder {
    fn new(fleet: &Plan) -> Self {
        let (settings, placement) = (Settings::default(), fleet.placement());
        let first_calls = placement.first_calls(0);
        let origin = Arc::new(Origin::new(&settings, None, Arc::new(Downlink::new(&settings, 1))));
        let route = |server| Arc::new(Route::new((Ipv4Addr::from_bits(server), 0).into(), 0, 0));
        let routes = Vec::from_iter((0..placement.servers as u32).map(route));
        let services = fleet.workload.services.iter().map(|service| {
            let shards = (0..placement.servers).map(|shard| {
                let Readers { servers, near } = first_calls(service, shard);
                let routes = servers.into_iter().map(|server| Arc::clone(&routes[server]));
                Arc::new(Replicas::new(Arc::clone(&origin), routes).with_near(near))
            });
            (MethodId::new(&service.name, "read"), shards.collect())
        });
        Self { services: services.collect() }
    }

    /// The calls of one round that the planner sends to each server.
    fn group(&self, round: &[&Call], random: &mut impl Rng) -> Vec<Box<[Member]>> {
        let now = Time::from_nanos(1_000_000_000);
        let describe = |call: &&Call| {
            let (method, shards) = &self.services[call.service];
            let described = oncue_proto::Call {
                replicas: Arc::clone(&shards[call.shard]),
                first_replica: 0,
                stripe: 0,
                siblings: 0,
                started_at: now,
                method: *method,
                is_write: false,
                payload: oncue_proto::Buffer::new(),
                is_traced: false,
                deadline: Time::NEVER,
                priority: 0,
                may_hedge: true,
                may_retry: true,
            };
            (described, Member { service: call.service, is_large: call.is_large() })
        };
        let mut calls = Vec::from_iter(round.iter().map(describe));
        plan_page(now, &mut calls, random);
        let server = |(call, _): &(oncue_proto::Call, _)| {
            call.replicas.routes()[call.first_replica].address()
        };
        calls.sort_by_key(server);
        let groups = calls.chunk_by(|one, next| server(one) == server(next));
        groups.map(|group| group.iter().map(|&(_, member)| member).collect()).collect()
    }
}
