//! How a host counts its handlers' errors.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::TcpStream;

use oncue::{AttachConfig, Attachable, Attachment, Host, Service};
use oncue_operate::Operator;
use oncue_operate::metrics::Page;
use oncue_testing::wait_until;
use oncue_tonic_fixture::Note;
use oncue_tonic_fixture::notes_server::NotesServer;
use tonic::{Code, Request, Status};

use crate::{Handler, PATIENCE, caller, config, connect, echo, note, schema, start};

fn failing() -> Service {
    let handler = Handler(async |request: Request<Note>| match &request.get_ref().text[..] {
        b"panic" => panic!("as asked"),
        b"large" => Err(Status::not_found("x".repeat(5 << 20))),
        &[code] => Err(Status::new(Code::from_i32(code.into()), "as asked")),
        _ => echo(request).await,
    });
    schema().service(NotesServer::new(handler)).unwrap()
}

/// The host's counts are those of the codes that its caller got.
async fn fail_in_every_way(server: &Host) {
    let caller = caller();
    let mut notes = connect(&caller, server);
    notes.put(note("fine")).await.unwrap();
    let mut codes = Vec::new();
    for request in (1..=16).map(|code| note([code])).chain(["panic", "large"].map(note)) {
        codes.push(notes.put(request).await.unwrap_err().code());
    }
    let mut seen = BTreeMap::new();
    codes.iter().for_each(|it| *seen.entry(format!("{it:?}").to_uppercase()).or_default() += 1);

    let service = server.stats().services.remove(0);
    assert_eq!((service.answered, service.failed), (1, 18));
    let counted = service.errors.iter().map(|(code, &count)| (code.replace('_', ""), count));
    assert_eq!(BTreeMap::from_iter(counted), seen);

    let stats = caller.stats();
    assert_eq!(stats.calls[0].errors, service.errors);
    let line =
        r#"oncue_client_calls_total{service="notes.Notes",method="Put",outcome="response"} 19"#;
    assert!(Page::of(&stats).to_string().lines().any(|it| it == line));
}

#[tokio::test]
async fn errors_are_served_by_their_codes_beside_the_programs_own_metrics() {
    let operator = Operator::bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = operator.http_address().unwrap();
    let operator = operator.with_metrics(|| "carts 3".into()).with_metrics(|| "tills 2\n".into());
    let operated = operator.start(start(failing()));
    fail_in_every_way(operated.host()).await;

    let (mut scraper, mut page) = (TcpStream::connect(address).unwrap(), String::new());
    scraper.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    scraper.read_to_string(&mut page).unwrap();
    for line in [
        r#"oncue_service_requests_total{service="notes.Notes",outcome="failed"} 18"#,
        r#"oncue_service_errors_total{service="notes.Notes",code="RESOURCE_EXHAUSTED"} 2"#,
        r#"oncue_service_errors_total{service="notes.Notes",code="UNAVAILABLE"} 0"#,
        r#"oncue_method_errors_total{service="notes.Notes",method="Put",code="INTERNAL"} 3"#,
    ] {
        assert!(page.lines().any(|it| it == line), "{line} is not in {page}");
    }
    assert!(page.ends_with("\ncarts 3\ntills 2\n"), "{page}");
}

#[tokio::test]
async fn an_attached_services_errors_are_counted_by_their_codes() {
    let folder = tempfile::tempdir().unwrap();
    let socket = folder.path().join("attach.sock");
    let attachments = AttachConfig::new(&socket, [Attachable::new("notes.Notes")]);
    let attachments = AttachConfig { hang_limit: PATIENCE, ..attachments };
    let host = Host::bind(config()).unwrap().attachments(attachments).start().unwrap();
    let attachment = Attachment::to(socket);
    let serving = attachment.clone();
    let serving = std::thread::spawn(move || serving.serve(failing()));
    wait_until("it has attached", || attachment.is_attached());
    fail_in_every_way(&host).await;
    attachment.stop();
    serving.join().unwrap().unwrap();
}
