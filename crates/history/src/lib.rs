//! Holds a record of what clients sent and got back against the promises in `docs/promises.md`.
//!
//! It shares no code with the system that it checks. There are five checkers:
//!
//! - [`check`] takes millions of reads and writes that carry the store's versions.
//! - [`check_volatile`] does the same for a cache that may lose keys.
//! - [`check_misses`] adds to that what a durable cache owes, if its keys are deleted or flushed.
//! - [`check_runs`] compares writes with independent evidence of what ran, such as a service's own
//!   log or a value that the writes appended to. It does not rely on versions.
//! - `linearizability::check` searches for a legal order of any operations on one key. It needs the
//!   feature of that name.
//!
//! ```
//! use oncue_history::{Ending, Event, Promise, Record, check};
//!
//! let at = |start_ns, event| {
//!     Record { client: 1, shard: 0, key: 7, start_ns, end_ns: start_ns + 5, event }
//! };
//! let findings = check(vec![
//!     at(10, Event::Write { id: 1, ending: Ending::Saved { version: 2 } }),
//!     at(20, Event::Read { saw: 0, version: 0 }),
//! ]);
//! assert_eq!(findings.broken(), [Promise::ReadYourWrites]);
//! ```

mod findings;
#[cfg(feature = "linearizability")]
pub mod linearizability;
mod misses;
mod record;
mod runs;
mod timeline;
mod volatile;
mod writes;

pub use findings::{Findings, Promise, Violation};
pub use misses::check_misses;
pub use record::{Ending, Event, Record};
pub use runs::check_runs;
pub use volatile::check_volatile;

/// Checks a history, in any order, in O(n log n).
///
/// Every write must be there. Reads may be left out, which can hide a violation but never invents
/// one.
pub fn check(mut records: Vec<Record>) -> Findings {
    let mut findings = Findings::default();
    let mut writes = writes::Writes::collect(&records, &mut findings);
    records.retain(|record| writes.learn_from(record, &mut findings));
    let versions = writes.into_versions(&mut findings);
    timeline::replay(records, &versions, &mut findings);
    findings
}
