//! `oncue backup`: each shard as of one moment, from a running cluster, into one file.

use std::fs::File;
use std::io::{self, IsTerminal};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use anyhow::{Context, Result, anyhow, ensure};
use oncue::Config;
use oncue_cache::{Cache, ShardMap};
use parking_lot::Mutex;

use super::archive::{self, Frame, SavedCache, Writer};
use super::progress::{Amount, Pace, Progress};
use super::reader::{Patience, Reader};
use super::{STANDARD_STREAM, coverage};
use crate::flags::MapFlag;
use crate::{node, output};

pub(super) const RATE_MIB: u32 = 100;
const STREAMS_MAX: usize = 8;
/// Reading a key costs a server about as much as sending this many bytes.
pub(super) const KEY_COST_BYTES: u64 = 64;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Where to write it. The file appears, or is replaced, only once the backup is whole. `-` is
    /// standard output.
    file: PathBuf,
    #[command(flatten)]
    map: MapFlag,
    /// Only these caches [default: all the durable ones].
    #[arg(long, value_name = "NAME,..", value_delimiter = ',')]
    cache: Vec<String>,
    /// How much it reads a second, from all servers together.
    #[arg(long, value_name = "MIB", default_value_t = RATE_MIB)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    rate_mib: u32,
}

/// What the threads of one backup share.
struct Backup<'a> {
    reader: &'a Reader,
    caches: &'a [(String, Cache)],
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
    let host = node::calling_host(&map, arguments.map.secret()?, Config::new)?;
    let unfounded = coverage::unfounded(&map, &host.client());
    let chosen = map.caches.iter().filter(|it| match &arguments.cache[..] {
        [] => !it.is_volatile() && !unfounded.contains(&it.name),
        names => names.contains(&it.name),
    });
    let caches = chosen.map(|it| Ok((it.name.clone(), Cache::new(&map, &it.name)?)));
    let caches = caches.collect::<Result<Vec<_>>>()?;
    ensure!(!caches.is_empty(), "every cache is volatile; name those that you want with --cache");
    let (names, followers) = (Vec::from_iter(caches.iter().map(|it| it.0.clone())), caches.clone());
    source.follow(move |map| followers.iter().try_for_each(|(_, cache)| cache.follow(map)))?;
    let (client, file) = (host.client(), arguments.file.display());
    let is_piped = arguments.file == Path::new(STANDARD_STREAM);
    let unwritten = || match is_piped {
        true => "the output is no whole backup, and a restore will refuse it".into(),
        false => format!("no backup was written to {file}"),
    };
    let has_every_cache = !arguments.cache.is_empty()
        || coverage::check(&map, &source, &client).with_context(unwritten)?;
    // Only at the end, since a shard that cannot be read says better what is wrong.
    let approve =
        || if has_every_cache { Ok(()) } else { coverage::insist(&map, &source, &client) };
    let reader = Reader::new(&source, &client);
    let saved = save(&arguments.file, (&map, &caches), (&reader, arguments.rate_mib), approve)
        .with_context(unwritten)?;
    if is_piped {
        oncue_log::say!("wrote {saved} of {}", names.join(", "));
        return Ok(());
    }
    output::print_line(format_args!("saved {saved} of {} in {file}", names.join(", ")))
}

/// Backs these caches up. The file appears only if `approve` passes once they have been read.
pub(super) fn save(
    path: &Path,
    (map, caches): (&ShardMap, &[(String, Cache)]),
    (reader, rate_mib): (&Reader, u32),
    approve: impl FnOnce() -> Result<()>,
) -> Result<Amount> {
    let list = caches.iter().map(|(name, cache)| {
        let (shards, quota_mib) = (cache.shard_count(), map.cache(name)?.quota_mib);
        Ok(SavedCache { name: name.clone(), shards, quota_mib })
    });
    let (list, mut saved) = (list.collect::<Result<Vec<_>>>()?, Amount::default());
    let write = |file: &mut File| {
        let shards_left = list.iter().map(|it| it.shards).sum();
        let mut writer = Writer::new(file)?;
        writer.put(&Frame::Caches(list))?;
        let output = Output { writer, progress: Progress::new(), saved, shards_left }.into();
        let (last_scan, has_failed) = Default::default();
        let backup = Backup { reader, caches, output, last_scan, has_failed };
        let streams = map.servers.len().min(STREAMS_MAX).min(rate_mib as usize);
        backup.read_all(streams.min(shards_left), rate_mib)?;
        approve().map_err(io::Error::other)?;
        let mut output = backup.output.into_inner();
        saved = output.saved;
        output.writer.put(&Frame::End)
    };
    if path == Path::new(STANDARD_STREAM) {
        // Past the buffer of `stdout`, which is made for lines.
        write(&mut io::stdout().as_fd().try_clone_to_owned()?.into())?;
    } else {
        oncue_files::replace_for_owner(path, write)?;
    }
    Ok(saved)
}

fn check_path(path: &Path) -> Result<()> {
    if path == Path::new(STANDARD_STREAM) {
        ensure!(!io::stdout().is_terminal(), "it is a terminal; send it to a pipe, or name a file");
        return Ok(());
    }
    ensure!(
        !path.exists() || path.is_file() && archive::is_backup(File::open(path)?)?,
        "it exists, and is not a backup; name another file"
    );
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

    fn read_shard(&self, (cache, shard): (usize, usize), pace: &mut Pace) -> io::Result<()> {
        let mut patience = Patience::default();
        for attempt in (0..).take_while(|_| !self.has_failed.load(Relaxed)) {
            let Err(why) = self.scan((cache, shard), attempt, (pace, &mut patience))? else {
                break;
            };
            patience.bear(&why, &self.caches[cache].0, shard).map_err(io::Error::other)?;
        }
        Ok(())
    }

    /// The inner error is the cluster's, and may pass.
    fn scan(
        &self,
        (cache, shard): (usize, usize),
        attempt: usize,
        (pace, patience): (&mut Pace, &mut Patience),
    ) -> io::Result<Result<()>> {
        let (number, mut amount) = (self.last_scan.fetch_add(1, Relaxed), Amount::default());
        let ((name, handle), mut doubts) = (&self.caches[cache], 0);
        let mut scan = match self.reader.begin((name, handle), shard, attempt) {
            Ok(scan) => scan,
            Err(why) => return Ok(Err(why)),
        };
        self.output.lock().writer.put(&Frame::Begun { scan: number, cache, shard })?;
        while !scan.is_done() {
            if self.has_failed.load(Relaxed) {
                return Ok(Err(anyhow!("another shard has failed")));
            }
            let [keys, doubtful] = match self.reader.next_keys(&mut scan) {
                Ok(keys) => keys,
                Err(why) => return Ok(Err(why)),
            };
            patience.renew();
            let (mut more, mut output) = (Amount::of(&keys), self.output.lock());
            if !doubtful.is_empty() {
                more.add(Amount::of(&doubtful));
                doubts += doubtful.len();
                output.writer.put(&Frame::Doubtful(number, doubtful))?;
            }
            let left = output.shards_left;
            output.writer.put(&Frame::Keys(number, keys))?;
            output.progress.add(more, format_args!(" read, and {left} shards to go"));
            drop(output);
            amount.add(more);
            pace.wait_after(more);
        }
        if doubts > 0 {
            oncue_log::say!(
                "warning: a delayed flush has left {doubts} values of {name}/{shard} in doubt, so \
                 a restore will need --in-doubt"
            );
        }
        let mut output = self.output.lock();
        output.shards_left -= 1;
        output.saved.add(amount);
        output.writer.put(&Frame::Finished(number)).map(Ok)
    }
}
