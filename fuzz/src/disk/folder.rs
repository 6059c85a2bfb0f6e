//! A whole folder that the release of format 11 wrote, with harm to any of its files. An export
//! that names no gap has every value as it was, and so has one after a start that saw no damage.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;
use std::time::Duration;

use arbitrary::{Arbitrary, Unstructured};
use oncue_cache::{Export, ServerConfig, ShardMap, opens_with_a_whole_log};
use xxhash_rust::xxh3::xxh3_64;

use super::{Harm, harm, scratch};

const ARCHIVE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../crates/cache/tests/released/format-11/killed.tar.xz");
const YEAR: Duration = Duration::from_hours(365 * 24);
const STEPS_MAX: usize = 8;

#[derive(Arbitrary, Debug)]
enum Step {
    /// A harm reaches 64 KiB, so `part` says which of a long file.
    Harm {
        file: u8,
        part: u8,
        harm: Harm,
    },
    Remove {
        file: u8,
    },
    /// Any bytes behind a sound checksum, in `owner` or in `records`.
    Seal {
        is_owner: bool,
        bytes: Vec<u8>,
    },
}

type Values = BTreeMap<Vec<u8>, (Vec<u8>, u32)>;

struct Released {
    files: BTreeMap<PathBuf, Vec<u8>>,
    map: ShardMap,
    values: Values,
}

static RELEASED: LazyLock<Released> = LazyLock::new(|| {
    let root = scratch();
    let tar = Command::new("tar").args(["-xof", ARCHIVE, "s0"]).current_dir(&root).status();
    assert!(tar.unwrap().success());
    let folder = root.path().join("s0");
    let entries = ["", "log", "snapshots"].map(|it| folder.join(it).read_dir().unwrap());
    let paths = entries.into_iter().flatten().map(|it| it.unwrap().path());
    let read = |it: PathBuf| (it.strip_prefix(&folder).unwrap().into(), fs::read(&it).unwrap());
    let values = whole_export(&folder, root.path()).unwrap();
    assert!(values.len() > 20);
    Released {
        files: paths.filter(|it| it.is_file()).map(read).collect(),
        map: ShardMap::load(&folder.join("last.toml")).unwrap(),
        values,
    }
});

pub(crate) fn run(input: &[u8]) {
    let Ok(steps) = Unstructured::new(input).arbitrary::<Vec<Step>>() else { return };
    let (is_unharmed, mut files) = (steps.is_empty(), RELEASED.files.clone());
    let name = |file: u8| RELEASED.files.keys().cycle().nth(file.into()).unwrap();
    for step in steps.into_iter().take(STEPS_MAX) {
        match step {
            Step::Harm { file, part, harm: kind } => {
                let bytes = files.entry(name(file).clone()).or_default();
                let part = usize::from(part) % ((bytes.len() >> 16) + 1);
                let mut rest = bytes.split_off(part << 16);
                harm(&mut rest, &[kind]);
                bytes.extend(rest);
            }
            Step::Remove { file } => _ = files.remove(name(file)),
            Step::Seal { is_owner, mut bytes } => {
                bytes.extend(xxh3_64(&bytes).to_le_bytes());
                files.insert(if is_owner { "owner" } else { "records" }.into(), bytes);
            }
        }
    }
    let (folder, memory) = (scratch(), scratch());
    for inner in ["log", "snapshots"] {
        fs::create_dir(folder.path().join(inner)).unwrap();
    }
    files.iter().for_each(|(name, bytes)| fs::write(folder.path().join(name), bytes).unwrap());

    // The library keeps each thread's last block, whichever log that was from.
    std::thread::scope(|it| _ = it.spawn(|| check(folder.path(), memory.path(), is_unharmed)));
}

fn check(folder: &Path, memory: &Path, is_unharmed: bool) {
    let check_export = |when| match whole_export(folder, memory) {
        Some(values) => assert!(values == RELEASED.values, "harm is not noticed {when} a start"),
        None => assert!(!is_unharmed, "a sound folder has a gap {when} a start"),
    };
    check_export("before");
    let config = ServerConfig::new(RELEASED.map.clone(), "s0", folder);
    match opens_with_a_whole_log(&ServerConfig { memory_dir: memory.into(), ..config }) {
        Ok(true) => check_export("after"),
        result => assert!(!is_unharmed, "{result:?}"),
    }
}

/// The values that are far from their expiry, unless the export fails or names a gap.
fn whole_export(folder: &Path, memory: &Path) -> Option<Values> {
    let export = Export::read_with_memory_dir(folder, None, memory).ok()?;
    let is_whole = export.gaps.is_empty();
    let lasting = export.into_values().filter(|(_, value)| value.ttl.is_none_or(|it| it > YEAR));
    let values = lasting.map(|(key, value)| (key, (value.bytes, value.flags))).collect();
    is_whole.then_some(values)
}
