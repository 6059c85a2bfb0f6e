//! A fleet under a simulated clock, network and disk. A seed repeats a run exactly.
//!
//! The hosts run `oncue-proto`, `oncue-sched` and `oncue-store`, on real bytes. What is modelled is
//! the [`Hardware`], and the threads that drive that code on a real host.
//!
//! | module | its job |
//! |---|---|
//! | `hardware` | clocks, cores that stall, ports with finite buffers, and disks |
//! | `calibration` | their costs, from the report of a real run |
//! | `host` | the loop that every core runs |
//! | `server` | a server's handlers and replicas |
//! | `builder` | the load, and the check of every answer |
//! | `fleet` | moves all the hosts through time, on any number of threads |
//! | `digest` | a hash of every datagram, to compare two builds by |
//! | `run` | one measurement: its faults, its audit and its report |
//! | [`bursts`] | lone bursts on idle hosts, held against an ideal scheduler |
//! | [`recovery`] | how soon pages are whole after a failure at the peak, and after the return |
//! | [`streams`] | pages to a few replicas, held against other ways to choose among them |
//! | [`swarm`] | small clusters under random faults |
//!
//! `docs/simulator.md` says what it leaves out, and how it compares with real processes.

mod books;
mod builder;
pub mod bursts;
mod calibration;
mod digest;
mod fleet;
mod hardware;
mod host;
mod options;
pub mod recovery;
mod reports;
mod routes;
mod run;
mod server;
pub mod streams;
pub mod swarm;
mod world;

pub use calibration::RealRun;
pub use digest::Digest;
pub use hardware::Hardware;
pub use options::{Balance, ComputeReplicas, HotKeys, Options, SlowServers};
pub use run::{Simulation, measure};

/// Later than anything that happens. Names that end in `_ns` are on the simulation's own clock,
/// which no host can read; a `Time` is a reading of one host's.
const NEVER: u64 = u64::MAX;
