//! `oncue restore`: checks a whole backup, and then writes its keys as any client would.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io::{BufReader, Seek};
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use oncue::{Client, Config, Outcome};
use oncue_cache::{Cache, Change, Reply, Retry, Session, ShardMap, Value, Write, shard_of};
use pollster::block_on;

use super::archive::{self, Frame, Saved};
use super::order;
use super::progress::{Amount, Pace, Progress, unix_ms};
use super::reader::Reader;
use super::room::{Needs, check_known, granted_excess_bytes};
use crate::flags::MapFlag;
use crate::{node, output, rights};

const HAS_KEYS: &str = "has keys; add --replace to delete them all, or use --into";
const NEEDS_ADMIN: &str =
    "no key was changed, since a restore flushes its cache, and only `admin` may flush it";
const WRITE_TIME: Duration = Duration::from_secs(2);
const OPEN_WRITES_MAX: usize = 4096;
const OPEN_BYTES_MAX: u64 = 8 << 20;
/// Writing a key costs the servers about as much as saving this many bytes.
const KEY_COST_BYTES: u64 = 512;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// What `oncue backup` wrote.
    file: PathBuf,
    #[command(flatten)]
    map: MapFlag,
    /// Only this cache of the backup [default: all].
    #[arg(long, value_name = "NAME")]
    cache: Option<String>,
    /// Puts that into a cache of another name.
    #[arg(long, value_name = "NAME", requires = "cache")]
    into: Option<String>,
    /// First deletes every key of the caches that are restored. Without it they must be empty.
    #[arg(long)]
    replace: bool,
    /// Makes every check, and changes nothing.
    #[arg(long)]
    check: bool,
    /// How much it writes a second. Each key counts as 512 bytes more than it has.
    #[arg(long, value_name = "MIB", default_value_t = 25)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    rate_mib: u32,
}

/// By the shard that they would be restored to.
type Spread = BTreeMap<usize, Amount>;

/// What a sound backup holds.
#[derive(Default)]
struct Contents {
    /// By name, without the keys that have expired.
    caches: BTreeMap<String, Spread>,
    /// The cache of each scan that was finished.
    scans: BTreeMap<u64, String>,
    /// Those that the caches had.
    quotas_mib: BTreeMap<String, NonZeroU32>,
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let shown = arguments.file.display();
    let mut file = File::open(&arguments.file).with_context(|| format!("cannot open {shown}"))?;
    let source = arguments.map.open(None)?;
    let map = source.latest();
    let shards_of = |name: &str| {
        map.cache(arguments.into.as_deref().unwrap_or(name)).map_or(1, |cache| cache.shards.len())
    };
    let Contents { mut caches, scans, quotas_mib } = examine(&file, shards_of)
        .and_then(|contents| Ok(file.rewind().map(|()| contents)?))
        .with_context(|| format!("nothing was changed, since {shown} cannot be used"))?;
    if let Some(name) = &arguments.cache {
        let names = Vec::from_iter(caches.keys());
        ensure!(names.contains(&name), "the backup has no cache {name}; use one of {names:?}");
        caches.retain(|other, _| other == name);
    }
    // A drain may have begun while the file was read, though not while etcd is down.
    let map = source.refresh().unwrap_or_else(|_| source.latest());
    let host = node::calling_host(&map, arguments.map.secret()?, Config::new)?;
    let (mut sessions, mut total) = (BTreeMap::new(), Amount::default());
    let target_of = |name| arguments.into.as_ref().unwrap_or(name).as_str();
    let needs = caches.iter().flat_map(|(name, spread)| {
        let (target, need) =
            (target_of(name), |shard| spread.get(&shard).map_or(0, |it| it.memory_bytes));
        (0..shards_of(name)).map(move |shard| ((target, shard), need(shard)))
    });
    let (needs, reader) = (Needs(needs.collect()), Reader::new(&source, &host.client()));
    let mut targets = Vec::new();
    for (name, spread) in &caches {
        let target = target_of(name);
        ensure!(
            map.cache(target).map_or(1, |cache| cache.shards.len()) == shards_of(name),
            "nothing was changed, since {target} came or went while the file was read; run this \
             again"
        );
        let old_quota_mib = quotas_mib.get(name).copied();
        check_target(&map, &host.client(), (target, &needs), old_quota_mib, arguments.replace)
            .context("nothing was changed")?;
        let cache = Cache::new(&map, target)?.with_timeouts(WRITE_TIME, WRITE_TIME);
        sessions.insert(name, cache.session(host.client()).shared_sibling());
        targets.push((name, target, cache.clone()));
        source.follow(move |map| cache.follow(map))?;
        spread.values().for_each(|&amount| total.add(amount));
    }
    for (_, target, cache) in targets.iter().filter(|_| !arguments.replace) {
        let keys = reader.count(target, cache, 1).context("nothing was changed")?;
        ensure!(keys == 0, "nothing was changed: {target} {HAS_KEYS}");
    }
    targets.iter().try_for_each(|(_, target, _)| check_rights(&map, &host.client(), target))?;
    if arguments.check {
        output::print_line(format_args!("{shown} is sound, and its {total} can be restored"))?;
        return Ok(());
    }
    let flush_all = |delay| sessions.values().try_for_each(|session| flush_after(delay, session));
    // One that never comes replaces any that would take the restored keys, and tries our rights.
    flush_all(Duration::MAX).context("no key was changed")?;
    let restore = || {
        if arguments.replace {
            flush_all(Duration::ZERO)?;
        }
        let pace = Pace::new(arguments.rate_mib, KEY_COST_BYTES);
        write_all(&file, |scan| sessions.get(scans.get(&scan)?), pace, total)
    };
    let done = restore().context("the restore is not complete; run it again with --replace")?;
    for (name, target, cache) in &targets {
        if map.cache(target)?.is_volatile() {
            let kept = reader.count(target, cache, u64::MAX)?;
            check_kept(&file, shards_of, (name, target), kept)?;
        }
    }
    output::print_line(format_args!("restored {done}"))
}

