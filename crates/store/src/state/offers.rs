//! Sparing a replica the items that it has from a snapshot which was broken off.
//!
//! Another sender has another state, in another order, so it cannot go on where the first stopped.
//! It sends a whole snapshot of its own, but first *offers* each item, as a fingerprint, and then
//! sends only those that are wanted. A fingerprint covers all of an item, so nothing rests on where
//! the remains came from, or on how old they are.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::Table;
use crate::table::{Fingerprint, Item};

const OFFER_ITEMS_MAX: usize = 1024;
/// An offer ends with the item that takes it past this, since both sides must read them all.
const OFFER_BYTES: usize = 1 << 20;
/// Twice as many as there can be chunks on their way.
const UNANSWERED_MAX: usize = 64;

/// A receiver's answers to offers. It repeats them until the sender is known to have them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Wants {
    /// For the fingerprints.
    seed: u64,
    /// The number of the first offer that is answered here.
    first: u64,
    /// For each offer, a bit for each item that must be sent.
    answers: VecDeque<Vec<u8>>,
}

/// The sender's side.
#[derive(Default)]
pub(super) struct Offers {
    seed: Option<u64>,
    pub(super) answered: u64,
    unanswered: VecDeque<Vec<Item>>,
    wanted: VecDeque<Item>,
}

/// What to send next of a table's items.
pub(super) enum Next {
    Item(Item),
    Offer(Vec<Fingerprint>),
    /// Nothing, until an answer has come.
    Wait,
    End,
}

impl Offers {
    pub(super) fn handle_wants(&mut self, Wants { seed, first, answers }: Wants) {
        self.seed.get_or_insert(seed);
        let Some(known) = self.answered.checked_sub(first) else { return };
        for bits in answers.into_iter().skip(known as usize) {
            let Some(items) = self.unanswered.pop_front() else { return };
            let is_wanted = |at: usize| bits.get(at / 8).is_none_or(|it| it >> (at % 8) & 1 == 1);
            let wanted = items.into_iter().enumerate().filter(|(at, _)| is_wanted(*at));
            self.wanted.extend(wanted.map(|(_, item)| item));
            self.answered += 1;
        }
    }

    /// `rest` has the items that are neither sent nor offered yet.
    pub(super) fn next(&mut self, rest: &mut impl Iterator<Item = Item>) -> Next {
        let Some(seed) = self.seed else { return rest.next().map_or(Next::End, Next::Item) };
        if let Some(item) = self.wanted.pop_front() {
            return Next::Item(item);
        }
        let (mut items, mut bytes) = (Vec::new(), 0);
        while self.unanswered.len() < UNANSWERED_MAX
            && items.len() < OFFER_ITEMS_MAX
            && bytes < OFFER_BYTES
            && let Some(item) = rest.next()
        {
            bytes += item.body().len();
            items.push(item);
        }
        if items.is_empty() {
            return if self.unanswered.is_empty() { Next::End } else { Next::Wait };
        }
        let offer = items.iter().map(|item| Fingerprint::of(item, seed)).collect();
        self.unanswered.push_back(items);
        Next::Offer(offer)
    }
}

/// The receiver's side.
pub(super) struct Remains {
    /// What earlier senders sent, and all that this one has.
    pub(super) table: Table,
    wants: Wants,
}

impl Remains {
    pub(super) fn new(table: Table) -> Self {
        Self { wants: Wants { seed: table.seed(), first: 0, answers: VecDeque::new() }, table }
    }

    /// Puts the offered items that it has into `snapshot`, and asks for the others.
    pub(super) fn take_offer(&mut self, offer: &[Fingerprint], snapshot: &mut Table) {
        let mut bits = vec![0; offer.len().div_ceil(8)];
        for (at, &fingerprint) in offer.iter().enumerate() {
            match self.table.find(fingerprint) {
                Some(item) => snapshot.put(item),
                None => bits[at / 8] |= 1 << (at % 8),
            }
        }
        if self.wants.answers.len() == UNANSWERED_MAX {
            self.forget_answer();
        }
        self.wants.answers.push_back(bits);
    }

    /// For a sender that has the answers to so many offers.
    pub(super) fn wants(&mut self, answered: u64) -> Wants {
        while self.wants.first < answered && !self.wants.answers.is_empty() {
            self.forget_answer();
        }
        self.wants.clone()
    }

    fn forget_answer(&mut self) {
        self.wants.answers.pop_front();
        self.wants.first += 1;
    }
}
