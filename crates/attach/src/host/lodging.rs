//! A name that processes attach under, as the host's cores see it.

use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use arc_swap::ArcSwapOption;
use crossbeam_utils::CachePadded;
use oncue_host::{Error, Guest, Order, Started, Unfinished, now};
use oncue_proto::{Answer, Buffer, Time};
use parking_lot::Mutex;

use super::loan::Loans;
use super::tenancy::{Lease, Tenancy};
use super::visit::{Answering, Visit};
use super::{Attachable, House};
use crate::messages::{Content, Incoming, ToService, append};

/// It outlives the processes that take the name, so its queue does too.
pub(super) struct Lodging {
    pub(super) name: &'static str,
    pub(super) guaranteed_cores: f64,
    pub(super) slots: Option<NonZero<u32>>,
    pub(super) users: Vec<u32>,
    pub(super) house: Arc<House>,
    /// Of all the processes that have had the name.
    pub(super) calls_turned_away: Arc<AtomicU64>,
    version: Arc<AtomicU64>,
    /// The process that gets new requests.
    current: ArcSwapOption<Lease>,
    /// That process's, or the last one's. It is locked to change which that is.
    current_claim: Mutex<Claim>,
    /// Each is locked only by its own core.
    loans: Arc<[CachePadded<Mutex<Loans>>]>,
}

/// Of two processes that want a name, the one with the greater claim has it.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub(super) struct Claim {
    pub(super) has_methods: bool,
    pub(super) started_at: Time,
}

impl Lodging {
    pub(super) fn new(service: &Attachable, house: &Arc<House>) -> Result<Arc<Self>, Error> {
        Ok(Arc::new(Self {
            name: service.name.clone().leak(),
            guaranteed_cores: service.guaranteed_cores,
            slots: service.slots,
            users: service.user_ids()?,
            house: Arc::clone(house),
            calls_turned_away: Arc::default(),
            version: Arc::default(),
            current: ArcSwapOption::empty(),
            current_claim: Mutex::default(),
            loans: (0..house.cpus.len()).map(|core| Mutex::new(Loans::new(core)).into()).collect(),
        }))
    }

    /// The queue is the host's, so a request goes to one version or the other and none is lost.
    pub(super) fn move_in(&self, tenancy: &Arc<Tenancy>, claim: Claim) {
        let mut current_claim = self.current_claim.lock();
        let lease = Arc::new(Lease(Arc::clone(tenancy)));
        // An old version that was frozen or cut off must not take the name back from a new one.
        if self.is_taken() && claim < *current_claim {
            return tenancy.release();
        }
        *current_claim = claim;
        let old = self.current.swap(Some(lease));
        self.version.fetch_add(1, Relaxed);
        old.inspect(|old| old.0.release());
        tenancy.line.tell(&ToService::Attached);
    }

    pub(super) fn has_had_methods(&self) -> bool {
        self.current_claim.lock().has_methods
    }

    /// Whether a process takes its requests.
    pub(super) fn is_taken(&self) -> bool {
        self.current.load().as_ref().is_some_and(|it| !it.0.is_over())
    }

    /// Returns whether requests were going to it.
    pub(super) fn move_out(&self, tenancy: &Arc<Tenancy>) -> bool {
        let current = self.current.load_full().filter(|lease| Arc::ptr_eq(&lease.0, tenancy));
        current.map(|lease| self.current.compare_and_swap(&lease, None)).is_some()
    }
}

impl Guest for Lodging {
    fn start(&self, core: usize, order: Order) -> (Started, Option<Time>) {
        let mut loans = self.loans[core].lock();
        let is_usable = |lease: &Arc<Lease>| !lease.0.is_over() && !loans.occupies(&lease.0);
        let Order { method, is_write, start_by, request } = order;
        let open = |lease| Visit::open(lease, core, is_write, request.deadline);
        let Some(visit) = self.current.load_full().filter(is_usable).and_then(open) else {
            return (Started::Done(Answer::Declined), None);
        };
        let mut payload = request.payload;
        let bay = visit.tenancy().bays.offset_of(&payload).map(|offset| (offset, payload.len()));
        if bay.is_some() {
            visit.hold_for_first_turn(std::mem::take(&mut payload));
        }
        let content = Content {
            is_write,
            is_traced: request.is_traced,
            deadline_ns: request.deadline.as_nanos(),
            priority: request.priority,
            payload: &payload,
        };
        let arrived_at_ns = request.arrived_at.as_nanos();
        let start_by_ns = start_by.as_nanos();
        let caller = request.caller.map(|it| (it.name, it.access));
        let incoming = Incoming {
            request: visit.id,
            caller,
            arrived_at_ns,
            start_by_ns,
            method,
            bay,
            content,
        };
        let start = ToService::Start(incoming);
        let lent_at = now();
        loans.lend(&visit, |messages| append(messages, &start));
        let began_at = visit.tenancy().seats.seat(core).began_at();
        let started = match visit.take_answer() {
            Some(answer) => Started::Done(answer),
            None => {
                Started::Later(Box::pin(Answering::new(visit, &self.loans, request.cancellation)))
            }
        };
        (started, Some(began_at).filter(|at| (lent_at..=start_by).contains(at)))
    }

    fn buffer_for(&self, bytes: usize) -> Option<Buffer> {
        // A process that has been detached may still be reading any of its bays.
        let lease = self.current.load_full()?;
        lease.0.bays.take(bytes).filter(|_| !lease.0.is_over())
    }

    fn unfinished(&self, core: usize) -> Option<Unfinished> {
        let loans = self.loans[core].lock();
        let due_at = loans.due_at()?;
        let is_blocking = self.current.load().as_ref().is_some_and(|it| loans.occupies(&it.0));
        Some(Unfinished { due_at, is_blocking })
    }

    fn carry_on(&self, core: usize) {
        self.loans[core].lock().carry_on();
    }

    fn describe(&self) -> String {
        let current = self.current.load();
        current.as_ref().map_or_else(|| "[not attached]".into(), |lease| lease.0.about.clone())
    }

    fn version(&self) -> Arc<AtomicU64> {
        Arc::clone(&self.version)
    }

    fn calls_turned_away(&self) -> u64 {
        self.calls_turned_away.load(Relaxed)
    }
}
