//! The load for the linearizability checker.

use std::sync::atomic::Ordering::SeqCst;

use oncue::Outcome;
use oncue_cache::{Change, Reply, Value, Write};
use oncue_history::linearizability::{Answer, Operation, Request};
use rand::Rng;
use rand::rngs::SmallRng;

use super::Client;
use crate::journal::{BUSY_SHARDS, name_in};
use oncue_faults::doors::{Call, Ended, Said};

/// Clients move to a new number key after this many operations, which bounds the checker's search.
const OPERATIONS_A_NUMBER: u64 = 64;
/// A timeout counts as this many of those.
const TIMEOUT_WEIGHT: u64 = 12;

impl Client {
    /// One operation of any kind on the current number key.
    pub(crate) fn work_on_numbers(&mut self, random: &mut SmallRng) {
        let key = self.commons.number_tickets.fetch_add(1, SeqCst) / OPERATIONS_A_NUMBER;
        // Increments never carry one of these as far as the next, so no value comes up twice.
        let new = u64::from(self.commons.new_id()) << 16;
        let value = Value { bytes: new.to_string().into(), flags: 0, ttl: None };
        let (request, change) = match (random.random_range(0..12), self.last_number.take()) {
            (0..8, Some((of, old, cas))) if of == key => {
                (Request::Swap { old, new }, Some(Change::Cas(value, cas)))
            }
            (0, _) => (Request::Set(new), Some(Change::Set(value))),
            (1 | 2, _) => (Request::Add(new), Some(Change::Add(value))),
            (3, _) => (Request::Replace(new), Some(Change::Replace(value))),
            (4, _) => (Request::Delete, Some(Change::Delete)),
            (5..9, _) => (Request::Increment(1), Some(Change::Increment(1))),
            _ => (Request::Get, None),
        };
        let name = name_in(key as usize % BUSY_SHARDS, &format!("number{key}"));
        let is_session = self.door.session().is_some();
        let call = match change {
            Some(change) => Call::Write(Write::new(name, change)),
            None if is_session => Call::LinearizableRead(name),
            None => Call::Read(vec![name]),
        };
        let Ended { start_ns, end_ns, said } = self.exchange(&[call]).remove(0);
        let Some(answer) = self.answer(key, request, said) else { return };
        if answer == Answer::Unknown {
            self.commons.number_tickets.fetch_add(TIMEOUT_WEIGHT, SeqCst);
        }
        if is_session || request != Request::Get {
            let mut journal = self.commons.journal.lock();
            journal.tally.number_operations += 1;
            journal.numbers.entry(key).or_default().push(Operation {
                start_ns,
                end_ns,
                request,
                answer,
            });
        }
    }

    /// `None` if the call must have had no effect.
    fn answer(&mut self, key: u64, request: Request, said: Said) -> Option<Answer> {
        Some(match said {
            Said::Read(mut outcomes) => match outcomes.remove(0) {
                Outcome::Busy(_) | Outcome::Timeout => return None,
                Outcome::Response(item) => item.unwrap().map_or(Answer::Absent, |item| {
                    let number = str::from_utf8(&item.value).unwrap().parse().unwrap();
                    self.last_number = Some((key, number, item.cas));
                    Answer::Value(number)
                }),
            },
            Said::Written(Outcome::Busy(_)) => return None,
            Said::Written(Outcome::Timeout) => Answer::Unknown,
            Said::Written(Outcome::Response(reply)) => match reply.unwrap() {
                Reply::Stored { .. } | Reply::Deleted => Answer::Done,
                Reply::Number(number) => Answer::Value(number),
                Reply::NotStored if matches!(request, Request::Add(_)) => Answer::Present,
                Reply::Exists => Answer::Present,
                Reply::NotStored | Reply::NotFound => Answer::Absent,
                other => panic!("{request:?} got {other:?}"),
            },
        })
    }
}
