//! A toy store with three lagging replicas, into which one bug at a time is planted. The checkers
//! must pass the store without a bug, and name the broken promise for each bug.

use std::collections::BTreeMap;

use oncue_history::linearizability::{self, Answer, Operation, Request};
use oncue_history::{Ending, Event, Findings, Promise, Record, check, check_runs};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const SEEDS: std::ops::Range<u64> = 0..20;
const CLIENTS: u32 = 4;
const KEYS: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    RetryRunsAgain,
    RefusalRuns,
    AcknowledgesBeforeSaving,
    StragglerOvertakes,
    WritesLeavePosition,
    ReadsLeavePosition,
    TokensIgnored,
    DeposedLeaderReads,
    AnswersFromAnotherKey,
    EndsTwice,
    NeverEnds,
}

struct Toy {
    bug: Option<Bug>,
    random: SmallRng,
    /// Keys and write IDs. An entry's version is its number, from 1.
    log: Vec<(u64, u32)>,
    positions: [usize; CLIENTS as usize],
    /// Writes that timed out and are still on their way, by client and key.
    stragglers: BTreeMap<(u32, u64), u32>,
    records: Vec<Record>,
}

impl Toy {
    fn run(bug: Option<Bug>, seed: u64) -> Self {
        let random = SmallRng::seed_from_u64(seed);
        let (log, positions, stragglers, records) = Default::default();
        let mut toy = Self { bug, random, log, positions, stragglers, records };
        (1..3000).for_each(|step| toy.step(step));
        toy
    }

    fn strikes(&mut self, bug: Bug) -> bool {
        self.bug == Some(bug) && self.random.random_bool(0.3)
    }

    fn step(&mut self, step: u32) {
        let (client, key) =
            (self.random.random_range(0..CLIENTS), self.random.random_range(0..KEYS));
        if self.random.random_bool(0.3)
            && let Some(((_, key), id)) = self.stragglers.pop_first()
        {
            self.log.push((key, id));
        }
        let event = match self.random.random_range(0..10) {
            0..4 => Event::Write { id: step, ending: self.write(client, key, step) },
            4..8 => {
                let (saw, version) = self.read(client, key, false);
                Event::Read { saw, version }
            }
            8 => {
                let from_leader = !self.strikes(Bug::DeposedLeaderReads);
                let (saw, version) = self.read(client, key, from_leader);
                Event::LinearizableRead { saw, version }
            }
            _ => {
                let from = self.random.random_range(0..CLIENTS);
                self.advance(client, self.positions[from as usize], Bug::TokensIgnored);
                Event::Token { from }
            }
        };
        // The call took effect at `now_ns`, and overlaps its neighbours' outcomes.
        let now_ns = u64::from(step) * 10;
        let end_ns = now_ns + self.random.random_range(0..25);
        let record = Record { client, shard: 0, key, start_ns: now_ns, end_ns, event };
        let copies = if self.strikes(Bug::EndsTwice) { 2 } else { 1 };
        self.records.extend(std::iter::repeat_n(record, copies));
    }

    fn write(&mut self, client: u32, key: u64, id: u32) -> Ending {
        if self.bug != Some(Bug::StragglerOvertakes) {
            self.stragglers.remove(&(client, key));
        }
        match self.random.random_range(0..10) {
            0 if self.strikes(Bug::RefusalRuns) => {
                self.log.push((key, id));
                Ending::Busy
            }
            0 => Ending::Busy,
            1 if self.strikes(Bug::NeverEnds) => Ending::Never,
            1 | 2 => {
                self.stragglers.insert((client, key), id);
                Ending::Timeout
            }
            _ => {
                self.log.push((key, id));
                let version = self.log.len();
                if self.strikes(Bug::AcknowledgesBeforeSaving) {
                    self.log.pop();
                } else if self.strikes(Bug::RetryRunsAgain) {
                    self.log.push((key, id));
                }
                self.advance(client, version.min(self.log.len()), Bug::WritesLeavePosition);
                Ending::Saved { version: version as u64 }
            }
        }
    }

    fn read(&mut self, client: u32, key: u64, from_leader: bool) -> (u32, u64) {
        let lag = if from_leader { 0 } else { self.random.random_range(0..8) };
        let applied = self.log.len().saturating_sub(lag).max(self.positions[client as usize]);
        self.advance(client, applied, Bug::ReadsLeavePosition);
        let key = if self.strikes(Bug::AnswersFromAnotherKey) { (key + 1) % KEYS } else { key };
        let index = self.log[..applied].iter().rposition(|entry| entry.0 == key);
        index.map_or((0, 0), |index| (self.log[index].1, index as u64 + 1))
    }

