//! `oncue cluster`: which servers a cluster has, and where its map lives.

mod can_stop;
mod copies;
pub(super) mod found;
mod progress;
mod read_copies;
mod remarks;
mod status;
mod upgrade;
mod use_etcd;

use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};

use anyhow::{Context, Result, ensure};
use oncue::Config;
use oncue_cache::{ServerEntry, ShardMap};
use oncue_fleet::MapSource;
use oncue_fleet::steward::{Order, Survey};

use self::progress::Goal;
use crate::flags::MapFlag;
use crate::node;

pub(crate) const DEFAULT_KEY: &str = "/oncue/map";
/// Longer than a machine takes to reboot.
pub(crate) const REPAIR_AFTER_SECONDS: u32 = 300;
pub(crate) const SERVER_SYNTAX: &str = "NAME=HOST:PORT[@DOMAIN]";

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Founds a new cluster, or a cache that was added to its map, once the servers are running.
    Found(found::Arguments),
    /// Shows each server and each move, and fails if a shard lacks a ready replica.
    Status(status::Arguments),
    /// Fails, and says why, if stopping a server now would stop a shard.
    CanStop(can_stop::Arguments),
    /// Adds servers, and moves their share of the shards to them. Start them once this has begun.
    Add {
        /// Each one's name, where it takes calls, and its failure domain, such as its rack.
        #[arg(value_name = SERVER_SYNTAX, value_parser = parse_server)]
        #[arg(required_unless_present = "recorder")]
        servers: Vec<ServerEntry>,
        #[command(flatten)]
        recorders: RecorderFlag,
        #[command(flatten)]
        change: Change,
    },
    /// Moves all of these servers' shards to others. They need not be running. `add` undoes this.
    Drain {
        /// Their names.
        #[arg(value_name = "SERVER", required = true)]
        servers: Vec<String>,
        #[command(flatten)]
        change: Change,
    },
    /// Moves all of a server's shards to a new one, and takes it out of the map.
    Replace {
        /// The name of the one that goes. It need not be running.
        old: String,
        /// The one that comes. If it is new and has no domain, it takes the old one's.
        #[arg(value_name = SERVER_SYNTAX, value_parser = parse_server)]
        new: ServerEntry,
        #[command(flatten)]
        change: Change,
    },
    /// Takes a server that has no shards out of the map.
    Remove {
        /// Its name.
        server: String,
        #[command(flatten)]
        map: MapFlag,
    },
    /// Sets how many copies there are of each shard, with no restart. More let a page read from
    /// fewer servers, and cost memory in proportion.
    Copies(copies::Arguments),
    /// Sets how long a server may be silent, or stay unready, before its shards are copied again.
    Repair {
        // Off in a new map. It brings a shard back to three replicas with no operator; that gain
        // has no figure. It is off because a repair changes the map, which reaches all servers only
        // in etcd or in a file that they share. Turn it on once they do, as `use-etcd` and `oncue
        // up` do. See journal/stewards.md.
        /// Leave it out to turn repairs off.
        #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
        after_seconds: Option<u32>,
        #[command(flatten)]
        map: MapFlag,
    },
    /// Has the store write this release's format, once every server runs it. After that, no server
    /// can go back to an earlier release.
    Upgrade(MapFlag),
    /// Puts the map in etcd and turns repairs on. Give every node the changed file, and restart it.
    UseEtcd(use_etcd::Arguments),
}

/// The flags of the commands that move shards.
#[derive(clap::Args)]
pub(crate) struct Change {
    #[command(flatten)]
    map: MapFlag,
    /// Returns once the map is changed. The servers do the moving in any case.
    #[arg(long)]
    no_wait: bool,
}

#[derive(clap::Args)]
pub(crate) struct RecorderFlag {
    /// A server that holds no data, and only records how far the shards have come. Beside three
    /// servers, one gives the safety of four. It may be given more than once.
    #[arg(long, value_name = SERVER_SYNTAX, value_parser = parse_future_server)]
    recorder: Vec<ServerEntry>,
}

impl RecorderFlag {
    pub(crate) fn entries(self) -> impl Iterator<Item = ServerEntry> {
        self.recorder.into_iter().map(|it| ServerEntry { recorder_only: true, ..it })
    }
}

/// A server that joins a running cluster. A mistyped name there would count as a dead server.
fn parse_server(text: &str) -> Result<ServerEntry> {
    parse_future_server(text).and_then(check_located)
}

fn check_located(server: ServerEntry) -> Result<ServerEntry> {
    let host = server.host.as_deref().unwrap_or_default();
    ensure!(server.is_located(), "{host} has no address; correct it, or wait until DNS has it");
    Ok(server)
}

/// One whose host name may have no address yet.
pub(crate) fn parse_future_server(text: &str) -> Result<ServerEntry> {
    let (name, place) = text.split_once('=').context("write one such as s0=10.0.0.1:7400@rack1")?;
    let (address, domain) = place.split_once('@').map_or((place, None), |(it, at)| (it, Some(at)));
    let host = address.rsplit_once(':').filter(|_| address.parse::<SocketAddr>().is_err());
    let address = match (address.to_socket_addrs(), host) {
        (Ok(mut found), _) => found.next().context("the host has no address")?,
        (Err(_), Some((host, port))) if is_host_name(host) => {
            (Ipv4Addr::UNSPECIFIED, port.parse().context("the port is no number up to 65535")?)
                .into()
        }
        (Err(error), _) => return Err(error.into()),
    };
    let host = host.map(|(host, _)| host.into());
    Ok(ServerEntry { host, domain: domain.map(String::from), ..ServerEntry::new(name, address) })
}

