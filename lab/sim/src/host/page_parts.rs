//! When a page's calls leave, while the rest of it is still being made.

use oncue_proto::Call;

use super::Token;

/// As in the library.
const LONG_PAGE_CALLS: usize = 96;

/// Some of a page's calls, in the order in which the library hands them over.
#[derive(Clone, Copy)]
pub(super) enum Part {
    Large,
    Writes,
    Rest,
}

impl Part {
    /// Only the few large requests of a long page go ahead of it.
    pub(super) fn first_of(page: &[(Call, Token)]) -> Self {
        let large = page.iter().filter(|(call, _)| Self::Large.has(call)).count();
        if page.len() >= LONG_PAGE_CALLS && (1..=page.len() / 4).contains(&large) {
            Self::Large
        } else {
            Self::Writes
        }
    }

    pub(super) fn next(self) -> Option<Self> {
        match self {
            Self::Large => Some(Self::Writes),
            Self::Writes => Some(Self::Rest),
            Self::Rest => None,
        }
    }

    pub(super) fn has(self, call: &Call) -> bool {
        match self {
            Self::Large => call.is_large() && !call.is_write,
            Self::Writes => call.is_write,
            Self::Rest => true,
        }
    }

    /// For a page that takes `making_ns` in all. The shares are those of a real builder: see
    /// `journal/a-page-in-parts.md`.
    pub(super) fn leaves_after_ns(self, making_ns: u64) -> u64 {
        let percent = match self {
            Self::Large => 30,
            Self::Writes => 61,
            Self::Rest => 100,
        };
        making_ns * percent / 100
    }
}
