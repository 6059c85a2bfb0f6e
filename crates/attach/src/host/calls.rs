//! A service's own calls. They leave by the host's link, as the host's.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use oncue_host::{Error, Outcome, STORE_SERVICE, Sink, Ticket, new_cancel_id, now};
use oncue_proto::{Buffer, Call, MethodId, Refusal, Replicas, Route, Status, TIMEOUT_MAX, Time};
use parking_lot::{Mutex, MutexGuard};

use super::tenancy::Tenancy;
use super::visit::Visit;
use crate::line::{BUDGET_BYTES, Budget, Charge, Letter};
use crate::messages::{Addresses, Outgoing, ToService, Verdict, may_be_drawn};

/// Beyond [`BUDGET_BYTES`] new calls are refused. Beyond this, open ones lose their responses.
const RESPONSES_BYTES_MAX: usize = 2 * BUDGET_BYTES;
/// Even refusals wait on the line, so beyond this the service is detached.
const HELD_BYTES_MAX: usize = 3 * BUDGET_BYTES;
const OPEN_TABLES: usize = 32;
const SHARDS_MAX: usize = 1 << 14;
/// Cancels wait in the lanes' mail with the neighbours' calls, so they must not fill it.
const CANCELS_A_MILLISECOND: usize = 128;

const NOT_FOR_SERVICES: &[u8] = b"an attached service may not call `store`, which is for servers \
    and operators; call a cache by its name, or rename a service of your own";

type Shards = HashMap<Addresses, Arc<Replicas>>;

/// The lane of each call, by the service's ID for it and then the host's. The host draws its own,
/// since a service may repeat one, and must not be able to name anybody else's call.
type Open = BTreeMap<(u64, u64), usize>;

fn ticket((&(_, cancel_id), &lane): (&(u64, u64), &usize)) -> Ticket {
    Ticket { lane, cancel_id }
}

/// What one process's own calls hold in the host.
pub(super) struct Calls {
    budget: Budget,
    turned_away: Arc<AtomicU64>,
    /// One table for each core, and one for the line. They keep what is known of servers alive.
    shards: Box<[Mutex<Shards>]>,
    /// Those of their servers that may be in a pool, and whether each was silent at the last look.
    drawn: Mutex<HashMap<SocketAddr, (Weak<Route>, bool)>>,
    /// The calls and timers that are open, spread by their IDs. The budget bounds them.
    open: [CachePadded<Mutex<Open>>; OPEN_TABLES],
}

impl Calls {
    pub(super) fn new(cores: usize, turned_away: Arc<AtomicU64>) -> Self {
        let shards = (0..=cores).map(|_| Mutex::default()).collect();
        Self {
            budget: Budget::default(),
            turned_away,
            shards,
            drawn: Mutex::default(),
            open: Default::default(),
        }
    }

    fn table_of(&self, id: u64) -> MutexGuard<'_, Open> {
        self.open[id as usize % OPEN_TABLES].lock()
    }
}

/// Where one call's outcome goes.
struct Errand {
    tenancy: Arc<Tenancy>,
    /// The request in whose turn it was made.
    visit: Option<Arc<Visit>>,
    /// Its key in [`Calls::open`].
    entry: Option<(u64, u64)>,
    /// Its replicas, if the service is to be told which are silent.
    drawn: Option<Arc<Replicas>>,
    _charge: Charge,
}

impl Drop for Errand {
    fn drop(&mut self) {
        if let Some(key @ (id, _)) = self.entry {
            self.tenancy.calls.table_of(id).remove(&key);
        }
    }
}

impl Errand {
    /// Draws the ticket by which it can be given up.
    fn enter(&mut self, id: u64, lane: usize) -> Ticket {
        let cancel_id = new_cancel_id();
        self.tenancy.calls.table_of(id).insert((id, cancel_id), lane);
        self.entry = Some((id, cancel_id));
        Ticket { lane, cancel_id }
    }

    fn end(&self, call: u64, verdict: Verdict<'_>) {
        let Calls { budget, turned_away, .. } = &self.tenancy.calls;
        let (bytes, verdict) = match verdict {
            Verdict::Response(..) if budget.used_bytes() > RESPONSES_BYTES_MAX => {
                turned_away.fetch_add(1, Relaxed);
                (0, Verdict::Nothing)
            }
            Verdict::Response(_, body) => (body.len(), verdict),
            _ => (0, verdict),
        };
        let message = match Vec::from_iter(self.drawn.iter().flat_map(|it| it.silent())) {
            silent if silent.is_empty() => ToService::Ended { call, verdict },
            silent => ToService::EndedAmidSilence { call, verdict, silent },
        };
        let letter = Letter::new(&message, Some(budget.charge(bytes)));
        match &self.visit {
            Some(visit) => visit.deliver(letter),
            None => self.tenancy.line.post(letter),
        }
    }
}

impl Sink for Errand {
    fn finish(&self, call: u64, outcome: Outcome<Buffer>) {
        self.end(call, Verdict::from(&outcome));
    }
}

/// Where a timer rings. A service that has cancelled one needs no word of it.
struct Alarm(Errand);

impl Sink for Alarm {
    fn finish(&self, call: u64, outcome: Outcome<Buffer>) {
        if !outcome.is_busy() {
            self.0.finish(call, outcome);
        }
    }
}

