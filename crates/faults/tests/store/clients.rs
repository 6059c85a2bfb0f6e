//! What the clients do. Each method is one round of one kind of load.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};

use oncue::Outcome;
use oncue_cache::{Change, Reply, VALUE_BYTES_MAX, Value, Write};
use oncue_faults::now_ns;
use oncue_history::linearizability::{Answer, Operation, Request};
use oncue_history::{Event, Promise};
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use crate::doors::{Call, Door, Ended, Said};
use crate::journal::{Journal, LISTS, Occasion, REGISTERS, name, register_value};

/// Clients move to a new number key after this many operations, which bounds the checker's search.
const OPERATIONS_A_NUMBER: u64 = 64;
/// A timeout counts as this many of those.
const TIMEOUT_WEIGHT: u64 = 12;

/// What all of a test's clients share.
#[derive(Default)]
pub(crate) struct Commons {
    pub(crate) journal: Mutex<Journal>,
    /// For clients, writes and values alike.
    last_id: AtomicU32,
    number_tickets: AtomicU64,
    /// The last position that a client put up, its owner, and when it was taken.
    token: Mutex<Option<(String, u32, u64)>>,
}

impl Commons {
    fn new_id(&self) -> u32 {
        self.last_id.fetch_add(1, SeqCst) + 1
    }
}

/// A step of a pipeline.
pub(crate) enum Step {
    Append(u64),
    Overwrite { key: u64, bytes: usize },
    Read(Vec<u64>),
    LinearizableRead(u64),
}

pub(crate) struct Client {
    id: u32,
    door: Door,
    has_default_timeouts: bool,
    commons: Arc<Commons>,
    /// A number key, and a value and version that it had.
    last_number: Option<(u64, u64, u64)>,
}

impl Client {
    pub(crate) fn new(door: Door, has_default_timeouts: bool, commons: &Arc<Commons>) -> Self {
        Self {
            id: commons.new_id(),
            door,
            has_default_timeouts,
            commons: commons.clone(),
            last_number: None,
        }
    }

    /// A pipeline of appends and reads, mostly on one list, so that any reordering shows.
    pub(crate) fn work_on_lists(&mut self, random: &mut SmallRng) {
        let (list, is_session) = (random.random_range(LISTS), self.door.session().is_some());
        let steps = (0..random.random_range(1..8)).map(|_| match random.random_range(0..12) {
            0..6 => Step::Append(list),
            6 => Step::Append(random.random_range(LISTS)),
            7 => Step::Overwrite {
                key: random.random_range(REGISTERS),
                bytes: random.random_range(4..3000),
            },
            8 if is_session => Step::LinearizableRead(random.random_range(LISTS)),
            9 => Step::Read(LISTS.choose_multiple(random, 4)),
            _ => Step::Read(vec![list]),
        });
        self.run(&steps.collect::<Vec<_>>());
        if let Some(session) = self.door.session() {
            let taken_ns = now_ns();
            *self.commons.token.lock() = Some((session.position().to_string(), self.id, taken_ns));
        }
    }

    /// Large values, which make the servers take snapshots and drop their logs.
    pub(crate) fn write_ballast(&mut self, random: &mut SmallRng) {
        let bytes = if random.random_bool(0.05) {
            VALUE_BYTES_MAX
        } else {
            random.random_range(4..400_000)
        };
        let key = random.random_range(REGISTERS);
        self.run(&[Step::Overwrite { key, bytes }, Step::Read(vec![key])]);
    }

    /// Reads what another client has just written or read, with that client's position.
    pub(crate) fn follow_token(&mut self, random: &mut SmallRng) {
        let Some((token, from, start_ns)) = self.commons.token.lock().clone() else { return };
        self.door.session().unwrap().observe(&token.parse().unwrap()).unwrap();
        let mut journal = self.commons.journal.lock();
        journal.add(
            Occasion { client: self.id, key: 0, start_ns, end_ns: now_ns() },
            Event::Token { from },
        );
        journal.tally.tokens += 1;
        drop(journal);
        self.run(&[Step::Read(LISTS.choose_multiple(random, 4))]);
    }

    /// As a client that has seen nothing, reads from a server that started at `started_ns`. If that
    /// answers at all it has caught up, so it owes what a linearizable read begun then would.
    pub(crate) fn probe_restarted(mut self, key: u64, started_ns: u64) {
        let ended = self.door.exchange(&[Call::Read(vec![name(key)])]).remove(0);
        let Said::Read(outcomes) = ended.said else { unreachable!() };
        let occasion =
            Occasion { client: self.id, key, start_ns: started_ns, end_ns: ended.end_ns };
        self.commons.journal.lock().add_read(occasion, &outcomes[0], true);
    }

