//! The core crates take the time and an input and give back outputs, so that one seed replays any
//! run of them. One test keeps out whatever would break that. Another keeps `unsafe` in its place,
//! and a third keeps comments within the margin.

#[path = "../src/tree.rs"]
mod tree;

use std::fs;

use tree::{files, root};

const CORE_CRATES: &[&str] = &["proto", "sched", "store"];

/// The only modules that may hold `unsafe`. Clippy sees to it that each block gives its reason.
const UNSAFE_MODULES: &[&str] = &[
    // Memory that is shared with another process, and the files and wake-ups that go with it.
    "crates/attach/src/os/files.rs",
    "crates/attach/src/os/memory.rs",
    "crates/attach/src/os/mod.rs",
    "crates/attach/src/os/parts.rs",
    "crates/attach/src/os/signal.rs",
    "crates/attach/src/os/sockets.rs",
    "crates/attach/src/os/threads.rs",
    // The C interface, which takes raw pointers.
    "crates/c/src/client.rs",
    "crates/c/src/lib.rs",
    "crates/c/src/service.rs",
    // A test of what a fork shares with its parent.
    "crates/cache/src/client/writers/tests.rs",
    // The commands that load a BPF program.
    "crates/host/src/os/bpf.rs",
    // System calls that no library wraps.
    "crates/host/src/os/calls.rs",
    // Batches of datagrams, with their control messages.
    "crates/host/src/os/datagrams.rs",
    // Memory that the kernel writes datagrams to.
    "crates/host/src/os/ring.rs",
    // The processor's random numbers.
    "crates/host/src/os/salt.rs",
    // No library in use wraps `sched_setattr`.
    "crates/host/src/os/time_slice.rs",
    // The hypervisor's page, which counts restores.
    "crates/host/src/os/vmclock.rs",
    // Child processes and TUN devices, for tests and benchmarks.
    "crates/rig/src/sys.rs",
    // A reference count of four bytes, for the keys of the store.
    "crates/store/src/table/block.rs",
    // The prefetch instructions, which the standard library has only as unstable or unsafe.
    "crates/sync/src/prefetch.rs",
    // A test's stand-in for libc's `sched_yield`, which counts its calls.
    "crates/sync/tests/yields.rs",
    // A test node's stand-ins for two of libc's functions, which make its clock jump.
    "lab/faults/src/node/clock.rs",
];

/// Short enough for a reviewer to hold all of one in mind.
const UNSAFE_MODULE_LINES_MAX: usize = 300;

/// Names that may not appear, and what to use in their place.
const BANS: &[(&[&str], &str)] = &[
    (&["Instant", "SystemTime", "clock_gettime", "_rdtsc"], "take `now: Time` as an argument"),
    (
        &["UdpSocket", "TcpStream", "TcpListener", "UnixStream", "UnixDatagram", "socket2"],
        "hand datagrams to the caller, which owns the sockets",
    ),
    (&["std::fs", "fs::", "OpenOptions"], "hand writes to the caller, which owns the disk"),
    (
        &["std::thread", "thread::", "tokio", "rayon"],
        "return the time at which to be called again; the caller owns the threads",
    ),
    (
        &[
            "thread_rng",
            "ThreadRng",
            "rand::rng",
            "rand::random",
            "OsRng",
            "from_os_rng",
            "getrandom",
        ],
        "take a seed as an argument and use `SeedableRng::seed_from_u64`",
    ),
    (
        &["RandomState", "HashMap::new", "HashSet::new", "HashMap::with_capacity"],
        "use `FxHashMap` or `BTreeMap`, whose order is the same in every run",
    ),
];

/// Whether `name` is in `code` as a whole, and not as part of a longer identifier.
fn mentions(code: &str, name: &str) -> bool {
    let in_identifier = |letter: char| letter.is_alphanumeric() || letter == '_';
    code.match_indices(name).any(|(start, _)| {
        let runs_on =
            name.ends_with(in_identifier) && code[start + name.len()..].starts_with(in_identifier);
        !code[..start].ends_with(in_identifier) && !runs_on
    })
}

fn complaints(source: &str) -> Vec<String> {
    let mut found = Vec::new();
    for (number, line) in (1..).zip(source.lines()) {
        let code = line.split("//").next().unwrap_or_default();
        for (names, replacement) in BANS {
            if let Some(name) = names.iter().find(|name| mentions(code, name)) {
                found.push(format!("{number}: `{name}` is banned here; {replacement}"));
            }
        }
    }
    found
}

#[test]
fn core_crates_have_no_clocks_sockets_threads_or_unseeded_randomness() {
    let crates = root().join("crates");
    let files: Vec<_> =
        CORE_CRATES.iter().flat_map(|name| files(&crates.join(name).join("src"), "rs")).collect();
    assert!(!files.is_empty(), "the core crates have moved; update CORE_CRATES");

    let mut report = String::new();
    for file in files {
        for complaint in complaints(&fs::read_to_string(&file).unwrap()) {
            report += &format!("{}:{complaint}\n", file.display());
        }
    }
    assert!(report.is_empty(), "\n{report}");
}

#[test]
fn bans_catch_code_but_not_comments_or_longer_names() {
    for banned in ["Instant::now()", "thread::spawn(work)", "rand::rng()", "HashMap::new()"] {
        assert_eq!(complaints(banned).len(), 1, "{banned}");
    }
    for allowed in ["// not an Instant", "rand::rngs::SmallRng", "FxHashMap::new()", "refs::all"] {
        assert!(complaints(allowed).is_empty(), "{allowed}");
    }
}

#[test]
fn unsafe_code_stays_in_a_few_small_modules() {
    let root = root();
    let mut found = Vec::new();
    for file in
        ["crates", "examples", "fuzz", "lab"].iter().flat_map(|name| files(&root.join(name), "rs"))
    {
        let source = fs::read_to_string(&file).unwrap();
        let mut code = source.lines().map(|line| line.split("//").next().unwrap_or_default());
        if code.any(|line| mentions(line, "unsafe") || mentions(line, "unsafe_code")) {
            let name = file.strip_prefix(root).unwrap().display().to_string();
            assert!(source.lines().count() <= UNSAFE_MODULE_LINES_MAX, "split {name}");
            found.push(name);
        }
    }
    found.sort();
    assert_eq!(found, UNSAFE_MODULES, "move the code, or list it in order, with its reason");
}

/// `rustfmt` holds code to this, but leaves comments alone.
const COLUMNS_MAX: usize = 100;

#[test]
fn comments_stay_within_the_margin() {
    let mut report = String::new();
    for folder in ["crates", "examples", "fuzz", "interop", "lab", "xtask"] {
        for file in files(&root().join(folder), "rs") {
            for (number, line) in (1..).zip(fs::read_to_string(&file).unwrap().lines()) {
                if line.trim_start().starts_with("//") && line.chars().count() > COLUMNS_MAX {
                    report += &format!("{}:{number}\n", file.display());
                }
            }
        }
    }
    assert!(report.is_empty(), "wrap these comments at {COLUMNS_MAX} columns:\n{report}");
}
