//! Lanternway, a small social network: `cargo run --release -p lanternway`.
//!
//! ```text
//!              ┌─ 140 profiles ──► the store, on three servers
//!   frontend ──┼─ 140 lists of posts, by key ─┐
//!              └─ then 20 rankings, anywhere ─┴─► four leaves
//! ```
//!
//! Each is a process of its own. The services are stock tonic code, from `lanternway.proto`, and
//! nothing is tuned. Read `leaf.rs` and `frontend.rs` first. `show` only plays the part of
//! Kubernetes: it starts the processes, kills a leaf, adds another and drains a third.
//!
//! One page in 100 also starts a slow search in the background, and cancels it when the page is
//! done. One in 1,000 is traced through all the processes. Each has its own workload's credential,
//! and `policy.toml` says what that may call.

mod content;
mod frontend;
mod latencies;
mod leaf;
mod place;
mod show;
mod spans;
mod store;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use tracing_subscriber::filter::{EnvFilter, LevelFilter};

#[allow(unreachable_pub, clippy::too_many_lines, reason = "tonic generates this")]
mod proto {
    tonic::include_proto!("lanternway");

    pub(crate) const DESCRIPTORS: &[u8] = tonic::include_file_descriptor_set!("lanternway");
}

/// Starts a frontend, four leaves and the store, and builds pages while leaves come and go.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true)]
struct CommandLine {
    #[command(flatten)]
    show: show::Arguments,
    #[command(subcommand)]
    role: Option<Role>,
}

#[derive(Subcommand)]
enum Role {
    /// Runs only the frontend.
    Frontend(frontend::Arguments),
    /// Runs only one leaf.
    Leaf(leaf::Arguments),
    /// Runs only one server of the store.
    Store(store::Arguments),
}

fn main() -> ExitCode {
    let CommandLine { show, role } = CommandLine::parse();
    oncue_log::start();
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::WARN.into());
    tracing_subscriber::fmt()
        .with_env_filter(filter.from_env_lossy())
        .with_writer(oncue_log::writer)
        .init();
    let result = match role {
        None => show::run(&show),
        Some(Role::Frontend(arguments)) => frontend::run(arguments),
        Some(Role::Leaf(arguments)) => leaf::run(arguments),
        Some(Role::Store(arguments)) => store::run(arguments),
    };
    let result = result.inspect_err(|error| oncue_log::say!("Error: {error:?}"));
    oncue_log::flush();
    if result.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
