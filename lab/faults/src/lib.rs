//! What the fault tests share with each other and with the node that they run.
//!
//! A test starts real processes, puts them under load, breaks them, and holds the clients' record
//! against `docs/promises.md`. It moves on when a condition holds, never after a time, so a slow
//! machine only makes it longer. To see each run's figures, with another seed than its own:
//!
//! ```text
//! ONCUE_SEED=7 cargo test -p oncue-faults -- --nocapture
//! ```
//!
//! The seed fixes the faults and what each client sends. It cannot fix how real processes
//! interleave.

mod disks;
pub mod doors;
pub mod errand;
mod harness;
mod relay;
pub mod tenant;

pub use disks::{Rot, Volume, files_in};
pub use harness::{Crew, Nodes, Stop, now_ns, pattern, random};
pub use relay::Relay;