fn check_kept(
    mut file: &File,
    shards_of: impl Fn(&str) -> usize,
    (name, target): (&str, &str),
    kept: u64,
) -> Result<()> {
    // Counted afterwards, so that no key which expired meanwhile is missed.
    file.rewind()?;
    let due: u64 = examine(file, shards_of)?.caches[name].values().map(|it| it.keys).sum();
    ensure!(
        kept >= due,
        "the volatile cache {target} has kept only {kept} of {due} keys; raise its quota \
         or its servers' memory limits, and run this again with --replace"
    );
    Ok(())
}

fn unexpired(mut keys: Vec<Saved>) -> Vec<Saved> {
    let now_ms = unix_ms();
    keys.retain(|saved| saved.expires_unix_ms.is_none_or(|at_ms| at_ms > now_ms));
    keys
}

fn examine(file: &File, shards_of: impl Fn(&str) -> usize) -> Result<Contents> {
    let (mut contents, mut progress) = (Contents::default(), Progress::new());
    let (caches, scans) = order::read(BufReader::new(file), |name, keys, spread: &mut Spread| {
        progress.add(Amount::of(&keys), " checked");
        let shards = shards_of(name);
        for saved in unexpired(keys) {
            spread.entry(shard_of(&saved.key, shards)).or_default().add(Amount::of(&[saved]));
        }
    })?;
    for (scan, (name, spread)) in scans {
        let all = contents.caches.entry(name.clone()).or_default();
        spread.into_iter().for_each(|(shard, more)| all.entry(shard).or_default().add(more));
        contents.scans.insert(scan, name);
    }
    contents.quotas_mib.extend(caches.into_iter().filter_map(|it| Some((it.name, it.quota_mib?))));
    Ok(contents)
}

