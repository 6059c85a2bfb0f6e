//! A service's own calls. They leave by the host's link, as the host's.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use oncue_host::{Error, Outcome, Sink, Ticket, now};
use oncue_proto::{Buffer, Call, MethodId, Refusal, Replicas, Status, TIMEOUT_MAX, Time};
use parking_lot::Mutex;

use super::tenancy::Tenancy;
use super::visit::Visit;
use crate::line::{BUDGET_BYTES, Budget, Charge, Letter};
use crate::messages::{Addresses, Outgoing, ToService, Verdict};

/// Beyond [`BUDGET_BYTES`] new calls are refused. Beyond this, open ones lose their responses.
const RESPONSES_BYTES_MAX: usize = 2 * BUDGET_BYTES;
/// Even refusals wait on the line, so beyond this the service is detached.
const HELD_BYTES_MAX: usize = 3 * BUDGET_BYTES;
const SHARDS_MAX: usize = 1 << 14;

type Shards = HashMap<Addresses, Arc<Replicas>>;

/// What one process's own calls hold in the host.
pub(super) struct Calls {
    budget: Budget,
    turned_away: Arc<AtomicU64>,
    /// One table for each core, and one for the line. They keep what is known of servers alive.
    shards: Box<[Mutex<Shards>]>,
    /// So that a service cannot name, and cancel, anybody else's call.
    secret: u64,
}

impl Calls {
    pub(super) fn new(cores: usize, turned_away: Arc<AtomicU64>) -> Self {
        let shards = (0..=cores).map(|_| Mutex::default()).collect();
        Self { budget: Budget::default(), turned_away, shards, secret: rand::random() }
    }
}

/// Where one call's outcome goes.
struct Errand {
    tenancy: Arc<Tenancy>,
    /// The request in whose turn it was made.
    visit: Option<Arc<Visit>>,
    _charge: Charge,
}

impl Errand {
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
        let letter = Letter::new(&ToService::Ended { call, verdict }, Some(budget.charge(bytes)));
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
            replicas,
            preferred,
            service,
            method,
            may_hedge,
            may_retry,
            content,
        } = outgoing;
        let Some((errand, is_over_budget)) = self.errand(content.payload.len(), visit) else {
            return;
        };
        let replicas = match self.shard(&replicas) {
            Ok(_) if is_over_budget => {
                return errand.end(id, Verdict::Busy(Refusal::CallerOverloaded));
            }
            Ok(replicas) => replicas,
            Err(error) => {
                return errand
                    .end(id, Verdict::Response(Status::Failed, error.to_string().as_bytes()));
            }
        };
        let preferring = preferred.map(|replica| Arc::new(replicas.preferring(replica.into())));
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
        self.house.dialer.start(call, (Arc::new(errand), id), Some(id ^ self.calls.secret));
    }

    /// A timer that there is no room for ends at once.
    pub(super) fn start_timer(self: &Arc<Self>, id: u64, at: Time, visit: Option<&Arc<Visit>>) {
        let Some((errand, is_over_budget)) = self.errand(0, visit) else { return };
        let (alarm, at) = (Arc::new(Alarm(errand)), at.min(now() + TIMEOUT_MAX));
        let (dialer, ticket) = (&self.house.dialer, self.timer_ticket(id));
        if is_over_budget || !dialer.start_timer(at, (alarm.clone(), id), ticket) {
            alarm.0.end(id, Verdict::Nothing);
        }
    }

    fn timer_ticket(&self, id: u64) -> Ticket {
        Ticket { lane: id as usize, cancel_id: id ^ self.calls.secret }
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
        let errand = Errand { tenancy: Arc::clone(self), visit: visit.cloned(), _charge: charge };
        Some((errand, is_over_budget))
    }

    /// The call is on the lane of one of its replicas. The others ignore this. A timer has none.
    pub(super) fn cancel(&self, call: u64, addresses: &Addresses) {
        if addresses.is_empty() {
            return self.house.dialer.cancel(self.timer_ticket(call));
        }
        let Ok(replicas) = self.shard(addresses) else { return };
        for replica in 0..addresses.len() {
            let (lane, cancel_id) = (replicas.lane(replica), call ^ self.calls.secret);
            self.house.dialer.cancel(Ticket { lane, cancel_id });
        }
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
        let replicas = (self.house.resolve)(addresses)?;
        shards.insert(addresses.clone(), Arc::clone(&replicas));
        Ok(replicas)
    }
}
