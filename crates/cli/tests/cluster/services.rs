//! `oncue host`, `call` and `services`, as `docs/attached.md` uses them.

use std::io::{BufRead, BufReader};

use nix::sys::signal::Signal;
use oncue::{Attachment, Method, Service};
use oncue_rig::{Launch, Scratch};
use oncue_testing::{free_address, wait_until};

use crate::support::{ONCUE, http, oncue, printed, signal};

const GREET: Method<String, String> = Method::read("hello", "greet");
const TRACEPARENT: &str = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";

#[test]
fn a_service_attaches_to_a_host_and_is_listed_and_called() {
    let scratch = Scratch::new().unwrap();
    let [secret, socket] =
        ["secret", "socket"].map(|it| scratch.path().join(it).display().to_string());
    printed(oncue(&["secret", "new", &secret]));
    let launch =
        Launch::new(ONCUE).args(["host", "--listen=127.0.0.1:0", "--secret-file", &secret]);
    let launch = launch.args(["--attach=hello:cores=1", "--attach-socket", &socket]);
    let address_of_http = free_address();
    let launch = launch.args([format!("--http={address_of_http}")]);
    let patience = ["--core-wait-max-ms=5000", "--attach-hang-limit-ms=30000"];
    let mut host = launch.args(patience).piped().spawn().unwrap();
    let line = BufReader::new(host.take_stdout().unwrap()).lines().next().unwrap().unwrap();
    let address = line.strip_prefix("listening on ").unwrap();
    let flags = ["--host", address, "--secret-file", &secret, "--timeout-ms=5000"];
    let ask = |words: &[&str]| oncue(&[words, &flags].concat());
    assert_eq!(printed(ask(&["services"])), "hello: [not attached]\n");
    let is_ready = || !http(address_of_http, "/ready").contains("waiting for hello to attach");
    assert!(!is_ready());

    let hello = Service::new("hello")
        .handle(GREET, |_, name| Ok(format!("Hello, {name}!")))
        .handle(Method::raw_write("hello", "trace"), |context, _| {
            Ok(context.trace().unwrap().to_string().into_bytes().into())
        });
    let attachment = Attachment::to(&socket);
    let serving = attachment.clone();
    let thread = std::thread::spawn(move || serving.serve(hello));
    wait_until("it has attached", || attachment.is_attached());
    wait_until("its host is ready", is_ready);
    let refusal = Attachment::to(socket).serve(Service::new("hello")).unwrap_err();
    assert!(refusal.to_string().contains("has no methods"), "{refusal}");
    let listed =
        format!("hello: greet, trace (write) [attached, process {}]\n", std::process::id());
    assert_eq!(printed(ask(&["services"])), listed);
    assert_eq!(printed(ask(&["call", "hello", "greet", "--string", "Ada"])), "Hello, Ada!");
    let traced = ask(&["call", "hello", "trace", "--write", "--traceparent", TRACEPARENT]);
    assert_eq!(printed(traced), TRACEPARENT);
    let mistaken = ask(&["call", "hello", "trace"]);
    assert!(!mistaken.status.success());
    assert!(String::from_utf8_lossy(&mistaken.stderr).contains("whether it is a write"));

    attachment.stop();
    thread.join().unwrap().unwrap();
    assert!(!is_ready());
    signal(host.pid(), Signal::SIGTERM);
    assert!(host.wait().success());
}
