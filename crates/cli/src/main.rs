//! The `oncue` command.

mod commands;
mod flags;
mod node;
mod output;
mod probe;
mod program;
mod rights;
mod signals;
mod silences;

use std::io::Write;
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use commands::{
    backup, cache, call, cluster, config, doctor, gateway, grpc_gateway, host, keys, names, secret,
    serve, shard, top, up, verify,
};

/// It asks for huge pages, and frees another thread's memory without a lock. A page's calls are
/// made on one core and ended on others: see `journal/pages.md`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Calls that arrive just as a core frees up.
#[derive(Parser)]
#[command(name = "oncue", version)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
    // Off by default. It lets tests rehearse an upgrade, and gains nothing else. It is off because
    // a real later release would mean other things by those numbers. See journal/disk-formats.md.
    /// Claims one more version of the wire and of the store's format.
    #[cfg_attr(feature = "lab", arg(long, global = true, hide = true))]
    #[cfg_attr(not(feature = "lab"), arg(skip))]
    as_next_release: bool,
}

#[derive(Subcommand)]
enum Command {
    #[cfg(feature = "lab")]
    #[command(flatten)]
    Lab(commands::lab::Command),
    /// Starts a cluster of servers and memcached gateways on this machine.
    Up(up::Arguments),
    /// Runs one server of the store.
    Serve(serve::Arguments),
    /// Runs a host for services that attach, and for gRPC servers that it forwards to, with no
    /// store.
    Host(host::Arguments),
    /// Sends one request to a service, and prints the response.
    Call(call::Arguments),
    /// Lists the services that a host runs.
    Services(call::Target),
    /// Shows a named service's hosts, and sets its shard count.
    #[command(subcommand)]
    Names(names::Command),
    /// Checks a server's configuration file, or makes a shard map.
    #[command(subcommand)]
    Config(config::Command),
    /// Makes and rotates a cluster's secret, and issues credentials.
    #[command(subcommand)]
    Secret(secret::Command),
    /// Runs a gateway that speaks memcached's protocols.
    Gateway(gateway::Arguments),
    /// Runs a gateway through which any gRPC client can call tonic services on oncue.
    GrpcGateway(grpc_gateway::Arguments),
    /// Prints a key's value.
    Get(keys::GetArguments),
    /// Saves a value under a key.
    Set(keys::SetArguments),
    /// Shows, adds, drains and replaces servers, while shards move under load.
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Adds and lists caches, and changes their quotas.
    #[command(subcommand)]
    Cache(cache::Command),
    /// Shows how shards are doing, and restarts one that cannot safely go on.
    #[command(subcommand)]
    Shard(shard::Command),
    /// Saves a running cluster's keys in a file.
    Backup(backup::take::Arguments),
    /// Writes a backup's keys into a cluster of any size.
    Restore(backup::restore::Arguments),
    /// Shows each service's queue, cores, grants and refusals, live.
    Top(top::Arguments),
    /// Finds what will hurt the tail on this machine, and says how to fix each.
    Doctor(doctor::Arguments),
    /// Calls a running cluster while you break it, and checks the record against the promises.
    Verify(verify::Arguments),
}

fn run(CommandLine { command, as_next_release }: CommandLine) -> anyhow::Result<()> {
    if as_next_release {
        oncue_cache::act_as_next_release();
    }
    let is_front =
        matches!(command, Command::Gateway(_) | Command::GrpcGateway(_) | Command::Host(_));
    if is_front {
        node::stop_taking_huge_pages();
    }
    if is_front || matches!(command, Command::Serve(_)) {
        signals::ignore_hangups()?;
    }
    match command {
        #[cfg(feature = "lab")]
        Command::Lab(command) => commands::lab::run(command),
        Command::Up(arguments) => up::run(arguments),
        Command::Serve(arguments) => serve::run(arguments, as_next_release),
        Command::Host(arguments) => host::run(arguments),
        Command::Call(arguments) => call::call(arguments),
        Command::Services(target) => call::services(target),
        Command::Names(command) => names::run(command),
        Command::Config(command) => config::run(command),
        Command::Secret(command) => secret::run(command),
        Command::Gateway(arguments) => gateway::run(arguments),
        Command::GrpcGateway(arguments) => grpc_gateway::run(arguments),
        Command::Get(arguments) => keys::get(arguments),
        Command::Set(arguments) => keys::set(arguments),
        Command::Cluster(command) => cluster::run(command),
        Command::Cache(command) => cache::run(command),
        Command::Shard(command) => shard::run(command),
        Command::Backup(arguments) => backup::take::run(arguments),
        Command::Restore(arguments) => backup::restore::run(arguments),
        Command::Top(arguments) => top::run(arguments),
        Command::Doctor(arguments) => doctor::run(arguments),
        Command::Verify(arguments) => verify::run(arguments),
    }
}

fn main() -> ExitCode {
    let command_line = serve::file::expand(std::env::args_os().collect());
    let result = command_line.and_then(|words| run(CommandLine::parse_from(words)));
    match &result {
        Ok(()) => {}
        Err(error) if oncue_log::is_started() => oncue_log::say!("error: {error:#}"),
        // This is a short command's answer, so it waits for a pager.
        Err(error) => _ = writeln!(std::io::stderr(), "error: {error:#}"),
    }
    oncue_log::flush();
    if result.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
