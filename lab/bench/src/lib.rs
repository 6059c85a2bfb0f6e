//! Measures oncue: workloads, open-loop load, answer checking and reports.
//!
//! [`workload`], [`plan`], [`payload`] and [`measure`] have no I/O, clock or threads, so that any
//! rig can use them. [`run`] lays a plan out on this machine, and starts a process for each node.
//! [`node`] is such a process: a server, a builder that offers the load, or both.
//! [`bursts`] holds lone bursts on idle hosts against an ideal scheduler.

pub mod bursts;
mod clock;
mod load;
pub mod measure;
pub mod node;
pub mod payload;
pub mod peer;
pub mod plan;
pub mod run;
pub mod workload;
