//! `oncue host --forward`, in front of real grpcio servers.

pub(crate) mod site;
mod streams;

use std::process::Command;
use std::time::Duration;

use futures_lite::{StreamExt, stream};
use oncue_names::Names;
use oncue_rig::Launch;
use oncue_testing::{Need, PYTHON, free_address, require, wait_until};
use oncue_tonic::{Channel, Schema};
use oncue_tonic_fixture::Note;
use oncue_tonic_fixture::notes_client::NotesClient;
use tonic::Code;
use tonic::metadata::MetadataMap;

use self::site::{Notes, PATIENCE, PLAIN, Plan, Site, request, schema};
use crate::support::{Cluster, ONCUE, http, is_frozen, oncue, printed};

fn start(plan: Plan) -> Option<Site> {
    require(Need::Grpcio).then(|| Site::start(plan))
}

fn is_ready(site: &Site) -> bool {
    http(site.http, "/ready").contains(" 200 ")
}

#[test]
fn metadata_the_trace_and_the_time_left_reach_the_server_and_its_own_come_back() {
    let Some(site) = start(PLAIN) else { return };
    let trace = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";
    let mut request = request("reflect 0", PATIENCE);
    for (key, value) in [("tenant", "ada"), ("traceparent", trace), ("connection", "close")] {
        request.metadata_mut().insert(key, value.parse().unwrap());
    }
    let response = site.runtime.block_on(site.notes.0.clone().put(request)).unwrap();
    let field = |key| response.metadata().get(key).unwrap().to_str().unwrap();
    assert_eq!((field("seen-tenant"), field("seen-traceparent")), ("ada", trace));
    assert!((1..=30_100).contains(&field("left-ms").parse().unwrap()), "{response:?}");
}

#[test]
fn statuses_pass_through_but_a_write_that_ran_is_never_unavailable() {
    let Some(site) = start(PLAIN) else { return };
    let status = site.insist("fail 5").unwrap_err();
    assert_eq!((status.code(), status.message()), (Code::NotFound, "as told"));
    let status = site.insist("fail 14").unwrap_err();
    assert!(
        status.code() == Code::Internal && status.message().contains("may have run"),
        "{status}"
    );
    assert_eq!(site.runs()["fail 14"], 1);
    assert_eq!(site.insist("grow 4000000").unwrap().len(), 4_000_000);
    assert_eq!(site.insist("grow 5000000").unwrap_err().code(), Code::ResourceExhausted);
    let large = format!("sleep 0 {}", "x".repeat(3 << 20));
    assert!(site.insist(&large).unwrap() == large);
}

#[test]
fn a_call_that_the_server_cannot_read_fails_no_other() {
    let Some(site) = start(PLAIN) else { return };
    let open = site.runtime.spawn(site.notes.put("sleep 3000", PATIENCE));
    site.await_run("sleep 3000");
    let (long, huge) = ("x".repeat(30_000), "x".repeat(1 << 20));
    for (key, value) in
        [("a", &*long), ("a", &huge), ("a-bin", "!"), ("a*b", "c"), ("grpc-encoding", "?")]
    {
        let mut request = request("sleep 0", PATIENCE);
        let field = (key.parse().unwrap(), value.parse().unwrap());
        *request.metadata_mut() = MetadataMap::from_headers([field].into_iter().collect());
        request.set_timeout(Duration::from_secs(5));
        // What becomes of this one is up to the server.
        let _ = site.runtime.block_on(site.notes.0.clone().put(request));
    }
    let too_large = format!("sleep 0 {}", "x".repeat(4 << 20));
    assert_eq!(site.insist(&too_large).unwrap_err().code(), Code::ResourceExhausted);
    site.runtime.block_on(open).unwrap().unwrap();
}

#[test]
fn grpcio_calls_grpcio_through_the_gateway_with_no_descriptors_anywhere() {
    let Some(site) = start(PLAIN) else { return };
    let (address, service) = (free_address(), format!("notes.Notes={}", site.address));
    let launch = Launch::new(ONCUE).args([
        "grpc-gateway",
        "--service",
        &service,
        "--listen",
        &address.to_string(),
    ]);
    let _gateway = launch.args(["--secret-file".into(), site.file("secret")]).spawn().unwrap();
    let client = format!(
        r"
import grpc
channel, note = grpc.insecure_channel('{address}'), b'\n\x07sleep 1'
for _ in range(20):
    assert channel.unary_unary('/notes.Notes/Put')(note, 30, wait_for_ready=True) == note
stream = channel.stream_stream('/notes.Notes/Chat')(iter([note, note]), 30)
unknown = channel.unary_unary('/notes.Notes/Unknown').future(note, 30)
assert stream.code() == unknown.code() == grpc.StatusCode.UNIMPLEMENTED"
    );
    printed(Command::new(PYTHON).args(["-c", &client]).output().unwrap());
    assert_eq!(site.runs()["sleep 1"], 20);
}

