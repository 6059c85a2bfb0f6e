//! `oncue shard export` and `oncue shard discard`.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use oncue_cache::{Export, Value, shard_of};

pub(super) fn run(
    path: &Path,
    cache: Option<&str>,
    memory_dir: &Path,
    doubtful_path: Option<&Path>,
) -> Result<()> {
    let mut export = Export::read_with_memory_dir(path, cache, memory_dir)?;
    let gaps = std::mem::take(&mut export.gaps);
    let advice = match doubtful_path {
        Some(path) => {
            let shown = path.display();
            let file = File::options().write(true).create_new(true).mode(0o600).open(path);
            file.and_then(|file| {
                print(export.placed_doubtful_values(), &file).and_then(|()| file.sync_all())
            })
            .with_context(|| format!("cannot write {shown}; give --doubtful a new file"))?;
            format!("are in {shown}")
        }
        None => "were left out; add --doubtful FILE to save them".into(),
    };
    let advice = (export.doubtful_values().next())
        .map(|_| format!(". The doubtful values, which the cache may never have held, {advice}"));
    print(export.into_placed_values(), io::stdout().lock())?;
    ensure!(
        gaps.is_empty(),
        "{}. The cache held what was printed, but keys may be missing, deleted or out of date, so \
         compare it with the other copies{}",
        gaps.join("; "),
        advice.unwrap_or_default()
    );
    Ok(())
}

/// A shard's number, and how many shards its cache has.
type Place = (usize, usize);

fn print(
    values: impl Iterator<Item = (Option<Place>, Vec<u8>, Value)>,
    output: impl Write,
) -> io::Result<()> {
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().map_err(io::Error::other)?;
    let mut output = BufWriter::new(output);
    let mut unplaced = 0;
    for (place, key, value) in values {
        unplaced += u64::from(place.is_none());
        let chosen = place.filter(|&(shard, count)| shard_of(&key, count) != shard);
        output.write_all(&command((chosen, &key), &value, unix_time))?;
    }
    if unplaced > 0 {
        oncue_log::say!(
            "warning: nothing says which shards {unplaced} keys were in. If their writers chose \
             those, put the cluster's map beside the copy, as last.toml, and run this again"
        );
    }
    output.flush()
}

pub(super) fn discard(path: &Path, force: bool) -> Result<()> {
    let shown = path.display();
    let path = &path.canonicalize().with_context(|| format!("cannot find {shown}"))?;
    let is_kept = |parent: &Path| parent.ends_with("set-aside") || parent.ends_with("damaged");
    // A user may call any folder `damaged`. A server ends a copy's name in seconds and
    // nanoseconds, and its scrub adds an inode to the name of the log or of a snapshot.
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let is_dated = matches!(Vec::from_iter(name.rsplitn(3, '-'))[..], [nanos, seconds, _]
        if nanos.len() == 9 && [nanos, seconds].iter().all(|it| it.parse::<u64>().is_ok()));
    let is_of_scrub = name.split_once('.').is_some_and(|(stem, inode)| {
        let is_shard = stem.len() == 16 && u64::from_str_radix(stem, 16).is_ok();
        (stem == "log" || is_shard) && inode.parse::<u64>().is_ok()
    });
    let is_data_folder = oncue_cache::Server::kept_map(path).exists();
    ensure!(
        path.parent().is_some_and(is_kept) && (is_dated || is_of_scrub) && !is_data_folder,
        "{shown} is no copy that a server has kept; name something inside set-aside/ or damaged/"
    );
    ensure!(
        force,
        "{shown} may hold the last copy of saved writes, which `oncue shard export` prints. \
         Nothing was changed; add --force to delete it"
    );
    let removed = if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) };
    removed.with_context(|| format!("cannot delete {shown}"))
}

/// The memcached command that stores a value. Its expiry is a Unix time, so that the value lives no
/// longer for being loaded late. It names the key's shard if its writer has `chosen` that.
fn command(
    (chosen, key): (Option<Place>, &[u8]),
    Value { bytes, flags, ttl }: &Value,
    unix_time: Duration,
) -> Vec<u8> {
    let seconds = |ttl| unix_time.saturating_add(ttl).as_millis().div_ceil(1000);
    let (expiry, length) = (ttl.map_or(0, seconds).min(u32::MAX.into()), bytes.len());
    // In a `set`, a gateway would read part of such a key as something else, even as a command.
    let line = if chosen.is_some() || key.iter().any(u8::is_ascii_whitespace) {
        let shard = chosen.map(|(shard, count)| format!(" H{shard}/{count}")).unwrap_or_default();
        let key = BASE64_STANDARD.encode(key);
        format!("ms {key} {length} b F{flags} T{expiry}{shard}").into_bytes()
    } else {
        [b"set ", key, format!(" {flags} {expiry} {length}").as_bytes()].concat()
    };
    [&line[..], b"\r\n", bytes, b"\r\n"].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn text(key: &str, ttl_ms: Option<u64>) -> String {
        let value = Value { bytes: b"v".into(), flags: 7, ttl: ttl_ms.map(Duration::from_millis) };
        String::from_utf8(command(
            (None, key.as_bytes()),
            &value,
            Duration::from_secs(1_000_000_000),
        ))
        .unwrap()
    }

    #[test]
    fn only_a_copy_that_a_server_has_kept_is_discarded() {
        let folder = tempfile::tempdir().unwrap();
        let is_discarded = |(name, file): (&str, &str)| {
            let path = folder.path().join("damaged").join(name);
            fs::create_dir_all(&path).and_then(|()| fs::write(path.join(file), "")).unwrap();
            assert_eq!(discard(&path, true).is_ok(), !path.exists());
            !path.exists()
        };
        let things = [("photos", "a"), ("s0-1-000000002", "last.toml"), ("log-1-000000002", "a")];
        assert_eq!(things.map(is_discarded), [false, false, true]);
        let of_scrubs = [("log.16", "a"), ("00000000000000ab.17", "a"), ("photos.2026", "a")];
        assert_eq!(of_scrubs.map(is_discarded), [true, true, false]);
    }

    #[test]
    fn expiry_keeps_its_meaning_and_no_key_becomes_a_command() {
        assert_eq!(text("ké", None), "set ké 7 0 1\r\nv\r\n");
        assert_eq!(text("k", Some(1)), "set k 7 1000000001 1\r\nv\r\n");
        assert_eq!(text("k", Some(3_000_000_000)), "set k 7 1003000000 1\r\nv\r\n");
        assert_eq!(
            text("k\r\nflush_all", Some(1)),
            "ms aw0KZmx1c2hfYWxs 1 b F7 T1000000001\r\nv\r\n"
        );
    }
}
