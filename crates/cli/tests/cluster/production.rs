//! What an operator needs of the memcached gateway: figures, probes, a drain, TLS and limits.

use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};

use nix::sys::signal::Signal;
use oncue_rig::{Launch, Scratch};
use oncue_testing::{Need, PYTHON, free_address, require, wait_until};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};

use crate::hostile::Gateway;
use crate::support::{Memcached, ONCUE, http, is_frozen, oncue, printed, signal};

/// One of a gateway's own series.
pub(crate) fn metric(endpoints: SocketAddr, name: &str) -> u64 {
    let (page, start) = (http(endpoints, "/metrics"), format!("oncue_gateway_{name} "));
    page.lines().find_map(|line| line.strip_prefix(&start)?.parse().ok()).expect(name)
}

pub(crate) fn check_with_promtool(endpoints: SocketAddr) {
    if require(Need::Promtool) {
        let (page, mut check) = (http(endpoints, "/metrics"), Command::new("promtool"));
        let mut check = check.args(["check", "metrics"]).stdin(Stdio::piped()).spawn().unwrap();
        let body = page.split_once("\r\n\r\n").unwrap().1;
        check.stdin.take().unwrap().write_all(body.as_bytes()).unwrap();
        assert!(check.wait().unwrap().success());
    }
}

#[test]
fn a_gateway_counts_what_it_does_and_answers_each_form_of_stats() {
    let endpoints = free_address();
    let gateway = Gateway::start(&["--http", &endpoints.to_string(), "--disable-flush-all"]);
    let mut client = Memcached::connect(gateway.address);
    client.expect(
        "set k 0 0 1\r\n1\r\nflush_all\r\nincr k 1\r\ncas k 0 0 1 0\r\nx\r\ndelete m\r\nget k m\r\n",
        "STORED\r\nCLIENT_ERROR flush_all not allowed\r\n2\r\nEXISTS\r\nNOT_FOUND\r\nVALUE k 0 1\r\n2\r\nEND\r\n",
    );
    let counts = [("cmd_set", 2), ("cmd_get", 2), ("get_hits", 1), ("incr_hits", 1)];
    let more = [("cas_badval", 1), ("cas_hits", 0), ("delete_misses", 1), ("cmd_flush", 0)];
    for (name, count) in counts.into_iter().chain(more) {
        let both = (client.stat(name) as u64, metric(endpoints, &format!("{name}_total")));
        assert_eq!(both, (count, count), "{name}");
    }
    assert_eq!(metric(endpoints, "request_seconds_count{kind=\"write\"}"), 4);
    check_with_promtool(endpoints);
    for topic in ["settings", "items", "slabs", "sizes", "conns"] {
        let lines = client.until_no_op(&format!("stats {topic}\r\n"));
        let (last, figures) = lines.split_last().unwrap();
        assert!(last == "END" && figures.iter().all(|it| it.starts_with("STAT ")), "{lines:?}");
        assert_eq!(lines.contains(&"STAT flush_enabled no".into()), topic == "settings");
    }
}

#[test]
fn top_shows_a_gateway_under_the_whole_address_that_it_was_given() {
    let address = free_address();
    let endpoints = address.to_string();
    let _gateway = Gateway::start(&["--http", &endpoints]);
    wait_until("it listens", || std::net::TcpStream::connect(address).is_ok());
    let text = printed(oncue(&["top", "--interval-ms=10", &endpoints]));
    assert!(text.split_whitespace().any(|word| word == endpoints), "{text}");
}

#[test]
fn a_gateway_is_ready_while_it_reaches_the_store_and_until_it_drains() {
    let endpoints = free_address();
    let mut gateway = Gateway::with_timeout_ms(300, &["--http", &endpoints.to_string()]);
    let await_ready = |words: &str| wait_until(words, || http(endpoints, "/ready").contains(words));
    let servers = Vec::from_iter(gateway.cluster.0.nodes.servers.iter().map(|it| it.pid));
    let signal_servers = |with| servers.iter().for_each(|&pid| signal(pid, with));
    await_ready(" 200 ");
    signal_servers(Signal::SIGSTOP);
    await_ready("no shard answers");
    assert!(http(endpoints, "/healthz").contains(" 200 "));
    signal_servers(Signal::SIGCONT);
    await_ready(" 200 ");

    signal_servers(Signal::SIGSTOP);
    wait_until("they stop", || servers.iter().all(|&pid| is_frozen(pid)));
    Memcached::connect(gateway.address).until_no_op("set k 0 0 1 noreply\r\nv\r\n");
    signal(gateway.process.pid(), Signal::SIGTERM);
    await_ready("draining");
    assert_eq!(metric(endpoints, "pending_noreply"), 1);
    signal_servers(Signal::SIGCONT);
    assert!(gateway.process.wait().success());
    gateway.cluster.0.connect(0).expect("append k 0 0 1\r\nw\r\n", "STORED\r\n");
}

/// Process 1 gets only the signals that it catches. Each gateway is held up in its start here.
#[test]
fn a_gateway_that_is_process_1_stops_even_while_it_starts() {
    if !require(Need::Shaping) {
        return;
    }
    for words in [&["gateway", "--map"][..], &["grpc-gateway", "--service=a", "--descriptors"]] {
        let folder = Scratch::new().unwrap();
        let file = folder.path().join("file");
        nix::unistd::mkfifo(&file, nix::sys::stat::Mode::S_IRWXU).unwrap();
        let launch = Launch::new("unshare").args(["--pid", "--kill-child", ONCUE]).args(words);
        let mut parent = launch.args([&file]).spawn().unwrap();
        // This returns once the gateway has begun to read it.
        let _unfinished = std::fs::File::options().write(true).open(&file).unwrap();
        let child = std::fs::read_to_string(format!("/proc/{0}/task/{0}/children", parent.pid()));
        signal(child.unwrap().trim().parse().unwrap(), Signal::SIGTERM);
        assert!(parent.wait().success());
    }
}

