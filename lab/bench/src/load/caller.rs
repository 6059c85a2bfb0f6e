//! One calling host: turns the plan's calls into real ones.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use oncue::{Buffer, Client, RawMethod, Shard};
use oncue_cache::{Cache, Locality, Position, Readers};

use super::caches::CacheSession;
use super::ledger::{Expected, Ledger, Opening};
use super::pages::PageNumber;
use crate::measure::{Class, Offer};
use crate::node::{GUEST_SERVICE, NodeSpec, compute_method, planned_method, shard_map};
use crate::plan::{Call, Operation, Placement, Plan};
use crate::workload::ServiceKind;

/// Why a call is made.
#[derive(Clone, Copy)]
pub(super) enum Origin {
    Page(PageNumber),
    /// For a page whose other calls are not followed.
    Single,
    Incast,
}

/// One calling host, of oncue or of a system that it is compared with.
pub(super) trait Calls: Send + Sync + 'static {
    /// Starts `calls` together, as part of the page `page_id`. That only queues them.
    fn start(&self, calls: &[Call], intended_ns: u64, page_id: u64, origin: Origin);
}

impl Origin {
    pub(super) fn page(self) -> Option<PageNumber> {
        if let Self::Page(page) = self { Some(page) } else { None }
    }
}

impl Opening {
    pub(super) fn of(call: &Call, intended_ns: u64, origin: Origin) -> Self {
        let class = match (origin, call.operation) {
            (Origin::Incast, _) => Class::Incast,
            (_, Operation::Write(_)) => Class::Write,
            _ => Class::Service(call.service),
        };
        Self { offer: Offer { intended_ns, class }, page: origin.page() }
    }
}

/// Where the calls to each service go. Many callers share one.
pub(super) struct Reach {
    services: Vec<Route<Addresses, Cache>>,
    /// What every read must have seen.
    position: Option<Position>,
    timeout: Option<Duration>,
}

/// Those of a shard's replicas, and how many of the first are near.
type Addresses = (Vec<SocketAddr>, usize);

pub(super) enum Route<Replicas, Store> {
    /// With the replicas of each shard.
    Compute(RawMethod, Vec<Replicas>),
    Cache(Store),
}

/// A host with an identity of its own, and a client in the sense of the store's promises.
pub(super) struct Caller {
    pub(super) client: Client,
    pub(super) ledger: Arc<Ledger>,
    pub(super) services: Vec<Route<Shard, Arc<CacheSession>>>,
}

impl Reach {
    /// With `only_server`, every read and compute call goes to that one replica.
    pub(super) fn new(plan: &Plan, node: &NodeSpec, only_server: Option<usize>) -> Result<Self> {
        let map = node.visit.as_ref().map_or_else(|| shard_map(node), |visit| visit.map.clone());
        // A seed picks the cell, and a run's builders take the cells in turn from there.
        let number = node.builder.as_ref().map_or(0, |builder| builder.number.into());
        let locality = Locality { domain: None, number: plan.workload.seed.wrapping_add(number) };
        let visited = node.visit.as_ref().map(|visit| Placement::of_map(visit.map.clone()));
        let first_calls = visited.as_ref().unwrap_or(plan.placement()).first_calls(locality.number);
        let address = |server: usize| map.servers[server].address;
        let shards = |service| {
            let replicas = |shard| match only_server {
                Some(server) => (vec![address(server)], 0),
                None => {
                    let Readers { servers, near } = first_calls(service, shard);
                    (servers.into_iter().map(address).collect(), near)
                }
            };
            (0..plan.size.servers).map(replicas).collect()
        };
        let services = plan.workload.services.iter().map(|service| {
            let cache = if node.visit.is_some() { &map.caches[0].name } else { &service.name };
            Ok(match (&service.kind, only_server) {
                (ServiceKind::Compute(_), _) => {
                    let method = match node.visit {
                        Some(_) => compute_method(GUEST_SERVICE),
                        None => planned_method(plan, service),
                    };
                    Route::Compute(method, shards(service))
                }
                (_, Some(server)) => Route::Cache(Cache::reading_from(&map, cache, server)?),
                (_, None) => Route::Cache(Cache::near(&map, cache, locality.clone())?),
            })
        });
        Ok(Self {
            services: services.collect::<Result<_>>()?,
            timeout: node.visit.as_ref().and_then(|visit| visit.timeout),
            position: node.visit.as_ref().map(|visit| visit.position.parse()).transpose()?,
        })
    }

    pub(super) fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout: Some(timeout), ..self }
    }

    pub(super) fn caches(&self) -> impl Iterator<Item = Cache> {
        self.services.iter().filter_map(|route| match route {
            Route::Cache(cache) => Some(cache.clone()),
            Route::Compute(..) => None,
        })
    }
}

impl Caller {
    pub(super) fn new(client: Client, reach: &Reach, ledger: &Arc<Ledger>) -> Result<Self> {
        let client = reach.timeout.map_or(client.clone(), |timeout| client.with_timeout(timeout));
        let mut services = Vec::new();
        for route in &reach.services {
            services.push(match route {
                Route::Compute(method, shards) => {
                    let shards = shards
                        .iter()
                        .map(|(all, near)| client.shard(all).map(|it| it.with_near(*near)));
                    Route::Compute(*method, shards.collect::<Result<_, _>>()?)
                }
                Route::Cache(cache) => {
                    let patient = reach.timeout.map(|it| cache.clone().with_timeouts(it, it));
                    let cache = patient.as_ref().unwrap_or(cache);
                    let session = cache.session(client.clone());
                    reach.position.iter().try_for_each(|position| session.observe(position))?;
                    Route::Cache(CacheSession::new(session, cache.write_timeout(), ledger).into())
                }
            });
        }
        Ok(Self { services, client, ledger: ledger.clone() })
    }
}

/// Each call by itself, as a slice and an incast make them.
impl Calls for Caller {
    fn start(&self, calls: &[Call], intended_ns: u64, page_id: u64, origin: Origin) {
        // The time by which the generator is late comes out of the call's own.
        let deadline = self.ledger.deadline(intended_ns);
        let client = self.client.with_page(page_id).with_deadline(deadline);
        for call in calls {
            let opening = Opening::of(call, intended_ns, origin);
            match (&self.services[call.service], call.operation) {
                (Route::Compute(method, shards), Operation::Compute(request)) => {
                    let mut payload = Buffer::new();
                    payload.resize(request.body.bytes, 0);
                    let answer = request.write(&mut payload);
                    let Some(token) = self.ledger.open(opening, Expected::Answer(answer)) else {
                        continue;
                    };
                    client.start(&shards[call.shard], *method, payload, self.ledger.clone(), token);
                }
                (Route::Cache(session), Operation::Read(key, _)) => {
                    session.read(&client, opening, key)
                }
                (Route::Cache(session), Operation::Write(key)) => session.write(opening, key),
                _ => unreachable!("the plan draws only calls of the service's kind"),
            }
        }
    }
}
