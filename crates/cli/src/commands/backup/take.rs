//! `oncue backup`: each shard as of one moment, from a running cluster, into one file.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use oncue::{Client, Config, ErrorKind, Outcome, Unanswered};
use oncue_cache::{Cache, Scan, Value};
use oncue_fleet::MapSource;
use parking_lot::Mutex;
use pollster::block_on;

use super::archive::{self, Frame, Saved, SavedCache, Writer};
use super::progress::{Amount, Pace, Progress, unix_ms};
use crate::flags::MapFlag;
use crate::node;

const STREAMS_MAX: usize = 8;
const CALL_TIME: Duration = Duration::from_secs(1);
/// A replica that gives nothing for this long is left for another.
const REPLICA_PATIENCE: Duration = Duration::from_secs(3);
const SHARD_PATIENCE: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(5);
/// Reading a key costs a server about as much as sending this many bytes.
const KEY_COST_BYTES: u64 = 64;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Where to write it. The file appears, or is replaced, only once the backup is whole.
    file: PathBuf,
    #[command(flatten)]
    map: MapFlag,
    /// Only these caches [default: all the durable ones].
    #[arg(long, value_name = "NAME,..", value_delimiter = ',')]
    cache: Vec<String>,
    /// How much it reads a second, from all servers together.
    #[arg(long, value_name = "MIB", default_value_t = 100)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    rate_mib: u32,
}

/// What the threads of one backup share.
struct Backup<'a> {
    source: MapSource,
    client: Client,
    caches: Vec<(String, Cache)>,
    output: Mutex<Output<'a>>,
    last_scan: AtomicU64,
    has_failed: AtomicBool,
}

struct Output<'a> {
    writer: Writer<&'a mut File>,
    progress: Progress,
    /// Of the shards that are finished.
    saved: Amount,
    shards_left: usize,
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    check_path(&arguments.file)
        .with_context(|| format!("cannot write {}", arguments.file.display()))?;
    let source = arguments.map.open(None)?;
    let map = source.latest();
    arguments.cache.iter().try_for_each(|name| map.cache(name).map(drop))?;
    let chosen = map.caches.iter().filter(|it| match &arguments.cache[..] {
        [] => !it.is_volatile(),
        names => names.contains(&it.name),
    });
    let list = Vec::from_iter(chosen.clone().map(|it| SavedCache {
        name: it.name.clone(),
        shards: it.shards.len(),
        quota_mib: it.quota_mib,
    }));
    let caches = chosen.map(|it| Ok((it.name.clone(), Cache::new(&map, &it.name)?)));
    let caches = caches.collect::<Result<Vec<_>>>()?;
    ensure!(!caches.is_empty(), "every cache is volatile; name those that you want with --cache");
    let (names, followers) = (Vec::from_iter(caches.iter().map(|it| it.0.clone())), caches.clone());
    source.follow(move |map| followers.iter().try_for_each(|(_, cache)| cache.follow(map)))?;
    let host = node::calling_host(&map, arguments.map.secret()?, Config::new)?;
    let client = host.client().with_timeout(CALL_TIME);
    let mut saved = Amount::default();
    let write = |file: &mut File| {
        file.try_lock()?;
        let shards_left = list.iter().map(|it| it.shards).sum();
        let mut writer = Writer::new(file)?;
        writer.put(&Frame::Caches(list))?;
        let output = Output { writer, progress: Progress::new(), saved, shards_left }.into();
        let (last_scan, has_failed) = Default::default();
        let backup = Backup { source, client, caches, output, last_scan, has_failed };
        let streams = map.servers.len().min(STREAMS_MAX).min(arguments.rate_mib as usize);
        backup.read_all(streams.min(shards_left), arguments.rate_mib)?;
        let mut output = backup.output.into_inner();
        saved = output.saved;
        output.writer.put(&Frame::End)
    };
    let file = arguments.file.display();
    oncue_files::replace_private(&arguments.file, write)
        .with_context(|| format!("no backup was written to {file}"))?;
    println!("saved {saved} of {} in {file}", names.join(", "));
    Ok(())
}

fn check_path(path: &Path) -> Result<()> {
    ensure!(
        !path.exists() || path.is_file() && archive::is_backup(File::open(path)?)?,
        "it exists, and is not a backup; name another file"
    );
    // Or the first to end would put the other's unfinished draft in place.
    let draft = File::open(path.with_added_extension("new"));
    ensure!(!draft.is_ok_and(|it| it.try_lock().is_err()), "another backup is writing it; wait");
    Ok(())
}

