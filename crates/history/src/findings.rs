//! What a checker found.

use std::collections::BTreeMap;
use std::fmt;

/// One bug breaks a promise thousands of times, and the first few say all there is to say.
const EXAMPLES_PER_PROMISE: u64 = 3;

/// A promise that a history can break.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Every call ends exactly once.
    OneOutcome,
    /// An answer holds only what some client sent.
    RightAnswer,
    /// A write runs at most once.
    AtMostOnce,
    /// A write that ended as `Busy` never runs.
    BusyNeverRuns,
    /// An acknowledged write is never lost.
    SavedWritesSurvive,
    /// A client's writes to a key apply in the order sent.
    WriteOrder,
    /// A read sees its client's saved writes.
    ReadYourWrites,
    /// A client's reads never go backwards.
    MonotonicReads,
    /// A client that was handed a position reads no older than that.
    Tokens,
    /// Writes and linearizable reads take effect at one instant, in real-time order.
    Linearizable,
    /// No read gives a value that was replaced over a second before.
    Fresh,
}

/// One breach of a promise.
#[derive(Clone, Debug)]
pub struct Violation {
    /// The promise.
    pub promise: Promise,
    /// The calls that show it.
    pub evidence: String,
}

/// The breaches in a history: all counted, and a few of each kind described.
#[derive(Clone, Debug, Default)]
#[must_use]
pub struct Findings {
    counts: BTreeMap<Promise, u64>,
    examples: Vec<Violation>,
}

impl Findings {
    /// Whether every promise was kept.
    pub fn is_clean(&self) -> bool {
        self.counts.is_empty()
    }

    /// The number of breaches.
    pub fn count(&self) -> u64 {
        self.counts.values().sum()
    }

    /// The promises that were broken.
    pub fn broken(&self) -> Vec<Promise> {
        self.counts.keys().copied().collect()
    }

    /// The first few breaches of each promise.
    pub fn examples(&self) -> &[Violation] {
        &self.examples
    }

    /// Counts a breach. `evidence` is formatted only if it is kept.
    pub fn report(&mut self, promise: Promise, evidence: impl fmt::Display) {
        let count = self.counts.entry(promise).or_default();
        *count += 1;
        if *count <= EXAMPLES_PER_PROMISE {
            self.examples.push(Violation { promise, evidence: evidence.to_string() });
        }
    }

    /// Adds what another checker found.
    pub fn merge(&mut self, other: Self) {
        for violation in other.examples {
            let kept = self.examples.iter().filter(|kept| kept.promise == violation.promise);
            if (kept.count() as u64) < EXAMPLES_PER_PROMISE {
                self.examples.push(violation);
            }
        }
        for (promise, count) in other.counts {
            *self.counts.entry(promise).or_default() += count;
        }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.promise, self.evidence)
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        if self.is_clean() {
            return write!(formatter, "every promise was kept");
        }
        write!(formatter, "broken promises: {:?}", self.counts)?;
        self.examples.iter().try_for_each(|violation| write!(formatter, "\n  {violation}"))
    }
}
