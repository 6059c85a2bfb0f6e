//! `oncue bench` and `oncue demo`, on real processes. Only the ignored test depends on speed.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Output, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use oncue_rig::Launch;
use oncue_testing::{Need, require, wait_until};
use serde_json::{Value, json};

const SMALL: &str = r#"
name = "small"
warmup_seconds = 0.2
seconds = 3
fleet = { servers = 1000, builders = 50, cores = 2 }
pages = { per_server_per_second = 20 }

[[service]]
name = "notes"
kind = "cache"
calls_per_page = 16
keys_per_server = 50
write_fraction = 0.1
value_bytes = [[0, 0], [0.9, 100], [1, 9000]]

[[service]]
name = "rank"
kind = "compute"
calls_per_page = 4
request_bytes = [[0, 0], [1, 9000]]
response_bytes = [[0, 0], [1, 3000]]
work_us = 5
"#;

fn oncue() -> Command {
    Command::new(env!("CARGO_BIN_EXE_oncue"))
}

/// Each event is its keys, separated by commas.
fn bench(events: &[&str], flags: &str) -> (Output, Option<Value>) {
    let folder = tempfile::tempdir().unwrap();
    let events = events.iter().map(|keys| format!("[[event]]\n{}\n", keys.replace(", ", "\n")));
    fs::write(folder.path().join("w.toml"), SMALL.to_owned() + &events.collect::<String>())
        .unwrap();
    let mut command = oncue();
    command
        .current_dir(&folder)
        .args(["bench", "w.toml", "--json", "r.json"])
        .args(flags.split(' '));
    let output = command.output().unwrap();
    let report = fs::read(folder.path().join("r.json")).ok();
    (output, report.and_then(|bytes| serde_json::from_slice(&bytes).ok()))
}

fn measure(events: &[&str], flags: &str) -> Value {
    let (output, report) = bench(events, flags);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report = report.unwrap();
    let count = |field: &str| report[field].as_u64().unwrap();
    assert!(count("responses") > 0 && count("wrong") == 0, "{report}");
    let outcomes = ["responses", "refusals", "timeouts", "unresolved"].map(count);
    let longest_us = |field: &str| report[field]["max"].as_u64().unwrap();
    assert!(longest_us("handler_wait_us") > 0, "{report}");
    assert_eq!(longest_us("refusal_latency_us") > 0, count("refusals") > 0, "{report}");
    assert_eq!(count("offered"), outcomes.iter().sum::<u64>());
    report
}

fn assert_documented(value: &Value) {
    let page = include_str!("../../../docs/benchmarking.md");
    for field in value.as_object().unwrap().keys() {
        assert!(page.contains(&format!("`{field}`")), "docs/benchmarking.md lacks `{field}`");
    }
}

#[test]
fn a_slice_plays_its_events_and_skips_faults() {
    let events = [
        "kind = 'incast', at = 0.1, every_ms = 1000, service = 'rank', senders = 20, within_us = 20",
        "kind = 'incast', at = 0.9, service = 'notes', senders = 7, within_us = 0",
        "kind = 'hot_key', at = 0.2, service = 'notes', share = 0.5",
        "kind = 'slow', at = 0.3, service = 'rank', factor = 2",
        "kind = 'pause', at = 0.5, for_ms = 10",
    ];
    let report = measure(&events, "--on slice");
    assert_documented(&report);
    assert_eq!((&report["rig"], &report["builders"]), (&json!("slice"), &json!(50)));
    assert_eq!(
        (&report["skipped_events"], &report["page_latency_us"]),
        (&json!(["pause"]), &json!(null))
    );
    let timeline = report["timeline"].as_array().unwrap();
    let without_incasts: u64 =
        timeline.iter().map(|tenth| tenth["offered"].as_u64().unwrap()).sum();
    assert_eq!((timeline.len(), &report["offered"]), (30, &json!(without_incasts + 3 * 20 + 7)));
}

#[test]
fn a_slices_server_applies_and_feeds_the_writes_of_its_share_of_the_copies() {
    let report = measure(&[], "--on slice --bundles cover --copies 5");
    assert_eq!([&report["copies"], &report["builders"], &report["callers"]], [5, 50, 10]);
    for way in ["applied", "fed"] {
        assert!(report["copy_writes"][way].as_u64().unwrap() > 0, "{report}");
    }
}