/// A mistyped IP address is none.
fn is_host_name(text: &str) -> bool {
    text.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it))
        && text
            .trim_end_matches('.')
            .rsplit('.')
            .next()
            .is_some_and(|last| last.starts_with(|it: char| it.is_ascii_alphabetic()))
}

pub(crate) fn run(command: Command) -> Result<()> {
    let done = match command {
        Command::Found(arguments) => return found::run(&arguments),
        Command::Status(arguments) => return status::run(&arguments),
        Command::CanStop(arguments) => can_stop::run(&arguments)?,
        Command::Add { mut servers, recorders, change } => {
            servers.extend(recorders.entries().map(check_located).collect::<Result<Vec<_>>>()?);
            let names = Vec::from_iter(servers.iter().map(|it| it.name.clone()));
            change.make(&names, Goal::Added, &Order::Add(servers))?
        }
        Command::Drain { servers, change } => {
            change.make(&servers, Goal::Drained, &Order::Drain(servers.clone()))?
        }
        Command::Replace { old, new, change } => {
            let order = Order::Replace(old, new.clone());
            change.make(order.leavers(), Goal::Replaced(&new.name), &order)?
        }
        Command::Remove { server, map } => {
            let (source, survey) = open_and_survey(&map)?;
            let before = source.latest();
            let entry = before.servers.iter().find(|it| it.name == server);
            entry.into_iter().try_for_each(|it| check_vacated(&before, &survey, it))?;
            let was_there = entry.is_some();
            give(&source, &Order::Remove(server.clone()), &survey)?;
            format!(
                "{server} {}",
                if was_there { "is out of the map" } else { "was not in the map" }
            )
        }
        Command::Repair { after_seconds, map } => {
            let map = open_to_change(&map)?.edit(|map| {
                map.repair_after_seconds = after_seconds;
                Ok(())
            })?;
            status::describe_repair(&map)
        }
        Command::Copies(arguments) => copies::run(&arguments)?,
        Command::Upgrade(map) => upgrade::run(&map)?,
        Command::UseEtcd(arguments) => use_etcd::run(arguments)?,
    };
    Ok(writeln!(std::io::stdout(), "{done}")?)
}

fn give(source: &MapSource, order: &Order, survey: &Survey) -> Result<()> {
    source.order(order, survey)?.iter().for_each(|warning| oncue_log::say!("{warning}"));
    Ok(())
}

/// Fails if the servers that answer would pass over a change of this map.
pub(super) fn open_to_change(flag: &MapFlag) -> Result<MapSource> {
    open_and_survey(flag).map(|(source, _)| source)
}

fn open_and_survey(flag: &MapFlag) -> Result<(MapSource, Survey)> {
    let source = flag.open(None)?;
    let survey = survey(flag, &source.latest());
    source.check_not_set_back(survey.latest_version())?;
    Ok((source, survey))
}

fn survey(flag: &MapFlag, map: &ShardMap) -> Survey {
    match flag.secret().and_then(|secret| node::calling_host(map, secret, Config::new)) {
        Ok(host) => {
            let survey = Survey::take(&host.client(), map);
            if let Err(error) = survey.check_allowed() {
                oncue_log::say!("warning: cannot ask for a later map, since {error}");
            }
            survey
        }
        Err(error) => {
            oncue_log::say!("warning: cannot ask the servers for a later map: {error}");
            Survey::default()
        }
    }
}

/// An operator wipes a server on a command's word, and a map's version may have been raised by
/// hand.
fn check_vacated(map: &ShardMap, survey: &Survey, server: &ServerEntry) -> Result<()> {
    ensure!(
        !survey.has_unrecorded_replica(map, server),
        "{0} has a replica that the map has not recorded; keep it running, see `oncue cluster \
         status`, and run `oncue cluster drain {0}`",
        server.name
    );
    Ok(())
}

impl Change {
    fn make(&self, servers: &[String], goal: Goal, order: &Order) -> Result<String> {
        let (source, mut look) = open_and_survey(&self.map)?;
        let before = source.latest();
        // To release a silent server is the operator's word that it is dead.
        if !look.servers.is_empty() && order.leavers().iter().any(|it| look.misses(it)) {
            let host = node::calling_host(&before, self.map.secret()?, Config::new)?;
            look.ask_after(&host.client(), &before, order.leavers());
        }
        give(&source, order, &look)?;
        let version = source.latest().version;
        if let (Goal::Replaced(_), [old]) = (goal, servers)
            && before.server_index(old).is_err()
        {
            progress::wait(&self.map, &source, old, goal)?;
            return Ok(format!("{old} has been replaced already, so nothing was changed"));
        }
        if self.no_wait {
            return Ok(format!("the map is at version {version}; see `oncue cluster status`"));
        }
        // They all move at once, so the later ones are mostly done when their turn comes.
        let results = servers.iter().map(|it| progress::wait(&self.map, &source, it, goal));
        let results = results.collect::<Result<Vec<_>>>()?;
        if !matches!(goal, Goal::Added) {
            let map = source.latest();
            let survey = survey(&self.map, &map);
            let mut vacated = before.servers.iter().filter(|it| servers.contains(&it.name));
            vacated.try_for_each(|it| check_vacated(&map, &survey, it))?;
        }
        Ok(results.join("\n"))
    }
}