impl Backup<'_> {
    fn read_all(&self, streams: usize, rate_mib: u32) -> io::Result<()> {
        let of_cache = |(cache, (_, it)): (_, &(_, Cache))| {
            (0..it.shard_count()).map(move |shard| (cache, shard))
        };
        let shards = Mutex::new(self.caches.iter().enumerate().flat_map(of_cache));
        let work = || {
            let mut pace = Pace::new(rate_mib / streams as u32, KEY_COST_BYTES);
            let mut shards = std::iter::from_fn(|| shards.lock().next());
            let result = shards.try_for_each(|shard| self.read_shard(shard, &mut pace));
            result.inspect_err(|_| self.has_failed.store(true, Relaxed))
        };
        std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..streams).map(|_| scope.spawn(work)));
            threads.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
        })
    }

    /// Tries each replica in turn, the usual leader last.
    fn read_shard(&self, (cache, shard): (usize, usize), pace: &mut Pace) -> io::Result<()> {
        let mut failing_since = None;
        for attempt in (0..).take_while(|_| !self.has_failed.load(Relaxed)) {
            let Err(why) = self.scan((cache, shard), attempt, pace)? else { break };
            let is_denied = matches!(why.downcast_ref(), Some(Unanswered::Error(it)) if it.kind == ErrorKind::Denied);
            if is_denied
                || failing_since.get_or_insert_with(Instant::now).elapsed() > SHARD_PATIENCE
            {
                let (name, advice) = (&self.caches[cache].0, "see `oncue shard status`");
                return Err(io::Error::other(format!(
                    "cannot read {name}/{shard} ({why}); {advice}"
                )));
            }
            std::thread::sleep(RETRY_PAUSE);
        }
        Ok(())
    }

    /// The inner error is the cluster's, and may pass.
    fn scan(
        &self,
        (cache, shard): (usize, usize),
        attempt: usize,
        pace: &mut Pace,
    ) -> io::Result<Result<()>> {
        let (number, mut amount) = (self.last_scan.fetch_add(1, Relaxed), Amount::default());
        let mut scan = match self.begin((cache, shard), attempt) {
            Ok(scan) => scan,
            Err(why) => return Ok(Err(why)),
        };
        self.output.lock().writer.put(&Frame::Begun { scan: number, cache, shard })?;
        while !scan.is_done() {
            let keys = match self.next_keys(&mut scan) {
                Ok(keys) => keys,
                Err(why) => return Ok(Err(why)),
            };
            let (more, mut output) = (Amount::of(&keys), self.output.lock());
            let left = output.shards_left;
            output.writer.put(&Frame::Keys(number, keys))?;
            output.progress.add(more, format_args!(" read, and {left} shards to go"));
            drop(output);
            amount.add(more);
            pace.wait_after(more);
        }
        let mut output = self.output.lock();
        output.shards_left -= 1;
        output.saved.add(amount);
        output.writer.put(&Frame::Finished(number)).map(Ok)
    }

    fn begin(&self, (cache, shard): (usize, usize), attempt: usize) -> Result<Scan> {
        let (name, cache) = &self.caches[cache];
        let session =
            cache.clone().with_timeouts(CALL_TIME, CALL_TIME).session(self.client.clone());
        let key = (0u64..).map(u64::to_le_bytes).find(|key| cache.shard_of(key) == shard);
        block_on(session.get_linearizable(&key.expect("keys never run out"))).into_result()?;
        let map = self.source.latest();
        let cache = map.cache(name)?;
        let server = cache.shards[shard].iter().rev().cycle().nth(attempt).expect("it has some");
        Ok(Scan::new(&map, (cache, shard), map.servers[*server].address, &session.position()))
    }

    fn next_keys(&self, scan: &mut Scan) -> Result<Vec<Saved>> {
        let started = Instant::now();
        let values = loop {
            ensure!(!self.has_failed.load(Relaxed), "another shard has failed");
            match block_on(scan.next(&self.client)) {
                Outcome::Busy(oncue::Refusal::Unreachable) => break None,
                Outcome::Busy(_) | Outcome::Timeout if started.elapsed() < REPLICA_PATIENCE => {
                    std::thread::sleep(RETRY_PAUSE)
                }
                outcome => break outcome.into_result()?,
            }
        };
        let now_ms = unix_ms();
        let save = |(key, Value { bytes, flags, ttl })| {
            let expires_unix_ms = ttl.map(|ttl| now_ms.saturating_add(ttl.as_millis() as u64));
            Saved { key, value: bytes, flags, expires_unix_ms }
        };
        Ok(values.ok_or(anyhow!("its replicas are not ready"))?.into_iter().map(save).collect())
    }
}