#[test]
fn a_builder_and_a_cluster_read_from_copies() {
    assert_eq!(measure(&[], "--on builder --scale 0.5 --copies 16")["copies"], 16);
    let report = measure(&[], "--on cluster --servers 4 --copies 4");
    // A small machine has room for only three servers, and so for no read copy.
    assert_eq!(report["copies"], report["servers"]);
    assert_eq!(report["copy_writes"]["applied"] != 0, report["servers"] == 4, "{report}");
}

#[test]
fn a_builder_calls_a_whole_played_fleet_and_skips_every_event() {
    let events = ["kind = 'surge', at = 0.1, factor = 9", "kind = 'kill', at = 0.5"];
    let report = measure(&events, "--on builder --scale 0.5");
    assert_documented(&report);
    assert_eq!((&report["rig"], &report["servers"]), (&json!("builder"), &json!(1000)));
    assert_eq!(
        (&report["builders"], &report["skipped_events"]),
        (&json!(1), &json!(["kill", "surge"]))
    );
    // It is one of 50 builders, and so makes 200 pages of 20 calls a second on its two cores.
    let expected = 3.0 * 200.0 * 20.0 * report["builder_cores"].as_f64().unwrap() / 2.0;
    assert!((0.75..1.25).contains(&(report["offered"].as_f64().unwrap() / expected)), "{report}");
    assert!(report["write_latency_us"]["p50"].is_number(), "{report}");
}

/// Each burst is ten times what the host's cores can start in 1 ms.
#[test]
fn an_attached_service_is_granted_and_refused_by_its_queue() {
    let events = [
        "kind = 'slow', at = 0, service = 'rank', factor = 80",
        "kind = 'incast', at = 0.1, every_ms = 50, service = 'rank', senders = 50, within_us = 20",
    ];
    let report = measure(&events, "--on slice --attached");
    assert_eq!(report["attached"], true);
    for counter in ["grants", "deferred"] {
        assert!(report["server_counters"][counter].as_u64() > Some(0), "{counter}");
    }
    // With under four cores the rig's processes share them, and it sets the limit to 10 ms.
    let limit_us = if report["pinned"] == false { 10_000 } else { 1000 };
    assert!(report["core_wait_max_us"].as_u64().unwrap() <= limit_us);
    // Only the attached service's requests queue, behind handlers of 400 µs.
    assert!(report["handler_wait_us"]["max"].as_u64() >= Some(400), "{report}");
}

#[test]
fn one_seed_offers_the_same_calls_twice() {
    let offered = |seed: u64| {
        let report = measure(&[], &format!("--on cluster --servers 3 --seconds 1 --seed {seed}"));
        let timeline = report["timeline"].as_array().unwrap();
        timeline.iter().map(|tenth| tenth["offered"].clone()).collect::<Vec<_>>()
    };
    let first = offered(5);
    assert!(first == offered(5) && first != offered(6));
}

#[test]
fn a_killed_server_is_restarted_and_no_answer_is_wrong() {
    let kill = "kind = 'kill', at = 0.1, for_ms = 100, servers = 1, disk = 'empty'";
    let report = measure(&[kill], "--on cluster --servers 3");
    assert_documented(&report["faults"][0]);
    assert!(report["faults"][0]["undone_at_seconds"].is_number());
    assert!(report["write_gap_max_ms"].is_number() && report["history_checked"].as_u64() > Some(0));
}

#[test]
fn a_loss_of_every_packet_is_felt_and_is_no_port_drop() {
    if !require(Need::Shaping) {
        return;
    }
    let report = measure(&["kind = 'loss', at = 0.5, percent = 100"], "--on cluster --servers 3");
    assert_eq!((&report["shaped"], &report["port_drops"]), (&json!(true), &json!(0)));
    assert_eq!(
        (&report["timeline"][29]["within_slo"], &report["slo_held"]),
        (&json!(0), &json!(false))
    );
}

#[test]
fn a_running_cluster_can_be_measured_again_and_again() {
    let folder = tempfile::tempdir().unwrap();
    let up = Launch::new(env!("CARGO_BIN_EXE_oncue")).args([
        "up",
        "--shaped",
        "--benchmarks",
        "--timeout-ms=5000",
        "--dir",
    ]);
    let mut up = up.args([folder.path()]).piped().spawn().unwrap();
    let mut lines = BufReader::new(up.take_stdout().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap() == "ready"));
    for seed in [1, 2] {
        let flags = format!(
            "--on cluster --seconds 1 --seed {seed} --cluster {}/cluster.json",
            folder.path().display()
        );
        let report = measure(&["kind = 'kill', at = 0.5"], &flags);
        assert_eq!((&report["servers"], &report["skipped_events"]), (&json!(3), &json!(["kill"])));
        assert!(report["server_counters"]["calls_answered"].as_u64() > Some(0));
    }
    kill(Pid::from_raw(up.pid().cast_signed()), Signal::SIGTERM).unwrap();
    up.wait();
}

