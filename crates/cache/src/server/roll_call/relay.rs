//! A steward calls every server once for all who are starting, and passes on what it has heard.

use serde::{Deserialize, Serialize};

use super::CopyStatus;

/// The ids of the servers that gave each answer in one round.
pub(super) type Groups = Vec<(CopyStatus, Vec<u32>)>;

/// Rounds are numbered, so that an asker takes only one that began after it did, by no clock.
#[derive(Default)]
pub(super) struct Relay {
    rounds_begun: u64,
    last: Option<(u64, Groups)>,
    is_wanted: bool,
}

/// The earliest round that an asker will take.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Ticket(u64);

#[derive(Serialize, Deserialize)]
pub(super) struct Relayed {
    next_round: u64,
    groups: Option<Groups>,
}

impl Relay {
    pub(super) fn answer(&mut self, Ticket(earliest): Ticket) -> Relayed {
        self.is_wanted = true;
        let last = self.last.as_ref().filter(|(round, _)| *round >= earliest);
        Relayed { next_round: self.rounds_begun, groups: last.map(|(_, groups)| groups.clone()) }
    }

    /// Returns the round's number, unless nobody has asked since the last.
    pub(super) fn begin_round(&mut self) -> Option<u64> {
        let round = std::mem::take(&mut self.is_wanted).then_some(self.rounds_begun)?;
        self.rounds_begun += 1;
        Some(round)
    }

    pub(super) fn end_round(&mut self, round: u64, groups: Groups) {
        self.last = Some((round, groups));
    }
}

impl Default for Ticket {
    fn default() -> Self {
        Self(u64::MAX)
    }
}

impl Ticket {
    /// Takes an answer to this ticket. A steward that has restarted counts from 0 again.
    pub(super) fn redeem(&mut self, Relayed { next_round, groups }: Relayed) -> Option<Groups> {
        self.0 = if groups.is_some() { next_round } else { self.0.min(next_round) };
        groups
    }
}
