//! A log that takes nothing neither stops nor ends a process.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;

use nix::sys::signal::Signal;
use oncue::{Rotation, Secret};
use oncue_rig::{Launch, Scratch};
use oncue_testing::wait_until;

use crate::support::{Cluster, ONCUE, kill, oncue, printed, signal};

/// A wrong secret is logged by a core, a rotation by the secret's thread, and a drain by its own.
fn a_host_rotates_serves_and_drains(log: &str, once_started: impl FnOnce()) {
    let scratch = Scratch::new().unwrap();
    let [secret, old] = ["secret", "old"].map(|it| scratch.path().join(it).display().to_string());
    printed(oncue(&["secret", "new", &secret]));
    fs::copy(&secret, &old).unwrap();
    let launch = Launch::new(ONCUE).args(["host", "--listen=127.0.0.1:0", "--secret-file"]);
    let launch = launch.args([&secret, "--core-wait-max-ms=5000", "--attach=a", "--attach-socket"]);
    let launch = launch.args([scratch.path().join("socket")]);
    let mut host = launch.log_to(log).piped().spawn().unwrap();
    let line = BufReader::new(host.take_stdout().unwrap()).lines().next().unwrap().unwrap();
    let address = line.strip_prefix("listening on ").unwrap();
    let serves = |file| oncue(&["services", "--host", address, "--secret-file", file]).status;
    once_started();

    printed(oncue(&["secret", "rotate", &secret]));
    wait_until("only the new secret is served", || {
        assert_eq!(host.exit_status(), None);
        !serves(&old).success() && serves(&secret).success()
    });
    signal(host.pid(), Signal::SIGTERM);
    wait_until("it has ended", || host.exit_status().is_some());
    assert!(host.wait().success());
}

#[test]
fn a_full_disk_under_the_log_harms_no_host() {
    a_host_rotates_serves_and_drains("/dev/full", || ());
}

#[test]
fn a_dead_reader_of_the_log_harms_no_host() {
    let (reader, writer) = std::io::pipe().unwrap();
    let path = format!("/proc/self/fd/{}", writer.as_raw_fd());
    a_host_rotates_serves_and_drains(&path, || drop(reader));
}

#[test]
fn a_stalled_reader_of_the_log_harms_no_host() {
    let (_reader, writer) = std::io::pipe().unwrap();
    let path = format!("/proc/self/fd/{}", writer.as_raw_fd());
    let filler = File::options().write(true).custom_flags(nix::libc::O_NONBLOCK).open(&path);
    let mut filler = filler.unwrap();
    while filler.write(b"\n").is_ok() {}
    a_host_rotates_serves_and_drains(&path, || ());
}

#[test]
fn a_server_starts_with_a_full_log_and_counts_the_lines_that_it_drops() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    let server = &cluster.nodes.servers[0];
    kill(server.pid);
    let words = server.command[1..].iter().filter(|it| !it.starts_with("--log-level="));
    let launch = Launch::new(&server.command[0]).args(words).args(["--log-level=info"]);
    let mut again = launch.log_to("/dev/full").spawn().unwrap();
    wait_until("it is ready, and has counted", || {
        assert_eq!(again.exit_status(), None);
        let page = cluster.http(0, "/metrics");
        let count = page.lines().find_map(|it| it.strip_prefix("oncue_log_lines_dropped_total "));
        count.is_some_and(|it| it != "0") && cluster.http(0, "/ready").contains(" 200 ")
    });
}

/// A program's own logger may still panic.
#[test]
fn a_process_ends_with_the_thread_that_follows_its_secret() {
    if let Some(path) = std::env::var_os("FOLLOWED_SECRET") {
        tracing_subscriber::fmt().with_writer(|| -> File { panic!("the log is full") }).init();
        let secret = Secret::generate();
        secret.save(&path).unwrap();
        let followed = Secret::follow(&path).unwrap();
        secret.rotate(Rotation::Add).unwrap();
        secret.save(&path).unwrap();
        return wait_until("it has the new key", || followed.fingerprints().len() == 2);
    }
    let scratch = Scratch::new().unwrap();
    let mut again = std::process::Command::new(std::env::current_exe().unwrap());
    again.args(std::thread::current().name()).arg("--exact");
    let output = again.env("FOLLOWED_SECRET", scratch.path().join("secret")).output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("oncue-secret has failed"));
}
