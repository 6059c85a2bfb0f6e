//! A page's next round, while it is being made.

use std::cell::Cell;
use std::sync::Arc;
use std::{mem, ptr};

use oncue_host::Unmade;
use oncue_proto::Call;

use super::compound::Round;
use super::{Drafter, Resolver, Reviewer, Step};
use crate::{Buffer, Client, Outcome, Time};

/// A thread keeps room for at most this many calls between its rounds.
const SPARE_CALLS_MAX: usize = 4096;

/// A shorter round is planned in less time than a second hand-over takes. See
/// `journal/crowded-pages.md`.
const LONG_ROUND_CALLS: usize = 96;

thread_local! {
    // A round's lists are as large as the first-level cache. These are still in the second.
    static SPARE_CALLS: Cell<Vec<(Call, u64)>> = const { Cell::new(Vec::new()) };
    static SPARE_DRAFTS: Cell<Vec<Draft>> = const { Cell::new(Vec::new()) };
}

type Spare<T> = std::thread::LocalKey<Cell<Vec<T>>>;

#[derive(Default)]
pub(super) struct Unsent {
    /// Each with its [token](Round::token).
    pub(super) calls: Vec<(Call, u64)>,
    pub(super) unmade: Unmade,
    /// Each with its call's number.
    pub(super) steps: Vec<(Step, usize)>,
    pub(super) deadline: Option<Time>,
    drafts: Vec<Draft>,
    drafters: Vec<Arc<dyn Drafter>>,
    reviewers: Vec<Arc<dyn Reviewer>>,
}

struct Draft {
    request: Buffer,
    subject: usize,
    /// Its place in `drafters`.
    drafter: usize,
    number: usize,
}

impl Unsent {
    pub(super) fn len(&self) -> usize {
        self.calls.len() + self.steps.len() + self.drafts.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.len() == 0
    }

    #[inline]
    pub(super) fn push_call(&mut self, call: Call, token: u64) {
        with_room(&mut self.calls, &SPARE_CALLS).push((call, token));
    }

    #[inline]
    pub(super) fn push_draft(
        &mut self,
        drafter: &Arc<impl Drafter + 'static>,
        (subject, request): (usize, Buffer),
        number: usize,
    ) {
        let drafter = place_of(&mut self.drafters, drafter, |it| it);
        let draft = Draft { request, subject, drafter, number };
        with_room(&mut self.drafts, &SPARE_DRAFTS).push(draft);
    }

    pub(super) fn place_of_reviewer(&mut self, reviewer: &Arc<impl Reviewer + 'static>) -> usize {
        place_of(&mut self.reviewers, reviewer, |it| it)
    }

    /// The place of a reviewer that is for one call alone, and so need not be looked for.
    pub(super) fn add_reviewer(&mut self, reviewer: Arc<dyn Reviewer>) -> usize {
        self.reviewers.push(reviewer);
        self.reviewers.len() - 1
    }

    /// Takes out the few large requests of a long round, whose grants can come while the rest is
    /// planned. In an overload it takes none, since the round may have to be refused whole.
    pub(super) fn split_off_large(&mut self, now: Time) -> Vec<(Call, u64)> {
        let is_calm = |(call, _): &(Call, u64)| !call.may_meet_a_cutoff(now);
        if self.len() < LONG_ROUND_CALLS || !self.calls.first().is_some_and(is_calm) {
            return Vec::new();
        }
        let is_large = |(call, token): &(Call, u64)| {
            !Round::is_reviewed(*token) && (call.is_large() || self.unmade.contains_key(token))
        };
        let count = self.calls.iter().filter(|it| is_large(it)).count();
        if count == 0 || 4 * count > self.len() {
            return Vec::new();
        }
        let mut large = Vec::with_capacity(count);
        large.extend(self.calls.extract_if(.., |it| is_large(it)));
        large
    }

    /// Turns each draft into a call or a step, and gives up the round's reviewers.
    pub(super) fn complete_drafts(&mut self, client: &Client) -> Vec<Arc<dyn Reviewer>> {
        let Self { calls, steps, drafts, drafters, reviewers, deadline, .. } = self;
        let Some(deadline) = deadline.filter(|_| !drafts.is_empty()) else {
            return mem::take(reviewers);
        };
        let methods = Vec::from_iter(drafters.iter().map(|drafter| drafter.method()));
        let shards = Vec::from_iter(drafts.iter().map(|draft| {
            drafters[draft.drafter].shard(draft.subject).inspect(|shard| shard.0.prefetch())
        }));
        for (place, drafter) in drafters.iter().enumerate() {
            let mut own = Vec::with_capacity(drafts.len());
            let drafts = drafts.iter().filter(|draft| draft.drafter == place);
            own.extend(drafts.map(|draft| (draft.subject, &draft.request[..])));
            drafter.survey(own);
        }
        with_room(calls, &SPARE_CALLS).reserve(drafts.len());
        for (draft, shard) in drafts.drain(..).zip(shards) {
            let Draft { mut request, subject, drafter, number } = draft;
            let shard = match shard {
                Ok(shard) => shard,
                Err(error) => {
                    let fail = |it: Resolver| it.resolve(Outcome::Response(Err(error)));
                    steps.push((Box::new(fail), number));
                    continue;
                }
            };
            match drafters[drafter].complete((subject, &mut request), client, deadline) {
                Some(step) => steps.push((step, number)),
                None => calls.push((
                    client.describe(&shard, &methods[drafter], request, deadline),
                    Round::token(number, Some(reviewers.len() + drafter)),
                )),
            }
        }
        reviewers.extend(drafters.drain(..).map(|drafter| drafter as Arc<dyn Reviewer>));
        mem::take(reviewers)
    }
}

impl Drop for Unsent {
    fn drop(&mut self) {
        give_back(&mut self.calls, &SPARE_CALLS);
        give_back(&mut self.drafts, &SPARE_DRAFTS);
    }
}

/// Adds `one` if it is new. The search starts at the end, since calls mostly come in runs.
fn place_of<One, Any: ?Sized>(
    known: &mut Vec<Arc<Any>>,
    one: &Arc<One>,
    erase: impl FnOnce(Arc<One>) -> Arc<Any>,
) -> usize {
    let is_same = |other: &_| ptr::addr_eq(Arc::as_ptr(other), Arc::as_ptr(one));
    known.iter().rposition(is_same).unwrap_or_else(|| {
        known.push(erase(Arc::clone(one)));
        known.len() - 1
    })
}

#[inline]
fn with_room<'a, T>(list: &'a mut Vec<T>, spare: &'static Spare<T>) -> &'a mut Vec<T> {
    if list.capacity() == 0 {
        *list = spare.try_with(Cell::take).unwrap_or_default();
    }
    list
}

fn give_back<T>(list: &mut Vec<T>, spare: &'static Spare<T>) {
    if (1..=SPARE_CALLS_MAX).contains(&list.capacity()) {
        list.clear();
        // This fails only while the thread is ending, and then the memory is simply freed.
        let _ = spare.try_with(|spare| spare.set(mem::take(list)));
    }
}
