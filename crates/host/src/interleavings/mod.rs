//! The structures that cores share, under many schedules: `cargo xtask interleavings`.

mod queues;
mod stations;
