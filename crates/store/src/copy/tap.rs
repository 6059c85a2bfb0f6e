//! A holder that keeps nothing, so that a rig can play many on one machine.

use super::messages::{Pulled, Want};
use super::sources::{Pace, Source, Yield};
use crate::{Time, decode, encode};

/// It stands for a server of its own, so the rig's delays must not make its pulls rarer.
const PACE: Pace = Pace { sources: 0, cores: 1 };

/// Pulls one server's entries when and as a [`Holder`](super::Holder) does, and drops them.
pub struct Tap {
    source: Source,
    wants: Vec<Want>,
}

impl Tap {
    /// It begins at the shards' heads.
    pub fn new(shard_ids: impl IntoIterator<Item = u64>) -> Self {
        let want = |shard_id| Want { shard_id, after: None, hits: Vec::new() };
        Self { source: Source::default(), wants: shard_ids.into_iter().map(want).collect() }
    }

    /// The request of an [`Ask::Pull`](super::Ask), if one is due.
    pub fn pull(&mut self, now: Time) -> Option<Vec<u8>> {
        (self.source.pull_at() <= now).then(|| {
            self.source.note_pull(now);
            encode(&self.wants)
        })
    }

    /// Takes the end of that call. There is no `answer` if it has failed.
    pub fn handle_answer(&mut self, answer: Option<&[u8]>, now: Time) {
        let answers = answer.and_then(|bytes| decode::<Vec<Pulled<'_>>>(bytes).ok());
        let mut outcome = if answers.is_some() { Yield::Nothing } else { Yield::Silence };
        for (want, pulled) in self.wants.iter_mut().zip(answers.into_iter().flatten()) {
            match (pulled, want.after) {
                (Pulled::Entries(_, entries), Some(after)) if !entries.is_empty() => {
                    (want.after, outcome) = (Some(after + entries.len() as u64), Yield::Entries);
                }
                (Pulled::Entries(head, _), None) | (Pulled::Trimmed(head), _) => {
                    want.after = Some(head.index);
                }
                _ => {}
            }
        }
        self.source.note_end(outcome, PACE, now);
    }
}
