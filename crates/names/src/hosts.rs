//! A caller's view of one service.

use std::fmt;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use oncue::{Client, Part, Pool, Reroute, Shard};
use parking_lot::Mutex;

use crate::Error;
use crate::shards::{hash, shard_at};
use crate::table::{Listing, Table};

const WAIT_STEP: Duration = Duration::from_millis(10);
/// A host can hear of a change, and decline a call, this much sooner than a busy caller hears.
const NEWS_TIME: Duration = Duration::from_millis(250);

/// Whether a service's shard count is about to change.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
#[cfg_attr(not(feature = "etcd"), expect(dead_code, reason = "a file gives no notice"))]
pub(crate) enum Outlook {
    #[default]
    Steady,
    /// Hosts of another count are listed, as they are before any change.
    MayChange,
    /// Hosts are declining callers, and the next count is not in use yet.
    Changing,
}

#[derive(Default)]
struct View {
    /// Each shard's replicas, if it has any, and what its calls say that they are for.
    pools: Vec<Option<(Pool, Part)>>,
    /// By shard, what is set once the count has changed. One for all would be a busy cache line.
    retirements: Vec<Arc<AtomicBool>>,
    outlook: Outlook,
}

/// The hosts of one service, kept up to date. It comes from [`Names::find`](crate::Names::find).
///
/// Ask it for a [`Shard`] at each call, and do not keep those: asking takes no lock, and is how
/// changes reach the caller. Clones are cheap, and following ends with the last of them.
#[derive(Clone)]
pub struct Hosts(Arc<Inner>);

struct Inner {
    service: String,
    view: ArcSwap<View>,
    /// What to tell a caller that finds no host.
    advice: ArcSwap<String>,
    /// Which hosts are near. It is held while `view` changes.
    is_near: Mutex<Box<dyn Fn(SocketAddr) -> bool + Send>>,
}

impl Hosts {
    /// Has calls start at the hosts that `is_near` picks, such as those in the caller's zone, or on
    /// the machines whose caches it reads. A shard's other hosts are called if it has no near one,
    /// or that is silent or more loaded. It holds for all clones, and for hosts that come later.
    pub fn prefer(&self, is_near: impl Fn(SocketAddr) -> bool + Send + 'static) {
        let (mut kept, view) = (self.0.is_near.lock(), self.0.view.load());
        let near = |(pool, part): (Pool, Part)| (pool.with_near(&is_near), part);
        let pools = view.pools.iter().map(|it| it.clone().map(near)).collect();
        self.0.view.store(Arc::new(View {
            pools,
            retirements: view.retirements.clone(),
            ..**view
        }));
        *kept = Box::new(is_near);
    }

    /// The replicas of the shard that holds `key`, by [`shard_of`](crate::shard_of).
    ///
    /// A call that meets a change of the shard count waits for it, within its deadline, and goes to
    /// the key's new shard. So use the result only for calls about this key.
    pub fn for_key(&self, key: impl AsRef<[u8]>) -> Result<Shard, Error> {
        self.for_hash(&self.0.view.load(), hash(key.as_ref()))
    }

    fn for_hash(&self, view: &View, hash: u64) -> Result<Shard, Error> {
        let part_in = move |view: &View| {
            view.pools.get(shard_at(hash, view.pools.len()))?.as_ref().map(|it| it.1)
        };
        let shard = self.draw(view, shard_at(hash, view.pools.len()))?;
        if view.outlook == Outlook::Steady {
            return Ok(shard);
        }
        let (hosts, asked) = (self.clone(), part_in(view));
        Ok(shard.rerouted_by(move |waited| {
            let view = hosts.0.view.load();
            if part_in(&view) != asked {
                hosts.for_hash(&view, hash).map_or(Reroute::End, Reroute::To)
            } else if view.outlook == Outlook::Changing || waited < NEWS_TIME {
                Reroute::Wait
            } else {
                Reroute::End
            }
        }))
    }

    /// The replicas of the shard with this number, for a caller that asks every shard. Read `count`
    /// from [`Hosts::shard_count`] once for them all. It fails if that has changed since, because
    /// the same number then stands for other keys.
    pub fn shard(&self, number: usize, count: usize) -> Result<Shard, Error> {
        let (view, service) = (self.0.view.load(), &self.0.service);
        match view.pools.len() {
            now if now == count || now == 0 => self.draw(&view, number),
            now => Err(Error::Invalid(format!(
                "{service} has {now} shards now, and not {count}; ask each of them anew"
            ))),
        }
    }

    /// Replicas of a stateless service. Calls spread over all of them, however many there are.
    pub fn any(&self) -> Result<Shard, Error> {
        let (view, service) = (self.0.view.load(), &self.0.service);
        match view.pools.len() {
            0 | 1 => self.draw(&view, 0),
            count => Err(Error::Invalid(format!("{service} has {count} shards; call it by key"))),
        }
    }

    /// How many shards the service has, or 0 while no host of it has been heard of.
    pub fn shard_count(&self) -> usize {
        self.0.view.load().pools.len()
    }