#[test]
fn with_tls_only_the_authoritys_clients_get_in() {
    if !require(Need::Pymemcache) {
        return;
    }
    let folder = Scratch::new().unwrap();
    let path = |name: &str| folder.path().join(name).display().to_string();
    for (authority, holders) in [("ca", &["gateway", "client"][..]), ("other", &["stranger"])] {
        let mut fields = CertificateParams::default();
        fields.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        fields.distinguished_name.push(rcgen::DnType::CommonName, authority);
        let issuer = CertifiedIssuer::self_signed(fields, KeyPair::generate().unwrap()).unwrap();
        std::fs::write(path(authority), issuer.pem()).unwrap();
        for holder in holders {
            let (key, fields) =
                (KeyPair::generate().unwrap(), CertificateParams::new(["127.0.0.1".into()]));
            let certificate = fields.unwrap().signed_by(&key, &issuer).unwrap();
            std::fs::write(path(holder), certificate.pem() + &key.serialize_pem()).unwrap();
            std::fs::set_permissions(path(holder), PermissionsExt::from_mode(0o440)).unwrap();
        }
    }
    let gateway = Gateway::start(&[
        &format!("--tls-certificate-file={}", path("gateway")),
        &format!("--tls-private-key-file={}", path("gateway")),
        &format!("--tls-client-ca-file={}", path("ca")),
    ]);
    Memcached::connect(gateway.address);
    let mut client = Command::new(PYTHON);
    client.args(["-c", include_str!("tls_client.py"), &gateway.address.port().to_string()]);
    printed(client.current_dir(folder.path()).output().unwrap());
}

#[test]
fn with_time_enough_a_get_of_a_hundred_thousand_keys_is_answered() {
    let gateway = Gateway::start(&[]);
    let mut client = Memcached::connect(gateway.address);
    let (get_some, values) = client.fill(1000);
    let absent = String::from_iter((0..99_000).map(|key| format!(" absent:{key:040}")));
    client.expect(&format!("{}{absent}\r\n", get_some.trim_end()), &values);
    let refusal = "CLIENT_ERROR line too long; the limit is 33554432 bytes\r\nMN\r\n";
    client.expect(&format!("get{}\r\nmn\r\n", absent.repeat(8)), refusal);
}

#[test]
#[ignore = "known bug, at times: a-bulk-load-loses-writes-to-stalls"]
fn eight_loaders_have_every_write_saved_with_the_default_timeout() {
    let gateway = Gateway::with_timeout_ms(40, &[]);
    let (address, value) = (gateway.address, &"v".repeat(4096));
    std::thread::scope(|scope| {
        for loader in 0..8 {
            let set = move |key| format!("set k{loader}:{key} 0 0 4096\r\n{value}\r\n");
            let (sets, replies) =
                (String::from_iter((0..4000).map(set)), "STORED\r\n".repeat(4000));
            scope.spawn(move || Memcached::connect(address).expect(&sets, &replies));
        }
    });
}

#[test]
fn a_tls_client_that_never_reads_loses_no_write_to_a_stop() {
    const CLIENT: &str = r#"
import os, select, signal, socket, ssl, sys
context = ssl.create_default_context(cafile=sys.argv[1])
def connect(request):
    plain = socket.create_connection(("127.0.0.1", int(sys.argv[2])))
    peer = context.wrap_socket(plain, server_hostname="127.0.0.1", suppress_ragged_eofs=False)
    peer.sendall(request + b"mn\r\n")
    assert peer.recv(99) == b"MN\r\n"
    return peer
context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
reader = connect(b"mg absent q\r\n")
reader.sendall(b"version\r\n")
assert reader.recv(99).startswith(b"VERSION")
with connect(b"set k 0 0 0 noreply\r\n\r\n") as peer:
    os.kill(int(sys.argv[3]), signal.SIGTERM)
    select.select([peer], [], [])
    peer.sendall((b"append k 0 0 1000 noreply\r\n" + b"v" * 1000 + b"\r\n") * 1000)
assert reader.recv(1) == b""
"#;
    if !require(Need::Pymemcache) {
        return;
    }
    let folder = Scratch::new().unwrap();
    let path = folder.path().join("gateway").display().to_string();
    let own = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    std::fs::write(&path, own.cert.pem() + &own.signing_key.serialize_pem()).unwrap();
    std::fs::set_permissions(&path, PermissionsExt::from_mode(0o400)).unwrap();
    let mut gateway =
        Gateway::start(&["--tls-certificate-file", &path, "--tls-private-key-file", &path]);
    Memcached::connect(gateway.address);
    let (port, pid) = (gateway.address.port().to_string(), gateway.process.pid().to_string());
    printed(Command::new(PYTHON).args(["-c", CLIENT, &path, &port, &pid]).output().unwrap());
    assert!(gateway.process.wait().success());
    gateway.cluster.0.connect(0).expect("touch k 0\r\nmg k s\r\n", "TOUCHED\r\nHD s1000000\r\n");
}