impl Tenancy {
    pub(super) fn call(self: &Arc<Self>, outgoing: Outgoing<'_>, visit: Option<&Arc<Visit>>) {
        let Outgoing {
            call: id,
            replicas: addresses,
            preferred,
            service,
            method,
            may_hedge,
            may_retry,
            content,
        } = outgoing;
        let Some((mut errand, is_over_budget)) = self.errand(content.payload.len(), visit) else {
            return;
        };
        let replicas = match self.shard(&addresses) {
            _ if service == const { MethodId::new(STORE_SERVICE, "").service } => {
                return errand.end(id, Verdict::Response(Status::Failed, NOT_FOR_SERVICES));
            }
            Ok(_) if is_over_budget => {
                return errand.end(id, Verdict::Busy(Refusal::CallerOverloaded));
            }
            Ok(replicas) => replicas,
            Err(error) => {
                return errand
                    .end(id, Verdict::Response(Status::Failed, error.to_string().as_bytes()));
            }
        };
        errand.drawn = may_be_drawn(&addresses).then(|| Arc::clone(&replicas));
        let preferred = preferred.and_then(|index| addresses.get(usize::from(index)));
        let preferred =
            preferred.and_then(|&address| replicas.addresses().position(|it| it == address));
        let preferring = preferred.map(|replica| Arc::new(replicas.preferring(replica)));
        let (now, replicas) = (now(), preferring.unwrap_or(replicas));
        let call = Call {
            first_replica: replicas.choose(now, service, rand::random()),
            stripe: 0,
            siblings: 0,
            started_at: now,
            replicas,
            method: MethodId { service, method },
            is_write: content.is_write,
            payload: content.payload.into(),
            is_traced: content.is_traced,
            deadline: Time::from_nanos(content.deadline_ns).min(now + TIMEOUT_MAX),
            priority: content.priority,
            may_hedge,
            may_retry,
        };
        let ticket = errand.enter(id, call.lane());
        self.house.dialer.start(call, (Arc::new(errand), id), Some(ticket.cancel_id));
    }

    /// A timer that there is no room for ends at once.
    pub(super) fn start_timer(self: &Arc<Self>, id: u64, at: Time, visit: Option<&Arc<Visit>>) {
        let Some((mut errand, is_over_budget)) = self.errand(0, visit) else { return };
        let ticket = errand.enter(id, id as usize);
        let (alarm, at) = (Arc::new(Alarm(errand)), at.min(now() + TIMEOUT_MAX));
        if is_over_budget || !self.house.dialer.start_timer(at, (alarm.clone(), id), ticket) {
            alarm.0.end(id, Verdict::Nothing);
        }
    }

    /// Charges the service for a call of `bytes`, and says if it was over its budget already.
    /// `None` if it has been detached instead.
    fn errand(
        self: &Arc<Self>,
        bytes: usize,
        visit: Option<&Arc<Visit>>,
    ) -> Option<(Errand, bool)> {
        let used_bytes = self.calls.budget.used_bytes();
        let is_over_budget = used_bytes > BUDGET_BYTES;
        if is_over_budget {
            self.calls.turned_away.fetch_add(1, Relaxed);
        }
        if used_bytes > HELD_BYTES_MAX {
            self.evict("it makes calls and does not take their outcomes");
            return None;
        }
        let charge = self.calls.budget.charge(bytes);
        let errand = Errand {
            tenancy: Arc::clone(self),
            visit: visit.cloned(),
            entry: None,
            drawn: None,
            _charge: charge,
        };
        Some((errand, is_over_budget))
    }

    /// Gives up a call or a timer.
    pub(super) fn cancel(&self, id: u64) {
        let ticket = self.calls.table_of(id).range((id, 0)..=(id, u64::MAX)).next().map(ticket);
        ticket.inspect(|&ticket| self.house.dialer.cancel(ticket));
    }

    /// Gives up every call and timer. It takes its time, so it is not for a core.
    pub(super) fn cancel_all(&self) {
        let mut tickets = Vec::new();
        self.calls.open.iter().for_each(|table| tickets.extend(table.lock().iter().map(ticket)));
        for tickets in tickets.chunks(CANCELS_A_MILLISECOND) {
            tickets.iter().for_each(|&ticket| self.house.dialer.cancel(ticket));
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// A server says that it is leaving even to a caller with no call open. A service that heard
    /// of that only from its calls would first draw eight that have all left.
    pub(super) fn tell_of_silences(&self) {
        let Calls { drawn, budget, .. } = &self.calls;
        if budget.used_bytes() > BUDGET_BYTES {
            return;
        }
        let mut news = Vec::new();
        drawn.lock().retain(|&address, (route, was_silent)| {
            let Some(is_silent) = route.upgrade().map(|it| it.is_silent()) else { return false };
            if !std::mem::replace(was_silent, is_silent) && is_silent {
                news.push(ToService::FellSilent(address));
            }
            true
        });
        news.iter().for_each(|it| self.line.post(Letter::new(it, Some(budget.charge(0)))));
    }

    fn shard(&self, addresses: &Addresses) -> Result<Arc<Replicas>, Error> {
        let table = oncue_host::this_core().unwrap_or(self.desks.len());
        let mut shards = self.calls.shards[table].lock();
        if let Some(replicas) = shards.get(addresses) {
            return Ok(Arc::clone(replicas));
        }
        if shards.len() >= SHARDS_MAX {
            shards.clear();
        }
        // A name may have addresses of both IP versions, which its service cannot sort out before
        // it has attached.
        let resolve = &self.house.resolve;
        let replicas = resolve(addresses).or_else(|error| {
            let in_reach = addresses.iter().copied().filter(|&it| resolve(&[it]).is_ok());
            resolve(&Addresses::from_iter(in_reach)).map_err(|_| error)
        })?;
        if may_be_drawn(addresses) {
            let mut drawn = self.calls.drawn.lock();
            let routes = replicas.routes().iter().take(SHARDS_MAX.saturating_sub(drawn.len()));
            for route in routes {
                drawn.entry(route.address()).or_default().0 = Arc::downgrade(route);
            }
        }
        shards.insert(addresses.clone(), Arc::clone(&replicas));
        Ok(replicas)
    }
}
