//! Streams to a forwarded grpcio server. `cargo xtask interop` has gRPC's own cases.

use std::time::Duration;

use futures_lite::{StreamExt, stream};
use oncue_rig::Launch;
use oncue_testing::{free_address, wait_until};
use oncue_tonic::Channel;
use oncue_tonic_fixture::Note;
use oncue_tonic_fixture::notes_client::NotesClient;
use tonic::{Code, Streaming};

use super::site::{PATIENCE, PLAIN, Plan, Site, schema};
use super::start;
use crate::page_method::connect;
use crate::support::ONCUE;

const DESCRIBED: Plan = Plan { has_descriptors: true, ..PLAIN };

fn note(text: &str) -> Note {
    Note { text: text.into() }
}

/// Returns once the first of very many messages has come.
fn follow_endless(site: &Site) -> Result<Streaming<Note>, tonic::Status> {
    site.runtime.block_on(async {
        let mut notes = site.notes.0.clone().follow(note("count 1000000000 50000")).await?;
        notes.get_mut().message().await?;
        Ok(notes.into_inner())
    })
}

fn last_code(site: &Site, notes: Streaming<Note>) -> Code {
    site.runtime.block_on(notes.filter_map(Result::err).next()).unwrap().code()
}

#[test]
fn a_stream_runs_if_only_its_caller_has_descriptors() {
    let Some(site) = start(PLAIN) else { return };
    let client = site.caller.client();
    let channel = Channel::new(&client, &schema(), client.shard(&[site.address]).unwrap());
    let answer = site.runtime.block_on(async {
        let notes = stream::iter(["sleep 1", "sleep 2"].map(note));
        NotesClient::new(channel).chat(notes).await?.into_inner().message().await
    });
    assert_eq!(answer.unwrap(), Some(note("sleep 1 sleep 2")));
}

#[test]
fn a_server_hears_of_a_cancellation_though_it_has_sent_nothing_and_the_method_writes() {
    let Some(site) = start(DESCRIBED) else { return };
    let mut notes = site.notes.0.clone();
    let call = site.runtime.spawn(async move { notes.chat(stream::once(note("wait 0"))).await });
    site.await_run("wait 0");
    call.abort();
    site.await_run("ended");
}

/// A host that ended the request, in place of resetting it, would have every one of them saved.
#[test]
fn a_server_that_reads_once_more_saves_no_upload_that_is_cancelled_late_or_lost() {
    let Some(mut site) = start(DESCRIBED) else { return };
    let begin = |site: &Site, text: &str, timeout| {
        let mut notes = site.notes.0.clone();
        let mut request = tonic::Request::new(stream::once(note(text)).chain(stream::pending()));
        request.set_timeout(timeout);
        site.runtime.spawn(async move { notes.chat(request).await.map(drop) })
    };
    for number in 0..20 {
        let text = format!("upload {number}");
        let call = begin(&site, &text, PATIENCE);
        site.await_run(&text);
        call.abort();
    }
    let late = begin(&site, "upload 20", Duration::from_millis(500));
    assert!(site.runtime.block_on(late).unwrap().is_err());
    let _lost = begin(&site, "upload 21", PATIENCE);
    site.await_run("upload 21");
    site.host.restart().unwrap();
    site.await_answers_from(1);
    site.runtime.block_on(site.notes.0.clone().chat(stream::once(note("upload 22")))).unwrap();
    let saved = Vec::from_iter(site.runs().into_keys().filter(|it| it.starts_with("saved")));
    assert_eq!(saved, ["saved upload 22"]);
}

#[test]
#[ignore = "known bug, at times: grpcio-takes-a-cancelled-upload-for-a-whole-one"]
fn a_server_that_trusts_its_loops_end_saves_no_upload_that_is_cancelled() {
    let Some(site) = start(DESCRIBED) else { return };
    for number in 0..200 {
        let (mut notes, text) = (site.notes.0.clone(), format!("trusted {number}"));
        let upload = stream::once(note(&text)).chain(stream::pending());
        let call = site.runtime.spawn(async move { notes.chat(upload).await.map(drop) });
        site.await_run(&text);
        call.abort();
    }
    assert_eq!(site.runs().into_keys().find(|it| it.starts_with("saved")), None);
}

#[test]
fn a_write_stream_that_its_server_ends_as_unavailable_points_to_that_server() {
    let Some(site) = start(DESCRIBED) else { return };
    let status = site.runtime.block_on(site.notes.0.clone().follow(note("fail 14"))).unwrap_err();
    assert!(status.code() == Code::Internal && status.message().ends_with("log"), "{status}");
}

#[test]
fn stalled_uploads_take_a_gateway_to_little_more_than_twice_its_limit() {
    let Some(site) = start(DESCRIBED) else { return };
    let (address, host) = (free_address(), site.address);
    let words =
        format!("grpc-gateway --listen {address} --service notes.Notes={host} --buffers-mib 64");
    let launch = Launch::new(ONCUE).args(words.split(' '));
    let launch = launch.args(["--descriptors".into(), site.file("notes.bin")]);
    let gateway = launch.args(["--secret-file".into(), site.file("secret")]).spawn().unwrap();
    wait_until("it listens", || std::net::TcpStream::connect(address).is_ok());
    let before_bytes = gateway.peak_rss_bytes();
    let (_entered, stalling) = (site.runtime.enter(), note(&format!("{:60000}", "sleep 999999")));
    let channels = [(); 8].map(|()| connect(address));
    let uploads = Vec::from_iter(channels.iter().cycle().take(400).map(|channel| {
        let (mut notes, stalling) = (NotesClient::new(channel.clone()), stalling.clone());
        tokio::spawn(async move { notes.chat(stream::repeat(stalling)).await })
    }));
    wait_until("most have ended", || uploads.iter().filter(|it| it.is_finished()).count() > 300);
    let grown_mib = (gateway.peak_rss_bytes() - before_bytes) >> 20;
    assert!(grown_mib <= 160, "{grown_mib} MiB");
}

#[test]
fn streams_that_nobody_reads_take_no_slot_and_have_a_limit() {
    let flags = &["--streams-max", "6"];
    let Some(site) = start(Plan { slots: 1, flags, ..DESCRIBED }) else { return };
    let mut open = Vec::from_iter((0..3).map(|_| follow_endless(&site).unwrap()));
    let status = follow_endless(&site).unwrap_err();
    assert!(
        status.code() == Code::Unavailable && status.message().contains("too many"),
        "{status}"
    );
    assert_eq!(site.insist("sleep 0").unwrap(), "sleep 0");
    open.pop();
    wait_until("its place is free", || follow_endless(&site).is_ok());
}

#[test]
fn a_write_stream_whose_server_or_host_dies_ends_as_internal() {
    let Some(mut site) = start(DESCRIBED) else { return };
    let notes = follow_endless(&site).unwrap();
    site.servers[0].restart().unwrap();
    assert_eq!(last_code(&site, notes), Code::Internal);
    site.await_answers_from(1);
    let notes = follow_endless(&site).unwrap();
    site.host.restart().unwrap();
    assert_eq!(last_code(&site, notes), Code::Internal);
}
