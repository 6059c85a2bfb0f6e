//! `oncue shard export` and `oncue shard discard`.

use std::fs;
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use oncue_cache::{Export, Value};

/// To memcached, a greater expiry is a date.
const RELATIVE_SECONDS_MAX: u64 = 30 * 24 * 3600;

pub(super) fn run(path: &Path, cache: Option<&str>) -> Result<()> {
    let mut export = Export::read(path, cache)?;
    let gaps = std::mem::take(&mut export.gaps);
    let unix_time = SystemTime::UNIX_EPOCH.elapsed()?;
    let (mut output, mut left_out) = (BufWriter::new(io::stdout().lock()), 0);
    for (key, value) in export.into_values() {
        if !write_set(&mut output, &key, &value, unix_time)? {
            eprintln!("left out: {}", key.escape_ascii());
            left_out += 1;
        }
    }
    output.flush()?;
    ensure!(
        left_out == 0,
        "{left_out} keys cannot be written as memcached text; get them with \
         `oncue_cache::Export`. All the others were printed"
    );
    ensure!(
        gaps.is_empty(),
        "{}. All that could be read was printed, but keys may be missing or out of date, so \
         compare it with the other copies",
        gaps.join("; ")
    );
    Ok(())
}

pub(super) fn discard(path: &Path, force: bool) -> Result<()> {
    let shown = path.display();
    let path = &path.canonicalize().with_context(|| format!("cannot find {shown}"))?;
    let is_kept = |parent: &Path| parent.ends_with("set-aside") || parent.ends_with("damaged");
    ensure!(
        path.parent().is_some_and(is_kept) && !path.ends_with("draft"),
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

/// Returns false for a key that a gateway would read as something else, such as another command.
fn write_set(
    output: &mut impl Write,
    key: &[u8],
    Value { bytes, flags, ttl }: &Value,
    unix_time: Duration,
) -> io::Result<bool> {
    if key.is_empty() || key.iter().any(u8::is_ascii_whitespace) {
        return Ok(false);
    }
    // Rounded up, since 0 means never.
    let expiry = match ttl.map_or(0, |ttl| ttl.as_millis().div_ceil(1000) as u64) {
        seconds @ ..=RELATIVE_SECONDS_MAX => seconds,
        seconds => (unix_time.as_secs() + seconds).min(u32::MAX.into()),
    };
    let rest = format!(" {flags} {expiry} {}\r\n", bytes.len());
    output.write_all(&[b"set ", key, rest.as_bytes(), bytes, b"\r\n"].concat())?;
    Ok(true)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn text(key: &str, ttl_ms: Option<u64>) -> String {
        let value = Value { bytes: b"v".into(), flags: 7, ttl: ttl_ms.map(Duration::from_millis) };
        let mut output = Vec::new();
        write_set(&mut output, key.as_bytes(), &value, Duration::from_secs(1_000_000_000)).unwrap();
        String::from_utf8(output).unwrap()
    }

    #[test]
    fn expiry_keeps_its_meaning_and_no_key_becomes_a_command() {
        assert_eq!(text("k", None), "set k 7 0 1\r\nv\r\n");
        assert_eq!(text("k", Some(1)), "set k 7 1 1\r\nv\r\n");
        assert_eq!(text("k", Some(3_000_000_000)), "set k 7 1003000000 1\r\nv\r\n");
        assert_eq!(text("k\r\nflush_all", None), "");
    }
}