    /// Sends the steps as one pipeline, and records them. Returns whether all were answered.
    pub(crate) fn run(&mut self, steps: &[Step]) -> bool {
        let ids: Vec<_> = steps.iter().map(|_| self.commons.new_id()).collect();
        let calls: Vec<_> = steps.iter().zip(&ids).map(|(step, &id)| step.call(id)).collect();
        let endings = self.exchange(&calls);
        let (mut journal, mut all_answered) = (self.commons.journal.lock(), true);
        for (index, (step, Ended { start_ns, end_ns, said })) in
            steps.iter().zip(&endings).enumerate()
        {
            let at = |key| Occasion { client: self.id, key, start_ns: *start_ns, end_ns: *end_ns };
            match said {
                Said::Written(outcome) => {
                    journal.add_write(at(step.keys()[0]), ids[index], outcome);
                    let is_saved = matches!(outcome, Outcome::Response(_));
                    journal.tally.saved_by_gateways +=
                        u64::from(is_saved && self.door.session().is_none());
                    all_answered &= is_saved;
                }
                Said::Read(outcomes) => {
                    for (&key, outcome) in step.keys().iter().zip(outcomes) {
                        journal.add_read(
                            at(key),
                            outcome,
                            matches!(step, Step::LinearizableRead(_)),
                        );
                        all_answered &= matches!(outcome, Outcome::Response(_));
                    }
                }
            }
        }
        if let Some(list) = out_of_turn(steps, &ids, &endings) {
            let evidence =
                format_args!("client {} read list {list} out of turn, in {ids:?}", self.id);
            journal.findings.report(Promise::ReadYourWrites, evidence);
        }
        all_answered
    }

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
        let (name, is_session) = (format!("number{key}"), self.door.session().is_some());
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
                Outcome::Busy | Outcome::Timeout => return None,
                Outcome::Response(item) => item.unwrap().map_or(Answer::Absent, |item| {
                    let number = str::from_utf8(&item.value).unwrap().parse().unwrap();
                    self.last_number = Some((key, number, item.cas));
                    Answer::Value(number)
                }),
            },
            Said::Written(Outcome::Busy) => return None,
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

    fn exchange(&mut self, calls: &[Call]) -> Vec<Ended> {
        let endings = self.door.exchange(calls);
        // A gateway starts a pipelined call only when its turn comes.
        let is_timed = self.door.session().is_some() || calls.len() == 1;
        if is_timed && self.has_default_timeouts {
            let longest_ns = &mut self.commons.journal.lock().longest_outcome_ns;
            *longest_ns = endings
                .iter()
                .map(|ended| ended.end_ns - ended.start_ns)
                .fold(*longest_ns, u64::max);
        }
        endings
    }
}

impl Step {
    fn keys(&self) -> &[u64] {
        match self {
            Self::Append(key) | Self::Overwrite { key, .. } | Self::LinearizableRead(key) => {
                std::slice::from_ref(key)
            }
            Self::Read(keys) => keys,
        }
    }

    fn call(&self, id: u32) -> Call {
        match *self {
            Self::Append(key) => {
                Call::Write(Write::new(name(key), Change::Append(id.to_le_bytes().into())))
            }
            Self::Overwrite { key, bytes } => {
                Call::Write(Write::set(name(key), register_value(id, bytes)))
            }
            Self::Read(ref keys) => Call::Read(keys.iter().copied().map(name).collect()),
            Self::LinearizableRead(key) => Call::LinearizableRead(name(key)),
        }
    }
}

/// A list that a pipeline read without one of its earlier saved appends, or with a later one. The
/// records cannot show that, since a pipeline's calls overlap in time.
fn out_of_turn(steps: &[Step], ids: &[u32], endings: &[Ended]) -> Option<u64> {
    for (turn, ended) in endings.iter().enumerate() {
        let Said::Read(outcomes) = &ended.said else { continue };
        for (&key, outcome) in steps[turn].keys().iter().zip(outcomes) {
            let Outcome::Response(Ok(item)) = outcome else { continue };
            let list = item.as_ref().map_or(&[][..], |item| item.value.as_chunks::<4>().0);
            let is_wrong = |other: usize| {
                let is_saved = matches!(endings[other].said, Said::Written(Outcome::Response(_)));
                let is_there = list.contains(&ids[other].to_le_bytes());
                if other < turn { is_saved && !is_there } else { is_there }
            };
            let mut appends = (0..steps.len())
                .filter(|&other| matches!(steps[other], Step::Append(to) if to == key));
            if appends.any(is_wrong) {
                return Some(key);
            }
        }
    }
    None
}
