//! `oncue restore`: checks a whole backup, and then writes its keys as any client would.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io::{BufReader, Seek};
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use oncue::{Client, Config, Outcome};
use oncue_cache::{Cache, CacheEntry, Change, Reply, Retry, Session, ShardMap, Value, Write};
use oncue_fleet::MapSource;
use oncue_fleet::steward::Survey;
use pollster::block_on;

use super::archive::{self, Frame, Saved};
use super::contents::{Contents, InDoubt, Plan, Spread, unexpired};
use super::input::Input;
use super::order::Origin;
use super::progress::{Amount, Pace, Progress, unix_ms};
use super::reader::{CALL_TIME, Reader};
use super::replaced::Replaced;
use super::room::{Needs, check_known, granted_excess_bytes};
use crate::flags::MapFlag;
use crate::{node, output, rights};

const UNCHANGED: &str = "nothing was changed";
const INCOMPLETE: &str = "the restore is not complete; run it again with --replace";
const HAS_KEYS: &str = "has keys; add --replace to delete them all, or use --into";
const NEEDS_ADMIN: &str =
    "no key was changed, since a restore flushes its cache, and only `admin` may flush it";
const WRITE_TIME: Duration = Duration::from_secs(2);
const ALLOWANCE_WAIT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Longer than a server's count of keys stands still while it is out of date.
const COUNT_WAIT: Duration = Duration::from_secs(2);
const OPEN_WRITES_MAX: usize = 4096;
const OPEN_BYTES_MAX: u64 = 8 << 20;
/// Writing a key costs the servers about as much as saving this many bytes.
const KEY_COST_BYTES: u64 = 512;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// What `oncue backup` wrote. `-` is standard input, which is first copied to TMPDIR.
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
    /// Where --replace keeps the old keys until it has succeeded [default: beside FILE].
    #[arg(long, value_name = "DIR", requires = "replace")]
    keep_in: Option<PathBuf>,
    /// What becomes of values that a delayed flush had left in doubt. A backup that has any is
    /// refused without it.
    #[arg(long, value_name = "FATE")]
    in_doubt: Option<InDoubt>,
    /// Makes every check, and changes nothing.
    #[arg(long)]
    check: bool,
    /// How much it writes a second. Each key counts as 512 bytes more than it has.
    #[arg(long, value_name = "MIB", default_value_t = 25)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    rate_mib: u32,
}

/// One cache of the backup, and where it goes.
struct Target {
    saved_name: String,
    name: String,
    spread: Spread,
    old_quota_mib: Option<NonZeroU32>,
    cache: Cache,
    session: Session,
}

struct Restore<'a> {
    arguments: &'a Arguments,
    file: File,
    /// As in [`Contents`].
    scans: BTreeMap<u64, Origin>,
    targets: Vec<Target>,
    source: MapSource,
    client: Client,
    reader: Reader,
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let shown = arguments.file.display();
    let mut input = Input::open(&arguments.file).with_context(|| format!("cannot open {shown}"))?;
    ensure!(
        !(input.is_stream() && arguments.replace) || arguments.keep_in.is_some(),
        "{UNCHANGED}, since the old keys cannot be kept beside a pipe; add --keep-in"
    );
    let source = arguments.map.open(None)?;
    let map = source.latest();
    let shards_of = |name: &str| {
        map.cache(arguments.into.as_deref().unwrap_or(name)).map_or(1, |cache| cache.shards.len())
    };
    let plan = Plan { shards_of: &shards_of, in_doubt: arguments.in_doubt };
    let (Contents { mut caches, scans, quotas_mib }, file) = plan
        .examine(&mut input)
        .and_then(|contents| Ok((contents, input.rewound()?)))
        .with_context(|| format!("nothing was changed, since {shown} cannot be used"))?;
    if let Some(name) = &arguments.cache {
        let names = Vec::from_iter(caches.keys());
        ensure!(names.contains(&name), "the backup has no cache {name}; use one of {names:?}");
        caches.retain(|other, _| other == name);
    }
    let map = latest_map(&source);
    let host = node::calling_host(&map, arguments.map.secret()?, Config::new)?;
    let (client, mut targets) = (host.client(), Vec::new());
    for (saved_name, tally) in caches {
        let name = arguments.into.as_ref().unwrap_or(&saved_name).clone();
        let shards = shards_of(&saved_name);
        ensure!(
            map.cache(&name).map_or(1, |cache| cache.shards.len()) == shards,
            "{UNCHANGED}, since {name} came or went while the file was read; run this again"
        );
        map.cache(&name)
            .context("add it with `oncue cache add`, or use --into")
            .context(UNCHANGED)?;
        let spread = tally.into_spread(&saved_name).context(UNCHANGED)?;
        let cache = Cache::new(&map, &name)?.with_timeouts(WRITE_TIME, WRITE_TIME);
        let (session, follower) = (cache.session(host.client()).shared_sibling(), cache.clone());
        source.follow(move |map| follower.follow(map))?;
        let old_quota_mib = quotas_mib.get(&saved_name).copied();
        targets.push(Target { saved_name, name, spread, old_quota_mib, cache, session });
    }
    let reader = Reader::new(&source, &client);
    let restore = Restore { arguments: &arguments, file, scans, targets, source, client, reader };
    restore.check(&map)?;
    if arguments.check {
        let total = restore.total();
        return output::print_line(format_args!(
            "{shown} is sound, and its {total} can be restored"
        ));
    }
    let done = restore.carry_out(&map, plan)?;
    output::print_line(format_args!("restored {done}"))
}

