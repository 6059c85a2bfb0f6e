//! Compiles the C, C++ and Go examples against the library, and runs them against a real host.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::Command;
use std::time::Duration;

use futures_lite::future::{block_on, poll_once};
use oncue::{
    AttachConfig, Attachable, Config, Cores, Host, Method, Outcome, RawMethod, Secret, Service,
};
use oncue_rig::{Launch, Scratch};
use oncue_testing::{Need, require, wait_until};

const GREET: RawMethod = Method::raw_read("hello", "greet");
const TRACEPARENT: &str = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";
const PATIENCE: Duration = Duration::from_secs(30);
const CRATE: &str = env!("CARGO_MANIFEST_DIR");

/// Cargo puts the library beside this test.
fn libraries() -> PathBuf {
    std::env::current_exe().unwrap().parent().unwrap().into()
}

fn compile(compiler: &str, standard: &str, source: &Path, folder: &Path) -> PathBuf {
    let program = folder.join(source.file_stem().unwrap());
    let mut command = Command::new(compiler);
    command.args([standard, "-Wall", "-Wextra", "-Werror", "-pedantic"]).arg(source);
    command.arg(format!("-I{CRATE}/include")).arg(libraries().join("liboncue_c.so"));
    assert!(command.arg("-o").arg(&program).status().unwrap().success());
    program
}

