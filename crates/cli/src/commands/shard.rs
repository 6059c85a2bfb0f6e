//! `oncue shard status` and `oncue shard trust`.

use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use oncue::{Client, Config, Outcome};
use oncue_cache::{ReplicaStatus, ServerEntry, ShardMap, admin};
use tokio::task::JoinSet;

use crate::flags::{self, MapFlag};
use crate::node;

/// A busy server refuses at once, so a call is repeated this often until its time is up.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

const RISK: &str = "Nothing was changed. If the shard has moved, trusting a former server makes a \
    second one, and every write that is saved there is lost. If you know that it has not moved, \
    add --risk-losing-all-new-writes";

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Prints a line for each replica, and fails if any has a problem.
    Status(Cluster),
    /// Lets a stopped shard go on from one server's replica. The other replicas discard their
    /// data, so writes that only they had are lost.
    Trust {
        /// The shard, as `status` names it.
        #[arg(value_name = "CACHE/NUMBER", value_parser = parse_shard)]
        shard: (String, usize),
        /// The server to trust: usually the one whose log ends at the highest term, then index.
        #[arg(long, value_name = "NAME")]
        server: String,
        /// Goes on although the map cannot be shown to be current. If the shard has moved, this
        /// makes a second one, and every write that is saved there is lost.
        #[arg(long)]
        risk_losing_all_new_writes: bool,
        #[command(flatten)]
        cluster: Cluster,
    },
}

/// The flags that both commands take.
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
    let (Command::Status(cluster) | Command::Trust { cluster, .. }) = &command;
    let source = cluster.map.open(None)?;
    if let Some(advice) = source.etcd_lag() {
        writeln!(std::io::stdout(), "{advice}")?;
    }
    let (map, timeout) = (source.latest(), Duration::from_millis(cluster.timeout_ms));
    let host = node::calling_host(&map, cluster.map.secret()?, Config::new)?;
    let caller = Caller::new(host.client(), timeout);
    node::runtime(1)?.block_on(async {
        match &command {
            Command::Status(_) => status(&map, &caller).await,
            Command::Trust { shard, server, risk_losing_all_new_writes: despite_map, .. } => {
                ensure!(
                    source.is_confirmed() || *despite_map,
                    "etcd has not confirmed this map; bring it back, with the latest map. {RISK}"
                );
                trust(&map, &caller, shard, server, *despite_map).await
            }
        }
    })
}

/// A client that asks again while a server is busy, until its time is up.
#[derive(Clone)]
struct Caller {
    client: Client,
    timeout: Duration,
    give_up_at: Instant,
}

impl Caller {
    fn new(client: Client, timeout: Duration) -> Self {
        Self { client: client.with_timeout(timeout), timeout, give_up_at: Instant::now() + timeout }
    }

    fn afresh(&self) -> Self {
        Self::new(self.client.clone(), self.timeout)
    }

    async fn insist<T, Call: Future<Output = Outcome<T>>>(
        &self,
        call: impl Fn() -> Call,
    ) -> Outcome<T> {
        loop {
            match call().await {
                Outcome::Busy if Instant::now() < self.give_up_at => {
                    tokio::time::sleep(RETRY_INTERVAL).await
                }
                outcome => return outcome,
            }
        }
    }
}

/// Every replica's status, and the name of each server that did not answer, with a line about it.
async fn survey(map: &ShardMap, caller: &Caller) -> (Vec<ReplicaStatus>, Vec<(String, String)>) {
    let mut calls = JoinSet::new();
    for ServerEntry { name, address, .. } in map.servers.clone() {
        let caller = caller.clone();
        calls.spawn(async move {
            let outcome = caller.insist(|| admin::status(&caller.client, address)).await;
            outcome
                .into_result()
                .map_err(|error| (name.clone(), format!("{name} at {address}: {error}")))
        });
    }
    let (mut replicas, mut silent) = (Vec::<ReplicaStatus>::new(), Vec::new());
    for result in calls.join_all().await {
        match result {
            Ok(statuses) => replicas.extend(statuses),
            Err(server) => silent.push(server),
        }
    }
    replicas.sort_by_key(|replica| (replica.cache.clone(), replica.shard, replica.server.clone()));
    silent.sort();
    (replicas, silent)
}

async fn status(map: &ShardMap, caller: &Caller) -> Result<()> {
    let (replicas, silent) = survey(map, caller).await;
    let mut output = std::io::stdout().lock();
    for line in replicas.iter().map(ToString::to_string).chain(silent.iter().map(|it| it.1.clone()))
    {
        writeln!(output, "{line}")?;
    }
    let troubled =
        replicas.iter().filter(|replica| !replica.ready || replica.problem.is_some()).count();
    ensure!(
        troubled + silent.len() == 0,
        "replicas with a problem: {troubled}; silent servers: {}",
        silent.len()
    );
    Ok(())
}

async fn trust(
    map: &ShardMap,
    caller: &Caller,
    (cache, shard): &(String, usize),
    server: &str,
    despite_map: bool,
) -> Result<()> {
    let index = map.server_index(server).context("change --server")?;
    let shards = &map.cache(cache)?.shards;
    let holders = shards
        .get(*shard)
        .with_context(|| format!("{cache} has shards 0 to {}", shards.len() - 1))?;
    let names: Vec<_> = holders.iter().map(|&holder| map.servers[holder].name.as_str()).collect();
    ensure!(
        holders.contains(&index),
        "{cache}/{shard} is on {}; change --server",
        names.join(", ")
    );
    // To trust a former holder would make a second shard, whose writes are later deleted.
    let (replicas, silent) = survey(map, caller).await;
    let is_elsewhere = |it: &&ReplicaStatus| {
        (&it.cache, it.shard) == (cache, *shard) && it.ready && !names.contains(&&*it.server)
    };
    if let Some(ReplicaStatus { server, .. }) = replicas.iter().find(is_elsewhere) {
        bail!(
            "{cache}/{shard} has moved, and is running on {server}; this map is old, \
             so get the latest"
        );
    }
    let version = map.roster(map.cache(cache)?, *shard).version;
    let has_left = |it: &&ReplicaStatus| {
        (&it.cache, it.shard) == (cache, *shard)
            && it.roster.version > version
            && it.roster.members.iter().all(|member| member.server != map.servers[index].id())
    };
    if let Some(ReplicaStatus { server: witness, .. }) = replicas.iter().find(has_left) {
        bail!("{witness} knows that {cache}/{shard} has left {server}; get the latest map");
    }
    // A file cannot say that it is the latest, so every server that the shard may be on must.
    let stranger = silent.iter().find(|(name, _)| !names.contains(&&**name));
    if let Some((name, _)) = stranger.filter(|_| map.etcd.is_none() && !despite_map) {
        bail!("{name} is silent, and {cache}/{shard} may have moved there; bring it back. {RISK}");
    }
    let (address, Caller { client, .. }) = (map.servers[index].address, caller);
    let call = async || match despite_map {
        true => admin::trust_despite_map(client, address, cache, *shard).await,
        false => admin::trust(client, address, cache, *shard).await,
    };
    match caller.afresh().insist(call).await {
        Outcome::Response(Ok(())) => {}
        Outcome::Response(Err(error)) => bail!("{error}"),
        Outcome::Busy => bail!("{server} is busy or down, so nothing was done; try again"),
        Outcome::Timeout => {
            bail!("{server} did not answer; see `oncue shard status` before you try again")
        }
    }
    Ok(writeln!(std::io::stdout(), "{cache}/{shard} goes on from the replica on {server}")?)
}
