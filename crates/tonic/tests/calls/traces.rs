//! The trace in gRPC's metadata, and oncue's own.

use oncue::{Context, Trace};
use oncue_tonic::Channel;
use oncue_tonic_fixture::Note;
use oncue_tonic_fixture::notes_client::NotesClient;
use tonic::{Request, Response};

use crate::{Answer, caller, connect, note, patient, schema, serve};

const PARENT: &str = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";

/// Answers with the trace as its metadata has it, and then as its context has.
async fn describe(request: Request<Note>) -> Answer {
    let field = |name| request.metadata().get(name).map_or("", |it| it.to_str().unwrap());
    let own = request.extensions().get::<Context>().unwrap().trace();
    let own = own.map(|it| format!("{it} {}", it.state())).unwrap_or_default();
    Ok(Response::new(note(format!("{} {}|{own}", field("traceparent"), field("tracestate")))))
}

async fn ask(notes: &mut NotesClient<Channel>, metadata: &[(&'static str, &str)]) -> String {
    let mut request = Request::new(note(""));
    for &(name, value) in metadata {
        request.metadata_mut().append(name, value.parse().unwrap());
    }
    String::from_utf8(notes.get(request).await.unwrap().into_inner().text).unwrap()
}

#[tokio::test]
async fn a_trace_is_the_same_in_metadata_and_in_the_context_and_reaches_nested_calls() {
    let (leaf, caller) = (serve(describe), caller());
    let notes = connect(&caller, &leaf);
    let middle = serve(move |_| {
        let mut notes = notes.clone();
        async move { notes.get(note("")).await }
    });
    let both = format!("{PARENT} a=1,b=2|{PARENT} a=1,b=2");
    let metadata = [("traceparent", PARENT), ("tracestate", "a=1"), ("tracestate", "b=2")];
    for server in [&leaf, &middle] {
        let with_trace = |trace: Trace| {
            let client = caller.client().with_trace(trace);
            let shard = client.shard(&[server.address()]).unwrap();
            NotesClient::new(patient(Channel::new(&client, &schema(), shard)))
        };
        let trace = PARENT.parse::<Trace>().unwrap().with_state("a=1,b=2");
        assert_eq!(ask(&mut connect(&caller, server), &metadata).await, both);
        assert_eq!(ask(&mut with_trace(trace), &[]).await, both);
        assert_eq!(ask(&mut with_trace(Trace::new(1, 2, 1)), &metadata).await, both);
        assert_eq!(ask(&mut connect(&caller, server), &[]).await, " |");
    }
    assert_eq!(ask(&mut connect(&caller, &leaf), &[("traceparent", "junk")]).await, "junk |");
}
