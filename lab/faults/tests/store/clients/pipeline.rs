//! Calls on lists and registers that are sent together.

use oncue::Outcome;
use oncue_cache::{Change, Write};

use crate::journal::{name, register_value};
use oncue_faults::doors::{Call, Ended, Said};

/// A step of a pipeline.
pub(crate) enum Step {
    Append(u64),
    Overwrite {
        key: u64,
        bytes: usize,
    },
    /// Changes nothing that is recorded.
    Touch(u64),
    Read(Vec<u64>),
    LinearizableRead(u64),
}

impl Step {
    pub(super) fn keys(&self) -> &[u64] {
        match self {
            Self::Append(key)
            | Self::Touch(key)
            | Self::Overwrite { key, .. }
            | Self::LinearizableRead(key) => std::slice::from_ref(key),
            Self::Read(keys) => keys,
        }
    }

    pub(super) fn call(&self, id: u32) -> Call {
        match *self {
            Self::Append(key) => {
                Call::Write(Write::new(name(key), Change::Append(id.to_le_bytes().into())))
            }
            Self::Overwrite { key, bytes } => {
                Call::Write(Write::set(name(key), register_value(id, bytes)))
            }
            Self::Touch(key) => Call::Write(Write::new(name(key), Change::Touch(None))),
            Self::Read(ref keys) => Call::Read(keys.iter().copied().map(name).collect()),
            Self::LinearizableRead(key) => Call::LinearizableRead(name(key)),
        }
    }
}

/// A list that a pipeline read without one of its earlier saved appends, or with a later one. The
/// records cannot show that, since a pipeline's calls overlap in time.
pub(super) fn out_of_turn(steps: &[Step], ids: &[u32], endings: &[Ended]) -> Option<u64> {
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
