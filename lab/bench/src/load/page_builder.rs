//! Whole pages, built as a user builds them: each is a task with an [`oncue::Page`].

use std::sync::{Arc, OnceLock};

use oncue::{Buffer, Handle, Page, Timed};
use oncue_cache::Found;

use super::caches::Witness;
use super::caller::{Caller, Calls, Origin, Route};
use super::ledger::{Answered, Expected, Opening, check_answer, judge};
use super::tasks::{Spawner, Unoffered};
use crate::measure::{Ending, Offer};
use crate::payload::Pattern;
use crate::plan::{Call, Key, Operation};

/// A calling host whose pages are tasks. Whoever keeps the time only spawns them, as a server that
/// has accepted a request would.
pub(super) struct PageBuilder {
    pub(super) caller: Arc<Caller>,
    pub(super) spawner: Spawner,
}

/// A page that is due.
struct View {
    calls: Vec<Call>,
    intended_ns: u64,
    id: u64,
    origin: Origin,
}

/// A call of a page, with what is needed to check its answer.
enum Asked<'a> {
    /// The right answer is known once the request has been made.
    Answer(Handle<Buffer>, Arc<OnceLock<Pattern>>),
    Value(Handle<Option<Found>>, Key, &'a Witness),
    Saved(Handle<Buffer>),
}

impl Calls for PageBuilder {
    fn start(&self, calls: &[Call], intended_ns: u64, id: u64, origin: Origin) {
        if !calls.is_empty() {
            let view = View { calls: calls.to_vec(), intended_ns, id, origin };
            self.spawner.spawn(|unoffered| Arc::clone(&self.caller).build(view, unoffered));
        }
    }
}

impl View {
    fn offers(&self) -> impl Iterator<Item = Offer> {
        self.calls.iter().map(|call| Opening::of(call, self.intended_ns, self.origin).offer)
    }
}

impl Caller {
    /// Calls are timed by when the page had each outcome, and the page by when its task had all.
    async fn build(self: Arc<Self>, view: View, unoffered: Unoffered) {
        let (ledger, clock) = (&self.ledger, &self.ledger.clock);
        let (start_ns, deadline) = (clock.now_ns(), ledger.deadline(view.intended_ns));
        if clock.time_of(start_ns) >= deadline {
            ledger.offer_all(view.offers(), None);
            let endings = view.offers().map(|offer| (offer, Ending::TimedOut, start_ns));
            return ledger.close_page(view.origin.page(), endings.collect(), start_ns);
        }
        let mut page = self.client.with_page(view.id).with_deadline(deadline).page();
        let mut asked = Vec::with_capacity(view.calls.len());
        for round in view.calls.chunk_by(|one, next| one.is_large() == next.is_large()) {
            asked.extend(round.iter().map(|call| self.ask(&mut page, call, view.intended_ns)));
            page.send();
        }
        ledger.offer_all(view.offers(), Some(clock.now_ns()));
        drop(unoffered);
        page.all().await;
        let awoke_ns = clock.now_ns();
        let endings = view.offers().zip(asked).map(|(offer, asked)| {
            let (ending, end_ns) = self.check(&mut page, asked, start_ns);
            (offer, ending, end_ns)
        });
        ledger.close_page(view.origin.page(), endings.collect(), awoke_ns);
    }

    fn ask(&self, page: &mut Page, call: &Call, intended_ns: u64) -> Asked<'_> {
        match (&self.services[call.service], call.operation) {
            (Route::Compute(method, shards), Operation::Compute(request)) => {
                let (shard, answer) = (&shards[call.shard], Arc::new(OnceLock::new()));
                let right = Arc::clone(&answer);
                let make = move || {
                    let mut payload = Buffer::new();
                    payload.resize(request.body.bytes, 0);
                    right.get_or_init(|| request.write(&mut payload));
                    payload
                };
                match call.is_large() {
                    true => Asked::Answer(page.call_lazily(shard, *method, make), answer),
                    false => Asked::Answer(page.call(shard, *method, make()), answer),
                }
            }
            (Route::Cache(session), Operation::Read(key, _)) => {
                Asked::Value(session.read_in(page, key), key, &session.witness)
            }
            (Route::Cache(session), Operation::Write(key)) => {
                Asked::Saved(session.write_in(page, key, intended_ns))
            }
            _ => unreachable!("the plan draws only calls of the service's kind"),
        }
    }

    /// Says how a call ended, and when.
    fn check(&self, page: &mut Page, asked: Asked, start_ns: u64) -> (Ending, u64) {
        match asked {
            Asked::Answer(handle, answer) => {
                // No response is right for a request that was never made.
                let answer = *answer.get().unwrap_or(&Pattern { seed: 0, bytes: usize::MAX });
                self.judge(page.take(handle), (Expected::Answer(answer), start_ns), check_answer)
            }
            Asked::Value(handle, key, witness) => {
                self.judge(page.take(handle), (Expected::Value(key), start_ns), |call, found| {
                    witness.check_read(call, found.as_ref().map(Found::item))
                })
            }
            Asked::Saved(handle) => {
                self.judge(page.take(handle), (Expected::Saved, start_ns), |_, _| Ok(()))
            }
        }
    }

    fn judge<T>(
        &self,
        Timed { outcome, ended_at, .. }: Timed<T>,
        (expected, start_ns): (Expected, u64),
        check: impl FnOnce(Answered, T) -> Result<(), String>,
    ) -> (Ending, u64) {
        let end_ns = self.ledger.clock.ns_at(ended_at);
        (judge(Answered { expected, start_ns, end_ns }, outcome, check), end_ns)
    }
}
