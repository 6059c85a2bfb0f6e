//! How bursts fared, beside what the oracle made of them.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use super::SERVABLE_SHARE;

/// The oracle's shares at which the rows of a score end, in percent.
const ROW_ENDS: [u32; 4] = [35, 50, 65, (SERVABLE_SHARE * 100.0).round() as u32];

/// What became of one sending of a burst.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Round {
    /// How many calls ended in each way other than with the right answer.
    pub holes: BTreeMap<String, usize>,
    /// The longest that a call took to end.
    pub slowest: Duration,
}

impl Round {
    /// Whether every call was answered.
    pub fn is_whole(&self) -> bool {
        self.holes.is_empty()
    }

    /// Takes a call's latency, and what it got if that was not the right answer.
    pub fn note(&mut self, latency: Duration, hole: Option<String>) {
        self.slowest = self.slowest.max(latency);
        if let Some(hole) = hole {
            *self.holes.entry(hole).or_default() += 1;
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Count {
    rounds: usize,
    with_holes: usize,
}

/// Rounds with holes, by the share of its timeout that the oracle needs for their burst.
#[derive(Clone, Debug, Default)]
pub struct Score {
    /// For each of [`ROW_ENDS`]: the first rounds, and the later ones.
    rows: [[Count; 2]; ROW_ENDS.len()],
}

impl Score {
    /// Counts a burst's rounds, unless the oracle could not serve it either.
    pub fn add(&mut self, oracle_share: f64, rounds: &[Round]) {
        let is_within = |&end: &u32| oracle_share <= f64::from(end) / 100.0;
        let Some(row) = ROW_ENDS.iter().position(is_within) else { return };
        for (number, round) in rounds.iter().enumerate() {
            let count = &mut self.rows[row][number.min(1)];
            count.rounds += 1;
            count.with_holes += usize::from(!round.is_whole());
        }
    }

    /// How many rounds had a hole.
    pub fn rounds_with_holes(&self) -> usize {
        self.rows.as_flattened().iter().map(|count| count.with_holes).sum()
    }
}

impl fmt::Display for Score {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "the oracle needs   first rounds with holes   later rounds with holes"
        )?;
        for (end, row) in ROW_ENDS.iter().zip(self.rows) {
            let [first, later] = row.map(|it| format!("{} of {}", it.with_holes, it.rounds));
            writeln!(formatter, "up to {end}%          {first:>23}   {later:>23}")?;
        }
        let rounds: usize = self.rows.as_flattened().iter().map(|count| count.rounds).sum();
        let holes = self.rounds_with_holes();
        let percent = 100.0 * holes as f64 / rounds.max(1) as f64;
        write!(formatter, "{holes} of {rounds} rounds had holes, which is {percent:.2}%")
    }
}