    fn advance(&mut self, client: u32, position: usize, unless: Bug) {
        if !self.strikes(unless) {
            self.positions[client as usize] = self.positions[client as usize].max(position);
        }
    }

    fn check_runs(&self) -> Findings {
        let mut findings = Findings::default();
        for key in 0..KEYS {
            let records: Vec<_> = self.records.iter().filter(|it| it.key == key).copied().collect();
            let ran: Vec<_> = self.log.iter().filter(|it| it.0 == key).map(|it| it.1).collect();
            findings.merge(check_runs(&records, &ran, true));
        }
        findings
    }
}

#[test]
fn a_right_store_passes_also_with_most_reads_left_out() {
    for seed in SEEDS {
        let toy = Toy::run(None, seed);
        let mut sample = toy.records.clone();
        sample.retain(|it| matches!(it.event, Event::Write { .. }) || it.end_ns % 4 == 0);
        for findings in [toy.check_runs(), check(sample), check(toy.records)] {
            assert!(findings.is_clean(), "seed {seed}: {findings}");
        }
    }
}

#[test]
fn each_planted_bug_is_named() {
    // The last column: whether it shows in the evidence of what ran, too.
    let bugs = [
        (Bug::RetryRunsAgain, Promise::AtMostOnce, true),
        (Bug::RefusalRuns, Promise::BusyNeverRuns, true),
        (Bug::AcknowledgesBeforeSaving, Promise::SavedWritesSurvive, true),
        (Bug::StragglerOvertakes, Promise::WriteOrder, true),
        (Bug::EndsTwice, Promise::OneOutcome, true),
        (Bug::NeverEnds, Promise::OneOutcome, true),
        (Bug::WritesLeavePosition, Promise::ReadYourWrites, false),
        (Bug::ReadsLeavePosition, Promise::MonotonicReads, false),
        (Bug::TokensIgnored, Promise::Tokens, false),
        (Bug::DeposedLeaderReads, Promise::Linearizable, false),
        (Bug::AnswersFromAnotherKey, Promise::RightAnswer, false),
    ];
    for (bug, promise, shows_in_runs) in bugs {
        let (mut by_versions, mut by_runs) = (Findings::default(), Findings::default());
        for seed in SEEDS {
            let toy = Toy::run(Some(bug), seed);
            by_runs.merge(toy.check_runs());
            by_versions.merge(check(toy.records));
        }
        assert!(by_versions.broken().contains(&promise), "{bug:?}: {by_versions}");
        assert_eq!(by_runs.broken().contains(&promise), shows_in_runs, "{bug:?}: {by_runs}");
    }
}

#[test]
fn records_survive_their_byte_form() {
    for record in Toy::run(Some(Bug::NeverEnds), 0).records {
        assert_eq!(Record::from_bytes(&record.to_bytes()), Some(record));
    }
    assert_eq!(Record::from_bytes(&[0xff; Record::BYTES]), None);
}

/// Whether these calls, made one after another, can be explained.
fn is_linearizable(calls: &[(Request, Answer)]) -> bool {
    let operation = |(turn, &(request, answer)): (u64, _)| Operation {
        start_ns: turn * 10,
        end_ns: turn * 10 + 5,
        request,
        answer,
    };
    linearizability::check(&(0..).zip(calls).map(operation).collect::<Vec<_>>()).is_clean()
}

#[test]
fn a_timeout_takes_effect_late_or_never_but_not_twice() {
    let start = [(Request::Set(10), Answer::Done), (Request::Increment(1), Answer::Unknown)];
    let reads = |values: [u64; 2]| {
        is_linearizable(&[start, values.map(|value| (Request::Get, Answer::Value(value)))].concat())
    };
    assert!(reads([10, 10]) && reads([10, 11]) && reads([11, 11]));
    assert!(!reads([11, 12]) && !reads([11, 10]));
}

#[test]
fn lost_and_doubly_won_writes_are_not_linearizable() {
    let set = (Request::Set(1), Answer::Done);
    let swap = |new, answer| (Request::Swap { old: 1, new }, answer);
    assert!(is_linearizable(&[set, swap(2, Answer::Done), swap(3, Answer::Present)]));
    assert!(!is_linearizable(&[set, swap(2, Answer::Done), swap(3, Answer::Done)]));
    assert!(!is_linearizable(&[set, (Request::Get, Answer::Absent)]));
    assert!(!is_linearizable(&[set, (Request::Add(2), Answer::Done)]));
    assert!(!is_linearizable(&[set, (Request::Delete, Answer::Absent)]));
}
