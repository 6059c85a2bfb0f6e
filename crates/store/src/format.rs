//! The least format that a folder must have before it may hold an entry or a snapshot.
//!
//! A leader writes the format of its own map, and a follower's map may be older. So a disk asks
//! here about all that it saves. The patterns name every field and every action, so that no new one
//! compiles without its format.

use raft::eraftpb::Entry;

use crate::Snapshot;
use crate::state::{Action, Command};

/// Every folder that a server runs on has at least this one.
const FIRST: u32 = 12;

/// That of one entry of the log. It decodes the whole entry.
pub fn format_of_entry(entry: &Entry) -> u32 {
    let Ok(Some(Command { time_ms: _, action, skipped_ms: _, dates })) = Command::of(entry) else {
        return FIRST;
    };
    let of_action = match action {
        Action::Tick
        | Action::Admit(_)
        | Action::Write(_)
        | Action::Invite(_)
        | Action::Seat(..)
        | Action::Open { .. }
        | Action::Gap { .. }
        | Action::Evict(_) => FIRST,
        Action::Remember { .. } | Action::Proxied { .. } => 14,
    };
    of_action.max(if dates.is_some() { 13 } else { FIRST })
}

/// That of a snapshot, which may be a leader's.
pub fn format_of_snapshot(snapshot: &Snapshot) -> u32 {
    match &snapshot.state {
        state if state.rivals.is_started() => 14,
        state if state.changes.is_used() => 13,
        _ => FIRST,
    }
}