    /// The hosts that calls may go to now, in order.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        let shards = &self.0.view.load().pools;
        let mut addresses = Vec::from_iter(shards.iter().flatten().flat_map(|it| it.0.addresses()));
        addresses.sort_unstable();
        addresses.dedup();
        addresses
    }

    /// Blocks until every shard has a replica. After `limit` it names one that has none.
    pub fn wait_until_whole(&self, limit: Duration) -> Result<(), Error> {
        let started = Instant::now();
        loop {
            let view = self.0.view.load_full();
            let whole =
                (0..view.pools.len().max(1)).try_for_each(|it| self.draw(&view, it).map(drop));
            if whole.is_ok() || started.elapsed() >= limit {
                return whole;
            }
            std::thread::sleep(WAIT_STEP);
        }
    }

    fn draw(&self, view: &View, number: usize) -> Result<Shard, Error> {
        let pool = view.pools.get(number).and_then(Option::as_ref);
        let (pool, part) = pool.ok_or_else(|| self.explain_gap(number, view.pools.len()))?;
        Ok(pool.draw().asking_for(*part).retired_by(Arc::clone(&view.retirements[number])))
    }

    fn explain_gap(&self, number: usize, count: usize) -> Error {
        let (service, advice) = (&self.0.service, self.0.advice.load());
        match count {
            0 => Error::NoHost(format!("no host of {service} is known; {advice}")),
            _ if number < count => {
                Error::NoHost(format!("no host serves shard {number} of {service}; {advice}"))
            }
            _ => Error::Invalid(format!("{service} has {count} shards, so no shard {number}")),
        }
    }
}

impl fmt::Debug for Hosts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} at {:?}", self.0.service, self.addresses())
    }
}

/// The side of a [`Hosts`] that a source writes to.
pub(crate) struct Feed {
    hosts: Weak<Inner>,
    client: Client,
    table: Table,
    /// That of the shard count's setting, which its calls carry.
    rank: u32,
    usual_advice: String,
    /// Whether hosts are listed by others, so that a stateless one need not announce itself.
    is_listed: bool,
    is_troubled: bool,
}

impl Feed {
    /// `advice` says how a host comes to be listed.
    pub(crate) fn new(
        service: &str,
        client: &Client,
        advice: String,
        is_listed: bool,
    ) -> (Self, Hosts) {
        let (view, shown) = (ArcSwap::default(), ArcSwap::from_pointee(advice.clone()));
        let is_near = Mutex::new(Box::new(|_| false) as Box<_>);
        let inner = Arc::new(Inner { service: service.into(), view, advice: shown, is_near });
        let (hosts, client, table) = (Arc::downgrade(&inner), client.clone(), Table::default());
        (
            Self {
                hosts,
                client,
                table,
                rank: 0,
                usual_advice: advice,
                is_listed,
                is_troubled: false,
            },
            Hosts(inner),
        )
    }

    pub(crate) fn is_wanted(&self) -> bool {
        self.hosts.strong_count() > 0
    }

    /// Takes all that the source says now. It fails if that has hosts, and none can be called.
    /// `agreed` is the shard count for all callers, with its rank, if the source has one.
    pub(crate) fn update(
        &mut self,
        mut listing: Listing,
        agreed: Option<(usize, u32)>,
        outlook: Outlook,
    ) -> Result<(), String> {
        // A DNS name often has addresses of both IP versions, and a host speaks only one.
        let mut refusal = None;
        listing
            .retain(|&host, _| self.client.shard(&[host]).map_err(|it| refusal = Some(it)).is_ok());
        let (count, rank) = agreed.unzip();
        let (next, rank) = (self.table.after(&listing, count), rank.unwrap_or(0));
        let Some(hosts) = self.hosts.upgrade() else { return Ok(()) };
        if next != self.table || rank != self.rank || outlook != hosts.view.load().outlook {
            let is_near = hosts.is_near.lock();
            // The old pools live until the new are made, so what is known of each host is kept.
            let pools = next.0.iter().zip(0..).map(|(replicas, number)| {
                let part = Part::new(&hosts.service, next.0.len() as u32, number);
                let is_plain = self.is_listed && next.0.len() == 1;
                let part = if is_plain { part.or_unannounced() } else { part };
                Some((
                    self.client.pool(replicas).ok()?.with_near(&*is_near),
                    part.after_changes(rank),
                ))
            });
            let mut retirements = hosts.view.load().retirements.clone();
            if ![0, retirements.len()].contains(&next.0.len()) {
                // First, so that no old write succeeds after a call has gone to a new host.
                retirements.iter().for_each(|it| it.store(true, Ordering::Release));
                retirements = next.0.iter().map(|_| Arc::default()).collect();
            }
            hosts.view.store(Arc::new(View { pools: pools.collect(), retirements, outlook }));
            drop(is_near);
            tracing::debug!("using {:?}", Hosts(hosts));
            (self.table, self.rank) = (next, rank);
        }
        refusal.filter(|_| listing.is_empty()).map_or(Ok(()), |error| Err(error.to_string()))
    }

    /// Notes how a look at the source ended. Only a change is logged.
    pub(crate) fn report(&mut self, result: Result<(), String>) {
        let Some(hosts) = self.hosts.upgrade() else { return };
        let service = &hosts.service;
        match (&result, std::mem::replace(&mut self.is_troubled, result.is_err())) {
            (Err(problem), false) => {
                tracing::warn!(service, "going on with the hosts that were last known: {problem}");
            }
            (Ok(()), true) => tracing::info!(service, "the service's hosts can be looked up again"),
            _ => {}
        }
        hosts.advice.store(Arc::new(result.err().unwrap_or_else(|| self.usual_advice.clone())));
    }
}