#[test]
fn a_bad_request_says_what_to_change() {
    for (events, flags, expected) in [
        (
            &["kind = 'surge', at = 2, factor = 1"][..],
            "--on slice",
            "w.toml: line 25: `at` must be",
        ),
        (&[], "--on sim --servers 2", "at least 3 servers"),
        (&[], "--on cluster --system grpc", "use --on slice"),
        (&[], "--on slice --system grpc-batched", "use --on cluster"),
        (&[], "--on slice --system memcached", "cannot do the work of `rank`"),
        (&[], "--on slice --balance least-loaded", "or --balance credit"),
        (&[], "--on cluster --compute-replicas ring", "or --compute-replicas scattered"),
        (&[], "--on slice --rtt-us 300", "use --on sim"),
        (&[], "--on slice --scale 0", "give a number from"),
        (&[], "--on slice --grants fifo", "size-early"),
        (&[], "--on cluster --servers 2", "at least 3 servers"),
    ] {
        let (output, _) = bench(events, flags);
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && error.contains(expected), "{flags}: {error}");
    }
}

#[test]
fn the_demo_gives_a_verdict_and_leaves_nothing_behind() {
    let folder = tempfile::tempdir().unwrap();
    let output =
        oncue().args(["demo", "--seconds", "1"]).env("TMPDIR", folder.path()).output().unwrap();
    let screen = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && screen.contains("ok   wrong answers"), "{output:?}");
    assert!(screen.contains("The SLO held") || screen.contains("The SLO was missed"));
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);
}

#[test]
fn an_interrupted_demo_leaves_nothing_behind() {
    let folder = tempfile::tempdir().unwrap();
    let log = tempfile::NamedTempFile::new().unwrap();
    let mut command = oncue();
    command.args(["demo", "--seconds", "600"]).env("TMPDIR", folder.path());
    let mut demo = command.stdout(Stdio::null()).stderr(log.reopen().unwrap()).spawn().unwrap();
    wait_until("the load is on", || fs::read_to_string(&log).unwrap().contains("calls/s"));
    let children = children_of(demo.id());
    assert!(children.len() >= 4, "{children:?}");
    kill(Pid::from_raw(demo.id().cast_signed()), Signal::SIGINT).unwrap();
    assert_eq!(demo.wait().unwrap().code(), Some(130));
    assert!(children.iter().all(|child| !Path::new("/proc").join(child).exists()));
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);
}

fn children_of(parent: u32) -> Vec<String> {
    let names =
        fs::read_dir("/proc").unwrap().flat_map(|entry| entry.unwrap().file_name().into_string());
    let is_child = |name: &String| {
        let status = fs::read_to_string(format!("/proc/{name}/status")).unwrap_or_default();
        status.contains(&format!("PPid:\t{parent}\n"))
    };
    names.filter(is_child).collect()
}

#[test]
#[ignore = "known bug, at times: writes-stop-while-a-server-catches-up"]
fn writes_stop_for_under_200_ms_while_servers_fail_and_return() {
    let (folder, workload) = (tempfile::tempdir().unwrap(), "/../../workloads/faults.toml");
    let path = folder.path().join("r.json");
    let mut command = oncue();
    command.arg("bench").arg(env!("CARGO_MANIFEST_DIR").to_owned() + workload);
    command.args("--on cluster --servers 8 --scale 0.25 --seed 1597898440 --json".split(' '));
    assert!(command.arg(&path).status().unwrap().success());
    let report: Value = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    assert!(report["write_gap_max_ms"].as_f64().unwrap() <= 200.0, "{}", report["write_gaps"]);
}

#[test]
#[ignore = "known bug, at times: overload-ends-in-timeouts"]
fn a_real_swamped_server_lets_under_one_call_in_a_thousand_time_out() {
    let (folder, workload) = (tempfile::tempdir().unwrap(), "/../../workloads/swamped.toml");
    let path = folder.path().join("r.json");
    let mut command = oncue();
    command.arg("bench").arg(env!("CARGO_MANIFEST_DIR").to_owned() + workload);
    assert!(command.args(["--on", "slice", "--json"]).arg(&path).status().unwrap().success());
    let report: Value = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    let count = |field: &str| report[field].as_u64().unwrap();
    assert!(1000 * count("timeouts") <= count("offered"), "{report}");
}
