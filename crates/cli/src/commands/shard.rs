//! `oncue shard`.

use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use oncue::{Client, Config, Host, Outcome, Refusal, Unanswered};
use oncue_cache::{Disk, ReplicaStatus, ServerEntry, ShardMap, admin};
use oncue_fleet::steward::Survey;
use oncue_fleet::{MapSource, epochs, set_aside};
use tokio::task::JoinSet;

use crate::flags::{self, MapFlag};
use crate::{node, silences};

/// A busy server refuses at once, so a call is repeated this often until its time is up.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

const RIVAL_EPOCH: &str = "this map has another epoch of the same number, as after `trust` on two \
    copies of it; give every node the other copy, and restart those that had this one";

const ALL_ARE_OLD: &str = "if all the data folders were put back on purpose, stop the servers, put \
    the copies back again with the map that they had, and reboot the machines or delete oncue-* in \
    each server's --memory-dir, as docs/backup.md says";

type Failure = (ServerEntry, Unanswered);

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Prints a line for each replica, and fails if any has a problem.
    Status(Cluster),
    /// Lets a stopped shard go on from one server's replica. Writes that only other replicas had
    /// are set aside, and lost to the shard. Without --force, it says which.
    Trust {
        /// The shard, as `status` names it.
        #[arg(value_name = "CACHE/NUMBER", value_parser = parse_shard)]
        shard: (String, usize),
        /// The server to trust: the one whose log ends at the highest term, and then index. If
        /// another is better, it says so.
        #[arg(long, value_name = "NAME")]
        server: String,
        /// Accepts the loss.
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        cluster: Cluster,
    },
    /// Prints the keys in any copy that a server keeps, as memcached commands. Sent to a
    /// gateway, they overwrite whatever those keys hold now, so pick the ones that you want. If the
    /// copy is damaged, or ends with writes that may not have been saved, it prints the values that
    /// the cache surely held, and fails.
    Export {
        /// A stopped server's data folder, or something inside its set-aside/ or damaged/.
        path: PathBuf,
        /// The cache to print, if the copy has several.
        #[arg(long, value_name = "NAME")]
        cache: Option<String>,
        /// The server's --memory-dir, which shows whether its folder is an old copy.
        #[arg(long, value_name = "DIR", default_value = "/dev/shm")]
        memory_dir: PathBuf,
        /// A new file for the values that the cache may never have held, such as that of an `add`
        /// whose outcome is lost.
        #[arg(long, value_name = "FILE")]
        doubtful: Option<PathBuf>,
    },
    /// Deletes a copy that a server has kept. It may be the last one of some saved writes.
    Discard {
        /// Something inside a server's set-aside/ or damaged/.
        path: PathBuf,
        /// Accepts the loss.
        #[arg(long)]
        force: bool,
    },
}

/// The flags of the commands that call servers.
#[derive(clap::Args)]
pub(crate) struct Cluster {
    #[command(flatten)]
    map: MapFlag,
    /// How long to wait for a server.
    #[arg(long, value_name = "MS", default_value_t = 2000, value_parser = flags::milliseconds())]
    timeout_ms: u64,
}

fn parse_shard(text: &str) -> Result<(String, usize), &'static str> {
    let shard = text
        .rsplit_once('/')
        .and_then(|(cache, number)| Some((cache.into(), number.parse().ok()?)));
    shard.ok_or("write a cache and a shard's number, such as default/0")
}

pub(crate) fn run(command: Command) -> Result<()> {
    match command {
        Command::Status(cluster) => {
            let (source, host, timeout) = cluster.reach()?;
            let (caller, map) = (Caller::new(host.client(), timeout), source.latest());
            let findings = node::runtime(1)?.block_on(survey(&map, &caller));
            let advice = advice_on_copies(&host.client(), &map, &findings);
            drop(host);
            status(&map, findings, advice)
        }
        Command::Trust { shard: (cache, shard), server, force, cluster } => {
            let (source, host, timeout) = cluster.reach()?;
            ensure!(
                source.is_confirmed(),
                "etcd has not confirmed this map; bring it back, with the latest map"
            );
            let map = source.latest();
            map.server_index(&server).context("give --server a name from the map")?;
            let survey = Survey::take_within(&host.client(), &map, timeout / 2);
            survey.check_allowed()?;
            let choice = epochs::choose(&map, &survey, (&cache, shard), &server)?;
            source.check_not_set_back(survey.latest_version())?;
            set_aside::check(&host.client(), (&map, &survey), &[&choice.replica])?;
            trust(&source, &host.client(), choice, force)
        }
        Command::Export { path, cache, memory_dir, doubtful } => {
            super::export::run(&path, cache.as_deref(), &memory_dir, doubtful.as_deref())
        }
        Command::Discard { path, force } => super::export::discard(&path, force),
    }
}