fn check_target(
    map: &ShardMap,
    client: &Client,
    (name, needs): (&str, &Needs),
    old_quota_mib: Option<NonZeroU32>,
    replaces: bool,
) -> Result<()> {
    let cache = map.cache(name).context("add it with `oncue cache add`, or use --into")?;
    let survey = crate::commands::cache::survey_once_serving(map, client, cache)?
        .with_context(|| format!("a shard of {name} is down; see `oncue shard status`"))?;
    let ready = survey.servers.values().flatten().filter(|it| it.ready && it.cache == name);
    // This count may lag, but has the stale values and leases that a scan leaves out.
    ensure!(replaces || ready.clone().all(|it| it.keys == 0), "{name} {HAS_KEYS}");
    if replaces {
        check_known(map, &survey, cache)?;
    }
    needs
        .check_memory(&survey, cache, old_quota_mib, || granted_excess_bytes(map, client, cache))?;
    if cache.is_volatile() { Ok(()) } else { needs.check_disks(&survey, cache, map, client) }
}

fn check_rights(map: &ShardMap, client: &Client, name: &str) -> Result<()> {
    let holders = map.cache(name)?.shards[0].iter().map(|&it| &map.servers[it]);
    rights::check_admin(client, holders, name).context(NEEDS_ADMIN)
}

fn flush_after(delay: Duration, session: &Session) -> Result<()> {
    let flush = |shard, retry| {
        session.write_retrying(shard, Write::new("*", Change::FlushAll(delay)), retry)
    };
    // A patient write would be tried for a minute even if it is not allowed.
    if let Outcome::Response(result) = block_on(flush(0, Retry::Briefly)) {
        result?;
    }
    let flushes = Vec::from_iter((0..session.shard_count()).map(|it| flush(it, Retry::Patiently)));
    flushes.into_iter().try_for_each(|flush| settle(block_on(flush)))
}

fn settle(outcome: Outcome<Reply>) -> Result<()> {
    let advice = "a write has failed for a minute. If `oncue shard status` shows a full server, \
                  stop any other writer, let any move end, and make room";
    outcome.into_result().map(drop).context(advice)
}

fn write_all<'a>(
    file: &File,
    session_of: impl Fn(u64) -> Option<&'a Session>,
    mut pace: Pace,
    total: Amount,
) -> Result<Amount> {
    let (mut open, mut open_bytes, mut progress) = (VecDeque::new(), 0, Progress::new());
    archive::read(BufReader::new(file), |frame| {
        let Frame::Keys(scan, keys) = frame else { return Ok(()) };
        let Some(session) = session_of(scan) else { return Ok(()) };
        let keys = unexpired(keys);
        let amount = Amount::of(&keys);
        for (key, value) in with_time_left(keys, unix_ms) {
            let (shard, bytes) = (shard_of(&key, session.shard_count()), value.bytes.len());
            let write = Write::new(key, Change::Restore(value));
            open.push_back((session.write_retrying(shard, write, Retry::Patiently), bytes as u64));
            open_bytes += bytes as u64;
            while (open.len() > OPEN_WRITES_MAX || open_bytes > OPEN_BYTES_MAX)
                && let Some((write, bytes)) = open.pop_front()
            {
                open_bytes -= bytes;
                settle(block_on(write))?;
            }
        }
        progress.add(amount, format_args!(" written, of {total}"));
        pace.wait_after(amount);
        Ok(())
    })?;
    open.into_iter().try_for_each(|(write, _)| settle(block_on(write)))?;
    Ok(progress.done)
}

/// Reads the clock as each key is taken, since the one before may have waited out an outage.
fn with_time_left(
    keys: Vec<Saved>,
    now_ms: impl Fn() -> u64,
) -> impl Iterator<Item = (Vec<u8>, Value)> {
    keys.into_iter().map(move |Saved { key, value, flags, expires_unix_ms }| {
        let ttl =
            expires_unix_ms.map(|at_ms| Duration::from_millis(at_ms.saturating_sub(now_ms())));
        (key, Value { bytes: value, flags, ttl })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_between_two_keys_does_not_lengthen_the_life_of_the_second() {
        let saved =
            |key| Saved { key: vec![key], value: vec![], flags: 0, expires_unix_ms: Some(10_000) };
        let now_ms = std::cell::Cell::new(0);
        let keys = with_time_left([1, 2, 3].map(saved).into(), || now_ms.get());
        let lives = keys.inspect(|_| now_ms.set(now_ms.get() + 8000)).map(|(_, value)| value.ttl);
        assert_eq!(Vec::from_iter(lives), [10, 2, 0].map(|it| Some(Duration::from_secs(it))));
    }
}
