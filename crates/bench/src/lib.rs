//! Measures oncue: workloads, open-loop load, answer checking and reports.

pub mod measure;
pub mod payload;
pub mod plan;
pub mod workload;