#[test]
fn without_descriptors_no_part_of_a_stream_runs_and_nor_does_a_read() {
    let Some(site) = start(PLAIN) else { return };
    let note = || Note { text: b"sleep 0 streamed".into() };
    let two = stream::iter([note(), note()]).boxed();
    for notes in [two, stream::once(note()).chain(stream::pending()).boxed()] {
        let mut request = tonic::Request::new(notes);
        request.set_timeout(PATIENCE);
        let status = site.runtime.block_on(site.notes.0.clone().chat(request)).unwrap_err();
        assert_eq!(status.code(), Code::Unimplemented, "{status}");
    }
    let client = site.caller.client();
    let channel = Channel::new(&client, &schema(), client.shard(&[site.address]).unwrap());
    let read = Notes(NotesClient::new(channel)).peek("sleep 0 read", PATIENCE);
    assert!(site.runtime.block_on(read).unwrap_err().message().contains("make them agree"));
    assert_eq!(Vec::from_iter(site.runs().keys()), ["who 0"]);
}

#[test]
fn a_read_that_is_dropped_and_a_call_that_is_late_are_cancelled_at_the_server() {
    let Some(site) = start(Plan { has_descriptors: true, ..PLAIN }) else { return };
    let read = site.runtime.spawn(site.notes.peek("wait 0", 2 * PATIENCE));
    site.await_run("wait 0");
    let dropped_at = std::time::Instant::now();
    read.abort();
    site.await_run("ended");
    assert!(dropped_at.elapsed() < PATIENCE);
    site.insist("sleep 0").unwrap();
    let late = site.runtime.block_on(site.notes.put("wait 1", Duration::from_secs(1)));
    assert_eq!(late.unwrap_err().code(), Code::DeadlineExceeded);
    wait_until("it has ended", || site.runs()["ended"] == 2);
}

#[test]
fn calls_beyond_the_slots_of_all_processes_are_refused_and_have_not_run() {
    let Some(site) = start(Plan { processes: 2, slots: 2, has_health: true, ..PLAIN }) else {
        return;
    };
    let texts = [0, 1, 2, 3].map(|call| format!("wait {call}"));
    let open = texts.each_ref().map(|it| site.runtime.spawn(site.notes.put(it, PATIENCE)));
    texts.iter().for_each(|text| site.await_run(text));
    let refused = site.runtime.block_on(site.notes.put("sleep 0 extra", Duration::from_secs(2)));
    assert_eq!(refused.unwrap_err().code(), Code::Unavailable);
    assert!(!site.runs().contains_key("sleep 0 extra") && !open.iter().any(|it| it.is_finished()));
}

#[test]
fn a_call_waits_for_a_slot_though_the_health_check_has_to_wait_too() {
    let Some(site) = start(Plan { slots: 1, has_health: true, ..PLAIN }) else { return };
    let first = site.runtime.spawn(site.notes.put("sleep 3000", PATIENCE));
    site.await_run("sleep 3000");
    site.put("sleep 0").unwrap();
    site.runtime.block_on(first).unwrap().unwrap();
}

#[test]
fn a_killed_servers_write_is_in_doubt_and_its_read_goes_to_another_process() {
    let Some(mut site) = start(Plan { processes: 2, has_descriptors: true, ..PLAIN }) else {
        return;
    };
    let calls = [0, 1].map(|call| {
        let (write, read) = (format!("sleep 3000 write {call}"), format!("sleep 3000 read {call}"));
        (write, read)
    });
    // Each goes to the process with fewer calls, so each process gets a write and a read.
    let writes = calls.each_ref().map(|it| site.runtime.spawn(site.notes.put(&it.0, PATIENCE)));
    calls.iter().for_each(|it| site.await_run(&it.0));
    let reads = calls.each_ref().map(|it| site.runtime.spawn(site.notes.peek(&it.1, PATIENCE)));
    calls.iter().for_each(|it| site.await_run(&it.1));
    site.servers[0].kill();
    let failed = Vec::from_iter(
        writes.into_iter().filter_map(|it| site.runtime.block_on(it).unwrap().err()),
    );
    assert!(
        matches!(&failed[..], [it] if it.code() == Code::Internal && it.message().contains("may have run")),
        "{failed:?}"
    );
    reads.into_iter().for_each(|read| _ = site.runtime.block_on(read).unwrap().unwrap());
    assert!(calls.iter().all(|it| site.runs()[&it.0] == 1));
    site.servers[0].restart().unwrap();
    site.await_answers_from(2);
}

