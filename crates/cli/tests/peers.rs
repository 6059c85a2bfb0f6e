//! `oncue bench --system`, `--html` and `oncue compare`. Nothing here depends on how fast they are.

use std::fs;
use std::process::Command;

use oncue_testing::{Need, require};
use serde_json::{Value, json};
use tempfile::TempDir;

/// Few keys and many writes, so that reads see writes, with values from nothing to the largest.
const CACHES: &str = r#"
name = "a <small> one"
warmup_seconds = 0.2
seconds = 1
fleet = { servers = 1000, builders = 20, cores = 2 }
pages = { per_server_per_second = 20 }
event = [{ kind = "incast", at = 0.5, service = "notes", senders = 7, within_us = 0 }]

[[service]]
name = "notes"
kind = "cache"
calls_per_page = 16
keys_per_server = 50
write_fraction = 0.2
value_bytes = [[0, 0], [0.1, 0], [0.9, 100], [0.99, 90000], [1, 1048576]]
"#;

const COMPUTE: &str = r#"
[[service]]
name = "rank"
kind = "compute"
calls_per_page = 4
request_bytes = [[0, 0], [0.95, 9000], [1, 1048576]]
response_bytes = [[0, 0], [1, 3000]]
work_us = 5
"#;

struct Folder(TempDir);

impl Folder {
    fn with_workload(workload: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("w.toml"), workload).unwrap();
        Self(folder)
    }

    /// Returns what it printed.
    fn oncue(&self, arguments: &str) -> String {
        let mut command = Command::new(env!("CARGO_BIN_EXE_oncue"));
        let output = command.current_dir(&self.0).args(arguments.split(' ')).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.0.path().join(name)).unwrap()
    }

    fn measure(&self, flags: &str) -> Value {
        self.oncue(&format!("bench w.toml --json r.json --html r.html {flags}"));
        serde_json::from_str(&self.read("r.json")).unwrap()
    }
}

fn assert_takes_the_same_load_as_oncue(peer: &str, rig: &str, workload: &str) {
    // On a large machine a slice gives a peer's builders more cores, and each draws its own calls.
    let count = if rig == "slice" { 8 } else { usize::MAX };
    let few_cores: Vec<_> = oncue_rig::usable_cores().into_iter().take(count).collect();
    oncue_rig::keep_thread_to(&few_cores).unwrap();
    let folder = Folder::with_workload(workload);
    let [ours, theirs] =
        ["oncue", peer].map(|system| folder.measure(&format!("--on {rig} --system {system}")));
    assert_eq!((&theirs["wrong"], &theirs["offered"]), (&json!(0), &ours["offered"]), "{theirs}");
    assert!(theirs["responses"].as_u64() > Some(0) && theirs["history_checked"].as_u64() > Some(0));
    assert!(ours.as_object().unwrap().keys().eq(theirs.as_object().unwrap().keys()));
    assert_eq!((&theirs["system"], &theirs["encrypted"]), (&json!(peer), &json!(false)));
    assert!(theirs["core_wait_max_us"].is_null() && ours["core_wait_max_us"].is_number());
    assert!(folder.read("r.html").contains("neither encrypts nor replicates"));
}

#[test]
fn grpc_takes_the_same_load_as_oncue() {
    assert_takes_the_same_load_as_oncue("grpc", "slice", &[CACHES, COMPUTE].concat());
}

/// Its compute calls are long enough for a batch to be spread over its server's cores.
#[test]
fn batched_grpc_takes_the_same_load_as_oncue() {
    let compute = COMPUTE.replace("work_us = 5", "work_us = 100").replace("= 4", "= 12");
    assert_takes_the_same_load_as_oncue(
        "grpc-batched",
        "cluster --servers 3",
        &[CACHES, &compute].concat(),
    );
}

#[test]
fn memcached_takes_the_same_load_as_oncue() {
    if require(Need::Memcached) {
        assert_takes_the_same_load_as_oncue("memcached", "slice", CACHES);
    }
}

#[test]
fn pages_stand_alone_and_call_a_simulation_one() {
    let folder = Folder::with_workload(CACHES);
    folder.measure("--on sim --servers 3");
    let table = folder.oncue("compare r.json again=r.json --html both.html --svg both.svg");
    assert!(table.contains("r (simulated)") && table.contains("again (simulated)"), "{table}");
    for name in ["r.html", "both.html", "both.svg"] {
        let text = folder.read(name).replace("xmlns=\"http://www.w3.org/2000/svg\"", "");
        assert!(
            ["http", "<script", "<small>"].iter().all(|banned| !text.contains(banned)),
            "{name}"
        );
        let mut pictures = text.split("<svg").skip(1).peekable();
        assert!(
            pictures.peek().is_some() && pictures.all(|it| it.contains("(simulated)")),
            "{name}"
        );
    }
}