impl Cluster {
    /// The map, a host to call its servers from, and how long to wait for them.
    fn reach(&self) -> Result<(MapSource, Host, Duration)> {
        let source = self.map.open(None)?;
        if let Some(advice) = source.etcd_lag() {
            writeln!(std::io::stdout(), "{advice}")?;
        }
        let host = node::calling_host(&source.latest(), self.map.secret()?, Config::new)?;
        Ok((source, host, Duration::from_millis(self.timeout_ms)))
    }
}

/// A client that asks again while a server is busy, until its time is up.
#[derive(Clone)]
struct Caller {
    client: Client,
    give_up_at: Instant,
}

impl Caller {
    fn new(client: Client, timeout: Duration) -> Self {
        Self { client: client.with_timeout(timeout), give_up_at: Instant::now() + timeout }
    }

    async fn insist<T, Call: Future<Output = Outcome<T>>>(
        &self,
        call: impl Fn() -> Call,
    ) -> Outcome<T> {
        loop {
            match call().await {
                Outcome::Busy(_) if Instant::now() < self.give_up_at => {
                    tokio::time::sleep(RETRY_INTERVAL).await
                }
                outcome => return outcome,
            }
        }
    }
}

#[derive(Default)]
struct Findings {
    replicas: Vec<ReplicaStatus>,
    /// A line for each replica whose server does not know its cache.
    missing: Vec<String>,
    /// Each server that did not give its status.
    failures: Vec<Failure>,
}

async fn survey(map: &Arc<ShardMap>, caller: &Caller) -> Findings {
    let mut calls = JoinSet::new();
    for server in map.servers.clone() {
        let (caller, map) = (caller.clone(), Arc::clone(map));
        calls.spawn(async move {
            let outcome = caller.insist(|| admin::report(&caller.client, &map, &server)).await;
            (server, outcome.into_result())
        });
    }
    let Findings { mut replicas, mut missing, mut failures } = Findings::default();
    for (server, result) in calls.join_all().await {
        match result {
            Ok((statuses, _, caches, ..)) => {
                replicas.extend(statuses);
                missing.extend(missing_replicas(map, &server.name, &caches));
            }
            Err(error) => failures.push((server, error)),
        }
    }
    missing.sort();
    replicas.sort_by_key(|replica| (replica.cache.clone(), replica.shard, replica.server.clone()));
    failures.sort_by_key(|(server, _)| server.name.clone());
    Findings { replicas, missing, failures }
}

fn missing_replicas(map: &ShardMap, server: &str, known_caches: &[String]) -> Vec<String> {
    let mut lines = Vec::new();
    for cache in map.caches.iter().filter(|cache| !known_caches.contains(&cache.name)) {
        for (shard, holders) in cache.shards.iter().enumerate() {
            if holders.iter().any(|&holder| map.servers[holder].name == server) {
                lines.push(format!(
                    "{}/{shard} on {server}: missing; its server started with a map that lacks \
                     the cache, so restart it with this one",
                    cache.name
                ));
            }
        }
    }
    lines
}

/// The ways in which stopped shards may go on without giving up what a folder holds.
fn advice_on_copies(client: &Client, map: &ShardMap, findings: &Findings) -> Vec<String> {
    let shards = findings.replicas.chunk_by(|one, next| one.shard_id == next.shard_id);
    let mut stopped = shards.filter(|all| {
        all.iter().any(|it| it.needs_operator && !it.is_volatile) && !all.iter().any(|it| it.ready)
    });
    let best = stopped.clone().filter_map(|all| all.iter().max_by_key(|it| it.log_end));
    let has_answered = |server: &&ServerEntry| findings.failures.iter().all(|it| it.0 != **server);
    let servers = Vec::from_iter(map.servers.iter().filter(has_answered));
    let mut lines = match set_aside::better_copies(client, &servers, &Vec::from_iter(best)) {
        Ok(lines) if lines.is_empty() => lines,
        Ok(lines) => [lines, vec![set_aside::ADVICE.into()]].concat(),
        Err(error) => vec![error.to_string()],
    };
    if stopped.any(|all| all.iter().all(|it| it.disk == Disk::Damaged)) {
        lines.push(ALL_ARE_OLD.into());
    }
    lines
}