#[test]
fn a_client_in_cpp_calls_a_service_in_c_which_calls_one_in_rust() {
    if !require(Need::Compilers) {
        return;
    }
    let scratch = Scratch::new().unwrap();
    let (folder, examples) = (scratch.path(), Path::new(CRATE).join("../../examples/c"));
    let shout = compile("gcc", "-std=c99", &examples.join("shout.c"), folder);
    let ask = compile("g++", "-std=c++17", &examples.join("ask.cpp"), folder);

    let hello = Service::new("hello").handle(GREET, |context, name| {
        let is_inherited = context.deadline() - oncue::now() > Duration::from_secs(1);
        let (name, trace) = (String::from_utf8_lossy(&name), context.trace().unwrap());
        Ok(format!("{name} {trace} {is_inherited}").into_bytes().into())
    });
    let (socket, secret) = (folder.join("attach.sock"), folder.join("secret"));
    Secret::of_this_process().save(&secret).unwrap();
    let patience = Duration::from_secs(30);
    let config = Config { core_wait_max: patience, ..Config::new("127.0.0.1:0".parse().unwrap()) };
    let attachments = AttachConfig::new(&socket, [Attachable::new("shout")]);
    let attachments = AttachConfig { hang_limit: patience, ..attachments };
    let host = Host::bind(config).unwrap().service(hello).attachments(attachments).start().unwrap();
    let address = host.address().to_string();

    let ask = |arguments: &[&str]| {
        let output =
            Command::new(&ask).arg(&secret).arg(&address).args(arguments).output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    assert!(ask(&["loud", "hi"]).contains("busy"));
    let shout = Launch::new(shout).args([&socket]).args([&address]);
    let mut first = shout.spawn().unwrap();
    wait_until("it has attached", || !ask(&["loud", "hi"]).contains("busy"));
    assert_eq!(ask(&["loud", "hello there"]), "HELLO THERE\n");
    assert_eq!(ask(&["relay", "Ada", TRACEPARENT]), format!("Ada {TRACEPARENT} true\n"));
    assert!(ask(&["loud", &"x".repeat(300)]).contains("too long to shout"));
    assert!(ask(&["soft", ""]).contains("It has: loud, relay"));
    assert!(ask(&["loud", "", "nonsense"]).contains("is not a traceparent"));

    let _second = shout.spawn().unwrap();
    assert!(first.wait().success());
    assert_eq!(ask(&["loud", "still here"]), "STILL HERE\n");
}

#[test]
fn a_service_in_go_collects_its_garbage_and_gives_back_a_hung_handlers_core() {
    if !require(Need::Go) {
        return;
    }
    let scratch = Scratch::new().unwrap();
    let folder = scratch.path();
    for source in ["../../examples/go/main.go", "tests/faults.go"].map(Path::new) {
        let copy = folder.join(source.file_name().unwrap());
        std::fs::copy(Path::new(CRATE).join(source), copy).unwrap();
    }
    let mut build = Command::new("go");
    build.args(["build", "-o", "shout", "main.go", "faults.go"]).current_dir(folder);
    build.env("GOCACHE", concat!(env!("CARGO_TARGET_TMPDIR"), "/go")).env("GOPROXY", "off");
    build.env("CGO_CFLAGS", format!("-I{CRATE}/include"));
    // The old kind of path goes before cargo's `LD_LIBRARY_PATH`, which may lead to a stale copy.
    let flags = format!("-L{0} -Wl,--disable-new-dtags,-rpath,{0}", libraries().display());
    build.env("CGO_LDFLAGS", flags);
    assert!(build.status().unwrap().success());

    let (socket, patience) = (folder.join("attach.sock"), Duration::from_secs(30));
    let config = Config { core_wait_max: patience, ..Config::new("127.0.0.1:0".parse().unwrap()) };
    let caller = Host::bind(config.clone()).unwrap().start().unwrap();
    let attachments = AttachConfig::new(&socket, [Attachable::new("shout")]);
    // The host must not get its only core back by detaching the service.
    let attachments = AttachConfig { hang_limit: patience, ..attachments };
    let host = Host::bind(Config { cores: Cores::Floating(1), ..config }).unwrap();
    let hello = Service::new("hello").handle(GREET, |_, name| Ok(name));
    let host = host.service(hello).attachments(attachments).start().unwrap();
    let _shout = Launch::new(folder.join("shout")).args([&socket]).spawn().unwrap();

    let client = caller.client().with_timeout(patience);
    let shard = client.shard(&[host.address()]).unwrap();
    let start = |method: RawMethod, body: &str| client.call(&shard, method, body.as_bytes().into());
    let ask = |method, body| block_on(start(method, body)).into_result().map(|it| it.to_vec());
    let [loud, collect, hang] = ["loud", "collect", "hang"].map(|it| Method::raw_read("shout", it));
    wait_until("it has attached", || ask(loud, "hi").is_ok());
    assert_eq!(ask(loud, "hello there").unwrap(), b"HELLO THERE");
    assert_eq!(ask(loud, "").unwrap(), b"");
    assert_eq!(ask(collect, "done").unwrap(), b"done");

    let mark = folder.join("collected");
    let mut hung = pin!(start(hang, mark.to_str().unwrap()));
    assert!(block_on(poll_once(&mut hung)).is_none());
    wait_until("it has collected garbage beside the hung handler", || mark.exists());
    (0..20).for_each(|_| assert_eq!(ask(GREET, "Ada").unwrap(), b"Ada"));
    assert!(block_on(poll_once(&mut hung)).is_none());
}

#[test]
fn a_child_of_fork_gets_errors_from_its_parents_clients_and_hides_no_death() {
    if !require(Need::Compilers) {
        return;
    }
    let scratch = Scratch::new().unwrap();
    let folder = scratch.path();
    let program = compile("gcc", "-std=c99", &Path::new(CRATE).join("tests/forks.c"), folder);
    let (socket, secret) = (folder.join("attach.sock"), folder.join("secret"));
    Secret::of_this_process().save(&secret).unwrap();
    let attachments = AttachConfig::new(&socket, [Attachable::new("forks")]);
    let attachments = AttachConfig { hang_limit: Duration::from_secs(600), ..attachments };
    let patience = Duration::from_secs(1);
    let config = Config { core_wait_max: patience, ..Config::new("127.0.0.1:0".parse().unwrap()) };
    let host = Host::bind(config).unwrap().attachments(attachments).start().unwrap();
    let launch = Launch::new(program).args([socket, secret]).args([host.address().to_string()]);
    let mut parent = launch.piped().spawn().unwrap();
    let (_keeps_child, output) = (parent.take_stdin(), parent.take_stdout().unwrap());

    let client = host.client().with_timeout(patience);
    let shard = client.shard(&[host.address()]).unwrap();
    let split =
        || block_on(client.call(&shard, Method::raw_write("forks", "split"), vec![].into()));
    wait_until("it has forked", || matches!(split(), Outcome::Response(_)));
    let mut lines = BufReader::new(output).lines();
    for _ in 0..2 {
        assert!(lines.next().unwrap().unwrap().starts_with("1 this client was made before a fork"));
    }
    parent.terminate();
    parent.wait();
    wait_until("the host knows that it has no process", || {
        matches!(split(), Outcome::Busy(oncue::Refusal::Declined))
    });
}

#[test]
fn a_service_in_a_child_of_fork_logs_although_its_parent_has_run_one() {
    if !require(Need::Compilers) {
        return;
    }
    let scratch = Scratch::new().unwrap();
    let source = Path::new(CRATE).join("tests/reruns.c");
    let program = compile("gcc", "-std=c99", &source, scratch.path());
    let output = Command::new(program).current_dir(scratch.path()).output().unwrap();
    let log = String::from_utf8(output.stderr).unwrap();
    assert_eq!(["parent.sock", "child.sock"].map(|it| log.contains(it)), [true; 2], "{log}");
}

#[test]
fn a_program_may_call_from_its_destructors() {
    if !require(Need::Compilers) {
        return;
    }
    let scratch = Scratch::new().unwrap();
    let source = Path::new(CRATE).join("tests/endings.cpp");
    let program = compile("g++", "-std=c++17", &source, scratch.path());
    let secret = scratch.path().join("secret");
    Secret::of_this_process().save(&secret).unwrap();
    let hello = Service::new("hello").handle(GREET, |_, name| Ok(name));
    let host = Host::bind(patient()).unwrap().service(hello).start().unwrap();
    let output =
        Command::new(program).arg(secret).arg(host.address().to_string()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(output.stdout, b"thread\nthread_local\nkey\nmain\natexit\nstatic\n");
}

#[test]
fn a_run_waits_for_a_request_whose_caller_has_gone() {
    if !require(Need::Compilers) {
        return;
    }
    let scratch = Scratch::new().unwrap();
    let source = Path::new(CRATE).join("tests/keeps.c");
    let program = compile("gcc", "-std=c11", &source, scratch.path());
    let socket = scratch.path().join("attach.sock");
    let attachments = AttachConfig::new(&socket, [Attachable::new("keeps")]);
    let attachments = AttachConfig { hang_limit: PATIENCE, ..attachments };
    let host = Host::bind(patient()).unwrap().attachments(attachments).start().unwrap();
    let mut service = Launch::new(program).args([&socket]).spawn().unwrap();
    let client = host.client().with_timeout(Duration::from_millis(200));
    let shard = client.shard(&[host.address()]).unwrap();
    wait_until("the service has ended", || {
        drop(block_on(client.call(&shard, Method::raw_read("keeps", "read"), vec![].into())));
        service.exit_status().is_some()
    });
    assert!(service.wait().success());
}

fn patient() -> Config {
    Config { core_wait_max: PATIENCE, ..Config::new("127.0.0.1:0".parse().unwrap()) }
}

#[test]
fn the_header_and_the_library_have_the_same_functions() {
    let names_in = |files: &[&str], before: &[&str]| {
        let read = |file| std::fs::read_to_string(format!("{CRATE}/{file}")).unwrap();
        let text: String = files.iter().map(read).collect();
        let words = text
            .match_indices("oncue_")
            .filter(|(at, _)| before.iter().any(|it| text[..*at].ends_with(it)));
        let names =
            words.filter_map(|(at, _)| text[at..].split_once('(')).map(|(name, _)| name.to_owned());
        let is_name = |name: &String| name.chars().all(|it| it == '_' || it.is_ascii_lowercase());
        names.filter(is_name).collect::<std::collections::BTreeSet<_>>()
    };
    let declared = names_in(&["include/oncue.h"], &[" ", "*"]);
    assert!(declared.len() > 20);
    assert_eq!(declared, names_in(&["src/lib.rs", "src/client.rs", "src/service.rs"], &["fn "]));
}
