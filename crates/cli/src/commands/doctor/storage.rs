//! Memory that makes a read wait, and disks that make a write wait.

use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use super::Finding;
use super::machine::{Machine, field};

const FLUSHES_MAX: usize = 200;
const FLUSH_FOR: Duration = Duration::from_secs(2);
/// A write has 10 ms, and may have to wait for the flush before its own.
const FLUSH_TIME_MAX: Duration = Duration::from_millis(4);

pub(super) fn swap(machine: &Machine) -> Option<Finding> {
    let mebibytes = field(&machine.read("proc/meminfo")?, "SwapTotal:")? >> 10;
    let fix =
        "a key that is swapped out stops a core; swapoff -a, or keep the unit's MemorySwapMax=0";
    Finding::new(mebibytes == 0, format!("{mebibytes} MiB"), fix)
}

pub(super) fn huge_pages(machine: &Machine) -> Option<Finding> {
    let folder = "sys/kernel/mm/transparent_hugepage";
    let setting = |name| {
        let choices = machine.read(format!("{folder}/{name}"))?;
        Some(choices.split(['[', ']']).nth(1)?.to_owned())
    };
    let (enabled, defrag) = (setting("enabled")?, setting("defrag")?);
    Finding::new(
        enabled != "always" || defrag != "always",
        format!("enabled is {enabled}, and defrag is {defrag}"),
        format!("a page fault may wait for compaction; echo defer > /{folder}/defrag"),
    )
}

pub(super) fn flushes(machine: &Machine) -> Option<Finding> {
    let folder = machine.data_dir.as_ref()?;
    let mut times = match time_flushes(folder) {
        Ok(times) => times,
        Err(error) => return Finding::new(false, error.to_string(), "change --data-dir"),
    };
    times.sort();
    let [median, slow] = [50, 99].map(|percent| times[(times.len() - 1) * percent / 100]);
    Finding::new(
        slow <= FLUSH_TIME_MAX,
        format!("half take {median:.1?} or less, and 99% take {slow:.1?} or less"),
        "use a local SSD with power-loss protection, and keep other writers off it",
    )
}

fn time_flushes(folder: &Path) -> io::Result<Vec<Duration>> {
    let (mut file, mut times) = (tempfile::tempfile_in(folder)?, Vec::new());
    while times.len() < FLUSHES_MAX && times.iter().sum::<Duration>() < FLUSH_FOR {
        let started = Instant::now();
        file.write_all(&[1; 4096])?;
        file.sync_data()?;
        times.push(started.elapsed());
    }
    Ok(times)
}