impl Restore<'_> {
    fn total(&self) -> Amount {
        let mut total = Amount::default();
        self.targets.iter().flat_map(|it| it.spread.values()).for_each(|&it| total.add(it));
        total
    }

    fn needs(&self) -> Needs<'_> {
        let needs = self.targets.iter().flat_map(|Target { name, spread, cache, .. }| {
            let need = |shard| spread.get(&shard).map_or(0, |it| it.memory_bytes);
            (0..cache.shard_count()).map(move |shard| ((name.as_str(), shard), need(shard)))
        });
        Needs(needs.collect())
    }

    fn check(&self, map: &ShardMap) -> Result<()> {
        let needs = self.needs();
        for target in &self.targets {
            self.check_target(map, target, &needs).context(UNCHANGED)?;
        }
        self.targets.iter().try_for_each(|it| check_rights(map, &self.client, &it.name))
    }

    fn check_target(&self, map: &ShardMap, target: &Target, needs: &Needs) -> Result<()> {
        let (client, cache) = (&self.client, map.cache(&target.name)?);
        let mut survey = survey(map, client, cache)?;
        if self.arguments.replace {
            check_known(map, &survey, cache)?;
        } else {
            let name = &target.name;
            ensure!(self.reader.count(name, &target.cache, 1)? == 0, "{name} {HAS_KEYS}");
            survey = await_no_keys(map, client, cache, survey)?;
        }
        survey.measure_disks(&client.with_timeout(CALL_TIME), map.servers.iter());
        needs.check_memory((map, &survey), cache, target.old_quota_mib, || {
            granted_excess_bytes(map, client, cache)
        })?;
        if cache.is_volatile() { Ok(()) } else { needs.check_disks(&survey, cache, map) }
    }

    fn carry_out(&self, map: &ShardMap, plan: Plan) -> Result<Amount> {
        let replaced = self.save_replaced(map).context(UNCHANGED)?;
        let discard = || replaced.iter().for_each(Replaced::discard);
        self.prepare().inspect_err(|_| discard())?;
        let done = self.write(map, plan).map_err(|error| match &replaced {
            Some(replaced) => anyhow!("{error:#}; {}", replaced.advice()),
            None => error,
        })?;
        discard();
        Ok(done)
    }

    fn save_replaced(&self, map: &ShardMap) -> Result<Option<Replaced>> {
        let Arguments { file, replace, keep_in, rate_mib, .. } = self.arguments;
        if !replace {
            return Ok(None);
        }
        // Empty ones too, so that going back empties them again.
        let caches =
            Vec::from_iter(self.targets.iter().map(|it| (it.name.clone(), it.cache.clone())));
        let folder = match keep_in {
            Some(folder) => folder.clone(),
            None => file.canonicalize()?.with_file_name(""),
        };
        Replaced::save(&folder, (map, &caches), (&self.reader, *rate_mib)).map(Some)
    }

    /// The last steps that change no key.
    fn prepare(&self) -> Result<()> {
        if self.arguments.replace {
            // Saving the old keys may have taken long, or some of a server's disk.
            self.check(&latest_map(&self.source))?;
        }
        // One that never comes replaces any that would take restored keys, and tries our rights.
        self.flush_all(Duration::MAX).context("no key was changed")
    }

    fn flush_all(&self, delay: Duration) -> Result<()> {
        self.targets.iter().try_for_each(|it| flush_after(delay, &it.session))
    }

    /// A server takes a moment to give its volatile replicas what deleted durable keys had. If it
    /// never does, the count of the restored keys tells.
    fn await_allowances(&self, map: &ShardMap) {
        let (needs, started) = (self.needs(), Instant::now());
        let has_volatile =
            self.targets.iter().any(|it| map.cache(&it.name).is_ok_and(CacheEntry::is_volatile));
        while has_volatile
            && started.elapsed() < ALLOWANCE_WAIT
            && !needs.are_allowed(map, &Survey::take(&self.client, map))
        {
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    fn write(&self, map: &ShardMap, plan: Plan) -> Result<Amount> {
        if self.arguments.replace {
            self.flush_all(Duration::ZERO).context(INCOMPLETE)?;
        }
        self.await_allowances(map);
        let session_of = |scan| {
            let origin = self.scans.get(&scan)?;
            Some((origin, &self.targets.iter().find(|it| it.saved_name == origin.cache)?.session))
        };
        let pace = Pace::new(self.arguments.rate_mib, KEY_COST_BYTES);
        let done =
            write_all(&self.file, (plan, session_of), pace, self.total()).context(INCOMPLETE)?;
        for Target { saved_name, name, cache, .. } in &self.targets {
            if map.cache(name)?.is_volatile() {
                let kept = self.reader.count(name, cache, u64::MAX)?;
                check_kept(&self.file, plan, (saved_name, name), kept)?;
            }
        }
        Ok(done)
    }
}

/// A drain may have begun since the map was last read, though not while etcd is down.
fn latest_map(source: &MapSource) -> Arc<ShardMap> {
    source.refresh().unwrap_or_else(|_| source.latest())
}

fn check_kept(mut file: &File, plan: Plan, (name, target): (&str, &str), kept: u64) -> Result<()> {
    // Counted afterwards, so that no key which expired meanwhile is missed.
    file.rewind()?;
    let due: u64 = plan.examine(file)?.caches[name].spread.values().map(|it| it.keys).sum();
    ensure!(
        kept >= due,
        "the volatile cache {target} has kept only {kept} of {due} keys; raise its quota \
         or its servers' memory limits, and run this again with --replace"
    );
    Ok(())
}

fn survey(map: &ShardMap, client: &Client, cache: &CacheEntry) -> Result<Survey> {
    crate::commands::cache::survey_once_serving(map, client, cache)?
        .with_context(|| format!("a shard of {} is down; see `oncue shard status`", cache.name))
}

/// The servers' counts have the stale values and leases that a scan leaves out. But they lag behind
/// a flush, and have expired keys until those are swept, so they get time for as long as they fall.
fn await_no_keys(
    map: &ShardMap,
    client: &Client,
    cache: &CacheEntry,
    mut latest: Survey,
) -> Result<Survey> {
    let (mut least, mut fell_at) = (u64::MAX, Instant::now());
    loop {
        let ready =
            latest.servers.values().flatten().filter(|it| it.ready && it.cache == cache.name);
        match ready.map(|it| it.keys).sum() {
            0 => return Ok(latest),
            keys if keys < least => (least, fell_at) = (keys, Instant::now()),
            _ => ensure!(fell_at.elapsed() < COUNT_WAIT, "{} {HAS_KEYS}", cache.name),
        }
        std::thread::sleep(POLL_INTERVAL);
        latest = survey(map, client, cache)?;
    }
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
    (plan, session_of): (Plan, impl Fn(u64) -> Option<(&'a Origin, &'a Session)>),
    mut pace: Pace,
    total: Amount,
) -> Result<Amount> {
    let (mut open, mut open_bytes, mut progress) = (VecDeque::new(), 0, Progress::new());
    archive::read(BufReader::new(file), |frame| {
        let (scan, keys) = match frame {
            Frame::Keys(scan, keys) => (scan, keys),
            Frame::Doubtful(scan, keys) if plan.in_doubt == Some(InDoubt::Restore) => (scan, keys),
            _ => return Ok(()),
        };
        let Some((origin, session)) = session_of(scan) else { return Ok(()) };
        let keys = unexpired(keys);
        let amount = Amount::of(&keys);
        for (key, value) in with_time_left(keys, unix_ms) {
            // The check passed over a key that had expired, and the clock may have gone back.
            let Some(shard) = plan.shard_for(origin, &key) else { continue };
            let bytes = value.bytes.len();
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
