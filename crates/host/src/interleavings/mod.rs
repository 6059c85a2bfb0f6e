//! The structures that cores share, under many schedules: `cargo xtask interleavings`.

mod duties;
mod queues;
mod stations;