#[test]
fn a_pause_makes_a_server_busy_and_it_serves_again_afterwards() {
    let Some(site) = start(PLAIN) else { return };
    let put = |text: &str| site.runtime.block_on(site.notes.put(text, Duration::from_millis(300)));
    site.servers[0].pause();
    wait_until("it is frozen", || is_frozen(site.servers[0].pid()));
    wait_until("calls are refused", || put("sleep 0").unwrap_err().code() == Code::Unavailable);
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!(site.put("sleep 0 refused").unwrap_err().code(), Code::Unavailable);
    assert!(is_ready(&site));
    site.servers[0].resume();

    // Its library answers HTTP/2 meanwhile, as it does while a model is loaded.
    std::thread::scope(|scope| {
        let holder = scope.spawn(|| site.insist("hold-the-gil 5"));
        site.await_run("hold-the-gil 5");
        wait_until("calls are refused", || {
            put("sleep 0").is_err_and(|it| it.code() == Code::Unavailable)
        });
        holder.join().unwrap().unwrap();
    });
    site.insist("sleep 0").unwrap();
    assert!(!site.runs().contains_key("sleep 0 refused"));
}

#[test]
fn a_server_and_a_host_that_stop_cleanly_finish_their_calls() {
    let Some(mut site) = start(Plan { processes: 2, ..PLAIN }) else { return };
    let texts = [0, 1].map(|call| format!("sleep 2000 {call}"));
    let open = texts.each_ref().map(|it| site.runtime.spawn(site.notes.put(it, PATIENCE)));
    texts.iter().for_each(|text| site.await_run(text));
    site.servers[0].terminate();
    site.host.terminate();
    open.into_iter().for_each(|call| _ = site.runtime.block_on(call).unwrap().unwrap());
    assert!(site.host.wait().success());
}

#[test]
fn its_shards_are_announced_in_etcd_only_while_its_health_check_passes() {
    if !require(Need::Etcd) {
        return;
    }
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--etcd", "--shards", "1"]);
    let flags = ["--names", &cluster.map, "--shards", "0,1/2"];
    let Some(mut site) = start(Plan { has_health: true, flags: &flags, ..PLAIN }) else { return };
    let names = Names::open(&cluster.map).unwrap();
    let listed = || names.status("notes.Notes").map_or(0, |it| it.hosts().count());
    wait_until("it is listed", || listed() == 1);
    names.set_shard_count("notes.Notes", (2, 1), PATIENCE, |_| ()).unwrap();
    let (client, schema) = (site.caller.client(), Schema::default());
    let hosts = names.find("notes.Notes", &client).unwrap();
    let mut notes =
        NotesClient::new(Channel::new(&client, &schema, hosts).with_default_timeout(PATIENCE));
    let keyed = || oncue_tonic::keyed("ada", Note { text: b"sleep 0 keyed".into() });
    wait_until("it answers by name", || site.runtime.block_on(notes.put(keyed())).is_ok());

    std::fs::write(site.file("unwell"), "").unwrap();
    wait_until("it is withdrawn", || listed() == 0 && !is_ready(&site));
    assert_eq!(site.put("sleep 0 refused").unwrap_err().code(), Code::Unavailable);
    std::fs::remove_file(site.file("unwell")).unwrap();
    wait_until("it is back", || listed() == 1 && is_ready(&site));
    site.host.terminate();
    assert!(site.host.wait().success());
    assert_eq!((listed(), site.runs().get("sleep 0 refused")), (0, None));
}

#[test]
fn mistakes_in_the_flags_say_what_to_do() {
    for (flags, advice) in [
        ("", "--forward"),
        ("--forward a.B=127.0.0.1:1", "--slots"),
        ("--forward a.B=127.0.0.1:1 --slots 0", "--slots"),
        ("--forward a.B=127.0.0.1:1 --slots 1 --streams-max 0", "--streams-max"),
        ("--forward a.B=localhost --slots 1", "write such as feed.Rank="),
        ("--forward a.B=127.0.0.1:1,127.0.0.1:1 --slots 1", "a port of its own"),
        ("--forward a.B=127.0.0.1:1 --slots 1 --names x --shards 2/2", "numbered from 0"),
    ] {
        let output = oncue(&Vec::from_iter(["host"].into_iter().chain(flags.split_whitespace())));
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(advice), "{flags}: {said}");
    }
}
