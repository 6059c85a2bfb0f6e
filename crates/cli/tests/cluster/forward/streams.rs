//! Streams to a forwarded grpcio server. `cargo xtask interop` has gRPC's own cases.

use futures_lite::{StreamExt, stream};
use oncue_testing::wait_until;
use oncue_tonic::Channel;
use oncue_tonic_fixture::Note;
use oncue_tonic_fixture::notes_client::NotesClient;
use tonic::{Code, Streaming};

use super::site::{PLAIN, Plan, Site, schema};
use super::start;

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