/// Whether the map and the replica have different epochs of one number. The replica is well by
/// itself, but refuses every client that has this map.
fn has_rival_epoch(map: &ShardMap, replica: &ReplicaStatus) -> bool {
    let in_map = map.cache(&replica.cache).map(|cache| cache.epoch(replica.shard));
    in_map.is_ok_and(|epoch| epoch.number == replica.epoch.number && epoch != replica.epoch)
}

fn status(
    map: &ShardMap,
    Findings { mut replicas, missing, failures }: Findings,
    advice: Vec<String>,
) -> Result<()> {
    for replica in replicas.iter_mut().filter(|replica| has_rival_epoch(map, replica)) {
        replica.problem.get_or_insert_with(|| RIVAL_EPOCH.into());
    }
    let (mut lines, mut silent) =
        (Vec::from_iter(replicas.iter().map(ToString::to_string)), vec![]);
    lines.extend_from_slice(&missing);
    for (server, error) in &failures {
        match error {
            Unanswered::Timeout | Unanswered::Busy(Refusal::Unreachable) => silent.push(server),
            _ => lines.push(format!("{} at {}: {error}", server.name, server.address)),
        }
    }
    lines.extend(silences::examine(&silent).iter().map(silences::describe));
    lines.extend(advice);
    writeln!(std::io::stdout(), "{}", lines.join("\n"))?;
    let troubled = missing.len()
        + replicas.iter().filter(|replica| !replica.ready || replica.problem.is_some()).count();
    ensure!(
        troubled + failures.len() == 0,
        "replicas with a problem: {troubled}; silent servers: {}",
        failures.len()
    );
    Ok(())
}

fn trust(source: &MapSource, client: &Client, choice: epochs::Choice, force: bool) -> Result<()> {
    let ReplicaStatus { cache, shard, server, keys, log_end: (term, index), .. } = &choice.replica;
    let holders = String::from_iter(choice.silent.iter().map(|name| format!("{name} or on ")));
    let warning = String::from_iter(choice.rivals().map(|it| {
        format!(
            "{} has {} keys, and may have saved writes that {server} lacks; they are set aside. ",
            it.server, it.keys
        )
    }));
    let copied = String::from_iter(choice.donor.iter().map(|it| {
        format!(" It first copies the entries up to index {} from {}.", it.log_end.1, it.server)
    }));
    let loss = format!(
        "{warning}{server} has {keys} keys of {cache}/{shard}, and a log that ends at term {term} index \
         {index}.{copied} Any write that was saved after that, on {holders}a disk that was lost, is \
         given up"
    );
    let loss = match choice.replica.is_volatile {
        true => {
            format!("{cache}/{shard} is volatile, so all its keys are given up, and so is its move")
        }
        false => loss,
    };
    let loss = match choice.may_overrule_a_pair() && !choice.replica.is_volatile {
        true => format!(
            "{loss}. Make sure that every server which was drained, replaced or given a stand-in is \
             off: those that are only cut off can go on acknowledging writes, which are then lost"
        ),
        false => loss,
    };
    ensure!(force, "{loss}. Nothing was changed; add --force to accept that");
    let done = format!("{cache}/{shard} goes on from the replica on {server}");
    let map = source.latest();
    let chosen = map.servers.iter().filter(|it| it.name == *server);
    crate::rights::check_admin(client, chosen, oncue::STORE_SERVICE)
        .context("nothing was changed")?;
    epochs::begin(source, client, &[choice])?;
    let mut output = std::io::stdout().lock();
    writeln!(output, "{loss}.\n{done}")?;
    if map.etcd.is_none() {
        writeln!(output, "if the servers read copies of the map, give them the changed file now")?;
    }
    Ok(())
}
