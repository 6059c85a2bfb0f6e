//! `oncue cache keys`: reads a cache as a backup does, and prints only the keys.

use std::io::{ErrorKind, Write};

use anyhow::{Context, Result};
use oncue::Config;
use oncue_cache::Cache;

use super::progress::{Amount, Pace};
use super::reader::Reader;
use super::take::{KEY_COST_BYTES, RATE_MIB};
use crate::flags::{DEFAULT_CACHE, MapFlag};
use crate::node;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The cache.
    #[arg(default_value = DEFAULT_CACHE)]
    name: String,
    #[command(flatten)]
    map: MapFlag,
    /// How much it reads a second, counting the values.
    #[arg(long, value_name = "MIB", default_value_t = RATE_MIB)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    rate_mib: u32,
}

pub(crate) fn run(Arguments { name, map, rate_mib }: Arguments) -> Result<()> {
    let source = map.open(None)?;
    let host = node::calling_host(&source.latest(), map.secret()?, Config::new)?;
    let cache = Cache::new(&source.latest(), &name)?;
    let follower = cache.clone();
    source.follow(move |map| follower.follow(map))?;
    let (reader, mut pace) =
        (Reader::new(&source, &host.client()), Pace::new(rate_mib, KEY_COST_BYTES));
    for shard in 0..cache.shard_count() {
        // A whole shard at a time, so that a scan which begins again prints no key twice.
        let lines = reader.fold((&name, &cache), shard, &Vec::new(), |lines, keys| {
            keys.iter().for_each(|it| add_line(lines, &it.key));
            pace.wait_after(Amount::of(&keys));
            true
        });
        match std::io::stdout().write_all(&lines.context("the list is not complete")?) {
            // Its reader has seen enough, as `head` does.
            Err(error) if error.kind() == ErrorKind::BrokenPipe => break,
            result => result.context("cannot print the keys")?,
        }
    }
    Ok(())
}

/// A key may have any bytes, and must not pass for two keys or for an order to a terminal.
fn add_line(lines: &mut Vec<u8>, key: &[u8]) {
    for &byte in key {
        match byte {
            _ if byte.is_ascii_graphic() && byte != b'%' => lines.push(byte),
            _ => lines.extend(format!("%{byte:02X}").bytes()),
        }
    }
    lines.push(b'\n');
}
