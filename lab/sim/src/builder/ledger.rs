//! The calls and pages in flight, and the counting of how they end.

use oncue_bench::measure::{Class, Ending as Verdict, Offer};
use oncue_bench::payload::Pattern;
use oncue_bench::plan::{Key, OUTCOME_LIMIT_NS, Plan};
use oncue_history::{Event, Record};

use super::Builder;
use super::reads::Read;
use crate::host::Context;

/// About as many reads as the checker is given. The bytes of every answer are checked regardless.
const KEPT_READS_MAX: f64 = 4e6;

/// What the right response to a call is.
#[derive(Clone, Copy)]
pub(super) enum Expected {
    Answer(Pattern),
    /// Some value that was written to the key.
    Value(Read),
    Saved {
        key: Key,
        write_id: u32,
    },
}

#[derive(Clone, Copy)]
pub(super) struct Pending {
    /// `None` for a probe, which counts in nothing.
    pub(super) offer: Option<Offer>,
    pub(super) page: Option<usize>,
    pub(super) client: usize,
    pub(super) priority: u8,
    pub(super) start_ns: u64,
    pub(super) expected: Expected,
}

pub(super) struct Page {
    calls_left: usize,
    has_hole: bool,
}

pub(super) fn read_sampling(plan: &Plan) -> u32 {
    let pages = plan.pages_per_second() * plan.end_ns() as f64 / 1e9;
    (pages * plan.workload.calls_per_page() / KEPT_READS_MAX) as u32 + 1
}

impl Builder {
    pub(super) fn open_page(
        &mut self,
        due_ns: u64,
        calls: usize,
        context: &mut Context,
    ) -> Option<usize> {
        (calls > 0).then(|| {
            context.books.tally.offer_page(due_ns);
            context
                .books
                .pages_at(due_ns, context.world)
                .into_iter()
                .for_each(|it| it.offered += 1);
            self.pages.insert(Page { calls_left: calls, has_hole: false })
        })
    }

    /// Whether it has a call still to start, or an open one that has not yet had all its time.
    pub(crate) fn is_at_work(&self, now_ns: u64) -> bool {
        self.source_due_ns.is_some()
            || self.pending.iter().any(|(_, call)| now_ns < call.start_ns + OUTCOME_LIMIT_NS)
    }

    /// With those of the warm-up and the probes, which the tally does not follow.
    pub(crate) fn open_calls(&self) -> usize {
        self.pending.len()
    }

    /// Notes a call that a stall made late while its page was being made.
    pub(crate) fn note_stalled_in_making(&self, pending: usize, context: &mut Context) {
        if let Some(Offer { intended_ns, class: Class::Service(service) }) =
            self.pending[pending].offer
            && intended_ns >= context.world.plan.measure_from_ns()
        {
            context.books.stalled_in_making[service] += 1;
        }
    }

    /// Keeps a call's outcome for the checker.
    pub(super) fn record(&mut self, pending: usize, key: Key, event: Event, context: &mut Context) {
        let Pending { client, start_ns, .. } = self.pending[pending];
        let (client, shard) = (self.client(client, context).id, context.world.shard_id(key));
        // By pairs, so that the histories that are kept are whole.
        let is_sampled = client.wrapping_add(shard).is_multiple_of(self.read_sampling);
        if is_sampled || matches!(event, Event::Write { .. }) {
            let record =
                Record { client, shard, key: key.0, start_ns, end_ns: context.now_ns, event };
            context.books.history.push(record);
        }
    }

    pub(super) fn close(&mut self, pending: usize, verdict: Verdict, context: &mut Context) {
        let Pending { offer, page, expected, .. } = self.pending.remove(pending);
        self.rereads.remove(&pending);
        let Some(offer) = offer else { return };
        let (now_ns, is_right, books) =
            (context.plan_ns(), verdict == Verdict::Right, &mut *context.books);
        books.pulse.calls += 1;
        let is_within_slo = books.tally.end(offer, verdict, now_ns);
        books.pulse.calls_within_slo += u64::from(is_within_slo);
        let service = match (offer.class, expected) {
            (Class::Service(service), _) => Some(service),
            (_, Expected::Saved { key, .. }) => Some(key.service()),
            _ => None,
        };
        if !is_within_slo && let Some(service) = service {
            let last_ns = &mut books.last_missed_ns[service];
            *last_ns = Some(offer.intended_ns).max(*last_ns);
        }
        let Some(key) = page else { return };
        let page = &mut self.pages[key];
        page.calls_left -= 1;
        page.has_hole |= !is_right;
        if page.calls_left == 0 && !self.pages.remove(key).has_hole {
            books.tally.complete_page(offer.intended_ns, now_ns);
            if let Some(pages) = books.pages_at(offer.intended_ns, context.world) {
                let limit_ns = context.world.options.slo.page_ns();
                pages.whole += u64::from(now_ns - offer.intended_ns <= limit_ns);
            }
            books.pulse.pages_whole += 1;
            books.pulse.page_latencies_ns += now_ns - offer.intended_ns;
        }
    }
}
